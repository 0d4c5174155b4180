"""Loans and evolving pilots on a running cluster. The tasks' own locks show when a loan has returned."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import pytest

from nodelease import Client, TaskSpec
from nodelease.config import load_site_config
from nodelease.local.cluster import _is_listening
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import Workload
from tests.cluster.support import REPLICA_COUNT, assert_gate_passes, inject_fault
from tests.loans.proxy import Proxies

NODE_COUNT = 5  # One for the pilot, one for the blocker, and three idle ones.
SLOTS = 2
WINDOW_S = 20.0  # Shorter than the node lease, so that only the return time can end the tasks.
UNTIMED_WINDOW_S = 30.0
LONG_LEASE_S = 600.0
TIMEOUT_S = 60.0
POLICY = {"urgent_headroom_nodes": 0}
FAULTS = ("none", "borrower_frozen", "node_cut_off", "schedulers_down")


def queue_big_job(client, command=("true",), window_s=WINDOW_S):
    """Make three nodes wait for job "big" once pilot "borrower" has its node."""
    client.wait_for_pilot("borrower", timeout_s=60)
    client.get_task_summary("borrower")  # The window opens only once the pilot's process serves.
    blocker = client.request_urgent(
        ["sleep", "600"], nodes=1, deadline_s=30, walltime_s=window_s, id="blocker"
    )
    assert blocker.status == "granted"
    client.submit_job(list(command), id="big", nodes=NODE_COUNT - 1, walltime_s=60)


def wait_for_loans(client):
    wait_until(lambda: sum(len(loan.nodes) for loan in client.list_loans()) == 3, TIMEOUT_S, "3 loaned nodes")
    return {node.name: node for node in client.list_nodes() if node.return_time}


@contextlib.contextmanager
def run_agent_behind_proxies(cluster, name, tmp_path):
    """Replace the agent `name` with one whose every connection passes through the returned proxies."""
    [process] = [process for process in cluster.list_processes() if process.name == name]
    [daemon] = [daemon for daemon in cluster.read_topology().list_daemons() if daemon.name == name]
    os.kill(process.pid, signal.SIGKILL)
    wait_until(lambda: not _is_listening(daemon), 60, f"the killed agent to release {daemon.address}")
    with contextlib.closing(Proxies()) as proxies, Client(cluster.client_config_path) as client:
        text = cluster.site_config_path.read_text()
        for replica in load_site_config(cluster.site_config_path).scheduler:
            text = text.replace(f'"{replica.address}"', f'"{proxies.add_proxy(replica.address)}"')
        config_path = cluster.site_config_path.with_name("proxied.toml")
        config_path.write_text(text)
        address = f"{daemon.host}:{daemon.port}"
        arguments = ["--config", config_path, "--run-directory", tmp_path / "agent", "--name", name]
        arguments += ["--slots", str(SLOTS), "--address", address, "--label", "path=proxy"]
        arguments += ["--advertised-address", proxies.add_proxy(address)]
        with subprocess.Popen([sys.executable, "-m", "nodelease", "agent", "run", *arguments]) as agent:
            try:
                wait_until(
                    lambda: any(node.labels and node.state == "free" for node in client.list_nodes()),
                    30,
                    name,
                )
                yield proxies
            finally:
                agent.terminate()


@pytest.mark.parametrize("notice_s", [0, None], ids=["no_notice", "default_notice"])
@pytest.mark.parametrize(
    ("fault", "is_timed"),
    [
        *(pytest.param(fault, False, id=fault) for fault in (*FAULTS, "all_frozen")),
        *(pytest.param(fault, True, id=f"timed-{fault}", marks=pytest.mark.release) for fault in FAULTS),
        pytest.param(
            "agents_frozen", True, id="timed-agents_frozen", marks=[pytest.mark.release, pytest.mark.cores(4)]
        ),
    ],
)
def test_loans_return_on_time(start_cluster, tmp_path, fault, is_timed, notice_s):
    """Without `is_timed`, the return time must end the tasks during the fault, but may take long to do so."""
    timeouts = {} if is_timed else {"node_lease_s": LONG_LEASE_S}
    cluster = start_cluster(NODE_COUNT, SLOTS, policy=POLICY, timeouts=timeouts)
    with contextlib.ExitStack() as stack:
        proxies = stack.enter_context(run_agent_behind_proxies(cluster, "node0005", tmp_path))
        workload = stack.enter_context(
            Workload(cluster.client_config_path, tmp_path / "evidence", task_duration_s=1)
        )
        client, evidence = workload.client, workload.evidence
        workload.start_loan_observer()
        client.drain_nodes(["node0005"])  # So that it is among the idle nodes.
        # Without a notice, only the SIGKILL of the return ends a task.
        client.start_pilot("borrower", 1, min_nodes=1, max_nodes=4, notice_s=notice_s)
        window_s = WINDOW_S if is_timed else UNTIMED_WINDOW_S
        queue_big_job(client, evidence.create_command("job:big", 0.1), window_s)
        client.resume_nodes(["node0005"])
        # The estimate is wrong, so the tasks still run at the return time. Some resist SIGTERM.
        variants = ("plain", "ignores_sigterm", "leaves_daemon", "exits_on_sigterm") * 2
        if notice_s is None:  # On each node, a task outlives the notice and needs the SIGKILL.
            variants = ("ignores_sigterm",) * 7 + ("plain",)
        tasks = [
            TaskSpec(command=evidence.create_command("pilot:borrower", 1000, variant), estimate_s=1)
            for variant in variants
        ]
        client.submit_tasks("borrower", tasks)
        workload.pilots.append("borrower")
        workload.history.accepted_task_ids["pilot:borrower"] = list(range(1, len(tasks) + 1))
        loans = wait_for_loans(client)
        assert "node0005" in loans
        planned_start_s = client.get_job("big").planned_start_time - time.time() + read_clock_s()
        return_at_s = min(node.return_time for node in loans.values()) - time.time() + read_clock_s()
        workload.wait_until_busy(15 if is_timed else TIMEOUT_S, node_count=4)
        wait_until(
            lambda: len(workload.history.loaned_nodes) == 3, 5 if is_timed else TIMEOUT_S, "the observer"
        )

        def list_live_nodes():
            return [n.name for n in loans.values() if evidence.is_ownership_alive(n.name, n.owner, n.epoch)]

        processes = cluster.list_processes()
        with contextlib.ExitStack() as faults:
            if fault == "node_cut_off":
                proxies.is_connected.clear()
                faults.callback(proxies.is_connected.set)
            elif fault != "none":
                targets, signal_number = {
                    "borrower_frozen": ([p for p in processes if p.role == "pilot"], signal.SIGSTOP),
                    "agents_frozen": ([p for p in processes if p.name in loans], signal.SIGSTOP),
                    "all_frozen": (processes, signal.SIGSTOP),
                    "schedulers_down": ([p for p in processes if p.role == "scheduler"], signal.SIGKILL),
                }[fault]
                faults.enter_context(inject_fault(cluster, targets, signal_number))
            if is_timed:
                time.sleep(max(0.0, return_at_s - 3 - read_clock_s()))
                assert list_live_nodes() == list(loans), "a loan ended early"
                time.sleep(max(0.0, return_at_s - read_clock_s()))
                assert list_live_nodes() == []
            else:
                wait_until(lambda: list_live_nodes() != list(loans), window_s + TIMEOUT_S, "the first return")
                assert read_clock_s() > return_at_s - 3, "a loan ended early"
                wait_until(lambda: not list_live_nodes(), TIMEOUT_S, "the last return")
                time.sleep(max(0.0, return_at_s - read_clock_s()))
            time.sleep(0.5)

        assert client.wait_for_job("big", timeout_s=60).state == "succeeded"
        if not is_timed:
            verdict = workload.finish()
            assert {violation.kind for violation in verdict.violations} <= {"late_return"}, verdict
            return
        assert assert_gate_passes(workload).returned_node_count == 3
        if fault in ("none", "borrower_frozen"):
            assert (
                max(rank.started_at_s for rank in evidence.executions_by_owner["job:big"]) <= planned_start_s
            )


@pytest.fixture
def client(start_cluster):
    policy = POLICY | {"idle_release_s": 1.0}
    with Client(
        start_cluster(NODE_COUNT, SLOTS, policy=policy, replicas=REPLICA_COUNT).client_config_path
    ) as client:
        yield client


@pytest.mark.release
@pytest.mark.cores(4)
def test_extension_does_not_interrupt_the_borrowers_tasks(client):
    client.start_pilot("borrower", 1, min_nodes=1, max_nodes=4)
    queue_big_job(client, window_s=12)
    client.submit_tasks("borrower", [TaskSpec(command=("sleep", "15"), estimate_s=1, array=((1, 8, 1),))])
    loans = wait_for_loans(client)
    client.extend_urgent("blocker", walltime_s=120)
    assert client.wait_for_tasks("borrower", timeout_s=40).counts["succeeded"] == 8
    tasks = client.list_tasks("borrower")
    assert [task.attempt_count for task in tasks] == [1] * 8
    assert {task.node for task in tasks} > loans.keys()


def test_pilot_declines_a_loan_in_which_no_task_fits(client):
    client.start_pilot("borrower", 1, min_nodes=1, max_nodes=4)
    queue_big_job(client, window_s=8)
    client.submit_tasks("borrower", [TaskSpec(command=("sleep", "100"), estimate_s=100, array=((1, 20, 1),))])
    assert client.wait_for_job("big", timeout_s=30).state == "succeeded"
    assert "loan_confirmed" not in {event.kind for event in client.list_events(limit=1000)}


def test_pilot_grows_with_its_backlog_and_releases_idle_nodes_to_a_job(client, tmp_path):
    client.start_pilot("evolving", 3, min_nodes=1, max_nodes=NODE_COUNT)
    command = ("sh", "-c", f"until [ -e {tmp_path}/finish ]; do sleep 0.2; done")
    client.submit_tasks("evolving", [TaskSpec(command=command, array=((1, 30, 1),))])
    client.wait_for_pilot("evolving", timeout_s=TIMEOUT_S, node_count=NODE_COUNT)
    (tmp_path / "finish").touch()
    assert client.wait_for_tasks("evolving", timeout_s=60).counts["succeeded"] == 30
    job = client.submit_job(["true"], nodes=NODE_COUNT - 1, walltime_s=60)
    assert client.wait_for_job(job.id, timeout_s=30).state == "succeeded"


def test_resize_loses_no_task(client):
    client.start_pilot("evolving", NODE_COUNT)
    client.submit_tasks("evolving", [TaskSpec(command=("sleep", "1"), array=((1, 60, 1),))])
    client.wait_for_pilot("evolving", timeout_s=30)
    for node_count in (2, 4):
        client.resize_pilot("evolving", nodes=node_count)
        wait_until(
            lambda n=node_count: client.get_pilot("evolving").node_count == n, 30, f"{node_count} nodes"
        )
    assert client.wait_for_tasks("evolving", timeout_s=60).counts["succeeded"] == 60


@pytest.mark.slow
def test_walltime_ends_a_job_and_a_pilot(client):
    walltime_s = 15  # The ranks must start, and the pilot must accept its task, within it.
    job = client.submit_job(["sleep", "600"], nodes=2, walltime_s=walltime_s)
    client.start_pilot("short", 2, walltime_s=walltime_s)
    client.submit_tasks("short", [TaskSpec(command=("sleep", "600"))])
    job = client.wait_for_job(job.id, timeout_s=TIMEOUT_S)
    assert (job.state, [rank.state for rank in job.ranks]) == ("failed", ["timed_out"] * 2)
    wait_until(lambda: client.get_pilot("short").state == "ended", TIMEOUT_S, "the pilot's end")
    assert [task.state for task in client.list_tasks("short")] == ["queued"]
