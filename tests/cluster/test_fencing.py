"""Nothing of a former owner starts on a node."""

import signal
import time

import pytest
from msgspec.structs import replace

from nodelease.protocol.attempts import AttemptId, Cancel, Rejected, RenewLease
from nodelease.protocol.clock import read_clock_s
from tests.cluster.stale_client import read_launches, send_commands
from tests.cluster.support import (
    CORE_COUNT,
    LONG_TASK_DURATION_S,
    assert_gate_passes,
    assert_granted,
    inject_fault,
    wait_for_ranks,
)

PAUSE_S = 40.0


@pytest.mark.parametrize(
    "timeouts", [{}, {"pilot_lease_s": 60.0}], ids=["replaced_while_paused", "not_replaced_while_paused"]
)
def test_paused_pilot_starts_nothing_on_reclaimed_nodes(start_cluster, start_workload, timeouts):
    victim_node_count = max(CORE_COUNT // 2, 4)
    cluster = start_cluster(victim_node_count + 2, 4, timeouts=timeouts)
    workload = start_workload(cluster, task_duration_s=3.0)
    workload.start_pilot("paused", victim_node_count)
    workload.start_pilot("bystander", 2, min_nodes=2)
    workload.wait_until_busy()
    victim_nodes = workload.client.get_pilot("paused").nodes
    pilots = [process for process in cluster.list_processes() if process.name == "paused"]

    with inject_fault(cluster, pilots, signal.SIGSTOP):
        resume_at_s = read_clock_s() + PAUSE_S
        call = workload.request_urgent(victim_node_count, grace_s=1.0, duration_s=LONG_TASK_DURATION_S)
        assert_granted(call)
        assert sorted(call.nodes) == sorted(victim_nodes)
        ranks = wait_for_ranks(workload, call)
        time.sleep(resume_at_s - read_clock_s())
    time.sleep(5)

    workload.evidence.read_new_records()
    for rank in ranks:
        assert workload.evidence.executions_by_node[rank.node][-1] is rank
        assert workload.evidence.is_ownership_alive(rank.node, rank.owner, rank.epoch)
    workload.client.release_urgent(call.id)
    workload.wait_until_busy()
    assert assert_gate_passes(workload).requeued_task_count > 0


def test_node_rejects_replayed_commands(start_cluster, start_workload, patch_daemons, tmp_path):
    patch_daemons(f"record_launches({str(tmp_path)!r})")
    cluster = start_cluster(1, 4)
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.start_pilot("a", 1)
    workload.wait_until_busy(node_count=1)
    [node] = workload.evidence.executions_by_node
    address, old_launches = read_launches(tmp_path, node)

    def assert_rejected(commands, expected_reason):
        answers = send_commands(cluster, node, address, commands, len(commands))
        assert [(type(answer), answer.reason) for answer in answers] == [(Rejected, expected_reason)] * len(
            commands
        )

    # With a high incarnation and sequence number and an unused attempt id, only the epoch is stale.
    authority = replace(old_launches[0].authority, incarnation=2**30, sequence=2**40)
    new_launch = replace(old_launches[0], authority=authority, attempt_id=AttemptId(10**6, 1))
    stale_commands = [*old_launches, new_launch, RenewLease(authority, 1e12)]
    stale_commands += [
        Cancel(authority, AttemptId(task_id, attempt)) for task_id in range(10) for attempt in range(3)
    ]
    assert_rejected(old_launches, "sequence")

    call = workload.request_urgent(1, duration_s=LONG_TASK_DURATION_S)
    assert_granted(call)
    [rank] = wait_for_ranks(workload, call)
    assert_rejected(stale_commands, "epoch")
    assert_rejected([replace(new_launch, authority=replace(authority, epoch=rank.epoch))], "credential")
    assert workload.client.get_urgent(call.id).state == "running"

    workload.client.release_urgent(call.id)
    workload.wait_until_busy(node_count=1)
    [current] = workload.client.list_nodes()
    assert current.owner == "pilot:a"
    assert_rejected(stale_commands, "epoch")
    assert_rejected([replace(new_launch, authority=replace(authority, epoch=current.epoch))], "credential")

    assert assert_gate_passes(workload).requeued_task_count == 4
