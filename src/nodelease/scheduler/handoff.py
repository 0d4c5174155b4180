"""A handoff from its assignment to its commit: proofs, silent nodes, and pilots' counter-proposals.

A node that answers is never taken for dead, however long it needs to empty. The plan gives it a substitute
only when the deadline is at risk.
"""

import math

from nodelease.protocol.allocation import Propose
from nodelease.protocol.host_lists import get_sort_key
from nodelease.protocol.node import NodeReport, Probe
from nodelease.scheduler import isolation
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.handoff_state import Handoff
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.pilots import start_pilot
from nodelease.scheduler.owners.refusals import refuse_request, refuse_requests
from nodelease.scheduler.owners.runs import commit_transfer, start_run
from nodelease.scheduler.ownership.states import Owned, Reclaiming
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.results import Plan, Scope
from nodelease.scheduler.reconcile import HANDOFF_KINDS, close_handoff, swap_victim

# Silence is not overload if this many nodes are clean for each silent one. A live agent answers within a
# third of the stall timeout, and a second third covers a retransmission.
READY_NODES_PER_SILENT_NODE = 4
ANSWER_TIMEOUT_FRACTION = 2 / 3
# A node whose latest round trip is older is probed again before the commit. The allowed age grows with
# the handoff, as do its ordinary duration and the cost of the probes.
MIN_PROOF_AGE_S, PROOF_AGE_PER_NODE_S, MAX_PROOF_AGE_S = 0.1, 0.001, 1.0
PROBE_INTERVAL_FRACTION = 0.25  # Of a handoff's age or of its remaining time, whichever is less.


def recover_handoffs(ledger: Ledger) -> None:
    """No proof from before the election counts. A handoff's nodes have its stall timeout to report."""
    for demand_id, handoff in ledger.handoffs.items():
        for node in handoff.nodes.values() if demand_id in ledger.owners else ():
            ledger.set_quarantine(node, None)
            handoff.await_report(node, ledger.step, ledger.now_s)


def apply_report(ledger: Ledger, node: Node, report: NodeReport, *, has_progress: bool) -> None:
    """Apply the report of a node that has a `demand_id`.

    `has_progress` says that the report changes the node's proof or its estimate. The answer to a plan's own
    probe causes no further plan otherwise, or two plans could replace each other without pause.
    """
    handoff, name = ledger.handoffs[node.demand_id or ""], node.name
    if not node.is_usable or report.epoch < node.state.epoch or name in handoff.ready:
        return
    if node.answered_time_s < node.question_time_s:  # A heartbeat does not show that a Grant would arrive.
        return
    ledger.outbox.has_handoff_report = True
    is_answer = handoff.awaited.pop(name, None) is not None
    if is_answer or node.is_clean:
        handoff.progress_time_s = ledger.now_s
    if node.is_clean:
        handoff.ready[name] = node
    demand = handoff.assignment.demand if handoff.assignment else None
    if demand is None or demand.kind not in HANDOFF_KINDS:
        if node.is_clean:
            ledger.request_plan()
    elif handoff.is_complete and demand.kind == "urgent":
        ledger.outbox.has_complete_handoff = True
    elif (
        handoff.is_complete
        or (is_answer and handoff.has_deferred_victims)
        or (has_progress and demand.same_label and node.is_clean)
        or (has_progress and node.expected_empty_time_s > demand.cutoff_time_s)
    ):
        ledger.request_plan(due_scope=Scope.URGENT if demand.kind == "urgent" else None)


def _list_committing_handoffs(ledger: Ledger) -> list[Handoff]:
    return [handoff for demand_id, handoff in ledger.handoffs.items() if demand_id in ledger.owners]


