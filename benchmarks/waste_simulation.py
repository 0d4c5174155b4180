"""The work that urgent requests lose, simulated task by task with the production state machines.

It prints one line for each scenario, or with --plot draws the waste against the grace. Tasks take 120 s on
average. The scenarios' node counts scale with --nodes. storm.py measures real processes.
"""

import argparse
import math
import os
import sys
from collections.abc import Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from statistics import fmean
from typing import TypeVar

from command_line import create_parser, parse_count

from nodelease.verify.waste import compute_mean_waste, format_waste

sys.path.append(str(Path(__file__).parent.parent))

from tests.simulation.waste.runner import Result, simulate_scenario
from tests.simulation.waste.scenario import Scenario

KeyT = TypeVar("KeyT")

EQUAL = Scenario(warm_up_s=150)
EQUAL_SEED_FACTOR = 8  # Regrowth aligns the phases of equal tasks, so each run has only one request.
LOG_NORMAL = Scenario(duration_sigma=1, warm_up_s=1500, request_count=8, pause_s=300)
INEXACT = replace(LOG_NORMAL, estimate_sigma=0.3)
UNKNOWN = replace(LOG_NORMAL, estimate_sigma=None)
SCENARIOS = {
    "equal, 2 slots": replace(EQUAL, slots=2),
    "equal, 7 slots": EQUAL,
    "equal, 62 slots": replace(EQUAL, slots=62),
    "equal, back-to-back": replace(EQUAL, request_count=100, pause_s=1.5, walltime_s=0.2),
    "equal, start after 10 min": replace(EQUAL, start_after_s=600),
    "log-normal": LOG_NORMAL,
    "log-normal, 8 nodes": replace(LOG_NORMAL, request_node_count=8),
    "log-normal, 60 nodes": replace(LOG_NORMAL, request_node_count=60),
    "log-normal, inexact estimates": INEXACT,
    "log-normal, no estimates": UNKNOWN,
    "log-normal, pilots differ 10-fold": replace(LOG_NORMAL, duration_spread=10, warm_up_s=3000),
    "log-normal, start after 10 min": replace(LOG_NORMAL, start_after_s=600),
    "log-normal, inexact estimates, start after 10 min": replace(INEXACT, start_after_s=600),
    "log-normal, no estimates, start after 10 min": replace(UNKNOWN, start_after_s=600),
}
MAKESPAN = "makespan"  # A scenario without requests.
CURVES = {
    "equal": EQUAL,
    "log-normal, no estimates": UNKNOWN,
    "log-normal, inexact estimates": INEXACT,
    "log-normal, exact estimates": LOG_NORMAL,
}
GRACES_S = (0, 15, 30, 60, 120, 240, 480)


def scale_scenario(scenario: Scenario, node_count: int) -> Scenario:
    """`node_count` replaces the default scenario's."""
    return replace(
        scenario,
        node_count=math.ceil(scenario.node_count * node_count / EQUAL.node_count),
        request_node_count=math.ceil(scenario.request_node_count * node_count / EQUAL.node_count),
    )


def simulate_scenarios(
    scenarios: Mapping[KeyT, Scenario], options: argparse.Namespace
) -> Iterator[tuple[KeyT, list[Result]]]:
    with ProcessPoolExecutor(options.jobs) as executor:
        futures = {}
        for key, scenario in scenarios.items():
            seeds = range(options.seeds * (EQUAL_SEED_FACTOR if scenario.request_count == 1 else 1))
            scaled = scale_scenario(scenario, options.nodes)
            futures[key] = [executor.submit(simulate_scenario, replace(scaled, seed=seed)) for seed in seeds]
        for key, seed_futures in futures.items():
            yield key, [future.result() for future in seed_futures]


