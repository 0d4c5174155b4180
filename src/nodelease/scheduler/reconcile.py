"""Makes the ledger match a plan: it reclaims, withdraws, fences, offers and rescinds the difference.

No other module starts or ends a reclaim, and a node is fenced for a demand only right after a plan has
confirmed that the demand can still be met, and enough of its nodes have answered a probe.
"""

import functools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from operator import attrgetter

from nodelease.scheduler.entities import Node, Pilot, ProgramCheck, Run, split_by_terms, split_nodes
from nodelease.scheduler.handoff_state import Handoff
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.offers import open_offer
from nodelease.scheduler.owners.pilots import fence_pilot_nodes
from nodelease.scheduler.owners.planned_starts import update_planned_starts
from nodelease.scheduler.owners.run_ends import preempt_job
from nodelease.scheduler.owners.supervision import record_step
from nodelease.scheduler.ownership.states import Clean, Fenced, Owned, Reclaiming
from nodelease.scheduler.ownership.transitions import (
    AmendRevocation,
    ReclaimNode,
    WithdrawReclaim,
    apply_event,
    compute_drain_kill_time,
)
from nodelease.scheduler.planning.preemptions import get_preemption_notice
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
ROUNDING_ERROR_S = 1e-6

_VictimSet = tuple[list[Node], Pilot, float]  # With their kill time.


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


def spare_victims(ledger: Ledger, nodes: list[Node]) -> None:
    """Take a pilot's `nodes` out of their handoffs, and withdraw their reclaims."""
    for group in split_nodes(nodes, attrgetter("demand_id")):
        if group[0].demand_id is not None:
            _remove_nodes(ledger, ledger.handoffs[group[0].demand_id], group)
            ledger.request_plan()
    _withdraw_reclaims(ledger, nodes)


def swap_victim(ledger: Ledger, node: Node, state: Reclaiming, replacement: Node) -> None:
    """Reclaim `replacement` instead of `node`, for the same demand and at the same time."""
    handoff = ledger.handoffs[state.cause]
    handoff.remove_nodes([node])
    _withdraw_reclaims(ledger, [node])
    _add_nodes(ledger, handoff, [replacement])
    apply_event(ledger, [replacement], ReclaimNode(state.cause, state.kill_time_s))


def _remove_nodes(ledger: Ledger, handoff: Handoff, nodes: Iterable[Node]) -> list[Node]:
    nodes = list(nodes)
    if nodes:
        victims = [node for node in nodes if type(node.state) is Reclaiming]
        if spared_counts := victims and Counter(filter(None, map(ledger.get_pilot_of, victims))):
            _count_victims(ledger, handoff, {pilot: -count for pilot, count in spared_counts.items()}, None)
        handoff.remove_nodes(nodes)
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


def _add_nodes(ledger: Ledger, handoff: Handoff, nodes: list[Node]) -> None:
    for group in split_nodes(nodes, attrgetter("demand_id")):
        if group[0].demand_id is not None:  # A plan for urgent requests alone takes the nodes of others too.
            ledger.handoffs[group[0].demand_id].remove_nodes(group)
    for node in nodes:
        node.demand_id, handoff.nodes[node.name] = handoff.demand_id, node
        if node.offer is not None:
            ledger.rescind_offer(node)
    handoff.is_reprobed = False
    # A victim is stored when it is reclaimed.
    ledger.outbox.stored_nodes |= {node: None for node in nodes if type(node.state) is not Owned}
    if handoff.assignment is None or handoff.assignment.demand.kind not in HANDOFF_KINDS:
        return
    late_nodes = set(filter(handoff.has_late_answer, nodes)) if handoff.overdue_times_s else set()
    for node in late_nodes:  # They are confirmed, and a later question must not make them overdue again.
        del handoff.overdue_times_s[node]
    awaited_nodes = []
    for node in nodes:
        if (
            type(node.state) is Clean
            and node.answered_time_s > handoff.opened_time_s
            and handoff.is_able(node)
        ):
            handoff.ready[node.name] = node
        elif not (node in late_nodes and node.owner):
            awaited_nodes.append(node)
    # A queue entry's notice periods are planned to begin now, so it asks first only after a failure.
    if handoff.assignment.demand.kind == "urgent" or handoff.failed_nodes:
        asked_nodes = set(awaited_nodes) - late_nodes
        handoff.unconfirmed_nodes |= asked_nodes
        handoff.new_nodes |= asked_nodes
    handoff.await_reports(awaited_nodes, ledger.step, ledger.now_s)
    handoff.unprobed_nodes += awaited_nodes


