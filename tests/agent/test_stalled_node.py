"""Results on a real agent that is paused, or whose init or `output_directory` stalls."""

import asyncio
import os
import signal

import pytest

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeReport, RankCommand, Revoke
from tests.agent.harness import (
    AGENT_SCRIPT,
    CURRENT_USER,
    open_patched_site,
    open_site,
    wait_until,
)
from tests.agent.test_output import HUNG_SYNC_SCRIPT
from tests.agent.test_rank_exits import WAIT_FOR_FINISH, grant_command, list_processes
from tests.agent.test_starts import NO_CLOSE_TIMEOUT_SCRIPT
from tests.agent.test_starvation import finish_task_under_paused_init
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

# While the file `late` exists, the agent's clock is past the walltime of `Site.send_grant`.
LATE_CLOCK_SCRIPT = """
import os, sys
from nodelease.agent import service
read_clock_s = service.read_clock_s
service.read_clock_s = lambda: read_clock_s() + 1000 * os.path.exists(f"{sys.argv[1]}/work/late")
"""
LONG_LOG_WAIT_SCRIPT = """
from nodelease.agent.output import saver
saver.OutputSaver.sync_rank_log.__defaults__ = (600,)
"""


async def wait_for_spooled_exit(site):
    await wait_until(lambda: b"exited" in (site.directory / "run/spool/outcomes").read_bytes())


def test_task_that_ends_under_a_paused_init_has_exited_after_a_revoke():
    async def run_task():
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1)
            await finish_task_under_paused_init(site, pilot)
            await site.revoke(2)
            return await pilot.receive_outcome(1)

    outcome = asyncio.run(run_task())
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


@pytest.mark.parametrize("is_once", [False, True])
def test_agent_that_is_paused_across_the_walltime_reports_an_earlier_exit(is_once):
    async def run_command():
        async with open_patched_site(LATE_CLOCK_SCRIPT) as site:
            grant_command(site, WAIT_FOR_FINISH, is_once=is_once)
            await site.scheduler.receive(NodeReport, is_started=True)
            site.process.send_signal(signal.SIGSTOP)
            (site.work_directory / "finish").touch()
            await wait_for_spooled_exit(site)
            (site.work_directory / "late").touch()
            for pid in list_processes(site.process.pid, b"nodelease-keep"):
                os.kill(pid, signal.SIGKILL)  # As its timer does at the walltime.
            site.process.send_signal(signal.SIGCONT)
            return await site.scheduler.receive(NodeReport, state="ended")

    assert asyncio.run(run_command()).exit_code == 0


def test_restarted_agent_reports_an_exit_without_the_whole_wait_for_its_log():
    prologue = HUNG_SYNC_SCRIPT + LONG_LOG_WAIT_SCRIPT

    async def run_command():
        async with open_patched_site(prologue) as site:
            grant_command(site, "echo started")
            await site.scheduler.receive(NodeReport, is_started=True)
            await wait_for_spooled_exit(site)
            site.process.kill()
            site.process.wait()
            await site.start_daemon("-c", prologue + AGENT_SCRIPT, site.directory, CURRENT_USER)
            return await site.scheduler.receive(NodeReport, epoch=0)

    report = asyncio.run(run_command())
    assert (report.exit_code, "in progress" in report.output_error) == (0, True)


def test_handoff_does_not_wait_for_the_sync_of_a_killed_tasks_output():
    async def run_task():
        async with open_patched_site(NO_CLOSE_TIMEOUT_SCRIPT + HUNG_SYNC_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "printf %5000s; printf %5000s >&2; exec sleep 600")
            await wait_until(lambda: len(list(site.directory.glob("output/tasks/*/1.1.std*"))) == 2)
            await site.revoke(2)

    asyncio.run(run_task())


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
def test_rank_starts_while_the_output_directory_hangs(tmp_path):
    async def run_command(file_system):
        async with open_site() as site:
            file_system.replace_directory(site.directory / "output")
            await site.start_daemon()
            file_system.pause_server()
            grant_command(site, "touch started")
            await site.wait_for_files("started")

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        asyncio.run(run_command(file_system))


def test_revoke_signals_a_command_that_has_had_its_walltime_warning():
    script = "trap 'touch warned' USR1; trap 'touch terminated' TERM; "
    script += "touch started; while :; do sleep 0.05; done"

    async def run_command():
        async with open_patched_site(LATE_CLOCK_SCRIPT) as site:
            now_s, log_path = read_clock_s(), str(site.directory / "output/runs/job/0.log")
            rank = RankCommand(Command(("sh", "-c", script), str(site.work_directory)), now_s + 60, log_path)
            warning = {"end_by_s": now_s + 2000, "notice_s": 1500, "signal_number": signal.SIGUSR1}
            site.send_grant(1, queue_id="", rank_command=rank, **warning)
            await site.wait_for_files("started")
            (site.work_directory / "late").touch()
            await site.wait_for_files("warned")
            site.scheduler.send(Revoke(2, now_s + 1000, now_s + 1900))
            await site.wait_for_files("terminated")

    asyncio.run(run_command())
