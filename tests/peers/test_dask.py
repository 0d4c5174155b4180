import http.client
import os
import signal
import subprocess
import threading
from concurrent.futures import CancelledError

import dask.array
import dask.bag
import dask.dataframe
import distributed
import numpy
import pandas
import psutil
import pytest
from msgspec.structs import replace

from nodelease import Executor, InvalidInputError
from nodelease.integrations.dask import NodeleaseCluster
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
VALUES = numpy.random.default_rng(1).integers(100, size=(1600, 200))
FRAME = pandas.DataFrame({"sample": numpy.arange(50_000) % 17, "count": numpy.arange(50_000)})


def create_column_sums(step_command):
    def double_after_probe(block):
        subprocess.run(step_command, check=True, stdout=subprocess.DEVNULL)
        return 2 * block

    blocks = dask.array.from_array(VALUES, chunks=(20, 100))
    return blocks.map_blocks(double_after_probe, meta=VALUES[:0]).sum(axis=0)


def test_array_survives_reclaims(client, reclaimer):
    sums = create_column_sums(reclaimer.create_step_command(is_task=True))
    with Executor("peers") as executor, reclaimer.reclaim_repeatedly():
        result = sums.compute(scheduler=executor, chunksize=1)  # Dask would put six blocks in one call.
    numpy.testing.assert_array_equal(result, 2 * VALUES.sum(axis=0))


def test_dataframe(client):
    with Executor("peers") as executor, dask.config.set(scheduler=executor):
        result = dask.dataframe.from_pandas(FRAME, npartitions=12).groupby("sample").mean().compute()
    pandas.testing.assert_frame_equal(result.sort_index(), FRAME.groupby("sample").mean())
    assert client.get_task_summary("peers").counts["succeeded"] > 1


def test_function_that_raises_is_a_failed_task_and_uses_retries(client):
    with Executor("peers", retries=1) as executor, pytest.raises(ZeroDivisionError):
        dask.delayed(divmod)(1, 0).compute(scheduler=executor)
    assert [(task.state, task.attempt_count) for task in client.list_tasks("peers")] == [("failed", 2)]


def count_words():
    words = dask.bag.from_sequence([f"word{index % 20}" for index in range(400)], npartitions=8)
    return words.groupby(lambda word: word).starmap(lambda word, group: (word, len(group)))


def test_executor_never_shuffles_on_the_disk_of_a_node(client):
    earlier_counts = count_words()  # A bag selects its shuffle when it is built.
    earlier_executor = Executor("peers")
    with Executor("peers") as executor:
        earlier_executor.shutdown()
        counts = count_words().compute(scheduler=executor, chunksize=1)
        assert sorted(counts) == sorted((f"word{index}", 20) for index in range(20))
        frame = dask.dataframe.from_pandas(FRAME, npartitions=4)
        assert len(frame.shuffle("sample").compute(scheduler=executor)) == len(FRAME)
        for graph in (earlier_counts, frame.shuffle("sample", shuffle_method="disk")):
            with pytest.raises(InvalidInputError, match="shuffles on disk"):
                graph.compute(scheduler=executor)
    assert dask.config.get("dataframe.shuffle.method", None) is None


def test_workers_have_the_environment_of_a_nanny(client):
    with NodeleaseCluster("peers", host="127.0.0.1") as cluster, distributed.Client(cluster) as dask_client:
        dask_client.wait_for_workers(4, timeout=TIMEOUT_S)
        assert len(set(dask_client.run(hash, "word").values())) == 1
        assert set(dask_client.run(lambda: os.environ.get("OMP_NUM_THREADS")).values()) == {"1"}


def test_no_task_data_is_served_without_the_key(client):
    with NodeleaseCluster("peers", host="127.0.0.1") as cluster, distributed.Client(cluster) as dask_client:
        dask_client.wait_for_workers(1, timeout=TIMEOUT_S)
        worker_port = dask_client.run(lambda dask_worker: dask_worker.http_server.port).popitem()[1]
        scheduler_port = cluster.scheduler.http_server.port
        for port, path in [
            (scheduler_port, "/info/main/exceptions.html"),
            (scheduler_port, "/json/identity.json"),
            (worker_port, "/metrics"),
        ]:
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)
            connection.request("GET", path)
            assert connection.getresponse().status == 404, path
            connection.close()


