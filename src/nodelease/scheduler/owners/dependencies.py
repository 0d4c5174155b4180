"""Jobs that wait for other runs, and arrays of jobs. Such a job is `queued`, but is no demand.

An array is a job that never gets nodes. It holds the command of its elements, which are jobs of their own.
Each change here is committed with the end of the run that causes it.
"""

import functools
import itertools
import re
from collections import Counter, defaultdict
from typing import NamedTuple

from nodelease.client.specs import parse_ranges
from nodelease.protocol.errors import InvalidInputError, RefusedError
from nodelease.protocol.identifiers import OwnerKind, format_owner, validate_name
from nodelease.protocol.resources import JobSpec, RunState
from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.run_history import find_user_run

MAX_ARRAY_SIZE = 1001  # As Slurm's MaxArraySize.
MAX_NAMED_BLOCKER_COUNT = 5
MAX_USER_BLOCKER_COUNT = 100_000  # Of all of one user's jobs, because one step can resolve them all.
MAX_REFERENCE_BYTES = 200  # With its whitespace, because the job's record keeps it.

_REFERENCE_PATTERN = re.compile(r"(?:(ok|notok|any):)?(job|urgent):([^@]+)(?:@(.+))?", re.IGNORECASE)

RunEnd = tuple[Run, RunState, str | None]


class _Dependency(NamedTuple):
    condition: str  # "ok", "notok" or "any".
    kind: OwnerKind
    run_id: str
    user: str

    def explain_failure(self, state: RunState) -> str | None:
        """Return None if an end as `state` meets the condition."""
        if self.condition in ("any", "ok" if state == "succeeded" else "notok"):
            return None
        return f"its dependency {format_owner(self.kind, self.run_id)} has ended as {state}"


def _parse_dependency(reference: str, user: str) -> _Dependency:
    if (match := _REFERENCE_PATTERN.fullmatch(reference.strip())) is None:
        raise InvalidInputError(
            "$after is not of the form job:ID or urgent:ID, which any: or notok: may precede", after=reference
        )
    kind: OwnerKind = "job" if match[2].lower() == "job" else "urgent"
    return _Dependency((match[1] or "ok").lower(), kind, validate_name("after", match[3]), match[4] or user)


def has_concluded(ledger: Ledger, run: Run) -> bool:
    """Whether `run` has its final state, and neither an open rank nor a log that is being synced."""
    return not (run.owner in ledger.open_runs or run.stopping_ranks or run.syncing_ranks)


def _parse_array_limit(array: str) -> int:
    _, separator, limit = array.partition("%")
    if separator and not re.fullmatch(r"[1-9][0-9]{0,8}", limit := limit.strip()):
        raise InvalidInputError("$array has an invalid limit; write 1-20%4 for 4 jobs at a time", array=array)
    return int(limit or MAX_ARRAY_SIZE)


@functools.lru_cache(maxsize=64)
def parse_array(array: str) -> tuple[list[int], int]:
    """Return the ascending indices of `1-20%4`, and how many of them may be queued or running at a time."""
    text, limit = array.partition("%")[0], _parse_array_limit(array)
    ranges = [range(first, last + 1, step) for first, last, step in parse_ranges("array", text)]
    if sum(map(len, ranges)) > MAX_ARRAY_SIZE:
        raise InvalidInputError(
            f"$array has more than {MAX_ARRAY_SIZE=} indices; submit several arrays, or tasks to a pilot",
            array=array,
        )
    return sorted({*itertools.chain(*ranges)}), limit


def count_blocked_jobs(ledger: Ledger) -> int:
    return sum(run.record.is_blocked for run in ledger.open_runs.values())


def resolve_dependencies(
    ledger: Ledger, spec: JobSpec, user: str, *, is_admin: bool
) -> tuple[list[Run], str | None]:
    """Return the runs of `spec.after` that have yet to end, and the reason for the job's failure, if any."""
    blockers: dict[Run, None] = {}
    reason = None
    for reference in spec.after:
        if (byte_count := len(reference.encode())) > MAX_REFERENCE_BYTES:
            raise InvalidInputError(f"an item of after has {byte_count=}, above {MAX_REFERENCE_BYTES=}")
        _, kind, run_id, run_user = dependency = _parse_dependency(reference, user)
        if run_user != user and not is_admin:
            raise InvalidInputError(
                "$after names another user, which needs an administrator", after=reference
            )
        run = find_user_run(ledger, kind, run_id, run_user)
        summary = ledger.run_summaries.get((format_owner(kind, run_id), run_user))
        if run is not None and (run.elements or not has_concluded(ledger, run)):
            blockers[run] = None
        elif (state := run.record.reported_state if run else summary.state if summary else None) is None:
            raise InvalidInputError(f"$after names no run of user {run_user!r}", after=reference)
        else:
            reason = reason or dependency.explain_failure(state)
    # A repeated or met reference counts too, because it stays in the record and each new leader parses it.
    if len(spec.after) > 1 and reason is None:  # Otherwise the limit of the queue suffices.
        counts = (len(run.record.spec.after) for run in ledger.open_runs.values() if run.record.user == user)
        if (count := sum(each for each in counts if each > 1) + len(spec.after)) > MAX_USER_BLOCKER_COUNT:
            raise RefusedError(
                f"the jobs of {user=} would have {count} dependencies, above {MAX_USER_BLOCKER_COUNT=}; "
                "depend on an array by its own id, or submit the job later"
            )
    return list(blockers), reason


