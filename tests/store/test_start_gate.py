import asyncio
import itertools
import json
import time
from unittest.mock import AsyncMock, MagicMock

import pytest
from aetcd import rpc

from nodelease.protocol.errors import UnavailableError
from nodelease.store import member as store_member
from nodelease.store.gate import find_refusal_reason
from nodelease.store.member import LEARNER_MARKER_PATH, START_DELAY_S
from nodelease.store.wal import DiskState, read_disk_state
from nodelease.store.writer import acquire_writer
from tests.store.harness import wait_until

EMPTY, OLD, RECENT = DiskState(), DiskState(1, 1, (2, 900)), DiskState(1, 1, (3, 200))
CASES = {  # Test ID: (disk, peer_states, expected_reason)
    "most_recent": (RECENT, [OLD, OLD], None),
    "second_most_recent": (OLD, [EMPTY, RECENT], None),
    "least_recent": (OLD, [RECENT, RECENT], "not among the most recent"),
    "empty": (EMPTY, [EMPTY, RECENT], "empty"),
    "running_peer_needs_a_vote": (RECENT, ["without_leader", OLD], None),
    "running_peer_may_be_stale": (OLD, ["without_leader", RECENT], "not among the most recent"),
    "unreachable_peer": (RECENT, [OLD, "unreachable"], "c did not respond"),
    "other_cluster": (RECENT, [DiskState(2, 1, (1, 3)), "without_leader"], "b is from another cluster"),
}


@pytest.mark.parametrize(("disk", "peer_states", "expected_reason"), CASES.values(), ids=CASES)
def test_refusal_reason(disk, peer_states, expected_reason):
    reason = find_refusal_reason("a", disk, dict(zip("bc", peer_states, strict=True)))
    assert reason is None if expected_reason is None else expected_reason in reason


