"""Tasks end soon after their grace, whatever the agent and the init do."""

import asyncio
import os
import signal

import pytest

from nodelease.agent.containment import close_timeout
from nodelease.agent.containment.process_table import is_stopped
from nodelease.linux import iterate_descendants, list_children
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import Revoke
from tests.agent.harness import open_patched_site
from tests.agent.test_containment import LOCK, is_alive

SCRIPT = LOCK.format("task") + "trap : TERM; touch ready; while :; do sleep 0.1; done"
# The init stays runnable in its notice, and never reads the close.
BUSY_INIT_SCRIPT = """
from nodelease.agent.containment import close_timeout
from nodelease.agent.supervisor import notice
close_timeout._MAX_KILL_CPU_TIME_S = {max_cpu_time_s}
def spin_forever(*arguments):
    while True:
        pass
notice.Notice.__init__ = spin_forever
"""


async def revoke_running_task(site):
    (await site.grant_to_pilot(1)).launch(1, SCRIPT)
    await site.wait_for_files("ready")
    site.scheduler.send(Revoke(2, read_clock_s(), read_clock_s() + 2))


async def wait_until(condition):
    async with asyncio.timeout(20):  # Less than the sum of the extensions.
        while not condition():
            await asyncio.sleep(0.05)


@pytest.mark.parametrize("is_starved", [False, True])
def test_tasks_of_a_busy_init_are_killed_and_those_of_a_starved_one_are_stopped(is_starved):
    async def run_test():
        async with open_patched_site(
            BUSY_INIT_SCRIPT.format(max_cpu_time_s=600 if is_starved else 0.1)
        ) as site:
            await revoke_running_task(site)
            if is_starved:
                await wait_until(lambda: any(map(is_stopped, iterate_descendants(site.process.pid))))
                assert is_alive(site, "task")
                site.process.kill()
            await wait_until(lambda: not is_alive(site, "task"))

    asyncio.run(run_test())


def test_tasks_are_killed_while_the_agent_and_the_keeper_are_stopped():
    prologue = """
import os, signal
from nodelease.agent.fence import Fence
Fence._close_containment = lambda *arguments: os.kill(os.getpid(), signal.SIGSTOP)
"""

    async def run_test():
        async with open_patched_site(prologue) as site:
            await revoke_running_task(site)
            try:
                await wait_until(lambda: is_stopped(site.process.pid))
                for pid in list_children(site.process.pid):
                    os.kill(pid, signal.SIGSTOP)
                await wait_until(lambda: not is_alive(site, "task"))
            finally:
                site.process.kill()

    asyncio.run(run_test())


@pytest.mark.parametrize("is_exiting", [False, True])
def test_sleeping_init_is_spared_while_an_exiting_process_waits_for_a_core(is_exiting, monkeypatch):
    init_pid, daemon_pid = 10, 11
    states = {init_pid: {b"S"}, daemon_pid: {b"R"}}
    monkeypatch.setattr(close_timeout, "read_thread_states", states.get)
    monkeypatch.setattr(close_timeout, "read_cpu_time_s", lambda pid: 0.0)
    monkeypatch.setattr(close_timeout, "iterate_descendants", lambda pid: [daemon_pid])
    monkeypatch.setattr(close_timeout, "is_exiting", lambda pid: is_exiting)
    monkeypatch.setattr(close_timeout, "open_tagged_process", lambda pid, daemon_tag: None)
    delays_s = list(close_timeout.iterate_extensions(init_pid, 0, 0.0, max_count=3))
    assert delays_s.count(close_timeout.CLOSE_TIMEOUT_S) == (3 if is_exiting else 0)
