"""Passes the caller's `sys.argv`, unresolved working directory and variables' origins to a worker."""

import base64
import json
import os
import sys
import zlib
from collections.abc import Callable
from pathlib import Path

from nodelease import variable_origins

ARGUMENTS_VARIABLE = "NODELEASE_CALLER_ARGUMENTS"  # A JSON list, from `encode_variable`.
MAX_INLINE_ARGUMENTS_BYTES = 2**16  # Half of Linux's limit for a variable.
DIRECTORY_VARIABLE = "NODELEASE_CALLER_DIRECTORY"
ORIGINS_VARIABLE = "NODELEASE_CALLER_ORIGINS"  # A JSON list of (name, module, whether the caller has it).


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


def encode_origins() -> str:
    origins = variable_origins.list_origins()
    return json.dumps([(os.fsdecode(name), module, name in os.environb) for name, module in origins.items()])


class ImportedVariables:
    """Applies to `environment` each change of a variable during an import, because the module persists."""

    def __init__(self) -> None:
        origins = json.loads(os.environ.pop(ORIGINS_VARIABLE, "[]"))
        self.environment = dict(os.environb)
        # The worker has the caller's state of these. `export` may have omitted others.
        self._caller_origins = {
            os.fsencode(name): module for name, module, is_set in origins if is_set == (name in os.environ)
        }
        variable_origins.import_listeners.append(self._set_variable)

    def restore_variables(self, former_environment: dict[bytes, bytes]) -> None:
        """Undo each change since `former_environment`, unless the caller has its value from the same import.

        That value may be specific to a process, as a scratch directory is.
        """
        for name, origin in self._caller_origins.items():
            value = former_environment.get(name)
            if value != self.environment.get(name) and origin != variable_origins.import_writes[name][0]:
                self._set_variable(name, value)
                if value is None:
                    os.environb.pop(name, None)
                else:
                    os.environb[name] = value

    def _set_variable(self, name: bytes, value: bytes | None) -> None:
        if value is None:
            self.environment.pop(name, None)
        else:
            self.environment[name] = value
