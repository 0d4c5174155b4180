"""The faults of a run. Every machine computes the same ones from the seed, and injects its own."""

import itertools
import random
from dataclasses import dataclass

from tests.fault_harness.promises.injection import draw_duration

CLOCK_STEP_S = 50_000.0
PARTITIONS = ("isolate", "drop_inbound", "drop_outbound")
HEAD_FAULTS = [
    *itertools.product(("scheduler_leader", "store_leader"), ("kill", "stop", *PARTITIONS)),
    *itertools.product(("scheduler_leader",), ("cut_from_nodes", "cut_from_heads", "cut_from_client")),
    *itertools.product(("service_host",), ("kill", "stop", "cut_from_nodes")),
    *itertools.product(("all_scheduler", "all_store"), ("kill", "stop")),
]
# A machine that is cut from the client's has a hung shared file system.
COMPUTE_FAULTS = [("nodes", kind) for kind in ("kill", "stop", *PARTITIONS, *["cut_from_client"] * 2)]


@dataclass
class PlannedFault:
    target: str
    kind: str
    hosts: list[str]  # Of a leader's fault: every head, of which only the leader injects it.
    start_time: float
    end_time: float
    clock_error_s: float = 0.0


def plan_faults(site, first_time):
    """Return three concurrent sequences: of the heads, of the compute machines, and of wall clocks."""
    generator, faults = random.Random(site.seed), []
    last_time = first_time + site.fault_duration_s
    for choices, hosts in ((HEAD_FAULTS, site.head_hosts), (COMPUTE_FAULTS, site.compute_hosts)):
        start_time, pending = first_time, []
        while (end_time := start_time + draw_duration(generator)) < last_time:
            pending = pending or generator.sample(choices, len(choices))
            target, kind = pending.pop()
            is_single = target in ("service_host", "nodes")
            targets = [generator.choice(hosts)] if is_single else hosts
            faults.append(PlannedFault(target, kind, targets, start_time, end_time))
            start_time = end_time + generator.uniform(3, 9)
    start_time = first_time
    while (end_time := start_time + generator.uniform(5, 30)) < last_time:
        host = generator.choice(generator.choice((site.head_hosts, site.head_hosts, site.compute_hosts)))
        # The checks remove a head's error from the times that it states, which needs a large one.
        size_s = CLOCK_STEP_S if host in site.head_hosts else generator.choice((CLOCK_STEP_S, 8.0))
        faults.append(
            PlannedFault("clock", "step", [host], start_time, end_time, generator.choice((size_s, -size_s)))
        )
        start_time = end_time + generator.uniform(1, 5)
    return faults
