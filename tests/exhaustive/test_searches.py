import pytest

from tests.exhaustive.fence_model import CONFIGURATIONS, FenceModel
from tests.exhaustive.handoff_model import run_loan, run_reclaim
from tests.exhaustive.search import search_faults, search_states
from tests.exhaustive.time_model import TimeModel


@pytest.mark.parametrize("configuration_name", CONFIGURATIONS)
def test_fence_holds_in_every_reachable_state(configuration_name):
    result = search_states(FenceModel(configuration_name))
    assert result.counterexample == ""
    assert {"start by Launch", "kill by the kernel timer"} <= result.coverage.keys()


@pytest.mark.timeout(1200)  # It needs over a minute of CPU time, and asserts no duration.
def test_cluster_time_holds_after_any_five_events():
    result = search_states(TimeModel(), max_depth=5)
    assert result.counterexample == ""
    assert {"verified election", "unverified election"} <= result.coverage.keys()


def test_reclaim_is_safe_under_any_two_faults():
    result = search_faults(run_reclaim, max_fault_count=2)
    assert result.counterexample == ""
    assert {"urgent:b starts", "urgent:b is refused", "pilot:a has had 2 grants"} <= result.coverage.keys()


def test_loan_is_safe_under_any_one_fault():
    result = search_faults(run_loan, max_fault_count=1)
    assert result.counterexample == ""
    assert {"pilot:a starts on a loan", "job:d starts"} <= result.coverage.keys()
