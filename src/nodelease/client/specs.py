"""Builds validated request bodies from arguments as users write them."""

import os
import re
from collections.abc import Mapping, Sequence
from typing import Any, TypeVar

import msgspec

from nodelease.client.inheritance import Export, capture_inheritance
from nodelease.files import get_absolute_path
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.message import Command
from nodelease.protocol.validation import create_validation_error

DurationLike = float | str  # Seconds, or text such as "2m".
PathLike = str | os.PathLike[str]
SpecT = TypeVar("SpecT", bound=msgspec.Struct)

# One range if its commas separate thousands. Three-digit numbers alone, such as 100,200, are a list.
_GROUPED_NUMBER = r"(\d+|[1-9]\d{0,2}(,\d{3})+)"
_GROUPED_RANGE_PATTERN = re.compile(
    rf"(?!\d{{3}}(,\d{{3}})+$){_GROUPED_NUMBER}( *- *{_GROUPED_NUMBER}(:\d+)?)?"
)
_RANGE_PATTERN = re.compile(r"\s*(\d{1,13})\s*(?:-\s*(\d{1,13})\s*(?::\s*(\d{1,13})\s*)?)?")


def create_spec(spec_type: type[SpecT], /, **fields: Any) -> SpecT:
    """Validate `fields`. None selects a field's default, and a field that ends in `_s` takes a duration."""
    document = {
        name: parse_duration(name, value) if name.endswith("_s") and isinstance(value, str) else value
        for name, value in fields.items()
        if value is not None
    }
    try:
        return msgspec.convert(document, spec_type, strict=False)
    except msgspec.ValidationError as error:
        raise create_validation_error(error, document, spec_type, strict=False) from None


def encode_json(value: object) -> bytes:
    try:
        return msgspec.json.encode(value)
    except UnicodeEncodeError as error:
        excerpt = error.object[max(0, error.start - 40) : error.end + 40]
        raise InvalidInputError(f"the text {excerpt!r} is not valid UTF-8") from None


def create_command(
    command: Sequence[str],
    working_directory: PathLike | None,
    environment: Mapping[str, str] | None,
    export: Export,
) -> Command:
    return create_spec(
        Command,
        argv=create_argv(command),
        working_directory=resolve_directory(working_directory),
        environment=dict(environment or {}),
        inheritance=capture_inheritance(export),
    )


def create_argv(command: Sequence[PathLike]) -> list[object]:
    validate_command(command)
    return [os.fspath(argument) if isinstance(argument, os.PathLike) else argument for argument in command]


def validate_command(command: object) -> None:
    if isinstance(command, str):
        raise InvalidInputError(
            f"{command=} is a string, and commands never pass through a shell; "
            'write a list of arguments such as ["echo", "hello"] or ["sh", "-c", "..."]'
        )
    if not isinstance(command, Sequence) or not command:
        raise InvalidInputError(f"{command=} is not a list of arguments that starts with a program")
    if command[0] == "":
        raise InvalidInputError("the first argument of the command is empty; name the program to run")


def resolve_directory(working_directory: PathLike | None) -> str:
    """Return an absolute path. The default is the submitter's working directory."""
    try:
        path = get_absolute_path(os.path.expanduser(working_directory or "."))
        path.encode()
    except FileNotFoundError:
        raise InvalidInputError("the current working directory no longer exists") from None
    except UnicodeEncodeError:
        raise InvalidInputError(
            f"the directory {os.fsencode(path)!r} has a name that is not UTF-8; rename it, or name a "
            "symbolic link to it as the working directory"
        ) from None
    return path


def parse_ranges(parameter: str, text: str) -> tuple[tuple[int, int, int], ...]:
    """Return the inclusive (first, last, step) ranges of `1-1000`, `0-99:2` or `1,5,7-9`."""
    if re.search(r"(?<![\d,])[1-9]\d{0,2}(,\d{3})*,0\d\d(?!\d)", text) and not re.match(r"\s*0\d", text):
        raise InvalidInputError(
            f"{parameter}={text!r} has a thousands separator, but a comma separates ranges; write 1000, "
            "not 1,000"
        )
    if "," in text and _GROUPED_RANGE_PATTERN.fullmatch(text.strip()):
        raise InvalidInputError(
            f"{parameter}={text!r} may have a thousands separator; write {text.replace(',', '')!r} for one "
            f"number or range, or {text.replace(',', ', ')!r} for a list"
        )
    ranges = []
    for item in text.split(","):
        match = _RANGE_PATTERN.fullmatch(item)
        if match is None:
            raise InvalidInputError(
                f"{parameter}={text!r} is not a range; write 7, 1-1000, 0-99:2 or 1,5,7-9"
            )
        first, last, step = int(match[1]), int(match[2] or match[1]), int(match[3] or 1)
        if last < first or step < 1:
            raise InvalidInputError(f"{parameter}={text!r} has the empty range {item.strip()!r}")
        ranges.append((first, last, step))
    return tuple(ranges)
