"""Task files: JSON Lines, with one `TaskSpec` to a line."""

import re
import sys
from collections.abc import Mapping
from typing import Any

import msgspec

from nodelease.client.specs import PathLike, create_spec, parse_ranges, validate_command
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.tasks import TaskSpec

_FIELD_ALIASES = {"estimate": "estimate_s", "time_limit": "time_limit_s", "env": "environment"}
_UNDECODABLE_PATTERN = re.compile("[\0\udc80-\udcff]")  # UTF-16 has NUL bytes.


def read_task_file(path: PathLike, **defaults: Any) -> list[TaskSpec]:
    """Return the tasks of a file, or of standard input for `-`. A row overrides `defaults`."""
    return list(read_task_lines(path, defaults).values())


def read_task_lines(path: PathLike, defaults: Mapping[str, Any]) -> dict[int, TaskSpec]:
    """Return the tasks by line number. The first invalid line raises `InvalidInputError`."""
    tasks = {}
    for line_number, line in enumerate(read_lines(path), start=1):
        if row := line.strip():
            try:
                tasks[line_number] = _parse_row(row, defaults)
            except InvalidInputError as error:
                raise InvalidInputError(f"{path}, line {line_number}: {error}") from None
    return tasks


def read_lines(path: PathLike) -> list[str]:
    """Return the lines of a UTF-8 file, or of standard input for `-`. At least one is not blank."""
    source = sys.stdin.fileno() if path == "-" else path
    try:
        # Undecodable bytes become surrogates, so that the error has the number of their line.
        with open(source, encoding="utf-8-sig", errors="surrogateescape", closefd=path != "-") as file:
            lines = list(file)
    except OSError as error:
        raise InvalidInputError(f"cannot read the task file {path}: {error.strerror}") from None
    for line_number, line in enumerate(lines, start=1):
        if _UNDECODABLE_PATTERN.search(line):
            raise InvalidInputError(
                f"{path}, line {line_number}: the line is not valid UTF-8 text; save the file as UTF-8"
            )
    if not any(map(str.strip, lines)):
        raise InvalidInputError(f"the task file {path} contains no tasks")
    return lines


def _parse_row(row: str, defaults: Mapping[str, Any]) -> TaskSpec:
    try:
        document = msgspec.json.decode(row, type=dict[str, Any])
    except (msgspec.DecodeError, RecursionError) as error:
        cause = "the value is no object" if isinstance(error, msgspec.ValidationError) else error
        raise InvalidInputError(
            f'{cause}, in {row[:60]!r}; each line must be one object such as {{"command": ["echo", "hello"]}}'
        ) from None
    fields: dict[str, Any] = {}
    for key, value in document.items():
        name = key.strip().lower().replace("-", "_")
        name = _FIELD_ALIASES.get(name, name)
        if name not in TaskSpec.__struct_fields__:
            raise InvalidInputError(
                f"unknown field {key!r}; expected {', '.join(TaskSpec.__struct_fields__)}"
            )
        if name in fields:
            raise InvalidInputError(f"field {key!r} repeats {name!r}")
        if value is not None:
            fields[name] = value
    validate_command(fields.get("command"))
    if isinstance(fields.get("array"), str):
        fields["array"] = parse_ranges("array", fields["array"])
    if isinstance(fields.get("environment"), dict) and defaults.get("environment"):
        fields["environment"] = {**defaults["environment"], **fields["environment"]}
    return create_spec(TaskSpec, **{**defaults, **fields})
