"""The node-seconds of each allocation, from its grant until its fence.

A meter is a part of its owner's record, and states the time until which it has counted. A new leader
continues from there, and the commit that ends an allocation adds it to its account. So nothing counts twice.
Until a changed meter is saved, its new count is in an event of the same commit as the change.
"""

import itertools
import statistics
from collections import Counter, defaultdict

from nodelease.protocol.allocation import NodeLoss
from nodelease.protocol.node import NodeReport
from nodelease.protocol.resources import Charge
from nodelease.scheduler.accounting import budgets, fair_share
from nodelease.scheduler.accounting.state import Entry, get_share_key
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.records import Meter

SAVE_DELAY_S = 10.0  # Of the meter of a pilot that has lost or gained nodes, so that no request waits for it.
MAX_UNPROVEN_PERIOD_S = 10.0  # Without a leader. Below it, a failover saves no meter and reads no report.
OUTAGE_CHECK_INTERVAL_S = 1.0


def _count_nodes(entry: Entry) -> int:
    """A pilot's urgent nodes are charged to their request, once that is granted."""
    if isinstance(entry, Pilot):
        return len(entry.nodes) - sum(map(_count_nodes, entry.requests.values()))
    if entry.record.state != "running":
        return 0
    return len(entry.record.nodes) if entry.transfer else len(entry.nodes)


def _register_meter(ledger: Ledger, entry: Entry) -> None:
    ledger.accounting.metered_entries[entry] = None
    if account := ledger.accounting.accounts.get(entry.record.account):
        account.metered_entries[entry] = None
        budgets.update_account(ledger, account)


def recover_meters(ledger: Ledger) -> None:
    """A leaderless period above `MAX_UNPROVEN_PERIOD_S` needs proof, and that of a restore is free."""
    last_time_s = ledger.events[-1].time_s if ledger.events else ledger.now_s
    new_events = itertools.takewhile(lambda e: e.time_s >= ledger.now_s, reversed(ledger.events))
    outage_time_s = ledger.leaderless_period_s[0]
    if is_restored := any(event.kind == "restored" for event in new_events):
        last_time_s = outage_time_s
    is_outage = is_restored or ledger.now_s - outage_time_s > MAX_UNPROVEN_PERIOD_S
    changes: dict[str, list[tuple[int, float, int]]] = defaultdict(list)  # (sequence, time, node count)
    for event in itertools.takewhile(
        lambda e: e.time_s >= last_time_s - SAVE_DELAY_S, reversed(ledger.events)
    ):
        for owner, node_count in event.node_counts.items():
            changes[owner].append((event.sequence, event.time_s, node_count))
    entries: list[Entry] = [*ledger.running_pilots.values(), *ledger.open_runs.values()]
    for entry in entries:
        if meter := entry.record.meter:
            stored = meter.sequence, meter.node_count
            for sequence, time_s, node_count in reversed(changes.get(entry.owner, [])):
                if sequence > meter.sequence:
                    budgets.advance_meter(ledger, entry, meter, time_s)
                    meter.sequence, meter.node_count = sequence, node_count
            budgets.advance_meter(ledger, entry, meter, outage_time_s if is_outage else last_time_s)
            meter.node_count = _count_nodes(entry)
            if is_outage:
                meter.time_s = ledger.now_s
                if meter.node_count and not is_restored:
                    nodes = (n for n in entry.nodes.values() if isinstance(entry, Run) or not n.state.request)
                    ledger.accounting.unproven_epochs[entry] = {node: node.state.epoch for node in nodes}
            elif isinstance(entry, Pilot):
                _stop_expired_grants(ledger, entry, meter)
            if is_outage or stored != (meter.sequence, meter.node_count):
                ledger.save(entry.record)
            _register_meter(ledger, entry)
        if entry.record.state == "running":
            ledger.accounting.changed_owners[entry.owner] = None
    for account in ledger.accounting.accounts.values():
        budgets.update_account(ledger, account, is_changed=True)
    _check_unproven_nodes(ledger)


def _check_unproven_nodes(ledger: Ledger) -> None:
    for entry in list(ledger.accounting.unproven_epochs):
        _charge_outage(ledger, entry)
    if ledger.accounting.unproven_epochs:
        time_s = ledger.now_s + OUTAGE_CHECK_INTERVAL_S
        ledger.timers.set("outage_charges", time_s, lambda: _check_unproven_nodes(ledger))


def _charge_outage(ledger: Ledger, entry: Entry) -> None:
    """Charge the leaderless period for each node whose agent reports that its grant has outlasted it.

    Call it also in the step of a fence, whose answer replaces that report.
    """
    epochs, meter = ledger.accounting.unproven_epochs.pop(entry, None), entry.record.meter
    if not epochs or meter is None:
        return
    proven_count = sum(_is_working(node.report, epoch) for node, epoch in epochs.items())
    if epochs := {n: epoch for n, epoch in epochs.items() if n.report is None and n.state.epoch == epoch}:
        ledger.accounting.unproven_epochs[entry] = epochs
    if proven_count:
        node_s = proven_count * (ledger.leaderless_period_s[1] - ledger.leaderless_period_s[0])
        meter.node_s += node_s
        meter.charged_node_s += node_s * meter.charge_factor
        ledger.save(entry.record)
        if account := ledger.accounting.accounts.get(entry.record.account):
            budgets.update_account(ledger, account, is_changed=True)


def _is_working(report: NodeReport | None, epoch: int) -> bool:
    if report is None or report.state != "owned" or report.epoch != epoch:
        return False
    return report.exit_code is None or report.command_epoch not in (None, epoch)


