"""Validation errors that name the field, its value and what is expected of it.

msgspec decides what is valid. This module asks it about ever smaller parts of a document until it has the
invalid one, and describes that from its declared type. It reads nothing from the text of msgspec's errors.
"""

import difflib
import math
import operator
import re
import reprlib
import types
from collections.abc import Iterator, Mapping, Sequence
from typing import Annotated, Any, Literal, Union, get_args, get_origin

import msgspec

from nodelease.protocol.errors import InvalidInputError

MAX_PARAMETER_LENGTH = 30  # The representation of a longer value is abbreviated.

_TYPE_NAMES: dict[object, str] = {
    int: "an integer",
    float: "a number",
    str: "a string",
    bytes: "a base64 string",
    bool: "true or false",
    list: "a list",
    tuple: "a list",
    dict: "a mapping",
    types.NoneType: "null",
}
_COMPARISONS = {"ge": "at least", "le": "at most", "gt": "greater than", "lt": "less than"}


def create_validation_error(
    error: msgspec.ValidationError, document: Any, document_type: Any, name: str = "", *, strict: bool = True
) -> InvalidInputError:
    """Return an error such as `tasks[2].slots=0 must be at least 1`. `name` is that of `document`.

    `strict` is that of the failed conversion. Without the document, pass `msgspec.UNSET`.
    """
    own_error = None
    if document is not msgspec.UNSET:
        own_error = _Validator(strict).find_error(document, document_type, name)
    # The `__post_init__` of a struct whose fields are all valid has raised the cause.
    return own_error or InvalidInputError(f"{name or 'the document'} is invalid: {error.__cause__ or error}")


class _Validator:
    def __init__(self, strict: bool) -> None:
        self._strict = strict

    def _convert(self, value: Any, value_type: Any) -> Any:
        """Return `msgspec.UNSET` if `value` is invalid."""
        try:
            return msgspec.convert(value, value_type, strict=self._strict, str_keys=True)
        except msgspec.ValidationError:
            return msgspec.UNSET

    def find_error(self, value: Any, value_type: Any, path: str) -> InvalidInputError | None:
        if value_type is msgspec.Raw or self._convert(value, value_type) is not msgspec.UNSET:
            return None
        members = list(_iterate_members(value_type))
        for member, constraints in members:
            kind = _get_kind(member)
            if kind in (list, tuple, dict):
                if not isinstance(value, Mapping if kind is dict else list | tuple):
                    continue
                converted = value
            elif (converted := self._convert(value, kind)) is msgspec.UNSET:
                continue
            if requirement := _find_violation(converted, member, constraints):
                return _create_error(path, value, requirement)
            if kind in (list, tuple, dict):
                return self._find_item_error(value, member, path)
        names = dict.fromkeys(_TYPE_NAMES.get(_get_kind(member), "valid") for member, _ in members)
        return _create_error(path, value, f"must be {' or '.join(names)}")

    def _find_item_error(self, value: Any, container_type: Any, path: str) -> InvalidInputError | None:
        item_types = get_args(container_type)
        items: list[tuple[Any, Any, str]]
        if _is_struct(container_type):
            fields = {field.encode_name: field for field in msgspec.structs.fields(container_type)}
            prefix = f"{path}." if path else ""
            if error := _find_key_error(value, container_type, fields, prefix):
                return error
            items = [(value[key], field.type, prefix + key) for key, field in fields.items() if key in value]
        elif isinstance(value, Mapping):
            keys, values = list(value), list(value.values())
            invalid_key = keys[self._find_invalid_index(keys, item_types[0])]
            key = keys[self._find_invalid_index(values, item_types[1])]
            items = [
                (invalid_key, item_types[0], f"a key of {path}"),
                (value[key], item_types[1], f"{path}[{reprlib.repr(key)}]"),
            ]
        elif _get_fixed_length(container_type) is not None:
            items = [(item, item_types[index], f"{path}[{index}]") for index, item in enumerate(value)]
        else:
            index = self._find_invalid_index(value, item_types[0])
            items = [(value[index], item_types[0], f"{path}[{index}]")]
        return next(filter(None, (self.find_error(*item) for item in items)), None)

    def _find_invalid_index(self, items: Sequence[Any], item_type: Any) -> int:
        """Return the first invalid index, or else the last. One conversion for each would block a server."""
        start, stop = 0, len(items)
        while stop - start > 1:
            middle = (start + stop) // 2
            is_valid = self._convert(items[start:middle], list[item_type]) is not msgspec.UNSET
            start, stop = (middle, stop) if is_valid else (start, middle)
        return start


