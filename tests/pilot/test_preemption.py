"""A task with `preempt` requeues tasks of a lower priority in its own pilot."""

import pytest
from msgspec.structs import replace

from nodelease.pilot import views
from nodelease.pilot.dispatch.preemption import EXIT_TIMEOUT_S
from nodelease.protocol.attempts import Cancel
from nodelease.protocol.coroutines import run_synchronously
from tests.pilot.harness import MISSING_DIRECTORY_EXIT_CODE, STEP_S, Harness, create_task

LONG_S = 1000


def create_scan(count=1, duration_s=5, **fields):
    return create_task(duration_s, count, **{"priority": 10, "preempt": True} | fields)


def start_harness(*specs, node_count=2, slots=2, **description_fields):
    """Start `specs` 10 s after one another, so a higher id has less work to lose."""
    harness = Harness(node_count, slots, **description_fields)
    harness.min_nodes = node_count
    harness.grant()
    for spec in specs or [create_task(LONG_S)] * (node_count * slots):
        harness.submit(spec)
        harness.run_for(10)
    return harness


def explain_task(harness, task_id):
    return run_synchronously(views.explain_task(harness.dispatcher, task_id))


@pytest.mark.parametrize(("exits_on_signal", "expected_delay_s"), [(True, 0), (False, 2)])
def test_youngest_tasks_get_the_notice_and_run_again_without_a_retry(exits_on_signal, expected_delay_s):
    harness = start_harness()
    for node in harness.nodes.values():
        node.exits_on_signal = exits_on_signal
    harness.submit(create_scan(2))
    submitted_at_s = harness.now_s
    harness.run_until(lambda: len(harness.starts) == 6)
    assert sorted(harness.preempted_ids) == [3, 4] and sorted(harness.list_started_ids()[4:]) == [5, 6]
    assert expected_delay_s <= harness.now_s - submitted_at_s <= expected_delay_s + 0.8
    harness.run_for(LONG_S + 20)
    assert harness.queue.counts["succeeded"] == 6 and len(harness.preempted_ids) == 2
    assert [attempt.outcome for attempt in explain_task(harness, 4).attempts] == ["preempted", "exited"]
    progress = harness.pilot.core.workload.get_progress()
    assert progress.preempted_slot_s == progress.killed_slot_s > 0


@pytest.mark.parametrize(
    "fields",
    [{"preempt": False}, {"priority": 0}, {"after": (1,)}, {"gpus": 1}],
    ids=["no_preempt", "equal_priority", "dependency", "no_node_fits"],
)
def test_task_that_may_not_or_cannot_start_kills_nothing(fields):
    harness = start_harness()
    harness.submit(create_scan(**fields))
    harness.run_for(20)
    assert not harness.preempted_ids and len(harness.starts) == 4


def test_free_slots_are_used_first():
    harness = start_harness(*[create_task(LONG_S)] * 3)
    harness.submit(create_scan(2))
    harness.run_for(4)
    assert harness.preempted_ids == [3] and harness.queue.counts["running"] == 4


def test_nothing_is_killed_if_the_lower_priorities_free_too_little():
    harness = start_harness(create_task(LONG_S, priority=10), create_task(LONG_S), node_count=1)
    harness.submit(create_scan(slots=2))
    harness.run_for(20)
    assert not harness.preempted_ids


@pytest.mark.parametrize(
    ("running_fields", "fields", "expected_ids"),
    [
        ([{"gpus": 1}, {}, {}, {}], {"gpus": 1}, [1]),
        ([{"memory_mb": 600}, {"memory_mb": 300}, {"memory_mb": 100}, {}], {"memory_mb": 500}, [1]),
        ([{}, {}, {"slots": 2}], {"slots": 2}, [3]),
        ([{"slots": 3}, {}], {"slots": 3}, [1]),
        ([{}, {}, {}, {}], {"slots": 3}, [2, 3, 4]),
    ],
)
def test_each_victim_frees_a_resource_that_is_needed(running_fields, fields, expected_ids):
    specs = [create_task(LONG_S, **each) for each in running_fields]
    harness = start_harness(*specs, node_count=1, slots=4, gpus=1, memory_mb=1000)
    harness.submit(create_scan(**fields))
    harness.run_for(4)
    assert sorted(harness.preempted_ids) == expected_ids
    assert harness.list_started_ids()[len(specs)] == len(specs) + 1


def test_checkpoint_makes_an_old_task_the_victim():
    harness = start_harness()
    [(started_at_s, node, attempt_id)] = harness.starts[:1]
    harness.nodes[node].fence.record_checkpoint(attempt_id, harness.now_s - started_at_s)
    harness.run_for(2)
    harness.submit(create_scan())
    harness.run_for(4)
    assert harness.preempted_ids == [1]


