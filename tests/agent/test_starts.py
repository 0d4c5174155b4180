"""Starts that block or that the node fails, on a real agent."""

import asyncio
import os
import resource
import signal
import sys

import pytest

from nodelease.agent.supervisor.process_creation import EncodedVariables, spawn_process
from nodelease.protocol.attempts import AttemptId, Cancel
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.inheritance import LIMITS_VARIABLE, Inheritance, pack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeReport, Probe, ProgramQuery, RankCommand, Revoke
from tests.agent.harness import CURRENT_USER, open_patched_site, open_site, stop_process
from tests.agent.test_containment import find_containment
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

# A lookup waits while the file `hung` exists, and fails while the file `failed` does.
LOOKUP_SCRIPT = """
import os, pwd, sys, time
def patch_lookup(name):
    look_up = getattr(pwd, name)
    def wait_for_directory(key):
        while os.getpid() == 1 and os.path.exists(f"{sys.argv[1]}/run/hung"):
            time.sleep(0.01)
        if os.getpid() == 1 and os.path.exists(f"{sys.argv[1]}/run/failed"):
            raise KeyError(key)
        return look_up(key)
    setattr(pwd, name, wait_for_directory)
patch_lookup("getpwnam")
patch_lookup("getpwuid")
"""
EARLY_LOOKUP_SCRIPT = """
from nodelease.agent.supervisor import account_switch
account_switch.MAX_ACCOUNT_AGE_S = {}
finish_lookup = account_switch.AccountSwitch._finish_early_lookup
def record_lookup(*arguments):
    finish_lookup(*arguments)
    open(f"{{sys.argv[1]}}/work/looked_up", "w").close()
account_switch.AccountSwitch._finish_early_lookup = record_lookup
"""
# The call fails in the init for as long as the file `failed` exists.
FAILED_CALL_SCRIPT = """
import os, sys
from nodelease.agent.supervisor import spawner
call = {0}
def fail_call(*arguments):
    if os.getpid() == 1 and os.path.exists(f"{{sys.argv[1]}}/run/failed"):
        raise OSError({1}, os.strerror({1}))
    return call(*arguments)
{0} = fail_call
"""
# Another thread takes over the event loop only after the command has exited and its daemon was adopted.
LATE_TAKEOVER_SCRIPT = """
import time
from nodelease.agent.supervisor import call_threads, spawner
call_threads._TAKEOVER_DELAY_S = 0.5
spawn_process = spawner.spawn_process
def spawn_and_block(*arguments):
    pid = spawn_process(*arguments)
    time.sleep(1.0)
    return pid
spawner.spawn_process = spawn_and_block
"""
NO_CLOSE_TIMEOUT_SCRIPT = """
from nodelease.agent import deadlines
deadlines.CLOSE_TIMEOUT_S = 600
"""
NODE_FAULTS = {  # Test ID: (prologue, expected_cause)
    "fork": (FAILED_CALL_SCRIPT.format("spawner.spawn_process", 11), "Resource temporarily unavailable"),
    "descriptors": (FAILED_CALL_SCRIPT.format("os.pipe", 24), "Too many open files"),
    "account": pytest.param(
        LOOKUP_SCRIPT,
        "its lookup has failed",
        marks=pytest.mark.skipif(os.geteuid() != 0, reason="needs root"),
    ),
}

requires_fuse = pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)


@pytest.mark.parametrize(("prologue", "expected_cause"), NODE_FAULTS.values(), ids=NODE_FAULTS)
def test_fault_of_the_node_is_flagged_and_does_not_outlast_its_cause(prologue, expected_cause):
    async def run_tasks():
        async with open_patched_site(prologue) as site:
            (site.directory / "run/failed").touch()
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "true")
            outcome = await pilot.receive_outcome(1)
            assert (outcome.kind, outcome.exit_code) == ("exited", 127)
            assert expected_cause in outcome.node_error
            assert expected_cause in outcome.stderr.inline.decode()
            (site.directory / "run/failed").unlink()
            pilot.launch(2, "exit 127")
            pilot.launch(3, ("no-such-program",))
            pilot.launch(4, ("/etc/passwd",))
            pilot.launch(5, "true", working_directory="/etc/passwd")
            for task_id in (2, 3, 4, 5):
                outcome = await pilot.receive_outcome(task_id)
                assert (outcome.exit_code, outcome.node_error) == (127, "")

    asyncio.run(run_tasks())


