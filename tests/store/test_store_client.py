import asyncio
import functools
import multiprocessing

import grpc
import pytest
from aetcd import rpc

from nodelease.certificates import create_certificates
from nodelease.config import SiteConfig
from nodelease.protocol.errors import InvalidInputError, UnavailableError
from nodelease.store import maintenance
from nodelease.store.binary import find_etcd
from nodelease.store.client import HALT_EXIT_CODE, MemberChannel, StoreClient
from nodelease.store.credentials import find_credentials
from nodelease.store.election import Election
from nodelease.store.maintenance import clear_space_alarms
from nodelease.store.writer import FencedError, acquire_writer
from nodelease.transport.tls import Identity
from tests.store.harness import wait_until


def record_transactions(client):
    """Return a list that receives each TxnRequest of `client`."""
    requests, call = [], client.call

    async def record_call(service, method, request, *arguments, **options):
        if method == "Txn":
            requests.append(request)
        return await call(service, method, request, *arguments, **options)

    client.call = record_call
    return requests


async def test_delayed_copy_of_a_put_does_not_undo_a_delete(single_store):
    async with single_store.create_client() as client:
        requests = record_transactions(client)
        await client.put("token", b"valid")
        assert await client.get("token") == b"valid"
        await client.delete("token")
        await client.channels[0].kv.Txn(requests[0])
        assert await client.get("token") is None


async def test_concurrent_puts_all_apply(single_store):
    async with single_store.create_client() as client:
        await asyncio.gather(*(client.put(f"key/{index}", b"") for index in range(10)))
        assert len(await client.get_prefix("key/")) == 10


async def test_largest_transaction_is_read_back_at_one_revision(store):
    expected = {f"node/{index:05}": index.to_bytes(4) * 100 for index in range(25_000)}
    async with store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        await writer.commit({**expected, "node0": b"outside of the prefix"})
        call = client.call

        async def delete_after_first_page(*arguments, **options):
            client.call = call
            page = await call(*arguments, **options)
            await writer.commit({}, delete_ranges=[("node/00001", "node/24999")])
            return page

        client.call = delete_after_first_page
        assert list((await client.get_prefix("node/")).items()) == list(expected.items())
        await writer.commit({"node/24999": b"kept"}, deletes=["node/00000", "node/24999"])
        assert await client.get_prefix("node/") == {"node/24999": b"kept"}


async def test_commit_applies_once_when_its_response_is_lost(single_store):
    async with single_store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        send_transaction = client.channels[0].kv.Txn

        async def lose_response(request, **options):
            client.channels[0].kv.Txn = send_transaction
            await send_transaction(request, **options)
            await asyncio.Event().wait()

        client.channels[0].kv.Txn = lose_response
        await writer.commit({"key": b"first"})
        await writer.commit({"key": b"second"})
        assert (await client.get_entry(b"key")).version == 2


async def test_higher_incarnation_fences_a_writer_that_commits_continuously(single_store):
    async with single_store.create_client() as client:
        old_writer = await acquire_writer(client, "guard", 255)

        async def commit_until_fenced():
            with pytest.raises(FencedError):
                while True:
                    await old_writer.commit({"key": b"old"})

        commits = asyncio.create_task(commit_until_fenced())
        new_writer = await acquire_writer(client, "guard", 256)
        await new_writer.commit({"key": b"new"})
        await commits
        assert await client.get("key") == b"new"
        assert new_writer.term > old_writer.term
        for incarnation in (255, 256):
            with pytest.raises(FencedError, match="current_incarnation=256"):
                await acquire_writer(client, "guard", incarnation)


async def test_only_one_of_equal_incarnations_acquires_the_guard(single_store):
    async with single_store.create_client() as client:
        for incarnation in (1, 2):
            claims = (acquire_writer(client, "guard", incarnation) for _ in range(4))
            results = await asyncio.gather(*claims, return_exceptions=True)
            assert sum(isinstance(result, FencedError) for result in results) == 3


async def test_commits_apply_once_while_each_member_is_paused(store):
    async with store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        for name in store.names:
            store.pause_members(name)
            for _ in range(5):
                await writer.commit({"key": b""})
            store.resume_members(name)
        assert (await client.get_entry(b"key")).version == 15


async def test_writer_is_unusable_after_a_timeout(single_store):
    async with single_store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        single_store.pause_members("a")
        await asyncio.sleep(0.2)  # SIGSTOP is asynchronous.
        with pytest.raises(UnavailableError, match=r"timeout_s=0\.5"):
            await writer.commit({"key": b"first"}, timeout_s=0.5)
        single_store.resume_members("a")
        with pytest.raises(FencedError):
            await writer.commit({"key": b"second"})


def read_below_known_revision(config):
    async def read_key():
        client = StoreClient(config, "a")
        client.revision = 1000
        await client.get("key")

    asyncio.run(read_key())


def test_process_halts_when_the_revision_decreases(single_store):
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=read_below_known_revision, args=(single_store.config,))
    process.start()
    process.join()
    assert process.exitcode == HALT_EXIT_CODE


async def test_member_rejects_a_certificate_of_another_authority(single_store, tmp_path):
    create_certificates(tmp_path / "other", {Identity("store", "a"): ["127.0.0.1"]})
    credentials = find_credentials(single_store.config, "a")
    credentials = credentials._replace(certificate_path=tmp_path / "other/store/a.pem")
    channel = MemberChannel(single_store.config.store[0], credentials)
    assert await channel.get_status() is None
    await channel.channel.close()


