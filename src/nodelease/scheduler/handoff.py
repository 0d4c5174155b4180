"""Handoffs: intent, reclaim, revocation, proof of cleanliness, substitution, and one commit."""

import math

from nodelease.protocol.allocation import Propose
from nodelease.protocol.host_lists import get_sort_key
from nodelease.protocol.node import Probe
from nodelease.protocol.resources import UrgentEstimate
from nodelease.scheduler.entities import DISCONNECTED, NOT_CLEAN, SILENT, Claim, Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.pilots import enforce_node_limit, reclaim_nodes, start_pilot
from nodelease.scheduler.run_ends import end_run
from nodelease.scheduler.runs import commit_transfer, start_run
from nodelease.scheduler.submissions import QUEUED_CLAIM_TIMEOUT_S
from nodelease.scheduler.supervision import note_step
from nodelease.scheduler.victims import Selection, select_nodes

MAX_COMMIT_MARGIN_S = 1.0  # The commit and the grants need this much of the deadline, or a tenth of it.
MAX_KILL_MARGIN_S = 10.0  # Substitutes and a failover need this much of the deadline, or half of it.
SELECTION_INTERVAL_S = 0.25  # Between searches for nodes while a request is short of them.
# Substitutes fail as often as the nodes that they replace, and each round costs `substitution_timeout_s`.
FAILURES_PER_SPARE_NODE = 3
# Silence is not overload if this many nodes are clean for each silent one. A live agent answers within a
# third of the stall timeout, and a second third covers a retransmission.
READY_NODES_PER_SILENT_NODE = 4
ANSWER_TIMEOUT_FRACTION = 2 / 3
MAX_PROOF_AGE_S = 1.0  # A node that has been silent for longer is probed again before the commit.
REJOIN_WAIT_S = 60.0  # After its last report, an unreachable node can defer a refusal for this long.


def create_claim(ledger: Ledger, recipient: Pilot | Run, grace_s: float = 0.0) -> Claim:
    """Return the claim of `recipient`, without nodes. An urgent request states its own grace."""
    spec = recipient.record.spec
    claim = Claim(
        recipient,
        node_count=spec.nodes,
        min_node_count=spec.nodes,
        labels=spec.labels,
        start_time_s=ledger.now_s,
        kill_time_s=ledger.now_s + grace_s,
        cutoff_time_s=ledger.now_s + grace_s + QUEUED_CLAIM_TIMEOUT_S,
        stall_timeout_s=ledger.timeouts.substitution_timeout_s,
        is_urgent=False,
        progress_time_s=ledger.now_s,
    )
    if isinstance(recipient, Run) and recipient.record.urgent:
        request = recipient.record.urgent.spec
        window_s = request.deadline_s - request.start_after_s
        transfer_s = 0.0
        if recipient.transfer and ledger.config.pool:
            transfer_s = min(ledger.config.pool.transfer_margin_s, window_s / 2)
            window_s -= transfer_s
        grace_s = window_s / 4 if request.grace_s is None else request.grace_s
        claim.is_urgent, claim.min_node_count = True, request.min_nodes or request.nodes
        claim.start_time_s = recipient.record.submit_time_s + request.start_after_s
        kill_margin_s = min(MAX_KILL_MARGIN_S + 2 * ledger.config.hook_timeout_s, window_s / 2)
        claim.kill_time_s = claim.start_time_s + min(grace_s, window_s - kill_margin_s)
        margin_s = min(MAX_COMMIT_MARGIN_S, window_s / 10)
        claim.cutoff_time_s = -transfer_s + min(
            recipient.deadline_time_s - margin_s, ledger.get_start_by_time(recipient) - margin_s / 2
        )
    if isinstance(recipient, Run) and recipient.transfer:
        claim.needs_holders = True
        if recipient.transfer.job_id is None:
            claim.next_selection_time_s = math.inf
    elif isinstance(recipient, Run):
        claim.min_leave_time_s = claim.cutoff_time_s + spec.walltime_s
    return claim