def test_daemon_of_a_blocked_start_is_not_taken_for_its_main_process():
    async def run_tasks():
        async with open_patched_site(LATE_TAKEOVER_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1, user="nobody")
            for task_id in (1, 2):  # The second is started by the thread that has taken over.
                pilot.launch(task_id, "sleep 600 & exit 7")
                outcome = await pilot.receive_outcome(task_id)
                assert (outcome.kind, outcome.exit_code) == ("exited", 7)

    asyncio.run(run_tasks())


def test_hung_account_lookup_delays_neither_a_time_limit_nor_a_handoff():
    async def run_tasks():
        async with open_patched_site(NO_CLOSE_TIMEOUT_SCRIPT + LOOKUP_SCRIPT) as site:
            (site.directory / "run/hung").touch()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "touch started", time_limit_s=0.05)
            pilot.launch(2, "touch started")
            assert (await pilot.receive_outcome(1)).kind == "timed_out"
            await site.revoke(2, grace_s=500)
            (site.directory / "run/hung").unlink()
            await site.grant_to_pilot(3)
            assert (await pilot.receive_outcome(2)).kind == "reclaimed"
            assert not (site.work_directory / "started").exists()

    asyncio.run(run_tasks())


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize(
    ("next_user", "max_age_s", "expected_exit_code"),
    [("nobody", 600, 0), ("root", 600, 127), ("nobody", 0, 127)],
    ids=["same_user", "other_user", "expired"],
)
def test_rank_needs_no_lookup_after_a_revoke_that_has_named_its_user(
    next_user, max_age_s, expected_exit_code
):
    async def run_rank():
        async with open_patched_site(LOOKUP_SCRIPT + EARLY_LOOKUP_SCRIPT.format(max_age_s)) as site:
            site.scheduler.send(Revoke(1, 0.0, 0.0, next_user=next_user))
            await site.wait_for_files("looked_up")
            (site.directory / "run/failed").touch()
            command = Command(("/bin/sh", "-c", '[ "$(id -un) $USER" = "nobody nobody" ]'), "/")
            rank = RankCommand(command, read_clock_s() + 60, str(site.directory / "output/0.log"))
            site.send_grant(2, user="nobody", queue_id="", rank_command=rank)
            await site.scheduler.receive(NodeReport, epoch=2, exit_code=expected_exit_code)

    asyncio.run(run_rank())


def test_task_needs_no_lookup_after_a_program_check_for_its_user():
    async def run_task():
        async with open_patched_site(LOOKUP_SCRIPT + EARLY_LOOKUP_SCRIPT.format(600)) as site:
            site.scheduler.send(Probe(program_query=ProgramQuery(1, CURRENT_USER, "true", "/", None)))
            await site.wait_for_files("looked_up")
            (site.directory / "run/failed").touch()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "true")
            assert (await pilot.receive_outcome(1)).exit_code == 0

    asyncio.run(run_task())


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_age_of_a_blocked_early_lookup_counts_from_its_start():
    prologue = """
from nodelease.agent.supervisor import account_switch
account_switch.MAX_ACCOUNT_AGE_S = 1.0
def look_up_slowly(user, original=account_switch.Account):
    account = original(user)
    time.sleep(account_switch.MAX_ACCOUNT_AGE_S)
    open(f"{sys.argv[1]}/work/looked_up", "w").close()
    return account
account_switch.Account = look_up_slowly
"""

    async def run_task():
        async with open_patched_site(LOOKUP_SCRIPT + prologue) as site:
            site.scheduler.send(Revoke(1, 0.0, 0.0, next_user="nobody"))
            await site.wait_for_files("looked_up")
            (site.directory / "run/failed").touch()
            pilot = await site.grant_to_pilot(2, user="nobody")
            pilot.launch(1, "true")
            assert "has no account" in (await pilot.receive_outcome(1)).node_error

    asyncio.run(run_task())


