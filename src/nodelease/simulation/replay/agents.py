"""Agents that never fail, and whose processes exit at once."""

from collections.abc import Callable

from nodelease.protocol.message import Message
from nodelease.protocol.node import Grant, NodeDescription
from nodelease.simulation.model_agent import ModelAgent
from nodelease.simulation.replay.events import EventLoop

BOOT_ID = "replay"


class Agents:
    """`on_run_start` gets the owner of each batch job or urgent request whose command starts."""

    def __init__(self, loop: EventLoop, on_run_start: Callable[[str], None]) -> None:
        self._loop = loop
        self._on_run_start = on_run_start
        self._agents: dict[str, ModelAgent] = {}

    def connect_nodes(self, node_count: int, slot_count: int) -> None:
        description = NodeDescription("", slot_count)
        for name in (f"node{number:07d}" for number in range(1, node_count + 1)):
            agent = self._agents[name] = ModelAgent(description, BOOT_ID)
            self._loop.scheduler.handle_agent_message(name, agent.build_hello(), self._loop.now_s)

    def handle_message(self, name: str, message: Message) -> None:
        agent = self._agents[name]
        is_new_grant = isinstance(message, Grant) and message.epoch > agent.epoch
        agent.apply_message(message, self._loop.now_s)
        agent.has_processes = False
        if is_new_grant and (grant := agent.grant) and grant.rank_command and grant.rank_command.rank == 0:
            self._on_run_start(grant.owner)
        self._send_report(name)

    def finish_commands(self, owner: str, names: list[str]) -> None:
        for name in names:
            if self._agents[name].owner == owner:
                self._agents[name].exit_code = 0
                self._send_report(name)

    def _send_report(self, name: str) -> None:
        now_s = self._loop.now_s
        self._loop.scheduler.handle_agent_message(name, self._agents[name].build_report(now_s), now_s)
