"""`TlsLayer` on uvloop, as in a daemon."""

import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest
import uvloop

from nodelease.transport.tls_layer import TlsLayer


def create_layer():
    """Its handshake is empty, and its records are plain text."""
    layer = TlsLayer(Mock())
    layer._run_handshake = AsyncMock()
    layer._tls = Mock(read=layer._incoming.read, write=layer._outgoing.write)
    return layer


@pytest.fixture
def sockets():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as peer_socket,
        listener.accept()[0] as own_socket,
    ):
        yield own_socket, peer_socket


def test_cancellation_after_the_protocol_was_connected_ends_its_connection(sockets):
    async def run():
        layer, protocol = create_layer(), Mock(connection_made=lambda _: task.cancel())
        task = asyncio.create_task(layer.open(sockets[0], protocol, None))
        await asyncio.wait([task])
        layer.write(b"message")
        layer.abort()
        await asyncio.sleep(0)
        protocol.connection_lost.assert_called_once()

    uvloop.run(run())


def test_exception_of_a_parser_closes_only_its_connection(sockets):
    async def run():
        asyncio.get_running_loop().set_exception_handler(handle_exception := Mock())
        is_lost = asyncio.Event()
        protocol = Mock(data_received=Mock(side_effect=ValueError), connection_lost=lambda _: is_lost.set())
        await create_layer().open(sockets[0], protocol, None)
        sockets[1].send(b"invalid")
        await is_lost.wait()
        handle_exception.assert_not_called()

    uvloop.run(run())
