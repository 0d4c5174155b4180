"""A checksum for each value, because etcd's database has none, and a member can copy a corrupt one.

It has a key of its own, so that release 0.5.0 still reads the value, and is written in the value's
transaction. That release updates no checksum, so a value that is newer than its checksum is unchecked.

A checksum without a value shows a corrupt key, unless that release may have deleted the value. Every deletion
rewrites a guard key, so a guard without `WRITER_MARK` bounds the revision of such deletions. The writer that
replaces such a guard keeps the bound as the revision of `LEGACY_WRITER_KEY`.
"""

import os
import zlib
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

PREFIX = b"store/checksums-v1/"
LEADER_KEY = b"store/leader"
WRITE_GUARD_KEY = b"store/write-guard"
LEGACY_WRITER_KEY = b"store/legacy-writer"
WRITER_MARK = b"\xffcrc32\xff"


class Digest(NamedTuple):
    mod_revision: int
    checksum: bytes


def compute_checksum(value: bytes) -> bytes:
    return zlib.crc32(value).to_bytes(4)


def compute_digests(entries: Iterable[Any]) -> dict[bytes, Digest]:
    return {entry.key: Digest(entry.mod_revision, compute_checksum(entry.value)) for entry in entries}


def create_writer_id() -> bytes:
    return WRITER_MARK + os.urandom(16 - len(WRITER_MARK))


def get_checksum_range(start: bytes, end: bytes) -> tuple[bytes, bytes]:
    """Translate an etcd range, in which no `end` selects one key, and a zero byte all later ones."""
    return PREFIX + start, end and PREFIX + (b"\xff" if end == b"\0" else end)


def get_checked_key(checksum_key: bytes) -> bytes:
    return checksum_key.removeprefix(PREFIX)


def list_guard_keys(key: bytes) -> list[bytes]:
    """Return the keys of which one is rewritten by each deletion of `key`, and then `LEGACY_WRITER_KEY`."""
    queue_guard_key = b"/".join([*key.split(b"/")[:2], b"writer"])
    return [queue_guard_key if key.startswith(b"queues/") else LEADER_KEY, WRITE_GUARD_KEY, LEGACY_WRITER_KEY]


def list_mismatches(digests: Mapping[bytes, Digest], checksum_entries: Iterable[Any]) -> list[Any]:
    """Return the checksums whose value differs or is absent. None may be newer than the read of `digests`."""
    return [
        entry
        for entry in checksum_entries
        if (digest := digests.get(get_checked_key(entry.key))) is None
        or (digest.mod_revision <= entry.mod_revision and digest.checksum != entry.value)
    ]


def is_corrupt(mismatch: Any, digests: Mapping[bytes, Digest], guard_entries: Mapping[bytes, Any]) -> bool:
    """`guard_entries` has the result of reading `list_guard_keys` in that order, after `digests`."""
    key = get_checked_key(mismatch.key)
    guards = filter(None, map(guard_entries.get, list_guard_keys(key)))
    return key in digests or not any(
        guard.mod_revision > mismatch.mod_revision and WRITER_MARK not in guard.value for guard in guards
    )


def describe_corruption(mismatch: Any) -> str:
    return (
        f"the stored value of {get_checked_key(mismatch.key).decode(errors='replace')!r} is corrupt or lost"
    )
