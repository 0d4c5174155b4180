"""Inherited environments in a queue: their validation, their storage and their keys."""

import os
import zlib

import msgspec
import pytest

from nodelease.client.inheritance import capture_inheritance
from nodelease.pilot.queue.blocks import MAX_BLOCK_BYTES, Block, group_blocks, merge_blocks
from nodelease.pilot.queue.pages import NoPages
from nodelease.pilot.queue.submissions import Conditions, submit_tasks
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.validation import validate_submission
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.inheritance import MAX_INHERITED_BYTES, Inheritance, pack_variables, unpack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.scheduler.owners.submissions import validate_command

TASK = TaskSpec(command=("true",))


def create_inheritance(byte_count):
    return Inheritance(
        0o077, pack_variables({b"PATH": b"/bin", b"DATA": os.urandom(byte_count).hex().encode()})
    )


def validate(tasks, inheritance, key="key", **fields):
    submission = Submission(key=key, tasks=tasks, inheritance=inheritance, **fields)
    return run_synchronously(validate_submission(submission, NoPages()))


INVALID_VARIABLES = {
    "not_zlib": b"secret=1\0",
    "truncated": zlib.compress(b"secret=1\0")[:-2],
    "no_value": zlib.compress(b"secret\0"),
    "no_terminator": zlib.compress(b"secret=1"),
    "too_large": zlib.compress(b"secret=%s\0" % (b"x" * MAX_INHERITED_BYTES)),
}


@pytest.mark.parametrize("variables", INVALID_VARIABLES.values(), ids=INVALID_VARIABLES)
def test_servers_reject_invalid_variables_without_quoting_them(variables):
    inheritance = Inheritance(variables=variables)
    with pytest.raises(InvalidInputError, match=r"^inheritance\.variables(?!.*secret)"):
        validate([TASK], inheritance)
    with pytest.raises(InvalidInputError, match=r"^inheritance\.variables(?!.*secret)"):
        validate_command(Command(("true",), inheritance=inheritance))


@pytest.mark.parametrize("export", ["", "PATH,", "PATH=/bin", "NONE,PATH", "UNSET_VARIABLE", [1], None])
def test_invalid_export_is_rejected(export):
    with pytest.raises(InvalidInputError, match="export"):
        capture_inheritance(export)


def test_stored_size_does_not_grow_with_the_environment_for_each_task():
    validated = validate([TASK] * 10_000, create_inheritance(5000))
    assert sum(len(msgspec.msgpack.encode(chunk.packed)) for chunk in validated.chunks) < 10 * 10_000


@pytest.mark.parametrize(("environment_count", "block_count"), [(2, 1), (20, 2)])
def test_merged_block_has_each_environment_once_and_a_bounded_size(environment_count, block_count):
    inheritances = [create_inheritance(20_000) for _ in range(environment_count)]
    chunks = [validate([TASK], inheritances[index % environment_count]).chunks[0] for index in range(20)]
    blocks = [Block(range(index, index + 1), chunk.packed) for index, chunk in enumerate(chunks)]
    sizes = [len(merge_blocks(group).packed.specs) for group in group_blocks(blocks)]
    assert len(sizes) == block_count
    assert max(sizes) < min(MAX_BLOCK_BYTES, 25_000 * environment_count)


@pytest.mark.parametrize("second_key", ["key", "other"])
def test_keys_of_release_0_3_1_stay_valid_although_path_was_content(second_key):
    queue, tasks = TaskQueue(), [TaskSpec(command=("true",), key="entry")]

    def submit(*arguments, **fields):
        return run_synchronously(submit_tasks(queue, validate(tasks, *arguments, **fields), Conditions()))

    submit(None, environment={"PATH": "/bin"})
    assert submit(create_inheritance(10), second_key).is_duplicate
    with pytest.raises(ConflictError):
        submit(create_inheritance(10), "third", environment={"NAME": "value"})


def test_path_that_is_not_utf_8_is_inherited():
    queue, inheritance = TaskQueue(), Inheritance(variables=pack_variables({b"PATH": b"/ren\xe9:/bin"}))
    for is_duplicate in (False, True):
        validated = validate([TASK], inheritance)
        assert run_synchronously(submit_tasks(queue, validated, Conditions())).is_duplicate == is_duplicate
        assert validated.context.inheritance == inheritance


def test_tmpdir_of_the_submitting_job_is_not_stored(monkeypatch):
    monkeypatch.setenv("TMPDIR", "/scratch/ended-job")
    monkeypatch.setenv("SAMPLE", "7")
    assert unpack_variables(capture_inheritance("ALL")).keys() & {"TMPDIR", "SAMPLE"} == {"SAMPLE"}
