"""Durable task throughput: from the first submission until the last result is recorded on three replicas.

Every node is a real agent process, and every task is a process that appends a line to its node's evidence
file. The gate compares those lines with the recorded results. With --task-duration the tasks also write their
start and end times, which give the time that a slot waits between two tasks.
"""

import argparse
import os
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from command_line import create_parser, parse_count, run_main

from nodelease import Client
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.tasks import TaskSpec
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.workload import compute_pilot_sizes

WRITE_EVIDENCE = 'echo "$NODELEASE_OWNER $NODELEASE_TASK_ID $times" >>"$0/$NODELEASE_NODE"'
# Waits in a builtin for 0.5 to 1.5 times $1 microseconds.
WAIT = (
    "start=$EPOCHREALTIME; printf -v duration %07d $(($1 / 2 + $1 * RANDOM / 32768)); "
    'read -t "${duration%??????}.${duration: -6}" <>"$0/../fifo"; times="$start $EPOCHREALTIME"; '
)
MAX_SUBMISSION_ENTRIES = 1_000
WARM_UP_TASKS_PER_SLOT = 2


class Execution(NamedTuple):
    node: str
    owner: str
    task_id: int
    times_s: list[float]  # Start and end, with --task-duration.


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=32, help="agent processes")
    parser.add_argument("--slots", type=parse_count, default=7, help="tasks on each node")
    parser.add_argument("--pilots", type=parse_count, default=1, help="pilots, of uneven size")
    parser.add_argument(
        "--tasks", type=parse_count, default=100_000, help="shared by the pilots by their size"
    )
    parser.add_argument("--task-duration", type=float, default=0.0, help="mean seconds")
    parser.add_argument("--distinct", action="store_true", help="one entry for each task, not one array")
    return parser.parse_args()


def create_command(directory: Path, duration_s: float) -> tuple[str, ...]:
    if duration_s <= 0:
        return ("/bin/sh", "-c", WRITE_EVIDENCE, str(directory))
    return ("/bin/bash", "-c", WAIT + WRITE_EVIDENCE, str(directory), str(round(duration_s * 1e6)))


def run_tasks(
    client: Client, pilot: str, command: tuple[str, ...], count: int, is_distinct: bool
) -> set[int]:
    """Return the accepted ids once every task has a result."""
    if is_distinct:
        specs = [TaskSpec(command=(*command, str(index))) for index in range(count)]
    else:
        specs = [TaskSpec(command=command, array=((1, count, 1),))]
    task_ids: set[int] = set()
    for start in range(0, len(specs), MAX_SUBMISSION_ENTRIES):
        batch = specs[start : start + MAX_SUBMISSION_ENTRIES]
        for first, last in client.submit_tasks(pilot, batch, environment={"LC_ALL": "C"}).id_ranges:
            task_ids.update(range(first, last + 1))
    if len(task_ids) != count:
        raise NodeleaseError(f"{pilot=} accepted {len(task_ids)} of {count} tasks")
    client.wait_for_tasks(pilot)
    return task_ids


def read_executions(directory: Path) -> list[Execution]:
    return [
        Execution(path.name, owner, int(task_id), [float(time_s) for time_s in times_s])
        for path in directory.iterdir()
        for owner, task_id, *times_s in map(str.split, path.read_text().splitlines())
    ]


def check_gate(client: Client, accepted_ids: dict[str, set[int]], executions: list[Execution]) -> None:
    """Each accepted task ran once, on the node of its one recorded success, and each node had one owner."""
    recorded = Counter(
        (task.node, f"pilot:{pilot}", task.id)
        for pilot, task_ids in accepted_ids.items()
        for task in client.iterate_tasks(pilot, after=min(task_ids) - 1)
        if task.id in task_ids and (task.state, task.exit_code, task.attempt_count) == ("succeeded", 0, 1)
    )
    accepted_count = sum(map(len, accepted_ids.values()))
    if not recorded.total() == len({key[1:] for key in recorded}) == accepted_count:
        raise NodeleaseError(f"gate FAILED: {recorded.total()} recorded successes for {accepted_count=}")
    executed = Counter(execution[:3] for execution in executions)
    if differences := (executed - recorded) + (recorded - executed):
        raise NodeleaseError(f"gate FAILED: evidence and results differ, such as {next(iter(differences))}")
    if len({key[:2] for key in executed}) > len({key[0] for key in executed}):
        raise NodeleaseError("gate FAILED: a node ran tasks of two owners")


