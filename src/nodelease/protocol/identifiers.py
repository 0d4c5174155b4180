"""Names, addresses, owners, epochs and terms."""

import re
from typing import Literal

from nodelease.protocol.errors import InvalidInputError

OwnerKind = Literal["pilot", "urgent", "job"]

# An epoch or a term is `generation << GENERATION_SHIFT | counter`. The generation rises when a backup
# is restored. Both stay below 2**53, so every JSON parser reads them exactly.
GENERATION_SHIFT = 42

QUEUE_ID_HEADER = "Nodelease-Queue-Id"  # In the answers of a pilot's task API.

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


def get_generation_base(epoch_or_term: int) -> int:
    """Return the smallest epoch or term of the generation that `epoch_or_term` belongs to."""
    return epoch_or_term >> GENERATION_SHIFT << GENERATION_SHIFT


def format_owner(kind: OwnerKind, name: str) -> str:
    """Return the value of `NODELEASE_OWNER`, such as `pilot:tomo` or `urgent:scan-17`."""
    return f"{kind}:{name}"


def validate_name(parameter: str, value: str) -> str:
    """Return `value` if it is safe as a store key, a URL segment and a file name."""
    if not _NAME_PATTERN.fullmatch(value):
        raise InvalidInputError(
            f"${parameter} is not a valid name; use 1 to 64 letters, digits, '.', '_' or '-', "
            "starting with a letter or a digit",
            **{parameter: value},
        )
    return value


def split_address(address: str, parameter: str = "address") -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not re.fullmatch("[0-9]{1,5}", port) or int(port) > 65535:
        raise InvalidInputError(f"{parameter}={address!r} is not of the form HOST:PORT")
    return host.strip("[]"), int(port)
