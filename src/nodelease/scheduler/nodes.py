"""Agents: what their reports change."""

import math
from collections.abc import Iterable, Mapping

from nodelease.protocol.node import AgentHello, NodeDescription, NodeReport, RenewNode
from nodelease.scheduler import handoff, isolation
from nodelease.scheduler.batch_pool.decommissions import apply_leave_time
from nodelease.scheduler.drains import apply_health_report, is_kept_for_drain, remove_nodes
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.maintenance import add_node_windows
from nodelease.scheduler.node_sizes import add_node_size
from nodelease.scheduler.owners.log_syncs import apply_log_report
from nodelease.scheduler.owners.pilots import fence_pilot_nodes
from nodelease.scheduler.owners.supervision import (
    apply_rank_report,
    apply_stop_report,
    record_rank_loss,
)
from nodelease.scheduler.ownership.notices import apply_notice_proof
from nodelease.scheduler.ownership.states import (
    DISCONNECTED,
    LOST_COMMAND,
    SILENT,
    Clean,
    Decommission,
    Fenced,
    Granted,
    Quarantine,
)
from nodelease.scheduler.ownership.transitions import (
    SIGTERM,
    AcceptProof,
    DiscardProof,
    apply_event,
    fence_nodes,
    resend_terms,
)
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.records import NodeRecord
from nodelease.scheduler.terms import record_sent_terms

ESTIMATE_TOLERANCE_S = 0.05  # The same estimate moves by the delay of its report.
NOT_CLEAN = "processes of the former owner remain after SIGKILL"


def connect_agent(ledger: Ledger, name: str, hello: AgentHello) -> None:
    if name in ledger.nodes and ledger.nodes[name].boot_id is not None:
        disconnect_agent(ledger, ledger.nodes[name])
    node = ledger.nodes.get(name) or _register_node(ledger, name, hello.description)
    node.boot_id, node.new_description = hello.boot_id, hello.description
    # Otherwise the hello may be from a dead predecessor of the owner's agent, until a report follows it.
    if not isinstance(node.state, Granted) or node.granted_boot_id == hello.boot_id:
        _apply_description(ledger, node, hello.description)


def _register_node(ledger: Ledger, name: str, description: NodeDescription) -> Node:
    node = Node(name, description, Fenced(0, 0, ledger.now_s, ledger.now_s, SIGTERM))
    if (key := NodeRecord(name, description).key) in ledger.outbox.deleted_keys:
        ledger.outbox.deleted_keys.remove(key)  # A commit cannot both delete and put a key.
    if description.holder is None:
        ledger.liveness.unreported_names.add(name)
    ledger.add_node(node)
    add_node_windows(ledger, node)
    fence_nodes(ledger, [node], ledger.now_s)
    return node


def _apply_description(ledger: Ledger, node: Node, description: NodeDescription) -> None:
    if node.description.holder != description.holder:
        node.leave_time_s = math.inf
        ledger.timers.cancel(f"leave/{node.name}")
        if isinstance(node.drain, Decommission):
            ledger.set_drain(node, node.drain.next_drain)
    node.new_description, ledger.node_sizes = None, add_node_size(ledger.node_sizes, description)
    if node.description != description:
        node.description = description
        ledger.availability.mark_description_changed(node)
        ledger.mark_nodes_dirty([node])
        ledger.request_plan(f"node {node.name} has changed")


def disconnect_agent(ledger: Ledger, node: Node) -> None:
    node.boot_id = node.report = node.sent_version = None
    ledger.availability.mark_node_dirty(node)  # The report was part of its cost.
    if node.is_clean:
        apply_event(ledger, [node], DiscardProof())
    if isinstance(node.drain, Decommission) and node.owner is None and not is_kept_for_drain(node):
        remove_nodes(ledger, [node], "its holder job has ended")
    else:
        _quarantine_node(ledger, node, DISCONNECTED)


def _quarantine_node(ledger: Ledger, node: Node, quarantine: Quarantine) -> None:
    if node.quarantine is None:
        ledger.record_event("quarantined", node.owner, [node], detail=quarantine.reason)
    ledger.set_quarantine(node, quarantine)
    ledger.liveness.reporting_nodes.pop(node.name, None)


def quarantine_unreported_nodes(ledger: Ledger) -> None:
    """End the presumption that a node is reachable because its agent had connected, or a handoff had it."""
    for node in ledger.nodes.values():
        if node.quarantine is None and node.report is None:
            ledger.set_quarantine(node, DISCONNECTED)
    ledger.request_plan()


