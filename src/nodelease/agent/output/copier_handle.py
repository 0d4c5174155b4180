"""The agent's handle of one account's copier, which is forked on first use and ends when it is idle."""

import asyncio
import contextlib
import itertools
import logging
import os
import signal
import socket
from pathlib import Path

from nodelease import linux
from nodelease.agent.account import FileOwner
from nodelease.agent.containment.channel import Channel
from nodelease.agent.forking import fork_detached_child
from nodelease.agent.output.copier import REPLY_DECODER, CopierReply, CopierRequest, run_copier
from nodelease.agent.reaping import reap_child

IDLE_TIMEOUT_S = 60.0
_RETRY_INTERVAL_S = 0.5

_logger = logging.getLogger(__name__)


class CopierHandle:
    def __init__(self, run_directory: Path, owner: FileOwner | None) -> None:
        self._run_directory = run_directory
        self._owner = owner
        self._loop = asyncio.get_running_loop()
        self._channel: Channel | None = None
        self._pid = 0
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[CopierReply | None]] = {}  # None: the copier has died.
        self._idle_timer: asyncio.TimerHandle | None = None

    async def send_request(self, request: CopierRequest) -> CopierReply:
        """It outlasts the death of the copier, and has no timeout."""
        while True:
            try:
                if (reply := await self._send_once(request)) is not None:
                    return reply
            except OSError as error:
                _logger.warning("cannot start the process that copies output: %s", error)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    def stop_process(self) -> None:
        channel, self._channel = self._channel, None
        if channel is None:
            return
        self._loop.remove_reader(channel.socket.fileno())
        self._loop.remove_writer(channel.socket.fileno())
        channel.socket.close()
        os.kill(self._pid, signal.SIGKILL)
        with contextlib.suppress(OSError):  # A blocked write can delay the exit.
            pidfd = linux.open_pidfd(self._pid)
            self._loop.add_reader(pidfd, reap_child, pidfd)
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(None)

    async def _send_once(self, request: CopierRequest) -> CopierReply | None:
        channel, request_id = self._channel or self._start_process(), next(self._request_ids)
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        reply: asyncio.Future[CopierReply | None] = self._loop.create_future()
        self._replies[request_id] = reply
        channel.enqueue((request_id, request))
        self._flush_requests(channel)
        try:
            return await reply
        finally:
            del self._replies[request_id]
            if not self._replies:
                self._idle_timer = self._loop.call_later(IDLE_TIMEOUT_S, self.stop_process)

    def _start_process(self) -> Channel:
        own_end, copier_end = socket.socketpair()
        agent_pid = os.getpid()
        with copier_end, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(own_end)
            self._pid = fork_detached_child(
                b"nodelease-copy",
                copier_end.fileno(),
                lambda: run_copier(copier_end, agent_pid, self._run_directory, self._owner),
            )
            on_failure.pop_all()
        self._channel = channel = Channel(own_end, REPLY_DECODER)
        self._loop.add_reader(own_end.fileno(), self._receive_replies, channel)
        return channel

    def _flush_requests(self, channel: Channel) -> None:
        if channel.flush():
            self._loop.remove_writer(channel.socket.fileno())
        else:
            self._loop.add_writer(channel.socket.fileno(), self._flush_requests, channel)

    def _receive_replies(self, channel: Channel) -> None:
        for request_id, reply in channel.receive():
            if request_id in self._replies and not self._replies[request_id].done():
                self._replies[request_id].set_result(reply)
        if channel.is_at_end:
            _logger.warning("the process that copies output has died, and is started again")
            self.stop_process()
