"""The allocation API and `--worker-command` on a running cluster."""

import os
import queue
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease import Allocation, Client, ConflictError, InvalidInputError, Work
from nodelease.verify.waiting import start_thread, wait_until

TIMEOUT_S = 120
FROZEN_PROGRAM = """
import os, signal, nodelease
allocation = nodelease.Allocation("p", ["sleep", "1000"], lease_s=600, on_offer=lambda offer: [])
allocation.wait_for_workers(2)
os.kill(os.getpid(), signal.SIGSTOP)
"""


@pytest.fixture
def cluster(start_default_cluster):
    # The tests count the reclaimed workers, so a stall must not make a handoff take a substitute node.
    return start_default_cluster(2, 2, timeouts={"substitution_timeout_s": 60.0})


def wait_for_running_ids(client, worker_count, first_id=1):
    def list_running_ids():
        task_ids = [task.id for task in client.list_tasks("p", state="running") if task.id >= first_id]
        return task_ids if len(task_ids) == worker_count else None

    return wait_until(list_running_ids, TIMEOUT_S, f"{worker_count} workers")


def test_callbacks_follow_a_reclaim(cluster):
    events = queue.Queue()
    callbacks = {
        f"on_{name}": lambda worker, name=name: events.put((name, worker)) for name in ("start", "exit")
    }

    def record_reclaim(worker):
        events.put(("reclaim", worker))
        raise RuntimeError("a failed callback does not end the allocation")

    callbacks["on_offer"] = lambda offer: map(int, offer.nodes)  # It raises only when it is iterated.
    with Client() as client:
        client.start_pilot("p", 2, notice_s=60)
        # The worker outlives its signal until the test has seen the reclaim.
        script = "trap '' TERM; touch $NODELEASE_NODE; until rm exit-$NODELEASE_TASK_ID; do sleep 0.1; done"
        with Allocation(
            "p", ["sh", "-c", script], lease_s=600, on_reclaim=record_reclaim, **callbacks
        ) as allocation:
            workers = allocation.wait_for_workers(2, timeout_s=TIMEOUT_S)
            assert [events.get(timeout=TIMEOUT_S)[0] for _ in workers] == ["start", "start"]
            wait_until(lambda: all(Path(worker.node).exists() for worker in workers), TIMEOUT_S, "the traps")
            allocation.publish_cost(workers[0].id, [Work(elapsed_s=1, remaining_s=-1)])
            request = start_thread(
                lambda: client.request_urgent(["true"], nodes=1, deadline_s=100, grace_s=60, walltime_s=60)
            )
            name, victim = events.get(timeout=TIMEOUT_S)
            assert name == "reclaim" and victim.is_reclaimed
            Path(f"exit-{victim.id}").touch()
            assert request.result().nodes == [victim.node]
            later_events = [events.get(timeout=TIMEOUT_S) for _ in range(2)]
            assert [(name, worker.node) for name, worker in later_events] == [
                ("exit", victim.node),
                ("start", victim.node),
            ]
        wait_until(
            lambda: client.get_task_summary("p").counts["cancelled"] == 3, TIMEOUT_S, "the cancellation"
        )


def test_frozen_program_delays_neither_reclaim_nor_regrowth(cluster):
    with Client() as client:
        client.start_pilot("p", 2)
        with subprocess.Popen([sys.executable, "-c", FROZEN_PROGRAM]) as program:
            try:
                assert os.WSTOPSIG(os.waitpid(program.pid, os.WUNTRACED)[1]) == signal.SIGSTOP
                request = client.request_urgent(["true"], nodes=2, deadline_s=60, grace_s=30, walltime_s=60)
                assert request.status == "granted"
                wait_for_running_ids(client, 2, first_id=3)
            finally:
                program.kill()


def test_worker_command_survives_a_failover_and_ends_with_the_pilot(cluster):
    script = "sh -c 'echo $GREETING $NODELEASE_SLOTS | tee $NODELEASE_NODE; exec sleep 1000'"
    command = ["pilot", "start", "p", "--nodes", "2", "--worker-command", script, "--env", "GREETING=hello"]
    for _ in range(2):
        subprocess.run([sys.executable, "-m", "nodelease", *command], check=True)
    with Client() as client:
        wait_for_running_ids(client, 2)
        wait_until(lambda: client.read_task_logs("p", 1) == b"hello 2\n", TIMEOUT_S, "the worker's output")
        with pytest.raises(InvalidInputError, match=r"^slots=3 fits no node"):
            Allocation("p", ["true"], slots=3)
        with pytest.raises(ConflictError, match="already runs the workers"):
            Allocation("p", ["true"])
        os.kill(next(p.pid for p in cluster.list_processes() if p.role == "pilot"), signal.SIGKILL)
        request = client.request_urgent(["true"], nodes=1, deadline_s=60, grace_s=0, walltime_s=60)
        assert request.status == "granted"
        wait_for_running_ids(client, 1, first_id=3)
        client.stop_pilot("p")
        wait_until(
            lambda: {task.state for task in client.list_tasks("p")} == {"cancelled"},
            TIMEOUT_S,
            "the cancellation",
        )
        # A worker's end may reach the pilot before its own stop does. The replacement never starts.
        assert [task.attempt_count for task in client.list_tasks("p") if task.attempt_count] == [1, 1, 1]
