"""A checksum for each value, because etcd's database has none, and a member can copy a corrupt one.

It has a key of its own, so that release 0.5.0 still reads the value. It is written in the value's
transaction, and applies only while both keys have the same `mod_revision`: that release updates no checksum.
"""

import zlib
from collections.abc import Iterable
from typing import Any

PREFIX = b"store/checksums-v1/"


def compute_checksum(value: bytes) -> bytes:
    return zlib.crc32(value).to_bytes(4)


def get_checksum_range(start: bytes, end: bytes) -> tuple[bytes, bytes]:
    """Translate an etcd range, in which no `end` selects one key, and a zero byte all later ones."""
    return PREFIX + start, end and PREFIX + (b"\xff" if end == b"\0" else end)


def list_corrupt_keys(entries: Iterable[Any], checksum_entries: Iterable[Any]) -> list[bytes]:
    checksums = {(each.key.removeprefix(PREFIX), each.mod_revision): each.value for each in checksum_entries}
    return [
        entry.key
        for entry in entries
        if checksums.get((entry.key, entry.mod_revision)) not in (None, compute_checksum(entry.value))
    ]
