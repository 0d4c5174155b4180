from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from nodelease.config import SchedulerReplica, SiteConfig
from nodelease.protocol.message import ClockWitness
from nodelease.protocol.node import AgentHello, NodeDescription
from nodelease.protocol.service_host import ServiceHello
from nodelease.scheduler.records import CounterRecord, MaintenanceRecord, ReservationRecord
from nodelease.scheduler.service.calendar_shift import shift_calendar
from nodelease.scheduler.service.cluster_time import TRACKING_INTERVAL_S, ClusterClock
from nodelease.scheduler.service.replica import Replica
from nodelease.store.election import CALL_TIMEOUT_S, Leadership
from nodelease.transport.endpoints import MAX_BACKOFF_S

START_UNIX_TIME_S = 10_000.0


def measure_failover_error_s(change_count, commit_latency_s, wall_clock_step_s):
    """Return the new leader's cluster time minus the old leader's, after a failover of 2 s."""
    now_s = 0.0
    leader = ClusterClock("a", lambda: now_s, lambda: START_UNIX_TIME_S + now_s)
    follower = ClusterClock("b", lambda: 500 + now_s, lambda: START_UNIX_TIME_S + now_s + wall_clock_step_s)
    leader.start_term(Leadership(None, b"", 0.0, False))
    payloads = []
    for index in range(change_count + 1):
        now_s = index * TRACKING_INTERVAL_S
        payloads.append(leader.encode_heartbeat())
    for index, payload in enumerate(payloads):
        now_s = index * TRACKING_INTERVAL_S + commit_latency_s
        follower.track_heartbeat(payload)
    leadership = Leadership(SimpleNamespace(term=2), payloads[-1], 500 + now_s, change_count > 0)
    now_s += 2.0
    follower.start_term(leadership)
    return follower.read_time_s() - leader.read_time_s()


CASES = {  # Test ID: (change_count, commit_latency_s, wall_clock_step_s, expected_error_s)
    "all_replicas_were_down": (0, 60.0, 0.0, -60.0),
    "one_slow_commit_observed": (1, 2.0, 0.0, 0.0),
    "warm_follower": (5, 0.05, 0.0, 0.0),
    "wall_clock_stepped_forward": (5, 0.05, 3600.0, -0.05),
    "wall_clock_stepped_back": (5, 0.05, -3600.0, -0.05),
    "wall_clock_ahead_by_seconds": (5, 0.05, 3.0, -0.05),
    "step_after_one_change": (1, 0.05, 3600.0, -0.05),
}


@pytest.mark.parametrize(
    ("change_count", "commit_latency_s", "wall_clock_step_s", "expected_error_s"), CASES.values(), ids=CASES
)
def test_failover_keeps_cluster_time(change_count, commit_latency_s, wall_clock_step_s, expected_error_s):
    error_s = measure_failover_error_s(change_count, commit_latency_s, wall_clock_step_s)
    assert error_s == pytest.approx(expected_error_s, abs=0.002)


class Outage:
    """Term 3 wrote its last heartbeat 60 s ago, and `clock` is of a replica that has started since."""

    def __init__(self, wall_clock_error_s=0.0):
        self.now_s = 0.0
        leader = self.create_clock("a", 0.0)
        leader.start_term(Leadership(None, b"", 0.0, False))
        self.payload = leader.encode_heartbeat()
        self.now_s = 60.0
        self.clock = self.create_clock("b", wall_clock_error_s)
        self.clock.track_heartbeat(self.payload)

    def create_clock(self, boot_id, error_s):
        return ClusterClock(boot_id, lambda: self.now_s, lambda: START_UNIX_TIME_S + self.now_s + error_s)

    def connect_witness(self, term, lag_s, lead_s=None, delay_s=0.0):
        """The bounds are `lag_s` behind and `lead_s` ahead, and the hello is `delay_s` in transit."""
        sent_time_s = START_UNIX_TIME_S + self.now_s - delay_s
        witness = ClockWitness(term, sent_time_s - lag_s, None if lead_s is None else sent_time_s + lead_s)
        self.clock.record_hello(ServiceHello("boot", witness), self.now_s - delay_s)

    def start_term(self, clock, term):
        """Return the error of cluster time."""
        clock.start_term(Leadership(SimpleNamespace(term=term), self.payload, self.now_s, False))
        self.payload = clock.encode_heartbeat()
        return clock.read_time_s() - START_UNIX_TIME_S - self.now_s


