"""An offer from its opening to its single outcome.

An open offer exists only in the leader's memory, so a failover rescinds it. An acceptance is stored in the
same transaction as the grants, before the pilot is told.
"""

from nodelease.protocol.allocation import Accept, OfferOutcome
from nodelease.scheduler.entities import Node, OpenOffer, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Loan
from nodelease.scheduler.ownership.transitions import AmendGrant, apply_event, grant_nodes
from nodelease.scheduler.planning.loans import is_extendable
from nodelease.scheduler.planning.offers import is_below_minimum
from nodelease.scheduler.planning.results import OfferTerms
from nodelease.scheduler.records import OfferRecord

MAX_STORED_OUTCOMES = 2000


def open_offer(ledger: Ledger, terms: OfferTerms, nodes: list[Node]) -> None:
    offer = OpenOffer(
        f"{ledger.term}-{next(ledger.offer_numbers)}",
        terms.pilot,
        terms.kind,
        {node.name: node for node in nodes},
        ledger.now_s + ledger.timeouts.offer_timeout_s,
        terms.return_time_s,
    )
    for node in nodes:
        node.offer = offer
    terms.pilot.offers[offer.id] = offer
    ledger.outbox.pilots[terms.pilot] = None
    ledger.timers.set(f"offer/{offer.id}", offer.expiry_time_s, lambda: _decline_offer(ledger, offer))


def is_firm(ledger: Ledger, offer: OpenOffer) -> bool:
    """Return whether an acceptance would keep nodes from urgent requests, so that it needs a current plan."""
    ledger.availability.refresh()
    return offer.return_time_s is not None or is_below_minimum(
        ledger, offer.pilot, offer.pilot.regular_node_count
    )


def _decline_offer(ledger: Ledger, offer: OpenOffer) -> None:
    """Close `offer`. Its remaining nodes go to other pilots first, for a time that doubles each time."""
    pilot = offer.pilot
    if offer.nodes:
        backoff_s = pilot.offer_backoffs_s.get(offer.kind, ledger.timeouts.offer_timeout_s)
        pilot.offer_backoffs_s[offer.kind] = min(2 * backoff_s, ledger.timeouts.node_lease_s)
        pilot.next_offer_times_s[offer.kind] = ledger.now_s + backoff_s
        pilot.declined_kinds.add(offer.kind)
        ledger.timers.set(
            f"backoff/{pilot.name}/{offer.kind}", ledger.now_s + backoff_s, ledger.request_queue_plan
        )
    else:
        pilot.offer_backoffs_s.pop(offer.kind, None)
        pilot.declined_kinds.discard(offer.kind)
    if offer.kind != "extension":
        ledger.set_preferred_pilot(offer.nodes.values(), None)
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


def _confirm_nodes(ledger: Ledger, offer: OpenOffer, nodes: list[Node]) -> None:
    pilot, end_time_s = offer.pilot, offer.return_time_s or offer.pilot.end_time_s
    for node in nodes:
        ledger.rescind_offer(node)
    if offer.kind == "extension":
        nodes = [node for node in nodes if is_extendable(ledger, pilot, node.end_time_s)]
    if not nodes or end_time_s <= ledger.now_s + ledger.timeouts.return_margin_s:
        return
    epoch = None if offer.kind == "extension" else ledger.issue_epoch()
    if epoch is None:
        apply_event(ledger, nodes, AmendGrant(end_time_s, Loan(offer.id, ledger.clock_id)))
    else:
        grant_nodes(ledger, nodes, pilot, epoch, end_time_s, offer.id if offer.kind == "loan" else None)
    head = ledger.plan.head if ledger.plan and offer.return_time_s else None
    names = [node.name for node in nodes]
    outcome = OfferRecord(
        offer.id, ledger.issue_sequence(), pilot.name, names, head.demand.id if head else None
    )
    ledger.offer_outcomes[offer.id] = outcome
    ledger.save(outcome)
    if len(ledger.offer_outcomes) > MAX_STORED_OUTCOMES:
        ledger.delete(ledger.offer_outcomes.popitem(last=False)[1])
    ledger.record_event(f"{offer.kind}_confirmed", pilot.owner, nodes, epoch, f"offer {offer.id}")
