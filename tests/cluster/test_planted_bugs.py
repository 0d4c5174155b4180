"""The gate fails on a real cluster whose daemons have a known bug."""

from pathlib import Path

from nodelease.protocol.attempts import RenewLease
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.stale_client import read_launches, send_commands
from tests.cluster.support import LONG_TASK_DURATION_S, REPLICA_COUNT, assert_granted, wait_for_ranks


def get_violation_kinds(verdict):
    return {violation.kind for violation in verdict.violations}


def test_checker_detects_a_disabled_fence(start_cluster, start_workload, patch_daemons, tmp_path):
    patch_daemons(f"record_launches({str(tmp_path)!r})", "disable_fence()")
    cluster = start_cluster(1, 2, replicas=REPLICA_COUNT)
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.start_pilot("a", 1)
    workload.wait_until_busy()
    call = workload.request_urgent(1, duration_s=LONG_TASK_DURATION_S)
    [rank] = wait_for_ranks(workload, call)
    wait_until(
        lambda: workload.evidence.is_ownership_alive(rank.node, rank.owner, rank.epoch), 30, "the lock"
    )
    address, [launch, *_] = read_launches(tmp_path, rank.node)

    # The rejection of the second command shows that the agent has handled the first.
    send_commands(cluster, rank.node, address, [launch, RenewLease(launch.authority, 0.0)], answer_count=1)

    def has_overlap_record():
        workload.evidence.read_new_records()
        return any(record.kind == "overlap" for record in workload.evidence.records)

    wait_until(has_overlap_record, 30, "a probe to find the other owner's lock")
    workload.client.release_urgent(call.id)
    assert {"overlap", "stale_launch"} <= get_violation_kinds(workload.finish())


def test_checker_detects_a_missed_daemon(start_cluster, start_workload, patch_daemons):
    patch_daemons("miss_daemons()")
    workload = start_workload(
        start_cluster(1, 2, replicas=REPLICA_COUNT), task_duration_s=1.0, variant_weights={"leaves_daemon": 1}
    )
    workload.start_pilot("a", 1)
    workload.wait_until_busy()
    workload.stop_submitting()
    workload.client.wait_for_tasks("a", timeout_s=60)

    call = workload.request_urgent(1)
    assert_granted(call)
    workload.client.wait_for_urgent(call.id, timeout_s=60)
    assert get_violation_kinds(workload.finish()) == {"overlap"}


def test_checker_detects_a_dropped_task(start_cluster, start_workload, patch_daemons):
    patch_daemons("drop_reclaimed_tasks()")
    workload = start_workload(
        start_cluster(2, 2, replicas=REPLICA_COUNT), task_duration_s=LONG_TASK_DURATION_S
    )
    workload.start_pilot("a", 2)
    workload.wait_until_busy()
    workload.stop_submitting()

    assert_granted(workload.request_urgent(1))
    workload.evidence.finish_probes()
    wait_until(lambda: workload.client.get_task_summary("a").counts["queued"] == 2, 60, "the other tasks")
    verdict = workload.finish(timeout_s=10)
    assert [violation.kind for violation in verdict.violations] == ["lost_task"] * 2


def test_checker_detects_a_finished_task_that_a_notice_discards(start_cluster, start_workload, patch_daemons):
    slot_count, log_line = 8, "the attempts are marked"
    patch_daemons(f"mark_attempts_before_their_signal({log_line!r})")
    cluster = start_cluster(1, slot_count, replicas=REPLICA_COUNT)
    [log_path] = [Path(each.log_file) for each in cluster.list_processes() if each.name == "node0001"]
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S)
    workload.start_pilot("a", 1, notice_s=30)
    workload.wait_until_busy()
    workload.stop_submitting()

    call = start_thread(lambda: workload.request_urgent(1, deadline_s=90, grace_s=30))
    wait_until(lambda: log_line in log_path.read_text(), 60, "the notice")
    workload.evidence.finish_probes()
    assert_granted(call.result())
    verdict = workload.finish()
    assert [violation.kind for violation in verdict.violations] == ["repeated_task"] * slot_count
    assert any("exited before any signal" in violation.detail for violation in verdict.violations)
