"""What the negotiator needs to know about the work on a pilot's nodes."""

from typing import NamedTuple, Protocol

from nodelease.protocol.allocation import NodeCost, NodeLoss, ReleaseReason
from nodelease.protocol.node import NodeSize


class Progress(NamedTuple):
    """Fields of `Renew`."""

    task_counts: dict[str, int]
    is_settled: bool
    killed_slot_s: float
    completed_slot_s: float
    required_sizes: list[NodeSize] = []
    wait_reason: str = ""
    worker_slot_s: float = 0.0
    killed_worker_count: int = 0
    has_succeeded: bool = False
    preempted_slot_s: float = 0.0
    unfit_window_time_s: float | None = None


class NodeRelease(NamedTuple):
    node: str
    reason: ReleaseReason
    detail: str = ""


def is_useful_size(size: NodeSize, required_sizes: list[NodeSize]) -> bool:
    """A node with `memory_mb=0` does not account for memory, so any request fits."""
    return not required_sizes or any(
        size[0] >= slots and (size[1] >= memory_mb or not size[1]) and size[2] >= gpus
        for slots, memory_mb, gpus in required_sizes
    )


class Workload(Protocol):
    """Every `node` parameter names a node of the current allocation."""

    def get_node_demand(self, max_duration_s: float) -> int:
        """Return the nodes filled by running tasks, and by waiting tasks that fit in `max_duration_s`."""

    def get_idle_time_s(self, node: str) -> float | None:
        """Return how long `node` has been empty, or None if an attempt may be running there."""

    def is_attached(self, node: str) -> bool:
        """Return whether the agent of `node` accepts tasks."""

    def get_cost(self, node: str, clock_offset_s: float) -> NodeCost:
        """Return the cost of `node`. Cluster time is the local clock plus `clock_offset_s`."""

    def take_changed_nodes(self) -> set[str]:
        """Return the nodes whose cost has changed since the previous call."""

    def take_losses(self) -> list[NodeLoss]:
        """Return the losses of the grants that have ended since the previous call."""

    def list_unusable_nodes(self) -> list[NodeRelease]:
        """Return the nodes to give up also if nobody waits for them. "idle" ones yield to `min_nodes`."""

    def get_progress(self) -> Progress: ...
