"""Messages between a replica and its gateways. Both run one release, so the format has no compatibility rule.

They share two Unix sockets. A stream socket carries these messages in the frames of `Connection`, so the
messages of one iteration of an event loop are one batch. On the other socket the replica passes each accepted
TCP socket in one packet: `SOCKET_HEADER` and the bytes that it has read.

A `serial_number` identifies an agent's connection. The replica draws it, so it orders the connections of all
its gateways.
"""

import struct

from msgspec import Struct

from nodelease.protocol.message import Command, Message
from nodelease.protocol.node import AgentToScheduler, Grant, SchedulerToAgent

SOCKET_HEADER = struct.Struct("!Q")  # The serial number.
MAX_BATCH_BYTES = 2**32 - 1

Heartbeat = tuple[int, float, float | None]  # The serial number, and `clock_s` and `lease_until_s`.


class GatewaySettings(Struct):
    name: str
    replica_name: str
    replica_pid: int
    tls_directory: str
    process_count: int  # Of all gateways of the replica.
    link_descriptor: int
    socket_channel_descriptor: int


class AgentOpened(Message):
    """The peer has presented the certificate of the agent `name`."""

    serial_number: int
    name: str
    created_at_s: float


class FromAgent(Message):
    serial_number: int
    message: AgentToScheduler


class AgentClosed(Message):
    """The gateway has closed the socket. It follows each passed socket once, also without `AgentOpened`."""

    serial_number: int


class GatewayStatus(Message):
    """Sent periodically. Each heartbeat is a `NodeReport` whose other fields equal its connection's last."""

    heartbeats: list[Heartbeat]
    has_handshake_backlog: bool


class ToAgent(Message):
    serial_number: int
    message: SchedulerToAgent


class SetCommand(Message):
    """The part of the following `GrantCommand`s that all nodes of a run share."""

    command: Command
    node_list: str


class GrantCommand(Message):
    """A `ToAgent` whose `grant.rank_command` lacks the fields of the latest `SetCommand`."""

    serial_number: int
    grant: Grant


class CloseAgent(Message):
    serial_number: int


GatewayToReplica = AgentOpened | FromAgent | AgentClosed | GatewayStatus
ReplicaToGateway = ToAgent | SetCommand | GrantCommand | CloseAgent