def recover_claims(ledger: Ledger) -> None:
    """Resume the stored intents. No proof from before the election counts."""
    for recipient in ledger.owners.values():
        is_committed = isinstance(recipient, Run) and recipient.transfer and recipient.transfer.nodes
        if recipient.record.state == "starting" and not is_committed:
            ledger.claims[recipient.owner] = create_claim(ledger, recipient, ledger.policy.reclaim_grace_s)
    for node in ledger.nodes.values():
        if node.record.claimant is not None:
            claim = ledger.claims[node.record.claimant]
            claim.nodes[node.name] = node
            ledger.request_report(node, claim)
    for claim in ledger.claims.values():
        if not claim.is_urgent:  # A new grace would move the planned start of the next entry.
            records = (node.record for node in claim.nodes.values())
            claim.kill_time_s = max((r.reclaim_time_s or r.kill_time_s for r in records), default=0.0)


def open_claim(ledger: Ledger, claim: Claim) -> None:
    recipient = claim.recipient
    ledger.claims[recipient.owner] = claim
    ledger.waiting.pop(recipient.owner, None)
    recipient.record.state = "starting"
    ledger.save(recipient.record)


def close_claim(ledger: Ledger, claim: Claim) -> None:
    """Give back the nodes that `claim` still has. A pilot keeps those that are not fenced yet."""
    owner = claim.recipient.owner
    pilots = {pilot: None for node in claim.nodes.values() if (pilot := ledger.get_pilot_of(node))}
    for node in list(claim.nodes.values()):
        ledger.unclaim_node(node)
        ledger.cancel_reclaim(node)
    del ledger.claims[owner]
    ledger.cancel_timer(f"claim/{owner}")
    ledger.request_plan()
    for pilot in pilots:
        enforce_node_limit(ledger, pilot)


def take_nodes(ledger: Ledger, claim: Claim, selection: Selection) -> None:
    """Set the selected nodes aside for `claim`, and start to free them."""
    recipient = claim.recipient
    latest_kill_time_s = max(claim.kill_time_s, ledger.now_s)
    pilots = {pilot: None for node in selection.nodes if (pilot := ledger.get_pilot_of(node))}
    surplus_counts = {pilot: pilot.count_kept_nodes() - pilot.record.spec.nodes for pilot in pilots}
    for node in selection.nodes:
        record = node.record
        ledger.claim_node(node, claim)
        ledger.request_report(node, claim)
        pilot = ledger.get_pilot_of(node)
        if pilot and claim.is_urgent and record.loan_id is None and record.reclaim_time_s is None:
            surplus_counts[pilot] -= 1
            if surplus_counts[pilot] < 0:
                ledger.set_home(node, pilot)
        elif record.owner is None and not node.is_clean and record.kill_time_s > latest_kill_time_s:
            record.kill_time_s = latest_kill_time_s
            ledger.update_node_terms(node)
    reclaimable = [node for node in selection.nodes if node not in selection.ending_nodes]
    victims = reclaim_nodes(
        ledger, reclaimable, selection.kill_time_s, latest_kill_time_s, f"for {recipient.owner}"
    )
    for node in selection.nodes:
        if node.sent_version == (node.record.epoch, node.record.version):
            ledger.send("agent", node.name, Probe())
    if isinstance(recipient, Run) and (urgent := recipient.record.urgent):
        urgent.estimated_waste_slot_s += selection.waste_slot_s
        for pilot, nodes in victims.items():
            counts = urgent.reclaimed_node_counts
            counts[pilot.name] = counts.get(pilot.name, 0) + len(nodes)
        note_step(ledger, recipient, "planned")
        ledger.save(recipient.record)


def note_report(ledger: Ledger, claim: Claim, node: Node) -> None:
    """Apply the latest report of a claimed node."""
    report, name = node.report, node.name
    if not node.is_usable:
        fail_node(ledger, claim, node)
    elif report is not None and report.epoch >= node.record.epoch and name not in claim.ready:
        if node.is_clean or name in claim.awaited:
            claim.progress_time_s = ledger.now_s
        claim.awaited.pop(name, None)
        claim.failed.pop(name, None)
        if node.is_clean:
            claim.ready[name] = node


