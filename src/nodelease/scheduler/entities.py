"""The leader's working state: each stored record, with what it knows only from live connections."""

import itertools
import math
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

from nodelease.protocol.allocation import NodeCost, OfferKind
from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.node import NodeDescription, NodeReport, NodeSize, ProgramQuery
from nodelease.protocol.resources import UrgentSpec, Work
from nodelease.protocol.service_host import PilotProcess
from nodelease.scheduler.ownership.states import (
    DISCONNECTED,
    Clean,
    Drain,
    Loan,
    OwnershipState,
    Quarantine,
    strip_epoch,
)
from nodelease.scheduler.planning.constraints import Window
from nodelease.scheduler.records import PilotRecord, RunRecord, TransferRecord


@dataclass(slots=True, eq=False)
class Node:
    name: str
    description: NodeDescription
    state: OwnershipState  # Only `ownership/transitions.py` writes it, and the next.
    granted_boot_id: str = ""  # The start of the agent to which its latest grant is bound.
    has_open_notice: bool = False  # No event has the end of its former owner's notice period yet.
    # Only `Ledger` writes the next four.
    quarantine: Quarantine | None = DISCONNECTED
    may_rejoin: bool = False  # Its quarantine is younger than `REJOIN_WAIT_S`.
    silent_since_s: float | None = None  # Set and stored once its agent has been silent for that long.
    drain: Drain | None = None
    preferred_pilot: str | None = None  # The pilot that lost it, to which it is offered first.
    # What the plan has decided:
    demand_id: str | None = None  # Of the handoff that has the node.
    offer: "OpenOffer | None" = None
    # From the agent's connection:
    boot_id: str | None = None
    report: NodeReport | None = None  # The latest, as in a `SetReport`. Other nodes share the object.
    steady_state: OwnershipState | None = None  # The state in which a repeat of `report` changes nothing.
    new_description: NodeDescription | None = None  # Of the latest hello, until it replaces `description`.
    last_report_time_s: float = -math.inf
    question_time_s: float = -math.inf  # When a handoff last began to await its report.
    test_time_s: float = -math.inf  # Of the latest `isolation.probe_reachability`.
    answered_time_s: float = -math.inf  # When the leader sent the latest message that the agent has answered.
    sent_version: tuple[int, int] | None = None  # The (epoch, version) that the agent was sent.
    refresh_time_s: float = math.inf  # When the agent is sent the end of its grant again.
    expected_empty_time_s: float = -math.inf  # The agent's prediction while processes exit.
    leave_time_s: float = math.inf  # When a holder's agent kills every process.
    cost: NodeCost | None = None  # From its pilot.
    windows: tuple[Window, ...] = ()  # Of its maintenance, by their starts.

    @property
    def owner(self) -> str | None:
        return self.state.owner

    @property
    def end_time_s(self) -> float:
        return self.state.end_time_s

    @property
    def maintenance_time_s(self) -> float:
        """The start of its present or next maintenance window."""
        return self.windows[0].start_time_s if self.windows else math.inf

    @property
    def end_limit_s(self) -> float:
        """The latest end of a grant."""
        return min(self.leave_time_s, self.maintenance_time_s)

    @property
    def loan(self) -> Loan | None:
        return self.state.loan

    @property
    def is_clean(self) -> bool:
        return type(self.state) is Clean

    @property
    def is_usable(self) -> bool:
        return self.quarantine is None and self.drain is None

    @property
    def needs_terms(self) -> bool:
        """Whether the agent has not been sent the present grant or revocation."""
        return self.sent_version != (self.state.epoch, self.state.version)


def split_nodes(nodes: list[Node], get_key: Callable[[Node], object]) -> list[list[Node]]:
    """Return the sequences of consecutive nodes with equal keys."""
    return [nodes] if len(nodes) == 1 else [list(group) for _, group in itertools.groupby(nodes, get_key)]


def split_by_terms(nodes: Collection[Node], *columns: Iterable[Any]) -> Iterator[tuple[Any, list[Node]]]:
    """Yield the sequences of consecutive nodes with an equal `strip_epoch` and equal items in `columns`.

    Each follows the tuple of those values.
    """
    unread_nodes, states = iter(nodes), [strip_epoch(node.state) for node in nodes]
    for key, keys in itertools.groupby(zip(states, *columns, strict=True)):
        yield key, list(itertools.islice(unread_nodes, len(list(keys))))


