"""Many agents in one process: the production `Fence` over real TLS sockets, with timers as processes.

Every command is the probe of `nodelease.verify`. A timer appends the records that the probe would append, so
one checker serves real and model agents.
"""

import asyncio
import math
import os
import signal
import uuid
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple, cast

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
from nodelease.protocol.attempts import AttemptId, Outcome, OutcomeKind, Output
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import AgentHello, NodeDescription, SchedulerToAgent
from nodelease.scheduler.service.garbage_collection import run_collections
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import start_listener
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.tls import Identity, create_context
from nodelease.verify.evidence import Record, RecordKind

TIMER_RESOLUTION_S = 0.001
FINISH_POLL_INTERVAL_S = 0.5
PROBE_ARGUMENTS = slice(4, 7)  # Of `Evidence.create_command`. Like the probe, a model ignores further ones.
MODEL_LABELS = {"agent": "model"}


class ModelProcess(NamedTuple):
    start_record: Record
    exit_code: int
    exit_timer: asyncio.TimerHandle


class RecordWriter:
    """Appends to the evidence directory, once in each iteration of the event loop."""

    def __init__(self, directory: Path) -> None:
        self.is_finished = False  # As after `Evidence.finish_probes`.
        self._directory = directory
        self._records: list[Record] = []

    def add_record(self, template: Record, kind: RecordKind, detail: str) -> None:
        if not self._records:
            asyncio.get_running_loop().call_soon(self._write_records)
        self._records.append(
            msgspec.structs.replace(template, kind=kind, time_s=read_clock_s(), detail=detail)
        )

    async def wait_for_finish(self) -> None:
        while not (self._directory / "finished").exists():
            await asyncio.sleep(FINISH_POLL_INTERVAL_S)
        self.is_finished = True

    def _write_records(self) -> None:
        records, self._records = self._records, []
        with open(self._directory / "records.jsonl", "ab", buffering=0) as records_file:
            records_file.write(msgspec.json.Encoder().encode_lines(records))


class ModelAgent:
    def __init__(self, config: SiteConfig, name: str, slots: int, writer: RecordWriter) -> None:
        self._config, self._name, self._slots, self._writer = config, name, slots, writer
        self._loop = asyncio.get_running_loop()
        identity = Identity("agent", name)
        self._server_context = create_context(config.tls_directory, identity, is_server=True)
        self._client_context = create_context(config.tls_directory, identity, is_server=False)
        self._containment: OpenContainment | None = None
        self._latest_epoch = 0
        self._processes: dict[AttemptId, ModelProcess] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = math.inf

    async def run(self, address: str) -> None:
        handler = Handler(
            PilotCommand, lambda _: None, self._handle_pilot, lambda peer: self._fence.handle_disconnect(peer)
        )
        await start_listener(
            address, self._server_context, lambda peer: handler if peer.role == "service" else None
        )
        description = NodeDescription(address, self._slots, labels=MODEL_LABELS)
        boot_id = uuid.uuid4().hex
        self._fence: Fence = Fence(self._name, boot_id, description, self._config.timeouts)
        self._link = LeaderLink(AgentHello(boot_id, description), SchedulerToAgent, self._handle_scheduler)
        self._handle_timer()
        await self._link.run(self._config.scheduler, self._client_context)

    def finish_processes(self) -> None:
        self._end_processes(list(self._processes), "exited")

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
        if self._containment is None or start.attempt_id in self._processes:
            self._record_violation(f"{start.attempt_id} started twice or without an owner")
        owner, variant, duration_text = start.command.argv[PROBE_ARGUMENTS]
        now_s, is_rank = read_clock_s(), start.attempt_id == RANK_ATTEMPT_ID
        task_id, attempt = (-1, 1) if is_rank else (start.attempt_id.task_id, start.attempt_id.attempt)
        record = Record("start", now_s, self._name, owner, self._latest_epoch, task_id, attempt, "")
        self._writer.add_record(record, "start", start.command.environment["NODELEASE_OWNER"])
        if is_rank:
            self._loop.call_soon(lambda: self._apply_effects(self._fence.handle_rank_start(True, now_s)))
        duration_s = TIMER_RESOLUTION_S if self._writer.is_finished else float(duration_text)
        timer = self._loop.call_later(duration_s, self._end_processes, [start.attempt_id], "exited")
        self._processes[start.attempt_id] = ModelProcess(record, 3 if variant == "fails" else 0, timer)

    def _end_processes(self, attempt_ids: list[AttemptId], kind: OutcomeKind) -> None:
        now_s, outcomes = read_clock_s(), []
        for attempt_id in attempt_ids:
            if self._containment is None or attempt_id not in self._processes:
                continue
            record, exit_code, timer = self._processes.pop(attempt_id)
            timer.cancel()
            stdout = None
            if kind == "exited":
                self._writer.add_record(record, "end", str(exit_code))
                stdout = Output(f"result {record.owner} {record.task_id} {record.attempt}\n".encode())
            else:
                exit_code = -signal.SIGKILL
            outcomes.append(Outcome(attempt_id, record.epoch, kind, exit_code, now_s - record.time_s, stdout))
        self._apply_effects(self._fence.handle_outcomes(outcomes, now_s))

    def _close_containment(self, kind: OutcomeKind) -> None:
        self._end_processes(list(self._processes), kind)
        self._containment = None
        self._apply_effects(self._fence.handle_containment_end(read_clock_s()))

    def _record_violation(self, description: str) -> None:
        record = Record("overlap", 0.0, self._name, "", self._latest_epoch, -1, 0, "")
        self._writer.add_record(record, "overlap", description)


def run_model_agents(
    site_config_path: Path, addresses: Mapping[str, str], slots: int, evidence_directory: Path
) -> None:
    """Serve the nodes in `addresses` until SIGTERM. An unhandled exception ends the process."""
    config, writer = load_site_config(site_config_path), RecordWriter(evidence_directory)

    def exit_on_exception(loop: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
        loop.default_exception_handler(context)
        os._exit(1)

    async def finish_tasks(agents: list[ModelAgent]) -> None:
        await writer.wait_for_finish()
        for agent in agents:
            agent.finish_processes()
            await asyncio.sleep(0)

    async def serve_agents() -> None:
        asyncio.get_running_loop().set_exception_handler(exit_on_exception)
        agents = [ModelAgent(config, name, slots, writer) for name in addresses]
        await asyncio.gather(
            finish_tasks(agents), run_collections(), *map(ModelAgent.run, agents, addresses.values())
        )

    run_daemon(serve_agents)
