"""For `prefer_label`: the nodes that have the fewest values of that label, such as racks, at a bounded loss.

It only offers replacements for nodes that the ordinary selection has found, so it never affects a booking.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.cost_columns import Floats, Integers

MAX_LOSS_FACTOR = 2.0  # Of the cheapest choice, besides `preference_loss_s`.
# Of the missing nodes: each search admits only about this many of the cheapest candidates.
CANDIDATE_FACTORS = (1, 2, 4, 8, 32, math.inf)


class Supply(NamedTuple):
    """Nodes of one kind that cost no work. `node_count` of them are unclaimed."""

    nodes: Collection[Node]
    node_count: int


def count_values(nodes: Iterable[Node], key: str) -> int:
    """Each node without the label counts as a value."""
    return len({node.description.labels.get(key, node) for node in nodes})


class LabelPacker:
    def __init__(self, ledger: Ledger, key: str, replaced_nodes: list[Node]) -> None:
        """No replacement has more GPUs or memory than one of `replaced_nodes`, since others may need it."""
        self._ledger, self._key, self._replaced_nodes = ledger, key, replaced_nodes
        self._columns, self._kinds = ledger.availability.cost_columns, ledger.availability.kinds
        max_size = max(kind.scarcity[:2] for kind in set(map(self._kinds.__getitem__, replaced_nodes)))
        values = (
            dict(kind.labels).get(key) if kind.scarcity[:2] <= max_size else None
            for kind in self._columns.kinds.keys
        )
        self._value_ids: dict[str | None, int] = {None: 0}  # A node with the id 0 is no candidate.
        self._ids_by_kind = np.array([self._value_ids.setdefault(v, len(self._value_ids)) for v in values])
        self._victim_costs = np.full(len(self._columns.base_costs), math.inf)  # By the id of the node.

    def set_victims(self, ids: Integers, costs: Floats) -> None:
        self._victim_costs[ids] = costs.clip(0.0)

    def _list_ids(self, nodes: Iterable[Node]) -> list[int]:
        return [index for index in map(self._columns.nodes.ids.get, nodes) if index is not None]

    def sum_costs(self, victims: Iterable[Node]) -> float:
        return float(self._victim_costs[self._list_ids(victims)].sum())

    def compute_max_cost(self, cheapest_cost: float) -> float:
        slot_count = sum(node.description.slots for node in self._replaced_nodes)
        return MAX_LOSS_FACTOR * cheapest_cost + slot_count * self._ledger.policy.preference_loss_s

    def iterate_replacements(
        self,
        supplies: list[Supply],
        held_nodes: list[Node],
        spent_owners: list[str],
        node_count: int,
        max_cost: float,
    ) -> Iterator[Collection[Node]]:
        """Yield `node_count` further nodes, the cheapest first, and then spares with the same values."""
        columns = self._columns
        is_victim = (self._victim_costs < math.inf) > columns.match_owners(
            map(columns.owners.ids.get, spent_owners)
        )
        is_victim[self._list_ids(held_nodes)] = False
        victim_ids = np.flatnonzero(is_victim)
        kind_ids = [columns.kinds.ids[self._kinds[next(iter(supply.nodes))]] for supply in supplies]
        value_ids = self._ids_by_kind[
            np.concatenate([np.array(kind_ids, np.intp), columns.kind_ids[victim_ids]])
        ]
        costs = np.concatenate([np.zeros(len(supplies)), self._victim_costs[victim_ids]])
        costs[value_ids == 0] = math.inf
        sizes = np.concatenate([[supply.node_count for supply in supplies], np.ones(len(victim_ids))])
        is_held = np.zeros(len(self._value_ids), bool)
        is_held[[self._value_ids.get(node.description.labels.get(self._key), 0) for node in held_nodes]] = (
            True
        )
        for index in _choose_candidates(value_ids, costs, sizes, is_held, node_count, max_cost):
            is_supply = index < len(supplies)
            yield (
                supplies[index].nodes
                if is_supply
                else [columns.nodes.keys[victim_ids[index - len(supplies)]]]
            )


def _choose_candidates(
    value_ids: Integers,
    costs: Floats,
    sizes: Floats,
    is_held: NDArray[np.bool_],
    node_count: int,
    max_cost: float,
) -> list[int]:
    """A candidate is `sizes` nodes with one value. Return no index if each choice exceeds `max_cost`."""
    finite_count, choices = np.count_nonzero(costs < math.inf), []
    ranks = [int(min(factor * node_count, finite_count)) - 1 for factor in CANDIDATE_FACTORS]
    for cost_limit in sorted(set(np.partition(costs, ranks)[ranks].tolist())) if finite_count else ():
        indexes = np.flatnonzero(costs <= cost_limit)
        counts, sums = (np.bincount(value_ids[indexes], w[indexes], len(is_held)) for w in (sizes, costs))
        if (new_ids := _choose_values(counts, sums, is_held, node_count)) is None:
            continue
        is_chosen = is_held.copy()
        is_chosen[new_ids] = True
        indexes = indexes[is_chosen[value_ids[indexes]]]
        indexes = indexes[np.argsort(costs[indexes], kind="stable")]
        cost = costs[indexes[: np.searchsorted(sizes[indexes].cumsum(), node_count) + 1]].sum()
        if cost <= max_cost:
            choices.append((len(new_ids), cost, cost_limit, indexes))
    return min(choices, key=lambda choice: choice[:3])[3].tolist() if choices else []


def _choose_values(
    counts: NDArray[np.number], cost_sums: NDArray[np.number], is_held: NDArray[np.bool_], node_count: int
) -> list[int] | None:
    """Take the values with the most nodes, and last the cheapest and then smallest that has the rest."""
    missing_count, counts = node_count - counts[is_held].sum(), np.where(is_held, 0, counts)
    if missing_count <= 0:
        return []
    if counts.sum() < missing_count:
        return None
    mean_costs = cost_sums / np.maximum(counts, 1)
    order = np.lexsort((mean_costs, -counts))
    whole_count = np.searchsorted(counts[order].cumsum(), missing_count)
    whole_ids, other_ids = order[:whole_count], order[whole_count:]
    other_ids = other_ids[counts[other_ids] >= missing_count - counts[whole_ids].sum()]
    return [*whole_ids.tolist(), int(other_ids[np.lexsort((counts[other_ids], mean_costs[other_ids]))[0]])]
