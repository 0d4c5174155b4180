"""What an agent reports after a pause across the walltime of its command."""

import asyncio
import os
import signal

import pytest

from nodelease.agent.effects import SendReport
from nodelease.linux import list_children
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeReport, RankCommand
from tests.agent.test_containment import with_agent
from tests.agent.test_fence import EMPTY, RANK_GRANT, Driver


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stall within STALL_TOLERANCE_S is ignored")
def test_stall_that_ends_just_after_the_walltime_proves_no_timeout():
    driver = Driver([RANK_GRANT, True, RANK_GRANT.end_by_s + 0.5, EMPTY])
    assert driver.select_effects(SendReport)[-1].report.end_reason == "containment_lost"
