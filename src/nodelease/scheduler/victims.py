"""Which nodes a handoff takes, and when, so that the least work is lost."""

import math
from bisect import bisect_right
from collections.abc import Collection
from dataclasses import dataclass, field
from operator import itemgetter

from nodelease.scheduler.entities import Claim, Node, Pilot
from nodelease.scheduler.ledger import Ledger

GRACE_FRACTIONS = (0.125, 0.25, 0.5, 1.0)  # Of the remaining grace: the kill times that are compared.
MIN_WAITING_GAIN = 0.1  # A later kill time must save this fraction of the cost.
SAMPLE_NODE_COUNT = 400  # Kill times are compared on about this many nodes.

Group = tuple[list[Node], int]  # One pilot's candidates, and how many of them it can lose.
_get_cost = itemgetter(0)


@dataclass(slots=True)
class Selection:
    nodes: list[Node]
    kill_time_s: float
    ready_time_s: float  # The latest SIGKILL: a pilot's notice period can end after `kill_time_s`.
    waste_slot_s: float = 0.0
    cost_slot_s: float = 0.0  # The waste and the nodes' penalties.
    ending_nodes: set[Node] = field(default_factory=set)  # Not reclaimed: their ownership ends in time.


def list_reclaimable_nodes(ledger: Ledger, *, is_urgent: bool, promised: Collection[str] = ()) -> list[Group]:
    """Return each pilot's reclaimable nodes, and how many of them it can lose.

    An urgent request shrinks a pilot to its `min_nodes`, and anything else to its `nodes`. Nodes in
    `promised` count as lost already.
    """
    groups = []
    for pilot in ledger.running_pilots.values():
        spec = pilot.record.spec
        floor = spec.min_nodes if is_urgent else spec.nodes
        if pilot.count_regular_nodes() > floor:
            nodes = pilot.list_regular_nodes()
            if promised:
                nodes = [node for node in nodes if node.name not in promised]
            if len(nodes) > floor:
                groups.append((nodes, len(nodes) - floor))
    return groups


def select_victims(
    groups: list[Group],
    count: int,
    now_s: float,
    earliest_s: float,
    latest_s: float,
    idle_slot_count: int = 0,
) -> Selection:
    """Choose at most `count` nodes of `groups`, and a kill time from `earliest_s` to `latest_s`.

    `idle_slot_count` slots of other nodes wait for the same handoff. It makes at most two passes over all
    nodes, because an urgent request waits for it.
    """

    def select_at(kill_time_s: float, stride: int) -> Selection:
        sample = [(nodes[::stride], math.ceil(allowance / stride)) for nodes, allowance in groups]
        selection = _select_at(sample, math.ceil(count / stride), now_s, kill_time_s, latest_s)
        free_slot_count = idle_slot_count / stride + sum(
            node.record.description.slots - (node.cost.busy_slots if node.cost else 0)
            for node in selection.nodes
        )
        idle_slot_s = free_slot_count * (kill_time_s - earliest_s)
        selection.cost_slot_s += idle_slot_s
        selection.waste_slot_s += idle_slot_s
        return selection

    selection = select_at(earliest_s, 1)
    if latest_s <= earliest_s or not selection.cost_slot_s:
        return selection
    stride = math.ceil(sum(len(nodes) for nodes, _ in groups) / SAMPLE_NODE_COUNT)
    best = select_at(earliest_s, stride)
    for fraction in GRACE_FRACTIONS:
        best = _prefer_earlier(best, select_at(earliest_s + fraction * (latest_s - earliest_s), stride))
    if best.kill_time_s == earliest_s:
        return selection
    return _prefer_earlier(selection, select_at(best.kill_time_s, 1))


def _prefer_earlier(earlier: Selection, later: Selection) -> Selection:
    return later if later.cost_slot_s < (1 - MIN_WAITING_GAIN) * earlier.cost_slot_s else earlier


def compute_kill_time(now_s: float, kill_time_s: float, latest_s: float, notice_s: float) -> float:
    """Return `kill_time_s`, postponed by a pilot's notice period up to `latest_s`."""
    return max(kill_time_s, min(now_s + notice_s, latest_s))


