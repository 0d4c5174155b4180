"""The comparisons of replicas and of disks. tests/simulation/test_leadership.py has whole clusters."""

import itertools
import random

import pytest

from nodelease.scheduler.leadership.decision import LeadershipDecision
from nodelease.scheduler.leadership.disks import HOLD_DOWN_S, DiskComparison, SyncTotals
from nodelease.scheduler.leadership.ranking import rank_replicas
from nodelease.scheduler.leadership.reports import CallFailure, PeerCounts, ReplicaReport

STALL, REFUSAL = CallFailure("stalls", is_stall=True), CallFailure("refused")


@pytest.mark.parametrize(
    ("first_call", "second_call", "is_busy", "expected_names"),
    [
        (STALL, STALL, False, ["b", "c"]),
        (STALL, STALL, True, ["a", "b", "c"]),
        (REFUSAL, REFUSAL, True, ["b", "c"]),
        (REFUSAL, None, False, ["a", "b", "c"]),
    ],
    ids=["stalled", "only_busy", "busy_and_refused", "fault_of_one_caller"],
)
def test_failed_calls_exclude_a_replica_unless_they_have_another_cause(
    first_call, second_call, is_busy, expected_names
):
    reports = {
        "a": ReplicaReport(0, is_busy=is_busy),
        "b": ReplicaReport(0, calls={"a": first_call, "c": None}),
        "c": ReplicaReport(0, calls={"a": second_call, "b": None}),
    }
    assert rank_replicas(reports, reports)[0] == expected_names


@pytest.mark.parametrize(("is_busy", "expected_names"), [(False, ["b"]), (True, ["a", "b"])])
def test_slow_commits_of_a_busy_replica_are_no_fault(is_busy, expected_names):
    reports = {"a": ReplicaReport(0, min_commit_s=1, max_commit_s=1, is_busy=is_busy), "b": ReplicaReport(0)}
    assert rank_replicas(reports, reports)[0] == expected_names


def test_best_replicas_do_not_depend_on_the_order():
    generator = random.Random(0)
    for _ in range(500):
        reports = {
            name: ReplicaReport(
                0,
                generator.randrange(11),
                generator.randrange(3),
                *sorted(generator.choices([0.01, 0.1, 0.3, 2], k=2)),
                {other: generator.choice([None, STALL, REFUSAL]) for other in "abc" if other != name},
            )
            for name in "abc"
        }
        (names,) = {frozenset(rank_replicas(reports, order)[0]) for order in itertools.permutations("abc")}
        assert names


@pytest.mark.parametrize(("agents_per_step", "expects_resignation"), [(0, True), (1, False)])
def test_leader_stays_while_its_agents_connect(agents_per_step, expects_resignation):
    decision, resignations = LeadershipDecision("a"), []
    for index in range(20):
        now_s = index / 2
        decision.set_role("leader")
        rival = ReplicaReport(now_s, agent_count=100, can_lead=True, answered_times_s={"a": now_s})
        decision.record_reports({"b": rival}, now_s)
        decision.start_measurement(now_s)
        decision.finish_measurement(PeerCounts(agents_per_step * index, 0))
        resignations.append(decision.compare_replicas(now_s))
    assert any(resignations) == expects_resignation


def compare_disks(samples):
    """Each sample has the duration of one sync of the members a, b and c, or None if none has completed."""
    comparison, totals = DiskComparison(), dict.fromkeys("abc", SyncTotals(0, 0))
    comparison.record_totals(totals)
    for sample in samples:
        totals = {
            name: SyncTotals(total.duration_s + (sync_s or 0), total.sync_count + (sync_s is not None))
            for (name, total), sync_s in zip(totals.items(), sample, strict=True)
        }
        comparison.record_totals(totals)
    return comparison


@pytest.mark.parametrize(
    ("samples", "expected_successor"),
    [
        (4 * [(0.4, 0.002, 0.001)], "c"),
        (4 * [(0.4, 0.001, 0.4)], "b"),
        (4 * [(1.0, 0.001, 0.002), (None, 0.001, 0.002)], "b"),
        (9 * [(0.001, 0.4, 0.001)], None),
        (9 * [(0.4, 0.2, 0.15)], None),
        (9 * [(0.04, 0.001, 0.001)], None),
        (9 * [(0.4, 0.001, 0.001), (0.4, 0.001, 0.001), (0.002, 0.001, 0.001)], None),
        ([(5.0, 0.001, 0.001), *9 * [(None, 0.001, 0.001)]], None),
    ],
    ids=[
        "slow",
        "two_slow",
        "longer_than_a_sample",
        "follower",
        "all_slow",
        "harmless",
        "spikes",
        "one_spike",
    ],
)
def test_raft_leadership_moves_only_from_a_clearly_slower_disk(samples, expected_successor):
    assert compare_disks(samples).select_successor("a", 0) == expected_successor


def test_raft_leadership_moves_once_in_a_hold_down():
    comparison = compare_disks(4 * [(0.4, 0.002, 0.001)])
    comparison.record_move(0)
    assert [comparison.select_successor("a", now_s) for now_s in (HOLD_DOWN_S - 1, HOLD_DOWN_S)] == [
        None,
        "c",
    ]


def test_restarted_or_silent_member_is_neither_slow_nor_a_successor():
    comparison = compare_disks(4 * [(0.4, 0.4, 0.001)])
    comparison.record_totals({"a": SyncTotals(2, 5), "b": SyncTotals(0.001, 1)})
    assert (comparison.list_slow_members(), comparison.select_successor("a", 0)) == ([], None)
