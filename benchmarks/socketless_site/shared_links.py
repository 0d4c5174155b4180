"""Connections of model agents without sockets of their own: many share one TCP connection without TLS.

A daemon's handlers see one connection for each agent, and every message is encoded and decoded. So a
measurement leaves out only an agent's handshakes, TLS records, system calls and socket buffers.
"""

import asyncio
import socket
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import split_address
from nodelease.protocol.message import Message
from nodelease.protocol.node import Probe
from nodelease.transport import endpoints
from nodelease.transport.connection import Connection, Handler, LocalConnection
from nodelease.transport.tls import Identity
from nodelease.transport.tls_layer import TlsLayer

LINK_GREETING = b"shared link"  # In place of a ClientHello. The listener answers with one byte.
MODEL_NAME_PREFIX = "model"
MAX_FRAME_MESSAGE_COUNT = 100  # So that the first agents of a large request need not wait for the last.
CHANNEL_NUMBER_BITS = 32

MessageT = TypeVar("MessageT")


class ChannelOpened(Message):
    number: int
    agent_name: str


class ChannelMessage(Message, Generic[MessageT]):
    number: int
    message: MessageT


class ChannelClosed(Message):
    number: int


class Channel:
    """One end of an agent's connection. Its peer's kernel acknowledges everything."""

    __slots__ = ("_link", "created_at_s", "handler", "number", "on_end", "peer", "serial_number")

    def __init__(self, link: "SharedLink", number: int, peer: Identity, handler: Handler) -> None:
        self._link, self.number, self.peer, self.handler = link, number, peer, handler
        self.serial_number = (link.connection.serial_number + 1 << CHANNEL_NUMBER_BITS) + number
        self.created_at_s = read_clock_s()
        self.on_end: Callable[[], object] | None = None

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        if self.number in self._link.channels:
            self._link.send(
                ChannelMessage(self.number, message), collapse_key and f"{self.number}{collapse_key}"
            )

    def send_probe(self, probe: Probe) -> None:
        if not probe.is_conditional and not probe.is_keepalive:
            self.send(probe)

    def flush(self) -> None:
        pass

    def close(self) -> None:
        if self._link.channels.pop(self.number, None):
            self._link.send(ChannelClosed(self.number))
            asyncio.get_running_loop().call_soon(self.notify_handler)

    def notify_handler(self) -> None:
        self.handler.on_close(self)
        if self.on_end:
            self.on_end()


class SharedLink:
    """Only the end that has dialed opens channels. The other passes each agent's name to `accept_channel`."""

    def __init__(
        self, message_type: Any, accept_channel: Callable[[str], tuple[Identity, Handler]] | None = None
    ) -> None:
        link_type = ChannelOpened | ChannelMessage[message_type] | ChannelClosed
        handler = Handler(link_type, lambda _: None, self._handle_message, self._handle_close)
        self.connection = LocalConnection(Identity("link", ""), handler)
        self.channels: dict[int, Channel] = {}
        self._accept_channel = accept_channel
        self._channel_count = self._message_count = 0

    def open_channel(self, agent_name: str, peer: Identity, handler: Handler) -> Channel:
        self._channel_count += 1
        self.send(ChannelOpened(self._channel_count, agent_name))
        return self._add_channel(self._channel_count, peer, handler)

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        self.connection.send(message, collapse_key)
        self._message_count += 1
        if self._message_count % MAX_FRAME_MESSAGE_COUNT == 0:
            self.connection.flush()

    def _add_channel(self, number: int, peer: Identity, handler: Handler) -> Channel:
        channel = self.channels[number] = Channel(self, number, peer, handler)
        handler.on_open(channel)
        return channel

    def _handle_message(self, _: Connection, message: ChannelOpened | ChannelMessage | ChannelClosed) -> None:
        if isinstance(message, ChannelMessage):
            if channel := self.channels.get(message.number):
                channel.handler.on_message(channel, message.message)
        elif isinstance(message, ChannelOpened):
            self._add_channel(message.number, *self._accept_channel(message.agent_name))
        elif channel := self.channels.pop(message.number, None):
            channel.notify_handler()

    def _handle_close(self, _: Connection) -> None:
        channels, self.channels = self.channels, {}
        for channel in channels.values():
            channel.notify_handler()


def replace_agent_transports() -> None:
    """Call this before any module imports `maintain_connection`."""
    open_tls, maintain_connection = TlsLayer.open, endpoints.maintain_connection
    links: dict[str, asyncio.Task[SharedLink]] = {}  # Of a pilot, by the address of a process of agents.

    async def accept_link(
        layer: TlsLayer,
        tcp_socket: socket.socket,
        protocol: Any,
        pool: Any,
        priority: float = 0,
        received=b"",
    ) -> None:
        loop = asyncio.get_running_loop()
        if received != LINK_GREETING:
            await open_tls(layer, tcp_socket, protocol, pool, priority, received)
            return
        handler = protocol._select_handler(Identity("agent", ""))
        link = SharedLink(handler.message_type, lambda name: (Identity("agent", name), handler))
        link.connection.serial_number = protocol.serial_number
        await loop.sock_sendall(tcp_socket, b"\0")
        await loop.create_connection(lambda: link.connection, sock=tcp_socket)
        await link.connection.closed.wait()

    async def dial_link(address: str, message_type: Any) -> SharedLink:
        link = SharedLink(message_type)
        await asyncio.get_running_loop().create_connection(lambda: link.connection, *split_address(address))
        return link

    async def maintain_channel(
        address: str, context: Any, peer: Identity, handler: Handler, *rest: Any
    ) -> None:
        if not peer.name.startswith(MODEL_NAME_PREFIX):
            await maintain_connection(address, context, peer, handler, *rest)
            return
        if address not in links:
            links[address] = asyncio.create_task(dial_link(address, handler.message_type))
        link = await asyncio.shield(links[address])
        while not link.connection.closed.is_set():
            channel, has_ended = link.open_channel(peer.name, peer, handler), asyncio.Event()
            channel.on_end = has_ended.set
            try:
                await has_ended.wait()
            finally:
                channel.close()

    TlsLayer.open, endpoints.maintain_connection = accept_link, maintain_channel
