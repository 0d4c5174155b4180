"""The decommissioning of a holder's agent, whose exit returns the node to the batch system."""

import math

from nodelease.protocol.node import NodeReport
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Decommission, get_lasting_drain
from nodelease.scheduler.ownership.transitions import resend_terms

LEAVE_TIME_TOLERANCE_S = 0.5  # A smaller change between two reports is delay in transit.


def apply_leave_time(ledger: Ledger, node: Node, report: NodeReport) -> None:
    """Schedule the decommissioning of `node`, so that its pilot has its grace before the agent exits."""
    if report.leave_at_s is None:
        return
    leave_time_s = ledger.now_s + report.leave_at_s - report.clock_s
    if leave_time_s < node.leave_time_s - LEAVE_TIME_TOLERANCE_S:
        node.leave_time_s = leave_time_s
        ledger.availability.mark_node_dirty(node)
        ledger.request_plan(f"the holder job of node {node.name} ends")
        ledger.timers.set(
            f"leave/{node.name}",
            leave_time_s - ledger.policy.reclaim_grace_s,
            lambda: decommission_nodes(ledger, [node], "its holder job ends"),
        )


def decommission_nodes(ledger: Ledger, nodes: list[Node], reason: str) -> None:
    """Have the agents of these holders exit once they are clean. Commands and loans run on."""
    for node in nodes:
        drain = node.drain
        kill_time_s = min(ledger.now_s + ledger.policy.reclaim_grace_s, node.leave_time_s)
        kill_time_s = min(kill_time_s, drain.kill_time_s if drain else math.inf)
        if not isinstance(drain, Decommission):
            ledger.set_drain(node, Decommission(f"leaving: {reason}", kill_time_s, get_lasting_drain(drain)))
            if node.owner is None:
                resend_terms(ledger, node)
        elif kill_time_s < drain.kill_time_s:
            ledger.set_drain(node, Decommission(drain.reason, kill_time_s, drain.next_drain))
