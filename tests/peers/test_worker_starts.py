"""The start and the end of Parsl's and Dask's workers. Each test has its own pilot on one cluster."""

import colorsys
import functools
import http.server
import itertools
import multiprocessing
import os
import signal
import sys
import time
from pathlib import Path

import distributed
import parsl
import pytest
from parsl.app.errors import AppException
from parsl.executors.high_throughput.executor import DEFAULT_LAUNCH_CMD
from parsl.jobs.states import JobState

from nodelease import Allocation, Client
from nodelease.integrations import dask
from nodelease.integrations.parsl import MAX_START_FAILURES, NodeleaseExecutor, NodeleaseProvider
from nodelease.verify.waiting import start_thread, wait_until

TIMEOUT_S = 120
PILOT_NUMBERS = itertools.count(1)
WAIT_SCRIPT = "until test -e released; do sleep 0.1; done"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, 1, replicas=1)


@pytest.fixture
def pilot(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    monkeypatch.chdir(tmp_path)
    with Client(timeout_s=TIMEOUT_S) as client:
        name = client.start_pilot(f"p{next(PILOT_NUMBERS)}", 2, notice_s=10 * TIMEOUT_S).name
        client.wait_for_pilot(name, node_count=2, timeout_s=TIMEOUT_S)
        yield name
        client.cancel_tasks(name, None)
        client.stop_pilot(name)
        client.wait_for_pilot_end(name, timeout_s=TIMEOUT_S)


@pytest.fixture
def load_parsl():
    """Its teardown does not wait for unfinished apps."""
    yield lambda executor: parsl.load(parsl.Config(executors=[executor], initialize_logging=False))
    parsl.dfk().cleanup()
    parsl.clear()


def create_provider_executor(pilot, **options):
    return parsl.HighThroughputExecutor(provider=NodeleaseProvider(pilot), address="127.0.0.1", **options)


def test_app_that_exits_fails_alone(pilot, load_parsl):
    @parsl.python_app
    def exit_process():
        raise SystemExit(2)

    load_parsl(NodeleaseExecutor(pilot))
    running_app = parsl.bash_app(lambda: WAIT_SCRIPT)()
    assert isinstance(exit_process().exception(TIMEOUT_S), AppException)
    Path("released").touch()
    assert running_app.result(TIMEOUT_S) == parsl.bash_app(lambda: "true")().result(TIMEOUT_S) == 0


def test_app_gets_a_staged_http_input(pilot, load_parsl):
    @parsl.python_app
    def read_input(inputs=()):
        with open(inputs[0].filepath) as file:
            return file.read()

    Path("served").mkdir()
    Path("served/input.txt").write_text("data")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory="served")
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        start_thread(server.handle_request)
        load_parsl(NodeleaseExecutor(pilot))
        file = parsl.File(f"http://127.0.0.1:{server.server_port}/input.txt")
        assert read_input(inputs=[file]).result(TIMEOUT_S) == "data"


def test_directory_at_the_end_of_sys_path_shadows_no_module_in_an_app(pilot, load_parsl, monkeypatch):
    @parsl.python_app
    def convert_color():
        return __import__("colorsys").rgb_to_hsv(1, 0, 0)

    Path("library").mkdir()
    Path("library/colorsys.py").write_text("def rgb_to_hsv(*_):\n    return 'old copy'\n")
    monkeypatch.setattr(sys, "path", [*sys.path, os.path.abspath("library")])
    load_parsl(create_provider_executor(pilot))
    assert convert_color().result(TIMEOUT_S) == colorsys.rgb_to_hsv(1, 0, 0)


def test_node_that_starts_no_manager_fails_no_app_while_another_manager_is_starting(pilot, load_parsl):
    script = f"test $NODELEASE_NODE != node0001 || exit 1; {WAIT_SCRIPT}; {DEFAULT_LAUNCH_CMD}"
    load_parsl(executor := create_provider_executor(pilot, launch_cmd=script))
    futures = [parsl.bash_app(lambda: "true")() for _ in range(3)]  # Enough for a manager on each node.
    allocations = executor.provider._allocations
    [(job_id, allocation)] = wait_until(lambda: list(allocations.items()), TIMEOUT_S, "the block")
    wait_until(lambda: allocation.status.failure_count >= MAX_START_FAILURES, TIMEOUT_S, "the failures")
    assert executor.provider.status([job_id])[0].state == JobState.RUNNING
    Path("released").touch()
    assert [future.result(TIMEOUT_S) for future in futures] == [0] * 3


@pytest.mark.parametrize(
    "resize",
    [lambda workers: workers.scale(1), lambda workers: workers.adapt(minimum=1, maximum=1)],
    ids=["scale", "adapt"],
)
def test_surplus_dask_worker_that_connects_later_is_retired(pilot, monkeypatch, resize):
    def create_blocked_allocation(name, command, *arguments, **options):
        command = ["sh", "-c", f'{WAIT_SCRIPT}; exec "$@"', "sh", *command]
        return Allocation(name, command, *arguments, **options)

    monkeypatch.setattr(dask, "Allocation", create_blocked_allocation)
    with dask.NodeleaseCluster(pilot, host="127.0.0.1", worker_count=2) as workers:
        workers.allocation.wait_for_workers(2, timeout_s=TIMEOUT_S)
        resize(workers)
        Path("released").touch()
        wait_until(
            lambda: len(workers.scheduler.workers) == len(workers.allocation.list_workers()) == 1,
            TIMEOUT_S,
            "one worker",
        )


def test_idle_dask_workers_free_their_nodes_before_the_end_of_the_notice(pilot):
    with (
        dask.NodeleaseCluster(pilot, host="127.0.0.1") as workers,
        distributed.Client(workers) as dask_client,
        Client() as client,
    ):
        dask_client.wait_for_workers(2, timeout=TIMEOUT_S)
        client.stop_pilot(pilot)
        wait_until(lambda: client.get_status().node_counts == {"free": 2}, TIMEOUT_S, "two free nodes")


def test_forked_child_of_a_dask_task_can_be_terminated(pilot):
    def terminate_child():
        process = multiprocessing.get_context("fork").Process(target=time.sleep, args=(TIMEOUT_S / 4,))
        process.start()
        process.terminate()
        process.join()
        return process.exitcode

    with dask.NodeleaseCluster(pilot, host="127.0.0.1") as workers, distributed.Client(workers) as client:
        assert client.submit(terminate_child).result(TIMEOUT_S) == -signal.SIGTERM
