"""A run's processes on one real agent, with the test as its scheduler."""

import asyncio
import signal

import pytest

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeReport, RankCommand
from nodelease.verify.worlds import write_pmi_program
from tests.agent.harness import AGENT_SCRIPT, open_site, wait_until

PATCH = "import types, nodelease.agent.runs.ranks as r; r.sys = types.SimpleNamespace(executable={})\n"


async def run_ranks(site, argv, **fields):
    """Return the node's last report."""
    command = Command(argv, str(site.work_directory))
    log_path = str(site.directory / "output/0.log")
    rank_command = RankCommand(command, read_clock_s() + 60, log_path, **({"node_list": "node1"} | fields))
    site.send_grant(1, queue_id="", rank_command=rank_command)
    reports = site.scheduler.messages
    return await wait_until(
        lambda: next((m for m in reports if isinstance(m, NodeReport) and m.exit_code is not None), None)
    )


@pytest.mark.parametrize("expected_devices", [["0,1"], ["0", "1"], ["0", "0", "1", "1"]])
def test_ranks_share_the_gpus(expected_devices):
    async def run_test():
        async with open_site() as site:
            await site.start_daemon()
            argv = ("sh", "-c", "printf %s $CUDA_VISIBLE_DEVICES > $NODELEASE_RANK")
            assert (await run_ranks(site, argv, ranks_per_node=len(expected_devices))).exit_code == 0
            assert [path.read_text() for path in sorted(site.work_directory.iterdir())] == expected_devices

    asyncio.run(run_test())


def test_step_server_that_is_slow_to_die_at_the_walltime_does_not_hide_the_exit():
    prologue = """
from nodelease.agent.handles import handle
from nodelease.agent.supervisor import reaper
# The step server outlives the close, and so does the containment.
reaper.Reaper.kill_all_processes = lambda *_: None
handle.Containment.kill = lambda self: None
handle.Containment.set_kill_timer = lambda self, *_, original=handle.Containment.set_kill_timer: (
    original(self, float("inf"), float("inf"))
)
"""

    async def run_test():
        async with open_site() as site:
            (server_path := site.directory / "server").write_text("#!/bin/sh\nexec sleep 600\n")
            server_path.chmod(0o755)
            script = prologue + PATCH.format(repr(str(server_path))) + AGENT_SCRIPT
            await site.start_daemon("-c", script, site.directory, site.agent_user)
            log_path, end_by_s = str(site.directory / "output/0.log"), read_clock_s() + 4
            rank = RankCommand(
                Command(("sh", "-c", "exit 3")), end_by_s, log_path, node_list="node1", is_once=True
            )
            site.send_grant(1, queue_id="", rank_command=rank, end_by_s=end_by_s)
            return await site.scheduler.receive(NodeReport, state="ended")

    assert asyncio.run(run_test()).exit_code == 3


CASES = {  # Test ID: (interpreter, expected_failure)
    "no_interpreter": ("'/missing'", "the step server on node1: exit code 127"),
    "old_scheduler": ("sys.executable", "cannot reach node2: it has no launch port"),
}


@pytest.mark.parametrize(("interpreter", "expected_failure"), CASES.values(), ids=CASES)
def test_world_that_cannot_form_is_an_error(interpreter, expected_failure):
    async def run_test():
        async with open_site() as site:
            script = AGENT_SCRIPT.replace("run_agent(config", PATCH.format(interpreter) + "run_agent(config")
            await site.start_daemon("-c", script, site.directory, site.agent_user)
            argv = (str(write_pmi_program(site.work_directory)),)
            report = await run_ranks(site, argv, node_count=2, node_list="node[1-2]")
            assert report.failure.startswith(expected_failure)
            assert report.exit_code == -signal.SIGKILL

    asyncio.run(run_test())
