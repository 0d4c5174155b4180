"""A connection to a step server, encrypted and authenticated with the run's secret.

The step server runs as the user and must not have the node's private key, and Python 3.11 has no TLS with a
pre-shared key. Each side therefore sends a nonce, and frames use AES-GCM with one key for each direction.
"""

import asyncio
import contextlib
import itertools
import os
import socket
import struct

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from nodelease.launch.control import ACCEPTED, UNKNOWN_RUN, derive_run_tag
from nodelease.launch.layout import derive_key
from nodelease.launch.messages import ChannelMessage
from nodelease.protocol.identifiers import split_address

CONNECT_TIMEOUT_S = 60.0  # Includes the delay of the peer's Grant and the start of its step server.
MAX_FRAME_BYTES = 2**30

_NONCE_BYTES = 16
_LENGTH = struct.Struct("!I")
_DECODER = msgspec.msgpack.Decoder(ChannelMessage)
_KEEPALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 10, socket.TCP_KEEPINTVL: 5, socket.TCP_KEEPCNT: 4}


class RunEndedError(ConnectionError):
    """The run has no processes on the node, and starts none any more."""


class Channel:
    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, send_key: bytes, receive_key: bytes
    ) -> None:
        self._reader, self._writer = reader, writer
        self._send_cipher, self._receive_cipher = AESGCM(send_key), AESGCM(receive_key)
        self._send_counter, self._receive_counter = itertools.count(), itertools.count()
        connection = writer.get_extra_info("socket")
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in _KEEPALIVE_OPTIONS.items():
            connection.setsockopt(socket.IPPROTO_TCP, option, value)

    def send(self, message: ChannelMessage) -> None:
        if not self._writer.is_closing():
            nonce = next(self._send_counter).to_bytes(12)
            frame = self._send_cipher.encrypt(nonce, msgspec.msgpack.encode(message), None)
            self._writer.write(_LENGTH.pack(len(frame)) + frame)

    async def drain(self) -> None:
        with contextlib.suppress(OSError):  # `receive` reports it.
            await self._writer.drain()

    async def receive(self) -> ChannelMessage | None:
        """Return None once the connection has ended, or the peer has sent a frame without the secret."""
        try:
            (length,) = _LENGTH.unpack(await self._reader.readexactly(_LENGTH.size))
            if length > MAX_FRAME_BYTES:
                return None
            frame = await self._reader.readexactly(length)
            nonce = next(self._receive_counter).to_bytes(12)
            message: ChannelMessage = _DECODER.decode(self._receive_cipher.decrypt(nonce, frame, None))
        except (OSError, asyncio.IncompleteReadError, InvalidTag):
            return None
        return message

    def end_output(self) -> None:
        """The peer receives what was sent, and then None. A close could discard it by a reset."""
        with contextlib.suppress(OSError):
            self._writer.write_eof()

    def close(self) -> None:
        self._writer.close()


def _derive_keys(secret: bytes, server_nonce: bytes, client_nonce: bytes) -> tuple[bytes, bytes]:
    """Return the keys of the client's and of the server's frames."""
    nonces = server_nonce + client_nonce
    return derive_key(secret, b"client" + nonces), derive_key(secret, b"server" + nonces)


async def accept_channel(connection: socket.socket, secret: bytes) -> Channel:
    """The agent has consumed the run's tag. Raises OSError or EOFError."""
    reader, writer = await asyncio.open_connection(sock=connection)
    server_nonce = os.urandom(_NONCE_BYTES)
    writer.write(ACCEPTED + server_nonce)
    client_key, server_key = _derive_keys(secret, server_nonce, await reader.readexactly(_NONCE_BYTES))
    return Channel(reader, writer, server_key, client_key)


async def connect_channel(address: str, secret: bytes, timeout_s: float = CONNECT_TIMEOUT_S) -> Channel:
    """Connect to a node's launch port, and wait until it has the run's Grant. Raises OSError."""
    if not address:
        raise ConnectionError("it has no launch port; upgrade its agent and the scheduler")
    retry_delay_s = 0.005
    try:
        async with asyncio.timeout(timeout_s):
            while (channel := await _try_handshake(address, secret)) is None:
                await asyncio.sleep(retry_delay_s)
                retry_delay_s = min(2 * retry_delay_s, 0.2)
    except TimeoutError:
        raise TimeoutError(f"{address} has not accepted the run within {timeout_s:g} s") from None
    return channel


async def _try_handshake(address: str, secret: bytes) -> Channel | None:
    reader, writer = await asyncio.open_connection(*split_address(address))
    with contextlib.ExitStack() as stack:
        stack.callback(writer.close)
        writer.write(derive_run_tag(secret))
        answer = await reader.read(1)
        if answer == UNKNOWN_RUN:
            return None
        try:
            if answer == ACCEPTED:
                server_nonce, client_nonce = await reader.readexactly(_NONCE_BYTES), os.urandom(_NONCE_BYTES)
                writer.write(client_nonce)
                stack.pop_all()
                return Channel(reader, writer, *_derive_keys(secret, server_nonce, client_nonce))
        except asyncio.IncompleteReadError:
            pass
    raise RunEndedError("the run has ended there")
