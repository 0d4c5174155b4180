"""Copies of failed tasks, and of the entries that were abandoned because of them.

A failed task is copied alone, and an abandoned entry as a whole. A copy's key names the first id of either.
If that copy exists and is unsuccessful too, it is copied in turn, also where a user has cancelled it.
"""

import hashlib
from collections.abc import AsyncIterator
from typing import NamedTuple

import msgspec

from nodelease.pilot.queue import states
from nodelease.pilot.queue.entries import POOL_VARIABLE, Entry, IdRange, create_command, list_index_ranges
from nodelease.pilot.queue.records import StoredReceipt
from nodelease.pilot.queue.selections import merge_ranges
from nodelease.pilot.queue.submissions import (
    Conditions,
    expand_receipt,
    find_call,
    find_entry,
    find_receipt,
    submit_tasks,
)
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.validation import validate_submission
from nodelease.protocol.errors import ConflictError, InvalidInputError, RefusedError
from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.tasks import MAX_SUBMISSION_ENTRIES, Receipt, Resubmission, Submission, TaskSpec

MAX_DEPENDENCY_COUNT = 1_000_000  # Of all copies of one request. Consecutive unfinished ones count once.
MAX_RANGE_PAIR_COUNT = 1_000_000  # The ranges of an array, times the runs of its tasks that are copied.

_KEY_PREFIX = "resubmission-of-"
_DIGEST_PREFIX = b"resubmission:"
_IS_ABANDONED = states.create_mask(range(states.ABANDONED, states.MAX_CODE + 1))
_IS_NOT_ABANDONED = states.create_mask(range(states.ABANDONED))
_IS_COPYABLE = states.create_mask(range(states.FAILED, states.MAX_CODE + 1))


async def resubmit_tasks(
    queue: TaskQueue, request: Resubmission, conditions: Conditions, call_id: str = ""
) -> Receipt:
    """It counts as a call of `submit_tasks` with references."""
    if request.task_ids is None and request.selection is None:
        raise InvalidInputError("the resubmission has neither task_ids nor selection")
    digest = _DIGEST_PREFIX + hashlib.sha256(msgspec.json.encode(request)).digest()
    call = find_call(queue, call_id, request.key)
    if (stored := call.receipt if call else await find_receipt(queue, request.key)) is not None:
        if stored.digest != digest and not await _is_legacy_resubmission(queue, stored):
            raise ConflictError("$key was already submitted with other content", key=request.key)
        return await expand_receipt(queue, stored, is_duplicate=call is None)
    await queue.finish_jobs()  # They abandon the dependents of the latest failures.
    plan = _CopyPlan(queue)
    await plan.add_request(request)
    if not plan.specs:
        return Receipt(
            0,
            [],
            is_duplicate=False,
            earlier_id_ranges=plan.earlier_ranges,
            skipped_id_ranges=plan.skipped_ranges,
        )
    submission = Submission(key=request.key, tasks=list(plan.specs.values()))
    validated = await validate_submission(submission, queue.source, MAX_DEPENDENCY_COUNT)
    validated.digest, validated.inheritances = digest, plan.inheritances
    validated.call_id, validated.dependency_ranges = call_id, plan.dependency_ranges
    validated.earlier_id_ranges, validated.skipped_id_ranges = plan.earlier_ranges, plan.skipped_ranges
    return await submit_tasks(queue, validated, conditions)


async def _is_legacy_resubmission(queue: TaskQueue, stored: StoredReceipt) -> bool:
    """Releases up to 0.4.0 stored the digest of the copies, to which no request can be compared."""
    entry = (
        None if stored.digest.startswith(_DIGEST_PREFIX) else await queue.blocks.load_entry(stored.runs[0][0])
    )
    return entry is not None and (entry.spec.key or "").startswith(_KEY_PREFIX)


class _Original(NamedTuple):
    """What one copy repeats: a task, or the abandoned tasks of an entry."""

    root_id: int  # Before any resubmission. Those of its dependencies are lower.
    key: str  # Of the copy.
    entry: Entry
    id_runs: list[range]


