"""The session, the keyring, the time limit and the result directory of a task on one real agent."""

import asyncio
import os
import platform
import signal
import sys

import pytest

from nodelease.results.directories import STAGING_VARIABLE
from tests.agent.harness import open_patched_site, wait_until
from tests.agent.test_containment import is_alive

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only a root agent has several accounts")
ADD_KEY_NUMBER, KEYCTL_NUMBER = {"x86_64": (248, 250), "aarch64": (217, 219)}[platform.machine()]
# As under systemd's default, KeyringMode=private.
SESSION_KEYRING_SCRIPT = f"import ctypes\nassert ctypes.CDLL(None).syscall({KEYCTL_NUMBER}, 1, None) > 0\n"
# It prints whether its session keyring (-3) has the key, before and after adding it. 10 is KEYCTL_SEARCH.
KEY_PROGRAM = f"""
import ctypes
call, keyring = ctypes.CDLL(None).syscall, ctypes.c_long(-3)
print(call({KEYCTL_NUMBER}, 10, keyring, b"user", b"ticket", None) > 0)
call({ADD_KEY_NUMBER}, b"user", b"ticket", b"x", ctypes.c_long(1), keyring)
print(call({KEYCTL_NUMBER}, 10, keyring, b"user", b"ticket", None) > 0)
"""


def run_task(command, **grant_fields):
    async def run():
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1, **grant_fields)
            pilot.launch(1, command)
            return await pilot.receive_outcome(1)

    return asyncio.run(run())


@pytest.mark.parametrize(
    "program",
    [
        "import os; os.setpgrp()",
        "import os; a, b = os.openpty(); open(os.ttyname(b), 'rb').close(); os.close(a)",
    ],
    ids=["process_group", "terminal"],
)
def test_command_is_no_session_leader(program):
    outcome = run_task((sys.executable, "-c", program))
    assert (outcome.kind, outcome.exit_code) == ("exited", 0)


@needs_root
def test_owner_finds_no_key_of_the_former_in_its_session_keyring():
    async def run_tasks():
        async with open_patched_site(SESSION_KEYRING_SCRIPT) as site:
            for epoch in (1, 3):
                pilot = await site.grant_to_pilot(epoch)
                pilot.launch(epoch, (sys.executable, "-c", KEY_PROGRAM))
                assert (await pilot.receive_outcome(epoch)).stdout.inline == b"False\nTrue\n"
                await site.revoke(epoch + 1)

    asyncio.run(run_tasks())


def test_time_limit_applies_while_the_agent_is_stopped():
    async def run():
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "exec 9> task.lock; flock 9; touch started; exec sleep 600", time_limit_s=5)
            await site.wait_for_files("started")
            site.process.send_signal(signal.SIGSTOP)
            await wait_until(lambda: not is_alive(site, "task"))
            site.process.send_signal(signal.SIGCONT)
            assert (await pilot.receive_outcome(1)).kind == "timed_out"

    asyncio.run(run())


@needs_root
@pytest.mark.parametrize(
    "script",
    ["mkdir -m 111 ../../project; ln -s ../../project input", "touch shadow; chmod 000 shadow"],
    ids=["link_to_an_unreadable_directory", "unreadable_file"],
)
def test_unreadable_entry_in_a_result_directory_is_no_failure(script):
    async def run():
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1, user="nobody")
            environment = {STAGING_VARIABLE: str(site.work_directory / "staging")}
            pilot.launch(
                1, f"set -e; mkdir -p staging/1.1; cd staging/1.1; {script}", environment=environment
            )
            outcome = await pilot.receive_outcome(1)
            assert (outcome.kind, outcome.exit_code) == ("exited", 0), outcome.stderr

    asyncio.run(run())
