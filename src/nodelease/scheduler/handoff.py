"""A handoff from its assignment to its commit: proofs, silent nodes, and pilots' counter-proposals.

An urgent request has short timeouts while they cost no work: a node whose first answer is overdue
keeps its tasks, and another is asked. A confirmed node is replaced only on TCP's evidence, or when the
deadline is at risk.
"""

import itertools
import math
import statistics
from collections.abc import Collection
from operator import attrgetter

from nodelease.protocol.allocation import Propose
from nodelease.protocol.host_lists import sort_names
from nodelease.scheduler import isolation
from nodelease.scheduler.entities import Node, Pilot, Run, split_nodes
from nodelease.scheduler.handoff_state import Handoff
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.pilots import start_pilot
from nodelease.scheduler.owners.refusals import refuse_request, refuse_requests
from nodelease.scheduler.owners.runs import commit_transfer, start_run
from nodelease.scheduler.owners.urgent_pilots import commit_request
from nodelease.scheduler.ownership.states import Clean, Fenced, Owned, Reclaiming
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.results import Plan, Scope
from nodelease.scheduler.reconcile import HANDOFF_KINDS, close_handoff, reclaim_victims, swap_victim

# Silence is not overload if this many nodes are clean for each silent one. A live agent answers within a
# third of the stall timeout, and a second third covers a retransmission.
READY_NODES_PER_SILENT_NODE = 4
ANSWER_TIMEOUT_FRACTION = 2 / 3
# A node whose latest round trip is older is probed again before the commit. The allowed age grows with
# the handoff, as do its ordinary duration and the cost of the probes.
MIN_PROOF_AGE_S, PROOF_AGE_PER_NODE_S, MAX_PROOF_AGE_S = 0.1, 0.001, 1.0
PROBE_INTERVAL_FRACTION = 0.25  # Of a handoff's age or of its remaining time, whichever is less.
# The timeouts of a first answer, as fractions of `substitution_timeout_s`. The long one applies if a victim
# would replace an idle node, and if so many are silent that the cause is probably overload.
SHORT_ANSWER_FRACTION, LONG_ANSWER_FRACTION = 1 / 75, 1 / 3
FEW_NODES_COUNT = 8
ANSWER_BACKOFF_FRACTION = 0.25  # The timeout is at least this part of the search so far.

_get_demand_id = attrgetter("demand_id")


def recover_handoffs(ledger: Ledger) -> None:
    """No answer from before the election counts. A handoff's nodes have its stall timeout to report."""
    for demand_id, handoff in ledger.handoffs.items():
        run = ledger.open_runs.get(demand_id)
        check = handoff.program_check = run.program_check if run else None
        has_victims = bool(run and run.record.urgent and run.record.urgent.reclaimed_node_counts)
        for node in list(handoff.nodes.values()) if demand_id in ledger.owners else ():
            if isinstance(node.state, Owned) or (check and not has_victims):  # The next plan asks again.
                handoff.remove_nodes([node])
                continue
            ledger.set_quarantine(node, None)
            handoff.unconfirmed_nodes.add(node)
            handoff.await_reports([node], ledger.step, ledger.now_s)


def apply_answers(ledger: Ledger, nodes: list[Node], progressing_nodes: Collection[Node] = ()) -> None:
    """Apply the latest reports, or the successful `ProgramAnswer`s, of those of `nodes` that a handoff has.

    The reports of `progressing_nodes` change their proofs or their estimates. The answer to a plan's own
    probe causes no further plan otherwise, or two plans could replace each other without pause.
    """
    for group in split_nodes(nodes, _get_demand_id):
        if (demand_id := group[0].demand_id) is None:
            continue
        handoff = ledger.handoffs[demand_id]
        answering_nodes = [  # A heartbeat does not show that a Grant would arrive.
            node
            for node in group
            if node.answered_time_s >= node.question_time_s
            and node.name not in handoff.ready
            and node.is_usable
        ]
        if answering_nodes:
            has_first_answer = _record_answers(ledger, handoff, answering_nodes)
            changed_nodes = [node for node in answering_nodes if node in progressing_nodes]
            _advance_handoff(
                ledger, handoff, answering_nodes, changed_nodes, has_first_answer=has_first_answer
            )


