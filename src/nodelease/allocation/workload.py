"""What the negotiator needs to know about the work on a pilot's nodes."""

from typing import NamedTuple, Protocol

from nodelease.protocol.allocation import NodeCost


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

    def list_unreachable_nodes(self) -> list[str]: ...

    def get_progress(self) -> Progress: ...


def compute_loss_slot_s(cost: NodeCost, now_s: float, kill_time_s: float) -> float:
    """Return the slot-seconds lost by a kill at `kill_time_s`. Both times are cluster time."""
    saved_slot_s = sum(
        slots * (kill_time_s - start_time_s)
        for start_time_s, end_time_s, slots in cost.expected_ends
        if now_s <= end_time_s <= kill_time_s
    )
    return cost.busy_slots * kill_time_s - cost.start_time_sum_s + cost.penalty_s - saved_slot_s
