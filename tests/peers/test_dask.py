import time

import dask.array
import dask.dataframe
import numpy
import pandas

from nodelease import Executor


def test_array_survives_reclaims(reclaim_repeatedly):
    def double_slowly(block):
        time.sleep(0.5)
        return 2 * block

    values = numpy.random.default_rng(1).integers(100, size=(1600, 200))
    doubled = dask.array.from_array(values, chunks=(20, 100)).map_blocks(double_slowly, meta=values[:0])
    # Dask would otherwise put six blocks in one call.
    with Executor("peers") as executor, reclaim_repeatedly():
        result = doubled.sum(axis=0).compute(scheduler=executor, chunksize=1)
    numpy.testing.assert_array_equal(result, 2 * values.sum(axis=0))


def test_dataframe(client):
    frame = pandas.DataFrame({"sample": numpy.arange(50_000) % 17, "count": numpy.arange(50_000)})
    with Executor("peers") as executor, dask.config.set(scheduler=executor):
        result = dask.dataframe.from_pandas(frame, npartitions=12).groupby("sample").mean().compute()
    pandas.testing.assert_frame_equal(result.sort_index(), frame.groupby("sample").mean())
    assert client.get_task_summary("peers").counts["succeeded"] > 1