def test_freed_slots_go_to_the_beneficiary_and_to_no_other_waiting_task():
    harness = start_harness(node_count=1)
    harness.submit(create_task(LONG_S, 3, priority=20), create_scan(slots=2))
    harness.run_for(1)
    assert "preempts on n0" in explain_task(harness, 6).explanation
    harness.nodes["n0"].end_processes([harness.starts[0][2]], "reclaimed")
    harness.run_for(3)
    assert harness.list_started_ids() == [1, 2, 6]


def test_large_scan_takes_every_slot_in_one_notice_period_and_kills_each_task_once():
    backlog = [create_task(LONG_S, 100, estimate_s=2**exponent) for exponent in range(10, 14)]
    harness = Harness(node_count=40, slots=8)
    harness.submit(*backlog)
    harness.grant()
    harness.run_for(10)
    harness.submit(create_scan(2000, duration_s=1))
    harness.run_for(1)
    assert len(harness.preempted_ids) == 320
    harness.run_until(lambda: harness.queue.counts["succeeded"] == 2000)
    assert len(harness.preempted_ids) == 320


@pytest.mark.parametrize("is_notice_lost", [False, True])
@pytest.mark.parametrize("fault", ["failover", "reconnection"])
def test_fault_during_the_notice_kills_no_second_victim(fault, is_notice_lost):
    harness = start_harness()
    harness.notice_s = 5
    harness.publish_allocation()
    harness.submit(create_scan())
    links = harness.pilot.links.values()
    harness.run_until(lambda: any(isinstance(each, Cancel) for link in links for each in link.to_agent))
    if not is_notice_lost:
        harness.run_for(1)
    if fault == "failover":
        harness.start_incarnation()
    else:
        harness.break_links(harness.starts[3][1])
    harness.run_for(7)
    assert harness.preempted_ids == [4] and harness.list_started_ids()[4:] == [5]


def test_cancelled_task_kills_nothing_more_and_its_victim_runs_again():
    harness = start_harness()
    harness.submit(create_scan())
    harness.run_for(1)
    harness.cancel((5, 5))
    harness.run_for(4)
    assert harness.preempted_ids == [4] and harness.list_started_ids()[4:] == [4]


@pytest.mark.parametrize("fault", ["partition", "reclaim", "hung_victim"])
def test_task_takes_another_node_if_its_first_makes_no_room(fault):
    harness = start_harness(slots=1)
    harness.submit(create_scan(estimate_s=100))
    harness.run_for(1)
    node = harness.nodes[harness.starts[1][1]]
    if fault == "partition":
        node.is_partitioned = True
    elif fault == "reclaim":
        harness.reclaim(node.name, 30)
    else:
        node.end_processes = lambda *_: None
    harness.run_until(lambda: 3 in harness.list_started_ids(), timeout_s=EXIT_TIMEOUT_S + 5)
    assert harness.preempted_ids == [2, 1]


def test_call_returns_to_the_node_of_its_worker():
    harness = start_harness(create_task(LONG_S), create_task(30), create_task(LONG_S), slots=1)
    call = replace(create_scan(duration_s=1), worker_request=b"call")
    harness.run_for(15)
    harness.submit(call)
    harness.run_for(10)
    warm_node = next(node for _, node, attempt_id in harness.starts if attempt_id.task_id == 4)
    harness.cancel((1, 1))
    harness.submit(create_task(LONG_S))
    harness.run_for(1)
    harness.submit(call)
    harness.run_for(4)
    assert [node for _, node, attempt_id in harness.starts if attempt_id.task_id == 6] == [warm_node]


def test_preempted_work_is_not_charged_to_a_later_reclaim():
    harness = start_harness(node_count=1, slots=1)
    harness.submit(create_scan(duration_s=LONG_S))
    harness.run_for(4)
    killed_slot_s = harness.queue.killed_slot_s
    harness.queue.node_losses.close_session("n0", harness.grants["n0"].epoch)
    assert killed_slot_s > 9 and [loss.slot_s for loss in harness.queue.node_losses.take_losses()] == [0]


def test_next_task_takes_over_the_victim_of_a_cancelled_one():
    for step_count in range(3):  # Each offset from a tick of the dispatcher.
        harness = start_harness()
        harness.submit(create_scan())
        harness.run_for(0.6 + step_count * STEP_S)
        harness.cancel((5, 5))
        harness.submit(create_scan())
        harness.dispatcher.dispatch(harness.now_s)
        harness.commit_now()
        harness.dispatcher.dispatch(harness.now_s)
        harness.run_for(3)
        assert harness.preempted_ids == [4] and harness.list_started_ids()[4:] == [6]


@pytest.mark.parametrize("node_count", [1, 2])
def test_task_with_a_missing_directory_kills_each_victim_once(node_count):
    harness = start_harness(node_count=node_count, slots=1)
    harness.submit(
        create_task(0, 1, MISSING_DIRECTORY_EXIT_CODE, priority=10, preempt=True, working_directory="/x")
    )
    harness.run_for(120)
    assert harness.queue.counts["failed"] == 1
    assert sorted(harness.preempted_ids) == list(range(1, node_count + 1))
    assert sum(len(node.processes) for node in harness.nodes.values()) == node_count