def block_job(job: Run, blockers: list[Run]) -> None:
    job.record.blockers = [blocker.owner for blocker in blockers]
    conditions: defaultdict[tuple[str, ...], list[str]] = defaultdict(list)
    for reference in job.record.spec.after if blockers else ():
        condition, *key = _parse_dependency(reference, job.record.user)
        conditions[tuple(key)].append(condition)
    for blocker in blockers:
        blocker.dependents[job] = conditions[blocker.record.kind, blocker.record.spec.id, blocker.record.user]


def recover_dependencies(ledger: Ledger) -> None:
    for run in sorted(ledger.runs.values(), key=lambda run: run.record.array_index):
        record = run.record
        if record.array_owner is None:
            block_job(run, [ledger.runs[owner] for owner in record.blockers])
        elif not has_concluded(ledger, run):
            array = ledger.runs.get(record.array_owner)
            if array is not None and array.record.sequence < record.sequence:  # Its id may be in use again.
                run.array, array.elements[run] = array, None


def release_job(ledger: Ledger, job: Run) -> None:
    """Queue `job` if nothing blocks it. For an array, queue as many elements as its limit allows."""
    if job.record.blockers:
        return
    if job.record.spec.array is None:
        ledger.waiting[job.owner] = job
        ledger.mark_run(job)
        return
    for element in itertools.islice(job.elements, _parse_array_limit(job.record.spec.array)):
        if element.record.blockers:
            element.record.blockers = []
            release_job(ledger, element)


def propagate_end(ledger: Ledger, run: Run) -> list[RunEnd]:
    """Apply the final state of `run`. The caller ends those of the returned runs that are still open."""
    record = run.record
    ends: list[RunEnd] = [(element, record.state, record.reason) for element in run.elements]
    if run.array is not None:
        ends += _count_element_end(ledger, run.array, run)
    for owner in record.blockers if record.array_owner is None else ():
        if blocker := ledger.runs.get(owner):
            blocker.dependents.pop(run, None)
    record.blockers = []
    if not run.elements or ledger.runs.get(run.owner) is not run:
        ends += _resolve_dependents(ledger, run)
    return ends


def _resolve_dependents(ledger: Ledger, run: Run) -> list[RunEnd]:
    ends: list[RunEnd] = []
    outcomes = [(run, run.record.reported_state)]  # A chain of any length ends without recursion.
    for blocker, state in outcomes:
        jobs, blocker.dependents = blocker.dependents, {}
        key = blocker.record.kind, blocker.record.spec.id, blocker.record.user
        for job, conditions in jobs.items():
            reasons = (_Dependency(condition, *key).explain_failure(state) for condition in conditions)
            if reason := next(filter(None, reasons), None):
                ends.append((job, "failed", reason))
                outcomes.append((job, "failed"))
            else:
                job.record.blockers.remove(blocker.owner)
                ledger.mark_run(job)
                release_job(ledger, job)
    return ends


def _count_element_end(ledger: Ledger, array: Run, element: Run) -> list[RunEnd]:
    record, state = array.record, element.record.reported_state
    del array.elements[element]
    element.array = None
    if ledger.runs.get(array.owner) is not array:
        return []
    record.array_counts[state] = record.array_counts.get(state, 0) + 1
    ledger.mark_run(array)
    if array.owner not in ledger.open_runs:
        return [] if array.elements else _resolve_dependents(ledger, array)
    if state != "succeeded" and record.reason is None:
        record.reason = f"{element.record.spec.id} has ended as {state}: {element.record.reason}"
    if array.elements:
        release_job(ledger, array)
        return []
    count = sum(record.array_counts.values())
    if failed_count := count - record.array_counts.get("succeeded", 0):
        return [(array, "failed", f"{failed_count} of {count} jobs have not succeeded; {record.reason}")]
    return [(array, "succeeded", None)]


def count_element_states(array: Run) -> dict[str, int]:
    """An element counts as running until each of its ranks is proven ended."""
    states = (
        "queued" if each.record.state in ("queued", "starting") else "running" for each in array.elements
    )
    return dict(Counter(states) + Counter(array.record.array_counts))


def explain_block(job: Run) -> str:
    dependent = job.array or job
    if not (blockers := dependent.record.blockers) and job.array:
        return f"it waits for earlier jobs of the array {job.array.record.spec.array}"
    suffix = ", ..." if len(blockers) > MAX_NAMED_BLOCKER_COUNT else ""
    has_conditions = any(
        _parse_dependency(each, "").condition != "ok" for each in dependent.record.spec.after
    )
    event = "end" if has_conditions else "success"
    return f"it waits for the {event} of {', '.join(blockers[:MAX_NAMED_BLOCKER_COUNT])}{suffix}"
