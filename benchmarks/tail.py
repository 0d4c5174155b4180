"""The storm's tail: urgent requests that meet a fault, a flood or each other, and requests that cannot fit.

Each fault begins just before its request is sent, and ends after the answer. The floods last for all their
requests. A request that is not granted has an infinite latency. A run that fails the gate prints no figure.
"""

import argparse
import contextlib
import random
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from busy_cluster import (
    COMMAND_DURATION_S,
    DEADLINE_S,
    create_cluster_parser,
    run_benchmark,
    start_busy_cluster,
    wait_for_regrowth,
)
from command_line import parse_count
from figures import MIN_P99_SAMPLE_COUNT, publish_samples

from nodelease.local.cluster import LocalCluster, LocalProcess
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import measure_start_latency
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import Workload

REPOSITORY_DIRECTORY = Path(__file__).absolute().parents[1]
sys.path.append(str(REPOSITORY_DIRECTORY))  # The faults and the floods are those of the tests.

from tests.cluster.support import inject_fault  # noqa: E402
from tests.fault_harness.floods import FLOOD_KINDS, run_floods  # noqa: E402

# The floods come last, because their jobs stay in the queue.
SCENARIOS = ("frozen-pilots", "concurrent", "silent-nodes", "scheduler-death", "store-death", "floods")
CONCURRENT_REQUEST_COUNT = 3
FLOODING_NODE_COUNT = 8
SILENT_NODE_FRACTION = 0.05
RECOVERY_TIME_S = 3.0  # After a restart, so that the replica has rejoined before the next fault.


def select_processes(cluster: LocalCluster, scenario: str) -> list[LocalProcess]:
    processes = cluster.list_processes()
    if scenario == "frozen-pilots":
        return [process for process in processes if process.role == "pilot"]
    if scenario == "silent-nodes":
        nodes = [process for process in processes if process.name.startswith("node")]
        return random.sample(nodes, max(int(SILENT_NODE_FRACTION * len(nodes)), 1))
    return [process for process in processes if process.is_leader and scenario.startswith(process.role)]


def run_scenario(
    cluster: LocalCluster, workload: Workload, scenario: str, node_count: int, round_count: int
) -> list[UrgentCall]:
    def send_request(count: int = node_count) -> UrgentCall:
        return workload.request_urgent(count, deadline_s=DEADLINE_S, duration_s=COMMAND_DURATION_S)

    def send_concurrent_requests() -> list[UrgentCall]:
        count = max(node_count // CONCURRENT_REQUEST_COUNT, 1)
        threads = [start_thread(lambda: send_request(count)) for _ in range(CONCURRENT_REQUEST_COUNT)]
        return [thread.result() for thread in threads]

    def send_request_with_fault() -> list[UrgentCall]:
        processes = wait_until(lambda: select_processes(cluster, scenario), DEADLINE_S, "a leader")
        is_fatal = scenario.endswith("death")
        with inject_fault(cluster, processes, signal.SIGKILL if is_fatal else signal.SIGSTOP):
            call = send_request()
        time.sleep(RECOVERY_TIME_S if is_fatal else 0.0)
        return [call]

    def run_rounds(send: Callable[[], list[UrgentCall]], busy_count: int | None = None) -> list[UrgentCall]:
        calls = []
        for _ in range(round_count):
            workload.wait_until_busy(node_count=busy_count)
            round_calls = send()
            wait_for_regrowth(workload, round_calls, busy_count)
            calls += round_calls
        return calls

    if scenario != "floods":
        return run_rounds(send_concurrent_requests if scenario == "concurrent" else send_request_with_fault)
    nodes = list(workload.evidence.executions_by_node)
    with (
        workload.record_interruption(nodes[:FLOODING_NODE_COUNT]),
        contextlib.chdir(REPOSITORY_DIRECTORY),
        run_floods(cluster, FLOOD_KINDS, nodes[:FLOODING_NODE_COUNT]),
    ):
        return run_rounds(lambda: [send_request()], len(nodes) - FLOODING_NODE_COUNT)


def measure_refusal(workload: Workload, node_count: int) -> float:
    call = workload.request_urgent(node_count)
    if call.status != "refused" or call.reclaimed_node_counts:
        raise NodeleaseError(f"expected a refusal of {node_count=} that reclaims nothing, not {call}")
    return call.answered_at_s - call.sent_at_s


def measure_tail(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every feasible request was granted."""
    with start_busy_cluster(options) as (cluster, workload):
        samples = {
            "refusal": [measure_refusal(workload, options.nodes + 1) for _ in range(options.refusal_count)]
        }
        calls_by_scenario = {
            scenario: run_scenario(cluster, workload, scenario, options.request_nodes, options.count)
            for scenario in SCENARIOS
            if scenario in (options.scenario or SCENARIOS)
        }
    for scenario, calls in calls_by_scenario.items():
        samples[scenario] = [measure_start_latency(workload.evidence, call) for call in calls]
    publish_samples(samples, options.samples)
    return all(call.status == "granted" for calls in calls_by_scenario.values() for call in calls)


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="repeatable; by default all")
    parser.add_argument("--count", type=parse_count, default=10, help="rounds of each scenario")
    parser.add_argument(
        "--refusal-count", type=parse_count, default=MIN_P99_SAMPLE_COUNT, help="requests that cannot fit"
    )
    run_benchmark(measure_tail, parser)
