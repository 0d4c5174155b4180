"""The main job on a temporary local cluster: an urgent request takes nodes from busy pilots."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass

from nodelease.protocol.resources import Node
from nodelease.verify.checker import Verdict
from nodelease.verify.evidence import STORM_NODES_PER_FILE
from nodelease.verify.metrics import measure_regrowth, measure_start_latency
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.workload import Workload
from nodelease.verify.worlds import build_mpi_program, read_world_ranks

URGENT_FRACTION = 0.3
MAX_PILOT_COUNT = 25
TASK_DURATION_S = 20.0
WARM_UP_S = 2.0
URGENT_DURATION_S = 2.0
DEADLINE_S = 120.0
MAX_MPI_RANK_COUNT = 32  # MPI ranks spin while they wait, and these share one machine.


@dataclass(frozen=True)
class DemoResult:
    node_count: int
    pilot_count: int
    requested_node_count: int
    status: str
    reason: str | None
    start_latency_s: float
    regrowth_s: float
    world_size: int | None  # The MPI ranks that had the result of an Allreduce. None without MPI.
    is_passed: bool
    gate: Verdict


def run_demo(
    node_count: int, slots: int, show_step: Callable[[str], None], show_nodes: Callable[[list[Node]], None]
) -> DemoResult:
    """Run the demo, and report its progress through the two callbacks."""
    pilot_count = min(math.isqrt(node_count), MAX_PILOT_COUNT)
    requested_node_count = max(round(URGENT_FRACTION * node_count), 1)
    show_step(f"Starting a local cluster of {node_count} nodes with {slots} slots each")
    with (
        start_temporary_cluster(node_count, slots) as (cluster, evidence_directory),
        Workload(
            cluster.client_config_path,
            evidence_directory,
            task_duration_s=TASK_DURATION_S,
            nodes_per_file=STORM_NODES_PER_FILE,
        ) as workload,
    ):
        program = (
            build_mpi_program(evidence_directory) if requested_node_count <= MAX_MPI_RANK_COUNT else None
        )
        show_step(f"Filling it with {pilot_count} pilots; some tasks ignore SIGTERM or leave a daemon")
        workload.fill_cluster(pilot_count)
        show_nodes(workload.client.list_nodes())
        time.sleep(WARM_UP_S)

        purpose = "for an MPI program" if program else "for a plain command"
        show_step(f"Requesting {requested_node_count} nodes urgently and with no grace, {purpose}")
        call = workload.request_urgent(
            requested_node_count, deadline_s=DEADLINE_S, duration_s=URGENT_DURATION_S, world_program=program
        )
        show_nodes(workload.client.list_nodes())
        if call.status == "granted":
            workload.client.wait_for_urgent(call.id, timeout_s=DEADLINE_S)
            show_step("The urgent command has ended, and the pilots get their nodes back")
            workload.wait_until_busy()
            show_nodes(workload.client.list_nodes())

        show_step("Completing all tasks and checking the evidence that they left")
        verdict = workload.finish()
        world_size = len(read_world_ranks(evidence_directory, call.owner)) if program else None
        return DemoResult(
            node_count=node_count,
            pilot_count=pilot_count,
            requested_node_count=requested_node_count,
            status=call.status,
            reason=call.reason,
            start_latency_s=measure_start_latency(workload.evidence, call),
            regrowth_s=measure_regrowth(workload.evidence, call),
            world_size=world_size,
            is_passed=verdict.is_passed
            and call.status == "granted"
            and world_size in (None, call.node_count),
            gate=verdict,
        )
