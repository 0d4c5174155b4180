"""A task that has never started fails as "killed at its time limit" if its node stalls before the start.

Steps: the init of a pilot's only node is paused for 6 s. Meanwhile a task is submitted that takes a
    millisecond and has a time limit of 4 s. In the control run the task has no time limit. An overloaded
    node has the same effect as the pause.
Promise: TASK-6 (a start that the node fails uses no retry), TASK-7, OWN-14 (pausing a machine may cost time,
    but never a right answer).
Expected: the task runs, there or on another node, and succeeds.
Got: it is `failed` for good, its command has not run, and its dependent is cancelled.
Cause: `Ownership.start_attempt` in agent/ownership.py counts the limit from the arrival of the launch, and
    `Supervisor.kill_attempt` in agent/containment/supervisor.py reports `timed_out` for an attempt whose
    command has had none of that time.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import find_descendants, pause_processes
from support import Result, TaskSpec, require_control, run_reproduction, start_cluster

PAUSE_S = 6


def check_task(time_limit_s):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_pilot("p", 1)
        client.submit_tasks("p", [["true"]])
        client.wait_for_tasks("p", timeout_s=30)
        tasks = [
            TaskSpec(command=("sh", "-c", "touch started"), time_limit_s=time_limit_s, key="parent"),
            TaskSpec(command=("true",), after=("parent",)),
        ]
        agent_pid = cluster.get_pid(client.list_nodes()[0].name)
        with pause_processes(find_descendants(agent_pid, "nodelease-init")):
            client.submit_tasks("p", tasks)
            time.sleep(PAUSE_S)
        client.wait_for_tasks("p", timeout_s=30)
        task, has_started = client.get_task("p", 2), Path("started").exists()
        return Result(
            task.state == "succeeded",
            f"the task has {task.state} with reason={task.reason!r}, duration_s={task.duration_s:.3f} and "
            f"{has_started=}, and its dependent is {client.get_task('p', 3).state}",
        )


def check_time_limit():
    require_control(check_task(None))
    return check_task(4)


run_reproduction(check_time_limit)
