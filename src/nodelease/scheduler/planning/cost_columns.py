"""What a kill would cost on each node, as arrays, so that a search for victims reads few `Node` objects."""

import math
from collections.abc import Iterable
from typing import Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from nodelease.protocol.allocation import NodeCost
from nodelease.scheduler.entities import Node
from nodelease.scheduler.planning.constraints import NodeKind

# While one victim frees its memory, all nodes of its request are idle. The columns serve requests of every
# size, so they assume this many. See journal/heavy-victims.md.
WAITING_NODE_COUNT = 20
MAX_COST_SLOT_S = 1e30  # An infinite cost would let a pilot veto a reclaim.

KeyT = TypeVar("KeyT")
Integers = NDArray[np.intp]
Floats = NDArray[np.float64]


class DenseIds(Generic[KeyT]):
    """Small integers for the present keys. That of a removed key is used again."""

    def __init__(self) -> None:
        self.ids: dict[KeyT, int] = {}
        self.keys: list[KeyT] = []  # By id. A removed key stays until it is replaced.
        self._free_ids: list[int] = []

    def get_id(self, key: KeyT) -> int:
        """Add `key` if it is new."""
        if (index := self.ids.get(key)) is None:
            index = self.ids[key] = self._free_ids.pop() if self._free_ids else len(self.keys)
            self.keys[index : index + 1] = [key]
        return index

    def remove_key(self, key: KeyT) -> None:
        if key in self.ids:
            self.remove_keys([key])

    def remove_keys(self, keys: list[KeyT]) -> list[int]:
        """Return their former ids."""
        self._free_ids += (ids := list(map(self.ids.pop, keys)))
        return ids


class CostColumns:
    """Each array has one item for each id of `nodes`. Only reclaimable nodes have a finite cost."""

    def __init__(self) -> None:
        self.nodes, self.owners, self.kinds = DenseIds[Node](), DenseIds[str](), DenseIds[NodeKind]()
        self.base_costs: Floats = np.empty(0)  # A kill at time t costs `busy_slots * t` more.
        self.penalties: Floats = np.empty(0)  # The part of `base_costs` that is no lost work.
        self.busy_slots: Floats = np.empty(0)
        self.has_expected_ends: NDArray[np.bool_] = np.empty(0, bool)
        self.owner_ids: Integers = np.empty(0, np.intp)
        self.kind_ids: Integers = np.empty(0, np.intp)

    def add_nodes(self, nodes: list[Node], owner: str, kind: NodeKind) -> None:
        """`set_cost` must follow for each of the reclaimable `nodes`."""
        owner_id, kind_id = self.owners.get_id(owner), self.kinds.get_id(kind)
        for index in map(self.nodes.get_id, nodes):
            if index >= len(self.base_costs):
                self._add_rows(max(index, 64))
            self.owner_ids[index], self.kind_ids[index] = owner_id, kind_id

    def remove_nodes(self, nodes: list[Node]) -> None:
        self.base_costs.put(self.nodes.remove_keys(nodes), math.inf)

    def _add_rows(self, count: int) -> None:
        self.base_costs = np.pad(self.base_costs, (0, count), constant_values=math.inf)
        self.penalties, self.busy_slots = (np.pad(a, (0, count)) for a in (self.penalties, self.busy_slots))
        self.has_expected_ends = np.pad(self.has_expected_ends, (0, count))
        self.owner_ids, self.kind_ids = (np.pad(a, (0, count)) for a in (self.owner_ids, self.kind_ids))

    def set_cost(self, index: int, node: Node) -> None:
        if (cost := node.cost) and cost.busy_slots:
            penalty, time_sum_s = compute_penalty(node, cost), cost.start_time_sum_s
            if abs(penalty) + abs(time_sum_s) > MAX_COST_SLOT_S:
                penalty, time_sum_s = MAX_COST_SLOT_S, 0.0
            self.base_costs[index], self.penalties[index] = penalty - time_sum_s, penalty
            self.busy_slots[index] = cost.busy_slots
            self.has_expected_ends[index] = bool(cost.expected_ends)
        else:
            self.base_costs[index] = self.penalties[index] = self.busy_slots[index] = 0.0
            self.has_expected_ends[index] = False

    def match_owners(self, owner_ids: Iterable[int | None]) -> NDArray[np.bool_]:
        """Return for each id of `nodes` whether one of these owners has the node."""
        is_listed = np.zeros(len(self.owners.keys) + 1, bool)
        is_listed[[index for index in owner_ids if index is not None]] = True
        return is_listed[self.owner_ids]

    def count_idle_nodes(self, owners: Iterable[str]) -> int:
        is_idle = (self.busy_slots == 0) & (self.base_costs < math.inf)
        return int(np.count_nonzero(is_idle & self.match_owners(map(self.owners.ids.get, owners))))


def compute_penalty(node: Node, cost: NodeCost) -> float:
    """Return the slot-seconds that rank a busy node as a victim, besides the work that it would lose."""
    if node.report is None or not node.report.teardown_ms:
        return cost.penalty_s
    return cost.penalty_s + WAITING_NODE_COUNT * node.description.slots * node.report.teardown_ms / 1000
