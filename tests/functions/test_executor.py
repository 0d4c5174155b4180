import os
import signal
import subprocess
import threading
import time
import traceback
from concurrent.futures import CancelledError
from pathlib import Path
from types import NoneType

import pytest

from nodelease import Client, Executor, InvalidInputError, NotFoundError, TaskFailedError
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120


@pytest.fixture
def cluster(start_default_cluster):
    cluster = start_default_cluster(2, 2)
    with Client() as client:
        client.start_pilot("functions", 2)
        client.wait_for_pilot("functions", node_count=2, timeout_s=TIMEOUT_S)
    return cluster


def test_values_errors_and_large_payloads(cluster, tmp_path):
    def divide(numerator, denominator):
        print("dividing")
        return numerator / denominator

    def raise_unpicklable():
        raise ValueError("holds a lock", threading.Lock())

    def get_identity(_):
        return os.environ["NODELEASE_NODE"], os.environ["NODELEASE_EPOCH"], os.getpid()

    with pytest.raises(NotFoundError):
        Executor("absent")
    with pytest.raises(InvalidInputError, match="cores"):
        Executor("functions", cores=2)
    with Executor("functions") as executor, Executor("functions") as other_executor, Client() as client:
        assert executor.submit(divide, 6, denominator=3).result(TIMEOUT_S) == 2
        assert client.read_task_logs("functions", 1, stream="stderr") == b"dividing\n"
        assert len(set(executor.map(get_identity, range(200), timeout=TIMEOUT_S))) < 50
        squares = executor.map(lambda value: value**2, range(100), timeout=TIMEOUT_S)
        cubes = other_executor.map(lambda value: value**3, range(100), timeout=TIMEOUT_S)
        assert list(zip(squares, cubes, strict=True)) == [(value**2, value**3) for value in range(100)]

        error = executor.submit(divide, 1, 0).exception(TIMEOUT_S)
        assert isinstance(error, ZeroDivisionError)
        assert "in divide" in "".join(traceback.format_exception(error))
        with pytest.raises(ValueError, match="holds a lock"):
            executor.submit(raise_unpicklable).result(TIMEOUT_S)
        with pytest.raises(TypeError, match="pickle"):
            executor.submit(threading.Lock).result(TIMEOUT_S)
        for exit_code in (0, 1, 7):
            with pytest.raises(TaskFailedError, match=f"exit code {exit_code}"):
                executor.submit(os._exit, exit_code).result(TIMEOUT_S)
        with pytest.raises(TaskFailedError, match="its time limit"):
            executor.submit_with_options({"time_limit_s": 2}, time.sleep, 1000).result(TIMEOUT_S)

        data = os.urandom(5 * 2**20)
        assert executor.submit(lambda value: value[::-1], data).result(TIMEOUT_S) == data[::-1]
        assert not list(tmp_path.glob(".nodelease-call-*"))
        sizes = range(5000, 5040)
        assert list(executor.map(bytes, sizes, timeout=TIMEOUT_S)) == list(map(bytes, sizes))
        command_id = client.submit_tasks("functions", [["head", "-c", "5000", "/dev/zero"]]).id_ranges[0][0]
        client.wait_for_tasks("functions", timeout_s=TIMEOUT_S)
        client.delete_stdout_files("functions", [-1, 0, 1, command_id + 1, 2**62])
    assert [path.name for path in cluster.state_directory.rglob("*.stdout")] == [f"{command_id}.1.stdout"]
    with pytest.raises(RuntimeError, match="shutdown"):
        executor.submit(int)


