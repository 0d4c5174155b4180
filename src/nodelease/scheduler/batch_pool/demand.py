"""How many nodes of which types the pool lacks, and which of its nodes nobody needs."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from nodelease.protocol.node import NodeDescription
from nodelease.protocol.pool import NodeGroup, NodeShortage, NodeType
from nodelease.protocol.resources import JobSpec
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Owned, Reclaiming
from nodelease.scheduler.planning.constraints import Constraints, NodeKind
from nodelease.scheduler.planning.demands import compute_min_lifetime_s, create_constraints


class PoolBalance(NamedTuple):
    missing_node_count: int  # Of any type.
    shortages: list[NodeShortage]
    surplus_nodes: set[Node]


class _Need(NamedTuple):
    lifetime_s: float
    node_count: int
    constraints: Constraints
    is_booked: bool = False  # For a later time, at which a new holder could not be counted on.


def count_obtainable_nodes(ledger: Ledger, constraints: Constraints, same_label: str | None) -> int:
    """Return how many suitable nodes the pool can have. Before the bridge's first report, any may be."""
    if ledger.config.pool is None:
        return 0
    if not ledger.bridge.node_groups:
        return ledger.config.pool.max_nodes
    groups = _list_matching_groups(ledger, _select_label_value(ledger, constraints, same_label))
    return min(sum(group.node_count for group in groups), ledger.config.pool.max_nodes)


def list_group_keys(
    ledger: Ledger, constraints: Constraints, same_label: str | None = None
) -> tuple[str, ...] | None:
    """Return the groups whose nodes are suitable, or None if all are."""
    if not ledger.bridge.node_groups:  # Jobs would be preempted for nodes that may not suit.
        return () if constraints.labels or constraints.gpus or constraints.memory_mb or same_label else None
    groups = _list_matching_groups(ledger, _select_label_value(ledger, constraints, same_label))
    return None if len(groups) == len(ledger.bridge.node_groups) else tuple(sorted(g.key for g in groups))


def compute_balance(ledger: Ledger) -> PoolBalance:
    """With a guaranteed part, `guarantees.py` serves what urgent requests and reservations need."""
    free_nodes: defaultdict[NodeKind, list[Node]] = defaultdict(list)
    for node in sorted(ledger.iterate_unowned_nodes(), key=lambda node: node.leave_time_s):
        if node.is_usable and node.demand_id is None:
            free_nodes[get_node_kind(node)].append(node)
    kinds = sorted(free_nodes, key=lambda kind: (kind.has_holder, kind.gpus, len(kind.labels)))
    surplus_nodes: set[Node] = set()
    needs = list(_iterate_needs(ledger, surplus_nodes))
    needs += _iterate_bookings(ledger) if ledger.bridge.guarantee is None else ()
    # Those that any node serves come last, so that they take no scarce one.
    needs.sort(key=lambda need: (not need.is_booked, need.constraints == Constraints(), -need.lifetime_s))
    max_lifetime_s = ledger.config.pool.holder_time_limit_s if ledger.config.pool else 0.0
    max_lifetime_s = min(max_lifetime_s, ledger.bridge.max_lifetime_s)
    matching_kinds: dict[Constraints, list[NodeKind]] = {}
    missing_counts: Counter[Constraints] = Counter()
    for lifetime_s, count, constraints, is_booked in needs:
        if constraints not in matching_kinds:
            matching_kinds[constraints] = list(filter(constraints.matches_kind, kinds))
        for nodes in map(free_nodes.__getitem__, matching_kinds[constraints]):
            while count and nodes and nodes[-1].leave_time_s >= ledger.now_s + lifetime_s:
                nodes.pop()
                count -= 1
        for node in sorted(surplus_nodes, key=lambda node: node.name) if is_booked else ():
            if (
                count
                and node.leave_time_s >= ledger.now_s + lifetime_s
                and constraints.matches_kind(get_node_kind(node))
            ):
                surplus_nodes.remove(node)
                count -= 1
        missing_counts[constraints] += count if lifetime_s < max_lifetime_s else 0
    return PoolBalance(*_group_shortages(ledger, +missing_counts), surplus_nodes.union(*free_nodes.values()))


