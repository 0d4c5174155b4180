"""One changed byte in the database of one member."""

import asyncio
import json
import os
import re

import pytest
from aetcd import rpc

from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.store import checksums, maintenance
from nodelease.store.backup import create_backup, restore_backup
from nodelease.store.client import create_delete, create_put
from nodelease.store.election import Election
from nodelease.store.status import HASH_ERROR
from nodelease.store.writer import GENERATION_KEY, Guard, acquire_writer, encode_guard
from tests.store.harness import WAIT_TIMEOUT_S, wait_until

COMMAND, CHANGED_COMMAND = b"rm -r /data/run-17", b"rm -r /data/run-18"
VALUES = {f"ledger/{index:03}": b"other" for index in range(100)} | {"ledger/job": COMMAND}


async def start_changed_member(store, name, old_bytes, new_bytes):
    async with store.create_client() as client:
        await (await acquire_writer(client, "guard", 1)).commit(VALUES)
    path = store.directory / name / "member/snap/db"

    async def is_flushed():
        return COMMAND in path.read_bytes()

    await wait_until(is_flushed)
    async with store.create_client(name) as client:
        await client.call("maintenance", "Hash", rpc.HashRequest())  # It commits the pending batch.
    store.kill_members(name)
    path.write_bytes(path.read_bytes().replace(old_bytes, new_bytes))
    store.start_members(name)
    await store.wait_for_members()


async def start_corrupt_member(store, name):
    await start_changed_member(store, name, COMMAND, CHANGED_COMMAND)
    async with store.create_client(name) as client:
        assert (await client.get_entry(b"ledger/job")).value == CHANGED_COMMAND


async def test_corrupt_member_is_outvoted_and_reported(store, tmp_path):
    assert store.run_command("status", "--config", store.config_path).returncode == 0
    await start_corrupt_member(store, "a")
    for names in ("abc", "bac", "bca"):
        async with store.create_client(*names) as client:
            assert await client.get_prefix("ledger/") == VALUES
        async with store.create_client(*names) as client:
            assert await client.get("ledger/job") == COMMAND
    async with store.create_client() as client:
        await create_backup(client, tmp_path / "backup.db")
    assert CHANGED_COMMAND not in (tmp_path / "backup.db").read_bytes()
    result = store.run_command("status", "--config", store.config_path)
    assert result.returncode == 1
    assert [member["errors"] for member in json.loads(result.stdout)["members"]] == [[HASH_ERROR], [], []]


@pytest.mark.parametrize("is_raft_leader", [False, True], ids=["first_check", "leader_after_a_compaction"])
async def test_corrupt_member_is_removed_and_copies_the_store_again(store, monkeypatch, is_raft_leader):
    monkeypatch.setattr(maintenance, "MAINTENANCE_INTERVAL_S", 0.2)
    monkeypatch.setattr(maintenance, "RETAINED_INTERVAL_COUNT", 2 if is_raft_leader else 10_000)
    await start_corrupt_member(store, "a")
    async with store.create_client() as client:
        if is_raft_leader:
            leader_channel = client.channels[store.names.index(await store.wait_for_members())]
            target_id = (await client.channels[0].get_status(WAIT_TIMEOUT_S)).header.member_id
            await leader_channel.maintenance.MoveLeader(rpc.MoveLeaderRequest(targetID=target_id))
        writer = await acquire_writer(client, "guard", 2)
        task = asyncio.create_task(maintenance.run_maintenance(client, store.config))

        async def has_exited():
            await writer.commit({})
            return store.processes["a"].poll() is not None

        await wait_until(has_exited)
        store.start_members("a")
        await store.wait_for_members()
        assert not task.done()
        task.cancel()
    async with store.create_client("a") as client:
        assert await client.get_prefix("ledger/") == VALUES
    assert len(list((store.directory / "a").glob("replaced-*"))) == 1


async def flush_database(store, name):
    async with store.create_client(name) as client:
        await client.get_entry(b"any")
        await client.call("maintenance", "Hash", rpc.HashRequest())  # It commits the pending batch.


async def corrupt_running_member(store, name, key="ledger/job", changed_value=CHANGED_COMMAND):
    """etcd maps its database into memory, so it serves the changed bytes once its read buffer is replaced."""
    await flush_database(store, name)
    async with store.create_client(name) as client:
        pattern = re.escape((await client.get_entry(key.encode())).value)
        with (store.directory / name / "member/snap/db").open("r+b") as file:
            for match in re.finditer(pattern, file.read()):
                os.pwrite(file.fileno(), changed_value, match.start())

        async def is_served():
            await client.put("other", b"")
            return (await client.get_entry(key.encode())).value == changed_value

        await wait_until(is_served)


