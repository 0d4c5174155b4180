"""An `Executor` call reads another directory's file if the caller has changed its directory before `submit`.

Steps: the program creates an executor, changes to the directory of a scan, and submits a function that reads
    `parameters.txt`. The former directory has a file of that name too. No fault is needed. The controls are
    `ThreadPoolExecutor` and `ProcessPoolExecutor`.
Promise: CLI-6 (a command starts with the submitter's working directory, umask and environment), INT-1.
Expected: the scan's file. The call does get the environment and the umask of the time of `submit`.
Got (747385b): the call succeeds with the content of the other file.
Cause: functions/executor.py:86 resolves the default `working_directory` once, in the constructor.
"""

import contextlib
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def check_call(executor):
    with executor, contextlib.chdir("scan"):
        text = executor.submit(Path("parameters.txt").read_text).result(60)
    return Result(text == "scan", f"the call has read {text=}, and the caller's file has 'scan'")


def check_directory():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("scan").mkdir()
        Path("scan/parameters.txt").write_text("scan")
        Path("parameters.txt").write_text("default")
        require_control(check_call(ThreadPoolExecutor(1)))
        require_control(check_call(ProcessPoolExecutor(1)))
        return check_call(Executor("tomo"))


if __name__ == "__main__":
    run_reproduction(check_directory)
