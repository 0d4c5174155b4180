"""A new pilot with the name of a deleted one repeats its task ids."""

import pytest

from nodelease import Client, NotFoundError
from nodelease.client.client import QueueClient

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
