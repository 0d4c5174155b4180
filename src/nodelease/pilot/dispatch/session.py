"""What a pilot knows about one grant of one node.

A `*_active_s` time is on the dispatcher's activity clock, which stands still while the process is paused.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from nodelease.pilot.queue.entries import Capacity, Shape, TaskStatus
from nodelease.pilot.queue.records import SessionOpened
from nodelease.protocol.allocation import NodeGrant
from nodelease.protocol.attempts import AttemptId
from nodelease.protocol.clock import PeerClock


class RunningAttempt(NamedTuple):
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
    attempts: dict[int, RunningAttempt] = field(default_factory=dict)  # By task id.
    unsaved_task_ids: set[int] = field(default_factory=set)  # Of `attempts`, without a process or a slot.
    used_slots: int = 0
    used_memory_mb: int = 0
    used_gpus: int = 0
    agent_clock: PeerClock = field(default_factory=PeerClock)
    # At most one `Attach` is outstanding and nothing is launched meanwhile, so its answer is complete.
    attach_sequence: int | None = None
    is_attached: bool = False  # On the current connection.
    is_same_boot: bool = True
    is_accepting: bool = False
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

    def has_capacity_for(self, shape: Shape) -> bool:
        capacity = self.capacity
        return (
            self.used_slots + shape.slots <= capacity.slots
            and self.used_gpus + shape.gpus <= capacity.gpus
            and (not capacity.memory_mb or self.used_memory_mb + shape.memory_mb <= capacity.memory_mb)
        )

    def add_attempt(self, task: TaskStatus, started_at_s: float) -> None:
        if (known := self.attempts.get(task.id)) is None:
            self._add_usage(task, 1)
        self.attempts[task.id] = RunningAttempt(task, started_at_s, known.saved_s if known else 0.0)

    def record_checkpoint(self, attempt_id: AttemptId, saved_s: float) -> bool:
        """Return whether it is a new checkpoint of a running attempt."""
        attempt = self.attempts.get(attempt_id.task_id)
        if attempt is None or attempt.task.attempt != attempt_id.attempt or saved_s <= attempt.saved_s:
            return False
        self.attempts[attempt_id.task_id] = attempt._replace(saved_s=saved_s)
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
        if task.id not in self.unsaved_task_ids:
            self._add_usage(task, -1)
        self.unsaved_task_ids.discard(task.id)
        self.idle_since_s = now_s
        return self.attempts.pop(task.id)

    def _add_usage(self, task: TaskStatus, sign: int) -> None:
        spec = task.entry.spec
        self.used_slots += sign * spec.slots
        self.used_memory_mb += sign * spec.memory_mb
        self.used_gpus += sign * spec.gpus
