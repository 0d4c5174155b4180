"""The heartbeats between replicas, with real processes."""

import os
import signal
import time

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.cluster.support import assert_gate_passes, inject_fault

LONG_TIMEOUT_S = 600.0
LEADER_TIMEOUT_S = 3.0
SPIN_PATCH = f"""
import signal, time

def spin(duration_s):
    end_s = time.monotonic() + duration_s
    while time.monotonic() < end_s:
        pass

signal.signal(signal.SIGUSR1, lambda *_: spin({LEADER_TIMEOUT_S + 1}))
signal.signal(signal.SIGUSR2, lambda *_: spin({LONG_TIMEOUT_S}))
"""


def list_leaders(cluster):
    return [p for p in cluster.list_processes() if p.role == "scheduler" and p.is_leader]


def test_leader_survives_a_long_step_and_is_replaced_in_an_endless_one(start_cluster, patch_daemons):
    patch_daemons(SPIN_PATCH)
    timeouts = {"leader_timeout_s": LEADER_TIMEOUT_S, "replica_timeout_s": 2, "lease_margin_s": 12}
    cluster = start_cluster(1, 1, replicas=3, timeouts=timeouts)
    with Client(cluster.client_config_path, timeout_s=LONG_TIMEOUT_S) as client:
        time.sleep(LEADER_TIMEOUT_S)  # The heartbeat processes connect, and the followers stop deferring.
        [leader], term = list_leaders(cluster), client.get_status().term
        os.kill(leader.pid, signal.SIGUSR1)
        time.sleep(LEADER_TIMEOUT_S + 1)
        assert client.get_status().term == term
        os.kill(leader.pid, signal.SIGUSR2)
        wait_until(lambda: client.get_status().term > term, LONG_TIMEOUT_S, "a new term")
        os.kill(leader.pid, signal.SIGKILL)


def test_request_leaves_a_stopped_leader_for_its_successor(start_cluster, start_workload, monkeypatch):
    """`leader_timeout_s` and the timeout of the client outlast the deadline, so neither causes the grant."""
    monkeypatch.setattr("nodelease.client.runs.CLOCK_RESPONSE_TIMEOUT_S", LONG_TIMEOUT_S)
    cluster = start_cluster(3, 1, replicas=3, timeouts={"leader_timeout_s": 20, "lease_margin_s": 80})
    workload = start_workload(cluster, task_duration_s=LONG_TIMEOUT_S)
    workload.fill_cluster(1)
    with inject_fault(cluster, list_leaders(cluster), signal.SIGSTOP):
        assert workload.request_urgent(2, deadline_s=19).status == "granted"
    assert_gate_passes(workload)
