"""A new pilot with the name of a deleted one repeats its task ids."""

import threading
from concurrent.futures import BrokenExecutor

import pytest

from nodelease import Client, Executor, NotFoundError
from nodelease.client.client import QueueClient
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120


def test_task_ids_do_not_reach_the_next_queue(start_default_cluster):
    start_default_cluster(1, 1)
    with Client() as client, QueueClient() as queue_client:

        def replace_pilot(_):
            client.stop_pilot("tomo")
            client.wait_for_pilot_end("tomo", timeout_s=TIMEOUT_S)
            client.delete_pilot("tomo", force=True)
            client.start_pilot("tomo", 1)
            client.submit_tasks("tomo", [["true"]])

        client.start_pilot("tomo", 1)
        queue_client.submit_tasks("tomo", [["sleep", "1000"]])
        with pytest.raises(NotFoundError, match="was deleted"):
            client.wait_for_tasks("tomo", [1], timeout_s=TIMEOUT_S, on_progress=replace_pilot)
        with pytest.raises(NotFoundError, match="was deleted"):
            queue_client.cancel_tasks("tomo", [1])
        assert client.wait_for_tasks("tomo", [1], timeout_s=TIMEOUT_S).counts["succeeded"] == 1


def test_future_gets_no_value_from_the_next_queue(start_default_cluster, monkeypatch):
    def read_after_replacement(*arguments, **options):
        is_replaced.wait(TIMEOUT_S)
        return read_results(*arguments, **options)

    start_default_cluster(1, 1)
    with Client() as client:
        client.start_pilot("tomo", 1)
        executor, is_replaced = Executor("tomo"), threading.Event()
        read_results = executor._client.read_task_results
        monkeypatch.setattr(executor._client, "read_task_results", read_after_replacement)
        future = executor.submit(str, "own value")
        wait_until(lambda: client.get_task_summary("tomo").counts["succeeded"], TIMEOUT_S, "the call")
        client.stop_pilot("tomo")
        client.wait_for_pilot_end("tomo", timeout_s=TIMEOUT_S)
        client.delete_pilot("tomo", force=True)
        client.start_pilot("tomo", 1)
        with Executor("tomo") as next_executor:
            next_executor.submit(str, "foreign value").result(TIMEOUT_S)
        is_replaced.set()
        with pytest.raises(BrokenExecutor, match="was deleted"):
            future.result(TIMEOUT_S)
        executor.shutdown()