def _select_at(
    groups: list[Group], count: int, now_s: float, kill_time_s: float, latest_s: float
) -> Selection:
    """While other pilots can give nodes, each keeps half of what a proportional shrink would leave it."""
    fair_fraction = (1 + count / max(sum(len(nodes) for nodes, _ in groups), 1)) / 2
    candidates: list[tuple[float, Node, float]] = []  # (cost, node, time of its SIGKILL)
    unfair_candidates: list[tuple[float, Node, float]] = []
    for nodes, allowance in groups:
        notice_s = next((node.notice_s for node in nodes if node.cost), 0.0)
        time_s = compute_kill_time(now_s, kill_time_s, latest_s, notice_s)
        costs = [
            (cost.estimate_waste(now_s, time_s, notice_s) + cost.penalty_s, node, time_s)
            if (cost := node.cost) and cost.busy_slots
            else (0.0, node, kill_time_s)
            for node in nodes
        ]
        costs.sort(key=_get_cost)
        del costs[allowance:]
        idle_count = bisect_right(costs, 0.0, key=_get_cost)
        fair_count = max(math.ceil(fair_fraction * len(nodes)), idle_count)
        candidates += costs[:fair_count]
        unfair_candidates += costs[fair_count:]
    chosen = sorted(candidates, key=_get_cost)[:count]
    if len(chosen) < count:
        chosen += sorted(unfair_candidates, key=_get_cost)[: count - len(chosen)]
    ready_time_s = max((time_s for _, _, time_s in chosen), default=kill_time_s)
    selection = Selection([node for _, node, _ in chosen], kill_time_s, ready_time_s)
    for cost_slot_s, node, time_s in chosen:
        if node.cost:
            cost_slot_s += node.cost.busy_slots * (ready_time_s - time_s)  # It idles until the last kill.
            selection.cost_slot_s += cost_slot_s
            selection.waste_slot_s += max(cost_slot_s - node.cost.penalty_s, 0.0)
    return selection


def select_nodes(
    ledger: Ledger, claim: Claim, count: int, excluded: Collection[str] = (), promised: Collection[str] = ()
) -> Selection:
    """Choose at most `count` more nodes for `claim`, none of them in `excluded`.

    The order is: free nodes, offered nodes, nodes that are already being freed, pilots' nodes, and last,
    for an urgent request, nodes whose firm ownership ends before the cut-off.
    """
    now_s = ledger.now_s
    earliest_s = max(now_s, claim.start_time_s)

    def is_candidate(node: Node) -> bool:
        claimant = node.record.claimant
        if claimant is not None and (not claim.is_urgent or ledger.claims[claimant].is_urgent):
            return False
        return node.is_usable and node.name not in excluded and claim.can_use(node)

    reserved = ledger.reservation.nodes if ledger.reservation else {}
    nodes = [
        node
        for node in ledger.unowned_nodes.values()
        if is_candidate(node) and (claim.is_urgent or node.record.home is None)
    ]
    nodes.sort(
        key=lambda n: (not n.is_clean, n.offer is not None, bool(n.record.claimant), n.name in reserved)
    )
    if len(nodes) < count:
        nodes += [
            node
            for pilot in ledger.running_pilots.values()
            for node in pilot.list_reclaimed_nodes()
            if is_candidate(node) and (claim.is_urgent or node.record.home is None)
        ]
    if len(nodes) >= count:
        return Selection(nodes[:count], earliest_s, earliest_s)

    groups = list_reclaimable_nodes(ledger, is_urgent=claim.is_urgent, promised=promised)
    groups = [(list(filter(is_candidate, members)), allowance) for members, allowance in groups]
    empty_nodes = [*claim.ready.values(), *(node for node in nodes if node.record.owner is None)]
    idle_slot_count = sum(node.record.description.slots for node in empty_nodes)
    selection = select_victims(
        groups, count - len(nodes), now_s, earliest_s, claim.kill_time_s, idle_slot_count
    )
    selection.nodes = nodes + selection.nodes
    if claim.is_urgent and len(selection.nodes) < count:
        latest_end_s = claim.cutoff_time_s - ledger.timeouts.substitution_timeout_s
        ending = [
            node
            for node in ledger.nodes.values()
            if node.record.owner is not None and node.record.end_time_s <= latest_end_s and is_candidate(node)
        ]
        chosen = set(selection.nodes)
        ending = sorted((node for node in ending if node not in chosen), key=lambda n: n.record.end_time_s)
        del ending[count - len(selection.nodes) :]
        selection.nodes, selection.ending_nodes = selection.nodes + ending, set(ending)
    return selection


def count_urgent_available_nodes(ledger: Ledger) -> int:
    """Return how many nodes an urgent request could get without waiting for a walltime or a loan."""

    def is_available(node: Node) -> bool:
        claimant = node.record.claimant
        return node.is_usable and (claimant is None or not ledger.claims[claimant].is_urgent)

    pilots: Collection[Pilot] = ledger.running_pilots.values()
    reclaimed = (node for pilot in pilots for node in pilot.list_reclaimed_nodes())
    return (
        sum(map(is_available, ledger.unowned_nodes.values()))
        + sum(map(is_available, reclaimed))
        + sum(max(pilot.count_regular_nodes() - pilot.record.spec.min_nodes, 0) for pilot in pilots)
    )


def count_nodes_above_headroom(ledger: Ledger) -> int:
    """Return how many more nodes may be held firmly; negative if the headroom is not met."""
    return count_urgent_available_nodes(ledger) - ledger.policy.get_headroom(len(ledger.nodes))
