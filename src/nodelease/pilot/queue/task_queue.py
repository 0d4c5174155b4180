"""The state of a task queue: a deterministic function of its log records."""

from bisect import bisect_right
from collections import deque
from collections.abc import Iterable
from typing import Any, assert_never, get_args

from nodelease.pilot.queue import states
from nodelease.pilot.queue.accepted_calls import AcceptedCall, AcceptedCalls
from nodelease.pilot.queue.attempt_limits import explain_exhausted_attempts
from nodelease.pilot.queue.blocks import Block, BlockTable
from nodelease.pilot.queue.durations import KILLED_DURATION_FACTOR, DurationModel
from nodelease.pilot.queue.entries import (
    POOL_VARIABLE,
    AttemptRecord,
    Entry,
    IdRange,
    Rank,
    Shape,
    TaskStatus,
    get_unsaved_s,
    is_failure,
)
from nodelease.pilot.queue.keys import KeyBatch, KeyIndex, create_item
from nodelease.pilot.queue.node_losses import NodeLosses
from nodelease.pilot.queue.pages import NoPages, PageCache, PagedList, PageSource
from nodelease.pilot.queue.ready import Job, ReadyIndex, TaskGroup
from nodelease.pilot.queue.recent_publications import RecentPublications
from nodelease.pilot.queue.records import (
    Abandoned,
    Accepted,
    Admitted,
    CallLimited,
    Cancelled,
    Ended,
    Placed,
    Purged,
    Record,
    Restored,
    SessionClosed,
    SessionOpened,
    Skipped,
    Staged,
    StoredReceipt,
    Submitted,
    Withdrawn,
)
from nodelease.pilot.queue.results import ResultTable
from nodelease.pilot.queue.used_directories import UsedDirectories
from nodelease.pilot.queue.written_results import WrittenResults
from nodelease.protocol.attempts import Outcome
from nodelease.protocol.errors import NodeleaseError, NotFoundError
from nodelease.protocol.tasks import TaskState, find_lease_id
from nodelease.results.directories import STAGING_VARIABLE
from nodelease.results.publication import StagedAttempt

JOB_SLICE_US = 3_000
MAX_LIMITED_CALL_COUNT = 4096  # Each snapshot has all of them.

FINISHED_MASKS: dict[TaskState, bytes] = {
    "succeeded": states.IS_SUCCEEDED,
    "failed": states.IS_FAILED,
    "cancelled": states.IS_CANCELLED,
}
_FINISHED_CODES = {"succeeded": states.SUCCEEDED, "failed": states.FAILED, "cancelled": states.CANCELLED}
_PURGE_TABLE = bytes(
    states.PURGED_SUCCESS if code == states.SUCCEEDED else states.PURGED_FAILURE if is_finished else code
    for code, is_finished in enumerate(states.IS_FINISHED)
)


