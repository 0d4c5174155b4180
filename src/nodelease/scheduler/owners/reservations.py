"""Reservations: each guarantees one user a number of nodes for urgent requests during a period."""

import math

from nodelease.protocol.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import ReservationSpec
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.refusals import explain_shortage
from nodelease.scheduler.planning.demands import create_reservation_demand
from nodelease.scheduler.planning.plan import create_schedule
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.records import ReservationRecord

MAX_RESERVATION_COUNT = 1000  # Every plan books each of them.
MAX_OFFSET_JITTER_S = 1.0  # A larger change of `unix_offset_s` is a step of a clock.
BOUNDARY_TOLERANCE_S = 0.01  # Covers the rounding of an `end_time` that is used as the next `start_time`.


def recover_reservations(ledger: Ledger) -> None:
    for record in ledger.reservations.values():
        _set_expiry_timer(ledger, record)


def _convert_start_time(ledger: Ledger, spec: ReservationSpec, unix_offset_s: float) -> float:
    """Return `spec.start_time` in cluster time, such that consecutive periods do not overlap.

    Each reading of `unix_offset_s` differs, so the offset of the nearest reservation is preferred.
    """
    records = ledger.reservations.values()
    start_time_s = measured_time_s = spec.start_time - unix_offset_s
    for record in sorted(records, key=lambda record: abs(record.spec.start_time - spec.start_time)):
        time_s = record.start_time_s + (spec.start_time - record.spec.start_time)
        if abs(time_s - measured_time_s) < MAX_OFFSET_JITTER_S:
            start_time_s = min(time_s, ledger.now_s) if measured_time_s <= ledger.now_s else time_s
            break
    for record in records:
        if any(abs(record.end_time_s - s) < BOUNDARY_TOLERANCE_S for s in (start_time_s, measured_time_s)):
            return record.end_time_s
    return start_time_s


def create_reservation(ledger: Ledger, spec: ReservationSpec, unix_offset_s: float) -> ReservationRecord:
    validate_name("name", spec.name)
    if existing := ledger.reservations.get(spec.name):
        if existing.spec != spec:
            raise ConflictError(
                f"reservation {spec.name!r} exists with other parameters; delete it, or use another name"
            )
        return existing
    record = ReservationRecord(spec, 0, _convert_start_time(ledger, spec, unix_offset_s))
    if record.end_time_s <= ledger.now_s:
        raise InvalidInputError(
            f"the period of reservation {spec.name!r} ended {ledger.now_s - record.end_time_s:.0f} s ago"
        )
    if len(ledger.reservations) >= MAX_RESERVATION_COUNT:
        raise RefusedError(f"the cluster already has {MAX_RESERVATION_COUNT} reservations; delete some")
    demand = create_reservation_demand(ledger.config, record)
    schedule = create_schedule(ledger, Scope.URGENT, [demand])
    if missing_count := schedule.reservations.book_reservation(demand):
        if ledger.count_unreported_nodes() >= missing_count:
            raise UnavailableError(
                f"{ledger.count_unreported_nodes()} nodes have not yet reported to this leader"
            )
        raise RefusedError(
            explain_shortage(ledger, demand, spec.nodes - missing_count, "are certain for the period")
        )
    record.sequence = ledger.issue_sequence()
    ledger.reservations[spec.name] = record
    ledger.demands["reservation"][record.demand_id] = create_reservation_demand(ledger.config, record)
    ledger.save(record)
    ledger.record_event("reserved", None, detail=f"{record.demand_id}: {spec.nodes} nodes for {spec.user}")
    ledger.request_plan(f"{record.demand_id} was created", Scope.ALL)
    _set_expiry_timer(ledger, record)
    return record


def report_shortages(ledger: Ledger) -> None:
    """Record an event for each reservation that the nodes in service cannot keep."""
    if not ledger.reservations:
        return
    bookings = create_schedule(ledger, Scope.URGENT, end_time_s=math.inf).reservations
    for demand in ledger.demands["reservation"].values():
        if missing_count := bookings.count_missing_nodes(demand):
            detail = f"{demand.id} of {demand.user} lacks {missing_count} of its {demand.node_count} nodes"
            ledger.record_event("reservation_short", None, detail=detail)


def _set_expiry_timer(ledger: Ledger, record: ReservationRecord) -> None:
    ledger.timers.set(
        record.demand_id, record.end_time_s, lambda: delete_reservation(ledger, record.spec.name)
    )


def delete_reservation(ledger: Ledger, name: str) -> None:
    record = ledger.reservations.pop(name, None)
    if record is None:
        raise NotFoundError(f"reservation {name!r} does not exist")
    del ledger.demands["reservation"][record.demand_id]
    ledger.timers.cancel(record.demand_id)
    ledger.delete(record)
    ledger.record_event("unreserved", None, detail=record.demand_id)
    ledger.request_plan()
