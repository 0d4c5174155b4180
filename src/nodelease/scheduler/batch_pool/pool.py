"""The call of a bridge to a batch system: its report, and the answer."""

from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.node import NodeDescription
from nodelease.protocol.pool import PoolNode, PoolReport, PoolState
from nodelease.scheduler.batch_pool.bridge import Bridge
from nodelease.scheduler.batch_pool.decommissions import decommission_nodes
from nodelease.scheduler.batch_pool.demand import compute_balance
from nodelease.scheduler.batch_pool.transfers import apply_transfer_reports, list_transfers
from nodelease.scheduler.drains import is_kept_for_drain, remove_nodes
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.node_sizes import add_node_size
from nodelease.scheduler.nodes import end_ownership
from nodelease.scheduler.ownership.states import Decommission, Transfer, get_lasting_drain

BRIDGE_TIMEOUT_S = 60.0  # Three times the timeout of one of its calls to the batch system.


def apply_pool_report(ledger: Ledger, report: PoolReport) -> None:
    if ledger.config.pool is None:
        raise InvalidInputError("the schedulers' site.toml has no [pool] table; add it and restart them")
    if report.version is not None and ledger.bridge.id not in (None, report.bridge_id):
        raise ConflictError(f"bridge_id={report.bridge_id!r} is replaced by a bridge that started later")
    node_groups = ledger.bridge.node_groups if report.node_groups is None else report.node_groups
    if node_groups != ledger.bridge.node_groups:  # A task may need a node that is not in the pool yet.
        for size in (group.node_type for group in node_groups):
            description = NodeDescription("", size.slots, size.memory_mb, size.gpus)
            ledger.node_sizes = add_node_size(ledger.node_sizes, description)
    ledger.bridge = Bridge(report.bridge_id, ledger.now_s, node_groups, report.warnings)
    apply_transfer_reports(ledger, report.transfers)
    if not (report.released_holder_ids or report.ended_holder_ids):
        return
    holder_ids = {
        node: node.description.holder.id for node in ledger.nodes.values() if node.description.holder
    }
    released_ids = set(report.released_holder_ids)
    released_nodes = [node for node, id in holder_ids.items() if id in released_ids]
    decommission_nodes(ledger, released_nodes, "the bridge has released it")
    reason = "its holder job has ended"
    ended_nodes = [node for node, id in holder_ids.items() if report.ended_holder_ids.get(node.name) == id]
    decommission_nodes(
        ledger,
        [node for node in ended_nodes if node.boot_id is not None or get_lasting_drain(node.drain)],
        reason,
    )
    absent_nodes = [node for node in ended_nodes if node.boot_id is None]
    for node in absent_nodes:
        end_ownership(ledger, node, reason)
    remove_nodes(ledger, [node for node in absent_nodes if not is_kept_for_drain(node)], reason)


def build_pool_state(ledger: Ledger) -> PoolState:
    missing_count, shortages, surplus_nodes = compute_balance(ledger)
    nodes = []
    for node in ledger.nodes.values():
        if (holder := node.description.holder) is None or is_kept_for_drain(node):
            continue
        if node.quarantine is not None:
            nodes.append(PoolNode(node.name, holder.id, "unreachable"))
        elif isinstance(node.drain, Decommission | Transfer):
            nodes.append(PoolNode(node.name, holder.id, "leaving"))
        else:
            nodes.append(PoolNode(node.name, holder.id, "surplus" if node in surplus_nodes else "used"))
    return PoolState(
        version=ledger.pool_version,
        missing_node_count=None if ledger.count_unreported_nodes() else missing_count,
        nodes=nodes,
        transfers=list_transfers(ledger),
        shortages=shortages,
    )


def list_pool_warnings(ledger: Ledger) -> list[str]:
    if ledger.config.pool is None:
        return []
    silence_s = ledger.now_s - max(ledger.bridge.report_time_s, ledger.elected_time_s)
    if silence_s > BRIDGE_TIMEOUT_S:
        return [
            f"no bridge has called for {silence_s:.0f} s, so the pool cannot grow; see `nodelease slurm run`"
        ]
    return ledger.bridge.warnings
