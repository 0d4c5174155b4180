"""Empty Python functions: `nodelease.Executor`, alternating with dask.distributed if that is installed."""

import argparse
import contextlib
import importlib.util
import time

from command_line import parse_count
from peers import SUBMISSION_SIZE, start_dask_client

from nodelease import Client, Executor
from nodelease.verify.temporary_cluster import start_temporary_cluster


def echo_value(value):
    return value


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=parse_count, default=2)
    parser.add_argument("--slots", type=parse_count, default=4)
    parser.add_argument("--dask-workers", type=parse_count, help="single-threaded; default: nodes * slots")
    parser.add_argument("--calls", type=parse_count, nargs="+", default=[10, 10_000])
    parser.add_argument("--repeats", type=parse_count, default=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster, _ = stack.enter_context(start_temporary_cluster(options.nodes, options.slots))
        client = stack.enter_context(Client(cluster.client_config_path))
        client.start_pilot("functions", options.nodes)
        client.wait_for_pilot("functions", node_count=options.nodes)
        executor = stack.enter_context(Executor("functions", cluster.client_config_path))
        systems = {"nodelease": lambda values: list(executor.map(echo_value, values))}
        if importlib.util.find_spec("distributed"):
            worker_count = options.dask_workers or options.nodes * options.slots
            dask = stack.enter_context(start_dask_client(cluster.state_directory.parent, worker_count, 1))
            systems["dask"] = lambda values: dask.gather(
                dask.map(echo_value, values, pure=False, batch_size=SUBMISSION_SIZE)
            )
        for run_calls in systems.values():
            run_calls(list(range(1000)))  # Starts the workers.
        for call_count in options.calls:
            for name, run_calls in list(systems.items()) * options.repeats:
                values, started_at_s = list(range(call_count)), time.perf_counter()
                if run_calls(values) != values:
                    raise SystemExit(f"{name} returned wrong values for {call_count=}")
                duration_s = time.perf_counter() - started_at_s
                print(f"{name}: {call_count} calls in {duration_s:.3f} s, {call_count / duration_s:.0f}/s")


if __name__ == "__main__":
    main()
