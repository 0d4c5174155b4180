import time

import dask.array
import dask.dataframe
import distributed
import numpy
import pandas

from nodelease import Executor
from nodelease.integrations.dask import NodeleaseCluster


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


def test_cluster_survives_reclaims(reclaim_repeatedly):
    def square(value):
        time.sleep(0.5)
        return value**2

    with (
        NodeleaseCluster("peers", host="127.0.0.1", slots=1, worker_count=8) as cluster,
        distributed.Client(cluster) as dask_client,
    ):
        dask_client.wait_for_workers(8, timeout=120)
        with reclaim_repeatedly(delay_s=3):
            total = dask_client.submit(sum, dask_client.map(square, range(240))).result()
    assert total == sum(value**2 for value in range(240))


def test_worker_is_retired_before_its_node_goes(client):
    with (
        NodeleaseCluster("peers", host="127.0.0.1", slots=2) as cluster,
        distributed.Client(cluster) as dask_client,
    ):
        dask_client.wait_for_workers(4, timeout=120)
        futures = dask_client.scatter(list(range(40)))  # Scattered data cannot be recomputed.
        assert all(dask_client.has_what().values())
        request = client.request_urgent(["true"], nodes=2, deadline_s=30, grace_s=3, walltime_s=30)
        assert request.status == "granted"
        assert dask_client.gather(futures) == list(range(40))
    counts = client.get_task_summary("peers").counts
    assert counts["queued"] == counts["running"] == 0
