"""Outcomes that no pilot has confirmed yet, one file each: `spool/EPOCH/TASK.ATTEMPT`.

Files are not synced: they survive the death of any process, but not that of the machine.
"""

import contextlib
import logging
import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from nodelease.protocol.attempts import Outcome
from nodelease.protocol.errors import InvalidInputError

SPOOL_VERSION = 1

_logger = logging.getLogger(__name__)


class _Record(msgspec.Struct):
    version: int
    queue_id: str
    outcome: msgspec.Raw


def _format_file_name(outcome: Outcome) -> str:
    return f"{outcome.attempt_id.task_id}.{outcome.attempt_id.attempt}"


def write_outcome(directory_descriptor: int, queue_id: str, outcome: Outcome) -> None:
    record = _Record(SPOOL_VERSION, queue_id, msgspec.Raw(msgspec.msgpack.encode(outcome)))
    flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW
    with open(os.open(_format_file_name(outcome), flags, 0o600, dir_fd=directory_descriptor), "wb") as file:
        file.write(msgspec.msgpack.encode(record))


class Spool:
    """A failure to write is logged and not raised, because the agent also holds each outcome in memory."""

    def __init__(self, run_directory: Path) -> None:
        self._directory = run_directory.absolute() / "spool"

    def open_epoch_directory(self, epoch: int) -> int:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        (self._directory / str(epoch)).mkdir(mode=0o700, exist_ok=True)
        return os.open(self._directory / str(epoch), os.O_RDONLY | os.O_DIRECTORY)

    def add_outcome(self, queue_id: str, outcome: Outcome) -> None:
        try:
            descriptor = self.open_epoch_directory(outcome.epoch)
            try:
                write_outcome(descriptor, queue_id, outcome)
            finally:
                os.close(descriptor)
        except OSError as error:
            _logger.warning("cannot spool the outcome of %s: %s", outcome.attempt_id, error)

    def read_outcomes(self, epoch: int | None = None) -> Iterator[tuple[str, Outcome]]:
        """Yield (queue id, outcome). No init may be writing to the directories that are read."""
        for path in self._directory.glob("*/*" if epoch is None else f"{epoch}/*"):
            try:
                record = msgspec.msgpack.decode(path.read_bytes(), type=_Record)
            except msgspec.DecodeError:
                _logger.warning("deleting the incomplete spool file %s", path)
                path.unlink()
                continue
            if record.version != SPOOL_VERSION:
                raise InvalidInputError(f"{path} has version {record.version}, not {SPOOL_VERSION=}")
            yield record.queue_id, msgspec.msgpack.decode(record.outcome, type=Outcome)

    def delete_outcome(self, outcome: Outcome) -> None:
        with contextlib.suppress(OSError):
            os.unlink(f"{self._directory}/{outcome.epoch}/{_format_file_name(outcome)}")

    def prune_epoch_directory(self, epoch: int) -> None:
        """Remove the directory of an epoch without a live init, if it is empty."""
        with contextlib.suppress(OSError):
            os.rmdir(f"{self._directory}/{epoch}")
