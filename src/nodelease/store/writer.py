"""Fenced, exactly-once transactions.

Every transaction compares the `mod_revision` of one guard key and rewrites that key. So at most one copy
of a transaction applies, and a copy that fails reads from the guard whether another copy has applied.
"""

import asyncio
import struct
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from aetcd import rpc

from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.store import checksums, redo_log
from nodelease.store.client import (
    CALL_TIMEOUT_S,
    HEDGE_DELAY_S,
    StoreClient,
    compare_revision,
    create_checked_delete,
    create_checked_put,
    create_get,
    create_put,
    create_takeover_puts,
    get_first_entry,
)

GENERATION_KEY = b"store/generation"  # Decimal. Absent until the first restore.
GUARD_VERSION = 1

# Conservative rates, which keep a large transaction from being hedged while it makes progress.
_BYTES_PER_SECOND = 10e6
_OPERATIONS_PER_SECOND = 25e3

# Big-endian, so that etcd's comparison of values orders guards by incarnation.
_GUARD_HEADER = struct.Struct(">BQ16sQH")


class FencedError(UnavailableError):
    """Another writer holds the guard. The failed commit applied before its claim returned, or never."""


class Guard(NamedTuple):
    incarnation: int
    writer_id: bytes = b""  # Random for each claim.
    sequence: int = 0
    writer_name: str = ""
    payload: bytes = b""


def encode_guard(guard: Guard) -> bytes:
    name = guard.writer_name.encode()
    header = _GUARD_HEADER.pack(GUARD_VERSION, guard.incarnation, guard.writer_id, guard.sequence, len(name))
    return header + name + guard.payload


def decode_guard(value: bytes) -> Guard:
    if len(value) < _GUARD_HEADER.size or value[0] != GUARD_VERSION:
        raise NodeleaseError(f"the guard value {value[:16]!r} does not have format version {GUARD_VERSION}")
    _, incarnation, writer_id, sequence, name_length = _GUARD_HEADER.unpack_from(value)
    body = value[_GUARD_HEADER.size :]
    return Guard(incarnation, writer_id, sequence, body[:name_length].decode(), body[name_length:])


def decode_generation(entry: Any | None) -> int:
    return 0 if entry is None else int(entry.value)


class FencedWriter:
    """The writer of a guard key. `term` is greater than that of every earlier writer."""

    def __init__(
        self, client: StoreClient, key: bytes, guard: Guard, revision: int, generation_entry: Any | None
    ) -> None:
        self.term: int = decode_generation(generation_entry) << GENERATION_SHIFT | revision
        self._client = client
        self._key = key
        self._guard = guard
        self._revision = revision
        self._generation_revision = generation_entry.mod_revision if generation_entry else 0
        self._lock = asyncio.Lock()
        self._is_usable = True

    @property
    def revision(self) -> int:
        """That of the latest commit."""
        return self._revision

    async def commit(
        self,
        puts: Mapping[str, bytes],
        deletes: Sequence[str] = (),
        delete_ranges: Sequence[tuple[str, str]] = (),
        payload: bytes = b"",
        timeout_s: float | None = None,
    ) -> None:
        """Apply the changes atomically and once. After any exception, cancellation too, it is unusable.

        A key in both `puts` and `deletes` is put. `delete_ranges` are half-open, and contain no key of
        `puts`. `payload` replaces the guard's payload. Only a writer's reads see a commit above
        `redo_log.MAX_PART_BYTES` atomically; others see its deletes, and then its puts in order.
        """
        async with self._lock:
            if not self._is_usable:
                raise FencedError(f"an earlier commit of term={self.term} under {self._key!r} failed")
            self._is_usable = False
            groups = [create_checked_delete(key.encode()) for key in deletes if key not in puts]
            groups += [create_checked_delete(start.encode(), end.encode()) for start, end in delete_ranges]
            groups += [create_checked_put(key.encode(), value) for key, value in puts.items()]
            operations = [operation for group in groups for operation in group]
            for transaction in redo_log.create_transactions(self._key, operations):
                guard = self._guard._replace(sequence=self._guard.sequence + 1, payload=payload)
                await self._write_transaction(guard, transaction, timeout_s)
            self._is_usable = True

    async def apply_redo_log(self) -> None:
        """Complete the split commit of an earlier writer. The guard stays that of the claim."""
        parts = await self._client.get_prefix(redo_log.get_redo_prefix(self._key))
        for transaction in redo_log.create_applying_transactions(parts):
            await self._write_transaction(self._guard, transaction, CALL_TIMEOUT_S)

    async def _write_transaction(self, guard: Guard, operations: list[Any], timeout_s: float | None) -> None:
        conditions = [
            compare_revision(self._key, self._revision),
            compare_revision(GENERATION_KEY, self._generation_revision),  # A restore reuses revisions.
        ]
        self._revision, _ = await _write_guard(
            self._client, self._key, guard, conditions, operations, timeout_s
        )
        self._guard = guard


