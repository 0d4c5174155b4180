import asyncio
from unittest.mock import AsyncMock

import pytest

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.store.election import Election, FailureDetector
from nodelease.store.writer import FencedError
from tests.store.harness import wait_until


def create_reads(revision, start_s, count):
    return [(revision, start_s + 0.05 * index) for index in range(count)]


CASES = {  # Test ID: (reads as (revision, now_s), expected_is_vacant, expected_is_live)
    "no_leader_yet": ([(0, 0.0)], True, False),
    "before_timeout": (create_reads(7, 0.0, 20), False, False),
    "after_timeout": (create_reads(7, 0.0, 22), True, False),
    "heartbeat_resets_silence": (create_reads(7, 0.0, 19) + create_reads(8, 0.95, 19), False, True),
    "store_outage_is_not_silence": (create_reads(7, 0.0, 3) + create_reads(7, 600.0, 10), False, False),
    "silence_after_store_outage": (create_reads(7, 0.0, 3) + create_reads(7, 600.0, 20), True, False),
    "slow_store_still_detects": ([(7, 0.5 * index) for index in range(12)], True, False),
    "change_across_a_pause_is_not_live": ([(7, 0.0), (8, 60.0)], False, False),
}


@pytest.mark.parametrize(("reads", "expected_is_vacant", "expected_is_live"), CASES.values(), ids=CASES)
def test_failure_detector(reads, expected_is_vacant, expected_is_live):
    detector = FailureDetector(leader_timeout_s=1.0)
    for revision, now_s in reads:
        detector.record_read(revision, now_s, now_s)
    assert (detector.is_vacant, detector.is_observed_live) == (expected_is_vacant, expected_is_live)


async def send_heartbeats(writer, stop):
    while not stop.is_set():
        await writer.commit({}, payload=b"cluster time")
        await asyncio.sleep(0.1)


async def test_one_follower_replaces_a_silent_leader_but_not_during_a_store_outage(store):
    leader_timeout_s = 2.0
    async with store.create_client() as client:
        first = await Election(client, "first", leader_timeout_s).campaign()
        assert first.previous_payload == b""
        stop = asyncio.Event()
        heartbeats = asyncio.create_task(send_heartbeats(first.writer, stop))
        elections = [Election(client, name, leader_timeout_s) for name in ("second", "third")]
        campaigns = [asyncio.create_task(election.campaign()) for election in elections]

        async def follow_first():
            return all(election.leader_name == "first" for election in elections)

        await wait_until(follow_first)
        store.pause_members(*store.names)
        await asyncio.sleep(2 * leader_timeout_s)
        store.resume_members(*store.names)
        await client.get("key")
        await asyncio.sleep(1.5 * leader_timeout_s)
        assert not any(task.done() for task in (heartbeats, *campaigns))

        stop.set()
        await heartbeats
        (winner,), (loser,) = await asyncio.wait(campaigns, return_when=asyncio.FIRST_COMPLETED)
        loser.cancel()
        second = winner.result()
        assert second.writer.term > first.writer.term
        assert second.previous_payload == b"cluster time"
        with pytest.raises(FencedError):
            await first.writer.commit({"key": b"deposed"})
        await second.writer.commit({})
        assert await client.get("key") is None


@pytest.mark.parametrize("has_exited", [False, True])
async def test_a_cold_replica_waits_longer_but_still_replaces_a_silent_leader(store, has_exited):
    leader_timeout_s = 1.0
    async with store.create_client() as client:
        await Election(client, "first", leader_timeout_s).campaign()
        started_at_s = read_clock_s()
        await Election(
            client, "second", leader_timeout_s, lambda: 1.5, AsyncMock(return_value=has_exited)
        ).campaign()
        assert read_clock_s() - started_at_s >= 1.5


async def test_an_exited_leader_is_replaced_before_its_timeout(store):
    leader_timeout_s, probed_names = 2.0, []

    async def has_exited(name, timeout_s):
        probed_names.append(name)
        return len(probed_names) == 2

    async with store.create_client() as client:
        await Election(client, "first", leader_timeout_s).campaign()
        await Election(client, "second", leader_timeout_s, has_exited=has_exited).campaign()
        assert probed_names == ["first", "first"]


def test_a_heartbeat_refutes_an_exit():
    detector = FailureDetector(leader_timeout_s=1.0)
    detector.record_read(7, 0.0, 0.0)
    detector.has_leader_exited = True
    assert detector.is_vacant
    detector.record_read(8, 0.05, 0.05)
    assert not detector.is_vacant


async def test_resignation_vacates_only_the_own_guard(store):
    async with store.create_client() as client, asyncio.timeout(60):
        first, second = (Election(client, name, leader_timeout_s=600) for name in ("first", "second"))
        await (await first.campaign()).writer.commit({}, payload=b"cluster time")
        await first.resign()
        leadership = await second.campaign()
        assert leadership.previous_payload == b"cluster time"
        await first.resign()
        await leadership.writer.commit({})


async def test_only_the_named_successor_claims_without_a_timeout(store):
    async with store.create_client() as client, asyncio.timeout(60):
        first, second, third = (Election(client, name, leader_timeout_s=600) for name in "abc")
        await (await first.campaign()).writer.commit({}, payload=b"cluster time")
        await first.resign("c")
        other_campaign = asyncio.create_task(second.campaign())
        while second.leader_name is None:
            await asyncio.sleep(0.01)
        assert second.leader_name == "c"
        assert (await third.campaign()).previous_payload == b"cluster time"
        assert other_campaign.cancel()


async def test_replica_replaces_its_own_ended_term_without_a_timeout(store):
    async with store.create_client() as client:
        election = Election(client, "first", leader_timeout_s=3600.0)
        first = await election.campaign()
        second = await asyncio.wait_for(election.campaign(), 20)
        assert second.writer.term > first.writer.term
        with pytest.raises(FencedError):
            await first.writer.commit({})


async def test_replica_whose_resignation_has_failed_does_not_claim_first(store, monkeypatch):
    async with store.create_client() as client:
        election = Election(client, "first", leader_timeout_s=3600.0)
        await election.campaign()
        with monkeypatch.context() as patch:
            patch.setattr(client, "get_entry", AsyncMock(side_effect=UnavailableError("no quorum")))
            await election.resign()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(election.campaign(), 0.5)
