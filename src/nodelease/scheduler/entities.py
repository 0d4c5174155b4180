"""The leader's working state: each stored record, with what it knows only from live connections."""

import math
from dataclasses import dataclass, field

from nodelease.protocol.allocation import NodeCost, OfferKind
from nodelease.protocol.clock import PeerClock
from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.node import Holder, NodeDescription, NodeReport
from nodelease.protocol.service_host import PilotProcess
from nodelease.scheduler.records import NodeRecord, PilotRecord, RunRecord, TransferRecord

DISCONNECTED = "the agent is not connected"
SILENT = "the agent does not answer"
NOT_CLEAN = "processes of the former owner remain after SIGKILL"


@dataclass(slots=True, eq=False)
class Node:
    name: str
    record: NodeRecord
    boot_id: str | None = None  # Of the connected agent.
    report: NodeReport | None = None  # The latest on that connection.
    new_description: NodeDescription | None = None  # Of the latest hello, until the record has it.
    last_report_time_s: float = -math.inf
    clock: PeerClock = field(default_factory=PeerClock)
    problem: str | None = DISCONNECTED  # Why the node is quarantined.
    sent_version: tuple[int, int] | None = None  # (epoch, version) sent on that connection.
    refresh_time_s: float = math.inf  # When the agent is sent the end of its grant again.
    offer: "OpenOffer | None" = None
    cost: NodeCost | None = None
    notice_s: float = 0.0  # Of the pilot that reported `cost`.
    leave_time_s: float = math.inf  # When a holder's agent kills every process.

    @property
    def holder(self) -> Holder | None:
        return self.record.description.holder

    @property
    def is_clean(self) -> bool:
        """Whether the connected agent has proven the node empty at the ledger's epoch."""
        report = self.report
        return report is not None and report.state == "clean" and report.epoch == self.record.epoch

    @property
    def is_usable(self) -> bool:
        return self.problem is None and self.record.drain_reason is None

    @property
    def is_kept(self) -> bool:
        """Whether a pilot's node is neither a loan nor named by a reclaim."""
        return self.record.loan_id is None and self.record.reclaim_time_s is None

    def has_labels(self, labels: dict[str, str]) -> bool:
        return not labels or labels.items() <= self.record.description.labels.items()


@dataclass(slots=True, eq=False)
class Pilot:
    name: str
    record: PilotRecord
    owner: str = field(init=False)
    nodes: dict[str, Node] = field(default_factory=dict)
    home_nodes: dict[str, Node] = field(default_factory=dict)  # Nodes whose `home` it is.
    offers: dict[str, "OpenOffer"] = field(default_factory=dict)
    endpoint: str | None = None  # Set while its current incarnation is connected.
    renewed_time_s: float = -math.inf
    opened_time_s: float = -math.inf
    desired_node_count: int = 0
    next_offer_times_s: dict[OfferKind, float] = field(default_factory=dict)
    offer_backoffs_s: dict[OfferKind, float] = field(default_factory=dict)
    accepts_deltas: bool = False
    sent_version: tuple[int, int] | None = None  # Of the latest `Allocation` on its connection.
    unsent_names: dict[str, None] = field(default_factory=dict)  # Of the grants that have changed since.
    _unchecked_nodes: dict[str, Node] = field(default_factory=dict)  # Changed since `_update_indexes`.
    _irregular_nodes: dict[str, Node] = field(default_factory=dict)  # Loans, reclaimed or not usable.
    _loaned_nodes: dict[str, Node] = field(default_factory=dict)
    _reclaimed_nodes: dict[str, Node] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.owner = format_owner("pilot", self.name)

    def note_change(self, node: Node) -> None:
        """Every change of one of its nodes calls this, with no read of the indexes between the two."""
        self.unsent_names[node.name] = None
        self._unchecked_nodes[node.name] = node

    def _update_indexes(self) -> None:
        for name, node in self._unchecked_nodes.items():
            for index, is_member in (
                (self._irregular_nodes, not (node.is_kept and node.is_usable)),
                (self._loaned_nodes, node.record.loan_id is not None),
                (self._reclaimed_nodes, node.record.reclaim_time_s is not None),
            ):
                if is_member and name in self.nodes:
                    index[name] = node
                else:
                    index.pop(name, None)
        self._unchecked_nodes.clear()

    def list_irregular_nodes(self) -> list[Node]:
        """Return its nodes that are loans, reclaimed or not usable, without reading the others."""
        self._update_indexes()
        return list(self._irregular_nodes.values())

    def list_reclaimed_nodes(self) -> list[Node]:
        self._update_indexes()
        return list(self._reclaimed_nodes.values())

    def list_loaned_nodes(self) -> list[Node]:
        self._update_indexes()
        return list(self._loaned_nodes.values())

    def list_regular_nodes(self) -> list[Node]:
        self._update_indexes()
        nodes = self.nodes.copy()
        for name in self._irregular_nodes:
            del nodes[name]
        return list(nodes.values())

    def count_regular_nodes(self) -> int:
        self._update_indexes()
        return len(self.nodes) - len(self._irregular_nodes)

    def count_kept_nodes(self) -> int:
        self._update_indexes()
        reclaimed_count = sum(name not in self._loaned_nodes for name in self._reclaimed_nodes)
        return len(self.nodes) - len(self._loaned_nodes) - reclaimed_count

    def list_kept_nodes(self) -> list[Node]:
        return [node for node in self.nodes.values() if node.is_kept]


