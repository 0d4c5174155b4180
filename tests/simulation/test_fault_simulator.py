import os
import random
import subprocess
import sys
from collections import Counter

import pytest

from tests.simulation.faults.event_loop import EventLoop
from tests.simulation.faults.runner import (
    FEASIBILITY_PROFILES,
    FIRST_EXCEPTION_SEED,
    FIRST_MAINTENANCE_SEED,
    FIRST_URGENT_WORK_SEED,
    draw_profile,
    run_seed,
)


def list_failures(seeds):
    return [(result.seed, result.detail) for result in map(run_seed, seeds) if result.failed_check]


@pytest.mark.parametrize(
    "first_seed", [0, 6, 12, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(18, 300, 6))]
)
def test_every_promise_holds(first_seed):
    assert list_failures(range(first_seed, first_seed + 6)) == []


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(FIRST_MAINTENANCE_SEED, FIRST_MAINTENANCE_SEED + 24, 6))
def test_every_promise_holds_with_maintenance_windows(first_seed):
    assert list_failures(range(first_seed, first_seed + 6)) == []


@pytest.mark.slow
def test_every_promise_holds_with_the_step_allowance_of_a_large_cluster(monkeypatch):
    monkeypatch.setattr("nodelease.config.Timeouts.compute_step_allowance_s", lambda *_: 5.0)
    assert list_failures(range(300, 312)) == []


@pytest.mark.slow
def test_simulator_catches_grants_that_outlast_a_window(monkeypatch):
    monkeypatch.setattr("nodelease.scheduler.entities.Node.end_limit_s", property(lambda n: n.leave_time_s))
    results = map(run_seed, range(FIRST_MAINTENANCE_SEED, FIRST_MAINTENANCE_SEED + 200))
    assert any(result.failed_check == "empty_window" for result in results)


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(FIRST_URGENT_WORK_SEED, FIRST_URGENT_WORK_SEED + 40, 20))
def test_every_promise_holds_with_urgent_pilots_and_preemptible_jobs(first_seed):
    results = list(map(run_seed, range(first_seed, first_seed + 20)))
    assert [(result.seed, result.detail) for result in results if result.failed_check] == []
    counts = sum((result.counts for result in results), Counter())
    assert {
        "granted_pilot_requests",
        "refused_pilot_requests",
        "preempted_jobs",
        "released_ranks",
    } <= counts.keys()


@pytest.mark.slow
def test_every_promise_holds_with_exceptions_in_handlers():
    results = list(map(run_seed, range(FIRST_EXCEPTION_SEED, FIRST_EXCEPTION_SEED + 12)))
    assert [(result.seed, result.detail) for result in results if result.failed_check] == []
    assert any(result.counts["exceptions"] for result in results)


@pytest.mark.slow
def test_simulator_catches_a_commit_after_an_exception(monkeypatch):
    monkeypatch.setattr("nodelease.scheduler.service.driver.LeaderDriver.discard_ledger", lambda *_: None)
    results = map(run_seed, range(FIRST_EXCEPTION_SEED, FIRST_EXCEPTION_SEED + 50))
    assert any(result.failed_check == "whole_changes" for result in results)


@pytest.mark.slow
def test_node_is_released_before_its_start_is_reported():
    assert list_failures([2471000113]) == []


@pytest.mark.release
@pytest.mark.parametrize("batch_index", range(30))
def test_every_promise_holds_for_fresh_seeds(batch_index):
    assert list_failures(random.SystemRandom().sample(range(10**7, 4 * 10**9), 50)) == []


def test_resize_that_replaces_a_lost_node_keeps_the_others_firm():
    assert list_failures([2505146921]) == []


def test_seeds_reach_every_kind_of_fault_and_work():
    expected_names = {
        *("crashes", "pauses", "partitions", "store_outages", "lost_run_directories", "init_stalls"),
        *("loaned_nodes", "loan_extensions", "rescinded_nodes", "granted_runs", "refused_runs"),
        *("reclaimed_processes", "lost_processes", "succeeded_tasks", "failed_tasks", "cancelled_tasks"),
        "feasible_requests",
        *("workers", "failed_lookups", "preemptions"),
        *("extensions", "restarted_ranks", "supervised_kills"),
        *("world_ranks", "failed_worlds", "lost_worlds", "steps", "forbidden_steps", "refused_steps"),
        *(
            "snapshots",
            "deleted_files",
            "node_sets",
            "rewritten_node_sets",
            "gateway_faults",
            "lost_gateways",
        ),
    }
    profiles_by_name = {
        "feasible_requests": FEASIBILITY_PROFILES,
        "failed_worlds": (*FEASIBILITY_PROFILES, "node"),
    }
    profiles_by_name["lost_worlds"] = ("node",)
    counts = Counter()
    for seed in range(200):
        profile = draw_profile(EventLoop(seed))
        if all(
            profile not in profiles_by_name.get(name, [profile]) for name in expected_names - counts.keys()
        ):
            continue
        counts += run_seed(seed).counts
        if expected_names <= counts.keys():
            break
    assert expected_names - counts.keys() == set()


def run_command(*arguments, hash_seed="0"):
    return subprocess.run(
        [sys.executable, "-m", "tests.simulation.faults", *arguments],
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
        capture_output=True,
        text=True,
        check=False,
    )


def test_trace_is_independent_of_hash_seed():
    first, second = (run_command("--trace", "0", hash_seed=hash_seed) for hash_seed in ("1", "2"))
    assert (first.returncode, first.stderr) == (0, "")
    assert "Launch(" in first.stdout
    assert first.stdout.splitlines() == second.stdout.splitlines()


def test_tracing_does_not_change_the_run():
    assert run_seed(1, lambda _: None) == run_seed(1)


def test_command_runs_seeds_in_parallel():
    result = run_command("--seeds", "2", "--jobs", "2", "--first-seed", "100")
    assert (result.returncode, result.stdout.splitlines()[-1]) == (0, "0 of 2 seeds failed")


def test_command_rejects_invalid_seed_count():
    result = run_command("--seeds", "0")
    assert result.returncode == 2
    assert "--seeds: '0' is not a positive integer" in result.stderr
