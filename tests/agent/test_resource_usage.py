"""The peak memory of an attempt is true or unknown."""

import asyncio
import shlex
import sys

import pytest

from nodelease.protocol.attempts import AttemptId, Cancel
from tests.agent.harness import open_site

SIZE_BYTES = 200 * 2**20
PROGRAM = f"import time; data = b'x' * {SIZE_BYTES}; open('loaded', 'w'); time.sleep(600)"
ALLOCATION = shlex.join([sys.executable, "-c", PROGRAM])


def test_command_that_is_smaller_than_its_init_has_no_peak():
    async def run_task():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("echo",))
            return await pilot.receive_outcome(1)

    assert asyncio.run(run_task()).peak_memory_bytes is None


@pytest.mark.parametrize("launcher", ["", "setsid"])
def test_peak_of_a_killed_script_is_never_that_of_its_shell(launcher):
    large_shell = "x=$(head -c 50M /dev/zero | tr '\\0' x); unset x; "  # Larger than the init.

    async def run_task():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("dash", "-c", f"{large_shell}{launcher} {ALLOCATION}; true"))
            await site.wait_for_files("loaded")
            pilot.send(Cancel(pilot.create_authority(), AttemptId(1, 1)))
            return await pilot.receive_outcome(1)

    peak_bytes = asyncio.run(run_task()).peak_memory_bytes
    if peak_bytes is None:  # The child has died with its process group before the init could list it.
        assert not launcher
    else:
        assert SIZE_BYTES < peak_bytes < 1.5 * SIZE_BYTES


def test_leftover_process_counts():
    program = f"import time\nwhile time.process_time() < 0.5: pass\n{PROGRAM}"
    script = '"$@" & until [ -e loaded ]; do sleep 0.1; done'

    async def run_task():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, ("sh", "-c", script, "sh", "setsid", sys.executable, "-c", program))
            return await pilot.receive_outcome(1)

    outcome = asyncio.run(run_task())
    assert outcome.cpu_time_s >= 0.48 and SIZE_BYTES < outcome.peak_memory_bytes < 1.5 * SIZE_BYTES
