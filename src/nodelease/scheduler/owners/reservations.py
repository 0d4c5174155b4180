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


def recover_reservations(ledger: Ledger) -> None:
    for record in ledger.reservations.values():
        _set_expiry_timer(ledger, record)


def create_reservation(ledger: Ledger, spec: ReservationSpec, start_time_s: float) -> ReservationRecord:
    validate_name("name", spec.name)
    if existing := ledger.reservations.get(spec.name):
        if existing.spec != spec:
            raise ConflictError(
                f"reservation {spec.name!r} exists with other parameters; delete it, or use another name"
            )
        return existing
    record = ReservationRecord(spec, 0, start_time_s)
    if record.end_time_s <= ledger.now_s:
        raise InvalidInputError(
            f"the period of reservation {spec.name!r} ended {ledger.now_s - record.end_time_s:.0f} s ago"
        )
    if len(ledger.reservations) >= MAX_RESERVATION_COUNT:
        raise RefusedError(f"the cluster already has {MAX_RESERVATION_COUNT} reservations; delete some")
    demand = create_reservation_demand(record)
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
    ledger.demands["reservation"][record.demand_id] = create_reservation_demand(record)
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
