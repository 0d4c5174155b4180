"""What a command inherits from the process that submitted it. See journal/inherited-environment.md."""

import os
import re
import zlib
from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta, Struct

from nodelease.protocol.errors import InvalidInputError

MAX_INHERITED_BYTES = 2**20  # Before compression.
# In a run, it names further variables that describe the run. What the run submits does not inherit them.
RUN_NAMES_VARIABLE = "NODELEASE_RUN_VARIABLES"
_VARIABLES_PATTERN = re.compile(rb"(?:[^=\0]++=[^\0]*+\0)*+")


class Inheritance(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """It is no part of the content of a key or an id, and no endpoint returns it."""

    umask: Annotated[int, Meta(ge=0, le=0o777)] | None = None  # Default: the agent's.
    variables: bytes = b""  # The zlib stream of NAME=VALUE entries, each of which ends with a NUL byte.

    def __repr__(self) -> str:
        return f"Inheritance(umask={self.umask}, variables=<{len(self.variables)} bytes>)"


def pack_variables(variables: Mapping[bytes, bytes]) -> bytes:
    data = b"".join(b"%s=%s\0" % item for item in sorted(variables.items()))
    if (byte_count := len(data)) > MAX_INHERITED_BYTES:
        raise InvalidInputError(
            f"the environment has {byte_count=}, above {MAX_INHERITED_BYTES=}; narrow it with --export"
        )
    return zlib.compress(data) if data else b""


def unpack_variables(inheritance: Inheritance | None) -> dict[str, str]:
    entries = os.fsdecode(_decompress_variables(inheritance)).split("\0")[:-1]
    return dict(entry.split("=", 1) for entry in entries)


def _decompress_variables(inheritance: Inheritance | None) -> bytes:
    """No error quotes the variables, because errors are logged."""
    if inheritance is None or not inheritance.variables:
        return b""
    decompressor = zlib.decompressobj()
    try:
        data = decompressor.decompress(inheritance.variables, MAX_INHERITED_BYTES + 1)
    except zlib.error as error:
        raise InvalidInputError(f"inheritance.variables is not a zlib stream: {error}") from None
    if max(len(data), len(inheritance.variables)) > MAX_INHERITED_BYTES:
        raise InvalidInputError(f"inheritance.variables exceeds {MAX_INHERITED_BYTES=}")
    if not decompressor.eof or decompressor.unused_data or not _VARIABLES_PATTERN.fullmatch(data):
        raise InvalidInputError(
            "inheritance.variables is not one complete zlib stream of NUL-terminated NAME=VALUE entries"
        )
    return data
