"""The storm's tail: urgent requests that meet a fault, a flood or each other, and requests that cannot fit.

Each fault begins just before its request is sent, and ends after the answer. The floods last for all their
requests. A request that is not granted has an infinite latency. A run that fails the gate prints no figure.
"""

import argparse
import contextlib
import gc
import math
import random
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from busy_cluster import (
    COMMAND_DURATION_S,
    DEADLINE_S,
    create_cluster_parser,
    run_benchmark,
    start_busy_cluster,
    wait_for_regrowth,
)
from command_line import parse_count
from figures import MIN_P99_SAMPLE_COUNT, Samples, format_distribution, publish_samples
from storm import STEP_NAMES, measure_steps

from nodelease.local.cluster import LocalCluster, LocalProcess
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import measure_start_latency
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import Workload

REPOSITORY_DIRECTORY = Path(__file__).absolute().parents[1]
sys.path.append(str(REPOSITORY_DIRECTORY))  # The faults and the floods are those of the tests.

from tests.cluster.support import inject_fault  # noqa: E402
from tests.fault_harness.floods import FLOOD_KINDS, run_floods  # noqa: E402

CONCURRENT_REQUEST_COUNT = 3
FLOODING_NODE_COUNT = 8
FAILED_NODE_FRACTION = 0.05
RECOVERY_TIME_S = 3.0  # After a fault of a daemon, so that it has rejoined before the next fault.
PROGRESS_LINE_COUNT = 10  # For each scenario.


class Fault(NamedTuple):
    """SIGKILL resets the connections. SIGSTOP is silent, like a machine that loses power or is cut off."""

    target: str
    signal_number: signal.Signals
    recovery_time_s: float = RECOVERY_TIME_S


FAULTS = {
    "frozen-pilots": Fault("pilots", signal.SIGSTOP, 0.0),
    "silent-nodes": Fault("nodes", signal.SIGSTOP, 0.0),
    "node-death": Fault("nodes", signal.SIGKILL),
    "silent-scheduler": Fault("scheduler", signal.SIGSTOP),
    "scheduler-death": Fault("scheduler", signal.SIGKILL),
    "silent-store": Fault("store", signal.SIGSTOP),
    "store-death": Fault("store", signal.SIGKILL),
    "pilot-death": Fault("largest pilot", signal.SIGKILL),
    "service-host-death": Fault("service host", signal.SIGKILL),
}
SCENARIOS = ("no-fault", "concurrent", *FAULTS, "floods")  # The floods' jobs stay in the queue.


def select_processes(cluster: LocalCluster, target: str) -> list[LocalProcess]:
    processes = cluster.list_processes()
    pilots = [process for process in processes if process.role == "pilot"]
    match target:
        case "pilots":
            return pilots
        case "largest pilot":
            return [pilot for pilot in pilots if pilot.name == "pilot01"]
        case "service host":
            directories = {pilot.data_directory for pilot in pilots if pilot.name == "pilot01"}
            return [p for p in processes if p.role == "agent" and p.data_directory in directories]
        case "nodes":
            nodes = [process for process in processes if process.name.startswith("node")]
            return random.sample(nodes, max(int(FAILED_NODE_FRACTION * len(nodes)), 1))
    return [process for process in processes if process.is_leader and process.role == target]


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
        target, signal_number, recovery_time_s = FAULTS[scenario]
        processes = wait_until(lambda: select_processes(cluster, target), DEADLINE_S, f"{target=}")
        killed_names = [process.name for process in processes if signal_number == signal.SIGKILL]
        with workload.record_interruption(killed_names), inject_fault(cluster, processes, signal_number):
            call = send_request()
        time.sleep(recovery_time_s)
        return [call]

    def run_rounds(send: Callable[[], list[UrgentCall]], busy_count: int | None = None) -> list[UrgentCall]:
        calls: list[UrgentCall] = []
        batch_size = math.ceil(round_count / PROGRESS_LINE_COUNT)
        for first_index in range(0, round_count, batch_size):
            started_at_s, batch_calls = read_clock_s(), []
            end_index = min(first_index + batch_size, round_count)
            for _ in range(first_index, end_index):
                workload.wait_until_busy(node_count=busy_count)
                round_calls = send()
                wait_for_regrowth(workload, round_calls, busy_count)
                batch_calls += round_calls
            latencies_s = [measure_start_latency(workload.evidence, call) for call in batch_calls]
            print(
                f"{scenario}: rounds {first_index + 1} to {end_index} of {round_count} took "
                f"{read_clock_s() - started_at_s:.1f} s; {format_distribution(latencies_s)}",
                file=sys.stderr,
            )
            calls += batch_calls
        return calls

    if scenario == "no-fault":
        return run_rounds(lambda: [send_request()])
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


def collect_steps(workload: Workload, scenario: str, calls: list[UrgentCall]) -> Samples:
    samples: Samples = {}
    for call in calls:
        if call.status == "granted":
            steps_s = measure_steps(workload.evidence, call, workload.client.get_urgent(call.id).timeline)
            for name, duration_s in zip(STEP_NAMES, steps_s, strict=True):
                samples.setdefault(f"{scenario}, {name}", []).append(duration_s)
    return samples


def measure_tail(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every feasible request was granted."""
    gc.disable()  # The history only grows, and a collection would count as a request's latency.
    task_duration_s = parse_duration("--task-duration", options.task_duration)
    with start_busy_cluster(options, task_duration_s) as (cluster, workload):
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
            if options.steps:
                samples |= collect_steps(workload, scenario, calls)
        print("waiting for the last tasks, and checking the gate", file=sys.stderr)
    publish_samples(samples, options.samples)
    for scenario, calls in calls_by_scenario.items():
        counts = [max(sum(call.reclaimed_node_counts.values()) - call.node_count, 0) for call in calls]
        if any(counts):
            print(f"{scenario}: {sum(map(bool, counts))} requests took {sum(counts)} substitutes in all")
    return all(call.status == "granted" for calls in calls_by_scenario.values() for call in calls)


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="repeatable; by default all")
    parser.add_argument("--count", type=parse_count, default=10, help="rounds of each scenario")
    parser.add_argument(
        "--refusal-count", type=parse_count, default=MIN_P99_SAMPLE_COUNT, help="requests that cannot fit"
    )
    parser.add_argument("--task-duration", default="30", help="3.4 gives 2,000 tasks a second")
    parser.add_argument("--steps", action="store_true", help="also print the duration of each step")
    run_benchmark(measure_tail, parser)