async def test_maintenance_frees_the_history(single_store, monkeypatch):
    monkeypatch.setattr(maintenance, "MAINTENANCE_INTERVAL_S", 0.05)
    async with single_store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        for _ in range(12):
            await writer.commit({"key": bytes(1 << 20)})

        async def is_half_full():  # etcd updates the size when it flushes its batch of writes.
            return await client.get_usage_fraction() > 0.5

        await wait_until(is_half_full)
        task = asyncio.create_task(maintenance.run_maintenance(client, single_store.config))

        async def is_compacted():
            await writer.commit({})
            return await client.get_usage_fraction() < 0.25

        await wait_until(is_compacted)
        task.cancel()


async def test_election_recovers_a_store_that_is_full_of_history(single_store):
    async with single_store.create_client() as client:
        with pytest.raises(grpc.RpcError, match="database space exceeded"):
            for _ in range(1000):
                await client.channels[0].kv.Put(rpc.PutRequest(key=b"key", value=bytes(1 << 20)))
        await clear_space_alarms(client)
        assert await client.get_usage_fraction() < 0.5, "the history was not compacted"
        with pytest.raises(grpc.RpcError, match="database space exceeded"):
            for _ in range(1000):
                await client.channels[0].kv.Put(rpc.PutRequest(key=b"key", value=bytes(1 << 20)))
        leadership = await Election(client, "first", 1.0).campaign()
        await leadership.writer.commit({"key": b"small"})
        assert await client.get("key") == b"small"


async def test_space_alarm_defragments_no_member_while_one_lags(store):
    async with store.create_client() as client:
        alarm = rpc.AlarmRequest(action=rpc.AlarmRequest.ACTIVATE, memberID=1, alarm=rpc.NOSPACE)
        await client.call("maintenance", "Alarm", alarm)
        defragmented_names, get_status = [], client.channels[2].get_status

        async def get_lagging_status():
            status = await get_status(60)
            status.raftAppliedIndex += 2 * maintenance.MAX_DEFRAGMENT_LAG_ENTRIES
            return status

        async def record_name(name, *_, **__):
            defragmented_names.append(name)

        for channel in client.channels:
            channel.maintenance.Defragment = functools.partial(record_name, channel.member.name)
            channel.get_status = functools.partial(channel.get_status, 60)
        client.channels[2].get_status = get_lagging_status
        with pytest.raises(UnavailableError, match="lags"):
            await clear_space_alarms(client)
        assert defragmented_names == []
        client.channels[2].get_status = get_status
        store.kill_members("c")
        await store.wait_for_members("a", "b")
        await clear_space_alarms(client)
        assert defragmented_names == ["a", "b"]
        await client.put("key", b"value")


def test_missing_etcd_names_the_variable(monkeypatch, tmp_path):
    monkeypatch.setenv("NODELEASE_ETCD", str(tmp_path / "absent"))
    with pytest.raises(InvalidInputError, match=r"NODELEASE_ETCD=.*absent"):
        find_etcd()


async def test_reads_complete_while_every_read_index_request_is_blocked(single_store):
    expected = {f"key/{index:03}": b"value" for index in range(100)}
    blocked_requests = []

    async def block_range(request, **_):
        blocked_requests.append(request)
        await asyncio.Event().wait()

    async with single_store.create_client() as client:
        await (await acquire_writer(client, "guard", 1)).commit(expected)
        await client.put("token", b"valid")
        revision, guard = client.revision, await client.get("store/write-guard")
        client.channels[0].kv.Range = block_range
        assert await client.get_prefix("key/") == expected
        assert await client.get("store/write-guard") == guard
        assert blocked_requests
        assert client.revision == revision


async def test_mostly_free_files_shrink_one_member_at_a_time(store, monkeypatch):
    monkeypatch.setattr(maintenance, "MIN_DEFRAGMENT_FREE_BYTES", 4 << 20)
    async with store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        for index in range(8):
            await writer.commit({f"key/{index}": bytes(1 << 20)})

        async def count_large_files():
            await writer.commit({})  # etcd updates the sizes when it flushes its batch of writes.
            return sum([(await channel.get_status(60)).dbSize > 6 << 20 for channel in client.channels])

        async def are_all_large():
            return await count_large_files() == 3

        await wait_until(are_all_large)
        await writer.commit({"kept": b"value"}, delete_ranges=[("key/", "key0")])
        await writer.commit({})
        await maintenance.compact_history(client, client.revision, is_physical=True)
        large_counts = [3]

        async def are_all_small():
            await maintenance.shrink_one_member(client)
            large_counts.append(await count_large_files())
            return large_counts[-1] == 0

        await wait_until(are_all_small)
        assert set(large_counts) == {3, 2, 1, 0}
        assert await client.get("kept") == b"value"


async def test_stale_read_is_repeated_through_the_log(single_store, monkeypatch):
    monkeypatch.setattr("nodelease.store.client.halt_process", pytest.fail)
    async with single_store.create_client() as client:
        await client.put("key", b"old")
        read_range = client.channels[0].kv.Range
        stale_response = await read_range(rpc.RangeRequest(key=b"key"))
        await client.put("key", b"new")

        async def return_stale_response(request, **options):
            return stale_response if request.key == b"key" else await read_range(request, **options)

        client.channels[0].kv.Range = return_stale_response
        assert await client.get("key") == b"new"


async def test_commit_of_a_single_member_waits_for_a_later_read(single_store):
    """That read proves the sync of the log, which etcd 3.4.16 does not await."""
    async with single_store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        client.channels[0].kv.Range = lambda *_, **__: asyncio.Event().wait()
        with pytest.raises(UnavailableError):
            await writer.commit({"key": b""}, timeout_s=0.5)


def test_default_quota_is_within_the_maximum_that_etcd_recommends():
    config = SiteConfig(tls_directory="", output_directory="", store=[], scheduler=[])
    assert maintenance.get_backend_quota_bytes(config) <= 8 * 2**30
