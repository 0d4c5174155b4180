"""The proof of an empty namespace, on real processes."""

import asyncio
import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease.agent.containment.emptiness import is_namespace_empty
from nodelease.protocol.attempts import OwnershipEnded
from tests.agent.harness import AGENT_SCRIPT, CURRENT_USER, list_children, open_site, wait_until
from tests.agent.test_containment import AGENT_USERS, SLEEP_SCRIPT, find_containment, is_alive

pytestmark = pytest.mark.skipif(
    "Seccomp:\t0" not in Path("/proc/self/status").read_text(), reason="a seccomp filter excludes strict mode"
)

# It prints the pid of the init. An outsider is in the namespace, but no descendant of the init.
NAMESPACE_SCRIPT = """
import os, signal, sys, threading
from nodelease import linux
from nodelease.agent.containment.keeper import _unshare_pid_namespace

def fork_child(function):
    if (pid := os.fork()) == 0:
        linux.set_process_option(linux.PR_SET_PDEATHSIG, signal.SIGKILL)
        function()
    return pid

def run_init():
    linux.enter_mount_namespace()
    linux.mount_proc()
    if sys.argv[1] == "child":
        fork_child(signal.pause)
    if sys.argv[1] == "thread":
        threading.Thread(target=threading.Event().wait).start()
    if sys.argv[1] != "unrestricted":
        linux.set_process_option(linux.PR_SET_SECCOMP, linux.SECCOMP_MODE_STRICT)
    os.write(writer, b"\\0")
    os.read(0, 1)

reader, writer = os.pipe()
_unshare_pid_namespace()
init_pid = fork_child(run_init)
os.read(reader, 1)
if sys.argv[1] == "outsider":
    fork_child(signal.pause)
print(init_pid, flush=True)
signal.pause()
"""


@pytest.mark.parametrize("case", ["empty", "unrestricted", "child", "thread", "outsider"])
def test_only_a_restricted_init_without_other_processes_is_a_proof(case):
    command = [sys.executable, "-c", NAMESPACE_SCRIPT, case]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert is_namespace_empty(int(process.stdout.readline())) == (case == "empty")
        finally:
            process.kill()


def has_exited(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return ") Z " in Path(f"/proc/{pid}/stat").read_text()
    return True


@contextlib.asynccontextmanager
async def revoke_task(agent_user, prologue="", config_text=""):
    """Yield when the node is clean. Nothing that the agent postpones is due during the test."""
    prologue += """
from nodelease.agent import ownership
ownership.MAX_DEFERRAL_S = ownership.CLOSE_TIMEOUT_S = 600
"""
    async with open_site(agent_user) as site:
        site.config_path.write_text(site.config_path.read_text() + config_text)
        await site.start_daemon("-c", prologue + AGENT_SCRIPT, site.directory, agent_user)
        await site.revoke(1)
        pilot = await site.grant_to_pilot(2, user="nobody")
        pilot.launch(1, "echo partial; " + SLEEP_SCRIPT.format("task"))
        await site.wait_for_files("task")
        init_pid = find_containment(site)["init"]
        await site.revoke(3)
        assert not is_alive(site, "task")
        yield site, pilot, init_pid


@pytest.mark.parametrize("agent_user", AGENT_USERS)
def test_handoff_waits_neither_for_the_exit_of_the_init_nor_for_the_pilot(agent_user):
    async def run_test():
        async with revoke_task(agent_user) as (site, pilot, init_pid):
            assert not has_exited(init_pid)
            assert not list_children(init_pid)
            targets = [os.readlink(path) for path in Path(f"/proc/{init_pid}/fd").iterdir()]
            assert not [target for target in targets if target.startswith(str(site.directory))]
            await site.revoke(4)
            assert not pilot.messages
            await site.grant_to_pilot(5)
            assert (await pilot.receive_outcome(1)).stdout.inline == b"partial\n"
            await pilot.receive(OwnershipEnded, epoch=2)
            await wait_until(lambda: has_exited(init_pid))

    asyncio.run(run_test())


FALLBACKS = {  # Test ID: (prologue, config_text)
    "hook": ("", 'hook = [{name = "reset", command = ["true"]}]\n'),
    "no_strict_mode": ("from nodelease import linux; linux.SECCOMP_MODE_STRICT = 99", ""),
    "shared_proc": ("from nodelease import linux; linux.mount_proc = lambda: None", ""),
}


@pytest.mark.parametrize(("prologue", "config_text"), FALLBACKS.values(), ids=FALLBACKS)
def test_exit_of_the_init_is_the_fallback(prologue, config_text):
    async def run_test():
        async with revoke_task(CURRENT_USER, prologue, config_text) as (site, pilot, init_pid):
            assert has_exited(init_pid)
            await site.grant_to_pilot(4)
            assert (await pilot.receive_outcome(1)).stdout.inline == b"partial\n"

    asyncio.run(run_test())
