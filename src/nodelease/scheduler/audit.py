"""The call on whose behalf the ledger is changing. Each event that is recorded meanwhile names its actor."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass

from nodelease.protocol.resources import Actor
from nodelease.scheduler.records import PilotRecord, Record, RunRecord


@dataclass(slots=True, eq=False)
class AuditedCall:
    """One that changes a record without an event of its own gets a `called` event in the same commit."""

    actor: Actor
    description: str
    owner: str | None = None  # The first run or pilot that it has changed.
    has_event: bool = False
    is_open: bool = True  # A task that the call has started inherits its context, and may outlive it.

    def note_record(self, record: Record | None) -> None:
        if self.owner is None and isinstance(record, RunRecord):
            self.owner = record.owner
        elif self.owner is None and isinstance(record, PilotRecord):
            self.owner = f"pilot:{record.spec.name}"


_CURRENT_CALL: ContextVar[AuditedCall | None] = ContextVar("current_call", default=None)


@contextlib.contextmanager
def attribute_changes(actor: Actor | None, description: str = "") -> Iterator[None]:
    """It applies to the present task only. The leader's steps run in another."""
    call = AuditedCall(actor, description) if actor else None
    token = _CURRENT_CALL.set(call)
    try:
        yield
    finally:
        _CURRENT_CALL.reset(token)
        if call:
            call.is_open = False


def get_current_call() -> AuditedCall | None:
    return call if (call := _CURRENT_CALL.get()) and call.is_open else None
