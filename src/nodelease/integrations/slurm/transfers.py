"""The batch jobs of urgent requests: submitted held, released on the committed nodes. It does no I/O."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from nodelease.integrations.slurm.batch_system import Job
from nodelease.integrations.slurm.calls import Call, CancelJobs, ReleaseJob, SubmitTransfer
from nodelease.protocol.pool import PoolState, Transfer, TransferReport

# A job that has not started this long before the deadline is cancelled, so that the refusal is in time.
REFUSAL_MARGIN_S = 3.0
HOLDER_EXIT_TIMEOUT_S = 10.0  # After the job's release, holders that remain on its nodes are cancelled.
MAX_SUBMISSION_COUNT = 2  # Each followed by a listing that lacks the job.


@dataclass(slots=True)
class _Progress:
    submission_count: int = 0
    released_at_s: float = math.inf
    cancelled_holder_ids: frozenset[str] = frozenset()
    error: str = ""


class TransferPlanner:
    """`jobs` is a listing that began after the last call that changed a job."""

    def __init__(self) -> None:
        self._transfers: list[Transfer] = []
        self._holder_ids: dict[str, str] = {}  # By node.
        self._leaving_holders: set[tuple[str, str]] = set()  # (node, holder id)
        self._received_at_s = 0.0
        self._progress: dict[str, _Progress] = {}  # By key.
        self._called: _Progress | None = None

    @property
    def is_active(self) -> bool:
        """Whether a request waits for the batch system."""
        return any(
            t.is_cancelled or (not t.is_started and (t.nodes or not t.job_id)) for t in self._transfers
        )

    def update_state(self, state: PoolState, now_s: float) -> None:
        self._transfers = sorted(state.transfers, key=lambda transfer: transfer.remaining_s)
        self._holder_ids = {node.name: node.holder_id for node in state.nodes}
        self._leaving_holders = {(n.name, n.holder_id) for n in state.nodes if n.state == "leaving"}
        self._received_at_s = now_s
        self._progress = {t.key: self._progress.get(t.key, _Progress()) for t in self._transfers}

    def handle_result(self, call: Call, error: str | None, now_s: float) -> None:
        progress, self._called = self._called, None
        if progress is not None and error is not None:
            progress.error = error
        elif progress is not None and isinstance(call, ReleaseJob):
            progress.released_at_s, progress.cancelled_holder_ids = now_s, frozenset(call.holder_ids)

    def list_released_ids(self) -> list[str]:
        """Return the holders on the nodes of released jobs. Any earlier, other jobs could get the nodes.

        A cancelled holder is left to the batch system: Slurm schedules at once after a job that it has
        killed, but only after `batch_sched_delay` if the job had already exited and there is no Epilog.
        """
        return [
            self._holder_ids[name]
            for transfer in self._transfers
            if not transfer.is_started and self._progress[transfer.key].released_at_s < math.inf
            for name in transfer.nodes
            if name in self._holder_ids
            and self._holder_ids[name] not in self._progress[transfer.key].cancelled_holder_ids
        ]

    def list_reports(self, jobs: Mapping[str, Job]) -> list[TransferReport]:
        reports = (self._create_report(transfer, jobs) for transfer in self._transfers)
        return [report for report in reports if report is not None]

    def _create_report(self, transfer: Transfer, jobs: Mapping[str, Job]) -> TransferReport | None:
        key, progress, job = transfer.key, self._progress[transfer.key], _find_job(transfer, jobs)
        if job is None and transfer.job_id is not None:
            reason = f"the batch system no longer lists job {transfer.job_id}, so its outcome is unknown"
            return TransferReport(key=key, state="unknown", job_id=transfer.job_id, reason=reason)
        if job is None:
            reason = progress.error or "the batch system does not list the submitted job"
            is_refused = progress.submission_count >= MAX_SUBMISSION_COUNT
            return TransferReport(key=key, state="refused", reason=reason) if is_refused else None
        match job.state:
            case "held" | "pending":
                return None if transfer.job_id else TransferReport(key=key, state="held", job_id=job.id)
            case "running" | "ending":
                return TransferReport(key=key, state="running", job_id=job.id)
            case "succeeded":
                return TransferReport(key=key, state="succeeded", job_id=job.id)
            case "failed":
                return TransferReport(
                    key=key, state="failed", job_id=job.id, reason=f"job {job.id}: {job.detail}"
                )
            case "not_started":
                reason = f"job {job.id} did not start by the deadline: {progress.error or job.detail}"
                return TransferReport(key=key, state="refused", job_id=job.id, reason=reason)

    def plan_call(self, jobs: Mapping[str, Job], now_s: float) -> Call | None:
        # A request whose calls fail must not keep the others waiting.
        for transfer in sorted(self._transfers, key=lambda t: bool(self._progress[t.key].error)):
            if call := self._plan_transfer(transfer, jobs, now_s):
                self._called = self._progress[transfer.key]
                return call
        current_jobs = {_find_job(transfer, jobs) for transfer in self._transfers}
        orphans = [job for job in jobs.values() if job.kind == "transfer" and job not in current_jobs]
        orphan_ids = [job.id for job in orphans if job.is_waiting]
        return CancelJobs(orphan_ids, is_waiting_only=True) if orphan_ids else None

    def _plan_transfer(self, transfer: Transfer, jobs: Mapping[str, Job], now_s: float) -> Call | None:
        progress, job = self._progress[transfer.key], _find_job(transfer, jobs)
        start_within_s = self._received_at_s + transfer.remaining_s - REFUSAL_MARGIN_S - now_s
        if job is None:
            if transfer.job_id is not None or progress.submission_count >= MAX_SUBMISSION_COUNT:
                return None
            progress.submission_count += 1
            return SubmitTransfer(transfer, max(0.0, start_within_s))
        if transfer.is_cancelled and (job.is_waiting or job.state == "running"):
            return CancelJobs([job.id], is_waiting_only=False)
        if not transfer.nodes or not job.is_waiting:
            return None
        if start_within_s <= 0:
            progress.error = progress.error or job.detail
            return CancelJobs([job.id], is_waiting_only=True)
        nodes = set(transfer.nodes)
        holders = [holder for holder in jobs.values() if holder.node in nodes and holder.state == "running"]
        if job.state == "held":
            # A holder that has started on one of the nodes since the commit may run tasks.
            clean_ids = [holder.id for holder in holders if (holder.node, holder.id) in self._leaving_holders]
            other_nodes = [name for name in self._holder_ids if name not in nodes]
            return ReleaseJob(job.id, transfer.nodes, other_nodes, clean_ids)
        progress.released_at_s = min(progress.released_at_s, now_s)
        if not holders or now_s < progress.released_at_s + HOLDER_EXIT_TIMEOUT_S:
            return None
        return CancelJobs([holder.id for holder in holders], is_waiting_only=False)


def _find_job(transfer: Transfer, jobs: Mapping[str, Job]) -> Job | None:
    """Return the transfer's job or, while the scheduler has recorded none, a candidate for it."""
    candidates = (
        [jobs.get(transfer.job_id)] if transfer.job_id else [j for j in jobs.values() if j.state == "held"]
    )
    return next(
        (j for j in candidates if j and j.key == transfer.key and j.user in (None, transfer.user)), None
    )
