"""The call of a bridge to a batch system: its report, and the answer."""

from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.node import NodeDescription
from nodelease.protocol.pool import AcquisitionReport, PoolNode, PoolReport, PoolState
from nodelease.scheduler.batch_pool.bridge import BRIDGE_TIMEOUT_S
from nodelease.scheduler.batch_pool.decommissions import apply_maintenances, decommission_nodes
from nodelease.scheduler.batch_pool.demand import compute_balance
from nodelease.scheduler.batch_pool.guarantees import (
    list_acquisitions,
    list_needed_nodes,
    list_protected_nodes,
    list_replaceable_nodes,
)
from nodelease.scheduler.batch_pool.transfers import apply_transfer_reports, list_transfers
from nodelease.scheduler.drains import is_kept_for_drain, remove_nodes
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.node_sizes import add_node_size
from nodelease.scheduler.nodes import end_ownership
from nodelease.scheduler.owners.reservations import describe_shortage
from nodelease.scheduler.ownership.states import Decommission, Transfer, get_lasting_drain
from nodelease.scheduler.planning.results import Scope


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
    bridge = ledger.bridge
    bridge.node_groups, bridge.report_time_s, bridge.warnings = node_groups, ledger.now_s, report.warnings
    if report.max_lifetime_s is not None:
        bridge.max_lifetime_s = report.max_lifetime_s
        _apply_terms(ledger, report)
    bridge.id = report.bridge_id
    _apply_answers(ledger, report.acquisitions)
    apply_transfer_reports(ledger, report.transfers)
    drained_nodes = [
        node
        for node in ledger.iterate_unowned_nodes()
        if node.drain and get_lasting_drain(node.drain) is node.drain and node.description.holder
    ]
    for node in drained_nodes:
        decommission_nodes(ledger, [node], node.drain.reason if node.drain else "")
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


def _apply_terms(ledger: Ledger, report: PoolReport) -> None:
    bridge = ledger.bridge
    if report.guarantee is None and (bridge.guarantee is not None or not bridge.has_terms):
        ledger.request_plan(due_scope=Scope.URGENT)
    bridge.guarantee, bridge.has_terms = report.guarantee, True
    bridge.guarantee_defect = report.guarantee_defect
    apply_maintenances(ledger, report.maintenances)


def _apply_answers(ledger: Ledger, answers: list[AcquisitionReport]) -> None:
    """An answer outlasts a restart of the bridge here, and a failover in the bridge."""
    bridge, requests = ledger.bridge, ledger.demands["urgent"]
    ledger.refresh_indexes()
    bridge.applications = {
        name: a for name, a in bridge.applications.items() if ledger.now_s < a.expiry_time_s
    }
    keys = {*requests, *ledger.demands["reservation"], *(a.key for a in bridge.applications.values())}
    if any(a.refusal and a.key in requests and not bridge.get_refusal(a.key) for a in answers):
        ledger.request_plan(due_scope=Scope.URGENT)
    all_answers = bridge.answers | {answer.key: answer for answer in answers}
    bridge.answers = {key: answer for key, answer in all_answers.items() if key in keys}
    for demand in (requests[key] for key in bridge.answers if key in requests):
        # The batch system's notice would give their tasks `reclaim_grace_s`, whatever the deadline.
        nodes = (ledger.nodes.get(name) for name in bridge.answers[demand.id].nodes)
        preempted_nodes = [
            n for n in nodes if n and isinstance(n.drain, Decommission) and not n.description.is_firm
        ]
        kill_time_s = max(ledger.now_s, min(ledger.now_s + demand.grace_s, demand.acquisition_time_s))
        decommission_nodes(ledger, preempted_nodes, f"for {demand.id}", kill_time_s)


def build_pool_state(ledger: Ledger) -> PoolState:
    missing_count, shortages, surplus_nodes = compute_balance(ledger)
    protected_nodes = list_protected_nodes(ledger)
    needed_nodes = list_needed_nodes(ledger, protected_nodes) if ledger.bridge.guarantee else set()
    surplus_nodes -= needed_nodes
    acquisitions = list_acquisitions(ledger, protected_nodes)
    acquired_names = {name for answer in ledger.bridge.answers.values() for name in answer.nodes}
    replaceable_nodes = list_replaceable_nodes(ledger, protected_nodes) if acquisitions else []
    nodes = []
    for node in ledger.nodes.values():
        if (holder := node.description.holder) is None or is_kept_for_drain(node):
            continue
        if node.quarantine is not None:
            nodes.append(PoolNode(node.name, holder.id, "unreachable"))
        elif isinstance(node.drain, Decommission | Transfer):
            nodes.append(PoolNode(node.name, holder.id, "leaving"))
        else:
            is_spare = holder.is_guaranteed and node not in needed_nodes
            nodes.append(
                PoolNode(node.name, holder.id, "surplus" if node in surplus_nodes else "used", is_spare)
            )
    return PoolState(
        version=ledger.pool_version,
        missing_node_count=None if ledger.count_unreported_nodes() else missing_count,
        nodes=nodes,
        transfers=list_transfers(ledger),
        shortages=shortages,
        drained_nodes=[
            node.name
            for node in ledger.nodes.values()
            if node.drain and node.description.holder and get_lasting_drain(node.drain)
        ],
        acquisitions=acquisitions,
        replaceable_nodes=[node.name for node in replaceable_nodes if node.name not in acquired_names],
        acquired_nodes=sorted(acquired_names),
    )


def list_pool_warnings(ledger: Ledger) -> list[str]:
    if ledger.config.pool is None:
        return []
    reservations, warnings = ledger.demands["reservation"], ledger.bridge.warnings
    silence_s = ledger.now_s - max(ledger.bridge.report_time_s, ledger.elected_time_s)
    if silence_s > BRIDGE_TIMEOUT_S:
        warnings = [
            f"no bridge has called for {silence_s:.0f} s, so the pool cannot grow; see `nodelease slurm run`"
        ]
    counts = ledger.bridge.missing_counts.items()
    return [
        *(describe_shortage(ledger, reservations[id], n) for id, n in counts if id in reservations),
        *warnings,
    ]
