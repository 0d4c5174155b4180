"""The comparisons of replicas and of disks. tests/simulation/test_leadership.py has whole clusters."""

import itertools
import random

import pytest
from msgspec.structs import replace

from nodelease.scheduler.leadership.call_history import LOSS_MEMORY_S
from nodelease.scheduler.leadership.decision import LeadershipDecision
from nodelease.scheduler.leadership.disks import HOLD_DOWN_S, DiskComparison, SyncTotals
from nodelease.scheduler.leadership.ranking import rank_replicas
from nodelease.scheduler.leadership.reports import LOSSY_CALL, CallFailure, PeerCounts, ReplicaReport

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


@pytest.mark.parametrize(
    ("fields", "age_s", "expected_successor"),
    [
        ({}, 1.0, "b"),
        ({}, 5.0, None),
        ({"can_lead": False}, 1.0, None),
        ({"has_resigned": True}, 1.0, None),
        ({"agent_count": 10}, 1.0, None),
    ],
    ids=["ready", "down", "unready", "held_down", "without_agents"],
)
def test_loss_of_a_gateway_ends_the_term_only_for_a_successor(fields, age_s, expected_successor):
    (decision := LeadershipDecision("a")).set_role("leader")
    decision.finish_measurement(PeerCounts(100, 0))
    for now_s in (0.0, 1.0):
        report = replace(ReplicaReport(now_s, agent_count=100, can_lead=True), **fields)
        decision.record_reports({"b": report}, now_s)
    resignation = decision.judge_agent_loss("gateway1 has exited", 1.0 + age_s)
    assert (resignation and resignation.successor) == expected_successor
    if resignation is None:
        now_s = 1.5 + age_s
        assert decision.needs_answers(now_s)
        decision.record_reports({"b": ReplicaReport(now_s, agent_count=100, can_lead=True)}, now_s)
        assert decision.compare_replicas(now_s) == ("b", "gateway1 has exited")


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


def find_resignation_time(counts, *, has_stalled_request=False, report_count=80, is_busy=False, **fields):
    """The leader measures `counts` every 0.25 s. Its rival answers at once, `report_count` times."""
    decision = LeadershipDecision("a")
    decision.set_role("leader")
    decision.record_call("b", None)
    for index in range(80):
        now_s, report_time_s = index / 4, min(index, report_count - 1) / 4
        rival = ReplicaReport(report_time_s, 100, can_lead=True, answered_times_s={"a": report_time_s})
        decision.record_reports({"b": replace(rival, **fields)}, now_s)
        if has_stalled_request:
            decision.record_stalled_request(now_s)
        if is_busy:
            decision.record_cpu_shortage(now_s)
        decision.record_commit(counts.get("commit_s", 0.0), now_s)
        decision.start_measurement(now_s)
        decision.finish_measurement(PeerCounts(counts.get("agents", 100), counts.get("service_hosts", 0)))
        if decision.compare_replicas(now_s):
            return now_s, decision
    return None, decision


STALLED = {"has_stalled_request": True, "has_sent_data": True}
CLOSED_PORT = {"calls": {"a": REFUSAL}}
RELAYED = CLOSED_PORT | {"relay_target": "a"}


@pytest.mark.parametrize(
    ("counts", "options", "expected_time_s"),
    [
        pytest.param({"agents": 49}, {}, 2.25, id="under_half"),
        pytest.param({"agents": 50}, {}, None, id="half"),
        pytest.param({"service_hosts": 1}, {"service_host_count": 2}, None, id="half_of_the_hosts"),
        pytest.param({"agents": 0}, {"can_lead": False}, None, id="unready_rival"),
        pytest.param({"agents": 0}, {"has_resigned": True}, 10.25, id="hold_down"),
        pytest.param({"agents": 0}, {"report_count": 8}, None, id="dead_rival"),
        pytest.param({"agents": 0}, {"answered_times_s": {"a": 1e6}}, None, id="answer_before_a_reboot"),
        pytest.param({"agents": 25}, STALLED, 0.25, id="request"),
        pytest.param({"agents": 26}, STALLED, 2.25, id="request_and_over_a_quarter"),
        pytest.param({"agents": 0}, STALLED | {"has_sent_data": False}, 2.25, id="request_and_keepalive"),
        pytest.param({"agents": 0}, STALLED | {"has_resigned": True}, 0.25, id="request_and_hold_down"),
        pytest.param({}, CLOSED_PORT, 2.25, id="port"),
        pytest.param({}, RELAYED, 0.25, id="port_and_relay"),
        pytest.param({}, RELAYED | {"has_resigned": True}, 0.25, id="relay_and_hold_down"),
        pytest.param({}, RELAYED | {"relay_target": "c"}, 2.25, id="relay_to_former_leader"),
        pytest.param({}, RELAYED | {"calls": {"a": None}}, None, id="fault_of_the_client"),
        pytest.param({"agents": 49}, {"relay_target": "a"}, 2.25, id="relay_and_other_part"),
        pytest.param({"commit_s": 0.5}, {"max_commit_s": 0.1}, 2.0, id="slow_commits"),
        pytest.param({"commit_s": 0.5}, {"max_commit_s": 0.2}, None, id="all_commits_slow"),
        pytest.param({"commit_s": 0.2}, {}, None, id="harmless_commits"),
        pytest.param({"commit_s": 0.5}, {"is_busy": True}, None, id="busy"),
    ],
)
def test_time_of_resignation(counts, options, expected_time_s):
    assert find_resignation_time(counts, **options)[0] == expected_time_s