def detect_silent_nodes(ledger: Ledger) -> None:
    now_s = ledger.now_s
    for handoff in _list_committing_handoffs(ledger):
        if handoff.report_request_step >= ledger.step - 1:
            # The question was just sent, or is not sent yet: the time of a commit is not the node's delay.
            handoff.progress_time_s = handoff.report_request_time_s = now_s
        elif handoff.awaited and now_s >= _compute_stall_time(handoff):
            _quarantine_awaited_nodes(ledger, handoff)
        elif handoff.awaited and now_s >= isolation.compute_test_time(ledger, handoff):
            isolation.probe_awaited_nodes(ledger, handoff)
        elif not handoff.awaited and now_s >= _compute_probe_time(ledger, handoff):
            handoff.report_request_time_s = now_s
            _probe_nodes(ledger, handoff, _list_unconfirmed_nodes(ledger, handoff))


def set_handoff_timer(ledger: Ledger) -> None:
    times_s = (
        ledger.now_s
        if handoff.report_request_step == ledger.step
        else min(_compute_stall_time(handoff), isolation.compute_test_time(ledger, handoff))
        if handoff.awaited
        else _compute_probe_time(ledger, handoff)
        for handoff in _list_committing_handoffs(ledger)
    )
    if (time_s := min(times_s, default=math.inf)) < math.inf:
        ledger.timers.set("handoffs", time_s, lambda: None)


def _compute_stall_time(handoff: Handoff) -> float:
    """Return when the nodes that have not answered are quarantined."""
    if READY_NODES_PER_SILENT_NODE * len(handoff.awaited) <= len(handoff.ready):
        return max(
            handoff.report_request_time_s + ANSWER_TIMEOUT_FRACTION * handoff.stall_timeout_s,
            handoff.progress_time_s + (1 - ANSWER_TIMEOUT_FRACTION) * handoff.stall_timeout_s,
        )
    return handoff.progress_time_s + handoff.stall_timeout_s


def _compute_probe_time(ledger: Ledger, handoff: Handoff) -> float:
    """Return when an urgent request asks again whether its nodes are alive."""
    assignment, last_time_s = handoff.assignment, handoff.report_request_time_s
    if not assignment or assignment.demand.kind != "urgent" or not assignment.commit_node_count:
        return math.inf
    age_s, remaining_s = last_time_s - assignment.start_time_s, assignment.demand.cutoff_time_s - last_time_s
    return last_time_s + max(handoff.stall_timeout_s, PROBE_INTERVAL_FRACTION * min(age_s, remaining_s))


def _list_unconfirmed_nodes(ledger: Ledger, handoff: Handoff) -> list[Node]:
    """Return the nodes that are being emptied, and the clean ones if they can answer before the cutoff."""
    cutoff_time_s = handoff.assignment.demand.cutoff_time_s if handoff.assignment else math.inf
    has_time = ledger.now_s + handoff.stall_timeout_s < cutoff_time_s
    return [
        node
        for node in handoff.nodes.values()
        if (has_time if node.is_clean else node.end_time_s <= ledger.now_s)
    ]


def _probe_nodes(ledger: Ledger, handoff: Handoff, nodes: list[Node]) -> None:
    for node in nodes:
        handoff.await_report(node, ledger.step, ledger.now_s)
        ledger.send("agent", node.name, Probe(nonce=ledger.now_s))
        if not node.is_clean:  # The release of its memory can occupy every core, and delay even TCP.
            del handoff.untested_nodes[node.name]


def _quarantine_awaited_nodes(ledger: Ledger, handoff: Handoff) -> None:
    nodes = list(handoff.awaited.values())
    if len(nodes) > len(handoff.nodes) - len(nodes):
        # Most nodes are late, so the cause may be overload, which more victims would only add to.
        handoff.stall_timeout_s *= 2
    isolation.quarantine_silent_nodes(ledger, nodes, handoff.demand_id)
    handoff.awaited.clear()
    if handoff.progress_time_s <= handoff.report_request_time_s:
        isolation.start_isolation_check(ledger)


