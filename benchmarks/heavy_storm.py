"""The heavy storm: urgent requests for nodes whose tasks burn their cores, fill the memory and keep printing.

output_directory is a FUSE mount with a delay for each operation, which needs root. All nodes share this
machine, so give it a core for each slot. A run that fails the gate prints no other figure.
"""

import argparse
import contextlib
import os
import sys
import tempfile
from pathlib import Path

from busy_cluster import (
    COMMAND_DURATION_S,
    DEADLINE_S,
    create_cluster_parser,
    print_verdict,
    run_benchmark,
    wait_for_regrowth,
)
from command_line import parse_count
from figures import publish_samples
from heavy_workload import LARGE_NODE_FRACTION, HeavyWorkload

from nodelease.local.state_directory import StateDirectory
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.metrics import count_needless_reclaims, measure_start_latency
from nodelease.verify.temporary_cluster import start_temporary_cluster

sys.path.append(str(Path(__file__).resolve().parents[1]))
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

MAX_MEMORY_FRACTION = 0.8  # Of the machine's, for the memory of all nodes.


def measure_heavy_storm(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every request was granted."""
    task_age_s = parse_duration("--task-age", options.task_age)
    grace_s = None if options.grace == "default" else parse_duration("--grace", options.grace)
    machine_memory_mb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    if options.nodes * options.node_memory_mb > MAX_MEMORY_FRACTION * machine_memory_mb:
        raise NodeleaseError(
            f"--nodes times --node-memory-mb exceeds {MAX_MEMORY_FRACTION} of {machine_memory_mb=}"
        )
    if options.hung and not options.operation_ms:
        raise NodeleaseError("--hung needs an --operation-ms above 0")
    if options.operation_ms and not IS_AVAILABLE:
        raise NodeleaseError(f"{SKIP_REASON}; --operation-ms 0 selects the local disk")
    with contextlib.ExitStack() as stack:
        file_system = None
        if options.operation_ms:
            mount_point = stack.enter_context(tempfile.TemporaryDirectory(prefix="nodelease-"))
            file_system = stack.enter_context(
                mount_slow_file_system(mount_point, delay_s=options.operation_ms / 1000)
            )
        cluster, evidence_directory = stack.enter_context(
            start_temporary_cluster(options.nodes, options.slots)
        )
        config_path = cluster.client_config_path
        if file_system is not None:
            file_system.replace_directory(StateDirectory(config_path.parent).output_directory)
        workload = HeavyWorkload(config_path, evidence_directory, options.node_memory_mb)
        stack.enter_context(workload).fill_cluster(options.pilots, large_fraction=options.large_fraction)
        if file_system is not None and options.hung:
            file_system.pause_server()
            stack.callback(file_system.resume_server)
        for _ in range(options.count):
            workload.wait_for_task_age(list(workload.evidence.executions_by_node), task_age_s)
            call = workload.request_urgent(
                options.request_nodes, deadline_s=DEADLINE_S, grace_s=grace_s, duration_s=COMMAND_DURATION_S
            )
            wait_for_regrowth(workload, [call])
        if file_system is not None:
            file_system.resume_server()
        verdict = workload.finish(timeout_s=600)

    print_verdict(options, verdict)
    evidence, calls = workload.evidence, workload.history.urgent_calls
    granted_count = sum(call.status == "granted" for call in calls)
    print(f"granted: {granted_count} of {len(calls)} requests for {options.request_nodes} nodes")
    print(f"nodes emptied for nobody: {count_needless_reclaims(evidence, workload.history)}")
    publish_samples(
        {"heavy storm": [measure_start_latency(evidence, call) for call in calls]}, options.samples
    )
    return granted_count == len(calls)


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.set_defaults(nodes=5, slots=5, pilots=2, request_nodes=5)
    parser.add_argument("--node-memory-mb", type=parse_count, default=8192, help="tasks touch 3/4 of it")
    parser.add_argument(
        "--operation-ms", type=float, default=20.0, help="the file system's delay; 0: local disk"
    )
    parser.add_argument("--hung", action="store_true", help="stop the file system during the requests")
    parser.add_argument("--task-age", default="15", help="since the last task touched its memory")
    parser.add_argument(
        "--large-fraction", type=float, default=LARGE_NODE_FRACTION, help="of nodes with one large task"
    )
    parser.add_argument("--count", type=parse_count, default=10, help="requests")
    parser.add_argument("--grace", default="default", help="the most time before victims get SIGKILL")
    run_benchmark(measure_heavy_storm, parser)
