"""Validation and idempotency of the requests that change a queue."""

import hashlib
from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

import msgspec

from nodelease.pilot.entries import (
    Entry,
    Shape,
    compute_shape,
    count_tasks,
    create_command,
    list_index_ranges,
)
from nodelease.pilot.queue import TaskQueue
from nodelease.pilot.records import Cancelled, Submitted
from nodelease.protocol.errors import ConflictError, InvalidInputError, NotFoundError, RefusedError
from nodelease.protocol.quota import require_store_space
from nodelease.protocol.tasks import Receipt, Resubmission, Submission, TaskSelection, TaskSpec

MAX_SUBMISSION_TASKS = 100_000_000
MAX_SUBMISSION_ENTRIES = 1_000_000  # Applying them must take well below `pilot_lease_s`.
MAX_SHAPE_COUNT = 4096  # Each launch compares the shapes of all unfinished tasks.
CANCELLATION_ENTRY_COUNT = 5_000  # For one record.
MAX_ARRAY_RANGES = 10_000
MAX_KEY_LENGTH = 1024
MAX_WORKER_REQUEST_BYTES = 2**16  # It must fit one message of a Unix socket.
MAX_COMMAND_LENGTH = 2**20  # Characters of one task's arguments and environment.


class ValidatedSubmission(NamedTuple):
    record: Submitted
    shapes: set[Shape]


def validate_submission(submission: Submission) -> ValidatedSubmission:
    """Check what does not depend on a queue. It may run in another thread."""
    _validate_key("key", submission.key)
    if not submission.tasks:
        raise InvalidInputError("tasks=[] is empty; submit at least one task")
    if (entry_count := len(submission.tasks)) > MAX_SUBMISSION_ENTRIES:
        raise RefusedError(f"tasks has {entry_count=}, above {MAX_SUBMISSION_ENTRIES=}; split the submission")
    if not submission.working_directory.startswith("/"):
        raise InvalidInputError(f"working_directory={submission.working_directory!r} is not absolute")
    shared_length = _validate_context("", submission.working_directory, submission.environment)
    for index, spec in enumerate(submission.tasks):
        _validate_spec(f"tasks[{index}].", spec, shared_length)
    if (task_count := sum(map(count_tasks, submission.tasks))) > MAX_SUBMISSION_TASKS:
        raise RefusedError(f"the submission's {task_count=} exceeds {MAX_SUBMISSION_TASKS=}")
    digest = hashlib.sha256(msgspec.msgpack.encode(submission, order="deterministic")).digest()
    return ValidatedSubmission(Submitted(submission, digest), set(map(compute_shape, submission.tasks)))


def submit_tasks(
    queue: TaskQueue, validated: ValidatedSubmission, store_usage_fraction: float = 0.0
) -> Receipt:
    """Append a submission unless it is a repeat. The receipt is valid once `queue.position` is committed."""
    submission, digest = validated.record.submission, validated.record.digest
    first_new_id = queue.next_id
    if submission.key not in queue.submissions:
        _validate_references(queue, submission)
        if (shape_count := len(validated.shapes.union(queue.groups))) > MAX_SHAPE_COUNT:
            raise RefusedError(
                f"unfinished tasks would have {shape_count} combinations of slots, memory_mb, gpus and "
                f"estimate_s, above {MAX_SHAPE_COUNT=}; round memory_mb to fewer distinct values"
            )
        require_store_space(store_usage_fraction)
        queue.append(validated.record)
    stored_digest, entries = queue.submissions[submission.key]
    if stored_digest != digest:
        raise ConflictError(f"key={submission.key!r} was already submitted with other content")
    return _create_receipt(entries, is_duplicate=queue.next_id == first_new_id)


def resubmit_tasks(queue: TaskQueue, request: Resubmission, store_usage_fraction: float) -> Receipt:
    if request.key in queue.submissions:
        return _create_receipt(queue.submissions[request.key][1], is_duplicate=True)
    specs = []
    for task_id in dict.fromkeys(request.task_ids):
        if not 1 <= task_id < queue.next_id or queue.get_state(task_id) != "failed":
            raise InvalidInputError(f"task_ids contains {task_id}, which is not the id of a failed task")
        if (key := f"resubmission-of-{task_id}") in queue.entries_by_key:
            continue
        entry = queue.get_entry(task_id)
        command, index = create_command(entry.spec, entry.submission), entry.get_array_index(task_id)
        spec = msgspec.structs.replace(
            entry.spec,
            key=key,
            array=() if index is None else ((index, index, 1),),
            after=(),
            working_directory=command.working_directory,
            environment=command.environment,
        )
        specs.append(spec)
    if not specs:
        return _create_receipt([], is_duplicate=False)
    return submit_tasks(
        queue, validate_submission(Submission(key=request.key, tasks=specs)), store_usage_fraction
    )


def _create_receipt(entries: list[Entry], *, is_duplicate: bool) -> Receipt:
    id_ranges = [(entry.ids[0], entry.ids[-1]) for entry in entries]
    return Receipt(sum(len(entry.ids) for entry in entries), id_ranges, is_duplicate)


