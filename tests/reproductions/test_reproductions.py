"""Runs each reproduction script as a test. README.md lists their requirements."""

import os
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from nodelease.local.processes import kill_process_trees
from tests.documentation import ROOT
from tests.reproductions.catalog import DIRECTORY, list_open_bugs, list_scripts, read_marks

RUN_TIMEOUT_S = 360  # A script ends itself after `support.SCRIPT_TIMEOUT_S`.
SCRIPT_VARIABLE = "REPRODUCTION_RUN"  # Marks every process of one run of a script.


class ReproducedBugError(AssertionError):
    """The script has shown its bug."""


def create_parameter(name):
    mark = pytest.mark.xfail(name in list_open_bugs(), reason="open bug", raises=ReproducedBugError)
    return pytest.param(name, marks=[mark, *read_marks().get(name, [])])


def run_script(name, log_path):
    """Return the exit code and the output."""
    run_id = uuid.uuid4().hex
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "NODELEASE_SOURCE": str(ROOT),
        "NODELEASE_REPOSITORY": str(ROOT),
        SCRIPT_VARIABLE: run_id,
    }
    try:
        with log_path.open("wb") as log_file:
            process = subprocess.run(
                [sys.executable, DIRECTORY / f"{name}.py"],
                cwd="/",
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                timeout=RUN_TIMEOUT_S,
            )
    finally:
        kill_process_trees([], f"{SCRIPT_VARIABLE}={run_id}")
    return process.returncode, log_path.read_text(errors="replace")


@pytest.mark.timeout(RUN_TIMEOUT_S + 60)
@pytest.mark.parametrize("name", list(map(create_parameter, list_scripts())))
def test_script(name, tmp_path):
    exit_code, output = run_script(name, tmp_path / "output.log")
    print(output)
    if exit_code == 1 and "FAULT: " in output:
        raise ReproducedBugError(output[-2000:])
    if exit_code != 0:
        pytest.fail(f"{name} has no verdict, with {exit_code=}: {output[-500:]}", pytrace=False)
