"""Clusters whose agents connect through gateway processes. Every run with tasks checks the gate."""

import contextlib
import os
import signal
import socket
import ssl
import time
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.local.processes import read_status
from nodelease.protocol.identifiers import split_address
from nodelease.scheduler.service.gateways.pool import compute_gateway_count
from nodelease.transport.tls import Identity, create_context
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import (
    LONG_TASK_DURATION_S,
    assert_gate_passes,
    assert_granted,
    inject_fault,
    list_repeated_tasks,
)

NODE_COUNT = 6
GATEWAY_COUNT = 2
GATEWAY = {"process_count": GATEWAY_COUNT}
TIMEOUT_S = 90.0
SIGNALS = (signal.SIGKILL, signal.SIGSTOP)


def find_leader(cluster):
    def list_leaders():
        return [each for each in cluster.list_processes() if each.role == "scheduler" and each.is_leader]

    return wait_until(list_leaders, TIMEOUT_S, "a leader")[0]


def list_gateways(replica):
    statuses = (read_status(int(name)) for name in os.listdir("/proc") if name.isdecimal())
    children = [status.id for status in statuses if status and status.parent_pid == replica.pid]
    return [child for child in children if not is_heartbeat_process(child.pid)]


def is_heartbeat_process(pid):
    with contextlib.suppress(OSError):
        return b"liveness" in Path(f"/proc/{pid}/cmdline").read_bytes()
    return False


def count_connections(process, address):
    """Count the established TCP connections that `process` holds at the listening `address`."""
    host, port = split_address(address)
    local_address = f"{socket.inet_aton(host)[::-1].hex()}:{port:04x}".upper()
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    sockets = {f"socket:[{row[9]}]" for row in rows if (row[1], row[3]) == (local_address, "01")}
    targets = set()
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # The process has just closed it.
            targets.add(os.readlink(path))
    return len(sockets & targets)


def find_busiest_gateway(cluster, replica):
    """Wait until the gateways of `replica` hold a connection to each node."""
    config = load_site_config(cluster.site_config_path)
    address = next(entry.address for entry in config.scheduler if entry.name == replica.name)

    def find_gateway():
        gateways = list_gateways(replica)
        counts = [count_connections(gateway, address) for gateway in gateways]
        is_complete = (len(gateways), sum(counts)) == (GATEWAY_COUNT, NODE_COUNT)
        return gateways[counts.index(max(counts))] if is_complete else None

    return wait_until(find_gateway, TIMEOUT_S, f"the gateways of {replica.name} to hold all agents")


def fail_gateway(gateway, signal_number):
    os.kill(gateway.pid, signal_number)
    wait_until(lambda: not Path(f"/proc/{gateway.pid}").exists(), TIMEOUT_S, "the gateway to be reaped")


def run_request(workload):
    """It needs every node, so it succeeds only if the agents of a failed gateway are reached."""
    call = workload.request_urgent(NODE_COUNT, deadline_s=60)
    assert_granted(call)
    assert workload.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S).state == "succeeded"
    workload.wait_until_busy(TIMEOUT_S)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_failed_gateway_is_replaced_and_costs_no_task(start_cluster, start_workload, replica_count):
    cluster = start_cluster(NODE_COUNT, 2, replicas=replica_count, gateway=GATEWAY)
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.fill_cluster(2)
    for signal_number in SIGNALS:
        for replica in (process for process in cluster.list_processes() if process.role == "scheduler"):
            find_busiest_gateway(cluster, replica)  # The leader resigns only for a follower with its agents.
        leader, term = find_leader(cluster), workload.client.get_status().term
        fail_gateway(find_busiest_gateway(cluster, leader), signal_number)
        find_busiest_gateway(cluster, leader)
        if replica_count > 1:
            wait_until(lambda term=term: workload.client.get_status().term > term, TIMEOUT_S, "the next term")
            assert "so this replica resigns" in Path(leader.log_file).read_text()
    wait_until(
        lambda: workload.client.get_status().node_counts.get("owned") == NODE_COUNT, TIMEOUT_S, "nodes"
    )
    assert list_repeated_tasks(workload) == []

    for signal_number in SIGNALS:  # In the middle of a handoff.
        gateway = find_busiest_gateway(cluster, find_leader(cluster))
        os.kill(gateway.pid, signal.SIGSTOP)
        request = start_thread(lambda: run_request(workload))
        time.sleep(0.3)
        fail_gateway(gateway, signal_number)
        request.result()
    assert_gate_passes(workload)


