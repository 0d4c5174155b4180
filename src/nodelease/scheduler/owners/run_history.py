"""Finding a run by its id, and how long an ended run is kept.

The newest `history_record_count` ended runs keep their record. Older ones keep a summary, so that a lookup
still tells their outcome. Of the oldest only a digest remains, so that no retry starts their command again.
"""

import hashlib

import msgspec
from msgspec.structs import replace

from nodelease.protocol.errors import ConflictError, ExpiredError, NotFoundError
from nodelease.protocol.identifiers import OwnerKind, format_owner
from nodelease.protocol.message import Command
from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.records import RunRecord, RunSummary, RunSummaryRecord

MAX_ENDED_ARGV_LENGTH = 4096  # In characters. Every new leader loads all ended runs.
SUMMARIES_PER_RECORD = 50
SUMMARIES_PER_KEPT_RUN = 25
RUN_DIGEST_BYTES = 10  # A false match among 100 million runs has a probability of 1e-15.
DIGESTS_PER_RECORD = 5000


def compute_content_digest(record: RunRecord) -> bytes:
    """Return a digest of what a retry repeats. An urgent request keeps its first deadline and grace."""
    spec = record.urgent.spec if record.urgent else record.spec
    command = Command(spec.command.argv, spec.command.working_directory, spec.command.environment)
    timing = {"deadline_s": 1.0, "grace_s": None, "sent_cluster_time_s": None} if record.urgent else {}
    content = msgspec.msgpack.encode(replace(spec, command=command, **timing), order="sorted")
    return hashlib.blake2b(content, digest_size=12).digest()


def find_user_run(ledger: Ledger, kind: OwnerKind, run_id: str, user: str) -> Run | None:
    owner = format_owner(kind, run_id)
    run = ledger.runs.get(f"{owner}@{user}") or ledger.runs.get(owner)
    return run if run is not None and run.record.user == user else None


def get_run(ledger: Ledger, kind: OwnerKind, reference: str, caller: str | None) -> Run:
    """Return the run of `ID@USER`, or of `ID`. The latter prefers the run of `caller` to other users'."""
    run_id, _, named_user = reference.partition("@")
    owner, user = format_owner(kind, run_id), named_user or caller
    if run := (ledger.runs.get(owner) if user is None else find_user_run(ledger, kind, run_id, user)):
        return run
    summary = ledger.run_summaries.get((owner, user or ""))
    if summary is None and not named_user:
        others = [run for name, run in ledger.runs.items() if name.partition("@")[0] == owner]
        if len(others) > 1:
            raise ConflictError(f"$id is in use by {len(others)} other users; write {run_id}@USER", id=run_id)
        if others:
            return others[0]
        summary = next((s for s in reversed(ledger.run_summaries.values()) if s.owner == owner), None)
    if summary is not None:
        raise ExpiredError(describe_summary(ledger, summary), state=_get_final_state(summary))
    message = f"{'urgent request' if kind == 'urgent' else kind} {reference!r} does not exist"
    if len(ledger.run_summary_records) >= _get_summary_record_limit(ledger):
        message += f", unless it ended before the latest {len(ledger.run_summaries)} requests and jobs"
    raise NotFoundError(message)


def find_duplicate(ledger: Ledger, run: Run) -> Run | None:
    """Return the run that `run` retries. Only the same user's runs count."""
    record = run.record
    existing = find_user_run(ledger, record.kind, record.spec.id, record.user)
    if existing is not None and _get_content_digest(existing.record) != record.content_digest:
        raise ConflictError("$id is already in use with other content; use a new id", id=record.spec.id)
    summary = ledger.run_summaries.get((format_owner(record.kind, record.spec.id), record.user))
    if existing is None and summary is not None and summary.content_digest == record.content_digest:
        raise ExpiredError(f"{describe_summary(ledger, summary)}; use a new id to run it again")
    if existing is None and ledger.run_digest_records:
        owner = format_owner(record.kind, record.spec.id)
        digest = _compute_run_digest(owner, record.user, record.content_digest)
        if any(digest in each.digests for each in ledger.run_digest_records):
            raise ExpiredError(
                f"{owner} of user {record.user!r} ended before the latest {len(ledger.run_summaries)} "
                "requests and jobs; use a new id to run it again"
            )
    return existing


