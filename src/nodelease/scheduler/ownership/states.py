"""The four states of a node's ownership. The nodes of a set share one state object.

Owned(A, e) <-> Reclaiming(cause) -> Fenced(e') <-> Clean -> Owned(B, e'')
"""

import functools
import math
from typing import ClassVar, Literal

from msgspec import Struct
from msgspec.structs import replace


class Loan(Struct, frozen=True):
    id: str  # Of the accepted offer.
    clock_id: int | None  # The `Ledger.clock_id` under which the return time was stated.


class Granted(Struct, frozen=True, gc=False):
    epoch: int
    version: int  # Rises when the terms of the grant change.
    owner: str
    end_time_s: float
    loan: Loan | None


class Owned(Granted, frozen=True):
    request: str | None = None  # The urgent request under which a pilot holds the node, which is then firm.


class Reclaiming(Granted, frozen=True):
    """The pilot drains the node. It is fenced one notice period before `kill_time_s`."""

    cause: str  # The id of the demand that needs the node.
    kill_time_s: float
    request: ClassVar[None] = None


class Revoked(Struct, frozen=True, gc=False):
    epoch: int
    version: int  # Rises when the terms of the revocation change.
    signal_time_s: float
    kill_time_s: float
    signal_number: int
    owner: ClassVar[None] = None
    end_time_s: ClassVar[float] = -math.inf
    loan: ClassVar[None] = None
    request: ClassVar[None] = None


class Fenced(Revoked, frozen=True):
    """Processes of the former owner may remain."""


class Clean(Revoked, frozen=True):
    """The connected agent has proven the node empty at `epoch`. A proof is never stored."""


OwnershipState = Owned | Reclaiming | Fenced | Clean


@functools.lru_cache(maxsize=16_384)
def strip_epoch(state: OwnershipState) -> OwnershipState:
    """Return what a plan reads of `state`. A pilot's nodes have the epochs of many grants."""
    return replace(state, epoch=0, version=0)


class Quarantine(Struct, frozen=True):
    """The node gets no new owner until its agent sends a good report. It ends no ownership."""

    kind: Literal["disconnected", "silent", "faulty", "lost_command"]
    reason: str


DISCONNECTED = Quarantine("disconnected", "the agent is not connected")
SILENT = Quarantine("silent", "the agent does not answer")
LOST_COMMAND = Quarantine("lost_command", "it still runs a command that was declared lost")


class Drain(Struct, frozen=True):
    """The node gets no new owner. A pilot loses it at `kill_time_s`; commands and loans run on."""

    reason: str
    kill_time_s: float


class FaultExclusion(Drain, frozen=True):
    """A pilot of `user` has released the node as faulty."""

    user: str
    expiry_time_s: float


class HealthFailure(Drain, frozen=True):
    """The agent reports that a health hook fails."""


class Transfer(Drain, frozen=True):
    """The clean node waits for the batch system's job of the urgent request `owner`."""

    owner: str
    next_drain: Drain | None = None  # As in `Decommission`.


class Decommission(Drain, frozen=True):
    """The agent exits when the node is clean, which ends its holder job."""

    next_drain: Drain | None = (
        None  # An administrator's drain or a `FaultExclusion`, which outlasts the holder.
    )


def get_lasting_drain(drain: Drain | None) -> Drain | None:
    """Return the part of `drain` that also applies under the node's next holder."""
    if isinstance(drain, Decommission | Transfer):
        return drain.next_drain
    return None if isinstance(drain, HealthFailure) else drain
