"""A 12-hour shift in minutes: millions of short tasks and continuous handoffs, with each daemon's usage.

The store, the schedulers, the pilots and a few agents are real processes. The other agents are models. At the
end, the largest pilot gets a deep queue and is killed, is stopped and read, and is purged.
"""

import argparse
import contextlib
import gc
import itertools
import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from command_line import create_parser, parse_count, run_main
from deep_queues import HOLD_S, TIMEOUT_S, find_pilot_pids, measure_failover, read_usage, submit_range
from node_host import ProcessGroup, create_model_targets
from scale import assign_addresses
from scale_run import wait_for_nodes

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.checker import check_gate
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import Workload, compute_pilot_sizes

SLOTS = 7
AGENTS_PER_PROCESS = 16
TASK_DURATION_S = 0.01
SUBMISSION_TASK_COUNT = 2_000
BACKLOG_TASK_COUNT = 20_000
REQUEST_NODE_FRACTION = 0.1
SAMPLE_COUNT = 10


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument(
        "--tasks", type=parse_count, default=3_000_000, help="shared by the pilots by their size"
    )
    parser.add_argument("--pilots", type=parse_count, default=2, help="of uneven size")
    parser.add_argument("--real-nodes", type=parse_count, default=8, help="agent processes")
    parser.add_argument("--model-nodes", type=parse_count, default=96, help="model agents")
    parser.add_argument("--queued-tasks", type=parse_count, default=1_000_000, help="at the failover")
    return parser.parse_args()


def submit_continuously(config_path: Path, pilot: str, command: tuple[str, ...], task_count: int) -> None:
    """Submit arrays, distinct commands and commands with keys in turn, and wait until all have finished."""
    ids, kinds = range(1, task_count + 1), itertools.cycle(("array", "distinct", "keyed"))
    with Client(config_path, timeout_s=TIMEOUT_S) as client:
        for start in range(0, task_count, SUBMISSION_TASK_COUNT):
            while client.get_task_summary(pilot).counts["queued"] > BACKLOG_TASK_COUNT:
                time.sleep(0.2)
            submit_range(client, pilot, next(kinds), command, ids[start : start + SUBMISSION_TASK_COUNT])
        client.wait_for_tasks(pilot, timeout_s=TIMEOUT_S)


def measure_archive_mib(cluster: LocalCluster) -> float:
    directory = Path(load_site_config(cluster.site_config_path).archive_directory or "")
    return sum(path.stat().st_size for path in directory.glob("pilot*")) / 2**20


def format_usage(cluster: LocalCluster, pilot: str) -> str:
    """Return `MiB/descriptors` of the leader, `pilot`, the largest agent and the largest store member."""
    processes = [process for process in cluster.list_processes() if process.pid]
    members = [process for process in processes if process.role == "store"]
    groups = (
        [process for process in processes if process.role == "scheduler" and process.is_leader],
        [process for process in processes if process.name == pilot],
        [process for process in processes if process.role == "agent"],
        members,
    )
    usages = [max(read_usage(process.pid) for process in group) for group in groups]
    store_mib = (
        max(path.stat().st_size for p in members for path in Path(p.data_directory).rglob("db")) / 2**20
    )
    columns = [f"{usage.resident_mib:.0f}/{usage.descriptor_count}" for usage in usages]
    return format_row(*columns, f"{store_mib:.0f}", f"{measure_archive_mib(cluster):.0f}")


def format_row(*values: object) -> str:
    return "".join(f"{value!s:>9}" for value in values)


def run_shift(cluster: LocalCluster, workload: Workload, task_counts: dict[str, int]) -> None:
    client, is_ended, started_at_s = workload.client, threading.Event(), read_clock_s()
    request_node_count = max(1, int(REQUEST_NODE_FRACTION * len(workload.evidence.executions_by_node)))

    def send_requests() -> None:
        while not is_ended.is_set():
            call = workload.request_urgent(request_node_count, duration_s=0.05)
            if call.status != "granted":
                raise NodeleaseError(f"the feasible request {call} was not granted")
            client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S)

    print(
        format_row("seconds", "tasks", "handoffs", "leader", "pilot", "agent", "member", "store", "archive")
    )
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(
            ProcessPoolExecutor(len(task_counts), multiprocessing.get_context("spawn"))
        )
        futures = [start_thread(send_requests)]
        stack.callback(is_ended.set)
        for pilot, task_count in task_counts.items():
            command = workload.evidence.create_command(f"pilot:{pilot}", TASK_DURATION_S)
            futures.append(
                pool.submit(submit_continuously, cluster.client_config_path, pilot, command, task_count)
            )
        for index in range(1, SAMPLE_COUNT + 1):
            while (
                finished_count := sum(client.get_task_summary(p).counts["succeeded"] for p in task_counts)
            ) < index * sum(task_counts.values()) // SAMPLE_COUNT:
                for future in filter(lambda future: future.done(), futures):
                    future.result()
                time.sleep(0.5)
            progress = (
                round(read_clock_s() - started_at_s),
                finished_count,
                len(workload.history.urgent_calls),
            )
            print(format_row(*progress) + format_usage(cluster, next(iter(task_counts))), flush=True)
    for future in futures:
        future.result()


