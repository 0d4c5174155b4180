"""The reclaim storm: sequential urgent requests on a local cluster that pilots keep fully busy.

Every node is a real agent process. All times come from the probes' own records, at a resolution of 10 ms.
A request that is not granted has an infinite latency. A run that fails the gate prints no other figure.
"""

import argparse
import os
import sys
import time

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.metrics import (
    compute_percentile,
    measure_regrowth,
    measure_start_latency,
    measure_waste,
)
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waste import format_waste
from nodelease.verify.workload import Workload

MIN_P99_SAMPLE_COUNT = 300


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=1000, help="agent processes")
    parser.add_argument("--slots", type=int, default=7, help="tasks on each node")
    parser.add_argument("--pilots", type=int, default=25, help="pilots, of uneven size")
    parser.add_argument("--request-nodes", type=int, default=300, help="nodes of each request")
    parser.add_argument("--count", type=int, default=MIN_P99_SAMPLE_COUNT, help="requests")
    parser.add_argument("--grace", type=float, default=0.0, help="seconds before victims get SIGKILL")
    parser.add_argument("--deadline", type=float, default=120.0, help="seconds until an answer is due")
    parser.add_argument("--hold", type=float, default=0.2, help="seconds that the urgent command runs")
    parser.add_argument("--task-duration", type=float, default=30.0, help="mean seconds")
    parser.add_argument("--warm-up", type=float, default=1.0, help="in task durations; waste needs 1")
    parser.add_argument("--sigma", type=float, default=0.0, help="of log-normal task durations")
    parser.add_argument(
        "--pause",
        type=float,
        default=0.0,
        help="seconds between full regrowth and the next request; at --task-duration or more, every "
        "request meets tasks of steady-state ages",
    )
    options = parser.parse_args()
    for name, value in vars(options).items():
        if value < 0 or (value == 0 and name not in ("grace", "hold", "sigma", "pause", "warm_up")):
            parser.error(f"--{name.replace('_', '-')}={value} is too small")
    for name in ("request_nodes", "pilots"):
        if getattr(options, name) > options.nodes:
            parser.error(
                f"--{name.replace('_', '-')}={getattr(options, name)} exceeds --nodes={options.nodes}"
            )
    return options


def send_requests(workload: Workload, options: argparse.Namespace) -> None:
    for index in range(options.count):
        call = workload.request_urgent(
            options.request_nodes, deadline_s=options.deadline, grace_s=options.grace, duration_s=options.hold
        )
        if call.status == "granted":
            workload.client.wait_for_urgent(call.id, timeout_s=options.hold + options.deadline)
        workload.wait_until_busy()
        if index % 10 == 0 or call.status != "granted":
            latency_s = measure_start_latency(workload.evidence, call)
            print(f"request {index + 1}/{options.count}: {call.status}, {latency_s:.2f} s", file=sys.stderr)
        time.sleep(options.pause)


def format_distribution(values_s: list[float]) -> str:
    p50_s, p99_s = compute_percentile(values_s, 0.5), compute_percentile(values_s, 0.99)
    return f"p50 {p50_s:.2f} s, p99 {p99_s:.2f} s, max {max(values_s):.2f} s"


def format_steps(timelines: list[dict[str, float]]) -> str:
    """Return the median time of each step of `UrgentRequest.timeline`, from the client's first send."""
    times_s: dict[str, list[float]] = {}
    for timeline in timelines:
        for step, time_s in timeline.items():
            times_s.setdefault(step, []).append(time_s)
    return ", ".join(f"{step} {compute_percentile(values, 0.5):.3f} s" for step, values in times_s.items())


def run_storm(options: argparse.Namespace) -> bool:
    """Print the summary, and return whether the gate passed and every request was granted."""
    with (
        start_temporary_cluster(options.nodes, options.slots) as (cluster, evidence_directory),
        Workload(
            cluster.client_config_path,
            evidence_directory,
            task_duration_s=options.task_duration,
            duration_sigma=options.sigma,
        ) as workload,
    ):
        workload.fill_cluster(options.pilots)
        warm_up_s = options.warm_up * options.task_duration
        print(f"the cluster is busy; warming up for {warm_up_s:g} s", file=sys.stderr)
        time.sleep(warm_up_s)
        started_at_s = read_clock_s()
        send_requests(workload, options)
        elapsed_s = read_clock_s() - started_at_s
        timelines = [workload.client.get_urgent(call.id).timeline for call in workload.history.urgent_calls]
        verdict = workload.finish()

    print(
        f"storm: {options.request_nodes} of {options.nodes} nodes, {options.slots} slots, {options.pilots} "
        f"pilots, grace {options.grace:g} s, {len(os.sched_getaffinity(0))} cores, real processes"
    )
    print(f"gate: {verdict.format_summary()}")
    if not verdict.is_passed:
        return False
    evidence, calls = workload.evidence, workload.history.urgent_calls
    granted_count = sum(call.status == "granted" for call in calls)
    wastes = measure_waste(evidence, calls, options.slots)
    print(f"granted: {granted_count} of {len(calls)} requests in {elapsed_s:.0f} s")
    if len(calls) < MIN_P99_SAMPLE_COUNT:
        print(f"note: a p99 needs --count {MIN_P99_SAMPLE_COUNT}")
    print(f"waste, first request: {format_waste(wastes[:1])}")
    print(f"waste, mean of all requests: {format_waste(wastes)}")
    print(f"steps, p50: {format_steps(timelines)}")
    print(f"regrowth: {format_distribution([measure_regrowth(evidence, call) for call in calls])}")
    print(f"start latency: {format_distribution([measure_start_latency(evidence, call) for call in calls])}")
    return granted_count == len(calls)


if __name__ == "__main__":
    try:
        sys.exit(0 if run_storm(parse_options()) else 1)
    except NodeleaseError as error:
        sys.exit(f"storm: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
