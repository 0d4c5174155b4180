"""The decoded form of submitted entries, and of the tasks that were admitted."""

import functools
import hashlib
import math
import re
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct

from nodelease.protocol.attempts import Outcome
from nodelease.protocol.inheritance import Inheritance, unpack_variables
from nodelease.protocol.message import POOL_VARIABLE as POOL_VARIABLE
from nodelease.protocol.message import Command
from nodelease.protocol.tasks import TaskSpec, TaskState
from nodelease.results.directories import get_submitted_command

# An admitted task is reported as queued.
Phase = TaskState | Literal["admitted"]

# (-priority, 0 for a task that has lost work and otherwise 1, task id). The lowest starts first.
Rank = tuple[int, int, int]
IdRange = tuple[int, int]  # (first, last), inclusive.
# (executable, an interpreter's script, slots, memory_mb, gpus). A node's fault affects all such tasks alike.
Program = tuple[str, str, int, int, int]

_INTERPRETER_PATTERN = re.compile(r"(^|/)([a-z]{0,3}sh|python[\d.]*|perl|Rscript|julia|env)$")


class Shape(NamedTuple):
    """Tasks of one shape fit the same nodes, and their estimates differ by less than a factor of 2."""

    slots: int
    memory_mb: int
    gpus: int
    estimate_exponent: int | None
    preempt: bool = False


