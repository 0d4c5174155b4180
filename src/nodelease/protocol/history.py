"""What the event log answers: who owned a node, and what users have used. Every `*_time` is Unix time."""

from msgspec import Struct

from nodelease.protocol.identifiers import OwnerKind


class Ownership(Struct, frozen=True):
    """From a grant until its fence, or until the end of processes that used over 1 s of a notice."""

    owner: str
    user: str
    epoch: int | None
    start_time: float
    start_reason: str
    end_time: float | None = None
    end_reason: str | None = None


class NodeHistory(Struct):
    node: str
    time: float
    owner: str | None  # At `time`.
    ownerships: list[Ownership]  # Oldest first.


class NodeReturn(Struct):
    """Nodes of an ended urgent request went to their next owner."""

    owner: str
    nodes: list[str]
    time: float


class Usage(Struct, kw_only=True):
    user: str
    kind: OwnerKind | None = None  # None in the total of a user.
    pilot: str | None = None
    node_s: float = 0.0
    completed_slot_s: float = 0.0  # Of a pilot's attempts that ended by themselves.
    killed_slot_s: float = 0.0  # The lost work: a pilot's attempts that were reclaimed or lost.


class UsageReport(Struct):
    start_time: float
    end_time: float
    users: list[Usage]
    allocations: list[Usage]  # Each pilot, and each user's urgent requests and jobs together.
