"""A reclaim of a node on which the init, or a task that has called exit, waits for a core."""

import asyncio
import os
import signal
import sys
from pathlib import Path

import pytest

from nodelease.agent.containment.process_table import has_ended
from nodelease.launch.leftovers import KILLED_READER_ERROR
from nodelease.protocol.attempts import RenewLease
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import Grant, NodeReport
from tests.agent.harness import CURRENT_USER, list_main_processes, open_patched_site, stop_process, wait_until
from tests.agent.test_containment import WAIT_FOR, find_containment
from tests.agent.test_rank_exits import grant_command, list_supervisors
from tests.agent.test_starts import NO_CLOSE_TIMEOUT_SCRIPT

LEASE_S = 8.0
# It exits with 0, but a busy child takes the core that its threads need to end. The child creates `exiting`.
SLOW_EXIT_PROGRAM = """
import hashlib, os, pathlib, threading, time
os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
status_path = pathlib.Path("/proc/self/status").resolve()
if not os.fork():
    if not os.getenv("KEEPS_GROUP"):
        os.setpgid(0, 0)
    while "zombie" not in status_path.read_text():
        pass
    pathlib.Path("exiting").touch()
    end_s = time.monotonic() + 0.6
    while time.monotonic() < end_s:
        pass
    os._exit(0)
threads = [threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha256", b"", b"", 2**30)) for _ in range(16)]
for thread in threads:
    thread.start()
for thread in threads:
    os.setpriority(os.PRIO_PROCESS, thread.native_id, 19)
time.sleep(0.3)
os._exit(0)
"""
# From the task's exit, the init is runnable but makes no progress for `delay_s`.
RUNNABLE_INIT_SCRIPT = """
import pathlib, sys, time
from nodelease.agent import deadlines
deadlines.CLOSE_TIMEOUT_S = {close_timeout_s}
from nodelease.agent.handles import handle
from nodelease.agent.supervisor.reaper import Reaper
handle.MAX_CLOSE_EXTENSION_COUNT = {extension_count}
end_main_process = Reaper.end_main_process
def end_late(self, attempt):
    pathlib.Path(sys.argv[1], "work/reaped").touch()
    end_s = time.monotonic() + {delay_s}
    while time.monotonic() < end_s:
        pass
    end_main_process(self, attempt)
Reaper.end_main_process = end_late
"""
RESUME_LEAD_SCRIPT = """
from nodelease.agent.keeper import kill_timers
kill_timers.RESUME_LEAD_S = {}
"""
# The period in which a stopped init is resumed starts with a renewal of the lease to more than 1200 s.
RESUME_AFTER_RENEWAL_SCRIPT = """
from nodelease.agent.keeper import kill_timers
set_deadlines = kill_timers.KillTimers.set_deadlines
def set_lead_and_deadlines(self, kill_at_s, extension_end_s):
    kill_timers.RESUME_LEAD_S = 2400 if 1200 < kill_at_s - kill_timers.read_clock_s() < 2400 else 0
    set_deadlines(self, kill_at_s, extension_end_s)
kill_timers.KillTimers.set_deadlines = set_lead_and_deadlines
"""
# The thread that has started a command does not run again.
STALLED_SPAWN_SCRIPT = """
import time
from nodelease.agent.supervisor import spawner
spawn_process = spawner.spawn_process
spawner.spawn_process = lambda *arguments: spawn_process(*arguments) and time.sleep(600)
"""
# Each sample shows the init's threads asleep, as when they pass the GIL to each other.
SLEEPING_THREADS_SCRIPT = """
from nodelease.agent.containment import close_timeout
close_timeout.read_thread_states = lambda pid: {b"S"}
"""
# The init learns of the task's exit and of the notice in one iteration, and the notice never returns.
ENDLESS_NOTICE_SCRIPT = """
import os, pathlib, select, sys
from nodelease.agent.supervisor import event_loop, notice
handle_events = event_loop.EventLoop._handle_events
def handle_late(self, events):
    handle_events(self, events)
    if self._reaper.ending:
        pathlib.Path(sys.argv[1], "work/reaped").touch()
        select.select([self._channel_descriptor], [], [])
        handle_events(self, [(self._channel_descriptor, select.POLLIN)])
event_loop.EventLoop._handle_events = handle_late
notice.Notice.__init__ = lambda *arguments: os._exit(1)
"""
# Until its third sample after the close, a task that has called exit appears to wait for a core.
RUNNABLE_EXIT_SCRIPT = """
import os, pathlib, sys
from nodelease.agent.supervisor import reaper
exit_codes, reap_children = [None, None, 0], reaper.Reaper.reap_children
def reap_late(self):
    if not exit_codes:
        reap_children(self)
    elif self.running and os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        pathlib.Path(sys.argv[1], "work/exiting").touch()
reaper.Reaper.reap_children = reap_late
reaper.read_exit_code = lambda pid: exit_codes.pop(0)
reaper.read_thread_states = lambda pid: {b"R"}
"""


