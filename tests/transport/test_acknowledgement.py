"""`Connection.send_probe` on a TCP socket whose peer never reads."""

import asyncio
import ctypes
import socket
import struct
from unittest.mock import Mock

import pytest

from nodelease.protocol.node import AgentToScheduler, Probe, ProbeUnacknowledged
from nodelease.transport.connection import Handler, LocalConnection
from nodelease.transport.tls import Identity

SO_ATTACH_FILTER = 26
BPF_RETURN = 0x06
ACK_TIMEOUT_S = 0.3


def drop_packets(tcp_socket):
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(instruction))
    tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


@pytest.mark.parametrize(
    ("cut_end", "is_conditional", "has_lost_message", "is_unacknowledged"),
    [
        (None, False, False, False),
        ("sender", False, False, True),
        ("receiver", False, False, True),
        ("receiver", True, False, False),
        ("receiver", True, True, True),
    ],
)
def test_probe_is_unacknowledged_only_if_packets_are_lost(
    cut_end, is_conditional, has_lost_message, is_unacknowledged
):
    async def run():
        messages = []
        handler = Handler(AgentToScheduler, Mock(), lambda _, message: messages.append(message), Mock())
        with socket.create_server(("127.0.0.1", 0)) as listener:
            transport, connection = await asyncio.get_running_loop().create_connection(
                lambda: LocalConnection(Identity("agent", "node1"), handler), *listener.getsockname()
            )
            with listener.accept()[0] as receiver:
                await asyncio.sleep(ACK_TIMEOUT_S)  # The preamble is acknowledged meanwhile.
                if cut_end:
                    drop_packets(receiver if cut_end == "receiver" else transport.get_extra_info("socket"))
                if has_lost_message:
                    connection.send(Probe())
                    connection.flush()
                connection.send_probe(Probe(None, 7.0, ACK_TIMEOUT_S, is_conditional))
                await asyncio.sleep(0)
                await asyncio.sleep(2 * ACK_TIMEOUT_S)
                connection.close()
        return messages

    assert asyncio.run(run()) == ([ProbeUnacknowledged(7.0)] if is_unacknowledged else [])
