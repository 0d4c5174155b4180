"""The CPU time, memory and descriptors of the leader and its gateways, with model agents on this machine.

It runs no pilots, so that 100,000 agents fit. The nodes are free, and a request kills nothing. With several
replicas it then kills the leader. README.md describes the figures.
"""

import argparse
import contextlib
import functools
import math
import os
import signal
import socket
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from command_line import create_parser, parse_count, run_main
from model_agents import run_model_agents
from node_host import ProcessGroup
from scale_run import PHASE_TIMEOUT_S, wait_for_nodes

from nodelease import Client
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.transport import endpoints
from nodelease.verify.evidence import Evidence
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until

IP_BIND_ADDRESS_NO_PORT = 24
SETTLING_DURATION_S = 10.0


class Usage(NamedTuple):
    cpu_s: float
    resident_mib: float
    descriptor_count: int


def read_usage(pid: int) -> Usage:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return Usage(
        cpu_s, int(fields[21]) * os.sysconf("SC_PAGESIZE") / 2**20, len(os.listdir(f"/proc/{pid}/fd"))
    )


def list_family(pid: int) -> list[int]:
    """Return `pid`, and then its gateways."""
    children = map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
    return [pid, *(child for child in children if b"gateways" in Path(f"/proc/{child}/cmdline").read_bytes())]


def find_leader_pid(cluster: LocalCluster) -> int:
    def list_pids() -> list[int]:
        return [p.pid for p in cluster.list_processes() if p.role == "scheduler" and p.is_leader and p.pid]

    return wait_until(list_pids, PHASE_TIMEOUT_S, "a leader")[0]


def run_agent_process(index: int, config_path: Path, names: list[str], evidence_directory: Path) -> None:
    """One source address has 28,000 ports for a replica, so each process dials from its own."""
    enable_keepalive = endpoints.enable_keepalive

    def prepare_socket(tcp_socket: socket.socket) -> None:
        enable_keepalive(tcp_socket)
        tcp_socket.setsockopt(socket.SOL_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        tcp_socket.bind((f"127.0.{1 + index // 250}.{1 + index % 250}", 0))

    endpoints.enable_keepalive = prepare_socket
    addresses = dict.fromkeys(names, "127.0.0.1:1")  # No pilot dials it.
    run_model_agents(config_path, addresses, 1, evidence_directory, accepts_pilots=False)


@contextlib.contextmanager
def measure_phase(client: Client, title: str, leader_pid: int, count: int = 0) -> Iterator[None]:
    """Print the CPU time for each second or, with `count`, for each request."""
    pids, term = list_family(leader_pid), client.get_status().term
    before, started_at_s = [read_usage(pid) for pid in pids], read_clock_s()
    yield
    elapsed_s, after = read_clock_s() - started_at_s, [read_usage(pid) for pid in pids]
    if client.get_status().term != term:
        raise NodeleaseError(f"the leader of {term=} was deposed without a fault, in phase {title!r}")
    cpu_ms = [
        1000 * (new.cpu_s - old.cpu_s) / (count or elapsed_s) for old, new in zip(before, after, strict=True)
    ]
    print(
        f"{title} ({elapsed_s:.1f} s): CPU ms a {'request' if count else 'second'}: leader {cpu_ms[0]:.0f}, "
        f"its gateways {sum(cpu_ms[1:]):.0f}; MiB {[round(usage.resident_mib) for usage in after]}; "
        f"descriptors {[usage.descriptor_count for usage in after]}",
        flush=True,
    )


def run_request(client: Client, evidence: Evidence, node_count: int) -> None:
    command = list(evidence.create_command("request", 0.001))
    answer = client.request_urgent(
        command, nodes=node_count, deadline_s=60, walltime_s=60, labels={"agent": "model"}
    )
    if (
        answer.status != "granted"
        or client.wait_for_urgent(answer.id, timeout_s=PHASE_TIMEOUT_S).state != "succeeded"
    ):
        raise NodeleaseError(f"the request for {node_count=} has not succeeded: {answer.reason}")


def measure_failover(
    cluster: LocalCluster, client: Client, evidence: Evidence, options: argparse.Namespace
) -> None:
    leader_pid = find_leader_pid(cluster)
    pids = [
        p.pid for p in cluster.list_processes() if p.role == "scheduler" and p.pid and p.pid != leader_pid
    ]
    cpu_before_s = sum(read_usage(pid).cpu_s for pid in pids)
    os.kill(leader_pid, signal.SIGKILL)
    killed_at_s = read_clock_s()
    run_request(client, evidence, options.request_nodes)
    request_s, term = read_clock_s() - killed_at_s, client.get_status().term
    wait_for_nodes(client, options.nodes)
    cpu_s = sum(read_usage(pid).cpu_s for pid in pids) - cpu_before_s
    print(
        f"failover: a request ended after {request_s:.1f} s, all nodes were free after "
        f"{read_clock_s() - killed_at_s:.1f} s; {cpu_s:.1f} CPU s of the other replicas",
        flush=True,
    )
    time.sleep(SETTLING_DURATION_S)
    if client.get_status().term != term:
        raise NodeleaseError(f"the new leader of {term=} was deposed")


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=10_000, help="of the whole cluster")
    parser.add_argument("--gateways", type=int, default=0, help="gateway processes of each scheduler")
    parser.add_argument("--replicas", type=int, choices=(1, 3), default=1, help="each holds all agents")
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="nodes of each request")
    parser.add_argument("--count", type=parse_count, default=50, help="requests, one after the other")
    parser.add_argument("--steady-duration", type=parse_count, default=20, help="seconds without requests")
    parser.add_argument("--agents-per-process", type=parse_count, default=4000, help="model agents")
    return parser.parse_args()


def main() -> bool:
    options = parse_options()
    names = [f"model{index:06}" for index in range(options.nodes - 1)]  # A local cluster has one real agent.
    process_count = math.ceil(len(names) / options.agents_per_process)
    with contextlib.ExitStack() as stack:
        cluster, directory = stack.enter_context(
            start_temporary_cluster(
                1,
                1,
                replicas=options.replicas,
                external_agent_names=names,
                gateway={"process_count": options.gateways},
            )
        )
        evidence = Evidence(directory, [])
        client = stack.enter_context(Client(cluster.client_config_path, timeout_s=PHASE_TIMEOUT_S))
        targets = {
            f"models{index}": functools.partial(
                run_agent_process, index, cluster.site_config_path, names[index::process_count], directory
            )
            for index in range(process_count)
        }
        stack.callback(ProcessGroup(targets, "spawn").close)
        print(f"{options.nodes} nodes connected in {wait_for_nodes(client, options.nodes):.1f} s", flush=True)
        time.sleep(SETTLING_DURATION_S)
        leader_pid = find_leader_pid(cluster)
        with measure_phase(client, "at rest", leader_pid):
            time.sleep(options.steady_duration)
        with measure_phase(client, f"{options.count} requests", leader_pid, options.count):
            for _ in range(options.count):
                run_request(client, evidence, options.request_nodes)
        if options.replicas > 1:
            measure_failover(cluster, client, evidence, options)
    return True


if __name__ == "__main__":
    run_main(main)
