"""A short-lived child of the agent that acts on the memory of an owner's processes."""

import asyncio
import os
import signal
from collections.abc import Callable

from nodelease import linux
from nodelease.agent.forking import fork_detached_child
from nodelease.agent.process_tags import set_daemon_tag
from nodelease.agent.reaping import reap_child
from nodelease.agent.succession import wait_until_readable


class Child:
    """Calls `function` in a new process, with a function by which it reports that it is ready.

    The child dies with the agent, whose successor waits for its exit. Creating it may raise OSError.
    """

    def __init__(self, name: bytes, daemon_tag: int, function: Callable[[Callable[[], None]], None]) -> None:
        agent_pid, (reader, writer) = os.getpid(), os.pipe()

        def run_child() -> None:
            linux.bind_to_parent(agent_pid)
            set_daemon_tag(daemon_tag)
            function(lambda: os.close(writer))

        try:
            pid = fork_detached_child(name, writer, run_child)
        except OSError:
            os.close(reader)
            raise
        finally:
            os.close(writer)
        self._pidfd = linux.open_pidfd(pid)  # `writer` has left a descriptor free.
        self.ready = asyncio.create_task(_wait_for_close(reader))  # Also done after its exit.
        self.exited = asyncio.create_task(self._reap())

    def kill(self) -> None:
        if not self.exited.done():
            linux.signal_pidfd(self._pidfd, signal.SIGKILL)

    async def _reap(self) -> None:
        try:
            await wait_until_readable(self._pidfd)
        except BaseException:
            os.close(self._pidfd)
            raise
        reap_child(self._pidfd)


async def _wait_for_close(reader: int) -> None:
    try:
        await wait_until_readable(reader)
    finally:
        os.close(reader)
