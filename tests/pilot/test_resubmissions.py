"""Resubmissions, and dependencies on ranges of ids."""

import random

import pytest

from nodelease.pilot.queue.range_index import RangeIndex
from nodelease.pilot.queue.records import Purged
from nodelease.pilot.queue.resubmissions import resubmit_tasks
from nodelease.pilot.queue.submissions import Conditions
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.tasks import Resubmission, TaskSelection
from tests.pilot.calls import describe_task, submit_tasks
from tests.pilot.harness import Harness, create_task


def fail_tasks(*specs):
    """Return a harness in which each task that could start has failed, and whose node is repaired."""
    harness = Harness(node_count=1)
    harness.nodes["n0"].is_broken = True
    harness.submit(*specs)
    harness.grant()
    harness.run_until_finished()
    harness.nodes["n0"].is_broken = False
    return harness


def resubmit(harness, *id_ranges, key=None):
    selection = TaskSelection(id_ranges=list(id_ranges) or None)
    key = key or f"call-{harness.take_number()}"
    request = Resubmission(key=key, selection=selection, includes_dependents=True)
    return run_synchronously(resubmit_tasks(harness.queue, request, Conditions()))


def list_started_originals(harness, start_count):
    harness.run_until_finished()
    return [describe_task(harness.queue, i).original_id for i in harness.list_started_ids()[start_count:]]


def test_key_of_a_resubmission_names_its_content():
    harness = fail_tasks(create_task(0.1, 2))
    receipt = resubmit(harness, (1, 1), key="again")
    assert resubmit(harness, (1, 1), key="again").id_ranges == receipt.id_ranges == [(3, 3)]
    submit_tasks(harness.queue, create_task(1), key="plain")
    for key in ("again", "plain"):
        with pytest.raises(ConflictError, match="other content"):
            resubmit(harness, (2, 2), key=key)


def test_repeat_names_unfinished_copies_and_replaces_cancelled_ones():
    harness = fail_tasks(create_task(1, key="fetch"), create_task(1, 2, key="fit", after=("fetch",)))
    assert resubmit(harness, (1, 1)).id_ranges == [(4, 4), (5, 6)]
    repeat = resubmit(harness, (1, 1))
    assert (repeat.task_count, sorted(repeat.earlier_id_ranges)) == (0, [(4, 4), (5, 6)])
    harness.cancel()
    harness.run_until_finished()
    start_count = len(harness.starts)
    assert resubmit(harness, (1, 1)).task_count == 3
    assert list_started_originals(harness, start_count) == [1, 2, 3]
    assert harness.starts[-1][0] >= harness.starts[start_count][0] + 1
    assert resubmit(harness).task_count == 0


def test_failed_copy_of_an_unrelated_dependent_is_not_selected():
    harness = fail_tasks(create_task(0.1, key="a"), create_task(0.1, 1, 1, after=("a",)), create_task(0.1))
    resubmit(harness, (1, 1))
    assert list_started_originals(harness, 2) == [1, 2]
    resubmit(harness, (3, 3))
    assert list_started_originals(harness, 4) == [3]
    resubmit(harness, (1, 1))
    assert list_started_originals(harness, 5) == [2]


@pytest.mark.parametrize("purged_id", [2, 3, 4])
def test_dependent_of_a_purged_task_is_skipped_unless_that_has_a_copy(purged_id):
    specs = [create_task(0.1, key="fetch"), create_task(0.1, 3, key="fit", after=("fetch",))]
    harness = fail_tasks(*specs, create_task(0.1, after=("fit",)))
    harness.queue.append(Purged([(purged_id, purged_id)]))
    receipt = resubmit(harness)
    assert (receipt.task_count, receipt.skipped_id_ranges) == (3, [(5, 5)])

    harness = fail_tasks(*specs)
    resubmit(harness)
    harness.queue.append(Purged([(purged_id, purged_id)]))
    harness.submit(create_task(0.1, after=("fit",)))
    assert resubmit(harness).task_count == 1
    assert list_started_originals(harness, 1) == [1, 2, 3, 4, 9]


@pytest.mark.parametrize(("exit_code", "expected_state"), [(0, "succeeded"), (1, "cancelled")])
def test_after_accepts_the_key_of_a_submission(exit_code, expected_state):
    harness = Harness(node_count=1, slots=8)
    submit_tasks(harness.queue, create_task(1, 2, key="head"), create_task(5, 1, exit_code), key="all")
    harness.submit(create_task(0.1, after=("all",)), create_task(0.1, after=("head",)))
    harness.grant()
    harness.run_until(lambda: harness.queue.get_state(5) == "succeeded")
    assert harness.queue.get_state(4) == "queued"
    harness.run_until_finished()
    harness.commit_now()
    assert harness.queue.get_state(4) == harness.replay_log().get_state(4) == expected_state
    submit_tasks(harness.queue, create_task(1, 2, key="head"), create_task(1), key="scattered")
    with pytest.raises(InvalidInputError, match="consecutive ids"):
        harness.submit(create_task(0.1, after=("scattered",)))


def test_range_index_finds_each_overlapping_range():
    generator, index = random.Random(0), RangeIndex()
    for _ in range(2000):
        first = generator.randrange(300)
        last = first + generator.randrange(2 ** generator.randrange(9))
        expected = sorted(each for each in index.values if each[0] <= last and first <= each[1])
        assert index.list_overlapping_ranges(first, last) == expected
        if expected and generator.random() < 0.5:
            assert index.pop_value(id_range := generator.choice(expected)) == id_range
        else:
            index.add_value((first, last), (first, last))


def test_skipped_dependent_is_reported_by_each_call_that_selects_it():
    harness = fail_tasks(create_task(0.1, 2, key="a"), create_task(0.1, after=("a",)), create_task(0.1))
    harness.queue.append(Purged([(1, 1)]))
    assert [resubmit(harness, (2, 2)).skipped_id_ranges for _ in range(2)] == [[(3, 3)]] * 2
    assert resubmit(harness, (4, 4)).skipped_id_ranges == []
    assert resubmit(harness).skipped_id_ranges == [(3, 3)]
