"""The keeper's handle forks, so it runs in a process of its own."""

import subprocess
import sys

# An agent that stalls past the timeout of a reused keeper runs that timer before it reads the answer.
SCRIPT = """
import asyncio, pathlib, select, sys
from nodelease import linux
from nodelease.agent.containment.init_handle import Containment
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.containment.keeper_handle import KeeperHandle
from nodelease.agent.process_tags import compute_daemon_tag
from nodelease.agent.spool import Spool

async def create_containment(directory):
    linux.set_process_option(linux.PR_SET_CHILD_SUBREAPER, 1)
    tag = compute_daemon_tag(directory, ("agent", "node1"))
    settings = ContainmentSettings(tag, Spool(pathlib.Path(directory)), directory)
    keeper = KeeperHandle(settings)
    containment = Containment(settings, lambda _: None, lambda _: None, keeper)
    await asyncio.sleep(0)
    select.select([keeper._socket], [], [])
    keeper.kill()
    await containment.is_settled.wait()
    print(repr(containment.error), containment._keeper is not keeper)
    containment.kill()
    await containment.task

asyncio.run(create_containment(sys.argv[1]))
"""


def test_keeper_that_is_killed_after_its_answer_is_replaced(tmp_path):
    assert subprocess.check_output([sys.executable, "-c", SCRIPT, tmp_path], text=True) == "'' True\n"
