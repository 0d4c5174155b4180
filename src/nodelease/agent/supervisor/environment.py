"""The environment of a containment's commands.

A command's own variables override its *defaults*: the node's device variables, then the inherited ones, then
the account's, the grant's TMPDIR and a task's thread counts. The tasks of one submission have the same
defaults, so those are unpacked and encoded once.
"""

import contextlib
import os

from nodelease.agent.containment.private_directories import PrivateDirectories, create_sticky_directory
from nodelease.agent.containment.settings import NamespaceSettings
from nodelease.agent.effects import StartProcess
from nodelease.agent.supervisor.process_creation import EncodedVariables
from nodelease.launch.environment import DEFAULT_TMPDIR_VARIABLE
from nodelease.protocol.inheritance import (
    DEFAULT_VALUE_VARIABLE,
    RUN_NAMES_VARIABLE,
    Inheritance,
    unpack_variables,
)
from nodelease.protocol.message import Command

_CACHE_SIZE = 8
# OpenBLAS, MKL, BLIS, NumExpr and PyTorch read the first, unless their own variable is set.
THREAD_VARIABLES = ("OMP_NUM_THREADS", "NUMBA_NUM_THREADS", "RAYON_NUM_THREADS", "POLARS_MAX_THREADS")


class Environments:
    """`directories` is None if the grant has no private ones."""

    def __init__(
        self, settings: NamespaceSettings, directories: PrivateDirectories | None, tmpdir: str
    ) -> None:
        self.account_variables: dict[str, str] = {}  # Set before the first `get_defaults`.
        self._settings = settings
        self._directories = directories
        self._tmpdir = tmpdir
        self._defaults: dict[tuple[Inheritance | None, tuple[str, ...], int], EncodedVariables] = {}

    def prepare_directories(self, command: Command) -> None:
        """Raise OSError if a mount fails, and ValueError if they hide an argument of `command`."""
        if self._directories is not None:
            self._directories.mount_shared_entries()
            self._directories.validate_arguments(command)
        elif not os.access(self._tmpdir, os.F_OK):  # It is no mount point, so a command can delete it.
            with contextlib.suppress(OSError):  # Most commands need no TMPDIR.
                create_sticky_directory(self._tmpdir)

    def get_defaults(self, command: Command, start: StartProcess) -> EncodedVariables:
        """Return those that `command` does not override, or raise ValueError."""
        key = (command.inheritance, tuple(command.environment), start.limits.slots if start.limits else 0)
        if (defaults := self._defaults.get(key)) is None:
            variables = self.account_variables | {"TMPDIR": self._tmpdir}
            if not start.queue_id:
                variables[DEFAULT_TMPDIR_VARIABLE] = self._tmpdir
            variables |= unpack_variables(command.inheritance) | self._settings.device_variables
            if (
                start.limits
                and start.node_slots
                and THREAD_VARIABLES[0] not in variables | command.environment
            ):
                thread_count = max(1, len(os.sched_getaffinity(0)) * start.limits.slots // start.node_slots)
                names = [name for name in THREAD_VARIABLES if name not in variables | command.environment]
                variables |= dict.fromkeys([*names, DEFAULT_VALUE_VARIABLE], str(thread_count))
                variables[RUN_NAMES_VARIABLE] = ",".join(names)
            for name in variables.keys() & command.environment.keys():
                del variables[name]
            if len(self._defaults) >= _CACHE_SIZE:
                self._defaults.clear()
            defaults = self._defaults[key] = EncodedVariables(variables)
        return defaults
