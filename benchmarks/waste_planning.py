"""The leader's CPU time for choosing 300 victims among 10,000 busy nodes of 100 pilots."""

import random
import statistics
import time

from nodelease.scheduler.victims import select_victims

from nodelease.protocol.allocation import NodeCost
from nodelease.protocol.node import NodeDescription
from nodelease.scheduler.entities import Node
from nodelease.scheduler.records import NodeRecord

PILOT_COUNT = NODES_PER_PILOT = 100
VICTIM_COUNT = 300
REPEAT_COUNT = 21


def create_node(name: str, slots: int, generator: random.Random) -> Node:
    """Its tasks have log-normal durations with a mean of 120 s. The present time is 0."""
    expected_ends = []
    for _ in range(slots):
        duration_s = 120 * generator.lognormvariate(0.5, 1.0)  # Running tasks are biased toward long ones.
        age_s = generator.uniform(0, duration_s)
        expected_ends.append((-age_s, duration_s - age_s, 1))
    cost = NodeCost(name, slots, sum(start_s for start_s, _, _ in expected_ends), 0.0, expected_ends, 20.0)
    return Node(name, NodeRecord(name, NodeDescription("", slots)), cost=cost, notice_s=2.0)


def measure_planning(slots: int) -> None:
    generator = random.Random(slots)
    groups = [
        (
            [create_node(f"{pilot}-{index}", slots, generator) for index in range(NODES_PER_PILOT)],
            NODES_PER_PILOT,
        )
        for pilot in range(PILOT_COUNT)
    ]
    for grace_s in (0.0, 120.0):
        times_ms = []
        for _ in range(REPEAT_COUNT):
            started_at_s = time.process_time()
            selection = select_victims(groups, VICTIM_COUNT, 0.0, 0.0, grace_s)
            times_ms.append(1000 * (time.process_time() - started_at_s))
        print(
            f"{slots} slots, grace {grace_s:g} s: p50 {statistics.median(times_ms):.1f} ms, "
            f"max {max(times_ms):.1f} ms, kill after {selection.kill_time_s:g} s"
        )


if __name__ == "__main__":
    for slot_count in (7, 62):
        measure_planning(slot_count)
