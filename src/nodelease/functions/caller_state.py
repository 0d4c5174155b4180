"""Passes the caller's `sys.argv` and the unresolved working directory to a worker, in its environment."""

import base64
import json
import os
import sys
import zlib
from collections.abc import Callable
from pathlib import Path

ARGUMENTS_VARIABLE = "NODELEASE_CALLER_ARGUMENTS"  # A JSON list, from `encode_variable`.
MAX_INLINE_ARGUMENTS_BYTES = 2**16  # Half of Linux's limit for a variable.
DIRECTORY_VARIABLE = "NODELEASE_CALLER_DIRECTORY"


def encode_variable(
    data: bytes, write_file: Callable[[bytes], Path], max_inline_bytes: int, level: int = -1
) -> tuple[str, Path | None]:
    """Return a variable's value, and the file that the caller deletes afterwards. `level` is that of zlib.

    The value is `data` after zlib and Base64, which starts with "e", or the path of a file with that text.
    """
    if len(text := base64.b64encode(zlib.compress(data, level))) <= max_inline_bytes:
        return text.decode(), None
    path = write_file(text)
    return str(path), path


def decode_variable(value: str) -> bytes:
    return zlib.decompress(base64.b64decode(Path(value).read_bytes() if os.path.isabs(value) else value))


def encode_arguments(write_file: Callable[[bytes], Path]) -> tuple[str, Path | None]:
    data = json.dumps(list(map(str, sys.argv))).encode()
    return encode_variable(data, write_file, MAX_INLINE_ARGUMENTS_BYTES)


def restore_arguments() -> None:
    """Set `sys.argv`, which a module may parse when the worker imports it."""
    if value := os.environ.pop(ARGUMENTS_VARIABLE, None):
        sys.argv[:] = json.loads(decode_variable(value))
