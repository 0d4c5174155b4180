"""A task with a few hundred wrapped processes gets its notice's signal seconds late, or never.

Steps: a task that handles SIGTERM runs 384 times `timeout 900 sleep 900`. Its pilot, which has the default
    notice of 2 s, is stopped. In the control run the task has 8 such children.
Promise: TASK-18 and TASK-19 (each task gets the signal, and SIGKILL only after the notice).
Expected: the handler, which needs 0.5 s, writes its checkpoint.
Got: the init needs longer than the notice to select the processes, and the task has no checkpoint.
Cause: `_select_processes` in agent/supervisor/notice.py calls `_is_pipe_reader` for each pair of a handler
    and another process. All share standard output and error, so each pair costs system calls on /proc.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, TaskSpec, read_words, require_control, run_reproduction, start_cluster, wait_until

PROGRAM = """
import pathlib, signal, subprocess, sys, time
def write_checkpoint(*_):
    pathlib.Path("signal_time").write_text(str(time.time()))
    time.sleep(0.5)
    pathlib.Path("checkpoint").touch()
    sys.exit(1)
signal.signal(signal.SIGTERM, write_checkpoint)
children = [subprocess.Popen(["timeout", "900", "sleep", "900"]) for _ in range(int(sys.argv[1]))]
time.sleep(1)
pathlib.Path("ready").touch()
time.sleep(900)
"""


def stop_task(child_count):
    with start_cluster(1) as cluster:
        Path("task.py").write_text(PROGRAM)
        cluster.start_pilot("tomo", 1)
        cluster.client.submit_tasks("tomo", [TaskSpec(command=(sys.executable, "task.py", str(child_count)))])
        wait_until(Path("ready").exists, "the task started its children")
        stop_time = time.time()
        cluster.client.stop_pilot("tomo")
        wait_until(lambda: cluster.count_nodes("free") == 1, "the node was free")
        delays_s = [round(float(word) - stop_time, 2) for word in read_words("signal_time")]
        has_checkpoint = Path("checkpoint").exists()
        return Result(has_checkpoint, f"with {child_count=}, the signal had {delays_s=}; {has_checkpoint=}")


def check_notice():
    require_control(stop_task(8))
    return stop_task(384)


run_reproduction(check_notice)
