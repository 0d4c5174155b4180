"""The guaranteed part of the pool: which holders to ask the batch system for, and when. It does no I/O."""

import math
import sys
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from nodelease.config import Pool
from nodelease.integrations.slurm.batch_system import RESUBMISSION_INTERVAL_S, Job, NodeOrder
from nodelease.integrations.slurm.calls import AcquireNodes, Call, CancelJobs
from nodelease.integrations.slurm.holders import HolderPlanner, format_key
from nodelease.protocol.pool import Acquisition, AcquisitionReport, PoolState

QUERY_INTERVAL_S = 600.0  # A change of the batch system's reservations repeats each query at once.
RETRY_INTERVAL_S = 1.0  # After a failed call for a deadline.
JOIN_TIME_S = 2.0  # From a holder's first report until the scheduler counts on its node.
# A standing acquisition changes its key when a script ends, just as its waiting holders are about to start.
SUCCESSION_TIME_S = 10.0
STANDING_PREFIX = "standing-"
UNSTORED_PREFIX = "unstored-"
REPETITION_TIMEOUT_S = 30.0  # A new leader knows such an acquisition once its caller has repeated the call.


@dataclass(slots=True)
class _Progress:
    due_s: float = -math.inf
    incoming_count: int = 0
    refusal_count: int = 0
    answer: AcquisitionReport | None = None


