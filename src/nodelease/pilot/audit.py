"""The audit entries of calls that change a pilot's tasks or workers. The queue's next batch commits them.

A program may call a pilot for each task, so the further calls of a burst share an open entry. Each batch
replaces it in the store, and it is closed after `MERGE_INTERVAL_S` or by the next incarnation.
"""

import time
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from nodelease.api.audit import OPEN_ENTRY_PREFIX, AuditEntry, create_entry_key
from nodelease.pilot.log.segments import KeyRange
from nodelease.pilot.queue.records import StoredReceipt
from nodelease.protocol.resources import Actor
from nodelease.protocol.tasks import TaskSelection

MERGE_INTERVAL_S = 60.0
MAX_SEPARATE_CALL_COUNT = 10
MAX_RANGE_COUNT = 20


@dataclass(slots=True)
class _Burst:
    """The calls of one actor and kind, from the first until an interval in which none is merged."""

    separate_count: int = 0
    merged_count: int = 0
    open_key: str = ""  # Of the merged calls, as is the next.
    first_detail: str = ""


class QueueAudit:
    def __init__(self, pilot_name: str, queue_id: str) -> None:
        self.open_prefix = f"{OPEN_ENTRY_PREFIX}{queue_id}/"
        self._owner = f"pilot:{pilot_name}"
        self._bursts: dict[tuple[Actor, str], _Burst] = {}
        self._open_values: dict[str, bytes] = {}  # By key.
        self._puts: dict[str, bytes] = {}
        self._deleted_keys: list[str] = []

    @property
    def has_changes(self) -> bool:
        return bool(self._puts)

    @property
    def is_settled(self) -> bool:
        return not self._open_values and not self._puts

    def adopt_entries(self, stored_values: dict[str, bytes]) -> None:
        """`stored_values` are those that earlier incarnations have left under `open_prefix`."""
        self._open_values |= stored_values

    def record_change(self, actor: Actor, kind: str, detail: str) -> None:
        """Call it before the change, or before the next `await` after it, and then request a commit."""
        burst = self._bursts.setdefault((actor, kind), _Burst())
        if burst.separate_count < MAX_SEPARATE_CALL_COUNT:
            burst.separate_count += 1
            self._puts[create_entry_key()] = self._encode_entry(actor, kind, detail)
            return
        burst.merged_count += 1
        if burst.merged_count == 1:
            burst.open_key, burst.first_detail = create_entry_key(self.open_prefix), detail
        else:
            detail = f"{burst.merged_count} calls; first: {burst.first_detail}; last: {detail}"
        value = self._encode_entry(actor, kind, detail)
        self._puts[burst.open_key] = self._open_values[burst.open_key] = value

    def _encode_entry(self, actor: Actor, kind: str, detail: str) -> bytes:
        return msgspec.json.encode(AuditEntry(actor, kind, self._owner, detail, time.time()))

    def close_entries(self) -> None:
        """Move each open entry to a key that the leader imports."""
        for key, value in self._open_values.items():
            self._puts.pop(key, None)
            self._puts[create_entry_key()] = value
            self._deleted_keys.append(key)
        self._open_values = {}
        self._bursts = {
            key: _Burst(MAX_SEPARATE_CALL_COUNT) for key, burst in self._bursts.items() if burst.merged_count
        }

    def take_changes(self) -> tuple[dict[str, bytes], list[KeyRange]]:
        """Return the puts and the deletions for the transaction that completes the next batch."""
        changes = self._puts, [(key, key + "\0") for key in self._deleted_keys]
        self._puts, self._deleted_keys = {}, []
        return changes


def _format_ids(id_ranges: Iterable[tuple[int, int]]) -> str:
    merged: list[list[int]] = []
    for first, last in id_ranges:
        if merged and merged[-1][1] + 1 == first:
            merged[-1][1] = last
        elif len(merged) == MAX_RANGE_COUNT:
            return f"{_format_ids((first, last) for first, last in merged)} and more"
        else:
            merged.append([first, last])
    return "ids " + ",".join(str(first) if first == last else f"{first}-{last}" for first, last in merged)


def describe_submission(receipt: StoredReceipt) -> str:
    return _format_ids((first, first + size * count - 1) for first, size, count in receipt.runs)


def describe_selection(selection: TaskSelection) -> str:
    return "all tasks" if selection.id_ranges is None else _format_ids(selection.id_ranges)
