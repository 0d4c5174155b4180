"""Splits a commit that exceeds one etcd transaction, and keeps it atomic.

Each part is first stored as a value under the guard's redo prefix. Storing the last part is the commit point.
Then each part is applied and deleted, by the writer or else by the next claim of its guard.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from aetcd import rpc

from nodelease.protocol.errors import NodeleaseError
from nodelease.store.client import create_delete, create_put

# etcd before 3.5.5 commits a log entry of 10 MiB or more, and then no member can start from that log.
MAX_TRANSACTION_BYTES = 9 << 20
MAX_TRANSACTION_OPERATIONS = 65_536
# The differences are for the guard and the redo key.
MAX_PART_BYTES = 8 << 20
MAX_PART_OPERATIONS = 65_000

_OPERATION_HEADER_BYTES = 5  # The tag and the length of an element of a repeated field.


def get_redo_prefix(guard_key: bytes) -> str:
    return f"store/redo-v1/{guard_key.decode()}/"


def get_last_part_key(guard_key: bytes) -> str:
    return f"{get_redo_prefix(guard_key)}last"  # Sorts after the numbered parts.


def create_transactions(guard_key: bytes, operations: list[Any]) -> Iterator[list[Any]]:
    """Yield the transactions that commit `operations`: only one, if they fit."""
    byte_count = rpc.TxnRequest(success=operations).ByteSize()
    if len(operations) <= MAX_PART_OPERATIONS and byte_count <= MAX_PART_BYTES:
        yield operations
        return
    prefix = get_redo_prefix(guard_key)
    *values, last_value = (
        rpc.TxnRequest(success=part).SerializeToString() for part in _split_operations(operations)
    )
    parts = {f"{prefix}{index:06d}": value for index, value in enumerate(values)}
    parts[get_last_part_key(guard_key)] = last_value
    # An earlier writer may have ended before it stored its last part.
    yield [create_delete(prefix.encode(), prefix.encode() + b"\xff")]
    for key, value in parts.items():
        yield [create_put(key.encode(), value)]
    yield from create_applying_transactions(parts)


def create_applying_transactions(parts: Mapping[str, bytes]) -> Iterator[list[Any]]:
    for key, part in parts.items():
        yield [*rpc.TxnRequest.FromString(part).success, create_delete(key.encode())]


def _split_operations(operations: Sequence[Any]) -> Iterator[list[Any]]:
    part: list[Any] = []
    part_byte_count = 0
    for operation in operations:
        if (byte_count := operation.ByteSize() + _OPERATION_HEADER_BYTES) > MAX_PART_BYTES:
            raise NodeleaseError(
                f"the value of {operation.request_put.key!r} has {byte_count=}, above {MAX_PART_BYTES=}"
            )
        if part_byte_count + byte_count > MAX_PART_BYTES or len(part) == MAX_PART_OPERATIONS:
            yield part
            part, part_byte_count = [], 0
        part.append(operation)
        part_byte_count += byte_count
    yield part
