"""The audit of changes outside the ledger: of tokens, and of a pilot's tasks and workers.

The store's transaction with the change also has its entry, which the leader then moves into the event log.
"""

import os
import time

import msgspec

from nodelease.protocol.history import AUDIT_PREFIX
from nodelease.protocol.resources import Actor

# Then a queue's id and a slash. That queue's writer still replaces these entries, so the leader skips them.
OPEN_ENTRY_PREFIX = f"{AUDIT_PREFIX}open/"


class AuditEntry(msgspec.Struct, frozen=True):
    actor: Actor
    kind: str
    owner: str | None
    detail: str
    time: float


def create_entry_key(prefix: str = AUDIT_PREFIX) -> str:
    return f"{prefix}{time.time_ns():020d}.{os.urandom(6).hex()}"
