"""Offers of idle nodes to pilots: regrowth, growth, loans and their extension.

An open offer exists only in the leader's memory, so a failover rescinds it. An acceptance is stored in the
same transaction as the grants, before the pilot is told.
"""

import heapq
import math
from collections.abc import Callable

from nodelease.protocol.allocation import Accept, OfferKind, OfferOutcome
from nodelease.scheduler.entities import Node, OpenOffer, Pilot, Reservation
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.pilots import reclaim_cheapest_nodes
from nodelease.scheduler.records import OfferRecord
from nodelease.scheduler.victims import count_nodes_above_headroom, list_reclaimable_nodes

MAX_STORED_OUTCOMES = 2000
MIN_REMAINING_WALLTIME_S = 1.0
LEAVE_TIME_STEP_S = 2.0  # Holders whose leave times round down to the same multiple share one offer.


def _count_offered_nodes(pilot: Pilot, *kinds: OfferKind) -> int:
    return sum(len(offer.nodes) for offer in pilot.offers.values() if offer.kind in kinds)


def _count_missing_nodes(pilot: Pilot, target_count: int, *, with_loans: bool) -> int:
    """Return how many more nodes bring `pilot` to `target_count`, within its maximum."""
    count = pilot.count_kept_nodes() + _count_offered_nodes(pilot, "regrow", "grow")
    loan_count = len(pilot.list_loaned_nodes()) + _count_offered_nodes(pilot, "loan")
    headroom = pilot.record.spec.node_limit - count - loan_count
    return max(0, min(headroom, target_count - count - (loan_count if with_loans else 0)))


def _count_entitled_nodes(pilot: Pilot) -> int:
    spec = pilot.record.spec
    target_count = min(spec.nodes, max(spec.min_nodes, pilot.desired_node_count))
    return _count_missing_nodes(pilot, target_count, with_loans=False)


def _count_backlog_nodes(pilot: Pilot) -> int:
    return _count_missing_nodes(pilot, pilot.desired_node_count, with_loans=True)


def _count_nominal_nodes(pilot: Pilot) -> int:
    return _count_missing_nodes(pilot, pilot.record.spec.nodes, with_loans=False)


def _can_offer(ledger: Ledger, pilot: Pilot, kind: OfferKind) -> bool:
    return (
        pilot.endpoint is not None
        and pilot.next_offer_times_s.get(kind, 0.0) <= ledger.now_s
        and (pilot.record.end_time_s or 0.0) > ledger.now_s + MIN_REMAINING_WALLTIME_S
    )


def _is_offerable(node: Node) -> bool:
    return node.offer is None and node.record.claimant is None and node.is_usable and node.is_clean


def offer_home_nodes(ledger: Ledger) -> None:
    """Offer the nodes that an urgent request has left to the pilots that it shrank."""
    for pilot in ledger.running_pilots.values():
        nodes = [node for node in pilot.home_nodes.values() if _is_offerable(node)]
        if nodes and pilot.endpoint is not None:
            count = _count_nominal_nodes(pilot) if _can_offer(ledger, pilot, "regrow") else 0
            _open_offer(ledger, pilot, "regrow", nodes[:count])
            for node in nodes[count:]:
                ledger.set_home(node, None)


