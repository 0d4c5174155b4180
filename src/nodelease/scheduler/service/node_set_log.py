"""Stores the nodes that one commit puts into the same state as one `NodeSetRecord`.

A node exists while it has a `NodeRecord`, which is rewritten only when its description changes. Its state is
that of the latest set that names it, and that of the `NodeRecord` if no set does. A set is deleted when later
ones name all its nodes, and rewritten when they name most.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from operator import attrgetter

from msgspec.structs import replace

from nodelease.protocol.node import NodeDescription
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ownership.node_records import build_record
from nodelease.scheduler.records import NODE_PREFIX, NodeRecord, NodeSetRecord, Record

MAX_SET_NODE_COUNT = 1000  # A follower applies one set without a pause.
MAX_STORED_PER_CURRENT_NAME = 4  # A set with more is rewritten.
MIN_REWRITTEN_NODE_COUNT = 16

_NO_DESCRIPTION = NodeDescription("", 0)


# The inputs of `build_record` for which a set has no list.
_get_shared_fields = attrgetter("state", "drain", "demand_id", "has_open_notice", "silent_since_s")


@dataclass(eq=False)
class _NodeSet:
    record: NodeSetRecord
    node_count: int = 0  # Of those that no later set names.

    @cached_property
    def indices(self) -> dict[str, int]:
        return {name: index for index, name in enumerate(self.record.names)}


class NodeSetLog:
    """It must see every `NodeRecord` and `NodeSetRecord`. A follower may apply them in any order."""

    def __init__(self) -> None:
        # A replica of release 0.5.0 cannot lead once a set is stored, so until then each node has a record.
        self.is_enabled = False
        self._descriptions: dict[str, NodeDescription] = {}  # Of each `NodeRecord`.
        self._sets: dict[str, _NodeSet] = {}  # By key.
        self._sets_by_name: dict[str, _NodeSet] = {}
        self._removed_names: set[str] = set()  # Those of `_sets_by_name` without a `NodeRecord`.
        self._shrunken_sets: dict[_NodeSet, None] = {}  # Since the latest commit.
        self._term = self._set_count = 0

    def start_term(self, term: int) -> None:
        self._term = term
        self.is_enabled |= bool(self._sets)
        self._move_nodes(sorted(self._removed_names), None)
        self._removed_names.clear()

    def apply_record(self, record: NodeRecord | NodeSetRecord) -> list[NodeRecord]:
        """Return the complete records of the nodes that `record` changes."""
        if isinstance(record, NodeRecord):
            self._descriptions[record.name] = record.description
            self._removed_names.discard(record.name)
            node_set = self._sets_by_name.get(record.name)
            return [
                self._build_record(node_set.record, node_set.indices[record.name]) if node_set else record
            ]
        self.apply_deletion(record.key)
        node_set = self._sets[record.key] = _NodeSet(record)
        self._shrunken_sets[node_set] = None
        indices = {
            name: index
            for index, name in enumerate(record.names)
            if (previous := self._sets_by_name.get(name)) is None
            or previous.record.sequence < record.sequence
        }
        self._move_nodes(indices, node_set)
        self._removed_names.update(name for name in indices if name not in self._descriptions)
        return [
            self._build_record(record, index) for name, index in indices.items() if name in self._descriptions
        ]

    def apply_deletion(self, key: str) -> None:
        """The commit that deletes a set has put its nodes into later sets, or has removed them."""
        if node_set := self._sets.pop(key, None):
            self._shrunken_sets.pop(node_set, None)
            for name in self._list_current_names(node_set):
                del self._sets_by_name[name]
                self._removed_names.discard(name)
        elif key.startswith(NODE_PREFIX):
            self._descriptions.pop(name := key.removeprefix(NODE_PREFIX), None)
            if name in self._sets_by_name:
                self._removed_names.add(name)

    def encode_changes(
        self, nodes: Collection[Node], deleted_keys: list[str]
    ) -> tuple[list[Record], list[str]]:
        """Return the records that store `nodes`, and the keys to delete besides `deleted_keys`."""
        for name in [key.removeprefix(NODE_PREFIX) for key in deleted_keys if key.startswith(NODE_PREFIX)]:
            self._descriptions.pop(name, None)
            self._move_nodes([name], None)
        records: list[Record] = []
        get_description = self._descriptions.get
        for node in [n for n in nodes if get_description(n.name) is not n.description or not self.is_enabled]:
            self._descriptions[node.name] = node.description
            records.append(build_record(node))
        records += map(self._add_set, _group_nodes(nodes) if self.is_enabled else ())
        empty_keys = []
        for node_set in self._shrunken_sets:
            stored_count = len(node_set.record.names)
            if not node_set.node_count:
                empty_keys.append(self._sets.pop(node_set.record.key).record.key)
            elif stored_count >= max(
                MAX_STORED_PER_CURRENT_NAME * node_set.node_count, MIN_REWRITTEN_NODE_COUNT
            ):
                records.append(self._drop_former_nodes(node_set))
        self._shrunken_sets.clear()
        return records, empty_keys

    def _add_set(self, nodes: list[Node]) -> NodeSetRecord:
        self._set_count += 1
        state = replace(
            build_record(nodes[0]), name="", description=_NO_DESCRIPTION, boot_id="", preferred_pilot=None
        )
        record = NodeSetRecord((self._term, self._set_count), state, [node.name for node in nodes])
        if state.owner is not None:
            record.boot_ids = [node.granted_boot_id for node in nodes]
        if any(preferred_pilots := [node.preferred_pilot for node in nodes]):
            record.preferred_pilots = preferred_pilots
        node_set = self._sets[record.key] = _NodeSet(record)
        self._move_nodes(record.names, node_set)
        return record

    def _move_nodes(self, names: Collection[str], node_set: _NodeSet | None) -> None:
        for previous, members in itertools.groupby(map(self._sets_by_name.get, names)):
            if previous is not None:
                previous.node_count -= len(list(members))
                self._shrunken_sets[previous] = None
        if node_set is not None:
            node_set.node_count = len(names)
            self._sets_by_name.update(zip(names, itertools.repeat(node_set)))
        for name in () if node_set else names:
            self._sets_by_name.pop(name, None)

    def _list_current_names(self, node_set: _NodeSet) -> list[str]:
        names = node_set.record.names if node_set.node_count else ()
        return [name for name in names if self._sets_by_name.get(name) is node_set]

    def _drop_former_nodes(self, node_set: _NodeSet) -> NodeSetRecord:
        record, names = node_set.record, self._list_current_names(node_set)
        indices = list(map(node_set.indices.__getitem__, names))
        node_set.record = replace(
            record,
            names=names,
            boot_ids=record.boot_ids and [record.boot_ids[index] for index in indices],
            preferred_pilots=record.preferred_pilots
            and [record.preferred_pilots[index] for index in indices],
        )
        del node_set.indices
        return node_set.record

    def _build_record(self, record: NodeSetRecord, index: int) -> NodeRecord:
        return replace(
            record.state,
            name=record.names[index],
            description=self._descriptions[record.names[index]],
            boot_id=record.boot_ids[index] if record.boot_ids else "",
            preferred_pilot=record.preferred_pilots[index] if record.preferred_pilots else None,
        )


def _group_nodes(nodes: Iterable[Node]) -> Iterator[list[Node]]:
    groups: dict[Hashable, list[Node]] = defaultdict(list)
    for key, group in itertools.groupby(nodes, _get_shared_fields):
        groups[key] += group
    for members in groups.values():
        for index in range(0, len(members), MAX_SET_NODE_COUNT):
            yield members[index : index + MAX_SET_NODE_COUNT]
