"""The ledger's records as keys and values, which `BatchLog` stores.

A large command is stored once, under its own key, because its run's record is rewritten at each change of
state. A record of any size can be stored.
"""

from collections.abc import Collection, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import Command
from nodelease.scheduler.entities import Node
from nodelease.scheduler.records import LEDGER_PREFIX, Record, RunRecord, decode_records, encode_record
from nodelease.scheduler.service.node_set_log import NodeSetLog
from nodelease.store.large_values import MAX_VALUE_BYTES, is_part, join_values, split_value

COMMAND_PREFIX = f"{LEDGER_PREFIX}commands/"
MAX_INLINE_COMMAND_BYTES = 4096

_COMMAND_VERSION_BYTE = b"\x02"  # Releases before 0.4.0 report it, and do not start a run without a command.
_COMMAND_REFERENCE = Command(("\0",))  # No valid command has a NUL character.


class LedgerCodec:
    """It must see every value of the ledger that one term reads or writes."""

    def __init__(self) -> None:
        self.node_sets = NodeSetLog()
        self._stored_commands: dict[str, Command] = {}  # By the key of the run's record.
        self._part_keys: dict[str, list[str]] = {}

    def decode_values(self, stored_values: Mapping[str, bytes]) -> list[Record]:
        values, part_keys = join_values(stored_values)
        self._part_keys |= part_keys
        encoded_commands = {key: values.pop(key) for key in list(values) if key.startswith(COMMAND_PREFIX)}
        records = decode_records(values)
        for index, record in enumerate(records):
            if isinstance(record, RunRecord) and record.spec.command == _COMMAND_REFERENCE:
                command = msgspec.msgpack.decode(
                    encoded_commands[_get_command_key(record.key)][1:], type=Command
                )
                self._stored_commands[record.key] = command
                records[index] = _replace_command(record, _COMMAND_REFERENCE, command)
        return records

    def encode_changes(
        self, records: Iterable[Record], deleted_keys: Iterable[str], nodes: Collection[Node] = ()
    ) -> tuple[dict[str, bytes], list[str]]:
        """Return the values to put and the keys to delete. A key in both is put."""
        puts: dict[str, bytes] = {}
        deletes = list(deleted_keys)
        deletes += [_get_command_key(key) for key in deletes if self._stored_commands.pop(key, None)]
        node_records, empty_set_keys = self.node_sets.encode_changes(nodes, deletes)
        deletes += empty_set_keys
        for record in (*records, *node_records):
            if isinstance(record, RunRecord):
                record = self._separate_command(record, puts, deletes)
            puts[record.key] = encode_record(record)
        if self._part_keys:
            deletes += [part for key in (*deletes, *puts) for part in self._part_keys.pop(key, ())]
        for key in [key for key, value in puts.items() if len(value) > MAX_VALUE_BYTES]:
            parts = split_value(key, puts[key])
            puts |= parts
            self._part_keys[key] = list(parts)[1:]
        return puts, deletes

    def _separate_command(self, record: RunRecord, puts: dict[str, bytes], deletes: list[str]) -> RunRecord:
        """Return what to store of `record`, and add the change of its command's key."""
        key, command = record.key, record.spec.command
        if self._stored_commands.get(key) is not command:
            encoded_command = msgspec.msgpack.encode(command)
            if len(encoded_command) <= MAX_INLINE_COMMAND_BYTES:
                if self._stored_commands.pop(key, None):
                    deletes.append(_get_command_key(key))
                return record
            self._stored_commands[key] = command
            puts[_get_command_key(key)] = _COMMAND_VERSION_BYTE + encoded_command
        return _replace_command(record, command, _COMMAND_REFERENCE)


def decode_single_value(key: str, value: bytes) -> Record | None:
    """Return None if only `LedgerCodec.decode_values` can decode `value`, or report why it is invalid."""
    if key.startswith(COMMAND_PREFIX) or is_part(key, value):
        return None
    try:
        [record] = decode_records({key: value})
    except (NodeleaseError, msgspec.DecodeError):
        return None
    return None if isinstance(record, RunRecord) and record.spec.command == _COMMAND_REFERENCE else record


def _get_command_key(run_key: str) -> str:
    return COMMAND_PREFIX + run_key.removeprefix(LEDGER_PREFIX)


def _replace_command(record: RunRecord, old_command: Command, new_command: Command) -> RunRecord:
    record = replace(record, spec=replace(record.spec, command=new_command))
    if record.urgent is not None and record.urgent.spec.command == old_command:
        record.urgent = replace(record.urgent, spec=replace(record.urgent.spec, command=new_command))
    return record
