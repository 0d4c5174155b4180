"""Agents: what their reports change, and the grant or revocation that each should have."""

import math

from nodelease.protocol.clock import PeerClock
from nodelease.protocol.errors import NotFoundError
from nodelease.protocol.node import (
    AgentHello,
    Grant,
    NodeDescription,
    NodeReport,
    RenewNode,
    Revoke,
)
from nodelease.protocol.resources import NodeSelection
from nodelease.scheduler.departures import apply_leave_time, check_removal, remove_nodes, take_out_of_service
from nodelease.scheduler.entities import DISCONNECTED, NOT_CLEAN, SILENT, Node, Pilot, Run
from nodelease.scheduler.handoff import fail_node, note_report
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.node_sizes import add_node_size
from nodelease.scheduler.pilots import derive_credential, enforce_node_limit, reclaim_nodes
from nodelease.scheduler.records import NodeRecord
from nodelease.scheduler.runs import add_run_terms
from nodelease.scheduler.supervision import apply_rank_report, apply_stop_report, end_rank

RENEWAL_FRACTION = 0.75  # A node lease is renewed when less than this fraction of it remains.
REFRESH_FRACTION = 0.05
MIN_REFRESHED_DURATION_S = 300.0
LOST_COMMAND = "it still runs a command that was declared lost"


def connect_agent(ledger: Ledger, name: str, hello: AgentHello) -> None:
    if name in ledger.nodes and ledger.nodes[name].boot_id is not None:
        disconnect_agent(ledger, ledger.nodes[name])
    node = ledger.nodes.get(name)
    if node is None:
        node = ledger.nodes[name] = Node(name, NodeRecord(name, hello.description))
        if node.record.key in ledger.deleted_keys:  # A commit cannot both delete and put a key.
            ledger.deleted_keys.remove(node.record.key)
        if node.holder is None:
            ledger.unreported_names.add(name)
        ledger.fence_node(node, ledger.now_s)
    node.boot_id, node.clock, node.new_description = hello.boot_id, PeerClock(), hello.description
    # Otherwise the hello may be from a dead predecessor of the owner's agent, until a report follows it.
    if node.record.owner is None or node.record.boot_id == hello.boot_id:
        _apply_description(ledger, node, hello.description)


def _apply_description(ledger: Ledger, node: Node, description: NodeDescription) -> None:
    if node.holder != description.holder:
        node.leave_time_s = math.inf
        ledger.cancel_timer(f"leave/{node.name}")
        if node.record.is_dismissed:
            node.record.is_dismissed, node.record.transfer, node.record.drain_reason = False, None, None
    node.new_description, ledger.node_sizes = None, add_node_size(ledger.node_sizes, description)
    if node.record.description != description:
        node.record.description = description
        ledger.mark_node(node)


def disconnect_agent(ledger: Ledger, node: Node) -> None:
    node.boot_id = node.report = node.sent_version = None
    if node.record.is_dismissed and node.record.owner is None:
        remove_nodes(ledger, [node], "its holder job has ended")
    else:
        _quarantine_node(ledger, node, DISCONNECTED)


def _quarantine_node(ledger: Ledger, node: Node, problem: str) -> None:
    """Give the node to nobody until it reports. Silence ends no ownership: its owner may still reach it."""
    if node.problem is None:
        ledger.record_event("quarantined", node.record.owner, [node], detail=problem)
    ledger.set_problem(node, problem)
    ledger.reporting_nodes.pop(node.name, None)
    ledger.rescind_offer(node)
    ledger.request_plan()
    if node.record.claimant is not None:
        fail_node(ledger, ledger.claims[node.record.claimant], node)


def _quarantine_silent_nodes(ledger: Ledger) -> None:
    while ledger.reporting_nodes:
        node = next(iter(ledger.reporting_nodes.values()))
        timeout_time_s = node.last_report_time_s + ledger.timeouts.node_timeout_s
        if timeout_time_s > ledger.now_s:
            ledger.set_timer("silent_nodes", timeout_time_s, lambda: _quarantine_silent_nodes(ledger))
            return
        _quarantine_node(ledger, node, SILENT)
        # Only when the majority is lost, so that replicas do not take turns while the nodes are down.
        ledger.is_partitioned |= len(ledger.reporting_nodes) == (len(ledger.nodes) - 1) // 2


