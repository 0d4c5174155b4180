import contextlib
import itertools
import re
import tracemalloc

import msgspec
import pytest

from nodelease.pilot.queue.blocks import MAX_BLOCK_ENTRIES, MAX_BLOCK_PRIORITIES
from nodelease.pilot.queue.pages import NoPages
from nodelease.pilot.queue.records import Admitted
from nodelease.pilot.queue.selections import CANCELLATION_BLOCK_COUNT, plan_cancellation
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.validation import MAX_SHAPE_COUNT, EncodedSubmission, validate_submission
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import ConflictError, InvalidInputError, NotFoundError, RefusedError
from nodelease.protocol.tasks import Receipt, TaskSelection, TaskSpec
from tests.pilot.calls import describe_task, list_tasks, submit_tasks
from tests.pilot.harness import Harness, create_task

CANCELLATION_ENTRY_COUNT = CANCELLATION_BLOCK_COUNT * MAX_BLOCK_ENTRIES


def cancel_tasks(queue, selection):
    for record in plan_cancellation(queue, selection):
        queue.append(record)
    run_synchronously(queue.finish_jobs())


def test_large_array_takes_one_record_and_little_memory():
    queue = TaskQueue()
    tracemalloc.start()
    submit_tasks(queue, create_task(1, 10_000_000))
    cancel_tasks(queue, TaskSelection(id_ranges=[(9_999_999, 10_000_005)]))
    page = list_tasks(queue, 0, 10, "cancelled")
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert [task.id for task in page.tasks] == [9_999_999, 10_000_000]
    assert (queue.position, queue.counts["queued"]) == (2, 9_999_998)
    assert peak_bytes < 500_000  # zlib's state takes 256 KiB.


def test_array_indexes_follow_the_ranges_across_pages():
    queue = TaskQueue()
    submit_tasks(
        queue, TaskSpec(command=("true",)), TaskSpec(command=("true",), array=((10, 15, 2), (0, 0, 1)))
    )
    first_page = list_tasks(queue, 0, 3, None)
    second_page = list_tasks(queue, first_page.next_after, 3, None)
    assert [task.array_index for task in first_page.tasks + second_page.tasks] == [None, 10, 12, 14, 0]
    assert second_page.next_after is None


def test_submission_key_is_idempotent_even_when_the_store_is_full():
    queue = TaskQueue()
    assert submit_tasks(queue, create_task(1, 3)) == Receipt(3, [(1, 3)], False)
    assert submit_tasks(queue, create_task(1, 3), store_usage_fraction=0.9) == Receipt(3, [(1, 3)], True)
    with pytest.raises(ConflictError, match="key='key'"):
        submit_tasks(queue, create_task(2, 3))
    with pytest.raises(RefusedError, match="store_quota_mb"):
        submit_tasks(queue, create_task(1), key="other", store_usage_fraction=0.9)
    assert queue.position == 1


def test_entry_key_is_idempotent_across_submissions():
    queue = TaskQueue()
    submit_tasks(queue, create_task(1, key="a"), key="first")
    receipt = submit_tasks(queue, create_task(2, key="b"), create_task(1, key="a"), key="second")
    assert receipt == Receipt(2, [(2, 2), (1, 1)], False, known_task_count=1)
    with pytest.raises(ConflictError, match=r"tasks\[1\].key='a'"):
        submit_tasks(queue, create_task(1), create_task(5, key="a"), key="third")
    assert queue.counts["queued"] == 2


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"command": ()}, "command=[]"),
        ({"command": ("a\0",)}, "command=['a\\x00']"),
        ({"array": ((5, 1, 1),)}, "array contains (first=5, last=1, step=1)"),
        ({"array": ((1, 5, 0),)}, "array contains (first=1, last=5, step=0)"),
        ({"array": ((1, 5, 1), (5, 9, 1))}, "array contains the index 5 twice"),
        ({"array": ((0, 100, 10), (1, 1, 1), (20, 20, 1))}, "array contains the index 20 twice"),
        ({"array": ((0, 10, 2), (1, 10, 3))}, "array contains the index 4 twice"),
        ({"environment": {"A=B": "c"}}, "environment has the invalid variable 'A=B'"),
        ({"after": (1,)}, "after=1 is not"),
        ({"key": "self", "after": ("self",)}, "after='self' is not"),
    ],
)
def test_invalid_entry_rejects_the_whole_submission(fields, expected_message):
    queue = TaskQueue()
    with pytest.raises(InvalidInputError, match=re.escape(f"tasks[1].{expected_message}")):
        submit_tasks(queue, create_task(1), TaskSpec(**{"command": ("true",)} | fields))
    assert (queue.position, queue.next_id) == (0, 1)


def test_array_is_accepted_exactly_if_its_ranges_are_disjoint():
    ranges = [(first, last, step) for first in range(3) for last in (2, 5, 13) for step in (1, 2, 3, 4, 6)]
    for array in itertools.product(ranges, repeat=2):
        is_disjoint = set.isdisjoint(*(set(range(first, last + 1, step)) for first, last, step in array))
        with contextlib.nullcontext() if is_disjoint else pytest.raises(InvalidInputError, match="twice"):
            submit_tasks(TaskQueue(), TaskSpec(command=("true",), array=array))


