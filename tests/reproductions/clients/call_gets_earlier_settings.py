"""A call of an `Executor` gets neither the PYTHONPATH nor the umask that its caller had at `submit`.

Steps: (a) The caller sets PYTHONPATH after it has created the executor, and a call starts a program that
    prints it. (b) One call sets its umask to 0, and a later call on the same worker creates a file. The
    controls are another variable, and a file from before that call.
Promise: CLI-6. docs/integrations.md: "A call gets the environment and umask that your process had at
    `submit`", and "the programs that it starts get your `PYTHONPATH`".
Expected: the new PYTHONPATH, and mode 0600 under the caller's umask of 077.
Got: the PYTHONPATH of the executor's creation, and a file that everyone can write.
Cause: `Executor.__init__` in functions/executor.py calls `add_module_path` once. functions/worker.py resets
    the environment and the working directory for each call, but not the umask.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster

from nodelease import Executor


def read_variable(name):
    return subprocess.run(["printenv", name], capture_output=True, text=True).stdout.strip()


def create_file(name):
    Path(name).touch()
    return f"{Path(name).stat().st_mode & 0o777:04o}"


def check_calls():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            os.umask(0o077)
            os.environ["PYTHONPATH"] = os.environ["CONTROL"] = "/opt/version2"
            require_setup(executor.submit(read_variable, "CONTROL").result(30), "the control is unset")
            require_setup(executor.submit(create_file, "control").result(30) == "0600", "the control's mode")
            python_path = executor.submit(read_variable, "PYTHONPATH").result(30)
            executor.submit(os.umask, 0).result(30)
            mode = executor.submit(create_file, "result").result(30)
        return Result(
            (python_path, mode) == ("/opt/version2", "0600"), f"the calls have {python_path=}, {mode=}"
        )


run_reproduction(check_calls)