OUTAGES = {  # Test ID: (wall_clock_error_s, `connect_witness` arguments, expected_error_s, expected_clock_id)
    "clocks_agree": (0.0, [(3, 0.2)], 0.0, 0),
    "wall_clock_ahead": (3600.0, [(3, 0.2)], -0.2, 4),
    "wall_clock_behind": (-30.0, [(3, 0.2)], -0.2, 4),
    "one_witness_was_paused": (0.0, [(3, 0.2), (3, 20.0)], 0.0, 0),
    "witness_of_an_older_term": (0.0, [(2, -500.0), (3, 0.2), (1, -900.0)], 0.0, 0),
    "wall_clock_behind_by_the_downtime_and_a_late_witness": (-60.0, [(3, 90.0)], -60.0, 4),
    "both_bounds_and_wall_clock_ahead": (3600.0, [(3, 0.2, 0.1)], 0.1, 0),
    "both_bounds_and_wall_clock_behind": (-8.0, [(3, 0.2, 9.0), (3, 7.0, 0.1)], 0.1, 0),
    "distant_bounds": (3600.0, [(3, 0.2, 2.0)], -0.2, 4),
    "both_bounds_in_a_delayed_hello": (3600.0, [(3, 0.2, 0.1, 5.0)], -5.2, 4),
    "upper_bound_of_an_older_term": (3600.0, [(2, 0.2, 0.1), (3, 0.2), (2, 0.2, 0.1)], -0.2, 4),
    "no_witness": (0.0, [], -60.0, 4),
    "no_witness_and_wall_clock_ahead": (13 * 3600.0, [], -60.0, 4),
    "no_witness_and_wall_clock_behind": (-3600.0, [], -60.0, 4),
}


@pytest.mark.parametrize(
    ("wall_clock_error_s", "witnesses", "expected_error_s", "expected_clock_id"),
    OUTAGES.values(),
    ids=OUTAGES,
)
def test_witnesses_bound_the_downtime(wall_clock_error_s, witnesses, expected_error_s, expected_clock_id):
    outage = Outage(wall_clock_error_s)
    for witness in witnesses:
        outage.connect_witness(*witness)
    assert outage.clock.needs_witness == (expected_clock_id != 0)
    assert outage.start_term(outage.clock, 4) == pytest.approx(expected_error_s, abs=0.002)
    assert outage.clock.clock_id == expected_clock_id


def test_uncounted_downtime_moves_the_calendar_once_even_if_a_leader_commits_only_its_heartbeat():
    outage = Outage()
    outage.start_term(outage.clock, 4)
    outage.now_s += 40.0
    outage.start_term(clock := outage.create_clock("c", 0.0), 5)
    reservation, window = ReservationRecord(Mock(), 1, 1000.0), MaintenanceRecord(Mock(), 2000.0, 3000.0)
    records = [CounterRecord(), reservation, window]
    assert [shift_calendar(records, clock.uncounted_s) for _ in range(2)] == [records, []]
    times_s = (reservation.start_time_s, window.start_time_s, window.end_time_s)
    assert times_s == pytest.approx((900.0, 1900.0, 2900.0))


def test_late_witness_does_not_end_the_wait_for_one_that_agrees():
    outage = Outage()
    outage.connect_witness(3, 5.0)
    assert outage.clock.needs_witness
    outage.connect_witness(3, 0.2)
    assert not outage.clock.needs_witness


def test_follower_is_its_own_witness_after_a_new_clock_id():
    outage = Outage()
    leader, follower = outage.clock, outage.create_clock("c", 3600.0)
    leader_error_s = outage.start_term(leader, 4)
    for _ in range(4):
        outage.now_s += TRACKING_INTERVAL_S
        follower.track_heartbeat(leader.encode_heartbeat())
    outage.start_term(outage.create_clock("d", 0.0), 9)
    outage.now_s += 5.0
    assert outage.start_term(follower, 10) == pytest.approx(leader_error_s, abs=0.002)


def test_witness_from_before_a_new_clock_id_verifies_nothing():
    """Term 4 is 4 s ahead by its wall clock, so the witness and a right wall clock agree on a wrong time."""
    outage = Outage(wall_clock_error_s=4.0)
    outage.now_s += TRACKING_INTERVAL_S
    leader = outage.create_clock("a", 0.0)
    leader.start_term(Leadership(None, b"", outage.now_s, False))
    outage.payload = leader.encode_heartbeat()
    outage.clock.track_heartbeat(outage.payload)  # One observed change bounds the lag by 5 s.
    assert outage.start_term(outage.clock, 4) == pytest.approx(4.0, abs=0.002)
    outage.now_s += 60.0
    outage.clock = outage.create_clock("c", 0.0)
    outage.connect_witness(3, 0.0)
    outage.start_term(outage.clock, 5)
    assert outage.clock.clock_id == 5