@dataclass
class Seal:
    """A request to a pilot's process to add no task, so that the task counts that it reports are exact."""

    id: int
    deletion_deadline_s: float = -math.inf  # A user's deletion applies if the confirmation precedes it.
    applies_retention: bool = False
    unfinished_count: int = 0  # Set by the confirmation.


@dataclass(slots=True, eq=False)
class Pilot:
    name: str
    record: PilotRecord
    owner: str = field(init=False)
    nodes: dict[str, Node] = field(default_factory=dict)
    loaned_nodes: dict[str, Node] = field(default_factory=dict)  # A part of `nodes`.
    requests: dict[str, "Run"] = field(default_factory=dict)  # By owner: a granted one, and a pending one.
    preferred_nodes: dict[Node, None] = field(default_factory=dict)  # Their `preferred_pilot` is this one.
    endpoint: str | None = None  # Set while its current incarnation is connected.
    renewed_time_s: float = -math.inf
    reported_time_s: float = -math.inf  # Of the latest `Renew` with task counts, which follows a recovery.
    opened_time_s: float = -math.inf
    seal: Seal | None = None  # Until its process has confirmed it.
    has_unknown_costs: bool = False  # It has nodes of an earlier term, and has sent this leader no cost.
    # Its demand:
    desired_node_count: int = 0
    required_sizes: frozenset[NodeSize] = frozenset()
    unfit_window_time_s: float = -math.inf  # As in `Renew`.
    next_reclaim_time_s: float = -math.inf  # No task is killed for its backlog until then.
    backlog_time_s: float = math.inf  # Since when `desired_node_count` has exceeded its nodes.
    # Its offers:
    offers: dict[str, "OpenOffer"] = field(default_factory=dict)
    next_offer_times_s: dict[OfferKind, float] = field(default_factory=dict)
    offer_backoffs_s: dict[OfferKind, float] = field(default_factory=dict)
    declined_kinds: set[OfferKind] = field(default_factory=set)  # Since its demand last rose.
    avoided_until_s: dict[str, float] = field(default_factory=dict)  # By node that it has found faulty.
    # Its service hosts:
    host_failure_times_s: dict[str, float] = field(
        default_factory=dict
    )  # By host on which it could not work.
    unreachable_times_s: dict[str, float] = field(default_factory=dict)  # By node that only it cannot reach.
    # Its connection:
    accepts_deltas: bool = False
    sent_version: tuple[int, int] | None = None  # Of the latest `Allocation`.
    stop_version: tuple[int, int] = (0, 0)  # Only an `Allocation` from this one on has its latest stop.
    unsent_names: dict[str, None] = field(default_factory=dict)  # Of the grants that have changed since.

    def __post_init__(self) -> None:
        self.owner = format_owner("pilot", self.name)

    @property
    def end_time_s(self) -> float:
        return math.inf if self.record.end_time_s is None else self.record.end_time_s

    @property
    def regular_node_count(self) -> int:
        return len(self.nodes) - len(self.loaned_nodes)

    @property
    def urgent_node_count(self) -> int:
        """A part of `regular_node_count`."""
        return sum(len(run.nodes) for run in self.requests.values()) if self.requests else 0

    @property
    def min_reclaimable_count(self) -> int:
        """The part of `min_nodes` that its urgent nodes do not cover."""
        return max(0, self.record.spec.min_nodes - self.urgent_node_count)

    def find_unanswered_request(self, now_s: float) -> "Run | None":
        for run in self.requests.values():
            is_started = run.record.urgent is not None and "started" in run.record.urgent.timeline
            if run.record.state == "starting" or (not is_started and now_s < run.deadline_time_s):
                return run
        return None

    @property
    def work(self) -> Work:
        return Work(*(getattr(self.record, name) for name in Work.__struct_fields__))


