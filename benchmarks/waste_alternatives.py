"""The policies that were compared with the present ones, each as a patch over the simulated cluster.

journal/waste.md has the results. Usage: waste_alternatives.py GROUP [JOBS]
"""

import math
import sys
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from statistics import fmean

import msgspec
from waste_simulation import EQUAL, LOG_NORMAL, UNKNOWN

from nodelease.allocation import negotiator
from nodelease.pilot import duration_affinity, durations
from nodelease.pilot.duration_affinity import DurationAffinity
from nodelease.pilot.placement import Placement
from nodelease.pilot.workload import TaskWorkload
from nodelease.scheduler import victims
from nodelease.simulation.waste import pilots, runner
from nodelease.verify.waste import format_waste

PENALTIES = {  # From the killed attempts' durations.
    "quadratic": lambda killed_s: sum(killed_s) * len(killed_s),
    "linear": sum,
    "none": lambda killed_s: 0.0,
}


def wrap_attribute(owner, name, wrapper):
    original = getattr(owner, name)
    setattr(owner, name, lambda *arguments: wrapper(original, *arguments))


def use_penalty(name):
    def get_cost(original, workload, node, clock_offset_s):
        session = workload._dispatcher.granted_sessions.get(node)
        attempts = session.attempts.values() if session else ()
        penalty_s = sum(PENALTIES[name](task.list_killed_durations()) for task, _ in attempts)
        return msgspec.structs.replace(original(workload, node, clock_offset_s), penalty_s=penalty_s)

    wrap_attribute(TaskWorkload, "get_cost", get_cost)


def use_fresh_costs_and_quadratic_penalty():
    use_penalty("quadratic")
    runner._TIMEOUTS = msgspec.structs.replace(runner._TIMEOUTS, pilot_renewal_interval_s=0.05)


def use_short_task_nodes():
    """A fixed 30% of the nodes take the shortest task within the lookahead, and the others the first."""

    def select_candidate(affinity, node, candidates, now_s):
        if zlib.crc32(node.encode()) / 2**32 >= 0.3 or candidates[0][0][1] == 0:
            return candidates[0]
        last_id = (
            candidates[0][0][2] + duration_affinity.LOOKAHEAD_FRACTION * affinity._queue.counts["running"]
        )
        return min((c for c in candidates if c[0][2] <= last_id), key=lambda c: c[1].estimate_exponent)

    DurationAffinity.select_candidate = select_candidate


def use_share_limit(exponent):
    """A request for the fraction f of all nodes takes at most f ** exponent of one pilot."""

    def select_at(original, groups, count, *times_s):
        share = (count / sum(len(nodes) for nodes, _ in groups)) ** exponent
        candidates = [
            node
            for nodes, _ in groups
            for node in original([(nodes, len(nodes))], math.ceil(share * len(nodes)), *times_s).nodes
        ]
        return original([(candidates, len(candidates))], count, *times_s)

    wrap_attribute(victims, "_select_at", select_at)


def use_no_refill():
    wrap_attribute(
        Placement,
        "_ends_in_time",
        lambda original, placement, session, *rest: (
            original(placement, session, *rest) and session.grant.reclaim_time_s is None
        ),
    )
    TaskWorkload._predict_refill_s = lambda _: 0.0


def use_refill_in_id_order():
    wrap_attribute(
        Placement,
        "_order_candidates",
        lambda original, placement, session, candidates, now_s: (
            candidates
            if session.grant and session.grant.reclaim_time_s
            else original(placement, session, candidates, now_s)
        ),
    )


BACK_TO_BACK = replace(
    EQUAL, task_duration_s=30, warm_up_s=60, request_count=100, pause_s=1.5, walltime_s=0.2
)
PENALTY_PATCHES = {name: partial(use_penalty, name) for name in PENALTIES}
PLACEMENT_PATCHES = {
    "id order": partial(setattr, duration_affinity, "LOOKAHEAD_FRACTION", 0),
    "fixed 30%": use_short_task_nodes,
}
GROUPS = {  # Name: (scenario, the alternatives to the present policy)
    "back-to-back": (
        BACK_TO_BACK,
        PENALTY_PATCHES | {"quadratic, fresh": use_fresh_costs_and_quadratic_penalty},
    ),
    "starvation": (
        replace(BACK_TO_BACK, request_count=50, pause_s=10, walltime_s=1, request_node_count=80),
        PENALTY_PATCHES,
    ),
    "placement": (LOG_NORMAL, PLACEMENT_PATCHES),
    "fairness": (
        replace(LOG_NORMAL, duration_spread=10, warm_up_s=3000),
        {name: partial(use_share_limit, power) for name, power in (("none", 0), ("root", 0.5), ("equal", 1))},
    ),
    "refill": (replace(LOG_NORMAL, grace_s=120), {"none": use_no_refill, "id order": use_refill_in_id_order}),
    "advance-notice": (
        replace(LOG_NORMAL, start_after_s=600, request_count=4),
        {"no refill": use_no_refill, "short backlog": partial(setattr, pilots, "BACKLOG_PER_SLOT", 0.1)},
    ),
    "unknown-durations": (
        replace(UNKNOWN, start_after_s=300),
        {
            "90th percentile": partial(setattr, durations, "OPTIMISTIC_QUANTILE", 0.9),
            "no last proposal": partial(setattr, negotiator, "LAST_PROPOSAL_LEAD_S", 1e9),
        },
    ),
}


def simulate_alternative(group, name):
    scenario, patches = GROUPS[group]
    if name in patches:
        patches[name]()
    result = runner.simulate_scenario(scenario)
    share = max(map(fmean, zip(*(request.lost_fractions for request in result.requests), strict=True)))
    waste = format_waste([request.waste for request in result.requests])
    return (
        f"{group}, {name}: {waste}; most kills of a task {result.max_kill_count}; largest share {share:.2f}"
    )


if __name__ == "__main__":
    with ProcessPoolExecutor(int(sys.argv[2]) if sys.argv[2:] else None, max_tasks_per_child=1) as executor:
        names = ["present", *GROUPS[sys.argv[1]][1]]
        print(*executor.map(partial(simulate_alternative, sys.argv[1]), names), sep="\n")
