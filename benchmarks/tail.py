"""The storm's tail: urgent requests that meet a fault, and requests that cannot fit.

Each fault begins just before its request is sent, and ends after the answer. A request that is not granted
has an infinite latency. A run that fails the gate prints no other figure.
"""

import argparse
import contextlib
import os
import random
import signal
import sys
import time
from collections.abc import Iterator

from nodelease.local.cluster import LocalCluster, LocalProcess
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import compute_percentile, measure_start_latency
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import Workload

FAULTS = {  # Name: (signal, target latency in seconds)
    "frozen pilots": (signal.SIGSTOP, 1.0),
    "silent nodes": (signal.SIGSTOP, 2.0),
    "scheduler leader death": (signal.SIGKILL, 5.0),
    "store leader death": (signal.SIGKILL, 5.0),
}
REFUSAL_TARGET_S = 0.05
SILENT_NODE_FRACTION = 0.05
RECOVERY_TIME_S = 3.0  # After a fault, so that a restarted replica has rejoined before the next one.
TIMEOUT_S = 60.0


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=1000, help="agent processes")
    parser.add_argument("--slots", type=int, default=7, help="tasks on each node")
    parser.add_argument("--pilots", type=int, default=25, help="pilots, of uneven size")
    parser.add_argument("--request-nodes", type=int, default=300, help="nodes of each request")
    parser.add_argument("--count", type=int, default=3, help="requests for each fault")
    parser.add_argument("--refusal-count", type=int, default=300, help="requests that cannot fit")
    options = parser.parse_args()
    for name, value in vars(options).items():
        if value < 1:
            parser.error(f"--{name.replace('_', '-')}={value} is less than 1")
    return options


def select_processes(cluster: LocalCluster, fault: str) -> list[LocalProcess]:
    processes = cluster.list_processes()
    if fault == "frozen pilots":
        return [process for process in processes if process.role == "pilot"]
    if fault == "silent nodes":
        nodes = [process for process in processes if process.name.startswith("node")]
        return random.sample(nodes, max(int(SILENT_NODE_FRACTION * len(nodes)), 1))
    return [process for process in processes if process.is_leader and fault.startswith(process.role)]


@contextlib.contextmanager
def inject_fault(cluster: LocalCluster, fault: str) -> Iterator[None]:
    processes = wait_until(lambda: select_processes(cluster, fault), TIMEOUT_S, f"the processes of {fault=}")
    pids = [process.pid for process in processes if process.pid is not None]
    signal_number, _ = FAULTS[fault]
    for pid in pids:
        os.kill(pid, signal_number)
    yield
    if signal_number == signal.SIGKILL:
        cluster.start_processes(process.name for process in processes)
    else:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def send_request(cluster: LocalCluster, workload: Workload, fault: str, node_count: int) -> UrgentCall:
    with inject_fault(cluster, fault):
        call = workload.request_urgent(node_count, deadline_s=TIMEOUT_S, duration_s=0.2)
    if call.status == "granted":
        workload.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S)
    time.sleep(RECOVERY_TIME_S)
    workload.wait_until_busy()
    latency_s = measure_start_latency(workload.evidence, call)
    print(f"{fault}: {call.status}, {latency_s:.2f} s", file=sys.stderr)
    return call


def measure_refusal(workload: Workload, node_count: int) -> float:
    call = workload.request_urgent(node_count)
    if call.status != "refused" or call.answered_at_s is None or call.reclaimed_node_counts:
        raise NodeleaseError(f"expected a refusal of {node_count=} that reclaims nothing, not {call}")
    return call.answered_at_s - call.sent_at_s


def print_latencies(name: str, latencies_s: list[float], target_s: float) -> None:
    p50_s, p99_s = compute_percentile(latencies_s, 0.5), compute_percentile(latencies_s, 0.99)
    print(
        f"{name}: p50 {p50_s:.3f} s, p99 {p99_s:.3f} s, max {max(latencies_s):.3f} s "
        f"of {len(latencies_s)} requests; target {target_s:g} s"
    )


def run_tail(options: argparse.Namespace) -> bool:
    """Print the summary, and return whether the gate passed and every feasible request was granted."""
    with (
        start_temporary_cluster(options.nodes, options.slots) as (cluster, evidence_directory),
        Workload(cluster.client_config_path, evidence_directory, task_duration_s=30.0) as workload,
    ):
        workload.fill_cluster(options.pilots)
        refusals_s = [measure_refusal(workload, options.nodes + 1) for _ in range(options.refusal_count)]
        calls_by_fault = {
            fault: [
                send_request(cluster, workload, fault, options.request_nodes) for _ in range(options.count)
            ]
            for fault in FAULTS
        }
        verdict = workload.finish()

    print(f"gate: {verdict.format_summary()}")
    if not verdict.is_passed:
        return False
    print_latencies("refusal", refusals_s, REFUSAL_TARGET_S)
    for fault, calls in calls_by_fault.items():
        print_latencies(
            fault, [measure_start_latency(workload.evidence, call) for call in calls], FAULTS[fault][1]
        )
    return all(call.status == "granted" for calls in calls_by_fault.values() for call in calls)


if __name__ == "__main__":
    try:
        sys.exit(0 if run_tail(parse_options()) else 1)
    except NodeleaseError as error:
        sys.exit(f"tail: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