DELAYING = replace(REFUSAL, delays_client=True)


@pytest.mark.parametrize(
    ("calls_of_b", "calls_of_c", "expected_successor"),
    [
        pytest.param({"a": DELAYING}, {"a": REFUSAL}, "b", id="broken_path"),
        pytest.param({"a": DELAYING}, {"a": REFUSAL, "b": STALL}, "c", id="lossy_rival"),
        pytest.param({"a": DELAYING, "c": STALL}, {"a": REFUSAL, "b": STALL}, None, id="all_lossy"),
        pytest.param({"a": REFUSAL}, {"a": REFUSAL}, None, id="no_client"),
        pytest.param({"a": DELAYING}, {"a": STALL}, None, id="perhaps_busy"),
        pytest.param({"a": DELAYING}, {"a": None}, None, id="fault_of_one_caller"),
    ],
)
def test_waiting_client_ends_the_confirmation_of_a_broken_path(calls_of_b, calls_of_c, expected_successor):
    decision = LeadershipDecision("a")
    decision.set_role("leader")
    for name in "bc":
        decision.record_call(name, None)
    for now_s in (0.0, 0.1):
        report = ReplicaReport(now_s, can_lead=True, has_resigned=True)
        reports = {"b": replace(report, calls=calls_of_b), "c": replace(report, calls=calls_of_c)}
        decision.record_reports(reports, now_s)
    decision.start_measurement(0.1)
    decision.finish_measurement(PeerCounts(0, 0))
    resignation = decision.compare_replicas(0.1)
    assert (resignation and resignation.successor) == expected_successor


def test_long_commits_need_a_rival_that_has_measured_since_they_were_noticed():
    decision = LeadershipDecision("a")
    decision.set_role("leader")
    for started_at_s in (0.0, 3.0):
        decision.record_commit(3.0, started_at_s)
    resignations = []
    for now_s, answered_at_s in [(6.0, 5.0), (6.25, 5.5), (6.5, 6.5)]:
        rival = ReplicaReport(now_s, 100, can_lead=True, answered_times_s={"a": answered_at_s})
        decision.record_reports({"b": rival}, now_s)
        decision.start_measurement(now_s)
        decision.finish_measurement(PeerCounts(100, 0))
        resignations.append(bool(decision.compare_replicas(now_s)))
    assert resignations == [False, False, True]


def test_short_faults_of_different_parts_are_not_added():
    decision = LeadershipDecision("a")
    decision.set_role("leader")
    for now_s in range(10):
        rival = ReplicaReport(now_s, 10, 2, can_lead=True, answered_times_s={"a": now_s})
        decision.record_reports({"b": rival}, now_s)
        decision.start_measurement(now_s)
        decision.finish_measurement(PeerCounts(0, 2) if now_s % 2 else PeerCounts(10, 0))
        assert decision.compare_replicas(now_s) is None


def test_relay_is_published_at_once_and_expires():
    decision = LeadershipDecision("b")
    decision.record_relay("a", 0)
    assert decision.has_news
    assert [decision.take_report(now_s).relay_target for now_s in (0, 2, 4)] == ["a", "a", ""]


@pytest.mark.parametrize(("failure", "expected_names"), [(LOSSY_CALL, ["c"]), (REFUSAL, []), (STALL, [])])
def test_replica_without_a_report_is_named_only_for_a_lossy_path(failure, expected_names):
    _, decision = find_resignation_time({}, calls={"a": None, "c": failure})
    assert [name for name, _ in decision.faults] == expected_names


def test_report_of_a_dead_replica_expires():
    _, decision = find_resignation_time({"agents": 0}, report_count=8)
    assert (decision.faults, decision.needs_answers(20)) == ([], False)


def test_report_that_was_stored_before_the_start_is_ignored():
    decision = LeadershipDecision("a")
    decision.set_role("leader")
    decision.record_reports({"b": ReplicaReport(0, 100, can_lead=True)}, 0)
    decision.start_measurement(0)
    decision.finish_measurement(PeerCounts(0, 0))
    decision.compare_replicas(0)
    assert not decision.needs_answers(0)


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
        ([(0.4, 0.002, 0.001), *4 * [(0.4, 0.002, None)]], "b"),
        ([(0.4, 0.4, 0.001), *4 * [(0.4, 0.3, None)]], None),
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
        "hung_disk",
        "hung_and_slow_disk",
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