def reclaim_task(prologue, script, file_name, grace_s=0.0):
    """Return the outcome of `script` after a Revoke that follows the creation of `file_name`."""

    async def run_task():
        async with open_patched_site(prologue) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, script)
            await site.wait_for_files(file_name)
            await site.revoke(2, grace_s=grace_s)
            return await pilot.receive_outcome(1)

    return asyncio.run(run_task())


def test_task_that_has_called_exit_before_the_notice_has_exited():
    argv = (sys.executable, "-c", SLOW_EXIT_PROGRAM)
    outcome = reclaim_task(NO_CLOSE_TIMEOUT_SCRIPT, argv, "exiting", grace_s=500)
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


@pytest.mark.parametrize(
    ("script", "expected_kind", "expected_error"),
    [
        ('exec "$@"', "exited", ""),
        ('KEEPS_GROUP=1 exec "$@"', "reclaimed", ""),
        ('exec "$@" > >(cat; exec sleep 600)', "reclaimed", KILLED_READER_ERROR),
    ],
    ids=["daemon", "group_member", "filter"],
)
def test_kill_after_the_call_of_exit_counts_only_if_it_ends_an_awaited_process(
    script, expected_kind, expected_error
):
    argv = ("bash", "-c", script, "-", sys.executable, "-c", SLOW_EXIT_PROGRAM)
    outcome = reclaim_task(NO_CLOSE_TIMEOUT_SCRIPT, argv, "exiting")
    error = outcome.stdout.error if outcome.stdout else ""
    assert (outcome.kind, outcome.exit_code, error) == (expected_kind, 0, expected_error)


def test_init_that_waits_for_a_core_outlasts_the_close_timeout():
    prologue = RUNNABLE_INIT_SCRIPT.format(close_timeout_s=0.3, extension_count=1000, delay_s=1.5)
    outcome = reclaim_task(prologue, "exit 0", "reaped")
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


def test_init_that_uses_cpu_time_is_not_killed_as_idle():
    prologue = RUNNABLE_INIT_SCRIPT.format(close_timeout_s=0.3, extension_count=1000, delay_s=1.5)
    outcome = reclaim_task(prologue + SLEEPING_THREADS_SCRIPT, "exit 0", "reaped")
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


def test_outcome_is_spooled_before_the_notice_begins():
    outcome = reclaim_task(ENDLESS_NOTICE_SCRIPT, "sleep 0.5", "reaped", grace_s=500)
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


def test_init_with_a_blocked_thread_awaits_the_exit_code_of_a_runnable_task():
    prologue = NO_CLOSE_TIMEOUT_SCRIPT + STALLED_SPAWN_SCRIPT + RUNNABLE_EXIT_SCRIPT
    outcome = reclaim_task(prologue, "sleep 0.5", "exiting")
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


