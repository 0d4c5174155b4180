"""Sealed segments of the event log: one immutable file each, in `archive_directory/events`."""

import os
import re
import zlib
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct

from nodelease.files import replace_synced_file, sync_path
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.resources import Event


class Segment(Struct):
    version: Literal[1]
    checkpoint: bytes  # The encoded `History` before the first event.
    events: list[Event]


class SegmentName(NamedTuple):
    after_sequence: int  # Of the last event of the previous segment.
    term: int  # Of the leader that wrote it.
    last_sequence: int
    end_time_ms: int

    def format(self) -> str:
        return "{:016d}.{}.{}.{}".format(*self)


class EventArchive:
    """Its methods block."""

    def __init__(self, archive_directory: str) -> None:
        self._directory = Path(archive_directory, "events")

    def write_segment(self, name: SegmentName, segment: Segment) -> None:
        """Return when the file is durable. It counts once the store's checkpoint has passed it."""
        self._directory.mkdir(mode=0o700, exist_ok=True)
        sync_path(self._directory.parent)
        replace_synced_file(self._directory / name.format(), zlib.compress(msgspec.msgpack.encode(segment)))

    def list_segments(self, sealed_sequence: int) -> list[SegmentName]:
        """Return the segments up to `sealed_sequence` in order.

        A later term replaces what an earlier one wrote before a failover or after a restored backup.
        """
        try:
            file_names = os.listdir(self._directory)
        except FileNotFoundError:
            return []
        except OSError as error:
            raise NodeleaseError(f"cannot list the event archive: {error}") from None
        matches = (re.fullmatch(r"(\d+)\.(\d+)\.(\d+)\.(\d+)", file_name) for file_name in file_names)
        names: list[SegmentName] = []
        for name in sorted(SegmentName(*map(int, match.groups())) for match in matches if match):
            if name.last_sequence <= sealed_sequence and not (names and name.term < names[-1].term):
                while names and names[-1].last_sequence > name.after_sequence:
                    names.pop()
                names.append(name)
        return names

    def read_segment(self, name: SegmentName) -> Segment:
        path = self._directory / name.format()
        try:
            return msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=Segment)
        except (OSError, zlib.error, msgspec.DecodeError) as error:
            raise NodeleaseError(f"cannot read the event archive {path}: {error}") from None
