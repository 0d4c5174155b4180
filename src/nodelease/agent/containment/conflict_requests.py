"""Checks the private directories for a command that reports results before its exit, as a Dask worker does.

A command with `SOCKET_VARIABLE` gets the grant's one request socket as its standard input. Each request has
a `conflict_count` in decimal, and the descriptor of a socket for the `DirectoryReply`.
"""

import contextlib
import os
import select
import socket

import msgspec

from nodelease.agent.containment.private_directories import PrivateDirectories
from nodelease.launch.control import DirectoryReply

SOCKET_VARIABLE = "NODELEASE_CONFLICT_SOCKET"
_MAX_REQUEST_BYTES = 32


class ConflictRequests:
    def __init__(self, directories: PrivateDirectories, poller: "select.poll") -> None:
        self.descriptor = -1
        self._directories = directories
        self._poller = poller
        self._sockets: tuple[socket.socket, ...] = ()  # The init's end, and the commands'.

    def open_socket(self) -> int:
        """Return the commands' end. After a command's `shutdown`, a stream socket would stay readable."""
        if not self._sockets:
            self._sockets = socket.socketpair(type=socket.SOCK_DGRAM)
            self._sockets[0].setblocking(False)
            self.descriptor = self._sockets[0].fileno()
            self._poller.register(self.descriptor, select.POLLIN)
        return self._sockets[1].fileno()

    def serve_request(self) -> None:
        """An invalid request gets no reply."""
        with contextlib.suppress(OSError, ValueError), contextlib.ExitStack() as stack:
            request, descriptors, _, _ = socket.recv_fds(self._sockets[0], _MAX_REQUEST_BYTES, 1)
            for descriptor in descriptors:
                stack.callback(os.close, descriptor)
            for descriptor in descriptors[:1]:
                error = self._directories.check_conflicts(int(request))
                reply = DirectoryReply(error, self._directories.conflict_count)
                stack.callback((connection := socket.socket(fileno=descriptor)).detach)
                connection.send(msgspec.json.encode(reply), socket.MSG_DONTWAIT)
