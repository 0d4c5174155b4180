"""The queue's log on a real store."""

import asyncio
import random
from unittest.mock import AsyncMock

import pytest

from nodelease.directory_markers import write_site_id
from nodelease.pilot import views
from nodelease.pilot.log.queue_log import MAX_PART_BYTES, QueueLog
from nodelease.pilot.log.storage import SiteStorage
from nodelease.pilot.queue.records import Admitted, Ended, Placed
from nodelease.pilot.queue.selections import purge_tasks
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.protocol.attempts import AttemptId, Outcome, Output
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.tasks import Submission, TaskSelection, TaskSpec
from nodelease.store.writer import FencedError
from tests.store.harness import StoreCluster

PREFIX = "queues/queue/"


@pytest.fixture
def run_with_client(tmp_path):
    async def call_with_client(function):
        await store.wait_for_members()
        async with store.create_client(*store.names) as client:
            await function(client)

    store = StoreCluster(tmp_path, member_count=1)
    try:
        store.start_members(*store.names, is_new_cluster=True)
        yield lambda function: asyncio.run(call_with_client(function))
    finally:
        store.close()


async def open_log(client, incarnation, archive_directory=None, snapshot_log_bytes=2**30):
    storage = await SiteStorage.open(
        client, "queue", incarnation, archive_directory and str(archive_directory)
    )
    log = QueueLog(storage, "queue", snapshot_log_bytes)
    return log, await log.recover_queue()


async def write_task(log, queue, stdout):
    task_id = queue.next_id
    append_tasks(queue, Submission(key=str(task_id), tasks=[TaskSpec(command=("true",))]))
    queue.append(Admitted(task_id))
    queue.append(Placed(task_id, "node", 1))
    queue.append(Ended(Outcome(AttemptId(task_id, 1), 1, "exited", 0, 1.0, Output(stdout))))
    log.capture_if_due(queue)
    await log.write_batch(queue.take_records())


async def read_outputs(queue):
    outputs, cursor = [], 0
    while cursor < len(queue.finished_ids):
        page = await views.list_results(queue, cursor)
        outputs, cursor = outputs + [result.stdout for result in page.results], page.next_cursor
    return outputs


def test_batch_counts_only_with_all_of_its_parts(run_with_client):
    async def check_log(client):
        large_output = random.randbytes(4 * MAX_PART_BYTES)
        first_log, first_queue = await open_log(client, 1)
        await write_task(first_log, first_queue, large_output)
        await write_task(first_log, first_queue, large_output[::-1])
        await client.delete(max(await client.get_prefix(f"{PREFIX}log/")))
        second_log, queue = await open_log(client, 2)
        assert await read_outputs(queue) == [large_output]
        with pytest.raises(FencedError):
            first_log.capture_if_due(first_queue)
            await first_log.write_batch([])
        await write_task(second_log, queue, b"third")
        assert await read_outputs((await open_log(client, 3))[1]) == [large_output, b"third"]

    run_with_client(check_log)


@pytest.mark.parametrize("archive_name", [None, "archive", "missing"])
def test_snapshot_replaces_batches_and_purge_deletes_segments(run_with_client, tmp_path, archive_name):
    async def check_log(client):
        outputs = [random.randbytes(100_000) for _ in range(5)]
        log, queue = await open_log(client, 1, archive_directory, snapshot_log_bytes=300_000)
        for output in outputs[:4]:
            await write_task(log, queue, output)
        await asyncio.gather(log.save_snapshot(), write_task(log, queue, outputs[4]))
        assert len(await client.get_prefix(f"{PREFIX}log/")) == 2
        assert list(queue.tasks) == [5]
        assert await read_outputs(queue) == outputs
        log, queue = await open_log(client, 2, archive_directory)
        if archive_name == "archive":
            (segment_path,) = archive_directory.glob("[!.]*")
            segment_path.rename(tmp_path / "moved")
            with pytest.raises(NodeleaseError, match=segment_path.name):
                await read_outputs(queue)
            (tmp_path / "moved").rename(segment_path)
        assert await read_outputs(queue) == outputs

        await purge_tasks(queue, TaskSelection(), AsyncMock())
        log.capture_if_due(queue)
        await log.write_batch(queue.take_records())
        await log.save_snapshot()
        assert sum(map(len, (await client.get_prefix(PREFIX)).values())) < 1000
        assert not list((tmp_path / "archive").glob("[!.]*"))
        _, queue = await open_log(client, 3, archive_directory)
        assert (await read_outputs(queue), queue.next_id, sum(queue.counts.values())) == ([], 6, 0)

    (tmp_path / "archive").mkdir()
    write_site_id([tmp_path / "archive"])
    archive_directory = archive_name and tmp_path / archive_name
    run_with_client(check_log)
