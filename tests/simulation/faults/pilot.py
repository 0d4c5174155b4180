"""A pilot incarnation: the production `PilotDriver`, with a model of its event loop and its I/O."""

import contextlib
import math
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from nodelease.pilot.core import TICK_INTERVAL_S
from nodelease.pilot.dispatch.dispatcher import Connect, Send
from nodelease.pilot.driver import PilotDriver
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.queue.records import Record
from nodelease.protocol.allocation import Accept, OfferOutcome, PilotHello, PilotToScheduler, SchedulerToPilot
from nodelease.protocol.attempts import AgentToPilot, Attached, Cancel
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.service_host import PilotProcess as PilotId
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.tls import Identity
from tests.simulation.faults.event_loop import Future, Machine, Process
from tests.simulation.faults.network import Dialer, SimulatedLeaderLink
from tests.simulation.faults.queue_storage import SimulatedStorage
from tests.simulation.faults.site import Site
from tests.simulation.faults.store import Guard, Writer

SLOW_RECOVERY_PROBABILITY = 0.1  # Of a replay of the log during which only the leader renews node leases.
SNAPSHOT_LOG_BYTES = (200, 2000, 20_000)


class PilotProcess(Process, PilotDriver):
    def __init__(self, site: Site, machine: Machine, pilot_id: PilotId) -> None:
        name = f"{pilot_id.name}.{pilot_id.incarnation}"
        Process.__init__(self, machine, name)
        PilotDriver.__init__(self, site.config, name, pilot_id.incarnation, machine.read_clock_s)
        self.pilot_id = pilot_id
        self.accepted_offer_ids: set[str] = set()
        self.answered_offer_ids: set[str] = set()
        self._site = site
        self._identity = Identity("service", machine.name)
        self._connections: dict[str, Connection] = {}
        self._dialed_nodes: set[str] = set()
        self._agent_handler = Handler(AgentToPilot, self._handle_open, self._handle_agent, self._handle_close)
        self._conditions: dict[Future[None], Callable[[], bool]] = {}
        hello = PilotHello(pilot_id.name, pilot_id.incarnation, f"https://{name}")
        self._link = SimulatedLeaderLink(hello, SchedulerToPilot, self._handle_scheduler_message)
        self.call_later(self.loop.random.uniform(0.05, 0.5), self._start)

    async def wait_until(self, condition: Callable[[], bool], timeout_s: float | None = None) -> bool:
        deadline_s = math.inf if timeout_s is None else self.loop.now_s + timeout_s

        def is_due() -> bool:
            return condition() or self.loop.now_s >= deadline_s

        while not is_due():
            future: Future[None] = Future()
            self._conditions[future] = is_due
            await future
        return condition()

    def _evaluate_waiters(self) -> None:
        for future in [future for future, condition in self._conditions.items() if condition()]:
            del self._conditions[future]
            self.call_later(0, partial(future.resolve, None))

    def _call_soon(self, callback: Callable[[], None]) -> None:
        self.call_later(self.loop.random.uniform(0, 0.001), callback)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        async def run_until_fenced() -> None:
            with contextlib.suppress(UnavailableError):
                await coroutine
            self.kill()

        self.start_task(run_until_fenced())

    def _send_to_scheduler(self, message: PilotToScheduler) -> None:
        if isinstance(message, Accept):
            self.accepted_offer_ids.add(message.offer_id)
        self._site.checker.ledger.record_pilot_message(message)
        self._link.send(message)

    def _apply_effect(self, effect: Send | Connect) -> None:
        if isinstance(effect, Send):
            if isinstance(effect.message, Cancel) and effect.message.notice_s is not None:
                self._site.checker.record_victim(self.pilot_id.name, effect.message.attempt_id.task_id)
            if connection := self._connections.get(effect.node):
                connection.send(effect.message)
        elif effect.address is not None and effect.node not in self._dialed_nodes:
            self._dialed_nodes.add(effect.node)
            agent = Identity("agent", effect.node)
            Dialer(self._site.network, self, self._identity, agent, self._agent_handler)

    async def _open_permit_generation(self) -> bool:
        return True

    async def _revoke_permit(self, node: str, epoch: int) -> bool:
        self._site.revoked_permits.add((node, epoch))
        return True

    def _start(self) -> None:
        self._link.connect(self._site.network, self, self._identity, self._site.replica_names)
        self._start_task(self._recover_and_serve_queue())
        self._handle_tick()

    def _handle_tick(self) -> None:
        if self.core.negotiator.is_fenced:
            self.kill()
        else:
            self._advance()
            self.call_later(TICK_INTERVAL_S, self._handle_tick)

    def _handle_scheduler_message(self, message: SchedulerToPilot) -> None:
        if isinstance(message, OfferOutcome):
            self.answered_offer_ids.add(message.offer_id)
            self._site.checker.ledger.record_offer_outcome(message)
        super()._handle_scheduler_message(message)

    def _handle_open(self, connection: Connection) -> None:
        self._connections[connection.peer.name] = connection
        self._handle_agent_connection(connection.peer.name, is_open=True)

    def _handle_close(self, connection: Connection) -> None:
        del self._connections[connection.peer.name]
        self._handle_agent_connection(connection.peer.name, is_open=False)

    def _handle_agent(self, connection: Connection, message: AgentToPilot) -> None:
        if isinstance(message, Attached) and message.state == "active":
            self._site.checker.attach_times_s.setdefault(
                (connection.peer.name, message.epoch), self._site.loop.now_s
            )
        self._handle_agent_message(connection.peer.name, message)

    async def _acquire_writer(self, key: str) -> Writer:
        store, incarnation = self._site.store, self.pilot_id.incarnation

        def claim_guard() -> Guard:
            guard = store.get_guard(key)
            return store.claim_guard(key, incarnation) if guard.incarnation < incarnation else guard

        guard = await store.call(self, claim_guard)
        if guard.incarnation != incarnation:
            raise UnavailableError(f"{incarnation=} cannot acquire {key=}, which has {guard.incarnation=}")
        return Writer(store, self, key, guard)

    async def _recover_and_serve_queue(self) -> None:
        site, queue_id = self._site, (await self._wait_for_allocation()).queue_id
        writer = await self._acquire_writer(f"queues/{queue_id}/writer")
        storage = SimulatedStorage(site, self, writer, queue_id)
        log = QueueLog(storage, queue_id, self.loop.random.choice(SNAPSHOT_LOG_BYTES))
        try:
            queue = await log.recover_queue()
        except NodeleaseError:
            await storage.commit({})  # Only a successor may have deleted a segment.
            raise
        if self.pilot_id.incarnation > 1 and self.loop.is_drawn(SLOW_RECOVERY_PROBABILITY):
            await self.sleep(site.config.timeouts.node_lease_s)
        site.checker.counts["pilot_incarnations"] += 1

        async def write_batch(records: list[Record]) -> None:
            storage.on_batch_applied = partial(site.checker.record_log_batch, self.pilot_id.name, records)
            await log.write_batch(records)

        await self._serve_queue(queue, log, storage, write_batch)
