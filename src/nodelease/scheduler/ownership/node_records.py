"""A node as a `NodeRecord`, whose flat fields every release reads."""

from nodelease.scheduler.entities import Node
from nodelease.scheduler.ownership.states import (
    Decommission,
    Drain,
    FaultExclusion,
    Fenced,
    Granted,
    HealthFailure,
    Loan,
    Owned,
    OwnershipState,
    Reclaiming,
    Transfer,
    get_lasting_drain,
)
from nodelease.scheduler.records import FaultReport, NodeRecord

UNKNOWN_CAUSE = "unknown"  # Release 0.3.1 stored the cause of a reclaim only for a handoff.


def build_record(node: Node) -> NodeRecord:
    state, drain = node.state, node.drain
    record = NodeRecord(node.name, node.description, state.epoch, state.version)
    record.demand_id, record.preferred_pilot = node.demand_id, node.preferred_pilot
    record.silent_since_s = node.silent_since_s
    if isinstance(state, Granted):
        record.owner, record.boot_id, record.end_time_s = state.owner, node.granted_boot_id, state.end_time_s
        record.request = state.request
        if state.loan is not None:
            record.loan_id, record.loan_clock_id = state.loan.id, state.loan.clock_id
        if isinstance(state, Reclaiming):
            record.reclaim_time_s = state.kill_time_s
    else:
        record.signal_time_s, record.kill_time_s = state.signal_time_s, state.kill_time_s
        record.signal_number, record.has_open_notice = state.signal_number, node.has_open_notice
    if drain is not None:
        record.drain_reason, record.drain_time_s = drain.reason, drain.kill_time_s
        record.is_decommissioned, record.is_unhealthy = (
            isinstance(drain, Decommission),
            isinstance(drain, HealthFailure),
        )
        record.transfer = drain.owner if isinstance(drain, Transfer) else None
        if (lasting_drain := get_lasting_drain(drain)) and lasting_drain is not drain:
            record.next_drain_reason = lasting_drain.reason
        if isinstance(lasting_drain, FaultExclusion):
            record.fault_report = FaultReport(lasting_drain.user, lasting_drain.expiry_time_s)
    return record


def load_node(record: NodeRecord) -> Node:
    demand_id = record.claimant or record.demand_id
    state: OwnershipState
    if record.owner is None:
        times_s = record.signal_time_s, record.kill_time_s
        state = Fenced(record.epoch, record.version, *times_s, record.signal_number)
    else:
        loan = None if record.loan_id is None else Loan(record.loan_id, record.loan_clock_id)
        grant = (record.epoch, record.version, record.owner, record.end_time_s, loan)
        state = Owned(*grant, record.request)
        if record.reclaim_time_s is not None:
            demand_id = demand_id or UNKNOWN_CAUSE
            state = Reclaiming(*grant, demand_id, record.reclaim_time_s)
    node = Node(record.name, record.description, state, record.boot_id, drain=_load_drain(record))
    node.demand_id, node.preferred_pilot = demand_id, record.preferred_pilot
    node.has_open_notice, node.silent_since_s = record.has_open_notice, record.silent_since_s
    if isinstance(state, Granted) and state.owner.startswith("pilot:") and not (state.loan or state.request):
        node.preferred_pilot = None  # Release 0.3.1 set it at the reclaim, not at the fence.
    return node


def _load_drain(record: NodeRecord) -> Drain | None:
    if record.drain_reason is None:
        return None
    common = record.drain_reason, record.drain_time_s or record.reclaim_time_s or 0.0
    next_reason = record.next_drain_reason
    next_drain = None if next_reason is None else _load_lasting_drain(record, next_reason, common[1])
    if record.is_decommissioned:
        return Decommission(*common, next_drain)
    if record.transfer is not None:
        return Transfer(*common, record.transfer, next_drain)
    return HealthFailure(*common) if record.is_unhealthy else _load_lasting_drain(record, *common)


def _load_lasting_drain(record: NodeRecord, reason: str, kill_time_s: float) -> Drain:
    if (report := record.fault_report) is None:
        return Drain(reason, kill_time_s)
    return FaultExclusion(reason, kill_time_s, report.user, report.expiry_time_s)
