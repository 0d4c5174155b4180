"""Which of the machine's directories the end of a command lists."""

import asyncio

from tests.agent.harness import open_patched_site

# A listing of the machine's directory fails here. On a busy machine it blocks behind mounts.
FAILED_LISTING_SCRIPT = """
import contextlib, os
scandir, statuses = os.scandir, [os.stat("/tmp"), os.stat("/dev/shm")]
def fail_listing():
    raise OSError("the machine's directory was listed")
    yield
def scan_directory(path="."):
    if os.getpid() == 1 and any(os.path.samestat(os.stat(path), status) for status in statuses):
        return contextlib.nullcontext(fail_listing())
    return scandir(path)
os.scandir = scan_directory
"""


def test_only_a_command_with_private_entries_lists_the_directory_of_the_machine():
    async def run_tasks():
        async with open_patched_site(FAILED_LISTING_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "touch $TMPDIR/file")
            assert (await pilot.receive_outcome(1)).exit_code == 0
            pilot.launch(2, "cd /dev && touch shm/file")
            assert (await pilot.receive_outcome(2)).exit_code != 0

    asyncio.run(run_tasks())