def print_scenarios(options: argparse.Namespace) -> None:
    names = options.scenario or [*SCENARIOS, MAKESPAN]
    scenarios = {name: SCENARIOS[name] for name in names if name != MAKESPAN}
    for name, results in simulate_scenarios(scenarios, options):
        requests = [request for result in results for request in result.requests]
        estimate_slot_s = fmean(request.estimate.estimated_waste_slot_s for request in requests)
        print(f"{name}, {len(requests)} requests: {format_waste([request.waste for request in requests])}")
        print(f"  dry run: {estimate_slot_s:.0f} slot-s", flush=True)
    if MAKESPAN in names:
        print_makespan(options)


def print_makespan(options: argparse.Namespace) -> None:
    """Sorting tasks by duration idles no slot, but it can delay the long tasks at a finite queue's end."""
    batch = Scenario(node_count=20, pilot_count=1, duration_sigma=1, tasks_per_slot=20, request_count=0)
    batch = scale_scenario(batch, options.nodes)
    batches = {
        (seed, estimate_sigma): replace(batch, warm_up_s=20_000, estimate_sigma=estimate_sigma, seed=seed)
        for seed in range(options.seeds * EQUAL_SEED_FACTOR)
        for estimate_sigma in (0.0, None)
    }
    with ProcessPoolExecutor(options.jobs) as executor:
        ends_s = [result.last_completion_s for result in executor.map(simulate_scenario, batches.values())]
    sorted_s, unsorted_s = fmean(ends_s[::2]), fmean(ends_s[1::2])
    print(f"makespan of 20 tasks a slot: {sorted_s:.0f} s, and {unsorted_s:.0f} s in the order of their ids")


def plot_curves(options: argparse.Namespace) -> None:
    from matplotlib.figure import Figure

    scenarios = {
        (name, s): replace(scenario, grace_s=s) for name, scenario in CURVES.items() for s in GRACES_S
    }
    points: dict[str, list[tuple[float, float]]] = {name: [] for name in CURVES}
    for (name, grace_s), results in simulate_scenarios(scenarios, options):
        requests = [request for result in results for request in result.requests]
        waste = compute_mean_waste([request.waste for request in requests])
        ratio, delay_s = waste.wasted_slot_s / waste.random_slot_s, fmean(r.start_delay_s for r in requests)
        points[name].append((ratio, delay_s))
        print(f"{name}, grace {grace_s} s: {ratio:.2f} after {delay_s:.0f} s", flush=True)
    figure = Figure(figsize=(11, 4.2), layout="constrained")
    waste_axes, delay_axes = figure.subplots(1, 2, sharex=True)
    labels = [str(grace_s) for grace_s in GRACES_S]
    for (name, values), color in zip(
        points.items(), ("#777777", "#d55e00", "#009e73", "#0072b2"), strict=True
    ):
        waste_axes.plot(labels, [ratio for ratio, _ in values], "o-", color=color, label=name)
        delay_axes.plot(labels, [delay_s for _, delay_s in values], "o-", color=color)
    waste_axes.set(title="Waste", ylabel="killed and idle slot-seconds / random nodes", ylim=(0, 1))
    delay_axes.set(title="Start of the urgent command", ylabel="mean seconds after the request")
    for axes in (waste_axes, delay_axes):
        axes.set_xlabel("grace, seconds (the mean task takes 120)")
        axes.grid(alpha=0.3)
    figure.legend(loc="outside lower center", ncols=len(CURVES))
    figure.savefig(options.plot, dpi=100)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=EQUAL.node_count, help="model agents")
    parser.add_argument(
        "--scenario", choices=[*SCENARIOS, MAKESPAN], action="append", help="repeatable; by default all"
    )
    parser.add_argument("--seeds", type=parse_count, default=3, help="runs of each scenario")
    parser.add_argument(
        "--jobs", type=parse_count, default=len(os.sched_getaffinity(0)), help="worker processes"
    )
    parser.add_argument("--plot", type=Path, metavar="FILE", help="where the plot is written")
    arguments = parser.parse_args()
    (plot_curves if arguments.plot else print_scenarios)(arguments)
