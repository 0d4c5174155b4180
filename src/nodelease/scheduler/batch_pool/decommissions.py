"""The decommissioning of a holder's agent, whose exit returns the node to the batch system."""

import math

from nodelease.protocol.node import NodeReport
from nodelease.protocol.pool import Maintenance
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Decommission, get_lasting_drain
from nodelease.scheduler.ownership.transitions import resend_terms

LEAVE_TIME_TOLERANCE_S = 0.5  # A smaller change between two reports is delay in transit.
MAX_FINITE_LIFETIME_S = 180 * 86400.0  # Nodes that stay longer count as permanent, and so are one pool.
MIN_POSTPONEMENT_S = 30.0  # Of a maintenance. A smaller change is delay in transit.


def apply_leave_time(ledger: Ledger, node: Node, report: NodeReport) -> None:
    if report.leave_at_s is not None and report.leave_at_s - report.clock_s < MAX_FINITE_LIFETIME_S:
        _advance_leave_time(ledger, node, ledger.now_s + report.leave_at_s - report.clock_s)


def apply_maintenances(ledger: Ledger, maintenances: list[Maintenance]) -> None:
    """A holder leaves before a maintenance of its node, and stays if that is postponed or cancelled."""
    times_s: dict[str, float] = {}
    for maintenance in sorted(maintenances, key=lambda maintenance: -maintenance.remaining_s):
        times_s.update(dict.fromkeys(maintenance.nodes, ledger.now_s + maintenance.remaining_s))
    previous_times_s, ledger.bridge.maintenance_times_s = ledger.bridge.maintenance_times_s, times_s
    for name in previous_times_s.keys() | times_s.keys():
        if (node := ledger.nodes.get(name)) is None or node.description.holder is None:
            continue
        time_s = times_s.get(name, math.inf)
        if time_s > previous_times_s.get(name, math.inf) + MIN_POSTPONEMENT_S:
            node.leave_time_s = math.inf
            ledger.timers.cancel(f"leave/{name}")
            ledger.availability.mark_node_dirty(node)
            ledger.request_plan(f"the maintenance of node {name} is postponed")
            if node.report is not None:
                apply_leave_time(ledger, node, node.report)
        _advance_leave_time(ledger, node, time_s)


def _advance_leave_time(ledger: Ledger, node: Node, leave_time_s: float) -> None:
    """Schedule the decommissioning of `node`, so that its pilot has its grace before the agent exits."""
    if leave_time_s < node.leave_time_s - LEAVE_TIME_TOLERANCE_S:
        node.leave_time_s = leave_time_s
        ledger.availability.mark_node_dirty(node)
        ledger.request_plan(f"the holder job of node {node.name} ends")
        ledger.timers.set(
            f"leave/{node.name}",
            leave_time_s - ledger.policy.reclaim_grace_s,
            lambda: decommission_nodes(ledger, [node], "its holder job ends"),
        )


def decommission_nodes(
    ledger: Ledger, nodes: list[Node], reason: str, last_kill_time_s: float = math.inf
) -> None:
    """Have the agents of these holders exit once they are clean. Commands and loans run on."""
    for node in nodes:
        drain = node.drain
        kill_time_s = min(ledger.now_s + ledger.policy.reclaim_grace_s, node.leave_time_s, last_kill_time_s)
        kill_time_s = min(kill_time_s, drain.kill_time_s if drain else math.inf)
        if not isinstance(drain, Decommission):
            ledger.set_drain(node, Decommission(f"leaving: {reason}", kill_time_s, get_lasting_drain(drain)))
            if node.owner is None:
                resend_terms(ledger, [node])
        elif kill_time_s < drain.kill_time_s:
            ledger.set_drain(node, Decommission(drain.reason, kill_time_s, drain.next_drain))
