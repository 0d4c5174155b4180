"""What a plan states. `reconcile.py` makes the ledger match it."""

import enum
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from nodelease.protocol.allocation import OfferKind
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts

MAX_CHANGED_NODE_COUNT = 5000  # That one plan drains or offers. It bounds the duration of a step.
CONTINUATION_DELAY_S = 0.1  # Until the plan for the remaining ones.
NO_KILL = math.inf  # In `Assignment.kill_times_s`: the node's ownership ends by itself.


class Scope(enum.IntEnum):
    """A plan of a smaller scope is cheaper, and leaves the rest as it is."""

    URGENT = 1  # Urgent requests and reservations.
    RETURNS = 2  # Also the offers of nodes to the pilots that lost them.
    ALL = 3


@dataclass(slots=True, eq=False)
class Assignment:
    """The nodes that are gathered for one demand."""

    demand: Demand
    partition: Partition
    start_time_s: float  # When its nodes are needed. It stays the same once it has passed.
    # For a pilot's node, the time of its SIGKILL. For a node without an owner, the latest such time.
    kill_times_s: dict[Node, float] = field(default_factory=dict)
    counted_nodes: list[Node] = field(default_factory=list)  # For a distant start. It does not hold them.
    node_count: int = 0  # That an urgent request has booked.
    commit_node_count: int = 0  # The handoff commits when this many nodes are clean; with 0, it does not.
    scarce_node_count: int | None = None  # For the `UrgentRecord`, if the handoff commits.
    is_admitted: bool = True  # False if it has no booking and no node, and only waits for nodes to report.
    is_deferred: bool = False  # It commits only after a later plan.
    ready_time_s: float = -math.inf  # The latest SIGKILL that was ever planned for it.
    waste_slot_s: float = 0.0  # Of the victims that the previous plan did not have.


class OfferTerms(NamedTuple):
    pilot: Pilot
    kind: OfferKind
    return_time_s: float | None = None


class QueueHead(NamedTuple):
    """The first queue entry that cannot start. No later entry, offer or loan delays it."""

    demand: Demand
    due_time_s: float  # When its nodes are available.
    counts: PoolCounts


@dataclass(slots=True, eq=False)
class Plan:
    scope: Scope
    partition: Partition
    assignments: dict[str, Assignment] = field(default_factory=dict)  # By demand id.
    refusals: dict[str, int] = field(default_factory=dict)  # The nodes that each request could have had.
    offers: dict[Node, OfferTerms] = field(default_factory=dict)
    unneeded_nodes: list[Node] = field(default_factory=list)  # Their preferred pilot has no use for them.
    kept_loans: dict[Node, Pilot] = field(default_factory=dict)  # Each replaces one of `unneeded_nodes`.
    head: QueueHead | None = None
    reserved_pools: set[Pool] = field(default_factory=set)  # The head needs all of their idle nodes.
    releasing_pilots: set[Pilot] = field(default_factory=set)  # They are asked to release their idle nodes.
    unserved_pilots: set[Pilot] = field(
        default_factory=set
    )  # They cannot take a node that was emptied for them.
    # When time alone outdates the part for urgent requests, and the rest.
    urgent_expiry_time_s: float = math.inf
    expiry_time_s: float = math.inf

    def get_assignment(self, demand: Demand) -> Assignment:
        """Return the assignment of a demand that no handoff commits. Add an empty one if it has none."""
        return self.assignments.setdefault(demand.id, Assignment(demand, self.partition, 0.0))

    def limit_validity(self, demand: Demand | None, now_s: float, *times_s: float) -> None:
        """Have the part for `demand` expire at the first of `times_s` that is after `now_s`."""
        time_s = min((time_s for time_s in times_s if time_s > now_s), default=math.inf)
        if demand and demand.kind == "urgent":
            self.urgent_expiry_time_s = min(self.urgent_expiry_time_s, time_s)
        else:
            self.expiry_time_s = min(self.expiry_time_s, time_s)
