"""Nodes that leave: the dismissal of a holder's agent, and the removal of a node from the ledger."""

import math

from nodelease.protocol.errors import ConflictError
from nodelease.protocol.node import NodeReport
from nodelease.scheduler.entities import Node
from nodelease.scheduler.handoff import fail_node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.pilots import reclaim_nodes

LEAVE_TIME_TOLERANCE_S = 0.5  # A smaller change between two reports is delay in transit.


def take_out_of_service(ledger: Ledger, node: Node, reason: str) -> None:
    """Give `node` to no new owner."""
    node.record.drain_reason, node.record.fault_report = reason, None
    ledger.rescind_offer(node)
    ledger.set_home(node, None)
    ledger.mark_node(node)
    if node.record.claimant is not None:
        fail_node(ledger, ledger.claims[node.record.claimant], node)


def apply_leave_time(ledger: Ledger, node: Node, report: NodeReport) -> None:
    """Schedule the dismissal of `node`, so that its pilot has the usual grace before the agent must stop."""
    if report.leave_at_s is None:
        return
    leave_time_s = ledger.now_s + report.leave_at_s - report.clock_s
    if leave_time_s < node.leave_time_s - LEAVE_TIME_TOLERANCE_S:
        node.leave_time_s = leave_time_s
        ledger.set_timer(
            f"leave/{node.name}",
            leave_time_s - ledger.policy.reclaim_grace_s,
            lambda: dismiss_nodes(ledger, [node], "its holder job ends"),
        )


def dismiss_nodes(ledger: Ledger, nodes: list[Node], reason: str) -> None:
    """Have the agents of these holders exit once they are clean. Commands and loans run on."""
    for node in nodes:
        if not node.record.is_dismissed:
            node.record.is_dismissed = True
            take_out_of_service(ledger, node, f"leaving: {reason}")
            if node.record.owner is None:
                ledger.update_node_terms(node)
    leave_time_s = min((node.leave_time_s for node in nodes), default=math.inf)
    kill_time_s = min(ledger.now_s + ledger.policy.reclaim_grace_s, leave_time_s)
    reclaimed = [node for node in nodes if (node.record.reclaim_time_s or math.inf) > kill_time_s]
    reclaim_nodes(ledger, reclaimed, kill_time_s, kill_time_s, reason)


def check_removal(nodes: list[Node]) -> None:
    for node in nodes:
        if node.boot_id is not None:
            raise ConflictError(
                f"node {node.name!r} has a connected agent; drain the node and stop the agent"
            )
        if node.record.owner is not None:
            raise ConflictError(
                f"node {node.name!r} is still owned by {node.record.owner}; drain the node, or end that owner"
            )


def remove_nodes(ledger: Ledger, nodes: list[Node], reason: str) -> None:
    """Forget nodes that have neither an agent nor an owner. One that returns is fenced at a new epoch."""
    for node in nodes:
        take_out_of_service(ledger, node, reason)
        ledger.cancel_timer(f"leave/{node.name}")
        del ledger.nodes[node.name], ledger.unowned_nodes[node.name], ledger.changed_nodes[node.name]
        ledger.reporting_nodes.pop(node.name, None)
        ledger.unreported_names.discard(node.name)
        ledger.delete(node.record)
    if nodes:
        ledger.record_event("removed", None, nodes, detail=reason)
