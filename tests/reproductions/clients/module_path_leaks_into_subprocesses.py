"""A program of another Python environment, started by a Parsl app, imports the workflow's packages instead of
its own.

Steps: a second virtual environment has its own version of a package that the workflow's environment has too.
    A `bash_app` runs that environment's `python`, which prints the package's version. No fault is needed. The
    control is the same app on Parsl's `ThreadPoolExecutor`. A plain `Executor` call with `subprocess` is
    checked too.
Promise: CLI-6 (a command starts with the submitter's environment), INT-5, LIM-13.
Expected: the second environment's version.
Got (0.4.0): the version of the workflow's environment, and the app succeeds.
Cause: functions/executor.py:359 exports the caller's whole `sys.path`, with its standard library and its
    site-packages, as PYTHONPATH, and functions/worker.py:31 leaves it set for each call's subprocesses. It
    precedes their own directories. integrations/parsl.py:112 and integrations/dask.py:65 use the same
    function.
Needs: the extra `parsl`.
"""

import os
import shlex
import subprocess
import sys
import venv
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import parsl
from support import Result, require_setup, run_reproduction, start_cluster

from nodelease import Executor
from nodelease.integrations.parsl import NodeleaseExecutor

PINNED_VERSION = "1.0-pinned"


@parsl.bash_app
def run_program(command, output_path):
    return f"{command} > {output_path}"


def create_environment():
    """Return a command that prints the version of cloudpickle in a new virtual environment."""
    venv.create(directory := Path("analysis-environment").resolve(), symlinks=True)
    (next(directory.glob("lib/*/site-packages")) / "cloudpickle.py").write_text(
        f"__version__ = {PINNED_VERSION!r}"
    )
    return [str(directory / "bin" / "python"), "-c", "import cloudpickle; print(cloudpickle.__version__)"]


def read_app_output(executor, command):
    with parsl.load(parsl.Config(executors=[executor])):
        run_program(shlex.join(command), os.path.abspath("version")).result(60)
    return Path("version").read_text().strip()


def check_versions():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        command = create_environment()
        control_version = read_app_output(parsl.ThreadPoolExecutor(), command)
        require_setup(control_version == PINNED_VERSION, f"the control has {control_version=}")
        app_version = read_app_output(NodeleaseExecutor("tomo"), command)
        with Executor("tomo") as executor:
            call_version = executor.submit(subprocess.check_output, command, text=True).result(60).strip()
        return Result(
            app_version == call_version == PINNED_VERSION,
            f"{app_version=}, {call_version=}, {PINNED_VERSION=}",
        )


run_reproduction(check_versions)