class TaskQueue:
    """`append` takes effect in memory at once, so callers reveal its effects only after the commit."""

    def __init__(
        self, source: PageSource | None = None, packed_states: states.PackedStates | None = None
    ) -> None:
        self.source = source = source or NoPages()
        cache = PageCache()
        self.states = states.StateColumn(packed_states)
        self.blocks = BlockTable(source, cache)
        self.results = ResultTable(source, cache)
        self.tasks: dict[int, TaskStatus] = {}  # The admitted ones that are unfinished or not in `results`.
        self.unfinished_tasks: dict[int, TaskStatus] = {}
        self.unsaved_tasks: list[TaskStatus] = []  # Finished since the latest snapshot.
        self.incomplete_output_ids: set[int] = set()  # Unpurged tasks whose result has an `output_error`.
        # Other unpurged tasks whose result lacks an output file. `MissingOutputScanner` derives it.
        self.missing_output_ids: set[int] = set()
        self.unlocated_task_ids: set[int] = set()  # From `SessionClosed`, while they stay admitted.
        self.staging_errors: dict[int, str] = {}  # By id of a staged task: why its publication has failed.
        # By task id: unpublished successes of log format versions 1 to 3. `Publisher` derives it.
        self.unpublished_attempts: dict[int, StagedAttempt] = {}
        # While a staging directory cannot be listed, any success below this id may be unpublished.
        self.unlisted_stop_id = 0
        self.publication_error = ""  # The latest.
        self.recent_publications = RecentPublications()
        self.written_results = WrittenResults()
        self.sessions: dict[tuple[str, int], SessionOpened] = {}
        self.counts: dict[TaskState, int] = dict.fromkeys(get_args(TaskState), 0)
        # In log order. An `IdRange` holds cancelled tasks.
        self.finished_ids: PagedList[int | IdRange] = PagedList(int | IdRange, _get_finished_ids, source)
        self.receipts: PagedList[StoredReceipt] = PagedList(StoredReceipt, StoredReceipt.get_ids, source)
        self.key_batches: PagedList[KeyBatch] = PagedList(
            KeyBatch, lambda b: range(b.start_id, b.stop_id), source
        )
        self.entry_keys = KeyIndex()  # To an entry's first id.
        self.submission_keys = KeyIndex()  # To an index of `receipts`.
        self.jobs: deque[Job] = deque()
        self.ready = ReadyIndex(self.states, self.jobs, self._append_record)
        self.durations = DurationModel()
        self.array_durations: dict[range, DurationModel] = {}
        self.is_cleanup_requested = False  # The next snapshot deletes what purges have left unused.
        self.next_id = 1
        self.accepted_calls = AcceptedCalls()
        self.call_stop_ids: dict[str, int] = {}  # Of the latest `CallLimited` records, by call id.
        # By lease id: at least its unfinished tasks. `SubmissionLeases` removes the others.
        self.leased_ranges: dict[str, deque[IdRange]] = {}
        self.node_losses = NodeLosses()
        self.used_directories = UsedDirectories()
        self.generation_base = self.restored_stop_id = 0  # Of the latest `Restored`, and `next_id` then.
        # From a restore to the next admission: attempts that the log lacks may still be running.
        self.may_have_unlogged_attempts = False
        self.killed_slot_s = self.preempted_slot_s = self.worker_slot_s = 0.0
        self.killed_worker_count = 0
        self.completed_slot_s = 0.0
        self.position = 0  # The number of records and barriers that this process has appended.
        self.committed_position = 0
        self._record_position = 0
        self._submission_sizes: deque[tuple[int, int]] = deque()  # (position, byte count), until the commit.
        self._unwritten_records: list[Record] = []

    @property
    def groups(self) -> dict[Shape, TaskGroup]:
        return self.ready.groups

    @property
    def paged_lists(self) -> tuple[PagedList[Any], ...]:
        return (self.finished_ids, self.receipts, self.key_batches)

    @property
    def cursor_base(self) -> int:
        """The cursor of the first of `finished_ids`. A restore repeats their indexes, but no cursor."""
        return self.generation_base if self.states.skipped_ranges else 0

    @property
    def is_dirty(self) -> bool:
        """Whether a record is not committed yet."""
        return self.committed_position < self._record_position

    def append(self, record: Record) -> None:
        """The first `Ended` of a success with a result directory is appended as `Staged`."""
        had_no_jobs = not self.jobs
        if type(record) is Placed:  # Each attempt has this record and the next, so they bypass `_apply`.
            self._place_task(record)
        elif type(record) is not Ended:
            self._apply(record)
        elif self._needs_publication(record.outcome):
            self._apply(record := Staged(record.outcome))
        else:
            self._end_attempt(record)
        self._unwritten_records.append(record)
        self._record_position = self.position = self.position + 1
        if had_no_jobs and self.jobs:
            self.run_jobs()

    def admit_tasks(self, task_ids: range) -> None:
        """Append an `Admitted` for each."""
        for task_id in task_ids:
            self._admit_task(task_id)
        self._unwritten_records += map(Admitted, task_ids)
        self._record_position = self.position = self.position + len(task_ids)

    def append_submission(self, record: Accepted) -> None:
        self._submission_sizes.append((self.position + 1, record.count_bytes()))
        self.append(record)

    def count_uncommitted_bytes(self) -> int:
        """Return those of the records of `append_submission`."""
        while self._submission_sizes and self._submission_sizes[0][0] <= self.committed_position:
            self._submission_sizes.popleft()
        return sum(byte_count for _, byte_count in self._submission_sizes)

    def append_barrier(self) -> None:
        """Require a commit even without a record. It proves that no later incarnation has the queue yet."""
        self.position += 1

    def take_records(self) -> list[Record]:
        """Return the records to write next. Their commit reaches `position`."""
        records, self._unwritten_records = self._unwritten_records, []
        return records

    def replay(self, records: list[Record]) -> None:
        """Call `rebuild_index` after the last records."""
        for record in records:
            self._apply(record)

    async def rebuild_index(self) -> None:
        """Derive `ready`. The index of keys is left as a job, because no launch needs it."""
        self.jobs.clear()
        self.ready = ReadyIndex(self.states, self.jobs, self._append_record)
        for task in self.unfinished_tasks.values():
            group = self.ready.get_group(task.entry.shape)
            group.running_count += task.phase == "running"
            group.waiting_count += task.phase != "running"
            if task.phase == "queued":
                self.ready.requeue_task(task)
        self.jobs.append(self._index_blocks(list(self.blocks.resident)))
        await self.finish_jobs()
        self.index_keys([])

    def index_keys(self, batches: list[KeyBatch]) -> None:
        for batch in batches:
            index = self.submission_keys if batch.is_for_submission else self.entry_keys
            index.unindexed_batches.append(batch)
        for index in (self.submission_keys, self.entry_keys):
            if index.unindexed_batches:
                self.jobs.append(index.index_batches())

    def run_jobs(self) -> None:
        """Do about `JOB_SLICE_US` of the work that large submissions and their dependencies have left."""
        _run_slice(self.jobs)

    async def finish_jobs(self) -> None:
        await self._finish_jobs(self.jobs)

    async def finish_key_index(self, index: KeyIndex) -> None:
        await self._finish_jobs(deque([index.index_batches()]))

    def replace_blocks(self, parts: list[Block], block: Block) -> None:
        self.blocks.replace_blocks(parts, block)
        self.ready.add_block(block)
        for part in parts:
            self.ready.remove_block(part)

    async def _finish_jobs(self, jobs: deque[Job]) -> None:
        _run_slice(jobs)
        while jobs:
            await self.source.yield_control()
            _run_slice(jobs)

    def _append_record(self, record: Record) -> None:
        self._apply(record)
        self._unwritten_records.append(record)
        self.position += 1
        self._record_position = self.position

    def _apply(self, record: Record) -> None:
        match record:
            case Admitted():
                self._admit_task(record.task_id)
            case Placed():
                self._place_task(record)
            case Ended():
                self._end_attempt(record)
            case Staged():
                task = self.tasks[record.outcome.attempt_id.task_id]
                node = task.placement[0] if task.placement else ""
                task.history += (AttemptRecord(node, record.outcome, task.start_time),)
                task.placement = None
            case Withdrawn():
                task = self.tasks[record.task_id]
                task.attempt -= not record.may_have_started
                task.unlocated_attempt_count += record.is_counted
                self.unlocated_task_ids.discard(task.id)
                self._release_task(task, "cancelled" if task.is_cancel_requested else "queued")
            case Accepted():
                self._add_submission(record)
            case Cancelled():
                self.cancel_admitted(record.id_ranges)
                self.cancel_pending(record.id_ranges)
            case Abandoned():
                self._finish_pending(
                    record.id_ranges, min(states.ABANDONED + record.dependency_index, states.MAX_CODE)
                )
            case Purged():
                self._purge_tasks(record.id_ranges)
            case SessionOpened():
                self.sessions[record.node, record.epoch] = record
            case SessionClosed():
                del self.sessions[record.node, record.epoch]
                self.node_losses.close_session(record.node, record.epoch)
                self.unlocated_task_ids.update(record.unlocated_task_ids)
            case Restored():
                self.generation_base, self.restored_stop_id = record.generation_base, self.next_id
            case Skipped():
                self.states.skipped_ranges.append(range(self.next_id, self.next_id + record.id_count))
                self.next_id += record.id_count
                self.may_have_unlogged_attempts = bool(self.counts["queued"] or self.counts["running"])
            case CallLimited():
                self.call_stop_ids[record.call_id] = record.stop_id
                if len(self.call_stop_ids) > MAX_LIMITED_CALL_COUNT:
                    del self.call_stop_ids[next(iter(self.call_stop_ids))]
            case Submitted():
                raise NodeleaseError(f"the submission {record.submission.key!r} needs log format version 1")
            case _:
                assert_never(record)

    def require_unskipped_id(self, task_id: int) -> None:
        if self.states.find_skipped_range(task_id):
            raise NotFoundError(f"{task_id=} is not in the backup from which the store was restored")

    def get_state(self, task_id: int) -> TaskState | None:
        """Return None for a purged task."""
        code = self.states.get_code(task_id)
        if code <= states.ACTIVE:
            return "running" if code == states.ACTIVE and self.tasks[task_id].phase == "running" else "queued"
        if code >= states.FAILED:
            return "failed" if code == states.FAILED else "cancelled"
        return "succeeded" if code == states.SUCCEEDED else None

    def find_unpublished_task(self, id_ranges: Iterable[IdRange]) -> int | None:
        unpublished = self.unpublished_attempts
        for first, last in id_ranges:
            unlisted_ids = range(max(first, 1), min(last + 1, self.unlisted_stop_id))
            if unlisted_ids and (task_id := self.states.find_id(unlisted_ids, states.IS_SUCCEEDED)):
                return task_id
            ids = range(first, last + 1)
            for task_id in ids if len(ids) < len(unpublished) else unpublished:
                if task_id in ids and task_id in unpublished:
                    return task_id
        return None

    def find_unpublished_dependency(self, task_id: int) -> int | None:
        if not (self.unpublished_attempts or self.unlisted_stop_id):
            return None
        return self.find_unpublished_task(self.get_entry(task_id).dependencies)

    def restore_deferred_tasks(self) -> None:
        """Offer the tasks for admission again whose dependency has been published or purged."""
        for group in self.groups.values():
            for dependency_id in list(group.deferred_items):
                if self.find_unpublished_task([(dependency_id, dependency_id)]) is None:
                    group.restore_items(dependency_id)

    def get_next_rank(self, group: TaskGroup) -> Rank | None:
        """Return the lowest rank among the tasks of `group` that are queued and not admitted."""
        return self.ready.get_next_rank(group, self.unfinished_tasks)

    def predict_duration(self, task_id: int, *, is_optimistic: bool = False) -> tuple[float, bool]:
        """Return the expected seconds, and whether they rest on an estimate or on completed attempts."""
        task, entry = self.tasks.get(task_id), self.get_entry(task_id)
        if entry.spec.estimate_s is not None:
            duration_s, is_reliable = entry.spec.estimate_s, True
        else:
            model = self.array_durations.get(entry.ids, self.durations)
            duration_s, is_reliable = (
                model.predict_duration(is_optimistic=is_optimistic),
                model.has_completion,
            )
        if task is not None and task.history:
            longest_killed_s = max(task.list_killed_durations(), default=0.0)
            if longest_killed_s > duration_s:
                duration_s, is_reliable = KILLED_DURATION_FACTOR * longest_killed_s, False
        return min(duration_s, entry.spec.time_limit_s or duration_s), is_reliable

    def compute_penalty_s(self, task: TaskStatus) -> float:
        """Lost work is a sunk cost, so it only counts beyond one whole attempt, to prevent starvation."""
        if not task.history:
            return 0.0
        duration_s, is_reliable = self.predict_duration(task.id)
        return max(sum(task.list_killed_durations()) - (duration_s if is_reliable else 0.0), 0.0)

    def get_entry(self, task_id: int) -> Entry:
        task = self.tasks.get(task_id)
        return self.blocks.get_entry(task_id) if task is None else task.entry

    def _add_submission(self, record: Accepted) -> None:
        receipt_ids, item = record.receipt.get_ids(), create_item(record.receipt.key, 0)
        key_batches = [KeyBatch(True, len(self.receipts), item, receipt_ids.start, receipt_ids.stop)]
        self.receipts.tail.append(record.receipt)
        blocks = []
        for packed, items in record.blocks:
            ids = range(self.next_id, self.next_id + packed.task_count)
            self.next_id = ids.stop
            self.counts["queued"] += len(ids)
            blocks.append(Block(ids, packed))
            self.blocks.add_block(blocks[-1])
            if items:
                key_batches.append(KeyBatch(False, ids.start, items, ids.start, ids.stop))
        self.key_batches.tail += key_batches
        if record.call_id:
            task_count = sum(len(block.ids) for block in blocks)
            self.accepted_calls.add_call(AcceptedCall(record.call_id, record.receipt, task_count))
        if blocks and (lease_id := find_lease_id(record.receipt.key)):
            id_ranges, first = self.leased_ranges.setdefault(lease_id, deque()), blocks[0].ids.start
            if id_ranges and id_ranges[-1][1] == first - 1:
                first = id_ranges.pop()[0]
            id_ranges.append((first, self.next_id - 1))
        if blocks:
            self.ready.add_block(blocks[0])  # So the tasks of a small submission can be admitted at once.
            self.jobs.append(self._index_blocks(blocks[1:]))
        self.index_keys(key_batches)

    def _index_blocks(self, blocks: list[Block]) -> Job:
        for block in blocks:
            if self.blocks.list_resident(block.ids) == [block]:  # A snapshot may have merged or evicted it.
                yield self.ready.add_block(block)

    def _admit_task(self, task_id: int) -> None:
        task = self.tasks.get(task_id)
        if task is None:
            task = TaskStatus(task_id, self.blocks.get_entry(task_id))
            self.tasks[task_id] = self.unfinished_tasks[task_id] = task
            self.states.set_code(task_id, states.ACTIVE)
        task.attempt += 1
        task.phase, self.may_have_unlogged_attempts = "admitted", False

    def _place_task(self, record: Placed) -> None:
        task = self.tasks[record.task_id]
        task.phase, task.placement = "running", (record.node, record.epoch)
        task.start_time = record.start_time
        if self.unlocated_task_ids:
            self.unlocated_task_ids.discard(task.id)
        group, counts = self.ready.get_group(task.entry.shape), self.counts
        counts["queued"] -= 1
        counts["running"] += 1
        group.waiting_count -= 1
        group.running_count += 1

    def _needs_publication(self, outcome: Outcome) -> bool:
        task = self.tasks[outcome.attempt_id.task_id]
        return (
            STAGING_VARIABLE in task.entry.spec.environment
            and (outcome.kind, outcome.exit_code) == ("exited", 0)
            and not task.is_staged
        )

    def _end_attempt(self, record: Ended) -> None:
        outcome = record.outcome
        task = self.tasks[outcome.attempt_id.task_id]
        node = task.placement[0] if task.placement else ""
        if not node and task.is_staged:
            node, task.history = task.history[-1].node, task.history[:-1]
        task.history += (AttemptRecord(node, outcome, task.start_time, record.has_outlasted_holder),)
        self._record_duration(task.entry, outcome)
        # After a power cut, lost attempts may be the only ones that have used a directory.
        if not outcome.node_error and (outcome.exit_code is not None or outcome.kind == "lost"):
            self.used_directories.add_entry(task.entry)
        if outcome.kind != "exited":
            self.node_losses.record_attempt(task.entry, task.history[-1])
        phase: TaskState
        if outcome.kind == "exited" and outcome.exit_code == 0:
            phase = "succeeded"
            if directory := task.entry.spec.environment.get(STAGING_VARIABLE):
                name = task.entry.get_original_id(task.id) or task.id
                self.written_results.add_result(node, task.id, directory, name)
        elif is_failure(outcome) and not outcome.node_error:
            phase = "queued" if task.count_own_failures() <= task.entry.spec.retries else "failed"
        else:
            phase = "failed" if explain_exhausted_attempts(task) else "queued"
        if phase != "queued" and outcome.output_error:
            self.incomplete_output_ids.add(task.id)
        self._release_task(task, "cancelled" if phase == "queued" and task.is_cancel_requested else phase)

    def _record_duration(self, entry: Entry, outcome: Outcome) -> None:
        spec, kind, duration_s = entry.spec, outcome.kind, outcome.duration_s
        if POOL_VARIABLE in spec.environment:
            self.worker_slot_s += spec.slots * duration_s
            self.killed_worker_count += kind in ("reclaimed", "lost")
            return  # Only the worker's own system knows which part of its run time was completed work.
        if kind == "exited":
            self.completed_slot_s += spec.slots * duration_s
        elif kind in ("reclaimed", "lost"):
            unsaved_s = get_unsaved_s(outcome)
            self.killed_slot_s += spec.slots * unsaved_s
            self.preempted_slot_s += spec.slots * unsaved_s if outcome.is_preempted else 0.0
            self.completed_slot_s += spec.slots * (duration_s - unsaved_s)
        is_completion = kind == "exited" and outcome.exit_code == 0
        # A task that has saved a checkpoint does not need a node until its end.
        if spec.estimate_s is not None or not (
            is_completion or (kind == "reclaimed" and not outcome.saved_s)
        ):
            return
        array_model = None
        if len(entry.ids) > 1:
            array_model = self.array_durations.get(entry.ids)
            # A short killed attempt says less about an array than the rest of the queue does.
            if array_model is None and (is_completion or duration_s > (self.durations.expected_s or 0.0)):
                array_model = self.array_durations[entry.ids] = DurationModel()
        record_sample = DurationModel.record_completion if is_completion else DurationModel.record_kill
        record_sample(self.durations, duration_s)
        if array_model is not None:
            record_sample(array_model, duration_s)

    def _release_task(self, task: TaskStatus, phase: TaskState) -> None:
        """Queue `task` again, or finish it."""
        group = self.ready.get_group(task.entry.shape)
        if task.phase == "running":
            self.counts["running"] -= 1
            group.running_count -= 1
        else:
            self.counts["queued"] -= 1
            group.waiting_count -= 1
        self.counts[phase] += 1
        task.phase, task.placement, task.start_time = phase, None, None
        if phase == "queued":
            group.waiting_count += 1
            self.ready.requeue_task(task)
            return
        self.ready.discard_if_empty(group)
        del self.unfinished_tasks[task.id]
        self.unsaved_tasks.append(task)
        self.states.set_code(task.id, _FINISHED_CODES[phase])
        self.finished_ids.tail.append((task.id, task.id) if phase == "cancelled" else task.id)
        if phase == "succeeded":
            self.ready.record_success(task)
        else:
            self.ready.record_failure(range(task.id, task.id + 1))

    def cancel_admitted(self, id_ranges: list[IdRange]) -> None:
        """The first half of a `Cancelled` record."""
        first_ids = [first for first, _ in id_ranges]
        for task in list(self.unfinished_tasks.values()):
            index = bisect_right(first_ids, task.id) - 1
            if index >= 0 and task.id <= id_ranges[index][1]:
                task.is_cancel_requested = True
                if task.phase == "queued":
                    self._release_task(task, "cancelled")

    def cancel_pending(self, id_ranges: list[IdRange]) -> None:
        """The second half of a `Cancelled` record."""
        blocks = (b for first, last in id_ranges for b in self.blocks.list_resident(range(first, last + 1)))
        counts = self.ready.count_ready_tasks(list(dict.fromkeys(blocks)))
        self._finish_pending(id_ranges, states.CANCELLED)
        self.ready.recount_ready_tasks(counts)

    def _finish_pending(self, id_ranges: list[IdRange], code: int) -> None:
        for first, last in id_ranges:
            for ids in self.states.list_runs(range(first, last + 1), states.IS_PENDING):
                self.states.fill_range(ids, code)
                self.finished_ids.tail.append((ids.start, ids[-1]))
                self.counts["queued"] -= len(ids)
                self.counts["cancelled"] += len(ids)
                self.ready.record_failure(ids)

    def _purge_tasks(self, id_ranges: list[IdRange]) -> None:
        self.is_cleanup_requested = True
        for first, last in id_ranges:
            for state, mask in FINISHED_MASKS.items():
                self.counts[state] -= self.states.count_ids(range(first, last + 1), mask)
            self.states.translate_range(range(first, last + 1), _PURGE_TABLE)
        self.incomplete_output_ids = set(filter(self.get_state, self.incomplete_output_ids))
        self.missing_output_ids = set(filter(self.get_state, self.missing_output_ids))
        self.written_results.remove_purged_results(self.get_state)


def _run_slice(jobs: deque[Job]) -> None:
    budget_us = JOB_SLICE_US
    while jobs:
        job = jobs.popleft()
        for cost_us in job:
            budget_us -= cost_us
            if budget_us <= 0:
                jobs.appendleft(job)
                return


def _get_finished_ids(item: int | IdRange) -> range:
    return range(item, item + 1) if isinstance(item, int) else range(item[0], item[1] + 1)