class _CopyPlan:
    def __init__(self, queue: TaskQueue) -> None:
        self.specs: dict[str, TaskSpec] = {}  # By key, as is the next.
        self.inheritances: dict[str, Inheritance | None] = {}
        self.dependency_ranges: dict[str, IdRange] = {}  # By item of `after`.
        self.earlier_ranges: list[IdRange] = []  # See `Receipt`, as for the next.
        self.skipped_ranges: list[IdRange] = []
        self._queue = queue
        self._originals: list[_Original] = []  # Those that have no copy.
        self._visited_keys: set[str] = set()
        self._selected_ids = (
            states.StateColumn()
        )  # FAILED marks the selection, its copies and its dependents.
        self._dependency_count = 0
        self._is_whole_queue = False  # The selection names no ids.

    async def add_request(self, request: Resubmission) -> None:
        queue = self._queue
        if request.selection is not None:
            self._is_whole_queue = request.selection.id_ranges is None
            for first, last in merge_ranges(queue, request.selection):
                await self._add_originals(range(first, last + 1), states.IS_FAILED, is_selected=True)
            if request.selection.id_ranges and not self._visited_keys:
                raise InvalidInputError(
                    "none of these tasks has failed, and only a failed task is resubmitted"
                )
        for task_id in request.task_ids or ():
            if not (1 <= task_id < queue.next_id and _IS_COPYABLE[queue.states.get_code(task_id)]):
                raise InvalidInputError(
                    f"task_ids contains {task_id}, which is not the id of a failed or cancelled task"
                )
            await self._add_originals(range(task_id, task_id + 1), states.IS_FAILED, is_selected=True)
            await self._add_originals(range(task_id, task_id + 1), _IS_ABANDONED, is_selected=False)
        if request.includes_dependents:
            await self._add_originals(range(1, queue.next_id), _IS_ABANDONED, is_selected=False)
        self._originals.sort(key=lambda original: original.root_id)
        for original in self._originals:
            if (after := await self._replace_dependencies(original)) is not None:
                self.specs[original.key] = _copy_spec(original.entry, original.key, original.id_runs, after)
                self.inheritances[original.key] = original.entry.submission.inheritance
            if len(self.specs) > MAX_SUBMISSION_ENTRIES:
                raise RefusedError(
                    f"the resubmission has more than {MAX_SUBMISSION_ENTRIES} copies; name ranges of ids"
                )
            await queue.source.yield_control()

    async def _add_originals(self, ids: range, mask: bytes, *, is_selected: bool) -> None:
        """Without `is_selected`, only the dependents of the selection are followed to their latest copies."""
        async for original in self._iterate_originals(ids, mask):
            is_followed = is_selected or any(
                self._selected_ids.find_id(range(first, last + 1), states.IS_FAILED)
                for first, last in original.entry.dependencies
            )
            if is_followed:
                await self._add_latest_copies(original)
            elif await find_entry(self._queue, original.key) is None:
                self._originals.append(original)

    async def _add_latest_copies(self, first_original: _Original) -> None:
        queue, originals = self._queue, [first_original]
        while originals:
            original = originals.pop()
            if POOL_VARIABLE in original.entry.spec.environment:
                continue  # The pool replaces its workers. A copy would run outside it, and outlive its lease.
            for run in (*original.id_runs, range(original.root_id, original.root_id + 1)):
                self._selected_ids.fill_range(run, states.FAILED)
            if (copy := await find_entry(queue, original.key)) is None:
                self._originals.append(original)
                continue
            # No `await` separates the two scans, so a copy that fails meanwhile is in one of them.
            self.earlier_ranges += _convert_runs(queue.states.list_runs(copy.ids, states.IS_UNFINISHED))
            originals += [each async for each in self._iterate_originals(copy.ids, _IS_COPYABLE)]

    async def _iterate_originals(self, ids: range, mask: bytes) -> AsyncIterator[_Original]:
        """Yield each original once in the whole request."""
        queue = self._queue
        for run in queue.states.list_runs(ids, mask):
            while run:
                task_id, entry = run.start, await queue.blocks.load_entry(run.start)
                code, run = queue.states.get_code(task_id), run[1:]
                if entry is not None and _IS_COPYABLE[code]:  # A purge may have overtaken this call.
                    key = _format_key(entry.ids.start if _IS_ABANDONED[code] else task_id, code)
                    if _IS_ABANDONED[code]:
                        run = range(_find_abandoned_stop(queue, task_id, entry), run.stop)
                    if key not in self._visited_keys:
                        self._visited_keys.add(key)
                        id_runs = [range(task_id, task_id + 1)]
                        if _IS_ABANDONED[code]:
                            id_runs = queue.states.list_runs(entry.ids, _IS_ABANDONED)
                        yield _Original(entry.get_original_id(task_id) or task_id, key, entry, id_runs)
                await queue.source.yield_control()

    async def _replace_dependencies(self, original: _Original) -> list[int | str] | None:
        """Return the unfinished ones and the latest copies of the unsuccessful; None if one has no copy."""
        queue, after = self._queue, list[int | str]()
        if queue.states.get_code(original.id_runs[0].start) == states.FAILED:
            return after  # It has run, so all of them have succeeded.
        unresolved = [range(first, last + 1) for first, last in original.entry.dependencies]
        missing_codes: set[int] = set()  # Of the dependencies without a copy.
        while unresolved:
            ids = unresolved.pop()
            after += map(self._name_range, queue.states.list_runs(ids, states.IS_UNFINISHED))
            for run in queue.states.list_runs(ids, states.IS_UNSUCCESSFUL):
                while run:
                    code = queue.states.get_code(run.start)
                    key, stop_id = await self._find_copy_key(run.start, code)
                    run = range(stop_id, run.stop)
                    if key in self.specs:
                        after.append(key)
                    elif (copy := await find_entry(queue, key) if key else None) is None:
                        missing_codes.add(code)
                    elif queue.states.find_id(copy.ids, states.IS_UNSUCCESSFUL):
                        unresolved.append(copy.ids)
                    else:
                        after.append(key)
                    await queue.source.yield_control()
        if missing_codes:
            is_selected = (
                self._is_whole_queue
                or self._selected_ids.find_id(original.id_runs[0], states.IS_FAILED)
                or not self.specs.keys().isdisjoint(after)
            )
            if states.PURGED_FAILURE in missing_codes and is_selected:
                self.skipped_ranges += _convert_runs(original.id_runs)
            return None
        after = list(dict.fromkeys(after))
        self._dependency_count += len(after)
        if self._dependency_count > MAX_DEPENDENCY_COUNT:
            raise RefusedError(
                f"the copies have more than {MAX_DEPENDENCY_COUNT=} failed or unfinished dependencies; wait "
                "for the unfinished ones, or submit the dependents again without `after`"
            )
        return after

    async def _find_copy_key(self, task_id: int, code: int) -> tuple[str, int]:
        """Return the key of a task's copy, or an empty one, and the stop of the ids that share the answer."""
        queue = self._queue
        if code in (states.FAILED, states.CANCELLED):
            return _format_key(task_id, code), task_id + 1
        entry = await queue.blocks.load_entry(task_id)
        if entry is not None and _IS_ABANDONED[queue.states.get_code(task_id)]:
            return _format_key(entry.ids.start, code), _find_abandoned_stop(queue, task_id, entry)
        # It is purged. The copy of its entry omits it if the purge came first.
        root_id = (entry and entry.get_original_id(task_id)) or task_id
        keys = [_format_key(task_id, states.FAILED), _format_key(task_id, states.CANCELLED)]
        for key in [*keys, _format_key(entry.ids.start, states.ABANDONED)] if entry else keys:
            copy = await find_entry(queue, key)
            spec = copy.spec if copy else self.specs.get(key)
            if spec and any(first <= root_id <= last for first, last in spec.original_ids):
                return key, task_id + 1
        return "", task_id + 1

    def _name_range(self, ids: range) -> int | str:
        if len(ids) == 1:
            return ids.start
        self.dependency_ranges[name := f"{ids.start}-{ids[-1]}"] = (ids.start, ids[-1])
        return name