def fail_node(ledger: Ledger, claim: Claim, node: Node) -> None:
    """Stop counting on `node`. If it is fenced and proves itself clean in time, it still counts."""
    claim.next_selection_time_s = -math.inf
    if node.record.owner is not None or node.record.drain_reason is not None:
        ledger.unclaim_node(node)
        ledger.cancel_reclaim(node)
    else:
        claim.awaited.pop(node.name, None)
        claim.ready.pop(node.name, None)
        claim.failed[node.name] = node


def apply_proposal(ledger: Ledger, pilot: Pilot, proposal: Propose) -> None:
    """Swap each reclaimed node for the proposed one, if that is just as available."""
    for name, replacement_name in proposal.replacements.items():
        node, replacement = pilot.nodes.get(name), pilot.nodes.get(replacement_name)
        if node is None or replacement is None or node.record.claimant is None:
            continue
        claim, kill_time_s = ledger.claims[node.record.claimant], node.record.reclaim_time_s
        record, reservation = replacement.record, ledger.reservation
        if (
            kill_time_s is not None
            and (claim.is_urgent or reservation is None or reservation.allows_swap(node, replacement))
            and (record.claimant, record.loan_id, record.reclaim_time_s) == (None, None, None)
            and replacement.is_usable
            and claim.can_use(replacement)
        ):
            ledger.set_home(replacement, pilot if node.record.home else None)
            ledger.unclaim_node(node)
            ledger.cancel_reclaim(node)
            ledger.claim_node(replacement, claim)
            ledger.request_report(replacement, claim)
            ledger.send("agent", replacement.name, Probe())
            ledger.reclaim_node(replacement, pilot, kill_time_s)
            ledger.record_event(
                "swapped", pilot.owner, [node, replacement], detail=f"{replacement.name} goes"
            )
    ledger.changed_pilots[pilot.name] = pilot


def estimate_request(ledger: Ledger, run: Run) -> UrgentEstimate:
    claim = create_claim(ledger, run)
    selection = select_nodes(ledger, claim, claim.node_count)
    counts: dict[str, int] = {}
    for node in selection.nodes:
        if node not in selection.ending_nodes and (pilot := ledger.get_pilot_of(node)):
            counts[pilot.name] = counts.get(pilot.name, 0) + 1
    ready_time_s = max([selection.ready_time_s, *(node.record.end_time_s for node in selection.ending_nodes)])
    is_feasible = len(selection.nodes) >= claim.min_node_count
    return UrgentEstimate(
        is_feasible,
        len(selection.nodes),
        ready_time_s - ledger.now_s,
        selection.waste_slot_s,
        counts,
        None if is_feasible else _explain_shortage(ledger, claim, len(selection.nodes)),
    )


def _explain_shortage(ledger: Ledger, claim: Claim, secured_count: int) -> str:
    if claim.next_selection_time_s == math.inf and ledger.now_s >= claim.cutoff_time_s:
        return "the batch script was not submitted in time; check `nodelease slurm run` and the batch system"
    nodes = [node for node in ledger.nodes.values() if claim.can_use(node)]
    qualifier = f" with labels={claim.labels}" if claim.labels else ""
    if ledger.config.pool:
        qualifier += " in holder jobs" if claim.needs_holders else " that stay for the walltime"
    unusable_count = sum(not node.is_usable for node in nodes)
    return (
        f"only {secured_count} of the required {claim.min_node_count} nodes can be had by the deadline: "
        f"the cluster has {len(nodes)}{qualifier}, of which "
        f"{unusable_count} are quarantined or drained and {len(nodes) - unusable_count - secured_count} "
        "are held by batch jobs, loans, other urgent requests or pilots' minimums, or are not clean yet"
    )


def advance_claims(ledger: Ledger) -> None:
    """Take the next step of every open handoff, the earliest cut-off first."""
    claims = sorted(ledger.claims.values(), key=lambda claim: (not claim.is_urgent, claim.cutoff_time_s))
    for claim in claims:
        _advance_claim(ledger, claim)


