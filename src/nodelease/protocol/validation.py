"""Validation errors that name the field and its value."""

import re
import reprlib
from typing import Any

import msgspec


def describe_validation_error(error: msgspec.ValidationError, document: Any) -> str:
    """Return `tasks[2].slots=0: Expected ...` for an error that msgspec raised for `document`."""
    problem, _, location = str(error).partition(" - at `$")
    path = location.removesuffix("`")
    value = document
    try:
        for field, index in re.findall(r"\.(\w+)|\[(\d+)\]", path):
            value = value[field or int(index)]
    except (LookupError, TypeError):
        return str(error)
    if not path:
        return problem
    return f"{path.removeprefix('.').removesuffix('[...]')}={reprlib.repr(value)}: {problem}"
