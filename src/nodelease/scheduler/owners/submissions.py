"""The validation of an urgent request or a batch job, and its entry into the ledger."""

import hashlib

import msgspec

from nodelease.protocol.commands import validate_arguments, validate_context, validate_exec_size
from nodelease.protocol.containers import create_missing_launcher_error
from nodelease.protocol.durations import MAX_DURATION_S
from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.inheritance import unpack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.resources import (
    DEFAULT_SIGNAL_NUMBER,
    JobSpec,
    Principal,
    RunSpec,
    UrgentSpec,
)
from nodelease.scheduler.accounting.budgets import require_budget, select_account
from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners import dependencies
from nodelease.scheduler.owners.limits import check_user_limits, validate_node_count, validate_notice
from nodelease.scheduler.owners.run_ends import end_run
from nodelease.scheduler.owners.run_history import (
    compute_content_digest,
    find_duplicate,
    find_user_run,
    truncate_argv,
)
from nodelease.scheduler.planning.demands import compute_min_lifetime_s
from nodelease.scheduler.records import RunRecord, TransferRecord, UrgentRecord

MAX_COMMAND_BYTES = 2**20  # The record must fit in a commit, and each rank's grant carries the command.
MAX_ELEMENT_ARGV_LENGTH = 200  # A job of an array has its own copy only for display.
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
    if "=" in (spec.prefer_label or ""):
        raise InvalidInputError(
            "$prefer_label has a value; state only the key", prefer_label=spec.prefer_label
        )
    for name, value in (("container", spec.container), ("mpi", None if spec.mpi == "auto" else spec.mpi)):
        if value is not None and (spec.is_once or getattr(spec, "is_batch_script", False)):
            raise InvalidInputError(
                f"${name} applies to the ranks of a command, and not to the steps of a script or of --once",
                **{name: value},
            )
    if spec.signal_number != DEFAULT_SIGNAL_NUMBER and not spec.notice_s:
        raise InvalidInputError(
            "$signal_number is never sent with $notice_s; state how long before the "
            "end of the walltime it is due",
            signal_number=spec.signal_number,
            notice_s=0,
        )


def _is_memory_stated(ledger: Ledger) -> bool:
    ledger.availability.refresh()
    kinds = ledger.availability.all_nodes.by_kind.items()
    return ledger.config.pool is not None or any(kind.memory_mb for kind, nodes in kinds if nodes)


def _create_run(ledger: Ledger, record: RunRecord, secret: bytes) -> Run:
    if record.spec.container is not None and ledger.config.container is None:
        raise create_missing_launcher_error("container", record.spec.container)
    record.content_digest, record.secret = compute_content_digest(record), secret
    record.is_id_shared = record.owner in ledger.runs
    if record.spec.is_script and record.spec.memory_mb and not _is_memory_stated(ledger):
        record.spec = msgspec.structs.replace(record.spec, memory_mb=0)  # The script's first node checks it.
        if record.urgent:
            record.urgent.spec = msgspec.structs.replace(record.urgent.spec, memory_mb=0)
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
                "$is_batch_script needs [pool] urgent_partition in site.toml; without a bridge, send the "
                "script's text to /v1/urgent/script, or upgrade the client",
                is_batch_script=True,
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


def submit_job(ledger: Ledger, spec: JobSpec, principal: Principal, secret: bytes) -> Run:
    user, is_admin = principal.user, principal.role == "admin"
    _validate_run_spec(spec)
    run = _create_run(ledger, RunRecord(user, spec, 0, "queued", ledger.now_s), secret)
    if duplicate := find_duplicate(ledger, run):
        return duplicate
    validate_node_count(ledger, run.record.spec)
    if not is_admin:
        check_user_limits(ledger, spec, user)
    run.record.is_restricted = not is_admin
    run.record.account = require_budget(ledger, select_account(ledger, spec.account, principal))
    _validate_walltime(ledger, spec)
    blockers, failure = dependencies.resolve_dependencies(ledger, spec, user, is_admin=is_admin)
    run.elements = dict.fromkeys(() if spec.array is None else _create_elements(ledger, run, spec.array))
    for job in (run, *run.elements):
        add_run(ledger, job)
    if failure is None:
        dependencies.block_job(run, blockers)
        dependencies.release_job(ledger, run)
    else:
        end_run(ledger, run, "failed", failure)
    return run


def _create_elements(ledger: Ledger, array: Run, indices_text: str) -> list[Run]:
    """Return the jobs of `array`, which holds each of them back. They are not yet in the ledger."""
    record, spec, elements = array.record, array.record.spec, []
    command = Command(truncate_argv(spec.command.argv, MAX_ELEMENT_ARGV_LENGTH))
    for index in dependencies.parse_array(indices_text)[0]:
        element_id = validate_name("id", f"{spec.id}_{index}")
        if find_user_run(ledger, "job", element_id, record.user):
            raise ConflictError(f"$id would give the array the job {element_id}, which exists", id=spec.id)
        element_spec = msgspec.structs.replace(spec, id=element_id, command=command, after=(), array=None)
        element_record = RunRecord(record.user, element_spec, 0, "queued", ledger.now_s, array_index=index)
        element_record.is_restricted, element_record.account = record.is_restricted, record.account
        element_record.array_owner, element_record.blockers = array.owner, [array.owner]
        secret = record.secret and hashlib.blake2b(b"element %d" % index, key=record.secret).digest()
        elements.append(element := _create_run(ledger, element_record, secret))
        element.array, element_record.content_digest = array, record.content_digest  # No retry matches it.
    return elements
