"""The write-ahead log of a stopped etcd member: its identity, its last position and its commit index."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import google_crc32c
from google.protobuf.empty_pb2 import Empty  # type: ignore[import-untyped]
from google.protobuf.message import DecodeError  # type: ignore[import-untyped]
from google.protobuf.unknown_fields import UnknownFieldSet  # type: ignore[import-untyped]
from msgspec import Struct

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _SNAPSHOT_RECORD = 1, 2, 3, 5
_SECTOR_BYTES = 512


class DiskState(Struct, frozen=True):
    """All zeros for an empty data directory."""

    cluster_id: int = 0
    member_id: int = 0
    position: tuple[int, int] = (0, 0)  # The Raft term and index of the last entry.

    @property
    def is_empty(self) -> bool:
        return self.member_id == 0


def read_disk_state(data_directory: Path) -> DiskState:
    metadata: dict[int, Any] = {}
    entry_position = snapshot_position = (0, 0)
    for path in sorted(data_directory.glob("member/wal/*.wal"), reverse=True):
        for record_type, fields, _, _ in _read_records(path):
            if record_type == _METADATA_RECORD:
                metadata = fields
            elif record_type == _ENTRY_RECORD:  # A later record replaces entries, so the last one counts.
                entry_position = (fields.get(2, 0), fields.get(3, 0))
            elif record_type == _SNAPSHOT_RECORD:
                snapshot_position = max(snapshot_position, (fields.get(2, 0), fields.get(1, 0)))
        if entry_position != (0, 0):
            break
    return DiskState(metadata.get(2, 0), metadata.get(1, 0), max(entry_position, snapshot_position))


def commit_logged_entries(data_directory: Path) -> None:
    """Append a Raft `HardState` whose commit index is that of the last entry. Use it only on a copy.

    A write is acknowledged once a majority has logged it, which is before their logs show it as committed.
    """
    term, index = read_disk_state(data_directory).position
    paths, crc, offset = sorted(data_directory.glob("member/wal/*.wal")), 0, 0
    for record in _read_records(paths[-1]):  # Each file repeats the latest `HardState`.
        record_type, fields, crc, offset = record
        if record_type == _STATE_RECORD:
            term = max(term, fields.get(1, 0))
    state = _encode_varints(0x08, term, 0x18, index)  # Each value follows its protobuf tag.
    crc = google_crc32c.extend(crc, state)
    frame = _encode_varints(0x08, _STATE_RECORD, 0x10, crc, 0x1A, len(state)) + state
    padding = -len(frame) % 8
    header = len(frame) | ((0x80 | padding) << 56 if padding else 0)
    with paths[-1].open("r+b") as file:
        file.seek(offset)
        file.write(header.to_bytes(8, "little") + frame + bytes(padding))
        file.truncate()


def _encode_varints(*values: int) -> bytes:
    encoded = bytearray()
    for value in values:
        *groups, last_group = (value >> shift & 0x7F for shift in range(0, value.bit_length() or 1, 7))
        encoded.extend([*(group | 0x80 for group in groups), last_group])
    return bytes(encoded)


def _read_records(path: Path) -> Iterator[tuple[int, dict[int, Any], int, int]]:
    """Yield each record's type, fields, CRC and end offset, up to the preallocated zeros or a torn write."""
    file_size = path.stat().st_size
    previous_crc = 0
    with path.open("rb") as file:
        while header := int.from_bytes(file.read(8), "little"):
            length, padding = header & (1 << 56) - 1, header >> 56 & 7
            if file.tell() + length > file_size:
                return
            offset, frame = file.tell(), file.read(length + padding)
            try:
                record = _decode_fields(frame[:length])
                fields = _decode_fields(record.get(3, b""))
            except DecodeError:
                return
            crc, data = record.get(2, 0), record.get(3, b"")
            # etcd discards such a record as torn. Any other wrong checksum keeps it from starting.
            if data and _has_empty_sector(frame, offset) and google_crc32c.extend(previous_crc, data) != crc:
                return
            previous_crc = crc
            yield record.get(1, 0), fields, crc, file.tell()


def _has_empty_sector(frame: bytes, offset: int) -> bool:
    starts = range(-(offset % _SECTOR_BYTES), len(frame), _SECTOR_BYTES)
    return not all(frame[max(start, 0) : start + _SECTOR_BYTES].strip(b"\0") for start in starts)


def _decode_fields(message: bytes) -> dict[int, Any]:
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
