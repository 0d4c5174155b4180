"""Rejects a repeated key in a JSON object, of which decoders silently keep the last value."""

import json
from collections import Counter
from typing import Any

import msgspec

from nodelease.protocol.errors import InvalidInputError


def _create_object(items: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(document := dict(items)) < len(items):
        ((key, _),) = Counter(key for key, _ in items).most_common(1)
        raise InvalidInputError(f"the key {key[:64]!r} has more than one value")
    return document


UNIQUE_KEY_DECODER = json.JSONDecoder(object_pairs_hook=_create_object)
_CHECKING_DECODER = json.JSONDecoder(object_pairs_hook=_create_object, parse_int=str, strict=False)


def require_unique_keys(data: bytes) -> None:
    """Check every object in `data`, which is valid JSON."""
    _CHECKING_DECODER.decode(data.decode(errors="surrogateescape"))


def require_unique_fields(data: bytes) -> None:
    """Check only the outer object, without decoding its values. A dropped value leaves a comma uncounted."""
    fields = msgspec.json.decode(data, type=dict[str, msgspec.Raw])
    if data.count(b",") >= max(1, sum(key.count(",") + bytes(fields[key]).count(b",") + 1 for key in fields)):
        raise InvalidInputError("a top-level key has more than one value")
