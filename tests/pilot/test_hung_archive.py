import asyncio
import os
from types import SimpleNamespace

from nodelease.pilot.log.storage import SiteStorage

READ_COUNT = 40  # The default executor of an event loop has at most 32 threads.


def test_hung_reads_of_the_archive_leave_a_thread_for_the_compression_of_a_commit(tmp_path):
    os.mkfifo(path := tmp_path / "segment")

    async def run_test():
        storage = SiteStorage(None, SimpleNamespace(term=1), "queue", str(tmp_path))
        reads = [asyncio.create_task(storage.read_file(path.name, [])) for _ in range(READ_COUNT)]
        await asyncio.sleep(0)  # Each read has been submitted.
        done, _ = await asyncio.wait([asyncio.create_task(storage.run_in_thread(int))], timeout=60)
        assert not any(read.done() for read in reads)
        with open(path, "r+b", buffering=0):
            await asyncio.gather(*reads)
        assert done

    asyncio.run(run_test())