def _advance_claim(ledger: Ledger, claim: Claim) -> None:
    now_s = ledger.now_s
    if claim.report_request_step >= ledger.step - 1:
        # The question was just sent, or is not sent yet: the time of a commit is not the node's delay.
        claim.progress_time_s = claim.report_request_time_s = now_s
    elif now_s >= _compute_stall_time(claim):
        _fail_overdue_nodes(ledger, claim)

    if now_s >= claim.cutoff_time_s:
        is_in_time = not isinstance(claim.recipient, Run) or now_s < ledger.get_start_by_time(claim.recipient)
        if is_in_time and len(claim.ready) >= claim.min_node_count:
            _commit_claim(ledger, claim)
        else:
            _abandon_claim(ledger, claim, len(claim.ready) if is_in_time else 0)
        return

    shortage = claim.node_count - len(claim.nodes) + len(claim.failed)
    is_resized = claim.node_count != claim.recipient.record.spec.nodes
    if (shortage > 0 or is_resized) and not claim.is_urgent:
        _abandon_claim(ledger, claim, len(claim.ready))
        return
    if shortage > 0 and now_s >= claim.next_selection_time_s and not _select_more(ledger, claim, shortage):
        return

    expected_count = min(claim.node_count, len(claim.nodes) - len(claim.failed))
    is_complete = len(claim.ready) >= max(expected_count, claim.min_node_count)
    if is_complete and now_s >= claim.start_time_s and not _reprobe_nodes(ledger, claim):
        _commit_claim(ledger, claim)
        return

    wake_times_s = [claim.cutoff_time_s, claim.start_time_s, claim.next_selection_time_s]
    wake_times_s.append(_compute_stall_time(claim))
    wake_time_s = (
        now_s if claim.report_request_step == ledger.step else min(t for t in wake_times_s if t > now_s)
    )
    ledger.set_timer(f"claim/{claim.recipient.owner}", wake_time_s, lambda: None)


def _compute_stall_time(claim: Claim) -> float:
    """Return when the nodes that are late get substitutes."""
    if 0 < READY_NODES_PER_SILENT_NODE * len(claim.awaited) <= len(claim.ready):
        return max(
            claim.report_request_time_s + ANSWER_TIMEOUT_FRACTION * claim.stall_timeout_s,
            claim.progress_time_s + (1 - ANSWER_TIMEOUT_FRACTION) * claim.stall_timeout_s,
        )
    return claim.progress_time_s + claim.stall_timeout_s


def _select_more(ledger: Ledger, claim: Claim, shortage: int) -> bool:
    """Add nodes to an urgent claim, and return False if the request is refused instead."""
    claim.next_selection_time_s = ledger.now_s + SELECTION_INTERVAL_S
    spare_count = min(shortage, len(claim.failed)) // FAILURES_PER_SPARE_NODE
    selection = select_nodes(ledger, claim, shortage + spare_count)
    secured_count = claim.node_count - shortage + len(selection.nodes)
    is_time_left = ledger.now_s + 2 * SELECTION_INTERVAL_S < claim.cutoff_time_s - claim.stall_timeout_s
    if secured_count < claim.node_count and is_time_left:
        unreported_count = ledger.count_unreported_nodes()
        if unreported_count > 0 and secured_count + unreported_count >= claim.min_node_count:
            return True
    if secured_count >= claim.min_node_count:
        take_nodes(ledger, claim, selection)
    elif not claim.nodes:
        possible_count = _count_recently_lost_nodes(ledger, claim) + _count_returning_nodes(ledger, claim)
        if not is_time_left or secured_count + possible_count < claim.min_node_count:
            _abandon_claim(ledger, claim, secured_count)
            return False
    return True


def _count_returning_nodes(ledger: Ledger, claim: Claim) -> int:
    """Count the nodes of other pending requests whose walltime can end before the cut-off of `claim`."""
    node_count = 0
    for other in ledger.claims.values():
        records = [node.record for node in other.nodes.values()]
        firm_end_times_s = [r.end_time_s for r in records if r.owner and r.reclaim_time_s is None]
        start_time_s = max(ledger.now_s, other.start_time_s, *firm_end_times_s)
        end_time_s = start_time_s + other.recipient.record.spec.walltime_s
        if other.is_urgent and not other.needs_holders and end_time_s < claim.cutoff_time_s:
            node_count += sum(node.is_usable and claim.can_use(node) for node in other.nodes.values())
    return node_count


