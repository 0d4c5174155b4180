"""Does for the steps of a step server what the init does for its own commands' private directories."""

import select
import socket

import msgspec

from nodelease.agent.containment.environment import Environments
from nodelease.launch.control import DirectoryReply, DirectoryRequest

_RECEIVE_BYTES = 2**16
_MAX_REQUEST_BYTES = 2**26


class StepRequests:
    """The server runs as the user, so an invalid request only closes its socket."""

    def __init__(self, environments: Environments, poller: "select.poll") -> None:
        self.descriptor = -1
        self._environments = environments
        self._poller = poller
        self._sockets: tuple[socket.socket, ...] = ()  # The init's end, and the server's.
        self._buffer = bytearray()

    def open_socket(self) -> int:
        """Return the standard input of a new step server. The former one has ended."""
        self._close_socket()
        self._sockets = socket.socketpair()
        self._sockets[0].setblocking(False)
        self.descriptor = self._sockets[0].fileno()
        self._poller.register(self.descriptor, select.POLLIN)
        return self._sockets[1].fileno()

    def serve_request(self) -> None:
        try:
            self._buffer += (data := self._sockets[0].recv(_RECEIVE_BYTES))
            if not data or len(self._buffer) > _MAX_REQUEST_BYTES:
                self._close_socket()
            elif data.endswith(b"\n"):
                request = msgspec.json.decode(self._buffer, type=DirectoryRequest)
                self._buffer = bytearray()
                self._sockets[0].sendall(msgspec.json.encode(self._create_reply(request)) + b"\n")
        except (OSError, ValueError, RecursionError, msgspec.DecodeError):
            self._close_socket()

    def _create_reply(self, request: DirectoryRequest) -> DirectoryReply:
        if (directories := self._environments.directories) is None:
            return DirectoryReply()
        if request.exit_code is not None:
            error = directories.check_command_end(request.command, request.exit_code, request.conflict_count)
            return DirectoryReply(error)
        try:
            return DirectoryReply(conflict_count=self._environments.prepare_command(request.command))
        except (OSError, ValueError) as start_error:
            return DirectoryReply(str(start_error).encode(errors="replace").decode())

    def _close_socket(self) -> None:
        if self._sockets:
            self._poller.unregister(self.descriptor)
        for end in self._sockets:
            end.close()
        self.descriptor, self._sockets, self._buffer = -1, (), bytearray()
