"""Many agents in one process: the production `Fence` over real TLS sockets, with timers as processes.

The argv of every command is `sleep SECONDS [LABEL]`. A task takes a uniformly random time with that mean.
"""

import asyncio
import math
import random
import signal
import uuid
from collections.abc import Mapping
from pathlib import Path
from typing import cast

import msgspec

from nodelease.agent.effects import (
    RANK_ATTEMPT_ID,
    CloseContainment,
    Effect,
    KillAttempt,
    OpenContainment,
    SendReport,
    SendToPilot,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.fence import Fence, PilotCommand
from nodelease.config import SiteConfig, load_site_config
from nodelease.daemon import run_daemon
from nodelease.protocol.attempts import AttemptId, Outcome, OutcomeKind
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import AgentHello, NodeDescription, SchedulerToAgent
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import start_listener
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.tls import Identity, create_context

TIMER_RESOLUTION_S = 0.001


class Observations(msgspec.Struct):
    violations: list[str] = []
    completed_tasks: list[tuple[str, int]] = []  # (queue id, task id)
    rank_starts: list[tuple[str, str, float]] = []  # (label, node, clock reading)
    expired_leases: set[tuple[str, int]] = set()  # (node, epoch)


class ModelAgent:
    def __init__(self, config: SiteConfig, name: str, slots: int, observations: Observations) -> None:
        self._config, self._name, self._slots, self._observations = config, name, slots, observations
        self._loop = asyncio.get_running_loop()
        identity = Identity("agent", name)
        self._server_context = create_context(config.tls_directory, identity, is_server=True)
        self._client_context = create_context(config.tls_directory, identity, is_server=False)
        self._containment: OpenContainment | None = None
        self._latest_epoch = 0
        self._processes: dict[AttemptId, tuple[float, asyncio.TimerHandle]] = {}  # Start time and exit timer.
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = math.inf

    async def run(self, address: str) -> None:
        handler = Handler(
            PilotCommand, lambda _: None, self._handle_pilot, lambda peer: self._fence.handle_disconnect(peer)
        )
        await start_listener(
            address, self._server_context, lambda peer: handler if peer.role == "service" else None
        )
        description = NodeDescription(address, self._slots)
        boot_id = uuid.uuid4().hex
        self._fence: Fence = Fence(self._name, boot_id, description, self._config.timeouts)
        self._link = LeaderLink(AgentHello(boot_id, description), SchedulerToAgent, self._handle_scheduler)
        self._handle_timer()
        await self._link.run(self._config.scheduler, self._client_context)

    def _handle_scheduler(self, message: SchedulerToAgent) -> None:
        self._apply_effects(self._fence.handle_scheduler_message(message, read_clock_s()))

    def _handle_pilot(self, connection: Connection, message: PilotCommand) -> None:
        self._apply_effects(self._fence.handle_pilot_message(connection, message, read_clock_s()))

    def _handle_timer(self) -> None:
        self._timer_at_s = math.inf
        self._apply_effects(self._fence.handle_timer(read_clock_s()))

    def _apply_effects(self, effects: list[Effect]) -> None:
        """The spool and the kernel timer are not modelled."""
        for effect in effects:
            match effect:
                case SendReport(report=report):
                    self._link.send(report, "report")
                    if report.end_reason == "lease_expired":
                        self._observations.expired_leases.add((self._name, report.epoch))
                case SendToPilot():
                    cast(Connection, effect.peer).send(effect.message)
                case OpenContainment():
                    if self._containment or self._processes or effect.epoch <= self._latest_epoch:
                        self._record_violation(f"epoch {effect.epoch} overlaps epoch {self._latest_epoch}")
                    self._containment, self._latest_epoch = effect, effect.epoch
                case StartProcess():
                    self._start_process(effect)
                case KillAttempt():
                    self._loop.call_soon(self._end_processes, [effect.attempt_id], effect.kind)
                case SignalProcesses():
                    self._loop.call_soon(self._end_processes, list(self._processes), "reclaimed")
                case CloseContainment():
                    self._loop.call_soon(self._close_containment, effect.kind)
        if (timer_at_s := self._fence.get_timer()) < self._timer_at_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at_s = timer_at_s
            delay_s = max(timer_at_s - read_clock_s(), TIMER_RESOLUTION_S)
            self._timer = self._loop.call_later(delay_s, self._handle_timer)

    def _start_process(self, start: StartProcess) -> None:
        now_s, duration_s = read_clock_s(), float(start.command.argv[1])
        if self._containment is None or start.attempt_id in self._processes:
            self._record_violation(f"{start.attempt_id} started twice or without an owner")
        if start.attempt_id == RANK_ATTEMPT_ID:
            self._observations.rank_starts.append((start.command.argv[2], self._name, now_s))
            self._loop.call_soon(lambda: self._apply_effects(self._fence.handle_rank_start(True, now_s)))
        else:
            duration_s *= random.uniform(0, 2)
        timer = self._loop.call_later(duration_s, self._end_processes, [start.attempt_id], "exited")
        self._processes[start.attempt_id] = (now_s, timer)

    def _end_processes(self, attempt_ids: list[AttemptId], kind: OutcomeKind) -> None:
        now_s, outcomes = read_clock_s(), []
        for attempt_id in attempt_ids:
            if self._containment is None or attempt_id not in self._processes:
                continue
            started_at_s, timer = self._processes.pop(attempt_id)
            timer.cancel()
            exit_code = 0 if kind == "exited" else -signal.SIGKILL
            outcomes.append(Outcome(attempt_id, self._latest_epoch, kind, exit_code, now_s - started_at_s))
            if kind == "exited" and self._containment.queue_id:
                self._observations.completed_tasks.append((self._containment.queue_id, attempt_id.task_id))
        self._apply_effects(self._fence.handle_outcomes(outcomes, now_s))

    def _close_containment(self, kind: OutcomeKind) -> None:
        self._end_processes(list(self._processes), kind)
        self._containment = None
        self._apply_effects(self._fence.handle_containment_end(read_clock_s()))

    def _record_violation(self, description: str) -> None:
        self._observations.violations.append(f"{self._name}: {description}")


def run_model_agents(
    site_config_path: Path, addresses: Mapping[str, str], slots: int, output_path: Path
) -> None:
    """Serve the nodes in `addresses` until SIGTERM, then write the `Observations` to `output_path`."""
    config, observations = load_site_config(site_config_path), Observations()

    async def serve_agents() -> None:
        asyncio.get_running_loop().set_exception_handler(
            lambda _, context: observations.violations.append(f"unhandled exception: {context}")
        )
        agents = [ModelAgent(config, name, slots, observations) for name in addresses]
        await asyncio.gather(*map(ModelAgent.run, agents, addresses.values()))

    run_daemon(serve_agents)
    output_path.write_bytes(msgspec.msgpack.encode(observations))
