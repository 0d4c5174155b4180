"""The scheduler at many nodes: model agents against the real store, three schedulers and real pilots.

Each model agent is the production state machine with its own certificate and TLS sockets, but it shares a
process with others and its tasks are timers. So the latencies exclude killing and spawning processes.
"""

import argparse
import contextlib
import ipaddress
import math
import multiprocessing
import os
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec
from model_agents import Observations, run_model_agents

from nodelease import Client
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.resources import UrgentRequest
from nodelease.protocol.tasks import TaskSpec
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import compute_pilot_sizes

PHASE_TIMEOUT_S = 300.0
DEADLINE_S = 60.0
TASKS_PER_SLOT = 100
HOST_COUNT = 4000  # Of the local cluster's subnet, after those of its daemons.


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=4000, help="model agents")
    parser.add_argument("--agents-per-process", type=int, default=1000, help="each has 5 descriptors")
    parser.add_argument("--slots", type=int, default=7, help="tasks on each node")
    parser.add_argument("--pilots", type=int, default=25, help="pilots, of uneven size")
    parser.add_argument("--request-nodes", type=int, default=300, help="nodes of each request")
    parser.add_argument("--count", type=int, default=20, help="requests before the leader is killed")
    parser.add_argument("--task-duration", type=float, default=120.0, help="mean seconds")
    parser.add_argument("--steady-duration", type=float, default=12.0, help="seconds without requests")
    options = parser.parse_args()
    for name, value in vars(options).items():
        if value <= 0:
            parser.error(f"--{name.replace('_', '-')}={value} is not positive")
    if options.request_nodes > options.nodes:
        parser.error(f"--request-nodes={options.request_nodes} exceeds --nodes={options.nodes}")
    return options


def read_process_usage(pid: int) -> tuple[float, float]:
    """Return the CPU seconds and the resident MiB of `pid`."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu_s, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20


class ScaleRun:
    def __init__(self, cluster: LocalCluster, client: Client, options: argparse.Namespace) -> None:
        self.requests: list[tuple[float, UrgentRequest]] = []  # With the clock reading of the first send.
        self._client, self._options = client, options
        self._scheduler_pids = {
            process.name: process.pid
            for process in cluster.list_processes()
            if process.role == "scheduler" and process.pid
        }
        print(f"leader pid: {self._scheduler_pids[client.get_status().leader]}", flush=True)

    @contextlib.contextmanager
    def measure_phase(self, title: str) -> Iterator[None]:
        before = self._client.get_status()
        cpu_before_s = {name: read_process_usage(pid)[0] for name, pid in self._scheduler_pids.items()}
        started_at_s = read_clock_s()
        yield
        elapsed_s = read_clock_s() - started_at_s
        after = self._client.get_status()
        cpu_s, resident_mib = read_process_usage(self._scheduler_pids[after.leader])
        cpu_s -= cpu_before_s[after.leader]
        print(
            f"{title}: {elapsed_s:.1f} s; leader {cpu_s:.2f} CPU-s ({cpu_s / elapsed_s:.0%} of a core), "
            f"{resident_mib:.0f} MiB, {'same' if after.term == before.term else 'NEW'} term; "
            f"load {os.getloadavg()[0]:.0f}",
            flush=True,
        )

    def wait_for_nodes(self, state: str) -> None:
        def is_reached() -> bool:
            if (
                len(multiprocessing.active_children()) * self._options.agents_per_process
                < self._options.nodes
            ):
                raise NodeleaseError("a process of the model agents has exited")
            time.sleep(self._options.nodes / 20_000)  # Each status costs the leader a scan of the nodes.
            return self._client.get_status().node_counts.get(state, 0) >= self._options.nodes

        wait_until(is_reached, PHASE_TIMEOUT_S, f"{self._options.nodes} {state} nodes")

    def fill_cluster(self) -> None:
        options = self._options
        sizes = compute_pilot_sizes(options.nodes, options.pilots)
        for index, size in enumerate(sizes):
            self._client.start_pilot(f"pilot{index}", size)
        for index, size in enumerate(sizes):
            array = ((1, size * options.slots * TASKS_PER_SLOT, 1),)
            task = TaskSpec(command=("sleep", str(options.task_duration)), array=array)
            self._client.submit_tasks(f"pilot{index}", [task])
        expected_count = int(0.98 * options.nodes * options.slots)

        def is_busy() -> bool:
            time.sleep(0.5)
            return self._client.get_status().task_counts.get("running", 0) >= expected_count

        wait_until(is_busy, PHASE_TIMEOUT_S, f"{expected_count} running tasks")

    def send_request(self) -> None:
        """Request nodes without grace, and wait until the pilots have them again."""
        request_id, sent_at_s = f"scan{len(self.requests)}", read_clock_s()
        answer = self._client.request_urgent(
            ["sleep", "0.2", request_id],
            nodes=self._options.request_nodes,
            deadline_s=DEADLINE_S,
            walltime_s=DEADLINE_S,
            grace_s=0,
            id=request_id,
        )
        self.requests.append((sent_at_s, answer))
        self._client.wait_for_urgent(request_id, timeout_s=PHASE_TIMEOUT_S)
        self.wait_for_nodes("owned")

    def kill_leader(self) -> None:
        os.kill(self._scheduler_pids.pop(self._client.get_status().leader), signal.SIGKILL)


def assign_addresses(cluster: LocalCluster, names: list[str]) -> list[tuple[str, str]]:
    """Return (name, address) pairs. With port 0, 10,000 listeners can exhaust the ephemeral ports."""
    last_daemon = cluster.read_topology().list_daemons()[-1]
    first_host = ipaddress.IPv4Address(last_daemon.host) + 1
    return [
        (name, f"{first_host + index % HOST_COUNT}:{last_daemon.port + index // HOST_COUNT}")
        for index, name in enumerate(names)
    ]


@contextlib.contextmanager
def start_model_agents(
    cluster: LocalCluster, names: list[str], output_directory: Path, options: argparse.Namespace
) -> Iterator[None]:
    """On exit, each process has written its `Observations` to a file in `output_directory`."""
    output_directory.mkdir()
    process_count = math.ceil(len(names) / options.agents_per_process)
    pairs, processes = assign_addresses(cluster, names), []
    try:
        for index in range(process_count):
            output_path = output_directory / f"{index}.msgpack"
            arguments = (
                cluster.site_config_path,
                dict(pairs[index::process_count]),
                options.slots,
                output_path,
            )
            process = multiprocessing.get_context("spawn").Process(target=run_model_agents, args=arguments)
            process.start()
            processes.append(process)
        yield
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.join()
    if any(exit_codes := [process.exitcode for process in processes]):
        raise NodeleaseError(f"the processes of the model agents ended with {exit_codes=}")


def report_results(requests: list[tuple[float, UrgentRequest]], parts: list[Observations]) -> bool:
    """Print the gate and the latencies. The last of `requests` is the one across the leader's death."""
    violations = [violation for part in parts for violation in part.violations]
    completion_counts = Counter(task for part in parts for task in part.completed_tasks)
    violations += [f"{task=} completed {n} times" for task, n in completion_counts.items() if n > 1]
    rank_starts = [start for part in parts for start in part.rank_starts]
    latencies_s = []
    for sent_at_s, answer in requests:
        starts = [(node, time_s) for label, node, time_s in rank_starts if label == answer.id]
        if answer.status != "unavailable" and sorted(node for node, _ in starts) != sorted(answer.nodes):
            violations.append(f"{answer.id} has {len(answer.nodes)} nodes, but started on {len(starts)}")
        is_granted = answer.status == "granted" and starts
        latencies_s.append(max(time_s for _, time_s in starts) - sent_at_s if is_granted else math.inf)
    if violations:
        print(f"gate: FAILED with {len(violations)} violations", *violations[:10], sep="\n  ")
        return False
    expired_count = sum(len(part.expired_leases) for part in parts)
    print(f"gate: passed; no owners overlapped, and {len(completion_counts)} tasks each completed once")
    print(f"expired node leases: {expired_count}")
    *steady_s, failover_s = latencies_s
    print(f"start latency across the leader's death: {failover_s:.2f} s")
    print(
        f"start latency of {len(steady_s)} requests: p50 {compute_percentile(steady_s, 0.5):.3f} s, "
        f"max {max(steady_s):.3f} s"
    )
    return expired_count == 0 and math.inf not in latencies_s


