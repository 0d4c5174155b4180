"""What an agent reports after a pause across the walltime of its command."""

import asyncio
import os
import signal

import pytest
from msgspec.structs import replace

from nodelease.agent.effects import SendReport
from nodelease.agent.ownership import STALL_TOLERANCE_S
from nodelease.linux import list_children
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeReport, RankCommand
from tests.agent.test_containment import with_agent
from tests.agent.test_fence import EMPTY, RANK_GRANT, TIMER, Driver


@pytest.mark.parametrize(
    ("is_init_paused", "expected_reason"), [(False, "end_time"), (True, "containment_lost")]
)
@with_agent
async def test_timeout_needs_an_init_that_has_seen_the_command_run(site, is_init_paused, expected_reason):
    end_by_s = read_clock_s() + 4
    rank = RankCommand(Command(("/bin/sleep", "600"), "/"), end_by_s, str(site.directory / "output/0.log"))
    site.send_grant(1, queue_id="", rank_command=rank, end_by_s=end_by_s)
    await site.scheduler.receive(NodeReport, epoch=1, is_started=True)
    keeper_pids = list_children(site.process.pid) if is_init_paused else ()
    for pid in (site.process.pid, *(pid for keeper_pid in keeper_pids for pid in list_children(keeper_pid))):
        os.kill(pid, signal.SIGSTOP)
    await asyncio.sleep(end_by_s + 1.2 - read_clock_s())
    os.kill(site.process.pid, signal.SIGCONT)
    assert (await site.scheduler.receive(NodeReport, epoch=1, state="ended")).end_reason == expected_reason


def get_end_reason(agent_delay_s, last_event=EMPTY, *, has_exit_check):
    """The kernel timer kills the init before it has reported the end of the command."""
    driver = Driver([RANK_GRANT, True])
    if has_exit_check:
        driver.fence.record_exit_check(RANK_GRANT.end_by_s - STALL_TOLERANCE_S)
    for event in (RANK_GRANT.end_by_s + agent_delay_s, TIMER, RANK_GRANT.end_by_s + 30, last_event):
        driver.apply_event(event)
    return driver.select_effects(SendReport)[-1].report.end_reason


@pytest.mark.parametrize("last_event", [EMPTY, TIMER])
@pytest.mark.parametrize("agent_delay_s", [-0.05, 0.5, 2.0])
@pytest.mark.parametrize(
    ("has_exit_check", "expected_reason"), [(True, "end_time"), (False, "containment_lost")]
)
def test_only_the_init_proves_a_timeout(agent_delay_s, last_event, has_exit_check, expected_reason):
    assert get_end_reason(agent_delay_s, last_event, has_exit_check=has_exit_check) == expected_reason


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stall within STALL_TOLERANCE_S is ignored")
def test_stall_that_begins_just_before_the_walltime_proves_no_timeout():
    assert get_end_reason(2.0, has_exit_check=True) == "containment_lost"


@pytest.mark.parametrize(
    "delay_s",
    [3.0, pytest.param(6.0, marks=pytest.mark.xfail(strict=True, reason="only a start moves `end_by_s`"))],
)
def test_delayed_command_gets_its_walltime(delay_s):
    rank = replace(RANK_GRANT.rank_command, granted_at_s=0.0, walltime_s=4.0)
    fence = Driver([replace(RANK_GRANT, rank_command=rank, end_by_s=4.0), delay_s, TIMER]).fence
    fence.handle_rank_start(True, delay_s, delay_s)
    fence.handle_timer(delay_s + 3)
    assert fence.state == "owned"