@pytest.mark.parametrize("checks_exit_code", [True, False])
def test_task_whose_subprocess_gets_the_signal_runs_again(idle_client, tmp_path, checks_exit_code):
    def run_script(index):
        script = f"test -e reclaimed || {{ touch started{index}; exec sleep 1000; }}; echo complete"
        return subprocess.run(["sh", "-c", script], check=checks_exit_code, capture_output=True).stdout

    client = idle_client
    client.start_pilot("peers", 4, notice_s=20)
    with NodeleaseCluster("peers", host="127.0.0.1") as cluster, distributed.Client(cluster) as dask_client:
        dask_client.wait_for_workers(4, timeout=TIMEOUT_S)
        blocks = dask_client.scatter(list(range(400)))  # A worker stays until it has copied these.
        futures = [
            dask_client.submit(run_script, index, workers=[address], allow_other_workers=True)
            for index, address in enumerate(cluster.scheduler.workers)
        ]
        wait_until(lambda: len(list(tmp_path.glob("started*"))) == 4, TIMEOUT_S, "each subprocess")
        (tmp_path / "reclaimed").touch()
        request = client.request_urgent(["true"], nodes=2, deadline_s=60, grace_s=20, walltime_s=30)
        assert request.status == "granted"
        completed = distributed.as_completed(futures, with_results=True, timeout=TIMEOUT_S)
        assert next(completed)[1] == b"complete\n"
        assert dask_client.gather(blocks) == list(range(400))


def test_outcome_is_discarded_before_the_event_loop_has_seen_the_signal(client, tmp_path):
    async def signal_first_worker():  # It runs in the worker's event loop, and never yields to it.
        if (tmp_path / "signalled").exists():
            return "complete"
        (tmp_path / "signalled").touch()
        signal.raise_signal(signal.SIGTERM)
        return "interrupted"

    with NodeleaseCluster("peers", host="127.0.0.1") as cluster, distributed.Client(cluster) as dask_client:
        dask_client.wait_for_workers(2, timeout=TIMEOUT_S)
        assert dask_client.submit(signal_first_worker).result(TIMEOUT_S) == "complete"


@pytest.mark.parametrize(("signals_worker", "expected"), [(True, "complete"), (False, -signal.SIGTERM)])
def test_subprocess_that_is_signalled_before_its_worker(client, tmp_path, signals_worker, expected):
    def signal_descendants_first():  # The order of Slurm's proctrack/linuxproc.
        if (tmp_path / "signalled").exists():
            return "complete"
        (tmp_path / "signalled").touch()
        process = subprocess.Popen(["sleep", "1000"])
        for descendant in psutil.Process().children(recursive=True):
            descendant.terminate()
        if signals_worker:
            threading.Timer(1, os.kill, (os.getpid(), signal.SIGTERM)).start()
        return process.wait()

    with NodeleaseCluster("peers", host="127.0.0.1") as cluster, distributed.Client(cluster) as dask_client:
        dask_client.wait_for_workers(2, timeout=TIMEOUT_S)
        assert dask_client.submit(signal_descendants_first).result(TIMEOUT_S) == expected


def test_cluster_survives_reclaims(client, reclaimer):
    sums = create_column_sums(reclaimer.create_step_command(is_task=False))
    with NodeleaseCluster("peers", host="127.0.0.1") as cluster, distributed.Client(cluster):
        with reclaimer.reclaim_repeatedly():
            numpy.testing.assert_array_equal(sums.compute(), 2 * VALUES.sum(axis=0))
        frame = dask.dataframe.from_pandas(FRAME, npartitions=12).shuffle("sample")
        result = frame.groupby("sample").mean().compute()
    pandas.testing.assert_frame_equal(result.sort_index(), FRAME.groupby("sample").mean())