@pytest.mark.parametrize("member_count", [3, 5])
def test_exactly_the_most_recent_majority_starts(member_count):
    for indexes in itertools.product(range(1, 4), repeat=member_count):
        disks = {str(number): DiskState(1, 1, (1, index)) for number, index in enumerate(indexes)}
        started_indexes = [
            disk.position[1]
            for name, disk in disks.items()
            if not find_refusal_reason(name, disk, {peer: disks[peer] for peer in disks.keys() - {name}})
        ]
        assert sorted(started_indexes) == sorted(indexes)[member_count // 2 :]


async def write_keys(store, start, stop):
    async with store.create_client() as client:
        writer = await acquire_writer(client, "guard", stop)
        for index in range(start, stop):
            await writer.commit({f"key/{index:03}": b"acknowledged"})


async def count_keys(store, *names):
    async with store.create_client(*names) as client:
        return len(await client.get_prefix("key/"))


async def assert_key_count(store, expected_count):
    await store.wait_for_members()
    assert [await count_keys(store, name) for name in store.names] == [expected_count] * len(store.names)


async def save_old_disk(store, name):
    store.kill_members(name)
    store.save_disk(name)
    store.start_members(name)
    await store.wait_for_members()


async def leave_writes_only_on_b(store, is_disk_empty=False):
    """While c is down, a and b acknowledge keys 100 to 199. Then a loses them with its disk."""
    await write_keys(store, 0, 100)
    await assert_key_count(store, 100)
    await save_old_disk(store, "a")
    store.kill_members("c")
    await write_keys(store, 100, 200)
    store.kill_members("a")
    (store.erase_disk if is_disk_empty else store.revert_disk)("a")


async def test_old_disk_loses_acknowledged_writes_without_the_gate(store):
    await leave_writes_only_on_b(store)
    store.pause_members("b")
    store.start_without_gate("a")
    store.start_without_gate("c")
    assert await count_keys(store, "a", "c") == 100


@pytest.mark.parametrize("is_disk_empty", [False, True], ids=["old_disk", "empty_disk"])
async def test_gate_keeps_acknowledged_writes(store, is_disk_empty):
    await leave_writes_only_on_b(store, is_disk_empty)
    store.pause_members("b")
    store.start_members("a", "c")
    await store.wait_for_log("c", "b did not respond")
    await asyncio.sleep(2)
    assert not store.is_etcd("a") and not store.is_etcd("c")
    store.resume_members("b")
    await assert_key_count(store, 200)


@pytest.mark.parametrize("is_disk_empty", [False, True], ids=["old_disk", "empty_disk"])
async def test_all_members_down(store, is_disk_empty):
    await leave_writes_only_on_b(store, is_disk_empty)
    store.kill_members("b")
    positions = {name: read_disk_state(store.directory / name).position for name in store.names}
    assert positions["a"] < positions["c"] < positions["b"]
    store.start_members("a", "c")
    await store.wait_for_log("c", "b did not respond")
    store.start_members("b")

    async def has_started():
        return store.is_etcd("b")

    await wait_until(has_started)
    *_, decision = (line for line in store.read_log("b").splitlines() if "without a quorum" in line)
    assert time.time() >= json.loads(decision)["time"] + START_DELAY_S  # The others can query it meanwhile.
    await assert_key_count(store, 200)


async def test_follower_with_an_old_disk_catches_up(store):
    await save_old_disk(store, "a")
    await write_keys(store, 0, 100)
    await assert_key_count(store, 100)
    store.kill_members("a")
    await store.wait_for_members("b", "c")
    store.start_members("a")
    await assert_key_count(store, 100)  # Now a follows a leader that knows how long its log is.
    store.kill_members("a")
    store.revert_disk("a")
    store.start_members("a")
    await assert_key_count(store, 100)


async def test_empty_disk_joins_with_a_new_id_despite_new_cluster(store):
    await write_keys(store, 0, 10)
    store.kill_members("a")
    store.save_disk("a")
    old_member_id = read_disk_state(store.directory / "a").member_id
    store.erase_disk("a")
    store.start_members("a", is_new_cluster=True)
    await assert_key_count(store, 10)
    store.kill_members("a")
    assert read_disk_state(store.directory / "a").member_id not in (0, old_member_id)

    store.revert_disk("a")  # The disk of the removed membership.
    (store.directory / "a/replaced-1/snap").mkdir(parents=True)
    store.start_members("a")
    await assert_key_count(store, 10)
    [replaced_path] = (store.directory / "a").glob("replaced-*")
    assert (replaced_path / "snap/db").exists()
    store.kill_members("b")
    await write_keys(store, 10, 20)  # Requires the vote of a.


async def test_failure_of_a_second_member_just_after_a_rejoin_leaves_a_quorum(store):
    await write_keys(store, 0, 10)
    store.kill_members("a")
    store.erase_disk("a")
    store.start_members("a")
    await store.wait_for_log("a", "copying the store")
    async with store.create_client("b") as client:

        async def is_promoted():
            members = (await client.call("cluster", "MemberList", rpc.MemberListRequest())).members
            return len(members) == 3 and not any(member.isLearner for member in members)

        await wait_until(is_promoted)
    store.kill_members("c")
    await store.wait_for_members("a", "b")
    await write_keys(store, 10, 20)
    assert await count_keys(store) == 20


async def test_power_loss_during_a_copy_leaves_a_quorum(store):
    await write_keys(store, 0, 10)
    store.kill_members("c")  # At equal positions, its name ranks as the most recent.
    store.erase_disk("c")
    store.start_members("c")

    async def has_learner_log():
        return not read_disk_state(store.directory / "c").is_empty

    await wait_until(has_learner_log)
    assert (store.directory / "c" / LEARNER_MARKER_PATH).exists()
    store.kill_members(*store.names)
    assert store.run_command("recover", "--data-dir", store.directory / "c").returncode == 2
    store.start_members(*store.names)
    await assert_key_count(store, 10)
    assert not (store.directory / "c" / LEARNER_MARKER_PATH).exists()


async def test_member_is_replaced_on_another_address(store):
    await write_keys(store, 0, 10)
    store.kill_members("c")
    store.write_config(["a", "b", "d"])
    store.start_members("d")
    await assert_key_count(store, 10)

    store.write_config(["a", "b", "c"])  # The replaced member returns with its old configuration.
    for _ in ("old disk", "empty disk"):
        result = store.run_command("run", *store.get_member_options("c"))
        assert result.returncode == 2
        assert "omits members of the running store" in result.stdout
        store.erase_disk("c")
    store.write_config(["a", "b", "d"])
    store.kill_members("a")
    await write_keys(store, 10, 20)  # Requires the vote of d.


async def test_member_keeps_its_data_on_another_address(store):
    await write_keys(store, 0, 10)
    store.kill_members("c")
    member_id = read_disk_state(store.directory / "c").member_id
    store._addresses["c"] = store._addresses["d"]
    store.write_config(store.names)
    store.start_members("c")
    await assert_key_count(store, 10)
    store.kill_members("a")
    await write_keys(store, 10, 20)  # Requires the vote of c.
    assert read_disk_state(store.directory / "c").member_id == member_id


async def test_acknowledged_commits_survive_faults_under_load(store):
    acknowledged_count = 0
    async with store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        stop = asyncio.Event()

        async def commit_until_stopped():
            nonlocal acknowledged_count
            while not stop.is_set():
                await writer.commit({"counter": b"", f"key/{acknowledged_count}": b""})
                acknowledged_count += 1

        commits = asyncio.create_task(commit_until_stopped())
        for killed_count, damage_disk in itertools.product((1, 2, 3), (store.revert_disk, store.erase_disk)):
            leader = await store.wait_for_members()
            if damage_disk == store.revert_disk:
                await save_old_disk(store, leader)
            await asyncio.sleep(0.3)
            names = [leader, *(name for name in store.names if name != leader)][:killed_count]
            store.kill_members(*names)
            damage_disk(leader)
            store.start_members(*names)
        await store.wait_for_members()
        stop.set()
        await commits
        assert (await client.get_entry(b"counter")).version == acknowledged_count > 0
    await assert_key_count(store, acknowledged_count)


async def test_recover_starts_a_member_when_another_is_lost(store):
    store.kill_members("c")
    await write_keys(store, 0, 10)
    store.kill_members("a")
    store.start_members("a")
    await store.wait_for_log("a", "nodelease store recover")
    result = store.run_command("status", "--config", store.config_path)
    assert result.returncode == 4
    states = [member["state"] for member in json.loads(result.stdout)["members"]]
    assert states == ["waiting", "no_quorum", "unreachable"]

    assert store.run_command("recover", "--data-dir", store.directory / "a").returncode == 0
    await store.wait_for_members("a", "b")
    assert await count_keys(store) == 10
    assert not (store.directory / "a/gate-override").exists()


async def test_two_members_cannot_tell_a_power_cut_from_an_old_disk(store):
    """The disks of a and c are those of a power cut, but a's is an old copy, and b has acknowledged more."""
    await write_keys(store, 0, 100)
    await assert_key_count(store, 100)
    store.kill_members("a", "b", "c")
    disks = {name: read_disk_state(store.directory / name) for name in "ac"}
    store.save_disk("a")
    for name in "ab":
        store.start_without_gate(name)
    await store.wait_for_members("a", "b")
    await write_keys(store, 100, 200)
    store.kill_members("a", "b")
    store.revert_disk("a")
    assert {name: read_disk_state(store.directory / name) for name in "ac"} == disks

    store.start_members("a", "c")
    for name in "ac":
        await store.wait_for_log(name, "b did not respond")
    store.start_members("b")
    await assert_key_count(store, 200)


def test_second_process_on_a_data_directory_is_rejected(single_store):
    result = single_store.run_command("run", *single_store.get_member_options("a"))
    assert result.returncode == 2
    assert "in use" in result.stdout


async def test_only_member_restarts_but_not_with_an_empty_disk(single_store):
    await write_keys(single_store, 0, 10)
    single_store.kill_members("a")
    single_store.start_members("a")
    await assert_key_count(single_store, 10)
    single_store.kill_members("a")
    single_store.erase_disk("a")
    result = single_store.run_command("run", *single_store.get_member_options("a"))
    assert result.returncode == 2
    assert "--new-cluster" in result.stdout


async def test_learner_returns_to_its_gate_if_a_voter_waits_without_a_quorum(tmp_path, monkeypatch):
    gate, leader, etcd, client = MagicMock(_data_directory=tmp_path), AsyncMock(), MagicMock(), MagicMock()
    gate._require_no_blocked_peer = lambda _: store_member.StartGate._require_no_blocked_peer(gate, client)
    leader.cluster.MemberAdd.return_value = rpc.MemberAddResponse()
    etcd.return_value.__enter__.return_value.poll.side_effect = [None, None, 1]
    client.return_value.__aenter__.return_value.channels = [AsyncMock(**{"get_status.return_value": None})]
    states = [{"a": "with_leader", "b": RECENT}, {"a": "without_leader", "b": RECENT}]
    monkeypatch.setattr(store_member, "fetch_peer_states", fetch_states := AsyncMock(side_effect=states))
    monkeypatch.setattr(store_member, "get_peer_url", lambda _: "https://127.0.0.1:1")
    monkeypatch.setattr(store_member, "run_child_etcd", etcd)
    monkeypatch.setattr(store_member, "StoreClient", client)
    with pytest.raises(UnavailableError, match="b has restarted during the copy"):
        await store_member.StartGate._join_as_learner(gate, client, leader)
    assert fetch_states.await_count == 2