def _record_answers(ledger: Ledger, handoff: Handoff, nodes: list[Node]) -> bool:
    """Return whether one of them confirms its node."""
    able_nodes = nodes
    if check := handoff.program_check:
        able_nodes = [node for node in nodes if node in check.able_nodes]
        # An earlier leader has added these. Each gets the timeout of a first answer for its lookup.
        if unasked_nodes := [node for node in nodes if node not in check.question_times_s]:
            ledger.send_probes(unasked_nodes, check)
            handoff.new_nodes.update(handoff.unconfirmed_nodes.intersection(unasked_nodes))
            handoff.progress_time_s = ledger.now_s
    if confirmed_nodes := [node for node in able_nodes if node in handoff.unconfirmed_nodes]:
        if confirmed_nodes[-1] in handoff.new_nodes and handoff.program_check is None:
            ledger.liveness.round_trips_s.append(ledger.now_s - confirmed_nodes[-1].question_time_s)
        handoff.unconfirmed_nodes.difference_update(confirmed_nodes)
        handoff.new_nodes.difference_update(confirmed_nodes)
        for node in confirmed_nodes if handoff.overdue_times_s else ():
            handoff.overdue_times_s.pop(node, None)
            node.test_time_s = -math.inf  # The answer is newer evidence than the test of an overdue node.
    awaited_count, ready_count = len(handoff.awaited), len(handoff.ready)
    for node in nodes:
        if (
            node.report is not None
            and node.report.epoch >= node.state.epoch
            and node not in handoff.new_nodes
            and (handoff.is_able(node) or node in handoff.unconfirmed_nodes)
        ):
            handoff.awaited.pop(node.name, None)
    handoff.ready |= {node.name: node for node in able_nodes if type(node.state) is Clean}
    if confirmed_nodes or len(handoff.awaited) < awaited_count or len(handoff.ready) > ready_count:
        handoff.progress_time_s = ledger.now_s
    ledger.outbox.has_handoff_report = True
    return bool(confirmed_nodes)