@dataclass(slots=True, eq=False)
class Run:
    owner: str
    record: RunRecord
    nodes: dict[str, Node] = field(default_factory=dict)
    ranks: dict[str, int] = field(default_factory=dict)  # Of each node whose command has not ended.
    stopping_ranks: dict[str, int] = field(default_factory=dict)  # Fenced, and not yet proven ended.
    unconfirmed_names: set[str] = field(default_factory=set)  # Of the nodes that lack the latest extension.
    exited_main_names: set[str] = field(default_factory=set)  # See `NodeReport.has_only_leftovers`.
    is_warning_cancelled: bool = False  # Every main process has exited.
    starting_rank_count: int = 0
    start_delay_s: float = 0.0  # The longest that is reported, until it has moved the end time.
    node_list: str = ""
    probe_time_s: float | None = None  # When its refusal began to wait for the nodes that it counts.
    program_check: "ProgramCheck | None" = None  # Of its latest time as a demand.
    dependents: "dict[Run, list[str]]" = field(default_factory=dict, repr=False)  # With their conditions.
    elements: "dict[Run, None]" = field(default_factory=dict, repr=False)  # An array's unfinished jobs.
    array: "Run | None" = None  # Whose `elements` has it.
    pilot: Pilot | None = None  # While it is open, that of its `PilotRequest`, which owns `nodes`.

    @property
    def missing_node_count(self) -> int:
        """The nodes that it needs as a demand."""
        return max(0, self.record.spec.nodes - self.kept_node_count)

    @property
    def kept_node_count(self) -> int:
        """The firm nodes of its pilot that count toward its `nodes`."""
        if (pilot := self.pilot) is None or (urgent := self.record.urgent) is None or urgent.pilot is None:
            return 0
        names = urgent.pilot.lost_nodes
        return pilot.urgent_node_count - sum(
            name in run.nodes for run in pilot.requests.values() for name in names
        )

    @property
    def deadline_time_s(self) -> float:
        urgent = self.record.urgent
        if urgent is None:
            return math.inf
        notice_s = urgent.spec.start_after_s if self.record.restart_count else 0.0  # A restart has none.
        return self.demand_time_s + urgent.spec.deadline_s - notice_s

    @property
    def demand_time_s(self) -> float:
        """The time of its submission, or of its latest restart."""
        return self.record.submit_time_s if self.record.restart_time_s is None else self.record.restart_time_s

    @property
    def syncing_ranks(self) -> dict[str, int]:
        return self.record.syncing_ranks

    @property
    def transfer(self) -> TransferRecord | None:
        return self.record.urgent.transfer if self.record.urgent else None


@dataclass(slots=True, eq=False)
class ProgramCheck:
    """What the nodes have answered about one command. `program_checks.py` has the rules."""

    query: ProgramQuery
    spec: UrgentSpec
    run: Run | None  # None for a dry run.
    question_times_s: dict[Node, float] = field(default_factory=dict)
    able_nodes: set[Node] = field(default_factory=set)
    errors: dict[Node, str] = field(default_factory=dict)
    hung_nodes: dict[Node, str] = field(default_factory=dict)  # Their lookup blocks, and may yet succeed.
    excludes_nodes: bool = False  # The planner knows `failed_nodes`.
    is_surveying: bool = False
    is_first_call_waiting: bool = False  # The call that has submitted `run` is not answered before the next.
    is_decided: bool = False
    rejection: str | None = None  # The error for that call, or for the dry run.

    @property
    def topic(self) -> str:
        return self.run.owner if self.run else f"program_check/{self.query.id}"

    @property
    def failed_nodes(self) -> list[Node]:
        return list(self.errors | self.hung_nodes)

    def describe_error(self) -> str:
        name, error = min((node.name, error) for node, error in (self.errors or self.hung_nodes).items())
        return f"on {name}, {error}"


@dataclass(slots=True, eq=False)
class OpenOffer:
    id: str
    pilot: Pilot
    kind: OfferKind
    nodes: dict[str, Node]  # A rescinded node is removed.
    expiry_time_s: float
    return_time_s: float | None = None


@dataclass(slots=True, eq=False)
class ServiceHost:
    name: str
    boot_id: str
    last_report_time_s: float = -math.inf
    running: frozenset[PilotProcess] = frozenset()
