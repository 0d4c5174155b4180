"""The floor of a storm on this machine: kill, reap and start, by agents in C that do nothing else.

A round kills the tasks of every node, waits until all are reaped, and starts one command on each node. There
is no namespace, TLS, commit, client, pilot, output or other busy node. The floor runs the storm's probes,
until the last start record. The sleep floor runs `sleep`, until its exec. With --node-memory-mb, tasks are
heavy_storm.py's, in huge pages, as the agent leaves them. It needs a C compiler.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from c_programs import compile_program, use_static_probe
from command_line import create_parser, parse_count, run_main
from figures import Samples, publish_samples
from heavy_workload import LARGE_NODE_FRACTION, compute_task_memory_mb

from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.evidence import Evidence, find_memory_directory
from nodelease.verify.waiting import wait_until

SETTLE_TIME_S = 0.5  # After the starts, so that the processes have loaded.
DURATION_S = 600
RELEASE_THREAD_COUNT = 4  # More do not free one process's memory faster.


def measure_rounds(
    argv: Sequence[object],
    round_count: int,
    wait_for_starts: Callable[[str], None],
    has_huge_pages: bool = False,
) -> list[list[float]]:
    """Return when each round began, had all proofs and had all execs, after one round of warm-up."""
    rounds = []
    environment = {"LANG": os.environ.get("LANG", "C.UTF-8")}  # As an agent sets it.
    if has_huge_pages:
        environment["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"
    with subprocess.Popen(
        list(map(str, argv)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
    ) as process:
        for step in ("prepare", "measure") * (round_count + 1):
            print(step, file=process.stdin, flush=True)
            if not (line := process.stdout.readline()):
                raise NodeleaseError(f"the floor's program has failed at {step=}")
            if step == "measure":
                rounds.append(list(map(float, line.split())))
            wait_for_starts(step)
            time.sleep(SETTLE_TIME_S)
    return rounds[1:]


def measure_probe_floor(
    program_path: Path,
    options: argparse.Namespace,
    name: str,
    release_thread_count: int = 0,
    has_huge_pages: bool = False,
) -> Samples:
    node_count, slots, memory_mb = options.request_nodes, options.slots, options.node_memory_mb
    large_count = round(options.large_fraction * node_count) if memory_mb else 0
    expected_counts = {"prepare": large_count + (node_count - large_count) * slots, "measure": node_count}
    with (
        tempfile.TemporaryDirectory(prefix="nodelease-", dir=find_memory_directory()) as directory,
        contextlib.closing(Evidence(Path(directory), map(str, range(node_count)))) as evidence,
    ):
        if options.static and not memory_mb:
            use_static_probe(evidence)

        def wait_for_starts(step: str) -> None:
            def have_probes_started() -> bool:
                evidence.read_new_records()
                executions = evidence.executions[first_index:]
                is_loading = memory_mb and not all(each.is_loaded or not each.is_task for each in executions)
                return len(executions) >= expected_counts[step] and not is_loading

            first_index = len(evidence.executions)
            wait_until(have_probes_started, DURATION_S, f"the start records of {step=}")

        argv = [program_path, node_count, slots, large_count, release_thread_count]
        for task_slots in (1, slots):
            task_memory_mb = compute_task_memory_mb(memory_mb, task_slots, slots)
            argv += [*evidence.create_command("tasks", DURATION_S, memory_mb=task_memory_mb), "--"]
        argv += evidence.create_command("command", DURATION_S)
        rounds = measure_rounds(argv, options.count, wait_for_starts, has_huge_pages)
    if any(record.kind == "overlap" for record in evidence.records):
        raise NodeleaseError("the floor has started a command beside a task")
    samples: Samples = {f"{name}, kill and proof": [], f"{name}, start": [], name: []}
    for index, (began_at_s, proven_at_s, _) in enumerate(rounds, 2):
        ranks = (rank for rank in evidence.executions_by_owner["command"] if rank.epoch == 2 * index)
        started_at_s = max(rank.started_at_s for rank in ranks)
        samples[f"{name}, kill and proof"].append(proven_at_s - began_at_s)
        samples[f"{name}, start"].append(started_at_s - proven_at_s)
        samples[name].append(started_at_s - began_at_s)
    return samples


def print_floors(options: argparse.Namespace) -> bool:
    print(f"{options.request_nodes} nodes, {options.slots} slots, {len(os.sched_getaffinity(0))} cores")
    with tempfile.TemporaryDirectory(prefix="nodelease-") as directory:
        program_path = compile_program("floor", Path(directory), "-pthread")
        if options.node_memory_mb:
            samples = measure_probe_floor(program_path, options, "heavy floor", has_huge_pages=True)
            if options.small_pages:
                samples |= measure_probe_floor(program_path, options, "small pages")
                samples |= measure_probe_floor(program_path, options, "mrelease", RELEASE_THREAD_COUNT)
        else:
            sleep = [shutil.which("sleep"), DURATION_S]
            argv = [
                program_path,
                options.request_nodes,
                options.slots,
                0,
                0,
                *sleep,
                "--",
                *sleep,
                "--",
                *sleep,
            ]
            rounds = measure_rounds(argv, options.count, lambda _: None)
            samples = {"sleep floor": [executed_at_s - began_at_s for began_at_s, _, executed_at_s in rounds]}
            samples |= measure_probe_floor(program_path, options, "floor")
    publish_samples(samples, options.samples)
    return True


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="agent processes")
    parser.add_argument("--slots", type=parse_count, default=7, help="tasks on each node")
    parser.add_argument("--node-memory-mb", type=parse_count, default=0, help="of heavy_storm.py's nodes")
    parser.add_argument(
        "--large-fraction", type=float, default=LARGE_NODE_FRACTION, help="as in heavy_storm.py"
    )
    parser.add_argument(
        "--small-pages", action="store_true", help="also without huge pages, and with process_mrelease"
    )
    parser.add_argument("--static", action="store_true", help="as in storm.py")
    parser.add_argument("--count", type=parse_count, default=10, help="rounds")
    parser.add_argument("--samples", type=Path, help="a file to which the samples are appended for report.py")
    run_main(lambda: print_floors(parser.parse_args()))
