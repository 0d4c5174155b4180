"""The deletion of an ended pilot: its record is marked, then its data is deleted, and then the record."""

from nodelease.protocol.errors import ConflictError
from nodelease.protocol.resources import Work
from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.incarnations import DELETION_TOPIC, end_incarnation

EMPTY_PILOT_RETENTION_S = 7 * 86_400.0  # Of an ended pilot that has no task, and so no result.


def delete_pilot(ledger: Ledger, pilot: Pilot, *, force: bool) -> None:
    """Give up the tasks and results of `pilot` for good. `force` includes unfinished tasks."""
    record = pilot.record
    if record.is_deleted:
        return
    if record.state != "ended":
        raise ConflictError(f"pilot {pilot.name!r} is {record.state}; stop it, and wait until it has ended")
    if (unfinished_count := _count_unfinished_tasks(pilot)) and not force:
        raise ConflictError(
            f"pilot {pilot.name!r} has {unfinished_count} unfinished tasks, which a pilot of this name would "
            "resume; cancel them, or delete it with force"
        )
    record.is_deleted, record.needs_process = True, False
    end_incarnation(ledger, pilot, "the pilot is deleted", is_dead=False)
    ledger.mark_pilot(pilot)
    ledger.outbox.topics[DELETION_TOPIC] = None


def _count_unfinished_tasks(pilot: Pilot) -> int:
    return sum(pilot.record.task_counts.get(state, 0) for state in ("queued", "running"))


def delete_expired_pilots(ledger: Ledger) -> None:
    """Delete the ended pilots that are past their retention. One with unfinished tasks never is."""
    for pilot in ledger.pilots.values():
        record, retention_s = pilot.record, ledger.policy.pilot_retention_s
        if record.state != "ended" or record.needs_process or _count_unfinished_tasks(pilot):
            continue
        if not any(record.task_counts.values()):
            retention_s = min(retention_s or EMPTY_PILOT_RETENTION_S, EMPTY_PILOT_RETENTION_S)
        if retention_s and ledger.now_s - max(record.end_time_s or 0.0, record.closed_time_s) >= retention_s:
            delete_pilot(ledger, pilot, force=False)


def list_deletable_pilots(ledger: Ledger) -> list[Pilot]:
    """Return the deleted pilots none of whose processes can still write."""
    return [p for p in ledger.pilots.values() if p.record.is_deleted and not p.record.predecessors]


def remove_pilot(ledger: Ledger, pilot: Pilot) -> None:
    """Forget a deleted pilot whose data is gone. Its name is free again."""
    record, counters = pilot.record, ledger.counters
    ledger.record_event("deleted", pilot.owner, work=Work(record.completed_slot_s, record.killed_slot_s))
    counters.deleted_incarnation = max(counters.deleted_incarnation, record.incarnation_number)
    ledger.timers.cancel(f"lease/{pilot.name}")
    del ledger.pilots[pilot.name], ledger.owners[pilot.owner]
    ledger.delete(record)
