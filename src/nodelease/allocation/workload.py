"""What the negotiator needs to know about the work on a pilot's nodes."""

from typing import NamedTuple, Protocol

from nodelease.protocol.allocation import NodeCost, NodeLoss


class Progress(NamedTuple):
    task_counts: dict[str, int]
    is_settled: bool
    killed_slot_s: float
    completed_slot_s: float


class Workload(Protocol):
    """Every `node` parameter names a node of the current allocation."""

    def get_node_demand(self, max_duration_s: float) -> int:
        """Return the nodes filled by running tasks, and by waiting tasks that fit in `max_duration_s`."""

    def get_idle_time_s(self, node: str) -> float | None:
        """Return how long `node` has been empty, or None if an attempt may be running there."""

    def get_cost(self, node: str, clock_offset_s: float) -> NodeCost:
        """Return the cost of `node`. Cluster time is the local clock plus `clock_offset_s`."""

    def take_changed_nodes(self) -> set[str]:
        """Return the nodes whose cost has changed since the previous call."""

    def take_losses(self) -> list[NodeLoss]:
        """Return the losses of the grants that have ended since the previous call."""

    def list_unreachable_nodes(self) -> list[str]: ...

    def get_progress(self) -> Progress: ...
