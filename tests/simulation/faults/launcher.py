"""The production `Launcher`, with models of its sockets."""

import itertools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from types import SimpleNamespace
from typing import TYPE_CHECKING

from nodelease.agent.runs.launcher import Launcher
from nodelease.launch.control import ENDED_RUN, ConnectionKind
from nodelease.protocol.node import NodeDescription
from tests.simulation.faults.event_loop import Process

if TYPE_CHECKING:
    from tests.simulation.faults.step_server import StepServer

_LISTENERS = SimpleNamespace(local_name="launch", pmi_port=1, hostfile_path="hostfile")


@dataclass
class LaunchConnection:
    """A connection to a launch port or a PMI port. At most one of its callbacks is called."""

    kind: ConnectionKind
    tag: bytes
    on_accept: Callable[["StepServer"], None]
    on_refusal: Callable[[bytes], None] = lambda _: None


class ControlSocket:
    """The agent's end of the connection from a step server."""

    def __init__(self, server: "StepServer") -> None:
        self.server = server
        self.packets: deque[bytes] = deque()

    def recv(self, size: int) -> bytes:
        if not self.packets:
            raise BlockingIOError
        return self.packets.popleft()

    def fileno(self) -> int:
        return -1

    def close(self) -> None:
        self.packets.clear()


class SimulatedLauncher(Launcher):
    def __init__(self, agent: Process, *callbacks: Callable) -> None:
        """`callbacks` are the last arguments of `Launcher`."""
        super().__init__(agent.name, NodeDescription("", 1), _LISTENERS, *callbacks)
        self._agent = agent
        self._loop = SimpleNamespace(
            call_soon=lambda function, *arguments: agent.call_later(0, lambda: function(*arguments)),
            remove_reader=lambda _: None,
            remove_writer=lambda _: None,
        )
        self._connections: dict[int, LaunchConnection] = {}  # By descriptor.
        self._descriptors = itertools.count(3)

    def route_connection(self, connection: LaunchConnection) -> bool:
        """Return whether the connection is passed to a step server."""
        group = self._get_open_group()
        refusal = self._find_refusal(connection.tag) if connection.kind == "peer" else None
        if refusal or group is None:
            connection.on_refusal(refusal or ENDED_RUN)
            return False
        self._connections[descriptor := next(self._descriptors)] = connection
        self._pass_connection(group, connection.kind, descriptor)
        return True

    def attach_server(self, control: ControlSocket, token: str) -> None:
        if token == self._token:
            self._server, self._token = control, ""
            control.server.start(
                self._group.context, lambda: self._agent.call_later(0, self._receive_packets)
            )
            self._send_packets()

    def _write_hostfiles(self, step: object, *, is_once: bool) -> None:
        pass

    def _send_packets(self) -> None:
        while self._server is not None and self._server.server.is_alive and self._packets:
            message, descriptor = self._packets.popleft()
            self._server.server.handle_packet(message, self._connections.pop(descriptor, None))

    def _discard_packet(self) -> None:
        if (descriptor := self._packets.popleft()[1]) is not None:
            self._connections.pop(descriptor).on_refusal(ENDED_RUN)
