"""What the planner knows of a node apart from its owner, and what a demand can require of it."""

from typing import Literal, NamedTuple

from msgspec import Struct

from nodelease.protocol.node import NodeSize

# lost:     quarantined so recently that a restart or a brief partition would explain it,
#           or until a command that was declared lost ends.
# unusable: drained, or quarantined for longer.
Health = Literal["usable", "lost", "unusable"]


class Window(NamedTuple):
    """The period in which a maintenance allows no owner on a node."""

    start_time_s: float
    end_time_s: float
    name: str


def find_opening(windows: tuple[Window, ...], start_time_s: float, duration_s: float) -> float:
    """Return the first time from `start_time_s` on that is followed by `duration_s` without a window."""
    for window in windows:
        if window.start_time_s <= start_time_s + duration_s:
            start_time_s = max(start_time_s, window.end_time_s)
    return start_time_s


class NodeKind(Struct, frozen=True, cache_hash=True):
    """Nodes of one kind are interchangeable for every demand."""

    health: Health
    labels: frozenset[tuple[str, str]]
    slots: int
    memory_mb: int  # 0 if the agent does not account for memory.
    gpus: int
    has_holder: bool
    leave_time_s: float
    holder_node_name: str = ""  # Only a transfer tells nodes apart by name, and it needs holders.
    is_firm: bool = True  # No batch system preempts it.
    windows: tuple[Window, ...] = ()  # By their starts.
    failed_query_ids: frozenset[int] = frozenset()  # Of the program checks whose commands it cannot run.

    @property
    def scarcity(self) -> tuple[int, int, int]:
        """Orders first the kinds that a later demand is least likely to need."""
        return self.gpus, self.memory_mb, len(self.labels)


class Constraints(NamedTuple):
    labels: frozenset[tuple[str, str]] = frozenset()
    gpus: int = 0
    memory_mb: int = 0
    needs_holder: bool = False  # A transfer can use only the batch system's nodes.
    task_sizes: frozenset[NodeSize] = frozenset()  # If there are any, one of them must fit on the node.
    excluded_names: frozenset[str] = frozenset()  # The batch system would not start a transfer there.
    needs_firm: bool = False  # In a pool: an urgent command, or a reservation.
    query_id: int | None = None  # Of a program check that some nodes have failed.

    @property
    def scarcity(self) -> tuple[int, int, int]:
        """Orders first the constraints that the most nodes are likely to meet."""
        return self.gpus, self.memory_mb, len(self.labels)

    def matches_kind(self, kind: NodeKind) -> bool:
        return (
            self.labels <= kind.labels
            and self.gpus <= kind.gpus
            and self.memory_mb <= kind.memory_mb
            and (kind.has_holder or not self.needs_holder)
            and (kind.is_firm or not self.needs_firm)
            and kind.holder_node_name not in self.excluded_names
            and self.query_id not in kind.failed_query_ids
            and (not self.task_sizes or any(_fits_task(kind, size) for size in self.task_sizes))
        )

    def is_subset(self, other: "Constraints") -> bool:
        """Return whether each node with these labels and sizes has those of `other`."""
        return other.labels <= self.labels and other.gpus <= self.gpus and other.memory_mb <= self.memory_mb

    def describe(self) -> str:
        """Return a phrase that can follow "nodes", such as " with the label rack=3 and 2 GPUs"."""
        parts = [f"the label {key}={value}" for key, value in sorted(self.labels)]
        parts += [f"{self.gpus} or more GPUs"] if self.gpus else []
        parts += [f"{self.memory_mb} MB or more of memory"] if self.memory_mb else []
        return (
            (" with " + " and ".join(parts) if parts else "")
            + (" that no batch job can preempt" if self.needs_firm else "")
            + (" in holder jobs" if self.needs_holder else "")
            + (" on which the batch system could start the script" if self.excluded_names else "")
        )


def _fits_task(kind: NodeKind, size: NodeSize) -> bool:
    slots, memory_mb, gpus = size
    return slots <= kind.slots and gpus <= kind.gpus and (not kind.memory_mb or memory_mb <= kind.memory_mb)
