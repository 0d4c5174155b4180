"""Deep queues on real processes: submission, listing, failover and cancellation, and the memory of a task.

Each pilot has two nodes, whose tasks outlast the run, so the others stay queued. During the submission and
the cancellation, another client reads a pilot's summary continuously and takes a node every second.
"""

import argparse
import contextlib
import multiprocessing
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import islice
from pathlib import Path
from typing import TypeVar

from command_line import create_parser, parse_count, run_main
from deep_queues import (
    HOLD_S,
    KINDS,
    TIMEOUT_S,
    create_spec,
    find_pilot_pids,
    measure_failover,
    read_usage,
    submit_range,
)

from nodelease import Client
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.checker import check_gate
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import Workload, compute_pilot_sizes

NODES_PER_PILOT = 2
SUBMITTER_COUNT = 8
SAMPLE_COUNT = 20
PAGE_SIZE = 1000
SUMMARY_INTERVAL_S = 0.02
REQUEST_INTERVAL_S = 1.0

ValueT = TypeVar("ValueT")


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--tasks", type=parse_count, default=10_000_000, help="shared unevenly by the pilots")
    parser.add_argument("--pilots", type=parse_count, default=1, help="each has two nodes")
    parser.add_argument(
        "--kind", choices=KINDS, default="distinct", help="in a chain, each task needs the last"
    )
    options = parser.parse_args()
    if options.tasks < PAGE_SIZE * options.pilots:
        parser.error(
            f"--tasks={options.tasks} is less than {PAGE_SIZE} for each of --pilots={options.pilots}"
        )
    return options


def fill_queue(config_path: Path, pilot: str, kind: str, command: tuple[str, ...], task_count: int) -> float:
    with Client(config_path, timeout_s=TIMEOUT_S) as client:
        return submit_range(client, pilot, kind, command, range(1, task_count + 1))


class DepthRun:
    def __init__(
        self, cluster: LocalCluster, workload: Workload, client: Client, options: argparse.Namespace
    ) -> None:
        self.times_s: dict[str, list[float]] = defaultdict(list)
        self._cluster, self._workload, self._client, self._kind = cluster, workload, client, options.kind
        sizes = compute_pilot_sizes(options.tasks, options.pilots)
        self._task_counts = {f"pilot{index:03}": size for index, size in enumerate(sizes)}
        self._pilot = next(iter(self._task_counts))  # The largest.

    def start_pilots(self) -> None:
        for pilot in self._task_counts:
            self._client.start_pilot(pilot, NODES_PER_PILOT)
        for pilot in self._task_counts:
            self._client.get_task_summary(pilot)

    def read_memory_mib(self) -> tuple[float, float]:
        """Return the resident memory of all pilots, and the sum of their peaks."""
        usages = list(map(read_usage, find_pilot_pids(self._cluster).values()))
        return sum(usage.resident_mib for usage in usages), sum(usage.peak_mib for usage in usages)

    def submit_tasks(self) -> None:
        context, path = multiprocessing.get_context("spawn"), self._cluster.client_config_path
        with self._observe_pilot("submission"), ProcessPoolExecutor(SUBMITTER_COUNT, context) as pool:
            futures = [
                pool.submit(fill_queue, path, pilot, self._kind, self._create_command(pilot), task_count)
                for pilot, task_count in self._task_counts.items()
            ]
            self.times_s["submission, sum of the calls"].append(sum(future.result() for future in futures))

    def read_tasks(self) -> None:
        """Check each pilot's count, and random pages and specs of the largest."""
        client, pilot = self._client, self._pilot
        for name, task_count in self._task_counts.items():
            counts = client.get_task_summary(name).counts
            require_equal(f"the unfinished tasks of {name}", counts["queued"] + counts["running"], task_count)
        for after in random.choices(range(self._task_counts[pilot] - PAGE_SIZE), k=SAMPLE_COUNT):
            pages = client.iterate_tasks(pilot, after=after, page_size=PAGE_SIZE)
            tasks = self._time_call("page of 1,000", lambda pages=pages: list(islice(pages, PAGE_SIZE)))
            require_equal(
                "a page", [task.id for task in tasks], list(range(after + 1, after + PAGE_SIZE + 1))
            )
            task = client.get_task(pilot, after + 1)
            if self._kind == "array":
                require_equal("an array index", task.array_index, task.id)
            else:
                require_equal(
                    "a spec", task.spec, create_spec(self._kind, self._create_command(pilot), task.id)
                )
            self._time_call("status", client.get_status)
        self._time_call("list of the running tasks", lambda: client.list_tasks(pilot, state="running"))

    def kill_pilot(self) -> None:
        require_equal("the incarnations", {pilot.incarnation for pilot in self._client.list_pilots()}, {1})
        command = self._create_command(self._pilot)
        self.times_s["failover"].append(measure_failover(self._cluster, self._client, self._pilot, command))
        self._task_counts[self._pilot] += 1

    def cancel_tasks(self) -> None:
        client = self._client
        with self._observe_pilot("cancellation"):
            self._time_call("cancellation", lambda: list(map(client.cancel_tasks, self._task_counts)))
        for pilot, task_count in self._task_counts.items():
            counts = client.wait_for_tasks(pilot, timeout_s=TIMEOUT_S).counts
            require_equal(f"the cancelled tasks of {pilot}", counts["cancelled"], task_count)
        require_equal("the incarnation", client.get_pilot(self._pilot).incarnation, 2)

    def _create_command(self, pilot: str) -> tuple[str, ...]:
        return self._workload.evidence.create_command(f"pilot:{pilot}", HOLD_S)

    def _time_call(self, name: str, call: Callable[[], ValueT]) -> ValueT:
        started_at_s = read_clock_s()
        value = call()
        self.times_s[name].append(read_clock_s() - started_at_s)
        return value

    @contextlib.contextmanager
    def _observe_pilot(self, phase: str) -> Iterator[None]:
        is_ended = threading.Event()

        def read_summaries() -> None:
            while not is_ended.wait(SUMMARY_INTERVAL_S):
                self._time_call(f"summary during {phase}", lambda: self._client.get_task_summary(self._pilot))

        def send_requests() -> None:
            while not is_ended.wait(REQUEST_INTERVAL_S):
                call = self._workload.request_urgent(1, duration_s=0.1)
                require_equal(f"the status of {call.id}", call.status, "granted")
                self.times_s["urgent answer"].append(call.answered_at_s - call.sent_at_s)

        threads = [start_thread(read_summaries), start_thread(send_requests)]
        try:
            yield
        finally:
            is_ended.set()
        for thread in threads:
            thread.result()


