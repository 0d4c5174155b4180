"""The retry of a call whose answer was lost undoes nothing that other clients have done meanwhile."""

import os
import signal

import pytest

from nodelease import Client
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, 1, replicas=1)


@pytest.fixture
def client(cluster):
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        yield client


@pytest.fixture
def drop_answer(monkeypatch):
    """Return a function that drops the next success of a path, and calls `actions` before the retry."""
    send_request, pending_actions = BlockingTransport.send_request, {}

    async def send_and_drop(transport, address, method, target, body, *timeouts):
        response = await send_request(transport, address, method, target, body, *timeouts)
        name = target.partition("?")[0].rpartition("/")[2]
        if method == "POST" and response.status == 200 and name in pending_actions:
            for action in pending_actions.pop(name):
                action()
            raise ConnectionResetError
        return response

    monkeypatch.setattr(BlockingTransport, "send_request", send_and_drop)
    yield lambda name, *actions: pending_actions.update({name: actions})
    assert not pending_actions


def kill_process(cluster, role):
    [process] = [process for process in cluster.list_processes() if process.role == role]
    os.kill(process.pid, signal.SIGKILL)
    wait_until(lambda: process.pid not in [p.pid for p in cluster.list_processes()], TIMEOUT_S, "its exit")
    return process.name


def list_states(client):
    return {task.id: task.state for task in client.list_tasks("p")}


@pytest.mark.parametrize("task_ids", [None, [(1, 1000)]])
def test_retried_cancellation_spares_later_tasks(cluster, client, drop_answer, task_ids):
    client.start_pilot("p", 1)
    client.submit_tasks("p", [["sleep", "3600"]])
    drop_answer(
        "cancel",
        lambda: client.submit_tasks("p", [["sleep", "3600"]] * 2),
        lambda: client.purge_tasks("p", []),  # It takes a snapshot.
        lambda: kill_process(cluster, "pilot"),
    )
    client.cancel_tasks("p", task_ids)
    assert client.wait_for_tasks("p", [1], timeout_s=TIMEOUT_S).counts["cancelled"] == 1
    assert {list_states(client)[task_id] for task_id in (2, 3)} <= {"queued", "running"}


def test_retried_purge_spares_later_results(cluster, client, drop_answer):
    client.start_pilot("p", 1)
    client.submit_tasks("p", [["true"], ["sleep", "3600"]])
    client.wait_for_tasks("p", [1], timeout_s=TIMEOUT_S)
    drop_answer(
        "purge",
        lambda: client.cancel_tasks("p", [2]),
        lambda: client.submit_tasks("p", [["true"]]),
        lambda: client.wait_for_tasks("p", timeout_s=TIMEOUT_S),
        lambda: kill_process(cluster, "pilot"),
    )
    client.purge_tasks("p", None)
    assert list_states(client) == {2: "cancelled", 3: "succeeded"}


def test_retried_calls_spare_a_later_worker_pool(client, drop_answer):
    def start_workers(pool_id):
        client.start_workers("p", ["sleep", "3600"], id=pool_id, lease_s=3600)

    client.start_pilot("p", 1)
    start_workers("first")
    drop_answer("stop", lambda: start_workers("first"))
    client.stop_workers("p", "first")
    assert client.get_workers("p", "first")
    client.stop_workers("p", "first")
    drop_answer("workers", lambda: client.stop_workers("p", "second"))
    start_workers("second")
    start_workers("third")  # A pilot has one pool at a time.


def test_retried_calls_to_the_scheduler_undo_no_later_call(cluster, client, drop_answer):
    def restart_scheduler():
        cluster.start_processes([kill_process(cluster, "scheduler")])

    def stop_pilot():
        client.stop_pilot("p")
        client.wait_for_pilot_end("p", timeout_s=TIMEOUT_S)

    def create_reservation(duration_s):
        client.create_reservation("r", user="nobody", nodes=1, start_time=4e9, duration_s=duration_s)

    drop_answer("drain", lambda: client.resume_nodes("node0001"), restart_scheduler)
    client.drain_nodes("node0001")
    wait_until(lambda: client.get_status().node_counts == {"free": 2}, 30, "two free nodes")
    drop_answer("resume", lambda: client.drain_nodes("node0001", reason="repair"))
    client.resume_nodes("node0001")
    assert client.list_nodes()[0].reason == "repair"
    client.resume_nodes("node0001")

    drop_answer("reservations", lambda: client.delete_reservation("r"))
    create_reservation(60)
    assert client.list_reservations() == []
    create_reservation(60)
    drop_answer("delete", lambda: create_reservation(90))
    assert client.delete_reservation("r").name == "r"
    assert client.delete_reservation("r").name == "r"

    client.start_pilot("p", 1)
    drop_answer("resize", lambda: client.resize_pilot("p", max_nodes=1))
    client.resize_pilot("p", max_nodes=2)
    assert client.get_pilot("p").spec.max_nodes == 1
    stop_pilot()
    drop_answer(
        "delete",
        lambda: client.start_pilot("p", 1),
        lambda: client.submit_tasks("p", [["sleep", "3600"]]),
        stop_pilot,
    )
    assert client.delete_pilot("p", force=True).name == "p"
    assert list_states(client) == {1: "queued"}

    request = client.request_urgent(["sleep", "3600"], nodes=1, deadline_s=60, walltime_s=600)
    drop_answer("extend", lambda: client.extend_urgent(request.id, 800))
    assert client.extend_urgent(request.id, 700).state == "running"


def test_retried_submission_adds_nothing_after_a_purge(cluster, client, drop_answer):
    def purge_tasks():
        client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
        client.purge_tasks("p", None)

    client.start_pilot("p", 1)
    drop_answer("tasks", purge_tasks, lambda: kill_process(cluster, "pilot"))
    receipt = client.submit_tasks("p", [["true"]], key="scan")
    assert (receipt.id_ranges, receipt.is_duplicate, list_states(client)) == ([(1, 1)], False, {})


def test_retry_of_an_accepted_submission_does_not_check_its_result_directory(client, drop_answer, tmp_path):
    client.start_pilot("p", 1)
    client.submit_tasks("p", [["sleep", "3600"]])
    drop_answer("tasks", (tmp_path / "out").touch)
    assert client.submit_tasks("p", [["true"]], result_directory=tmp_path / "out").id_ranges == [(2, 2)]


def test_retried_start_and_stop_of_a_pilot_undo_no_later_call(client, drop_answer):
    def wait_for_end():
        client.wait_for_pilot_end("p", timeout_s=TIMEOUT_S)

    drop_answer("pilots", lambda: client.stop_pilot("p"), wait_for_end, lambda: client.delete_pilot("p"))
    client.start_pilot("p", 1)
    assert client.list_pilots() == []

    client.start_pilot("p", 1)
    drop_answer("stop", wait_for_end, lambda: client.start_pilot("p", 1))
    client.stop_pilot("p")
    assert client.get_pilot("p").state in ("queued", "starting", "running")
