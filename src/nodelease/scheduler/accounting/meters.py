"""The node-seconds of each allocation, from its grant until its fence.

A meter is a part of its owner's record, and states the time until which it has counted. A new leader
continues from there, and the commit that ends an allocation adds it to its account. So nothing counts twice.
Until a changed meter is saved, its new count is in an event of the same commit as the change.
"""

import contextlib
import itertools
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from operator import attrgetter

from nodelease.protocol.allocation import NodeLoss
from nodelease.protocol.node import NodeReport
from nodelease.protocol.resources import Charge
from nodelease.scheduler.accounting import budgets, fair_share, notices
from nodelease.scheduler.accounting.state import EndedGrant, Entry, get_share_key
from nodelease.scheduler.entities import Node, Pilot, Run, split_nodes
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
            if isinstance(entry, Pilot):  # A grant that is not stored is at most `SAVE_DELAY_S` old.
                time_s = max(meter.time_s, min(last_time_s, outage_time_s) - SAVE_DELAY_S)
                epochs = sorted({node.state.epoch for node in entry.nodes.values()})
                meter.grant_times_s = dict.fromkeys(epochs, time_s) | meter.grant_times_s
            first_time_s = min(meter.grant_times_s.values(), default=ledger.now_s)
            for sequence, time_s, node_count in reversed(changes.get(entry.owner, [])):
                if sequence > meter.sequence:
                    budgets.advance_meter(ledger, entry, meter, time_s)
                    ended_count = max(0, meter.node_count - node_count)
                    meter.creditable_node_s += ended_count * max(0.0, time_s - first_time_s)
                    meter.sequence, meter.node_count = sequence, node_count
            if is_restored:
                meter.creditable_node_s = 0.0
            if isinstance(entry, Pilot) and meter.creditable_node_s:
                ledger.accounting.inherited_node_s[entry] = meter.creditable_node_s
            budgets.advance_meter(ledger, entry, meter, outage_time_s if is_outage else last_time_s)
            meter.node_count = _count_nodes(entry)
            if is_outage:
                meter.time_s = ledger.now_s
                if meter.node_count and not is_restored:
                    nodes = (n for n in entry.nodes.values() if isinstance(entry, Run) or not n.state.request)
                    ledger.accounting.unproven_epochs[entry] = {node: node.state.epoch for node in nodes}
                    ledger.accounting.uncharged_epochs |= ledger.accounting.unproven_epochs[entry]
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
    notices.recover_charges(ledger)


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
    proven_nodes = [node for node, epoch in epochs.items() if _is_working(node.report, epoch)]
    for node in proven_nodes:
        ledger.accounting.uncharged_epochs.pop(node, None)
    if epochs := {n: epoch for n, epoch in epochs.items() if n.report is None and n.state.epoch == epoch}:
        ledger.accounting.unproven_epochs[entry] = epochs
    if proven_nodes:
        node_s = len(proven_nodes) * (ledger.leaderless_period_s[1] - ledger.leaderless_period_s[0])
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
            if not (entry.nodes if isinstance(entry, Pilot) else node_count):
                continue
            meter = record.meter = Meter(ledger.now_s, ledger.now_s)
            if isinstance(entry, Pilot):
                meter.killed_slot_s = entry.record.reclaimed_slot_s
                meter.grant_times_s = {node.state.epoch: ledger.now_s for node in entry.nodes.values()}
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


def record_grant_start(ledger: Ledger, pilot: Pilot, epoch: int) -> None:
    """Call it after the grant."""
    if meter := pilot.record.meter:
        times_s = meter.grant_times_s
        times_s[epoch] = ledger.now_s
        if len(times_s) > 2 * len(pilot.nodes):
            epochs = {node.state.epoch for node in pilot.nodes.values()}
            meter.grant_times_s = {each: times_s[each] for each in sorted(epochs & times_s.keys())}


def record_grant_ends(ledger: Ledger, pilot: Pilot, nodes: list[Node]) -> None:
    """Call it before the fence of `nodes`, which have one end time and one request.

    The end of the pilot's walltime gives no credit, and a restore leaves the charges as in the backup.
    """
    accounting, meter, state = ledger.accounting, pilot.record.meter, nodes[0].state
    if meter is None or ledger.now_s >= pilot.end_time_s - pilot.record.spec.get_end_notice_s():
        return
    request_meter = ledger.runs[state.request].record.meter if state.request else None
    end_time_s, grants = min(ledger.now_s, state.end_time_s), accounting.ended_grants.setdefault(pilot, {})
    outage_start_s, outage_end_s = ledger.leaderless_period_s
    groups = (
        ([n] for n in nodes) if accounting.uncharged_epochs else split_nodes(nodes, attrgetter("state.epoch"))
    )
    for group in groups:
        node, epoch, uncharged_s = group[0], group[0].state.epoch, 0.0
        if epoch < ledger.generation_base:
            continue
        if accounting.uncharged_epochs.pop(node, None) == epoch and not _is_working(node.report, epoch):
            uncharged_s = max(0.0, min(outage_end_s, end_time_s) - outage_start_s)
        charged_s = max(0.0, end_time_s - meter.grant_times_s.get(epoch, end_time_s) - uncharged_s)
        grant = EndedGrant(epoch, charged_s, 0.0, 1.0)
        if request_meter:
            urgent_s = max(0.0, end_time_s - request_meter.start_time_s - uncharged_s)
            grant = EndedGrant(epoch, charged_s, urgent_s, request_meter.charge_factor)
        grants.update(dict.fromkeys((each.name for each in group), grant))
        meter.creditable_node_s += charged_s * len(group)


