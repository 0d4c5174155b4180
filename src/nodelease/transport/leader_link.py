"""Warm connections to every scheduler replica, of which the one to the leader carries messages."""

import asyncio
import ssl
from collections.abc import Callable, Sequence
from typing import Any

from nodelease.config import SchedulerReplica
from nodelease.protocol.allocation import PilotFenced
from nodelease.protocol.message import LeaderAnnouncement, Message
from nodelease.protocol.node import AgentHello
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import SERVICE_SERVER_NAME, maintain_connection
from nodelease.transport.tls import Identity


class LeaderLink:
    """Sends `hello` to each replica, and exchanges messages with the one that announced the highest term.

    `on_message` also receives each `LeaderAnnouncement`, after which the caller restates its state.
    """

    def __init__(self, hello: Message, message_type: Any, on_message: Callable[[Any], None]) -> None:
        self._on_message = on_message
        self._server_name = None if isinstance(hello, AgentHello) else SERVICE_SERVER_NAME
        self._handler = Handler(
            message_type, lambda connection: connection.send(hello), self._handle_message, lambda _: None
        )
        self._term = 0
        self._leader: Connection | None = None

    async def run(self, replicas: Sequence[SchedulerReplica], context: ssl.SSLContext) -> None:
        async with asyncio.TaskGroup() as group:
            for replica in replicas:
                peer = Identity("scheduler", replica.name)
                group.create_task(
                    maintain_connection(
                        replica.address, context, peer, self._handler, None, self._server_name
                    )
                )

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        """Send `message` to the leader, or drop it if there is none."""
        if self._leader is not None:
            self._leader.send(message, collapse_key)

    def _handle_message(self, connection: Connection, message: Message) -> None:
        if isinstance(message, LeaderAnnouncement):
            if message.term < self._term:
                return
            self._term, self._leader = message.term, connection
        # A fenced pilot never gets an announcement, and its fencing is final whichever leader says so.
        if connection is self._leader or isinstance(message, PilotFenced):
            self._on_message(message)