def apply_proposal(ledger: Ledger, pilot: Pilot, proposal: Propose) -> None:
    """Swap each reclaimed node for the proposed one, if no demand can tell the two apart."""
    ledger.availability.refresh()
    kinds = ledger.availability.kinds
    for name, replacement_name in proposal.replacements.items():
        node, replacement = pilot.nodes.get(name), pilot.nodes.get(replacement_name)
        if node is None or replacement is None or not isinstance(state := node.state, Reclaiming):
            continue
        assignment = ledger.handoffs[state.cause].assignment
        if (
            assignment is not None
            and isinstance(replacement.state, Owned)
            and (replacement.demand_id, replacement.loan) == (None, None)
            and replacement.is_usable
            and assignment.partition[kinds[node]] == assignment.partition[kinds[replacement]]
        ):
            swap_victim(ledger, node, state, replacement)
            ledger.record_event(
                "swapped", pilot.owner, [node, replacement], detail=f"{replacement.name} goes"
            )
    ledger.outbox.pilots[pilot] = None


def finish_handoffs(ledger: Ledger, plan: Plan) -> None:
    """Commit the complete handoffs of the fresh `plan`, and refuse the requests that it cannot meet."""
    refuse_requests(ledger, plan.refusals)
    for demand_id, assignment in plan.assignments.items():
        demand, handoff = assignment.demand, ledger.handoffs[demand_id]
        if ledger.now_s >= demand.cutoff_time_s:
            run = ledger.open_runs[demand_id]
            is_in_time = ledger.now_s < ledger.get_start_by_time(run)
            if is_in_time and assignment.commit_node_count and len(handoff.ready) >= demand.min_node_count:
                _commit_handoff(ledger, handoff, demand)
            else:
                secured_count = len(handoff.ready) if is_in_time else 0
                close_handoff(ledger, handoff)
                refuse_request(ledger, run, secured_count)
        elif handoff.is_complete:
            _commit_or_defer_handoff(ledger, handoff, demand)


def _commit_or_defer_handoff(ledger: Ledger, handoff: Handoff, demand: Demand) -> None:
    if not _reprobe_nodes(ledger, handoff, demand):
        _commit_handoff(ledger, handoff, demand)


def commit_urgent_handoffs(ledger: Ledger) -> None:
    """Commit the complete handoffs of urgent requests by the latest plan, which must still be valid."""
    for handoff in list(ledger.handoffs.values()):
        demand = handoff.assignment.demand if handoff.assignment and handoff.is_complete else None
        if demand and demand.kind == "urgent":
            _commit_or_defer_handoff(ledger, handoff, demand)


def _reprobe_nodes(ledger: Ledger, handoff: Handoff, demand: Demand) -> bool:
    """Ask the nodes whose proof is old whether they are still alive, once, and return True if any is."""
    if handoff.is_reprobed or ledger.now_s + 2 * handoff.stall_timeout_s >= demand.cutoff_time_s:
        return False
    age_s = min(MIN_PROOF_AGE_S + PROOF_AGE_PER_NODE_S * len(handoff.ready), MAX_PROOF_AGE_S)
    age_s = max(age_s, 2 * handoff.message_duration_s)  # The first answers of a second round would be as old.
    nodes = [node for node in handoff.ready.values() if node.answered_time_s < ledger.now_s - age_s]
    handoff.is_reprobed = bool(nodes)
    _probe_nodes(ledger, handoff, nodes)
    return bool(nodes)


def _commit_handoff(ledger: Ledger, handoff: Handoff, demand: Demand) -> None:
    recipient: Pilot | Run = ledger.owners[demand.id]
    nodes = sorted(
        list(handoff.ready.values())[: demand.node_count], key=lambda node: get_sort_key(node.name)
    )
    if isinstance(recipient, Run) and recipient.record.urgent and handoff.assignment:
        recipient.record.urgent.scarce_node_count = handoff.assignment.scarce_node_count
    close_handoff(ledger, handoff)
    epoch, event_kind = ledger.issue_epoch(), "granted"
    if isinstance(recipient, Pilot):
        start_pilot(ledger, recipient, nodes, epoch)
    elif recipient.transfer:
        commit_transfer(ledger, recipient, nodes)
        event_kind = "transferred"
    else:
        start_run(ledger, recipient, nodes, epoch)
        if demand.kind == "urgent":
            isolation.watch_start(ledger, recipient)
    ledger.record_event(event_kind, recipient.owner, nodes, epoch)
    if demand.kind == "urgent":
        ledger.request_plan(f"{demand.id} has started")