def run_failover(cluster: LocalCluster, workload: Workload, pilot: str, queued_ids: range) -> None:
    command = workload.evidence.create_command(f"pilot:{pilot}", HOLD_S)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        submit_range(client, pilot, "distinct", command, queued_ids)
        failover_s = measure_failover(cluster, client, pilot, command)
        resident_mib = read_usage(find_pilot_pids(cluster)[pilot]).resident_mib
        client.cancel_tasks(pilot)
        client.wait_for_tasks(pilot, timeout_s=TIMEOUT_S)
    print(
        f"failover with {queued_ids.start - 1} finished and {len(queued_ids)} queued tasks: "
        f"{failover_s:.2f} s, {resident_mib:.0f} MiB",
        flush=True,
    )


def record_results(workload: Workload, task_counts: dict[str, int]) -> None:
    """Stop the pilots first: results stay readable without them."""
    client, started_at_s = workload.client, read_clock_s()
    for pilot, task_count in task_counts.items():
        client.stop_pilot(pilot)
        client.wait_for_pilot_end(pilot, timeout_s=TIMEOUT_S)
        owner, history = f"pilot:{pilot}", workload.history
        history.accepted_task_ids[owner] = list(range(1, task_count + 1))
        history.task_listings[owner] = [list(itertools.islice(client.iterate_tasks(pilot), task_count))]
        for task_id in range(1, task_count + 1, max(1, task_count // 100)):
            history.task_outputs[owner, task_id] = client.read_task_logs(pilot, task_id)
    print(f"listing of all results: {read_clock_s() - started_at_s:.1f} s", flush=True)


def run_benchmark(options: argparse.Namespace) -> bool:
    print(
        f"endurance: {options.tasks} tasks on {options.pilots} pilots, {options.real_nodes} real and "
        f"{options.model_nodes} MODEL agents; MiB/descriptors, and MiB of the store's file and the archive",
        flush=True,
    )
    gc.disable()  # The evidence only grows.
    names, node_count = (
        [f"model{i:05}" for i in range(options.model_nodes)],
        options.real_nodes + options.model_nodes,
    )
    with contextlib.ExitStack() as stack:
        cluster, directory = stack.enter_context(
            start_temporary_cluster(options.real_nodes, SLOTS, external_agent_names=names)
        )
        addresses = assign_addresses(cluster, names)
        targets = create_model_targets(
            cluster.site_config_path, addresses, SLOTS, directory, AGENTS_PER_PROCESS
        )
        stack.callback(ProcessGroup(targets, "spawn").close)
        with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
            wait_for_nodes(client, node_count)
        workload = stack.enter_context(
            Workload(cluster.client_config_path, directory, task_duration_s=HOLD_S)
        )
        pilots = [f"pilot{index}" for index in range(options.pilots)]
        task_counts = dict(zip(pilots, compute_pilot_sizes(options.tasks, options.pilots), strict=True))
        for pilot, size in zip(pilots, compute_pilot_sizes(node_count, options.pilots), strict=True):
            workload.client.start_pilot(pilot, size)
        run_shift(cluster, workload, task_counts)
        first_id = task_counts[pilots[0]] + 1
        run_failover(cluster, workload, pilots[0], range(first_id, first_id + options.queued_tasks))
        record_results(workload, task_counts)
        archive_mib, started_at_s = measure_archive_mib(cluster), read_clock_s()
        for pilot in pilots:
            workload.client.purge_tasks(pilot, None)
        print(
            f"purge: {read_clock_s() - started_at_s:.1f} s; the archive went from {archive_mib:.1f} to "
            f"{measure_archive_mib(cluster):.1f} MiB",
            flush=True,
        )
        verdict = check_gate(workload.evidence, workload.history)
    print(f"gate: {verdict.format_summary()}")
    return verdict.is_passed


if __name__ == "__main__":
    run_main(lambda: run_benchmark(parse_options()))
