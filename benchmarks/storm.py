"""The reclaim storm: sequential urgent requests on a local cluster that pilots keep fully busy.

Every node is a real agent process. Latencies come from the probes' own records. A request that is not granted
has an infinite latency. A run that fails the gate prints no other figure.
"""

import argparse
import contextlib
import itertools
import sys
import time
from collections import Counter

from busy_cluster import (
    COMMAND_DURATION_S,
    DEADLINE_S,
    create_cluster_parser,
    run_benchmark,
    start_busy_cluster,
    wait_for_regrowth,
)
from command_line import parse_count
from figures import MIN_P99_SAMPLE_COUNT, Samples, publish_samples, read_samples
from node_cpu_time import format_cycle_cpu_time, read_node_cpu_times
from storm_breakdown import list_taken_nodes, print_breakdown
from storm_observer import StormObserver

from nodelease.protocol.durations import parse_duration
from nodelease.verify.evidence import VARIANT_WEIGHTS, Evidence
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import (
    count_needless_reclaims,
    measure_regrowth,
    measure_start_latency,
    measure_waste,
)
from nodelease.verify.waste import format_waste

STEP_NAMES = (
    "step 1, request and plan",
    "step 2, intent, revoke, kill and proof",
    "step 3, commit and first start",
    "step 4, remaining starts",
)


def measure_steps(evidence: Evidence, call: UrgentCall, timeline: dict[str, float]) -> list[float]:
    """Return the duration of each of `STEP_NAMES`. Only the first two limits come from the scheduler."""
    starts_s = [rank.started_at_s - call.sent_at_s for rank in evidence.executions_by_owner[call.owner]]
    limits_s = (0.0, timeline["planned"], timeline["committed"], min(starts_s), max(starts_s))
    return [end_s - start_s for start_s, end_s in itertools.pairwise(limits_s)]


def measure_storm(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every request was granted."""
    task_duration_s = parse_duration("--task-duration", options.task_duration)
    grace_s = None if options.grace == "default" else parse_duration("--grace", options.grace)
    pause_s = parse_duration("--pause", options.pause)
    warm_up_s = max(options.warm_up, 0.0) * task_duration_s
    weights = {"plain": 1.0} if options.plain else VARIANT_WEIGHTS
    with start_busy_cluster(
        options, task_duration_s, options.sigma, is_static=options.static, variant_weights=weights
    ) as (cluster, workload):
        print(f"the cluster is busy; warming up for {warm_up_s:g} s", file=sys.stderr)
        time.sleep(warm_up_s)
        evidence, calls = workload.evidence, workload.history.urgent_calls
        observer = (
            StormObserver(cluster, evidence.directory, options.request_nodes) if options.breakdown else None
        )
        cycle_times_s: Counter[str] = Counter()
        node_times_s = read_node_cpu_times(cluster) if options.node_cpu_time else {}
        for index in range(options.count):
            with observer.observe_request() if observer else contextlib.nullcontext():
                call = workload.request_urgent(
                    options.request_nodes,
                    deadline_s=DEADLINE_S,
                    grace_s=grace_s,
                    duration_s=COMMAND_DURATION_S,
                )
                wait_for_regrowth(workload, [call])
            if index % 50 == 0 or call.status != "granted":
                latency_s = measure_start_latency(evidence, call)
                print(f"request {index + 1}: {call.status}, {latency_s:.2f} s", file=sys.stderr)
            time.sleep(pause_s)
            if options.node_cpu_time:
                previous_times_s, node_times_s = node_times_s, read_node_cpu_times(cluster)
                for node in call.nodes:
                    cycle_times_s.update(node_times_s[node])
                    cycle_times_s.subtract(previous_times_s[node])
        granted_calls = [call for call in calls if call.status == "granted"]
        timelines = [workload.client.get_urgent(call.id).timeline for call in granted_calls]

    wastes = measure_waste(evidence, calls, options.slots)
    print(f"granted: {len(granted_calls)} of {len(calls)} requests for {options.request_nodes} nodes")
    print(f"nodes emptied for nobody: {count_needless_reclaims(evidence, workload.history)}")
    print(f"waste, first request: {format_waste(wastes[:1])}")
    print(f"waste, mean of all requests: {format_waste(wastes)}")
    if cycle_times_s:
        print(format_cycle_cpu_time(cycle_times_s, sum(len(call.nodes) for call in calls)))
    samples: Samples = {}
    for call, timeline in zip(granted_calls, timelines, strict=True):
        for name, duration_s in zip(STEP_NAMES, measure_steps(evidence, call, timeline), strict=True):
            samples.setdefault(name, []).append(duration_s)
    samples["regrowth"] = [measure_regrowth(evidence, call) for call in calls]
    samples["start latency"] = [measure_start_latency(evidence, call) for call in calls]
    publish_samples(samples, options.samples)
    if observer and len(granted_calls) == len(calls):
        requests = [
            list_taken_nodes(evidence, *row)
            for row in zip(calls, timelines, observer.observations, strict=True)
        ]
        floors_s = read_samples(options.samples).get("floor") if options.samples else None
        print_breakdown(requests, observer.observations, floors_s)
    return len(granted_calls) == len(calls)


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.add_argument("--count", type=parse_count, default=MIN_P99_SAMPLE_COUNT, help="requests")
    parser.add_argument("--grace", default="0", help="the time before victims get SIGKILL, or 'default'")
    parser.add_argument("--static", action="store_true", help="probes are a small static C program, not Perl")
    parser.add_argument("--plain", action="store_true", help="no task handles SIGTERM or leaves a daemon")
    parser.add_argument("--task-duration", default="30", help="the mean")
    parser.add_argument("--warm-up", type=float, default=1.0, help="in task durations; waste needs 1")
    parser.add_argument("--sigma", type=float, default=0.0, help="of log-normal task durations")
    parser.add_argument(
        "--pause",
        default="0",
        help="the time between full regrowth and the next request; at --task-duration or more, every "
        "request meets tasks of steady-state ages",
    )
    parser.add_argument(
        "--node-cpu-time",
        action="store_true",
        help="also print the CPU time of a taken node from one request to the next; use it with --pause 0.7, "
        "which includes the work that a node defers",
    )
    parser.add_argument(
        "--breakdown", action="store_true", help="end with where the time goes, beside the floor in --samples"
    )
    run_benchmark(measure_storm, parser)
