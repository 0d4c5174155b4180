"""Finds the entries of the private directories that a command names. It accesses no file."""

import os
import re
from collections.abc import Iterable

from nodelease.protocol.message import Command

Entry = tuple[str, str]  # (private directory, name)

_WORD_END_PATTERN = re.compile(r"""[\s:;,=&|<>()'"`\udc80-\udcff]""")
# The start of a word, and what may precede an absolute path in it: a short option, or the slashes of a URL.
_PATH_START = r"(?<![\w.~/})+-])(?:-[A-Za-z]*+)?/*"
_PICKLE_HEADER_PATTERN = re.compile(rb"^f|[\x8cC].(?=/)", re.DOTALL)  # A kind, or an opcode and a length.


class EntryFinder:
    """The agent creates it, because compiling the pattern takes an init longer than its mounts."""

    def __init__(self, directories: Iterable[str]) -> None:
        alternatives = "|".join(map(re.escape, directories))
        self._pattern = re.compile(f"{_PATH_START}({alternatives})/+([^/\0]{{1,255}})")

    def find_entries(self, texts: Iterable[str]) -> set[Entry]:
        text, offset, entries = "\0".join(texts), 0, set()
        while match := self._pattern.search(text, offset):
            # The name ends at the next slash in a path, and may end earlier in a script or a list of paths.
            directory, name = match.groups()
            entries |= {(directory, name), (directory, _WORD_END_PATTERN.split(name, 1)[0])}
            offset = match.start(2)
        return entries


def resolve_path(working_directory: str, path: str = ".") -> str:
    return "/" + os.path.normpath(os.path.join(working_directory, path)).lstrip("/")


def list_command_texts(command: Command) -> list[str]:
    """Return what may contain a path. An argument and each of its words also count as relative paths."""
    words = {*command.argv, *_WORD_END_PATTERN.split(" ".join(command.argv))}
    texts = [command.working_directory, *command.argv, *command.environment.values()]
    texts += (resolve_path(command.working_directory, word) for word in words)
    if request := command.worker_request:
        texts += map(os.fsdecode, (request, _PICKLE_HEADER_PATTERN.sub(b"\0", request)))
    return texts
