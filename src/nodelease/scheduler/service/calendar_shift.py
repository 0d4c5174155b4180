"""Reservations and maintenance windows keep their dates when cluster time has not counted an outage."""

from nodelease.scheduler.records import CounterRecord, MaintenanceRecord, Record, ReservationRecord


def shift_calendar(records: list[Record], uncounted_s: float) -> list[Record]:
    """Apply the part of `ClusterClock.uncounted_s` that no leader has committed. Return what has changed."""
    counters = next((record for record in records if isinstance(record, CounterRecord)), None)
    if counters is None or counters.uncounted_s == uncounted_s:
        return []
    shift_s = max(0.0, uncounted_s - counters.uncounted_s)  # A leader of an earlier release resets the sum.
    counters.uncounted_s = uncounted_s
    periods = [record for record in records if isinstance(record, ReservationRecord | MaintenanceRecord)]
    for record in periods:
        record.start_time_s -= shift_s
        if isinstance(record, MaintenanceRecord):
            record.end_time_s -= shift_s
    return [counters, *periods]
