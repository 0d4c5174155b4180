"""A submission is invalid only if the publisher has found that its result directory is not writable."""

import asyncio
import getpass
import signal

import pytest

from nodelease.pilot.publisher import Publisher
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.errors import InvalidInputError, UnavailableError
from nodelease.results import publisher_process


def test_paused_publisher_makes_a_submission_unavailable(tmp_path, monkeypatch):
    async def check_directories():
        process = publisher_process.PublisherProcess(getpass.getuser())
        publisher = Publisher(None, None, TaskQueue(), "p-a", process)
        monkeypatch.setattr(publisher_process, "REPLY_TIMEOUT_S", 120)
        with pytest.raises(InvalidInputError, match="not a writable directory"):
            await publisher.require_writable_directory("/dev/null/out/.attempts-p")
        (child := await process._start_process()).send_signal(signal.SIGSTOP)
        monkeypatch.setattr(publisher_process, "REPLY_TIMEOUT_S", 0.1)
        try:
            with pytest.raises(UnavailableError, match="has not answered"):
                await publisher.require_writable_directory(f"{tmp_path}/.attempts-p")
        finally:
            child.kill()
            await child.wait()

    asyncio.run(check_directories())
