"""Commands that lose a process to the OOM killer. A file stands for its counter; see check_cgroups.py."""

import asyncio
import contextlib
import shlex
import sys

import pytest

from nodelease.launch.oom_kills import OOM_EXIT_CODE, SHARED_OOM_REASON, find_counter_path
from nodelease.protocol.attempts import AttemptId, Launch
from nodelease.protocol.message import Command
from tests.agent.harness import AGENT_SCRIPT, CURRENT_USER, open_site
from tests.launch.test_agent import PATCH, run_ranks

COUNTER_SCRIPT = """
from nodelease.launch import oom_kills
oom_kills.find_counter_path = lambda: {!r}
"""
KILL = "printf 'oom 8\\noom_kill 8\\n' 1<> counter; kill -9 $$"
PIPELINE = f"sh -c {shlex.quote(f'echo row; {KILL}')} | sort"
WORKER_PROGRAM = """
import os, socket
channel = socket.socket(fileno=0)
while request := socket.recv_fds(channel, 1000, 2)[0]:
    os.system(request.partition(b"\\n")[2])
    channel.send(bytes(1))
"""


@contextlib.asynccontextmanager
async def open_node():
    async with open_site() as site:
        (counter_path := site.work_directory / "counter").write_text("oom 7\noom_kill 7\n")
        prologue = COUNTER_SCRIPT.format(str(counter_path))
        server_program = prologue + "import runpy; runpy.run_module('nodelease.launch', run_name='__main__')"
        (server_path := site.directory / "server").write_text(
            f"#!/bin/sh\nexec {shlex.join([sys.executable, '-c', server_program])}\n"
        )
        server_path.chmod(0o755)
        prologue += PATCH.format(repr(str(server_path)))
        await site.start_daemon("-c", prologue + AGENT_SCRIPT, site.directory, CURRENT_USER)
        yield site


@pytest.mark.parametrize("is_worker", [False, True], ids=["task", "worker"])
def test_attempt_with_a_killed_child_fails_and_the_next_succeeds(is_worker):
    async def run_test():
        async with open_node() as site:
            pilot, outcomes = await site.grant_to_pilot(1), []
            for task_id, script in enumerate(["true", PIPELINE, "true"], 1):
                argv = (sys.executable, "-c", WORKER_PROGRAM) if is_worker else ("sh", "-c", script)
                request = script.encode() if is_worker else None
                command = Command(argv, str(site.work_directory), worker_request=request)
                pilot.send(Launch(pilot.create_authority(), AttemptId(task_id, 1), command))
                outcomes.append(await pilot.receive_outcome(task_id))
            assert [outcome.is_oom_suspect for outcome in outcomes] == [False, True, False]
            return [(outcome.exit_code, outcome.kill_reason) for outcome in outcomes]

    assert asyncio.run(run_test()) == [(0, ""), (OOM_EXIT_CODE, SHARED_OOM_REASON), (0, "")]


@pytest.mark.parametrize("ending", ["timeout -s KILL 0.01 sleep 600", "kill -9 $$"])
def test_sigkill_of_another_task_does_not_account_for_the_kill_in_a_pipeline(ending):
    async def run_test():
        async with open_node() as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, f"touch started; until test -e killed; do sleep 0.01; done; {ending}")
            await site.wait_for_files("started")
            pilot.launch(2, f"{PIPELINE}; touch killed; until test -e finish; do sleep 0.01; done")
            assert (await pilot.receive_outcome(1)).exit_code in (-9, OOM_EXIT_CODE)
            (site.work_directory / "finish").touch()
            outcome = await pilot.receive_outcome(2)
            assert (outcome.exit_code, outcome.kill_reason) == (OOM_EXIT_CODE, SHARED_OOM_REASON)

    asyncio.run(run_test())


def test_killed_task_does_not_account_for_the_later_kill_in_another():
    """Task 1 ends only after task 2, which has started after the first kill, has lost a process."""
    wait_script = "touch started.$0; until test -e finish.$0; do sleep 0.01; done"

    async def run_test():
        async with open_node() as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("sh", "-c", f"{PIPELINE}; {wait_script}; exit 137", "1"))
            await site.wait_for_files("started.1")
            pilot.launch(2, ("sh", "-c", f"{PIPELINE.replace('8', '9')}; {wait_script}", "2"))
            await site.wait_for_files("started.2")
            for task_id in (1, 2):
                (site.work_directory / f"finish.{task_id}").touch()
                outcome = await pilot.receive_outcome(task_id)
                assert outcome.is_oom_suspect == (task_id == 2)
                assert (outcome.exit_code, outcome.kill_reason) == (OOM_EXIT_CODE, SHARED_OOM_REASON)

    asyncio.run(run_test())


@pytest.mark.parametrize("is_step", [False, True], ids=["rank", "step"])
def test_run_with_a_killed_child_fails(is_step):
    step = [sys.executable, "-m", "nodelease", "exec", "--", "sh", "-c", PIPELINE]

    async def run_test():
        async with open_node() as site:
            script = f"{shlex.join(step) if is_step else PIPELINE}; echo $? > code"
            addresses = {0: f"127.0.0.1:{site.hello.description.launch_port}"}
            report = await run_ranks(site, ("sh", "-c", script), is_once=is_step, peer_addresses=addresses)
            assert report.exit_code == OOM_EXIT_CODE and report.kill_reason == SHARED_OOM_REASON
            assert int((site.work_directory / "code").read_text()) == (OOM_EXIT_CODE if is_step else 0)

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("membership", "expected_name"),
    [
        ("0::/job/step/task", "job/step/memory.events"),
        ("5:cpu:/job\n4:memory:/job/step\n0::/", "memory/job/step/memory.oom_control"),
        ("4:memory:/outside/the/container", "memory/memory.oom_control"),
        ("0::/", "/proc/vmstat"),
    ],
)
def test_counter_is_that_of_the_smallest_memory_cgroup(tmp_path, membership, expected_name):
    for name in ("job", "job/step", "memory", "memory/job/step"):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / ("memory.oom_control" if name.startswith("memory") else "memory.events")).touch()
    (tmp_path / "cgroup").write_text(membership + "\n")
    assert find_counter_path(tmp_path / "cgroup", tmp_path) == tmp_path / expected_name
