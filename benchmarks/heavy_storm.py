"""The heavy storm: urgent requests for nodes whose tasks burn their cores, fill the memory and keep printing.

By default all nodes share this machine, so give it a core for each slot. output_directory is a FUSE mount
with a delay for each operation, which needs root. With --config it uses an idle cluster on separate machines,
whose nodes node_host.py runs. With --group-label, the requests take the nodes of each value of that label in
turn, so that one group's tasks age while the others are measured. A run that fails the gate prints no figure.
"""

import argparse
import contextlib
import functools
import gc
import itertools
import math
import os
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from busy_cluster import COMMAND_DURATION_S, DEADLINE_S
from command_line import create_parser, parse_count, run_main
from evidence_stream import check_remote_attempts, run_collector, wait_for_last_records
from figures import Samples, publish_samples
from heavy_workload import LARGE_NODE_FRACTION, HeavyWorkload
from node_host import ProcessGroup
from scale import THREAD_SWITCH_INTERVAL_S, add_remote_options, check_remote_options

from nodelease.local.state_directory import StateDirectory
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.checker import check_gate
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import count_needless_reclaims, measure_start_latency
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until

sys.path.append(str(Path(__file__).resolve().parents[1]))
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

MAX_MEMORY_FRACTION = 0.8  # Of the machine's, for the memory of all nodes.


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


def start_local_cluster(options: argparse.Namespace, stack: contextlib.ExitStack) -> tuple[Path, Path, Any]:
    """Return the client's configuration, the evidence directory, and the slow file system or None."""
    machine_memory_mb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    if options.nodes * options.node_memory_mb > MAX_MEMORY_FRACTION * machine_memory_mb:
        raise NodeleaseError(
            f"--nodes times --node-memory-mb exceeds {MAX_MEMORY_FRACTION} of {machine_memory_mb=}"
        )
    file_system = None
    if options.operation_ms:
        if not IS_AVAILABLE:
            raise NodeleaseError(f"{SKIP_REASON}; --operation-ms 0 selects the local disk")
        mount_point = stack.enter_context(tempfile.TemporaryDirectory(prefix="nodelease-"))
        file_system = stack.enter_context(
            mount_slow_file_system(mount_point, delay_s=options.operation_ms / 1000)
        )
    cluster, evidence_directory = stack.enter_context(start_temporary_cluster(options.nodes, options.slots))
    if file_system is not None:
        file_system.replace_directory(StateDirectory(cluster.client_config_path.parent).output_directory)
    return cluster.client_config_path, evidence_directory, file_system


def measure_storm(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every request was granted."""
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    gc.disable()  # The history only grows, and a collection would count as a request's latency.
    with contextlib.ExitStack() as stack:
        config_path, directory, file_system = options.config, options.evidence_directory, None
        if config_path is None:
            config_path, directory, file_system = start_local_cluster(options, stack)
        workload = stack.enter_context(HeavyWorkload(config_path, directory, options.node_memory_mb))
        evidence = workload.evidence
        if options.collector:
            collector = functools.partial(run_collector, options.collector, directory)
            stack.callback(ProcessGroup({"collector": collector}, "spawn").close)
        large_fraction = options.large_fraction if options.node_memory_mb else 0.0
        workload.fill_cluster(options.pilots, large_fraction=large_fraction)
        with contextlib.ExitStack() as fault:
            if options.hung:
                file_system.pause_server()
                fault.callback(file_system.resume_server)
            calls = send_requests(workload, options)
        timelines = [workload.client.get_urgent(call.id).timeline for call in calls]
        verdict = workload.finish(timeout_s=600)
        if options.collector:
            wait_for_last_records(directory)
            verdict = check_gate(evidence, workload.history)
            verdict.violations.extend(check_remote_attempts(evidence))

    if not verdict.is_passed:
        raise NodeleaseError(f"gate: {verdict.format_summary()}")
    print(f"{len(evidence.executions_by_node)} nodes, {workload.slots} slots")
    print(f"gate: {verdict.format_summary()}")
    granted_count = sum(call.status == "granted" for call in calls)
    print(f"granted: {granted_count} of {len(calls)} requests for {calls[0].node_count} nodes")
    print(f"nodes emptied for nobody: {count_needless_reclaims(evidence, workload.history)}")
    samples: Samples = {
        f"until {step}": [timeline.get(step, math.inf) for timeline in timelines]
        for step in ("planned", "committed")
    }
    name = "heavy storm" if options.node_memory_mb else "start latency"
    samples[name] = [measure_start_latency(evidence, call) for call in calls]
    publish_samples(samples, options.samples)
    return granted_count == len(calls)


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--node-memory-mb", type=int, default=8192, help="tasks touch 3/4; 0: they sleep")
    parser.add_argument(
        "--large-fraction", type=float, default=LARGE_NODE_FRACTION, help="of nodes with one large task"
    )
    parser.add_argument("--pilots", type=parse_count, default=2, help="pilots of small tasks, of uneven size")
    parser.add_argument("--group-label", metavar="KEY", help="each request has one value of this label")
    parser.add_argument("--request-nodes", type=parse_count, help="unset: all nodes of the group")
    parser.add_argument("--task-age", default="15", help="since the group's last task touched its memory")
    parser.add_argument("--pause", type=float, default=0.0, help="seconds between two requests")
    parser.add_argument("--grace", default="default", help="the most time before victims get SIGKILL")
    parser.add_argument("--count", type=parse_count, default=10, help="requests")
    parser.add_argument("--duration", help="send no request after this time")
    parser.add_argument("--samples", type=Path, help="a file to which the samples are appended")
    local = parser.add_argument_group("on this machine")
    local.add_argument("--nodes", type=parse_count, default=5, help="agent processes")
    local.add_argument("--slots", type=parse_count, default=5, help="tasks on each node")
    local.add_argument(
        "--operation-ms", type=float, default=20.0, help="the file system's delay; 0: local disk"
    )
    local.add_argument("--hung", action="store_true", help="stop the file system during the requests")
    add_remote_options(parser)
    options = parser.parse_args()
    check_remote_options(parser, options)
    if options.node_memory_mb < 0:
        parser.error(f"--node-memory-mb={options.node_memory_mb} is negative")
    if options.hung and (options.config or not options.operation_ms):
        parser.error("--hung needs an --operation-ms above 0, and no --config")
    return options


if __name__ == "__main__":
    run_main(lambda: measure_storm(parse_options()))
