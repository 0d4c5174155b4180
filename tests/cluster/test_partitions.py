"""A daemon that is cut off from only some of its peers, in a network namespace of the test."""

import ctypes
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("nft"), reason="needs root and nft"),
]

CLONE_NEWNET = 0x4000_0000
SERVICE_GROUP_ID = 47201  # It marks the sockets of one service host and of its pilots.
NODE_COUNT = 4
TIMEOUT_S = 90


@pytest.fixture(autouse=True)
def enter_network_namespace(tmp_path, monkeypatch):
    """Only this thread, and the threads and processes that it starts, are in the namespace."""
    monkeypatch.chdir(tmp_path)
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net", "rb") as former_namespace:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(former_namespace.fileno(), CLONE_NEWNET) == 0


def drop_packets(addresses, exemption=""):
    """Drop the packets to `addresses`, unless the nft rule `exemption` accepts them."""
    elements = ", ".join(address.replace(":", " . ") for address in addresses)
    rules = f"type filter hook output priority 0\n{exemption}\nip daddr . tcp dport {{ {elements} }} drop"
    script = f"table ip cut {{\nchain output {{\n{rules}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def list_schedulers(cluster):
    return [process for process in cluster.list_processes() if process.role == "scheduler"]


def get_daemon(cluster, name):
    return next(daemon for daemon in cluster.read_topology().list_daemons() if daemon.name == name)


def wait_for_grant(client):
    def is_granted():
        return client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5).status == "granted"

    wait_until(is_granted, TIMEOUT_S, "a granted request")


def test_leader_that_no_client_reaches_is_replaced(start_cluster):
    cluster = start_cluster(2, 1, replicas=3)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        drop_packets([get_daemon(cluster, client.get_status().leader).second_address])
        wait_for_grant(client)


def test_replica_that_no_agent_reaches_resigns_after_its_election(start_cluster):
    cluster = start_cluster(2, 1, replicas=3)
    isolated, *others = sorted(list_schedulers(cluster), key=lambda process: process.is_leader)
    drop_packets([get_daemon(cluster, isolated.name).address])
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        with inject_fault(cluster, others, signal.SIGSTOP):
            wait_until(lambda: client.get_status().leader == isolated.name, TIMEOUT_S, "the election")
            wait_until(
                lambda: client.get_status().node_counts == {"quarantined": 2}, TIMEOUT_S, "the node timeout"
            )
        wait_for_grant(client)


def start_pilot_on_marked_host(cluster, client):
    """Start the pilot `p` on service1, which then has `SERVICE_GROUP_ID`, with a task on each node."""

    def wait_for_host_count(count):
        wait_until(lambda: client.get_status().service_host_count == count, TIMEOUT_S, f"{count} hosts")

    def list_hosts():
        return [process for process in cluster.list_processes() if process.name.startswith("service")]

    for process in list_hosts():
        os.kill(process.pid, signal.SIGKILL)
    wait_until(lambda: not list_hosts(), TIMEOUT_S, "the exit of the service hosts")
    wait_for_host_count(0)
    argv = [sys.executable, "-m", "nodelease", "local", "start", "--state-dir", cluster.state_directory]
    subprocess.run([*argv, "service1"], check=True, group=SERVICE_GROUP_ID)
    client.start_pilot("p", NODE_COUNT)
    client.submit_tasks("p", [["sh", "-c", "echo started >> starts; exec sleep 900"]] * NODE_COUNT)
    wait_until(lambda: len(read_starts()) == NODE_COUNT, TIMEOUT_S, "the start of the tasks")
    cluster.start_processes(["service2"])
    wait_for_host_count(2)


def read_starts():
    return Path("starts").read_text().split() if Path("starts").exists() else []


@pytest.mark.parametrize("peer_kind", ["node", "store"])
def test_pilot_of_a_cut_off_service_host_moves_with_its_tasks(start_cluster, peer_kind):
    cluster = start_cluster(NODE_COUNT, 2, replicas=1, timeouts={"node_lease_s": 300})
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        start_pilot_on_marked_host(cluster, client)
        addresses = [daemon.address for daemon in cluster.read_topology().list_daemons(peer_kind)]
        drop_packets(addresses, "meta skgid 0 accept")  # A closed socket has no group, and still retransmits.
        wait_until(
            lambda: any(event.detail == "on service2" for event in client.list_events()),
            TIMEOUT_S,
            "the pilot's process on service2",
        )
        client.submit_tasks("p", [["true"]])
        assert client.wait_for_tasks("p", [NODE_COUNT + 1], timeout_s=TIMEOUT_S).counts["succeeded"] == 1
        tasks = client.list_tasks("p", state="running")
        assert [task.attempt_count for task in tasks] == [1] * NODE_COUNT
