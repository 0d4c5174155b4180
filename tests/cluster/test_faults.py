"""Processes are killed or stopped while tasks run and urgent requests arrive. Every run checks the gate."""

import asyncio
import random
import signal
import threading
import time

import pytest
from msgspec.structs import replace

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.store.client import StoreClient
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import (
    CORE_COUNT,
    assert_gate_passes,
    assert_granted,
    inject_fault,
    list_repeated_tasks,
)

NODE_COUNT = min(max(2 * CORE_COUNT, 12), 64)
REQUEST_NODE_COUNT = NODE_COUNT // 2
SLOTS = 3
PILOT_COUNT = 4
RECOVERY_TIMEOUT_S = 90.0
SINGLE_MACHINE_TARGETS = ["scheduler_leader", "store_leader", "store_follower", "pilots", "service_host"]

pytestmark = [
    pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "stop"]),
    pytest.mark.cores(4),
]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(NODE_COUNT, SLOTS)


@pytest.fixture
def workload(cluster, start_workload):
    workload = start_workload(cluster, task_duration_s=2.0, duration_sigma=0.3)
    workload.fill_cluster(PILOT_COUNT)
    return workload


def select_processes(cluster, target):
    """Wait until the processes that `target` names exist, and return them."""

    def find_processes():
        processes = cluster.list_processes()
        stores = sorted(
            (process for process in processes if process.role == "store"),
            key=lambda store: not store.is_leader,
        )
        schedulers = [process for process in processes if process.role == "scheduler"]
        pilots = [process for process in processes if process.role == "pilot"]
        if len(pilots) != PILOT_COUNT or not stores[0].is_leader:
            return None
        return {
            "scheduler_leader": [scheduler for scheduler in schedulers if scheduler.is_leader],
            "all_schedulers": schedulers,
            "store_leader": stores[:1],
            "store_follower": stores[1:2],
            "store_quorum": stores[:2],
            "pilots": pilots,
            "nodes": random.sample(
                [node for node in processes if node.name.startswith("node")], NODE_COUNT // 6
            ),
            "service_host": [
                process
                for process in processes
                if process.role == "agent" and process.data_directory == pilots[0].data_directory
            ],
        }[target]

    return wait_until(find_processes, RECOVERY_TIMEOUT_S, target)


def wait_for_progress(workload):
    """Wait until every pilot has accepted a new task and run it."""
    accepted_ids = workload.history.accepted_task_ids
    first_new_indexes = {owner: len(task_ids) for owner, task_ids in accepted_ids.items()}

    def has_progress():
        workload.evidence.read_new_records()
        return all(
            not workload.evidence.completed_task_ids.get(owner, set()).isdisjoint(accepted_ids[owner][index:])
            for owner, index in first_new_indexes.items()
        )

    wait_until(has_progress, RECOVERY_TIMEOUT_S, "every pilot to accept and run a new task")


def wait_for_store_members(cluster):
    """Wait until all members serve, so that the next fault is again that of one machine."""
    config = load_site_config(cluster.site_config_path)

    async def read_from_each_member():
        for member in config.store:
            client = StoreClient(replace(config, store=[member]), "scheduler1")
            try:
                await client.get("absent")
            except UnavailableError:
                return False
            finally:
                await client.close()
        return True

    wait_until(lambda: asyncio.run(read_from_each_member()), RECOVERY_TIMEOUT_S, "all store members")


def list_quarantined_nodes(workload):
    return sorted(node.name for node in workload.client.list_nodes() if node.state == "quarantined")


