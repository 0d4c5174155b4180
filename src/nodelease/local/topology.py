"""The daemons of a local cluster, with their fixed loopback addresses."""

import ipaddress
import secrets
import socket
from pathlib import Path
from typing import Literal

from msgspec import Struct

from nodelease.protocol.errors import InvalidInputError, NodeleaseError

SERVICE_HOST_COUNT = 2
MAX_NODE_COUNT = 4000
MAX_SLOTS = 4096
REPLICA_COUNTS = (1, 3, 5)

DaemonKind = Literal["store", "scheduler", "service", "node"]

_SUBNET_SIZE = 4096
_MIN_PORT = 10_000
_PORT_ATTEMPT_COUNT = 1000


class Daemon(Struct, frozen=True):
    name: str
    kind: DaemonKind
    host: str
    port: int

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def second_address(self) -> str:
        """A store member's peer address, or a scheduler's HTTP address."""
        return f"{self.host}:{self.port + 1}"


class Topology(Struct, frozen=True, kw_only=True):
    node_count: int
    slots: int
    replicas: int
    subnet_address: str
    port: int

    def __post_init__(self) -> None:
        for name, value, limit in (
            ("nodes", self.node_count, MAX_NODE_COUNT),
            ("slots", self.slots, MAX_SLOTS),
        ):
            if not 1 <= value <= limit:
                raise InvalidInputError(f"${name} is not between 1 and {limit}", **{name: value})
        if self.replicas not in REPLICA_COUNTS:
            raise InvalidInputError(f"$replicas is not one of {REPLICA_COUNTS}", replicas=self.replicas)

    def list_daemons(self, *kinds: DaemonKind) -> list[Daemon]:
        """Return the daemons of `kinds`, or all. More nodes leave the existing addresses unchanged."""
        groups: list[tuple[DaemonKind, int, int]] = [
            ("store", self.replicas, 1),
            ("scheduler", self.replicas, 1),
            ("service", SERVICE_HOST_COUNT, 1),
            ("node", self.node_count, 4),
        ]
        host = ipaddress.IPv4Address(self.subnet_address)
        daemons = []
        for kind, count, digit_count in groups:
            for number in range(1, count + 1):
                host += 1
                daemons.append(Daemon(f"{kind}{number:0{digit_count}}", kind, str(host), self.port))
        return [daemon for daemon in daemons if not kinds or daemon.kind in kinds]


def create_topology(node_count: int, slots: int, replicas: int) -> Topology:
    """Choose a random /20 subnet of 127.0.0.0/8, and two free ports that the kernel never assigns."""
    first_ephemeral, last_ephemeral = map(
        int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()
    )
    ports = max(range(_MIN_PORT, first_ephemeral - 1), range(last_ephemeral + 1, 65535), key=len)
    last_error = None
    for _ in range(_PORT_ATTEMPT_COUNT):
        subnet_index = secrets.choice(range(1, 2**24 // _SUBNET_SIZE - 1))
        topology = Topology(
            node_count=node_count,
            slots=slots,
            replicas=replicas,
            subnet_address=str(ipaddress.IPv4Address("127.0.0.0") + subnet_index * _SUBNET_SIZE),
            port=secrets.choice(ports or range(_MIN_PORT, 65535)),
        )
        first_daemon = topology.list_daemons()[0]
        try:
            for port in (topology.port, topology.port + 1):
                socket.create_server((first_daemon.host, port)).close()
        except OSError as error:
            last_error = error
        else:
            return topology
    raise NodeleaseError(f"cannot bind a loopback address: {last_error}")
