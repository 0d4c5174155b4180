"""Finished tasks run again if their holder ends while their output is being synced. It also needs /dev/fuse.

Steps: two tasks on a node of the pool print 100,000 bytes each, and exit with 0 while an fsync in
    `output_directory` takes 20 s. An urgent script then takes the node, and the file system recovers 25 s
    later. In the control run an urgent command takes the node, so its holder stays.
Promises: TASK-25, a finished task "stays running until its output is synced, and does not run again"; TASK-4.
Expected: each task runs once, and has its whole output.
Got (0.4.0): both finished attempts are recorded as `lost`, and both tasks run again.
Cause: integrations/slurm/transfers.py:130 cancels the holder of a clean node although its agent has
    unreported outcomes. The agent waits only 2 + 5 s for them (`stop` in agent/service.py), and holder.py:46
    deletes its spool.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from _helpers import read_lines, run_slurm_reproduction, start_site, write_script
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, run_cli, wait_until

OUTPUT_LENGTH = 100_000
TASK_SCRIPT = f"until [ -e finish ]; do sleep 0.1; done; printf %0{OUTPUT_LENGTH}d 0; echo done >> finished"


def run_tasks(is_batch_script):
    mount_point = Path(f"shared-{is_batch_script}").absolute()
    with (
        mount_slow_filesystem(SimpleNamespace(run_local=lambda *_: None), mount_point) as filesystem,
        start_site(1, output_directory=mount_point, min_nodes=1) as site,
    ):
        run_cli("pilot", "start", "work", "--nodes", 1, "--min-nodes", 0, "--wait", check=True)
        run_cli(
            "task", "submit", "--pilot", "work", "--array", "1-2", "--", "sh", "-c", TASK_SCRIPT, check=True
        )
        wait_until(lambda: site.count_tasks("work", "running") == 2, "2 tasks ran")
        time.sleep(1)
        filesystem.set_delays(fsync_s=20)
        Path("finish").touch()
        wait_until(lambda: len(read_lines("finished")) == 2, "2 tasks finished")
        time.sleep(2)
        terms = {"nodes": 1, "deadline_s": 60, "walltime_s": 60, "is_batch_script": is_batch_script}
        future = ThreadPoolExecutor().submit(
            site.client.request_urgent, [str(write_script("scan.sh"))], **terms
        )
        time.sleep(25)
        filesystem.set_delays()
        future.result()
        run_cli("task", "wait", "--pilot", "work", timeout_s=90)
        lengths = [len(run_cli("task", "logs", "--pilot", "work", task_id).stdout) for task_id in (1, 2)]
        run_count, task = len(read_lines("finished")), site.client.get_task("work", 1)
        outcomes = [attempt.outcome for attempt in task.attempts]
        message = (
            f"2 tasks had {run_count=} and output {lengths=}; task 1 is "
            f"{task.state}, {outcomes=}: {task.reason}"
        )
        return Result(run_count == 2 and lengths == [OUTPUT_LENGTH] * 2, message)


def check_finished_tasks():
    require_control(run_tasks(is_batch_script=False))
    return run_tasks(is_batch_script=True)


run_slurm_reproduction(check_finished_tasks)