def _stop_expired_grants(ledger: Ledger, pilot: Pilot, meter: Meter) -> None:
    """Agents end a loan, and a grant before a maintenance window, also while no scheduler leads."""
    nodes = (node for node in pilot.nodes.values() if node.end_time_s < ledger.now_s)
    for time_s, count in sorted(Counter(n.end_time_s for n in nodes if not n.state.request).items()):
        budgets.advance_meter(ledger, pilot, meter, time_s)
        meter.node_count -= count


def update_meters(ledger: Ledger) -> None:
    """Apply the changes of ownership in this step. Call it after the step's last event."""
    accounting = ledger.accounting
    event = ledger.events[-1] if ledger.events else None
    owners, accounting.changed_owners = accounting.changed_owners, {}
    for owner in owners:
        if (entry := ledger.owners.get(owner or "")) is None:
            continue
        _charge_outage(ledger, entry)
        record, node_count = entry.record, _count_nodes(entry)
        if (meter := record.meter) is None:
            if not node_count:
                continue
            meter = record.meter = Meter(ledger.now_s, ledger.now_s)
            if isinstance(entry, Pilot):
                meter.killed_slot_s = entry.record.reclaimed_slot_s
                _measure_node_size(entry, meter)
            elif entry.record.urgent:
                meter.charge_factor = ledger.policy.urgent_charge_factor
            _register_meter(ledger, entry)
            ledger.save(record)  # A new leader can only continue a stored meter.
        if node_count != meter.node_count:
            budgets.advance_meter(ledger, entry, meter)
            meter.node_count, meter.sequence = node_count, ledger.counters.sequence
            if record in ledger.outbox.records:
                continue
            if event and event.time_s == ledger.now_s and event in ledger.outbox.records:
                event.node_counts[entry.owner], accounting.unsaved_entries[entry] = node_count, None
            else:
                ledger.save(record)
    if accounting.unsaved_entries and "meters" not in ledger.timers:
        ledger.timers.set("meters", ledger.now_s + SAVE_DELAY_S, lambda: save_meters(ledger))


def _measure_node_size(pilot: Pilot, meter: Meter) -> None:
    if pilot.nodes:
        meter.slots_per_node = statistics.fmean([node.description.slots for node in pilot.nodes.values()])


def save_meters(ledger: Ledger) -> None:
    entries, ledger.accounting.unsaved_entries = ledger.accounting.unsaved_entries, {}
    for entry in entries:
        if meter := entry.record.meter:
            if isinstance(entry, Pilot):
                _measure_node_size(entry, meter)
            ledger.save(entry.record)


def exclude_from_credit(pilot: Pilot, nodes: list[Node]) -> None:
    """Call it before the fence of `nodes` that the pilot's user has given up, or any work could be free."""
    pilot.surrendered_epochs |= {node.name: node.state.epoch for node in nodes}


def credit_killed_tasks(ledger: Ledger, pilot: Pilot, losses: list[NodeLoss]) -> None:
    """The pilot reports a total, so a repeated report credits nothing. Its own walltime is no reclaim.

    The total includes the tasks of surrendered nodes, so their `losses` take that credit back.
    """
    record, epochs = pilot.record, pilot.surrendered_epochs
    if (meter := record.meter) is None:
        return
    slot_s = max(0.0, record.reclaimed_slot_s - meter.killed_slot_s)
    meter.killed_slot_s += slot_s
    for loss in losses:
        if epochs.get(loss.node) == loss.epoch:
            del epochs[loss.node]
            slot_s -= loss.slot_s
            ledger.accounting.unsaved_entries[pilot] = None
    if slot_s and ledger.now_s < pilot.end_time_s - record.spec.get_end_notice_s():
        _add_credit(ledger, pilot, meter, slot_s / meter.slots_per_node)


def credit_preempted_job(ledger: Ledger, job: Run) -> None:
    if meter := job.record.meter:
        _add_credit(ledger, job, meter, float("inf"))


def _add_credit(ledger: Ledger, entry: Entry, meter: Meter, node_s: float) -> None:
    budgets.advance_meter(ledger, entry, meter)
    node_s = max(-meter.credited_node_s, min(node_s, meter.charged_node_s))
    meter.charged_node_s -= node_s
    meter.credited_node_s += node_s


def close_meter(ledger: Ledger, entry: Entry) -> Charge | None:
    """Return the charge for the last event of `entry`. The caller then sets its end, and saves its record."""
    record = entry.record
    if (meter := record.meter) is None:
        return None
    _charge_outage(ledger, entry)
    ledger.accounting.unproven_epochs.pop(entry, None)
    budgets.advance_meter(ledger, entry, meter)
    record.meter = None
    del ledger.accounting.metered_entries[entry]
    fair_share.add_usage(ledger, get_share_key(record), meter.charged_node_s)
    if account := ledger.accounting.accounts.get(record.account):
        del account.metered_entries[entry]
        account.record.closed_node_s += meter.charged_node_s
        ledger.save(account.record)
        budgets.update_account(ledger, account)
    amounts = (ledger.now_s - meter.start_time_s, meter.node_s, meter.charged_node_s, meter.credited_node_s)
    duration_s, node_s, charged_node_s, credited_node_s = (round(amount, 3) for amount in amounts)
    job_id = entry.transfer.job_id if isinstance(entry, Run) and entry.transfer else None
    return Charge(record.account or None, duration_s, node_s, charged_node_s, credited_node_s, job_id)


def list_open_charges(ledger: Ledger) -> list[tuple[str, Charge]]:
    """Return what the running allocations have been charged so far, each with its user."""
    charges = []
    for entry in ledger.accounting.metered_entries:
        if meter := entry.record.meter:
            budgets.advance_meter(ledger, entry, meter)
            amounts = meter.node_s, meter.charged_node_s, meter.credited_node_s
            charges.append((entry.record.user, Charge(entry.record.account or None, 0.0, *amounts)))
    return charges
