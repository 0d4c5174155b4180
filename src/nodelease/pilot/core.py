"""The negotiator and the dispatcher, wired together without I/O."""

from collections.abc import Callable, Iterable

from nodelease.allocation.negotiator import Negotiator
from nodelease.config import Policy, Timeouts
from nodelease.pilot.dispatch.dispatcher import Connect, Dispatcher, Send
from nodelease.pilot.queue.records import Record, Restored, Skipped
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.submission_leases import SubmissionLeases
from nodelease.pilot.workers.advice import AdvisedWorkload
from nodelease.pilot.workers.pool import WorkerPool
from nodelease.protocol.allocation import Allocation, PilotToScheduler
from nodelease.protocol.identifiers import GENERATION_SHIFT, get_generation_base
from nodelease.protocol.workers import WorkerPoolSpec

TICK_INTERVAL_S = 0.1
SESSION_TICK_INTERVAL_S = 0.25
# Between two commits for which nothing waits. Outcomes stay in the nodes' spools meanwhile.
COMMIT_INTERVAL_S = 0.1
# More than a queue accepts between a backup and its restore. Those of all generations fit `KeyIndex`.
SKIPPED_IDS_PER_GENERATION = 500_000_000


class PilotCore:
    """Call `advance` after events for `negotiator` or `dispatcher`, every `TICK_INTERVAL_S`, and again at
    once while the dispatcher `has_pending_work`.
    """

    def __init__(
        self, incarnation: int, timeouts: Timeouts, policy: Policy, holder_time_limit_s: float = 0.0
    ) -> None:
        self.negotiator = Negotiator(timeouts, policy)
        self.dispatcher: Dispatcher | None = None  # None until the queue is recovered.
        self.workload: AdvisedWorkload | None = None
        self.submission_leases: SubmissionLeases  # Set with `dispatcher`.
        # Takes the time. While it is false, no renewal of a client's lease can arrive.
        self.can_authenticate: Callable[[float], bool] = lambda _: True
        self._incarnation = incarnation
        self._timeouts = timeouts
        self._policy = policy
        self._holder_time_limit_s = holder_time_limit_s
        self._now_s = 0.0
        self._next_tick_s = self._next_session_tick_s = 0.0
        self._applied_grants_version = 0
        self._next_commit_s = 0.0
        self._awaited_position = 0  # A client or a new session waits for the commit of this log position.

    def set_policy(self, policy: Policy) -> None:
        self._policy = self.negotiator.policy = policy
        if self.dispatcher is not None:
            self.dispatcher.reclaim_grace_s = policy.reclaim_grace_s

    def adopt_queue(
        self,
        queue: TaskQueue,
        allocation: Allocation,
        now_s: float,
        pool_spec: WorkerPoolSpec | None = None,
        succeeded_nodes: Iterable[str] = (),
    ) -> Dispatcher:
        if (generation_base := get_generation_base(self._incarnation)) > queue.generation_base:
            # A new queue skips ids too, because the restore may have undone a pilot of the same name.
            generation_count = (generation_base - queue.generation_base) >> GENERATION_SHIFT
            queue.append(Restored(generation_base))
            queue.append(Skipped(generation_count * SKIPPED_IDS_PER_GENERATION))
        dispatcher = Dispatcher(
            queue,
            allocation,
            self._incarnation,
            self._timeouts,
            self._policy,
            now_s,
            self._holder_time_limit_s,
        )
        self.dispatcher, self.submission_leases = dispatcher, SubmissionLeases(dispatcher, now_s)
        pool = WorkerPool(dispatcher, self.negotiator, pool_spec, now_s, succeeded_nodes)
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
            counts_silence = self.can_authenticate(now_s)
            if now_s >= self._next_session_tick_s:
                self._next_session_tick_s = now_s + SESSION_TICK_INTERVAL_S
                dispatcher.handle_tick(now_s, negotiator.lease_renewed_at_s, negotiator.clock_offset_s)
                self.submission_leases.handle_tick(now_s, counts_silence=counts_silence)
            if dispatcher.queue.jobs:
                dispatcher.queue.run_jobs()
            if self.workload is not None:
                self.workload.pool.advance(now_s, counts_silence=counts_silence)
            dispatcher.dispatch(now_s)
        negotiator.negotiate(now_s)
        if now_s >= self._next_tick_s:
            self._next_tick_s = now_s + TICK_INTERVAL_S / 2
            negotiator.handle_tick(now_s)
        if dispatcher is None:
            return negotiator.take_messages(), []
        self._apply_grants(dispatcher, now_s)
        return negotiator.take_messages(), dispatcher.take_effects()

    def request_commit(self, queue: TaskQueue) -> int:
        """Return a log position whose commit covers the present state, and starts without delay."""
        queue.append_barrier()
        self._awaited_position = queue.position
        return queue.position

    def is_commit_due(self, dispatcher: Dispatcher) -> bool:
        queue = dispatcher.queue
        return queue.position > queue.committed_position and (
            self._now_s >= self._next_commit_s
            or self._awaited_position > queue.committed_position
            or not dispatcher.is_active
            or dispatcher.window.needs_commit
        )

    def start_commit(self, queue: TaskQueue) -> tuple[list[Record], int]:
        """Return the records to write, and the position for `Dispatcher.handle_commit`."""
        self._next_commit_s = self._now_s + COMMIT_INTERVAL_S
        return queue.take_records(), queue.position

    def _apply_grants(self, dispatcher: Dispatcher, now_s: float) -> None:
        negotiator = self.negotiator
        if negotiator.allocation is not None and negotiator.grants_version != self._applied_grants_version:
            self._applied_grants_version = negotiator.grants_version
            dispatcher.update_allocation(
                negotiator.allocation, negotiator.grants, negotiator.clock_offset_s, now_s
            )
            positions = [session.position for session in dispatcher.granted_sessions.values()]
            self._awaited_position = max([self._awaited_position, *positions])
