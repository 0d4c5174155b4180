"""Repeating a rename of etcd's database that a power loss has undone.

Before 3.5.37, 3.6.18 and 3.7.5, etcd renames a defragmented or received database without a sync of the
directory, and then writes to it. After a power loss that file can have its former name again. etcd then
deletes it, and cannot start on the older database.
"""

import logging
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from nodelease.files import sync_path

_FORMER_NAME_PATTERNS = ("db.tmp*", "tmp*", "*.snap.db")

# The layout of a bbolt file.
_PAGE_HEADER = struct.Struct("<QHHI")  # Id, flags, element count, count of overflow pages.
_META = struct.Struct("<IIIIQQQQQ")  # Magic, version, page size, flags, root (2), free list, page count, id.
_BRANCH_ELEMENT = struct.Struct("<IIQ")  # Key offset, key size, child page.
_LEAF_ELEMENT = struct.Struct("<IIII")  # Flags, key offset, key size, value size.
_BUCKET_HEADER = struct.Struct("<QQ")  # Root page, or 0 if the page follows inline; sequence.
_MAGIC, _BRANCH_FLAG = 0xED0CDAED, 0x01

_logger = logging.getLogger(__name__)


def redo_lost_rename(data_directory: Path) -> None:
    """If the database is older than the last Raft snapshot, offer etcd the file that has that snapshot."""
    directory = data_directory / "member/snap"
    candidates = [path for pattern in _FORMER_NAME_PATTERNS for path in directory.glob(pattern)]
    snapshot_index = max((int(path.stem[-16:], 16) for path in directory.glob("*-*.snap")), default=0)
    # etcd replaces a database that is older than the snapshot with this file.
    expected_path = directory / f"{snapshot_index:016x}.snap.db"
    if not candidates or expected_path.exists() or read_applied_index(directory / "db") >= snapshot_index:
        return
    indexes = {path: index for path in candidates if (index := read_applied_index(path)) >= snapshot_index}
    if indexes:
        path = min(indexes, key=indexes.__getitem__)  # A later one may be an unsynced, partial transfer.
        _logger.warning("a power loss has undone the rename of %s; repeating it", path)
        path.rename(expected_path)
        sync_path(directory)


def read_applied_index(path: Path) -> int:
    """Return the index of the last Raft entry that the database has applied, or 0 if it is incomplete."""
    try:
        with path.open("rb") as file:
            page_size = _META.unpack_from(file.read(4096), _PAGE_HEADER.size)[2]
            metas = [_read_meta(file, offset) for offset in (0, page_size)]
            magic, _, _, _, root_page_id, _, _, page_count, _ = max(metas, key=lambda meta: meta[-1])
            if magic != _MAGIC or path.stat().st_size < page_count * page_size:
                return 0
            bucket = dict(_iterate_items(file, page_size, _read_page(file, page_size, root_page_id)))[b"meta"]
            page_id, _ = _BUCKET_HEADER.unpack_from(bucket)
            page = _read_page(file, page_size, page_id) if page_id else bucket[_BUCKET_HEADER.size :]
            return int.from_bytes(dict(_iterate_items(file, page_size, page))[b"consistent_index"])
    except (FileNotFoundError, KeyError, struct.error):
        return 0


def _read_meta(file: BinaryIO, page_offset: int) -> tuple[int, ...]:
    file.seek(page_offset + _PAGE_HEADER.size)
    return _META.unpack(file.read(_META.size))


def _read_page(file: BinaryIO, page_size: int, page_id: int) -> bytes:
    file.seek(page_id * page_size)
    page = file.read(page_size)
    return page + file.read(_PAGE_HEADER.unpack_from(page)[3] * page_size)


def _iterate_items(file: BinaryIO, page_size: int, page: bytes) -> Iterator[tuple[bytes, bytes]]:
    _, flags, element_count, _ = _PAGE_HEADER.unpack_from(page)
    for index in range(element_count):
        offset = _PAGE_HEADER.size + index * _LEAF_ELEMENT.size  # Both kinds of element have this size.
        if flags & _BRANCH_FLAG:
            child_page = _read_page(file, page_size, _BRANCH_ELEMENT.unpack_from(page, offset)[2])
            yield from _iterate_items(file, page_size, child_page)
        else:
            _, key_offset, key_size, value_size = _LEAF_ELEMENT.unpack_from(page, offset)
            value_offset = offset + key_offset + key_size
            yield page[offset + key_offset : value_offset], page[value_offset : value_offset + value_size]