def apply_report(ledger: Ledger, node: Node, report: NodeReport) -> None:
    if node.new_description is not None:
        _apply_description(ledger, node, node.new_description)
    record, was_available = node.record, node.problem is None and node.is_clean
    node.report, node.last_report_time_s = report, ledger.now_s
    if node.name in ledger.unreported_names:
        ledger.unreported_names.remove(node.name)
        ledger.first_report_time_s = ledger.now_s
    node.clock.record_reading(report.clock_s, ledger.now_s)
    apply_leave_time(ledger, node, report)
    ledger.reporting_nodes[node.name] = node
    ledger.reporting_nodes.move_to_end(node.name)
    if not ledger.has_timer("silent_nodes"):
        _quarantine_silent_nodes(ledger)
    if report.state == "faulty":
        _quarantine_node(ledger, node, report.detail or NOT_CLEAN)
    elif _is_running_lost_command(ledger, node):
        ledger.set_problem(node, LOST_COMMAND)
    elif node.problem is not None and not (node.problem == NOT_CLEAN and report.state == "draining"):
        ledger.set_problem(node, None)
        ledger.request_plan()

    apply_stop_report(ledger, node, report)
    if report.epoch > record.epoch:
        ledger.counters.epoch = max(ledger.counters.epoch, report.epoch)
        end_ownership(ledger, node, f"the agent is at epoch {report.epoch}, after the ledger")
    elif record.owner is not None:
        _apply_owned_report(ledger, node, report, ledger.owners[record.owner])
    elif node.is_clean and not was_available:
        ledger.request_plan()
    if node.sent_version != (record.epoch, record.version):
        ledger.changed_nodes[node.name] = node
    if record.claimant is not None:
        note_report(ledger, ledger.claims[record.claimant], node)


def _is_running_lost_command(ledger: Ledger, node: Node) -> bool:
    """Only `supervision` fences a node with a later signal time. A handoff would move it earlier."""
    margin_s = ledger.timeouts.leader_timeout_s  # A failover can set cluster time back.
    return (
        node.record.owner is None
        and not node.is_clean
        and node.record.signal_time_s > ledger.now_s + margin_s
    )


def _apply_owned_report(ledger: Ledger, node: Node, report: NodeReport, holder: Pilot | Run) -> None:
    record = node.record
    if record.boot_id != node.boot_id:
        end_ownership(ledger, node, "the agent restarted")
    elif report.state == "faulty":
        end_ownership(ledger, node, report.detail)
    elif report.epoch == record.epoch:
        if node.sent_version is None and report.version == record.version:
            note_sent_version(ledger, node)
        elif ledger.now_s >= node.refresh_time_s:
            node.refresh_time_s = math.inf
            ledger.update_node_terms(node)
        if isinstance(holder, Run):
            apply_rank_report(ledger, holder, node, report)
        if record.owner is None:
            return
        if report.state != "owned":
            end_ownership(ledger, node, report.end_reason or report.state)
        elif report.lease_until_s is not None:
            lease_s = ledger.timeouts.node_lease_s
            if report.lease_until_s - report.clock_s < RENEWAL_FRACTION * lease_s:
                ledger.send("agent", node.name, RenewNode(record.epoch, report.clock_s + lease_s))


def note_sent_version(ledger: Ledger, node: Node) -> None:
    """Note that the agent has the present terms.

    The allowance for clock drift makes a distant end time early by up to 17 s a day, so it is sent again
    when it is near.
    """
    record = node.record
    node.sent_version = (record.epoch, record.version)
    remaining_s = record.end_time_s - ledger.now_s
    is_distant = record.owner is not None and remaining_s > MIN_REFRESHED_DURATION_S
    node.refresh_time_s = record.end_time_s - REFRESH_FRACTION * remaining_s if is_distant else math.inf


