"""The environment of a containment's commands.

A command's own variables override its *defaults*: the node's device variables, then the inherited ones, then
the account's and the grant's TMPDIR. The tasks of one submission have the same defaults, so those are
unpacked and encoded once.
"""

from nodelease.agent.containment.private_directories import PrivateDirectories
from nodelease.agent.containment.settings import NamespaceSettings
from nodelease.agent.supervisor.posix_spawn import EncodedVariables
from nodelease.protocol.inheritance import Inheritance, unpack_variables
from nodelease.protocol.message import Command

_CACHE_SIZE = 8


class Environments:
    """`directories` is None if the grant has no private ones."""

    def __init__(
        self, settings: NamespaceSettings, directories: PrivateDirectories | None, tmpdir: str
    ) -> None:
        self.account_variables: dict[str, str] = {}  # Set before the first `get_defaults`.
        self._settings = settings
        self._directories = directories
        self._tmpdir = tmpdir
        self._defaults: dict[tuple[Inheritance | None, tuple[str, ...]], EncodedVariables] = {}

    def prepare_directories(self) -> None:
        """Raise OSError if a mount fails."""
        if self._directories is not None:
            self._directories.mount_shared_entries()

    def get_defaults(self, command: Command) -> EncodedVariables:
        """Return those that `command` does not override, or raise ValueError."""
        key = (command.inheritance, tuple(command.environment))
        if (defaults := self._defaults.get(key)) is None:
            variables = self.account_variables | {"TMPDIR": self._tmpdir}
            variables |= unpack_variables(command.inheritance) | self._settings.device_variables
            for name in variables.keys() & command.environment.keys():
                del variables[name]
            if len(self._defaults) >= _CACHE_SIZE:
                self._defaults.clear()
            defaults = self._defaults[key] = EncodedVariables(variables)
        return defaults
