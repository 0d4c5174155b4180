"""Nothing of a former owner or of a hook affects the next owner."""

import asyncio
import json
import sys

import pytest

from nodelease.protocol.node import NodeReport
from tests.agent.harness import open_site
from tests.agent.test_containment import DAEMON, WAIT_FOR, is_alive
from tests.scheduler.harness import Cluster


def add_hook(site, script):
    command = json.dumps(["sh", "-c", f"cd {site.work_directory}; {script}"])
    with site.config_path.open("a") as file:
        file.write(f'\n[[hook]]\nname = "test"\ncommand = {command}\n')


async def start_agent(site):
    await site.start_daemon()
    await site.scheduler.receive(NodeReport, state="clean")


def test_daemon_of_a_hook_is_dead_when_the_node_is_clean():
    async def run_test():
        async with open_site() as site:
            add_hook(site, (DAEMON + WAIT_FOR).format("daemon"))
            await start_agent(site)
            assert not is_alive(site, "daemon")

    asyncio.run(run_test())


def test_hooks_get_the_former_owner_once_after_a_restart():
    async def run_test():
        async with open_site() as site:
            add_hook(site, "echo $NODELEASE_FORMER_OWNER >> owners")
            await start_agent(site)
            await site.grant_to_pilot(1)
            for _ in range(2):
                site.process.kill()
                await start_agent(site)
            assert (site.work_directory / "owners").read_text().splitlines() == ["", "pilot:p", ""]

    asyncio.run(run_test())


def test_faulty_report_of_an_earlier_epoch_does_not_end_the_ownership():
    cluster = Cluster(4)
    cluster.start_pilot("a", 4)
    grant = cluster.allocations["a"].nodes[0]
    report = NodeReport(grant.epoch - 1, "faulty", cluster.now_s)
    cluster.scheduler.handle_agent_message(grant.node, report, cluster.now_s)
    cluster.advance_time(5)
    assert (grant.node, grant.epoch) in [(each.node, each.epoch) for each in cluster.allocations["a"].nodes]


@pytest.mark.xfail(
    reason="a pilot's tasks on a node share a session, so `pkill -s 0` reaches the others",
    raises=AssertionError,
)
def test_each_task_has_its_own_session():
    async def run_test():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            for task_id in (1, 2):
                pilot.launch(task_id, "read _ _ _ _ _ session _ < /proc/self/stat; echo $session >> sessions")
                await pilot.receive_outcome(task_id)
            assert len(set((site.work_directory / "sessions").read_text().split())) == 2

    asyncio.run(run_test())


def test_flags_and_locks_of_standard_input_do_not_reach_the_next_owner():
    program = "import fcntl, os; print(open('/proc/self/fdinfo/0').read()); "
    program += "os.set_blocking(0, False); fcntl.flock(0, fcntl.LOCK_SH)"

    async def run_test():
        async with open_site() as site:
            await site.start_daemon()
            descriptions = []
            for epoch in (1, 3):
                pilot = await site.grant_to_pilot(epoch)
                pilot.launch(epoch, (sys.executable, "-c", program))
                lines = (await pilot.receive_outcome(epoch)).stdout.inline.splitlines()
                descriptions.append([line for line in lines if line.startswith((b"flags", b"lock"))])
                await site.revoke(epoch + 1)
            assert descriptions[0] == descriptions[1] != []

    asyncio.run(run_test())
