"""A hung `archive_directory` ends a query with an error, and takes no thread of the event loop."""

import asyncio
import os
import threading
from types import SimpleNamespace

import pytest

from nodelease.protocol.errors import NodeleaseError
from nodelease.scheduler.events import archive


def test_read_of_a_hung_segment_times_out_in_a_daemon_thread(tmp_path, monkeypatch):
    monkeypatch.setattr(archive, "READ_TIMEOUT_S", 0.05)
    config = SimpleNamespace(archive_directory=str(tmp_path), scheduler=[], store_quota_mb=1)
    name = archive.SegmentName(0, 1, 5, 0)
    (tmp_path / "events").mkdir()
    os.mkfifo(path := tmp_path / "events" / name.format())
    earlier_threads = set(threading.enumerate())

    async def read_segment():
        try:
            with pytest.raises(NodeleaseError, match="has not answered"):
                await asyncio.wait_for(archive.EventArchive(config, None).read_segment(name), 60)
            assert {thread.daemon for thread in set(threading.enumerate()) - earlier_threads} == {True}
        finally:
            path.write_bytes(b"")

    asyncio.run(read_segment())
