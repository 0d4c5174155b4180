"""The checks of a submission that do not depend on a queue, and its conversion to blocks."""

import hashlib
import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from nodelease.pilot.queue.blocks import (
    BlockSize,
    NewEntry,
    PackedBlock,
    encode_spec,
    pack_block,
)
from nodelease.pilot.queue.entries import (
    IdRange,
    Shape,
    SubmissionContext,
    compute_shape,
    count_tasks,
    list_index_ranges,
)
from nodelease.pilot.queue.pages import PageSource
from nodelease.protocol.commands import (
    MAX_EXEC_BYTES,
    MAX_STRING_BYTES,
    validate_arguments,
    validate_context,
    validate_exec_size,
)
from nodelease.protocol.errors import InvalidInputError, RefusedError
from nodelease.protocol.inheritance import Inheritance, unpack_variables
from nodelease.protocol.json_keys import require_unique_keys
from nodelease.protocol.tasks import MAX_SUBMISSION_ENTRIES, MAX_WORKER_REQUEST_BYTES, Submission, TaskSpec
from nodelease.protocol.validation import create_validation_error
from nodelease.results.directories import get_submitted_command

MAX_SUBMISSION_TASKS = 100_000_000
MAX_SHAPE_COUNT = 4096  # Each launch compares the shapes of all unfinished tasks.
MAX_ARRAY_RANGES = 10_000
MAX_INTERLEAVED_PAIRS = 10_000  # Of the ranges of one array. Each pair is searched for a common index.
MAX_ENTRY_DEPENDENCIES = 100_000
MAX_ENTRY_BYTES = 8 * 2**20  # Of its JSON, which is decoded in one step.
MAX_VARIABLE_COUNT = 10_000
MAX_KEY_LENGTH = 1024

ValueT = TypeVar("ValueT")
_ENTRY_DECODER, _JSON_ENCODER = msgspec.json.Decoder(TaskSpec), msgspec.json.Encoder()


class EncodedSubmission(Submission, frozen=True, kw_only=True):
    """A JSON body whose entries are decoded block by block. A million at once would stop the event loop."""

    tasks: list[Raw]  # type: ignore[assignment]
    environment: Raw = Raw(b"{}")  # type: ignore[assignment]


class Chunk(NamedTuple):
    """The entries of one future block."""

    encoded_specs: bytes  # Concatenated. With `packed`, it and `lengths` are empty.
    lengths: list[int]  # Of each encoded spec.
    sizes: list[int]  # The task count of each entry.
    packed: PackedBlock | None  # None if an entry has `key` or `after`, whose meaning depends on the queue.


@dataclass(slots=True)
class ValidatedSubmission:
    key: str
    context: SubmissionContext
    digest: bytes = b""
    legacy_digest: bytes = b""  # The one that release 0.3.1 stored for the same call.
    inheritances: dict[str, Inheritance | None] = field(default_factory=dict)  # Overrides, by entry key.
    chunks: list[Chunk] = field(default_factory=list)
    shapes: dict[Shape, int] = field(default_factory=dict)  # With the index of the first entry of each.
    task_count: int = 0
    first_container: tuple[int, str] | None = None  # The index of an entry, and its image.
    has_preempt: bool = False
    call_id: str = ""  # Of the client's call, if it has one.
    # Of a resubmission: the items of `after` that name a range, and two fields of its `Receipt`.
    dependency_ranges: dict[str, IdRange] = field(default_factory=dict)
    earlier_id_ranges: list[IdRange] = field(default_factory=list)
    skipped_id_ranges: list[IdRange] = field(default_factory=list)

    def get_context(self, spec: TaskSpec) -> SubmissionContext:
        if spec.key is None or spec.key not in self.inheritances:
            return self.context
        return msgspec.structs.replace(self.context, inheritance=self.inheritances[spec.key])

    @property
    def has_references(self) -> bool:
        return any(chunk.packed is None for chunk in self.chunks)


