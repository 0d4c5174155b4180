"""Makes the ledger match a plan: it reclaims, withdraws, fences, offers and rescinds the difference.

No other module starts or ends a reclaim, and a node is fenced for a demand only right after a plan has
confirmed that the demand can still be met, and enough of its nodes have answered a probe.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.handoff_state import Handoff
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.offers import open_offer
from nodelease.scheduler.owners.pilots import fence_pilot_nodes
from nodelease.scheduler.owners.planned_starts import update_planned_starts
from nodelease.scheduler.owners.supervision import record_step
from nodelease.scheduler.ownership.states import Fenced, Owned, Reclaiming
from nodelease.scheduler.ownership.transitions import (
    AmendRevocation,
    ReclaimNode,
    WithdrawReclaim,
    apply_event,
    compute_drain_kill_time,
)
from nodelease.scheduler.planning.results import (
    CONTINUATION_DELAY_S,
    MAX_CHANGED_NODE_COUNT,
    NO_KILL,
    Assignment,
    OfferTerms,
    Plan,
    Scope,
)

HANDOFF_KINDS = ("urgent", "entry")  # The demands whose nodes a handoff commits. The others only reclaim.


def apply_plan(ledger: Ledger, plan: Plan) -> None:
    removed_nodes: list[Node] = []
    for demand_id, handoff in list(ledger.handoffs.items()):
        if assignment := plan.assignments.get(demand_id):
            nodes = [node for node in handoff.nodes.values() if node not in assignment.kill_times_s]
            removed_nodes += _remove_nodes(ledger, handoff, nodes)
        elif plan.scope == Scope.ALL or demand_id.startswith("urgent:"):
            removed_nodes += _remove_nodes(ledger, handoff, handoff.nodes.values())
            del ledger.handoffs[demand_id]
    for assignment in plan.assignments.values():
        _apply_assignment(ledger, plan, assignment)
    _withdraw_reclaims(ledger, removed_nodes)
    _apply_offers(ledger, plan)
    if plan.scope == Scope.ALL:
        _update_queue(ledger, plan)
        changed_pilots = plan.releasing_pilots ^ (ledger.plan.releasing_pilots if ledger.plan else set())
        for pilot in ledger.running_pilots.values() if changed_pilots else ():
            if pilot in changed_pilots:
                ledger.outbox.pilots[pilot] = None
        ledger.plan = plan


def close_handoff(ledger: Ledger, handoff: Handoff) -> None:
    """Give up the nodes that `handoff` still has. A pilot keeps those that are not fenced yet."""
    _withdraw_reclaims(ledger, _remove_nodes(ledger, handoff, handoff.nodes.values()))
    del ledger.handoffs[handoff.demand_id]
    ledger.request_plan()


def swap_victim(ledger: Ledger, node: Node, state: Reclaiming, replacement: Node) -> None:
    """Reclaim `replacement` instead of `node`, for the same demand and at the same time."""
    handoff = ledger.handoffs[state.cause]
    handoff.remove_node(node)
    _withdraw_reclaims(ledger, [node])
    _add_node(ledger, handoff, replacement)
    apply_event(ledger, [replacement], ReclaimNode(state.cause, state.kill_time_s))


def _remove_nodes(ledger: Ledger, handoff: Handoff, nodes: Iterable[Node]) -> list[Node]:
    nodes = list(nodes)
    spared_counts = Counter(p for n in nodes if type(n.state) is Reclaiming and (p := ledger.get_pilot_of(n)))
    _count_victims(ledger, handoff, {pilot: -count for pilot, count in spared_counts.items()}, None)
    for node in nodes:
        handoff.remove_node(node)
    ledger.outbox.stored_nodes |= {node: None for node in nodes if type(node.state) is not Owned}
    return nodes


def _withdraw_reclaims(ledger: Ledger, nodes: list[Node]) -> None:
    withdrawn_nodes: dict[str, list[Node]] = defaultdict(list)
    for node in nodes:
        if node.demand_id is None and isinstance(node.state, Reclaiming):
            withdrawn_nodes[node.state.owner].append(node)
            apply_event(ledger, [node], WithdrawReclaim())
    for owner, owner_nodes in withdrawn_nodes.items():
        ledger.record_event("reclaim_withdrawn", owner, owner_nodes)


def _add_node(ledger: Ledger, handoff: Handoff, node: Node) -> None:
    if node.demand_id is not None:  # A plan for urgent requests alone takes the nodes of other handoffs too.
        ledger.handoffs[node.demand_id].remove_node(node)
    node.demand_id, handoff.nodes[node.name], handoff.is_reprobed = handoff.demand_id, node, False
    ledger.rescind_offer(node)
    if not isinstance(node.state, Owned):  # A victim is stored when it is reclaimed.
        ledger.outbox.stored_nodes[node] = None
    if handoff.assignment is None or handoff.assignment.demand.kind not in HANDOFF_KINDS:
        return
    if node.is_clean and node.answered_time_s > handoff.opened_time_s and handoff.is_able(node):
        handoff.ready[node.name] = node
    elif not (node.owner and handoff.has_late_answer(node)):
        # A queue entry's notice periods are planned to begin now, so it asks first only after a failure.
        is_asked = handoff.assignment.demand.kind == "urgent" or handoff.failed_nodes
        if is_asked and not handoff.has_late_answer(node):
            handoff.unconfirmed_nodes.add(node)
            handoff.new_nodes.add(node)
        handoff.await_report(node, ledger.step, ledger.now_s)
        handoff.unprobed_nodes.append(node)


def _apply_assignment(ledger: Ledger, plan: Plan, assignment: Assignment) -> None:
    demand = assignment.demand
    handoff, run = ledger.get_handoff(demand.id), ledger.open_runs.get(demand.id)
    previous, handoff.assignment = handoff.assignment, assignment
    handoff.program_check = run.program_check if run else None
    if not handoff.deferred_victims and not handoff.overdue_times_s:
        handoff.first_question_time_s = ledger.now_s
    for node in assignment.kill_times_s:
        if node.demand_id != demand.id:
            _add_node(ledger, handoff, node)
    if handoff.unable_nodes:  # The booking counts them.
        max_count = max(len(handoff.nodes), demand.min_node_count)
        assignment.commit_node_count = min(assignment.commit_node_count, max_count)
    handoff.deferred_waste_slot_s += assignment.waste_slot_s
    has_moved = previous is not None and previous.start_time_s != assignment.start_time_s
    reclaim_victims(ledger, plan, handoff, assignment, has_moved=has_moved)
    for node in handoff.unprobed_nodes:
        if node.owner or not node.needs_terms or handoff.program_check:
            ledger.send_probe(node, handoff.program_check)
    handoff.unprobed_nodes.clear()
    handoff.stall_timeout_s = max(handoff.stall_timeout_s, handoff.message_duration_s)
    if run and run.record.urgent and assignment.kill_times_s and "planned" not in run.record.urgent.timeline:
        record_step(ledger, run, "planned")
        ledger.save(run.record)


def reclaim_victims(
    ledger: Ledger, plan: Plan, handoff: Handoff, assignment: Assignment, *, has_moved: bool = False
) -> None:
    """Reclaim and fence only confirmed nodes, and only if the confirmed nodes suffice for the demand."""
    demand, now_s, node_count = assignment.demand, ledger.now_s, len(assignment.kill_times_s)
    confirmed_count = node_count - len(handoff.unconfirmed_nodes)
    has_enough = confirmed_count >= min(demand.min_node_count, node_count)
    if not has_enough or handoff.unable_nodes:
        handoff.spared_count = max(handoff.spared_count, confirmed_count)
    victims: dict[Pilot, list[Node]] = defaultdict(list)
    due_victims: list[tuple[Node, Pilot, float]] = []
    later_sets: dict[tuple[Pilot, float], list[Node]] = defaultdict(list)  # By pilot and kill time.
    handoff.deferred_victims = {}
    for node, kill_time_s in assignment.kill_times_s.items():
        state, is_deferred = node.state, not has_enough or node in handoff.unconfirmed_nodes
        if isinstance(state, Fenced) and state.kill_time_s > kill_time_s:
            if is_deferred:
                handoff.deferred_victims[node] = kill_time_s
            else:
                apply_event(ledger, [node], AmendRevocation(kill_time_s))
        elif isinstance(state, Reclaiming) and kill_time_s == NO_KILL:
            apply_event(ledger, [node], WithdrawReclaim())
        elif kill_time_s != NO_KILL and (pilot := ledger.get_pilot_of(node)):
            signal_time_s = kill_time_s - pilot.record.spec.notice_s
            if signal_time_s > now_s:
                plan.limit_validity(demand, now_s, signal_time_s)
            if is_deferred:
                handoff.deferred_victims[node] = kill_time_s
                if isinstance(state, Owned):
                    continue
            if not isinstance(state, Reclaiming) or state.cause != demand.id:
                victims[pilot].append(node)
            if signal_time_s <= now_s and not is_deferred:
                due_victims.append((node, pilot, kill_time_s))
            elif (
                has_moved
                or not isinstance(state, Reclaiming)
                or (state.cause, state.kill_time_s) != (demand.id, kill_time_s)
            ):
                later_sets[pilot, kill_time_s].append(node)
    for (_, kill_time_s), nodes in later_sets.items():
        apply_event(ledger, nodes, ReclaimNode(demand.id, kill_time_s))
    for pilot, nodes in victims.items():
        ledger.record_event("reclaimed", pilot.owner, nodes, detail=f"for {demand.id}")
    if victims:
        counts = {pilot: len(nodes) for pilot, nodes in victims.items()}
        _count_victims(ledger, handoff, counts, handoff.deferred_waste_slot_s)
        handoff.deferred_waste_slot_s = 0.0
    due_sets: dict[tuple[Pilot, float], list[Node]] = defaultdict(list)
    for index, (node, pilot, kill_time_s) in enumerate(due_victims):
        if demand.kind == "drain" and index >= MAX_CHANGED_NODE_COUNT and isinstance(node.state, Reclaiming):
            plan.limit_validity(None, now_s, now_s + CONTINUATION_DELAY_S)
            continue
        if demand.kind == "drain" and node.drain:
            kill_time_s = compute_drain_kill_time(ledger, node, node.drain)
        due_sets[pilot, max(kill_time_s, now_s)].append(node)
    for (pilot, kill_time_s), nodes in due_sets.items():
        fence_pilot_nodes(ledger, pilot, nodes, kill_time_s)  # The handoff then awaits their answers.
    if due_victims and demand.kind not in HANDOFF_KINDS:  # Their pilots can have other nodes at once.
        ledger.timers.set("plan_after_fence", now_s, ledger.request_plan)


def _count_victims(
    ledger: Ledger, handoff: Handoff, changes: dict[Pilot, int], waste_slot_s: float | None
) -> None:
    """Update an urgent request's victims. Without `waste_slot_s`, its estimate changes in proportion."""
    run = ledger.runs.get(handoff.demand_id)
    if not changes or run is None or (urgent := run.record.urgent) is None:
        return
    counts, previous_count = urgent.reclaimed_node_counts, sum(urgent.reclaimed_node_counts.values())
    for pilot, change in changes.items():
        counts[pilot.name] = counts.get(pilot.name, 0) + change
        if counts[pilot.name] <= 0:
            del counts[pilot.name]
    if waste_slot_s is None:
        urgent.estimated_waste_slot_s *= sum(counts.values()) / max(previous_count, 1)
    else:
        urgent.estimated_waste_slot_s += waste_slot_s
    ledger.save(run.record)