def _iterate_bookings(ledger: Ledger) -> Iterator[_Need]:
    """Yield the nodes of reservations and of requests with `start_after_s`, less those in use."""
    ledger.refresh_indexes()
    used_counts = Counter[str]()
    for run in ledger.open_runs.values():
        used_counts[run.record.user] += len(run.nodes) if run.record.urgent else 0
    for demand in (*ledger.demands["reservation"].values(), *ledger.demands["urgent"].values()):
        count = demand.node_count
        if demand.kind == "reservation" and demand.start_time_s <= ledger.now_s:
            count -= min(count, used_counts[demand.user])
            used_counts[demand.user] -= demand.node_count - count
        elif demand.kind == "urgent":
            count -= len(ledger.handoffs[demand.id].nodes) if demand.id in ledger.handoffs else 0
        if count > 0 and demand.start_time_s > -math.inf:
            lifetime_s = max(demand.min_leave_time_s, demand.start_time_s) - ledger.now_s
            constraints = _select_label_value(ledger, demand.constraints, demand.same_label)
            yield _Need(lifetime_s, count, constraints, is_booked=True)


def _iterate_needs(ledger: Ledger, surplus_nodes: set[Node]) -> Iterator[_Need]:
    """Add the idle nodes that pilots do not need to `surplus_nodes`."""
    for entry in (*ledger.waiting.values(), *ledger.running_pilots.values()):
        spec = entry.record.spec
        count, constraints = spec.nodes, create_constraints(spec)
        if isinstance(spec, JobSpec):
            constraints = _select_label_value(ledger, constraints, spec.same_label)
        elif isinstance(entry, Pilot) and entry.record.state == "running":
            constraints = constraints._replace(task_sizes=entry.required_sizes)
            count = _count_missing_nodes(entry)
            surplus_nodes.update([node for node in entry.nodes.values() if _is_idle(node)][: max(0, -count)])
        if count > 0:
            yield _Need(compute_min_lifetime_s(ledger.config, spec), count, constraints)


def _group_shortages(ledger: Ledger, missing_counts: Counter[Constraints]) -> tuple[int, list[NodeShortage]]:
    """Return the count that a node of any type serves, and the counts that only some types serve."""
    any_type_count, counts, limits = 0, Counter[tuple[str, ...]](), {}
    for constraints, count in missing_counts.items():
        groups = _list_matching_groups(ledger, constraints)
        if not ledger.bridge.node_groups:
            any_type_count += (
                count
                if constraints._replace(task_sizes=frozenset(), needs_firm=False) == Constraints()
                else 0
            )
        elif len(groups) == len(ledger.bridge.node_groups):
            any_type_count += count
        elif groups:
            keys = tuple(sorted(group.key for group in groups))
            counts[keys] += count
            limits[keys] = sum(group.node_count for group in groups)
    return any_type_count, [NodeShortage(keys, min(count, limits[keys])) for keys, count in counts.items()]


def _select_label_value(ledger: Ledger, constraints: Constraints, same_label: str | None) -> Constraints:
    """Require the value of `same_label` that the most nodes have, so that all holders go to the same ones."""
    if same_label is None:
        return constraints
    counts: Counter[str] = Counter()
    for group in _list_matching_groups(ledger, constraints):
        if same_label in group.node_type.labels:
            counts[group.node_type.labels[same_label]] += group.node_count
    value = max(sorted(counts), key=counts.__getitem__, default="")
    return constraints._replace(labels=constraints.labels | {(same_label, value)})


def _list_matching_groups(ledger: Ledger, constraints: Constraints) -> list[NodeGroup]:
    return [
        group
        for group in ledger.bridge.node_groups
        if constraints.matches_kind(_create_kind(group.node_type, has_holder=True))
    ]


def get_node_kind(node: Node) -> NodeKind:
    kind = _create_kind(node.description, has_holder=node.description.holder is not None)
    return (
        replace(kind, holder_node_name=node.name, is_firm=node.description.is_firm)
        if kind.has_holder
        else kind
    )


def _create_kind(node: NodeType | NodeDescription, *, has_holder: bool) -> NodeKind:
    labels = frozenset(node.labels.items())
    return NodeKind("usable", labels, node.slots, node.memory_mb, node.gpus, has_holder, math.inf)


def _count_missing_nodes(pilot: Pilot) -> int:
    """Return a negative count if the pilot has more nodes than its tasks and its `min_nodes` need."""
    held_count = sum(not isinstance(node.state, Reclaiming) for node in pilot.nodes.values())
    return (
        max(pilot.record.spec.min_nodes, min(pilot.desired_node_count, pilot.record.spec.node_limit))
        - held_count
    )


def _is_idle(node: Node) -> bool:
    is_regular = isinstance(node.state, Owned) and node.loan is None and node.state.request is None
    return (
        is_regular
        and node.description.holder is not None
        and node.is_usable
        and (node.cost is None or node.cost.busy_slots == 0)
    )
