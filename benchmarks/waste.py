"""The work that urgent requests lose, and their start latency, on a local cluster of real processes.

Each scenario has its own cluster, and each request takes 30% of its nodes. The exit code is 0 if every gate
passes and every request is granted. waste_simulation.py covers more cases, on virtual time.
"""

import argparse
import sys
import time
from dataclasses import dataclass, replace

from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.metrics import measure_start_latency, measure_waste
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waste import format_waste
from nodelease.verify.workload import Workload

REQUEST_FRACTION = 0.3
NODES_PER_PILOT = 40
DEADLINE_MARGIN_S = 30.0


@dataclass(frozen=True)
class Scenario:
    """Every time is in mean task durations."""

    target: str
    node_count: int = 1000
    slots: int = 7
    sigma: float = 0.0  # Of log-normal durations.
    warm_up: float = 1.1
    request_count: int = 1
    pause: float = 0.0  # From full regrowth to the next request.
    grace: float = 0.0
    start_after: float = 0.0


EQUAL = Scenario("within 10% of the best choice")
LOG_NORMAL = Scenario("<= 0.4", node_count=200, sigma=1.0, warm_up=6.0, request_count=3, pause=2.0)
SCENARIOS = {
    "equal-2": replace(EQUAL, slots=2),
    "equal-7": EQUAL,
    "equal-62": replace(EQUAL, slots=62, node_count=150),  # The process limit allows no more nodes.
    "back-to-back": replace(EQUAL, target="none", request_count=25),
    "log-normal": LOG_NORMAL,
    "grace": replace(LOG_NORMAL, request_count=2, grace=1.0),
    "start-after": replace(LOG_NORMAL, target="almost none", request_count=1, start_after=5.0),
}


def run_scenario(name: str, scenario: Scenario, task_duration_s: float) -> bool:
    """Print the figures, and return whether the gate passed and every request was granted."""
    node_count = round(REQUEST_FRACTION * scenario.node_count)
    grace_s, start_after_s = scenario.grace * task_duration_s, scenario.start_after * task_duration_s
    terms = {
        "deadline_s": start_after_s + grace_s + DEADLINE_MARGIN_S,
        "grace_s": grace_s,
        "start_after_s": start_after_s,
    }
    estimates = []
    with (
        start_temporary_cluster(scenario.node_count, scenario.slots) as (cluster, evidence_directory),
        Workload(
            cluster.client_config_path,
            evidence_directory,
            task_duration_s=task_duration_s,
            duration_sigma=scenario.sigma,
            # True estimates of the cut first tasks would group equal phases, and flatter the result.
            estimate_s=None if scenario.sigma else task_duration_s,
        ) as workload,
    ):
        workload.fill_cluster(-(-scenario.node_count // NODES_PER_PILOT))
        for index in range(scenario.request_count):
            time.sleep((scenario.pause if index else scenario.warm_up) * task_duration_s)
            estimates.append(workload.client.estimate_urgent(nodes=node_count, walltime_s=60, **terms))
            call = workload.request_urgent(node_count, duration_s=0.2, **terms)
            workload.client.wait_for_urgent(call.id, timeout_s=DEADLINE_MARGIN_S)
            workload.wait_until_busy()
        verdict = workload.finish()

    evidence, calls = workload.evidence, workload.history.urgent_calls
    print(
        f"{name}: {len(calls)} requests for {node_count} of {scenario.node_count} nodes, "
        f"{scenario.slots} slots, {task_duration_s:g} s tasks, real processes\n"
        f"  gate: {verdict.format_summary()}"
    )
    if not verdict.is_passed:
        return False
    wastes = measure_waste(evidence, calls, scenario.slots)
    estimated_slot_s = sum(estimate.estimated_waste_slot_s for estimate in estimates) / len(calls)
    estimated_delay_s = max(estimate.start_delay_s for estimate in estimates)
    latency_s = max(measure_start_latency(evidence, call) for call in calls)
    print(f"  waste: {format_waste(wastes)}; target: {scenario.target}")
    print(
        f"  dry run: {estimated_slot_s:.0f} slot-s a request, start after {estimated_delay_s:.2f} s at most"
    )
    print(f"  start latency: max {latency_s:.2f} s", flush=True)
    return all(call.status == "granted" for call in calls)


def run_scenarios() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=f"default: {', '.join(SCENARIOS)}")
    parser.add_argument("--task-duration", type=float, default=30.0, help="mean seconds (default: 30)")
    parser.add_argument("--nodes", type=int, help="agent processes, in place of each scenario's own count")
    options = parser.parse_args()
    if unknown_names := set(options.names) - set(SCENARIOS):
        parser.error(f"SCENARIO={sorted(unknown_names)} is not among {list(SCENARIOS)}")
    if options.task_duration <= 0 or (options.nodes is not None and options.nodes < 2):
        parser.error("--task-duration must be positive, and --nodes at least 2")
    are_passed = True
    for name in options.names or SCENARIOS:
        scenario = replace(SCENARIOS[name], node_count=options.nodes or SCENARIOS[name].node_count)
        are_passed &= run_scenario(name, scenario, options.task_duration)
    return are_passed


if __name__ == "__main__":
    try:
        sys.exit(0 if run_scenarios() else 1)
    except NodeleaseError as error:
        sys.exit(f"waste: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
