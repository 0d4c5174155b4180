"""Messages between the scheduler and a pilot. Every `*_time_s` is cluster time.

A pilot repeats `Accept` until its `OfferOutcome` arrives, and `Release` until the node is gone from the
`Allocation`. All of them are idempotent.
"""

import math
from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import replace

from nodelease.protocol.limits import Count, FiniteFloat, truncate_text
from nodelease.protocol.message import LeaderAnnouncement, LeaseTimeouts, Message, Part
from nodelease.protocol.node import NodeDescription, NodeSize
from nodelease.protocol.resources import PilotSpec
from nodelease.protocol.service_host import PilotFenced as PilotFenced
from nodelease.protocol.service_host import PilotHello as PilotHello

TaskStateName = Annotated[str, Meta(max_length=32)]
OfferKind = Literal["regrow", "grow", "loan", "extension"]
# faulty: tasks fail on the node that succeed elsewhere, so the scheduler takes it out of use for a time.
ReleaseReason = Literal["drained", "idle", "unreachable", "faulty"]

# active:   the pilot waits in the queue or holds nodes.
# stopping: its nodes are revoked; it records their outcomes, then sends `Renew(is_settled=True)`.
# ended:    it only serves its task queue to clients.
PilotPhase = Literal["active", "stopping", "ended"]


class NodeCost(Part, frozen=True, gc=False):
    """What a reclaim of one node would lose."""

    node: str
    busy_slots: Count
    # Over busy slots: a kill at time t loses `busy_slots * t - start_time_sum_s`.
    start_time_sum_s: FiniteFloat
    penalty_s: FiniteFloat = 0.0  # Slot-seconds added for work that these tasks lost to earlier reclaims.
    # (start time, expected end time, slots) of each attempt whose end can be estimated.
    expected_ends: list[tuple[FiniteFloat, FiniteFloat, Count]] = []
    refill_s: FiniteFloat = 0.0  # Of the shortest task that could fill a draining slot; 0 if none.

    def estimate_waste(self, now_s: float, kill_time_s: float, notice_s: float) -> float:
        """Return the slot-seconds that are killed or idle if the node drains from now until `kill_time_s`.

        It excludes `penalty_s`, which only ranks nodes.
        """
        waste_slot_s = self.busy_slots * kill_time_s - self.start_time_sum_s
        signal_time_s = kill_time_s - notice_s  # An attempt that ends after the signal has not completed.
        if signal_time_s > now_s:
            for start_time_s, end_time_s, slots in self.expected_ends:
                if now_s < end_time_s <= signal_time_s:
                    idle_s = (signal_time_s - end_time_s) % (self.refill_s or math.inf)
                    waste_slot_s -= slots * (signal_time_s - idle_s - start_time_s)
        return max(waste_slot_s, 0.0)


class NodeLoss(Part, frozen=True):
    """The slot-seconds of the attempts that died with the grant of `epoch`, which has ended."""

    node: str
    epoch: int
    slot_s: FiniteFloat


class Renew(Message):
    """Renews the pilot lease, every `pilot_renewal_interval_s` and when the demand changes."""

    clock_s: float  # The pilot's own clock; `LeaseRenewed` returns it.
    desired_node_count: int  # The nodes that its running and queued tasks could fill.
    costs: list[NodeCost] = []  # Changed nodes only; all nodes after a `LeaderAnnouncement`.
    task_counts: Annotated[dict[TaskStateName, Count], Meta(max_length=32)] = {}  # By task state.
    is_settled: bool = False  # No attempt is unresolved, and every outcome is recorded.
    is_idle: bool = False  # No client has called for a while, so an ended pilot's process may exit.
    killed_slot_s: FiniteFloat = 0.0  # Totals over the life of the queue.
    completed_slot_s: FiniteFloat = 0.0
    accepts_deltas: bool = False  # The pilot understands `AllocationDelta`.
    # The minimal sizes of the waiting tasks. A node is useful if one of them fits it, or if there are none.
    required_sizes: list[NodeSize] = []
    losses: list[NodeLoss] = []  # Of the grants that have ended since the previous `Renew`.
    wait_reason: str = ""  # Why its queued tasks do not run.
    seal_id: int = 0  # Confirms that of the `Allocation`: `task_counts` has every task, and none is added.
    # Of the `Allocation` on which it is based. None during the recovery, and from release 0.4.0.
    allocation_version: tuple[int, int] | None = None
    worker_slot_s: FiniteFloat = 0.0  # As in `Pilot`, as is the next.
    killed_worker_count: Count = 0
    # If `Allocation.awaits_attachment`: the urgent nodes on which it cannot start a task yet.
    unattached_nodes: list[str] = []
    has_succeeded: bool = False  # As `WorkerPoolSpec.until_success` defines it.
    preempted_slot_s: FiniteFloat = 0.0  # The part of `killed_slot_s` that its own tasks have caused.
    # A node whose maintenance window starts by this cluster time admits none of the waiting tasks.
    unfit_window_time_s: FiniteFloat | None = None

    def __post_init__(self) -> None:
        self.wait_reason = truncate_text(self.wait_reason)


