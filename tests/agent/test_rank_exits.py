"""The start and the end of a run's command on a real agent whose processes are stopped or restarted."""

import asyncio
import signal

import pytest

from nodelease.agent.containment.process_table import read_proc_file, send_signal
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import Grant, NodeReport, RankCommand, Revoke
from tests.agent.harness import (
    CURRENT_USER,
    list_children,
    open_patched_site,
    open_site,
    stop_process,
    wait_until,
)

WAIT_FOR_FINISH = "until test -e finish; do sleep 0.01; done; "


def grant_command(site, script, *, start_within_s=60, **fields):
    command = Command(("sh", "-c", script), str(site.work_directory))
    log_path = str(site.directory / "output/runs/job/0.log")
    rank = RankCommand(command, read_clock_s() + start_within_s, log_path, node_list="node1", **fields)
    site.send_grant(1, queue_id="", rank_command=rank)


def list_processes(pid, name):
    return [each for each in list_children(pid) if read_proc_file(f"{each}/comm").strip() == name]


def list_supervisors(site):
    return [
        pid for keeper in list_processes(site.process.pid, b"nodelease-keep") for pid in list_children(keeper)
    ]


@pytest.mark.parametrize(
    ("last_command", "expected_exit_code"), [("exit 0", 0), ("exit 3", 3), ("exec sleep 600", None)]
)
def test_restarted_agent_reports_the_exit_only_of_all_ranks(last_command, expected_exit_code):
    async def run_test():
        async with open_site() as site:
            await site.start_daemon()
            script = f"{WAIT_FOR_FINISH}echo done; test $NODELEASE_RANK = 0 || {last_command}"
            grant_command(site, script, ranks_per_node=2)
            await site.scheduler.receive(NodeReport, is_started=True)
            site.process.send_signal(signal.SIGSTOP)
            (site.work_directory / "finish").touch()
            spool_path, exit_count = (
                site.directory / "run/spool/outcomes",
                1 if expected_exit_code is None else 2,
            )
            await wait_until(lambda: spool_path.read_bytes().count(b"exited") == exit_count)
            for _ in range(2):  # The second agent may die before a leader has stored its report.
                site.process.kill()
                site.process.wait()
                await site.start_daemon()
                report = await site.scheduler.receive(NodeReport, epoch=0)
                assert report.exit_code == expected_exit_code
                if expected_exit_code is not None:
                    assert (report.command_epoch, report.output_error) == (1, "")
                    assert (site.directory / "output/runs/job/0.log").read_text() == "done\ndone\n"

    asyncio.run(run_test())


@pytest.mark.parametrize("is_saved", [False, True], ids=["by_supervisor", "by_agent"])
@pytest.mark.parametrize(("script", "expected_names"), [("true", []), ("echo", ["0.log"])])
def test_silent_rank_has_no_log_file_and_a_restarted_agent_reports_that(script, expected_names, is_saved):
    async def run_test():
        async with open_patched_site("") as site:
            command = Command(("sh", "-c", WAIT_FOR_FINISH + script), str(site.work_directory))
            rank = RankCommand(command, read_clock_s() + 60, str(site.directory / "output/runs/job/0.log"))
            site.send_grant(1, queue_id="", rank_command=rank, exact_signal_target="auto")
            await site.scheduler.receive(NodeReport, is_started=True)
            site.process.send_signal(signal.SIGCONT if is_saved else signal.SIGSTOP)
            (site.work_directory / "finish").touch()
            if is_saved:
                await site.scheduler.receive(NodeReport, exit_code=0, log_bytes=len(expected_names))
            await wait_until(lambda: b"exited" in (site.directory / "run/spool/outcomes").read_bytes())
            site.process.kill()
            site.process.wait()
            await site.start_daemon()
            report = await site.scheduler.receive(NodeReport, epoch=0, exit_code=0)
            assert (report.log_bytes == 0) == (not expected_names)
            assert [path.name for path in site.directory.glob("output/runs/*/*")] == expected_names

    asyncio.run(run_test())


