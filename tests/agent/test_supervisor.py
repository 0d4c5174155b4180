"""One supervisor serves the grants of all owners, and nothing of one reaches the next."""

import asyncio
import itertools
import os
import signal
import subprocess
import sys

import pytest

from nodelease import linux
from nodelease.agent.containment.process_table import has_ended, is_stopped
from nodelease.agent.teardown.kernel import PTRACE_SEIZE, call_ptrace
from nodelease.linux import get_status_field, list_thread_ids, read_proc_file
from nodelease.protocol.attempts import OwnershipEnded
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.node import NodeReport, Probe, Revoke
from tests.agent.harness import (
    AGENT_SCRIPT,
    list_children,
    list_inits,
    list_keepers,
    open_patched_site,
    open_site,
    wait_until,
)
from tests.agent.test_containment import (
    AGENT_USERS,
    IS_ROOT,
    LOCK,
    SLEEP_SCRIPT,
    WAIT_FOR,
    find_containment,
    is_alive,
    with_agent,
)
from tests.agent.test_rank_exits import list_supervisors
from tests.agent.test_starts import LATE_TAKEOVER_SCRIPT, NO_CLOSE_TIMEOUT_SCRIPT, requires_fuse
from tests.slow_file_system import HELD_NAME, mount_slow_file_system

requires_root = pytest.mark.skipif(not IS_ROOT, reason="only a root agent changes the account")

NO_DEFERRAL_TIMEOUT_SCRIPT = """
from nodelease.agent import deadlines
deadlines.MAX_DEFERRAL_S = deadlines.CLOSE_TIMEOUT_S = 600
"""
# The first keeper that finds the file `block` never applies that deadline.
BLOCKED_KEEPER_SCRIPT = """
import os, pathlib, sys, time
from nodelease import linux
def set_deadline(self, kill_at_s, original=linux.KillTimer.set_deadline):
    if os.path.exists(sys.argv[1] + "/work/block"):
        os.rename(sys.argv[1] + "/work/block", sys.argv[1] + "/work/blocked")
        time.sleep(600)
    original(self, kill_at_s)
linux.KillTimer.set_deadline = set_deadline
"""
# While the file `block` exists, the creation of a containment does not end.
BLOCKED_CREATION_SCRIPT = """
import os, pathlib, sys, time
from nodelease import linux
def unshare_namespaces(flags, original=linux.unshare_namespaces):
    while os.path.exists(sys.argv[1] + "/work/block"):
        pathlib.Path(sys.argv[1], "work/blocked").touch()
        time.sleep(0.01)
    original(flags)
linux.unshare_namespaces = unshare_namespaces
from nodelease.agent.handles import pool
def run_deferred_work(self, original=pool.ContainmentPool._run_deferred_work):
    original(self) if os.path.exists(sys.argv[1] + "/work/block") else self._defer_work(0.01)
pool.ContainmentPool._run_deferred_work = run_deferred_work
"""
# The first listing with orphans shows only a process that has exited meanwhile, as the kernel's can.
SKIPPING_LISTING_SCRIPT = """
from nodelease.agent.containment import process_table
exited_pids = [{2**22}]
def list_adopted(self, original=process_table.ProcessTable.list_adopted):
    return exited_pids.pop() if (pids := original(self)) and exited_pids else pids
process_table.ProcessTable.list_adopted = list_adopted
def list_orphans(self, adopted, known_pids, original=process_table.ProcessTable.list_orphans):
    return original(self, adopted - {2**22}, known_pids)
process_table.ProcessTable.list_orphans = list_orphans
"""
NO_TAKEOVER_SCRIPT = """
from nodelease.agent.supervisor import call_threads
call_threads._TAKEOVER_DELAY_S = 600
"""
REPLACED_DAEMON_PROGRAM = """
import os
if not os.fork():
    while not os.fork():
        os.setsid()
"""
STATE_SCRIPT = (
    "id; umask; ulimit -n; env | grep -v '^NODELEASE_\\|^TMPDIR' | sort; "
    "grep -E '^(Uid|Gid|Groups|Cap|Cpus_allowed:|NoNewPrivs)' /proc/self/status; nice"
)


async def run_script(pilot, task_id, script, **options):
    pilot.launch(task_id, script, **options)
    outcome = await pilot.receive_outcome(task_id)
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)
    return outcome.stdout.inline.decode() if outcome.stdout else ""


