"""Passes the caller's `sys.argv`, variable names and unresolved working directory to a worker."""

import base64
import json
import os
import sys
import zlib
from collections.abc import Callable, Iterable
from pathlib import Path

# A JSON list after zlib and Base64, which starts with "e", or the absolute path of a file with that text.
ARGUMENTS_VARIABLE = "NODELEASE_CALLER_ARGUMENTS"
MAX_INLINE_ARGUMENTS_BYTES = 2**16  # Half of Linux's limit for a variable.
DIRECTORY_VARIABLE = "NODELEASE_CALLER_DIRECTORY"
NAMES_VARIABLE = "NODELEASE_CALLER_VARIABLES"  # The names of the inherited variables, in the same encoding.


def encode_strings(strings: Iterable[str]) -> str:
    return base64.b64encode(zlib.compress(json.dumps(list(strings)).encode())).decode()


def decode_strings(text: str) -> list[str]:
    return list(json.loads(zlib.decompress(base64.b64decode(text)))) if text else []


def encode_arguments(write_file: Callable[[bytes], Path]) -> tuple[str, Path | None]:
    """Return the value of `ARGUMENTS_VARIABLE`, and the file that the caller deletes afterwards."""
    text = encode_strings(map(str, sys.argv))
    if len(text) <= MAX_INLINE_ARGUMENTS_BYTES:
        return text, None
    path = write_file(text.encode())
    return str(path), path


def restore_arguments() -> None:
    """Set `sys.argv`, which a module may parse when the worker imports it."""
    if value := os.environ.pop(ARGUMENTS_VARIABLE, None):
        text = Path(value).read_text() if os.path.isabs(value) else value
        sys.argv[:] = decode_strings(text)
