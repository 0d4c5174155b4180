"""The waste targets on small simulated clusters. Each run is deterministic."""

from dataclasses import replace

import pytest

from nodelease.verify.waste import compute_mean_waste
from tests.simulation.waste.runner import simulate_scenario
from tests.simulation.waste.scenario import Scenario

EQUAL = Scenario(node_count=30, pilot_count=2, request_node_count=9, warm_up_s=150)
LOG_NORMAL = replace(EQUAL, duration_sigma=1, warm_up_s=900, request_count=3, pause_s=200)


def simulate_waste(scenario, **changes):
    result = simulate_scenario(replace(scenario, **changes))
    return compute_mean_waste([request.waste for request in result.requests])


def test_equal_tasks_lose_about_as_much_as_the_best_choice_and_as_the_dry_run_says():
    [request] = simulate_scenario(EQUAL).requests
    assert request.waste.wasted_slot_s <= 1.1 * request.waste.least_slot_s < request.waste.random_slot_s
    assert request.estimate.estimated_waste_slot_s == pytest.approx(request.waste.wasted_slot_s, rel=0.1)


def test_back_to_back_requests_take_the_regrown_nodes():
    waste = simulate_waste(EQUAL, request_count=10, pause_s=1.5, walltime_s=0.2)
    assert waste.wasted_slot_s <= 1.1 * waste.least_slot_s < 0.25 * waste.random_slot_s


def test_requests_that_outpace_the_tasks_starve_none():
    scenario = replace(EQUAL, task_duration_s=30, warm_up_s=30, request_count=30, pause_s=10, walltime_s=1)
    assert simulate_scenario(replace(scenario, request_node_count=24)).max_kill_count <= 15


def test_estimates_keep_long_tasks_off_the_nodes_that_go():
    waste = simulate_waste(LOG_NORMAL, node_count=60, request_node_count=18, request_count=4)
    assert waste.wasted_slot_s <= 0.4 * waste.random_slot_s


def test_advance_notice_kills_nothing_and_keeps_the_slots_busy():
    waste = simulate_waste(LOG_NORMAL, start_after_s=600, request_count=1)
    assert waste.killed_task_count == 0
    assert waste.idle_slot_s <= 0.15 * waste.random_slot_s
