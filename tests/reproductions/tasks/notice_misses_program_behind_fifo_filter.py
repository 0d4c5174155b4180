"""A notice misses a program that reads a named pipe through `cat`, so the script's trap never runs.

Steps: a task holds a named pipe open with `exec 3<>commands`, sets a trap for TERM and runs
    `cat commands | awk ...`. Its pilot, which has `--notice 10`, is stopped. In the control run, `awk`
    reads the named pipe directly.
Promise: TASK-18 (each task on a reclaimed node gets the pilot's signal).
Expected: the trap writes its checkpoint.
Got: `cat` and `awk` are spared, the shell waits for them until SIGKILL, and no checkpoint exists.
Cause: `_select_helpers` in agent/containment/notice.py spares a filter that reads a handler's named pipe, and
    then every program behind that filter, including the one that the shell waits for.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster, wait_until

SETUP = "mkfifo commands; exec 3<>commands; trap 'touch checkpoint; exit' TERM"
PROGRAM = """awk 'BEGIN { system("sleep 1; touch ready") } { print }'"""


def run_task(command):
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1, notice_s=10)
        cluster.start_tasks("tomo", [["bash", "-c", f"{SETUP}; {command}"]], 1)
        wait_until(Path("ready").exists, "the task had started its program")
        cluster.client.stop_pilot("tomo")
        cluster.client.wait_for_pilot_end("tomo", timeout_s=30)
        has_checkpoint = Path("checkpoint").exists()
        return Result(has_checkpoint, f"with {command=}, {has_checkpoint=}")


def check_checkpoint():
    require_control(run_task(f"{PROGRAM} <commands"))
    return run_task(f"cat commands | {PROGRAM}")


run_reproduction(check_checkpoint)
