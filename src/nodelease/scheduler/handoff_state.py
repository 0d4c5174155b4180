"""What the leader knows of one handoff: the plan's assignment, and which of its nodes have answered."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, TypeVar

from nodelease.scheduler.entities import Node, ProgramCheck
from nodelease.scheduler.planning.results import Assignment

MESSAGE_DURATION_PER_NODE_S = 200e-6
MAX_MESSAGE_DURATION_S = 3.0

KeyT = TypeVar("KeyT")


@dataclass(slots=True, eq=False)
class Handoff:
    demand_id: str
    opened_time_s: float
    stall_timeout_s: float
    assignment: Assignment | None = None  # None until a new leader has planned.
    nodes: dict[str, Node] = field(default_factory=dict)
    # A node is in at most one of the next two. The others have answered, and are not empty yet.
    awaited: dict[str, Node] = field(default_factory=dict)  # Its report is outstanding.
    ready: dict[str, Node] = field(default_factory=dict)  # It is clean.
    unprobed_nodes: list[Node] = field(default_factory=list)  # New ones, until the end of the reconciliation.
    failed_nodes: set[Node] = field(default_factory=set)  # The confirmed ones, lost without a drain.
    program_check: ProgramCheck | None = None
    # These have yet to answer that they are alive and can run the command. None is reclaimed or `ready`.
    unconfirmed_nodes: set[Node] = field(default_factory=set)
    new_nodes: set[Node] = field(default_factory=set)  # A part of those, which a timeout makes overdue.
    overdue_times_s: dict[Node, float] = field(default_factory=dict)  # They stay after they have left it.
    # With their kill times, the victims that wait for the answers. The pilot knows nothing of an `Owned` one.
    deferred_victims: dict[Node, float] = field(default_factory=dict)
    deferred_waste_slot_s: float = 0.0
    spared_count: int = 0  # The most confirmed nodes that it has had while they did not suffice.
    last_signal_time_s: float = -math.inf  # When it last fenced a pilot's node.
    first_question_time_s: float = -math.inf  # Of the search for nodes that answer.
    progress_time_s: float = -math.inf
    report_request_step: int = -1  # The step whose output carries the latest question.
    report_request_time_s: float = -math.inf  # When that output was sent.
    is_reprobed: bool = False
    # The awaited nodes whose reachability is not tested yet. It can also have nodes that have since answered.
    untested_nodes: dict[str, Node] = field(default_factory=dict)
    early_test_step: int = -1  # The `report_request_step` of the latest question that has had its early test.
    stall_test_time_s: float = -math.inf

    @property
    def is_complete(self) -> bool:
        assignment = self.assignment
        return (
            assignment is not None
            and not assignment.is_deferred
            and 0 < assignment.commit_node_count <= len(self.ready)
        )

    @property
    def cutoff_time_s(self) -> float:
        """It is finite only for an urgent request."""
        return self.assignment.demand.cutoff_time_s if self.assignment else math.inf

    @property
    def message_duration_s(self) -> float:
        """About how long the leader itself needs to question each node and to read the answers."""
        return min(MESSAGE_DURATION_PER_NODE_S * len(self.nodes), MAX_MESSAGE_DURATION_S)

    @property
    def failure_count(self) -> int:
        return len(self.failed_nodes)

    def is_able(self, node: Node) -> bool:
        return self.program_check is None or node in self.program_check.able_nodes

    def has_late_answer(self, node: Node) -> bool:
        return self.is_able(node) and node.answered_time_s >= self.overdue_times_s.get(node, math.inf)

    def list_overdue_nodes(self) -> list[Node]:
        """Return the nodes that the plan takes only if it has no others."""
        return [node for node in self.overdue_times_s if not self.has_late_answer(node)]

    def withhold_node(self, node: Node) -> None:
        if node.drain is None and node not in self.unconfirmed_nodes:
            self.failed_nodes.add(node)
        self.awaited.pop(node.name, None)
        self.ready.pop(node.name, None)

    def await_reports(self, nodes: list[Node], step: int, now_s: float) -> None:
        """The caller has the agents sent a message whose nonce is at least `now_s`."""
        nodes_by_name = {node.name: node for node in nodes}
        _remove_keys(self.ready, nodes_by_name)
        self.awaited |= nodes_by_name
        self.untested_nodes |= nodes_by_name
        for node in nodes:
            self.report_request_step, node.question_time_s = step, now_s

    def remove_nodes(self, nodes: list[Node]) -> None:
        victim_count = len(self.deferred_victims)
        for node in nodes:
            node.demand_id = None
        if len(nodes) == len(self.nodes):
            for index in (self.nodes, self.awaited, self.ready, self.deferred_victims):
                index.clear()
        else:
            names = [node.name for node in nodes]
            for nodes_by_name in (self.nodes, self.awaited, self.ready):
                _remove_keys(nodes_by_name, names)
            _remove_keys(self.deferred_victims, nodes)
        if self.unconfirmed_nodes:
            self.unconfirmed_nodes.difference_update(nodes)
            self.new_nodes.difference_update(nodes)
        if victim_count:
            self.deferred_waste_slot_s *= len(self.deferred_victims) / victim_count


def _remove_keys(index: dict[KeyT, Any], keys: Iterable[KeyT]) -> None:
    for key in keys if index else ():
        index.pop(key, None)


@dataclass(slots=True)
class IsolationCheck:
    """The probes of a sample of all nodes, which show whether the leader itself is cut off."""

    probe_time_s: float
    sample: dict[Node, None]
    reachable_nodes: set[Node] = field(default_factory=set)
    unreachable_nodes: set[Node] = field(default_factory=set)
    # The unreachable nodes of handoffs, each with the nonce of its probe. The check's end quarantines them.
    suspects: dict[Node, float] = field(default_factory=dict)
