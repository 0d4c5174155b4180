"""What an agent reports after a stall across the walltime of its command."""

import asyncio
import os
import signal

import pytest
from msgspec.structs import replace

from nodelease.agent.containment.channel import CheckExits
from nodelease.agent.containment.process_table import has_ended, is_stopped
from nodelease.agent.deadlines import CLOSE_TIMEOUT_S, STALL_TOLERANCE_S
from nodelease.agent.effects import SendReport, SetKillTimer
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeReport, RankCommand
from tests.agent.harness import list_main_processes, open_patched_site, wait_until
from tests.agent.test_containment import find_containment
from tests.agent.test_fence import EMPTY, RANK_GRANT, TIMER, Driver
from tests.agent.test_rank_exits import WAIT_FOR_FINISH, receive_rank_end

WALLTIME_S = 6.0
# The keeper decides a second before its kernel timer, so that the speed of the host does not matter.
EARLY_DECISION_SCRIPT = """
from nodelease.agent.keeper import kill_timers
kill_timers.ORDERLY_END_LEAD_S = 1.0
"""
# While the file `starved` exists, the init is runnable, and collects nothing.
STARVED_INIT_SCRIPT = """
import os, sys
from nodelease.agent.supervisor import event_loop
def run_iteration(self, original=event_loop.EventLoop._run_iteration):
    while os.path.exists(sys.argv[1] + "/work/starved"):
        pass
    return original(self)
def handle_events(self, events, original=event_loop.EventLoop._handle_events):
    if not os.path.exists(sys.argv[1] + "/work/starved"):
        original(self, events)
event_loop.EventLoop._run_iteration, event_loop.EventLoop._handle_events = run_iteration, handle_events
"""


async def start_rank(site, last_command):
    """Return the end of the walltime, the pids of the containment, and that of the rank."""
    end_by_s = read_clock_s() + WALLTIME_S
    command = Command(("sh", "-c", WAIT_FOR_FINISH + last_command), str(site.work_directory))
    rank = RankCommand(command, end_by_s, str(site.directory / "output/0.log"))
    site.send_grant(1, queue_id="", rank_command=rank, end_by_s=end_by_s)
    await site.scheduler.receive(NodeReport, epoch=1, is_started=True)
    pids = find_containment(site)
    return end_by_s, pids, list_main_processes(pids["supervisor"])[0]


ENDINGS = pytest.mark.parametrize(
    ("last_command", "expected_end"), [("exit 3", 3), ("exec sleep 600", "end_time")], ids=["exit", "timeout"]
)


@ENDINGS
@pytest.mark.parametrize("paused_names", [(), ("keeper", "supervisor")], ids=["agent", "all"])
def test_pause_across_the_walltime_changes_no_result(paused_names, last_command, expected_end):
    async def run_test():
        async with open_patched_site("") as site:
            _, pids, _ = await start_rank(site, last_command)
            paused_pids = [site.process.pid, *(pids[name] for name in paused_names)]
            for pid in paused_pids:
                os.kill(pid, signal.SIGSTOP)
            await wait_until(lambda: all(map(is_stopped, paused_pids)))
            (site.work_directory / "finish").touch()
            await wait_until(lambda: has_ended(pids["supervisor"]))
            site.process.send_signal(signal.SIGCONT)
            return await receive_rank_end(site)

    report = asyncio.run(run_test())
    assert (report.exit_code or report.end_reason) == expected_end


@ENDINGS
def test_starved_init_outlasts_the_walltime_and_its_command_does_not(last_command, expected_end):
    async def run_test():
        async with open_patched_site(EARLY_DECISION_SCRIPT + STARVED_INIT_SCRIPT) as site:
            end_by_s, _, rank_pid = await start_rank(site, last_command)
            for name in ("starved", "finish"):
                (site.work_directory / name).touch()
            await asyncio.sleep(end_by_s + 0.5 - read_clock_s())
            assert has_ended(rank_pid) or is_stopped(rank_pid)
            (site.work_directory / "starved").unlink()
            return await receive_rank_end(site)

    report = asyncio.run(run_test())
    assert (report.exit_code or report.end_reason) == expected_end


def get_last_report(script):
    driver = Driver(script[:-1])
    driver.apply_event(script[-1])
    return driver.select_effects(SendReport)[-1].report


@pytest.mark.parametrize("last_event", [EMPTY, TIMER])
@pytest.mark.parametrize("agent_delay_s", [-0.05, 0.5, 2.0])
@pytest.mark.parametrize(
    ("init_events", "expected_reason"),
    [
        ([True, CheckExits(RANK_GRANT.end_by_s - STALL_TOLERANCE_S)], "end_time"),
        ([True], "containment_lost"),
        ([], "containment_lost"),
    ],
    ids=["seen_running", "seen_starting", "silent"],
)
def test_only_the_init_proves_a_timeout(agent_delay_s, last_event, init_events, expected_reason):
    """The kernel timer kills the init before it has reported the end of the command."""
    end_s = RANK_GRANT.end_by_s
    script = [RANK_GRANT, *init_events, end_s + agent_delay_s, TIMER, end_s + 30, last_event]
    assert get_last_report(script).end_reason == expected_reason


@pytest.mark.parametrize(("answer_delay_s", "expected_reason"), [(-1.0, None), (0.0, "end_time")])
def test_timeout_is_reported_only_after_the_init_has_answered_the_close(answer_delay_s, expected_reason):
    end_s = RANK_GRANT.end_by_s
    script = [RANK_GRANT, True, end_s, TIMER, CheckExits(end_s + answer_delay_s), end_s + 5 * CLOSE_TIMEOUT_S]
    assert get_last_report([*script, TIMER]).end_reason == expected_reason


def run_timers(driver, end_s):
    """Return the time of the kernel timer, which must not have fired."""
    kill_at_s = driver.select_effects(SetKillTimer)[-1].kill_at_s
    while (time_s := max(driver.fence.get_timer(), driver.now_s)) <= end_s and driver.fence.state == "owned":
        assert time_s < kill_at_s
        driver.now_s = time_s
        driver.apply_event(TIMER)
        kill_at_s = max([kill_at_s, *(effect.kill_at_s for effect in driver.select_effects(SetKillTimer))])
    return kill_at_s


def create_starting_driver():
    rank = replace(RANK_GRANT.rank_command, granted_at_s=0.0, walltime_s=4.0)  # With `start_by_s` 10.
    return Driver([replace(RANK_GRANT, rank_command=rank, end_by_s=4.0)])


@pytest.mark.parametrize("delay_s", [3.0, 6.0, 9.9])
def test_delayed_command_gets_its_walltime(delay_s):
    driver = create_starting_driver()
    assert run_timers(driver, delay_s) > delay_s
    assert SetKillTimer(delay_s + 4) in driver.fence.handle_rank_start(True, delay_s, delay_s)
    driver.fence.handle_timer(delay_s + 3)
    assert driver.fence.state == "owned"


def test_start_that_is_never_reported_ends_one_walltime_after_its_deadline():
    assert 10 < run_timers(create_starting_driver(), 100) <= 14