class Capacity(NamedTuple):
    slots: int
    memory_mb: int  # 0 if the node does not account for memory.
    gpus: int

    def count_tasks(self, shape: Shape) -> int:
        """Return how many tasks of `shape` an empty node runs at once."""
        task_count = self.slots // shape.slots
        if shape.memory_mb and self.memory_mb:
            task_count = min(task_count, self.memory_mb // shape.memory_mb)
        return min(task_count, self.gpus // shape.gpus) if shape.gpus else task_count


class SubmissionContext(Struct, array_like=True, frozen=True, gc=False):
    """What a submission provides to each of its tasks."""

    working_directory: str
    environment: dict[str, str]
    inheritance: Inheritance | None = None

    def convert_to_legacy(self) -> "SubmissionContext":
        """Return the context that release 0.3.1 stored for the same call, in which PATH is content."""
        path = unpack_variables(self.inheritance).get("PATH")
        is_storable = path is not None and path == path.encode(errors="replace").decode()  # It is UTF-8.
        environment = {"PATH": path or ""} | self.environment if is_storable else self.environment
        return SubmissionContext(self.working_directory, environment)


class Entry(Struct, frozen=True, eq=False, gc=False):
    """One `TaskSpec`, decoded from its block."""

    spec: TaskSpec
    submission: SubmissionContext
    ids: range
    shape: Shape
    dependencies: tuple[IdRange, ...]  # The tasks that each item of `spec.after` names.
    program: Program
    byte_count: int  # Approximately, of its `Launch`.

    def get_array_index(self, task_id: int) -> int | None:
        offset = task_id - self.ids.start
        for first, last, step in self.spec.array or ():
            if first + offset * step <= last:
                return first + offset * step
            offset -= (last - first) // step + 1
        return None

    def get_original_id(self, task_id: int) -> int | None:
        offset = task_id - self.ids.start
        for first, last in self.spec.original_ids:
            if first + offset <= last:
                return first + offset
            offset -= max(0, last - first + 1)
        return None

    def compute_digest(self, task_id: int) -> str:
        """Return what tells a task from another with the same id, in the copy of a local cluster.

        A resubmitted task has its original's digest. Receipts store it, so no release may change it.
        """
        command = create_command(self.spec, self.submission)
        content = (
            get_submitted_command(self.spec),
            command.working_directory,
            sorted(command.environment.items()),
            command.worker_request,
            self.get_array_index(task_id),
            *([] if self.spec.container is None else [self.spec.container]),
        )
        return hashlib.sha256(msgspec.json.encode(content)).hexdigest()[:16]

    def list_original_ranges(self, ids: range) -> list[IdRange]:
        """Return the ids that the tasks `ids` of this entry had before any resubmission."""
        ranges, start = [], self.ids.start
        for first, last in self.spec.original_ids or [(self.ids.start, self.ids[-1])]:
            if part := range(first, last + 1)[max(0, ids.start - start) : max(0, ids.stop - start)]:
                ranges.append((part.start, part[-1]))
            start += max(0, last - first + 1)
        return ranges


class AttemptRecord(Struct, array_like=True, frozen=True, gc=False):
    node: str
    outcome: Outcome
    start_time: float | None = None  # Unix time.
    has_outlasted_holder: bool = False  # See `Ended`.


class TaskStatus(Struct, eq=False, gc=False):
    id: int
    entry: Entry
    phase: Phase = "queued"
    attempt: int = 0  # The highest attempt number in use.
    placement: tuple[str, int] | None = None  # (node, epoch) while it runs.
    history: tuple[AttemptRecord, ...] = ()
    is_cancel_requested: bool = False
    unlocated_attempt_count: int = 0  # Attempts that may have started on a lost node. They have no history.
    start_time: float | None = None  # Unix time, while it runs.
    failed_at_s: float = -math.inf  # The local clock at its latest failure. It is not stored.
    revalidated_ids: tuple[int, ...] = ()  # The `WrittenResults` of its latest launch. Not stored either.

    @property
    def is_staged(self) -> bool:
        """Whether the last attempt of `history` waits for the publication of its result directory."""
        return self.phase == "running" and self.placement is None

    @property
    def is_last_retry(self) -> bool:
        """Whether it has failed, and another failure would be its result."""
        return self.count_own_failures() >= max(self.entry.spec.retries, 1)

    def get_rank(self) -> Rank:
        return (-self.entry.spec.priority, 0 if self.list_killed_durations() else 1, self.id)

    def list_killed_durations(self) -> list[float]:
        """Return the work that each reclaimed or lost attempt has lost."""
        return [get_unsaved_s(r.outcome) for r in self.history if r.outcome.kind in ("reclaimed", "lost")]

    def count_outcomes(self, *kinds: str) -> int:
        return sum(record.outcome.kind in kinds for record in self.history)

    def count_node_errors(self) -> int:
        return sum(bool(record.outcome.node_error) for record in self.history)

    def count_own_failures(self) -> int:
        """Return the number of attempts that have used a retry."""
        return sum(is_failure(record.outcome) for record in self.history) - self.count_node_errors()


def is_failure(outcome: Outcome) -> bool:
    """It includes a `node_error`."""
    return outcome.kind == "timed_out" or (outcome.kind == "exited" and outcome.exit_code != 0)


def get_unsaved_s(outcome: Outcome) -> float:
    return max(0.0, outcome.duration_s - outcome.saved_s)


@functools.lru_cache(maxsize=256)
def _is_interpreter(executable: str) -> bool:
    return _INTERPRETER_PATTERN.search(executable) is not None


def compute_program(spec: TaskSpec) -> Program:
    command, script = get_submitted_command(spec), ""
    if _is_interpreter(command[0]):
        for argument in command[1:4]:
            if argument[:1] != "-":
                script = argument
                break
    return (command[0], script, spec.slots, spec.memory_mb, spec.gpus)


_get_shape = functools.lru_cache(maxsize=256)(Shape)  # A lookup is faster than a named tuple's constructor.


def compute_shape(spec: TaskSpec) -> Shape:
    exponent = None if spec.estimate_s is None else math.frexp(spec.estimate_s)[1]
    return _get_shape(spec.slots, spec.memory_mb, spec.gpus, exponent, spec.preempt)


def list_index_ranges(spec: TaskSpec) -> list[range]:
    return [range(first, last + 1, step) for first, last, step in spec.array or ()]


def count_tasks(spec: TaskSpec) -> int:
    return sum(map(len, list_index_ranges(spec))) if spec.array else 1


def create_command(spec: TaskSpec, submission: SubmissionContext) -> Command:
    working_directory = spec.working_directory or submission.working_directory
    if not working_directory.startswith("/"):
        working_directory = f"{submission.working_directory.rstrip('/')}/{working_directory}"
    environment = submission.environment | spec.environment if spec.environment else submission.environment
    return Command(spec.command, working_directory, environment, spec.worker_request, submission.inheritance)
