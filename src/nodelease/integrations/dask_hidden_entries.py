"""Fails the tasks of a `NodeleaseCluster` worker once a private temporary entry has hidden the machine's.

By itself, the init compares the directories only at the worker's exit, after Dask has reported the results.
"""

import asyncio
import os
import socket
import stat

import msgspec

from nodelease.agent.containment.conflict_requests import SOCKET_VARIABLE
from nodelease.launch.control import MAX_PACKET_BYTES, DirectoryReply
from nodelease.protocol.errors import NodeleaseError

KILL_TIMEOUT_S = 5.0  # From the init's exit to the worker's death.


class HiddenEntryCheck:
    def __init__(self) -> None:
        """Standard input is no socket without private directories, or under an agent of 0.4.0."""
        self._socket: socket.socket | None = None
        self._conflict_count = 0  # At the worker's start.
        if os.environ.pop(SOCKET_VARIABLE, None) and stat.S_ISSOCK(os.fstat(0).st_mode):
            self._socket = socket.socket(fileno=os.dup(0))
            with open(os.devnull, "rb") as null_file:
                os.dup2(null_file.fileno(), 0)

    async def read_initial_count(self) -> None:
        self._conflict_count = (await self._call_init()).conflict_count

    async def find_error(self) -> NodeleaseError | None:
        """The error persists, because a later task may write to a file that is still open."""
        try:
            error = (await self._call_init()).error
        except (OSError, msgspec.DecodeError) as call_error:
            await asyncio.sleep(KILL_TIMEOUT_S)  # The loss of the node must repeat the task, not fail it.
            return NodeleaseError(f"cannot ask the init to check the private directories: {call_error}")
        if not error:
            return None
        return NodeleaseError(f"{error}; a new NodeleaseCluster takes such a variable in `environment`")

    async def _call_init(self) -> DirectoryReply:
        if self._socket is None:
            return DirectoryReply()
        reader, writer = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with reader:
            with writer:
                socket.send_fds(self._socket, [b"%d" % self._conflict_count], [writer.fileno()])
            reader.setblocking(False)
            reply = await asyncio.get_running_loop().sock_recv(reader, MAX_PACKET_BYTES)
        return msgspec.json.decode(reply, type=DirectoryReply)
