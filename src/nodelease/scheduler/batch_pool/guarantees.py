"""The guaranteed part of the pool: which holders it lacks, and which it must keep.

It serves `min_nodes`, the reservations whose start is within the batch system's lead time, and urgent
requests. All of it is derived from the ledger at each call of the bridge, so a failover loses nothing.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping

from nodelease.protocol.pool import Acquisition
from nodelease.scheduler.batch_pool.demand import get_node_kind, list_group_keys
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Reclaiming
from nodelease.scheduler.planning.constraints import Constraints
from nodelease.scheduler.planning.demands import Demand, create_reservation_demand
from nodelease.scheduler.planning.plan import create_schedule
from nodelease.scheduler.planning.results import Scope

HOLDER_START_S = 15.0  # From a free node until its agent has joined.
MIN_NODES_KEY = "min_nodes"
MIN_LIFETIME_S = 300.0  # Of a holder for `min_nodes`. With less time before a maintenance, it waits.


def may_acquire_nodes(ledger: Ledger, key: str) -> bool:
    pool = ledger.config.pool
    has_partition = pool is not None and pool.urgent_partition is not None
    return has_partition and ledger.bridge.may_acquire_nodes(key, ledger.now_s, ledger.elected_time_s)


def count_missing_nodes(ledger: Ledger, new_reservations: Iterable[Demand] = ()) -> dict[Demand, int]:
    """Return, for each reservation that the nodes in service cannot keep, how many it lacks."""
    new_demands = list(new_reservations)
    if not ledger.reservations and not new_demands:
        return {}
    bookings = create_schedule(ledger, Scope.URGENT, new_demands, math.inf).reservations
    counts = {
        demand: bookings.count_missing_nodes(demand) for demand in ledger.demands["reservation"].values()
    }
    counts |= {demand: bookings.book_reservation(demand) for demand in new_demands}
    return {demand: count for demand, count in counts.items() if count}


def count_concurrent_shortage(ledger: Ledger, demand: Demand, missing_counts: Mapping[Demand, int]) -> int:
    """Return how many nodes the batch system must add for `demand` and the reservations that compete."""
    keys = list_group_keys(ledger, demand.constraints)

    def is_competing(other: Demand) -> bool:
        if other.start_time_s >= demand.end_time_s or other.end_time_s <= demand.start_time_s:
            return False
        other_keys = list_group_keys(ledger, other.constraints)
        return keys is None or other_keys is None or not set(keys).isdisjoint(other_keys)

    return _compute_peak({other: count for other, count in missing_counts.items() if is_competing(other)})


def _compute_peak(counts: Mapping[Demand, int]) -> int:
    """Return the greatest sum of the counts of reservations whose periods overlap."""
    changes = sorted(
        change
        for demand, count in counts.items()
        for change in ((demand.start_time_s, count), (demand.end_time_s, -count))
    )
    peak_count = present_count = 0
    for _, change in changes:
        present_count += change
        peak_count = max(peak_count, present_count)
    return peak_count


def _group_due_reservations(
    ledger: Ledger, counts: Mapping[Demand, int]
) -> dict[Constraints, dict[Demand, int]]:
    """Holders that wait from the lead time on get their nodes by the start, whatever jobs run meanwhile."""
    lead_s = ledger.bridge.guarantee.lead_s if ledger.bridge.guarantee else None
    groups: dict[Constraints, dict[Demand, int]] = defaultdict(dict)
    for demand, count in counts.items():
        if count and (lead_s is None or demand.start_time_s <= ledger.now_s + lead_s):
            groups[demand.constraints][demand] = count
    return groups


def list_acquisitions(ledger: Ledger, protected_nodes: set[Node]) -> list[Acquisition]:
    if ledger.bridge.guarantee is None:
        return []
    missing_counts = count_missing_nodes(ledger)
    protected_names = sorted(node.name for node in protected_nodes if node.description.holder)
    acquisitions = [
        *_iterate_request_acquisitions(ledger, protected_names),
        *_iterate_standing_acquisitions(ledger, missing_counts),
    ]
    for application in ledger.bridge.applications.values():
        demand = create_reservation_demand(ledger.config, application.record)
        if demand in (counts := count_missing_nodes(ledger, [demand])):
            time_s = max(application.deadline_time_s, demand.start_time_s) - HOLDER_START_S
            excluded_names = None if demand.start_time_s > application.deadline_time_s else protected_names
            acquisitions.append(
                _create_reservation_acquisition(
                    ledger, application.key, demand, counts, time_s, excluded_names
                )
            )
    return acquisitions + [
        _create_reservation_acquisition(ledger, demand.id, demand, missing_counts, demand.start_time_s, None)
        for demand in missing_counts
        if demand.start_time_s > ledger.now_s
    ]


def _create_reservation_acquisition(
    ledger: Ledger,
    key: str,
    demand: Demand,
    missing_counts: Mapping[Demand, int],
    deadline_time_s: float,
    excluded_names: list[str] | None,
) -> Acquisition:
    """Without `excluded_names` it is a query, which takes no node."""
    lead_s = ledger.bridge.guarantee.lead_s if ledger.bridge.guarantee else None
    return Acquisition(
        key=key,
        kind="query" if excluded_names is None else "deadline",
        node_count=count_concurrent_shortage(ledger, demand, missing_counts),
        lifetime_s=demand.end_time_s - ledger.now_s,
        remaining_s=deadline_time_s - ledger.now_s,
        start_after_s=0.0 if lead_s is None else max(0.0, demand.start_time_s - lead_s - ledger.now_s),
        group_keys=list_group_keys(ledger, demand.constraints),
        excluded_nodes=_list_committed_names(ledger, deadline_time_s)
        if excluded_names is None
        else excluded_names,
        is_stored=key == demand.id,
    )


def _list_committed_names(ledger: Ledger, time_s: float) -> list[str]:
    """Return the preemptible nodes that a run or a loan may have until after `time_s`."""
    nodes = [node for run in ledger.open_runs.values() for node in run.nodes.values()]
    nodes += (node for pilot in ledger.running_pilots.values() for node in pilot.loaned_nodes.values())
    return sorted(node.name for node in nodes if not node.description.is_firm and node.end_time_s > time_s)


def _may_lack_nodes(ledger: Ledger, demand: Demand) -> bool:
    """The bridge calls often during a handoff to a script, which must not wait for a schedule each time."""
    handoff = ledger.handoffs.get(demand.id)
    is_booked = handoff is not None and handoff.assignment is not None and handoff.assignment.node_count > 0
    return demand.acquisition_time_s > -math.inf and not demand.is_held and not is_booked


def _iterate_request_acquisitions(ledger: Ledger, protected_names: list[str]) -> Iterator[Acquisition]:
    """A request is granted as soon as it has its `min_nodes`, so it asks for no more."""
    if not any(_may_lack_nodes(ledger, demand) for demand in ledger.demands["urgent"].values()):
        return
    schedule, counted_count = create_schedule(ledger, Scope.URGENT), 0
    for demand in schedule.waiting_requests:
        if not _may_lack_nodes(ledger, demand):
            continue
        with schedule.lift_reservations(demand):  # The earlier ones count on the same nodes.
            present_count = max(0, schedule.count_obtainable_nodes(demand) - counted_count)
        counted_count += 0 if ledger.bridge.get_refusal(demand.id) else present_count
        excluded_names = protected_names
        if demand.constraints.needs_holder:  # A script can use any holder, so none is replaced.
            names = (
                node.name for node in ledger.nodes.values() if node.description.holder and node.is_usable
            )
            excluded_names = sorted(demand.constraints.excluded_names.union(names))
        yield Acquisition(
            key=demand.id,
            kind="deadline",
            node_count=demand.min_node_count - present_count,
            lifetime_s=demand.end_time_s - ledger.now_s,
            remaining_s=demand.acquisition_time_s - ledger.now_s,
            group_keys=list_group_keys(ledger, demand.constraints, demand.same_label),
            excluded_nodes=excluded_names,
        )


def _iterate_standing_acquisitions(
    ledger: Ledger, missing_counts: Mapping[Demand, int]
) -> Iterator[Acquisition]:
    """The holders of reservations count toward `min_nodes`."""
    needs = {
        repr((sorted(constraints.labels), constraints.gpus, constraints.memory_mb)): (
            _compute_peak(counts),
            max(demand.end_time_s for demand in counts) - ledger.now_s,
            list_group_keys(ledger, constraints),
        )
        for constraints, counts in _group_due_reservations(ledger, missing_counts).items()
    }
    min_count = ledger.config.pool.min_nodes if ledger.config.pool else 0
    min_count -= len(_list_lasting_nodes(ledger)) + sum(count for count, _, _ in needs.values())
    needs[MIN_NODES_KEY] = min_count, MIN_LIFETIME_S, None
    scripts = {run.owner: run.transfer.nodes for run in ledger.open_runs.values() if run.transfer}
    for key, (count, lifetime_s, group_keys) in needs.items():
        # Without a waiting successor, any job could follow the script. Other nodes are not needed meanwhile.
        parts = []
        while scripts and count > 0:
            owner, nodes = scripts.popitem()
            parts.append((f"{key} {owner}", min(count, len(nodes)), nodes))
            count -= len(nodes)
        for part_key, part_count, nodes in (*parts, (key, count, [])):
            if part_count > 0:
                yield Acquisition(
                    key=part_key,
                    kind="standing",
                    node_count=part_count,
                    lifetime_s=lifetime_s,
                    group_keys=group_keys,
                    excluded_nodes=[] if nodes else _list_committed_names(ledger, -math.inf),
                    script_nodes=nodes,
                )


def _compute_overlap_s(ledger: Ledger) -> float:
    """Return how long before its end a holder of `min_nodes` gets a successor."""
    pool, terms = ledger.config.pool, ledger.bridge.guarantee
    return min(pool.holder_time_limit_s, terms.max_lifetime_s / 2) if pool and terms else 0.0


def is_guaranteed(node: Node) -> bool:
    return node.description.holder is not None and node.description.holder.is_guaranteed


def _list_lasting_nodes(ledger: Ledger) -> list[Node]:
    """Return the nodes that count toward `min_nodes`."""
    min_leave_time_s = ledger.now_s + _compute_overlap_s(ledger)
    return [
        node
        for node in ledger.nodes.values()
        if node.description.is_firm
        and is_guaranteed(node)
        and node.drain is None
        and node.leave_time_s >= min_leave_time_s
        if node.quarantine is None or node.may_rejoin
    ]


def _estimate_waste(ledger: Ledger, node: Node) -> float:
    return node.cost.estimate_waste(ledger.now_s, ledger.now_s, 0.0) if node.owner and node.cost else 0.0


def list_protected_nodes(ledger: Ledger) -> set[Node]:
    """Return those that no request may take: of commands, of loans, and of the pilots' minimums."""
    nodes = {node for run in ledger.open_runs.values() for node in run.nodes.values()}
    for pilot in ledger.running_pilots.values():
        nodes.update(pilot.loaned_nodes.values())
        if min_count := pilot.min_reclaimable_count:
            candidates = [
                node
                for node in pilot.nodes.values()
                if node.is_usable and node not in nodes and not isinstance(node.state, Reclaiming)
            ]
            candidates.sort(key=lambda node: (node.description.is_firm, -_estimate_waste(ledger, node)))
            nodes.update(candidates[:min_count])
    return nodes


