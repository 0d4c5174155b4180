"""Clusters whose clients are served by API processes."""

import asyncio
import contextlib
import os
import signal
import socket
import ssl
from pathlib import Path

import pytest

from nodelease import Client, UnauthenticatedError
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.client.config import load_client_config
from nodelease.client.session import Session
from nodelease.config import load_site_config
from nodelease.local.processes import read_status
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.identifiers import split_address
from nodelease.scheduler.api.frontend_pool import compute_process_count
from nodelease.scheduler.service.leadership_monitor import send_test_call
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import LONG_TASK_DURATION_S, assert_gate_passes, assert_granted, inject_fault
from tests.cluster.test_gateways import count_connections, find_leader

TIMEOUT_S = 60.0


@pytest.fixture(autouse=True)
def force_api_process(patch_daemons):
    patch_daemons(
        "import sys",
        "if 'nodelease.local.launcher' in sys.orig_argv:",
        "    from nodelease.scheduler.api import frontend_pool",
        "    frontend_pool.compute_process_count = lambda *_: 1",
    )


def list_api_processes(replica):
    processes = []
    for name in filter(str.isdecimal, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if (status := read_status(int(name))) and status.parent_pid == replica.pid:
                processes += (
                    [status.id] if b"api.process" in Path(f"/proc/{name}/cmdline").read_bytes() else []
                )
    return processes


def get_http_address(cluster, replica):
    replicas = load_site_config(cluster.site_config_path).scheduler
    return next(entry.http_address for entry in replicas if entry.name == replica.name)


def wait_for_api_process(cluster, client):
    """Return the leader and its API process, once `client` has no connection to the leader itself."""
    leader = find_leader(cluster)
    address = get_http_address(cluster, leader)

    def find_process():
        client.get_status()
        processes = [each for each in list_api_processes(leader) if count_connections(each, address)]
        return None if count_connections(leader, address) else processes

    return leader, wait_until(find_process, TIMEOUT_S, "an API process that has all connections")[0]


@pytest.mark.parametrize(
    ("node_count", "core_count", "expected_count"),
    [(50, 64, 0), (4000, 2, 0), (1000, 32, 1), (4000, 8, 2), (100_000, 8, 2), (100_000, 128, 4)],
)
def test_process_count_follows_from_the_nodes_and_the_cores(node_count, core_count, expected_count):
    assert compute_process_count(node_count, core_count) == expected_count


@pytest.mark.slow
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "stopped"])
def test_failed_process_is_replaced_and_its_open_request_runs_once(
    start_cluster, start_workload, signal_number
):
    cluster = start_cluster(2, 1, replicas=1)
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    client = workload.client
    _, process = wait_for_api_process(cluster, client)
    workload.fill_cluster(1)
    term = client.get_status().term
    blocker = workload.request_urgent(2, deadline_s=TIMEOUT_S, duration_s=LONG_TASK_DURATION_S)
    request = start_thread(lambda: workload.request_urgent(2, deadline_s=TIMEOUT_S))
    wait_until(lambda: len(client.list_urgent()) == 2, TIMEOUT_S, "the second request")
    os.kill(process.pid, signal_number)
    client.release_urgent(blocker.id)
    assert_granted(request.result())
    client.close()
    assert wait_for_api_process(cluster, client)[1].pid != process.pid
    assert not Path(f"/proc/{process.pid}").exists()
    assert client.get_status().term == term
    assert_gate_passes(workload)


def test_process_serves_tokens_stalls_the_test_call_when_stopped_and_dies_with_its_replica(start_cluster):
    cluster = start_cluster(1, 1, replicas=1)
    config = load_client_config(cluster.client_config_path)
    with Client(cluster.client_config_path) as client:
        leader, process = wait_for_api_process(cluster, client)
        secret, token = client.create_token("alice")
        user_path = cluster.client_config_path.with_name("alice.toml")
        user_path.write_text(cluster.client_config_path.read_text().replace(config.token, secret))
        with Client(user_path) as user:
            assert len(user.list_nodes()) == 1
            client.revoke_token(token.id)
            with pytest.raises(UnauthenticatedError):
                user.list_nodes()
    address, context = get_http_address(cluster, leader), ssl.create_default_context(cafile=config.ca_file)
    wait_until(lambda: asyncio.run(send_test_call(address, context)) is None, TIMEOUT_S, "a test call")
    with inject_fault(cluster, [leader], signal.SIGSTOP):  # So that it does not replace the process.
        os.kill(process.pid, signal.SIGSTOP)
        assert asyncio.run(send_test_call(address, context)).is_stall
        os.kill(leader.pid, signal.SIGKILL)

    def is_port_closed():
        with socket.socket() as probe:
            return probe.connect_ex(split_address(address)) != 0

    wait_until(is_port_closed, TIMEOUT_S, "the end of the API process")


def test_process_forwards_a_null_parameter(start_cluster):
    cluster = start_cluster(1, 1, replicas=1)
    config = load_client_config(cluster.client_config_path)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        wait_for_api_process(cluster, client)
    session = Session(config, BlockingTransport(config), TIMEOUT_S)
    assert run_synchronously(session.request("GET", "/v1/usage?since=null", dict))["users"] == []
    run_synchronously(session.close())
