import math

import pytest

from nodelease.config import Timeouts
from nodelease.scheduler.service.liveness.monitor import ReplicaHeartbeat, ReplicaMonitor, StarvationDetector
from nodelease.store.election import FailureDetector

TICK_S = 0.02
FAULT_TICK = 50
ALWAYS, NEVER = range(10**6), range(0)


def find_takeover_delay(
    *,
    leader_heard=NEVER,
    third_heard=ALWAYS,
    reads=ALWAYS,
    commits=NEVER,
    computes=False,
    cores=0.1,
    node_count=0,
):
    """Each range has the ticks after the fault in which something still happens."""
    monitor, starvation = ReplicaMonitor(0.2), StarvationDetector(0.2)
    detector, revision = (
        FailureDetector(1.0, monitor, lambda: Timeouts().compute_step_allowance_s(node_count)),
        1,
    )
    for tick in range(-FAULT_TICK, 500):
        now_s = tick * TICK_S
        if tick < 0 or tick in leader_heard:
            is_starved = starvation.record_heartbeat(now_s, cores * now_s)
            monitor.record_heartbeat("leader", ReplicaHeartbeat(computes, is_starved), now_s)
        if tick < 0 or tick in third_heard:
            monitor.record_heartbeat("third", ReplicaHeartbeat(False), now_s)
        revision += (tick < 0 or tick in commits) and tick % 5 == 4
        if tick < 0 or tick in reads:
            detector.record_read(revision, now_s, now_s, "leader")
            if detector.is_vacant:
                return now_s
    return math.inf


LATE = range(100, 10**6)
STARVED = {"leader_heard": range(4, 10**6, 5), "commits": ALWAYS}
CASES = {  # Test ID: (arguments, expected_delay_s)
    "machine_lost": ({}, 0.2),
    "store_elects_meanwhile": ({"reads": range(15, 10**6)}, 0.3),
    "no_third_replica": ({"third_heard": NEVER}, 1.0),
    "loop_blocks_on_io": ({"leader_heard": ALWAYS}, 1.0),
    "loop_computes_forever": ({"leader_heard": ALWAYS, "computes": True}, 3.0),
    "large_loop_computes_forever": ({"leader_heard": ALWAYS, "computes": True, "node_count": 10**5}, 8.0),
    "large_loop_blocks_on_io": ({"leader_heard": ALWAYS, "node_count": 10**5}, 1.0),
    "large_machine_lost": ({"node_count": 10**5}, 0.2),
    "step_of_two_seconds": ({"leader_heard": ALWAYS, "computes": True, "commits": LATE}, math.inf),
    "only_heartbeats_lost": ({"commits": ALWAYS}, math.inf),
    "long_step_without_heartbeats": ({"commits": {*range(100), *range(130, 500)}}, math.inf),
    "follower_was_cut_off": ({"third_heard": LATE, "reads": LATE, "commits": ALWAYS}, math.inf),
    "starved": (STARVED, 0.6),
    "all_starved": (STARVED | {"third_heard": STARVED["leader_heard"]}, math.inf),
    "starved_without_a_third_replica": (STARVED | {"third_heard": NEVER}, math.inf),
    "exhausted_quota": (STARVED | {"cores": 0.5}, math.inf),
    "half_of_the_time": (STARVED | {"leader_heard": range(0, 10**6, 2)}, math.inf),
    "all_paused_once": (dict.fromkeys(("leader_heard", "third_heard", "reads", "commits"), LATE), math.inf),
    "store_outage": ({"leader_heard": ALWAYS, "reads": LATE, "commits": LATE}, math.inf),
}


@pytest.mark.parametrize(("arguments", "expected_delay_s"), CASES.values(), ids=CASES)
def test_follower_takes_over_after_the_timeout_that_its_evidence_allows(arguments, expected_delay_s):
    assert find_takeover_delay(**arguments) == pytest.approx(expected_delay_s, abs=2 * TICK_S)
