"""Under random faults, what the leader keeps incrementally equals what a scan of all nodes gives."""

from collections import Counter

import msgspec

from nodelease.protocol.allocation import AllocationDelta
from nodelease.scheduler import pilots
from nodelease.scheduler.views import LedgerView
from tests.simulation.faults.runner import run_seed


def sort_grants(allocation):
    return msgspec.structs.replace(allocation, nodes=sorted(allocation.nodes, key=lambda grant: grant.node))


def test_deltas_and_indexes_match_a_full_scan(monkeypatch):
    build_update, allocations, counts, mismatches = pilots.build_allocation_update, {}, Counter(), []

    def compare(name, actual, expected):
        if actual != expected:
            mismatches.append((name, actual, expected))

    def check_update(ledger, pilot):
        allocation = update = build_update(ledger, pilot)
        if isinstance(update, AllocationDelta):
            compare("base_version", update.base_version, allocations[pilot].version)
            allocation = update.apply_to(allocations[pilot])
            counts.update(
                removed=len(update.removed_nodes), omitted=len(pilot.nodes) - len(update.allocation.nodes)
            )
        allocations[pilot], nodes = allocation, pilot.nodes.values()
        compare(
            "allocation", sort_grants(allocation), sort_grants(pilots.build_allocation(ledger, pilot, nodes))
        )
        compare("regular", pilot.list_regular_nodes(), [n for n in nodes if n.is_kept and n.is_usable])
        compare("loaned", set(pilot.list_loaned_nodes()), {n for n in nodes if n.record.loan_id})
        compare("reclaimed", set(pilot.list_reclaimed_nodes()), {n for n in nodes if n.record.reclaim_time_s})
        compare("kept", pilot.count_kept_nodes(), len(pilot.list_kept_nodes()))
        view = LedgerView(ledger, 0.0)
        states = Counter(node.state for node in view.list_nodes())
        compare("node_counts", view.build_status("").node_counts, dict(states))
        counts.update(states)
        return update

    monkeypatch.setattr(pilots, "build_allocation_update", check_update)
    for seed in range(4):
        assert run_seed(seed).failed_check is None
    assert mismatches[:1] == []
    assert min(counts[name] for name in ("removed", "omitted", "owned", "draining", "quarantined")) > 0
