"""The heavy storm on stock Slurm, with the victims, defaults and file system of heavy_storm.py. Needs root.

Slurm has the tuning of slurm_preemption.py, so its victims get no grace. The set-up favours it further: each
node has a job of its own, every task ends at its first SIGTERM, and the urgent command's output is discarded.
"""

import argparse
import contextlib
import math
import sys
import tempfile
from pathlib import Path

from busy_cluster import COMMAND_DURATION_S
from command_line import create_parser, parse_count, run_main
from figures import publish_samples
from heavy_workload import LARGE_NODE_FRACTION, TASK_DURATION_S, compute_task_memory_mb
from slurm_preemption import CONFIG_LINES, TIMEOUT_S, wait_for_idle_nodes

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.evidence import Evidence, find_memory_directory
from nodelease.verify.waiting import wait_until

sys.path.append(str(Path(__file__).parent.parent))

from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system
from tests.slurm.private_slurm import (
    enter_namespaces,
    replace_config_lines,
    run_slurm_command,
    start_private_slurm,
)

# Runs its arguments as a probe. A job's id serves as the epoch.
PROBE_PREFIX = (
    *("sh", "-c"),
    "NODELEASE_NODE=$SLURMD_NODENAME NODELEASE_EPOCH=$SLURM_JOB_ID "
    'NODELEASE_TASK_ID=$SLURM_JOB_ID$SLURM_PROCID exec "$@"',
    "sh",
)


def fill_cluster(
    evidence: Evidence, task_counts: dict[str, int], node_memory_mb: int, output_directory: str
) -> None:
    """Start a job with `task_counts[node]` tasks on each idle node, and wait until they have their memory."""
    start_index, expected_count = len(evidence.executions), 0
    for node in wait_for_idle_nodes():
        memory_mb = compute_task_memory_mb(node_memory_mb, 1, task_counts[node])
        probe = evidence.create_command(f"pilot:{node}", TASK_DURATION_S, memory_mb=max(memory_mb, 1))
        options = [f"--nodelist={node}", f"--ntasks={task_counts[node]}", f"--output={output_directory}/%j"]
        run_slurm_command(
            *("sbatch", "--exclusive", *options, "/dev/stdin", *PROBE_PREFIX, *probe),
            script='#!/bin/sh\nexec srun "$@"\n',
        )
        expected_count += task_counts[node]

    def is_loaded() -> bool:
        evidence.read_new_records()
        return sum(each.is_loaded for each in evidence.executions[start_index:]) == expected_count

    wait_until(is_loaded, TIMEOUT_S, f"{expected_count} loaded tasks")


def measure_request(evidence: Evidence, owner: str, node_count: int) -> float:
    """Return the time until the command runs on the last node."""
    options = ["--partition=urgent", "--exclusive", f"--nodes={node_count}", "--ntasks-per-node=1"]
    probe, sent_at_s = evidence.create_command(owner, COMMAND_DURATION_S), read_clock_s()
    run_slurm_command("srun", "--quiet", *options, *PROBE_PREFIX, *probe)
    evidence.read_new_records()
    ranks = evidence.executions_by_owner[owner]
    if len({rank.node for rank in ranks}) != node_count:
        raise NodeleaseError(f"{owner} ran on {[rank.node for rank in ranks]}, with {node_count=}")
    return max(rank.started_at_s for rank in ranks) - sent_at_s


def measure_heavy_storm(options: argparse.Namespace) -> bool:
    if options.operation_ms and not IS_AVAILABLE:
        raise NodeleaseError(f"{SKIP_REASON}; --operation-ms 0 selects the local disk")
    enter_namespaces()
    with contextlib.ExitStack() as stack:
        output_directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="nodelease-"))
        if options.operation_ms:
            stack.enter_context(mount_slow_file_system(output_directory, delay_s=options.operation_ms / 1000))
        evidence_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=find_memory_directory()))
        config_lines = replace_config_lines(CONFIG_LINES, options.set)
        slurm = stack.enter_context(start_private_slurm(options.nodes, options.slots, config_lines))
        evidence = Evidence(Path(evidence_directory), slurm.node_names)
        stack.callback(evidence.close)
        # Slurm prefers victims on the first nodes, so the large tasks are on the last.
        small_count = options.nodes - math.ceil(options.large_fraction * options.nodes)
        task_counts = {
            node: options.slots if index < small_count else 1 for index, node in enumerate(slurm.node_names)
        }
        latencies_s = []
        for number in range(options.count):
            fill_cluster(evidence, task_counts, options.node_memory_mb, output_directory)
            latencies_s.append(measure_request(evidence, f"urgent:scan{number}", options.request_nodes))
    print(f"overlaps of two owners: {sum(record.kind == 'overlap' for record in evidence.records)}")
    publish_samples({"Slurm, heavy storm": latencies_s}, options.samples)
    return True


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=5, help="slurmd processes")
    parser.add_argument("--slots", type=parse_count, default=5, help="small tasks on each node")
    parser.add_argument("--request-nodes", type=parse_count, default=5, help="nodes of each request")
    parser.add_argument("--node-memory-mb", type=parse_count, default=8192, help="tasks touch 3/4 of it")
    parser.add_argument(
        "--operation-ms", type=float, default=20.0, help="the file system's delay; 0: local disk"
    )
    parser.add_argument(
        "--large-fraction", type=float, default=LARGE_NODE_FRACTION, help="of nodes with one large task"
    )
    parser.add_argument("--count", type=parse_count, default=10, help="requests")
    parser.add_argument("--set", action="append", default=[], metavar="LINE", help="a line of slurm.conf")
    parser.add_argument("--samples", type=Path, help="a file to which the samples are appended for report.py")
    run_main(lambda: measure_heavy_storm(parser.parse_args()))
