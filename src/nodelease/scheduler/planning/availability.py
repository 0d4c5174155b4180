"""The one definition of when a node is available, as an index that follows each change of a node.

A plan reads groups and their counts, and reads single nodes only to choose among them.
"""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import Literal, NamedTuple, TypeVar

import numpy as np

from nodelease.scheduler.entities import Node
from nodelease.scheduler.ownership.states import LOST_COMMAND, Clean, Granted
from nodelease.scheduler.planning.constraints import Health, NodeKind
from nodelease.scheduler.planning.cost_columns import CostColumns, Integers
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts

MAX_CACHED_PARTITION_COUNT = 8
MAX_PENDING_KIND_COUNT = 1000

KeyT = TypeVar("KeyT")

# clean, emptying: without an owner. A command that was declared lost runs on until `end_time_s`.
# reclaimable:     a pilot's, and neither a loan nor urgent.
# firm:            a command's or a loan, until `end_time_s`. A pilot's urgent nodes count as its request's.
Status = Literal["clean", "emptying", "reclaimable", "firm"]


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

    def add_nodes(self, nodes: list[Node], kind: NodeKind) -> None:
        members = self.by_kind.setdefault(kind, {})
        for node in nodes:
            members[node] = None
        self.size += len(nodes)
        self._counts.clear()

    def remove_nodes(self, nodes: list[Node], kind: NodeKind) -> None:
        members = self.by_kind[kind]
        for node in nodes:
            del members[node]
        if not members:
            del self.by_kind[kind]
        self.size -= len(nodes)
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


class _Position(NamedTuple):
    kind: NodeKind
    group: Group


