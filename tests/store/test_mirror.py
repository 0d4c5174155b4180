import asyncio

import pytest
from aetcd import rpc

from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.store.maintenance import compact_history
from nodelease.store.mirror import BARRIER_KEY, Mirror, MirrorError, RevisionMerger
from nodelease.store.writer import GENERATION_KEY, acquire_writer


class Copy(dict):
    load_count = 0

    def replace_values(self, values):
        self.load_count += 1
        self.clear()
        self.update(values)

    def add_changes(self, changes):
        self.update(changes)
        for key in [key for key, value in changes.items() if value is None]:
            del self[key]


def create_events(revision, value=b"a"):
    event = rpc.Event()
    event.kv.key, event.kv.value, event.kv.mod_revision = b"key", value, revision
    return [event]


def test_change_counts_when_a_second_member_reports_it():
    merger = RevisionMerger(5, 2)
    assert merger.add_events(0, 5, create_events(7)) is None
    assert merger.add_events(0, 5, create_events(7)) is None  # After a new connection.
    assert merger.add_events(1, 5, create_events(7)) == {"key": b"a"}
    assert merger.add_events(2, 5, create_events(7)) is None
    assert merger.revision == 7


@pytest.mark.parametrize("events", [create_events(7, b"b"), create_events(8)], ids=["corrupt", "dropped"])
def test_members_that_differ_end_the_copy(events):
    merger = RevisionMerger(5, 2)
    merger.add_events(0, 5, create_events(7))
    with pytest.raises(MirrorError, match="two members differ"):
        merger.add_events(1, 5, events)


async def test_copy_equals_the_store_across_lost_members_a_compaction_and_a_restore(store):
    async with store.create_client() as client:
        writer, copy = await acquire_writer(client, "guard", 1), Copy()
        mirror = Mirror(client, "ledger", copy)
        task = asyncio.create_task(mirror.run())

        async def commit_and_compare(puts, deletes=(), term=writer.term):
            await writer.commit(puts | {BARRIER_KEY: b"", "other": b"1"}, deletes)
            await mirror.wait_for_revision(term, writer.revision)
            assert copy == await client.get_prefix("ledger")

        await commit_and_compare({"ledger/a": b"1", "ledger/b": b"2"})
        for name in store.names:
            store.pause_members(name)
            await commit_and_compare({f"ledger/{name}": b"3"}, ["ledger/a"])
            await compact_history(client, writer.revision)
            store.resume_members(name)
        store.kill_members(*store.names)
        store.start_members(*store.names)
        await commit_and_compare({"ledger/c": b"4"})
        load_count, copy["ledger/of another generation"] = copy.load_count, b"5"
        await client.put(GENERATION_KEY.decode(), b"1")
        await mirror.wait_for_revision(1 << GENERATION_SHIFT, writer.revision)
        assert copy.load_count > load_count and copy == await client.get_prefix("ledger")
        task.cancel()
