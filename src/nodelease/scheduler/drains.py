"""Takes nodes out of service and back, for an administrator, a health hook or a pilot's report of a fault."""

import math

from msgspec.structs import replace

from nodelease.protocol.allocation import Release
from nodelease.protocol.errors import ConflictError, NotFoundError
from nodelease.protocol.resources import NodeSelection
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.pilots import apply_release
from nodelease.scheduler.owners.reservations import report_shortages
from nodelease.scheduler.ownership.states import (
    Decommission,
    Drain,
    FaultExclusion,
    Fenced,
    HealthFailure,
    Transfer,
    get_lasting_drain,
)
from nodelease.scheduler.ownership.transitions import AmendRevocation, apply_event, compute_drain_kill_time

# A pilot's tasks are its user's programs, so one user's reports exclude at most this fraction of the nodes.
MAX_FAULTY_FRACTION_PER_USER = 0.05
MAX_DETAIL_LENGTH = 300


def find_nodes(ledger: Ledger, selection: NodeSelection) -> list[Node]:
    if unknown_names := [name for name in selection.nodes if name not in ledger.nodes]:
        names = ", ".join(map(repr, unknown_names[:10]))
        raise NotFoundError(f"the cluster has no node named {names}; `node list` has the names")
    return [ledger.nodes[name] for name in dict.fromkeys(selection.nodes)]


def drain_nodes(ledger: Ledger, selection: NodeSelection) -> list[Node]:
    nodes = find_nodes(ledger, selection)
    grace_s = ledger.policy.reclaim_grace_s if selection.grace_s is None else selection.grace_s
    for node in nodes:
        kill_time_s = ledger.now_s + grace_s
        if node.drain and compute_drain_kill_time(ledger, node, node.drain) <= kill_time_s:
            kill_time_s = node.drain.kill_time_s
        drain = Drain(selection.reason or "drained by an administrator", kill_time_s)
        if isinstance(node.drain, Decommission):
            ledger.set_drain(node, Decommission(drain.reason, kill_time_s, drain))
        else:
            _set_lasting_drain(ledger, node, drain)
        _limit_notice(ledger, node, kill_time_s)
    ledger.record_event("drained", None, nodes, detail=selection.reason)
    report_shortages(ledger)
    return nodes


def _limit_notice(ledger: Ledger, node: Node, kill_time_s: float) -> None:
    """End a notice period that has begun, such as that of a stopped pilot, by `kill_time_s`."""
    state = node.state
    if isinstance(state, Fenced) and state.signal_time_s < state.kill_time_s > kill_time_s:
        apply_event(ledger, [node], AmendRevocation(kill_time_s))


def resume_nodes(ledger: Ledger, selection: NodeSelection) -> list[Node]:
    nodes = find_nodes(ledger, selection)
    avoiding_pilots = [pilot for pilot in ledger.running_pilots.values() if pilot.avoided_until_s]
    if resumed_nodes := [node for node in nodes if not _stays_unhealthy(node)]:
        ledger.record_event("resumed", None, resumed_nodes)
    for node in nodes:
        _resume_node(ledger, node)
        ledger.lookup_faults.pop(node, None)
        for pilot in avoiding_pilots:
            pilot.avoided_until_s.pop(node.name, None)
    return nodes


def _stays_unhealthy(node: Node) -> bool:
    return bool(node.report and node.report.health_error) and isinstance(node.drain, HealthFailure)


def _resume_node(ledger: Ledger, node: Node) -> None:
    """A node whose latest report has a `health_error` stays drained."""
    if not _stays_unhealthy(node):
        _set_lasting_drain(ledger, node, None)
        apply_health_report(ledger, node, node.report.health_error if node.report else "")


def _set_lasting_drain(ledger: Ledger, node: Node, drain: Drain | None) -> None:
    """A leaving node stays out of service. If its holder has ended, the bridge's report removes it."""
    if isinstance(node.drain, Decommission | Transfer):
        drain = replace(node.drain, next_drain=drain)
    ledger.set_drain(node, drain)