def _apply_assignment(ledger: Ledger, plan: Plan, assignment: Assignment) -> None:
    demand = assignment.demand
    handoff, run = ledger.get_handoff(demand.id), ledger.open_runs.get(demand.id)
    previous, handoff.assignment = handoff.assignment, assignment
    handoff.program_check = run.program_check if run else None
    if not handoff.deferred_victims and not handoff.overdue_times_s:
        handoff.first_question_time_s = ledger.now_s
    if new_nodes := [node for node in assignment.kill_times_s if node.demand_id != demand.id]:
        _add_nodes(ledger, handoff, new_nodes)
    handoff.deferred_waste_slot_s += assignment.waste_slot_s
    has_moved = previous is not None and previous.start_time_s != assignment.start_time_s
    reclaim_victims(ledger, plan, handoff, assignment, has_moved=has_moved)
    check = handoff.program_check
    ledger.send_probes([n for n in handoff.unprobed_nodes if check or n.owner or not n.needs_terms], check)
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
    if not has_enough:
        handoff.spared_count = max(handoff.spared_count, confirmed_count)
    if node_count and assignment.counted_nodes and (check := handoff.program_check):
        has_enough &= _ask_counted_nodes(ledger, assignment, check)
    victims: dict[Pilot, list[Node]] = defaultdict(list)
    due_victims: list[_VictimSet] = []
    later_sets: dict[tuple[Pilot, float], list[Node]] = defaultdict(list)  # By pilot and kill time.
    due_jobs: dict[Run, float] = {}  # With their kill times.
    handoff.deferred_victims = {}
    kill_times_s, is_unconfirmed = assignment.kill_times_s, handoff.unconfirmed_nodes.__contains__
    inputs = kill_times_s.values(), map(is_unconfirmed, kill_times_s)
    for (state, kill_time_s, are_unconfirmed), nodes in split_by_terms(kill_times_s, *inputs):
        is_deferred = not has_enough or are_unconfirmed
        if isinstance(state, Fenced) and state.kill_time_s > kill_time_s:
            if is_deferred:
                handoff.deferred_victims |= dict.fromkeys(nodes, kill_time_s)
            else:
                apply_event(ledger, nodes, AmendRevocation(kill_time_s))
        elif isinstance(state, Reclaiming) and kill_time_s == NO_KILL:
            apply_event(ledger, nodes, WithdrawReclaim())
        elif kill_time_s != NO_KILL and (job := ledger.preemptible_jobs.get(state.owner or "")):
            if is_deferred:
                handoff.deferred_victims |= dict.fromkeys(nodes, kill_time_s)
            elif (signal_time_s := kill_time_s - get_preemption_notice(job)) > now_s + ROUNDING_ERROR_S:
                plan.limit_validity(demand, now_s, signal_time_s)
            else:
                due_jobs[job] = kill_time_s
        elif kill_time_s != NO_KILL and (pilot := ledger.get_pilot_of(nodes[0])):
            signal_time_s = kill_time_s - pilot.record.spec.notice_s
            if signal_time_s > now_s:
                plan.limit_validity(demand, now_s, signal_time_s)
            if is_deferred:
                handoff.deferred_victims |= dict.fromkeys(nodes, kill_time_s)
                if isinstance(state, Owned):
                    continue
            if not isinstance(state, Reclaiming) or state.cause != demand.id:
                victims[pilot] += nodes
            if signal_time_s <= now_s and not is_deferred:
                due_victims.append((nodes, pilot, kill_time_s))
            elif (
                has_moved
                or not isinstance(state, Reclaiming)
                or (state.cause, state.kill_time_s) != (demand.id, kill_time_s)
            ):
                later_sets[pilot, kill_time_s] += nodes
    for (_, kill_time_s), nodes in later_sets.items():
        apply_event(ledger, nodes, ReclaimNode(demand.id, kill_time_s))
    for pilot, nodes in victims.items():
        ledger.record_event("reclaimed", pilot.owner, nodes, detail=f"for {demand.id}")
    if victims:
        counts = {pilot: len(nodes) for pilot, nodes in victims.items()}
        _count_victims(ledger, handoff, counts, handoff.deferred_waste_slot_s)
        handoff.deferred_waste_slot_s = 0.0
    if demand.kind == "drain":
        due_victims = list(_iterate_drained_victims(ledger, plan, due_victims))
    due_sets: dict[tuple[Pilot, float], list[Node]] = defaultdict(list)
    for nodes, pilot, kill_time_s in due_victims:
        due_sets[pilot, max(kill_time_s, now_s)] += nodes
    for (pilot, kill_time_s), nodes in due_sets.items():
        fence_pilot_nodes(ledger, pilot, nodes, kill_time_s)  # The handoff then awaits their answers.
        handoff.last_signal_time_s = now_s
    for job, kill_time_s in due_jobs.items():
        preempt_job(ledger, job, ledger.runs[demand.id], kill_time_s)
        ledger.timers.set("plan_after_fence", now_s, ledger.request_plan)  # Others can use its other nodes.
    if due_victims and demand.kind not in HANDOFF_KINDS:  # Their pilots can have other nodes at once.
        ledger.timers.set("plan_after_fence", now_s, ledger.request_plan)


