"""The one definition of when a node is available, as an index that follows each change of a node.

A plan reads groups and their counts, and reads single nodes only to choose among them.
"""

import math
from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Literal, NamedTuple, TypeVar

from nodelease.protocol.allocation import NodeCost
from nodelease.protocol.node import NodeDescription
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ownership.states import LOST_COMMAND, Clean, Granted
from nodelease.scheduler.planning.constraints import Health, NodeKind
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts

# While one victim frees its memory, all nodes of its request are idle. The cost index serves requests of
# every size, so it assumes this many. See journal/heavy-victims.md.
WAITING_NODE_COUNT = 20

MAX_CACHED_PARTITION_COUNT = 8
MAX_PENDING_KIND_COUNT = 1000

KeyT = TypeVar("KeyT")

# clean, emptying: without an owner. A command that was declared lost runs on until `end_time_s`.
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


class KindCounter:
    """Counts nodes that change often. Unlike `NodeSet`, it updates its counts by pool from the changes."""

    def __init__(self) -> None:
        self._kind_counts: Counter[NodeKind] = Counter()
        self._changes: dict[NodeKind, int] = {}
        self._counts: dict[Partition, Counter[Pool]] = {}

    def add_count(self, kind: NodeKind, count: int) -> None:
        self._changes[kind] = self._changes.get(kind, 0) + count
        if len(self._changes) > MAX_PENDING_KIND_COUNT:
            self._apply_changes()

    def count_by_pool(self, partition: Partition) -> Counter[Pool]:
        self._apply_changes()
        if partition not in self._counts:
            if len(self._counts) >= MAX_CACHED_PARTITION_COUNT:
                self._counts.clear()
            self._counts[partition] = Counter()
            for kind, count in self._kind_counts.items():
                self._counts[partition][partition[kind]] += count
        return self._counts[partition].copy()

    def _apply_changes(self) -> None:
        changes, self._changes = self._changes, {}
        for kind, change in changes.items():
            _add_count(self._kind_counts, kind, change)
            for partition, counts in self._counts.items():
                _add_count(counts, partition[kind], change)


def _add_count(counts: Counter[KeyT], key: KeyT, change: int) -> None:
    counts[key] += change
    if not counts[key]:
        del counts[key]


_NO_NODES = NodeSet()


