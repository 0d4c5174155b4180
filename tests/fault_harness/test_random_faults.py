"""Feasible urgent requests under random faults, with uneven pilots and loans."""

import itertools
import os
import random
import threading
import time

import pytest

from nodelease.client.runs import ENDED_STATES
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import compute_pilot_sizes
from tests.cluster.support import assert_gate_passes, assert_granted
from tests.cluster.test_faults import wait_for_store_members
from tests.fault_harness.faults import (
    FAULTS,
    FAULTY_NODE_COUNT,
    RECOVERY_TIMEOUT_S,
    create_fault,
    save_old_disks,
    select_processes,
)

MIN_REQUEST_COUNT = 1000
REQUESTER_COUNT = 6
MAX_REQUEST_NODE_COUNT = 3
DEADLINE_S = 30.0
BLOCKER_NODE_COUNT, BIG_JOB_NODE_COUNT = 3, 9
# Every request is feasible: each requester has one open at a time, pilots have no minimum, loans and jobs
# never exceed the two jobs' sizes, and only the nodes of the latest two faults can be out of service.
NODE_COUNT = (
    REQUESTER_COUNT * MAX_REQUEST_NODE_COUNT + BLOCKER_NODE_COUNT + BIG_JOB_NODE_COUNT + 2 * FAULTY_NODE_COUNT
)
LONG_FAULT_S = 13.0  # Longer than the pilot lease and the node timeout.
# The seed fixes the order and the durations of the faults, but not the timing of the processes.
SEED = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))


def start_pilots(workload):
    for index, size in enumerate(compute_pilot_sizes(NODE_COUNT - BIG_JOB_NODE_COUNT, 4)):
        workload.start_pilot(f"pilot{index}", size, max_nodes=size + 3)
    workload.wait_until_busy(node_count=NODE_COUNT - BIG_JOB_NODE_COUNT)


def send_requests(workload, is_finished, generator):
    while not is_finished.is_set():
        call = workload.request_urgent(
            generator.randint(1, MAX_REQUEST_NODE_COUNT),
            deadline_s=DEADLINE_S,
            grace_s=generator.choice((0.0, 0.0, 0.0, 0.5)),
            duration_s=0.1,
        )
        if call.status == "granted":
            workload.client.wait_for_urgent(call.id, timeout_s=RECOVERY_TIMEOUT_S)
        time.sleep(generator.uniform(0, 0.3))


def submit_jobs(workload, is_finished):
    """Keep a big job waiting behind a small one, so that its idle nodes are lent."""
    for index in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
        jobs = [(f"blocker{index}", BLOCKER_NODE_COUNT, 60.0), (f"big{index}", BIG_JOB_NODE_COUNT, 0.1)]
        for job_id, node_count, duration_s in jobs:
            command = list(workload.evidence.create_command(f"job:{job_id}", duration_s))
            workload.client.submit_job(command, id=job_id, nodes=node_count, walltime_s=12)
        for job_id, _, _ in jobs:
            # Urgent requests go first, so their stream can delay a job until it ends.
            while workload.client.get_job(job_id).state not in ENDED_STATES and not is_finished.wait(0.5):
                pass
            workload.client.wait_for_job(job_id, timeout_s=2 * RECOVERY_TIMEOUT_S)


@pytest.mark.timeout(3600)
@pytest.mark.cores(8)
def test_feasible_requests_are_granted_under_random_faults(start_routed_cluster, start_workload):
    print(f"FAULT_SEED={SEED}")
    generator = random.Random(SEED)
    policy = {"urgent_headroom_nodes": 0, "history_record_count": 100_000, "reclaim_grace_s": 0}
    cluster = start_routed_cluster(NODE_COUNT, 2, policy=policy)
    workload = start_workload(cluster, task_duration_s=2.0, duration_sigma=0.5)
    save_old_disks(cluster)
    start_pilots(workload)
    workload.start_loan_observer()
    calls, is_finished = workload.history.urgent_calls, threading.Event()
    threads = [start_thread(lambda: submit_jobs(workload, is_finished))]
    for index in range(REQUESTER_COUNT):
        threads.append(
            start_thread(lambda i=index: send_requests(workload, is_finished, random.Random(SEED + i)))
        )

    try:
        while len(calls) < MIN_REQUEST_COUNT and not any(thread.done() for thread in threads):
            for target, kind in generator.sample(FAULTS, len(FAULTS)):
                duration_s = LONG_FAULT_S if generator.random() < 0.12 else generator.uniform(0.2, 4.0)
                wait_for_store_members(cluster)
                processes = select_processes(cluster, target, random.Random())
                names = [process.name for process in processes]
                print(f"{read_clock_s():.2f} {target} {kind} {names} {duration_s=:.1f} {len(calls)=}")
                with (
                    workload.record_interruption(names if target == "nodes" else []),
                    create_fault(cluster, processes, kind),
                ):
                    time.sleep(duration_s)
    finally:
        is_finished.set()
        latencies_s = [call.answered_at_s - call.sent_at_s for call in calls if call.status == "granted"]
        percentiles = {p: round(compute_percentile(latencies_s or [0], p), 3) for p in (0.5, 0.99, 1)}
        print(f"{len(calls)} requests; answer latency in seconds by percentile: {percentiles}")
        print("not granted:", [call for call in calls if call.status not in ("granted", "pending")])
    for thread in threads:
        thread.result()

    wait_until(
        lambda: all(node.state != "quarantined" for node in workload.client.list_nodes()),
        RECOVERY_TIMEOUT_S,
        "all nodes to rejoin",
    )
    verdict = assert_gate_passes(workload)
    print(verdict.format_summary())
    for call in calls:
        assert_granted(call)
    assert len(calls) >= MIN_REQUEST_COUNT
    assert verdict.returned_node_count > 0


@pytest.mark.parametrize("kind", ["isolate", "drop_inbound", "drop_outbound"])
@pytest.mark.cores(8)
def test_requests_are_answered_while_a_partition_leaves_no_quorum(start_routed_cluster, start_workload, kind):
    cluster = start_routed_cluster(4, 2)
    workload = start_workload(cluster, task_duration_s=2.0)
    workload.fill_cluster(2)
    first, second, _ = [process for process in cluster.list_processes() if process.role == "store"]
    with create_fault(cluster, [first], kind), create_fault(cluster, [second], kind):
        for deadline_s in (0.5, 2.0, 5.0):
            assert workload.request_urgent(2, deadline_s=deadline_s).status == "unavailable"
    assert_granted(workload.request_urgent(2))
    assert_gate_passes(workload)


@pytest.mark.cores(8)
def test_leader_that_is_cut_from_the_nodes_resigns(start_routed_cluster, start_workload):
    cluster = start_routed_cluster(6, 2)
    workload = start_workload(cluster, task_duration_s=2.0)
    workload.fill_cluster(2)
    leader = select_processes(cluster, "scheduler_leader", random.Random())
    with create_fault(cluster, leader, "cut_from_nodes"):
        assert_granted(workload.request_urgent(3, deadline_s=30))
        assert workload.client.get_status().leader != leader[0].name
    assert_gate_passes(workload)
