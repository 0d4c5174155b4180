"""What a replica and its gateway exchange, besides the messages of the gateway's `AgentTable`.

They share two Unix sockets. A stream socket carries the messages in the frames of `Connection`. On the other
socket the replica passes each accepted TCP socket in one packet: `SOCKET_HEADER` and the bytes read.
"""

import struct

from msgspec import Struct

from nodelease.protocol.message import Message
from nodelease.scheduler.agents.messages import FromTable

SOCKET_HEADER = struct.Struct("!Q")  # The serial number.
MAX_BATCH_BYTES = 2**32 - 1


class GatewaySettings(Struct):
    name: str
    replica_name: str
    replica_pid: int
    tls_directory: str
    process_count: int  # Of all gateways of the replica.
    link_descriptor: int
    socket_channel_descriptor: int


class GatewayStatus(Message):
    """Sent periodically."""

    has_handshake_backlog: bool


GatewayToReplica = FromTable | GatewayStatus