def list_replaceable_nodes(ledger: Ledger, protected_nodes: set[Node]) -> list[Node]:
    """Return those on which a guaranteed holder may preempt the present one, the cheapest first."""
    nodes = (n for n in ledger.nodes.values() if not n.description.is_firm and n.is_usable)
    return sorted(
        (node for node in nodes if node not in protected_nodes and node.demand_id is None),
        key=lambda node: _estimate_waste(ledger, node),
    )


def list_needed_nodes(ledger: Ledger, protected_nodes: set[Node]) -> set[Node]:
    """Return the firm nodes that must stay. No plan needs others, so a release causes no acquisition."""
    nodes = [node for node in ledger.nodes.values() if node.description.is_firm and node.is_usable]
    # A job or a loan runs on after its holder's release. A stream of them must not keep the node for ever.
    busy_nodes = {node for node in nodes if node.loan or (node.owner or "").startswith("job:")}
    kept_nodes = protected_nodes - busy_nodes
    if not _has_waiting_demand(ledger):
        kept_nodes = {
            node for node in kept_nodes if not (is_guaranteed(node) and ledger.get_reclaimable_pilot(node))
        }
    needed_nodes = {n for n in nodes if n in kept_nodes or n.demand_id in ledger.demands["urgent"]}
    nodes = [node for node in nodes if node not in kept_nodes]
    nodes.sort(
        key=lambda n: (n in busy_nodes, is_guaranteed(n), n not in needed_nodes, -n.leave_time_s, n.name)
    )
    for constraints, count, min_leave_time_s in _list_needs(ledger):
        suitable_nodes = [
            node
            for node in nodes
            if node.leave_time_s >= min_leave_time_s and constraints.matches_kind(get_node_kind(node))
        ]
        selected_nodes = set(suitable_nodes[:count])
        needed_nodes |= selected_nodes
        nodes = [node for node in nodes if node not in selected_nodes]
    lasting_nodes = sorted(_list_lasting_nodes(ledger), key=lambda n: (n not in needed_nodes, n.name))
    min_count = ledger.config.pool.min_nodes if ledger.config.pool else 0
    needed_nodes.update(lasting_nodes[:min_count])
    if len(lasting_nodes) < min_count:  # Those near their end stay until their successors have joined.
        needed_nodes.update(filter(is_guaranteed, ledger.nodes.values()))
    return needed_nodes


