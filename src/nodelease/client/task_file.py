"""Task files: JSON Lines, with one `TaskSpec` to a line."""

import json
import re
from collections.abc import Iterator, Mapping
from functools import partial
from typing import Any

from nodelease.client.specs import PathLike, create_spec, parse_ranges, validate_command
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.json_keys import UNIQUE_KEY_DECODER
from nodelease.protocol.tasks import TaskSpec

MAX_LINE_LENGTH = 8 * 2**20

_FIELD_ALIASES = {"estimate": "estimate_s", "time_limit": "time_limit_s", "env": "environment"}
_UNDECODABLE_PATTERN = re.compile("[\0\udc80-\udcff]")  # UTF-16 has NUL bytes.


def read_task_file(path: PathLike, **defaults: Any) -> list[TaskSpec]:
    """Return the tasks of a file, or of standard input for `-`.

    A row overrides `defaults`, but adds to their `environment` and `after`.
    """
    return [task for _, task in iterate_task_lines(path, defaults)]


def iterate_task_lines(path: PathLike, defaults: Mapping[str, Any]) -> Iterator[tuple[int, TaskSpec]]:
    """Yield each task with its line number. The first invalid line raises `InvalidInputError`."""
    for line_number, line in enumerate(iterate_lines(path), start=1):
        if row := line.strip():
            try:
                yield line_number, _parse_row(row, defaults)
            except InvalidInputError as error:
                raise InvalidInputError(f"{path}, line {line_number}: {error}") from None


def iterate_lines(path: PathLike) -> Iterator[str]:
    """Yield the lines of a UTF-8 file, or of standard input for `-`. At least one is not blank."""
    is_blank = True
    try:
        # Undecodable bytes become surrogates, so that the error has the number of their line.
        with open(
            0 if path == "-" else path, encoding="utf-8-sig", errors="surrogateescape", closefd=path != "-"
        ) as file:
            for line_number, line in enumerate(
                iter(partial(file.readline, MAX_LINE_LENGTH + 1), ""), start=1
            ):
                if _UNDECODABLE_PATTERN.search(line):
                    raise InvalidInputError(
                        f"{path}, line {line_number}: it is not valid UTF-8 text; save the file as UTF-8"
                    )
                if len(line) > MAX_LINE_LENGTH:
                    raise InvalidInputError(
                        f"{path}, line {line_number}: the line exceeds {MAX_LINE_LENGTH} characters; write "
                        "one task to a line"
                    )
                is_blank = is_blank and line.isspace()
                # Concatenated files have a byte-order mark at the start of each.
                yield line.removeprefix("\ufeff")
    except OSError as error:
        raise InvalidInputError(f"cannot read the task file {path}: {error.strerror}") from None
    if is_blank:
        raise InvalidInputError(f"the task file {path} contains no tasks")


def _parse_row(row: str, defaults: Mapping[str, Any]) -> TaskSpec:
    try:
        document, cause = UNIQUE_KEY_DECODER.decode(row), "the value is no object"
    except json.JSONDecodeError as error:
        document, cause = None, f"it is not valid JSON at character {error.colno} ({error.msg})"
    except (ValueError, RecursionError):
        document, cause = None, "a number is too long, or a value is nested too deeply"
    if not isinstance(document, dict):
        raise InvalidInputError(
            f'{cause}, in {row[:60]!r}; each line must be one object such as {{"command": ["echo", "hello"]}}'
        )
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
    if fields.get("array") == []:
        raise InvalidInputError("array=[] has no index; omit the line, or omit the field for one task")
    if isinstance(after := fields.get("after"), list):
        fields["after"] = [*after, *(item for item in defaults.get("after") or () if item not in after)]
    if isinstance(fields.get("environment"), dict) and defaults.get("environment"):
        fields["environment"] = {**defaults["environment"], **fields["environment"]}
    return create_spec(TaskSpec, **{**defaults, **fields})
