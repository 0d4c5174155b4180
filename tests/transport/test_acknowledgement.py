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


@pytest.mark.parametrize("cut_end", [None, "sender", "receiver"])
def test_probe_is_unacknowledged_only_if_packets_are_lost(cut_end):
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
                connection.send_probe(Probe(nonce=7.0, ack_timeout_s=ACK_TIMEOUT_S))
                await asyncio.sleep(0)
                await asyncio.sleep(2 * ACK_TIMEOUT_S)
                connection.close()
        return messages

    assert asyncio.run(run()) == ([ProbeUnacknowledged(7.0)] if cut_end else [])