def test_gateways_survive_a_pause_of_their_replica_and_end_with_it(start_cluster, start_workload):
    cluster = start_cluster(NODE_COUNT, 2, replicas=1, gateway=GATEWAY)
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.fill_cluster(2)
    replica = find_leader(cluster)
    gateways = list_gateways(replica)
    with inject_fault(cluster, [replica], signal.SIGSTOP):
        time.sleep(load_site_config(cluster.site_config_path).timeouts.authority_timeout_s + 1)
    run_request(workload)
    assert list_gateways(replica) == gateways

    os.kill(gateways[0].pid, signal.SIGSTOP)
    with inject_fault(cluster, [replica], signal.SIGKILL):
        wait_until(lambda: not any(read_status(each.pid) for each in gateways), TIMEOUT_S, "no gateway")
    run_request(workload)
    assert_gate_passes(workload)


def test_heartbeats_renew_leases_and_a_silent_agent_is_quarantined(start_cluster, start_workload):
    timeouts = {"heartbeat_interval_s": 0.5, "node_timeout_s": 4, "node_lease_s": 6, "pilot_lease_s": 120}
    cluster = start_cluster(NODE_COUNT, 2, replicas=1, gateway=GATEWAY, timeouts=timeouts)
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.fill_cluster(1)
    pilots = [process for process in cluster.list_processes() if process.role == "pilot"]
    with inject_fault(cluster, pilots, signal.SIGSTOP):  # Only the leader renews the leases now.
        time.sleep(1.5 * timeouts["node_lease_s"])
        assert workload.client.get_status().node_counts.get("owned") == NODE_COUNT
        workload.wait_until_busy(1, slot_fraction=1)
    assert list_repeated_tasks(workload) == []

    def list_quarantined_names():
        return [node.name for node in workload.client.list_nodes() if node.state == "quarantined"]

    agent = next(process for process in cluster.list_processes() if process.name.startswith("node"))
    with workload.record_interruption([agent.name]):
        with inject_fault(cluster, [agent], signal.SIGSTOP):
            assert wait_until(list_quarantined_names, TIMEOUT_S, "a quarantine") == [agent.name]
        wait_until(lambda: not list_quarantined_names(), TIMEOUT_S, "the node to rejoin")
        workload.wait_until_busy(TIMEOUT_S)
    assert_gate_passes(workload)


@pytest.mark.parametrize(
    ("node_count", "core_count", "expected_count"),
    [(1000, 32, 0), (4000, 2, 1), (4000, 4, 2), (4000, 32, 6), (100_000, 4, 6), (200_000, 8, 12)],
)
def test_gateway_count_follows_from_the_nodes_and_the_cores(node_count, core_count, expected_count):
    assert compute_gateway_count(node_count, core_count) == expected_count


def test_growing_cluster_gets_gateways_beside_its_direct_agents(start_cluster, start_workload, patch_daemons):
    patch_daemons(
        "import nodelease.scheduler.service.gateways.pool as p",
        f"p.MAX_DIRECT_NODE_COUNT, p.MAX_PARALLEL_GATEWAY_COUNT = {NODE_COUNT - 1}, 1",
    )
    cluster = start_cluster(NODE_COUNT, 1, replicas=1)
    address, leader = load_site_config(cluster.site_config_path).scheduler[0].address, find_leader(cluster)
    [gateway] = wait_until(lambda: list_gateways(leader), TIMEOUT_S, "a gateway")
    [agent] = [process for process in cluster.list_processes() if process.name == "node0001"]
    with inject_fault(cluster, [agent], signal.SIGKILL):
        pass
    wait_until(lambda: count_connections(gateway, address) == 1, TIMEOUT_S, "the restarted agent")
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.fill_cluster(2)
    run_request(workload)
    assert_gate_passes(workload)


