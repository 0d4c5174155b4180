"""The validation of an urgent request or a batch job, and its entry into the ledger."""

import msgspec

from nodelease.protocol.commands import validate_arguments, validate_context, validate_exec_size
from nodelease.protocol.durations import MAX_DURATION_S
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.inheritance import unpack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.resources import (
    DEFAULT_SIGNAL_NUMBER,
    JobSpec,
    RunSpec,
    UrgentSpec,
)
from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.limits import check_user_limits, validate_node_count, validate_notice
from nodelease.scheduler.owners.run_history import compute_content_digest, find_duplicate
from nodelease.scheduler.planning.demands import compute_min_lifetime_s
from nodelease.scheduler.records import RunRecord, TransferRecord, UrgentRecord

MAX_COMMAND_BYTES = 2**20  # The record must fit in a commit, and each rank's grant carries the command.
MIN_TRANSFER_WINDOW_S = 10.0  # In less, tasks would be killed for a job that cannot start in time.
SUPERVISION_FIELDS = ("ranks_per_node", "is_once", "kill_on_failure", "restarts", "notice_s", "signal_target")


def validate_command(command: Command) -> None:
    if (byte_count := len(msgspec.msgpack.encode(command))) > MAX_COMMAND_BYTES:
        raise InvalidInputError(f"command and environment have {byte_count=}, above {MAX_COMMAND_BYTES=}")
    validate_arguments("", command.argv)
    validate_context("", command.working_directory, command.environment)
    validate_exec_size("", command.argv, unpack_variables(command.inheritance) | command.environment)


def _validate_walltime(ledger: Ledger, spec: JobSpec) -> None:
    """Reject a job that needs holders' nodes, and would outlast every holder."""
    pool, lifetime_s = ledger.config.pool, compute_min_lifetime_s(ledger.config, spec)
    if pool is None or lifetime_s < pool.holder_time_limit_s:
        return
    if spec.nodes > sum(node.description.holder is None for node in ledger.nodes.values()):
        raise InvalidInputError(
            f"$walltime_s and {lifetime_s - spec.walltime_s:g} s for the start do not fit in "
            f"the pool's holder_time_limit_s={pool.holder_time_limit_s:g}; request less",
            walltime_s=spec.walltime_s,
        )


def _validate_run_spec(spec: RunSpec) -> None:
    validate_name("id", spec.id)
    validate_command(spec.command)
    validate_notice(spec)
    if spec.signal_number != DEFAULT_SIGNAL_NUMBER and not spec.notice_s:
        raise InvalidInputError(
            "$signal_number is never sent with $notice_s; state how long before the "
            "end of the walltime it is due",
            signal_number=spec.signal_number,
            notice_s=0,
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
                    f"${field.name} does not apply to a batch script; use the batch system's option",
                    **{field.name: value},
                )
    if spec.min_nodes is not None and spec.min_nodes > spec.nodes:
        raise InvalidInputError(
            "$min_nodes is greater than $nodes", min_nodes=spec.min_nodes, nodes=spec.nodes
        )
    if spec.start_after_s >= spec.deadline_s:
        raise InvalidInputError(
            "$start_after_s is not less than $deadline_s",
            start_after_s=spec.start_after_s,
            deadline_s=spec.deadline_s,
        )


def create_urgent_run(
    ledger: Ledger, spec: UrgentSpec, user: str, clock_id: int | None = None, secret: bytes = b""
) -> Run:
    """Return the run of `spec`, which is not yet in the ledger."""
    validate_urgent_spec(spec)
    sent_time_s = ledger.now_s if spec.sent_cluster_time_s is None else spec.sent_cluster_time_s
    if sent_time_s < ledger.now_s - MAX_DURATION_S:
        raise InvalidInputError(
            "$sent_cluster_time_s is over 10 years ago; derive it from /v1/clock",
            sent_cluster_time_s=sent_time_s,
        )
    job_spec = JobSpec(**{name: getattr(spec, name) for name in RunSpec.__struct_fields__})
    urgent = UrgentRecord(msgspec.structs.replace(spec, sent_cluster_time_s=None))
    urgent.clock_id = ledger.clock_id if clock_id is None else clock_id
    if spec.is_batch_script:
        if ledger.config.pool is None or ledger.config.pool.urgent_partition is None:
            raise InvalidInputError(
                "$is_batch_script needs [pool] urgent_partition in site.toml", is_batch_script=True
            )
        if spec.deadline_s - spec.start_after_s < MIN_TRANSFER_WINDOW_S:
            raise InvalidInputError(
                f"$deadline_s leaves a batch script less than {MIN_TRANSFER_WINDOW_S:g} s",
                deadline_s=spec.deadline_s,
            )
        urgent.transfer = TransferRecord()
    record = RunRecord(user, job_spec, 0, "starting", min(sent_time_s, ledger.now_s), urgent)
    return _create_run(ledger, record, secret)


def add_run(ledger: Ledger, run: Run) -> None:
    if run.record.key in ledger.outbox.deleted_keys:  # A commit cannot both delete and put a key.
        ledger.outbox.deleted_keys.remove(run.record.key)
    run.record.sequence, run.record.generation_base = ledger.issue_sequence(), ledger.generation_base
    ledger.runs[run.owner] = ledger.owners[run.owner] = ledger.open_runs[run.owner] = run
    ledger.mark_run(run)
    ledger.record_event("submitted", run.owner, detail=f"nodes={run.record.spec.nodes}")


def submit_job(ledger: Ledger, spec: JobSpec, user: str, secret: bytes, *, is_admin: bool) -> Run:
    _validate_run_spec(spec)
    run = _create_run(ledger, RunRecord(user, spec, 0, "queued", ledger.now_s), secret)
    if duplicate := find_duplicate(ledger, run):
        return duplicate
    validate_node_count(ledger, spec)
    if not is_admin:
        check_user_limits(ledger, spec, user)
    run.record.is_restricted = not is_admin
    _validate_walltime(ledger, spec)
    add_run(ledger, run)
    ledger.waiting[run.owner] = run
    return run