@contextlib.contextmanager
def surrender_nodes(ledger: Ledger, pilot: Pilot, nodes: list[Node]) -> Iterator[None]:
    """Enclose the fence of `nodes` that the pilot's user gives up. Their tasks and notice are charged."""
    meters = [ledger.runs[node.state.request].record.meter if node.state.request else None for node in nodes]
    yield
    notices.start_charges(
        ledger, pilot, {n: m.charge_factor if m else 1.0 for n, m in zip(nodes, meters, strict=True)}
    )
    for node in nodes:
        ledger.accounting.ended_grants.get(pilot, {}).pop(node.name, None)
    if nodes and (meter := pilot.record.meter):  # A next leader cannot distinguish their tasks in the total.
        meter.creditable_node_s = 0.0
        ledger.accounting.inherited_node_s.pop(pilot, None)
        ledger.save(pilot.record)


def credit_killed_tasks(ledger: Ledger, pilot: Pilot, losses: list[NodeLoss]) -> None:
    """Credit each loss at its node's size and price, and at most what its grant was charged.

    A failover drops both `losses` and `ended_grants`. The pilot's total then replaces the former, and
    `inherited_node_s` the latter. No part of that total is credited twice.
    """
    accounting, total_slot_s = ledger.accounting, pilot.record.reclaimed_slot_s
    if (meter := pilot.record.meter) is None:
        return
    grants, credit_node_s = accounting.ended_grants.get(pilot, {}), 0.0
    inherited_node_s, previous_node_s = accounting.inherited_node_s.get(pilot, 0.0), meter.creditable_node_s
    for loss in {each.node: each for each in (*accounting.early_losses.pop(pilot, ()), *losses)}.values():
        slot_s = max(0.0, min(loss.slot_s, total_slot_s - meter.killed_slot_s))
        if (grant := grants.get(loss.node)) is None or grant.epoch != loss.epoch:
            if (node := pilot.nodes.get(loss.node)) and node.state.epoch == loss.epoch:
                accounting.early_losses.setdefault(pilot, []).append(loss)
            elif not inherited_node_s and not grants:
                meter.killed_slot_s += slot_s
            continue
        del grants[loss.node]
        meter.killed_slot_s += slot_s
        meter.creditable_node_s = max(0.0, meter.creditable_node_s - grant.charged_s)
        node = ledger.nodes.get(loss.node)
        node_s = min(slot_s / (node.description.slots if node else meter.slots_per_node), grant.charged_s)
        credit_node_s += node_s + (grant.charge_factor - 1) * min(node_s, grant.urgent_s)
    if inherited_node_s and not grants:
        node_s = max(0.0, min((total_slot_s - meter.killed_slot_s) / meter.slots_per_node, inherited_node_s))
        credit_node_s += node_s
        meter.killed_slot_s += node_s * meter.slots_per_node
        meter.creditable_node_s = accounting.inherited_node_s[pilot] = inherited_node_s - node_s
    meter.charged_node_s -= credit_node_s
    meter.credited_node_s += credit_node_s
    if meter.creditable_node_s != previous_node_s or credit_node_s:
        accounting.unsaved_entries[pilot] = None


def credit_preempted_job(ledger: Ledger, job: Run) -> None:
    if meter := job.record.meter:
        budgets.advance_meter(ledger, job, meter)
        meter.credited_node_s += meter.charged_node_s
        meter.charged_node_s = 0.0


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
    if isinstance(entry, Pilot):
        ledger.accounting.ended_grants.pop(entry, None)
        ledger.accounting.early_losses.pop(entry, None)
        ledger.accounting.inherited_node_s.pop(entry, None)
    fair_share.add_usage(ledger, get_share_key(record), meter.charged_node_s)
    if account := ledger.accounting.accounts.get(record.account):
        del account.metered_entries[entry]
        budgets.add_closed_charge(ledger, account, meter.charged_node_s)
    amounts = (ledger.now_s - meter.start_time_s, meter.node_s, meter.charged_node_s, meter.credited_node_s)
    duration_s, node_s, charged_node_s, credited_node_s = (round(amount, 3) for amount in amounts)
    job_id = entry.transfer.job_id if isinstance(entry, Run) and entry.transfer else None
    return Charge(record.account or None, duration_s, node_s, charged_node_s, credited_node_s, job_id)


def list_open_charges(ledger: Ledger) -> list[tuple[str, Charge]]:
    """Return what the running allocations have been charged so far, each with its user."""
    charges = notices.list_open_charges(ledger)
    for entry in ledger.accounting.metered_entries:
        if meter := entry.record.meter:
            budgets.advance_meter(ledger, entry, meter)
            amounts = meter.node_s, meter.charged_node_s, meter.credited_node_s
            charges.append((entry.record.user, Charge(entry.record.account or None, 0.0, *amounts)))
    return charges
