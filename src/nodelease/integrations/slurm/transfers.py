"""The batch jobs of urgent requests: submitted held, released on the committed nodes. It does no I/O."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field

from nodelease.integrations.slurm.batch_system import Job, ScriptState
from nodelease.integrations.slurm.calls import (
    Call,
    CancelJobs,
    DeleteScripts,
    ReadRequirements,
    RefuseScript,
    ReleaseJob,
    SubmitTransfer,
)
from nodelease.protocol.pool import (
    PoolState,
    ScriptRequirements,
    StartLimit,
    Transfer,
    TransferReport,
    TransferState,
)

# A job that has not started this long before the deadline is cancelled, so that the refusal is in time.
REFUSAL_MARGIN_S = 3.0
HOLDER_EXIT_TIMEOUT_S = 10.0  # After the job's release, holders that remain on its nodes are cancelled.
MAX_SUBMISSION_COUNT = 2  # Each followed by a listing that lacks the job.
CHECK_RETRY_INTERVAL_S = 1.0
JOB_TIME_ERROR_S = 2.0  # Slurm rounds a job's start and end to seconds.


@dataclass(slots=True)
class _Progress:
    submission_count: int = 0
    submission_due_s: float = -math.inf
    release_planned_at_s: float = -math.inf  # For the first time. The job has not started earlier.
    released_at_s: float = math.inf
    succeeded_by_s: float = math.inf  # When the script's success was first read.
    cancelled_holder_ids: frozenset[str] = frozenset()
    error: str = ""
    requirements: ScriptRequirements | str | None = None  # A string says why the job cannot start.
    requirements_due_s: float = -math.inf
    start_limits: dict[str, StartLimit] = field(
        default_factory=dict
    )  # Also of nodes that have left the pool.


class TransferPlanner:
    """`jobs` is a listing that began after the last call that changed a job."""

    def __init__(self, poll_interval_s: float) -> None:
        self._poll_interval_s = poll_interval_s
        # By key. A job that release 0.4.0 has submitted has no entry, and starts its script directly.
        self._script_states: Mapping[str, ScriptState] = {}
        self.are_scripts_readable = True
        self._deleted_keys: set[str] = set()  # A failed deletion is not repeated.
        self._transfers: list[Transfer] = []
        self._holder_ids: dict[str, str] = {}  # By node.
        self._leaving_holders: set[tuple[str, str]] = set()  # (node, holder id)
        self._received_at_s = 0.0
        self._progress: dict[str, _Progress] = {}  # By key.
        self._called: _Progress | None = None
        self._is_submitting = False  # In the latest call.

    @property
    def is_active(self) -> bool:
        """Whether a request waits for the batch system."""
        return any(
            t.is_cancelled or (not t.is_started and (t.nodes or not t.job_id)) for t in self._transfers
        )

    @property
    def recorded_keys(self) -> dict[str, str]:
        """By job id."""
        return {transfer.job_id: transfer.key for transfer in self._transfers if transfer.job_id}

    def update_state(self, state: PoolState, now_s: float) -> None:
        self._transfers = sorted(state.transfers, key=lambda transfer: transfer.remaining_s)
        self._holder_ids = {node.name: node.holder_id for node in state.nodes}
        self._leaving_holders = {(n.name, n.holder_id) for n in state.nodes if n.state == "leaving"}
        self._received_at_s = now_s
        self._progress = {t.key: self._progress.get(t.key, _Progress()) for t in self._transfers}
        for transfer in self._transfers:
            self._progress[transfer.key].start_limits |= transfer.start_limits or {}

    def update_scripts(self, script_states: Mapping[str, ScriptState] | None) -> None:
        self._script_states, self.are_scripts_readable = script_states or {}, script_states is not None
        self._deleted_keys &= self._script_states.keys()

    def record_successes(self, script_states: Mapping[str, ScriptState] | None, now_s: float) -> None:
        for key, progress in self._progress.items():
            if script_states and script_states.get(key) == "succeeded":
                progress.succeeded_by_s = min(progress.succeeded_by_s, now_s)

    def update_requirements(self, requirements: ScriptRequirements | str) -> None:
        progress, self._called = self._called, None
        assert progress is not None
        progress.requirements = requirements

    def defer_call(self, due_s: float) -> None:
        """The latest call has done nothing, and does not count."""
        progress, self._called = self._called, None
        assert progress is not None
        if self._is_submitting:
            progress.submission_count -= 1
            progress.submission_due_s = due_s
        else:
            progress.requirements_due_s = due_s

    def handle_result(self, call: Call, error: str | None, now_s: float) -> None:
        progress, self._called = self._called, None
        if progress is not None and isinstance(call, ReadRequirements):
            progress.requirements_due_s = now_s + CHECK_RETRY_INTERVAL_S
        elif progress is not None and error is not None:
            progress.error = error
        elif progress is not None and isinstance(call, ReleaseJob):
            progress.released_at_s, progress.cancelled_holder_ids = now_s, frozenset(call.holder_ids)

    def list_released_ids(self, jobs: Mapping[str, Job]) -> list[str]:
        """Return the holders on the nodes of released jobs. Any earlier, other jobs could get the nodes.

        A cancelled holder is left to the batch system: Slurm schedules at once after a job that it has
        killed, but only after `batch_sched_delay` if the job had already exited and there is no Epilog.
        """
        return [
            self._holder_ids[name]
            for transfer in self._transfers
            if not transfer.is_started and self._progress[transfer.key].released_at_s < math.inf
            if (job := _find_job(transfer, jobs)) and not job.has_ended  # New holders may follow its end.
            for name in transfer.nodes
            if name in self._holder_ids
            and self._holder_ids[name] not in self._progress[transfer.key].cancelled_holder_ids
        ]

    def list_reports(self, jobs: Mapping[str, Job]) -> list[TransferReport]:
        reports = (self._create_report(transfer, jobs) for transfer in self._transfers)
        return [report for report in reports if report is not None]

    def _create_report(self, transfer: Transfer, jobs: Mapping[str, Job]) -> TransferReport | None:
        key, progress, job = transfer.key, self._progress[transfer.key], _find_job(transfer, jobs)
        if not self.are_scripts_readable and (transfer.job_id or job):
            return None  # Only the script's state shows whether it has started, and how it has ended.
        if transfer.job_id is not None and (job is None or job.state != "held" or self._is_decided(transfer)):
            state, reason = self._explain_job(transfer, job)
            # Slurm gives a job that it cancels none of these states, whatever its exit code.
            has_own_end = job is not None and (
                job.state == "succeeded" or job.has_crashed or job.timeout_after_s > 0
            )
            return state and TransferReport(
                key=key,
                state=state,
                job_id=transfer.job_id,
                reason=reason,
                has_ended_before_cancellation=transfer.is_cancelled and has_own_end and state != "refused",
            )
        if job is None:
            reason = progress.error or "the batch system does not list the submitted job"
            is_refused = progress.submission_count >= MAX_SUBMISSION_COUNT
            return TransferReport(key=key, state="refused", reason=reason) if is_refused else None
        if transfer.nodes or progress.requirements is None:
            return None
        if isinstance(progress.requirements, str):
            return TransferReport(
                key=key, state="refused", job_id=transfer.job_id, reason=progress.requirements
            )
        return TransferReport(key=key, state="held", job_id=job.id, requirements=progress.requirements)

    def _is_decided(self, transfer: Transfer) -> bool:
        """Whether its script has started or is refused. A controller that has crashed may not know that."""
        return transfer.is_started or self._script_states.get(transfer.key, "pending") != "pending"

    def _explain_job(self, transfer: Transfer, job: Job | None) -> tuple[TransferState | None, str | None]:
        """Return the state and the reason of a transfer with a recorded job. None: it may still start."""
        script_state, name = self._script_states.get(transfer.key), f"job {transfer.job_id}"
        job_state, is_decided = job and job.state, self._is_decided(transfer)
        if script_state == "pending" or (job and job.is_waiting and not is_decided):
            return None, None
        if script_state == "refused" or (job_state == "not_started" and not is_decided):
            cause = self._progress[transfer.key].error or (job.detail if job else "it is not listed")
            return "refused", f"{name} did not start by the deadline: {cause}"
        if job_state in ("running", "ending"):
            return "running", None
        if script_state == "timed_out":
            return "failed", f"{name}: its script has exceeded the walltime of {transfer.walltime_s:g} s"
        if job is not None and job_state == "failed":
            if script_state != "succeeded":
                return "failed", f"{name}: {job.detail}"
            # The job crashes if a controller has started it again, and it has not repeated its script.
            if not (job.has_crashed or _has_succeeded_before_timeout(job, self._progress[transfer.key])):
                return "failed", f"{name}: {job.detail}; its script exited with 0, but possibly after that"
        if "succeeded" in (script_state, job_state):
            return "succeeded", None
        if script_state == "failed":
            return "failed", f"{name}: its script has failed"
        cause = f"has lost the start of {name}" if job else f"no longer lists {name}"
        return "unknown", f"the batch system {cause}, so its outcome is unknown"

    def plan_call(self, jobs: Mapping[str, Job], now_s: float, may_refresh: bool) -> Call | None:
        # A request whose calls fail must not keep the others waiting.
        for transfer in sorted(self._transfers, key=lambda t: bool(self._progress[t.key].error)):
            if call := self._plan_transfer(transfer, jobs, now_s, may_refresh):
                progress = self._called = self._progress[transfer.key]
                self._is_submitting = isinstance(call, SubmitTransfer)
                if isinstance(call, ReleaseJob) and progress.release_planned_at_s == -math.inf:
                    progress.release_planned_at_s = now_s
                return call
        current_jobs = {_find_job(transfer, jobs) for transfer in self._transfers}
        orphans = [job for job in jobs.values() if job.kind == "transfer" and job not in current_jobs]
        orphan_ids = [job.id for job in orphans if job.is_waiting]
        if orphan_ids:
            return CancelJobs(orphan_ids, is_waiting_only=True)
        # The state is newer than the listing, so it has every open request whose script is listed.
        used_keys = {*self._progress, *(job.key for job in orphans if not job.has_ended)}
        keys = sorted(self._script_states.keys() - used_keys - self._deleted_keys)
        if not keys or self.is_active:
            return None
        self._deleted_keys.update(keys)
        return DeleteScripts(keys)

    def _plan_transfer(
        self, transfer: Transfer, jobs: Mapping[str, Job], now_s: float, may_refresh: bool
    ) -> Call | None:
        progress, job = self._progress[transfer.key], _find_job(transfer, jobs)
        start_within_s = self._received_at_s + transfer.remaining_s - REFUSAL_MARGIN_S - now_s
        is_late = bool(transfer.nodes) and start_within_s <= 0
        is_pending = transfer.job_id is not None and self._script_states.get(transfer.key) == "pending"
        if is_pending and (is_late or transfer.is_cancelled or job is None or job.has_ended):
            progress.error = progress.error or (job.detail if job else "")
            return RefuseScript(transfer.key)
        if job is None:
            if transfer.job_id is not None or progress.submission_count >= MAX_SUBMISSION_COUNT:
                return None
            if now_s < progress.submission_due_s:
                return None
            progress.submission_count += 1
            return SubmitTransfer(transfer, max(0.0, start_within_s))
        if transfer.is_cancelled and (job.is_waiting or job.state == "running"):
            return CancelJobs([job.id], is_waiting_only=False)
        if not job.is_waiting or (transfer.job_id is not None and self._is_decided(transfer)):
            return None
        if not transfer.nodes:
            if now_s < progress.requirements_due_s or (progress.requirements is not None and not may_refresh):
                return None
            progress.requirements_due_s = now_s + self._poll_interval_s  # The states of nodes change.
            return ReadRequirements(job.id, transfer)
        if is_late:
            progress.error = progress.error or job.detail
            return CancelJobs([job.id], is_waiting_only=True)
        nodes = set(transfer.nodes)
        holders = [holder for holder in jobs.values() if holder.node in nodes and holder.state == "running"]
        if job.state == "held":
            limits = None if transfer.start_limits is None else progress.start_limits
            # A new leader learns a node's clock from its first report.
            lacks_limit = limits is not None and any(
                name in nodes and name not in limits for name, _ in self._leaving_holders
            )
            if transfer.has_unsaved_results or lacks_limit:
                return None
            limits = limits and {
                name: limit._replace(time_s=limit.time_s - REFUSAL_MARGIN_S) for name, limit in limits.items()
            }
            # A holder that has started on one of the nodes since the commit may run tasks.
            clean_ids = [holder.id for holder in holders if (holder.node, holder.id) in self._leaving_holders]
            other_nodes = [name for name in self._holder_ids if name not in nodes]
            return ReleaseJob(job.id, transfer.nodes, other_nodes, clean_ids, transfer.key, limits)
        progress.released_at_s = min(progress.released_at_s, now_s)
        if not holders or now_s < progress.released_at_s + HOLDER_EXIT_TIMEOUT_S:
            return None
        return CancelJobs([holder.id for holder in holders], is_waiting_only=False)


def _has_succeeded_before_timeout(job: Job, progress: _Progress) -> bool:
    """A script can exit with 0 after Slurm has killed its steps. Only durations are compared, not clocks."""
    return progress.succeeded_by_s - progress.release_planned_at_s + JOB_TIME_ERROR_S < job.timeout_after_s


def _find_job(transfer: Transfer, jobs: Mapping[str, Job]) -> Job | None:
    """Return the transfer's job or, while the scheduler has recorded none, a candidate for it."""
    candidates = (
        [jobs.get(transfer.job_id)] if transfer.job_id else [j for j in jobs.values() if j.state == "held"]
    )
    return next(
        (j for j in candidates if j and j.key == transfer.key and j.user in (None, transfer.user)), None
    )
