"""Many agents in one process: the production `Fence` over real TLS sockets, with timers as processes.

Every command is the probe of `nodelease.verify`. A timer appends the records that the probe would append, so
one checker serves real and model agents.
"""

import asyncio
import functools
import math
import os
import signal
import sys
import uuid
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from nodelease.agent import ownership
from nodelease.agent.effects import (
    RANK_ATTEMPT_ID,
    StartProcess,
)
from nodelease.agent.fence import Fence, PilotCommand
from nodelease.config import SiteConfig, load_site_config
from nodelease.daemon import run_daemon
from nodelease.protocol.attempts import AgentToPilot, AttemptId, Outcome, OutcomeKind, Output
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import (
    AgentHello,
    Grant,
    NodeDescription,
    NodeReport,
    Probe,
    ProgramAnswer,
    SchedulerToAgent,
)
from nodelease.protocol.version import VERSION
from nodelease.scheduler.service.garbage_collection import run_collections
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import start_listener
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.tls import Identity, create_context
from nodelease.transport.tls_layer import HandshakePool
from nodelease.verify.evidence import Record, RecordKind

sys.path.append(str(Path(__file__).parent.parent))

from tests.simulation.timer_node import TimerNode

TIMER_RESOLUTION_S = 0.001
FINISH_POLL_INTERVAL_S = 0.5
PROBE_ARGUMENTS = slice(4, 7)  # Of `Evidence.create_command`. Like the probe, a model ignores further ones.
MODEL_LABELS = {"agent": "model"}

# Real agents unpack a run's node list at the same time, each on its own machine.
ownership.unpack_host_list = functools.lru_cache(maxsize=4)(ownership.unpack_host_list)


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

    def add_record(
        self, template: Record, kind: RecordKind, detail: str, max_time_s: float = math.inf
    ) -> None:
        if not self._records:
            asyncio.get_running_loop().call_soon(self._write_records)
        self._records.append(
            msgspec.structs.replace(
                template, kind=kind, time_s=min(read_clock_s(), max_time_s), detail=detail
            )
        )

    async def wait_for_finish(self) -> None:
        while not (self._directory / "finished").exists():
            await asyncio.sleep(FINISH_POLL_INTERVAL_S)
        self.is_finished = True

    def _write_records(self) -> None:
        records, self._records = self._records, []
        with open(self._directory / "records.jsonl", "ab", buffering=0) as records_file:
            records_file.write(msgspec.json.Encoder().encode_lines(records))


class ModelAgent(TimerNode):
    def __init__(self, config: SiteConfig, name: str, address: str, slots: int, writer: RecordWriter) -> None:
        self._hello = AgentHello(
            uuid.uuid4().hex, NodeDescription(address, slots, labels=MODEL_LABELS, version=VERSION)
        )
        super().__init__(Fence(name, self._hello.boot_id, self._hello.description, config.timeouts))
        self._config, self.name, self._writer = config, name, writer
        self._loop = asyncio.get_running_loop()
        self._is_loan = False  # Of the latest grant.
        self._link = LeaderLink(self._hello, SchedulerToAgent, self.handle_scheduler_message)
        self.scheduler_handler = self._link._handler
        self.pilot_handler = Handler(
            PilotCommand, lambda _: None, self.handle_pilot_message, self.fence.handle_disconnect
        )

    async def run(self, pool: HandshakePool) -> None:
        tls_directory, identity = self._config.tls_directory, Identity("agent", self.name)
        await start_listener(
            self._hello.description.address,
            create_context(tls_directory, identity, is_server=True),
            lambda peer: self.pilot_handler if peer.role == "service" else None,
        )
        context = create_context(tls_directory, identity, is_server=False)
        await self._link.run(self._config.scheduler, context, pool)

    def handle_scheduler_message(self, message: SchedulerToAgent) -> None:
        if isinstance(message, Grant):
            self._is_loan = message.is_loan
        if isinstance(message, Probe) and message.program_query:
            self._link.send(ProgramAnswer(message.program_query.id, ""))
        else:
            super().handle_scheduler_message(message)

    def finish_processes(self) -> None:
        self.end_processes(self.epoch, list(self.processes), "exited")

    def read_clock_s(self) -> float:
        return read_clock_s()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        # uvloop runs a shorter timer at once, and a fence timer that is early would then spin.
        self._loop.call_later(delay_s and max(delay_s, TIMER_RESOLUTION_S), callback)

    def send_report(self, report: NodeReport) -> None:
        self._link.send(report, "report")

    def send_to_pilot(self, peer: Connection, message: AgentToPilot) -> None:
        peer.send(message)

    def start_process(self, start: StartProcess, finish: Callable[[], None]) -> ModelProcess:
        owner, variant, duration_text = start.command.argv[PROBE_ARGUMENTS]
        is_rank = start.attempt_id == RANK_ATTEMPT_ID
        task_id, attempt = (-1, 1) if is_rank else (start.attempt_id.task_id, start.attempt_id.attempt)
        record = Record("start", read_clock_s(), self.name, owner, self.epoch, task_id, attempt, "")
        self._writer.add_record(record, "start", start.command.environment["NODELEASE_OWNER"])
        duration_s = TIMER_RESOLUTION_S if self._writer.is_finished else float(duration_text)
        return ModelProcess(record, 3 if variant == "fails" else 0, self._loop.call_later(duration_s, finish))

    def end_process(self, attempt_id: AttemptId, process: ModelProcess, kind: OutcomeKind) -> Outcome:
        record, exit_code, timer = process
        timer.cancel()
        stdout = None
        if kind == "exited":
            self._writer.add_record(record, "end", str(exit_code))
            stdout = Output(f"result {record.owner} {record.task_id} {record.attempt}\n".encode())
        else:
            exit_code = -signal.SIGKILL
            if self._is_loan:  # A model holds no lock, so this record shows the time of the return.
                self._writer.add_record(record, "signal", "", self.kill_at_s)
        return Outcome(attempt_id, record.epoch, kind, exit_code, read_clock_s() - record.time_s, stdout)

    def report_overlap(self, description: str) -> None:
        record = Record("overlap", 0.0, self.name, "", self.epoch, -1, 0, "")
        self._writer.add_record(record, "overlap", description)


def exit_on_exception(loop: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
    loop.default_exception_handler(context)
    os._exit(1)


async def finish_tasks(writer: RecordWriter, agents: list[ModelAgent]) -> None:
    await writer.wait_for_finish()
    for agent in agents:
        agent.finish_processes()
        await asyncio.sleep(0)


def run_model_agents(
    site_config_path: Path, addresses: Mapping[str, str], slots: int, evidence_directory: Path
) -> None:
    """Serve the nodes in `addresses` until SIGTERM. An unhandled exception ends the process."""
    config, writer = load_site_config(site_config_path), RecordWriter(evidence_directory)

    async def serve_agents() -> None:
        asyncio.get_running_loop().set_exception_handler(exit_on_exception)
        agents = [ModelAgent(config, name, address, slots, writer) for name, address in addresses.items()]
        # One thread. On the event loop, a replica's restart would stall all these agents for seconds.
        pool = HandshakePool(len(os.sched_getaffinity(0)))
        await asyncio.gather(finish_tasks(writer, agents), run_collections(), *(a.run(pool) for a in agents))

    run_daemon(serve_agents)
