"""The charge for a notice above the default after a pilot's own stop, resize or release.

Such a notice can outlast its pilot's meter. It is therefore a charge of its own, with its own event.
"""

from collections import defaultdict

from nodelease.protocol.resources import DEFAULT_NOTICE_S, Charge
from nodelease.scheduler.accounting import budgets, fair_share
from nodelease.scheduler.accounting.state import format_share_key
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Revoked
from nodelease.scheduler.records import ChargedNotice


def start_charges(ledger: Ledger, pilot: Pilot, charge_factors: dict[Node, float]) -> None:
    """Call it after the fence of the nodes in `charge_factors`."""
    if pilot.record.spec.notice_s <= DEFAULT_NOTICE_S:
        return
    charged_notices, names_by_factor = ledger.accounting.charged_notices, defaultdict(list)
    for node, factor in charge_factors.items():
        if node.has_open_notice and node.name not in charged_notices:
            names_by_factor[factor].append(node.name)
    for factor, names in names_by_factor.items():
        notice = ChargedNotice(pilot.record.account, ledger.now_s, factor, names)
        pilot.record.charged_notices = [*pilot.record.charged_notices, notice]
        charged_notices |= dict.fromkeys(names, (pilot, notice))
        ledger.save(pilot.record)


def recover_charges(ledger: Ledger) -> None:
    """A node that has been removed is not charged."""
    for pilot in list(ledger.pilots.values()):
        for notice in pilot.record.charged_notices:
            notice.nodes = [n for n in notice.nodes if n in ledger.nodes and ledger.nodes[n].has_open_notice]
            ledger.accounting.charged_notices |= dict.fromkeys(notice.nodes, (pilot, notice))
            if not notice.nodes:
                _close_charge(ledger, pilot, notice)


def end_charges(ledger: Ledger, end_times_s: dict[str, float]) -> None:
    """`end_times_s` has the ends of any notices, by node."""
    charged_notices, changed_notices = ledger.accounting.charged_notices, {}
    for name in charged_notices.keys() & end_times_s.keys():
        pilot, notice = charged_notices.pop(name)
        notice.node_s += max(0.0, end_times_s[name] - notice.start_time_s)
        changed_notices[notice] = pilot
    for notice, pilot in sorted(changed_notices.items(), key=lambda item: (item[1].name, item[0].nodes[0])):
        notice.nodes = [name for name in notice.nodes if name in charged_notices]
        if notice.nodes:
            _save_pilot(ledger, pilot)
        else:
            _close_charge(ledger, pilot, notice)


def _save_pilot(ledger: Ledger, pilot: Pilot) -> None:
    if ledger.pilots.get(pilot.name) is pilot:  # It may have been deleted.
        ledger.save(pilot.record)


def _create_charge(ledger: Ledger, notice: ChargedNotice, node_s: float) -> Charge:
    amounts = ledger.now_s - notice.start_time_s, node_s, node_s * notice.charge_factor
    duration_s, node_s, charged_node_s = (round(amount, 3) for amount in amounts)
    return Charge(notice.account or None, duration_s, node_s, charged_node_s, 0.0)


def _close_charge(ledger: Ledger, pilot: Pilot, notice: ChargedNotice) -> None:
    record, charge = pilot.record, _create_charge(ledger, notice, notice.node_s)
    record.charged_notices = [other for other in record.charged_notices if other is not notice]
    _save_pilot(ledger, pilot)
    if not charge.node_s:
        return
    fair_share.add_usage(ledger, format_share_key(notice.account, record.user), charge.charged_node_s)
    if account := ledger.accounting.accounts.get(notice.account):
        budgets.add_closed_charge(ledger, account, charge.charged_node_s, is_changed=True)
    ledger.record_event(
        "emptied", pilot.owner, detail="its notice is charged", user=record.user, charge=charge
    )


def list_open_charges(ledger: Ledger) -> list[tuple[str, Charge]]:
    """Return what the running notices have been charged so far, each with its user."""
    totals_node_s: dict[tuple[Pilot, ChargedNotice], float] = {}
    for node, proof_time_s in ledger.notice_proof_times_s.items():
        if (key := ledger.accounting.charged_notices.get(node.name)) and isinstance(node.state, Revoked):
            duration_s = min(ledger.now_s, proof_time_s, node.state.kill_time_s) - key[1].start_time_s
            totals_node_s[key] = totals_node_s.get(key, key[1].node_s) + max(0.0, duration_s)
    return [(p.record.user, _create_charge(ledger, n, node_s)) for (p, n), node_s in totals_node_s.items()]