def _quarantine_silent_nodes(ledger: Ledger) -> None:
    while ledger.liveness.reporting_nodes:
        node = next(iter(ledger.liveness.reporting_nodes.values()))
        timeout_time_s = node.last_report_time_s + ledger.timeouts.node_timeout_s
        if timeout_time_s > ledger.now_s:
            ledger.timers.set("silent_nodes", timeout_time_s, lambda: _quarantine_silent_nodes(ledger))
            return
        _quarantine_node(ledger, node, SILENT)


def _record_liveness(ledger: Ledger, nodes: list[Node], nonce: float | None) -> None:
    ledger.liveness.record_reports(nodes, nonce, ledger.now_s)
    for node in nodes if ledger.liveness.isolation_check else ():
        if ledger.liveness.isolation_check is not None:
            isolation.record_answer(ledger, ledger.liveness.isolation_check, node)
    if ledger.liveness.probed_nodes:
        ledger.liveness.probed_nodes.difference_update(nodes)
        if not ledger.liveness.probed_nodes:
            ledger.request_plan(due_scope=Scope.URGENT)
    if "silent_nodes" not in ledger.timers:
        _quarantine_silent_nodes(ledger)


def apply_report(
    ledger: Ledger,
    nodes: list[Node],
    shared_report: NodeReport,
    expired_epoch: int = 0,
    variants: Mapping[str, NodeReport] = {},
) -> None:
    """Apply the reports that `nodes` have sent. The arguments are those of their `SetReport`."""
    report = shared_report
    heard_times_s = [node.last_report_time_s for node in nodes]
    _record_liveness(ledger, nodes, report.nonce)
    progressing_nodes = _apply_proofs(ledger, nodes, report)
    empty_time_s = -math.inf if report.exit_estimate_s is None else ledger.now_s + report.exit_estimate_s
    is_healthy = report.state in ("owned", "clean") and not (report.is_stopping or report.health_error)
    is_healthy &= report.leave_at_s is None
    for node, heard_time_s in zip(nodes, heard_times_s, strict=True):
        report = variants.get(node.name, shared_report)
        if node.new_description is not None:
            _apply_description(ledger, node, node.new_description)
        if report.teardown_ms != (node.report.teardown_ms if node.report else 0):
            ledger.availability.mark_node_dirty(node)
        if empty_time_s > node.expected_empty_time_s + ESTIMATE_TOLERANCE_S:
            progressing_nodes.add(node)
        node.report, node.expected_empty_time_s = report, empty_time_s
        if not is_healthy or node.quarantine is not None or node.drain or type(node.state) is Fenced:
            _apply_health(ledger, node, report)
        if node.name in ledger.syncing_runs:
            apply_log_report(ledger, node, report)
        if node.name in ledger.stopping_runs:
            apply_stop_report(ledger, node, report, heard_time_s)
        if report.epoch > (state := node.state).epoch:
            ledger.skip_epochs(report.epoch)
            end_ownership(ledger, node, f"the agent is at epoch {report.epoch}, after the ledger")
        elif state.owner is not None:
            if expired_epoch == state.epoch:
                node.sent_version = None
            _apply_owned_report(ledger, node, state, report, heard_time_s)
        if node.sent_version != ((state := node.state).epoch, state.version):
            ledger.outbox.nodes[node] = None
        is_steady = is_healthy and report.epoch == state.epoch and report.nonce is not None
        node.steady_state = state if is_steady else None
    handoff.apply_answers(ledger, nodes, progressing_nodes)


def _apply_health(ledger: Ledger, node: Node, report: NodeReport) -> None:
    apply_leave_time(ledger, node, report)
    if report.state == "faulty":
        _quarantine_node(ledger, node, Quarantine("faulty", report.detail or NOT_CLEAN))
    elif report.is_stopping and report.state == "clean":  # The proof serves only the former owner.
        _quarantine_node(ledger, node, DISCONNECTED)
    elif _is_running_lost_command(ledger, node):
        ledger.set_quarantine(node, LOST_COMMAND)
    elif node.quarantine == SILENT and node.answered_time_s < node.question_time_s:  # It may only send.
        ledger.send_probes([node])
    elif node.quarantine is not None:
        ledger.set_quarantine(node, None)
    if report.health_error or node.drain:
        apply_health_report(ledger, node, report.health_error)


def apply_heartbeats(ledger: Ledger, names: Iterable[str]) -> None:
    """Apply each node's latest report again. If the node has not changed either, only its liveness does."""
    now_s, nodes, move_to_end = ledger.now_s, ledger.nodes, ledger.liveness.reporting_nodes.move_to_end
    asked_nodes = ledger.liveness.probed_nodes.union(
        ledger.liveness.isolation_check.sample if ledger.liveness.isolation_check else ()
    )
    for name in names:
        node = nodes[name]
        if (
            node.state is node.steady_state
            and node.quarantine is None
            and node.drain is None
            and (node.demand_id is None or name in ledger.handoffs[node.demand_id].ready)
            and now_s < node.refresh_time_s
            and node not in asked_nodes
        ):
            node.last_report_time_s = now_s
            move_to_end(name)
        elif node.report is not None:
            apply_report(ledger, [node], node.report)


