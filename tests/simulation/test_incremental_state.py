"""Under random faults, what the leader keeps incrementally equals what a scan of all nodes gives."""

import math
from collections import Counter

import msgspec

from nodelease.protocol.allocation import AllocationDelta
from nodelease.scheduler.owners import pilots
from nodelease.scheduler.ownership.invariants import check_invariants
from nodelease.scheduler.planning.availability import Availability
from nodelease.scheduler.views import LedgerView
from tests.simulation.faults.runner import run_seed


def sort_grants(allocation):
    return msgspec.structs.replace(allocation, nodes=sorted(allocation.nodes, key=lambda grant: grant.node))


def describe_index(availability):
    availability.refresh()
    groups = {
        group: nodes.by_kind for by_group in availability.groups.values() for group, nodes in by_group.items()
    }
    columns = availability.cost_columns
    arrays = columns.base_costs, columns.penalties, columns.busy_slots, columns.has_expected_ends
    costs = {
        node: (
            columns.owners.keys[columns.owner_ids[i]],
            columns.kinds.keys[columns.kind_ids[i]],
            [a[i] for a in arrays],
        )
        for node, i in columns.nodes.ids.items()
    }
    assert (columns.base_costs < math.inf).sum() == len(costs)
    return groups, costs, availability.all_nodes.by_kind, availability.drained_victims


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
        check_invariants(ledger)
        scanned = Availability()
        for node in ledger.nodes.values():
            scanned.mark_node_dirty(node)
        compare("availability", describe_index(ledger.availability), describe_index(scanned))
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
