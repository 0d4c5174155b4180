"""What a pilot knows about one grant of one node.

A `*_active_s` time is on the dispatcher's activity clock, which stands still while the process is paused.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from nodelease.pilot.queue.entries import Capacity, Rank, Shape, TaskStatus
from nodelease.pilot.queue.records import SessionOpened
from nodelease.protocol.allocation import NodeGrant
from nodelease.protocol.attempts import AttemptId
from nodelease.protocol.clock import PeerClock
from nodelease.protocol.tasks import TaskSpec

MAX_WORKER_COMMAND_COUNT = 16  # The least recently launched one is forgotten.

Resources = tuple[float, float, float]  # (slots, memory_mb, gpus)


def subtract_shape(resources: Resources, shape: Shape) -> Resources:
    return (resources[0] - shape.slots, resources[1] - shape.memory_mb, resources[2] - shape.gpus)


def covers_shape(resources: Resources, shape: Shape) -> bool:
    """An amount may be negative if `shape` needs none of it."""
    return all(size <= max(amount, 0) for amount, size in zip(resources, shape[:3], strict=True))


class Claim(NamedTuple):
    """Resources of a node that are kept for one admitted task, or for the dependents of a staged one."""

    rank: Rank
    shape: Shape
    staged_until_s: float | None = None  # For a staged task. Only lower priorities yield to such a claim.
    kept_until_s: float = 0.0  # Until then it also outlasts the restart delay of its task.


class RunningAttempt(Struct, gc=False):
    task: TaskStatus
    started_at_s: float
    saved_s: float = 0.0  # As in `Outcome`.


@dataclass(slots=True, eq=False)
class Session:
    record: SessionOpened
    position: int  # Launches wait until the log is committed up to here.
    idle_since_s: float
    # An earlier incarnation may have launched attempts here that the log does not list.
    has_unknown_attempts: bool = False
    grant: NodeGrant | None = None  # None once the node is revoked or released.
    end_time_s: float = math.inf  # Of the latest `grant`, in cluster time.
    holder_lifetime_s: float = math.inf  # Of its node, if that is known.
    capacity: Capacity = field(default=Capacity(0, 0, 0))
    is_outdated: bool = False  # Its agent runs the previous release.
    attempts: dict[int, RunningAttempt] = field(default_factory=dict)  # By task id.
    unsaved_task_ids: set[int] = field(default_factory=set)  # Of `attempts`, without a process or a slot.
    # Of `attempts`, those that have got the notice of a preemption, with the time until which it is awaited.
    preempted_until_s: dict[int, float] = field(default_factory=dict)
    claims: dict[int, Claim] = field(default_factory=dict)  # By task id.
    # By the command of a worker for tasks with `preempt`: how many of those have run at once.
    worker_counts: dict[tuple[str, ...], int] = field(default_factory=dict)
    used_slots: int = 0
    used_memory_mb: int = 0
    used_gpus: int = 0
    agent_clock: PeerClock = field(default_factory=PeerClock)
    # At most one `Attach` is outstanding and nothing is launched meanwhile, so its answer is complete.
    attach_sequence: int | None = None
    is_attached: bool = False  # On the current connection.
    is_same_boot: bool = True
    is_accepting: bool = False
    is_silent: bool = False  # At the latest tick.
    is_closed: bool = False
    next_probe_s: float = -math.inf
    unanswered_since_active_s: float | None = None
    # The scheduler, and every incarnation of this pilot, have stopped renewing the node lease by these times.
    scheduler_stop_active_s: float = math.inf
    pilot_stop_active_s: float = 0.0
    permit_stop_active_s: float = math.inf  # When the revocation of its permit was complete.

    @property
    def is_held_indefinitely(self) -> bool:
        grant = self.grant
        return grant is not None and self.is_accepting and not grant.is_loan and grant.reclaim_time_s is None

    @property
    def is_responsive(self) -> bool:
        return self.is_accepting and not self.is_silent

    def get_free_resources(self) -> Resources:
        slots, memory_mb, gpus = self.capacity
        return (slots - self.used_slots, (memory_mb or math.inf) - self.used_memory_mb, gpus - self.used_gpus)

    def predict_free_resources(self, now_s: float, order: float = -math.inf) -> Resources:
        """Return what the preempted attempts and the claims will leave to a task whose rank has `order`."""
        free = self.get_free_resources()
        for task_id, until_s in self.preempted_until_s.items():
            if now_s < until_s and task_id not in self.unsaved_task_ids:
                shape = self.attempts[task_id].task.entry.shape
                free = (free[0] + shape.slots, free[1] + shape.memory_mb, free[2] + shape.gpus)
        for claim in self.claims.values():
            if claim.staged_until_s is None or claim.rank[0] < order:
                free = subtract_shape(free, claim.shape)
        return free

    def count_attempts(self, command: tuple[str, ...]) -> int:
        return sum(attempt.task.entry.spec.command == command for attempt in self.attempts.values())

    def record_worker(self, command: tuple[str, ...]) -> None:
        counts = self.worker_counts
        counts[command] = max(counts.pop(command, 0), self.count_attempts(command))
        if len(counts) > MAX_WORKER_COMMAND_COUNT:
            del counts[next(iter(counts))]

    def has_capacity_for(self, shape: Shape) -> bool:
        capacity = self.capacity
        return (
            self.used_slots + shape.slots <= capacity.slots
            and self.used_gpus + shape.gpus <= capacity.gpus
            and (not capacity.memory_mb or self.used_memory_mb + shape.memory_mb <= capacity.memory_mb)
        )

    def supports_task(self, spec: TaskSpec) -> bool:
        """An outdated agent starts no container, and gives the victims of `preempt` no notice."""
        return not self.is_outdated or (spec.container is None and not spec.preempt)

    def add_attempt(self, task: TaskStatus, started_at_s: float) -> None:
        if (known := self.attempts.get(task.id)) is None:
            self._add_usage(task, 1)
            self.attempts[task.id] = RunningAttempt(task, started_at_s)
        else:
            known.started_at_s = started_at_s
        if (spec := task.entry.spec).preempt and spec.worker_request is not None:
            self.record_worker(spec.command)

    def record_checkpoint(self, attempt_id: AttemptId, saved_s: float) -> bool:
        """Return whether it is a new checkpoint of a running attempt."""
        attempt = self.attempts.get(attempt_id.task_id)
        if attempt is None or attempt.task.attempt != attempt_id.attempt or saved_s <= attempt.saved_s:
            return False
        attempt.saved_s = saved_s
        return True

    def release_resources(self, attempt_id: AttemptId) -> None:
        """The attempt has ended, and its node is still saving its files."""
        attempt = self.attempts.get(attempt_id.task_id)
        if (
            attempt
            and attempt.task.attempt == attempt_id.attempt
            and attempt.task.id not in self.unsaved_task_ids
        ):
            self.unsaved_task_ids.add(attempt.task.id)
            self._add_usage(attempt.task, -1)

    def remove_attempt(self, task: TaskStatus, now_s: float) -> RunningAttempt:
        if task.id in self.unsaved_task_ids:
            self.unsaved_task_ids.remove(task.id)
        else:
            self._add_usage(task, -1)
        if self.preempted_until_s:
            self.preempted_until_s.pop(task.id, None)
        self.idle_since_s = now_s
        return self.attempts.pop(task.id)

    def _add_usage(self, task: TaskStatus, sign: int) -> None:
        spec = task.entry.spec
        self.used_slots += sign * spec.slots
        if spec.memory_mb or spec.gpus:
            self.used_memory_mb += sign * spec.memory_mb
            self.used_gpus += sign * spec.gpus