def list_switched_threads(supervisor_pid):
    """Return the status of each thread whose effective user id is not root's, by thread id."""
    statuses = {
        int(name): read_proc_file(f"{supervisor_pid}/task/{name}/status")
        for name in list_thread_ids(supervisor_pid)
    }
    return {key: each for key, each in statuses.items() if get_status_field(each, b"Uid")[1:2] > [b"0"]}


@pytest.mark.parametrize("agent_user", AGENT_USERS)
def test_proof_is_the_exit_of_the_init_and_the_next_grant_gets_the_same_supervisor(agent_user):
    async def run_test():
        async with open_site(agent_user) as site:
            await site.start_daemon(
                "-c", NO_DEFERRAL_TIMEOUT_SCRIPT + AGENT_SCRIPT, site.directory, agent_user
            )
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "echo partial; " + SLEEP_SCRIPT.format("task"))
            await site.wait_for_files("task")
            pids = find_containment(site)
            with (
                open(f"/proc/{pids['init']}/ns/pid") as pid_file,
                open(f"/proc/{pids['init']}/ns/mnt") as mount_file,
            ):
                await site.revoke(2)
                assert not os.path.exists(f"/proc/{pids['init']}") and not is_alive(site, "task")
                await site.revoke(3)
                assert not pilot.messages  # The handoff does not wait for the pilot.
                successor = await site.grant_to_pilot(4)
                names = await run_script(successor, 2, "readlink /proc/1/ns/pid /proc/1/ns/mnt")
                for file in (pid_file, mount_file):
                    assert os.readlink(f"/proc/self/fd/{file.fileno()}") not in names.split()
            assert list_supervisors(site) == [pids["supervisor"]]
            assert (await pilot.receive_outcome(1)).stdout.inline == b"partial\n"
            await pilot.receive(OwnershipEnded, epoch=1)

    asyncio.run(run_test())


@requires_root
def test_process_that_has_entered_the_namespace_delays_the_proof_until_it_is_reaped():
    async def run_test():
        async with open_patched_site(NO_CLOSE_TIMEOUT_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, SLEEP_SCRIPT.format("task"))
            await site.wait_for_files("task")
            command = ["nsenter", "--pid", "--target", str(find_containment(site)["init"]), "sleep", "600"]
            with subprocess.Popen(command) as parent:
                try:
                    [outsider_pid] = await wait_until(lambda: list_children(parent.pid))
                    parent.send_signal(signal.SIGSTOP)
                    await wait_until(lambda: is_stopped(parent.pid))
                    site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s()))
                    await wait_until(lambda: has_ended(outsider_pid))
                    await pilot.receive_outcome(1)
                    site.scheduler.messages.clear()
                    site.scheduler.send(Probe())
                    assert (await site.scheduler.receive(NodeReport)).state == "draining"
                    parent.send_signal(signal.SIGCONT)
                    await site.scheduler.receive(NodeReport, epoch=2, state="clean")
                finally:
                    parent.kill()

    asyncio.run(run_test())


@requires_root
def test_owner_leaves_no_state_in_the_supervisor():
    async def run_test():
        async with open_patched_site("") as site:
            [supervisor_pid] = list_supervisors(site)
            expected_state = await run_script(await site.grant_to_pilot(1), 1, STATE_SCRIPT)
            await site.revoke(2)
            pilot = await site.grant_to_pilot(3, user="nobody")
            inheritance = Inheritance(umask=0o077)
            state = await run_script(pilot, 2, STATE_SCRIPT, environment={"A": "b"}, inheritance=inheritance)
            assert "\n0077\n" in state and "Uid:\t65534\t65534\t65534\t65534" in state
            assert "CapPrm:\t0000000000000000" in state
            for thread_id in list_switched_threads(supervisor_pid):  # The user's login can do both.
                os.setpriority(os.PRIO_PROCESS, thread_id, 7)
                os.sched_setaffinity(thread_id, {min(os.sched_getaffinity(0))})
            await site.revoke(4)
            assert await run_script(await site.grant_to_pilot(5), 3, STATE_SCRIPT) == expected_state
            assert list_supervisors(site) == [supervisor_pid]

    asyncio.run(run_test())


