"""The state of a task queue: a deterministic function of its log records."""

import heapq
from bisect import bisect_right
from typing import assert_never, get_args

from nodelease.pilot.durations import KILLED_DURATION_FACTOR, DurationModel
from nodelease.pilot.entries import (
    AttemptRecord,
    Entry,
    Phase,
    Rank,
    Shape,
    TaskGroup,
    TaskStatus,
    compute_shape,
    count_tasks,
)
from nodelease.pilot.records import (
    Admitted,
    Cancelled,
    Ended,
    Placed,
    Record,
    SessionClosed,
    SessionOpened,
    Submitted,
    Withdrawn,
)
from nodelease.protocol.attempts import Outcome
from nodelease.protocol.tasks import TaskState

MAX_LOST_ATTEMPTS = 20


class TaskQueue:
    """`append` takes effect in memory at once, so callers reveal its effects only after the commit."""

    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.entries_by_key: dict[str, Entry] = {}
        self.submissions: dict[str, tuple[bytes, list[Entry]]] = {}  # By key: (digest, entries).
        self.tasks: dict[int, TaskStatus] = {}
        self.unfinished_tasks: dict[int, TaskStatus] = {}
        self.groups: dict[Shape, TaskGroup] = {}
        self.sessions: dict[tuple[str, int], SessionOpened] = {}
        self.counts: dict[TaskState, int] = dict.fromkeys(get_args(TaskState), 0)
        self.finished_ids: list[int | range] = []  # In log order. A range holds cancelled tasks.
        self.next_id = 1
        self.killed_slot_s = 0.0
        self.completed_slot_s = 0.0
        self.position = 0  # The number of records and barriers that this process has appended.
        self.committed_position = 0
        self._record_position = 0
        self._first_ids: list[int] = []
        self._durations = DurationModel()
        self._unwritten_records: list[Record] = []

    @property
    def is_dirty(self) -> bool:
        """Whether a record is not committed yet."""
        return self.committed_position < self._record_position

    def append(self, record: Record) -> None:
        self._apply(record)
        self._unwritten_records.append(record)
        self.position += 1
        self._record_position = self.position

    def append_barrier(self) -> None:
        """Require a commit even without a record. It proves that no later incarnation has the queue yet."""
        self.position += 1

    def take_records(self) -> list[Record]:
        """Return the records to write next. Their commit reaches `position`."""
        records, self._unwritten_records = self._unwritten_records, []
        return records

    def replay(self, records: list[Record]) -> None:
        for record in records:
            self._apply(record)

    def _apply(self, record: Record) -> None:
        match record:
            case Admitted():
                self._admit_task(record.task_id)
            case Placed():
                task = self.tasks[record.task_id]
                task.placement = (record.node, record.epoch)
                self._set_phase(task, "running")
            case Ended():
                self._end_attempt(record.outcome)
            case Withdrawn():
                task = self.tasks[record.task_id]
                task.attempt -= not record.may_have_started
                task.unlocated_attempt_count += record.is_counted
                self._set_phase(task, "cancelled" if task.is_cancel_requested else "queued")
            case Submitted():
                self._add_submission(record)
            case Cancelled():
                self._cancel_tasks(record.id_ranges)
            case SessionOpened():
                self.sessions[record.node, record.epoch] = record
            case SessionClosed():
                del self.sessions[record.node, record.epoch]
            case _:
                assert_never(record)

    def get_entry(self, task_id: int) -> Entry:
        return self.entries[bisect_right(self._first_ids, task_id) - 1]

    def get_state(self, task_id: int) -> TaskState:
        if (task := self.tasks.get(task_id)) is not None:
            return _get_public_state(task.phase)
        return "cancelled" if self.get_entry(task_id).get_pending_range(task_id) is None else "queued"

    def get_next_rank(self, group: TaskGroup) -> Rank | None:
        """Return the lowest rank among the tasks of `group` that are queued and not admitted."""
        while group.heap:
            rank, is_entry = group.heap[0]
            if not is_entry:
                if self.tasks[rank[2]].phase == "queued":
                    return rank
            elif pending := self.get_entry(rank[2]).pending:
                if pending[0].start == rank[2]:
                    return rank
                heapq.heapreplace(group.heap, ((rank[0], rank[1], pending[0].start), True))
                continue
            heapq.heappop(group.heap)
        return None

    def predict_duration(self, task_id: int) -> tuple[float, bool]:
        """Return the expected seconds, and whether they rest on an estimate or on completed attempts."""
        task = self.tasks.get(task_id)
        entry = self.get_entry(task_id) if task is None else task.entry
        if entry.spec.estimate_s is not None:
            duration_s, is_reliable = entry.spec.estimate_s, True
        else:
            model = entry.durations or self._durations
            duration_s, is_reliable = model.expected_s or 0.0, model.has_completion
        if task is not None and task.history:
            longest_killed_s = max(task.list_killed_durations(), default=0.0)
            if longest_killed_s > duration_s:
                duration_s, is_reliable = KILLED_DURATION_FACTOR * longest_killed_s, False
        return min(duration_s, entry.spec.time_limit_s or duration_s), is_reliable

    def _add_submission(self, record: Submitted) -> None:
        entries = []
        for spec in record.submission.tasks:
            entry = None if spec.key is None else self.entries_by_key.get(spec.key)
            if entry is None:
                ids = range(self.next_id, self.next_id + count_tasks(spec))
                entry = Entry(spec, record.submission, ids, (ids,), len(ids))
                self._add_entry(entry)
            entries.append(entry)
        self.submissions[record.submission.key] = (record.digest, entries)

    def _add_entry(self, entry: Entry) -> None:
        self.next_id = entry.ids.stop
        self.entries.append(entry)
        self._first_ids.append(entry.ids.start)
        self.counts["queued"] += len(entry.ids)
        if entry.spec.key is not None:
            self.entries_by_key[entry.spec.key] = entry
        entry.blocking_count = 1  # Keeps the entry out of its group until every dependency is counted.
        for dependency in entry.spec.after:
            if isinstance(dependency, int):
                target, state = self.get_entry(dependency), self.get_state(dependency)
            else:
                target = self.entries_by_key[dependency]
                state = (
                    "failed" if target.has_failure else "queued" if target.unfinished_count else "succeeded"
                )
            if state in ("failed", "cancelled"):
                entry.failed_dependency = dependency
                self._cancel_pending(entry, entry.ids)
                return
            if state != "succeeded":
                entry.blocking_count += 1
                target.dependents = target.dependents or {}
                target.dependents.setdefault(dependency, []).append(entry)
        self._unblock_entry(entry)

    def _unblock_entry(self, entry: Entry) -> None:
        entry.blocking_count -= 1
        if entry.blocking_count == 0 and entry.pending:
            shape = compute_shape(entry.spec)
            if shape not in self.groups:
                self.groups[shape] = TaskGroup(shape)
            group = self.groups[shape]
            group.waiting_count += entry.unfinished_count
            heapq.heappush(group.heap, ((-entry.spec.priority, 1, entry.pending[0].start), True))

    def _admit_task(self, task_id: int) -> None:
        task = self.tasks.get(task_id)
        if task is None:
            entry = self.get_entry(task_id)
            remainder = entry.pending[0][1:]  # Pending ids are admitted in ascending order.
            entry.pending = (remainder, *entry.pending[1:]) if remainder else entry.pending[1:]
            task = self.tasks[task_id] = self.unfinished_tasks[task_id] = TaskStatus(task_id, entry)
        task.attempt += 1
        task.phase = "admitted"

    def _end_attempt(self, outcome: Outcome) -> None:
        task = self.tasks[outcome.attempt_id.task_id]
        spec = task.entry.spec
        task.history += (AttemptRecord(task.placement[0] if task.placement else "", outcome),)
        self._record_duration(task.entry, outcome)
        phase: Phase
        if outcome.kind == "exited" and outcome.exit_code == 0:
            phase = "succeeded"
        elif outcome.kind in ("exited", "timed_out"):
            has_retry = task.count_outcomes("exited", "timed_out") <= spec.retries
            phase = "queued" if has_retry else "failed"
        else:
            phase = "failed" if task.count_outcomes("lost") >= MAX_LOST_ATTEMPTS else "queued"
        self._set_phase(task, "cancelled" if phase == "queued" and task.is_cancel_requested else phase)

    def _record_duration(self, entry: Entry, outcome: Outcome) -> None:
        if outcome.kind == "exited":
            self.completed_slot_s += entry.spec.slots * outcome.duration_s
        elif outcome.kind in ("reclaimed", "lost"):
            self.killed_slot_s += entry.spec.slots * outcome.duration_s
        is_completion = outcome.kind == "exited" and outcome.exit_code == 0
        if entry.spec.estimate_s is not None or not (is_completion or outcome.kind == "reclaimed"):
            return
        # A short killed attempt says less about an array than the rest of the queue does.
        is_informative = is_completion or outcome.duration_s > (self._durations.expected_s or 0.0)
        if entry.durations is None and len(entry.ids) > 1 and is_informative:
            entry.durations = DurationModel()
        for model in filter(None, (self._durations, entry.durations)):
            (model.record_completion if is_completion else model.record_kill)(outcome.duration_s)

    def _set_phase(self, task: TaskStatus, phase: Phase) -> None:
        group = self.groups[compute_shape(task.entry.spec)]
        old_state, new_state = _get_public_state(task.phase), _get_public_state(phase)
        task.phase = phase
        self.counts[old_state] -= 1
        self.counts[new_state] += 1
        group.waiting_count += (new_state == "queued") - (old_state == "queued")
        group.running_count += (new_state == "running") - (old_state == "running")
        if phase == "running":
            return
        task.placement = None
        if phase == "queued":
            heapq.heappush(group.heap, (task.get_rank(), False))
            return
        self._discard_if_empty(group)
        del self.unfinished_tasks[task.id]
        self.finished_ids.append(range(task.id, task.id + 1) if phase == "cancelled" else task.id)
        entry = task.entry
        entry.unfinished_count -= 1
        if phase != "succeeded":
            self._cancel_dependents(entry, range(task.id, task.id + 1))
        elif entry.dependents:
            dependents = entry.dependents.pop(task.id, [])
            if entry.unfinished_count == 0 and entry.spec.key is not None:
                dependents += entry.dependents.pop(entry.spec.key, [])
            for dependent in dependents:
                self._unblock_entry(dependent)

    def _discard_if_empty(self, group: TaskGroup) -> None:
        if group.waiting_count == group.running_count == 0:
            del self.groups[group.shape]

    def _cancel_tasks(self, id_ranges: list[tuple[int, int]]) -> None:
        first_ids = [first for first, _ in id_ranges]
        for task in list(self.unfinished_tasks.values()):
            index = bisect_right(first_ids, task.id) - 1
            if index >= 0 and task.id <= id_ranges[index][1]:
                task.is_cancel_requested = True
                if task.phase == "queued":
                    self._set_phase(task, "cancelled")
        for first, last in id_ranges:
            start, stop = bisect_right(self._first_ids, first) - 1, bisect_right(self._first_ids, last)
            for entry in self.entries[start:stop]:
                for ids in self._cancel_pending(entry, range(first, last + 1)):
                    self._cancel_dependents(entry, ids)

    def _cancel_pending(self, entry: Entry, selection: range) -> list[range]:
        """Cancel the pending tasks of `entry` that are in `selection`, and return their ids."""
        kept, cancelled = [], []
        for ids in entry.pending:
            if selection.start <= ids.start and ids.stop <= selection.stop:
                cancelled.append(ids)
                continue
            kept.append(range(ids.start, min(ids.stop, selection.start)))
            cancelled.append(range(max(ids.start, selection.start), min(ids.stop, selection.stop)))
            kept.append(range(max(ids.start, selection.stop), ids.stop))
        if task_count := sum(map(len, cancelled)):
            entry.pending = tuple(filter(None, kept))
            self.finished_ids += filter(None, cancelled)
            entry.unfinished_count -= task_count
            entry.has_failure = True
            self.counts["queued"] -= task_count
            self.counts["cancelled"] += task_count
            if entry.blocking_count == 0:
                group = self.groups[compute_shape(entry.spec)]
                group.waiting_count -= task_count
                self._discard_if_empty(group)
        return list(filter(None, cancelled))

    def _cancel_dependents(self, entry: Entry, failed_ids: range) -> None:
        """Cancel everything that depends, directly or not, on tasks that will never succeed."""
        entry.has_failure = True
        stack = [(entry, failed_ids)]
        while stack:
            entry, failed_ids = stack.pop()
            waiting = entry.dependents or {}
            for dependency in [key for key in waiting if isinstance(key, str) or key in failed_ids]:
                for dependent in waiting.pop(dependency):
                    for ids in self._cancel_pending(dependent, dependent.ids):
                        dependent.failed_dependency = dependency
                        stack.append((dependent, ids))


def _get_public_state(phase: Phase) -> TaskState:
    return "queued" if phase == "admitted" else phase
