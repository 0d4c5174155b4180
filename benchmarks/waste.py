"""The work that urgent requests lose, and their start latency, on a local cluster of real processes.

A run that fails the gate prints no other figure. waste_simulation.py covers more cases, on virtual time.
"""

import argparse
import time
from dataclasses import dataclass, replace
from statistics import fmean

from busy_cluster import (
    COMMAND_DURATION_S,
    DEADLINE_S,
    create_cluster_parser,
    run_benchmark,
    start_busy_cluster,
    wait_for_regrowth,
)
from figures import publish_samples

from nodelease.protocol.durations import parse_duration
from nodelease.verify.metrics import measure_start_latency, measure_waste
from nodelease.verify.waste import format_waste


@dataclass(frozen=True)
class Scenario:
    """Every time is in mean task durations."""

    target: str
    sigma: float = 0.0  # Of log-normal durations.
    warm_up: float = 1.1
    # Regrowth aligns the phases of equal tasks, so only one request is in steady state.
    request_count: int = 1
    pause: float = 0.0  # From full regrowth to the next request.
    grace: float = 0.0
    start_after: float = 0.0
    tasks_per_slot: int = 2  # Running and queued.


LOG_NORMAL = Scenario("<= 0.4 at 7 slots", sigma=1.0, warm_up=6.0, request_count=3, pause=2.0)
START_AFTER = replace(LOG_NORMAL, target="none", request_count=1, start_after=5.0)
SCENARIOS = {
    "equal": Scenario("within 10% of the best choice"),
    "back-to-back": Scenario("none", request_count=25),
    "log-normal": LOG_NORMAL,
    "grace": replace(LOG_NORMAL, request_count=2, grace=1.0),
    "start-after": START_AFTER,
    "start-after-backlog": replace(START_AFTER, tasks_per_slot=5),
}


def measure_scenario(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every request was granted."""
    scenario, node_count = SCENARIOS[options.scenario], options.request_nodes
    task_duration_s = parse_duration("--task-duration", options.task_duration)
    terms = {
        "grace_s": scenario.grace * task_duration_s,
        "start_after_s": scenario.start_after * task_duration_s,
    }
    terms["deadline_s"] = sum(terms.values()) + DEADLINE_S
    estimates = []
    with start_busy_cluster(options, task_duration_s, scenario.sigma) as (_, workload):
        workload.tasks_per_slot = scenario.tasks_per_slot
        for index in range(scenario.request_count):
            time.sleep((scenario.pause if index else scenario.warm_up) * task_duration_s)
            estimates.append(workload.client.estimate_urgent(nodes=node_count, walltime_s=60, **terms))
            call = workload.request_urgent(node_count, duration_s=COMMAND_DURATION_S, **terms)
            wait_for_regrowth(workload, [call])

    evidence, calls = workload.evidence, workload.history.urgent_calls
    wastes = measure_waste(evidence, calls, options.slots)
    print(f"waste, {options.scenario}: {format_waste(wastes)}; target: {scenario.target}")
    print(
        f"dry run: {fmean(estimate.estimated_waste_slot_s for estimate in estimates):.0f} slot-s a request, "
        f"last SIGKILL after at most {max(estimate.start_delay_s for estimate in estimates):.2f} s"
    )
    latencies_s = [measure_start_latency(evidence, call) for call in calls]
    publish_samples({f"start latency, {options.scenario}": latencies_s}, options.samples)
    return all(call.status == "granted" for call in calls)


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--task-duration", default="30", help="the mean")
    run_benchmark(measure_scenario, parser)
