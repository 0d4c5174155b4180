"""A Dask task that appends starts at most once, so a graph raises instead of repeating or losing rows."""

import contextlib
import os
import sqlite3
import time
from pathlib import Path
from types import SimpleNamespace

import dask.dataframe
import distributed
import pandas
import pytest

from nodelease import Client, Executor, NodeleaseError
from nodelease.client.config import CONFIG_VARIABLE
from nodelease.integrations.dask import NodeleaseCluster
from nodelease.verify.waiting import start_thread, wait_until

TIMEOUT_S = 120
NODE_COUNT = 2
CSV_OPTIONS = {"index": False, "header": False, "chunksize": 1}


@pytest.fixture(scope="module")
def shared_client(start_module_cluster):
    config_path = start_module_cluster(NODE_COUNT, 2).client_config_path
    with pytest.MonkeyPatch.context() as patch, Client(config_path) as client:
        patch.setenv(CONFIG_VARIABLE, str(config_path))
        client.start_pilot("appends", NODE_COUNT)
        yield client


@pytest.fixture
def client(shared_client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shared_client.wait_for_pilot("appends", node_count=NODE_COUNT, timeout_s=TIMEOUT_S)
    with dask.config.set({"dataframe.convert-string": False}):
        yield shared_client


@contextlib.contextmanager
def open_scheduler(backend):
    if backend == "executor":
        executor = Executor("appends")
        try:
            with dask.config.set(scheduler=executor, chunksize=1):
                yield executor
        finally:
            executor.shutdown(cancel_futures=True)
    else:
        with (
            NodeleaseCluster("appends", host="127.0.0.1") as cluster,
            distributed.Client(cluster) as dask_client,
        ):
            dask_client.wait_for_workers(NODE_COUNT, TIMEOUT_S)
            yield dask_client


def reclaim_nodes(client):
    request = client.request_urgent(["true"], nodes=NODE_COUNT, deadline_s=60, walltime_s=60, grace_s=0)
    assert request.status == "granted"


def create_frame(on_first_write):
    """Return the rows 0 to 3 in two partitions. The first write of row 3 calls `on_first_write`."""

    class LastValue:
        def __str__(self):
            if "NODELEASE_NODE" in os.environ and not Path("written").exists():
                Path("written").touch()
                on_first_write()
            return "3"

    return dask.dataframe.from_pandas(pandas.DataFrame({"event": [0, 1, 2, LastValue()]}), npartitions=2)


def write_across_reclaim(client, write):
    future = start_thread(lambda: write(create_frame(lambda: time.sleep(1000))))
    wait_until(lambda: future.done() or Path("written").exists(), TIMEOUT_S, "the write of the last row")
    assert not future.done(), future.result()
    reclaim_nodes(client)
    return future.result(TIMEOUT_S)


@pytest.mark.parametrize("backend", ["executor", "cluster"])
def test_interrupted_append_raises(client, tmp_path, backend):
    path = tmp_path / "all.csv"
    with open_scheduler(backend), pytest.raises(NodeleaseError, match="could repeat or delete rows"):
        write_across_reclaim(client, lambda frame: frame.to_csv(str(path), single_file=True, **CSV_OPTIONS))
    assert "012".startswith("".join(path.read_text().split()))


@pytest.mark.parametrize("backend", ["executor", "cluster"])
@pytest.mark.parametrize("suffix", ["csv", "h5"])
def test_file_of_one_partition_is_written_again(client, tmp_path, backend, suffix):
    def write_files(frame):
        pattern = str(tmp_path / f"part-*.{suffix}")
        if suffix == "csv":
            return frame.to_csv(pattern, **CSV_OPTIONS)
        last_value = frame.compute(scheduler="sync")["event"].iloc[-1]
        lock = SimpleNamespace(acquire=int, release=lambda: str(last_value))  # It blocks after a write.
        numbers = dask.dataframe.from_pandas(pandas.DataFrame({"event": range(4)}), npartitions=2)
        return numbers.to_hdf(pattern, key="/data", mode="w", lock=lock)

    with open_scheduler(backend):
        write_across_reclaim(client, write_files)
    paths = sorted(tmp_path.glob("part-*"))
    frames = [pandas.read_csv(p, names=["event"]) if suffix == "csv" else pandas.read_hdf(p) for p in paths]
    assert list(map(str, pandas.concat(frames)["event"])) == list("0123")


def test_refused_retry_names_the_exception_of_the_append(client, tmp_path):
    path = tmp_path / "all.csv"
    with open_scheduler("cluster") as dask_client:
        frame = create_frame(lambda: os.stat("absent"))
        write = frame.to_csv(str(path), single_file=True, compute=False, **CSV_OPTIONS)
        with pytest.raises(NodeleaseError, match="another attempt after FileNotFoundError"):
            dask_client.compute(write, retries=1)[0].result(TIMEOUT_S)
        assert path.read_text().split() == list("012")

        frame = dask.dataframe.from_pandas(pandas.DataFrame({"event": range(4)}), npartitions=2)
        write = frame.to_sql("events", f"sqlite:///{tmp_path}/rows.db?timeout=0", compute=False)
        with contextlib.closing(sqlite3.connect("rows.db", isolation_level=None)) as connection:
            connection.execute("begin exclusive")
            with pytest.raises(NodeleaseError, match=r"another attempt after .*locked"):
                dask_client.compute(write, retries=1).result(TIMEOUT_S)


def test_lost_result_does_not_truncate_a_complete_file(client, tmp_path):
    path = tmp_path / "all.csv"
    with open_scheduler("cluster") as dask_client:
        write = create_frame(int).to_csv(str(path), single_file=True, compute=False, **CSV_OPTIONS)
        (future,) = dask_client.compute(write)
        future.result(TIMEOUT_S)
        reclaim_nodes(client)  # Dask computes the result again, starting with the first partition.
        wait_until(lambda: future.status == "error", TIMEOUT_S, "the refusal")
        assert isinstance(future.exception(), NodeleaseError)
    assert path.read_text().split() == list("0123")


def test_lost_result_does_not_delete_the_partitions_of_other_workers(client, tmp_path):
    def create_partition(index):
        while index == 3 and not Path("finish").exists():
            time.sleep(0.05)
        return pandas.DataFrame({"event": [index]})

    def count_finished_writes(dask_scheduler):
        return sum(
            "to-hdf" in key[0] and task.state == "memory" for key, task in dask_scheduler.tasks.items()
        )

    def find_first_result_workers(dask_scheduler):
        tasks = dask_scheduler.tasks.items()
        (task,) = [task for key, task in tasks if "to-hdf" in key[0] and key[1] == 0]
        return [worker.name for worker in task.who_has]

    frame = dask.dataframe.from_map(create_partition, range(4), meta={"event": "int64"})
    with open_scheduler("cluster") as dask_client:
        future = start_thread(lambda: frame.to_hdf(str(tmp_path / "all.h5"), "/part*", mode="w"))
        wait_until(
            lambda: dask_client.run_on_scheduler(count_finished_writes) == 3, TIMEOUT_S, "three writes"
        )
        names = dask_client.run_on_scheduler(find_first_result_workers)
        client.cancel_tasks("appends", [int(name.rpartition("-")[2]) for name in names])
        workers = dask_client.cluster.scheduler.workers
        wait_until(lambda: all(each.name not in names for each in workers.values()), TIMEOUT_S, "the loss")
        Path("finish").touch()
        with pytest.raises(NodeleaseError, match="could repeat or delete rows"):
            future.result(TIMEOUT_S)
    with pandas.HDFStore("all.h5", "r") as store:
        assert len(store.keys()) == 3
