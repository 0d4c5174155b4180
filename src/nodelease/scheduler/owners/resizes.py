"""Keeps the demand of a pending urgent resize equal to the usable firm nodes that its pilot lacks."""

from collections.abc import Iterable

from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.urgent_pilots import commit_request


def update_resizes(ledger: Ledger, changed_pilots: Iterable[Pilot]) -> None:
    """A pending resize replaces the firm nodes that are quarantined. A new leader awaits their reports."""
    resizes = [(p, run) for p in changed_pilots for run in p.requests.values() if not run.record.nodes]
    for pilot, run in resizes if resizes and not ledger.is_recovering else ():
        request = run.record.urgent.pilot if run.record.urgent else None
        assert request is not None
        lost_names = [node.name for node in pilot.nodes.values() if node.state.request and node.quarantine]
        if set(lost_names) != set(request.lost_nodes):
            request.lost_nodes = lost_names
            ledger.mark_run(run)
            if not run.missing_node_count:
                commit_request(ledger, run, pilot, [], 0)
