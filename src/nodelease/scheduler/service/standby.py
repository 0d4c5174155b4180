"""A follower's decoded copy of the stored ledger, without I/O."""

from collections import OrderedDict
from collections.abc import Mapping

from nodelease.protocol.node import AgentHello
from nodelease.scheduler.node_index import NodeIndex
from nodelease.scheduler.records import NODE_PREFIX, NodeRecord, Record
from nodelease.scheduler.service.batch_log import BatchLog
from nodelease.scheduler.service.ledger_codec import LedgerCodec, decode_single_value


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
        self.batch_log = BatchLog()
        self.add_changes(values)

    def add_changes(self, changes: Mapping[str, bytes | None]) -> None:
        """None stands for a deleted key."""
        self._pending_values.update(self.batch_log.decode_changes(changes))

    def apply_pending_changes(self, max_count: int) -> None:
        """The records can contradict each other until `pending_count` is 0."""
        for _ in range(min(max_count, self.pending_count)):
            self._apply_change(*self._pending_values.popitem(last=False))
        self.node_index.availability.refresh()

    def list_records(self, codec: LedgerCodec) -> list[Record]:
        """Return the records that `node_index` lacks. `codec` is that of the new term."""
        self.apply_pending_changes(self.pending_count)
        return [*self._records.values(), *codec.decode_values(self._undecoded_values)]

    def _apply_change(self, key: str, value: bytes | None) -> None:
        self._undecoded_values.pop(key, None)
        record = None if value is None else decode_single_value(key, value)
        if isinstance(record, NodeRecord):
            self.node_index.put_record(record)
        elif record is not None:
            self._records[key] = record
        else:
            self._records.pop(key, None)
            if key.startswith(NODE_PREFIX):
                self.node_index.remove_node(key.removeprefix(NODE_PREFIX))
            if value is not None:
                self._undecoded_values[key] = value
