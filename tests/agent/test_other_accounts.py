"""Commands that change their real user id, as `sudo` does. kill(2) then refuses a sender of the former id."""

import asyncio
import os
import pwd
import shutil

import pytest

from nodelease.protocol.attempts import AttemptId, Cancel
from tests.agent.harness import CURRENT_USER, open_site

UNUSED_USER_ID = 65533

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to create a set-user-ID program")


def test_process_of_another_account_dies_with_its_attempt():
    async def run_test():
        async with open_site(CURRENT_USER) as site:
            if os.statvfs(site.work_directory).f_flag & os.ST_NOSUID or not shutil.which("setpriv"):
                pytest.skip("needs setpriv, and a temporary directory without nosuid")
            program = shutil.copy(shutil.which("setpriv"), site.work_directory)
            os.chown(program, UNUSED_USER_ID, pwd.getpwnam("nobody").pw_gid)
            os.chmod(program, 0o4750)
            site.work_directory.chmod(0o777)
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1, user="nobody")
            script = f"exec ./setpriv --reuid={UNUSED_USER_ID} sh -c 'touch {{}}; exec sleep 600'"
            pilot.launch(1, script.format("main"))
            await site.wait_for_files("main")
            pilot.send(Cancel(pilot.create_authority(), AttemptId(1, 1)))
            assert (await pilot.receive_outcome(1)).kind == "cancelled"

            wait_script = "until [ -e orphan ]; do sleep 0.01; done; grep ^CapPrm /proc/self/status"
            pilot.launch(2, f"({script.format('orphan')}) & {wait_script}")
            assert (await pilot.receive_outcome(2)).stdout.inline.split() == [b"CapPrm:", b"0" * 16]

    asyncio.run(run_test())


def test_other_account_reports_a_checkpoint_in_a_private_run_directory():
    async def run_test():
        async with open_site(CURRENT_USER) as site:
            (site.work_directory.parent / "run").mkdir(mode=0o700, exist_ok=True)
            (site.work_directory.parent / "run").chmod(0o700)  # As that of a holder job is.
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE")
            outcome = await pilot.receive_outcome(1)
            assert (outcome.exit_code, outcome.saved_s > 0) == (0, True), outcome

    asyncio.run(run_test())
