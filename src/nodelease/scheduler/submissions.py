"""The validation of an urgent request or a batch job, and its entry into the ledger."""

import msgspec

from nodelease.protocol.commands import validate_arguments, validate_context
from nodelease.protocol.errors import ForbiddenError, InvalidInputError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.inheritance import validate_inheritance
from nodelease.protocol.message import Command
from nodelease.protocol.resources import (
    DEFAULT_SIGNAL_NUMBER,
    JobSpec,
    PilotSpec,
    Principal,
    RunSpec,
    UrgentSpec,
)
from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.records import RunRecord, TransferRecord, UrgentRecord
from nodelease.scheduler.run_history import compute_content_digest, find_duplicate

MAX_COMMAND_BYTES = 2**20  # The record must fit in a commit, and each rank's grant carries the command.
MIN_TRANSFER_WINDOW_S = 10.0  # In less, tasks would be killed for a job that cannot start in time.
QUEUED_CLAIM_TIMEOUT_S = 60.0  # After its grace, a job or a pilot returns to the queue.
SUPERVISION_FIELDS = ("ranks_per_node", "is_once", "kill_on_failure", "restarts", "notice_s")


def validate_command(command: Command) -> None:
    if (byte_count := len(msgspec.msgpack.encode(command))) > MAX_COMMAND_BYTES:
        raise InvalidInputError(f"command and environment have {byte_count=}, above {MAX_COMMAND_BYTES=}")
    validate_arguments("", command.argv)
    validate_context("", command.working_directory, command.environment)
    validate_inheritance(command.inheritance)


def validate_node_count(ledger: Ledger, node_count: int, labels: dict[str, str]) -> None:
    """Reject a size that would wait in the queue for ever."""
    matching_count = sum(node.has_labels(labels) for node in ledger.nodes.values() if node.holder is None)
    if ledger.config.pool and not labels:
        matching_count += ledger.config.pool.max_nodes
    if node_count > matching_count:
        raise InvalidInputError(
            f"nodes={node_count} exceeds the cluster's {matching_count} nodes"
            + (f" with {labels=}" if labels else "")
        )


def compute_required_stay_s(ledger: Ledger, spec: PilotSpec | JobSpec) -> float:
    """Return how long a node must remain in the cluster after a queued entry's claim has opened."""
    if isinstance(spec, PilotSpec):
        return 0.0
    return ledger.policy.reclaim_grace_s + QUEUED_CLAIM_TIMEOUT_S + spec.walltime_s


def _validate_walltime(ledger: Ledger, spec: JobSpec) -> None:
    """Reject a job that needs holders' nodes, and would outlast every holder."""
    pool, stay_s = ledger.config.pool, compute_required_stay_s(ledger, spec)
    if pool is None or stay_s < pool.holder_time_limit_s:
        return
    if spec.nodes > sum(node.holder is None for node in ledger.nodes.values()):
        raise InvalidInputError(
            f"walltime_s={spec.walltime_s:g} and {stay_s - spec.walltime_s:g} s for the start do not fit in "
            f"the pool's holder_time_limit_s={pool.holder_time_limit_s:g}; request less"
        )


def _validate_run_spec(spec: RunSpec) -> None:
    validate_name("id", spec.id)
    validate_command(spec.command)
    if spec.notice_s >= spec.walltime_s:
        raise InvalidInputError(f"notice_s={spec.notice_s:g} is not less than walltime_s={spec.walltime_s:g}")
    if spec.signal_number != DEFAULT_SIGNAL_NUMBER and not spec.notice_s:
        raise InvalidInputError(
            f"signal_number={spec.signal_number} is never sent with notice_s=0; state how long before the "
            "end of the walltime it is due"
        )


def _create_run(ledger: Ledger, record: RunRecord, secret: bytes) -> Run:
    record.content_digest, record.secret = compute_content_digest(record), secret
    record.is_id_shared = record.owner in ledger.runs
    return Run(record.owner, record)


