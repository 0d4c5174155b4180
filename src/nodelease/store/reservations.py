"""The space that pilots are about to fill. Each key has a decimal byte count, and the earlier one wins."""

import itertools

from aetcd import rpc

from nodelease.store.client import StoreClient, get_prefix_range

PREFIX = "store/reservations/"


def get_reservation_prefix(queue_id: str) -> str:
    return f"{PREFIX}{queue_id}/"


async def count_earlier_bytes(client: StoreClient, key: str, own_prefix: str) -> int:
    """Return the sum of the reservations outside `own_prefix` that were written before `key`."""
    start, end = get_prefix_range(PREFIX)
    response = await client.call("kv", "Range", rpc.RangeRequest(key=start, range_end=end))
    entries = sorted(response.kvs, key=lambda entry: entry.mod_revision)
    earlier_entries = itertools.takewhile(lambda entry: entry.key != key.encode(), entries)
    return sum(int(entry.value) for entry in earlier_entries if not entry.key.startswith(own_prefix.encode()))
