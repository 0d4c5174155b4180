"""The nodes that a bridge gets from a batch system: how many are missing, and which are surplus."""

from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.pool import PoolNode, PoolReport, PoolState
from nodelease.scheduler.batch_pool.departures import dismiss_nodes
from nodelease.scheduler.batch_pool.transfers import apply_transfer_reports, list_transfers
from nodelease.scheduler.drains import remove_nodes
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.nodes import end_ownership
from nodelease.scheduler.ownership.states import Dismissal, Owned, Reclaiming, Transfer
from nodelease.scheduler.planning.demands import compute_min_stay_s


def apply_pool_report(ledger: Ledger, report: PoolReport) -> None:
    if ledger.config.pool is None:
        raise InvalidInputError("the schedulers' site.toml has no [pool] table; add it and restart them")
    if report.version is not None and ledger.bridge_id not in (None, report.bridge_id):
        raise ConflictError(f"bridge_id={report.bridge_id!r} is replaced by a bridge that started later")
    ledger.bridge_id = report.bridge_id
    apply_transfer_reports(ledger, report.transfers)
    if not (report.released_holder_ids or report.ended_holder_ids):
        return
    holder_ids = {
        node: node.description.holder.id for node in ledger.nodes.values() if node.description.holder
    }
    released_ids = set(report.released_holder_ids)
    released_nodes = [node for node, id in holder_ids.items() if id in released_ids]
    dismiss_nodes(ledger, released_nodes, "the bridge has released it")
    reason = "its holder job has ended"
    ended_nodes = [node for node, id in holder_ids.items() if report.ended_holder_ids.get(node.name) == id]
    dismiss_nodes(ledger, [node for node in ended_nodes if node.boot_id is not None], reason)
    absent_nodes = [node for node in ended_nodes if node.boot_id is None]
    for node in absent_nodes:
        end_ownership(ledger, node, reason)
    remove_nodes(ledger, absent_nodes, reason)


def build_pool_state(ledger: Ledger) -> PoolState:
    missing_count, surplus_nodes = _match_demand(ledger)
    nodes = []
    for node in ledger.nodes.values():
        if (holder := node.description.holder) is None:
            continue
        if node.quarantine is not None:
            nodes.append(PoolNode(node.name, holder.id, "unreachable"))
        elif isinstance(node.drain, Dismissal | Transfer):
            nodes.append(PoolNode(node.name, holder.id, "leaving"))
        else:
            nodes.append(PoolNode(node.name, holder.id, "surplus" if node in surplus_nodes else "used"))
    return PoolState(
        version=ledger.pool_version,
        missing_node_count=None if ledger.count_unreported_nodes() else missing_count,
        nodes=nodes,
        transfers=list_transfers(ledger),
    )


def _match_demand(ledger: Ledger) -> tuple[int, set[Node]]:
    """Return the shortage of nodes, and the nodes that nobody needs. A holder's node has no labels."""
    free_nodes = [n for n in ledger.iterate_unowned_nodes() if n.is_usable and n.demand_id is None]
    free_nodes.sort(key=lambda node: node.leave_time_s)
    max_stay_s = ledger.config.pool.holder_time_limit_s if ledger.config.pool else 0.0
    demands: list[tuple[float, int]] = []  # (required stay, node count)
    surplus_nodes: set[Node] = set()
    for entry in (*ledger.waiting.values(), *ledger.running_pilots.values()):
        count = entry.record.spec.nodes
        if isinstance(entry, Pilot) and entry.record.state == "running":
            count = _count_missing_nodes(entry)
            surplus_nodes.update([node for node in entry.nodes.values() if _is_idle(node)][: max(0, -count)])
        if count > 0 and not entry.record.spec.labels:
            demands.append((compute_min_stay_s(ledger.config, entry.record.spec), count))
    missing_count = 0
    for stay_s, count in sorted(demands, reverse=True):
        while count and free_nodes and free_nodes[-1].leave_time_s >= ledger.now_s + stay_s:
            free_nodes.pop()
            count -= 1
        missing_count += count if stay_s < max_stay_s else 0
    return missing_count, surplus_nodes.union(free_nodes)


def _count_missing_nodes(pilot: Pilot) -> int:
    """Return a negative count if the pilot has more nodes than its tasks and its `min_nodes` need."""
    held_count = sum(not isinstance(node.state, Reclaiming) for node in pilot.nodes.values())
    return max(pilot.record.spec.min_nodes, pilot.desired_node_count) - held_count


def _is_idle(node: Node) -> bool:
    is_regular = isinstance(node.state, Owned) and node.loan is None
    return (
        is_regular
        and node.description.holder is not None
        and node.is_usable
        and (node.cost is None or node.cost.busy_slots == 0)
    )
