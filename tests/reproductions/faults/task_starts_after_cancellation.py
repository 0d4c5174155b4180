"""A task starts after its cancellation was acknowledged.

Steps: the agent is paused for about 2 s, below every timeout. Meanwhile tasks are submitted, sent to its node
    and cancelled. The control cancels tasks that wait for a slot during the pause.
Promise: TASK-26 (`task cancel` ends a task as `cancelled`) and OWN-14.
Expected: no command starts after `task cancel` has returned a success.
Got: commands start when the agent continues, and are killed. Their tasks end as `cancelled`.
Cause: the pilot answers once the cancellation is committed, and the node reads the `Launch` first.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import pause_processes
from support import Result, TaskSpec, require_control, run_reproduction, start_cluster, wait_until

SLOT_COUNT = 4
ROUND_COUNT = 10


def cancel_tasks(cluster, *, are_slots_free):
    client = cluster.client
    agent_pid = cluster.get_pid(client.get_pilot("tomo").nodes[0])

    def submit_tasks(*command):
        client.submit_tasks("tomo", [TaskSpec(command=command)] * SLOT_COUNT)
        wait_until(lambda: len(client.list_tasks("tomo", state="running")) == SLOT_COUNT, "no slot is free")

    if not are_slots_free:
        submit_tasks("sleep", "600")
    with pause_processes([agent_pid]):
        submit_tasks("sh", "-c", ": >started")
        client.cancel_tasks("tomo")
        time.sleep(0.5)
    client.wait_for_tasks("tomo", timeout_s=90)
    has_started = Path("started").exists()
    return Result(not has_started, f"after the cancellation, a command {has_started=}")


def check_cancellation():
    with start_cluster(1, slots=SLOT_COUNT) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(cancel_tasks(cluster, are_slots_free=False))
        for _ in range(ROUND_COUNT):
            if not (result := cancel_tasks(cluster, are_slots_free=True)).is_correct:
                break
        return result


run_reproduction(check_cancellation)