def test_runnable_init_is_killed_after_the_last_extension():
    prologue = RUNNABLE_INIT_SCRIPT.format(close_timeout_s=0.3, extension_count=2, delay_s=600)
    assert reclaim_task(prologue, "exit 0", "reaped").kind == "reclaimed"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the kernel timer kills the only process that knows of the exit",
)
def test_task_that_has_exited_is_not_repeated_if_the_supervisor_is_starved_until_the_grant_ends():
    async def run_task():
        prologue = RUNNABLE_INIT_SCRIPT.format(close_timeout_s=2, extension_count=14, delay_s=600)
        async with open_patched_site(prologue) as site:
            (pilot := await site.grant_to_pilot(1)).launch(1, "exit 0")
            await site.wait_for_files("reaped")
            terms = (site.hello.boot_id, "pilot:p", CURRENT_USER, read_clock_s() + 0.5)
            site.scheduler.send(Grant(1, 2, *terms, replaces_end=True))
            return await pilot.receive_outcome(1)

    assert asyncio.run(run_task()).kind == "exited"


@pytest.mark.parametrize("exit_code", [0, 3])
def test_task_that_ends_before_its_start_has_returned_has_exited(exit_code):
    prologue = RUNNABLE_INIT_SCRIPT.format(close_timeout_s=600, extension_count=0, delay_s=0)
    outcome = reclaim_task(prologue + STALLED_SPAWN_SCRIPT, f"sleep 0.5; exit {exit_code}", "reaped")
    assert (outcome.kind, outcome.exit_code) == ("exited", exit_code)


async def finish_task_under_paused_init(site, pilot):
    pilot.launch(1, "echo result; touch started; " + WAIT_FOR.format("finish"))
    await site.wait_for_files("started")
    await stop_process(supervisor_pid := find_containment(site)["supervisor"])
    (site.work_directory / "finish").touch()
    await wait_until(
        lambda: ") Z " in Path(f"/proc/{list_main_processes(supervisor_pid)[0]}/stat").read_text()
    )


def test_paused_init_is_resumed_before_the_lease_ends():
    async def run_task():
        async with open_patched_site(RESUME_AFTER_RENEWAL_SCRIPT) as site:
            now_s = read_clock_s()
            pilot = await site.grant_to_pilot(1, lease_until_s=now_s + 600, end_by_s=now_s + 2400)
            await finish_task_under_paused_init(site, pilot)
            pilot.send(RenewLease(pilot.create_authority(), now_s + 1800))
            return await pilot.receive_outcome(1)

    assert asyncio.run(run_task()).kind == "exited"


def test_paused_init_starts_its_command_before_the_walltime_ends():
    async def run_command():
        async with open_patched_site(RESUME_LEAD_SCRIPT.format(599)) as site:
            await stop_process(list_supervisors(site)[0])
            grant_command(site, "exit 3")  # With a walltime of 600 s.
            await site.scheduler.receive(NodeReport, exit_code=3)

    asyncio.run(run_command())


def test_supervisor_that_was_stopped_on_an_idle_node_starts_the_next_rank():
    async def run_command():
        async with open_patched_site("") as site:
            await stop_process(list_supervisors(site)[0])
            grant_command(site, "exit 3")
            await site.scheduler.receive(NodeReport, exit_code=3)

    asyncio.run(run_command())


def test_task_that_ends_while_all_daemons_of_its_node_are_paused_has_exited_after_the_lease():
    async def run_task():
        async with open_patched_site(RESUME_LEAD_SCRIPT.format(LEASE_S / 2)) as site:
            pilot = await site.grant_to_pilot(1, lease_until_s=read_clock_s() + LEASE_S)
            await finish_task_under_paused_init(site, pilot)
            pids = find_containment(site)
            for pid in (site.process.pid, pids["keeper"]):
                os.kill(pid, signal.SIGSTOP)
            await wait_until(lambda: has_ended(pids["supervisor"]))
            site.process.send_signal(signal.SIGCONT)
            return await pilot.receive_outcome(1)

    outcome = asyncio.run(run_task())
    assert (outcome.kind, outcome.exit_code, outcome.stdout.inline) == ("exited", 0, b"result\n")
