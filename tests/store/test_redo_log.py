import pytest

from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.store import redo_log
from nodelease.store.writer import FencedError, acquire_writer

OLD_VALUES = {"key/deleted": b"old", "key/0": b"old"}
NEW_VALUES = {f"key/{index}": b"new" for index in range(5)}
TRANSACTION_COUNT = 7  # With two values and checksums in a part: one cleanup, three stored, three applied.
COMMIT_POINT = 4


async def test_member_restarts_after_a_commit_above_10_mib(single_store):
    expected = {f"key/{index:02}": bytes([index]) * 2**20 for index in range(11)}
    async with single_store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        await writer.commit(expected)
    single_store.kill_members("a")
    single_store.start_members("a")
    await single_store.wait_for_members()
    async with single_store.create_client() as client:
        assert await client.get_prefix("key/") == expected
        assert await client.get_prefix("store/redo") == {}


async def test_split_commit_is_atomic_if_its_writer_ends_after_any_transaction(single_store, monkeypatch):
    monkeypatch.setattr(redo_log, "MAX_PART_OPERATIONS", 4)
    async with single_store.create_client() as client, single_store.create_client() as failing_client:
        call, remaining_count = failing_client.call, 0

        async def call_until_failure(*arguments):
            nonlocal remaining_count
            if (remaining_count := remaining_count - 1) < 0:
                raise UnavailableError("the writer has ended")
            return await call(*arguments)

        writer = await acquire_writer(client, "guard", 1)
        for applied_count in range(TRANSACTION_COUNT):
            await writer.commit({}, delete_ranges=[("key/", "key0")])
            await writer.commit(OLD_VALUES)
            failing_client.call = call
            failing_writer = await acquire_writer(failing_client, "guard", 2 * applied_count + 2)
            failing_client.call, remaining_count = call_until_failure, applied_count
            with pytest.raises(UnavailableError, match="has ended"):
                await failing_writer.commit(NEW_VALUES, deletes=["key/deleted"])
            writer = await acquire_writer(client, "guard", 2 * applied_count + 3)
            expected = NEW_VALUES if applied_count >= COMMIT_POINT else OLD_VALUES
            assert await client.get_prefix("key/") == expected, f"{applied_count=}"
        assert await client.get_prefix("store/redo") == {}


async def test_fenced_writer_stores_no_part(single_store, monkeypatch):
    monkeypatch.setattr(redo_log, "MAX_PART_OPERATIONS", 4)
    async with single_store.create_client() as client:
        old_writer = await acquire_writer(client, "guard", 1)
        await acquire_writer(client, "guard", 2)
        with pytest.raises(FencedError):
            await old_writer.commit(NEW_VALUES)
        assert await client.get_prefix("store/redo") == await client.get_prefix("key/") == {}


def test_value_above_one_part_is_refused_before_any_transaction():
    operations = [redo_log.create_put(b"key", bytes(redo_log.MAX_PART_BYTES))]
    with pytest.raises(NodeleaseError, match=r"b'key'.*MAX_PART_BYTES"):
        next(redo_log.create_transactions(b"guard", operations))