def end_ownership(ledger: Ledger, node: Node, reason: str) -> None:
    holder = ledger.owners[node.record.owner] if node.record.owner else None
    ledger.fence_node(node, ledger.now_s)
    if holder is not None and reason != "end_time":
        ledger.record_event("lost", holder.owner, [node], detail=reason)
    if isinstance(holder, Run):
        end_rank(ledger, holder, node, "lost")
        ledger.save(holder.record)


def build_node_message(ledger: Ledger, node: Node) -> Grant | Revoke:
    """Return the desired state of the node's agent, with every time on the agent's clock."""
    record, convert_time = node.record, node.clock.convert_time
    if record.owner is None:
        return Revoke(
            record.epoch,
            convert_time(record.signal_time_s),
            convert_time(record.kill_time_s),
            record.signal_number,
            node.holder.id if node.holder and record.is_dismissed else "",
        )
    holder, end_time_s = ledger.owners[record.owner], record.end_time_s
    if record.loan_id is not None and record.loan_clock_id not in (None, ledger.clock_id):
        # Cluster time may have lost a part of an outage. The agent keeps the end that it has, if any.
        end_time_s = min(end_time_s, ledger.now_s)
    grant = Grant(
        record.epoch,
        record.version,
        record.boot_id,
        record.owner,
        holder.record.user,
        convert_time(end_time_s),
        is_loan=record.loan_id is not None,
    )
    if isinstance(holder, Pilot):
        grant.lease_until_s = convert_time(ledger.now_s + ledger.timeouts.node_lease_s)
        grant.queue_id, grant.incarnation = holder.record.queue_id, holder.record.incarnation_number
        grant.credential = derive_credential(holder, node)
        grant.notice_s = holder.record.spec.get_end_notice_s(is_loan=grant.is_loan)
        grant.signal_number = holder.record.spec.signal_number
        grant.signal_target = holder.record.spec.signal_target
    else:
        add_run_terms(ledger, holder, node, grant)
    return grant


def _find_nodes(ledger: Ledger, selection: NodeSelection) -> list[Node]:
    if unknown_names := [name for name in selection.nodes if name not in ledger.nodes]:
        raise NotFoundError(f"the cluster has no node named {unknown_names[:10]}; `node list` has the names")
    return [ledger.nodes[name] for name in dict.fromkeys(selection.nodes)]


def drain_nodes(ledger: Ledger, selection: NodeSelection) -> list[Node]:
    """Give the nodes to no new owner. Pilots lose them after the grace; commands and loans run on."""
    nodes = _find_nodes(ledger, selection)
    for node in nodes:
        take_out_of_service(ledger, node, selection.reason or "drained by an administrator")
    grace_s = ledger.policy.reclaim_grace_s if selection.grace_s is None else selection.grace_s
    reclaim_nodes(ledger, nodes, ledger.now_s + grace_s, ledger.now_s + grace_s, "for a drain")
    ledger.record_event("drained", None, nodes, detail=selection.reason)
    return nodes


def resume_nodes(ledger: Ledger, selection: NodeSelection) -> list[Node]:
    nodes = _find_nodes(ledger, selection)
    for node in nodes:
        if not node.record.is_dismissed and node.record.transfer is None:
            was_drained, node.record.drain_reason = node.record.drain_reason is not None, None
            node.record.fault_report = None
            ledger.mark_node(node)
            if was_drained and (pilot := ledger.get_pilot_of(node)):
                ledger.cancel_reclaim(node)
                enforce_node_limit(ledger, pilot)
    ledger.record_event("resumed", None, nodes)
    return nodes


def remove_selected_nodes(ledger: Ledger, selection: NodeSelection) -> list[str]:
    """Return the names of the removed nodes. An unknown name is skipped, so that a retry succeeds."""
    nodes = [ledger.nodes[name] for name in dict.fromkeys(selection.nodes) if name in ledger.nodes]
    check_removal(nodes)
    remove_nodes(ledger, nodes, selection.reason or "removed by an administrator")
    return [node.name for node in nodes]