def test_grant_waits_for_a_blocked_early_lookup_and_a_handoff_does_not():
    async def run_tasks():
        async with open_patched_site(NO_CLOSE_TIMEOUT_SCRIPT + LOOKUP_SCRIPT) as site:
            for epoch in (1, 4):
                (site.directory / "run/hung").touch()
                site.scheduler.send(Revoke(epoch, 0.0, 0.0, next_user="nobody"))
                await site.scheduler.receive(NodeReport, epoch=epoch, state="clean")
                pilot = await site.grant_to_pilot(epoch + 1)
                pilot.launch(epoch, "true", time_limit_s=0.05)
                assert (await pilot.receive_outcome(epoch)).kind == "timed_out"
            (site.directory / "run/hung").unlink()
            pilot.launch(9, "id -un")
            assert (await pilot.receive_outcome(9)).stdout.inline.decode() == f"{CURRENT_USER}\n"

    asyncio.run(run_tasks())


def list_blocked_launches(path):
    """Return the options of starts that need `path` at each of their steps."""
    return [
        {"script": ("/bin/true",), "working_directory": f"{path}/work"},
        {"script": (f"{path}/program",)},
        {"script": ("program",), "environment": {"PATH": str(path)}},
        {"script": ("/bin/true",), "stale_directories": (str(path),)},
    ]


@requires_fuse
def test_hung_starts_delay_no_task_time_limit_cancellation_or_handoff(tmp_path):
    async def run_tasks(file_system):
        async with open_patched_site(NO_CLOSE_TIMEOUT_SCRIPT, shared_path=tmp_path) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "trap 'echo handled; exit' TERM; touch started; sleep 600 & wait")
            await site.wait_for_files("started")
            file_system.pause_server()
            for task_id, options in enumerate(list_blocked_launches(tmp_path / "mount"), 10):
                pilot.launch(task_id, **options, time_limit_s=0.1)
                assert (await pilot.receive_outcome(task_id)).kind == "timed_out"
                pilot.launch(task_id + 10, **options)
                pilot.send(Cancel(pilot.create_authority(), AttemptId(task_id + 10, 1)))
                assert (await pilot.receive_outcome(task_id + 10)).kind == "cancelled"
            for task_id, options in enumerate(list_blocked_launches(tmp_path / "mount"), 30):
                pilot.launch(task_id, **options)
            pilot.launch(2, "echo finished")
            assert (await pilot.receive_outcome(2)).stdout.inline == b"finished\n"
            site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s() + 500))
            assert (await pilot.receive_outcome(1)).stdout.inline == b"handled\n"
            await site.revoke(2)
            await site.grant_to_pilot(3)
            assert {(await pilot.receive_outcome(task_id)).kind for task_id in range(30, 34)} == {"reclaimed"}

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        asyncio.run(run_tasks(file_system))


