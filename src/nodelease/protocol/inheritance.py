"""What a command inherits from the process that submitted it. See journal/inherited-environment.md."""

import functools
import os
import re
import resource
import zlib
from collections.abc import Iterable, Mapping
from typing import Annotated

from msgspec import Meta, Struct

from nodelease.protocol.errors import InvalidInputError

MAX_INHERITED_BYTES = 2**20  # Before compression.
# In a run, it names further variables that describe the run. What the run submits does not inherit them.
RUN_NAMES_VARIABLE = "NODELEASE_RUN_VARIABLES"
# In a task, the value that the node has given those variables. One with another value is inherited.
DEFAULT_VALUE_VARIABLE = "NODELEASE_DEFAULT_THREAD_COUNT"
# Among the inherited variables, which every release passes on, it has the submitter's soft limits, such as
# "stack:8388608,core:-1". No command gets it as a variable.
LIMITS_VARIABLE = "NODELEASE_SOFT_LIMITS"
# With the lowest value that applies: a command's parent has it for a moment. A low `memlock` would disable
# RDMA, so that limit is only raised. The other limits are those by which sites protect their login nodes.
_INHERITED_LIMITS = {
    "stack": (resource.RLIMIT_STACK, 2**20),
    "nofile": (resource.RLIMIT_NOFILE, 64),
    "core": (resource.RLIMIT_CORE, 0),
    "memlock": (resource.RLIMIT_MEMLOCK, None),
}
_LIMIT_PATTERN = re.compile(r"([a-z]+):(-1|[0-9]{1,18})(?:,|$)")
_VARIABLES_PATTERN = re.compile(rb"(?:[^=\0]++=[^\0]*+\0)*+")

_FORMAT_ERROR = "inheritance.variables is not one complete zlib stream of NUL-terminated NAME=VALUE entries"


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


def format_soft_limits() -> bytes:
    """Return the value of `LIMITS_VARIABLE` for this process."""
    limits = (f"{name}:{resource.getrlimit(kind)[0]}" for name, (kind, _) in _INHERITED_LIMITS.items())
    return ",".join(limits).encode()


@functools.lru_cache(maxsize=2)
def compute_limits(inheritance: Inheritance | None) -> dict[int, tuple[int, int]]:
    """Return the arguments of `setrlimit` by resource, within the hard limits of this process."""
    text = (b"\0" + _decompress_variables(inheritance)).partition(b"\0%s=" % LIMITS_VARIABLE.encode())[2]
    limits = {}
    for name, value in _LIMIT_PATTERN.findall(os.fsdecode(text[:1024].partition(b"\0")[0])):
        if name in _INHERITED_LIMITS:
            kind, min_value = _INHERITED_LIMITS[name]
            soft_limit, hard_limit = resource.getrlimit(kind)
            values = (soft_limit if min_value is None else min_value, int(value))
            limits[kind] = (min(max(values, key=_rank_limit), hard_limit, key=_rank_limit), hard_limit)
    return limits


def _rank_limit(value: int) -> int:
    return value % 2**64  # RLIM_INFINITY is -1.


def unpack_variables(inheritance: Inheritance | None) -> dict[str, str]:
    if not _VARIABLES_PATTERN.fullmatch(data := _decompress_variables(inheritance)):
        raise InvalidInputError(_FORMAT_ERROR)
    entries = os.fsdecode(data).split("\0")[:-1]
    (variables := dict(entry.split("=", 1) for entry in entries)).pop(LIMITS_VARIABLE, None)
    return variables


def find_variables(inheritance: Inheritance | None, names: Iterable[str]) -> dict[str, str]:
    """Return those of `names` that `inheritance` has. Unlike `unpack_variables`, it builds no others."""
    data, variables = b"\0" + _decompress_variables(inheritance), {}
    for name in names:
        _, prefix, rest = data.rpartition(b"\0%s=" % name.encode())
        if prefix:
            variables[name] = os.fsdecode(rest.partition(b"\0")[0])
    return variables


def measure_variables(inheritance: Inheritance | None) -> tuple[int, int]:
    """Return the decompressed bytes, and the number of variables."""
    data = _decompress_variables(inheritance)
    return len(data), data.count(b"\0")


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
    if not decompressor.eof or decompressor.unused_data:
        raise InvalidInputError(_FORMAT_ERROR)
    return data