def test_extension_is_confirmed_only_once_the_keeper_has_applied_it():
    prologue = """
import os, sys, time
from nodelease import linux
def set_deadline(self, kill_at_s, original=linux.KillTimer.set_deadline):
    while os.path.exists(sys.argv[1] + "/work/block"):
        time.sleep(0.01)
    original(self, kill_at_s)
linux.KillTimer.set_deadline = set_deadline
"""

    async def run_test():
        async with open_patched_site(prologue) as site:
            grant_command(site, "sleep 600")
            await site.scheduler.receive(NodeReport, is_started=True)
            (site.work_directory / "block").touch()
            site.scheduler.messages.clear()
            site.scheduler.send(Grant(1, 2, site.hello.boot_id, "job:j", CURRENT_USER, read_clock_s() + 900))
            assert (await site.scheduler.receive(NodeReport)).version != 2
            (site.work_directory / "block").unlink()
            await site.scheduler.receive(NodeReport, version=2, state="owned")

    asyncio.run(run_test())


PAUSED_CHECK_PROLOGUE = """
import pathlib, sys, time
from nodelease.agent.supervisor import call_threads, spawner
call_threads._TAKEOVER_DELAY_S = 600  # A thread that takes over from a slow start applies the deadline.
def prepare_spawn(self, spawn, original=spawner.Spawner._prepare_spawn):
    is_in_time, path = original(self, spawn), pathlib.Path(sys.argv[1], "work/checked")
    path.touch()
    while path.exists():
        time.sleep(0.01)
    return is_in_time
spawner.Spawner._prepare_spawn = prepare_spawn
"""


async def stop_supervisor_after_start(site, supervisor_pid):
    """The agent sends the start, then SIGCONT, and then its first report of the grant."""
    await site.scheduler.receive(NodeReport, epoch=1)
    await stop_process(supervisor_pid)


def test_init_that_is_stopped_after_its_check_starts_nothing_late():
    async def run_test():
        async with open_patched_site(PAUSED_CHECK_PROLOGUE) as site:
            [supervisor_pid] = list_supervisors(site)
            grant_command(site, "touch started", start_within_s=4)
            await site.wait_for_files("checked")
            await stop_supervisor_after_start(site, supervisor_pid)
            (site.work_directory / "checked").unlink()
            await site.scheduler.receive(NodeReport, end_reason="start_missed")
            await site.revoke(2)
            assert not (site.work_directory / "started").exists()

    asyncio.run(run_test())


async def receive_rank_end(site):
    def find_report():
        reports = (message for message in site.scheduler.messages if isinstance(message, NodeReport))
        return next((each for each in reports if each.end_reason or each.exit_code is not None), None)

    return await wait_until(find_report)


def test_late_start_after_a_stall_of_the_agent_and_the_init_is_reported_as_a_start():
    async def run_test():
        async with open_patched_site(PAUSED_CHECK_PROLOGUE) as site:
            grant_command(site, "touch started; exit 3", start_within_s=4)
            await site.wait_for_files("checked")
            site.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(4)  # The deadline passes.
            (site.work_directory / "checked").unlink()
            await site.wait_for_files("started")
            site.process.send_signal(signal.SIGCONT)
            return await receive_rank_end(site)

    report = asyncio.run(run_test())
    assert (report.end_reason, report.exit_code) == (None, 3)


def test_init_that_is_stopped_before_it_reports_a_start_and_an_exit_proves_no_missed_start():
    prologue = """
import os, pathlib, sys, time
from nodelease.agent import service
from nodelease.agent.supervisor import reaper
def report_start(self, attempt, *, is_started, original=reaper.Reaper.report_start):
    while self.running:
        self.reap_children()
    (path := pathlib.Path(sys.argv[1], "work/reaped")).touch()
    while path.exists():
        time.sleep(0.01)
    original(self, attempt, is_started=is_started)
reaper.Reaper.report_start = report_start
def prevent_late_start(self, containment, original=service.AgentService._prevent_late_start):
    while not os.path.exists(sys.argv[1] + "/work/stopped"):
        time.sleep(0.01)
    original(self, containment)
    pathlib.Path(sys.argv[1], "work/checked").touch()
service.AgentService._prevent_late_start = prevent_late_start
"""

    async def run_test():
        async with open_patched_site(prologue) as site:
            [supervisor_pid] = list_supervisors(site)
            grant_command(site, "exit 3", start_within_s=4)
            await site.wait_for_files("reaped")
            await stop_supervisor_after_start(site, supervisor_pid)
            (site.work_directory / "stopped").touch()
            await site.wait_for_files("checked")
            (site.work_directory / "reaped").unlink()
            send_signal(supervisor_pid, signal.SIGCONT)
            return await receive_rank_end(site)

    report = asyncio.run(run_test())
    assert (report.end_reason, report.exit_code) == (None, 3)