def run_benchmark(options: argparse.Namespace) -> bool:
    print(
        f"scale: {options.nodes} MODEL agents ({options.agents_per_process} a process, tasks as timers), "
        f"{options.slots} slots; real store, schedulers and {options.pilots} pilots; requests of "
        f"{options.request_nodes} nodes; {len(os.sched_getaffinity(0))} cores",
        flush=True,
    )
    names = [f"model{index:05}" for index in range(options.nodes)]
    with (
        start_temporary_cluster(1, 1, external_agent_names=names) as (cluster, output_directory),
        Client(cluster.client_config_path, timeout_s=PHASE_TIMEOUT_S) as client,
    ):
        client.drain_nodes([node.name for node in client.list_nodes()])  # The only real agent.
        run = ScaleRun(cluster, client, options)
        with contextlib.ExitStack() as stack:
            with run.measure_phase("connecting all agents"):
                stack.enter_context(start_model_agents(cluster, names, output_directory, options))
                run.wait_for_nodes("free")
            with run.measure_phase("filling all slots"):
                run.fill_cluster()
            with run.measure_phase("steady state"):
                time.sleep(options.steady_duration)
            with run.measure_phase(f"{options.count} requests with regrowth"):
                for _ in range(options.count):
                    run.send_request()
            with run.measure_phase("failover and 1 request with regrowth"):
                run.kill_leader()
                run.send_request()
        paths = output_directory.iterdir()
        parts = [msgspec.msgpack.decode(path.read_bytes(), type=Observations) for path in paths]
    return report_results(run.requests, parts)


if __name__ == "__main__":
    try:
        sys.exit(0 if run_benchmark(parse_options()) else 1)
    except NodeleaseError as error:
        sys.exit(f"scale: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
