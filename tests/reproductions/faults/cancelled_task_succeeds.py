"""A task whose cancellation was acknowledged runs on, is recorded as a success, and starts its dependent.

Steps: task 1 runs for 5 s, and task 2 is `after` it. The agent is paused for 7 s, below every timeout.
    Meanwhile `task cancel 1` succeeds, about 4 s before the task's end. The control run has no pause.
Promise: TASK-26 (`task cancel` ends a task as `cancelled`), TASK-10 and OWN-14.
Expected: both tasks end as `cancelled` and task 2 never starts, or the cancellation does not return a
    success.
Got (0.4.0): `task cancel` has exit code 0, both tasks end as `succeeded`, and task 2 starts 6 s after the
    cancellation.
Cause: pilot/task_service.py:72-78 answers once `is_cancel_requested` is committed.
    pilot/queue/task_queue.py:351 honours that flag only if the task would be queued again, so any exit before
    the `Cancel` reaches the node overrides it.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import pause_processes
from support import (
    Result,
    TaskSpec,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)


def cancel_task(*, is_agent_paused):
    with start_cluster(2) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 1)
        agent_pid = cluster.get_pid(client.get_pilot("tomo").nodes[0])
        parent = TaskSpec(command=("sh", "-c", "touch started; sleep 5; touch ended"), key="parent")
        client.submit_tasks("tomo", [parent, TaskSpec(command=("touch", "dependent"), after=("parent",))])
        wait_until(Path("started").exists, "task 1 started")
        with pause_processes([agent_pid] if is_agent_paused else []):
            canceller = cluster.start_cli("task", "cancel", "--pilot", "tomo", 1)
            time.sleep(4)
            exit_code = canceller.poll()
            require_setup(not Path("ended").exists(), "task 1 ended before its cancellation was checked")
            time.sleep(3)
        client.wait_for_tasks("tomo", timeout_s=90)
        states, has_dependent_run = (
            [task.state for task in client.list_tasks("tomo")],
            Path("dependent").exists(),
        )
        is_cancelled = states == ["cancelled"] * 2 and not has_dependent_run
        is_correct = is_cancelled or (is_agent_paused and exit_code != 0)
        return Result(is_correct, f"`task cancel` has {exit_code=}; {states=}, {has_dependent_run=}")


def check_cancellation():
    require_control(cancel_task(is_agent_paused=False))
    return cancel_task(is_agent_paused=True)


run_reproduction(check_cancellation)