async def commit_values(store, values, incarnation):
    async with store.create_client() as client:
        await (await acquire_writer(client, "guard", incarnation)).commit(values)


@pytest.mark.parametrize("is_raft_leader", [False, True], ids=["corrupt_follower", "corrupt_leader"])
async def test_starting_member_makes_the_healthy_one_lead(store, is_raft_leader):
    await commit_values(store, VALUES, 1)
    await flush_database(store, "c")
    store.kill_members("c")
    leader = await store.wait_for_members("a", "b")
    follower = "a" if leader == "b" else "b"
    corrupt_name, healthy_name = (leader, follower) if is_raft_leader else (follower, leader)
    await corrupt_running_member(store, corrupt_name)
    store.start_members("c")
    assert await store.wait_for_members() == healthy_name
    assert f"agrees with {healthy_name}" in store.read_log("c")


async def put_unchecked_value(store):
    """Write as release 0.5.0 does, so that no checksum shows which member is corrupt."""
    async with store.create_client() as client:
        await client.call("kv", "Put", rpc.PutRequest(key=b"ledger/job", value=COMMAND))


@pytest.mark.parametrize("is_raft_leader", [False, True], ids=["corrupt_follower", "corrupt_leader"])
async def test_empty_member_copies_the_database_that_matches_its_checksums(store, is_raft_leader):
    await commit_values(store, VALUES, 1)
    store.kill_members("c")
    store.erase_disk("c")
    leader = await store.wait_for_members("a", "b")
    await corrupt_running_member(store, leader if is_raft_leader else "ab".replace(leader, ""))
    store.start_members("c")
    await store.wait_for_members()
    async with store.create_client("c") as client:
        assert await client.get("ledger/job") == COMMAND


async def test_empty_member_copies_neither_of_two_differing_databases(store):
    await put_unchecked_value(store)
    store.kill_members("c")
    store.erase_disk("c")
    await store.wait_for_members("a", "b")
    await corrupt_running_member(store, "a")
    store.start_members("c")
    await store.wait_for_log("c", "does not show which is corrupt")
    assert "ledger/job" in store.read_log("c")
    assert not (store.directory / "c/member").exists()


async def test_undecided_member_starts_once_the_corrupt_one_is_emptied(store):
    store.kill_members("c")
    leader = await store.wait_for_members("a", "b")
    async with store.create_client(leader) as client:  # After a new term, c may be sent a snapshot.
        entries = (await client.call("cluster", "MemberList", rpc.MemberListRequest())).members
        [target_id] = [entry.ID for entry in entries if entry.name not in (leader, "c")]
        await client.channels[0].maintenance.MoveLeader(rpc.MoveLeaderRequest(targetID=target_id))
    await put_unchecked_value(store)
    await corrupt_running_member(store, "a")
    store.start_members("c")
    await store.wait_for_log("c", "does not show which is corrupt")
    store.kill_members("a")
    store.erase_disk("a")
    store.start_members("a")
    await store.wait_for_members()
    for name in store.names:
        async with store.create_client(name) as client:
            assert await client.get("ledger/job") == COMMAND


async def test_term_has_the_generation_of_the_majority(store):
    await commit_values(store, {GENERATION_KEY.decode(): b"00000017"}, 1)
    await corrupt_running_member(store, "a", GENERATION_KEY.decode(), b"00000016")
    async with store.create_client("a", "b", "c") as client:
        assert (await acquire_writer(client, "guard", 2)).term >> GENERATION_SHIFT == 17


async def resume_lagging_member(store, is_checked):
    """c is paused for more entries than etcd keeps, and the leader is corrupt. Return c's value."""
    await commit_values(store, VALUES, 1)
    await flush_database(store, "c")
    store.pause_members("c")
    leader = await store.wait_for_members("a", "b")
    async with store.create_client() as client:
        leader_channel = client.channels[store.names.index(leader)]
        for _ in range(110):
            await asyncio.gather(*(leader_channel.kv.Put(rpc.PutRequest(key=b"key")) for _ in range(100)))
        await corrupt_running_member(store, leader)
        if is_checked:
            task = asyncio.create_task(maintenance.run_maintenance(client, store.config))

            async def is_removed():
                return len((await leader_channel.cluster.MemberList(rpc.MemberListRequest())).members) == 2

            await wait_until(is_removed)
            task.cancel()
    store.resume_members("c")
    if is_checked:
        await asyncio.to_thread(store.processes["c"].wait, WAIT_TIMEOUT_S)
        store.start_members("c")
        await store.wait_for_members()
    async with store.create_client("c") as client:
        return (await client.get_entry(b"ledger/job", WAIT_TIMEOUT_S)).value