class Availability:
    """After changes, `refresh` must precede the next read."""

    def __init__(self) -> None:
        self.all_nodes = NodeSet()
        self.groups: dict[Status, dict[Group, NodeSet]] = {
            status: {} for status in ("clean", "emptying", "reclaimable", "firm")
        }
        self.kinds: dict[Node, NodeKind] = {}
        self.cost_columns = CostColumns()
        self._pool_ids: dict[Partition, tuple[list[Pool], Integers]] = {}
        self.drained_victims: dict[Node, None] = {}  # The reclaimable nodes that have a drain.
        self.reclaimable_counter = KindCounter()  # Over all pilots.
        self.unowned_counter = KindCounter()  # Without the nodes of commands that were declared lost.
        self._reclaimable_nodes: dict[str, NodeSet] = {}  # By owner.
        self._positions: dict[Node, _Position] = {}
        self._changed_nodes: dict[Node, None] = {}
        self._redescribed_nodes: set[Node] = set()  # A part of those.
        self._interned_kinds: dict[NodeKind, NodeKind] = {}
        self._failed_query_ids: dict[Node, frozenset[int]] = {}

    def mark_node_dirty(self, node: Node) -> None:
        self._changed_nodes[node] = None

    def mark_nodes_dirty(self, nodes: Iterable[Node]) -> None:
        self._changed_nodes |= nodes if isinstance(nodes, dict) else dict.fromkeys(nodes)

    def mark_description_changed(self, node: Node) -> None:
        self._changed_nodes[node] = None
        self._redescribed_nodes.add(node)

    def set_query_failure(self, nodes: Iterable[Node], query_id: int, *, has_failed: bool) -> None:
        """Set whether `nodes` are excluded by the constraints that have `query_id`."""
        for node in nodes:
            ids = self._failed_query_ids.get(node, frozenset())
            if node in self.kinds and (query_id in ids) != has_failed:
                self._failed_query_ids[node] = ids ^ {query_id}
                self.mark_description_changed(node)

    def update_cost(self, node: Node) -> None:
        """Follow a change of `node.cost`. It needs no `refresh`."""
        if (index := self.cost_columns.nodes.ids.get(node)) is not None:
            self.cost_columns.set_cost(index, node)

    def remove_node(self, node: Node) -> None:
        self._changed_nodes.pop(node, None)
        self._failed_query_ids.pop(node, None)
        if kind := self.kinds.pop(node, None):
            self._remove_from_group([node], self._positions.pop(node))
            self._move_between_kinds([node], kind, None)

    def count_by_pool(self, nodes: Iterable[Node], partition: Partition) -> Counter[Pool]:
        return Counter(map(partition.__getitem__, map(self.kinds.__getitem__, nodes)))

    def get_reclaimable_nodes(self, owner: str) -> NodeSet:
        return self._reclaimable_nodes.get(owner, _NO_NODES)

    def get_pool_ids(self, partition: Partition) -> tuple[list[Pool], Integers]:
        """Return the pools of the kinds in `cost_columns`, and for each kind's id the index of its pool."""
        if partition not in self._pool_ids:
            if len(self._pool_ids) >= MAX_CACHED_PARTITION_COUNT:
                self._pool_ids.clear()
            ids: dict[Pool, int] = {}
            pool_ids = [ids.setdefault(partition[kind], len(ids)) for kind in self.cost_columns.kinds.keys]
            self._pool_ids[partition] = list(ids), np.array(pool_ids, np.intp)
        return self._pool_ids[partition]

    @property
    def dirty_count(self) -> int:
        return len(self._changed_nodes)

    def refresh(self) -> None:
        changed_nodes, self._changed_nodes = self._changed_nodes, {}
        for _, equal_nodes in itertools.groupby(changed_nodes, _get_position_inputs):
            group = None
            for position, members in itertools.groupby(equal_nodes, self._positions.get):
                nodes = list(members)
                group = group or _get_group(nodes[0])
                kind = position.kind if position else None
                are_alike = nodes[0].quarantine is None and not (
                    self._redescribed_nodes and self._redescribed_nodes.intersection(nodes)
                )
                if kind and are_alike and _has_usable_kind(nodes[0], kind):
                    self._move_nodes(nodes, position, _Position(kind, group))
                    continue
                for part in [nodes] if kind and are_alike else ([node] for node in nodes):
                    self._move_nodes(part, position, _Position(self._update_kind(part, kind), group))
        self._redescribed_nodes.clear()

    def _move_nodes(self, nodes: list[Node], previous: _Position | None, position: _Position) -> None:
        if position != previous:
            if previous is not None:
                self._remove_from_group(nodes, previous)
            self._add_to_group(nodes, position)
        for node in nodes if position.group.status == "reclaimable" else ():
            self.update_cost(node)
            if node.drain is not None:
                self.drained_victims[node] = None
            elif self.drained_victims:
                self.drained_victims.pop(node, None)

    def _update_kind(self, nodes: list[Node], old_kind: NodeKind | None) -> NodeKind:
        if (kind := _get_kind(nodes[0], self._failed_query_ids.get(nodes[0], frozenset()))) != old_kind:
            self.kinds |= dict.fromkeys(nodes, self._move_between_kinds(nodes, old_kind, kind) or kind)
        return self.kinds[nodes[0]]

    def _move_between_kinds(
        self, nodes: list[Node], old_kind: NodeKind | None, kind: NodeKind | None
    ) -> NodeKind | None:
        """Return the shared copy of `kind`."""
        if old_kind is not None:
            self.all_nodes.remove_nodes(nodes, old_kind)
            if old_kind not in self.all_nodes.by_kind:
                del self._interned_kinds[old_kind]
                self.cost_columns.kinds.remove_key(old_kind)
        if kind is not None:
            if kind not in self._interned_kinds:
                self.cost_columns.kinds.get_id(kind)
                self._pool_ids.clear()
            kind = self._interned_kinds.setdefault(kind, kind)
            self.all_nodes.add_nodes(nodes, kind)
        return kind

    def _add_to_group(self, nodes: list[Node], position: _Position) -> None:
        kind, group = position
        groups, positions = self.groups[group.status], self._positions
        if (members := groups.get(group)) is None:
            members = groups[group] = NodeSet()
        members.add_nodes(nodes, kind)
        for node in nodes:
            positions[node] = position
        if group.status == "reclaimable":
            self._reclaimable_nodes[group.owner or ""] = members
            self.reclaimable_counter.add_count(kind, len(nodes))
            self.cost_columns.add_nodes(nodes, group.owner or "", kind)
        elif group.end_time_s == -math.inf:
            self.unowned_counter.add_count(kind, len(nodes))

    def _remove_from_group(self, nodes: list[Node], position: _Position) -> None:
        kind, group = position
        members = self.groups[group.status][group]
        members.remove_nodes(nodes, kind)
        if not members.size:
            del self.groups[group.status][group]
        if group.status == "reclaimable":
            self.cost_columns.remove_nodes(nodes)
            for node in nodes if self.drained_victims else ():
                self.drained_victims.pop(node, None)
            self.reclaimable_counter.add_count(kind, -len(nodes))
            if group.owner and not members.size:
                del self._reclaimable_nodes[group.owner]
                self.cost_columns.owners.remove_key(group.owner)
        elif group.end_time_s == -math.inf:
            self.unowned_counter.add_count(kind, -len(nodes))


def _has_usable_kind(node: Node, kind: NodeKind) -> bool:
    """Return whether `kind` is usable and still that of `node`, faster than `_get_kind`."""
    return (
        kind.health == "usable"
        and node.is_usable
        and kind.leave_time_s == node.leave_time_s
        and kind.windows == node.windows
    )


def _get_kind(node: Node, failed_query_ids: frozenset[int]) -> NodeKind:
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
        description.is_firm,
        node.windows,
        failed_query_ids,
    )


_get_position_inputs = attrgetter(
    "state", "quarantine", "preferred_pilot", "drain", "leave_time_s", "windows"
)


def _get_group(node: Node) -> Group:
    state = node.state
    if not isinstance(state, Granted):
        if node.quarantine is not None and node.quarantine == LOST_COMMAND:
            return Group("emptying", None, state.kill_time_s, node.preferred_pilot)
        return Group(
            "clean" if isinstance(state, Clean) else "emptying", None, -math.inf, node.preferred_pilot
        )
    if state.request is not None:
        return Group("firm", state.request, state.end_time_s, node.preferred_pilot)
    if state.loan is None and state.owner.startswith("pilot:"):
        return Group("reclaimable", state.owner, math.inf, None)
    return Group("firm", state.owner, state.end_time_s, node.preferred_pilot)
