"""An index from idempotency keys to task ids or receipt numbers, at about 11 bytes for each key.

It holds only hashes, so the caller compares each candidate with the key itself.
"""

import struct
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from hashlib import blake2b
from typing import NamedTuple

SHARD_BYTES = 2  # The start of a hash selects its shard.
HASH_BYTES = 7
VALUE_BYTES = 5
ITEM_BYTES = HASH_BYTES + VALUE_BYTES
_SHARD_ITEM_BYTES = ITEM_BYTES - SHARD_BYTES
_ITEM = struct.Struct(f"!H{_SHARD_ITEM_BYTES}s")  # The number of its shard, and what the shard holds.


class KeyBatch(NamedTuple):
    """The stored form of some keys."""

    is_for_submission: bool
    base: int  # Added to the value of each item.
    items: bytes  # Results of `create_item`.
    start_id: int  # The keys concern only tasks in `range(start_id, stop_id)`.
    stop_id: int


def create_item(key: str, value: int) -> bytes:
    return _hash_key(key) + value.to_bytes(VALUE_BYTES)


def _hash_key(key: str) -> bytes:
    return blake2b(key.encode(), digest_size=HASH_BYTES).digest()


class KeyIndex:
    def __init__(self) -> None:
        self.unindexed_batches: deque[KeyBatch] = deque()  # `list_candidates` does not see them.
        self._shards: defaultdict[int, bytearray] = defaultdict(bytearray)

    def index_batches(self) -> Iterator[int]:
        """Yield the approximate microseconds of each batch."""
        shards = self._shards
        while self.unindexed_batches:
            _, base, items, _, _ = self.unindexed_batches.popleft()
            item_count = len(items) // ITEM_BYTES
            # One addition of long integers adds `base` to every value.
            total = int.from_bytes(items) + int.from_bytes(base.to_bytes(ITEM_BYTES) * item_count)
            for prefix, item in _ITEM.iter_unpack(total.to_bytes(len(items))):
                shards[prefix] += item
            yield 1 + item_count // 2

    def list_candidates(self, key: str) -> list[int]:
        digest, values = _hash_key(key), []
        shard, fingerprint = self._shards.get(int.from_bytes(digest[:SHARD_BYTES]), b""), digest[SHARD_BYTES:]
        start = shard.find(fingerprint)
        while start >= 0:
            if start % _SHARD_ITEM_BYTES == 0:
                values.append(int.from_bytes(shard[start + len(fingerprint) : start + _SHARD_ITEM_BYTES]))
            start = shard.find(fingerprint, start + 1)
        return values

    def prune_values(self, is_retained: Callable[[int], bool]) -> Iterator[None]:
        """Delete the other values. Yield after each shard."""
        for prefix in list(self._shards):
            shard = self._shards.pop(prefix)
            items = [shard[i : i + _SHARD_ITEM_BYTES] for i in range(0, len(shard), _SHARD_ITEM_BYTES)]
            if retained := [item for item in items if is_retained(int.from_bytes(item[-VALUE_BYTES:]))]:
                self._shards[prefix] = bytearray().join(retained)
            yield
