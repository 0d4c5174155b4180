"""Outcomes that no pilot has confirmed yet, in the fixed-size cells of the sparse file `spool/outcomes`.

The agent reserves a cell before an attempt starts, the init writes the outcome into it, and the agent clears
it after the confirmation. So no outcome creates a file, and the file needs no compaction. It is not synced:
it survives the death of any process, but not that of the machine.
"""

import contextlib
import logging
import os
import struct
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from nodelease.protocol.attempts import AttemptId, Outcome
from nodelease.protocol.errors import InvalidInputError

SPOOL_VERSION = 2
CELL_BYTES = 2**15  # Above two inline outputs with their notices. Unwritten pages take no space.

_HEADER = struct.Struct("!BHI")  # The version, or 0 in a cleared cell, then the record's length and CRC-32.
_RECORD_DECODER = msgspec.msgpack.Decoder(tuple[str, Outcome])
_logger = logging.getLogger(__name__)


class _Version1Record(msgspec.Struct):
    """The content of `spool/EPOCH/TASK.ATTEMPT`."""

    queue_id: str
    outcome: Outcome


def write_outcome(descriptor: int | None, offset: int, queue_id: str, outcome: Outcome) -> bool:
    """Return whether the cell was written. The agent has the outcome in memory even if it was not."""
    if descriptor is None:
        return False
    record = msgspec.msgpack.encode((queue_id, outcome))
    try:
        if _HEADER.size + len(record) > CELL_BYTES:
            raise OSError(f"its {len(record)} bytes exceed {CELL_BYTES=}")
        cell = _HEADER.pack(SPOOL_VERSION, len(record), zlib.crc32(record)) + record
        if os.pwrite(descriptor, cell, offset) < len(cell):
            raise OSError("the write was incomplete")
    except OSError as error:
        _logger.warning("cannot spool the outcome of %s: %s", outcome.attempt_id, error)
        return False
    return True


class Spool:
    def __init__(self, run_directory: Path) -> None:
        self._path = run_directory.absolute() / "spool" / "outcomes"
        self._descriptor: int | None = None
        self._offsets: dict[tuple[int, AttemptId], int] = {}  # Of the reserved cells, by epoch and attempt.
        self._free_offsets: list[int] = []

    def open_file(self) -> None:
        """Open the file for the agent, and create it if it is missing."""
        self.close_file()
        try:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
        except OSError as error:
            _logger.warning("cannot open the spool: %s", error)

    def close_file(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def open_writer(self) -> int:
        """Return an init's descriptor for `write_outcome`."""
        return os.open(self._path, os.O_WRONLY)

    def claim_file(self, node_name: str) -> None:
        """Delete the outcomes of an agent with another name, which a pilot would attribute to this node."""
        name_path = self._path.with_name("node")
        with contextlib.suppress(OSError):
            if (former_name := name_path.read_text()) not in ("", node_name):
                _logger.warning("deleting the spool of node %s, whose tasks will run again", former_name)
                self._path.unlink()
        self.open_file()
        with contextlib.suppress(OSError):  # `open_file` has reported it.
            name_path.write_text(node_name)

    def load_outcomes(self) -> list[tuple[str, Outcome]]:
        """Open the file, and return each (queue id, outcome) that an earlier agent left."""
        self.open_file()
        records = {}
        file_size = 0 if self._descriptor is None else os.fstat(self._descriptor).st_size
        for offset in range(0, file_size, CELL_BYTES):
            record = self._read_cell(offset)
            if record is None or (key := (record[1].epoch, record[1].attempt_id)) in records:
                self._free_offsets.append(offset)
            else:
                records[key], self._offsets[key] = record, offset
        records |= {(record[1].epoch, record[1].attempt_id): record for record in self._migrate_version_1()}
        return list(records.values())

    def reserve_cell(self, epoch: int, attempt_id: AttemptId) -> int:
        """Return the offset of the attempt's cell."""
        if (offset := self._offsets.get((epoch, attempt_id))) is None:
            offset = self._free_offsets.pop() if self._free_offsets else len(self._offsets) * CELL_BYTES
            self._offsets[epoch, attempt_id] = offset
        return offset

    def add_outcome(self, queue_id: str, outcome: Outcome) -> bool:
        offset = self.reserve_cell(outcome.epoch, outcome.attempt_id)
        return write_outcome(self._descriptor, offset, queue_id, outcome)

    def read_outcomes(self, epoch: int, is_selected: Callable[[AttemptId], bool]) -> list[Outcome]:
        """Return the outcomes of the selected attempts of `epoch`, whose init must have exited."""
        offsets = (offset for key, offset in self._offsets.items() if key[0] == epoch and is_selected(key[1]))
        records = map(self._read_cell, offsets)
        return [record[1] for record in records if record is not None and record[1].epoch == epoch]

    def delete_outcome(self, outcome: Outcome) -> None:
        if (offset := self._offsets.pop((outcome.epoch, outcome.attempt_id), None)) is None:
            return
        self._free_offsets.append(offset)
        if self._descriptor is not None:
            with contextlib.suppress(OSError):  # A pilot ignores an outcome that it has already recorded.
                os.pwrite(self._descriptor, b"\0", offset)

    def _read_cell(self, offset: int) -> tuple[str, Outcome] | None:
        """Return None for a cell that is cleared, or whose writer was killed during the write."""
        header = b"" if self._descriptor is None else os.pread(self._descriptor, _HEADER.size, offset)
        if self._descriptor is None or len(header) < _HEADER.size or header[0] == 0:
            return None
        version, length, checksum = _HEADER.unpack(header)
        if version != SPOOL_VERSION:
            raise InvalidInputError(f"{self._path} has {version=} at {offset=}, not {SPOOL_VERSION=}")
        record = os.pread(self._descriptor, length, offset + _HEADER.size)
        return _RECORD_DECODER.decode(record) if zlib.crc32(record) == checksum else None

    def _migrate_version_1(self) -> Iterator[tuple[str, Outcome]]:
        """Move each outcome that has a file of its own into a cell."""
        for path in list(self._path.parent.glob("*/*")):
            try:
                record = msgspec.msgpack.decode(path.read_bytes(), type=_Version1Record)
            except msgspec.DecodeError:
                _logger.warning("deleting the incomplete spool file %s", path)
                path.unlink()
                continue
            if self.add_outcome(record.queue_id, record.outcome):
                path.unlink()
            yield record.queue_id, record.outcome
        for path in self._path.parent.glob("*/"):
            with contextlib.suppress(OSError):
                path.rmdir()