def measure_idle_times(executions: list[Execution], slots: int) -> list[float]:
    """Return the seconds from each task's end to the start that refills its slot."""
    times_by_node: dict[str, list[list[float]]] = defaultdict(list)
    for execution in executions:
        times_by_node[execution.node].append(execution.times_s)
    idle_times_s = []
    for times_s in times_by_node.values():
        starts_s, ends_s = (sorted(column) for column in zip(*times_s, strict=True))
        idle_times_s += (start_s - end_s for start_s, end_s in zip(starts_s[slots:], ends_s, strict=False))
    return idle_times_s


def read_cpu_times(pids_by_role: dict[str, list[int]]) -> Counter[str]:
    """Return the CPU seconds of each role. A node's are split among its agent, supervisor and tasks."""
    ticks: Counter[str] = Counter()

    def add_process(role: str, pid: int) -> None:
        try:
            name, _, fields = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
            children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        except OSError:
            return
        user, system, children_user, children_system = map(int, fields.split()[11:15])
        if name == "nodelease-super":
            ticks.update(supervisor=user + system, tasks=children_user + children_system)
            return
        ticks[role] += user + system
        for child in children:
            add_process(role, int(child))

    for role, pids in pids_by_role.items():
        for pid in pids:
            add_process(role, pid)
    return Counter({role: count / os.sysconf("SC_CLK_TCK") for role, count in ticks.items()})


def run_benchmark(options: argparse.Namespace) -> bool:
    sizes = compute_pilot_sizes(options.nodes, options.pilots)
    node_counts = {f"pilot{index + 1:02d}": size for index, size in enumerate(sizes)}
    with (
        start_temporary_cluster(options.nodes, options.slots) as (cluster, evidence_directory),
        Client(cluster.client_config_path) as client,
        ThreadPoolExecutor(options.pilots) as threads,
    ):
        (evidence_directory / "nodes").mkdir(parents=True)
        os.mkfifo(evidence_directory / "fifo")
        command = create_command(evidence_directory / "nodes", options.task_duration)
        for pilot, node_count in node_counts.items():
            client.start_pilot(pilot, node_count)
        for pilot, node_count in node_counts.items():
            client.wait_for_pilot(pilot, node_count=node_count)
            run_tasks(client, pilot, ("true",), WARM_UP_TASKS_PER_SLOT * node_count * options.slots, False)
        time.sleep(2)  # The agents create their spare containments.
        pids_by_role = defaultdict(list)
        for process in cluster.list_processes():
            if not process.name.startswith("service"):
                pids_by_role[process.role].append(process.pid)

        def run_share(pilot: str) -> set[int]:
            task_count = max(1, options.tasks * node_counts[pilot] // options.nodes)
            with Client(cluster.client_config_path) as pilot_client:
                return run_tasks(pilot_client, pilot, command, task_count, options.distinct)

        cpu_before_s, started_at_s = read_cpu_times(pids_by_role), time.perf_counter()
        accepted_ids = dict(zip(node_counts, threads.map(run_share, node_counts), strict=True))
        elapsed_s = time.perf_counter() - started_at_s
        cpu_times_s = read_cpu_times(pids_by_role) - cpu_before_s
        executions = read_executions(evidence_directory / "nodes")
        check_gate(client, accepted_ids, executions)

    print(
        f"{options.nodes} nodes, {options.slots} slots, {options.pilots} pilots, "
        f"{len(os.sched_getaffinity(0))} cores, real processes; gate PASSED ({len(executions)} tasks)"
    )
    costs = (f"{role} {1e6 * time_s / len(executions):.0f}" for role, time_s in sorted(cpu_times_s.items()))
    print(f"CPU for each task, in microseconds: {', '.join(costs)}")
    if options.task_duration > 0 and (idle_times_s := measure_idle_times(executions, options.slots)):
        p50_ms, p99_ms, max_ms = (1e3 * compute_percentile(idle_times_s, q) for q in (0.5, 0.99, 1.0))
        print(f"slot idle time: p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, max {max_ms:.1f} ms")
    print(f"throughput: {len(executions) / elapsed_s:.0f} tasks/s")
    return True


if __name__ == "__main__":
    run_main(lambda: run_benchmark(parse_options()))