class GuaranteePlanner:
    """It counts the batch system's jobs by their keys, so a restart duplicates nothing."""

    def __init__(self, pool: Pool, holders: HolderPlanner) -> None:
        self._pool, self._holders = pool, holders
        self._state: PoolState | None = None
        self._received_at_s = 0.0
        self._acquisitions: dict[str, Acquisition] = {}  # By the key of their jobs, as are the next four.
        self._progress: dict[str, _Progress] = {}
        self._incoming_jobs: dict[str, list[Job]] = {}
        self._preemptor_ids: dict[str, str] = {}
        self._orphaned_at_s: dict[str, float] = {}
        self._growth_start_s = math.inf  # Since when standing holders are about to join.
        self._max_submission_count = sys.maxsize

    @property
    def has_deadline(self) -> bool:
        return any(acquisition.kind == "deadline" for acquisition in self._acquisitions.values())

    def update_state(self, state: PoolState, jobs: Mapping[str, Job], now_s: float) -> None:
        if state.acquisitions is None or state.missing_node_count is None:
            self._state = None
            return
        self._state, self._received_at_s = state, now_s
        self._acquisitions = {_format_job_key(a, now_s): a for a in state.acquisitions}
        self._incoming_jobs = defaultdict(list)
        for job in self._holders.list_incoming_jobs():
            if job.kind == "guaranteed":
                self._incoming_jobs[job.key].append(job)
        self._preemptor_ids = {j.key: j.id for j in jobs.values() if j.kind == "preemptor" and j.is_waiting}
        orphaned_keys = {*self._incoming_jobs, *self._preemptor_ids} - self._acquisitions.keys()
        self._orphaned_at_s = {key: self._orphaned_at_s.get(key, now_s) for key in orphaned_keys}
        if any(acquisition.kind == "standing" for acquisition in state.acquisitions):  # Their nodes are near.
            self._orphaned_at_s.update(
                (key, now_s)
                for key in orphaned_keys & self._preemptor_ids.keys()
                if key.startswith(STANDING_PREFIX)
            )
        self._progress = {key: self._progress.get(key, _Progress()) for key in self._acquisitions}
        for key, progress in self._progress.items():
            if (count := len(self._incoming_jobs.get(key, ()))) < progress.incoming_count:
                progress.due_s = max(progress.due_s, now_s + JOIN_TIME_S)
            progress.incoming_count = count

    def list_answers(self) -> list[AcquisitionReport]:
        return [
            answer
            for key, acquisition in self._acquisitions.items()
            if (answer := self._progress[key].answer) and acquisition.kind != "standing"
        ]

    def list_warnings(self) -> list[str]:
        return [
            f"the pool lacks {acquisition.node_count} guaranteed nodes: {answer.refusal}"
            for key, acquisition in self._acquisitions.items()
            if acquisition.kind == "standing" and (answer := self._progress[key].answer) and answer.refusal
        ][:1]

    def plan_call(self, now_s: float) -> Call | None:
        """Holders are submitted before others are cancelled, so that some always wait for a free node."""
        if self._state is None:
            return None
        successors = [
            job
            for key, at_s in self._orphaned_at_s.items()
            for job in self._incoming_jobs.get(key, ())
            if key.startswith(STANDING_PREFIX) and (now_s < at_s + SUCCESSION_TIME_S or not job.is_waiting)
        ]
        is_growing = bool(successors) or any(map(self._is_arriving, self._acquisitions))
        self._growth_start_s = min(self._growth_start_s, now_s) if is_growing else math.inf
        # Those may be all that a request lacks.
        is_growing &= now_s < self._growth_start_s + SUCCESSION_TIME_S
        successor_count = len(successors)
        for key, acquisition in self._acquisitions.items():
            count = acquisition.node_count - self._progress[key].incoming_count
            if acquisition.kind == "standing" and count > 0:
                count, successor_count = count - successor_count, max(0, successor_count - count)
            is_deferred = _is_review(acquisition) or (is_growing and acquisition.kind == "deadline")
            if not is_deferred and (call := self._plan_order(key, count, now_s)):
                return call
        kept_keys = {job.key for job in successors}
        kept_keys.update(
            key
            for key, at_s in self._orphaned_at_s.items()
            if key.startswith(UNSTORED_PREFIX) and now_s < at_s + REPETITION_TIMEOUT_S
        )
        surplus_ids = self._list_surplus_ids(kept_keys)
        return CancelJobs(surplus_ids, is_waiting_only=True) if surplus_ids else None

    def _is_arriving(self, key: str) -> bool:
        """Return whether it is a standing acquisition whose nodes the batch system may be freeing now."""
        acquisition, answer = self._acquisitions[key], self._progress[key].answer
        if acquisition.kind != "standing":
            return False
        is_starting = any(not job.is_waiting for job in self._incoming_jobs.get(key, ()))
        is_waiting = self._progress[key].incoming_count > 0  # Without an answer, since before a restart.
        is_confirmed = not is_waiting if answer is None else not answer.refusal
        return is_starting or key in self._preemptor_ids or (is_confirmed and not acquisition.script_nodes)

    def plan_review(self, now_s: float) -> Call | None:
        """Query the nodes of an accepted reservation again. There may be many, so other calls go first."""
        calls = (
            self._plan_order(key, acquisition.node_count, now_s)
            for key, acquisition in self._acquisitions.items()
            if _is_review(acquisition)
        )
        return next(filter(None, calls), None)

    def expire_reviews(self) -> None:
        for key, acquisition in self._acquisitions.items():
            if _is_review(acquisition):
                self._progress[key].due_s = -math.inf

    def _plan_order(self, key: str, count: int, now_s: float) -> Call | None:
        progress, is_query = self._progress[key], self._acquisitions[key].kind == "query"
        is_outdated = (
            is_query
            and (answer := progress.answer) is not None
            and (count < answer.node_count if answer.refusal else count > answer.node_count)
        )
        if self._state is None or count <= 0 or not (is_outdated or now_s >= progress.due_s):
            return None
        order = self._create_order(self._state, key, count, now_s)
        if (refusal := self._find_refusal(order)) is None:
            return AcquireNodes(order)
        self.handle_answer(order, AcquisitionReport(key=order.key, node_count=count, refusal=refusal), now_s)
        return None

    def _list_surplus_ids(self, kept_keys: Collection[str]) -> list[str]:
        job_ids = []
        for key in sorted({*self._incoming_jobs, *self._preemptor_ids}.difference(kept_keys)):
            count = self._acquisitions[key].node_count if key in self._acquisitions else 0
            jobs = sorted(self._incoming_jobs.get(key, ()), key=lambda job: job.is_waiting)
            job_ids += [job.id for job in jobs[count:] if job.is_waiting]
            job_ids += [self._preemptor_ids[key]] if key in self._preemptor_ids and not count else []
        return job_ids

    def _create_order(self, state: PoolState, key: str, count: int, now_s: float) -> NodeOrder:
        acquisition, holders = self._acquisitions[key], self._holders
        excluded_nodes = holders.list_excluded_nodes(now_s).union(acquisition.excluded_nodes)
        if acquisition.script_nodes:
            excluded_nodes |= holders.list_other_nodes(()) - set(acquisition.script_nodes)
        elif acquisition.group_keys is not None:
            excluded_nodes |= holders.list_other_nodes(acquisition.group_keys)
        acquired_nodes = set(state.acquired_nodes)
        for other_key, progress in self._progress.items():
            acquired_nodes.update(
                progress.answer.nodes if progress.answer and other_key in self._preemptor_ids else ()
            )
        unavailable_nodes = excluded_nodes | acquired_nodes
        pool_count = holders.count_pool_nodes(is_guaranteed_only=acquisition.kind == "query")
        for other_key, jobs in self._incoming_jobs.items():  # Standing holders may wait for days.
            pool_count += 0 if other_key.startswith(STANDING_PREFIX) else sum(job.is_waiting for job in jobs)
        return NodeOrder(
            acquisition.key,
            key,
            acquisition.kind,
            min(count, self._max_submission_count) if acquisition.kind == "standing" else count,
            acquisition.lifetime_s,
            acquisition.remaining_s - (now_s - self._received_at_s),
            acquisition.start_after_s,
            excluded_nodes,
            frozenset(acquired_nodes),
            tuple(name for name in state.replaceable_nodes if name not in unavailable_nodes),
            max(0, self._pool.max_nodes - pool_count),
            None if self._incoming_jobs.get(key) else self._preemptor_ids.get(key),
            is_successor=bool(acquisition.script_nodes),
        )

    def _find_refusal(self, order: NodeOrder) -> str | None:
        """Return one that needs no call to the batch system."""
        if self._acquisitions[order.job_key].group_keys == ():
            return "the batch system has no such nodes"
        if order.kind == "standing" or order.preemptor_id:
            return None
        if order.remaining_s < 0:
            return "no time is left to start holders"
        replaceable_count = len(order.replaceable_nodes) if order.kind == "deadline" else 0
        if order.node_count > order.max_added_count + replaceable_count:
            return f"{order.node_count} further nodes exceed the pool's max_nodes={self._pool.max_nodes}"
        return None

    def handle_answer(self, order: NodeOrder, answer: AcquisitionReport, now_s: float) -> None:
        progress = self._progress[order.job_key]
        progress.answer = answer
        if answer.refusal and order.kind == "deadline" and not self._confirm_refusal(order):
            progress.answer, progress.due_s = None, now_s + RETRY_INTERVAL_S
        elif order.kind == "query":
            progress.due_s = now_s + QUERY_INTERVAL_S
        elif answer.refusal:
            progress.due_s = now_s + self._pool.poll_interval_s
        if order.node_count == self._max_submission_count:
            self._max_submission_count *= 2

    def _confirm_refusal(self, order: NodeOrder) -> bool:
        """It ends a request, so none counts while standing holders arrive, or enough others leave.

        Waiting ones may have started since the listing, so beside them it takes two refusals in a row.
        """
        progress = self._progress[order.job_key]
        is_changing = (
            self._growth_start_s < math.inf or self._holders.count_leaving_nodes() >= order.node_count
        )
        progress.refusal_count = 0 if is_changing else progress.refusal_count + 1
        has_waiting_holders = any(key.startswith(STANDING_PREFIX) for key in self._incoming_jobs)
        return progress.refusal_count >= (2 if has_waiting_holders else 1)

    def handle_error(self, order: NodeOrder, error: str, is_job_limit: bool, now_s: float) -> None:
        """Only a limit is an answer. After any other error, the batch system may be restarting."""
        progress = self._progress[order.job_key]
        progress.due_s = now_s + (
            self._pool.poll_interval_s if order.kind == "standing" else RETRY_INTERVAL_S
        )
        if is_job_limit or order.kind == "standing":
            progress.answer = AcquisitionReport(key=order.key, node_count=order.node_count, refusal=error)
        if is_job_limit and order.kind == "standing":
            self._max_submission_count = max(1, order.node_count // 2)


def _is_review(acquisition: Acquisition) -> bool:
    return acquisition.kind == "query" and acquisition.is_stored


def _format_job_key(acquisition: Acquisition, now_s: float) -> str:
    """A new key replaces the waiting holders, whose nodes and time limit may no longer be possible."""
    if acquisition.kind == "standing":
        interval_index = now_s // RESUBMISSION_INTERVAL_S
        return STANDING_PREFIX + format_key((acquisition.key, interval_index, *acquisition.excluded_nodes))
    return ("" if acquisition.is_stored else UNSTORED_PREFIX) + format_key(acquisition.key)
