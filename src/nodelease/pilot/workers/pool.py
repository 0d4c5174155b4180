"""Keeps the workers of another pilot system on this pilot's nodes. It does no I/O.

Each start of a worker is one task, so it has a task's fencing, logs and adoption after a failover. A worker
is never restarted under its id: its task is cancelled, and another is submitted.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from nodelease.allocation.negotiator import Negotiator
from nodelease.pilot.dispatch.dispatcher import MAX_TICK_GAP_S, Dispatcher
from nodelease.pilot.dispatch.placement import LAUNCH_OVERHEAD_S
from nodelease.pilot.dispatch.session import Session
from nodelease.pilot.queue.entries import POOL_VARIABLE, Capacity, Shape, TaskStatus, compute_shape
from nodelease.pilot.queue.pages import NoPages
from nodelease.pilot.queue.records import Admitted, Cancelled, Withdrawn
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.pilot.queue.validation import validate_submission
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.protocol.workers import REPORT_TIMEOUT_S, Worker, WorkerPoolSpec

WORKER_PRIORITY = 1_000_000
LARGEST_NODE = Capacity(2**20, 0, 0)  # For validation: it gives the longest NODELEASE_SLOTS.
RECONCILE_INTERVAL_S = 0.1
MIN_RESTART_DELAY_S = 1.0  # After a worker exits. It doubles for each further exit on that node.
MAX_RESTART_DELAY_S = 60.0  # A worker that ran this long resets the delay.


@dataclass(slots=True, eq=False)
class _WorkerTask:
    status: TaskStatus
    shape: Shape
    session: Session | None = None  # Set while it runs.

    @property
    def has_ended_attempt(self) -> bool:
        """An attempt that may have started under an earlier incarnation leaves only its number."""
        return bool(self.status.history or self.status.unlocated_attempt_count or self.status.attempt > 1)


class WorkerPool:
    """Every `now_s` is the local clock. Call `advance` before each `Dispatcher.dispatch`.

    The caller stores `spec` whenever it differs from `stored_spec`, after a commit of the queue, and then
    sets `stored_spec`. No worker starts before that, so recovery can rely on the stored spec.
    """

    def __init__(
        self,
        dispatcher: Dispatcher,
        negotiator: Negotiator,
        stored_spec: WorkerPoolSpec | None,
        now_s: float,
        succeeded_nodes: Iterable[str] = (),
    ) -> None:
        """`succeeded_nodes` has the node of each worker of `stored_spec` that has succeeded."""
        self.success_counts = Counter(succeeded_nodes)  # By node. Only with `until_success`.
        self._final_nodes = set(negotiator.grants)  # Those that it had at the first success.
        self.spec = self.stored_spec = stored_spec
        self.tasks: dict[int, _WorkerTask] = {}  # The unfinished ones, by id.
        self.worker_count: int | None = None
        self.silence_s = 0.0  # Since the last report, without pauses of this process.
        self.report_sequence = 0  # The highest since the latest `start`.
        self.failure_count = 0
        self.last_failed_id: int | None = None
        self.version = 0  # Rises when `list_workers` changes, apart from the times.
        self._dispatcher = dispatcher
        self._negotiator = negotiator
        self._restarts: dict[str, tuple[float, float]] = {}  # By node: (earliest time, last delay).
        self._reclaim_flags: dict[int, bool] = {}
        self._ended_pool = ("", "")  # (id, reason)
        self._now_s = self._reconciled_at_s = now_s
        self._reconciled_inputs = (-1, 0)
        self._is_walltime_ending = False
        if stored_spec is not None:
            self._adopt_tasks(stored_spec)

    @property
    def is_pilot_active(self) -> bool:
        return self._dispatcher.is_active

    @property
    def has_succeeded(self) -> bool:
        """Whether each worker has succeeded, apart from those whose nodes were lost before the walltime."""
        if (spec := self.spec) is None or not self.success_counts or self.tasks:
            return False
        sessions = self._dispatcher.granted_sessions.values()
        has_enough = self.worker_count is not None and self.success_counts.total() >= self.worker_count
        if has_enough:
            return True
        if self._is_walltime_ending:
            return self._final_nodes <= self.success_counts.keys() and not any(
                self._count_missing_workers(spec, session) for session in sessions
            )
        return not any(self._count_due_workers(spec, session) for session in sessions)

    def start(self, spec: WorkerPoolSpec) -> None:
        """Start a pool. It replaces one whose program has stopped reporting."""
        # A retry, or a program that has restarted.
        old = self.spec
        if old and replace(spec, inheritance=old.inheritance, first_task_id=old.first_task_id) == old:
            self.report_sequence, self.silence_s = 0, 0.0
            return
        if spec.slots is None and (spec.memory_mb or spec.gpus):
            raise InvalidInputError(
                "$memory_mb and $gpus need slots; without it a worker gets the whole node",
                memory_mb=spec.memory_mb,
                gpus=spec.gpus,
            )
        run_synchronously(
            validate_submission(_create_submission(spec, "validation", [LARGEST_NODE]), NoPages())
        )
        if self.spec is not None:
            if self.spec.lease_s is None or self.silence_s < REPORT_TIMEOUT_S:
                raise ConflictError(
                    f"the pilot already runs the workers {list(self.spec.command)}; stop their program or "
                    "the pilot, or use another pilot"
                )
            self.end("another program has replaced it")
        self.spec = replace(spec, first_task_id=self._dispatcher.queue.next_id if spec.until_success else 0)
        self.worker_count, self.silence_s = spec.worker_count, 0.0
        self.failure_count, self.last_failed_id, self.report_sequence = 0, None, 0
        self._restarts.clear()
        self._dispatcher.placement.is_allowed = self._may_start

    def end(self, reason: str, *, keeps_notice: bool = False) -> None:
        """With `keeps_notice`, the running workers are left to the revocation of their nodes."""
        if self.spec is not None:
            self._ended_pool, self.spec = (self.spec.id, reason), None
            self.success_counts.clear()
            self.version += 1
            is_kept = {id: keeps_notice and task.status.placement for id, task in self.tasks.items()}
            self._cancel_tasks([id for id in self.tasks if not is_kept[id]])

    def require_pool(self, pool_id: str) -> WorkerPoolSpec:
        if self.spec is None or self.spec.id != pool_id:
            reason = (
                self._ended_pool[1] if self._ended_pool[0] == pool_id else "it was stopped or has expired"
            )
            raise ConflictError(f"the worker pool with $id has ended: {reason}", id=pool_id)
        return self.spec

    def advance(self, now_s: float, *, counts_silence: bool) -> None:
        elapsed_s, self._now_s = now_s - self._now_s, now_s
        if self.spec is None and not self.tasks:
            return
        if counts_silence:
            self.silence_s += min(elapsed_s, MAX_TICK_GAP_S)
        # Until a success is counted, `_may_start` takes its node for vacant.
        counts_successes = self.spec is not None and self.spec.until_success
        success_count = self._dispatcher.queue.counts["succeeded"] if counts_successes else 0
        inputs = self._negotiator.grants_version, success_count
        if now_s < self._reconciled_at_s + RECONCILE_INTERVAL_S and inputs == self._reconciled_inputs:
            return
        self._reconciled_at_s, self._reconciled_inputs = now_s, inputs
        if (spec := self.spec) is not None:
            if spec.lease_s is None and not self._dispatcher.is_active:
                self.end("the pilot has ended", keeps_notice=True)
            elif spec.lease_s is not None and self.silence_s > spec.lease_s:
                self.end(f"its program sent no report for lease_s={spec.lease_s:g}")
        # Loans and reclaims end earlier. Without such a grant it keeps its value, as the nodes leave.
        if lasting_sessions := [
            session
            for session in self._dispatcher.granted_sessions.values()
            if session.grant and not session.grant.is_loan and session.grant.reclaim_time_s is None
        ]:
            self._is_walltime_ending = all(map(self._is_reclaimed, lasting_sessions))
        self._track_tasks()
        if self.spec is not None and self.spec == self.stored_spec:
            self._match_nodes(self.spec)
        flags = {id: self._is_reclaimed(task.session) for id, task in self.tasks.items() if task.session}
        if flags != self._reclaim_flags:
            self._reclaim_flags = flags
            self.version += 1

    def list_workers(self) -> list[Worker]:
        return [
            Worker(
                task_id,
                session.record.node,
                session.record.epoch,
                task.shape.slots,
                self._reclaim_flags[task_id],
                self._compute_remaining_s(session),
            )
            for task_id, task in self.tasks.items()
            if (session := task.session) is not None and task_id in self._reclaim_flags
        ]

    def _adopt_tasks(self, spec: WorkerPoolSpec) -> None:
        for status in list(self._dispatcher.queue.unfinished_tasks.values()):
            if (pool_id := status.entry.spec.environment.get(POOL_VARIABLE)) is not None:
                self.tasks[status.id] = _WorkerTask(status, compute_shape(status.entry.spec))
                if pool_id != spec.id:
                    self._cancel_tasks([status.id])
        # The program's latest count was not stored, and its next report restates it.
        self.worker_count = spec.worker_count if spec.lease_s is None else len(self.tasks)
        self._dispatcher.placement.is_allowed = self._may_start

    def _track_tasks(self) -> None:
        cancelled_ids = []
        for task_id, task in list(self.tasks.items()):
            status = task.status
            task.session = status.placement and self._dispatcher.get_session(*status.placement)
            if task_id not in self._dispatcher.queue.unfinished_tasks:
                del self.tasks[task_id]
                if status.phase == "failed":
                    self.failure_count, self.last_failed_id = self.failure_count + 1, task_id
                if status.phase == "succeeded" and (spec := self.spec) and is_counted(spec, status):
                    if not self.success_counts:
                        self._final_nodes = set(self._negotiator.grants)
                    self.success_counts[status.history[-1].node] += 1
                elif status.phase != "cancelled":
                    self._delay_restart(status.history[-1].node, status.history[-1].outcome.duration_s)
            elif task.session is None and task.has_ended_attempt:
                cancelled_ids.append(task_id)
            elif task.session is not None and self._is_released(task.session):
                # Otherwise it would run until the scheduler or the node lease ends it.
                cancelled_ids.append(task_id)
        self._cancel_tasks(cancelled_ids)

    def _delay_restart(self, node: str, run_time_s: float) -> None:
        delay_s = 2 * self._restarts.get(node, (0.0, 0.0))[1] if run_time_s < MAX_RESTART_DELAY_S else 0.0
        delay_s = min(max(delay_s, MIN_RESTART_DELAY_S), MAX_RESTART_DELAY_S)
        self._restarts[node] = (self._now_s + delay_s, delay_s)

    def _match_nodes(self, spec: WorkerPoolSpec) -> None:
        """Make the waiting tasks equal the workers that the nodes lack."""
        vacancies: list[Capacity] = []
        for session in self._dispatcher.granted_sessions.values():
            if vacancy_count := self._count_vacancies(spec, session):
                vacancies += [_get_resources(spec, session.capacity)] * vacancy_count
        if self.worker_count is not None:
            kept_count = sum(
                task.session is not None and not self._is_reclaimed(task.session)
                for task in self.tasks.values()
            )
            del vacancies[max(0, self.worker_count - kept_count - self.success_counts.total()) :]
        missing_counts, surplus_ids = Counter(vacancies), []
        for task_id, task in self.tasks.items():
            if task.session is None and not task.status.is_cancel_requested:
                resources = Capacity(*task.shape[:3])
                missing_counts[resources] -= 1
                # A held task may be running under an earlier incarnation.
                if missing_counts[resources] < 0 and task_id not in self._dispatcher.held_task_ids:
                    surplus_ids.append(task_id)
        self._cancel_tasks(surplus_ids)
        if missing := list(missing_counts.elements()):
            self._submit_tasks(spec, missing)

    def _submit_tasks(self, spec: WorkerPoolSpec, resources: list[Capacity]) -> None:
        queue = self._dispatcher.queue
        first_id = queue.next_id
        submission = _create_submission(spec, f"workers-{spec.id}-{first_id}", resources)
        append_tasks(queue, submission)
        for task_id, task_spec in enumerate(submission.tasks, start=first_id):
            # These two records put the task in `unfinished_tasks`, where the next incarnation looks for it.
            queue.append(Admitted(task_id))
            queue.append(Withdrawn(task_id))
            self.tasks[task_id] = _WorkerTask(queue.unfinished_tasks[task_id], compute_shape(task_spec))

    def _count_vacancies(self, spec: WorkerPoolSpec, session: Session) -> int:
        is_delayed = self._now_s < self._restarts.get(session.record.node, (-math.inf,))[0]
        return 0 if is_delayed else self._count_due_workers(spec, session)

    def _count_due_workers(self, spec: WorkerPoolSpec, session: Session) -> int:
        if (
            self._is_reclaimed(session)
            or (self.success_counts and session.record.node not in self._final_nodes)
            or (
                session.grant is not None
                and session.grant.is_loan
                and self._compute_remaining_s(session) < spec.min_loan_s + LAUNCH_OVERHEAD_S
            )
        ):
            return 0
        return self._count_missing_workers(spec, session)

    def _count_missing_workers(self, spec: WorkerPoolSpec, session: Session) -> int:
        running_count = sum(task_id in self.tasks for task_id in session.attempts)
        return max(
            0,
            count_workers(spec, session.capacity) - running_count - self.success_counts[session.record.node],
        )

    def _may_start(self, session: Session, task_id: int) -> bool:
        if (task := self.tasks.get(task_id)) is None:
            return True
        return (
            self.spec is not None
            and not task.has_ended_attempt
            and task.shape[:3] == _get_resources(self.spec, session.capacity)
            and self._count_vacancies(self.spec, session) > 0
        )

    def _cancel_tasks(self, task_ids: list[int]) -> None:
        if id_ranges := [
            (id, id) for id in sorted(task_ids) if not self.tasks[id].status.is_cancel_requested
        ]:
            self._dispatcher.cancel_tasks(Cancelled(id_ranges))

    def _get_notice_s(self) -> float:
        allocation = self._negotiator.allocation
        return 0.0 if allocation is None else allocation.spec.notice_s

    def _is_released(self, session: Session) -> bool:
        return session.grant is None and self._negotiator.is_releasing(session.record.node)

    def _is_reclaimed(self, session: Session) -> bool:
        """The end of a grant counts as a reclaim from its notice period on."""
        grant = session.grant
        if grant is None or grant.reclaim_time_s is not None:
            return True
        return self._compute_remaining_s(session) <= 0.0

    def _compute_remaining_s(self, session: Session) -> float:
        if (grant := session.grant) is None:
            return 0.0
        end_time_s = grant.end_time_s - self._negotiator.get_end_margin_s(is_loan=grant.is_loan)
        if grant.reclaim_time_s is not None:
            end_time_s = min(end_time_s, grant.reclaim_time_s - self._get_notice_s())
        return max(0.0, end_time_s - self._now_s - self._negotiator.clock_offset_s)


def is_counted(spec: WorkerPoolSpec, status: TaskStatus) -> bool:
    """Return whether the success of `status` counts toward the end of the pool of `spec`."""
    is_member = (
        status.id >= spec.first_task_id and status.entry.spec.environment.get(POOL_VARIABLE) == spec.id
    )
    return spec.until_success and is_member


def count_workers(spec: WorkerPoolSpec, capacity: Capacity) -> int:
    """Return how many workers an empty node runs."""
    return capacity.count_tasks(Shape(*_get_resources(spec, capacity), None)) if capacity.slots else 0


def _get_resources(spec: WorkerPoolSpec, capacity: Capacity) -> Capacity:
    return capacity if spec.slots is None else Capacity(spec.slots, spec.memory_mb, spec.gpus)


def _create_submission(spec: WorkerPoolSpec, key: str, resources: list[Capacity]) -> Submission:
    tasks = [
        TaskSpec(
            command=spec.command,
            environment={POOL_VARIABLE: spec.id, "NODELEASE_SLOTS": str(slots)},
            estimate_s=spec.min_loan_s,  # A task with `estimate_s` is excluded from the learned durations.
            priority=WORKER_PRIORITY,
            slots=slots,
            memory_mb=memory_mb,
            gpus=gpus,
        )
        for slots, memory_mb, gpus in resources
    ]
    return Submission(
        key=key,
        tasks=tasks,
        working_directory=spec.working_directory,
        environment=spec.environment,
        inheritance=spec.inheritance,
    )
