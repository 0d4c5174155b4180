"""The read budget and the send queue, on a transport that only records calls."""

import asyncio
from unittest.mock import Mock

import msgspec

from nodelease.protocol.message import PROTOCOL_VERSION, LeaderAnnouncement
from nodelease.transport import connection as connection_module
from nodelease.transport.connection import MAX_QUEUED_MESSAGES, Connection, Handler
from nodelease.transport.tls import Identity

PREAMBLE = b"NL" + PROTOCOL_VERSION.to_bytes(2)


def open_connection(monkeypatch, on_message, read_budget):
    monkeypatch.setattr(connection_module, "get_identity", lambda _: Identity("agent", "node1"))
    handler = Handler(LeaderAnnouncement, Mock(), lambda _, message: on_message(message), Mock(), read_budget)
    connection, transport = Connection(lambda _: handler), Mock()
    connection.connection_made(transport)
    return connection, transport


def encode_frame(terms):
    payload = msgspec.msgpack.encode([LeaderAnnouncement(term) for term in terms])
    return len(payload).to_bytes(4) + payload


def test_messages_above_the_read_budget_are_delayed_in_order(monkeypatch):
    async def run():
        terms, is_resumed = [], asyncio.Event()
        connection, transport = open_connection(monkeypatch, lambda message: terms.append(message.term), 10)
        transport.resume_reading.side_effect = is_resumed.set
        connection.data_received(PREAMBLE + encode_frame(range(15)))
        connection.data_received(encode_frame([]) + encode_frame(range(15, 25)))
        assert terms == list(range(10))
        transport.pause_reading.assert_called_once()
        await is_resumed.wait()
        assert terms == list(range(25))

    asyncio.run(run())


def test_exception_of_a_handler_reaches_the_daemon_and_ends_the_delivery(monkeypatch):
    async def run():
        asyncio.get_running_loop().set_exception_handler(handle_exception := Mock())
        connection, transport = open_connection(monkeypatch, on_message := Mock(side_effect=KeyError), 10)
        connection.data_received(PREAMBLE + encode_frame(range(2)))
        assert isinstance(handle_exception.call_args.args[1]["exception"], KeyError)
        assert (on_message.call_count, transport.abort.call_count) == (1, 1)

    asyncio.run(run())


def test_peer_that_stops_reading_is_closed_at_the_queue_limit(monkeypatch):
    async def run():
        connection, transport = open_connection(monkeypatch, Mock(), 10)
        connection.pause_writing()
        for term in range(MAX_QUEUED_MESSAGES):
            connection.send(LeaderAnnouncement(term))
        connection.flush()
        transport.abort.assert_not_called()
        connection.send(LeaderAnnouncement(0))
        transport.abort.assert_called_once()
        transport.write.assert_called_once_with(PREAMBLE)

    asyncio.run(run())
