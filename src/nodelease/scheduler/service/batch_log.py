"""Stores the changes of one commit under a few keys, however many records they have.

etcd's time for a commit, for its watches and for its compactions grows with the number of keys. So the
records' keys and values become the entries of batches, and a later entry replaces an earlier one. A record
that release 0.5.0 has stored under its own key moves into a batch with its next change. When the batches hold
too many replaced entries, a commit deletes the oldest ones and stores their current entries again.
"""

from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

import msgspec

from nodelease.protocol.history import AUDIT_PREFIX
from nodelease.scheduler.records import CALL_PREFIX, CHECKPOINT_KEY, LEDGER_PREFIX

BATCH_PREFIX = f"{LEDGER_PREFIX}batches/"
BATCH_BYTES = 128 * 2**10  # A batch ends with the entry that exceeds it. A commit moves about as much.
SPARE_BYTES = 4 * 2**20  # Of replaced entries, beyond the size of the current ones.
SPARE_BATCH_COUNT = 4096  # Of small batches, which are then merged.
MAX_DELETED_BATCH_COUNT = 64  # In one commit, beyond twice as many as it writes.

Changes = dict[str, bytes | None]  # None stands for a deleted key.

_VERSION_BYTE = b"\x02"  # Releases before 0.4.0 report it, and do not lead.
_DECODER = msgspec.msgpack.Decoder(Changes)


@dataclass(slots=True, eq=False)
class _Batch:
    byte_count: int
    values: dict[str, bytes] = field(default_factory=dict)  # Of the entries that no later one replaces.


class BatchLog:
    """It must see every change under the ledger's prefixes, in `decode_changes` or in `encode_changes`."""

    def __init__(self) -> None:
        self._batches: OrderedDict[str, _Batch] = OrderedDict()  # By their key in the store, oldest first.
        self._batches_by_entry: dict[str, _Batch] = {}
        self._unbatched_keys: set[str] = set()
        self._stored_bytes = self._current_bytes = 0
        self._term = self._batch_number = 0

    def start_term(self, term: int) -> None:
        self._term = term

    def decode_changes(self, stored_changes: Mapping[str, bytes | None]) -> Changes:
        """Return the changes of the records' keys. `stored_changes` can be the sum of several commits."""
        changes: Changes = {}
        batch_keys = []
        for key, value in stored_changes.items():
            if key.startswith(BATCH_PREFIX):
                batch_keys.append(key)
            elif value is not None:
                self._remove_entry(key)
                self._unbatched_keys.add(key)
                changes[key] = value
            elif key in self._unbatched_keys:
                self._unbatched_keys.remove(key)
                changes[key] = None
        for batch_key in sorted(batch_keys):
            if (data := stored_changes[batch_key]) is not None:
                changes |= self._add_batch(batch_key, _DECODER.decode(data[1:]), len(data))
        for batch_key in batch_keys:
            if stored_changes[batch_key] is None and batch_key in self._batches:
                # An entry that was not moved was deleted, by a batch that may be deleted itself.
                changes |= dict.fromkeys(self._remove_batch(batch_key))
        return changes

    def encode_changes(
        self, puts: dict[str, bytes], deleted_keys: list[str]
    ) -> tuple[dict[str, bytes], list[str]]:
        """Return what to put and to delete in the store, for these changes of the records' keys."""
        changes: Changes = dict.fromkeys(deleted_keys)
        changes |= puts
        # The checkpoint, receipts and audit entries are read by their keys, so no batch may hide them.
        own_keys = [key for key in changes if key.startswith((CHECKPOINT_KEY, CALL_PREFIX, AUDIT_PREFIX))]
        own_changes = {key: changes.pop(key) for key in own_keys}
        deletes = [key for key in changes if key in self._unbatched_keys]
        deletes += [key for key, value in own_changes.items() if value is None]
        self._unbatched_keys.difference_update(deletes)
        moved_values: Changes = {}
        for batch_key in self._select_old_batches(sum(map(len, puts.values()))):
            moved_values |= self._remove_batch(batch_key)
            deletes.append(batch_key)
        batch_puts = {key: value for key, value in own_changes.items() if value is not None}
        for entries in _split_entries((moved_values | changes).items()):
            self._batch_number += 1
            batch_key = f"{BATCH_PREFIX}{self._term:020d}.{self._batch_number:012d}"
            data = batch_puts[batch_key] = _VERSION_BYTE + msgspec.msgpack.encode(entries)
            self._add_batch(batch_key, entries, len(data))
        return batch_puts, deletes

    def _select_old_batches(self, new_bytes: int) -> list[str]:
        """Return the oldest batches. A large commit moves no more than a small one, unless many follow."""
        excess_bytes = self._stored_bytes - 2 * self._current_bytes - SPARE_BYTES
        has_too_many = len(self._batches) > SPARE_BATCH_COUNT + 2 * self._stored_bytes / BATCH_BYTES
        remaining_bytes = BATCH_BYTES + (2 * new_bytes if excess_bytes > self._current_bytes else 0)
        max_count = MAX_DELETED_BATCH_COUNT + 2 * new_bytes / BATCH_BYTES
        batch_keys: list[str] = []
        for batch_key, batch in self._batches.items() if excess_bytes > 0 or has_too_many else ():
            batch_keys.append(batch_key)
            remaining_bytes -= sum(map(len, batch.values.values()))
            if remaining_bytes <= BATCH_BYTES / 2 or len(batch_keys) >= max_count:
                break
        return batch_keys

    def _add_batch(self, batch_key: str, entries: Changes, byte_count: int) -> Changes:
        """Return the entries that differ from those that they replace."""
        batch = self._batches[batch_key] = _Batch(byte_count)
        self._stored_bytes += byte_count
        changes = {}
        for key, value in entries.items():
            if self._remove_entry(key) != value:
                changes[key] = value
            if value is not None:
                self._batches_by_entry[key], batch.values[key] = batch, value
                self._current_bytes += len(key) + len(value)
        return changes

    def _remove_batch(self, batch_key: str) -> dict[str, bytes]:
        """Return the batch's current entries, which are removed too."""
        batch = self._batches.pop(batch_key)
        self._stored_bytes -= batch.byte_count
        values = dict(batch.values)
        for key in values:
            self._remove_entry(key)
        return values

    def _remove_entry(self, key: str) -> bytes | None:
        if (batch := self._batches_by_entry.pop(key, None)) is None:
            return None
        value = batch.values.pop(key)
        self._current_bytes -= len(key) + len(value)
        return value


def _split_entries(entries: Iterable[tuple[str, bytes | None]]) -> Iterator[Changes]:
    part: Changes = {}
    byte_count = 0
    for key, value in entries:
        part[key] = value
        byte_count += len(key) + len(value or b"")
        if byte_count >= BATCH_BYTES:
            yield part
            part, byte_count = {}, 0
    if part:
        yield part
