"""A leader without most agents resigns only for a follower that has many more."""

import asyncio
from types import SimpleNamespace

import pytest

from nodelease.scheduler.service import agent_counts


class MemoryStore:
    def __init__(self):
        self.entries, self.read_count = {}, 0

    async def put(self, key, value):
        self.entries[key.encode()] = SimpleNamespace(value=value)

    async def get_entry(self, key):
        self.read_count += 1
        return self.entries.get(key)


@pytest.mark.parametrize(
    ("leader_count", "follower_count", "expects_resignation"),
    [(0, 10, True), (4, 10, True), (0, 3, True), (0, 0, False), (3, 4, False), (5, 10, False)],
)
def test_leader_resigns_only_for_a_better_replica(
    monkeypatch, leader_count, follower_count, expects_resignation
):
    monkeypatch.setattr(agent_counts, "POLL_INTERVAL_S", 0.002)
    store, causes = MemoryStore(), []
    scheduler = SimpleNamespace(ledger=SimpleNamespace(nodes=range(10)))
    leader = SimpleNamespace(scheduler=scheduler, resign=causes.append)

    async def compare_counts():
        replicas = asyncio.gather(
            agent_counts.resign_for_better_replica(leader, SimpleNamespace(agent_count=leader_count), store),
            agent_counts.answer_comparisons("second", SimpleNamespace(agent_count=follower_count), store),
        )
        while not causes and store.read_count < 200:
            assert not (await asyncio.wait([replicas], timeout=0.01))[0]
        replicas.cancel()

    asyncio.run(compare_counts())
    assert bool(causes) == expects_resignation
