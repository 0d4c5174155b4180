"""examples/checkpoint_task.py resumes from the checkpoint of a deleted pilot's task, and prints a wrong
total.

Steps: the example runs with --steps 60, is interrupted once by `pilot stop`, and finishes under a new pilot.
    The pilot is stopped and deleted, as docs/workflows.md says. A new pilot of that name runs the example
    with --steps 5 in the same directory. The control is the first, resumed task.
Promise: CLI-9 (the programs in examples/ work as written) and LIM-13.
Expected: "total: 10".
Got (0.4.0): the new task's first attempt "starts at step" 20 or later, and succeeds with the other task's
    partial sum.
Cause: examples/checkpoint_task.py:29 names the file by NODELEASE_OWNER and NODELEASE_TASK_ID, which repeat
    after `pilot delete` or `local down --delete-data`, and never deletes it. No variable identifies the
    queue.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_cli, run_reproduction, start_cluster, wait_until
from usage._helpers import PILOT, find_example, run_task


def start_signalled_pilot():
    run_cli(
        "pilot", "start", PILOT, "--nodes", 1, "--signal", "USR1", "--notice", "10s", "--wait", check=True
    )


def check_total():
    command = (sys.executable, find_example("checkpoint_task.py"), "--steps")
    with start_cluster(2) as cluster:
        start_signalled_pilot()
        run_cli("task", "submit", "--pilot", PILOT, "--", *command, 60, check=True)
        wait_until(lambda: cluster.count_tasks(PILOT, "running"), "the task ran")
        time.sleep(3)
        run_cli("pilot", "stop", PILOT, "--wait", check=True)
        start_signalled_pilot()
        run_cli("task", "wait", "--pilot", PILOT, check=True)
        output = run_cli("task", "logs", "--pilot", PILOT, 1, check=True).stdout
        is_resumed = "starts at step 0" not in output and f"total: {sum(range(60))}\n" in output
        require_setup(is_resumed, f"the control task printed {output!r}")
        run_cli("pilot", "stop", PILOT, "--wait", check=True)
        run_cli("pilot", "delete", PILOT, check=True)
        start_signalled_pilot()
        outcome = run_task("--", *command, 5)
        return Result("total: 10\n" in outcome.stdout, f"the task with --steps 5 has {outcome}")


run_reproduction(check_total)
