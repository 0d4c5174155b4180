"""Queries of a `Record` that several checks share."""

from collections import defaultdict

CLOCK_TOLERANCE_S = 0.05  # The error of a time that the scheduler or /proc states.
FAILOVER_TOLERANCE_S = 1.2  # A new leader's cluster time may be this far from its predecessor's.


def group_by(items, get_key):
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def has_node_fault(record, node, start_time, end_time):
    return bool(list_node_faults(record, node, start_time, end_time))


def list_node_faults(record, node, start_time, end_time):
    return [
        fault
        for fault in record.faults
        if node in fault.names and fault.start_time <= end_time and start_time <= fault.end_time
        if fault.kind != "drain"
    ]


def list_faults(record, kind, start_time, end_time):
    return [
        f for f in record.faults if f.kind == kind and f.start_time <= end_time and start_time <= f.end_time
    ]


def iterate_overlaps(executions, get_identity):
    latest = None
    for execution in executions:
        is_other = latest and get_identity(latest) != get_identity(execution)
        if is_other and latest.last_time > execution.start_time:
            yield f"{latest} overlaps {execution}"
        latest = max(latest or execution, execution, key=lambda e: e.last_time)