@pytest.mark.parametrize(
    ("first_late_rank", "expected_reason"), [(0, "start_missed"), (1, "containment_lost")]
)
def test_start_is_missed_only_if_no_rank_of_the_node_has_started(first_late_rank, expected_reason):
    prologue = f"""
from nodelease.agent.supervisor import spawner
def prepare_spawn(self, spawn, original=spawner.Spawner._prepare_spawn):
    if spawn.start.attempt_id.attempt >= {first_late_rank}:
        spawn.start.start_by_s = 0.0
    return original(self, spawn)
spawner.Spawner._prepare_spawn = prepare_spawn
"""

    async def run_test():
        async with open_patched_site(prologue) as site:
            grant_command(site, "exec sleep 600", ranks_per_node=2)
            return await receive_rank_end(site)

    assert asyncio.run(run_test()).end_reason == expected_reason


def test_agent_that_cannot_create_a_containment_reports_it_until_it_can():
    prologue = """
import os, sys
from nodelease import linux
def unshare_namespaces(flags, original=linux.unshare_namespaces):
    if os.path.exists(sys.argv[1] + "/work/broken"):
        raise OSError("No space left on device")
    original(flags)
linux.unshare_namespaces = unshare_namespaces
"""

    async def run_test():
        async with open_patched_site(prologue) as site:
            (site.work_directory / "broken").touch()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "sleep 0.2")
            assert (await pilot.receive_outcome(1)).exit_code == 0
            await site.revoke(2)
            error = "cannot create a PID namespace: No space left on device"
            await site.scheduler.receive(NodeReport, state="clean", health_error=error)
            reports = (message for message in site.scheduler.messages if isinstance(message, NodeReport))
            assert not any(report.health_error for report in reports if report.state == "owned")
            site.scheduler.messages.clear()
            (site.work_directory / "broken").unlink()
            await site.scheduler.receive(NodeReport, state="clean", health_error="")

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("limit_command", "launcher"),
    [("ulimit -Sx hard", "setsid"), ("ulimit -Sx 9", "setsid"), ("ulimit -x 9", "")],
)
def test_orphan_with_changed_limits_ends_with_its_own_task(limit_command, launcher):
    async def run_test():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            start_orphan = f"{limit_command}; pid=$({launcher} sleep 600 > /dev/null 2>&1 & echo $!); "
            pilot.launch(1, ("bash", "-c", f"{start_orphan}echo $pid > pid; {WAIT_FOR_FINISH}kill -0 $pid"))
            await site.wait_for_files("pid")
            pilot.launch(2, "true")
            await pilot.receive_outcome(2)
            (site.work_directory / "finish").touch()
            assert (await pilot.receive_outcome(1)).exit_code == 0
            pilot.launch(3, "kill -0 $(cat pid)")
            assert (await pilot.receive_outcome(3)).exit_code == 1

    asyncio.run(run_test())


def test_stopping_agent_marks_its_proof():
    prologue = """
import asyncio, sys
from nodelease.agent.output.saver import OutputSaver
async def wait_until_saved(self, timeout_s):
    open(sys.argv[1] + "/work/stopping", "w").close()
    await asyncio.sleep(600)
OutputSaver.wait_until_saved = wait_until_saved
"""

    async def run_test():
        async with open_patched_site(prologue) as site:
            site.process.terminate()
            await site.wait_for_files("stopping")
            site.scheduler.send(Revoke(1, read_clock_s(), read_clock_s()))
            report = await site.scheduler.receive(NodeReport, epoch=1)
            site.process.kill()
            assert (report.state, report.is_stopping) == ("clean", True)

    asyncio.run(run_test())
