import os
import random
import subprocess
import sys
from collections import Counter

import pytest

from tests.planner.driver import run_seed
from tests.planner.traffic import FIRST_DEFAULT_POLICY_SEED, FIRST_POLICY_SEED, FIRST_URGENT_WORK_SEED

SEED_COUNT = 200  # In each test.


def find_violations(results):
    return {result.seed: result.violations for result in results if result.violations}


@pytest.mark.parametrize(
    "first_seed",
    [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(SEED_COUNT, 6000, SEED_COUNT))],
)
def test_oracle_finds_no_fault(first_seed):
    seeds = range(first_seed, first_seed + SEED_COUNT)
    results = [run_seed(seed) for seed in seeds]
    assert find_violations(results) == {}
    expected_names = {
        *("urgent_started", "urgent_refused", "urgent_cancelled", "feasible_requests", "reserved_requests"),
        *("job_started", "job_cancelled", "pilot_started", "delayed_starts", "dry_runs", "emptied_nodes"),
        *("loaned_nodes", "extensions", "resizes", "drains", "faults", "failovers"),
    }
    assert expected_names - sum((result.counts for result in results), Counter()).keys() == set()


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(FIRST_POLICY_SEED, FIRST_POLICY_SEED + 600, SEED_COUNT))
def test_oracle_finds_no_fault_with_site_policies(first_seed):
    results = [run_seed(seed) for seed in range(first_seed, first_seed + SEED_COUNT)]
    assert find_violations(results) == {}
    assert sum(result.counts["windows"] for result in results) > SEED_COUNT / 2


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", [FIRST_URGENT_WORK_SEED, FIRST_DEFAULT_POLICY_SEED])
def test_oracle_finds_no_fault_with_urgent_pilots_and_preemptible_jobs(first_seed):
    results = [run_seed(first_seed + index) for index in range(2 * SEED_COUNT)]
    assert find_violations(results) == {}
    counts = sum((result.counts for result in results), Counter())
    assert {"urgent_pilots", "urgent_resizes", "preemptions", "released_nodes"} <= counts.keys()


@pytest.mark.release
@pytest.mark.parametrize("batch_index", range(10))
def test_oracle_finds_no_fault_for_fresh_seeds(batch_index):
    seeds = random.SystemRandom().sample(range(10**7, FIRST_DEFAULT_POLICY_SEED + 10**9), SEED_COUNT)
    assert find_violations(map(run_seed, seeds)) == {}


