"""Moves the entries of api/audit.py into the event log. One commit adds an event and deletes its entry."""

import asyncio
import contextlib
import itertools
import time

import msgspec

from nodelease.api.audit import OPEN_ENTRY_PREFIX, AuditEntry
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.history import AUDIT_PREFIX
from nodelease.scheduler.audit import attribute_changes
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.replica import Replica

IMPORT_INTERVAL_S = 1.0
MAX_COMMIT_ENTRY_COUNT = 50  # A handoff may wait behind the commit.
MAX_UNSTATED_DELAY_S = 5.0  # An event has the time of its import. After a longer delay it names the call's.


class AuditImporter:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._lock = asyncio.Lock()
        self._started_count = self._completed_count = 0  # Of the imports.

    async def run(self) -> None:
        while True:
            await asyncio.sleep(IMPORT_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                if self._replica.leader is not None:
                    await self.import_entries(self._replica.leader)

    async def import_entries(self, leader: Leader) -> None:
        """Return once each entry from before this call is an event. Concurrent callers share one read."""
        earlier_count = self._started_count
        async with self._lock:
            if self._completed_count > earlier_count:
                return
            self._started_count += 1
            # A pilot's record is removed only after its last writer has ended.
            queue_ids = {pilot.record.queue_id for pilot in leader.scheduler.ledger.pilots.values()}
            values = await self._replica.store_client.get_prefix(AUDIT_PREFIX)
            queue_ids |= {pilot.record.queue_id for pilot in leader.scheduler.ledger.pilots.values()}
            entries = (
                (key, value)
                for key, value in values.items()
                if key.removeprefix(OPEN_ENTRY_PREFIX).partition("/")[0] not in queue_ids
            )
            while part := list(itertools.islice(entries, MAX_COMMIT_ENTRY_COUNT)):
                for key, value in part:
                    entry = msgspec.json.decode(value, type=AuditEntry)
                    with leader.guard_changes():
                        _record_event(leader.scheduler.ledger, key, entry)
                await leader.wait_for_commit()
            self._completed_count = self._started_count


def _record_event(ledger: Ledger, key: str, entry: AuditEntry) -> None:
    detail = entry.detail
    if time.time() - entry.time > MAX_UNSTATED_DELAY_S:
        detail += time.strftime(" (at %Y-%m-%dT%H:%M:%SZ)", time.gmtime(entry.time))
    with attribute_changes(entry.actor):
        ledger.record_event(entry.kind, entry.owner, detail=detail)
    ledger.outbox.deleted_keys.append(key)
