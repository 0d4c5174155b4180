"""A real agent inside a batch job. The test sends the batch system's signals."""

import asyncio
import os
import signal

import pytest

from nodelease.protocol.attempts import AttemptId, ConfirmOutcomes
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import NodeReport, Revoke
from tests.agent.harness import QUEUE_ID, list_children, open_site, wait_until
from tests.agent.test_former_owner import add_hook
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

HOLDER_SCRIPT = """
import sys
from pathlib import Path
from nodelease.agent.site.holder_exit import HolderOptions
from nodelease.agent.main import AgentOptions, run_agent
from nodelease.config import load_site_config
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import Holder
directory = Path(sys.argv[1])
holder = HolderOptions(Holder("7_1"), read_clock_s() + 3600, notice_s=float(sys.argv[2]))
batch_options = {"is_in_batch_job": True, "holder": holder, "job_state_command": globals().get("COMMAND", ())}
options = AgentOptions("node1", "127.0.0.1:0", directory / "run", 8, **batch_options)
sys.exit(run_agent(load_site_config(directory / "site.toml"), options))
"""
WAIT_FOR_FILE = "touch ready; until [ -e proceed ]; do sleep 0.01; done; exit {}"


def run_with_task(test, script, notice_s=600, prelude=""):
    async def run_test():
        async with open_site() as site:
            await site.start_daemon("-c", prelude + HOLDER_SCRIPT, site.directory, str(notice_s))
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, script)
            await wait_until((site.work_directory / "ready").exists)
            await test(site, pilot)

    asyncio.run(run_test())


async def confirm_and_wait_for_exit(site, pilot):
    pilot.send(ConfirmOutcomes(QUEUE_ID, [AttemptId(1, 1)]))
    await wait_until(lambda: site.process.poll() is not None)
    assert site.process.returncode == 0


@pytest.mark.parametrize(
    ("signal_number", "exit_code", "expected_kind"),
    [
        (signal.SIGTERM, 0, "reclaimed"),
        (signal.SIGKILL, 1, "reclaimed"),
        (signal.SIGCONT, 1, "exited"),
    ],
)
def test_exit_after_a_signal_to_the_sentinel_is_no_result(signal_number, exit_code, expected_kind):
    """The agent itself gets no signal, as if the batch system were delayed for any length of time."""

    async def check_outcome(site, pilot):
        sentinel_parent_pid = min(list_children(site.process.pid))
        [sentinel_pid] = list_children(sentinel_parent_pid)
        os.kill(sentinel_pid, signal_number)
        (site.work_directory / "proceed").touch()
        assert (await pilot.receive_outcome(1)).kind == expected_kind
        if expected_kind == "reclaimed":
            await confirm_and_wait_for_exit(site, pilot)

    run_with_task(check_outcome, WAIT_FOR_FILE.format(exit_code))


@pytest.mark.parametrize("is_sentinel_killed", [False, True])
def test_sigkill_that_reaches_a_task_before_the_sentinel_is_no_result(is_sentinel_killed):
    async def check_outcome(site, pilot):
        if is_sentinel_killed:
            await wait_until(lambda: b"exited" in (site.directory / "run/spool/outcomes").read_bytes())
            os.kill(list_children(min(list_children(site.process.pid)))[0], signal.SIGKILL)
            pilot.launch(2, "true")
        assert (await pilot.receive_outcome(1)).kind == ("reclaimed" if is_sentinel_killed else "exited")

    delay_s = 600 * is_sentinel_killed
    prelude = f"from nodelease.agent.site import sentinel\nsentinel.KILLED_OUTCOME_DELAY_S = {delay_s}"
    run_with_task(check_outcome, "touch ready; kill -KILL $$", prelude=prelude)


@pytest.mark.parametrize(
    ("command", "expected_kind"),
    [("echo ending", "reclaimed"), ("echo running", "exited"), ("false", "lost")],
)
def test_state_of_the_job_decides_a_sigkill_that_the_sentinel_has_not_got(command, expected_kind):
    async def check_outcome(site, pilot):
        assert (await pilot.receive_outcome(1)).kind == expected_kind

    prelude = f"COMMAND = {tuple(command.split())}"
    run_with_task(check_outcome, "touch ready; kill -KILL $$", prelude=prelude)


def test_sigkill_of_a_task_and_its_init_is_no_result():
    async def check_outcome(site, pilot):
        await wait_until(lambda: b"exited" in (site.directory / "run/spool/outcomes").read_bytes())
        for keeper_pid in list_children(max(list_children(site.process.pid))):
            for supervisor_pid in list_children(keeper_pid):
                os.kill(supervisor_pid, signal.SIGKILL)
        assert (await pilot.receive_outcome(1)).kind == "lost"

    prelude = "from nodelease.agent.site import sentinel\nsentinel.KILLED_OUTCOME_DELAY_S = 600"
    run_with_task(check_outcome, "touch ready; kill -KILL $$", prelude=prelude)


