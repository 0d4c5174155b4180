"""When the kernel timer of a pilot's node fires."""

import asyncio
import math
import signal
import sys

import pytest
from msgspec.structs import replace

from nodelease.agent.effects import CheckLeasePermit, CloseContainment, SetKillTimer, SignalProcesses
from nodelease.agent.fence import Fence
from nodelease.agent.keeper import loan_memory
from nodelease.agent.teardown.memory import MemoryTable
from nodelease.config import Timeouts
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import NodeDescription, Revoke
from tests.agent.harness import open_patched_site, stop_process, wait_until
from tests.agent.test_containment import DAEMON, is_alive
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


@pytest.mark.parametrize(("teardown_s", "margin_s"), [(0.0, 2.0), (0.25, 2.0), (2.0, 10.0)])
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


def find_keeper_kill_time(monkeypatch, get_task_gib, other_gib=0):
    """Return when the keeper of a frozen agent ends a loan until 100 s, whose kernel timer is at 98 s."""
    now_s = 0.0
    monkeypatch.setattr(loan_memory, "iterate_descendants", lambda pid: [pid + 1])
    monkeypatch.setattr(loan_memory, "read_anonymous_bytes", lambda pid: get_task_gib(now_s) * 2**30)
    monkeypatch.setattr(
        loan_memory, "read_small_page_bytes", lambda: (get_task_gib(now_s) + other_gib) * 2**30
    )
    while now_s < 98 and (check_at_s := loan_memory.get_next_check_time(1, 100, now_s)) is not None:
        now_s = check_at_s
    return min(now_s, 98)


@pytest.mark.parametrize("other_gib", [0, 1000])
@pytest.mark.parametrize("allocated_at_s", [0, 50, 90, 93, 95, 97])
def test_loan_has_time_for_memory_that_no_prediction_has_covered(monkeypatch, allocated_at_s, other_gib):
    def get_task_gib(now_s):
        return min(max(0, 5 * (now_s - allocated_at_s)), 24)

    kill_at_s = find_keeper_kill_time(monkeypatch, get_task_gib, other_gib)
    exit_duration_s = 4.4 * get_task_gib(kill_at_s) / 24  # Without the agent; see journal/heavy-victims.md.
    assert 94.5 < kill_at_s <= 100 - exit_duration_s


@pytest.mark.parametrize("task_gib", [0, 4, 8, 9, 11, 12, 22, 23, 45, 90])
def test_running_agent_ends_a_loan_before_its_keeper_does(monkeypatch, task_gib):
    table = MemoryTable(2**40, 0)
    table.record_sample({1: task_gib * 2**30}, 0)
    margin_s = LOAN.end_by_s - run_fence(LOAN, teardown_s=table.predict_teardown_ms(2**40) / 1000)
    assert 100 - margin_s <= find_keeper_kill_time(monkeypatch, lambda _: task_gib, other_gib=1000)


# An exit of 100 MiB needs days, and the keeper checks at its shortest interval.
SLOW_EXIT_SCRIPT = """
from nodelease.agent.keeper import loan_memory
loan_memory.EXIT_BYTES_PER_S, loan_memory.SLACK_FRACTION = 100, 0
"""


def test_keeper_of_a_frozen_agent_kills_a_loan_that_allocates_much_memory():
    program = "data = b'x' * 100 * 2**20; import time; time.sleep(3600)"

    async def run_test():
        async with open_patched_site(SLOW_EXIT_SCRIPT) as site:
            end_s = read_clock_s() + 3600
            pilot = await site.grant_to_pilot(1, is_loan=True, end_by_s=end_s, lease_until_s=end_s)
            script = f'until [ -e stopped ]; do sleep 0.02; done; {sys.executable} -c "{program}"'
            pilot.launch(1, DAEMON.format("task") + script)
            await site.wait_for_files("task")
            await stop_process(site.process.pid)
            assert is_alive(site, "task")
            (site.work_directory / "stopped").touch()
            try:
                await wait_until(lambda: not is_alive(site, "task"))
            finally:
                site.process.send_signal(signal.SIGCONT)
            assert (await pilot.receive_outcome(1)).kind == "lost"

    asyncio.run(run_test())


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


@pytest.mark.parametrize(("signal_number", "expected_count"), [(signal.SIGUSR1, 0), (signal.SIGTERM, 1)])
def test_second_revoke_signals_a_command_only_with_another_signal(signal_number, expected_count):
    first = replace(LONG_REVOKE, signal_number=signal.SIGUSR1)
    driver = Driver([RANK_GRANT, first, replace(first, epoch=first.epoch + 1, signal_number=signal_number)])
    assert len(driver.select_effects(SignalProcesses)) == expected_count