@requires_fuse
def test_blocked_starts_continue_with_their_file_system_and_fail_with_it_as_faults_of_the_node(tmp_path):
    async def run_tasks(file_system):
        (file_system.backing_directory / "work").mkdir()
        (file_system.backing_directory / "program").write_text("#!/bin/sh\n")
        (file_system.backing_directory / "program").chmod(0o755)
        launches = list_blocked_launches(tmp_path / "mount")
        async with open_patched_site("", shared_path=tmp_path) as site:
            pilot = await site.grant_to_pilot(1)
            for first_id, end_outage in ((10, file_system.resume_server), (20, file_system.kill_server)):
                file_system.pause_server()
                for task_id, options in enumerate(launches, first_id):
                    pilot.launch(task_id, **options)
                pilot.launch(first_id - 1, "true")
                await pilot.receive_outcome(first_id - 1)
                end_outage()
                outcomes = [await pilot.receive_outcome(first_id + index) for index in range(len(launches))]
                results = [(outcome.exit_code, bool(outcome.node_error)) for outcome in outcomes]
                assert results == [(0, False) if first_id == 10 else (127, True)] * 3 + [(0, False)]

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        asyncio.run(run_tasks(file_system))


@requires_fuse
def test_blocked_start_with_a_low_descriptor_limit_delays_no_other_task(tmp_path):
    inheritance = Inheritance(variables=pack_variables({LIMITS_VARIABLE.encode(): b"nofile:64"}))
    prologue = """
from nodelease.agent import main
create_options = main.AgentOptions
main.AgentOptions = lambda *arguments, **options: create_options(*arguments, **options | {"slots": 32})
"""

    async def run_tasks(file_system):
        async with open_patched_site(prologue, shared_path=tmp_path) as site:
            pilot = await site.grant_to_pilot(1)
            for task_id in range(1, 21):  # Their pipes use every descriptor below the limit.
                pilot.launch(task_id, ("sleep", "600"))
            pilot.launch(21, "ulimit -Sn", inheritance=inheritance)
            assert (await pilot.receive_outcome(21)).stdout.inline == b"64\n"
            (file_system.backing_directory / "program").write_text("#!/bin/sh\n")
            file_system.pause_server()
            pilot.launch(22, (str(tmp_path / "mount/program"),), inheritance=inheritance)
            pilot.launch(23, "true")
            assert (await pilot.receive_outcome(23)).exit_code == 0
            supervisor_pid = find_containment(site)["supervisor"]  # It also looks up the next owner's groups.
            assert len(set(resource.prlimit(supervisor_pid, resource.RLIMIT_NOFILE))) == 1
            file_system.resume_server()

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        asyncio.run(run_tasks(file_system))


def test_program_is_not_executed_after_a_failed_change_of_directory(tmp_path):
    argv, defaults = ("sh", "-c", f"touch {tmp_path}/executed"), EncodedVariables({})
    with pytest.raises(FileNotFoundError):
        spawn_process("/bin/sh", argv, {}, defaults, str(tmp_path / "missing"), {}, {}, None)
    assert not (tmp_path / "executed").exists()


@requires_fuse
def test_rank_whose_start_hangs_does_not_start_after_its_deadline(tmp_path):
    async def run_rank(file_system):
        async with open_patched_site("", shared_path=tmp_path) as site:
            file_system.pause_server()
            command = Command(
                ("/bin/sh", "-c", f"touch {site.work_directory}/started"), str(tmp_path / "mount")
            )
            rank = RankCommand(command, read_clock_s() + 1, str(site.directory / "output/0.log"))
            site.send_grant(1, queue_id="", rank_command=rank)
            assert not (await site.scheduler.receive(NodeReport, end_reason="start_missed")).is_started
            file_system.resume_server()
            await site.revoke(2)
            assert not (site.work_directory / "started").exists()

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        asyncio.run(run_rank(file_system))


@requires_fuse
def test_agent_starts_while_its_output_directory_hangs(tmp_path):
    async def run_task(file_system):
        async with open_site() as site:
            file_system.replace_directory(site.directory / "output")
            file_system.pause_server()
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "echo result")
            assert (await pilot.receive_outcome(1)).stdout.inline == b"result\n"

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        asyncio.run(run_task(file_system))


