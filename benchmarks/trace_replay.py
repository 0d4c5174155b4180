"""Refusals, batch waits and utilization on a job trace, with and without loans, for several seeds.

All figures are from simulation, with pilots of 100 to 600 nodes and requests of 300; see docs/simulation.md.
"""

import itertools
import os
from argparse import BooleanOptionalAction
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import fmean

from command_line import create_parser, parse_count, run_main

from nodelease.protocol.durations import parse_duration
from nodelease.simulation.replay.results import HOUR_S, PolicyResult
from nodelease.simulation.replay.runner import replay_scenario
from nodelease.simulation.replay.scenario import Parameters, create_scenario
from nodelease.simulation.replay.swf import Trace, read_trace

POLICIES = ("reclaim", "loans")
COLUMNS = (
    *("refused, %", "in reservation", "wait without loans, h", "with loans, h", "change, %"),
    *("utilization without loans, %", "with loans, %", "killed, node-hours"),
    *("preemptions", "preempted, node-hours"),
)


def scale_walltimes(trace: Trace, used_fraction: float) -> None:
    """Give each job the requested time of which its run time is `used_fraction`."""
    run_times_s = (min(job.run_time_s, job.walltime_s) for job in trace.jobs)
    trace.jobs = [
        job._replace(run_time_s=run_time_s, requested_time_s=run_time_s / used_fraction)
        for job, run_time_s in zip(trace.jobs, run_times_s, strict=True)
    ]


def compute_row(reclaim: PolicyResult, loans: PolicyResult) -> tuple[float, ...]:
    return (
        100 * loans.urgent_refusal_count / max(1, loans.urgent_request_count),
        loans.reserved_refusal_count,
        reclaim.mean_batch_wait_s / HOUR_S,
        loans.mean_batch_wait_s / HOUR_S,
        100 * (loans.mean_batch_wait_s / (reclaim.mean_batch_wait_s or 1) - 1),
        100 * reclaim.utilization,
        100 * loans.utilization,
        loans.killed_task_node_hours,
        loans.preemption_count,
        loans.preempted_node_hours,
    )


def print_row(name: object, row: tuple[float, ...]) -> None:
    print(f"| {name} | {' | '.join(f'{value:.2f}' for value in row)} |", flush=True)


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--seeds", type=parse_count, default=4)
    parser.add_argument("--processes", type=parse_count, default=min(8, len(os.sched_getaffinity(0))))
    parser.add_argument("--nodes", type=parse_count, default=4360)
    parser.add_argument("--duration", help="replay only the jobs submitted in this time, such as 60d")
    parser.add_argument(
        "--headroom-limits-jobs", action=BooleanOptionalAction, default=Parameters().headroom_limits_jobs
    )
    parser.add_argument(
        "--reservation", type=parse_count, default=0, help="nodes reserved for the urgent requests"
    )
    parser.add_argument(
        "--used-percent", type=parse_count, help="set each job's run time to this share of its walltime"
    )
    parser.add_argument("--headroom", type=int, help="nodes (default: 10%% of the cluster)")
    parser.add_argument("--preemptible-percent", type=int, default=0, help="this share of the jobs yields")
    options = parser.parse_args()
    trace = read_trace(options.trace)
    if options.used_percent:
        scale_walltimes(trace, options.used_percent / 100)
    seeds = range(1, options.seeds + 1)
    scenarios = [
        create_scenario(
            trace,
            Parameters(
                node_count=options.nodes,
                duration_s=options.duration and parse_duration("--duration", options.duration),
                pilot_size_range=(100, 600),
                urgent_node_count=300,
                headroom_limits_jobs=options.headroom_limits_jobs,
                reserved_node_count=options.reservation,
                headroom_node_count=options.headroom,
                preemptible_percent=options.preemptible_percent,
                seed=seed,
            ),
        )
        for seed in seeds
    ]
    print(f"| seed | {' | '.join(COLUMNS)} |\n|{' --- |' * (len(COLUMNS) + 1)}", flush=True)
    rows = []
    with ProcessPoolExecutor(options.processes) as executor:
        results = executor.map(replay_scenario, *zip(*itertools.product(scenarios, POLICIES), strict=True))
        for seed in seeds:
            rows.append(compute_row(next(results), next(results)))
            print_row(seed, rows[-1])
    print_row("mean", tuple(map(fmean, zip(*rows, strict=True))))
    return True


if __name__ == "__main__":
    run_main(main)
