"""Times an urgent request until the slowest rank has the result of its first MPI_Allreduce.

One clock measures it: after a further MPI_Reduce, rank 0 sends the world's size to this process.
Build the program with `mpicc -O2 benchmarks/first_collective.c`. The methods alternate:

  request  an urgent request, which takes its nodes from a busy pilot
  floor    the library's own start: waiting processes execute the program, and their PMI servers are up
  step     `urgent exec --all` in a run that already holds the nodes
  mpirun   the library's mpirun in such a run; its remote shell is a step, in place of ssh
  srun     `srun --mpi=pmi2` on the idle nodes of the Slurm cluster that this machine uses
  preempt  the same on busy nodes, with the tuning of slurm_preemption.py; it needs root

With `preempt`, both `srun` methods use a private Slurm on this machine. Its network has only the loopback
interface, so MPICH needs MPIR_CVAR_CH4_NETMOD=ofi and FI_PROVIDER=tcp.
"""

import argparse
import contextlib
import json
import random
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path

from command_line import create_parser, parse_count, run_main
from slurm_preemption import CONFIG_LINES, fill_cluster

from nodelease import Client, NodeleaseError
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import start_thread, wait_until

sys.path.append(str(Path(__file__).parent.parent))

from tests.slurm.private_slurm import enter_namespaces, start_private_slurm

METHODS = ("request", "floor", "step", "mpirun", "srun", "preempt")
PILOT = "launch-benchmark"
TIMEOUT_S = 120.0
SETTLE_S = 1.0  # So that the previous sample's teardown is no part of the next.


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("program", type=Path, help="first_collective, at the same path on all machines")
    parser.add_argument("--nodes", type=parse_count, nargs="+", default=[4], help="of each request")
    parser.add_argument("--ranks-per-node", type=parse_count, default=2)
    parser.add_argument("--count", type=parse_count, default=5, help="samples of each method")
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=METHODS[:4])
    parser.add_argument("--mpirun", default="mpirun")
    parser.add_argument("--config", type=Path, help="client.toml; default: a temporary local cluster")
    parser.add_argument("--address", default="127.0.0.1", help="of this machine, as the nodes reach it")
    return parser.parse_args()


