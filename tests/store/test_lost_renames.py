"""The names in `member/snap` after a power loss that undoes one of etcd's renames."""

import asyncio
import shutil

from aetcd import rpc

from nodelease.store.lost_renames import read_applied_index
from tests.store.harness import WAIT_TIMEOUT_S, wait_until

SNAPSHOT_ENTRY_COUNT = 5000


async def test_member_starts_with_every_write_whichever_rename_is_lost(single_store, tmp_path):
    store, directory = single_store, single_store.directory / "a/member/snap"
    async with store.create_client() as client:
        channel = client.channels[0]
        await client.put("before", b"kept")
        (tmp_path / "former.db").hardlink_to(directory / "db")
        await channel.maintenance.Defragment(rpc.DefragmentRequest())
        await client.put("after", b"kept")
        for _ in range(SNAPSHOT_ENTRY_COUNT // 250):
            await asyncio.gather(*(channel.kv.Put(rpc.PutRequest(key=b"filler")) for _ in range(250)))

        async def has_snapshot():
            return list(directory.glob("*-*.snap"))

        await wait_until(has_snapshot)
        await client.put("last", b"kept")
        index = (await channel.get_status(WAIT_TIMEOUT_S)).raftAppliedIndex
    store.kill_members("a")
    assert read_applied_index(tmp_path / "former.db") < SNAPSHOT_ENTRY_COUNT
    assert SNAPSHOT_ENTRY_COUNT < read_applied_index(directory / "db") <= index
    # The former names of a defragmented database, and the two of a received one.
    for former_name in ("db.tmp.123", "tmp456", f"{1:016x}.snap.db"):
        (directory / "tmp789").write_bytes((directory / "db").read_bytes()[:10_000])  # A partial transfer.
        (directory / "db").rename(directory / former_name)
        shutil.copy(tmp_path / "former.db", directory / "db")
        store.start_members("a")
        await store.wait_for_members()
        async with store.create_client() as client:
            assert [await client.get(key) for key in ("before", "after", "last")] == [b"kept"] * 3
        store.kill_members("a")
