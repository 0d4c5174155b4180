"""Nodes that a pilot has released as faulty.

A pilot's tasks are its user's programs, so its report is limited: it expires after `fault_exclusion_s`, and
one user's reports exclude at most `MAX_FRACTION_PER_USER` of the nodes at a time.
"""

import math

from nodelease.protocol.allocation import Release
from nodelease.scheduler.departures import take_out_of_service
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.pilots import apply_release
from nodelease.scheduler.records import FaultReport

MAX_FRACTION_PER_USER = 0.05  # Rounded up to a whole node.
MAX_DETAIL_LENGTH = 300


def apply_faulty_release(ledger: Ledger, pilot: Pilot, release: Release) -> None:
    """Apply `release`, and give its nodes to no new owner until the report expires."""
    nodes = [pilot.nodes[name] for name in release.nodes if name in pilot.nodes]
    apply_release(ledger, pilot, release)
    nodes = [node for node in nodes if node.record.owner is None and node.record.drain_reason is None]
    if not nodes:
        return
    user = pilot.record.user
    reports = (node.record.fault_report for node in ledger.unowned_nodes.values())
    excluded_count = sum(report is not None and report.user == user for report in reports)
    max_count = min(math.ceil(MAX_FRACTION_PER_USER * len(ledger.nodes)), len(ledger.nodes) - 1)
    reason = f"faulty, reported by {pilot.owner}: {release.detail[:MAX_DETAIL_LENGTH]}"
    for node in nodes[: max(0, max_count - excluded_count)]:
        take_out_of_service(ledger, node, reason)
        node.record.fault_report = FaultReport(user, ledger.now_s + ledger.policy.fault_exclusion_s)
        set_fault_timer(ledger, node)
        ledger.record_event("drained", None, [node], detail=reason)


def set_fault_timer(ledger: Ledger, node: Node) -> None:
    """Resume `node` when its fault report expires, unless a drain or a resumption has replaced the report."""

    def resume_node() -> None:
        if node.record.fault_report is report:
            node.record.fault_report = node.record.drain_reason = None
            ledger.mark_node(node)
            ledger.record_event("resumed", None, [node], detail="the fault report has expired")

    if (report := node.record.fault_report) is not None:
        ledger.set_timer(f"fault/{node.name}", report.expiry_time_s, resume_node)