def _apply_proofs(ledger: Ledger, nodes: list[Node], report: NodeReport) -> set[Node]:
    """Return the nodes that have gained or lost their proof."""
    proven_epoch = report.epoch if report.state == "clean" else None
    proven_nodes = [node for node in nodes if node.state.epoch == proven_epoch and type(node.state) is Fenced]
    unproven_nodes = [
        node for node in nodes if type(node.state) is Clean and node.state.epoch != proven_epoch
    ]
    if proven_nodes:
        apply_event(ledger, proven_nodes, AcceptProof(report.epoch))
    for node in proven_nodes if ledger.notice_proof_times_s else ():
        apply_notice_proof(ledger, node)
    for node in unproven_nodes:
        apply_event(ledger, [node], DiscardProof())
        ledger.withhold_node(node)
    if unproven_nodes or any(node.demand_id is None for node in proven_nodes):
        ledger.request_plan()
    return {*proven_nodes, *unproven_nodes}


def _is_running_lost_command(ledger: Ledger, node: Node) -> bool:
    """Only `supervision` fences a node with a later signal time. A handoff would move it earlier."""
    margin_s = ledger.timeouts.leader_timeout_s  # A failover can set cluster time back.
    return isinstance(node.state, Fenced) and node.state.signal_time_s > ledger.now_s + margin_s


def _apply_owned_report(
    ledger: Ledger, node: Node, grant: Granted, report: NodeReport, heard_time_s: float
) -> None:
    """`heard_time_s` is that of the node's previous report."""
    owner = ledger.owners[grant.owner]
    if node.granted_boot_id != node.boot_id:
        if isinstance(owner, Run) and report.exit_code is not None and report.command_epoch == grant.epoch:
            apply_rank_report(ledger, owner, node, report)
        if node.owner is not None:
            end_ownership(ledger, node, "the agent restarted", heard_time_s)
    elif report.state == "faulty" and report.epoch == grant.epoch:
        end_ownership(ledger, node, report.detail, heard_time_s)
    elif report.epoch == grant.epoch:
        if node.sent_version is None and report.version == grant.version:
            record_sent_terms(ledger, [node])
            if isinstance(owner, Pilot):
                ledger.send("agent", node.name, RenewNode(grant.epoch, math.inf))
        elif ledger.now_s >= node.refresh_time_s:
            node.refresh_time_s = math.inf
            resend_terms(ledger, [node])
        if isinstance(owner, Run):
            apply_rank_report(ledger, owner, node, report)
        if node.owner is None:
            return
        if report.state != "owned":
            end_ownership(ledger, node, report.end_reason or report.state, heard_time_s)


def end_ownership(ledger: Ledger, node: Node, reason: str, heard_time_s: float | None = None) -> None:
    """`heard_time_s` is that of the last report before the loss. The default is the latest report's."""
    owner = ledger.owners[node.owner] if node.owner else None
    if isinstance(owner, Pilot):
        fence_pilot_nodes(ledger, owner, [node], ledger.now_s, is_lost=True)
    else:
        fence_nodes(ledger, [node], ledger.now_s)
    if owner is not None and reason != "end_time":
        ledger.record_event("lost", owner.owner, [node], detail=reason)
        ledger.request_plan(f"{owner.owner} has lost node {node.name}")
    if isinstance(owner, Run):
        record_rank_loss(
            ledger, owner, node, node.last_report_time_s if heard_time_s is None else heard_time_s
        )
        ledger.save(owner.record)


def record_restore(ledger: Ledger) -> bool:
    """In the first term after a restore, enclose the period that the backup lacks in two events.

    Return whether this is that term.
    """
    counters = ledger.counters
    if is_first_term := counters.sequence < ledger.generation_base == counters.epoch:
        counters.sequence = ledger.generation_base  # Readers may have seen those that followed the backup.
        nodes = [node for node in ledger.nodes.values() if node.owner is not None]
        ledger.record_event("backup_ended", None, nodes, detail="the store was restored to this time")
        ledger.events[-1].time_s = ledger.leaderless_period_s[0]
        ledger.record_event("restored", None, detail="the events since the backup are lost")
    return is_first_term


def end_restored_grants(ledger: Ledger) -> None:
    """End the grants of earlier generations. A backup lacks what has started under them since."""
    if not ledger.generation_base:
        return
    for node in list(ledger.nodes.values()):
        if isinstance(node.state, Granted) and node.state.epoch < ledger.generation_base:
            end_ownership(ledger, node, "the store was restored")
