"""Outcomes that no pilot has confirmed yet, in the fixed-size cells of the sparse file `spool/outcomes`.

The agent reserves a cell before an attempt starts, the supervisor writes the outcome into it, and the agent
clears it after the confirmation. So no outcome creates a file, and the file needs no compaction. It is not
synced: it survives the death of any process, but not that of the machine.
"""

import contextlib
import logging
import os
import struct
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from nodelease.agent.output.staging import UnsavedFiles
from nodelease.protocol.attempts import AttemptId, Outcome
from nodelease.protocol.errors import InvalidInputError

SPOOL_VERSION = 2
CELL_BYTES = 2**15  # Above two inline outputs with their notices. Unwritten pages take no space.

_HEADER = struct.Struct("!BHI")  # The version, or 0 in a cleared cell, then the record's length and CRC-32.
_logger = logging.getLogger(__name__)


class SpoolRecord(NamedTuple):
    queue_id: str  # Empty for a rank; see rank_spool.py.
    outcome: Outcome
    unsaved: UnsavedFiles | None = None
    kernel_boot_id: str = ""  # Set with `unsaved`, because those files do not outlast a reboot.


_RECORD_DECODER = msgspec.msgpack.Decoder(SpoolRecord)


class _Version1Record(msgspec.Struct):
    """The content of `spool/EPOCH/TASK.ATTEMPT`."""

    queue_id: str
    outcome: Outcome


def write_record(descriptor: int | None, offset: int, spool_record: SpoolRecord) -> bool:
    """Return whether the cell was written. The agent has the outcome in memory even if it was not."""
    if descriptor is None:
        return False
    record = msgspec.msgpack.encode(spool_record)
    try:
        if _HEADER.size + len(record) > CELL_BYTES:
            raise OSError(f"its {len(record)} bytes exceed {CELL_BYTES=}")
        cell = _HEADER.pack(SPOOL_VERSION, len(record), zlib.crc32(record)) + record
        if os.pwrite(descriptor, cell, offset) < len(cell):
            raise OSError("the write was incomplete")
    except OSError as error:
        _logger.warning("cannot spool the outcome of %s: %s", spool_record.outcome.attempt_id, error)
        return False
    return True


def _get_key(record: SpoolRecord) -> tuple[int, AttemptId]:
    return record.outcome.epoch, record.outcome.attempt_id


class Spool:
    def __init__(self, run_directory: Path) -> None:
        self.run_directory = run_directory.absolute()
        self._path = self.run_directory / "spool" / "outcomes"
        self._kernel_boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        self._descriptor: int | None = None
        self._offsets: dict[tuple[int, AttemptId], int] = {}  # Of the reserved cells, by epoch and attempt.
        self._free_offsets: list[int] = []

    def open_file(self) -> None:
        """Open the file for the agent, and create it if it is missing."""
        self.close_file()
        try:
            if not os.path.exists(self._path):
                self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
        except OSError as error:
            _logger.warning("cannot open the spool: %s", error)

    def close_file(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def open_writer(self) -> int:
        """Return a supervisor's descriptor for `write_record`."""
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

    def load_outcomes(self) -> list[SpoolRecord]:
        """Open the file, and return each record that an earlier agent left."""
        self.open_file()
        records = {}
        file_size = 0 if self._descriptor is None else os.fstat(self._descriptor).st_size
        for offset in range(0, file_size, CELL_BYTES):
            record = self._read_cell(offset)
            if record is None or (key := _get_key(record)) in records:
                self._free_offsets.append(offset)
            else:
                records[key], self._offsets[key] = record, offset
        records |= {_get_key(record): record for record in self._migrate_version_1()}
        return list(records.values())

    def reserve_cell(self, epoch: int, attempt_id: AttemptId) -> int:
        """Return the offset of the attempt's cell."""
        if (offset := self._offsets.get((epoch, attempt_id))) is None:
            offset = self._free_offsets.pop() if self._free_offsets else len(self._offsets) * CELL_BYTES
            self._offsets[epoch, attempt_id] = offset
        return offset

    def create_record(self, queue_id: str, outcome: Outcome, unsaved: UnsavedFiles | None) -> SpoolRecord:
        """A rank's record is valid only with those of the other ranks, which a power loss may destroy."""
        outlasts_reboot = unsaved is None and queue_id
        return SpoolRecord(queue_id, outcome, unsaved, "" if outlasts_reboot else self._kernel_boot_id)

    def add_outcome(self, queue_id: str, outcome: Outcome) -> bool:
        offset = self.reserve_cell(outcome.epoch, outcome.attempt_id)
        return write_record(self._descriptor, offset, SpoolRecord(queue_id, outcome))

    def read_outcomes(self, epoch: int, is_selected: Callable[[AttemptId], bool]) -> list[SpoolRecord]:
        """Return the records of the selected attempts of `epoch`, whose init must have exited."""
        offsets = (offset for key, offset in self._offsets.items() if key[0] == epoch and is_selected(key[1]))
        records = map(self._read_cell, offsets)
        return [record for record in records if record is not None and record.outcome.epoch == epoch]

    def delete_outcome(self, outcome: Outcome) -> None:
        if (offset := self._offsets.pop((outcome.epoch, outcome.attempt_id), None)) is None:
            return
        self._free_offsets.append(offset)
        if self._descriptor is not None:
            with contextlib.suppress(OSError):  # A pilot ignores an outcome that it has already recorded.
                os.pwrite(self._descriptor, b"\0", offset)

    def _read_cell(self, offset: int) -> SpoolRecord | None:
        """Return None for a cell that is cleared or incomplete, or whose unsaved files are lost."""
        header = b"" if self._descriptor is None else os.pread(self._descriptor, _HEADER.size, offset)
        if self._descriptor is None or len(header) < _HEADER.size or header[0] == 0:
            return None
        version, length, checksum = _HEADER.unpack(header)
        if version != SPOOL_VERSION:
            raise InvalidInputError(f"{self._path} has {version=} at {offset=}, not {SPOOL_VERSION=}")
        if zlib.crc32(data := os.pread(self._descriptor, length, offset + _HEADER.size)) != checksum:
            return None
        record = _RECORD_DECODER.decode(data)
        return record if record.kernel_boot_id in ("", self._kernel_boot_id) else None

    def _migrate_version_1(self) -> Iterator[SpoolRecord]:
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
            yield SpoolRecord(record.queue_id, record.outcome)
        for path in self._path.parent.glob("*/"):
            with contextlib.suppress(OSError):
                path.rmdir()