def test_refused_and_excess_connections_do_not_use_up_a_gateway(start_cluster, patch_daemons):
    patch_daemons("import nodelease.scheduler.service.gateways.pool as p; p.MAX_SOCKETS_PER_GATEWAY = 2")
    cluster = start_cluster(1, 1, replicas=1, gateway={"process_count": 1}, external_agent_names=["extra"])
    config = load_site_config(cluster.site_config_path)

    def open_connection(identity, *, has_certificate=True):
        """Return the connection if the gateway has sent its preamble."""
        context = create_context(config.tls_directory, identity, is_server=False)
        if not has_certificate:
            context = ssl.create_default_context(cafile=Path(config.tls_directory, "ca.pem"))
            context.check_hostname = False
        with contextlib.ExitStack() as stack, contextlib.suppress(ssl.SSLError, ConnectionError):
            tcp_socket = socket.create_connection(split_address(config.scheduler[0].address), TIMEOUT_S)
            connection = stack.enter_context(context.wrap_socket(tcp_socket))
            if connection.recv(4):
                stack.pop_all()
                return connection
        return None

    agent = Identity("agent", "extra")
    for identity, has_certificate in ((Identity("service", "service1"), True), (agent, False)):
        assert open_connection(identity, has_certificate=has_certificate) is None
    with wait_until(lambda: open_connection(agent), TIMEOUT_S, "the second connection"):
        assert open_connection(agent) is None
        assert "increase gateway.process_count=1" in Path(find_leader(cluster).log_file).read_text()
    wait_until(lambda: open_connection(agent), TIMEOUT_S, "a connection after a close").close()
    with Client(cluster.client_config_path) as client:
        assert client.get_status().node_counts.get("free") == 1


SLOW_LOAD_PATCH = """
import asyncio, time
from nodelease.scheduler.service.follower import Follower

async def catch_up_slowly(self, *arguments, catch_up=Follower.catch_up):
    standby = await catch_up(self, *arguments)
    end_s = time.monotonic() + 4  # Above `authority_timeout_s`.
    while standby.node_index.nodes and time.monotonic() < end_s:
        time.sleep(0.005)  # A slice of a load.
        await asyncio.sleep(0)
    return standby

Follower.catch_up = catch_up_slowly
"""


def test_failover_survives_a_load_that_outlasts_the_timeouts(start_cluster, start_workload, patch_daemons):
    patch_daemons(SLOW_LOAD_PATCH)
    cluster = start_cluster(NODE_COUNT, 2, replicas=3, gateway=GATEWAY)
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.fill_cluster(2)
    with inject_fault(cluster, [find_leader(cluster)], signal.SIGKILL):
        run_request(workload)
    assert [pilot.incarnation for pilot in workload.client.list_pilots()] == [1, 1]
    assert_gate_passes(workload)


def test_paced_list_of_a_large_cluster_has_every_node(start_cluster, patch_daemons):
    patch_daemons("import nodelease.scheduler.api.routes as routes; routes.MAX_UNPACED_NODE_COUNT = 1")
    cluster = start_cluster(2, 1, replicas=1, gateway=GATEWAY)
    with Client(cluster.client_config_path) as client:
        client.drain_nodes(["node0002"])
        states = [(node.name, node.state) for node in client.list_nodes()]
    assert states == [("node0001", "free"), ("node0002", "drained")]


def test_socket_without_a_client_hello_moves_to_a_gateway_in_a_storm(start_cluster, patch_daemons):
    patch_daemons("import nodelease.transport.paced_listener as listener; listener.MAX_SILENT_SOCKETS = 0")
    cluster = start_cluster(1, 1, replicas=1, gateway={"process_count": 1}, external_agent_names=["extra"])
    config = load_site_config(cluster.site_config_path)
    address, (gateway,) = config.scheduler[0].address, list_gateways(find_leader(cluster))
    context = create_context(config.tls_directory, Identity("agent", "extra"), is_server=False)
    with socket.create_connection(split_address(address), TIMEOUT_S) as tcp_socket:
        wait_until(lambda: count_connections(gateway, address) == 2, TIMEOUT_S, "the passed socket")
        with context.wrap_socket(tcp_socket) as connection:
            assert connection.recv(2) == b"NL"
