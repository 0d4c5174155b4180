"""Worlds and steps between machines with their own networks, under each fault of the harness."""

import itertools
import os
import random
import threading
import time

import pytest

from nodelease import ConflictError
from nodelease.verify.waiting import start_thread
from nodelease.verify.worlds import write_pmi_program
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

REQUESTER_COUNT, REQUEST_NODE_COUNT = 2, 3
NODE_COUNT = REQUESTER_COUNT * REQUEST_NODE_COUNT + 2 * FAULTY_NODE_COUNT
SEED = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))


def send_requests(workload, program, is_finished):
    """After each request, try a step with its access. The gate reports a probe that starts that late."""
    client = workload.client
    for is_step in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.cycle((False, True))):
        call = workload.request_urgent(REQUEST_NODE_COUNT, world_program=program, is_step=is_step)
        assert_granted(call)
        try:
            access = client.get_urgent_access(call.id)
        except ConflictError:
            access = None
        if client.wait_for_urgent(call.id, timeout_s=RECOVERY_TIMEOUT_S).state == "succeeded" and access:
            with pytest.raises(ConflictError):
                client.run_step(access, workload.evidence.create_command(call.owner, 0), all_nodes=True)


@pytest.mark.timeout(1800)
@pytest.mark.cores(8)
def test_worlds_are_whole_or_fail_under_each_fault(start_routed_cluster, start_workload, tmp_path):
    print(f"FAULT_SEED={SEED}")
    generator, is_finished = random.Random(SEED), threading.Event()
    cluster = start_routed_cluster(NODE_COUNT, 1, policy={"history_record_count": 100_000})
    workload, program = start_workload(cluster, task_duration_s=2.0), write_pmi_program(tmp_path)
    save_old_disks(cluster)
    workload.fill_cluster(2)
    threads = [
        start_thread(lambda: send_requests(workload, program, is_finished)) for _ in range(REQUESTER_COUNT)
    ]
    try:
        for target, kind in generator.sample(FAULTS, len(FAULTS)):
            wait_for_store_members(cluster)
            processes = select_processes(cluster, target, generator)
            names = [process.name for process in processes if target == "nodes"]
            with workload.record_interruption(names), create_fault(cluster, processes, kind):
                time.sleep(generator.uniform(0.2, 4.0))
    finally:
        is_finished.set()
    for thread in threads:
        thread.result()
    assert_gate_passes(workload)
    calls, faults = workload.history.urgent_calls, workload.history.interruptions
    failed_calls = [call for call in calls if call.final_state != "succeeded"]
    print(f"{len(calls)} requests, of which {len(failed_calls)} failed")
    assert len(calls) > 2 * len(failed_calls)
    for call in failed_calls:  # Only the loss of one of its own nodes may fail a world.
        assert any(fault.nodes & set(call.nodes) and fault.end_at_s > call.sent_at_s for fault in faults), (
            workload.client.get_urgent(call.id)
        )