def _ask_counted_nodes(ledger: Ledger, assignment: Assignment, check: ProgramCheck) -> bool:
    """Return whether each can run the command. A silent one can recover until the start, so it counts."""
    end_time_s = -math.inf
    for node in assignment.counted_nodes:
        if node in check.errors:
            return False
        if node not in check.able_nodes:
            if node not in check.question_times_s:
                ledger.send_probes([node], check)
            end_time_s = max(
                end_time_s, check.question_times_s[node] + ledger.timeouts.substitution_timeout_s
            )
    if end_time_s > ledger.now_s:
        plan_request = functools.partial(ledger.request_plan, due_scope=Scope.URGENT)
        ledger.timers.set(f"counted/{check.query.id}", end_time_s, plan_request)
    return end_time_s <= ledger.now_s


def _iterate_drained_victims(ledger: Ledger, plan: Plan, victims: list[_VictimSet]) -> Iterator[_VictimSet]:
    """Yield those that this step fences, each with the kill time of its own drain."""
    items = ((node, pilot, kill_time_s) for nodes, pilot, kill_time_s in victims for node in nodes)
    for index, (node, pilot, kill_time_s) in enumerate(items):
        if index >= MAX_CHANGED_NODE_COUNT and isinstance(node.state, Reclaiming):
            plan.limit_validity(None, ledger.now_s, ledger.now_s + CONTINUATION_DELAY_S)
        else:
            yield (
                [node],
                pilot,
                compute_drain_kill_time(ledger, node, node.drain) if node.drain else kill_time_s,
            )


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
    for node, pilot in plan.kept_loans.items():
        ledger.set_preferred_pilot([node], pilot)


def _update_queue(ledger: Ledger, plan: Plan) -> None:
    """An entry is `starting` exactly while the plan has a handoff that commits it."""
    entries = ledger.demands["entry"]
    for owner in [*ledger.starting_entries, *filter(entries.__contains__, plan.assignments)]:
        assignment = plan.assignments.get(owner)
        is_starting = assignment is not None and assignment.commit_node_count > 0
        if is_starting == (owner in ledger.waiting):
            entry: Pilot | Run = ledger.owners[owner]
            entry.record.state = "starting" if is_starting else "queued"
            ledger.save(entry.record)
            if is_starting:
                del ledger.waiting[owner]
                ledger.starting_entries[owner] = entries[owner]
            else:
                del ledger.starting_entries[owner]
                ledger.waiting[owner] = entry
    update_planned_starts(ledger, plan)
