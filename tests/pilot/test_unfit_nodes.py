"""Nodes that are too small for the waiting tasks, or that leave too soon."""

import math

import pytest
from msgspec.structs import replace

from nodelease.pilot.queue.attempt_limits import MAX_OUTLASTED_HOLDER_COUNT
from nodelease.pilot.queue.node_sizes import list_minimal_sizes
from nodelease.protocol.allocation import Accept, Offer, Release, Renew
from nodelease.protocol.node import Holder
from tests.pilot.calls import explain_task
from tests.pilot.harness import Harness, create_task

SIZE_CASES = {  # Test ID: (sizes, expected_sizes)
    "no_task": (set(), []),
    "any_node": ({(1, 0, 0), (1, 0, 1)}, []),
    "dominated": ({(1, 0, 1), (2, 100, 1), (4, 0, 0)}, [(1, 0, 1), (4, 0, 0)]),
    "too_many": ({(slots, 1000 - slots, 1) for slots in range(2, 100)}, [(2, 901, 1)]),
}


@pytest.mark.parametrize(("sizes", "expected_sizes"), SIZE_CASES.values(), ids=SIZE_CASES)
def test_minimal_sizes(sizes, expected_sizes):
    assert list_minimal_sizes(sizes) == expected_sizes


def create_harness_with_gpu_node():
    harness = Harness(node_count=3)
    harness.nodes["n2"].description = replace(harness.nodes["n2"].description, gpus=2)
    harness.nodes["n2"].restart()
    return harness


def test_plain_nodes_are_released_and_declined_only_while_just_gpu_tasks_wait():
    harness = create_harness_with_gpu_node()
    harness.submit(create_task(100, 10, gpus=1))
    harness.grant()
    harness.run_for(5)
    assert harness.grants.keys() == {"n2"}
    assert harness.list_messages(Renew)[-1].required_sizes == [(1, 0, 1)]
    for offer_id, expected_nodes in (("o1", []), ("o2", ["n0"])):
        harness.offers = [Offer(offer_id, "regrow", ["n0"], harness.now_s + 2)]
        harness.publish_allocation()
        harness.step()
        assert harness.list_messages(Accept)[-1] == Accept(offer_id, expected_nodes)
        harness.submit(create_task(100))


def test_node_that_min_nodes_keeps_does_not_hide_the_demand_for_a_gpu_node():
    harness = create_harness_with_gpu_node()
    harness.min_nodes = 1
    harness.submit(create_task(100, 2, gpus=1))
    harness.grant("n0")
    harness.run_for(5)
    renewal = harness.list_messages(Renew)[-1]
    assert (renewal.desired_node_count, harness.list_messages(Release)) == (2, [])
    assert renewal.wait_reason == "no node of the pilot has slots=1, memory_mb=0 and gpus=1"


def test_pilot_asks_for_one_more_node_only_while_its_partly_used_nodes_have_no_room():
    harness = Harness(node_count=3, slots=4)
    for name in ("n0", "n1"):
        harness.grant(name)
        harness.submit(create_task(1000), create_task(10, slots=3))
        harness.run_for(2)
    harness.run_for(10)
    harness.submit(create_task(100, slots=4))
    harness.run_for(5)
    assert [len(each.attempts) for each in harness.dispatcher.granted_sessions.values()] == [1, 1]
    assert harness.list_messages(Renew)[-1].desired_node_count == 3
    harness.grant("n2")
    harness.run_for(5)
    assert harness.starts[-1][1] == "n2"
    assert max(renewal.desired_node_count for renewal in harness.list_messages(Renew)) == 3
    assert harness.list_messages(Renew)[-1].desired_node_count == 2


def test_pilot_asks_for_another_gpu_node_beside_a_partly_used_plain_node():
    harness = create_harness_with_gpu_node()
    harness.grant("n0")
    harness.submit(create_task(1000))
    harness.run_for(2)
    harness.grant("n2")
    harness.submit(create_task(1000, 3, gpus=1))
    harness.run_for(5)
    assert harness.list_messages(Renew)[-1].desired_node_count == 3


def test_pilot_that_has_released_its_only_node_asks_for_a_gpu_node():
    harness = create_harness_with_gpu_node()
    harness.submit(create_task(100, gpus=1))
    harness.grant("n0")
    harness.run_for(5)
    harness.pilot.core.negotiator.node_sizes = []  # As with `refuses_oversized_tasks = false`.
    assert not harness.grants
    assert harness.pilot.core.workload.get_node_demand(math.inf) == 1


