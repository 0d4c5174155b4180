import os
import subprocess
import sys
from collections import Counter

import pytest

from tests.planner.driver import run_seed

SEED_COUNT = 100  # In each test. `make test-simulator` runs more.


@pytest.mark.parametrize("first_seed", [0, SEED_COUNT])
def test_oracle_finds_no_fault(first_seed):
    results = [run_seed(seed) for seed in range(first_seed, first_seed + SEED_COUNT)]
    assert {result.seed: result.violations for result in results if result.violations} == {}
    expected_names = {
        *("urgent_started", "urgent_refused", "urgent_cancelled", "feasible_requests", "reserved_requests"),
        *("job_started", "job_cancelled", "pilot_started", "delayed_starts", "dry_runs", "emptied_nodes"),
        *("loaned_nodes", "extensions", "resizes", "drains", "faults", "failovers"),
    }
    assert expected_names - sum((result.counts for result in results), Counter()).keys() == set()


REGRESSION_SEEDS = {
    "alternating_plans": 69185,
    "overbooked_reservation": 28360,
    "displaced_by_a_reservation": 24313,
    "reservation_after_a_failover": 700984,
    "victims_of_two_plans": 701536,
    "drained_node": 800506,
}


@pytest.mark.parametrize("seed", REGRESSION_SEEDS.values(), ids=REGRESSION_SEEDS)
def test_oracle_finds_no_fault_in_a_rare_situation(seed):
    assert not run_seed(seed).violations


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
