"""The queue of batch jobs and pilots: priority order, one reservation, and backfill around it."""

import math
from operator import itemgetter

from nodelease.scheduler.entities import Node, Pilot, Reservation, Run
from nodelease.scheduler.handoff import create_claim, open_claim, take_nodes
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.pilots import reclaim_nodes
from nodelease.scheduler.submissions import compute_required_stay_s
from nodelease.scheduler.victims import (
    count_nodes_above_headroom,
    list_reclaimable_nodes,
    select_nodes,
    select_victims,
)

MAX_BACKFILL_DEPTH = 1000  # Entries of the queue that one plan considers.
ESTIMATE_GROWTH_FACTOR = 1.25  # Each step of an urgent command's estimate costs one extension of the loans.


def plan_queue(ledger: Ledger) -> None:
    """Start every entry that can start without delaying the first one that cannot."""
    previous, ledger.reservation = ledger.reservation, None
    if not ledger.waiting:
        return
    entries = sorted(ledger.waiting.values(), key=lambda e: (-e.record.spec.priority, e.record.sequence))
    supply = _count_supply(ledger)
    # By labels: the smallest size for which too few nodes are usable. A search reads every node.
    unplannable_sizes: dict[frozenset[tuple[str, str]], int] = {}
    if ledger.policy.headroom_limits_jobs:
        # Such an entry cannot start, so its reservation would keep every node from the later ones.
        usable_count = sum(node.record.drain_reason is None for node in ledger.nodes.values())
        entries = [entry for entry in entries if not explain_headroom_excess(ledger, entry, usable_count)]
    for entry in entries[:MAX_BACKFILL_DEPTH]:
        if _start_entry(ledger, entry, previous, supply):
            supply = _count_supply(ledger)
        elif ledger.reservation is None and ledger.count_unreported_nodes():
            return
        elif ledger.reservation is None:
            spec, labels = entry.record.spec, frozenset(entry.record.spec.labels.items())
            if spec.nodes < unplannable_sizes.get(labels, math.inf):
                ledger.reservation = _reserve_nodes(ledger, entry)
                unplannable_sizes[labels] = spec.nodes
                supply = _count_supply(ledger)
    if (reservation := ledger.reservation) and reservation.surplus_nodes:
        # The pilots get their whole grace before the planned start, not after it.
        reclaim_time_s = reservation.due_time_s - ledger.policy.reclaim_grace_s
        if ledger.now_s >= reclaim_time_s:
            nodes, due_time_s = list(reservation.surplus_nodes.values()), reservation.due_time_s
            reclaim_nodes(ledger, nodes, due_time_s, due_time_s, f"for {reservation.owner}")
        else:
            ledger.set_timer("reclaim_surplus", reclaim_time_s, ledger.request_plan)


def explain_headroom_excess(ledger: Ledger, entry: Pilot | Run, node_count: int) -> str | None:
    """Return why the queued `entry` cannot start even on `node_count` idle nodes, if the headroom is why."""
    headroom, firm_count = ledger.policy.get_headroom(len(ledger.nodes)), _count_firm_nodes(entry)
    if not ledger.policy.headroom_limits_jobs or firm_count <= max(0, node_count - headroom):
        return None
    return (
        f"{'min_nodes' if isinstance(entry, Pilot) else 'nodes'}={firm_count} exceeds the cluster's "
        f"{node_count} nodes minus urgent_headroom_nodes={headroom}, and headroom_limits_jobs is set; "
        "request fewer nodes"
    )