def _find_abandoned_stop(queue: TaskQueue, task_id: int, entry: Entry) -> int:
    """Return the first id after `task_id` that is no abandoned task of `entry`."""
    return queue.states.find_id(range(task_id, entry.ids.stop), _IS_NOT_ABANDONED) or entry.ids.stop


def _convert_runs(id_runs: list[range]) -> list[IdRange]:
    return [(ids.start, ids[-1]) for ids in id_runs]


def _format_key(task_id: int, code: int) -> str:
    return f"{_KEY_PREFIX}{'cancelled-' if code == states.CANCELLED else ''}{task_id}"


def _copy_spec(entry: Entry, key: str, id_runs: list[range], after: list[int | str]) -> TaskSpec:
    """Return an entry with the tasks `id_runs` of `entry`."""
    if len(id_runs) * max(len(entry.spec.array or ()), len(entry.spec.original_ids)) > MAX_RANGE_PAIR_COUNT:
        raise RefusedError(
            f"the copy of the array of task {entry.ids.start} is too fragmented; submit it again"
        )
    index_ranges, first_id = list[range](), entry.ids.start
    for indexes in list_index_ranges(entry.spec):
        parts = (indexes[max(0, run.start - first_id) : max(0, run.stop - first_id)] for run in id_runs)
        index_ranges += filter(None, parts)
        first_id += len(indexes)
    original_ids = tuple(each for run in id_runs for each in entry.list_original_ranges(run))
    command = create_command(entry.spec, entry.submission)
    return msgspec.structs.replace(
        entry.spec,
        key=key,
        array=tuple((indexes[0], indexes[-1], indexes.step) for indexes in index_ranges) or None,
        after=tuple(after),
        original_ids=original_ids,
        working_directory=command.working_directory,
        environment=command.environment,
    )