@dataclass(slots=True)
class _Position:
    description: NodeDescription  # From which `kind` was derived.
    kind: NodeKind
    group: Group
    nodes: NodeSet  # Of `group`.
    cost_list: list[CostEntry] | None = None
    cost_entry: CostEntry | None = None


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
        self.reclaimable_counter = KindCounter()  # Over all pilots.
        self._reclaimable_nodes: dict[str, NodeSet] = {}  # By owner.
        self._positions: dict[Node, _Position] = {}
        self._changed_nodes: dict[Node, None] = {}
        self._interned_kinds: dict[NodeKind, NodeKind] = {}

    def mark_node_dirty(self, node: Node) -> None:
        self._changed_nodes[node] = None

    def remove_node(self, node: Node) -> None:
        self._changed_nodes.pop(node, None)
        if kind := self.kinds.pop(node, None):
            self._remove_from_group(node, self._positions.pop(node))
            self._move_between_kinds(node, kind, None)

    def count_by_pool(self, nodes: Iterable[Node], partition: Partition) -> Counter[Pool]:
        return Counter(partition[self.kinds[node]] for node in nodes)

    def get_reclaimable_nodes(self, owner: str) -> NodeSet:
        return self._reclaimable_nodes.get(owner, _NO_NODES)

    def refresh(self) -> None:
        changed_nodes, self._changed_nodes = self._changed_nodes, {}
        for node in changed_nodes:
            position, group = self._positions.get(node), _get_group(node)
            if position is None:
                kind = self._update_kind(node, None)
            elif _has_usable_kind(node, position):
                kind = position.kind
            else:
                kind, position.description = self._update_kind(node, position.kind), node.description
            if position is not None and kind is position.kind and group == position.group:
                self._remove_cost(node, position)
            else:
                if position is not None:
                    self._remove_from_group(node, position)
                position = self._positions[node] = self._add_to_group(node, kind, group)
            if group.status == "reclaimable":
                self._add_cost(node, position)

    def _update_kind(self, node: Node, old_kind: NodeKind | None) -> NodeKind:
        if (kind := _get_kind(node)) != old_kind:
            self.kinds[node] = self._move_between_kinds(node, old_kind, kind) or kind
        return self.kinds[node]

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

    def _add_to_group(self, node: Node, kind: NodeKind, group: Group) -> _Position:
        groups = self.groups[group.status]
        if (nodes := groups.get(group)) is None:
            nodes = groups[group] = NodeSet()
        nodes.add_node(node, kind)
        if group.status == "reclaimable":
            self._reclaimable_nodes[group.owner or ""] = nodes
            self.reclaimable_counter.add_count(kind, 1)
        return _Position(node.description, kind, group, nodes)

    def _remove_from_group(self, node: Node, position: _Position) -> None:
        group, nodes = position.group, position.nodes
        nodes.remove_node(node, position.kind)
        if not nodes.size:
            del self.groups[group.status][group]
        if group.status == "reclaimable":
            self._remove_cost(node, position)
            self.reclaimable_counter.add_count(position.kind, -1)
            if group.owner and not nodes.size:
                del self.cost_lists[group.owner], self._reclaimable_nodes[group.owner]

    def _add_cost(self, node: Node, position: _Position) -> None:
        if node.drain is not None:
            self.drained_victims[node] = None
        cost = node.cost
        busy_slots = cost.busy_slots if cost else 0
        entry = (
            compute_penalty(node, cost) - cost.start_time_sum_s if cost and busy_slots else 0.0,
            node.name,
            node,
        )
        cost_list = self.cost_lists.setdefault(position.group.owner or "", {}).setdefault(busy_slots, [])
        insort(cost_list, entry)
        position.cost_list, position.cost_entry = cost_list, entry

    def _remove_cost(self, node: Node, position: _Position) -> None:
        if position.cost_list is not None and position.cost_entry is not None:
            del position.cost_list[bisect_left(position.cost_list, position.cost_entry[:2])]
            self.drained_victims.pop(node, None)


def compute_penalty(node: Node, cost: NodeCost) -> float:
    """Return the slot-seconds that rank a busy node as a victim, besides the work that it would lose."""
    if node.report is None or not node.report.teardown_ms:
        return cost.penalty_s
    return cost.penalty_s + WAITING_NODE_COUNT * node.description.slots * node.report.teardown_ms / 1000


def _has_usable_kind(node: Node, position: _Position) -> bool:
    """Return whether `position.kind` is usable and still that of `node`, faster than `_get_kind`."""
    kind = position.kind
    return (
        node.description is position.description
        and node.quarantine is None
        and node.drain is None
        and kind.health == "usable"
        and kind.leave_time_s == node.leave_time_s
    )


def _get_kind(node: Node) -> NodeKind:
    health: Health = "usable"
    if not node.is_usable:
        may_rejoin = node.may_rejoin or node.quarantine == LOST_COMMAND
        health = "lost" if may_rejoin and node.drain is None else "unusable"
    description = node.description
    return NodeKind(
        health,
        frozenset(description.labels.items()),
        description.slots,
        description.memory_mb,
        description.gpus,
        description.holder is not None,
        node.leave_time_s,
        "" if description.holder is None else node.name,
    )


def _get_group(node: Node) -> Group:
    state = node.state
    if not isinstance(state, Granted):
        if node.quarantine is not None and node.quarantine == LOST_COMMAND:
            return Group("emptying", None, state.kill_time_s, node.preferred_pilot)
        return Group(
            "clean" if isinstance(state, Clean) else "emptying", None, -math.inf, node.preferred_pilot
        )
    if state.loan is None and state.owner.startswith("pilot:"):
        return Group("reclaimable", state.owner, math.inf, None)
    return Group("firm", state.owner, state.end_time_s, node.preferred_pilot)