@pytest.mark.parametrize("step_s", [50_000.0, -50_000.0, 8.0, -8.0])
@pytest.mark.parametrize("term_count", [1, 3])
def test_witness_verifies_a_new_clock_id_that_has_not_moved_ahead_of_it(step_s, term_count):
    """All wall clocks have stepped, and each leader fails before a peer has its announcement."""
    outage = Outage(step_s)
    outage.connect_witness(3, 0.2)
    outage.start_term(outage.clock, 4)
    for term in range(5, 5 + term_count):
        outage.now_s += 3.0
        outage.clock = outage.create_clock(f"boot{term}", step_s)
        outage.clock.track_heartbeat(outage.payload)
        outage.connect_witness(3, 0.1)
        assert not outage.clock.needs_witness
        assert outage.start_term(outage.clock, term) == pytest.approx(-0.1, abs=0.002)
        assert outage.clock.clock_id == 4


@pytest.mark.parametrize("wall_clock_error_s", [0.0, 30.0, -3600.0])
@pytest.mark.parametrize(
    ("read_age_s", "is_claimed", "expected_clock_id"), [(0.4, False, 4), (0.4, True, 5), (2.0, False, 5)]
)
def test_read_before_a_claim_bounds_the_age_of_its_first_heartbeat(
    wall_clock_error_s, read_age_s, is_claimed, expected_clock_id
):
    """No witness is left, and the leader fails after one heartbeat."""
    outage = Outage(wall_clock_error_s=30.0)
    follower = outage.create_clock("c", wall_clock_error_s)
    follower.track_heartbeat(outage.payload, None if is_claimed else outage.now_s)
    outage.now_s += read_age_s
    leader_error_s = outage.start_term(outage.clock, 4)
    error_s = outage.start_term(follower, 5)
    assert follower.clock_id == expected_clock_id
    assert error_s == pytest.approx(leader_error_s, abs=0.002)


def test_heartbeat_without_min_witness_term_is_verified_by_no_earlier_witness():
    outage = Outage()
    outage.connect_witness(3, 0.0)
    outage.payload = msgspec.msgpack.encode([START_UNIX_TIME_S, START_UNIX_TIME_S, "a", 0.0, 4])
    outage.start_term(outage.clock, 5)
    assert outage.clock.clock_id == 5


def test_clock_id_outlives_its_term():
    outage = Outage()
    outage.start_term(outage.clock, 4)
    successor = outage.create_clock("b", 0.0)
    outage.start_term(successor, 5)
    assert successor.clock_id == 4


def test_wait_for_a_witness_ends_one_backoff_after_the_first_agent():
    outage = Outage()
    outage.clock.record_hello(ServiceHello("restarted"), outage.now_s)
    outage.now_s += 10
    outage.clock.record_hello(AgentHello("restarted", NodeDescription("", 1)), outage.now_s)
    assert outage.clock.needs_witness
    outage.now_s += MAX_BACKOFF_S
    assert not outage.clock.needs_witness


def test_replica_defers_its_claim_until_it_has_read_a_heartbeat():
    config = SiteConfig(store=[], scheduler=[], tls_directory="", output_directory="")
    replica = Replica(config, "b", None)
    assert replica._get_min_silence_s() == config.timeouts.node_lease_s
    leader = ClusterClock()
    leader.start_term(Leadership(None, b"", 0.0, False))
    replica._clock.track_heartbeat(leader.encode_heartbeat())
    assert replica._get_min_silence_s() < config.timeouts.node_lease_s


@pytest.mark.parametrize(
    ("wall_clock_error_s", "change_count", "replica_count", "is_deferred"),
    [(-50_000.0, 0, 3, True), (8.0, 1, 3, True), (8.0, 2, 3, False), (0.0, 0, 3, False), (8.0, 0, 1, False)],
)
def test_replica_that_would_refuse_open_requests_lets_the_others_claim_first(
    wall_clock_error_s, change_count, replica_count, is_deferred
):
    """It has restarted, and its wait for further witnesses is over."""
    outage = Outage(wall_clock_error_s)
    outage.clock.record_hello(AgentHello("boot", NodeDescription("", 1)), outage.now_s)
    outage.connect_witness(3, 0.0)
    outage.now_s += MAX_BACKOFF_S
    outage.clock.track_heartbeat(outage.payload)
    leader = outage.create_clock("a", 0.0)
    leader.start_term(Leadership(None, b"", 0.0, False))
    for _ in range(change_count):
        outage.now_s += TRACKING_INTERVAL_S
        outage.payload = leader.encode_heartbeat()
        outage.clock.track_heartbeat(outage.payload)
    replicas = [
        SchedulerReplica(name=n, address=f"{n}:1", http_address=f"{n}:2") for n in "bcd"[:replica_count]
    ]
    config = SiteConfig(store=[], scheduler=replicas, tls_directory="", output_directory="")
    replica = Replica(config, "b", None)
    replica._clock = outage.clock
    min_silence_s = replica._get_min_silence_s()
    assert (min_silence_s >= CALL_TIMEOUT_S + config.timeouts.leader_timeout_s) == is_deferred
    assert min_silence_s < config.timeouts.node_lease_s
    outage.start_term(outage.clock, 4)
    assert (outage.clock.clock_id == 4 and replica_count > 1) == is_deferred
