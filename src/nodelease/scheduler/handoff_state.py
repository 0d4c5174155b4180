"""What the leader knows of one handoff: the plan's assignment, and which of its nodes have answered."""

import math
from dataclasses import dataclass, field

from nodelease.scheduler.entities import Node
from nodelease.scheduler.planning.results import Assignment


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
    failure_count: int = 0  # Nodes that it has lost to a quarantine or a drain.
    progress_time_s: float = -math.inf
    report_request_step: int = -1  # The step whose output carries the latest question.
    report_request_time_s: float = -math.inf  # When that output was sent.
    is_reprobed: bool = False

    @property
    def is_complete(self) -> bool:
        return self.assignment is not None and 0 < self.assignment.commit_node_count <= len(self.ready)

    def await_report(self, node: Node, step: int) -> None:
        self.ready.pop(node.name, None)
        self.awaited[node.name] = node
        self.report_request_step = step

    def remove_node(self, node: Node) -> None:
        node.demand_id = None
        del self.nodes[node.name]
        self.awaited.pop(node.name, None)
        self.ready.pop(node.name, None)