def offer_idle_nodes(ledger: Ledger) -> None:
    """Lend the reserved idle nodes, and offer the other idle nodes as reclaimable ones."""
    reservation = ledger.reservation
    reserved = reservation.nodes if reservation else {}
    _rescind_outdated_offers(ledger, reservation)
    nodes = [n for n in ledger.unowned_nodes.values() if n.record.home is None and _is_offerable(n)]
    free_nodes = [node for node in nodes if node.name not in reserved]
    if ledger.config.pool and ledger.policy.lends_nodes:
        _offer_holder_loans(ledger, free_nodes)
        free_nodes = [node for node in free_nodes if node.offer is None]
    free_nodes = _share_nodes(ledger, free_nodes, "regrow", _count_entitled_nodes)
    free_nodes = _share_nodes(ledger, free_nodes, "grow", _count_backlog_nodes)
    if not ledger.waiting:
        _share_nodes(ledger, free_nodes, "regrow", _count_nominal_nodes)
    if reservation and ledger.policy.lends_nodes:
        _offer_loans(ledger, reservation, [node for node in nodes if node.name in reserved])
    _reclaim_surplus(ledger)
    pilots = ledger.running_pilots.values()
    is_contended = bool(ledger.waiting) or any(map(_count_backlog_nodes, pilots))
    if is_contended != ledger.is_contended:
        ledger.is_contended = is_contended
        ledger.changed_pilots.update(ledger.running_pilots)


def _rescind_outdated_offers(ledger: Ledger, reservation: Reservation | None) -> None:
    for pilot in ledger.running_pilots.values():
        for offer in pilot.offers.values():
            for node in list(offer.nodes.values()):
                is_reserved = reservation is not None and node.name in reservation.nodes
                if offer.return_time_s is None:
                    is_valid = not is_reserved or node.record.home is not None
                elif reservation is not None and is_reserved:
                    is_valid = min(reservation.return_time_s, node.leave_time_s) >= offer.return_time_s
                else:
                    is_valid = _is_holder_loan(node) and node.leave_time_s >= offer.return_time_s
                if not is_valid:
                    ledger.rescind_offer(node)


def _is_holder_loan(node: Node) -> bool:
    return node.holder is not None and node.holder.is_loan and node.leave_time_s < math.inf