def test_too_many_interleaved_ranges_are_refused():
    array = tuple((first, 10_000, 1000) for first in range(1000))
    assert submit_tasks(TaskQueue(), TaskSpec(command=("true",), array=array[:100])).id_ranges == [(1, 1001)]
    with pytest.raises(RefusedError, match="split it into several entries"):
        submit_tasks(TaskQueue(), TaskSpec(command=("true",), array=array))


def test_too_many_distinct_resource_requests_are_refused():
    queue = TaskQueue()
    submit_tasks(queue, *(create_task(1, memory_mb=memory_mb) for memory_mb in range(MAX_SHAPE_COUNT)))
    with pytest.raises(RefusedError, match="round memory_mb"):
        submit_tasks(queue, create_task(1, slots=2), key="other")


def test_large_cancellation_is_split_into_records():
    queue, boundary_id = TaskQueue(), 2 * CANCELLATION_ENTRY_COUNT
    submit_tasks(queue, *[create_task(1, 2)] * (CANCELLATION_ENTRY_COUNT + 2))
    records = plan_cancellation(queue, TaskSelection(id_ranges=[(8, 10**9), (2, 3), (3, 4)]))
    assert [record.id_ranges for record in records] == [
        [(boundary_id + 1, boundary_id + 4)],
        [(2, 4), (8, boundary_id)],
    ]


def test_cancel_of_an_unknown_task_changes_nothing():
    queue = TaskQueue()
    submit_tasks(queue, create_task(1, 3))
    with pytest.raises(NotFoundError, match="highest task id is 3"):
        cancel_tasks(queue, TaskSelection(id_ranges=[(1, 1), (4, 4)]))
    assert queue.counts["queued"] == 3


def test_dependents_start_after_success_and_are_cancelled_after_failure():
    harness = Harness()
    harness.grant()
    harness.submit(
        create_task(1, 2, key="good"),
        create_task(0.1, exit_code=1, key="bad"),
        create_task(0.1, after=("good",)),
        create_task(0.1, 2, key="middle", after=("good", "bad")),
        create_task(0.1, after=("middle",)),
    )
    harness.run_until_finished()
    harness.submit(create_task(0.1, after=(3,)), create_task(0.1, after=(4, "good")))
    harness.run_until_finished()
    assert harness.list_started_ids() == [1, 2, 3, 4, 9]
    assert harness.starts[3][0] > harness.starts[1][0] + 1
    assert [describe_task(harness.queue, task_id).reason for task_id in (6, 7, 8)] == [
        f"dependency {dependency} did not succeed" for dependency in ("'bad'", "'middle'", "3")
    ]


def test_long_dependency_chain_is_cancelled_without_recursion():
    queue = TaskQueue()
    chain = [create_task(1, key=str(index), after=(str(index - 1),)) for index in range(1, 5000)]
    submit_tasks(queue, create_task(1, key="0"), *chain)
    cancel_tasks(queue, TaskSelection(id_ranges=[(1, 1)]))
    assert queue.counts["cancelled"] == 5000


def test_distinct_commands_take_a_few_bytes_each_and_start_by_priority():
    queue = TaskQueue()
    specs = [TaskSpec(command=("run", f"/data/{index}"), priority=index * 7 % 100) for index in range(3000)]
    submit_tasks(queue, *specs)
    assert queue.blocks.resident_byte_count < 10 * len(specs)
    assert max(len(block.packed.priorities) for block in queue.blocks.resident) == MAX_BLOCK_PRIORITIES
    (group,) = queue.groups.values()
    while rank := queue.get_next_rank(group):
        queue.append(Admitted(rank[2]))
    assert [task.entry.spec for task in queue.tasks.values()] == sorted(specs, key=lambda s: -s.priority)


@pytest.mark.parametrize(
    ("entry", "expected_message"),
    [
        (b'{"command":["a\\u0000"]}', r"tasks\[1\].command=.* NUL"),
        (b'{"command":[]}', r"tasks\[1\].command=\[\] is empty"),
        (b'{"command":[""]}', r"tasks\[1\].command=\[''\] is empty"),
        (b'{"command":["a"],"command":["b"]}', r"tasks\[1\]: the key 'command' has more than one value"),
        (b'{"command":["a"],"key":""}', r"tasks\[1\].key"),
        (b'{"command":["%s"]}' % (b"a" * 2**17), r"tasks\[1\].command\[0\] has byte_count"),
        (b'{"command":["a"%s]}' % (b',""' * 220_000), r"tasks\[1\].command and environment have"),
    ],
    ids=[
        "nul",
        "no_arguments",
        "no_program",
        "repeated_key",
        "other_field",
        "long_argument",
        "many_arguments",
    ],
)
def test_entry_that_resembles_a_valid_one_has_every_check(entry, expected_message):
    body = b'{"key":"k","tasks":[{"command":["a"]},%s]}' % entry
    with pytest.raises(InvalidInputError, match=expected_message):
        run_synchronously(validate_submission(msgspec.json.decode(body, type=EncodedSubmission), NoPages()))
