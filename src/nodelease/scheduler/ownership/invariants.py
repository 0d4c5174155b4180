"""What holds between any two steps. A new leader checks it after the load, and tests after every step."""

from nodelease.protocol.errors import NodeleaseError
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Clean, Granted, Owned, OwnershipState, Reclaiming


class InvariantError(NodeleaseError):
    """The ledger contradicts itself, so this replica must not lead with it."""


def check_invariants(ledger: Ledger) -> None:
    """It delays the first request of a term, so it checks one of the nodes that are only owned alike."""
    owned_nodes, other_nodes = dict[OwnershipState, Node](), list[Node]()
    for node in ledger.nodes.values():
        state = node.state
        if (
            type(state) is Owned
            and state.loan is None
            and state.request is None
            and node.demand_id is None
            and node.offer is None
            and node.name in ledger.owners[state.owner].nodes
        ):
            owned_nodes[state] = node
        else:
            other_nodes.append(node)
    for node in (*other_nodes, *owned_nodes.values()):
        if violation := _find_violation(ledger, node):
            history = ledger.list_transitions(node)
            raise InvariantError(f"node {node.name!r} in {node.state} {violation}, after {history=}")
    for owner in ledger.owners.values():
        name = owner.owner
        if names := [n.name for n in owner.nodes.values() if n.state.owner != name != n.state.request]:
            raise InvariantError(f"{owner.owner} lists the nodes {names}, which it does not own")
    for pilot in ledger.pilots.values():
        if names := [node.name for node in pilot.loaned_nodes.values() if node.state.loan is None]:
            raise InvariantError(f"{pilot.owner} lists the nodes {names} as loans, which they are not")
    for demand_id, handoff in ledger.handoffs.items():
        if names := [node.name for node in handoff.nodes.values() if node.demand_id != demand_id]:
            raise InvariantError(f"the handoff of {demand_id} lists the nodes {names} of another demand")
        if names := [
            n.name
            for n in handoff.ready.values()
            if not (n.is_clean and n.is_usable and n.name in handoff.nodes)
        ]:
            raise InvariantError(
                f"the handoff of {demand_id} counts on the nodes {names}, which are not clean"
            )


def _find_violation(ledger: Ledger, node: Node) -> str | None:
    state = node.state
    if state.epoch > ledger.counters.epoch:
        return f"is after the ledger's epoch {ledger.counters.epoch}"
    if node.demand_id is not None and (node.name not in ledger.handoffs[node.demand_id].nodes or node.offer):
        return f"is offered, or missing from the handoff of {node.demand_id}"
    if isinstance(state, Reclaiming) and (
        state.cause != node.demand_id or not ledger.get_reclaimable_pilot(node)
    ):
        return "is reclaimed without a demand, or from a firm owner"
    if isinstance(state, Clean) and (
        node.report is None or (node.report.state, node.report.epoch) != ("clean", state.epoch)
    ):
        return f"is clean without a proof: {node.report}"
    if isinstance(state, Granted):
        owner = ledger.owners[state.owner]
        if node.name not in owner.nodes or owner.record.state != "running":
            return f"belongs to an owner that is {owner.record.state}, or that does not list it"
        if isinstance(owner, Pilot) and (node.name in owner.loaned_nodes) != (state.loan is not None):
            return "is missing from its pilot's loans, or is listed without being one"
    if state.request is not None:
        run = ledger.open_runs.get(state.request)
        if run is None or node.name not in run.nodes or run.pilot is not ledger.get_pilot_of(node):
            return "is firm for a request that has ended, or that does not list it"
    if node.offer is not None and not (node.is_usable and (node.is_clean or node.offer.kind == "extension")):
        return f"is offered as {node.offer.kind!r}"
    return None