def _apply_offers(ledger: Ledger, plan: Plan) -> None:
    for pilot in ledger.running_pilots.values() if plan.scope == Scope.ALL else ():
        for offer in pilot.offers.values():
            terms = OfferTerms(pilot, offer.kind, offer.return_time_s)
            for node in [node for node in offer.nodes.values() if plan.offers.get(node) != terms]:
                ledger.rescind_offer(node)
    new_offers: dict[OfferTerms, list[Node]] = defaultdict(list)
    for node, terms in plan.offers.items():
        if node.offer is None:
            new_offers[terms].append(node)
    for terms, nodes in new_offers.items():
        open_offer(ledger, terms, nodes)
    for pilot in plan.unserved_pilots:
        pilot.next_reclaim_time_s = ledger.now_s + ledger.policy.idle_release_s
        ledger.timers.set(f"reclaim/{pilot.name}", pilot.next_reclaim_time_s, ledger.request_queue_plan)
    ledger.set_preferred_pilot(plan.unneeded_nodes, None)


def _update_queue(ledger: Ledger, plan: Plan) -> None:
    """An entry is `starting` exactly while the plan has a handoff that commits it."""
    for owner in ledger.demands["entry"]:
        assignment = plan.assignments.get(owner)
        is_starting = assignment is not None and assignment.commit_node_count > 0
        if is_starting == (owner in ledger.waiting):
            entry: Pilot | Run = ledger.owners[owner]
            entry.record.state = "starting" if is_starting else "queued"
            ledger.save(entry.record)
            if is_starting:
                del ledger.waiting[owner]
            else:
                ledger.waiting[owner] = entry
    update_planned_starts(ledger, plan)
