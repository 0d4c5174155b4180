"""The nodes on which preempted jobs start again as soon as the urgent requests have ended.

A planned start assumes the requests' walltimes. If those exceed a pilot's, its regrowth does not delay it.
"""

from dataclasses import dataclass

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.demands import RESTART_PRIORITY, Demand
from nodelease.scheduler.planning.pools import Pool
from nodelease.scheduler.planning.timeline import Timeline


@dataclass(slots=True)
class RestartSupply:
    pools: set[Pool]
    spare_count: int  # On how many nodes of `pools` pilots may regrow. They can borrow the others.


def compute_restart_supply(ledger: Ledger, supply: Timeline, entries: list[Demand]) -> RestartSupply:
    """`entries` are in the order of the queue."""
    pools, needed_count, now_s = set[Pool](), 0, ledger.now_s
    for demand in entries:
        if demand.priority != RESTART_PRIORITY:
            break
        if (
            demand.id in ledger.waiting
            and ledger.runs[demand.id].record.preemption_count
            and supply.count_possible_nodes(demand, now_s) >= demand.node_count
        ):
            pools.update(supply.list_pools(demand, now_s))
            needed_count += demand.node_count
    urgent_count = loan_count = 0
    for group, nodes in ledger.availability.groups["firm"].items() if pools else ():
        if group.preferred_pilot is None and supply.get_available_time(group) > now_s:
            count = sum(n for pool, n in nodes.count_by_pool(supply.partition).items() if pool in pools)
            urgent_count += count if (group.owner or "").startswith("urgent:") else 0
            loan_count += count if (group.owner or "").startswith("pilot:") else 0
    if not urgent_count and not ledger.demands["urgent"]:  # The planned start is then the earliest one.
        return RestartSupply(set(), 0)
    available_count = supply.count_capacity(list(pools), now_s) + urgent_count + loan_count
    return RestartSupply(pools, available_count - needed_count)
