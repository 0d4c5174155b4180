"""What the leader knows of one handoff: the plan's assignment, and which of its nodes have answered."""

import math
from dataclasses import dataclass, field

from nodelease.scheduler.entities import Node
from nodelease.scheduler.planning.results import Assignment

MESSAGE_DURATION_PER_NODE_S = 200e-6
MAX_MESSAGE_DURATION_S = 3.0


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
    failed_nodes: set[Node] = field(default_factory=set)  # Those that it has lost without a drain.
    fenced_count: int = 0  # The victims that this leader has fenced for it.
    has_deferred_victims: bool = False  # Their kill time has come, and they are fenced only after an answer.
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
    def message_duration_s(self) -> float:
        """About how long the leader itself needs to question each node and to read the answers."""
        return min(MESSAGE_DURATION_PER_NODE_S * len(self.nodes), MAX_MESSAGE_DURATION_S)

    @property
    def failure_count(self) -> int:
        return len(self.failed_nodes)

    def withhold_node(self, node: Node) -> None:
        if node.drain is None:
            self.failed_nodes.add(node)
        self.awaited.pop(node.name, None)
        self.ready.pop(node.name, None)

    def await_report(self, node: Node, step: int, now_s: float) -> None:
        """The caller has the agent sent a message whose nonce is at least `now_s`."""
        self.ready.pop(node.name, None)
        self.awaited[node.name] = self.untested_nodes[node.name] = node
        self.report_request_step, node.question_time_s = step, now_s

    def remove_node(self, node: Node) -> None:
        node.demand_id = None
        del self.nodes[node.name]
        self.awaited.pop(node.name, None)
        self.ready.pop(node.name, None)


@dataclass(slots=True)
class IsolationCheck:
    """The probes of a sample of all nodes, which show whether the leader itself is cut off."""

    probe_time_s: float
    sample: dict[Node, None]
    reachable_nodes: set[Node] = field(default_factory=set)
    unreachable_nodes: set[Node] = field(default_factory=set)
    # The unreachable nodes of handoffs, each with the nonce of its probe. The check's end quarantines them.
    suspects: dict[Node, float] = field(default_factory=dict)