@requires_root
def test_owner_can_neither_see_nor_signal_nor_read_a_thread_of_the_supervisor():
    async def run_test():
        async with open_patched_site(LATE_TAKEOVER_SCRIPT) as site:
            [supervisor_pid] = list_supervisors(site)
            pilot = await site.grant_to_pilot(1, user="nobody")
            await run_script(pilot, 1, "true")
            assert await run_script(pilot, 2, "cat /proc/[0-9]*/comm; true") == "cat\nsh\n"

            def are_calls_done():
                statuses = list_switched_threads(supervisor_pid).values()
                return all(get_status_field(each, b"Uid")[0] == b"0" for each in statuses)

            await wait_until(are_calls_done)
            threads = list_switched_threads(supervisor_pid)
            assert len(threads) > 1  # Another one has taken over.
            for thread_id, status in threads.items():
                assert get_status_field(status, b"CapEff") == [b"0000000000000020"]  # CAP_KILL.
                assert get_status_field(status, b"CapPrm") == [b"0000000000200022"]
                script = (
                    f"kill -0 {thread_id} || head -c 1 /proc/{thread_id}/environ || ls /proc/{thread_id}/fd"
                )
                assert subprocess.run(["sh", "-c", script], user="nobody", group=65534, cwd="/").returncode

    asyncio.run(run_test())


@with_agent
async def test_signals_of_a_command_do_not_reach_its_init(site):
    pilot = await site.grant_to_pilot(1)
    await run_script(pilot, 1, "for name in TERM INT HUP QUIT STOP KILL; do kill -s $name 1; done")
    assert await run_script(pilot, 2, "grep State /proc/1/status") == "State:\tS (sleeping)\n"


def test_grant_moves_to_a_new_supervisor_if_the_former_timer_fires_before_it_is_armed():
    async def run_test():
        async with open_patched_site(BLOCKED_KEEPER_SCRIPT) as site:
            (site.work_directory / "block").touch()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "echo started >> starts")
            await site.wait_for_files("blocked")
            os.kill(list_keepers(site)[0], signal.SIGKILL)
            assert (await pilot.receive_outcome(1)).exit_code == 0
            assert (site.work_directory / "starts").read_text() == "started\n"

    asyncio.run(run_test())


@with_agent
async def test_killed_init_of_the_spare_is_replaced_and_ends_no_task(site):
    pilot = await site.grant_to_pilot(1)
    pilot.launch(1, "touch started; " + WAIT_FOR.format("finish"))
    await site.wait_for_files("started")
    [supervisor_pid] = list_supervisors(site)
    [spare_pid] = await wait_until(lambda: list_inits(supervisor_pid)[1:])
    os.kill(spare_pid, signal.SIGKILL)
    await wait_until(lambda: set(list_inits(supervisor_pid)[1:]) - {spare_pid})
    (site.work_directory / "finish").touch()
    assert (await pilot.receive_outcome(1)).kind == "exited"
    await site.revoke(2)
    await run_script(await site.grant_to_pilot(3), 2, "true")
    assert list_supervisors(site) == [supervisor_pid]


@requires_root
def test_supervisor_that_dies_under_a_debugger_delays_no_handoff_and_is_reaped_later():
    async def run_test():
        async with open_patched_site("") as site:
            await run_script(await site.grant_to_pilot(1), 1, "true")
            [supervisor_pid] = list_supervisors(site)
            call_ptrace(PTRACE_SEIZE, supervisor_pid)
            os.kill(supervisor_pid, signal.SIGKILL)
            try:
                await site.scheduler.receive(NodeReport, end_reason="containment_lost")
                await site.revoke(2)
                await run_script(await site.grant_to_pilot(3), 2, "true")
            finally:
                os.waitpid(supervisor_pid, 0)  # Until then, the agent cannot reap it.
            await wait_until(lambda: supervisor_pid not in list_children(site.process.pid))

    asyncio.run(run_test())


def test_close_creates_the_spare_that_a_short_grant_has_not_waited_for():
    async def run_test():
        prologue = NO_DEFERRAL_TIMEOUT_SCRIPT + "deadlines.COMMAND_START_DELAY_S = 600\n"
        async with open_patched_site(prologue) as site:
            await run_script(await site.grant_to_pilot(1), 1, "true")
            [supervisor_pid] = list_supervisors(site)
            [init_pid] = list_inits(supervisor_pid)
            await site.revoke(2)
            await wait_until(lambda: set(list_inits(supervisor_pid)) - {init_pid})

    asyncio.run(run_test())


