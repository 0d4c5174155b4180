"""Makes the paths among a call's arguments visible to the node, which searches the request's bytes."""

import io
import os
import pkgutil
import re
import sys
from collections import ChainMap
from pathlib import PosixPath, PurePosixPath
from types import FunctionType
from typing import Any

import cloudpickle

from nodelease.functions.file_copies import reduce_memmap, reduce_text_file
from nodelease.protocol.errors import InvalidInputError

MAX_EXCERPT_BYTES = 48 * 2**10  # With the path of the call's file, it fits a worker's request.

# An entry of a directory that is private by default. Its name ends at the first byte that is not UTF-8.
_ENTRY_PATTERN = re.compile(
    rb"/(?:tmp|var/tmp|dev/shm)/+"
    rb"(?:[^/\0\x80-\xff]|[\xc2-\xdf][\x80-\xbf]|[\xe0-\xef][\x80-\xbf]{2}|[\xf0-\xf4][\x80-\xbf]{3}){1,255}"
)
_CONTEXT_BYTES = 2  # By the preceding bytes, the node tells a path from the suffix of another.
# After `from random import random`, each call would get a copy of one state, and draw the same numbers.
_GENERATOR_NAMES = (("random", "_inst"), ("numpy.random.mtrand", "_rand"))


class _EnvironmentReference:
    def __init__(self, environment: object) -> None:
        self._name = "os:environ" if environment is os.environ else "os:environb"

    def __reduce__(self) -> tuple[Any, ...]:
        return pkgutil.resolve_name, (self._name,)


def _reduce_path(path: PurePosixPath) -> tuple[type, tuple[str]]:
    return type(path), (str(path),)


class CallPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickles the state of the process by reference, and a path as one string rather than as its parts."""

    dispatch_table = ChainMap(
        {PosixPath: _reduce_path, PurePosixPath: _reduce_path, io.TextIOWrapper: reduce_text_file},
        cloudpickle.Pickler.dispatch_table,
    )

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self._memmap_type = getattr(sys.modules.get("numpy"), "memmap", None)
        self._names_by_id = {
            id(value): f"{module_name}:{name}"
            for module_name, name in _GENERATOR_NAMES
            if (value := getattr(sys.modules.get(module_name), name, None)) is not None
        }

    def reducer_override(self, obj: Any) -> Any:
        if name := self._names_by_id.get(id(obj)):
            return pkgutil.resolve_name, (name,)
        if type(obj) is self._memmap_type:
            return reduce_memmap(obj)
        reduced = super().reducer_override(obj)
        if type(obj) is FunctionType and reduced is not NotImplemented:
            global_values = reduced[2][1]["__globals__"]  # cloudpickle's copy of those that `obj` uses.
            for global_name, value in global_values.items():
                if value is os.environ or value is os.environb:  # As an argument, it is a copy.
                    global_values[global_name] = _EnvironmentReference(value)
        return reduced


def pickle_with_paths(value: Any) -> bytes:
    CallPickler(buffer := io.BytesIO()).dump(value)
    return buffer.getvalue()


def create_path_excerpts(data: bytes) -> bytes:
    """Return the parts of `data` that name temporary entries, each after a null byte.

    If they exceed `MAX_EXCERPT_BYTES`, only the entries that exist on this host are returned.
    """
    paths_by_excerpt = {
        b"\0" + data[max(0, match.start() - _CONTEXT_BYTES) : match.end()]: match[0]
        for match in _ENTRY_PATTERN.finditer(data)
    }
    if len(excerpts := b"".join(paths_by_excerpt)) > MAX_EXCERPT_BYTES:
        excerpts = b"".join(excerpt for excerpt, path in paths_by_excerpt.items() if os.path.lexists(path))
    if (byte_count := len(excerpts)) > MAX_EXCERPT_BYTES:
        raise InvalidInputError(
            f"the call's paths directly in /tmp, /var/tmp and /dev/shm have {byte_count=}, above "
            f"{MAX_EXCERPT_BYTES=}; move the files into one subdirectory"
        )
    return excerpts
