"""The light storm while 5% of the nodes are cut off, or their agents are killed or stopped. It needs root.

Each daemon has a network namespace, and the router drops a cut node's packets, as if it had lost its power.
Each fault begins just before its request is sent, and ends after the answer. The nodes are drawn from the
previous request's, whose tasks are the youngest, so they are victims again.
"""

import argparse
import contextlib
import gc
import random
import sys
import tempfile
from pathlib import Path
from unittest import mock

from busy_cluster import (
    COMMAND_DURATION_S,
    DEADLINE_S,
    create_cluster_parser,
    print_verdict,
    run_benchmark,
    wait_for_regrowth,
)
from command_line import parse_count
from figures import MIN_P99_SAMPLE_COUNT, publish_samples

from nodelease.local.topology import Topology
from nodelease.verify.evidence import find_memory_directory
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import measure_start_latency
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import Workload

sys.path.append(str(Path(__file__).absolute().parents[1]))  # The network and faults are those of the tests.

from tests.fault_harness.faults import create_fault
from tests.fault_harness.network import SUBNET_ADDRESS, RoutedCluster, create_router

SCENARIOS = ("no-fault", "cut-off", "kill", "stop")
FAILED_NODE_FRACTION = 0.05  # Of a request's nodes.
TASK_DURATION_S = 7200.0


def send_request(cluster: RoutedCluster, workload: Workload, scenario: str, node_count: int) -> UrgentCall:
    calls = workload.history.urgent_calls
    with contextlib.ExitStack() as stack:
        if scenario != "no-fault":
            names = random.sample(calls[-1].nodes, max(round(FAILED_NODE_FRACTION * node_count), 1))
            stack.enter_context(workload.record_interruption(names))
            if scenario == "cut-off":
                hosts = list(map(cluster.list_hosts("node").get, names))
                stack.enter_context(cluster.drop_packets(hosts, ["all"]))
                stack.enter_context(cluster.drop_packets(["all"], hosts))
            else:
                processes = [process for process in cluster.list_processes() if process.name in names]
                stack.enter_context(create_fault(cluster, processes, scenario))
        call = workload.request_urgent(node_count, deadline_s=DEADLINE_S, duration_s=COMMAND_DURATION_S)
    wait_until(
        lambda: not workload.client.get_status().node_counts.get("quarantined"), DEADLINE_S, "the lost nodes"
    )
    wait_for_regrowth(workload, [call])
    return call


def measure_lost_victims(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every request was granted."""
    gc.disable()  # The history only grows, and a collection would count as a request's latency.
    topology = Topology(
        node_count=options.nodes, slots=options.slots, replicas=3, subnet_address=SUBNET_ADDRESS, port=7000
    )
    with (
        tempfile.TemporaryDirectory(prefix="nodelease-") as directory,
        tempfile.TemporaryDirectory(prefix="nodelease-", dir=find_memory_directory()) as evidence_parent,
        create_router(),
        mock.patch("nodelease.local.cluster.create_topology", return_value=topology),
        RoutedCluster.create(
            Path(directory, "cluster"),
            gateway={"process_count": options.gateways},
        ) as cluster,
        Workload(
            cluster.client_config_path, Path(evidence_parent, "evidence"), task_duration_s=TASK_DURATION_S
        ) as workload,
    ):
        workload.fill_cluster(options.pilots)
        send_request(cluster, workload, "no-fault", options.request_nodes)
        calls_by_scenario = {
            scenario: [
                send_request(cluster, workload, scenario, options.request_nodes)
                for _ in range(options.count if scenario == "cut-off" else options.other_count)
            ]
            for scenario in SCENARIOS
        }
        verdict = workload.finish()
    print_verdict(options, verdict)
    for scenario, calls in calls_by_scenario.items():
        counts = [max(sum(call.reclaimed_node_counts.values()) - call.node_count, 0) for call in calls]
        print(f"{scenario}: {sum(map(bool, counts))} of {len(calls)} requests took {sum(counts)} substitutes")
        latencies_s = [measure_start_latency(workload.evidence, call) for call in calls]
        publish_samples({scenario: latencies_s}, options.samples)
    return all(call.status == "granted" for call in workload.history.urgent_calls)


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.add_argument("--count", type=parse_count, default=MIN_P99_SAMPLE_COUNT, help="with cut nodes")
    parser.add_argument("--other-count", type=parse_count, default=10, help="of each other scenario")
    parser.add_argument("--gateways", type=int, default=0, help="gateway processes of each scheduler")
    run_benchmark(measure_lost_victims, parser)