async def _write_guard(
    client: StoreClient,
    key: bytes,
    guard: Guard,
    conditions: list[Any],
    operations: list[Any],
    timeout_s: float | None,
    read_keys: Sequence[bytes] = (),
) -> tuple[int, list[Any | None]]:
    """Return the revision at which `guard` was written, and the entries of `read_keys`."""
    value = encode_guard(guard)
    reads = [create_get(read_key) for read_key in read_keys]
    request = rpc.TxnRequest(
        compare=conditions,
        success=[*reads, create_put(key, value), *operations],
        failure=[*reads, create_get(key)],
    )
    transfer_s = request.ByteSize() / _BYTES_PER_SECOND + len(operations) / _OPERATIONS_PER_SECOND
    response = await client.call("kv", "Txn", request, timeout_s, HEDGE_DELAY_S + transfer_s)
    entries = [get_first_entry(result.response_range) for result in response.responses[: len(reads)]]
    if response.succeeded:
        return response.header.revision, entries
    entry = get_first_entry(response.responses[-1].response_range)
    if entry is None or entry.value != value:
        raise FencedError(f"another writer has taken the guard key {key.decode()!r}")
    return entry.mod_revision, entries


async def claim_guard(
    client: StoreClient,
    key: bytes,
    guard: Guard,
    condition: Any,
    timeout_s: float = CALL_TIMEOUT_S,
) -> FencedWriter:
    """Become the writer of `key` if `condition` holds, which the claim itself must make false.

    `guard.writer_id` is that of the previous writer, and `condition` implies that no other has followed it.
    """
    puts = create_takeover_puts(guard.writer_id)
    guard = guard._replace(writer_id=checksums.create_writer_id(), sequence=0)
    read_keys = [GENERATION_KEY, redo_log.get_last_part_key(key).encode()]
    revision, (generation_entry, last_part_entry) = await _write_guard(
        client, key, guard, [condition], puts, timeout_s, read_keys
    )
    # The transaction's response is that of one member, whose database may be corrupt.
    if (generation := await client.get(GENERATION_KEY.decode())) is not None:
        generation_entry = generation_entry or rpc.KeyValue()
        generation_entry.value = generation
    writer = FencedWriter(client, key, guard, revision, generation_entry)
    if last_part_entry is not None:
        await writer.apply_redo_log()
    return writer


async def acquire_writer(client: StoreClient, key: str, incarnation: int) -> FencedWriter:
    """Fence lower incarnations. Raise FencedError if an equal or a higher one has acquired `key`."""
    guard_key = key.encode()
    while True:
        entry = await client.get_entry(guard_key)
        previous = Guard(0) if entry is None else decode_guard(entry.value)
        if entry is None:
            condition = compare_revision(guard_key, 0)
        elif (current_incarnation := previous.incarnation) >= incarnation:
            raise FencedError(f"{incarnation=} cannot acquire {key=}, which has {current_incarnation=}")
        else:  # A comparison of revisions could lose every race against a writer that commits continuously.
            limit = encode_guard(Guard(current_incarnation + 1))
            condition = rpc.Compare(
                key=guard_key, target=rpc.Compare.VALUE, result=rpc.Compare.LESS, value=limit
            )
        try:
            return await claim_guard(client, guard_key, Guard(incarnation, previous.writer_id), condition)
        except FencedError:
            continue
