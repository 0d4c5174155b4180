"""Reservations: each guarantees one user a number of nodes for urgent requests during a period."""

import hashlib

import msgspec

from nodelease.protocol.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.pool import AWAITED_NODES_MESSAGE
from nodelease.protocol.resources import ReservationSpec
from nodelease.scheduler.batch_pool.bridge import Application
from nodelease.scheduler.batch_pool.guarantees import (
    count_concurrent_shortage,
    count_missing_nodes,
    count_shortages,
    may_acquire_nodes,
)
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.refusals import explain_shortage
from nodelease.scheduler.planning.demands import Demand, create_reservation_demand
from nodelease.scheduler.planning.plan import create_schedule
from nodelease.scheduler.planning.reservations import ACQUISITION_TIMEOUT_S
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.records import ReservationRecord

MAX_RESERVATION_COUNT = 1000  # Every plan books each of them.
MAX_OFFSET_JITTER_S = 1.0  # A larger change of `unix_offset_s` is a step of a clock.
BOUNDARY_TOLERANCE_S = 0.01  # Covers the rounding of an `end_time` that is used as the next `start_time`.
APPLICATION_TIMEOUT_S = 30.0  # Without a repetition of its call, a waiting reservation is dropped.
SHORTAGE_INTERVAL_S = 1.0  # A batch system takes nodes without a call to the scheduler.


def recover_reservations(ledger: Ledger) -> None:
    for record in ledger.reservations.values():
        _set_expiry_timer(ledger, record)
    _set_shortage_timer(ledger)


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
        if (refusal := _ask_batch_system(ledger, record, demand)) is not None:
            reason = explain_shortage(
                ledger, demand, spec.nodes - missing_count, "are certain for the period"
            )
            ledger.bridge.applications.pop(spec.name, None)
            raise RefusedError(f"{reason}; {refusal}" if refusal else reason)
    ledger.bridge.applications.pop(spec.name, None)
    record.sequence = ledger.issue_sequence()
    ledger.reservations[spec.name] = record
    ledger.demands["reservation"][record.demand_id] = create_reservation_demand(ledger.config, record)
    ledger.save(record)
    ledger.record_event("reserved", None, detail=f"{record.demand_id}: {spec.nodes} nodes for {spec.user}")
    ledger.request_plan(f"{record.demand_id} was created", Scope.ALL)
    _set_expiry_timer(ledger, record)
    _set_shortage_timer(ledger)
    return record


def _ask_batch_system(ledger: Ledger, record: ReservationRecord, demand: Demand) -> str | None:
    """Return why it adds no nodes, which may be "", or None if it has them by the start of the period.

    Raise `UnavailableError` until it has answered or, if the period starts soon, until the nodes have joined.
    """
    bridge, now_s, name = ledger.bridge, ledger.now_s, record.spec.name
    application = bridge.applications.get(name)
    if application is None or application.record.spec != record.spec:
        key = f"application:{hashlib.sha256(msgspec.json.encode(record.spec)).hexdigest()}"
        application = Application(record, key, now_s + ACQUISITION_TIMEOUT_S, now_s)
    if not may_acquire_nodes(ledger, application.key):
        return bridge.get_refusal(application.key) or ""
    if now_s >= application.deadline_time_s:
        return f"the batch system has not added the others within {ACQUISITION_TIMEOUT_S:g} s"
    count = count_concurrent_shortage(ledger, demand, count_missing_nodes(ledger, [demand]))
    answer = bridge.answers.get(application.key)
    if answer and answer.node_count >= count and demand.start_time_s > application.deadline_time_s:
        return None
    bridge.applications[name] = application._replace(expiry_time_s=now_s + APPLICATION_TIMEOUT_S)
    raise UnavailableError(f"{AWAITED_NODES_MESSAGE}, which is asked for {count} nodes; repeat the call")


def report_shortages(ledger: Ledger) -> None:
    """Record an event for each reservation that cannot be kept. In a pool, only if its shortage has grown."""
    shortages = count_shortages(ledger)
    for demand, missing_count in shortages.items():
        if ledger.config.pool is None or missing_count > ledger.bridge.missing_counts.get(demand.id, 0):
            ledger.record_event(
                "reservation_short", None, detail=describe_shortage(ledger, demand, missing_count)
            )
    ledger.bridge.missing_counts = {demand.id: count for demand, count in shortages.items()}


def describe_shortage(ledger: Ledger, demand: Demand, missing_count: int) -> str:
    detail = f"{demand.id} of {demand.user} lacks {missing_count} of its {demand.node_count} nodes"
    return f"{detail}; {refusal}" if (refusal := ledger.bridge.get_refusal(demand.id)) else detail


def _set_shortage_timer(ledger: Ledger) -> None:
    def check_shortages() -> None:
        if not ledger.count_unreported_nodes():
            report_shortages(ledger)
        _set_shortage_timer(ledger)

    if ledger.config.pool is not None and ledger.reservations:
        ledger.timers.set("reservation_shortages", ledger.now_s + SHORTAGE_INTERVAL_S, check_shortages)


def _set_expiry_timer(ledger: Ledger, record: ReservationRecord) -> None:
    ledger.timers.set(
        record.demand_id, record.end_time_s, lambda: delete_reservation(ledger, record.spec.name)
    )


def delete_reservation(ledger: Ledger, name: str) -> None:
    record = ledger.reservations.pop(name, None)
    if record is None:
        raise NotFoundError(f"reservation {name!r} does not exist")
    del ledger.demands["reservation"][record.demand_id]
    ledger.bridge.missing_counts.pop(record.demand_id, None)
    ledger.timers.cancel(record.demand_id)
    ledger.delete(record)
    ledger.record_event("unreserved", None, detail=record.demand_id)
    ledger.request_plan()
