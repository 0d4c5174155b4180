"""Lets a leader that was cut off from the agents before its election resign for a replica that is not.

The replicas compare their connections through the store, which each candidate reaches. So they do not take
turns while the nodes are down. The key decides only when a leader resigns, never what is safe.
"""

import asyncio
import contextlib

import msgspec

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.service.driver import LeaderDriver
from nodelease.scheduler.service.peers import Peers
from nodelease.store.client import StoreClient

COMPARISON_KEY = "agent_count_comparison"
POLL_INTERVAL_S = 1.0
REQUIRED_ANSWER_COUNT = 3  # In a row, because agents that start do not connect to all replicas at once.


class Comparison(msgspec.Struct):
    leader_agent_count: int
    better_replica: str = ""  # A follower with more than twice as many agents.


async def resign_for_better_replica(leader: LeaderDriver, peers: Peers, client: StoreClient) -> None:
    """While most agents are not connected to `leader`, ask the followers whether they have more."""
    answer_count = 0
    while answer_count < REQUIRED_ANSWER_COUNT:
        await asyncio.sleep(POLL_INTERVAL_S)
        name = ""
        if 2 * peers.agent_count < len(leader.scheduler.ledger.nodes):
            with contextlib.suppress(UnavailableError):
                await client.put(COMPARISON_KEY, msgspec.json.encode(Comparison(peers.agent_count)))
                await asyncio.sleep(1.5 * POLL_INTERVAL_S)
                comparison = await _read_comparison(client)
                name = comparison.better_replica if comparison else ""
        answer_count = answer_count + 1 if name else 0
    leader.resign(f"{name} has more than twice this replica's {peers.agent_count} agents")


async def answer_comparisons(name: str, peers: Peers, client: StoreClient) -> None:
    """Run it while the replica `name` follows."""
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        with contextlib.suppress(UnavailableError):
            comparison = await _read_comparison(client)
            if comparison is None or comparison.better_replica:
                continue
            if peers.agent_count > 2 * comparison.leader_agent_count:
                comparison.better_replica = name
                await client.put(COMPARISON_KEY, msgspec.json.encode(comparison))


async def _read_comparison(client: StoreClient) -> Comparison | None:
    entry = await client.get_entry(COMPARISON_KEY.encode())
    return None if entry is None else msgspec.json.decode(entry.value, type=Comparison)
