"""In a pool, an active reservation outranks the pilots' minimums.

The batch system preempts a pilot's other nodes at any time, which would move its minimum onto reserved ones.
"""

from collections import Counter
from collections.abc import Mapping

from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.constraints import Constraints
from nodelease.scheduler.planning.pools import Partition, Pool


def compute_floors(
    ledger: Ledger, partition: Partition, available_counts: Mapping[Pool, int]
) -> dict[Pilot, int]:
    """Return the nodes that each pilot keeps. `available_counts` has the unowned and reclaimable ones."""
    pilots = (pilot for pilot in ledger.running_pilots.values() if pilot.record.spec.min_nodes)
    floors = {pilot: floor for pilot in pilots if (floor := pilot.min_reclaimable_count)}
    for constraints, needed_count in (
        _count_unused_nodes(ledger).items() if floors and ledger.config.pool else ()
    ):
        index = partition.constraints[constraints]
        needed_count -= sum(
            n for p, n in available_counts.items() if p.health == "usable" and p.matches[index]
        )
        kept_counts = {}  # By pilot: its other usable nodes, and the suitable ones that it keeps.
        for pilot, floor in floors.items():
            counts, usable_counts = Counter[int](), ledger.availability.get_reclaimable_nodes(pilot.owner)
            for pool, count in usable_counts.count_by_pool(partition).items():
                counts[pool.matches[index]] += count if pool.health == "usable" else 0
            kept_counts[pilot] = counts[0], max(0, min(counts[1], floor - counts[0]))
            needed_count += kept_counts[pilot][1]
        for pilot, (other_count, kept_count) in reversed(kept_counts.items()):
            if (count := min(kept_count, needed_count)) > 0:
                floors[pilot], needed_count = other_count + kept_count - count, needed_count - count
    return floors


def _count_unused_nodes(ledger: Ledger) -> Counter[Constraints]:
    """Return the nodes of the active reservations that their users' requests do not have."""
    used_counts, counts = Counter[str](), Counter[Constraints]()
    for run in ledger.open_runs.values():
        if run.record.urgent:
            used_counts[run.record.user] += len(run.transfer.nodes if run.transfer else run.nodes)
    for demand in ledger.demands["reservation"].values():
        if demand.start_time_s <= ledger.now_s:
            used_count = min(demand.node_count, used_counts[demand.user])
            used_counts[demand.user] -= used_count
            counts[demand.constraints] += demand.node_count - used_count
    return counts
