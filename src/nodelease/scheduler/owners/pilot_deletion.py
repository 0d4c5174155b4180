"""The end of an unused pilot's process, and the deletion of an ended pilot.

Both need exact task counts, so the process first seals its queue. A deletion then marks the pilot's record,
deletes its data, and deletes the record.
"""

import contextlib
import math

from nodelease.protocol.allocation import Renew
from nodelease.protocol.errors import ConflictError, UnavailableError
from nodelease.protocol.resources import Actor
from nodelease.scheduler.audit import attribute_changes, get_current_call
from nodelease.scheduler.entities import Pilot, Seal
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.incarnations import DELETION_TOPIC, end_incarnation
from nodelease.scheduler.owners.pilots import MIN_OPEN_DURATION_S, open_pilot

EMPTY_PILOT_RETENTION_S = 7 * 86_400.0  # Of an ended pilot that has no task, and so no result.
DELETION_TIMEOUT_S = 30.0  # A deletion is dropped if the pilot's process confirms its seal later.


def delete_pilot(ledger: Ledger, pilot: Pilot, *, force: bool) -> Seal | None:
    """Give up the tasks and results of `pilot` for good. `force` includes unfinished tasks.

    Return None if it is deleted, or else the seal whose confirmation decides.
    """
    record = pilot.record
    if record.is_deleted:
        return None
    if force and record.state == "stopping" and ledger.now_s >= _compute_stop_deadline(ledger, pilot):
        record.state = "ended"  # Its process may be unable to recover the queue, which a stop needs.
    if record.state != "ended":
        message = f"pilot {pilot.name!r} is {record.state}; stop it, and wait until it has ended"
        if record.state == "stopping":
            remaining_s = max(0, math.ceil(_compute_stop_deadline(ledger, pilot) - ledger.now_s))
            message += f", or delete it with force in {remaining_s} s"
        raise ConflictError(message)
    actor = call.actor if (call := get_current_call()) else None
    if not force:
        if not _has_exact_counts(pilot):
            open_pilot(ledger, pilot)
            seal = _request_seal(ledger, pilot)
            seal.deletion_deadline_s = ledger.now_s + DELETION_TIMEOUT_S
            record.deleted_by = actor
            ledger.mark_pilot(pilot)
            return seal
        require_finished_tasks(pilot, _count_unfinished_tasks(pilot))
    _mark_deleted(ledger, pilot, actor)
    return None


def _compute_stop_deadline(ledger: Ledger, pilot: Pilot) -> float:
    """Return the time by which the attempts of a stopping pilot have ended, also on a silent node."""
    record = pilot.record
    leases = record.lease_timeouts or ledger.timeouts.lease_timeouts
    return (record.end_time_s or 0.0) + record.spec.notice_s + leases.node_lease_s + leases.lease_margin_s


def require_finished_tasks(pilot: Pilot, unfinished_count: int) -> None:
    if unfinished_count:
        raise ConflictError(
            f"pilot {pilot.name!r} has {unfinished_count} unfinished tasks, which a pilot of this name would "
            "resume; cancel them, or delete it with force"
        )


def _mark_deleted(ledger: Ledger, pilot: Pilot, actor: Actor | None = None) -> None:
    pilot.record.deleted_by = actor
    pilot.record.is_deleted, pilot.record.needs_process, pilot.seal = True, False, None
    end_incarnation(ledger, pilot, "the pilot is deleted", is_dead=False)
    ledger.mark_pilot(pilot)
    ledger.outbox.topics[DELETION_TOPIC] = None


def _has_exact_counts(pilot: Pilot) -> bool:
    return pilot.record.has_final_counts or pilot.record.incarnation_number == 0


def _count_unfinished_tasks(pilot: Pilot) -> int:
    return sum(pilot.record.task_counts.get(state, 0) for state in ("queued", "running"))


def _request_seal(ledger: Ledger, pilot: Pilot) -> Seal:
    if pilot.seal is None:
        pilot.seal = Seal(ledger.issue_sequence())
        ledger.mark_pilot(pilot)
    return pilot.seal


def advance_seal(ledger: Ledger, pilot: Pilot, renew: Renew) -> None:
    """Request a seal of an unused queue, or act on a confirmed one. Call it after `apply_renewal`."""
    record, seal = pilot.record, pilot.seal
    is_unused = (
        record.state in ("queued", "ended")
        and renew.is_settled
        and renew.is_idle
        and ledger.now_s - pilot.opened_time_s >= MIN_OPEN_DURATION_S
    )
    if seal is None:
        if is_unused:
            _request_seal(ledger, pilot)
        return
    if renew.seal_id != seal.id or (record.state == "ended" and not renew.is_settled):
        return
    pilot.seal, seal.unfinished_count = None, _count_unfinished_tasks(pilot)
    ledger.mark_pilot(pilot)
    is_due = ledger.now_s < seal.deletion_deadline_s or (
        seal.applies_retention and _is_expired(ledger, pilot)
    )
    if is_due and not seal.unfinished_count:
        _mark_deleted(ledger, pilot, record.deleted_by if ledger.now_s < seal.deletion_deadline_s else None)
    elif is_unused:  # A fenced process gets no further `Allocation`, so it stays sealed.
        record.needs_process, record.has_final_counts, record.closed_time_s = False, True, ledger.now_s
        end_incarnation(ledger, pilot, f"the pilot is {record.state}, and no client calls it", is_dead=False)


def _is_expired(ledger: Ledger, pilot: Pilot) -> bool:
    record, retention_s = pilot.record, ledger.policy.pilot_retention_s
    if record.state != "ended" or _count_unfinished_tasks(pilot):
        return False
    if not any(record.task_counts.values()):
        retention_s = min(retention_s or EMPTY_PILOT_RETENTION_S, EMPTY_PILOT_RETENTION_S)
    return 0 < retention_s <= ledger.now_s - max(record.end_time_s or 0.0, record.closed_time_s)


def delete_expired_pilots(ledger: Ledger) -> None:
    """Delete the ended pilots that are past their retention. One with unfinished tasks never is."""
    for pilot in ledger.pilots.values():
        if pilot.record.needs_process or pilot.record.is_deleted or not _is_expired(ledger, pilot):
            continue
        if _has_exact_counts(pilot):
            _mark_deleted(ledger, pilot)
            continue
        with contextlib.suppress(UnavailableError):  # Its user has too many processes, until the next call.
            open_pilot(ledger, pilot)
            _request_seal(ledger, pilot).applies_retention = True


def list_deletable_pilots(ledger: Ledger) -> list[Pilot]:
    """Return the deleted pilots none of whose processes can still write."""
    return [p for p in ledger.pilots.values() if p.record.is_deleted and not p.record.predecessors]


def remove_pilot(ledger: Ledger, pilot: Pilot) -> None:
    """Forget a deleted pilot whose data is gone. Its name is free again."""
    record, counters = pilot.record, ledger.counters
    with attribute_changes(record.deleted_by):
        ledger.record_event("deleted", pilot.owner, work=pilot.work)
    counters.deleted_incarnation = max(counters.deleted_incarnation, record.incarnation_number)
    ledger.timers.cancel(f"lease/{pilot.name}")
    del ledger.pilots[pilot.name], ledger.owners[pilot.owner]
    ledger.pilot_counts[record.user] -= 1
    ledger.delete(record)
