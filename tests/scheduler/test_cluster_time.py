import pytest

from nodelease.scheduler.service.cluster_time import TRACKING_INTERVAL_S, ClusterClock
from nodelease.store.election import Leadership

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
    leadership = Leadership(None, payloads[-1], 500 + now_s, change_count > 0)
    now_s += 2.0
    follower.start_term(leadership)
    return follower.read_time_s() - leader.read_time_s()


CASES = {  # Test ID: (change_count, commit_latency_s, wall_clock_step_s, expected_error_s)
    "all_replicas_were_down": (0, 60.0, 0.0, 0.0),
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
