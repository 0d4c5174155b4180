"""A series of scans on a pilot whose every slot runs a long task of a lower priority.

Each scan is `--calls` calls of an executor with `preempt` and an initializer. The first scan starts the
workers, and is not counted. The time runs from the first `submit` until the first and the last result. The
same is then timed for commands, from the start of `nodelease task submit --preempt --wait`. With --ignore-
signal, the other tasks use their whole notice period.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import as_completed

from command_line import create_parser, parse_count, run_main

from nodelease import Client, Executor, TaskSpec
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until

PILOT = "scans"
COMMAND_SCAN_COUNT = 10


def print_times(name: str, times_s: list[float]) -> None:
    p50_s, p99_s, max_s = (compute_percentile(times_s, fraction) for fraction in (0.5, 0.99, 1.0))
    print(f"{name}: p50 {p50_s:.3f} s, p99 {p99_s:.3f} s, max {max_s:.3f} s of {len(times_s)} scans")


def run_benchmark() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=32)
    parser.add_argument("--slots", type=parse_count, default=7)
    parser.add_argument("--calls", type=parse_count, default=64, help="of each scan")
    parser.add_argument("--scans", type=parse_count, default=300)
    parser.add_argument("--notice", type=float, default=2.0, help="seconds")
    parser.add_argument("--initializer", type=float, default=5.0, help="seconds that a new worker needs")
    parser.add_argument("--ignore-signal", action="store_true")
    options = parser.parse_args()
    slot_count, script = options.nodes * options.slots, "trap '' TERM; " * options.ignore_signal
    with (
        start_temporary_cluster(options.nodes, options.slots) as (cluster, _),
        Client(config_path := cluster.client_config_path) as client,
    ):
        client.start_pilot(PILOT, options.nodes, notice_s=options.notice)
        spec = TaskSpec(command=("sh", "-c", script + "exec sleep 36000"), array=((1, 2 * slot_count, 1),))
        client.submit_tasks(PILOT, [spec])

        def wait_for_busy_slots() -> float:
            wait_until(
                lambda: client.get_task_summary(PILOT).counts["running"] == slot_count, 60, "busy slots"
            )
            time.sleep(0.2)  # Until each shell has set its trap.
            return time.perf_counter()

        first_times_s, last_times_s, command_times_s, pids = [], [], [], set()
        initializer = {"initializer": time.sleep, "initargs": [options.initializer]}
        with Executor(PILOT, config_path, priority=1, preempt=True, **initializer) as executor:
            for _ in range(options.scans + 1):
                started_at_s = wait_for_busy_slots()
                futures = [executor.submit(os.getpid) for _ in range(options.calls)]
                next(as_completed(futures))
                first_times_s.append(time.perf_counter() - started_at_s)
                pids.update(future.result() for future in futures)
                last_times_s.append(time.perf_counter() - started_at_s)
        argv = [
            sys.executable,
            "-m",
            "nodelease",
            "task",
            "submit",
            "--config",
            config_path,
            "--pilot",
            PILOT,
        ]
        argv += ["--priority=1", "--preempt", f"--array=1-{options.calls}", "--wait", "--", "true"]
        for _ in range(min(options.scans, COMMAND_SCAN_COUNT)):
            started_at_s = wait_for_busy_slots()
            subprocess.run(argv, check=True, capture_output=True)
            command_times_s.append(time.perf_counter() - started_at_s)
        tasks = [task for task in client.iterate_tasks(PILOT) if task.id <= 2 * slot_count]
        if any(task.state not in ("queued", "running") for task in tasks):
            raise NodeleaseError("gate FAILED: a preempted task has a result")
    print(f"{options.nodes} nodes, {options.slots} slots, real processes; {len(pids)} workers were started")
    print(f"cold first result: {first_times_s[0]:.3f} s")
    print_times("warm first result", first_times_s[1:])
    print_times("warm last result", last_times_s[1:])
    print_times("command line, last result", command_times_s)
    return True


if __name__ == "__main__":
    run_main(run_benchmark)
