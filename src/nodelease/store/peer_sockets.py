"""Limits TCP's backoff on the sockets through which etcd streams Raft messages to its peers.

The interval of retransmissions doubles during a partition, so without a limit a member needs as long again
to rejoin. etcd has no such setting, so a short-lived process sets it on duplicates of etcd's descriptors.
"""

import contextlib
import errno
import os
import select
import socket
import sys

from nodelease.linux import duplicate_descriptor, open_pidfd
from nodelease.store.sidecars import start_sidecar

TCP_RTO_MAX_MS = 44  # From Linux 6.15 on.
MAX_RETRANSMISSION_INTERVAL_MS = 1000
CONNECTION_TIMEOUT_MS = 900_000  # TCP's default, which the limit above would otherwise shorten.
STALL_TIMEOUT_MS = 1500  # Before Linux 6.15, the stream ends instead, and etcd sends through new connections.
POLL_INTERVAL_S = 0.2
ACCEPT_PERIOD_S = 1.0  # In which etcd accepts the connections that were queued before the first change.


def start_backoff_limiter(peer_port: int) -> None:
    start_sidecar(__name__, peer_port)


def _limit_backoff(peer_socket: socket.socket) -> None:
    try:
        peer_socket.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, MAX_RETRANSMISSION_INTERVAL_MS)
        timeout_ms = CONNECTION_TIMEOUT_MS
    except OSError:
        timeout_ms = STALL_TIMEOUT_MS
    peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)


def _update_sockets(pid: int, pidfd: int, peer_port: int) -> int:
    """Return the number of sockets on `peer_port`. Later connections inherit the listener's options."""
    socket_count = 0
    for name in os.listdir(f"/proc/{pid}/fd"):
        try:
            if not os.readlink(f"/proc/{pid}/fd/{name}").startswith("socket:"):
                continue
            with socket.socket(fileno=duplicate_descriptor(pidfd, int(name))) as duplicate:
                if duplicate.proto == socket.IPPROTO_TCP and duplicate.getsockname()[1] == peer_port:
                    _limit_backoff(duplicate)
                    socket_count += 1
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EBADF, errno.ENOTSOCK):  # etcd has closed it.
                raise
    return socket_count


def _run_limiter(pid: int, peer_port: int) -> None:
    pidfd = open_pidfd(pid)
    while _update_sockets(pid, pidfd, peer_port) < 2:  # The listener and a connection.
        if select.select([pidfd], [], [], POLL_INTERVAL_S)[0]:
            return
    if not select.select([pidfd], [], [], ACCEPT_PERIOD_S)[0]:
        _update_sockets(pid, pidfd, peer_port)


if __name__ == "__main__":
    try:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # etcd has exited.
            _run_limiter(int(sys.argv[1]), int(sys.argv[2]))
    except OSError as error:
        sys.exit(f"cannot limit TCP's backoff, so this member rejoins slowly after a partition: {error}")
