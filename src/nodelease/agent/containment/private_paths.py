"""Which paths are private to a grant."""

import os
import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from nodelease.protocol.commands import PAYLOAD_VARIABLE
from nodelease.protocol.message import Command
from nodelease.results.directories import STAGING_VARIABLE

Entry = tuple[str, str]  # (private directory, name)
_OPTION_PREFIX_PATTERN = re.compile(r"-[\w.-]*=|[\w.]+=(?=\S*$)")  # As in `--output=PATH` and `of=PATH`.


@dataclass(frozen=True, slots=True)
class PrivatePaths:
    directories: tuple[str, ...] = ()
    shared_entries: frozenset[Entry] = frozenset()  # They are the machine's.

    @classmethod
    def create(cls, directories: Iterable[str], shared_paths: Iterable[str]) -> "PrivatePaths":
        """A shared path makes the whole entry of the private directory that contains it visible."""
        shared_paths = set(map(_normalize_path, shared_paths))
        directories = tuple(directory for directory in directories if directory not in shared_paths)
        entries = (_find_entry(directories, path) for path in shared_paths)
        return cls(directories, frozenset(filter(None, entries)))

    def explain_private_path(self, parameter: str, path: str) -> str | None:
        """Return the error for a directory that its user expects to be the machine's, if it is private.

        It follows symbolic links, so it may block.
        """
        if not self.directories:
            return None
        entry = self._find_private_entry(path) or self._find_private_entry(os.path.realpath(path))
        return entry and _describe_private_path(parameter, path, entry)

    def explain_private_argument(
        self, arguments: Iterable[str], working_directory: str, is_on_machine: Callable[[Entry], bool]
    ) -> str | None:
        """Return the error for the first argument that is a path in a hidden entry of the machine."""
        if self._find_private_entry(working_directory):
            return None  # That has its own error.
        names = [os.path.basename(directory) for directory in self.directories]
        for argument in arguments:
            path = argument[match.end() :] if (match := _OPTION_PREFIX_PATTERN.match(argument)) else argument
            if any(name in path for name in names):
                entry = self._find_private_entry(os.path.join(working_directory, path))
                if entry and entry[1] and is_on_machine(entry):
                    return _describe_private_path("argument", argument, entry)
        return None

    def validate_command(self, command: Command) -> None:
        """Raise ValueError if the working, result or payload directory is private. It may block."""
        paths = {
            "working_directory": command.working_directory,
            "result_directory": os.path.dirname(command.environment.get(STAGING_VARIABLE, "")),
            "payload_directory": command.environment.get(PAYLOAD_VARIABLE),
        }
        for parameter, path in paths.items():
            if path and (error := self.explain_private_path(parameter, path)):
                raise ValueError(error)

    def _find_private_entry(self, path: str) -> Entry | None:
        entry = _find_entry(self.directories, _normalize_path(path))
        return None if entry in self.shared_entries else entry


def _describe_private_path(parameter: str, path: str, entry: Entry) -> str:
    return (
        f"{parameter}={path!r} is in this node's private {entry[0]}, which is empty at the start of a "
        "grant and deleted after it; use a shared file system, or an entry of [node] shared_paths"
    )


def _normalize_path(path: str) -> str:
    return "/" + os.path.normpath(path).lstrip("/")  # `normpath` keeps two leading slashes.


def _find_entry(directories: Iterable[str], path: str) -> Entry | None:
    """Return the entry that contains the normalized `path`. A private directory itself has an empty name."""
    for directory in directories:
        if f"{path}/".startswith(f"{directory}/"):
            return directory, path[len(directory) + 1 :].partition("/")[0]
    return None