async def validate_submission(
    submission: Submission,
    source: PageSource,
    max_dependency_count: int = MAX_ENTRY_DEPENDENCIES,
    *,
    is_stored: bool = False,
) -> ValidatedSubmission:
    """A submission that `is_stored` was accepted, and may have a command that is too large to start."""
    _validate_key("key", submission.key)
    if not submission.tasks:
        raise InvalidInputError("tasks=[] is empty; submit at least one task")
    if (entry_count := len(submission.tasks)) > MAX_SUBMISSION_ENTRIES:
        raise RefusedError(f"tasks has {entry_count=}, above {MAX_SUBMISSION_ENTRIES=}; split the submission")
    submission = _decode_environment(submission)
    _require_few_variables("", submission.environment)
    if not submission.working_directory.startswith("/"):
        raise InvalidInputError(
            "$working_directory is not absolute", working_directory=submission.working_directory
        )
    context = SubmissionContext(submission.working_directory, submission.environment, submission.inheritance)
    validated = ValidatedSubmission(submission.key, context)
    environments = (submission.environment, context.convert_to_legacy().environment)
    frames = [_encode_frame(submission, environment) for environment in environments]
    digests = [(hashlib.sha256(head), tail) for head, tail in frames]
    for entries in _split_entries(submission, validated, max_dependency_count, is_stored):
        await source.yield_control()
        encoded_specs = b"".join(entry.encoded_spec for entry in entries)
        sizes = [count_tasks(entry.spec) for entry in entries]
        if any(entry.spec.key is not None or entry.spec.after for entry in entries):
            chunk = Chunk(encoded_specs, [len(entry.encoded_spec) for entry in entries], sizes, None)
        else:
            chunk = Chunk(b"", [], sizes, pack_block(entries))
        validated.chunks.append(chunk)
        validated.task_count += sum(sizes)
        for digest, _ in digests:
            digest.update(encoded_specs)
    if (task_count := validated.task_count) > MAX_SUBMISSION_TASKS:
        raise RefusedError(f"the submission's {task_count=} exceeds {MAX_SUBMISSION_TASKS=}")
    for digest, tail in digests:
        digest.update(tail)
    validated.digest, validated.legacy_digest = (digest.digest() for digest, _ in digests)
    return validated


def require_few_shapes(shape_count: int) -> None:
    if shape_count > MAX_SHAPE_COUNT:
        raise RefusedError(
            f"unfinished tasks would have {shape_count} combinations of slots, memory_mb, gpus and "
            f"estimate_s, above {MAX_SHAPE_COUNT=}; round memory_mb to fewer distinct values"
        )


def _encode_frame(submission: Submission, environment: dict[str, str]) -> tuple[bytes, bytes]:
    """Return what precedes and follows the entries in the deterministic MessagePack of `submission`."""
    entry_count = len(submission.tasks)
    array_header = msgspec.msgpack.encode([None] * entry_count)[:-entry_count]
    head = msgspec.msgpack.encode(Submission(key=submission.key, tasks=[]))[1:-1]
    content = msgspec.structs.replace(submission, tasks=[], environment=environment, inheritance=None)
    empty = msgspec.msgpack.encode(content, order="deterministic")
    return empty[:1] + head + array_header, empty[len(head) + 2 :]


