"""A holder on a Slurm with cgroup v2 and memory limits. Only test_real_slurm.py may run it, in a guest.

The guest is too slow for a whole cluster, so the test is the holder's leader and pilot.
"""

import asyncio
import contextlib
import os

import pytest

from nodelease.config import load_site_config
from nodelease.integrations.slurm.commands import SlurmSystem
from nodelease.protocol.message import LeaderAnnouncement
from nodelease.protocol.node import AgentHello, NodeReport
from tests.agent import harness
from tests.slurm.private_slurm import BASE_PORT, run_slurm_command, start_private_slurm
from tests.slurm.slurm_site import CONFIG_LINES
from tests.slurm.support import list_holders

assert os.environ["IS_GUEST"]

MAX_MEMORY_MB = 600
CGROUP_LINES = (
    "ProctrackType=proctrack/cgroup",
    "TaskPlugin=task/cgroup",
    "TaskPluginParam=OOMKillStep",
    "SelectTypeParameters=CR_CPU_Memory",
    f"MaxMemPerNode={MAX_MEMORY_MB}",
    "DefMemPerNode=300",
    "MessageTimeout=60",
    f"NodeName=n1 Port={BASE_PORT + 1} CPUs=2 RealMemory=1000",
)
CGROUP_CONFIG = "CgroupPlugin=cgroup/v2\nIgnoreSystemd=yes\nConstrainRAMSpace=yes\n"


@pytest.fixture(scope="module")
def slurm():
    with start_private_slurm(
        1, 2, [*CONFIG_LINES, *CGROUP_LINES], files={"cgroup.conf": CGROUP_CONFIG}
    ) as slurm:
        yield slurm


@contextlib.asynccontextmanager
async def open_holder(slurm):
    """Yield the site and the pilot of a holder that the bridge's own code has submitted."""
    async with harness.open_site() as site:
        with site.config_path.open("a") as config_file:
            config_file.write('pool = {partition = "pool", max_nodes = 1}\n')
        system = SlurmSystem(
            load_site_config(site.config_path).pool, site.config_path, site.directory / "output"
        )
        system.prepare_submissions()
        system.submit_holders(1, [], "")
        try:
            site.hello = await site.scheduler.receive(AgentHello)
            site.scheduler.send(LeaderAnnouncement(1))
            await site.scheduler.receive(NodeReport, state="clean")
            yield site, await site.grant_to_pilot(1)
        finally:
            print(run_slurm_command("squeue", "--states=all"))
            for path in (*site.directory.glob("output/holders/*.log"), *slurm.directory.glob("*.log")):
                print(f"--- {path.name}", *path.read_text().splitlines()[-15:], sep="\n")
            run_slurm_command("scancel", "--user=root")


@pytest.fixture(autouse=True)
def name_agent_after_its_node(monkeypatch):
    monkeypatch.setattr(harness, "AGENT", harness.Identity("agent", "n1"))


def test_task_that_exhausts_the_permitted_memory_fails_and_its_holder_lives(slurm):
    async def run_test():
        async with open_holder(slurm) as (site, pilot):
            assert site.hello.description.memory_mb == MAX_MEMORY_MB
            holders = list_holders("RUNNING")
            pilot.launch(1, f"perl -e '$x = \"x\"; $x x= shift() << 20' {2 * MAX_MEMORY_MB} | cat")
            outcome = await pilot.receive_outcome(1)
            assert outcome.kind == "exited" and outcome.exit_code and "memory" in outcome.kill_reason
            pilot.launch(2, "cat /proc/self/cgroup")
            assert (await pilot.receive_outcome(2)).exit_code == 0
            assert list_holders("RUNNING") == holders

    asyncio.run(run_test())


def test_exit_after_the_signal_of_slurm_is_no_result(slurm):
    """cgroup v2 states no order of its processes, and the sentinel must get the signal before each task."""

    async def run_test():
        async with open_holder(slurm) as (site, pilot):
            for task_id in (1, 2):
                pilot.launch(task_id, f"trap 'exit 0' TERM; touch started{task_id}; sleep 3000 & wait")
            await site.wait_for_files("started1", "started2")
            await asyncio.to_thread(run_slurm_command, "scancel", *list_holders("RUNNING"))
            for task_id in (1, 2):
                assert (await pilot.receive_outcome(task_id)).kind in ("reclaimed", "lost")

    asyncio.run(run_test())
