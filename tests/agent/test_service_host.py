"""A real service host, with a shell script in place of the pilot program."""

import asyncio
import json
import os
import select
import signal

import pytest

from nodelease.linux import open_pidfd
from nodelease.protocol.service_host import PilotProcess, RunPilots, ServiceReport
from tests.agent.harness import open_site, wait_until

HOST_SCRIPT = """
import sys
from pathlib import Path
from nodelease.agent.service_host import ServiceHost
from nodelease.config import load_site_config
from nodelease.daemon import run_daemon
directory = Path(sys.argv[1])
command = ["sh", "-c", 'echo "$@"; exec sleep 600', "pilot"]
run_daemon(ServiceHost(load_site_config(directory / "site.toml"), "h1", command, directory / "run").serve)
"""
FIRST, SECOND = PilotProcess("a", 1), PilotProcess("a", 2)


async def run_pilots(site, pilots, boot_id=None, **expected_fields):
    site.scheduler.messages.clear()
    site.scheduler.send(RunPilots(boot_id or site.hello.boot_id, pilots))
    await site.scheduler.receive(ServiceReport, **expected_fields)


def read_pids(site):
    entries = json.loads((site.directory / "run" / "pilots.json").read_text())
    return {PilotProcess(entry["name"], entry["incarnation"]): entry["pid"] for entry in entries}


def test_each_incarnation_starts_at_most_once():
    async def run_test():
        async with open_site() as site:
            await site.start_daemon("-c", HOST_SCRIPT, site.directory)
            await site.scheduler.receive(ServiceReport, running=[])
            await run_pilots(site, [FIRST], boot_id="earlier", running=[], exited=[])
            await run_pilots(site, [FIRST], running=[FIRST])
            log_path = site.directory / "run" / "pilot-a.log"
            assert await wait_until(log_path.read_text) == "--name a --incarnation 1\n"
            os.kill(read_pids(site)[FIRST], signal.SIGKILL)
            await site.scheduler.receive(ServiceReport, running=[], exited=[FIRST])
            await run_pilots(site, [FIRST], running=[], exited=[FIRST])
            assert read_pids(site) == {}

    asyncio.run(run_test())


def test_unlisted_incarnation_runs_on():
    async def run_test():
        async with open_site() as site:
            await site.start_daemon("-c", HOST_SCRIPT, site.directory)
            await run_pilots(site, [FIRST], running=[FIRST])
            await run_pilots(site, [SECOND], running=[FIRST, SECOND], exited=[])
            assert list(read_pids(site)) == [FIRST, SECOND]

    asyncio.run(run_test())


def test_many_pilots_are_reported_at_once_and_started_in_turn():
    async def run_test():
        async with open_site() as site:
            await site.start_daemon("-c", HOST_SCRIPT, site.directory)
            pilots = [PilotProcess(f"p{index}", 1) for index in range(20 * os.cpu_count())]
            await run_pilots(site, pilots, running=pilots, exited=[])
            assert pilots[-1] not in read_pids(site)
            await run_pilots(site, pilots[-1:], exited=[])
            await wait_until(lambda: pilots[-1] in read_pids(site))
            assert pilots[-2] not in read_pids(site)

    asyncio.run(run_test())


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_pilot_dies_with_its_host(signal_number):
    async def run_test():
        async with open_site() as site:
            await site.start_daemon("-c", HOST_SCRIPT, site.directory)
            await run_pilots(site, [FIRST], running=[FIRST])
            with open(open_pidfd(read_pids(site)[FIRST])) as pidfd:
                site.process.send_signal(signal_number)
                await wait_until(lambda: select.select([pidfd], [], [], 0)[0])

    asyncio.run(run_test())


SPARE_HOST_SCRIPT = """
import sys
from pathlib import Path
from nodelease.agent.service_host import ServiceHost
from nodelease.config import load_site_config
from nodelease.daemon import run_daemon
directory = Path(sys.argv[1])
program = f'''
import os, sys, time
from nodelease.pilot.__main__ import _wait_for_arguments
arguments = sys.argv[1:]
if arguments == ["--spare"]:
    open("{directory}/spare-%d" % os.getpid(), "w").close()
    arguments = _wait_for_arguments()
os.write(1, " ".join(arguments).encode() + bytes([10]))  # `print` may write the line in parts.
time.sleep(600)
'''
config, command = load_site_config(directory / "site.toml"), [sys.executable, "-c", program]
run_daemon(ServiceHost(config, "h1", command, directory / "run", keeps_spare=True).serve)
"""


def test_pilot_takes_the_spare_process_or_starts_without_a_dead_one():
    async def run_test():
        async with open_site() as site:

            def list_spare_pids():
                return {int(path.name.removeprefix("spare-")) for path in site.directory.glob("spare-*")}

            await site.start_daemon("-c", SPARE_HOST_SCRIPT, site.directory)
            [first_pid] = await wait_until(list_spare_pids)
            await run_pilots(site, [FIRST], running=[FIRST])
            log_path = site.directory / "run" / "pilot-a.log"
            assert await wait_until(log_path.read_text) == "--name a --incarnation 1\n"
            assert read_pids(site) == {FIRST: first_pid}
            [second_pid] = await wait_until(lambda: list_spare_pids() - {first_pid})
            pidfd = open_pidfd(second_pid)
            os.kill(second_pid, signal.SIGKILL)
            select.select([pidfd], [], [])
            os.close(pidfd)
            await run_pilots(site, [SECOND], running=[FIRST, SECOND])
            await wait_until(lambda: log_path.read_text().endswith("--name a --incarnation 2\n"))

    asyncio.run(run_test())