def test_outcome_has_the_cpu_time_and_the_peak_memory_of_its_own_attempt():
    program = "import time; data = b'x' * 200 * 2**20\nwhile time.process_time() < 0.5: pass"

    async def run_tasks():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("sh", "-c", '"$@"; true', "sh", sys.executable, "-c", program))
            large = await pilot.receive_outcome(1)
            pilot.launch(2, "sleep 0.5")
            small = await pilot.receive_outcome(2)
            assert small.cpu_time_s < 0.25 and large.cpu_time_s >= 0.49
            assert small.peak_memory_bytes is None and 200 * 2**20 < large.peak_memory_bytes < 300 * 2**20

    asyncio.run(run_tasks())


def test_spawn_passes_bytes_that_are_not_utf_8(tmp_path):
    text = os.fsdecode(b"caf\xe9")
    (tmp_path / text).mkdir()
    with (tmp_path / "output").open("wb") as file:
        argv = ("sh", "-c", 'echo "$0" "$NAME" "$DEFAULT" "${PWD##*/}"', text)
        defaults = EncodedVariables({"DEFAULT": text})
        pid = spawn_process(
            "/bin/sh", argv, {"NAME": text}, defaults, str(tmp_path / text), {1: file.fileno()}, {}, None
        )
    assert os.waitpid(pid, 0)[1] == 0
    assert (tmp_path / "output").read_bytes().split() == [b"caf\xe9"] * 4


def test_start_that_outlasts_the_time_limit_is_an_error_of_the_node():
    async def run_task():
        async with open_patched_site(LOOKUP_SCRIPT) as site:
            (site.directory / "run/hung").touch()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "true", time_limit_s=0.05)
            assert "cannot start the command" in (await pilot.receive_outcome(1)).node_error

    asyncio.run(run_task())


STALLED_INIT_SCRIPT = """
import time
from nodelease.agent.supervisor.starter import Starter
start_attempt = Starter.start_attempt
Starter.start_attempt = lambda self, start: (time.sleep({}), start_attempt(self, start))
"""


@pytest.mark.parametrize("delay_s", [0.7, 1.2])
def test_command_that_starts_late_gets_its_whole_time_limit(delay_s):
    async def run_task():
        async with open_patched_site(STALLED_INIT_SCRIPT.format(delay_s)) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("sleep", "600"), time_limit_s=1)
            outcome = await pilot.receive_outcome(1)
            assert outcome.kind == "timed_out" and outcome.duration_s >= 1

    asyncio.run(run_task())


@pytest.mark.parametrize("paused_role", ["agent", "supervisor"])
def test_task_that_is_cancelled_during_a_pause_never_starts(paused_role):
    async def run_tasks():
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "touch started; exec sleep 600")
            await site.wait_for_files("started")
            paused_pid = site.process.pid if paused_role == "agent" else find_containment(site)["supervisor"]
            await stop_process(paused_pid)
            pilot.launch(2, ("/bin/sleep", "600"))
            pilot.launch(3, ("/bin/true",))
            pilot.send(Cancel(pilot.create_authority(), AttemptId(2, 1)))
            await asyncio.sleep(0.1)  # The connection writes in the next iteration of the loop.
            os.kill(site.process.pid, signal.SIGCONT)
            return [await pilot.receive_outcome(task_id) for task_id in (2, 3)]

    outcomes = asyncio.run(run_tasks())
    assert [(each.kind, each.exit_code) for each in outcomes] == [("cancelled", None), ("exited", 0)]


def test_start_that_overtakes_a_delayed_cancellation_is_killed():
    async def run_task():
        async with open_patched_site(LOOKUP_SCRIPT) as site:
            (hung_path := site.directory / "run/hung").touch()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("/bin/sleep", "600"))
            await asyncio.sleep(0.5)
            os.kill(site.process.pid, signal.SIGSTOP)
            pilot.send(Cancel(pilot.create_authority(), AttemptId(1, 1)))
            hung_path.unlink()
            await asyncio.sleep(0.5)
            os.kill(site.process.pid, signal.SIGCONT)
            return await pilot.receive_outcome(1)

    assert asyncio.run(run_task()).kind == "cancelled"
