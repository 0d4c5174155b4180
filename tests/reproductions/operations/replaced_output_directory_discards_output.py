"""After `output_directory` is replaced by an empty one, all output is discarded until a scheduler restarts.

Steps: on a cluster with three replicas, the operator moves `output_directory` away and creates it again, as
    after the loss of its file server or to archive old logs. Every machine sees the new, writable directory.
    15 s later a request prints 100 lines. The control run keeps the directory and deletes all of its entries.
Promise: docs/administration.md ("each scheduler keeps a marker in `.schedulers/` of both"), OWN-14. By ASM-5
    only `archive_directory` has to survive the loss of a machine.
Expected: the log is saved, as in 0.4.0, or `status` warns and names the remedy.
Got: the log is lost, with "is not mounted" about a mounted directory. `status` has no warning.
Cause: scheduler/service/directory_marking.py:36 marks a directory with a new inode only if most replicas have
    marked it, so each replica waits for the others.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, get_last_line, require_control, run_cli, run_reproduction, start_cluster

REQUEST = (
    "urgent",
    "request",
    "--id",
    "scan",
    "--nodes",
    1,
    "--deadline",
    "20s",
    "--walltime",
    "20s",
    "--wait",
)


def run_request(*, replaces_directory):
    with start_cluster(1, replicas=3) as cluster:
        output_directory = cluster.get_output_directory()
        time.sleep(5)  # Each replica has verified the directory.
        if replaces_directory:
            output_directory.rename("former_output")
            output_directory.mkdir()
        else:
            for path in output_directory.iterdir():
                shutil.rmtree(path)
        time.sleep(15)
        run_cli(*REQUEST, "--", "seq", 100, check=True)
        log = run_cli("urgent", "logs", "scan", check=True).stdout
        has_warning = "output_directory" in run_cli("status", check=True).stdout
    return Result(
        log.split() == [str(number) for number in range(1, 101)] or (replaces_directory and has_warning),
        f"{has_warning=}, and the log ends with: {get_last_line(log)}",
    )


def check_log():
    require_control(run_request(replaces_directory=False))
    return run_request(replaces_directory=True)


run_reproduction(check_log)