def require_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise NodeleaseError(f"gate FAILED for {subject}: {actual!r:.300} instead of {expected!r:.300}")


def run_benchmark(options: argparse.Namespace) -> bool:
    print(
        f"depth: {options.tasks} tasks ({options.kind}) on {options.pilots} pilots; real processes",
        flush=True,
    )
    with (
        start_temporary_cluster(NODES_PER_PILOT * options.pilots, 1) as (cluster, evidence_directory),
        Workload(cluster.client_config_path, evidence_directory, task_duration_s=HOLD_S) as workload,
        Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client,
    ):
        run = DepthRun(cluster, workload, client, options)
        run.start_pilots()
        empty_mib, _ = run.read_memory_mib()
        run.submit_tasks()
        run.read_tasks()
        time.sleep(1.0)
        filled_mib, peak_mib = run.read_memory_mib()
        run.kill_pilot()
        run.read_tasks()
        recovered_mib, _ = run.read_memory_mib()
        run.cancel_tasks()
        verdict = check_gate(workload.evidence, workload.history)
    if not verdict.is_passed:
        print(f"gate: {verdict.format_summary()}")
        return False
    print("gate: PASSED; counts, ids and sampled specs are right, no owners or attempts overlapped")
    for name, values_s in run.times_s.items():
        spread = f" p50, max {max(values_s):.3f} s of {len(values_s)}" if len(values_s) > 1 else ""
        print(f"{name}: {compute_percentile(values_s, 0.5):.3f} s{spread}")
    filled_bytes, recovered_bytes = (
        (m - empty_mib) * 2**20 / options.tasks for m in (filled_mib, recovered_mib)
    )
    print(
        f"pilots' memory: {empty_mib:.0f} MiB empty, peak {peak_mib:.0f} MiB; {filled_bytes:.0f} B a task "
        f"after the submission, {recovered_bytes:.0f} B after the failover"
    )
    return True


if __name__ == "__main__":
    run_main(lambda: run_benchmark(parse_options()))
