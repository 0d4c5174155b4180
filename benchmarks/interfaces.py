"""Times each interface from its first call until it has every result, on a new cluster for each run.

A run that reaches --time-limit is stopped, and reports how
many tasks it had finished. The gate: every answer is right, and each task has one attempt and one success.
"""

import argparse
import contextlib
import importlib
import multiprocessing
import os
import resource
import signal
import sys
import time
from pathlib import Path

from command_line import create_parser, parse_count
from interface_clients import INTERFACES, PEER_QUEUES, Run

from nodelease import Client
from nodelease.client.config import CONFIG_VARIABLE
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.temporary_cluster import start_temporary_cluster

CONTEXT = multiprocessing.get_context("spawn")


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument(
        "--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES), help="to time"
    )
    parser.add_argument("--tasks", type=parse_count, nargs="+", default=[10, 10_000, 1_000_000], help="sizes")
    parser.add_argument("--nodes", type=parse_count, default=4, help="agent processes")
    parser.add_argument("--slots", type=parse_count, default=4, help="on each node")
    parser.add_argument("--time-limit", type=float, default=300.0, help="seconds for each run")
    return parser.parse_args()


def run_interface(name: str, run: Run, directory: Path, pipe) -> None:
    """The child process. It sends its start time, and then (end time, right answers, peak megabytes)."""
    os.setpgid(0, 0)
    os.chdir(directory)
    os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), sys.stderr.fileno())
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    function, modules = INTERFACES[name]
    for module in modules:
        importlib.import_module(module)
    pipe.send(time.monotonic())
    right_count = function(run)
    peak_kb = max(
        resource.getrusage(scope).ru_maxrss for scope in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)
    )
    pipe.send((time.monotonic(), right_count, peak_kb / 1024))


def check_gate(client: Client, name: str, run: Run, right_count: int) -> None:
    if right_count != run.count:
        raise NodeleaseError(f"gate FAILED: {name} has {right_count=} of {run.count} answers")
    if name not in PEER_QUEUES:
        results = [(task.state, task.attempt_count) for task in client.iterate_tasks(run.pilot)]
        if results != [("succeeded", 1)] * run.count:
            raise NodeleaseError(
                f"gate FAILED: {name} has {len(results)} results of the kinds {set(results)}"
            )


def time_interface(client: Client, name: str, run: Run, directory: Path, time_limit_s: float) -> str:
    receiver, sender = CONTEXT.Pipe(duplex=False)
    process = CONTEXT.Process(target=run_interface, args=(name, run, directory, sender))
    process.start()
    sender.close()
    try:
        started_at_s = receiver.recv()
        if receiver.poll(time_limit_s):
            ended_at_s, right_count, peak_mb = receiver.recv()
            check_gate(client, name, run, right_count)
            duration_s = ended_at_s - started_at_s
            text = f"{duration_s:.2f} s, {run.count / duration_s:.0f}/s, {peak_mb:.0f} MB"
        else:
            count = run.finished_count.value
            if name not in PEER_QUEUES:
                count = client.get_task_summary(run.pilot).counts["succeeded"]
            duration_s = time.monotonic() - started_at_s
            text = f"stopped at {duration_s:.0f} s with {count} finished, {count / duration_s:.0f}/s"
    except EOFError:
        raise NodeleaseError(f"{name} has failed: {(directory / 'log').read_text()[-1500:]}") from None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.join()
    if run.submitted_at_s.value:
        text += f", submitted in {run.submitted_at_s.value - started_at_s:.2f} s"
    return text


def main() -> None:
    options = parse_options()
    for count in options.tasks:
        for name in options.interfaces:
            with start_temporary_cluster(options.nodes, options.slots) as (cluster, _):
                os.environ[CONFIG_VARIABLE] = str(cluster.client_config_path)
                directory = cluster.state_directory.with_name("work")
                directory.mkdir()
                with Client() as client:
                    client.start_pilot("interfaces", options.nodes)
                    client.wait_for_pilot("interfaces", node_count=options.nodes)
                    client.get_task_summary("interfaces")
                    shared_values = (CONTEXT.Value("d", lock=False), CONTEXT.Value("q", lock=False))
                    run = Run("interfaces", count, options.nodes * options.slots, *shared_values)
                    text = time_interface(client, name, run, directory, options.time_limit)
            print(f"{name} {count}: {text}", flush=True)


if __name__ == "__main__":
    main()
