"""One part is broken but alive, for as long as the test lasts. Service must return, and `status` name it."""

import asyncio
import contextlib
import os
import re
import signal
import time
from datetime import timedelta
from pathlib import Path

import pytest

from nodelease import AsyncClient, Client, certificates
from nodelease.config import load_site_config
from nodelease.protocol.coroutines import run_synchronously
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import inject_fault
from tests.fault_harness.gray_faults import (
    FIREWALL_RULES,
    create_firewall_fault,
    list_member_states,
    slow_down_raft_leader,
)
from tests.slow_file_system import mount_slow_file_system

NODE_COUNT = 6
TIMEOUT_S = 60
RECOVERY_S = 5.0  # Every request that is sent later is granted.
OBSERVATION_S = 15.0
CERTIFICATE_LIFETIME_S = 45
REQUEST = {"nodes": 2, "deadline_s": 5, "walltime_s": 5, "environment": {"MODULES": os.urandom(1500).hex()}}
FAILED_CALL = "completes no full-size call to its http_address .* reports: "
# The warning by fault. Without a warning, the leader must stay.
EXPECTED_WARNINGS = {
    "rejected_port": FAILED_CALL + "Connection refused",
    "dropped_port": FAILED_CALL + "no connection",
    "one_reachable_replica": FAILED_CALL + "no connection",
    "small_mtu": FAILED_CALL + "the transfer stalls",
    "cut_from_service_hosts": "reaches 0 service hosts",
    "cut_from_nodes": "reaches 0 agents",
    "cut_gateways": "reaches 0 agents",
    "expired_certificate": FAILED_CALL + "certificate has expired",
    "slow_disk": "store member store1 has a slow disk",
    "rejected_client": None,
    "dropped_client": None,
    "small_mtu_of_client": None,
    "paused_agents": None,
}


def shorten_first_certificate(monkeypatch):
    issue_certificate = certificates.Authority.issue_certificate

    def issue_short_certificate(authority, identity, hosts):
        with monkeypatch.context() as patch:
            if identity.name == "scheduler1":
                patch.setattr(certificates, "BROWSER_VALIDITY", timedelta(seconds=CERTIFICATE_LIFETIME_S))
            return issue_certificate(authority, identity, hosts)

    monkeypatch.setattr(certificates.Authority, "issue_certificate", issue_short_certificate)


def wait_for_leader_expiry(cluster, client):
    others = [p for p in cluster.list_processes() if p.name in ("scheduler2", "scheduler3")]
    with inject_fault(cluster, others, signal.SIGSTOP):
        wait_until(lambda: client.get_status().leader == "scheduler1", TIMEOUT_S, "scheduler1 to lead")
    directory = load_site_config(cluster.site_config_path).tls_directory
    time.sleep(
        certificates.read_expiry(Path(directory, "scheduler/scheduler1.pem")).timestamp() - time.time()
    )


def send_request(cluster, is_async):
    """Each request has a new client, as on the command line. Return the answer and its time."""

    async def send_async_request():
        async with AsyncClient(cluster.client_config_path) as client:
            return await client.request_urgent(["true"], **REQUEST)

    if is_async:
        return asyncio.run(send_async_request()), time.monotonic()
    with Client(cluster.client_config_path) as client:
        return client.request_urgent(["true"], **REQUEST), time.monotonic()


@pytest.mark.slow
def test_leader_with_a_rejected_port_is_replaced_and_named_in_the_metrics(start_routed_cluster):
    cluster = start_routed_cluster(1, 1, replicas=3)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client, contextlib.ExitStack() as stack:
        leader = client.get_status().leader
        stack.enter_context(create_firewall_fault(cluster, [leader], "rejected_port"))
        assert client.get_status().leader != leader
        expected_line = f'nodelease_replica_fault{{part="clients",replica="{leader}"}} 1.0'.encode()

        def read_metrics():
            client.get_status()  # The session then addresses the present leader.
            return run_synchronously(client._methods._session.request("GET", "/metrics", bytes))

        wait_until(lambda: expected_line in read_metrics(), TIMEOUT_S, "the metric")


@pytest.mark.release
@pytest.mark.cores(4)
@pytest.mark.parametrize("fault", EXPECTED_WARNINGS)
def test_service_returns_under_a_gray_fault(start_routed_cluster, tmp_path, monkeypatch, fault):
    expected_warning = EXPECTED_WARNINGS[fault]
    with contextlib.ExitStack() as stack:
        if fault == "expired_certificate":
            shorten_first_certificate(monkeypatch)
        elif fault == "slow_disk":
            file_system = stack.enter_context(mount_slow_file_system(tmp_path / "disk"))
        gateway = {"process_count": 2} if fault == "cut_gateways" else None
        cluster = start_routed_cluster(NODE_COUNT, 1, replicas=3, gateway=gateway)
        client = stack.enter_context(Client(cluster.client_config_path))
        time.sleep(3)  # The replicas exchange their first reports.
        if fault == "expired_certificate":
            wait_for_leader_expiry(cluster, client)
        elif fault == "slow_disk":
            stack.enter_context(slow_down_raft_leader(cluster, file_system, 0.3))
        before = client.get_status()
        if fault in FIREWALL_RULES:
            stack.enter_context(create_firewall_fault(cluster, [before.leader], fault))
        started_at_s, requests = time.monotonic(), []
        if fault == "paused_agents":
            with inject_fault(
                cluster, [p for p in cluster.list_processes() if p.role == "agent"], signal.SIGSTOP
            ):
                requests.append((0.0, start_thread(lambda: send_request(cluster, is_async=False))))
                time.sleep(2)
        while (elapsed_s := time.monotonic() - started_at_s) < OBSERVATION_S:
            is_async = len(requests) % 2
            requests.append(
                (elapsed_s, start_thread(lambda is_async=is_async: send_request(cluster, is_async)))
            )
            time.sleep(0.5)
        answers = [(elapsed_s, *request.result()) for elapsed_s, request in requests]
        grant_times_s = [time_s - started_at_s for _, answer, time_s in answers if answer.status == "granted"]
        misses = [
            (elapsed_s, answer.reason) for elapsed_s, answer, _ in answers if answer.status != "granted"
        ]
        first_grant_s = min(grant_times_s, default=None)
        print(f"{fault}: {first_grant_s=}, {len(misses)} of {len(answers)} missed")
        assert [miss for miss in misses if miss[0] >= RECOVERY_S or expected_warning is None] == []
        after = client.get_status()
        warnings = [warning for warning in after.warnings if warning.startswith(("scheduler ", "store "))]
        if expected_warning is None:
            assert (after.term, warnings) == (before.term, [])
        elif fault == "slow_disk":
            assert list_member_states(cluster)[0] == "follower"
            assert any(warning.startswith(expected_warning) for warning in warnings)
        else:
            assert any(
                re.match(f"scheduler {before.leader} {expected_warning}", each) for each in warnings
            ), warnings
            logs = [Path(p.log_file).read_text() for p in cluster.list_processes() if p.role == "scheduler"]
            assert sum(log.count("so this replica resigns") for log in logs) <= 1
            assert after.leader != before.leader
