"""The reclaim storm: 300 of 1,000 nodes from 25 pilots on 32 cores, and in proportion on fewer."""

import math

import pytest

from nodelease.verify.evidence import STORM_NODES_PER_FILE
from nodelease.verify.workload import compute_pilot_sizes
from tests.cluster.support import CORE_COUNT, assert_gate_passes, assert_granted

SCALE = min(CORE_COUNT / 32, 1.0)
NODE_COUNT = round(1000 * SCALE)
REQUEST_NODE_COUNT = round(300 * SCALE)
PILOT_COUNT = max(round(25 * SCALE), 3)
SLOTS = 7


@pytest.mark.large_cluster
def test_storm_passes_the_gate(start_cluster, start_workload):
    cluster = start_cluster(NODE_COUNT, SLOTS)
    workload = start_workload(cluster, task_duration_s=120.0, nodes_per_file=STORM_NODES_PER_FILE)
    # The minimums leave exactly the nodes that the request needs, so that every pilot loses some.
    sizes = compute_pilot_sizes(NODE_COUNT, PILOT_COUNT)
    shares = [size * REQUEST_NODE_COUNT // NODE_COUNT for size in sizes]
    shares[0] += REQUEST_NODE_COUNT - sum(shares)
    for index, (size, share) in enumerate(zip(sizes, shares, strict=True)):
        workload.start_pilot(f"pilot{index}", size, min_nodes=size - share)

    for grace_s in (5.0, 0.0, 1.0):
        # The emptiest nodes are taken, so they could hold every idle slot. A few are always between tasks.
        workload.wait_until_busy(180, slot_fraction=0.997)
        call = workload.request_urgent(REQUEST_NODE_COUNT, deadline_s=120, grace_s=grace_s, duration_s=2)
        assert_granted(call)
        assert workload.client.wait_for_urgent(call.id, timeout_s=60).state == "succeeded"
        victims = [
            execution
            for node in call.nodes
            for execution in list_running_tasks(workload.evidence, node, call.sent_at_s)
        ]
        assert len(victims) >= math.floor(2000 * SCALE)
        assert len({victim.owner for victim in victims}) == PILOT_COUNT

    workload.wait_until_busy()
    verdict = assert_gate_passes(workload)
    assert verdict.requeued_task_count >= REQUEST_NODE_COUNT
    assert any(execution.is_signalled for execution in workload.evidence.executions)


def list_running_tasks(evidence, node, time_s):
    evidence.read_new_records()
    started = [
        execution for execution in evidence.executions_by_node[node] if execution.started_at_s <= time_s
    ]
    return [
        execution
        for execution in started
        if execution.epoch == started[-1].epoch and (execution.ended_at_s or math.inf) > time_s
    ]