def test_restart_clears_a_slow_disk():
    comparison = compare_disks(4 * [(0.4, 0.001, 0.001)])
    comparison.record_totals({"a": SyncTotals(0.001, 1), "b": SyncTotals(0.005, 5)})
    assert comparison.list_slow_members() == []


def test_restarted_or_silent_member_is_neither_slow_nor_a_successor():
    comparison = compare_disks(4 * [(0.4, 0.4, 0.001)])
    comparison.record_totals({"a": SyncTotals(2, 5), "b": SyncTotals(0.001, 1)})
    assert (comparison.list_slow_members(), comparison.select_successor("a", 0)) == ([], None)


def test_equal_loss_on_all_paths_deposes_no_leader():
    """For 10 minutes, a client waits and each call fails with the same probability."""
    decision, generator = LeadershipDecision("a"), random.Random(0)
    decision.set_role("leader")
    for index in range(600):
        now_s, failures = float(index), generator.choices([DELAYING, None], [1, 4], k=6)
        for name in "bc":
            decision.record_call(name, failures.pop())
        report = ReplicaReport(now_s, can_lead=True, answered_times_s={"a": now_s})
        reports = {
            name: replace(report, calls={"a": failures.pop(), other: failures.pop()})
            for name, other in ("bc", "cb")
        }
        decision.record_reports(reports, now_s)
        decision.start_measurement(now_s)
        decision.finish_measurement(PeerCounts(0, 0))
        assert decision.compare_replicas(now_s) is None


ALL_PATHS = ("ab", "cb", "ba", "ca")  # Each is a caller and its callee.


@pytest.mark.parametrize("relay_target", ["", "a"])
@pytest.mark.parametrize(
    ("paths", "failure", "failure_times_s", "broken_at_s", "expected_delay_s"),
    [
        pytest.param(ALL_PATHS, REFUSAL, (5, 8, 11), 20, 2, id="shared_loss"),
        pytest.param(ALL_PATHS, REFUSAL, (5, 8, 11), 20 + LOSS_MEMORY_S, 0, id="former_loss"),
        pytest.param(ALL_PATHS, REFUSAL, (5, 8), 20, 0, id="two_restarts_of_each"),
        pytest.param(("ab", "cb"), REFUSAL, (5, 8, 11), 20, 0, id="formerly_lossy_rival"),
        pytest.param(("ab", "ba", "ca"), REFUSAL, (5, 8, 11), 20, 0, id="lossy_leader"),
        pytest.param(("cb", "ca"), REFUSAL, (5, 8, 11), 20, 0, id="lossy_third_replica"),
        pytest.param(ALL_PATHS, REFUSAL, range(5, 12), 20, 0, id="repaired_paths"),
        pytest.param(ALL_PATHS, STALL, (5, 8, 11), 20, 0, id="pauses"),
    ],
)
def test_only_a_shared_loss_waits_for_the_confirmation_of_a_broken_path(
    paths, failure, failure_times_s, broken_at_s, expected_delay_s, relay_target
):
    """The calls on `paths` fail at `failure_times_s`. The leader is a, and the only rival is b."""
    decision = LeadershipDecision("a")
    decision.set_role("leader")
    for now_s in range(int(broken_at_s) + 10):
        failures = dict.fromkeys(paths, failure) if now_s in failure_times_s else {}
        if now_s >= broken_at_s:
            failures = dict.fromkeys(("ba", "ca"), DELAYING)
        report = ReplicaReport(now_s, answered_times_s={"a": now_s}, relay_target=relay_target)
        decision.record_call("b", failures.get("ab"))
        rival = replace(report, can_lead=True, calls={"a": failures.get("ba")})
        third = replace(report, calls={"a": failures.get("ca"), "b": failures.get("cb")})
        decision.record_reports({"b": rival, "c": third}, now_s)
        decision.start_measurement(now_s)
        decision.finish_measurement(PeerCounts(0, 0))
        if now_s >= broken_at_s and decision.compare_replicas(now_s):
            break
    assert now_s - broken_at_s == expected_delay_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a broken path needs no new call to the rival")
def test_leader_resigns_for_no_replica_that_nobody_has_called_since_the_fault():
    (decision := LeadershipDecision("a")).set_role("leader")
    decision.start_measurement(0.0)
    decision.finish_measurement(PeerCounts(10, 1))
    decision.record_call("b", None)  # Before the fault.
    for now_s, failure in ((0.0, None), (1.0, CallFailure("no connection", delays_client=True))):
        calls = {"b": {"a": failure}, "c": {"a": failure}}
        reports = {name: ReplicaReport(now_s, 10, 1, calls=calls[name], can_lead=True) for name in calls}
        decision.record_reports(reports, now_s)
    assert decision.compare_replicas(1.0) is None
