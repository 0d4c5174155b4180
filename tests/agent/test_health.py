"""Periodic health hooks, on a real agent."""

import asyncio
import json

from nodelease.protocol.node import NodeReport
from tests.agent.harness import open_site

SCRIPT = (
    'if [ -e "$0/fail" ]; then echo "GPU 2 is missing"; exit 3; fi; if [ -e "$0/hang" ]; then sleep 600; fi'
)
FAILURE = "hook 'gpu' exited with code 3: GPU 2 is missing"


def format_health_hook(directory, timeout_s=60):
    command = json.dumps(["sh", "-c", SCRIPT, str(directory)])
    return f'\n[[health_hook]]\nname = "gpu"\ncommand = {command}\ninterval_s = 0.05\n{timeout_s=}\n'


def test_reports_carry_the_error_from_the_first_one_until_the_hook_passes():
    async def run_test():
        async with open_site() as site:
            with site.config_path.open("a") as file:
                file.write(format_health_hook(site.work_directory, timeout_s=2))
            (site.work_directory / "fail").touch()
            await site.start_daemon()
            assert (await site.scheduler.receive(NodeReport)).health_error == FAILURE

            (site.work_directory / "fail").unlink()
            await site.scheduler.receive(NodeReport, state="clean", health_error="")
            await site.grant_to_pilot(1)
            (site.work_directory / "hang").touch()
            error = "hook 'gpu' exceeded timeout_s=2"
            await site.scheduler.receive(NodeReport, state="owned", health_error=error)
            assert (await site.revoke(2)).health_error == error  # A hook that hangs delays no proof.

    asyncio.run(run_test())