def run_holder(harness, lifetime_s, duration_s=None):
    harness.grant("n0", lifetime_s=lifetime_s)
    harness.run_for(duration_s or lifetime_s + 1)
    harness.revoke("n0")
    harness.run_for(1)


def test_task_that_outlasts_every_holder_fails_with_the_reason():
    harness = Harness(node_count=1, holder=Holder("1"))
    harness.submit(create_task(1000, exit_code=-15))
    for _ in range(MAX_OUTLASTED_HOLDER_COUNT + 1):
        run_holder(harness, 100)
    task = explain_task(harness.dispatcher, 1)
    assert (task.state, task.attempt_count) == ("failed", MAX_OUTLASTED_HOLDER_COUNT)
    assert "holder job" in task.reason
    assert harness.replay_log().get_state(1) == "failed"


def test_task_that_outlasts_holders_which_the_site_has_shortened_fails():
    harness = Harness(node_count=1, holder=Holder("1", lifetime_s=45))  # The configured limit is 110 s.
    harness.submit(create_task(1000, exit_code=-15))
    for _ in range(MAX_OUTLASTED_HOLDER_COUNT + 1):
        run_holder(harness, 45)
    assert (harness.queue.get_state(1), len(harness.starts)) == ("failed", MAX_OUTLASTED_HOLDER_COUNT)


def test_early_reclaims_of_holders_fail_no_task():
    harness = Harness(node_count=1, holder=Holder("1"))
    harness.submit(create_task(1000, exit_code=-15))
    for _ in range(MAX_OUTLASTED_HOLDER_COUNT + 1):
        run_holder(harness, 100, duration_s=55)
    assert (harness.queue.get_state(1), len(harness.starts)) == ("queued", MAX_OUTLASTED_HOLDER_COUNT + 1)


def test_holders_that_the_pilot_gets_near_their_end_fail_no_task():
    harness = Harness(node_count=1, holder=Holder("1"))
    harness.submit(create_task(1000, exit_code=-15))
    for _ in range(MAX_OUTLASTED_HOLDER_COUNT + 1):
        run_holder(harness, 45)  # Their time limit is 110 s.
    assert harness.queue.get_state(1) == "queued" and len(harness.starts) >= MAX_OUTLASTED_HOLDER_COUNT


def test_end_of_the_walltime_fails_no_task():
    harness = Harness(node_count=1, holder=Holder("1"))
    harness.walltime_s = 100
    harness.submit(create_task(1000, exit_code=-15))
    for _ in range(MAX_OUTLASTED_HOLDER_COUNT + 1):
        run_holder(harness, 100)
    assert (harness.queue.get_state(1), len(harness.starts)) == ("queued", MAX_OUTLASTED_HOLDER_COUNT + 1)


def test_learned_prediction_is_tried_again_after_holders_have_become_shorter():
    harness = Harness(node_count=1, holder=Holder("1"))
    harness.submit(create_task(40))
    run_holder(harness, 100, duration_s=35)  # The prediction is now 70 s.
    for _ in range(5):
        run_holder(harness, 50)
    assert harness.queue.get_state(1) == "succeeded"


def test_task_with_an_estimate_above_every_holder_says_so_and_blocks_no_other():
    harness = Harness(node_count=1, holder=Holder("1"))
    harness.submit(create_task(1, estimate_s=120), create_task(1, estimate_s=70))
    harness.grant(lifetime_s=100)
    harness.run_for(5)
    assert harness.list_started_ids() == [2]
    assert "holder job" in harness.list_messages(Renew)[-1].wait_reason


def test_loan_that_is_longer_than_every_holder_runs_the_tasks_that_fit_it():
    harness = Harness(node_count=1, holder=Holder("1"))
    harness.submit(create_task(1, estimate_s=120), create_task(1, estimate_s=70))
    run_holder(harness, 10)
    harness.grant(loan_s=100)
    harness.run_for(5)
    assert harness.list_started_ids() == [2]


def test_task_deep_in_the_queue_says_that_it_does_not_fit_a_loan():
    harness = Harness(node_count=1)
    harness.submit(*(create_task(1, estimate_s=120) for _ in range(500)))
    harness.grant(loan_s=50)
    harness.run_for(5)
    assert 500 not in harness.queue.tasks
    assert "stays for the predicted 120 s" in explain_task(harness.dispatcher, 500).explanation
