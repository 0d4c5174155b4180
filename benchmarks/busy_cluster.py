"""What the latency benchmarks share: their options, a cluster that pilots keep busy, and the exit code."""

import argparse
import contextlib
import os
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import NoReturn

from c_programs import use_static_probe
from command_line import create_parser, parse_count, run_main

from nodelease.local.cluster import LocalCluster
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.checker import Verdict
from nodelease.verify.evidence import VARIANT_WEIGHTS, Variant
from nodelease.verify.history import UrgentCall
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import Workload

COMMAND_DURATION_S = 0.2
DEADLINE_S = 120.0


def create_cluster_parser(description: str) -> argparse.ArgumentParser:
    parser = create_parser(description)
    parser.add_argument("--nodes", type=parse_count, default=1000, help="agent processes")
    parser.add_argument("--slots", type=parse_count, default=7, help="tasks on each node")
    parser.add_argument("--pilots", type=parse_count, default=25, help="pilots, of uneven size")
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="nodes of each request")
    parser.add_argument("--samples", type=Path, help="a file to which the samples are appended for report.py")
    return parser


@contextlib.contextmanager
def start_busy_cluster(
    options: argparse.Namespace,
    task_duration_s: float = 30.0,
    duration_sigma: float = 0.0,
    *,
    is_static: bool = False,
    variant_weights: Mapping[Variant, float] = VARIANT_WEIGHTS,
) -> Iterator[tuple[LocalCluster, Workload]]:
    """Yield when every slot runs a task. Afterwards check the gate, and raise NodeleaseError if it fails."""
    with (
        start_temporary_cluster(options.nodes, options.slots) as (cluster, evidence_directory),
        Workload(
            cluster.client_config_path,
            evidence_directory,
            task_duration_s=task_duration_s,
            duration_sigma=duration_sigma,
            # True estimates of the cut first tasks would group equal phases on a node, and lower the waste.
            estimate_s=None if duration_sigma else task_duration_s,
            variant_weights=variant_weights,
        ) as workload,
    ):
        if is_static:
            use_static_probe(workload.evidence)
        workload.fill_cluster(options.pilots)
        yield cluster, workload
        verdict = workload.finish()
    print_verdict(options, verdict)


def print_verdict(options: argparse.Namespace, verdict: Verdict) -> None:
    """Raise NodeleaseError if the gate has failed."""
    print(
        f"{options.nodes} nodes, {options.slots} slots, {options.pilots} pilots, "
        f"{len(os.sched_getaffinity(0))} cores, real processes"
    )
    if not verdict.is_passed:
        raise NodeleaseError(f"gate: {verdict.format_summary()}")
    print(f"gate: {verdict.format_summary()}")


def wait_for_regrowth(workload: Workload, calls: list[UrgentCall], node_count: int | None = None) -> None:
    """Wait until the commands have ended and the pilots are busy again. It asks no daemon."""

    def have_commands_ended() -> bool:
        workload.evidence.read_new_records()
        ranks = [rank for call in calls for rank in workload.evidence.executions_by_owner.get(call.owner, [])]
        granted_count = sum(len(call.nodes) for call in calls if call.status == "granted")
        return sum(rank.ended_at_s is not None for rank in ranks) >= granted_count

    wait_until(have_commands_ended, DEADLINE_S, f"the end of {calls[0].id}")
    workload.wait_until_busy(node_count=node_count)


def run_benchmark(measure: Callable[[argparse.Namespace], bool], parser: argparse.ArgumentParser) -> NoReturn:
    """Exit with 0 if `measure` returns True."""
    options = parser.parse_args()
    for option, count in (("--request-nodes", options.request_nodes), ("--pilots", options.pilots)):
        if count > options.nodes:
            parser.error(f"{option}={count} exceeds --nodes={options.nodes}")
    run_main(lambda: measure(options))
