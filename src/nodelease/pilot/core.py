"""The negotiator and the dispatcher, wired together without I/O."""

from nodelease.allocation.negotiator import Negotiator
from nodelease.config import Policy, Timeouts
from nodelease.pilot.dispatcher import Connect, Dispatcher, Send
from nodelease.pilot.queue import TaskQueue
from nodelease.pilot.worker_advice import AdvisedWorkload
from nodelease.pilot.worker_pool import WorkerPool
from nodelease.protocol.allocation import Allocation, PilotToScheduler
from nodelease.protocol.workers import WorkerPoolSpec

TICK_INTERVAL_S = 0.1
SESSION_TICK_INTERVAL_S = 0.25


class PilotCore:
    """Call `advance` after events for `negotiator` or `dispatcher`, and every `TICK_INTERVAL_S`."""

    def __init__(self, incarnation: int, timeouts: Timeouts, policy: Policy) -> None:
        self.negotiator = Negotiator(timeouts, policy)
        self.dispatcher: Dispatcher | None = None  # None until the queue is recovered.
        self.workload: AdvisedWorkload | None = None
        self._incarnation = incarnation
        self._timeouts = timeouts
        self._now_s = 0.0
        self._next_tick_s = self._next_session_tick_s = 0.0
        self._applied_grants_version = 0

    def adopt_queue(
        self, queue: TaskQueue, allocation: Allocation, now_s: float, pool_spec: WorkerPoolSpec | None = None
    ) -> Dispatcher:
        dispatcher = Dispatcher(queue, allocation.queue_id, self._incarnation, self._timeouts, now_s)
        self.dispatcher = dispatcher
        pool = WorkerPool(dispatcher, self.negotiator, self._timeouts, pool_spec, now_s)
        workload = AdvisedWorkload(dispatcher, self.negotiator, pool, self._timeouts, lambda: self._now_s)
        self.workload = self.negotiator.workload = workload
        self.negotiator.review_offer = workload.review_offer
        self._apply_grants(dispatcher, now_s)
        return dispatcher

    def advance(self, now_s: float) -> tuple[list[PilotToScheduler], list[Send | Connect]]:
        """Return the messages for the scheduler, and the effects on agents."""
        self._now_s = now_s
        negotiator, dispatcher = self.negotiator, self.dispatcher
        if dispatcher is not None:
            self._apply_grants(dispatcher, now_s)
            if now_s >= self._next_session_tick_s:
                self._next_session_tick_s = now_s + SESSION_TICK_INTERVAL_S
                dispatcher.handle_tick(now_s, negotiator.lease_renewed_at_s, negotiator.clock_offset_s)
            if self.workload is not None:
                self.workload.pool.advance(now_s)
            dispatcher.dispatch(now_s)
        negotiator.negotiate(now_s)
        if now_s >= self._next_tick_s:
            self._next_tick_s = now_s + TICK_INTERVAL_S / 2
            negotiator.handle_tick(now_s)
        if dispatcher is None:
            return negotiator.take_messages(), []
        self._apply_grants(dispatcher, now_s)
        return negotiator.take_messages(), dispatcher.take_effects()

    def _apply_grants(self, dispatcher: Dispatcher, now_s: float) -> None:
        negotiator = self.negotiator
        if negotiator.allocation is not None and negotiator.grants_version != self._applied_grants_version:
            self._applied_grants_version = negotiator.grants_version
            dispatcher.update_allocation(
                negotiator.allocation, negotiator.grants, negotiator.clock_offset_s, now_s
            )
