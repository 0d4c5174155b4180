"""Runs each reproduction script as a test. README.md lists their requirements."""

import os
import subprocess
import sys
import uuid
import warnings
from pathlib import Path

import pytest

from nodelease.local.processes import kill_process_trees
from tests.documentation import ROOT
from tests.reproductions.catalog import DIRECTORY, list_open_bugs, list_scripts

MAX_RUN_COUNT = 3  # Only a run without a verdict is repeated.
RUN_TIMEOUT_S = 360  # A script ends itself after `support.SCRIPT_TIMEOUT_S`.
EXCLUSIVE_SCRIPTS = ("node/notice_discards_finished_tasks",)  # Its 1,000 nodes need every core.
SCRIPT_VARIABLE = "REPRODUCTION_RUN"  # Marks every process of one run of a script.


class ReproducedBugError(AssertionError):
    """The script has shown its bug."""


def create_parameter(name):
    # Not strict, because a race can miss.
    mark = pytest.mark.xfail(name in list_open_bugs(), reason="open bug", raises=ReproducedBugError)
    return pytest.param(name, marks=[mark, pytest.mark.exclusive] if name in EXCLUSIVE_SCRIPTS else mark)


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


@pytest.mark.timeout(MAX_RUN_COUNT * RUN_TIMEOUT_S + 60)
@pytest.mark.parametrize("name", list(map(create_parameter, list_scripts())))
def test_script(name, tmp_path):
    for _ in range(MAX_RUN_COUNT):
        exit_code, output = run_script(name, tmp_path / "output.log")
        print(output)
        if exit_code == 0:
            return
        if exit_code == 1 and "FAULT: " in output:
            raise ReproducedBugError(output[-2000:])
        warnings.warn(f"{name} has no verdict, with {exit_code=}: {output[-500:]}", stacklevel=1)
    pytest.fail(f"{name} has no verdict in {MAX_RUN_COUNT} runs")