def validate_urgent_spec(spec: UrgentSpec) -> None:
    _validate_run_spec(spec)
    if spec.is_batch_script:
        for field in msgspec.structs.fields(RunSpec):
            if field.name in SUPERVISION_FIELDS and (value := getattr(spec, field.name)) != field.default:
                raise InvalidInputError(
                    f"{field.name}={value} does not apply to a batch script; use the batch system's option"
                )
    if spec.min_nodes is not None and spec.min_nodes > spec.nodes:
        raise InvalidInputError(f"min_nodes={spec.min_nodes} is greater than nodes={spec.nodes}")
    if spec.start_after_s >= spec.deadline_s:
        raise InvalidInputError(
            f"start_after_s={spec.start_after_s} is not less than deadline_s={spec.deadline_s}"
        )


def create_urgent_run(
    ledger: Ledger, spec: UrgentSpec, user: str, clock_id: int | None = None, secret: bytes = b""
) -> Run:
    """Return the run of `spec`, which is not yet in the ledger."""
    validate_urgent_spec(spec)
    sent_time_s = ledger.now_s if spec.sent_cluster_time_s is None else spec.sent_cluster_time_s
    job_spec = JobSpec(**{name: getattr(spec, name) for name in RunSpec.__struct_fields__})
    urgent = UrgentRecord(spec)
    urgent.clock_id = ledger.clock_id if clock_id is None else clock_id
    if spec.is_batch_script:
        if ledger.config.pool is None or ledger.config.pool.urgent_partition is None:
            raise InvalidInputError("is_batch_script=True needs [pool] urgent_partition in site.toml")
        if spec.deadline_s - spec.start_after_s < MIN_TRANSFER_WINDOW_S:
            raise InvalidInputError(
                f"deadline_s={spec.deadline_s} leaves a batch script less than {MIN_TRANSFER_WINDOW_S=}"
            )
        urgent.transfer = TransferRecord()
    record = RunRecord(user, job_spec, 0, "starting", min(sent_time_s, ledger.now_s), urgent)
    return _create_run(ledger, record, secret)


def check_urgent_quota(ledger: Ledger, spec: UrgentSpec, principal: Principal) -> None:
    held_count = sum(
        len(run.nodes) if run.ranks or run.stopping_ranks else run.record.spec.nodes
        for run in ledger.open_runs.values()
        if run.record.urgent and run.record.user == principal.user
    )
    quota = principal.urgent_node_quota
    if principal.has_default_quota:
        node_count = max(len(ledger.nodes), ledger.config.pool.max_nodes if ledger.config.pool else 0)
        quota = max((node_count + 1) // 2, ledger.policy.get_headroom(node_count))
    if quota is not None and held_count + spec.nodes > quota:
        raise ForbiddenError(
            f"nodes={spec.nodes} and the {held_count} nodes of open requests exceed "
            f"urgent_node_quota={quota} of user {principal.user!r}; ask for a token with a larger one"
        )


def add_run(ledger: Ledger, run: Run) -> None:
    run.record.sequence = ledger.issue_sequence()
    ledger.runs[run.owner] = ledger.owners[run.owner] = ledger.open_runs[run.owner] = run
    ledger.mark_run(run)
    ledger.record_event("submitted", run.owner, detail=f"nodes={run.record.spec.nodes}")


def submit_job(ledger: Ledger, spec: JobSpec, user: str, secret: bytes = b"") -> Run:
    _validate_run_spec(spec)
    run = _create_run(ledger, RunRecord(user, spec, 0, "queued", ledger.now_s), secret)
    if duplicate := find_duplicate(ledger, run):
        return duplicate
    validate_node_count(ledger, spec.nodes, spec.labels)
    _validate_walltime(ledger, spec)
    add_run(ledger, run)
    ledger.waiting[run.owner] = run
    return run
