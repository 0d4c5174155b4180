"""A pilot incarnation: the production `PilotCore`, with a model of its I/O."""

import contextlib
import math
from collections.abc import Callable
from functools import partial

from nodelease.pilot.core import TICK_INTERVAL_S, PilotCore
from nodelease.pilot.dispatch.dispatcher import Dispatcher, Send
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.workers.service import WorkerService, read_pool_spec
from nodelease.protocol.allocation import Accept, Allocation, OfferOutcome, PilotHello, SchedulerToPilot
from nodelease.protocol.attempts import AgentToPilot
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.service_host import PilotProcess as PilotId
from nodelease.simulation.faults.event_loop import Future, Machine, Process
from nodelease.simulation.faults.network import Dialer, SimulatedLeaderLink
from nodelease.simulation.faults.queue_storage import SimulatedStorage
from nodelease.simulation.faults.site import Site
from nodelease.simulation.faults.store import Guard, Writer
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.tls import Identity

SLOW_RECOVERY_PROBABILITY = 0.1  # Of a replay of the log during which only the leader renews node leases.
SNAPSHOT_LOG_BYTES = (200, 2000, 20_000)


class PilotProcess(Process):
    def __init__(self, site: Site, machine: Machine, pilot_id: PilotId) -> None:
        super().__init__(machine, f"{pilot_id.name}.{pilot_id.incarnation}")
        self.pilot_id = pilot_id
        self.core = PilotCore(pilot_id.incarnation, site.config.timeouts, site.config.policy)
        self.unanswered_offer_ids: set[str] = set()
        self.workers = WorkerService(
            self.core, pilot_id.incarnation, self._wait_with_timeout, self._wait_for_commit
        )
        self._site = site
        self._identity = Identity("service", machine.name)
        self._connections: dict[str, Connection] = {}
        self._dialed_nodes: set[str] = set()
        self._agent_handler = Handler(AgentToPilot, self._handle_open, self._handle_agent, self._handle_close)
        self._waiters: list[tuple[Callable[[], bool], Callable[[], None]]] = []
        self._is_advance_scheduled = False
        hello = PilotHello(pilot_id.name, pilot_id.incarnation, f"https://{self.name}")
        self._link = SimulatedLeaderLink(hello, SchedulerToPilot, self._handle_scheduler)
        self.call_later(self.loop.random.uniform(0.05, 0.5), self._start)

    def call_after_commit(self, dispatcher: Dispatcher, callback: Callable[[], None]) -> None:
        """Call `callback` once the present state of the queue is committed."""
        queue, position = dispatcher.queue, self.core.request_commit(dispatcher.queue)
        self._waiters.append((lambda: queue.committed_position >= position, callback))
        self._schedule_advance()

    def _start(self) -> None:
        self._link.connect(self._site.network, self, self._identity, self._site.replica_names)
        self.start_task(self._serve_queue())
        self._handle_tick()

    def _handle_tick(self) -> None:
        if self.core.negotiator.is_fenced:
            self.kill()
        else:
            self._advance()
            self.call_later(TICK_INTERVAL_S, self._handle_tick)

    def _handle_scheduler(self, message: SchedulerToPilot) -> None:
        if isinstance(message, OfferOutcome):
            self.unanswered_offer_ids.discard(message.offer_id)
            self._site.checker.ledger.record_offer_outcome(message)
        self.core.negotiator.handle_message(message, self.machine.read_clock_s())
        self._schedule_advance()

    def _handle_open(self, connection: Connection) -> None:
        self._connections[connection.peer.name] = connection
        self._get_dispatcher().handle_connection(connection.peer.name, is_open=True)
        self._schedule_advance()

    def _handle_close(self, connection: Connection) -> None:
        del self._connections[connection.peer.name]
        self._get_dispatcher().handle_connection(connection.peer.name, is_open=False)
        self._schedule_advance()

    def _handle_agent(self, connection: Connection, message: AgentToPilot) -> None:
        self._get_dispatcher().handle_message(connection.peer.name, message, self.machine.read_clock_s())
        self._schedule_advance()

    def _get_dispatcher(self) -> Dispatcher:
        if self.core.dispatcher is None:
            raise UnavailableError(f"pilot {self.name} has not recovered its queue")
        return self.core.dispatcher

    def _get_allocation(self) -> Allocation:
        if self.core.negotiator.allocation is None:
            raise UnavailableError(f"pilot {self.name} has not reached the scheduler")
        return self.core.negotiator.allocation

    def _schedule_advance(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self.call_later(self.loop.random.uniform(0, 0.001), self._advance)

    def _advance(self) -> None:
        self._is_advance_scheduled = False
        messages, effects = self.core.advance(self.machine.read_clock_s())
        for message in messages:
            if isinstance(message, Accept):
                self.unanswered_offer_ids.add(message.offer_id)
            self._site.checker.ledger.record_pilot_message(message)
            self._link.send(message)
        for effect in effects:
            if isinstance(effect, Send):
                if connection := self._connections.get(effect.node):
                    connection.send(effect.message)
            elif effect.address is not None and effect.node not in self._dialed_nodes:
                self._dialed_nodes.add(effect.node)
                agent = Identity("agent", effect.node)
                Dialer(self._site.network, self, self._identity, agent, self._agent_handler)
        for waiter in [waiter for waiter in self._waiters if waiter[0]()]:
            self._waiters.remove(waiter)
            self.call_later(0, waiter[1])

    def _wait_until(self, condition: Callable[[], bool]) -> Future[None]:
        future: Future[None] = Future()
        self._waiters.append((condition, lambda: future.resolve(None)))
        self._schedule_advance()
        return future

    async def _wait_with_timeout(self, condition: Callable[[], bool], timeout_s: float | None) -> bool:
        deadline_s = math.inf if timeout_s is None else self.loop.now_s + timeout_s
        if not condition():
            await self._wait_until(lambda: condition() or self.loop.now_s >= deadline_s)
        return condition()

    def _wait_for_commit(self) -> Future[None]:
        future: Future[None] = Future()
        self.call_after_commit(self._get_dispatcher(), lambda: future.resolve(None))
        return future

    async def _serve_queue(self) -> None:
        await self._wait_until(lambda: self.core.negotiator.allocation is not None)
        with contextlib.suppress(UnavailableError):  # A later incarnation has fenced this one.
            await self._write_log(self._get_allocation().queue_id)
        self.kill()

    async def _acquire_writer(self, key: str) -> Writer:
        store, incarnation = self._site.store, self.pilot_id.incarnation

        def claim_guard() -> Guard:
            guard = store.get_guard(key)
            return store.claim_guard(key, incarnation) if guard.incarnation < incarnation else guard

        guard = await store.call(self, claim_guard)
        if guard.incarnation != incarnation:
            raise UnavailableError(f"{incarnation=} cannot acquire {key=}, which has {guard.incarnation=}")
        return Writer(store, self, key, guard)

    async def _write_log(self, queue_id: str) -> None:
        site = self._site
        storage = SimulatedStorage(
            site, self, await self._acquire_writer(f"queues/{queue_id}/writer"), queue_id
        )
        log = QueueLog(storage, queue_id, self.loop.random.choice(SNAPSHOT_LOG_BYTES))
        try:
            queue = await log.recover_queue()
        except NodeleaseError:
            await storage.commit({})  # Only a successor may have deleted a segment.
            raise
        if self.pilot_id.incarnation > 1 and self.loop.is_drawn(SLOW_RECOVERY_PROBABILITY):
            await self.sleep(site.config.timeouts.node_lease_s)
        pool_spec = await read_pool_spec(storage)
        dispatcher = self.core.adopt_queue(
            queue, self._get_allocation(), self.machine.read_clock_s(), pool_spec
        )
        self.start_task(self._store_pool_specs(storage))
        site.checker.counts["pilot_incarnations"] += 1
        self.start_task(self._save_snapshots(log, queue))
        while True:
            await self._wait_until(lambda: self.core.is_commit_due(dispatcher))
            records, position = self.core.start_commit(queue)
            storage.on_batch_applied = partial(site.checker.record_log_batch, self.pilot_id.name, records)
            log.capture_if_due(queue, is_pilot_ended=not dispatcher.is_active and not queue.sessions)
            await log.write_batch(records)
            dispatcher.handle_commit(position)

    async def _store_pool_specs(self, storage: SimulatedStorage) -> None:
        with contextlib.suppress(UnavailableError):
            await self.workers.store_specs(storage)
        self.kill()

    async def _save_snapshots(self, log: QueueLog, queue: TaskQueue) -> None:
        with contextlib.suppress(UnavailableError):
            while True:
                await self._wait_until(lambda: log.has_capture)
                await log.save_snapshot()
                self._site.checker.counts["snapshots"] += 1
                queue.append_barrier()
        self.kill()