def _iterate_members(value_type: Any) -> Iterator[tuple[Any, list[msgspec.Meta]]]:
    """Yield each alternative of a union, or the type itself, with its constraints."""
    origin, arguments = get_origin(value_type), get_args(value_type)
    if origin is Annotated:
        for member, constraints in _iterate_members(arguments[0]):
            yield member, [*constraints, *(meta for meta in arguments[1:] if isinstance(meta, msgspec.Meta))]
    elif origin in (Union, types.UnionType):
        for argument in arguments:
            yield from _iterate_members(argument)
    else:
        yield value_type, []


def _is_struct(value_type: Any) -> bool:
    return isinstance(value_type, type) and issubclass(value_type, msgspec.Struct)


def _get_kind(value_type: Any) -> Any:
    """Return the built-in type in which a document holds a value of `value_type`."""
    if get_origin(value_type) is Literal:
        return type(get_args(value_type)[0])
    return dict if _is_struct(value_type) else get_origin(value_type) or value_type


def _get_fixed_length(value_type: Any) -> int | None:
    arguments = get_args(value_type)
    return len(arguments) if get_origin(value_type) is tuple and ... not in arguments else None


def _find_violation(value: Any, value_type: Any, constraints: list[msgspec.Meta]) -> str | None:
    if get_origin(value_type) is Literal:
        return f"must be one of {', '.join(sorted(map(str, get_args(value_type))))}"
    if (length := _get_fixed_length(value_type)) is not None and len(value) != length:
        return f"must have exactly {length} items"
    unit = "character" if isinstance(value, str) else "item"
    for meta in constraints:
        for name, words in _COMPARISONS.items():
            if (bound := getattr(meta, name)) is not None and not getattr(operator, name)(value, bound):
                return f"must be {words} {str(bound).removesuffix('.0')}"
        for name, count in (("ge", meta.min_length), ("le", meta.max_length)):
            if count is not None and not getattr(operator, name)(len(value), count):
                return f"must have {_COMPARISONS[name]} {count} {unit}{'' if count == 1 else 's'}"
        if meta.pattern is not None and not re.search(meta.pattern, value):
            return "must match " + re.sub(r"\\[AZ]", "", meta.pattern)
    return None


def _find_key_error(
    value: Mapping[Any, Any], struct_type: Any, fields: dict[str, msgspec.structs.FieldInfo], prefix: str
) -> InvalidInputError | None:
    unknown_keys = [str(key)[:100] for key in value if key not in fields]
    if unknown_keys and struct_type.__struct_config__.forbid_unknown_fields:
        # The value is omitted because it may be a secret under a misspelled key.
        similar_keys = difflib.get_close_matches(unknown_keys[0], fields, 1)
        remedy = f"did you mean {similar_keys[0]}?" if similar_keys else f"use {', '.join(fields)}"
        return InvalidInputError(f"{prefix + unknown_keys[0]!r} is not a known key; {remedy}")
    missing_keys = [key for key, field in fields.items() if field.required and key not in value]
    return InvalidInputError(f"{prefix}{missing_keys[0]} is required") if missing_keys else None


def _create_error(path: str, value: Any, requirement: str) -> InvalidInputError:
    is_scalar = isinstance(value, str | int) or (isinstance(value, float) and math.isfinite(value))
    if path and is_scalar and len(repr(value)) <= MAX_PARAMETER_LENGTH:
        return InvalidInputError(f"${path} {requirement}", **{path: value})
    return InvalidInputError(f"{path or 'the document'}={reprlib.repr(value)} {requirement}")
