"""What the event log answers: who owned a node, and what users have used. Every `*_time` is Unix time."""

from msgspec import Struct

from nodelease.protocol.identifiers import OwnerKind

AUDIT_PREFIX = "audit/"  # Of the store's keys with entries that are not events yet; see api/audit.py.
ALLOCATION_PAGE_SIZE = 10_000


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


class AccountUsage(Struct):
    account: str | None  # None for work without one.
    node_s: float = 0.0
    charged_node_s: float = 0.0  # With the factor for urgent time, and without the next.
    credited_node_s: float = 0.0  # For work that a reclaim, a preemption or a lost node has killed.


class ChargedAllocation(AccountUsage, kw_only=True):
    sequence: int  # Of its last event. It identifies the record.
    owner: str
    user: str
    state: str
    start_time: float
    end_time: float
    batch_job_id: str | None  # Of a script that ran as a job of Slurm, which has billed it too.


class UsageReport(Struct):
    start_time: float
    end_time: float
    users: list[Usage]
    allocations: list[Usage]  # Each pilot, and each user's urgent requests and jobs together.
    accounts: list[AccountUsage] = []  # An allocation counts in the period in which it ends.
