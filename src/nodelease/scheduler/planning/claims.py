"""Which nodes the plan that is being made has given away, and what each pilot can still lose."""

import functools
import itertools
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from nodelease.scheduler.entities import Node, Pilot, split_by_terms
from nodelease.scheduler.handoff_state import Handoff
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Clean, Granted, Reclaiming
from nodelease.scheduler.planning.constraints import NodeKind
from nodelease.scheduler.planning.cost_columns import Floats
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts

Batch = list[Node]  # At least one. A plan cannot tell them apart, so it reads only the first.

_get_batch_fields = attrgetter("expected_empty_time_s", "demand_id")


@dataclass(slots=True, eq=False)
class Source:
    """What one pilot can lose to a demand."""

    pilot: Pilot
    max_count: int
    max_counts: PoolCounts


class PilotColumns(NamedTuple):
    """Each has one item for each id of `CostColumns.owners`."""

    pilots: list[Pilot | None]  # None if it does not run.
    notices_s: Floats
    # Costs are not stored. Until a pilot reports them, each of its nodes may have a task as old as the pilot.
    unreported_costs: Floats


class Claims:
    """Each node's demand while a plan is made. A node of an unfinished demand can still go to another."""

    def __init__(self, ledger: Ledger, partition: Partition) -> None:
        self._ledger, self._partition = ledger, partition
        self.demand_ids: dict[Node, str] = {}
        self.unfinished_nodes: dict[Node, None] = {}
        self._victim_counts: dict[Pilot, Counter[Pool]] = defaultdict(Counter)
        self._cost_ids = ledger.availability.cost_columns.nodes.ids
        # By those ids: whether the node is in `demand_ids`.
        self.victim_mask = np.zeros(len(ledger.availability.cost_columns.base_costs), bool)
        self._previous_batches: dict[str, list[Batch]] = {}  # By demand.
        # By the id of a set of nodes: those that are not read yet, and those that were unclaimed when read.
        self._scans: dict[int, tuple[Iterator[Node], dict[Node, None]]] = {}
        self._skipped_nodes: dict[
            Node, dict[Node, None]
        ] = {}  # With the scan's nodes, to which each returns.

    @functools.cached_property
    def pilot_columns(self) -> PilotColumns:
        ledger = self._ledger
        owners = ledger.availability.cost_columns.owners.keys
        pilots = [ledger.running_pilots.get(owner.removeprefix("pilot:")) for owner in owners]
        notices_s = [pilot.record.spec.notice_s if pilot else 0.0 for pilot in pilots]
        ages_s = [
            ledger.now_s - (pilot.record.start_time_s or 0.0) if pilot and pilot.has_unknown_costs else 0.0
            for pilot in pilots
        ]
        return PilotColumns(pilots, np.array(notices_s), np.array(ages_s))

    def get_pool(self, node: Node) -> Pool:
        return self._partition[self._ledger.availability.kinds[node]]

    def count_by_pool(self, nodes: Iterable[Node]) -> Counter[Pool]:
        return self._ledger.availability.count_by_pool(nodes, self._partition)

    def add_node(self, node: Node, demand_id: str) -> None:
        self.demand_ids[node] = demand_id
        if pilot := self._ledger.get_reclaimable_pilot(node):
            self._victim_counts[pilot][self.get_pool(node)] += 1
            self.victim_mask[self._cost_ids[node]] = True

    def add_batch(self, batch: Batch, demand_id: str) -> None:
        if len(batch) == 1:
            self.add_node(batch[0], demand_id)
        elif pilot := self._ledger.get_reclaimable_pilot(batch[0]):
            self.add_victims(batch, {pilot: {self.get_pool(batch[0]): len(batch)}}, demand_id)
        else:
            self.demand_ids.update(zip(batch, itertools.repeat(demand_id)))

    def add_victims(
        self, nodes: Collection[Node], counts: Mapping[Pilot, PoolCounts], demand_id: str
    ) -> None:
        """Add reclaimable `nodes`, of which each pilot has `counts`."""
        self.demand_ids.update(zip(nodes, itertools.repeat(demand_id)))
        self._set_mask(nodes, is_claimed=True)
        for pilot, pool_counts in counts.items():
            self._victim_counts[pilot].update(pool_counts)

    def remove_node(self, node: Node) -> None:
        self.remove_batch([node])

    def remove_batch(self, batch: Batch) -> None:
        self.reveal_nodes(batch)
        for node in batch if self.unfinished_nodes else ():
            self.unfinished_nodes.pop(node, None)
        if pilot := self._ledger.get_reclaimable_pilot(batch[0]):
            self._victim_counts[pilot][self.get_pool(batch[0])] -= len(batch)

    def remove_nodes(self, nodes: list[Node]) -> None:
        for batch in self.split_batches(nodes):
            self.remove_batch(batch)

    def split_batches(self, nodes: list[Node]) -> list[Batch]:
        """Return the sequences of consecutive nodes that have the same kind, terms and demand."""
        kinds = map(self._ledger.availability.kinds.__getitem__, nodes)
        return [batch for _, batch in split_by_terms(nodes, kinds, map(_get_batch_fields, nodes))]

    def hide_nodes(self, nodes: Iterable[Node]) -> list[Node]:
        """Make `nodes` look claimed until `reveal_nodes`, and return those that were not."""
        hidden_nodes = sorted((node for node in nodes if node not in self.demand_ids), key=lambda n: n.name)
        self.demand_ids.update(dict.fromkeys(hidden_nodes, ""))
        self._set_mask(hidden_nodes, is_claimed=True)
        return hidden_nodes

    def reveal_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            del self.demand_ids[node]
            if (read_nodes := self._skipped_nodes.pop(node, None)) is not None:
                read_nodes[node] = None
        self._set_mask(nodes, is_claimed=False)

    def _set_mask(self, nodes: Iterable[Node], *, is_claimed: bool) -> None:
        if ids := [index for index in map(self._cost_ids.get, nodes) if index is not None]:
            self.victim_mask[ids] = is_claimed

    def iterate_unclaimed_nodes(self, nodes: dict[Node, None]) -> Iterator[Node]:
        """A claimed node is read once, so that a demand does not scan the nodes of all before it."""
        if id(nodes) not in self._scans:
            self._scans[id(nodes)] = iter(nodes), {}
        unread_nodes, read_nodes = self._scans[id(nodes)]
        for node in itertools.chain(list(read_nodes), unread_nodes):
            if node in self.demand_ids:
                read_nodes.pop(node, None)
                self._skipped_nodes[node] = read_nodes
            else:
                read_nodes[node] = None
                yield node

    def list_previous_nodes(self, demand_id: str) -> list[Node]:
        """Return the nodes that the previous plan gave to the demand, unless this one has given them away."""
        handoff = self._ledger.handoffs.get(demand_id)
        nodes = handoff.nodes.values() if handoff else ()
        return [node for node in nodes if self.demand_ids.get(node, demand_id) == demand_id]

    def list_previous_batches(self, demand_id: str) -> list[Batch]:
        """Return the same nodes as `list_previous_nodes`."""
        if (handoff := self._ledger.handoffs.get(demand_id)) is None:
            return []
        if demand_id not in self._previous_batches:
            self._previous_batches[demand_id] = _group_nodes(handoff, self._ledger.availability.kinds)
        get_demand_id, has_no_claim = self.demand_ids.get, self.demand_ids.keys().isdisjoint
        batches = (
            batch if has_no_claim(batch) else [n for n in batch if get_demand_id(n, demand_id) == demand_id]
            for batch in self._previous_batches[demand_id]
        )
        return list(filter(None, batches))

    def count_previous_nodes(self, demand_id: str) -> Counter[Pool]:
        counts = Counter[Pool]()
        for batch in self.list_previous_batches(demand_id):
            counts[self.get_pool(batch[0])] += len(batch)
        return counts

    def has_previous_demand(self, node: Node) -> bool:
        """Return whether the previous plan gave `node` to a demand that still exists."""
        if node.demand_id is None:
            return False
        demands = self._ledger.demands
        return (
            node.demand_id in demands["urgent"]
            or node.demand_id in demands["entry"]
            or node.demand_id.startswith("growth:")
        )

    def protect_previous_nodes(self, demand_id: str, limits: Mapping[Pool, int] | None = None) -> None:
        """Keep them, or those within `limits`, from the demands that are served before this one."""
        batches, counts = self.list_previous_batches(demand_id), Counter(limits)
        for batch in batches if limits is None else sorted(batches, key=lambda batch: not batch[0].is_clean):
            if limits is not None:
                batch = batch[: counts[pool := self.get_pool(batch[0])]]
                counts[pool] -= len(batch)
            if batch:
                self.add_batch(batch, demand_id)
                self.unfinished_nodes.update(dict.fromkeys(batch))

    def release_previous_nodes(self, demand_id: str) -> list[Batch]:
        batches = self.list_previous_batches(demand_id)
        for batch in batches:
            if claimed_nodes := list(filter(self.demand_ids.__contains__, batch)):
                self.remove_batch(claimed_nodes)
        return batches

    def get_victim_counts(self, pilot: Pilot) -> Counter[Pool]:
        return self._victim_counts[pilot]

    def count_victims(self, pilot: Pilot) -> int:
        return self._victim_counts[pilot].total()

    def create_source(self, pilot: Pilot, allowance: PoolCounts, quotas: PoolCounts) -> Source | None:
        """Return what is left of the pilot's `allowance` in the pools of `quotas`."""
        taken_counts = self._victim_counts.get(pilot)
        max_count, max_counts = 0, {}
        if taken_counts:
            max_count -= sum(count for pool, count in taken_counts.items() if pool.health == "usable")
        for pool, count in allowance.items():
            if pool.health == "usable":
                max_count += count
                remaining_count = count - taken_counts[pool] if taken_counts else count
                if remaining_count > 0 and quotas.get(pool, 0) > 0:
                    max_counts[pool] = remaining_count
        return Source(pilot, max_count, max_counts) if max_count > 0 and max_counts else None


def _group_nodes(handoff: Handoff, kinds: Mapping[Node, NodeKind]) -> list[Batch]:
    batches: dict[Hashable, Batch] = defaultdict(list)
    nodes = handoff.nodes.values()
    inputs = (
        map(_get_batch_fields, nodes),
        map(kinds.__getitem__, nodes),
        map(handoff.deferred_victims.get, nodes),
    )
    for (state, (empty_time_s, _), kind, deferred_time_s), batch in split_by_terms(nodes, *inputs):
        if isinstance(state, Granted):
            time_s = state.kill_time_s if isinstance(state, Reclaiming) else None
            terms = state.owner, batch[0].state.request, state.end_time_s, state.loan is None
            batches[kind, terms, time_s, deferred_time_s, empty_time_s] += batch
        else:
            batches[kind, type(state) is Clean, state.signal_time_s, state.kill_time_s, empty_time_s] += batch
    return list(batches.values())
