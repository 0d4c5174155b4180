"""When the kernel timer of a pilot's node fires."""

import math

import pytest
from msgspec.structs import replace

from nodelease.agent.effects import CheckLeasePermit, CloseContainment, SetKillTimer, SignalProcesses
from nodelease.agent.fence import Fence
from nodelease.config import Timeouts
from nodelease.protocol.node import NodeDescription, Revoke
from tests.agent.test_fence import ATTACH, GRANT, LAUNCH, LOAN, LONG_REVOKE, RANK_GRANT, TIMER, Driver

PERMITTING_ATTACH = replace(ATTACH, lease_timeouts=Timeouts().lease_timeouts)


def run_fence(grant, *, teardown_s=0.0):
    """Return the last time of the kernel timer, for a node that runs one task."""
    fence = Fence("node1", "boot", NodeDescription("host:1", 2), Timeouts())
    effects = fence.handle_scheduler_message(grant, 0.0)
    for message in (ATTACH, LAUNCH):
        effects += fence.handle_pilot_message("peer", message, 0.0)
    fence.record_teardown_estimate(teardown_s)
    effects += fence.handle_timer(1.0)
    return [effect.kill_at_s for effect in effects if isinstance(effect, SetKillTimer)][-1]


@pytest.mark.parametrize(("teardown_s", "margin_s"), [(0.0, 2.0), (0.25, 2.0), (2.0, 8.0)])
def test_loan_of_tasks_with_much_memory_ends_earlier(teardown_s, margin_s):
    assert run_fence(LOAN, teardown_s=teardown_s) == LOAN.end_by_s - margin_s


def test_teardown_estimate_shortens_no_other_grant():
    assert run_fence(GRANT, teardown_s=50.0) == GRANT.lease_until_s


def test_notice_outlasts_the_node_lease_without_the_pilot():
    driver = Driver([GRANT, PERMITTING_ATTACH, LAUNCH, LONG_REVOKE])
    while not driver.select_effects(CloseContainment):
        for check in driver.select_effects(CheckLeasePermit):
            driver.fence.handle_lease_permit(check, driver.now_s)
        driver.apply_event(driver.fence.get_timer())
        driver.apply_event(TIMER)
    assert (driver.now_s, driver.select_effects(CloseContainment)[0].kind) == (
        LONG_REVOKE.kill_at_s,
        "reclaimed",
    )


@pytest.mark.parametrize(("answered_at_s", "expected_times_s"), [(29.0, [50.0]), (31.0, [])])
def test_permit_extends_an_unexpired_lease_from_the_start_of_its_check(answered_at_s, expected_times_s):
    driver = Driver([GRANT, PERMITTING_ATTACH, LAUNCH, 20.0, TIMER])
    [check] = driver.select_effects(CheckLeasePermit)
    effects = driver.fence.handle_lease_permit(check, answered_at_s)
    assert [each.kill_at_s for each in effects if isinstance(each, SetKillTimer)] == expected_times_s


def test_permit_of_another_epoch_extends_no_lease():
    driver = Driver([GRANT, PERMITTING_ATTACH, LAUNCH, 20.0, TIMER])
    [check] = driver.select_effects(CheckLeasePermit)
    effects = driver.fence.handle_lease_permit(replace(check, epoch=check.epoch - 2), 21.0)
    assert not any(isinstance(effect, SetKillTimer) for effect in effects)


def test_node_of_a_pilot_that_revokes_no_permit_checks_none():
    assert not Driver([GRANT, ATTACH, LAUNCH, 20.0, TIMER]).select_effects(CheckLeasePermit)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a frozen agent cannot move the timer when its tasks allocate more",
)
def test_loan_has_time_for_memory_that_no_prediction_has_covered():
    exit_duration_s = 4.4  # Of 24 GiB without the agent; see journal/heavy-victims.md.
    assert run_fence(LOAN) + exit_duration_s <= LOAN.end_by_s


def test_suspension_counts_against_no_walltime():
    fence = Driver([RANK_GRANT, True]).fence
    end_by_s = RANK_GRANT.end_by_s
    assert SetKillTimer(math.inf) in fence.handle_suspension(1.0)
    fence.handle_timer(end_by_s + 1)  # It can precede the handler of SIGCONT.
    effects = fence.handle_resumption(end_by_s + 1)
    assert SetKillTimer(2 * end_by_s) in effects and effects[-1].report.start_delay_s == end_by_s
    fence.handle_timer(2 * end_by_s - 1)
    assert fence.state == "owned"
    fence.handle_timer(2 * end_by_s)
    assert fence.state == "ended"


@pytest.mark.parametrize(("arrival_s", "is_signalled"), [(1.0, True), (4.0, True), (6.0, False)])
def test_delay_of_a_revoke_shortens_the_notice_and_not_the_handoff(arrival_s, is_signalled):
    driver = Driver([GRANT, LAUNCH, arrival_s, Revoke(6, 0.0, 5.0)])
    assert bool(driver.select_effects(SignalProcesses)) == is_signalled
    if is_signalled:
        assert not driver.select_effects(CloseContainment)
        driver.apply_event(5.0)
        driver.apply_event(TIMER)
    assert driver.select_effects(CloseContainment)
