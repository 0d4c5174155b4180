"""Under `slurm exec`, about 20 preemptions or `scancel`s fail a task for good, although it reports
checkpoints.

Steps: one task saves and reports a checkpoint, and then waits until a file exists. Up to 23 jobs on one state
    directory are each ended by `scancel` while it runs; a preemption sends the same signals. The file is then
    created, and a last job waits for the task. In the control run only the batch script gets the SIGTERM.
Promises: SLURM-2, "An exit after Slurm's signal is no result. The attempt is queued again and uses no retry";
    SLURM-10, a later job "resumes the unfinished tasks"; TASK-6.
Expected: the task succeeds in the last job.
Got (0.4.0): it is `failed` with "lost with its node 20 times". No node has failed.
Cause: Slurm signals the store, the scheduler and the pilot together with the tasks, and they exit at once
    (integrations/slurm/cluster.py:151, 186). The agent's `reclaimed` outcome is deleted with its run
    directory (node.py:23), so the next job records `lost`, which pilot/queue/attempt_limits.py:16 counts.
"""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _helpers import (
    list_active_job_ids,
    read_lines,
    run_command,
    run_slurm_reproduction,
    start_slurm,
    submit_exec_job,
    wait_for_job_end,
    write_script,
)
from support import Result, require_control, wait_until

JOB_COUNT = 23
WORK_SCRIPT = """nodelease pilot start work --nodes 1 --wait
nodelease task submit --pilot work --key long -- ./task.sh {name}
nodelease task wait --pilot work || true
nodelease --json task show --pilot work 1 > {name}.json
"""
TASK_LINES = (
    "echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE",
    "echo saved >> $1.checkpoints",
    "[ -e $1.proceed ] || sleep 600",
)


def run_chain(name, *scancel_options):
    script, result_path = WORK_SCRIPT.format(name=name), Path(f"{name}.json")
    for job_index in range(JOB_COUNT):
        job_id = submit_exec_job(script, "--time=30", state_directory=name)

        def has_started():
            return len(read_lines(f"{name}.checkpoints")) > job_index  # noqa: B023

        wait_until(lambda: has_started() or job_id not in list_active_job_ids(), "the task ran", 60)  # noqa: B023
        if not has_started():
            break
        time.sleep(1)  # The pilot records a start only after the launch.
        run_command("scancel", *scancel_options, job_id)
        wait_for_job_end(job_id)
    Path(f"{name}.proceed").touch()
    wait_for_job_end(submit_exec_job(script, "--time=30", state_directory=name))
    task = json.loads(result_path.read_text())
    outcomes = dict(Counter(attempt["outcome"] for attempt in task["attempts"]))
    return Result(
        task["state"] == "succeeded", f"the task is {task['state']} with {outcomes=}: {task['reason']}"
    )


def check_task_survives():
    with start_slurm(2, ["SchedulerParameters=batch_sched_delay=0,sched_interval=1"]):
        write_script("task.sh", *TASK_LINES)
        control = ThreadPoolExecutor().submit(run_chain, "control", "--batch", "--signal=TERM")
        result = run_chain("cancelled")
        require_control(control.result())
        return result


run_slurm_reproduction(check_task_survives)