def test_blocked_creation_of_the_spare_delays_only_starts():
    async def run_test():
        async with open_patched_site(NO_CLOSE_TIMEOUT_SCRIPT + BLOCKED_CREATION_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "touch started; " + WAIT_FOR.format("finish"))
            await site.wait_for_files("started")
            (site.work_directory / "block").touch()
            await site.wait_for_files("blocked")
            pilot.launch(2, "true")
            pilot.launch(3, "true", time_limit_s=0.05)
            assert (await pilot.receive_outcome(3)).kind == "timed_out"
            (site.work_directory / "finish").touch()
            assert (await pilot.receive_outcome(1)).exit_code == 0
            (site.work_directory / "block").unlink()
            assert (await pilot.receive_outcome(2)).exit_code == 0

    asyncio.run(run_test())


def test_listing_that_has_skipped_an_orphan_ends_no_attempt():
    async def run_test():
        async with open_patched_site(SKIPPING_LISTING_SCRIPT) as site:
            script = (
                LOCK.format("task")
                + "setsid sh -c 'touch ready; exec sleep 600' & "
                + WAIT_FOR.format("ready")
            )
            await run_script(await site.grant_to_pilot(1), 1, script)
            assert not is_alive(site, "task")

    asyncio.run(run_test())


def test_daemon_that_keeps_replacing_itself_is_dead_at_its_outcome():
    async def run_test():
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1)
            for task_id in range(5):
                script = LOCK.format("task") + 'exec "$0" -S -c "$1"'
                await run_script(
                    pilot, task_id, ("sh", "-c", script, sys.executable, REPLACED_DAEMON_PROGRAM)
                )
                assert not is_alive(site, "task")

    asyncio.run(run_test())


def test_supervisor_is_replaced_between_grants_before_its_tags_run_out():
    prologue = (
        "from nodelease.agent.containment import process_table\nprocess_table.MAX_DAEMON_TAG_OFFSET = 4\n"
    )

    async def run_test():
        async with open_patched_site(prologue) as site:
            supervisor_pids = []
            for epoch in (1, 3, 5):
                await run_script(await site.grant_to_pilot(epoch), epoch, "true")
                supervisor_pids += list_supervisors(site)
                await site.revoke(epoch + 1)
            assert supervisor_pids[0] == supervisor_pids[1] != supervisor_pids[2]

    asyncio.run(run_test())


def test_working_directory_cannot_be_a_descriptor_of_the_supervisor():
    async def run_test():
        async with open_site() as site:
            # The check of private paths would refuse these, unless a symbolic link changes after it.
            site.config_path.write_text(site.config_path.read_text() + "node = {private_directories = []}\n")
            await site.start_daemon("-c", AGENT_SCRIPT, site.directory, site.agent_user)
            pilot = await site.grant_to_pilot(1, user="nobody")
            for descriptor in range(3, 100):
                pilot.launch(descriptor, ("/bin/pwd", "-P"), working_directory=f"/proc/self/fd/{descriptor}")
                outcome = await pilot.receive_outcome(descriptor)
                assert (outcome.exit_code, outcome.stdout) == (127, None)

    asyncio.run(run_test())


@requires_fuse
@pytest.mark.parametrize("victim", ["agent", "keeper"])
def test_commands_die_with_a_supervisor_that_has_an_unkillable_thread(tmp_path, victim):
    """The kernel timer kills the keeper."""

    async def run_test(file_system):
        async with open_patched_site(NO_TAKEOVER_SCRIPT, shared_path=tmp_path) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, SLEEP_SCRIPT.format("task"))
            await site.wait_for_files("task")
            pids = find_containment(site) | {"agent": site.process.pid}
            pilot.launch(2, ("true",), environment={"PATH": str(file_system.mount_point / HELD_NAME)})
            await wait_until(file_system.has_held_lookup)
            os.kill(pids[victim], signal.SIGKILL)
            await wait_until(lambda: not is_alive(site, "task"))

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        asyncio.run(run_test(file_system))


