"""A model of the step server around the production `World`. Each node has one rank."""

import math
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING

import msgspec

from nodelease.launch import control
from nodelease.launch.channel import CONNECT_TIMEOUT_S
from nodelease.launch.layout import RunContext
from nodelease.launch.messages import WorldMessage
from nodelease.launch.world import World
from nodelease.protocol.launch import list_neighbor_indices
from nodelease.protocol.message import Command
from tests.simulation.faults.event_loop import Process
from tests.simulation.faults.evidence import Execution
from tests.simulation.faults.launcher import ControlSocket, LaunchConnection
from tests.simulation.faults.network import RETRANSMISSION_INTERVAL_S
from tests.simulation.faults.site import Site

if TYPE_CHECKING:
    from tests.simulation.faults.containment import Containment

RETRY_INTERVAL_S = 0.2


def connect_to_node(site: Site, source: str, node: str, connection: LaunchConnection) -> None:
    """Wait until `node` has the run's Grant, like `connect_channel`. A timeout is an empty answer."""
    deadline_s, on_refusal = site.loop.now_s + CONNECT_TIMEOUT_S, connection.on_refusal

    def try_connection() -> None:
        if site.loop.now_s > deadline_s:
            on_refusal(b"")
        elif site.network.is_blocked(source, node) or site.network.is_blocked(node, source):
            site.loop.call_later(RETRY_INTERVAL_S, try_connection)
        elif (route_connection := site.launch_ports.get(node)) is None:
            on_refusal(b"")
        else:
            route_connection(connection)

    def handle_refusal(answer: bytes) -> None:
        if answer == control.UNKNOWN_RUN:
            site.loop.call_later(RETRY_INTERVAL_S, try_connection)
        else:
            on_refusal(answer)

    connection.on_refusal = handle_refusal
    site.loop.call_later(site.network.draw_latency_s(), try_connection)


class Link:
    """One direction of a channel between neighbors. It delivers in order, and None is its end."""

    def __init__(self, site: Site, sender: "StepServer", receiver_index: int) -> None:
        self._site, self._sender, self._receiver_index = site, sender, receiver_index
        self._receiver: StepServer | None = None
        self._is_ended = False
        self._messages: deque[WorldMessage | None] = deque()
        tag, node = control.derive_run_tag(sender.context.secret), sender.world.node_names[receiver_index]
        connection = LaunchConnection("peer", tag, self._handle_accept, self._handle_refusal)
        connect_to_node(site, sender.machine.name, node, connection)

    def send(self, message: WorldMessage | None) -> None:
        if self._is_ended:
            return
        self._is_ended = message is None
        self._messages.append(message)
        if self._receiver is not None:
            self._site.loop.call_later(self._site.network.draw_latency_s(), self._deliver_message)

    def _handle_accept(self, receiver: "StepServer") -> None:
        self._receiver = receiver
        receiver.update_world(receiver.world.handle_start)
        for _ in self._messages:
            self._site.loop.call_later(self._site.network.draw_latency_s(), self._deliver_message)

    def _handle_refusal(self, answer: bytes) -> None:
        error = "" if answer == control.ENDED_RUN else "no answer"
        self._sender.update_world(self._sender.world.handle_link_end, self._receiver_index, error)

    def _deliver_message(self) -> None:
        receiver, index = self._receiver, self._sender.world.step.node_index
        if self._site.network.is_blocked(self._sender.machine.name, receiver.machine.name):
            self._site.loop.call_later(RETRANSMISSION_INTERVAL_S, self._deliver_message)
        elif (message := self._messages.popleft()) is None:
            receiver.update_world(receiver.world.handle_link_end, index, "")
        else:
            receiver.update_world(receiver.world.handle_message, index, message)


class StepServer(Process):
    """It runs on while its agent is paused."""

    def __init__(self, site: Site, containment: "Containment", execution: Execution) -> None:
        super().__init__(containment.machine, f"{execution.node} step server")
        self.control = ControlSocket(self)
        self._site, self._containment, self._execution = site, containment, execution
        self._links: dict[int, Link] = {}
        self._steps: list[Execution] = []
        self._has_started = self._has_failed = False
        self._timer_s = math.inf
        self.exit_callbacks[self._close_links] = None

    def start(self, context: RunContext, on_packet: Callable[[], None]) -> None:
        self.context, self.world, self._on_packet = context, World(context.command_step), on_packet

    def handle_packet(self, message: control.AgentToServer, connection: LaunchConnection | None) -> None:
        if isinstance(message, control.RankExited):
            self.update_world(self.world.handle_exit, message.local_rank, message.exit_code)
        elif isinstance(message, control.NewConnection):
            connection.on_accept(self)

    def start_step(self, secret: bytes, command: Command) -> Execution | None:
        """Without the run's secret, the first frame of the channel does not decrypt."""
        if secret != self.context.secret or not self.is_alive:
            return None
        self._steps.append(step := self._containment.start_step(command, self._exit_if_idle))
        return step

    def update_world(self, method: Callable, *arguments: object) -> None:
        """Call a method of `world` with the time as its last argument, and apply the effects."""
        if not self.is_alive:
            return
        world = self.world
        method(*arguments, self.loop.now_s)
        if world.is_started and not self._has_started:
            self._has_started = True
            self._send_to_agent(control.WorldStarted())
            for index in list_neighbor_indices(world.step.node_index, world.step.node_count):
                self._links[index] = Link(self._site, self, index)
        for index, message in world.outbox:
            self._links[index].send(message)
        world.outbox.clear()
        if world.cause is not None and not self._has_failed:
            self._has_failed = True
            self._send_to_agent(control.WorldFailed(world.cause, world.abort_code))
        if (timer_s := world.get_timer()) != self._timer_s and timer_s < math.inf:
            self._timer_s = timer_s
            self.call_later(timer_s - self.loop.now_s + 1e-6, lambda: self.update_world(world.handle_timer))
        if world.is_finished:
            self._close_links()
            self.call_later(0.001, self._exit_if_idle)

    def _send_to_agent(self, message: control.ServerToAgent) -> None:
        self.control.packets.append(msgspec.msgpack.encode(message))
        self._on_packet()

    def _close_links(self) -> None:
        for link in self._links.values():
            link.send(None)

    def _exit_if_idle(self) -> None:
        if self.is_alive and self.world.is_finished and not any(step.is_running for step in self._steps):
            self._containment.exit_process(self._execution, 0)