class Benchmark:
    def __init__(self, client: Client, options: argparse.Namespace, listener: socket.socket) -> None:
        self._client, self._options, self._listener = client, options, listener
        self._argv = [str(options.program.absolute()), *map(str, listener.getsockname())]
        nodes = client.list_nodes()
        self._slot_count = sum(node.slots for node in nodes)
        client.start_pilot(PILOT, len(nodes))
        client.submit_tasks(PILOT, [["sleep", "86400"]] * self._slot_count)

    def measure_method(self, method: str, node_count: int) -> float:
        client, ranks_per_node = self._client, self._options.ranks_per_node
        rank_count = node_count * ranks_per_node
        wait_until(self._is_busy, TIMEOUT_S, "a busy cluster")
        if method == "request":
            return self._time_launch(lambda: self._run_request(node_count), rank_count)
        if method in ("srun", "preempt"):
            argv = ["srun", "--mpi=pmi2", f"--nodes={node_count}", f"--ntasks-per-node={ranks_per_node}"]
            if method == "preempt":
                fill_cluster(node_count, 1, random.Random())
                argv += ["--partition=urgent", "--quiet"]
            return self._time_launch(lambda: subprocess.run(argv + self._argv).returncode, rank_count)
        with self._hold_nodes(node_count) as request_id:
            access = client.get_urgent_access(request_id)
            client.run_step(access, ["true"], all_nodes=True)  # Every step server is up.

            def run_step(argv: list[str]) -> str | None:
                return client.run_step(access, argv, all_nodes=method != "mpirun").failure

            if method == "floor":
                self._time_launch(lambda: run_step(self._argv), rank_count)  # It starts the PMIx servers.
                return self._time_launch(lambda: run_step([*self._argv, "wait"]), rank_count, is_waiting=True)
            argv = [self._options.mpirun, *self._argv] if method == "mpirun" else self._argv
            return self._time_launch(lambda: run_step(argv), rank_count)

    def _is_busy(self) -> bool:
        return self._client.get_pilot(PILOT).task_counts.get("running") == self._slot_count

    def _request_nodes(self, argv: list[str], node_count: int, *, is_once: bool = False) -> str:
        request = self._client.request_urgent(
            argv,
            nodes=node_count,
            deadline_s=TIMEOUT_S,
            walltime_s=2 * TIMEOUT_S,
            grace_s=0,
            ranks_per_node=self._options.ranks_per_node,
            is_once=is_once,
        )
        if request.status != "granted":
            raise NodeleaseError(f"the request is {request.status}: {request.reason}")
        return request.id

    def _run_request(self, node_count: int) -> str | None:
        return self._client.wait_for_urgent(self._request_nodes(self._argv, node_count)).reason

    @contextlib.contextmanager
    def _hold_nodes(self, node_count: int) -> Iterator[str]:
        request_id = self._request_nodes(["sleep", "86400"], node_count, is_once=True)
        try:
            yield request_id
        finally:
            self._client.release_urgent(request_id)

    def _time_launch(
        self, launch: Callable[[], object], expected_rank_count: int, *, is_waiting: bool = False
    ) -> float:
        """`launch` returns its error, if any. With `is_waiting`, the time starts at the ranks' release."""
        time.sleep(SETTLE_S)
        start_s = time.monotonic()
        future = start_thread(launch)
        if is_waiting:
            with contextlib.ExitStack() as stack:
                for _ in range(expected_rank_count):
                    stack.enter_context(self._accept_connection(future))
                start_s = time.monotonic()
        connection = self._accept_connection(future)
        duration_s = time.monotonic() - start_s
        with connection, connection.makefile() as file:
            rank_count = int(file.readline())
        if (error := future.result(TIMEOUT_S)) or rank_count != expected_rank_count:
            raise NodeleaseError(f"{rank_count=} with {expected_rank_count=}: {error}")
        return duration_s

    def _accept_connection(self, launch: Future[object]) -> socket.socket:
        while True:
            was_done = launch.done()
            try:
                return self._listener.accept()[0]
            except TimeoutError:
                if was_done:
                    raise NodeleaseError(f"no rank has reported: {launch.result()}") from None


def main() -> bool:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        if "preempt" in options.methods:
            enter_namespaces()
        config_path = options.config
        if config_path is None:
            cluster, _ = stack.enter_context(start_temporary_cluster(max(options.nodes), 2))
            config_path = cluster.client_config_path
        client = stack.enter_context(Client(config_path))
        listener = stack.enter_context(socket.create_server((options.address, 0), backlog=4096))
        listener.settimeout(0.5)
        benchmark = Benchmark(client, options, listener)
        stack.callback(client.wait_for_pilot_end, PILOT)
        stack.callback(client.stop_pilot, PILOT)
        stack.callback(client.cancel_tasks, PILOT)
        for node_count in options.nodes:
            samples_s: dict[str, list[float]] = {method: [] for method in options.methods}
            slurm = start_private_slurm(node_count, options.ranks_per_node, CONFIG_LINES)
            with slurm if "preempt" in options.methods else contextlib.nullcontext():
                for _ in range(options.count):
                    for method, samples in samples_s.items():
                        samples.append(round(benchmark.measure_method(method, node_count), 3))
            for method, samples in samples_s.items():
                shape = {"nodes": node_count, "ranks_per_node": options.ranks_per_node, "method": method}
                figures = {"median_s": statistics.median(samples), "samples_s": samples}
                print(json.dumps(shape | figures), flush=True)
    return True


if __name__ == "__main__":
    run_main(main)