def _has_waiting_demand(ledger: Ledger) -> bool:
    """Return whether a pilot's minimum would, after a release, move onto nodes that must then be replaced."""
    ledger.refresh_indexes()
    counts = {
        d: d.node_count for d in ledger.demands["reservation"].values() if d.start_time_s > ledger.now_s
    }
    return bool(
        ledger.demands["urgent"] or ledger.bridge.applications or _group_due_reservations(ledger, counts)
    )


def _list_needs(ledger: Ledger) -> list[tuple[Constraints, int, float]]:
    """Return the constraints, the node count and the earliest leave time of each, the most specific first."""
    ledger.refresh_indexes()
    reservations = [*ledger.demands["reservation"].values()]
    reservations += (
        create_reservation_demand(ledger.config, a.record) for a in ledger.bridge.applications.values()
    )
    needs = []
    for constraints, counts in _group_due_reservations(
        ledger, {d: d.node_count for d in reservations}
    ).items():
        # Each is served by the nodes that last until its own end, so the longest come first.
        kept_count, longer_counts = 0, {}
        for demand in sorted(counts, key=lambda demand: -demand.end_time_s):
            longer_counts[demand] = counts[demand]
            if (count := _compute_peak(longer_counts) - kept_count) > 0:
                needs.append((constraints, count, demand.end_time_s))
                kept_count += count
    for demand in ledger.demands["urgent"].values():
        count = len(ledger.nodes) if demand.same_label else demand.node_count
        needs.append((demand.constraints, count, demand.min_leave_time_s))
    return sorted(needs, key=lambda n: (-n[0].gpus, -n[0].memory_mb, -len(n[0].labels), -n[2]))


def count_shortages(ledger: Ledger) -> dict[Demand, int]:
    """Return what each reservation lacks, except for nodes that its user's scripts have or that are certain.

    The batch system keeps a later reservation, unless it has refused the query for its nodes.
    """
    script_counts, shortages = Counter[str](), {}
    for run in ledger.open_runs.values():
        script_counts[run.record.user] += len(run.transfer.nodes) if run.transfer else 0
    for demand, count in count_missing_nodes(ledger).items():
        if demand.start_time_s <= ledger.now_s:
            shortages[demand] = count - min(count, script_counts[demand.user])
            script_counts[demand.user] -= count - shortages[demand]
        elif not may_acquire_nodes(ledger, demand.id):
            shortages[demand] = count
    return {demand: count for demand, count in shortages.items() if count}