def test_holder_leaves_before_a_suspension():
    async def check_holder_exit(site, pilot):
        site.process.send_signal(signal.SIGTSTP)
        assert (await pilot.receive_outcome(1)).kind == "reclaimed"
        await confirm_and_wait_for_exit(site, pilot)

    run_with_task(check_holder_exit, WAIT_FOR_FILE.format(0))


def test_notice_is_reported_and_a_decommissioning_waits_for_the_task():
    async def check_holder_exit(site, pilot):
        site.process.send_signal(signal.SIGUSR1)
        reports = site.scheduler.messages
        await wait_until(
            lambda: any(r.leave_at_s < read_clock_s() + 601 for r in reports if isinstance(r, NodeReport))
        )
        kill_at_s = read_clock_s() + 500
        site.scheduler.send(Revoke(pilot.epoch + 1, kill_at_s, kill_at_s, decommissioned_holder_id="7_1"))
        await site.scheduler.receive(NodeReport, state="draining")
        (site.work_directory / "proceed").touch()
        assert (await pilot.receive_outcome(1)).kind == "exited"
        await confirm_and_wait_for_exit(site, pilot)

    run_with_task(check_holder_exit, WAIT_FOR_FILE.format(0))


def test_agent_leaves_without_the_scheduler():
    async def check_holder_exit(site, pilot):
        site.process.send_signal(signal.SIGUSR1)
        assert (await pilot.receive_outcome(1)).kind == "reclaimed"
        await confirm_and_wait_for_exit(site, pilot)

    run_with_task(check_holder_exit, WAIT_FOR_FILE.format(0), notice_s=0)


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
def test_hung_log_delays_no_handoff(tmp_path):
    prelude = f"import os\nwith open('{tmp_path}/mount/log', 'w') as log: os.dup2(log.fileno(), 2)"

    async def hand_over(site, pilot):
        file_system.pause_server()
        for epoch in (2, 4):
            await site.revoke(epoch)
            pilot = await site.grant_to_pilot(epoch + 1)
            pilot.launch(epoch, "true")
            assert (await pilot.receive_outcome(epoch)).exit_code == 0
        file_system.resume_server()
        await wait_until(lambda: '"epoch":5' in (file_system.backing_directory / "log").read_text())

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        run_with_task(hand_over, WAIT_FOR_FILE.format(0), prelude=prelude)


def test_holder_reports_unsaved_results_and_delivers_them_before_its_exit():
    prelude = """
import asyncio, os, sys
from nodelease.agent.output.saver import OutputSaver
def save_outcome(*arguments, original=OutputSaver.save_outcome):
    if os.path.exists(sys.argv[1] + "/work/synced"):
        original(*arguments)
    else:
        open(sys.argv[1] + "/work/syncing", "w").close()
        asyncio.get_running_loop().call_later(0.01, save_outcome, *arguments)
OutputSaver.save_outcome = save_outcome
"""

    async def check_holder_exit(site, pilot):
        await site.wait_for_files("syncing")
        site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s(), decommissioned_holder_id="7_1"))
        assert (await site.scheduler.receive(NodeReport, epoch=2, state="clean")).has_unsaved_results
        (site.work_directory / "synced").touch()
        assert (await pilot.receive_outcome(1)).kind == "exited"
        await confirm_and_wait_for_exit(site, pilot)

    run_with_task(check_holder_exit, "head -c 100000 /dev/zero; touch ready", prelude=prelude)


def test_hooks_of_the_next_holder_get_the_former_owner():
    async def run_holders():
        async with open_site() as site:
            add_hook(site, "echo $NODELEASE_FORMER_OWNER >> owners")
            (directory := site.directory / "output/holders").mkdir(parents=True)
            await site.start_daemon("-c", HOLDER_SCRIPT, site.directory, "600")
            await site.scheduler.receive(NodeReport, state="clean")
            await site.grant_to_pilot(1)
            await wait_until(lambda: any(directory.glob("*.former-owner")))
            site.process.kill()
            await site.start_daemon("-c", HOLDER_SCRIPT.replace('"run"', '"next"'), site.directory, "600")
            await site.scheduler.receive(NodeReport, state="clean")
            assert (site.work_directory / "owners").read_text().splitlines() == ["", "pilot:p"]

    asyncio.run(run_holders())
