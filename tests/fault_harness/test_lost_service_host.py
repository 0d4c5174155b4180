"""A pilot's calls while the machine of its process is lost: no packet arrives, and no connection is reset."""

import contextlib
import time

import pytest

from nodelease import Client
from nodelease.verify.waiting import start_thread, wait_until
from tests.fault_harness.faults import select_processes

TIMEOUT_S = 60
MAX_STALL_S = 3.0
SCRIPT = "until test -e finish; do sleep 0.05; done"


@pytest.mark.parametrize(
    "is_timed",
    [pytest.param(False, marks=pytest.mark.slow), pytest.param(True, marks=pytest.mark.release)],
)
def test_calls_move_to_another_host_with_the_running_tasks(start_routed_cluster, tmp_path, is_timed):
    cluster = start_routed_cluster(1, 2, replicas=3)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client, contextlib.ExitStack() as stack:
        client.start_pilot("p", 1)
        client.submit_tasks("p", [["sh", "-c", SCRIPT]], working_directory=tmp_path)
        wait_until(lambda: client.list_tasks("p", state="running"), TIMEOUT_S, "the start of the task")
        [host] = select_processes(cluster, "service_host", None)
        address = cluster.list_hosts()[host.name]
        long_poll = start_thread(lambda: client.wait_for_tasks("p", [1], timeout_s=TIMEOUT_S))
        client.submit_tasks("p", [["true"]])

        lost_at_s = time.monotonic()
        stack.enter_context(cluster.apply_firewall_rules(f"ip saddr {address} drop; ip daddr {address} drop"))
        (tmp_path / "finish").touch()
        client.submit_tasks("p", [["true"]])
        submission_s = time.monotonic() - lost_at_s
        long_poll.result()
        long_poll_s = time.monotonic() - lost_at_s

        print(f"{submission_s=:.2f} {long_poll_s=:.2f}")
        task = client.get_task("p", 1)
        assert (task.state, task.attempt_count) == ("succeeded", 1)
        details = [event.detail for event in client.list_events() if event.kind == "process_ended"]
        assert f"service host {host.name} does not answer" in details
        assert not is_timed or long_poll_s <= MAX_STALL_S
