"""The one definition of when a node is available, as an index that follows each change of a node.

A plan reads groups and their counts, and reads single nodes only to choose among them.
"""

import math
from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple

from nodelease.protocol.allocation import NodeCost
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ownership.states import Clean, Granted
from nodelease.scheduler.planning.constraints import Health, NodeKind
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts

# While one victim frees its memory, all nodes of its request are idle. The cost index serves requests of
# every size, so it assumes this many. See journal/heavy-victims.md.
WAITING_NODE_COUNT = 20

MAX_CACHED_PARTITION_COUNT = 8

# clean, emptying: without an owner.
# reclaimable:     a pilot's, and no loan.
# firm:            a command's or a loan, until `end_time_s`.
Status = Literal["clean", "emptying", "reclaimable", "firm"]
CostEntry = tuple[float, str, Node]  # The cost at time 0, the name, and the node.


class Group(NamedTuple):
    status: Status
    owner: str | None
    end_time_s: float
    preferred_pilot: str | None


class NodeSet:
    def __init__(self) -> None:
        self.by_kind: dict[NodeKind, dict[Node, None]] = {}
        self.size = 0
        self._counts: dict[Partition, PoolCounts] = {}

    def __iter__(self) -> Iterator[Node]:
        return (node for nodes in self.by_kind.values() for node in nodes)

    def add_node(self, node: Node, kind: NodeKind) -> None:
        self.by_kind.setdefault(kind, {})[node] = None
        self.size += 1
        self._counts.clear()

    def remove_node(self, node: Node, kind: NodeKind) -> None:
        nodes = self.by_kind[kind]
        del nodes[node]
        if not nodes:
            del self.by_kind[kind]
        self.size -= 1
        self._counts.clear()

    def count_by_pool(self, partition: Partition) -> PoolCounts:
        """The caller does not change the result."""
        counts = self._counts.get(partition)
        if counts is None:
            if len(self._counts) >= MAX_CACHED_PARTITION_COUNT:
                self._counts.clear()
            counts = self._counts[partition] = {}
            for kind, nodes in self.by_kind.items():
                pool = partition[kind]
                counts[pool] = counts.get(pool, 0) + len(nodes)
        return counts


_NO_NODES = NodeSet()


class _Position(NamedTuple):
    group: Group
    cost_list: list[CostEntry] | None
    cost_entry: CostEntry | None


