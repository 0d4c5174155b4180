"""Command tasks on nodelease, Parsl HTEX, dask.distributed and HyperQueue, in turn on the same cores.

Needs `pip install -e '.[dask,parsl]' hyperqueue`. Every system runs the same distinct commands, each of which
appends its number to a file, and a run counts only if every number is there once. Each system gets every
layout of --layouts, and its best is compared. Only nodelease stores each task and result on three replicas.
HyperQueue's server listens on all interfaces, with a random key.
"""

import argparse
import contextlib
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

Commands = list[list[str]]
# Runs the commands and returns the wall-clock time of its first submission.
RunCommands = Callable[[Commands], float]

SUBMISSION_SIZE = 1_000
START_TIMEOUT_S = 120
SETTLE_TIME_S = 2.0  # After the warm-up.
SPAWN_CONTEXT = multiprocessing.get_context("spawn")

# Parsl and Dask find their programs on PATH.
os.environ["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"


@contextlib.contextmanager
def start_nodelease(directory: Path, node_count: int, slots: int) -> Iterator[RunCommands]:
    from nodelease import Client
    from nodelease.local.cluster import LocalCluster
    from nodelease.protocol.tasks import TaskSpec

    def run_commands(commands: Commands) -> float:
        specs, started_at_s = [TaskSpec(command=tuple(argv)) for argv in commands], time.time()
        for start in range(0, len(specs), SUBMISSION_SIZE):
            client.submit_tasks("peers", specs[start : start + SUBMISSION_SIZE])
        if (counts := client.wait_for_tasks("peers").counts)["succeeded"] < sum(counts.values()):
            raise RuntimeError(f"nodelease ended with {counts=}")
        return started_at_s

    with (
        LocalCluster.create(directory / "cluster", node_count, slots) as cluster,
        Client(cluster.client_config_path) as client,
    ):
        client.start_pilot("peers", node_count)
        client.wait_for_pilot("peers", node_count=node_count)
        yield run_commands


@contextlib.contextmanager
def start_parsl(directory: Path, node_count: int, slots: int) -> Iterator[RunCommands]:
    """With prefetching, without logging or encryption, and without the shell of a `bash_app`."""
    import parsl
    from parsl.providers import LocalProvider

    def run_commands(commands: Commands) -> float:
        started_at_s = time.time()
        for future in [app(argv, close_fds=False) for argv in commands]:
            future.result()
        return started_at_s

    executor = parsl.HighThroughputExecutor(
        address="127.0.0.1",
        provider=LocalProvider(init_blocks=node_count, max_blocks=node_count),
        max_workers_per_node=slots,
        cores_per_worker=0.01,
        prefetch_capacity=4 * slots,
        encrypted=False,
    )
    config = parsl.Config([executor], run_dir=str(directory), strategy="none", initialize_logging=False)
    with parsl.load(config):
        app = parsl.python_app(subprocess.check_call)
        while sum(manager["worker_count"] for manager in executor.connected_managers()) < node_count * slots:
            time.sleep(0.2)
        yield run_commands


@contextlib.contextmanager
def start_dask_client(directory: Path, node_count: int, slots: int) -> Iterator[Any]:
    """With a scheduler process, tasks queued on the workers, and no profiler, dashboard or work stealing."""
    import distributed

    environment = os.environ | {
        "DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION": "inf",
        "DASK_DISTRIBUTED__SCHEDULER__WORK_STEALING": "False",
        "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
        "DASK_TEMPORARY_DIRECTORY": str(directory),
    }
    scheduler_file = str(directory / "scheduler.json")
    common_options = ["--scheduler-file", scheduler_file, "--host", "127.0.0.1"]
    common_options += ["--no-dashboard", "--dashboard-address", "127.0.0.1:0"]
    worker_arguments = ["worker", "--no-nanny", "--nthreads", str(slots)]
    with contextlib.ExitStack() as stack:
        for arguments in (["scheduler", "--port", "0"], *[worker_arguments] * node_count):
            argv = ["dask", *arguments, *common_options]
            process = stack.enter_context(subprocess.Popen(argv, env=environment, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        client = stack.enter_context(
            distributed.Client(scheduler_file=scheduler_file, timeout=START_TIMEOUT_S)
        )
        client.wait_for_workers(node_count, START_TIMEOUT_S)
        yield client


@contextlib.contextmanager
def start_dask(directory: Path, node_count: int, slots: int) -> Iterator[RunCommands]:
    def run_commands(commands: Commands) -> float:
        started_at_s = time.time()
        options = {"pure": False, "batch_size": SUBMISSION_SIZE}
        client.gather(client.map(subprocess.check_call, commands, close_fds=False, **options))
        return started_at_s

    with start_dask_client(directory, node_count, slots) as client:
        yield run_commands


def run_hyperqueue_process(directory: Path, server_directory: Path, slots: int, is_ready: Any) -> None:
    """Run the server, or a worker. Each has a small process of its own, which is cheap to fork."""
    from hyperqueue.cluster import LocalCluster, WorkerConfig

    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())  # It prints a table at its start.
    directory.mkdir()
    cluster = LocalCluster(str(directory))
    if directory != server_directory:
        # The package starts workers only for its own server directory, so that links to the shared server.
        (directory / "hq-current").unlink()
        (directory / "hq-current").symlink_to((server_directory / "hq-current").resolve())
        cluster.start_worker(WorkerConfig(cores=slots))
    is_ready.set()
    multiprocessing.parent_process().join()


@contextlib.contextmanager
def start_hyperqueue(directory: Path, node_count: int, slots: int) -> Iterator[RunCommands]:
    """Without output files. Its Python package has no option for the journal."""
    os.environ["TQDM_DISABLE"] = "1"
    import hyperqueue

    def run_commands(commands: Commands) -> float:
        job = hyperqueue.Job()
        for argv in commands:
            job.program(argv, stdout=None, stderr=None)
        started_at_s = time.time()
        client.wait_for_jobs([client.submit(job)])
        return started_at_s

    with contextlib.ExitStack() as stack:
        for name in ("server", *(f"worker{index}" for index in range(node_count))):
            is_ready = SPAWN_CONTEXT.Event()
            arguments = (directory / name, directory / "server", slots, is_ready)
            process = SPAWN_CONTEXT.Process(target=run_hyperqueue_process, args=arguments)
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            if not is_ready.wait(START_TIMEOUT_S):
                raise RuntimeError(f"HyperQueue's {name} has not started in {START_TIMEOUT_S=}")
        client = hyperqueue.Client(directory / "server")
        yield run_commands


SYSTEMS = {
    "nodelease": start_nodelease,
    "parsl": start_parsl,
    "dask": start_dask,
    "hyperqueue": start_hyperqueue,
}


def measure_rate(system: str, node_count: int, slots: int, task_count: int) -> float:
    with (
        tempfile.TemporaryDirectory(prefix="nodelease-") as directory,
        tempfile.NamedTemporaryFile("r", prefix="nodelease-", dir="/dev/shm") as evidence_file,
        SYSTEMS[system](Path(directory), node_count, slots) as run_commands,
    ):
        run_commands([["/bin/true"]] * (10 * node_count * slots))
        time.sleep(SETTLE_TIME_S)
        commands = [["/bin/sh", "-c", f"echo {index} >>{evidence_file.name}"] for index in range(task_count)]
        started_at_s = run_commands(commands)
        # HyperQueue's client polls for the end, so its time stops at the last task's write.
        ended_at_s = os.stat(evidence_file.name).st_mtime if system == "hyperqueue" else time.time()
        if sorted(map(int, evidence_file)) != list(range(task_count)):
            raise RuntimeError(f"{system} did not run each of {task_count=} commands exactly once")
    return task_count / (ended_at_s - started_at_s)


def parse_layout(text: str) -> tuple[int, int]:
    node_count, slots = map(int, text.split("x"))
    if min(node_count, slots) < 1:
        raise ValueError(text)
    return node_count, slots


def print_comparison() -> None:
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument(
        "--layouts",
        nargs="+",
        type=parse_layout,
        default=[(core_count, 1), (core_count, 4)],
        help="each is NODESxSLOTS",
    )
    parser.add_argument("--tasks", type=int, default=20_000, help="of each run")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each system and layout")
    options = parser.parse_args()
    rates: dict[str, dict[tuple[int, int], list[float]]] = defaultdict(lambda: defaultdict(list))
    for layout in options.layouts * options.repeats:
        for system in options.systems:
            with ProcessPoolExecutor(1, SPAWN_CONTEXT) as process:  # No system inherits another's threads.
                rates[system][layout].append(
                    process.submit(measure_rate, system, *layout, options.tasks).result()
                )
    print(f"{options.tasks} commands, {core_count} cores, real processes; each ran exactly once")
    for system, rates_by_layout in rates.items():
        columns = (
            f"{node_count}x{slots}: {', '.join(f'{rate:.0f}' for rate in layout_rates)}"
            for (node_count, slots), layout_rates in rates_by_layout.items()
        )
        print(f"{system}, tasks/s: {'; '.join(columns)}")
    best_rates = {system: max(map(statistics.median, rates[system].values())) for system in rates}
    if own_rate := best_rates.pop("nodelease", None):
        for system, rate in best_rates.items():
            print(f"nodelease / {system}: {own_rate / rate:.2f}")


if __name__ == "__main__":
    print_comparison()
