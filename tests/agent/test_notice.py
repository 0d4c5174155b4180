"""Which attempts count as reclaimed, and when the node is handed over, on a real agent."""

import asyncio
import sys

import pytest

from nodelease.agent.containment.process_table import has_ended
from nodelease.agent.deadlines import CLOSE_TIMEOUT_S
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import NodeReport, Probe, Revoke
from tests.agent.harness import list_main_processes, open_patched_site, wait_until
from tests.agent.test_containment import find_containment
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

IGNORED_CLOSE_SCRIPT = """
from nodelease.agent import deadlines
deadlines.CLOSE_TIMEOUT_S = 600
from nodelease.agent.handles.handle import Containment
from nodelease.agent.effects import CloseContainment
send = Containment.send
Containment.send = lambda self, command: isinstance(command, CloseContainment) or send(self, command)
"""
# Task 2 finishes while the supervisor is descheduled just before its first signal to that task.
STALLED_NOTICE_SCRIPT = """
import os, pathlib, signal, sys, time
from nodelease.agent.containment.process_table import has_ended
from nodelease.linux import get_status_field, read_proc_file
kill, work_directory = os.kill, pathlib.Path(sys.argv[1], "work")
def kill_late(pid, signal_number):
    is_for_task = os.getpid() == 1 and signal_number != signal.SIGCHLD  # The end of a slow start sends that.
    task_pids = [(work_directory / "pid").read_bytes().strip()] if is_for_task else []
    if is_for_task and get_status_field(read_proc_file(f"{abs(pid)}/status"), b"NSpid")[-1:] == task_pids:
        (work_directory / "finish").touch()
        while not has_ended(abs(pid)):
            time.sleep(0.01)
    kill(pid, signal_number)
os.kill = kill_late
"""


def test_init_closes_after_the_last_task_of_a_revoke_and_sends_the_earlier_outcomes_meanwhile():
    async def run_tasks():
        async with open_patched_site(IGNORED_CLOSE_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "touch first; exec sleep 600")
            pilot.launch(2, "trap '' TERM; touch second; until [ -e finish ]; do sleep 0.01; done")
            await site.wait_for_files("first", "second")
            site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s() + 500))
            assert (await pilot.receive_outcome(1)).kind == "reclaimed"
            await site.scheduler.receive(NodeReport, epoch=2, state="draining")
            (site.work_directory / "finish").touch()
            await site.scheduler.receive(NodeReport, epoch=2, state="clean")
            assert (await pilot.receive_outcome(2)).kind == "reclaimed"

    asyncio.run(run_tasks())


def test_attempt_that_finishes_while_the_notice_is_being_sent_has_exited():
    async def run_tasks():
        async with open_patched_site(STALLED_NOTICE_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "touch other; exec sleep 600")
            pilot.launch(2, "echo $$ > pid; touch ready; until [ -e finish ]; do sleep 0.01; done")
            await site.wait_for_files("other", "ready")
            await site.revoke(2, grace_s=500)
            outcomes = [await pilot.receive_outcome(task_id) for task_id in (1, 2)]
            assert [(each.kind, each.exit_code) for each in outcomes] == [("reclaimed", -15), ("exited", 0)]

    asyncio.run(run_tasks())


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
@pytest.mark.parametrize("grace_s", [0.0, 0.2])
def test_exit_that_outlasts_the_init_keeps_its_result_while_the_node_drains(tmp_path, grace_s):
    """Each exit waits for the close of a file, for longer than `CLOSE_TIMEOUT_S`."""
    program = "import os, sys, time; os.open(sys.argv[1], os.O_WRONLY); open(sys.argv[2], 'w'); {}"

    async def run_tasks(file_system):
        (file_system.backing_directory / "file").touch()
        async with open_patched_site("", shared_path=tmp_path) as site:
            pilot = await site.grant_to_pilot(1)
            for task_id, statement in (
                (1, "print('partial', flush=True); time.sleep(600)"),
                (2, "os._exit(3)"),
            ):
                argv = (
                    sys.executable,
                    "-c",
                    program.format(statement),
                    f"{tmp_path}/mount/file",
                    str(task_id),
                )
                pilot.launch(task_id, argv)
                await site.wait_for_files(str(task_id))
            await wait_until(lambda: is_any_task_exiting(site))
            site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s() + grace_s))
            await asyncio.sleep(CLOSE_TIMEOUT_S + 1)
            site.scheduler.messages.clear()
            site.scheduler.send(Probe())
            assert (await site.scheduler.receive(NodeReport)).state == "draining"
            file_system.kill_server()
            await site.scheduler.receive(NodeReport, state="clean")
            killed, finished = [await pilot.receive_outcome(task_id) for task_id in (1, 2)]
            assert (killed.kind, killed.stdout.inline) == ("reclaimed", b"partial\n")
            assert (finished.kind, finished.exit_code) == ("exited", 3)

    with mount_slow_file_system(tmp_path / "mount", flush_delay_s=600) as file_system:
        asyncio.run(run_tasks(file_system))


def is_any_task_exiting(site):
    return any(map(has_ended, list_main_processes(find_containment(site)["supervisor"])))