def test_scale_retires_surplus_workers_and_adapt_follows_the_backlog(client):
    with (
        NodeleaseCluster("peers", host="127.0.0.1", slots=1, worker_count=3) as cluster,
        distributed.Client(cluster) as dask_client,
    ):
        dask_client.wait_for_workers(3, timeout=TIMEOUT_S)
        futures = dask_client.scatter(list(range(40)))
        cluster.scale(1)
        wait_until(lambda: len(cluster.allocation.list_workers()) == 1, TIMEOUT_S, "one worker")
        assert dask_client.gather(futures) == list(range(40))
        cluster.adapt(maximum=4)
        event = distributed.Event()
        waits = dask_client.map(lambda _: event.wait(), range(200))
        dask_client.wait_for_workers(4, timeout=TIMEOUT_S)
        event.set()
        assert all(dask_client.gather(waits))
        assert len(cluster.allocation.list_workers()) == 4


@pytest.mark.release  # The workers must start within a real loan of 45 s.
def test_worker_is_retired_before_its_loan_ends(idle_client):
    client = idle_client
    client.start_pilot("peers", 1, max_nodes=4, notice_s=8, walltime_s=600)
    client.wait_for_pilot("peers", timeout_s=TIMEOUT_S)
    client.submit_job(["sleep", "1000"], nodes=1, walltime_s=45)
    job = client.submit_job(["sleep", "1000"], nodes=3, walltime_s=600)
    with (
        NodeleaseCluster("peers", host="127.0.0.1", min_loan_s=15) as cluster,
        distributed.Client(cluster) as dask_client,
    ):
        dask_client.wait_for_workers(3, timeout=TIMEOUT_S)
        assert client.get_pilot("peers").loaned_node_count == 2
        futures = dask_client.scatter(list(range(40)))
        assert all(dask_client.has_what().values())
        wait_until(lambda: client.get_job(job.id).state == "running", TIMEOUT_S, "the end of the loan")
        assert dask_client.gather(futures) == list(range(40))


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGUSR1])
def test_worker_is_retired_before_its_node_goes(idle_client, signal_number):
    client = idle_client
    client.start_pilot("peers", 4, notice_s=20, signal_number=int(signal_number))
    with (
        NodeleaseCluster("peers", host="127.0.0.1", slots=2) as cluster,
        distributed.Client(cluster) as dask_client,
    ):
        dask_client.wait_for_workers(4, timeout=120)
        futures = dask_client.scatter(list(range(40)))  # Scattered data cannot be recomputed.
        assert all(dask_client.has_what().values())
        request = client.request_urgent(["true"], nodes=2, deadline_s=60, grace_s=20, walltime_s=30)
        assert request.status == "granted"
        assert dask_client.gather(futures) == list(range(40))
    counts = client.get_task_summary("peers").counts
    assert counts["queued"] == counts["running"] == 0


def test_futures_raise_after_the_end_of_the_allocation(client):
    with (
        NodeleaseCluster("peers", host="127.0.0.1", worker_count=0) as cluster,
        distributed.Client(cluster) as dask_client,
    ):
        future = dask_client.submit(abs, -1)
        client.stop_pilot("peers")
        client.wait_for_pilot_end("peers")
        client.delete_pilot("peers", force=True)
        with pytest.raises(CancelledError):
            future.result(TIMEOUT_S)


def test_scale_and_adapt_take_the_options_of_dask(client, monkeypatch):
    def wait_for_workers(count):
        wait_until(lambda: len(cluster.scheduler.workers) == count, TIMEOUT_S, f"{count} workers")

    with NodeleaseCluster("peers", host="127.0.0.1", worker_count=0) as cluster:
        with pytest.raises(InvalidInputError, match="report no size"):
            cluster.scale(memory="1GB")
        nodes = [replace(node, memory_mb=1000) for node in client.list_nodes()]
        monkeypatch.setattr(type(client), "list_nodes", lambda _: nodes)
        cluster.scale(memory="1GB")
        wait_for_workers(1)
        cluster.scale(cores=3)
        wait_for_workers(2)
        cluster.adapt(minimum_cores=5, maximum_cores=7, interval="100ms", wait_count=3, target_duration="1s")
        wait_for_workers(3)


def test_worker_has_the_memory_limit_of_its_task(client):
    with (
        NodeleaseCluster("peers", host="127.0.0.1", slots=1, memory_mb=700) as cluster,
        distributed.Client(cluster) as dask_client,
    ):
        dask_client.wait_for_workers(1, timeout=TIMEOUT_S)
        limits = dask_client.run(lambda dask_worker: dask_worker.memory_manager.memory_limit)
        assert set(limits.values()) == {700 * 2**20}