def _count_supply(ledger: Ledger) -> tuple[int, int]:
    """Return upper bounds of the nodes that can be had now: all of them, and those that are not reserved."""
    reservation = ledger.reservation
    reserved, promised = (reservation.nodes, reservation.surplus_nodes) if reservation else ({}, {})
    nodes = [node for node in ledger.unowned_nodes.values() if node.is_usable]
    for pilot in ledger.running_pilots.values():
        nodes += pilot.list_reclaimed_nodes()
    names = [node.name for node in nodes if node.record.claimant is None and node.record.home is None]
    surplus_count = sum(allowance for _, allowance in list_reclaimable_nodes(ledger, is_urgent=False))
    unreserved_surplus_count = sum(
        min(allowance, sum(node.name not in reserved for node in members))
        for members, allowance in list_reclaimable_nodes(ledger, is_urgent=False, promised=promised)
    )
    return len(names) + surplus_count, sum(name not in reserved for name in names) + unreserved_surplus_count


def _start_entry(
    ledger: Ledger, entry: Pilot | Run, previous: Reservation | None, supply: tuple[int, int]
) -> bool:
    spec, reservation = entry.record.spec, ledger.reservation
    grace_s = ledger.policy.reclaim_grace_s
    excluded: dict[str, Node] = {}
    promised: dict[str, Node] = {}
    if reservation is not None:
        slack_s = reservation.due_time_s - ledger.now_s - ledger.timeouts.start_margin_s - spec.walltime_s
        if slack_s >= 0:
            grace_s = min(grace_s, slack_s)
            # The entry would use up a pilot's surplus, and might return nodes without the labels.
            promised = reservation.surplus_nodes if reservation.labels else {}
        else:
            excluded, promised = reservation.nodes, reservation.surplus_nodes
    elif previous is not None and previous.owner == entry.owner:
        grace_s = min(grace_s, max(0.0, previous.due_time_s - ledger.now_s))
    if spec.nodes > supply[1 if excluded else 0]:
        return False
    if ledger.policy.headroom_limits_jobs:
        starting_count = sum(
            _count_firm_nodes(c.recipient) for c in ledger.claims.values() if not c.is_urgent
        )
        firm_count = _count_firm_nodes(entry)
        if firm_count > 0 and firm_count + starting_count > count_nodes_above_headroom(ledger):
            return False
    claim = create_claim(ledger, entry, grace_s)
    selection = select_nodes(ledger, claim, spec.nodes, excluded, promised)
    if len(selection.nodes) < spec.nodes:
        return False
    open_claim(ledger, claim)
    take_nodes(ledger, claim, selection)
    return True


def _count_firm_nodes(entry: Pilot | Run) -> int:
    """Return how many of the entry's nodes an urgent request cannot take."""
    return entry.record.spec.min_nodes if isinstance(entry, Pilot) else entry.record.spec.nodes


def _get_available_time(ledger: Ledger, node: Node) -> float:
    """Return the latest time at which a queued entry can have `node`, unless an urgent request comes."""
    record = node.record
    if record.claimant is not None:
        claim = ledger.claims[record.claimant]
        # The cut-off of a queued entry is a timeout. A plan with it would admit longer entries meanwhile.
        commit_time_s = max(claim.kill_time_s, ledger.now_s) + ledger.timeouts.start_margin_s
        start_time_s = claim.cutoff_time_s if claim.is_urgent else commit_time_s
        time_s = start_time_s + claim.recipient.record.spec.walltime_s
    elif record.owner is not None:
        time_s = record.end_time_s if record.reclaim_time_s is None else record.reclaim_time_s
    else:
        time_s = -math.inf if node.is_clean else record.kill_time_s
    return max(time_s, _get_home_end_time(ledger, node))


def _get_home_end_time(ledger: Ledger, node: Node) -> float:
    """Return the end of the pilot to which `node` returns first."""
    home = node.record.home
    return (home and ledger.pilots[home].record.end_time_s) or -math.inf