class Release(Message):
    """Gives nodes up. What still runs on them is killed."""

    nodes: dict[str, int]  # Node name to the epoch of its grant.
    reason: ReleaseReason
    detail: str = ""  # For "faulty", which `node list` shows, and for "unreachable".

    def __post_init__(self) -> None:
        self.detail = truncate_text(self.detail)


class Propose(Message):
    """Asks to give up other nodes than those named by a reclaim. The next `Allocation` is the answer."""

    replacements: dict[str, str]  # Reclaimed node to the node that goes instead.


class Accept(Message):
    """Accepts `nodes` of an offer and declines the rest. Only the first answer to an offer counts."""

    offer_id: str
    nodes: list[str]


class NodeGrant(Part, frozen=True):
    node: str
    epoch: int
    boot_id: str
    credential: bytes
    description: NodeDescription
    end_time_s: float  # The owner's processes are dead by this time.
    is_loan: bool = False
    # Set by a reclaim: start only tasks that end before this time, and release the node when it is empty.
    # The scheduler takes a `Propose` until then.
    reclaim_time_s: float | None = None
    is_reachable: bool = True  # From the scheduler.
    is_drained: bool = False  # Reclaimed by an administrator, who waits for this node alone.
    needed_time_s: float = 0.0  # The next owner starts no earlier, so an empty node is kept until then.
    is_urgent: bool = False  # An urgent request has granted it, so it is firm, also while it is idle.
    has_maintenance: bool = False  # A maintenance window follows `end_time_s`.


class Offer(Part, frozen=True):
    """Nodes of a `loan` or an `extension` are firm until `return_time_s`; all others can be reclaimed."""

    id: str
    kind: OfferKind
    nodes: list[str]
    expiry_time_s: float
    return_time_s: float | None = None


class Allocation(Message):
    """The pilot's complete allocation. A node that is not listed is revoked: stop renewing its lease."""

    version: tuple[int, int]  # (term, counter); a lower version is stale.
    cluster_time_s: float
    phase: PilotPhase
    queue_id: str
    user: str
    spec: PilotSpec
    nodes: list[NodeGrant]
    offers: list[Offer]
    is_contended: bool  # Others wait for nodes, so the pilot releases those that stay idle.
    are_predecessors_dead: bool  # Every earlier incarnation is proven dead.
    lease_timeouts: LeaseTimeouts | None = None  # They replace the pilot's own. Release 0.3.0 sends None.
    seal_id: int = 0  # Unless it is 0, the queue is sealed: the pilot adds no task, and confirms that.
    # In cluster time, since the pilot last reported its tasks, or else since the previous term's last commit.
    unobserved_period_s: tuple[float, float] = (0.0, 0.0)
    awaits_attachment: bool = False  # An urgent request is granted by a `Renew` without `unattached_nodes`.


class AllocationDelta(Message):
    """The next `Allocation` on the connection that carried `base_version`. After another one it is stale."""

    base_version: tuple[int, int]
    allocation: Allocation  # Its `nodes` are only the new and the changed grants.
    removed_nodes: list[str]

    def apply_to(self, base: Allocation) -> Allocation:
        grants = {grant.node: grant for grant in (*base.nodes, *self.allocation.nodes)}
        for node in self.removed_nodes:
            grants.pop(node, None)
        return replace(self.allocation, nodes=list(grants.values()))


class OfferOutcome(Message):
    """The single, committed outcome of each node of an answered offer: Confirm or Rescind."""

    offer_id: str
    confirmed: list[str]
    rescinded: list[str]


class LeaseRenewed(Message):
    clock_s: float
    cluster_time_s: float
    node_sizes: list[NodeSize] = []  # A task must fit one of them. If there are none, any task is accepted.
    user_pilot_count: int = 1  # The pilots of its user, also ended ones, divide one share of the store.


PilotToScheduler = PilotHello | Renew | Release | Propose | Accept
SchedulerToPilot = (
    LeaderAnnouncement | Allocation | AllocationDelta | OfferOutcome | LeaseRenewed | PilotFenced
)
