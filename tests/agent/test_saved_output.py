"""Output that was readable once stays readable."""

import asyncio
import os
from pathlib import Path

from nodelease.agent.output.copier import CopierReply, SyncDirectory
from nodelease.agent.output.copier_handle import CopierHandle
from nodelease.agent.output.saver import OutputSaver
from nodelease.agent.output.staging import CopyJob, UnsavedFiles
from nodelease.protocol.attempts import AttemptId, Outcome
from tests.agent.harness import QUEUE_ID, list_children, open_patched_site, wait_until

FAILED_TRUNCATION_SCRIPT = """
import os
def fail_truncation(*_):
    raise OSError(5, "unexpected ftruncate")
os.ftruncate = fail_truncation
"""


def test_restarted_copier_does_not_truncate_its_copy():
    async def run_task():
        async with open_patched_site(FAILED_TRUNCATION_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "head -c 9000 /dev/zero; until test -e resumed; do sleep 0.01; done")
            path = site.directory / "output/tasks" / QUEUE_ID / "1.1.stdout"
            await wait_until(lambda: path.exists() and path.stat().st_size == 9000)
            children = list_children(site.process.pid)
            [pid] = (pid for pid in children if "nodelease-copy" in Path(f"/proc/{pid}/comm").read_text())
            os.kill(pid, 9)
            (site.work_directory / "resumed").touch()
            assert (await pilot.receive_outcome(1)).output_error == ""
            assert path.read_bytes() == bytes(9000)

    asyncio.run(run_task())


def test_copied_stream_is_readable_during_the_sync_of_the_result_directory(tmp_path, monkeypatch):
    async def send_request(_, request):
        if isinstance(request, SyncDirectory):
            await asyncio.Event().wait()
        return CopierReply(data=b"copied")

    async def read_stream():
        saver, chunks = OutputSaver(tmp_path, print, lambda _: None), asyncio.Queue()
        job = CopyJob("job", 1, "/output/1.1.stdout", False, None)
        outcome = Outcome(AttemptId(1, 1), 1, "exited", 0, 1.0)
        saver.save_outcome(outcome, UnsavedFiles([(job, 6)], "/results", None), print)
        for _ in range(10):
            await asyncio.sleep(0)
        assert saver.read_stream("/1.1.stdout", 0, chunks.put_nowait)
        assert await chunks.get() == b"copied"

    monkeypatch.setattr(CopierHandle, "send_request", send_request)
    asyncio.run(read_stream())