def _split_entries(
    submission: Submission, validated: ValidatedSubmission, max_dependency_count: int, is_stored: bool
) -> Iterator[list[NewEntry]]:
    """Validate the entries, record their shapes, and yield them block by block."""
    validate_context("", submission.working_directory, submission.environment)
    shared_variables = unpack_variables(submission.inheritance) | submission.environment
    shared_byte_count = 0 if is_stored else validate_exec_size("", (), shared_variables)
    entries: list[NewEntry] = []
    size, model = BlockSize(), None  # `model` is the latest spec that had all checks.
    # `execve` counts less than 16 bytes for each byte of an encoded spec, so a shorter one fits its limits.
    max_short_bytes = min(MAX_STRING_BYTES, (MAX_EXEC_BYTES - shared_byte_count) // 16)
    for index, item in enumerate(submission.tasks):
        spec = item if isinstance(item, TaskSpec) else _decode_entry(index, item)
        command = spec.command
        if model is None or replace(model, command=command) != spec:
            _validate_spec(f"tasks[{index}].", model := spec, max_dependency_count)
            validated.has_preempt |= spec.preempt
            if spec.container is not None and validated.first_container is None:
                validated.first_container = (index, spec.container)
            if (shape := compute_shape(spec)) not in validated.shapes:
                validated.shapes[shape] = index
                require_few_shapes(len(validated.shapes))
        elif not (command and command[0]) or "\0" in "".join(command):
            validate_arguments(f"tasks[{index}].", command)
        encoded_spec = encode_spec(spec)
        if len(encoded_spec) > max_short_bytes and not is_stored:
            command = get_submitted_command(spec)  # An error names an index in it.
            validate_exec_size(f"tasks[{index}].", command, spec.environment, shared_byte_count)
        size.add_entries(1, len(encoded_spec), (spec.priority,))
        if size.is_exceeded and entries:
            yield entries
            entries, size = [], BlockSize(1, len(encoded_spec), {spec.priority})
        entries.append(NewEntry(spec, encoded_spec, validated.context))
    yield entries


def _decode_environment(submission: Submission) -> Submission:
    if not isinstance(submission, EncodedSubmission):
        return submission
    fields = msgspec.structs.asdict(submission)
    fields["environment"] = _decode_value("environment", submission.environment, dict[str, str])
    return Submission(**fields)


def _decode_entry(index: int, item: Raw) -> TaskSpec:
    """An entry that is the encoding of its own value, as those of the SDK are, has no repeated key."""
    try:
        if (
            len(item) <= MAX_ENTRY_BYTES
            and Raw(_JSON_ENCODER.encode(spec := _ENTRY_DECODER.decode(item))) == item
        ):
            return spec
    except (msgspec.DecodeError, UnicodeDecodeError):
        pass
    return _decode_value(f"tasks[{index}]", item, TaskSpec)


def _decode_value(parameter: str, item: Raw, value_type: type[ValueT]) -> ValueT:
    if (byte_count := len(item)) > MAX_ENTRY_BYTES:
        raise RefusedError(f"{parameter} has {byte_count=}, above {MAX_ENTRY_BYTES=}")
    try:
        value = msgspec.json.decode(item, type=value_type)
        require_unique_keys(bytes(item))
        return value
    except InvalidInputError as error:
        raise InvalidInputError(f"{parameter}: {error}") from None
    except msgspec.ValidationError as error:
        try:
            document = msgspec.json.decode(item)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            document = msgspec.UNSET
        raise create_validation_error(error, document, value_type, parameter) from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{parameter} is not valid JSON: {error}") from None


def _validate_spec(prefix: str, spec: TaskSpec, max_dependency_count: int) -> None:
    _require_few_variables(prefix, spec.environment)
    validate_arguments(prefix, spec.command)
    validate_context(prefix, spec.working_directory, spec.environment)
    if (byte_count := len(spec.worker_request or b"")) > MAX_WORKER_REQUEST_BYTES:
        raise RefusedError(f"{prefix}worker_request has {byte_count=}, above {MAX_WORKER_REQUEST_BYTES=}")
    if spec.container is not None and spec.worker_request is not None:
        raise InvalidInputError(f"{prefix}container does not apply to a worker_request")
    if spec.key is not None:
        _validate_key(f"{prefix}key", spec.key)
    if (count := len(spec.after)) > max_dependency_count:
        raise RefusedError(
            f"{prefix}after has {count} items, above {MAX_ENTRY_DEPENDENCIES=}; name the key of an array"
        )
    if any(isinstance(item, int) and abs(item) >= 2**63 for item in spec.after):
        raise InvalidInputError(f"{prefix}after contains a number that is too large for a task's id")
    if (count := len(spec.original_ids)) > MAX_ARRAY_RANGES:
        raise RefusedError(f"{prefix}original_ids has {count} ranges, above {MAX_ARRAY_RANGES=}")
    if spec.array is not None:
        _validate_array(f"{prefix}array", spec)


def _require_few_variables(prefix: str, environment: dict[str, str]) -> None:
    if (count := len(environment)) > MAX_VARIABLE_COUNT:
        raise RefusedError(f"{prefix}environment has {count} variables, above {MAX_VARIABLE_COUNT=}")


def _validate_array(parameter: str, spec: TaskSpec) -> None:
    if not spec.array:
        raise InvalidInputError(f"{parameter}=[] has no index; omit the entry, or the field for one task")
    if len(spec.array) > MAX_ARRAY_RANGES:
        raise RefusedError(f"{parameter} has {len(spec.array)} ranges, above {MAX_ARRAY_RANGES=}")
    for first, last, step in spec.array:
        if first > last or step < 1:
            raise InvalidInputError(
                f"{parameter} contains ({first=}, {last=}, {step=}); expected first <= last and step >= 1"
            )
    open_ranges: list[range] = []  # The earlier ones that do not end before `later` starts.
    pair_count = 0
    for later in sorted(list_index_ranges(spec), key=lambda indexes: indexes.start):
        open_ranges = [earlier for earlier in open_ranges if earlier[-1] >= later.start]
        if (pair_count := pair_count + len(open_ranges)) > MAX_INTERLEAVED_PAIRS:
            raise RefusedError(
                f"{parameter} has more than {MAX_INTERLEAVED_PAIRS=} pairs of interleaved ranges; "
                "split it into several entries"
            )
        for earlier in open_ranges:
            if (index := _find_common_index(earlier, later)) is not None:
                raise InvalidInputError(f"{parameter} contains the index {index} twice")
        open_ranges.append(later)


def _find_common_index(earlier: range, later: range) -> int | None:
    """Solve `later[k] = earlier.start (mod earlier.step)` for the lowest k. `earlier` starts no later."""
    divisor = math.gcd(earlier.step, later.step)
    modulus = earlier.step // divisor
    step_count = (earlier.start - later.start) // divisor * pow(later.step // divisor, -1, modulus) % modulus
    index = later.start + step_count * later.step
    return index if index in earlier and index in later else None


def _validate_key(parameter: str, key: str) -> None:
    if not 1 <= len(key) <= MAX_KEY_LENGTH:
        raise InvalidInputError(
            f"${parameter} has {len(key)} characters; use 1 to {MAX_KEY_LENGTH}", **{parameter: key[:64]}
        )