async def test_lagging_member_passes_its_gate_once_two_members_differ(store, monkeypatch):
    monkeypatch.setattr(maintenance, "MAINTENANCE_INTERVAL_S", 0.2)
    monkeypatch.setattr(maintenance, "FULL_HASH_INTERVAL_COUNT", 1)
    assert await resume_lagging_member(store, is_checked=True) == COMMAND


async def test_corruption_that_a_lagging_member_has_copied_is_not_read(store):
    assert await resume_lagging_member(store, is_checked=False) == CHANGED_COMMAND
    for names in ("abc", "bca", "cab"):
        async with store.create_client(*names) as client:
            with pytest.raises(UnavailableError, match="'ledger/job' is corrupt"):
                await client.get("ledger/job")
            with pytest.raises(UnavailableError, match="'ledger/job' is corrupt"):
                await client.get_prefix("ledger/")
            assert await client.get("ledger/000") == b"other"


async def test_one_corrupt_checksum_is_outvoted(store):
    checksum = checksums.compute_checksum(COMMAND)
    await start_changed_member(store, "a", checksum, bytes(4))
    async with store.create_client(*"abc") as client:
        assert await client.get_prefix("ledger/") == VALUES


async def test_checksums_follow_the_writes_of_both_releases(single_store):
    async with single_store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        await writer.commit(dict.fromkeys(("a/1", "a/2", "a/3", "b/1"), b"new"))
        await client.put("c/1", b"new")
        await client.put_if_absent("d/1", b"new")
        assert len(await client.get_prefix(checksums.PREFIX.decode())) == 6
        # Release 0.5.0 reads and writes the plain value.
        assert (await client.get_entry(b"a/1")).value == b"new"
        await client.preferred_channel.kv.Put(rpc.PutRequest(key=b"a/1", value=b"old"))
        assert await client.get_prefix("a/") == {"a/1": b"old", "a/2": b"new", "a/3": b"new"}
        await writer.commit({}, ["b/1"], [("a/1", "a/4")])
        await client.delete("c/1")
        await client.delete_prefix("d/")
        assert not await client.get_prefix(checksums.PREFIX.decode())


@pytest.mark.parametrize(
    ("old_bytes", "new_bytes"),
    [(COMMAND, CHANGED_COMMAND), (b"\nledger/job", b"\nmedger/job"), (b"\nledger/job", b"\nledger/099")],
    ids=["value", "key", "key_of_another_value"],
)
async def test_corruption_of_all_members_is_not_read_and_replaces_no_backup(
    single_store, tmp_path, old_bytes, new_bytes
):
    async with single_store.create_client() as client:
        await create_backup(client, path := tmp_path / "backup.db")
    previous_data = path.read_bytes()
    await start_changed_member(single_store, "a", old_bytes, new_bytes)
    async with single_store.create_client() as client:
        for read in (client.get, client.get_prefix):
            with pytest.raises(UnavailableError, match="'ledger/job' is corrupt"):
                await read("ledger/job")
        with pytest.raises(NodeleaseError, match=r"kept the previous.* is corrupt"):
            await create_backup(client, path)
        assert path.read_bytes() == previous_data
        with pytest.raises(NodeleaseError, match=r"wrote.* is corrupt"):
            await create_backup(client, tmp_path / "new.db")
    with pytest.raises(NodeleaseError, match=r"restored.* is corrupt"):
        await restore_backup(single_store.config, "a", tmp_path / "new.db", tmp_path / "restored", 1)


async def test_deletion_by_release_0_5_0_is_no_corruption(single_store, tmp_path):
    async def delete_value(key, *operations):
        await client.call("kv", "Txn", rpc.TxnRequest(success=[create_delete(key.encode()), *operations]))

    async with single_store.create_client() as client:
        for key, guard_key in (
            ("ledger/1", checksums.LEADER_KEY),
            ("queues/q/log/1", b"queues/q/writer"),
            ("tokens/1", checksums.WRITE_GUARD_KEY),
        ):
            await client.put(key, b"value")
            await delete_value(key, create_put(guard_key, encode_guard(Guard(1, os.urandom(16)))))
            assert await client.get(key) is None
            await create_backup(client, tmp_path / "backup.db")
            if guard_key == checksums.WRITE_GUARD_KEY:
                await client.put("other", b"")
            elif guard_key == checksums.LEADER_KEY:
                await Election(client, "first", 1.0).campaign()
            else:
                await acquire_writer(client, guard_key.decode(), 2)
            assert await client.get(key) is None
            await create_backup(client, tmp_path / "backup.db")
        await client.put("ledger/2", b"value")
        await delete_value("ledger/2")
        with pytest.raises(UnavailableError, match="'ledger/2' is corrupt"):
            await client.get_prefix("ledger/")