def test_ended_containment_is_released_while_grants_follow_each_other():
    prologue = (
        "from nodelease.agent import deadlines\n"
        "deadlines.MAX_DEFERRAL_S = deadlines.COMMAND_START_DELAY_S = 2\ndeadlines.CLOSE_TIMEOUT_S = 600\n"
    )

    async def run_test():
        async with open_patched_site(prologue) as site:
            await run_script(await site.grant_to_pilot(1), 1, "true")
            [supervisor_pid] = list_supervisors(site)
            first_threads = set(list_thread_ids(supervisor_pid)) - {str(supervisor_pid)}
            epochs = itertools.count(2, 2)

            async def hand_off():
                await site.revoke(epoch := next(epochs))
                site.send_grant(epoch + 1)
                await asyncio.sleep(0.1)  # It only limits the number of containments.
                return first_threads.isdisjoint(list_thread_ids(supervisor_pid))

            await wait_until(hand_off)
            assert list_supervisors(site) == [supervisor_pid]

    asyncio.run(run_test())


@requires_root
@pytest.mark.parametrize("agent_user", AGENT_USERS)
def test_later_grants_see_a_new_mount_that_does_not_propagate(agent_user):
    async def run_test():
        async with open_site(agent_user) as site:
            await site.start_daemon()
            (mount_point := site.work_directory / "mount").mkdir()
            linux.mount_file_system("tmpfs", str(mount_point))
            try:
                (mount_point / "file").touch()
                site.send_grant(1)  # Its containment is older than the mount.
                await site.revoke(2)
                assert await run_script(await site.grant_to_pilot(3), 1, "ls mount") == "file\n"
            finally:
                linux.unmount(str(mount_point))

    linux.enter_mount_namespace()
    asyncio.run(run_test())


def test_keeper_that_stalls_before_its_first_answer_gets_no_extension_of_the_close():
    prologue = """
import os, sys, time
from nodelease.agent import deadlines
deadlines.MAX_CLOSE_EXTENSION_COUNT = 1000
from nodelease.agent.keeper import main
def fork_supervisor(*arguments, original=main._fork_supervisor):
    result = original(*arguments)
    if os.path.exists(sys.argv[1] + "/work/block"):
        os.rename(sys.argv[1] + "/work/block", sys.argv[1] + "/work/blocked")
        time.sleep(600)
    return result
main._fork_supervisor = fork_supervisor
"""

    async def run_test():
        async with open_patched_site(prologue) as site:
            (site.work_directory / "block").touch()
            os.kill(list_supervisors(site)[0], signal.SIGKILL)
            await site.wait_for_files("blocked")
            site.send_grant(1)
            await site.revoke(2)
            await run_script(await site.grant_to_pilot(3), 1, "true")

    asyncio.run(run_test())


@pytest.mark.parametrize("is_keeper_killed", [True, False], ids=["killed_keeper", "revoke"])
def test_supervisor_that_stalls_directly_after_its_fork_is_killed_and_reaped(is_keeper_killed):
    prologue = """
import os, sys, time
def stall_supervisor():
    if os.getpid() == 1 and os.path.exists(sys.argv[1] + "/work/block"):
        os.rename(sys.argv[1] + "/work/block", sys.argv[1] + "/work/blocked")
        time.sleep(90)
os.register_at_fork(after_in_child=stall_supervisor)
"""

    async def run_test():
        async with open_patched_site(prologue) as site:
            (site.work_directory / "block").touch()
            os.kill(list_supervisors(site)[0], signal.SIGKILL)
            await site.wait_for_files("blocked")
            [keeper_pid] = list_keepers(site)
            [supervisor_pid] = list_children(keeper_pid)
            if is_keeper_killed:
                os.kill(keeper_pid, signal.SIGKILL)
            else:
                site.send_grant(1)
                await site.revoke(2)
            await wait_until(lambda: not os.path.exists(f"/proc/{supervisor_pid}"))
            await run_script(await site.grant_to_pilot(3), 1, "true")

    asyncio.run(run_test())


@requires_root
def test_nice_value_of_the_session_does_not_reach_the_next_owner():
    async def run_test():
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1, user="nobody")
            # The kernel accepts one such write in 0.1 s on the whole machine. Without autogroups, all pass.
            script = "[ -e /proc/self/autogroup ] || exit 0; {}"
            await run_script(
                pilot, 1, script.format("until echo 19 >/proc/self/autogroup; do sleep 0.1; done")
            )
            await site.revoke(2)
            await run_script(
                await site.grant_to_pilot(3), 2, script.format("grep ' 0$' /proc/self/autogroup")
            )

    asyncio.run(run_test())