def plan_cancellation(queue: TaskQueue, selection: TaskSelection) -> list[Cancelled]:
    """Return records that are each quick to apply, highest ids first so that no freed slot starts one.

    Ids in a range that no task has are ignored, unless the range has no task.
    """
    last_id = queue.next_id - 1
    id_ranges = [(1, last_id)] if selection.id_ranges is None and last_id else selection.id_ranges or []
    merged_ranges: list[tuple[int, int]] = []
    for first, last in sorted(id_ranges):
        if first > last:
            raise InvalidInputError(f"id_ranges contains {first}-{last}, whose first id exceeds its last")
        if first > last_id or last < 1:
            raise NotFoundError(f"id_ranges contains {first}-{last}, but the highest task id is {last_id}")
        first, last = max(first, 1), min(last, last_id)
        if merged_ranges and first <= merged_ranges[-1][1] + 1:
            first, previous_last = merged_ranges.pop()
            last = max(last, previous_last)
        merged_ranges.append((first, last))
    ranges_by_record: dict[int, list[tuple[int, int]]] = defaultdict(list)
    start_ids = [entry.ids.start for entry in queue.entries[::CANCELLATION_ENTRY_COUNT]] + [queue.next_id]
    for first, last in merged_ranges:
        for index in range(bisect_right(start_ids, first) - 1, bisect_right(start_ids, last)):
            ranges_by_record[index].append(
                (max(first, start_ids[index]), min(last, start_ids[index + 1] - 1))
            )
    return [Cancelled(id_ranges) for id_ranges in reversed(ranges_by_record.values())]


def _validate_references(queue: TaskQueue, submission: Submission) -> None:
    new_specs: dict[str, TaskSpec] = {}
    for index, spec in enumerate(submission.tasks):
        prefix = f"tasks[{index}]."
        for dependency in spec.after:
            if isinstance(dependency, int) and not 1 <= dependency < queue.next_id:
                raise InvalidInputError(f"{prefix}after contains {dependency}, which is not a task's id")
            if isinstance(dependency, str) and not (
                dependency in new_specs or dependency in queue.entries_by_key
            ):
                raise InvalidInputError(
                    f"{prefix}after contains {dependency!r}, which is not the key of an earlier entry"
                )
        if spec.key is None:
            continue
        entry = queue.entries_by_key.get(spec.key)
        if new_specs.setdefault(spec.key, spec) != spec or (
            entry is not None
            and (entry.spec, create_command(spec, entry.submission))
            != (spec, create_command(spec, submission))
        ):
            raise ConflictError(f"{prefix}key={spec.key!r} was already submitted with other content")


def _validate_spec(prefix: str, spec: TaskSpec, shared_length: int) -> None:
    if not spec.command or not spec.command[0]:
        raise InvalidInputError(f"{prefix}command={list(spec.command)} names no program")
    arguments = "".join(spec.command)
    if "\0" in arguments:
        raise InvalidInputError(f"{prefix}command={list(spec.command)} contains a NUL character")
    length = (
        len(arguments) + shared_length + _validate_context(prefix, spec.working_directory, spec.environment)
    )
    if length > MAX_COMMAND_LENGTH:
        raise RefusedError(f"{prefix}command and environment have {length=}, above {MAX_COMMAND_LENGTH=}")
    if (byte_count := len(spec.worker_request or b"")) > MAX_WORKER_REQUEST_BYTES:
        raise RefusedError(f"{prefix}worker_request has {byte_count=}, above {MAX_WORKER_REQUEST_BYTES=}")
    if spec.key is not None:
        _validate_key(f"{prefix}key", spec.key)
    if spec.array:
        _validate_array(f"{prefix}array", spec)


def _validate_array(parameter: str, spec: TaskSpec) -> None:
    if len(spec.array) > MAX_ARRAY_RANGES:
        raise RefusedError(f"{parameter} has {len(spec.array)} ranges, above {MAX_ARRAY_RANGES=}")
    for first, last, step in spec.array:
        if first > last or step < 1:
            raise InvalidInputError(
                f"{parameter} contains ({first=}, {last=}, {step=}); expected first <= last and step >= 1"
            )
    for earlier, later in pairwise(sorted(list_index_ranges(spec), key=lambda indexes: indexes.start)):
        if later.start in earlier:
            raise InvalidInputError(f"{parameter} contains the index {later.start} twice")


def _validate_context(prefix: str, working_directory: str | None, environment: dict[str, str]) -> int:
    """Return the length of `environment` in characters."""
    if working_directory is not None and "\0" in working_directory:
        raise InvalidInputError(f"{prefix}{working_directory=} contains a NUL character")
    for name, value in environment.items():
        if not name or "=" in name or "\0" in name or "\0" in value:
            raise InvalidInputError(
                f"{prefix}environment has the invalid variable {name!r}; a name is not empty and has no '=', "
                "and neither a name nor a value has a NUL character"
            )
    return sum(len(name) + len(value) for name, value in environment.items())


def _validate_key(parameter: str, key: str) -> None:
    if not 1 <= len(key) <= MAX_KEY_LENGTH:
        raise InvalidInputError(
            f"{parameter}={key[:64]!r} has {len(key)} characters; use 1 to {MAX_KEY_LENGTH}"
        )