def _compute_run_digest(owner: str, user: str, content_digest: bytes) -> bytes:
    content = msgspec.msgpack.encode((owner, user, content_digest))
    return hashlib.blake2b(content, digest_size=RUN_DIGEST_BYTES).digest()


def _get_content_digest(record: RunRecord) -> bytes:
    return record.content_digest or compute_content_digest(record)  # Release 0.3.1 stored none.


def _get_final_state(summary: RunSummary) -> str:
    return "interrupted" if summary.is_interrupted else summary.state


def describe_summary(ledger: Ledger, summary: RunSummary) -> str:
    state = _get_final_state(summary)
    return (
        f"{summary.owner} of user {summary.user!r} has ended with {state=}; its details are "
        f"deleted, because history_record_count={ledger.policy.history_record_count} later ones have ended"
    )


def archive_run(ledger: Ledger, run: Run) -> Run | None:
    """Add `run`, whose record is final, to the history. It keeps no environment, and a bounded argv.

    Return the run that leaves the history for it, if any.
    """
    record = run.record
    record.content_digest, record.secret = _get_content_digest(record), b""
    command = Command(truncate_argv(record.spec.command.argv), record.spec.command.working_directory)
    record.spec = replace(record.spec, command=command)
    if record.urgent:
        record.urgent.spec = replace(record.urgent.spec, command=command)
    ledger.save(record)
    ledger.ended_runs.append(run)
    if len(ledger.ended_runs) > ledger.policy.history_record_count:
        oldest = ledger.ended_runs.popleft()
        del ledger.runs[oldest.owner], ledger.owners[oldest.owner]
        ledger.delete(oldest.record)
        _add_summary(ledger, oldest.record)
        return oldest
    return None


def truncate_argv(argv: tuple[str, ...], max_length: int = MAX_ENDED_ARGV_LENGTH) -> tuple[str, ...]:
    remaining_length = max_length
    for index, argument in enumerate(argv):
        if len(argument) > remaining_length:
            return (*argv[:index], argument[: max(0, remaining_length)] + "[truncated]")
        remaining_length -= len(argument) + 1
    return argv


def _get_summary_record_limit(ledger: Ledger) -> int:
    return ledger.policy.history_record_count * SUMMARIES_PER_KEPT_RUN // SUMMARIES_PER_RECORD + 2


def _add_digests(ledger: Ledger, summaries: list[RunSummary]) -> None:
    records = ledger.run_digest_records
    if not records or len(records[-1].digests) >= DIGESTS_PER_RECORD * RUN_DIGEST_BYTES:
        records.append(RunSummaryRecord(ledger.issue_sequence(), []))
    records[-1].digests += b"".join(_compute_run_digest(s.owner, s.user, s.content_digest) for s in summaries)
    ledger.save(records[-1])


def _add_summary(ledger: Ledger, record: RunRecord) -> None:
    records = ledger.run_summary_records
    if not records or len(records[-1].summaries) >= SUMMARIES_PER_RECORD:
        records.append(RunSummaryRecord(ledger.issue_sequence(), []))
    owner = format_owner(record.kind, record.spec.id)
    is_interrupted = record.reported_state == "interrupted"
    summary = RunSummary(owner, record.user, record.state, _get_content_digest(record), is_interrupted)
    records[-1].summaries.append(summary)
    ledger.run_summaries[owner, record.user] = summary
    ledger.save(records[-1])
    if len(records) > _get_summary_record_limit(ledger):
        ledger.delete(oldest := records.popleft())
        _add_digests(ledger, oldest.summaries)
        for expired in oldest.summaries:
            if ledger.run_summaries.get((expired.owner, expired.user)) is expired:
                del ledger.run_summaries[expired.owner, expired.user]
