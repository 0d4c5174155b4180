"""A local cluster starts whatever ports other programs of the machine use."""

import errno
import socket
from pathlib import Path

import pytest

from tests.fault_harness.network import enter_namespace

EPHEMERAL_PORTS = range(40_000, 40_400)


def test_cluster_starts_while_connections_hold_every_ephemeral_port(start_cluster):
    """A closed connection keeps its port of 127.0.0.1 for a minute, in the state TIME_WAIT."""
    with enter_namespace():
        port_range = f"{EPHEMERAL_PORTS[0]} {EPHEMERAL_PORTS[-1]}"
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(port_range)
        Path("/proc/sys/net/ipv4/tcp_tw_reuse").write_text("0")
        with socket.create_server(("127.0.0.1", 9000)) as listener:
            for _ in EPHEMERAL_PORTS:
                socket.create_connection(listener.getsockname()).close()
                listener.accept()[0].close()
        with pytest.raises(OSError, match=f"Errno {errno.EADDRINUSE}"):
            socket.create_server(("127.0.0.1", 0))
        cluster = start_cluster(2, 1, replicas=1)
        assert all(process.pid for process in cluster.list_processes(include_exited=True))
