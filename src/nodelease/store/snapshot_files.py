"""Verifies the checksums in an etcd snapshot, which is a bbolt database, on a machine without etcd."""

import mmap
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from aetcd import rpc
from google.protobuf.message import DecodeError  # type: ignore[import-untyped]

from nodelease.store import checksums

_MAGIC = 0xED0CDAED
_PAGE_HEADER = struct.Struct("=8xHH4x")  # (flags, element count)
_META = struct.Struct("=16xI4xI4xQ24xQ")  # (magic, page size, root page, transaction id)
_BUCKET_HEADER = struct.Struct("=Q8x")  # The root page, or 0 if that page follows inline.
_BRANCH_ELEMENT = struct.Struct("=8xQ")  # The child page.
_LEAF_ELEMENT = struct.Struct("=4xIII")  # (offset of the key from the element, key size, value size)
_BRANCH_FLAG = 1
_REVISION_BYTES = 17  # Of a key in etcd's bucket. That of a deletion has one more.


def find_corruption(path: Path) -> str | None:
    """Return a description of the first corruption of the snapshot, or None if it has none."""
    digests: dict[bytes, checksums.Digest] = {}
    store_entries: dict[bytes, Any] = {}  # The checksums and the guards.
    try:
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as database:
            for revision, encoded in _iterate_revisions(database):
                entry = rpc.KeyValue.FromString(encoded)
                if len(revision) > _REVISION_BYTES:
                    digests.pop(entry.key, None)
                    store_entries.pop(entry.key, None)
                elif entry.key.startswith(checksums.PREFIX) or entry.key in checksums.list_guard_keys(
                    entry.key
                ):
                    store_entries[entry.key] = entry
                else:
                    digests |= checksums.compute_digests([entry])
    except (struct.error, DecodeError, KeyError, ValueError, RecursionError) as error:
        return f"the database's structure is corrupt: {error!r}"
    checksum_entries = (entry for key, entry in store_entries.items() if key.startswith(checksums.PREFIX))
    for mismatch in checksums.list_mismatches(digests, checksum_entries):
        if checksums.is_corrupt(mismatch, digests, store_entries):
            return checksums.describe_corruption(mismatch)
    return None


def _iterate_revisions(database: mmap.mmap) -> Iterator[tuple[bytes, bytes]]:
    """Yield each revision of each key in order, with its serialized KeyValue."""
    page_bytes = _META.unpack_from(database)[1]
    metas = (_META.unpack_from(database, offset) for offset in (0, page_bytes))
    _, root_page = max((transaction_id, page) for magic, _, page, transaction_id in metas if magic == _MAGIC)

    def iterate_leaves(page_offset: int) -> Iterator[tuple[bytes, slice]]:
        flags, element_count = _PAGE_HEADER.unpack_from(database, page_offset)
        for index in range(element_count):
            offset = page_offset + _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
            if flags & _BRANCH_FLAG:
                yield from iterate_leaves(_BRANCH_ELEMENT.unpack_from(database, offset)[0] * page_bytes)
            else:
                key_offset, key_size, value_size = _LEAF_ELEMENT.unpack_from(database, offset)
                start = offset + key_offset + key_size
                yield database[start - key_size : start], slice(start, start + value_size)

    bucket_offset = dict(iterate_leaves(root_page * page_bytes))[b"key"].start
    (bucket_page,) = _BUCKET_HEADER.unpack_from(database, bucket_offset)
    for revision, extent in iterate_leaves(bucket_page * page_bytes or bucket_offset + _BUCKET_HEADER.size):
        yield revision, database[extent]
