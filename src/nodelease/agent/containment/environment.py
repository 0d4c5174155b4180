"""The environment of an init's commands.

A command's own variables override its *defaults*: the node's device variables, then the inherited ones, then
the account's. The tasks of one submission have the same defaults, so those are unpacked and encoded once.
"""

import functools

from nodelease.agent.containment.posix_spawn import EncodedVariables
from nodelease.agent.containment.private_directories import Entry, PrivateDirectories
from nodelease.protocol.inheritance import Inheritance, unpack_variables
from nodelease.protocol.message import Command

_CACHE_SIZE = 8


class Environments:
    """`directories` is None if the grant has no private ones."""

    def __init__(self, device_variables: dict[str, str], directories: PrivateDirectories | None) -> None:
        self.account_variables: dict[str, str] = {}  # Set before the first `get_defaults`.
        self._device_variables = device_variables
        self._directories = directories
        self._get_inherited = functools.lru_cache(_CACHE_SIZE)(self._unpack_inherited)
        self.get_defaults = functools.lru_cache(_CACHE_SIZE)(self._encode_defaults)

    def prepare_command(self, command: Command) -> Command:
        """Make the temporary files that `command` names reachable, and return the command to start."""
        if self._directories is None:
            return command
        variables, entries = self._get_inherited(command.inheritance)
        if entries and not variables.keys().isdisjoint(command.environment):
            kept_values = (value for name, value in variables.items() if name not in command.environment)
            entries = self._directories.find_entries(kept_values)
        return self._directories.prepare_command(command, entries)

    def _unpack_inherited(self, inheritance: Inheritance | None) -> tuple[dict[str, str], set[Entry]]:
        """Return the variables, and the entries of temporary directories that they name."""
        variables = unpack_variables(inheritance) | self._device_variables
        directories = self._directories
        return variables, set() if directories is None else directories.find_entries(variables.values())

    def _encode_defaults(
        self, inheritance: Inheritance | None, own_names: tuple[str, ...]
    ) -> EncodedVariables:
        variables = self.account_variables | self._get_inherited(inheritance)[0]
        for name in own_names:
            variables.pop(name, None)
        return EncodedVariables(variables)