def test_call_leaves_no_state_and_shutdown_cancels(cluster, tmp_path):
    fifo_path = tmp_path / "fifo"
    os.mkfifo(fifo_path)
    reader = os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK)

    def start_descendant():
        with open(fifo_path, "wb") as writer:
            subprocess.run(["sh", "-c", "setsid sleep 1000 &"], stdout=writer, check=True)

    def change_state(_):
        previous_state = os.environ.get("CHANGED"), os.environ["PATH"], os.getcwd()
        os.environ["CHANGED"] = os.environ["PATH"] = "1"
        del os.environ["NODELEASE_NODE"]  # Raises unless it was restored.
        os.chdir("/")
        return previous_state

    executor = Executor("functions")
    executor.submit(start_descendant).result(TIMEOUT_S)
    assert os.read(reader, 1) == b""  # A live writer would raise BlockingIOError.
    os.close(reader)
    states = set(executor.map(change_state, range(20), timeout=TIMEOUT_S))
    assert states == {(None, os.environ["PATH"], str(tmp_path))}

    futures = [executor.submit(time.sleep, 1000) for _ in range(300)]
    with Client() as client:
        wait_until(
            lambda: client.get_task_summary("functions").counts["running"], TIMEOUT_S, "a running call"
        )
        executor.shutdown(cancel_futures=True)
        counts = client.get_task_summary("functions").counts
    assert counts["queued"] == counts["running"] == 0
    for future in futures:
        with pytest.raises(CancelledError):
            future.result(0)


def test_futures_stay_pending_across_reclaim_and_failover(cluster, tmp_path):
    def wait_for_release(index):
        Path(f"started-{index}").touch()
        while not Path("release").exists():
            time.sleep(0.02)
        return index, int(os.environ["NODELEASE_ATTEMPT"])

    with Client() as client, Executor("functions") as executor:
        try:
            futures = [executor.submit(wait_for_release, index) for index in range(12)]
            wait_until(lambda: len(list(tmp_path.glob("started-*"))) >= 4, TIMEOUT_S, "four running calls")
            request = client.request_urgent(["true"], nodes=1, deadline_s=60, grace_s=0, walltime_s=60)
            assert request.status == "granted"
            (pilot,) = [process for process in cluster.list_processes() if process.role == "pilot"]
            os.kill(pilot.pid, signal.SIGKILL)
            assert not any(future.done() for future in futures)
        finally:
            (tmp_path / "release").touch()
        results = [future.result(TIMEOUT_S) for future in futures]
    assert [index for index, _ in results] == list(range(12))
    assert sum(attempt > 1 for _, attempt in results) >= 2


def test_call_whose_result_is_purged_unread_fails(cluster, monkeypatch):
    read_task_results, is_purged = Client.read_task_results, threading.Event()

    def read_after_purge(client, pilot, cursor=None, **options):
        assert cursor is None or is_purged.wait(TIMEOUT_S)
        return read_task_results(client, pilot, cursor, **options)

    monkeypatch.setattr(Client, "read_task_results", read_after_purge)
    with Executor("functions") as executor, Client(timeout_s=TIMEOUT_S) as client:
        future = executor.submit(abs, -1)
        wait_until(lambda: client.get_task_summary("functions").counts["succeeded"], TIMEOUT_S, "the result")
        client.purge_tasks("functions", None)
        is_purged.set()
        with pytest.raises(NotFoundError, match="task 1 of pilot functions was purged"):
            future.result(TIMEOUT_S)


def test_oversized_call_fails_alone_and_a_received_value_does_not_stop_an_export(cluster):
    with Executor("functions") as executor, executor._condition:  # The lock makes the calls one batch.
        futures = [executor.submit_with_options({"slots": slots}, bytes, 10_000) for slots in (1, 99, 1)]
    assert [type(future.exception()) for future in futures] == [NoneType, InvalidInputError, NoneType]
    with Client() as client:
        assert [result.stdout for result in client.iterate_task_results("functions")] == [None, None]


def test_call_runs_in_the_directory_of_its_submission(cluster, tmp_path, monkeypatch):
    directories, futures = [tmp_path / name for name in "abc"], []
    with Executor("functions") as executor, Executor("functions", working_directory=".") as fixed_executor:
        for directory in directories:
            directory.mkdir()
            monkeypatch.chdir(directory)
            futures.append(executor.submit(Path.cwd))
        assert [future.result(TIMEOUT_S) for future in futures] == directories
        assert fixed_executor.submit(Path.cwd).result(TIMEOUT_S) == tmp_path
