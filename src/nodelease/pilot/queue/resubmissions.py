"""Copies of failed tasks, and of the entries that were abandoned because of them.

A failed task is copied alone, and an abandoned entry as a whole. A copy's key names the first id of either.
"""

import msgspec

from nodelease.pilot.queue import states
from nodelease.pilot.queue.entries import POOL_VARIABLE, Entry, create_command, list_index_ranges
from nodelease.pilot.queue.submissions import (
    Conditions,
    expand_receipt,
    find_entry,
    find_receipt,
    submit_tasks,
)
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.validation import validate_submission
from nodelease.protocol.errors import InvalidInputError, RefusedError
from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.tasks import Receipt, Resubmission, Submission, TaskSpec

MAX_DEPENDENCY_COUNT = 1_000_000  # Of all copies of one request.
MAX_RANGE_PAIR_COUNT = 1_000_000  # The ranges of an array, times the runs of its tasks that are copied.

_IS_CANCELLED_BY_USER = states.create_mask([states.CANCELLED])
# A pending task of an abandoned entry is about to be abandoned too.
_IS_ABANDONED = states.create_mask([states.PENDING, *range(states.ABANDONED, states.MAX_CODE + 1)])


async def resubmit_tasks(queue: TaskQueue, request: Resubmission, conditions: Conditions) -> Receipt:
    """It counts as a call of `submit_tasks` with references."""
    if (stored := await find_receipt(queue, request.key)) is not None:
        return await expand_receipt(queue, stored, is_duplicate=True)
    plan = _CopyPlan(queue)
    for task_id in request.task_ids:
        await plan.add_task(task_id)
        await queue.source.yield_control()
    if not (specs := [spec for spec in plan.specs.values() if spec is not None]):
        return Receipt(0, [], is_duplicate=False)
    validated = await validate_submission(Submission(key=request.key, tasks=specs), queue.source)
    validated.inheritances = plan.inheritances
    return await submit_tasks(queue, validated, conditions)


class _CopyPlan:
    def __init__(self, queue: TaskQueue) -> None:
        self.specs: dict[str, TaskSpec | None] = {}  # By key. None: this request adds no copy.
        self.inheritances: dict[str, Inheritance | None] = {}  # By key.
        self._queue = queue
        self._dependency_count = 0

    async def add_task(self, task_id: int) -> None:
        queue = self._queue
        is_unsuccessful = 1 <= task_id < queue.next_id and queue.get_state(task_id) in ("failed", "cancelled")
        if not is_unsuccessful or (entry := await queue.blocks.load_entry(task_id)) is None:
            raise InvalidInputError(
                f"task_ids contains {task_id}, which is not the id of a failed or cancelled task"
            )
        if POOL_VARIABLE in entry.spec.environment:
            return  # The pool replaces its workers. A copy would run outside it, and outlive its lease.
        code = queue.states.get_code(task_id)
        key = _format_key(task_id if code == states.FAILED else entry.ids.start)
        if code == states.CANCELLED or key in self.specs:
            return
        self.specs[key], self.inheritances[key] = None, entry.submission.inheritance
        if await find_entry(queue, key):
            return
        if code == states.FAILED:
            self.specs[key] = _copy_spec(entry, key, [range(task_id, task_id + 1)], [])
        elif (after := await self._replace_dependencies(entry)) is not None:
            self.specs[key] = _copy_spec(entry, key, queue.states.list_runs(entry.ids, _IS_ABANDONED), after)

    async def _replace_dependencies(self, entry: Entry) -> list[int | str] | None:
        """Return the unfinished ones and the latest copies of the unsuccessful; None if one has no copy."""
        queue, after = self._queue, list[int | str]()
        unresolved = [range(first, last + 1) for first, last in entry.dependencies]
        while unresolved:
            ids = unresolved.pop()
            if queue.states.find_id(ids, _IS_CANCELLED_BY_USER):
                return None
            for run in queue.states.list_runs(ids, states.IS_UNFINISHED):
                self._count_dependencies(len(run))
                after += run
            for run in queue.states.list_runs(ids, states.IS_UNSUCCESSFUL):
                while run:
                    is_abandoned = queue.states.get_code(run.start) >= states.ABANDONED
                    original = await queue.blocks.load_entry(run.start) if is_abandoned else None
                    copied_ids = original.ids if original else run[:1]
                    run = range(copied_ids.stop, run.stop)
                    self._count_dependencies(1)
                    if self.specs.get(key := _format_key(copied_ids.start)):
                        after.append(key)
                    elif (copy := await find_entry(queue, key)) is None:
                        return None
                    elif queue.states.find_id(copy.ids, states.IS_UNSUCCESSFUL):
                        unresolved.append(copy.ids)
                    else:
                        after.append(key)
                    await queue.source.yield_control()
        return list(dict.fromkeys(after))

    def _count_dependencies(self, count: int) -> None:
        self._dependency_count += count
        if self._dependency_count > MAX_DEPENDENCY_COUNT:
            raise RefusedError(
                f"the copies have more than {MAX_DEPENDENCY_COUNT=} failed or unfinished dependencies; wait "
                "for the unfinished ones, or submit the dependents again without `after`"
            )


def _format_key(task_id: int) -> str:
    return f"resubmission-of-{task_id}"


def _copy_spec(entry: Entry, key: str, id_runs: list[range], after: list[int | str]) -> TaskSpec:
    """Return an entry with the tasks `id_runs` of `entry`."""
    if len(id_runs) * max(len(entry.spec.array), len(entry.spec.original_ids)) > MAX_RANGE_PAIR_COUNT:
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
        array=tuple((indexes[0], indexes[-1], indexes.step) for indexes in index_ranges),
        after=tuple(after),
        original_ids=original_ids,
        working_directory=command.working_directory,
        environment=command.environment,
    )
