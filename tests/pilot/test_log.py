"""The queue's log on a real store."""

import asyncio
import random

import pytest

from nodelease.pilot.log import MAX_PART_BYTES, SEGMENT_BYTES, QueueLog
from nodelease.pilot.records import Admitted, Submitted
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.tasks import Submission
from nodelease.store.writer import FencedError
from tests.store.harness import StoreCluster

PREFIX = "queues/queue/log/"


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


def create_record(padding):
    return Submitted(Submission(key="key", tasks=[]), padding)


async def open_log(client, incarnation, archive_directory=None):
    log = await QueueLog.open(client, "queue", incarnation, archive_directory and str(archive_directory))
    return log, [record async for batch in log.read_batches() for record in batch]


def test_batch_counts_only_with_all_of_its_parts(run_with_client):
    async def check_log(client):
        large_record = create_record(random.randbytes(4 * MAX_PART_BYTES))
        first_log, _ = await open_log(client, 1)
        await first_log.write_batch([large_record])
        await first_log.write_batch([Admitted(1), large_record])
        await client.delete(max(await client.get_prefix(PREFIX)))
        second_log, records = await open_log(client, 2)
        assert records == [large_record]
        with pytest.raises(FencedError):
            await first_log.write_batch([])
        await second_log.write_batch([Admitted(2)])
        assert (await open_log(client, 3))[1] == [large_record, Admitted(2)]

    run_with_client(check_log)


@pytest.mark.parametrize("archive_name", [None, "archive", "missing"])
def test_sealing_replaces_batches_with_one_key(run_with_client, tmp_path, archive_name):
    async def check_log(client):
        expected_records = [create_record(bytes([index]) * (SEGMENT_BYTES // 8)) for index in range(8)]
        log, _ = await open_log(client, 1, archive_directory)
        for record in expected_records:
            await log.write_batch([record])
        await asyncio.gather(log.seal_segment(), log.write_batch([Admitted(1)]))
        assert len(await client.get_prefix(PREFIX)) == 2
        assert (await open_log(client, 2, archive_directory))[1] == [*expected_records, Admitted(1)]
        if archive_name == "archive":
            (segment_path,) = archive_directory.iterdir()
            segment_path.unlink()
            with pytest.raises(NodeleaseError, match=segment_path.name):
                await open_log(client, 3, archive_directory)

    (tmp_path / "archive").mkdir()
    archive_directory = archive_name and tmp_path / archive_name
    run_with_client(check_log)
