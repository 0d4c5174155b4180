"""`pilot delete` without `--force` deletes tasks that were accepted and have never run.

Steps: a pilot is stopped. It accepts 100 tasks, which wait for the next pilot of that name. Then it is
    deleted without `force`: (a) in the next call of the SDK; (b) 3 s later, after `local down` and `local
    up`. The control run waits 3 s, and restarts nothing.
Promise: TASK-1, TASK-11.
Expected: the deletion is refused, as it is in the control run, and the 100 tasks stay queued.
Got (0.4.0): the deletion succeeds, and the tasks are gone.
Cause: scheduler/owners/pilot_deletion.py:19,31 decides by `record.task_counts`. That is a figure for display,
    which arrives once a second and is not stored when it changes (scheduler/owners/pilots.py:271).
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, require_control, run_cli, run_reproduction, start_cluster

from nodelease import ConflictError, NotFoundError

TASK_COUNT = 100
TRIAL_COUNT = 5


def submit_and_delete(cluster, name, *, delay_s=0.0, restarts_cluster=False):
    cluster.start_pilot(name, 1)
    run_cli("pilot", "stop", name, "--wait", check=True)
    cluster.client.submit_tasks(name, create_array(TASK_COUNT, "true"))
    time.sleep(delay_s)
    if restarts_cluster:
        cluster.run_local("down")
        cluster.run_local("up")
    with contextlib.suppress(ConflictError):
        cluster.client.delete_pilot(name)
    try:
        queued_count = cluster.count_tasks(name, "queued")
    except NotFoundError:
        queued_count = 0
    return Result(queued_count == TASK_COUNT, f"{queued_count} of {TASK_COUNT} tasks are queued")


def check_deletion():
    with start_cluster(2) as cluster:
        require_control(submit_and_delete(cluster, "control", delay_s=3))
        results = [submit_and_delete(cluster, f"trial{index}") for index in range(TRIAL_COUNT)]
        restart_result = submit_and_delete(cluster, "restarted", delay_s=3, restarts_cluster=True)
    loss_count = sum(not result.is_correct for result in results)
    return Result(
        loss_count == 0 and restart_result.is_correct,
        f"{loss_count} of {TRIAL_COUNT} immediate deletions without --force lost {TASK_COUNT} queued tasks; "
        f"after a restart: {restart_result.message}",
    )


run_reproduction(check_deletion)
