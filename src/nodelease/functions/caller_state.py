"""Passes the caller's `sys.argv` and the unresolved working directory to a worker, in its environment."""

import json
import os
import sys
from collections.abc import Callable
from pathlib import Path

from nodelease.functions.payloads import MAX_INLINE_CALL_BYTES

ARGUMENTS_VARIABLE = "NODELEASE_CALLER_ARGUMENTS"  # A JSON list, or the absolute path of a file with one.
DIRECTORY_VARIABLE = "NODELEASE_CALLER_DIRECTORY"


def encode_arguments(write_file: Callable[[bytes], Path]) -> tuple[str, Path | None]:
    """Return the value of `ARGUMENTS_VARIABLE`, and the file that the caller deletes afterwards."""
    text = json.dumps(list(map(str, sys.argv)))
    if len(text) <= MAX_INLINE_CALL_BYTES:
        return text, None
    path = write_file(text.encode())
    return str(path), path


def restore_arguments() -> None:
    """Set `sys.argv`, which a module may parse when the worker imports it."""
    if value := os.environ.pop(ARGUMENTS_VARIABLE, None):
        sys.argv[:] = json.loads(Path(value).read_text() if os.path.isabs(value) else value)
