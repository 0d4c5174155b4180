"""What the event log answers: who owned a node, and what users have used. Every `*_time` is Unix time."""

from msgspec import Struct

from nodelease.protocol.identifiers import OwnerKind


class Ownership(Struct, frozen=True):
    """From a grant until its fence or, with a notice, until the proof of emptiness or the kill time."""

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
    # The lost work: a pilot's attempts that were reclaimed or lost. It is unknown if a worker is among them:
    # None, and absent in an HTTP response.
    killed_slot_s: float | None = None
    measured_killed_slot_s: float = 0.0  # Without workers.
    worker_slot_s: float = 0.0  # Of ended workers. Only their own system knows the completed part.
    killed_worker_count: int = 0


class UsageReport(Struct):
    start_time: float
    end_time: float
    users: list[Usage]
    allocations: list[Usage]  # Each pilot, and each user's urgent requests and jobs together.
