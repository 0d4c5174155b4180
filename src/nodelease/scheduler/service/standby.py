"""A follower's decoded copy of the stored ledger, without I/O."""

import sys
from collections import OrderedDict
from collections.abc import Mapping

from nodelease.protocol.node import AgentHello
from nodelease.scheduler.node_index import NodeIndex
from nodelease.scheduler.records import NODE_PREFIX, NodeRecord, NodeSetRecord, Record
from nodelease.scheduler.service.batch_log import BatchLog
from nodelease.scheduler.service.ledger_codec import LedgerCodec, decode_single_value
from nodelease.scheduler.service.node_set_log import NodeSetLog


class Standby:
    """It serves at most one term."""

    def __init__(self, hellos: Mapping[str, AgentHello]) -> None:
        self._hellos = hellos
        self.replace_values({})

    @property
    def pending_count(self) -> int:
        return len(self._pending_values)

    @property
    def lacks_most_agents(self) -> bool:
        return 2 * len(self._hellos) < len(self.node_index.nodes)

    def replace_values(self, values: Mapping[str, bytes]) -> None:
        """Start again from `values`, which are all that the store has under `LOADED_PREFIX`."""
        self.node_index = NodeIndex(self._hellos)
        self._records: dict[str, Record] = {}  # By key, without those of nodes.
        self._undecoded_values: dict[str, bytes] = {}  # Those that `decode_single_value` cannot decode.
        self._pending_values: OrderedDict[str, bytes | None] = OrderedDict()
        self.batch_log, self.node_sets = BatchLog(), NodeSetLog()
        self.add_changes(values)

    def add_changes(self, changes: Mapping[str, bytes | None]) -> None:
        """None stands for a deleted key."""
        self._pending_values.update(self.batch_log.decode_changes(changes))

    def apply_pending_changes(self, max_count: int) -> None:
        """Apply about `max_count` keys or nodes. The records can conflict until `pending_count` is 0."""
        while max_count > 0 and self._pending_values:
            max_count -= self._apply_change(*self._pending_values.popitem(last=False))
        self.node_index.availability.refresh()

    def list_records(self, codec: LedgerCodec) -> list[Record]:
        """Return the records that `node_index` lacks. `codec` is that of the new term."""
        self.apply_pending_changes(sys.maxsize)
        for record in codec.decode_values(self._undecoded_values):
            self._apply_record(record.key, record)
        return list(self._records.values())

    def _apply_change(self, key: str, value: bytes | None) -> int:
        """Return the number of changed nodes, and at least 1."""
        self._undecoded_values.pop(key, None)
        if (record := None if value is None else decode_single_value(key, value)) is not None:
            return self._apply_record(key, record)
        self._records.pop(key, None)
        self.node_sets.apply_deletion(key)
        if key.startswith(NODE_PREFIX):
            self.node_index.remove_node(key.removeprefix(NODE_PREFIX))
        if value is not None:
            self._undecoded_values[key] = value
        return 1

    def _apply_record(self, key: str, record: Record) -> int:
        if not isinstance(record, NodeRecord | NodeSetRecord):
            self._records[key] = record
            return 1
        node_records = self.node_sets.apply_record(record)
        for node_record in node_records:
            self.node_index.put_record(node_record)
        return max(len(node_records), 1)
