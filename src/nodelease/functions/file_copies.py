"""Fails a call that writes to its copy of a file that the caller has open, because the write is lost."""

import importlib
import io
import zlib
from typing import Any, NoReturn

import cloudpickle

from nodelease.protocol.errors import InvalidInputError

_memmap_copies: list[tuple[Any, object, int]] = []  # Of the current call: (array, path, checksum).


class _ReadOnlyText(io.StringIO):
    def write(self, text: str) -> NoReturn:
        raise _create_write_error(self.name)


def reduce_text_file(file: io.TextIOWrapper) -> Any:
    """cloudpickle replaces a readable file by a `StringIO`, and refuses the others."""
    reduced = cloudpickle.Pickler.dispatch_table[io.TextIOWrapper](file)
    if isinstance(copy := reduced[1][0], io.StringIO) and file.writable():
        return _ReadOnlyText, (), copy.__getstate__()
    return reduced


def reduce_memmap(memmap: Any) -> Any:
    """The copy stays writable, because much compiled code refuses to read a read-only array."""
    if memmap.mode not in ("r+", "w+"):
        return NotImplemented
    return _load_memmap_copy, (memmap.view(importlib.import_module("numpy").ndarray), memmap.filename)


def _load_memmap_copy(array: Any, path: object) -> Any:
    copy = array.view(importlib.import_module("numpy").memmap)
    _memmap_copies.append((copy, path, _compute_checksum(copy)))
    return copy


def require_unchanged_memmaps() -> None:
    """A copy that the call returns is no exception, because NumPy's functions return their `out`."""
    for array, path, checksum in _memmap_copies:
        if _compute_checksum(array) != checksum:
            raise _create_write_error(path)


def forget_memmaps() -> None:
    _memmap_copies.clear()


def _compute_checksum(array: Any) -> int:
    return zlib.crc32(array.ravel("K").view("uint8"))


def _create_write_error(path: object) -> InvalidInputError:
    return InvalidInputError(
        f"the call writes to its copy of the caller's open file {path}, so the data would be lost; "
        "pass the path and open the file in the call, or pass a copy and return the data"
    )