def _offer_holder_loans(ledger: Ledger, nodes: list[Node]) -> None:
    """Lend the nodes that wait for a job of the batch system, until their holders end."""
    groups: dict[float, list[Node]] = {}
    for node in filter(_is_holder_loan, nodes):
        groups.setdefault(node.leave_time_s // LEAVE_TIME_STEP_S * LEAVE_TIME_STEP_S, []).append(node)
    for return_time_s, group in groups.items():
        if _is_long_enough(ledger, return_time_s):
            _lend_nodes(ledger, group, return_time_s)


def _is_long_enough(ledger: Ledger, return_time_s: float) -> bool:
    return return_time_s >= ledger.now_s + ledger.policy.min_loan_s + ledger.timeouts.return_margin_s


def _lend_nodes(ledger: Ledger, nodes: list[Node], return_time_s: float) -> None:
    nodes = [node for node in nodes if node.record.description.is_firm and node.leave_time_s >= return_time_s]
    if nodes:
        offered_count = sum(_count_offered_nodes(pilot, "loan") for pilot in ledger.running_pilots.values())
        count = max(0, count_nodes_above_headroom(ledger) - offered_count)
        _share_nodes(ledger, nodes, "loan", _count_backlog_nodes, return_time_s, count)


def _offer_loans(ledger: Ledger, reservation: Reservation, nodes: list[Node]) -> None:
    if not _is_long_enough(ledger, reservation.return_time_s):
        return
    _lend_nodes(ledger, nodes, reservation.return_time_s)
    extensions: list[tuple[Pilot, list[Node], float]] = []
    for pilot in ledger.running_pilots.values():
        return_time_s = min(reservation.return_time_s, pilot.record.end_time_s or 0.0)
        loaned_nodes = [
            node
            for node in pilot.list_loaned_nodes()
            if _is_extendable(ledger, node)
            and node.offer is None
            and node.name in reservation.nodes
            and node.record.end_time_s + ledger.policy.min_loan_s <= return_time_s <= node.leave_time_s
        ]
        if loaned_nodes and _can_offer(ledger, pilot, "extension"):
            extensions.append((pilot, loaned_nodes, return_time_s))
    if extensions and _has_headroom(ledger):
        for pilot, loaned_nodes, return_time_s in extensions:
            _open_offer(ledger, pilot, "extension", loaned_nodes, return_time_s)


def _has_headroom(ledger: Ledger) -> bool:
    return count_nodes_above_headroom(ledger) >= 0


def _is_extendable(ledger: Ledger, node: Node) -> bool:
    """Return whether a later return time reaches the agent well before its signal or its timer."""
    record, pilot = node.record, ledger.get_pilot_of(node)
    notice_s = pilot.record.spec.get_end_notice_s(is_loan=True) if pilot else 0.0
    return (
        record.loan_id is not None
        and record.claimant is None
        and node.is_usable
        and record.end_time_s - notice_s > ledger.now_s + 2 * ledger.timeouts.return_margin_s
    )


def _share_nodes(
    ledger: Ledger,
    nodes: list[Node],
    kind: OfferKind,
    count_demand: Callable[[Pilot], int],
    due_time_s: float | None = None,
    max_count: float = math.inf,
) -> list[Node]:
    """Offer `nodes` and return the rest. Each goes to the pilot with the fewest nodes beyond its `nodes`."""
    if not nodes:
        return nodes
    heap: list[tuple[int, int, int, Pilot]] = []
    for pilot in ledger.running_pilots.values():
        if _can_offer(ledger, pilot, kind) and (demand := count_demand(pilot)) > 0:
            count = len(pilot.nodes) + _count_offered_nodes(pilot, "regrow", "grow", "loan")
            heap.append((count - pilot.record.spec.nodes, pilot.record.sequence, demand, pilot))
    heapq.heapify(heap)
    remaining = {node.name: node for node in nodes}
    candidates = {pilot: filter(lambda n: n.name in remaining, nodes) for *_, pilot in heap}
    shares: dict[Pilot, list[Node]] = {}
    while heap and remaining and len(nodes) - len(remaining) < max_count:
        extra_count, sequence, demand, pilot = heapq.heappop(heap)
        if node := next((n for n in candidates[pilot] if n.has_labels(pilot.record.spec.labels)), None):
            shares.setdefault(pilot, []).append(remaining.pop(node.name))
            if demand > 1:
                heapq.heappush(heap, (extra_count + 1, sequence, demand - 1, pilot))
    for pilot, share in shares.items():
        return_time_s = None if due_time_s is None else min(due_time_s, pilot.record.end_time_s or 0.0)
        _open_offer(ledger, pilot, kind, share, return_time_s)
    return list(remaining.values())


def _reclaim_surplus(ledger: Ledger) -> None:
    """Reclaim what some pilots hold above their `nodes` for pilots with a backlog that are below theirs."""
    reservation = ledger.reservation
    for pilot in ledger.running_pilots.values():
        if len(pilot.nodes) >= pilot.record.spec.nodes or not _can_offer(ledger, pilot, "regrow"):
            continue
        count = _count_entitled_nodes(pilot) - sum(n.offer is None for n in pilot.home_nodes.values())
        if count <= 0 or any(n.is_usable and not n.is_clean for n in ledger.unowned_nodes.values()):
            continue
        promised = reservation.surplus_nodes if reservation else {}
        reserved = reservation.nodes if reservation else {}
        groups = [
            (
                [n for n in nodes if n.name not in reserved and n.has_labels(pilot.record.spec.labels)],
                allowance,
            )
            for nodes, allowance in list_reclaimable_nodes(ledger, is_urgent=False, promised=promised)
        ]
        for node in reclaim_cheapest_nodes(ledger, groups, count, f"for {pilot.owner}"):
            ledger.set_home(node, pilot)


def _open_offer(
    ledger: Ledger, pilot: Pilot, kind: OfferKind, nodes: list[Node], return_time_s: float | None = None
) -> None:
    if not nodes:
        return
    expiry_time_s = ledger.now_s + ledger.timeouts.offer_timeout_s
    offer = OpenOffer(
        f"{ledger.term}-{next(ledger.offer_numbers)}",
        pilot,
        kind,
        {node.name: node for node in nodes},
        expiry_time_s,
        return_time_s,
    )
    for node in nodes:
        node.offer = offer
    pilot.offers[offer.id] = offer
    ledger.changed_pilots[pilot.name] = pilot
    ledger.set_timer(f"offer/{offer.id}", expiry_time_s, lambda: _decline_offer(ledger, offer))


def _decline_offer(ledger: Ledger, offer: OpenOffer) -> None:
    """Close `offer`. Its remaining nodes go to other pilots first, for a time that doubles each time."""
    pilot = offer.pilot
    if offer.nodes:
        backoff_s = pilot.offer_backoffs_s.get(offer.kind, ledger.timeouts.offer_timeout_s)
        pilot.offer_backoffs_s[offer.kind] = min(2 * backoff_s, ledger.timeouts.node_lease_s)
        pilot.next_offer_times_s[offer.kind] = ledger.now_s + backoff_s
        ledger.set_timer(f"backoff/{pilot.name}/{offer.kind}", ledger.now_s + backoff_s, ledger.request_plan)
    else:
        pilot.offer_backoffs_s.pop(offer.kind, None)
    for node in offer.nodes.values():
        ledger.set_home(node, None)
    ledger.close_offer(offer)


def apply_acceptance(ledger: Ledger, pilot: Pilot, accept: Accept) -> None:
    """Decide the outcome of each node of the offer, or repeat the stored one."""
    offer = pilot.offers.get(accept.offer_id)
    if offer is not None:
        if ledger.now_s < offer.expiry_time_s:
            nodes = [offer.nodes[name] for name in dict.fromkeys(accept.nodes) if name in offer.nodes]
            _confirm_nodes(ledger, offer, nodes)
        _decline_offer(ledger, offer)
    outcome = ledger.offer_outcomes.get(accept.offer_id)
    confirmed = outcome.confirmed if outcome and outcome.pilot == pilot.name else []
    rescinded = sorted(set(accept.nodes).difference(confirmed))
    ledger.send("pilot", pilot.name, OfferOutcome(accept.offer_id, confirmed, rescinded))


def _confirm_nodes(ledger: Ledger, offer: OpenOffer, accepted_nodes: list[Node]) -> None:
    pilot, nodes = offer.pilot, accepted_nodes
    if offer.kind == "extension":
        nodes = [node for node in nodes if _is_extendable(ledger, node)] if _has_headroom(ledger) else []
    else:
        nodes = [node for node in nodes if node.is_usable and node.is_clean]
    if offer.kind == "loan":
        nodes = nodes[: max(0, count_nodes_above_headroom(ledger))]
    end_time_s = offer.return_time_s or pilot.record.end_time_s or 0.0
    if end_time_s <= ledger.now_s + ledger.timeouts.return_margin_s:
        nodes = []
    for node in accepted_nodes:
        ledger.rescind_offer(node)
    if not nodes:
        return
    epoch = None if offer.kind == "extension" else ledger.issue_epoch()
    for node in nodes:
        if epoch is None:
            node.record.end_time_s, node.record.loan_id = end_time_s, offer.id
            node.record.loan_clock_id = ledger.clock_id
            ledger.update_node_terms(node)
            ledger.set_node_timer(node, pilot)
        else:
            ledger.grant_node(node, pilot, epoch, end_time_s, offer.id if offer.kind == "loan" else None)
    waiting_owner = ledger.reservation.owner if ledger.reservation and offer.return_time_s else None
    names = [node.name for node in nodes]
    outcome = OfferRecord(offer.id, ledger.issue_sequence(), pilot.name, names, waiting_owner)
    ledger.offer_outcomes[offer.id] = outcome
    ledger.save(outcome)
    if len(ledger.offer_outcomes) > MAX_STORED_OUTCOMES:
        ledger.delete(ledger.offer_outcomes.popitem(last=False)[1])
    ledger.record_event(f"{offer.kind}_confirmed", pilot.owner, nodes, epoch, f"offer {offer.id}")
