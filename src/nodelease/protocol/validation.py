"""Validation errors that name the field, its value and what is expected of it."""

import difflib
import re
import reprlib
from typing import Any

import msgspec

_TYPE_NAMES = {
    "int": "an integer",
    "float": "a number",
    "str": "a string",
    "bytes": "a base64 string",
    "bool": "true or false",
    "array": "a list",
    "object": "a mapping",
    "null": "null",
}
_COMPARISONS = {">=": "at least", "<=": "at most", ">": "greater than", "<": "less than"}


def describe_validation_error(
    error: msgspec.ValidationError, document: Any, document_type: Any, name: str = ""
) -> str:
    """Return a message such as `tasks[2].slots=0 must be at least 1`. `name` is that of `document`.

    Without the document, pass `msgspec.UNSET`; the message then omits the value.
    """
    from msgspec import inspect  # Costs 5 ms, which a valid input never pays.

    problem, _, location = str(error).rpartition(" - at `")
    if not problem:
        problem, location = location, ""
    path = location.rpartition("$")[2].removesuffix("`")
    value = document
    node: Any = inspect.type_info(document_type)
    for field, index in re.findall(r"\.(\w+)|\[(\d+)\]", path):
        value = _get_item(value, field or int(index))
        node = _get_fields(node).get(field) if field else getattr(node, "item_type", None)
    is_in_mapping = path.endswith("[...]") or location.startswith("key")
    path = (name + path.removesuffix("[...]")).removeprefix(".")
    prefix = f"{path}." if path else ""
    if match := re.fullmatch(r"Object missing required field `(.*)`", problem):
        return f"{prefix}{match[1]} is required"
    if match := re.fullmatch(r"Object contains unknown field `(.*)`", problem, re.DOTALL):
        # The value is omitted because it may be a secret under a misspelled key.
        key, known_keys = match[1][:100], list(_get_fields(node))
        similar_keys = difflib.get_close_matches(key, known_keys, 1)
        remedy = f"did you mean {similar_keys[0]}?" if similar_keys else f"use {', '.join(known_keys)}"
        return f"{prefix + key!r} is not a known key; {remedy}"
    subject = path or "the document"
    if value is not msgspec.UNSET:
        subject += f"={reprlib.repr(value)}"
    if is_in_mapping:
        subject = f"each {'key' if location.startswith('key') else 'value'} of {subject}"
    return f"{subject} {_describe_requirement(problem, node)}"


def _get_item(container: Any, key: str | int) -> Any:
    try:
        return container[key]
    except (LookupError, TypeError):
        return msgspec.UNSET


def _get_fields(node: Any) -> dict[str, Any]:
    members = getattr(node, "types", [node])
    return {field.name: field.type for member in members for field in getattr(member, "fields", ())}


def _describe_requirement(problem: str, node: Any) -> str:
    if match := re.fullmatch(r"Expected `\w+` ([<>]=?) (\S+)", problem):
        return f"must be {_COMPARISONS[match[1]]} {match[2].removesuffix('.0')}"
    if match := re.match(r"Expected `(\w+)` of length (?:([<>]=) )?(\d+)", problem):
        unit = ("character" if match[1] == "str" else "item") + ("" if match[3] == "1" else "s")
        return f"must have {_COMPARISONS.get(match[2], 'exactly')} {match[3]} {unit}"
    if match := re.fullmatch(r"Expected `str` matching regex '(.*)'", problem):
        return "must match " + re.sub(r"\\+[AZ]", "", match[1])
    if match := re.match(r"Expected `([\w |]+)`(, got|$)", problem):
        return "must be " + " or ".join(_TYPE_NAMES.get(name, name) for name in match[1].split(" | "))
    if problem.startswith("Invalid enum value"):
        values = [v for member in getattr(node, "types", [node]) for v in getattr(member, "values", ())]
        return f"must be one of {', '.join(map(str, values))}"
    if problem.startswith("Invalid base64"):
        return f"must be {_TYPE_NAMES['bytes']}"
    return "is out of range" if problem.endswith("out of range") else f"is invalid: {problem}"
