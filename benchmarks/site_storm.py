"""The heavy or the light storm on a deployed cluster, with one agent on each machine.

Start it on an idle cluster. Each compute machine forwards its probes' records with node_host.py. With
--group-label, the requests take the nodes of each value of that label in turn, so that one group's tasks age
while the others are measured. A run that fails the gate prints no other figure.
"""

import argparse
import contextlib
import gc
import itertools
import math
import multiprocessing
import sys
import time
from pathlib import Path

from command_line import create_parser, parse_count, run_main
from evidence_stream import check_remote_attempts, run_collector, wait_for_last_records
from figures import MIN_P99_SAMPLE_COUNT, Samples, publish_samples
from heavy_workload import LARGE_NODE_FRACTION, HeavyWorkload

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.checker import check_gate
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import count_needless_reclaims, measure_start_latency
from nodelease.verify.waiting import wait_until

COMMAND_DURATION_S = 0.2
DEADLINE_S = 120.0
THREAD_SWITCH_INTERVAL_S = 0.0005  # A request must not wait for the threads that feed the pilots.


def list_groups(workload: HeavyWorkload, label: str | None) -> list[tuple[dict[str, str], list[str]]]:
    """Return the labels that select each group, and its nodes."""
    groups: dict[str, list[str]] = {}
    for node in workload.client.list_nodes():
        if label is not None and label not in node.labels:
            raise NodeleaseError(f"node {node.name} lacks the label of --group-label={label}")
        groups.setdefault(node.labels.get(label or "", ""), []).append(node.name)
    return [({label: value} if label else {}, names) for value, names in sorted(groups.items())]


def send_requests(workload: HeavyWorkload, options: argparse.Namespace) -> list[UrgentCall]:
    grace_s = None if options.grace == "default" else parse_duration("--grace", options.grace)
    task_age_s = parse_duration("--task-age", options.task_age)
    end_s = read_clock_s() + (
        parse_duration("--duration", options.duration) if options.duration else math.inf
    )
    calls = workload.history.urgent_calls
    for labels, names in itertools.cycle(list_groups(workload, options.group_label)):
        workload.wait_for_task_age(names, task_age_s)
        call = workload.request_urgent(
            options.request_nodes or len(names),
            deadline_s=DEADLINE_S,
            grace_s=grace_s,
            duration_s=COMMAND_DURATION_S,
            labels=labels,
        )
        if call.status == "granted":
            wait_until(lambda call=call: has_started(workload, call), DEADLINE_S, f"the ranks of {call.id}")
        if len(calls) == options.count or read_clock_s() > end_s:
            break
        time.sleep(options.pause)
    return calls


def has_started(workload: HeavyWorkload, call: UrgentCall) -> bool:
    workload.evidence.read_new_records()
    return len(workload.evidence.executions_by_owner.get(call.owner, [])) >= len(call.nodes)


def measure_site_storm(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every request was granted."""
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    gc.disable()  # The history only grows, and a collection would count as a request's latency.
    directory = options.evidence_directory
    with contextlib.ExitStack() as stack:
        workload = HeavyWorkload(options.config, directory, options.node_memory_mb)
        evidence = stack.enter_context(workload).evidence
        context = multiprocessing.get_context("spawn")
        collector = context.Process(target=run_collector, args=(options.collector, directory))
        collector.start()
        stack.callback(collector.terminate)
        large_fraction = options.large_fraction if options.node_memory_mb else 0.0
        workload.fill_cluster(options.pilots, large_fraction=large_fraction)
        calls = send_requests(workload, options)
        timelines = [workload.client.get_urgent(call.id).timeline for call in calls]
        workload.finish(timeout_s=600)
        wait_for_last_records(directory)
        verdict = check_gate(evidence, workload.history)
        verdict.violations.extend(check_remote_attempts(evidence))

    if not verdict.is_passed:
        raise NodeleaseError(f"gate: {verdict.format_summary()}")
    print(f"{len(evidence.executions_by_node)} machines, {workload.slots} slots")
    print(f"gate: {verdict.format_summary()}")
    granted_count = sum(call.status == "granted" for call in calls)
    print(f"granted: {granted_count} of {len(calls)} requests for {calls[0].node_count} nodes")
    print(f"nodes emptied for nobody: {count_needless_reclaims(evidence, workload.history)}")
    samples: Samples = {
        f"until {step}": [timeline.get(step, math.inf) for timeline in timelines]
        for step in ("planned", "committed")
    }
    samples["start latency"] = [measure_start_latency(evidence, call) for call in calls]
    publish_samples(samples, options.samples)
    return granted_count == len(calls)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--config", type=Path, required=True, help="client.toml, with the admin token")
    parser.add_argument("--collector", required=True, metavar="HOST:PORT", help="receives the evidence")
    parser.add_argument(
        "--evidence-directory", type=Path, required=True, help="new; the same on all machines"
    )
    parser.add_argument(
        "--node-memory-mb", type=parse_count, default=0, help="tasks touch 3/4; unset: they sleep"
    )
    parser.add_argument(
        "--large-fraction", type=float, default=LARGE_NODE_FRACTION, help="of nodes with one large task"
    )
    parser.add_argument("--pilots", type=parse_count, default=3, help="pilots of small tasks, of uneven size")
    parser.add_argument("--group-label", metavar="KEY", help="each request has one value of this label")
    parser.add_argument("--request-nodes", type=parse_count, help="unset: all nodes of the group")
    parser.add_argument("--task-age", default="0", help="since the group's last task touched its memory")
    parser.add_argument("--pause", type=float, default=0.0, help="seconds between two requests")
    parser.add_argument("--grace", default="default", help="the most time before victims get SIGKILL")
    parser.add_argument("--count", type=parse_count, default=MIN_P99_SAMPLE_COUNT, help="requests")
    parser.add_argument("--duration", help="send no request after this time")
    parser.add_argument("--samples", type=Path, help="a file to which the samples are appended")
    run_main(lambda: measure_site_storm(parser.parse_args()))
