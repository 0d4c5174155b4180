"""The environment of an init's commands.

A command's own variables override its *defaults*: the node's device variables, then the inherited ones, then
the account's and the grant's TMPDIR. The tasks of one submission have the same defaults, so those are
unpacked and encoded once.
"""

from nodelease.agent.containment.named_entries import Entry
from nodelease.agent.containment.posix_spawn import EncodedVariables
from nodelease.agent.containment.private_directories import PrivateDirectories
from nodelease.protocol.inheritance import Inheritance, unpack_variables
from nodelease.protocol.message import Command

_CACHE_SIZE = 8


class Environments:
    """`directories` is None if the grant has no private ones."""

    def __init__(
        self, device_variables: dict[str, str], directories: PrivateDirectories | None, tmpdir: str
    ) -> None:
        self.account_variables: dict[str, str] = {}  # Set before the first `get_defaults`.
        self._device_variables = device_variables
        self.directories = directories
        self._tmpdir = tmpdir
        self._inherited: dict[Inheritance | None, tuple[dict[str, str], set[Entry]]] = {}
        self._defaults: dict[tuple[Inheritance | None, tuple[str, ...]], EncodedVariables] = {}

    def prepare_command(self, command: Command) -> int:
        """Make the temporary files that `command` names reachable, and return the `conflict_count`."""
        if self.directories is None:
            return 0
        variables, entries = self._get_inherited(command.inheritance)
        if entries and not variables.keys().isdisjoint(command.environment):
            kept_values = (value for name, value in variables.items() if name not in command.environment)
            entries = self.directories.find_entries(kept_values)
        self.directories.prepare_command(command, entries)
        return self.directories.conflict_count

    def get_defaults(self, command: Command) -> EncodedVariables:
        """Return those that `command` does not override, or raise ValueError."""
        key = (command.inheritance, tuple(command.environment))
        if (defaults := self._defaults.get(key)) is None:
            variables = self.account_variables | {"TMPDIR": self._tmpdir}
            variables |= self._get_inherited(command.inheritance)[0]
            for name in variables.keys() & command.environment.keys():
                del variables[name]
            if len(self._defaults) >= _CACHE_SIZE:
                self._defaults.clear()
            defaults = self._defaults[key] = EncodedVariables(variables)
        return defaults

    def _get_inherited(self, inheritance: Inheritance | None) -> tuple[dict[str, str], set[Entry]]:
        """Return the variables, and the entries of temporary directories that they name."""
        if (inherited := self._inherited.get(inheritance)) is None:
            variables = unpack_variables(inheritance) | self._device_variables
            entries = self.directories.find_entries(variables.values()) if self.directories else set()
            if len(self._inherited) >= _CACHE_SIZE:
                self._inherited.clear()
            inherited = self._inherited[inheritance] = (variables, entries)
        return inherited
