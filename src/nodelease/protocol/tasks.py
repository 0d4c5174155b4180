"""Bodies of a pilot's task API. Every `*_time` is Unix time, and every `*_s` is a duration."""

import re
from typing import Annotated, Literal

from msgspec import Meta, Struct

from nodelease.protocol.containers import Image
from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.resources import PositiveDuration, Priority, Spec

MAX_WORKER_REQUEST_BYTES = 2**16  # It must fit one message of a Unix socket.
MAX_NAME_LENGTH = 256
MAX_SUBMISSION_ENTRIES = 1_000_000
MAX_SUBMISSION_BYTES = 256 * 2**20  # Of its JSON.

TaskState = Literal["queued", "running", "succeeded", "failed", "cancelled"]
Count = Annotated[int, Meta(ge=0, le=2**40)]


# A submission whose key is "LEASE_ID/ANYTHING" belongs to that lease. See `LeaseRenewal`.
_LEASED_KEY_PATTERN = re.compile(r"(nodelease-lease/[0-9a-f]{32}/[0-9]{1,12})/")


def create_lease_id(token: str, duration_s: int) -> str:
    return f"nodelease-lease/{token}/{duration_s}"


def find_lease_id(submission_key: str) -> str | None:
    return match[1] if (match := _LEASED_KEY_PATTERN.match(submission_key)) else None


def get_lease_duration_s(lease_id: str) -> int:
    return int(lease_id.rpartition("/")[2])


class TaskSpec(Spec, frozen=True, kw_only=True):
    """One task, or one task for each index of `array`."""

    command: tuple[str, ...]
    # At least one range of (first, last, step), inclusive.
    array: tuple[tuple[Count, Count, Count], ...] | None = None
    key: str | None = None  # Idempotency key of this entry.
    working_directory: str | None = None  # Default: the submission's.
    environment: dict[str, str] = {}  # Added to the submission's.
    estimate_s: PositiveDuration | None = None
    time_limit_s: PositiveDuration | None = None
    retries: Count = 0
    priority: Priority = 0
    slots: Annotated[int, Meta(ge=1, le=2**20)] = 1
    memory_mb: Count = 0
    gpus: Count = 0
    after: tuple[int | str, ...] = ()  # Task ids or entry keys that must succeed first.
    # If set, `command` starts a worker that serves many attempts, and the task sends it these opaque bytes.
    worker_request: bytes | None = None
    name: Annotated[str, Meta(max_length=MAX_NAME_LENGTH)] | None = None  # For listings; not unique.
    # Set by a resubmission: the (first, last) ranges of the ids that these tasks had when first submitted.
    original_ids: tuple[tuple[Count, Count], ...] = ()
    preempt: bool = False  # Without a free slot, it requeues running tasks of a lower `priority`.
    container: Image | None = None  # It starts through the site's `[container] command`.


class Submission(Spec, frozen=True, kw_only=True):
    """Accepted completely or not at all. A retry with the same `key` and content is the same submission."""

    key: str
    tasks: list[TaskSpec]
    working_directory: str = "/"
    environment: dict[str, str] = {}
    inheritance: Inheritance | None = None


class Receipt(Struct, omit_defaults=True):
    task_count: int
    id_ranges: list[tuple[int, int]]  # (first, last), inclusive, in the order of the entries.
    is_duplicate: bool
    is_pilot_active: bool = True  # As in `TaskSummary`.
    known_task_count: int = 0  # Unless `is_duplicate`: the tasks that their `key` had already added.
    # Of a resubmission: unfinished copies that earlier calls have added, and dependents that get no copy
    # because an unsuccessful dependency was purged.
    earlier_id_ranges: list[tuple[int, int]] = []
    skipped_id_ranges: list[tuple[int, int]] = []


class TaskSelection(Spec, frozen=True, kw_only=True):
    id_ranges: list[tuple[int, int]] | None = None  # None selects every task.


class Resubmission(Spec, frozen=True, kw_only=True):
    """Adds a copy of each of these failed tasks that has none yet. A retry with the same `key` adds none.

    A copy that has failed or was cancelled is copied again.
    A task that a dependency cancelled is copied with its entry, if each unsuccessful dependency has a copy by
    then. Other cancelled tasks are skipped.
    """

    key: str
    task_ids: Annotated[list[int], Meta(max_length=10_000)] | None = None  # Each is failed or cancelled.
    selection: TaskSelection | None = None  # Its failed tasks are added to `task_ids`.
    includes_dependents: bool = False  # So is every task that a dependency cancelled.


class KeySelection(Spec, frozen=True, kw_only=True):
    keys: Annotated[list[str], Meta(max_length=100_000)]


class LeaseRenewal(Spec, frozen=True, kw_only=True):
    """The id is "nodelease-lease/TOKEN/SECONDS", where TOKEN has 32 lowercase hexadecimal digits.

    The pilot cancels each submission whose key starts with the id and "/", after SECONDS without a renewal.
    """

    id: str


class StdoutDeletion(Spec, frozen=True, kw_only=True):
    """Deletes the files with the standard output of these tasks, except those of unfinished ones."""

    task_ids: Annotated[list[int], Meta(max_length=1_000)]


class Task(Struct):
    id: int
    state: TaskState
    exit_code: int | None
    attempt_count: int
    node: str | None
    array_index: int | None = None
    duration_s: float | None = None
    reason: str | None = None  # A succeeded task has one only if its output is incomplete.
    name: str | None = None
    start_time: float | None = None  # Of the running or the recorded attempt.
    cpu_time_s: float | None = None  # Of the recorded attempt, as is the next. See `Outcome`.
    peak_memory_mb: float | None = None
    original_id: int | None = None  # Of a resubmitted task. It names its result directory.


class TaskPage(Struct):
    tasks: list[Task]
    next_after: int | None  # The `after` parameter of the next page.


class TaskResult(Struct):
    task: Task
    stdout: bytes | None  # Of the recorded attempt. None if it is a file; read it from the task's logs.


class ResultPage(Struct):
    """Tasks in the order in which they finished."""

    results: list[TaskResult]  # Succeeded or failed.
    cancelled_id_ranges: list[tuple[int, int]]
    next_cursor: int  # The `cursor` parameter of the next page. It stays valid across failovers.
    # Includes each task that this page would have if it were not purged, and may include other purged ones.
    purged_id_ranges: list[tuple[int, int]] = []


class Attempt(Struct):
    attempt: int
    node: str
    epoch: int
    outcome: str  # "running", "not_started" (through a fault of the node), "preempted" or an `OutcomeKind`.
    exit_code: int | None
    duration_s: float | None
    start_time: float | None = None
    cpu_time_s: float | None = None
    peak_memory_mb: float | None = None
    saved_s: float = 0.0  # The part of its duration before the latest checkpoint that it reported.
    node_error: str | None = None  # For "not_started".


class TaskDetail(Task, kw_only=True):
    spec: TaskSpec
    attempts: list[Attempt]
    explanation: str  # Why the task is in its state.


class TaskSummary(Struct):
    counts: dict[TaskState, int]
    is_pilot_active: bool  # False: queued tasks wait until a pilot of this name is started.
    incomplete_output_count: int = 0  # Finished tasks whose output file could not be written.
    publication_error: str | None = None  # In a wait, while an awaited result directory is not published.
    purged_count: int = 0  # Selected tasks whose result no longer exists. They are in none of `counts`.
    wait_reason: str | None = None  # Why the pilot's queued tasks do not run.
    unpublished_count: int = 0  # In a wait: tasks that are `running` only because of a `publication_error`.