REGRESSION_SEEDS = {
    "victim_is_emptied_before_an_ending_node": 2000005290,
    "firm_and_reclaimable_node_of_an_ending_pilot": 2000014883,
    "request_before_a_labelled_reservation": 2000005763,
    "short_request_beside_a_maintenance_window": 2000012136,
    "job_is_preempted_for_slow_nodes_of_one_rack": 2000013740,
    "charge_of_an_urgent_pilot_that_grows": 2000011631,
    "resize_counts_a_disconnected_node": 2000012654,
    "minimum_is_moved_to_spare_a_preemptible_job": 2000006214,
    "silent_node_of_a_preemptible_job": 2000005071,
    "request_waits_too_long_to_spare_a_job": 2000005774,
    "resize_until_the_end_of_its_pilot": 2000003888,
    "job_fits_on_the_nodes_of_one_that_is_queued_again": 2000001869,
    "resize_keeps_a_node_that_a_pending_request_needs": 2471000391,
    "windows_at_different_times_of_a_reservation": 1471001238,
    "minimum_moves_onto_a_reserved_node_in_a_window": 3138998792,
    "resize_waits_for_its_own_disconnected_node": 3000000476,
    "preemptible_job_ends_before_the_deadline": 3034389177,
    "alternating_plans": 69185,
    "overbooked_reservation": 28360,
    "displaced_by_a_reservation": 24313,
    "reservation_after_a_failover": 700984,
    "victims_of_two_plans": 701536,
    "drained_node": 800506,
    "victim_of_a_job_taken_by_a_request": 11189,
    "emptied_node_offered_to_its_donor": 9614,
    "repeated_kills_for_a_pilot_at_its_minimum": 28815,
    "growth_shortly_before_the_walltime": 86648,
    "floor_moved_between_two_plans": 21224,
    "floor_moved_by_a_failed_reordering": 27538,
    "headroom_in_two_pools": 12679,
    "request_changed_before_all_reports": 25156,
    "slow_node_counted_for_an_advance_notice": 8028,
    "late_node_exchanged_between_requests": 44347,
    "ranks_that_end_one_by_one": 801432,
    "waiting_requests_refused_in_turn": 46379,
    "exempt_job_beside_a_starting_one": 70062,
    "release_before_a_reservations_node_returns": 136195,
    "job_ends_within_a_victims_notice": 7701225,
    "request_ends_within_a_victims_notice": 7701413,
    "dry_run_with_a_node_that_ends_within_the_notice": 3203,
    "growth_shortly_before_an_advance_notice": 1013135,
    "growth_shortly_before_a_waiting_request": 1013496,
    "offer_of_an_emptied_node_beside_the_head": 1004025,
    "job_is_queued_again_after_its_kills": 9002327,
    "optional_node_held_by_an_earlier_request": 1013780,
    "pilot_would_have_to_take_a_node_back": 1005243,
    "minimum_of_the_head_beside_a_reservation": 1007982,
    "advance_notice_moves_to_another_rack": 1008686,
    "idle_node_beside_one_in_its_notice": 9000582,
    "head_beside_a_lost_command": 9004578,
    "request_beside_a_lost_command": 540,
    "two_nodes_empty_at_the_cutoff": 816,
    "node_empties_at_the_cutoff": 452557775,
    "victim_is_needed_at_the_cutoff": 20007910,
    "head_has_enough_nodes_that_end": 20004485,
    "minimum_is_granted_with_a_loan": 20006663,
    "optional_node_goes_to_a_new_request": 20018265,
    "job_ends_within_the_grace": 20018426,
    "job_ends_within_the_grace_of_later_plans": 21000202,
    "growth_beside_a_distant_head": 21000993,
    "spare_node_empties_before_the_substitute": 21001102,
    "spare_victim_answers_at_the_commit": 22001260,
    "growth_outlasts_two_failovers": 21004263,
    "job_starts_beside_a_reservation_that_is_in_use": 23005144,
    "later_job_keeps_a_node_emptied_for_growth": 700669103,
    "loan_beside_a_node_emptied_for_growth": 838736568,
    "silent_node_of_a_cancelled_run": 810001325,
    "higher_priority_booked_on_late_nodes": 810003752,
    "freed_node_beside_a_slow_victim": 820001518,
    "growth_shortly_before_a_planned_start": 820001431,
    "growth_of_a_pilot_whose_end_starts_the_head": 1000000960,
    "immediate_request_after_a_reserved_one_on_scarce_nodes": 1000004894,
    "dry_run_after_a_reserved_request_on_scarce_nodes": 1000004904,
    "optional_nodes_beside_a_preemptible_job": 3073520455,
}


@pytest.mark.parametrize("seed", REGRESSION_SEEDS.values(), ids=REGRESSION_SEEDS)
def test_oracle_finds_no_fault_in_a_rare_situation(seed):
    assert not run_seed(seed).violations


OPEN_SEEDS = {
    1471001458: "needless_delay",
    1472000257: "needless_delay",
    3471001290: "dry_run",
    2000010014: "needless_preemption",
}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue of README.md")
@pytest.mark.parametrize(("seed", "check"), OPEN_SEEDS.items())
def test_oracle_finds_no_fault_in_an_open_issue(seed, check):
    violations = run_seed(seed).violations
    if violations.keys() - {check}:
        pytest.fail(str(violations))
    assert not violations


def test_trace_is_independent_of_the_hash_seed():
    first, second = (
        subprocess.run(
            [sys.executable, "-m", "tests.planner", "--trace", "3"],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            capture_output=True,
            text=True,
            check=True,
        ).stdout
        for hash_seed in ("1", "2")
    )
    assert "request_urgent" in first
    assert first.splitlines() == second.splitlines()
