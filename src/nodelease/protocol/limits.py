"""Bounds of what a scheduler receives and keeps. docs/limits.md lists them.

A stored type has no constraint in its annotations, because it must decode what earlier releases accepted.
"""

import reprlib
from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta

from nodelease.protocol.errors import InvalidInputError

MAX_LABEL_COUNT = 128
MAX_LABEL_LENGTH = 256  # Of a key, and of a value.
MAX_LABELS_LENGTH = 4096  # Of all keys and values.
MAX_TEXT_LENGTH = 1000  # Of a reason or an error from another daemon.

# For messages. A sum of many such values stays finite and fits in 64 bits, and NaN is rejected.
FiniteFloat = Annotated[float, Meta(ge=-1e30, le=1e30)]
Count = Annotated[int, Meta(ge=0, le=2**48)]
Epoch = Annotated[int, Meta(ge=0, le=2**62)]
ShortText = Annotated[str, Meta(max_length=MAX_TEXT_LENGTH)]


def validate_labels(labels: Mapping[str, str]) -> None:
    if (label_count := len(labels)) > MAX_LABEL_COUNT:
        raise InvalidInputError(f"labels has {label_count=}, above {MAX_LABEL_COUNT=}")
    for key, value in labels.items():
        if max(len(key), len(value)) > MAX_LABEL_LENGTH:
            raise InvalidInputError(
                f"the label {reprlib.repr(key)}={reprlib.repr(value)} has a key or a value of more than "
                f"{MAX_LABEL_LENGTH=} characters; a label selects nodes, so pass data in the environment"
            )
    if (length := sum(len(key) + len(value) for key, value in labels.items())) > MAX_LABELS_LENGTH:
        raise InvalidInputError(f"labels has a total {length=}, above {MAX_LABELS_LENGTH=}")


def truncate_text(text: str) -> str:
    """Keep the start and the end, which name the subject and the cause."""
    if len(text) <= MAX_TEXT_LENGTH:
        return text
    kept_length = (MAX_TEXT_LENGTH - 5) // 2
    return f"{text[:kept_length]} ... {text[-kept_length:]}"