def wait_for_grant(workload, call):
    assert_granted(call)
    return workload.client.wait_for_urgent(call.id, timeout_s=RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("target", SINGLE_MACHINE_TARGETS)
def test_requests_are_granted_despite_a_fault(cluster, workload, target, signal_number):
    with inject_fault(cluster, select_processes(cluster, target), signal_number):
        wait_for_progress(workload)
    wait_for_progress(workload)
    assert list_repeated_tasks(workload) == [], "the fault alone killed tasks"

    # The fault comes before the request, at a random point of a handoff without grace, and in the grace.
    for grace_s, fault_delay_s in ((0.0, None), (0.0, random.uniform(0, 0.06)), (2.0, 0.3)):
        print(f"{grace_s=} {fault_delay_s=}")
        wait_for_store_members(cluster)
        processes = select_processes(cluster, target)
        workload.record_task_listings()

        def send_request(grace_s=grace_s):
            return workload.request_urgent(REQUEST_NODE_COUNT, grace_s=grace_s)

        if fault_delay_s is not None:
            request = start_thread(send_request)
            time.sleep(fault_delay_s)
        with inject_fault(cluster, processes, signal_number):
            call = send_request() if fault_delay_s is None else request.result()
            assert wait_for_grant(workload, call).state == "succeeded"
        workload.wait_until_busy(RECOVERY_TIMEOUT_S)
    assert_gate_passes(workload)


def test_silent_nodes_get_substitutes(cluster, workload, signal_number):
    agents = [process for process in cluster.list_processes() if process.name.startswith("node")][::3]
    silent_nodes = [agent.name for agent in agents]
    with workload.record_interruption(silent_nodes), inject_fault(cluster, agents, signal_number):
        call = workload.request_urgent(NODE_COUNT - len(agents))
        assert wait_for_grant(workload, call).state == "succeeded"
        assert set(call.nodes).isdisjoint(silent_nodes)
        # An immediate refusal still counts a silent node that was neither probed nor timed out.
        refusal = workload.request_urgent(NODE_COUNT, deadline_s=10)
        assert refusal.status == "refused"
        assert refusal.secured_node_count >= NODE_COUNT - len(agents)
        wait_until(lambda: list_quarantined_nodes(workload) == silent_nodes, 20, "the node timeout")
        refusal = workload.request_urgent(NODE_COUNT, deadline_s=10)
        assert (refusal.status, refusal.secured_node_count) == ("refused", NODE_COUNT - len(agents))
    wait_until(lambda: not list_quarantined_nodes(workload), RECOVERY_TIMEOUT_S, "the nodes to rejoin")
    workload.wait_until_busy(RECOVERY_TIMEOUT_S)
    assert wait_for_grant(workload, workload.request_urgent(NODE_COUNT)).state == "succeeded"
    assert_gate_passes(workload)


def test_victims_fail_during_the_grace(cluster, workload, signal_number):
    processes = cluster.list_processes()
    with Client(cluster.client_config_path) as client:
        request = start_thread(lambda: workload.request_urgent(REQUEST_NODE_COUNT, grace_s=3.0))
        victims = wait_until(
            lambda: [node.name for node in client.list_nodes() if node.state == "draining"][::2],
            30,
            "victims",
        )
    agents = [process for process in processes if process.name in victims]
    with workload.record_interruption(victims), inject_fault(cluster, agents, signal_number):
        assert_granted(request.result())
        time.sleep(1)
    workload.wait_until_busy(RECOVERY_TIMEOUT_S)
    assert_gate_passes(workload)


def test_tasks_of_nodes_that_stay_down_run_elsewhere(cluster, workload, signal_number):
    agents = [process for process in cluster.list_processes() if process.name.startswith("node")][::4]
    with (
        workload.record_interruption([agent.name for agent in agents]),
        inject_fault(cluster, agents, signal_number),
    ):
        assert assert_gate_passes(workload).requeued_task_count > 0
    workload.record_task_listings()  # The outcomes that the agents bring back change no result.
    wait_until(
        lambda: not list_quarantined_nodes(workload),
        RECOVERY_TIMEOUT_S,
        "the nodes to rejoin",
    )
    time.sleep(2)
    assert_gate_passes(workload)


@pytest.mark.parametrize("target", ["store_quorum", "all_schedulers"])
def test_outage_kills_nothing_and_requests_are_answered(cluster, workload, target, signal_number):
    running_call = workload.request_urgent(1, duration_s=60.0)
    assert_granted(running_call)
    wait_for_progress(workload)
    repeated_task_count = len(list_repeated_tasks(workload))

    with inject_fault(cluster, select_processes(cluster, target), signal_number):
        for deadline_s in (2.0, 38.0):  # Together longer than the node lease.
            assert workload.request_urgent(REQUEST_NODE_COUNT, deadline_s=deadline_s).status == "unavailable"
    wait_for_progress(workload)
    assert len(list_repeated_tasks(workload)) == repeated_task_count, "the outage killed tasks"
    assert wait_for_grant(workload, running_call).state == "succeeded"

    wait_for_grant(workload, workload.request_urgent(REQUEST_NODE_COUNT))
    assert_gate_passes(workload)


def test_continuous_requests_under_a_series_of_faults(cluster, workload, signal_number):
    """Each fault meets whichever step is in progress: a handoff, a running command or the regrowth."""
    is_finished = threading.Event()

    def send_requests():
        while not is_finished.is_set():
            call = workload.request_urgent(
                random.randint(1, REQUEST_NODE_COUNT), grace_s=random.choice((0.0, 0.0, 0.5)), duration_s=0.1
            )
            wait_for_grant(workload, call)
            time.sleep(random.uniform(0, 0.2))

    requests = start_thread(send_requests)
    try:
        for target in random.sample(2 * [*SINGLE_MACHINE_TARGETS, "nodes"], k=12):
            print(f"{read_clock_s():.2f} {target}")
            wait_for_store_members(cluster)
            processes = select_processes(cluster, target)
            nodes = [process.name for process in processes if target == "nodes"]
            with workload.record_interruption(nodes), inject_fault(cluster, processes, signal_number):
                time.sleep(random.uniform(0.1, 4.0))
    finally:
        is_finished.set()
    requests.result()
    workload.wait_until_busy(RECOVERY_TIMEOUT_S)
    assert_gate_passes(workload)