def is_kept_for_drain(node: Node) -> bool:
    """Return whether the node's holder has left, and the ledger has it only to remember a drain."""
    is_absent = node.boot_id is None and node.owner is None
    return is_absent and isinstance(node.drain, Decommission) and node.drain.next_drain is not None


def remove_selected_nodes(ledger: Ledger, selection: NodeSelection) -> list[str]:
    """Return the names of the removed nodes. An unknown name is skipped, so that a retry succeeds."""
    nodes = [ledger.nodes[name] for name in dict.fromkeys(selection.nodes) if name in ledger.nodes]
    for node in nodes:
        if node.boot_id is not None or node.quarantine is None:  # Its greeting may be outstanding.
            raise ConflictError(
                f"node {node.name!r} has a connected agent; drain the node and stop the agent"
            )
        if node.owner is not None:
            raise ConflictError(
                f"node {node.name!r} is still owned by {node.owner}; drain the node, or end that owner"
            )
    remove_nodes(ledger, nodes, selection.reason or "removed by an administrator")
    return [node.name for node in nodes]


def remove_nodes(ledger: Ledger, nodes: list[Node], reason: str) -> None:
    """Forget nodes that have neither an agent nor an owner. One that returns is fenced at a new epoch."""
    for node in nodes:
        ledger.set_drain(node, Drain(reason, ledger.now_s))
        ledger.timers.cancel(f"leave/{node.name}")
        ledger.remove_node(node)
    if nodes:
        ledger.record_event("removed", None, nodes, detail=reason)


def apply_health_report(ledger: Ledger, node: Node, health_error: str) -> None:
    """Drain `node` while its agent reports a failed health hook. Any other drain takes precedence."""
    if health_error and node.drain is None:
        kill_time_s = ledger.now_s + ledger.policy.reclaim_grace_s
        ledger.set_drain(node, HealthFailure(health_error, kill_time_s))
        _limit_notice(ledger, node, kill_time_s)
        ledger.record_event("drained", None, [node], detail=health_error)
    elif health_error and isinstance(node.drain, HealthFailure):
        if node.drain.reason != health_error:
            ledger.set_drain(node, HealthFailure(health_error, node.drain.kill_time_s))
    elif not health_error and isinstance(node.drain, HealthFailure):
        ledger.set_drain(node, None)
        ledger.record_event("resumed", None, [node], detail="its health hooks pass")


def apply_faulty_release(ledger: Ledger, pilot: Pilot, release: Release) -> None:
    """Give the released nodes to no new owner for `fault_exclusion_s`, or at least not to this pilot."""
    nodes = apply_release(ledger, pilot, release)
    user, expiry_time_s = pilot.record.user, ledger.now_s + ledger.policy.fault_exclusion_s
    pilot.avoided_until_s.update((node.name, expiry_time_s) for node in nodes)
    if not (nodes := [node for node in nodes if node.drain is None]):
        return
    ledger.timers.set(f"avoidance/{pilot.name}", expiry_time_s, ledger.request_plan)
    drains = (get_lasting_drain(node.drain) for node in ledger.iterate_unowned_nodes())
    excluded_count = sum(isinstance(drain, FaultExclusion) and drain.user == user for drain in drains)
    max_count = min(math.ceil(MAX_FAULTY_FRACTION_PER_USER * len(ledger.nodes)), len(ledger.nodes) - 1)
    reason = f"faulty, reported by {pilot.owner}: {release.detail[:MAX_DETAIL_LENGTH]}"
    for node in nodes[: max(0, max_count - excluded_count)]:
        ledger.set_drain(node, FaultExclusion(reason, ledger.now_s, user, expiry_time_s))
        set_fault_timer(ledger, node)
        ledger.record_event("drained", None, [node], detail=reason)


def set_fault_timer(ledger: Ledger, node: Node) -> None:
    """Resume `node` when its exclusion expires, unless a drain or a resumption has replaced the exclusion."""

    def resume_node() -> None:
        if get_lasting_drain(node.drain) is drain:
            ledger.record_event("resumed", None, [node], detail="the fault report has expired")
            _resume_node(ledger, node)

    if isinstance(drain := get_lasting_drain(node.drain), FaultExclusion):
        ledger.timers.set(f"fault/{node.name}", drain.expiry_time_s, resume_node)