@dataclass(slots=True, eq=False)
class Run:
    owner: str
    record: RunRecord
    nodes: dict[str, Node] = field(default_factory=dict)
    ranks: dict[str, int] = field(default_factory=dict)  # Of each node whose command has not ended.
    stopping_ranks: dict[str, int] = field(default_factory=dict)  # Fenced, and not yet proven ended.
    unconfirmed_names: set[str] = field(default_factory=set)  # Of the nodes that lack the latest extension.
    starting_rank_count: int = 0
    node_list: str = ""

    @property
    def deadline_time_s(self) -> float:
        urgent = self.record.urgent
        return self.record.submit_time_s + urgent.spec.deadline_s if urgent else math.inf

    @property
    def transfer(self) -> TransferRecord | None:
        return self.record.urgent.transfer if self.record.urgent else None


@dataclass(slots=True, eq=False)
class OpenOffer:
    id: str
    pilot: Pilot
    kind: OfferKind
    nodes: dict[str, Node]  # A rescinded node is removed.
    expiry_time_s: float
    return_time_s: float | None = None


@dataclass(slots=True, eq=False)
class Claim:
    """One handoff: the nodes that are being freed for `recipient`."""

    recipient: Pilot | Run
    node_count: int
    min_node_count: int
    labels: dict[str, str]
    start_time_s: float  # The earliest commit.
    kill_time_s: float  # The latest SIGKILL of a victim.
    cutoff_time_s: float  # The latest commit.
    stall_timeout_s: float
    is_urgent: bool
    nodes: dict[str, Node] = field(default_factory=dict)
    # A claimed node is in at most one of the next three.
    awaited: dict[str, Node] = field(default_factory=dict)  # Its report is outstanding.
    ready: dict[str, Node] = field(default_factory=dict)  # It is clean.
    failed: dict[str, Node] = field(default_factory=dict)  # It needs a substitute, but may still recover.
    progress_time_s: float = -math.inf
    report_request_step: int = -1  # The step whose output carries the latest `Ledger.request_report`.
    report_request_time_s: float = -math.inf  # When that output was sent.
    next_selection_time_s: float = -math.inf
    is_reprobed: bool = False
    min_leave_time_s: float = -math.inf  # A command's nodes stay until its walltime ends.
    needs_holders: bool = False  # A transfer can use only the batch system's nodes.

    def can_use(self, node: Node) -> bool:
        return (
            node.leave_time_s >= self.min_leave_time_s
            and (not self.needs_holders or node.holder is not None)
            and node.has_labels(self.labels)
        )


@dataclass(slots=True, eq=False)
class Reservation:
    """The nodes for the first waiting job or pilot."""

    owner: str
    due_time_s: float  # When all of them are available.
    nodes: dict[str, Node]
    surplus_nodes: dict[str, Node]  # Those that pilots hold above their `nodes`.
    return_time_s: float  # Of new loans: `due_time_s`, or earlier if the plan may soon move earlier.
    labels: dict[str, str]

    def allows_swap(self, node: Node, replacement: Node) -> bool:
        """Return whether the plan holds if a pilot keeps `node` and gives up `replacement`."""
        if node.name in self.nodes:
            return replacement.has_labels(self.labels)
        return replacement.name not in self.nodes


@dataclass(slots=True, eq=False)
class ServiceHost:
    name: str
    boot_id: str
    last_report_time_s: float = -math.inf
    running: frozenset[PilotProcess] = frozenset()