class Availability:
    """After changes, `refresh` must precede the next read."""

    def __init__(self) -> None:
        self.all_nodes = NodeSet()
        self.groups: dict[Status, dict[Group, NodeSet]] = {
            status: {} for status in ("clean", "emptying", "reclaimable", "firm")
        }
        self.kinds: dict[Node, NodeKind] = {}
        # By owner and by busy slots: the reclaimable nodes, the cheapest first. A kill at time t costs
        # `busy_slots * t` plus the cost at time 0, so the order within one list does not depend on t.
        self.cost_lists: dict[str, dict[int, list[CostEntry]]] = {}
        self.drained_victims: dict[Node, None] = {}  # The reclaimable nodes that have a drain.
        self._positions: dict[Node, _Position] = {}
        self._changed_nodes: dict[Node, None] = {}
        self._interned_kinds: dict[NodeKind, NodeKind] = {}

    def mark_node_dirty(self, node: Node) -> None:
        self._changed_nodes[node] = None

    def remove_node(self, node: Node) -> None:
        self._changed_nodes.pop(node, None)
        if kind := self.kinds.pop(node, None):
            self._remove_from_group(node, kind, self._positions.pop(node))
            self._move_between_kinds(node, kind, None)

    def count_by_pool(self, nodes: Iterable[Node], partition: Partition) -> Counter[Pool]:
        return Counter(partition[self.kinds[node]] for node in nodes)

    def get_reclaimable_nodes(self, owner: str) -> NodeSet:
        return self.groups["reclaimable"].get(Group("reclaimable", owner, math.inf, None), _NO_NODES)

    def refresh(self) -> None:
        changed_nodes, self._changed_nodes = self._changed_nodes, {}
        for node in changed_nodes:
            kind, group = _get_kind(node), _get_group(node)
            old_kind, position = self.kinds.get(node), self._positions.get(node)
            if kind == old_kind:
                kind = old_kind
            else:
                kind = self.kinds[node] = self._move_between_kinds(node, old_kind, kind) or kind
            if position and old_kind and (kind is not old_kind or group != position.group):
                self._remove_from_group(node, old_kind, position)
                position = None
            if position is None:
                nodes = self.groups[group.status].get(group)
                if nodes is None:
                    nodes = self.groups[group.status][group] = NodeSet()
                nodes.add_node(node, kind)
            else:
                self._remove_cost(node, position)
            self._positions[node] = self._add_cost(node, group)

    def _move_between_kinds(
        self, node: Node, old_kind: NodeKind | None, kind: NodeKind | None
    ) -> NodeKind | None:
        """Return the shared copy of `kind`."""
        if old_kind is not None:
            self.all_nodes.remove_node(node, old_kind)
            if old_kind not in self.all_nodes.by_kind:
                del self._interned_kinds[old_kind]
        if kind is not None:
            kind = self._interned_kinds.setdefault(kind, kind)
            self.all_nodes.add_node(node, kind)
        return kind

    def _remove_from_group(self, node: Node, kind: NodeKind, position: _Position) -> None:
        group = position.group
        self._remove_cost(node, position)
        nodes = self.groups[group.status][group]
        nodes.remove_node(node, kind)
        if not nodes.size:
            del self.groups[group.status][group]
            if group.status == "reclaimable" and group.owner:
                del self.cost_lists[group.owner]

    def _add_cost(self, node: Node, group: Group) -> _Position:
        if group.status != "reclaimable" or group.owner is None:
            return _Position(group, None, None)
        if node.drain is not None:
            self.drained_victims[node] = None
        cost = node.cost
        busy_slots = cost.busy_slots if cost else 0
        entry = (
            compute_penalty(node, cost) - cost.start_time_sum_s if cost and busy_slots else 0.0,
            node.name,
            node,
        )
        cost_list = self.cost_lists.setdefault(group.owner, {}).setdefault(busy_slots, [])
        insort(cost_list, entry)
        return _Position(group, cost_list, entry)

    def _remove_cost(self, node: Node, position: _Position) -> None:
        if position.cost_list is not None and position.cost_entry is not None:
            del position.cost_list[bisect_left(position.cost_list, position.cost_entry[:2])]
            self.drained_victims.pop(node, None)


def compute_penalty(node: Node, cost: NodeCost) -> float:
    """Return the slot-seconds that rank a busy node as a victim, besides the work that it would lose."""
    if node.report is None or not node.report.teardown_ms:
        return cost.penalty_s
    return cost.penalty_s + WAITING_NODE_COUNT * node.description.slots * node.report.teardown_ms / 1000


def _get_kind(node: Node) -> NodeKind:
    health: Health = "usable"
    if not node.is_usable:
        health = "lost" if node.may_rejoin and node.drain is None else "unusable"
    description = node.description
    return NodeKind(
        health,
        frozenset(description.labels.items()),
        description.slots,
        description.memory_mb,
        description.gpus,
        description.holder is not None,
        node.leave_time_s,
    )


def _get_group(node: Node) -> Group:
    state = node.state
    if not isinstance(state, Granted):
        return Group(
            "clean" if isinstance(state, Clean) else "emptying", None, -math.inf, node.preferred_pilot
        )
    if state.loan is None and state.owner.startswith("pilot:"):
        return Group("reclaimable", state.owner, math.inf, None)
    return Group("firm", state.owner, state.end_time_s, node.preferred_pilot)
