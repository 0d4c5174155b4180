"""Agents that never fail, and whose processes exit at the first signal."""

from collections.abc import Callable

from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import Message
from nodelease.protocol.node import AgentHello, Grant, NodeDescription, NodeReport, Revoke
from nodelease.simulation.replay.events import EventLoop

BOOT_ID = "replay"


class Agents:
    """`on_run_start` gets the owner of each batch job or urgent request whose command starts."""

    def __init__(self, loop: EventLoop, on_run_start: Callable[[str], None]) -> None:
        self._loop = loop
        self._on_run_start = on_run_start
        self._grants: dict[str, Grant] = {}
        self._revoked_epochs: dict[str, int] = {}

    def connect_nodes(self, node_count: int, slot_count: int) -> None:
        hello = AgentHello(BOOT_ID, NodeDescription("", slot_count))
        for number in range(1, node_count + 1):
            self._loop.scheduler.handle_agent_message(f"node{number:07d}", hello, self._loop.now_s)

    def handle_message(self, name: str, message: Message) -> None:
        if isinstance(message, Revoke):
            self._grants.pop(name, None)
            self._revoked_epochs[name] = message.epoch
        elif isinstance(message, Grant):
            previous = self._grants.get(name)
            if previous is not None and previous.epoch != message.epoch:
                raise NodeleaseError(f"{name} was granted to {message.owner} while {previous.owner} owns it")
            self._grants[name] = message
            if previous is None and message.rank_command and message.rank_command.rank == 0:
                self._on_run_start(message.owner)
        self._send_report(name)

    def finish_commands(self, names: list[str]) -> None:
        for name in names:
            self._send_report(name, exit_code=0)

    def _send_report(self, name: str, exit_code: int | None = None) -> None:
        now_s, grant = self._loop.now_s, self._grants.get(name)
        if grant is None:
            report = NodeReport(self._revoked_epochs.get(name, 0), "clean", now_s)
        else:
            is_started = grant.rank_command is not None
            report = NodeReport(grant.epoch, "owned", now_s, grant.version, None, is_started, exit_code)
        self._loop.scheduler.handle_agent_message(name, report, now_s)