def _reserve_nodes(ledger: Ledger, entry: Pilot | Run) -> Reservation | None:
    """Return the nodes with the earliest start for `entry`, or None if too few nodes are usable."""
    spec, now_s = entry.record.spec, ledger.now_s
    groups = [
        ([node for node in nodes if node.has_labels(spec.labels)], allowance)
        for nodes, allowance in list_reclaimable_nodes(ledger, is_urgent=False)
    ]
    surplus_nodes = set(select_victims(groups, spec.nodes, now_s, now_s, now_s).nodes)
    candidates = sorted(
        (
            (now_s if node in surplus_nodes else _get_available_time(ledger, node), node)
            for node in ledger.nodes.values()
            if node.has_labels(spec.labels) and node.record.drain_reason is None
        ),
        key=itemgetter(0),
    )
    if ledger.config.pool is not None:
        stay_s = compute_required_stay_s(ledger, spec)
        candidates = [(t, node) for t, node in candidates if node.leave_time_s > max(t, now_s) + stay_s]
    usable = [
        (time_s, node)
        for time_s, node in candidates
        if node.problem is None or (node.record.owner and node.record.end_time_s > now_s)
    ]
    if len(usable) < spec.nodes:
        return None
    node_count = spec.nodes
    if ledger.policy.headroom_limits_jobs and _count_firm_nodes(entry) > 0:
        # The entry cannot start without the headroom, so later entries must not take that either.
        node_count = min(len(usable), node_count + ledger.policy.get_headroom(len(ledger.nodes)))
    due_time_s = usable[node_count - 1][0]
    # Of the nodes that are available in time, take the latest, so that the fewest idle nodes wait.
    nodes = [node for time_s, node in usable if time_s <= due_time_s]
    if now_s >= due_time_s - ledger.policy.reclaim_grace_s:
        # Reserved surplus is reclaimed now. A node that it has freed must not be replaced by another victim.
        nodes.sort(key=lambda node: node not in surplus_nodes)
    nodes = nodes[-node_count:]
    return Reservation(
        entry.owner,
        max(due_time_s, now_s),
        {node.name: node for node in nodes},
        {node.name: node for node in nodes if node in surplus_nodes and due_time_s > now_s},
        min(due_time_s, _compute_return_time(ledger, candidates, spec.nodes)),
        spec.labels,
    )


def _compute_return_time(ledger: Ledger, candidates: list[tuple[float, Node]], node_count: int) -> float:
    """Return when `node_count` nodes are likely to be available.

    A loan is firm, so it must not outlast a plan that a brief failure, an open handoff or the walltime of a
    short urgent command has moved later.
    """
    outage_limit_s = ledger.timeouts.outage_limit_s
    urgent_end_times_s = {
        owner: _estimate_end_time(ledger, run) for owner, run in ledger.open_runs.items() if run.record.urgent
    }
    expected = []
    for time_s, node in candidates:
        if node.record.owner in urgent_end_times_s and node.record.claimant is None:
            time_s = min(time_s, max(urgent_end_times_s[node.record.owner], _get_home_end_time(ledger, node)))
        elif node.problem is not None and node.record.owner is None:
            presumed_lost_time_s = max(node.last_report_time_s, ledger.elected_time_s) + outage_limit_s
            if presumed_lost_time_s <= ledger.now_s:
                continue
            ledger.set_timer("presumed_lost", presumed_lost_time_s, ledger.request_plan)
        expected.append((time_s, node))
    time_s, last_node = sorted(expected, key=itemgetter(0))[node_count - 1]
    return time_s if last_node.record.claimant is None else -math.inf


def _estimate_end_time(ledger: Ledger, run: Run) -> float:
    """Assume that an urgent command runs at least as long again, and plan anew when that no longer holds."""
    start_time_s = run.record.start_time_s
    if start_time_s is None:
        return math.inf
    duration_s = ledger.policy.urgent_estimate_s
    while (update_time_s := start_time_s + duration_s / 2) <= ledger.now_s:
        duration_s *= ESTIMATE_GROWTH_FACTOR
    ledger.set_timer(f"estimate/{run.owner}", update_time_s, ledger.request_plan)
    return start_time_s + duration_s