def _advance_handoff(
    ledger: Ledger,
    handoff: Handoff,
    nodes: list[Node],
    progressing_nodes: list[Node],
    *,
    has_first_answer: bool,
) -> None:
    demand = handoff.assignment.demand if handoff.assignment else None
    if demand is None or demand.kind not in HANDOFF_KINDS:
        if any(node.is_clean for node in nodes):
            ledger.request_plan()
        return
    is_due = handoff.is_complete or (
        has_first_answer and bool(handoff.deferred_victims) and not handoff.new_nodes
    )
    if is_due and demand.kind == "urgent":
        ledger.outbox.has_complete_handoff = True
    elif is_due or any(
        (demand.same_label and node.is_clean) or node.expected_empty_time_s > demand.cutoff_time_s
        for node in progressing_nodes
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
        elif handoff.awaited and now_s >= _compute_stall_time(ledger, handoff):
            if _has_new_nodes(handoff):
                _skip_new_nodes(ledger, handoff)
            else:
                _handle_stall(ledger, handoff)
        elif handoff.awaited and now_s >= isolation.compute_test_time(ledger, handoff):
            isolation.probe_awaited_nodes(ledger, handoff)
        elif not handoff.awaited and now_s >= _compute_probe_time(ledger, handoff):
            handoff.report_request_time_s = now_s
            _probe_nodes(ledger, handoff, _list_unproven_nodes(ledger, handoff))


def set_handoff_timer(ledger: Ledger) -> None:
    times_s = (
        ledger.now_s
        if handoff.report_request_step == ledger.step
        else min(_compute_stall_time(ledger, handoff), isolation.compute_test_time(ledger, handoff))
        if handoff.awaited
        else _compute_probe_time(ledger, handoff)
        for handoff in _list_committing_handoffs(ledger)
    )
    time_s, set_time_s = min(times_s, default=math.inf), ledger.now_s

    def record_delay() -> None:
        if time_s > max(set_time_s, ledger.liveness.backlog_end_time_s):
            ledger.liveness.backlog_end_time_s = 2 * ledger.now_s - time_s

    if time_s < math.inf:
        ledger.timers.set("handoffs", time_s, record_delay)


def _has_new_nodes(handoff: Handoff) -> bool:
    """A queue entry skips none. It has time, so it waits for the cheapest victims."""
    return bool(handoff.new_nodes) and handoff.cutoff_time_s < math.inf


def _compute_stall_time(ledger: Ledger, handoff: Handoff) -> float:
    """Return when the nodes that have not answered are silent.

    That is never before twice the present round trip, and a leader that is late first reads its backlog.
    """
    if _has_new_nodes(handoff):
        time_s = handoff.progress_time_s + _compute_answer_timeout(ledger, handoff)
    elif READY_NODES_PER_SILENT_NODE * len(handoff.awaited) <= len(handoff.ready):
        time_s = max(
            handoff.report_request_time_s + ANSWER_TIMEOUT_FRACTION * handoff.stall_timeout_s,
            handoff.progress_time_s + (1 - ANSWER_TIMEOUT_FRACTION) * handoff.stall_timeout_s,
        )
    else:
        time_s = handoff.progress_time_s + handoff.stall_timeout_s
    max_delay_s = (handoff.cutoff_time_s - handoff.report_request_time_s) / 4
    delay_s = min(2 * statistics.median(ledger.liveness.round_trips_s), max_delay_s)
    return max(time_s, handoff.report_request_time_s + delay_s, ledger.liveness.backlog_end_time_s)


def _compute_answer_timeout(ledger: Ledger, handoff: Handoff) -> float:
    nodes, max_timeout_s = handoff.new_nodes, ledger.timeouts.substitution_timeout_s
    are_few = len(nodes) <= max(FEW_NODES_COUNT, len(handoff.nodes) // READY_NODES_PER_SILENT_NODE)
    is_short = are_few and all(node.owner and node in handoff.deferred_victims for node in nodes)
    timeout_s = max(
        (SHORT_ANSWER_FRACTION if is_short else LONG_ANSWER_FRACTION) * max_timeout_s,
        ANSWER_BACKOFF_FRACTION * (handoff.report_request_time_s - handoff.first_question_time_s),
    )
    remaining_s = handoff.cutoff_time_s - handoff.first_question_time_s
    return min(timeout_s, max_timeout_s, max(remaining_s / 4, SHORT_ANSWER_FRACTION * max_timeout_s))


def _skip_new_nodes(ledger: Ledger, handoff: Handoff) -> None:
    """Have the plan take other nodes if there are any. Only TCP's evidence quarantines these."""
    nodes = sorted(handoff.new_nodes, key=lambda node: node.name)
    handoff.overdue_times_s.update(dict.fromkeys(nodes, ledger.now_s))
    handoff.new_nodes.clear()
    isolation.probe_reachability(ledger, nodes)
    ledger.request_plan(due_scope=Scope.URGENT)


def _compute_probe_time(ledger: Ledger, handoff: Handoff) -> float:
    """Return when an urgent request asks again whether its nodes are alive."""
    assignment, last_time_s = handoff.assignment, handoff.report_request_time_s
    if not assignment or assignment.demand.kind != "urgent" or not assignment.commit_node_count:
        return math.inf
    age_s, remaining_s = last_time_s - assignment.start_time_s, assignment.demand.cutoff_time_s - last_time_s
    return last_time_s + max(handoff.stall_timeout_s, PROBE_INTERVAL_FRACTION * min(age_s, remaining_s))


def _list_unproven_nodes(ledger: Ledger, handoff: Handoff) -> list[Node]:
    """Return the unconfirmed and the emptying nodes, and the clean ones if they can answer in time."""
    has_time = ledger.now_s + handoff.stall_timeout_s < handoff.cutoff_time_s
    return [
        node
        for node in handoff.nodes.values()
        if node in handoff.unconfirmed_nodes
        or (has_time if node.is_clean else node.end_time_s <= ledger.now_s)
    ]


def _list_outdated_nodes(ledger: Ledger, handoff: Handoff, nodes: Collection[Node]) -> list[Node]:
    """Return the clean nodes that must look up the program again, because a mount can have failed since."""
    age_s = max(ANSWER_TIMEOUT_FRACTION * handoff.stall_timeout_s, 4 * handoff.message_duration_s)
    if handoff.program_check is None or handoff.opened_time_s >= (time_s := ledger.now_s - age_s):
        return []
    times_s = handoff.program_check.question_times_s
    return [node for node in nodes if times_s.get(node, time_s) < time_s and node.is_clean]


def _probe_nodes(ledger: Ledger, handoff: Handoff, nodes: list[Node]) -> None:
    if (check := handoff.program_check) is not None:
        check.able_nodes.difference_update(_list_outdated_nodes(ledger, handoff, nodes))
    handoff.await_reports(nodes, ledger.step, ledger.now_s)
    ledger.send_probes(nodes)
    ledger.send_probes([node for node in nodes if not handoff.is_able(node)], handoff.program_check)
    for node in nodes:
        if not node.is_clean:  # The release of its memory can occupy every core, and delay even TCP.
            del handoff.untested_nodes[node.name]


def _handle_stall(ledger: Ledger, handoff: Handoff) -> None:
    """Quarantine the awaited nodes, apart from those for which an urgent request waits longer.

    `lateness.py` has the rule for a node that is being emptied. Another has half of the time to the cutoff,
    unless it is unconfirmed and optional.
    """
    is_urgent, now_s = handoff.cutoff_time_s < math.inf, ledger.now_s
    min_count = handoff.assignment.demand.min_node_count if handoff.assignment else 0
    silent_nodes, slow_nodes = list[Node](), list[Node]()
    for node in handoff.awaited.values():
        has_time = now_s + handoff.stall_timeout_s < (node.question_time_s + handoff.cutoff_time_s) / 2
        if node in handoff.unconfirmed_nodes:
            is_slow = has_time and len(handoff.nodes) - len(handoff.unconfirmed_nodes) < min_count
        else:
            is_slow = has_time or isinstance(node.state, Fenced)
        (slow_nodes if is_urgent and is_slow else silent_nodes).append(node)
    if handoff.progress_time_s <= handoff.report_request_time_s:
        isolation.start_isolation_check(ledger)
    if slow_nodes:
        isolation.probe_reachability(ledger, slow_nodes, is_conditional=True)
        handoff.progress_time_s = handoff.report_request_time_s = now_s
    if 2 * len(silent_nodes) > len(handoff.nodes):
        # Most nodes are late, so the cause may be overload, which more victims would only add to.
        handoff.stall_timeout_s *= 2
    if silent_nodes:
        isolation.quarantine_silent_nodes(ledger, silent_nodes, handoff.demand_id)
        for node in silent_nodes:
            handoff.awaited.pop(node.name, None)


def apply_proposal(ledger: Ledger, pilot: Pilot, proposal: Propose) -> None:
    """Swap each reclaimed node for the proposed one, if no demand can tell the two apart."""
    ledger.availability.refresh()
    kinds = ledger.availability.kinds
    for name, replacement_name in proposal.replacements.items():
        node, replacement = pilot.nodes.get(name), pilot.nodes.get(replacement_name)
        if node is None or replacement is None or not isinstance(state := node.state, Reclaiming):
            continue
        handoff = ledger.handoffs[state.cause]
        if (
            (assignment := handoff.assignment) is not None
            and (replacement not in handoff.overdue_times_s or handoff.has_late_answer(replacement))
            and isinstance(replacement.state, Owned)
            and (replacement.demand_id, replacement.loan, replacement.state.request) == (None, None, None)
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
                spared_count = min(handoff.spared_count, demand.min_node_count - 1)
                secured_count = (len(handoff.ready) or spared_count) if is_in_time else 0
                close_handoff(ledger, handoff)
                refuse_request(ledger, run, secured_count)
        elif handoff.is_complete:
            _commit_or_defer_handoff(ledger, handoff, demand)


def _commit_or_defer_handoff(ledger: Ledger, handoff: Handoff, demand: Demand) -> None:
    if not _reprobe_nodes(ledger, handoff, demand):
        _commit_handoff(ledger, handoff, demand)


def reclaim_confirmed_victims(ledger: Ledger) -> bool:
    """Reclaim by the latest plan, which must still be valid. Return False if a new plan must do it.

    A notice period counts from the signal, so a late signal moves the kill time.
    """
    handoffs = [
        (handoff, handoff.assignment)
        for handoff in ledger.handoffs.values()
        if handoff.deferred_victims
        and not handoff.new_nodes
        and handoff.cutoff_time_s < math.inf
        and not handoff.is_complete  # Its commit needs no spare node.
    ]
    for handoff, assignment in handoffs:
        has_late_signal = any(
            node.owner in ledger.preemptible_jobs
            or (
                (pilot := ledger.get_pilot_of(node))
                and 0 < time_s - ledger.now_s < pilot.record.spec.notice_s
            )
            for node, time_s in handoff.deferred_victims.items()
        )
        if (
            assignment is None
            or assignment.kill_times_s.keys() != set(handoff.nodes.values())
            or ledger.now_s >= assignment.demand.last_reclaim_time_s
            or has_late_signal
        ):
            return False
        reclaim_victims(ledger, Plan(Scope.URGENT, assignment.partition), handoff, assignment)
    return True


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
    nodes = list(dict.fromkeys(nodes + _list_outdated_nodes(ledger, handoff, handoff.ready.values())))
    handoff.is_reprobed = bool(nodes)
    _probe_nodes(ledger, handoff, nodes)
    return bool(nodes)


def _commit_handoff(ledger: Ledger, handoff: Handoff, demand: Demand) -> None:
    recipient: Pilot | Run = ledger.owners[demand.id]
    names = sort_names(itertools.islice(handoff.ready, demand.node_count))
    nodes = list(map(handoff.ready.__getitem__, names))
    if isinstance(recipient, Run) and recipient.record.urgent and handoff.assignment:
        recipient.record.urgent.scarce_node_count = handoff.assignment.scarce_node_count
    close_handoff(ledger, handoff)
    epoch, event_kind = ledger.issue_epoch(), "granted"
    if isinstance(recipient, Pilot):
        start_pilot(ledger, recipient, nodes, epoch)
    elif recipient.pilot:
        commit_request(ledger, recipient, recipient.pilot, nodes, epoch)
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
