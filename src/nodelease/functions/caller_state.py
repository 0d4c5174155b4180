"""Passes the caller's `sys.argv` and the unresolved working directory to a worker, in its environment."""

import base64
import json
import os
import sys
import zlib
from collections.abc import Callable
from pathlib import Path

# A JSON list after zlib and Base64, which starts with "e", or the absolute path of a file with that text.
ARGUMENTS_VARIABLE = "NODELEASE_CALLER_ARGUMENTS"
MAX_INLINE_ARGUMENTS_BYTES = 2**16  # Half of Linux's limit for a variable.
DIRECTORY_VARIABLE = "NODELEASE_CALLER_DIRECTORY"


def encode_arguments(write_file: Callable[[bytes], Path]) -> tuple[str, Path | None]:
    """Return the value of `ARGUMENTS_VARIABLE`, and the file that the caller deletes afterwards."""
    text = base64.b64encode(zlib.compress(json.dumps(list(map(str, sys.argv))).encode())).decode()
    if len(text) <= MAX_INLINE_ARGUMENTS_BYTES:
        return text, None
    path = write_file(text.encode())
    return str(path), path


def restore_arguments() -> None:
    """Set `sys.argv`, which a module may parse when the worker imports it."""
    if value := os.environ.pop(ARGUMENTS_VARIABLE, None):
        text = Path(value).read_text() if os.path.isabs(value) else value
        sys.argv[:] = json.loads(zlib.decompress(base64.b64decode(text)))
