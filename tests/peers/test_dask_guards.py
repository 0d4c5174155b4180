import concurrent.futures
import contextlib
import pickle
from types import SimpleNamespace

import dask.array
import dask.dataframe
import numpy
import pandas
import pytest
from dask.dataframe.io.hdf import _pd_to_hdf
from dask.dataframe.io.sql import _to_sql_chunk

from nodelease import InvalidInputError, NodeleaseError
from nodelease.functions.dask_guards import find_write_mode, record_write_error, start_write
from nodelease.functions.payloads import encode_call


class PicklingExecutor(concurrent.futures.Executor):
    """Runs in this process what an `Executor` would send to a worker."""

    _max_workers = 1

    def submit(self, function, /, *args, **kwargs):
        request, _ = encode_call((function, args, kwargs), None)
        function, args, kwargs = pickle.loads(request[1:])
        future = concurrent.futures.Future()
        future.set_result(function(*args, **kwargs))
        return future


class FileTarget:
    def __init__(self, directory):
        self.directory = directory

    def __setitem__(self, index, chunk):
        numpy.save(self.directory / str(index[0].start), chunk)


def test_store_is_refused_only_for_its_own_lock(tmp_path):
    array = dask.array.from_array(numpy.ones(4), chunks=2, lock=True) + 1
    array.store(FileTarget(tmp_path), lock=False, scheduler=PicklingExecutor())
    assert numpy.load(tmp_path / "2.npy").tolist() == [2, 2]
    with pytest.raises(InvalidInputError, match="SerializableLock"):
        array.store(FileTarget(tmp_path), scheduler=PicklingExecutor())


def test_store_in_a_copy_of_the_target_is_refused(tmp_path):
    for target in (numpy.zeros(4), numpy.memmap(tmp_path / "volume", float, "w+", shape=4)):
        with pytest.raises(InvalidInputError, match="copy in its memory"):
            dask.array.ones(4, chunks=2).store(target, lock=False, scheduler=PicklingExecutor())


def test_one_hdf_file_under_a_local_lock_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("NODELEASE_ATTEMPT", "1")
    frame = dask.dataframe.from_pandas(pandas.DataFrame({"event": range(4)}), npartitions=2)
    with pytest.raises(InvalidInputError, match="one HDF file under a SerializableLock"):
        frame.to_hdf(tmp_path / "all.h5", key="/part*", scheduler=PicklingExecutor())


@pytest.mark.parametrize(
    "settings",
    [{"scheduler": PicklingExecutor()}, {"scheduler": "processes", "pool": PicklingExecutor()}],
    ids=["scheduler", "pool"],
)
def test_only_repeated_append_to_csv_fails(tmp_path, monkeypatch, settings):
    frame = dask.dataframe.from_pandas(pandas.DataFrame({"event": range(4)}), npartitions=2)
    options = {"index": False, "header": False, "compute_kwargs": settings}
    monkeypatch.setenv("NODELEASE_ATTEMPT", "1")
    frame.to_csv(str(tmp_path / "all.csv"), single_file=True, **options)
    assert (tmp_path / "all.csv").read_text().split() == list("0123")
    monkeypatch.setenv("NODELEASE_ATTEMPT", "2")
    frame.to_csv(str(tmp_path / "part-*.csv"), **options)
    with pytest.raises(NodeleaseError, match="attempt=2"):
        frame.to_csv(str(tmp_path / "all.csv"), single_file=True, **options)


@pytest.mark.parametrize(
    ("name", "mode", "is_repeatable"),
    [("part-*.h5", "w", True), ("part-*.h5", "a", False), ("part-*.h5", "r+", False), ("all.h5", "w", False)],
)
def test_only_repeated_append_to_hdf_fails(tmp_path, monkeypatch, name, mode, is_repeatable):
    frame = dask.dataframe.from_pandas(pandas.DataFrame({"event": range(4)}), npartitions=2)
    monkeypatch.setattr(pandas.DataFrame, "to_hdf", lambda _, path, **options: open(path, "w").close())
    monkeypatch.setenv("NODELEASE_ATTEMPT", "2")
    with contextlib.nullcontext() if is_repeatable else pytest.raises(NodeleaseError, match="attempt=2"):
        frame.to_hdf(tmp_path / name, key="/data", mode=mode, scheduler=PicklingExecutor())
        assert len(list(tmp_path.glob(name))) == 2


@pytest.mark.parametrize("writer", [_pd_to_hdf, _to_sql_chunk])
def test_repeated_append_to_table_fails(writer, monkeypatch):
    monkeypatch.setenv("NODELEASE_ATTEMPT", "2")
    with pytest.raises(NodeleaseError, match="attempt=2"):
        dask.delayed(writer)().compute(scheduler=PicklingExecutor())


class SchedulerTask:
    def __init__(self, state, *dependents):
        self.state, self.dependents, self.metadata = state, set(dependents), None


@pytest.mark.parametrize("state", ["memory", "processing", "waiting"])
def test_truncation_repeats_only_until_a_later_append_has_started(state):
    append = SchedulerTask(state)
    truncation = SchedulerTask("processing", SchedulerTask("released", append))
    scheduler = SimpleNamespace(tasks={"truncate": truncation, "append": append})
    assert start_write(scheduler, "truncate", "truncate") is None
    for expected in (None, "another attempt"):
        assert [start_write(scheduler, mode, mode) for mode in scheduler.tasks] == [expected] * 2


def test_refused_retry_names_the_first_error():
    scheduler = SimpleNamespace(tasks={"key": SchedulerTask("processing")})
    assert start_write(scheduler, "key", "append") is None
    record_write_error(scheduler, "key", "OSError('locked')")
    assert "locked" in start_write(scheduler, "key", "append")


def test_write_modes_of_a_graph(tmp_path):
    def list_modes(*values):
        graph = dask.base.collections_to_expr(list(values)).optimize().__dask_graph__()
        tasks = dask._task_spec.convert_legacy_graph(dict(graph)).values()
        return sorted(filter(None, map(find_write_mode, tasks)))

    frame = dask.dataframe.from_pandas(pandas.DataFrame({"event": range(6)}), npartitions=3) + 1
    expected = ["append", "append", "truncate"]
    assert list_modes(*frame.to_csv(str(tmp_path / "all.csv"), single_file=True, compute=False)) == expected
    assert list_modes(frame.to_hdf(tmp_path / "all.h5", key="/data", mode="w", compute=False)) == expected
    assert list_modes(frame.to_sql("events", "sqlite://", compute=False)) == ["append"] * 4
    assert list_modes(frame.sum()) == []