def _count_recently_lost_nodes(ledger: Ledger, claim: Claim) -> int:
    """Count the unreachable nodes that a brief partition or a restart would explain. A refusal is final."""
    return sum(
        node.problem in (SILENT, DISCONNECTED)
        and max(node.last_report_time_s, ledger.elected_time_s) > ledger.now_s - REJOIN_WAIT_S
        and node.record.drain_reason is None
        and claim.can_use(node)
        for node in ledger.nodes.values()
    )


def _fail_overdue_nodes(ledger: Ledger, claim: Claim) -> None:
    overdue_time_s = ledger.now_s - claim.stall_timeout_s
    failed_nodes = []
    for node in claim.nodes.values():
        if node.name in claim.awaited:
            ledger.set_problem(node, node.problem or SILENT)
        elif node.name in claim.ready or node.name in claim.failed:
            continue
        elif node.record.owner is None and _compute_clean_time(ledger, claim, node) <= overdue_time_s:
            ledger.set_problem(node, NOT_CLEAN)
        else:
            continue
        failed_nodes.append(node)
    for node in failed_nodes:
        fail_node(ledger, claim, node)
    claim.progress_time_s = ledger.now_s
    if failed_nodes:
        ledger.record_event("quarantined", claim.recipient.owner, failed_nodes, detail="not clean in time")
        if len(failed_nodes) > len(claim.ready):
            # Most nodes are late, so the cause may be overload, which more victims would only add to.
            claim.stall_timeout_s *= 2


def _compute_clean_time(ledger: Ledger, claim: Claim, node: Node) -> float:
    """Return when a fenced node is due. Its hooks leave half of the remaining time to a substitute's."""
    kill_time_s = node.record.kill_time_s
    return kill_time_s + max(0.0, min(ledger.config.hook_timeout_s, (claim.cutoff_time_s - kill_time_s) / 2))


def _reprobe_nodes(ledger: Ledger, claim: Claim) -> bool:
    """Ask the nodes whose proof is old whether they are still alive, once, and return True if any is."""
    if claim.is_reprobed or ledger.now_s + 2 * claim.stall_timeout_s >= claim.cutoff_time_s:
        return False
    claim.is_reprobed = True
    nodes = [
        node for node in claim.ready.values() if node.last_report_time_s < ledger.now_s - MAX_PROOF_AGE_S
    ]
    for node in nodes:
        ledger.request_report(node, claim)
        ledger.send("agent", node.name, Probe())
    return bool(nodes)


def _commit_claim(ledger: Ledger, claim: Claim) -> None:
    recipient = claim.recipient
    nodes = sorted(list(claim.ready.values())[: claim.node_count], key=lambda node: get_sort_key(node.name))
    epoch = ledger.issue_epoch()
    if isinstance(recipient, Run) and recipient.transfer:
        commit_transfer(ledger, recipient, nodes)
    elif isinstance(recipient, Run):
        start_run(ledger, recipient, nodes, epoch)
    else:
        start_pilot(ledger, recipient, nodes, epoch)
    close_claim(ledger, claim)
    ledger.record_event("transferred" if claim.needs_holders else "granted", recipient.owner, nodes, epoch)


def _abandon_claim(ledger: Ledger, claim: Claim, secured_count: int) -> None:
    """Refuse an urgent request, or return a job or a pilot to its position in the queue."""
    recipient = claim.recipient
    close_claim(ledger, claim)
    if isinstance(recipient, Run) and recipient.record.urgent:
        recipient.record.urgent.secured_node_count = secured_count
        reason = _explain_shortage(ledger, claim, secured_count)
        if ledger.now_s >= ledger.get_start_by_time(recipient):
            cause = "passed before the commit"
            if ledger.is_deadline_unknown(recipient):
                cause = "may have passed: all schedulers were down, and no two clocks agree on how long"
            reason = f"deadline_s={recipient.record.urgent.spec.deadline_s} {cause}"
        end_run(ledger, recipient, "refused", reason)
    else:
        recipient.record.state = "queued"
        ledger.save(recipient.record)
        ledger.waiting[recipient.owner] = recipient
