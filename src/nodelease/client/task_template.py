"""One task for each line of a text file or each row of a CSV file, from a command with placeholders."""

import csv
import os
import re
from collections.abc import Sequence
from itertools import pairwise

from msgspec.structs import replace

from nodelease.client.specs import PathLike
from nodelease.client.task_file import read_lines
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.tasks import TaskSpec

_LINE_PLACEHOLDER = re.compile(r"\{()\}")
_COLUMN_PLACEHOLDER = re.compile(r"(?<!\$)\{([^\W\d][\w .-]*)\}")
_INTERPRETER = re.compile(r"(ba|da|k|z|t?c)?sh|python[\d.]*")
_DELIMITERS = ",;\t"


def expand_lines(path: PathLike, template: TaskSpec) -> dict[int, TaskSpec]:
    """Return the tasks by line number. `{}` in the command is a line without its surrounding whitespace."""
    _list_placeholders(template.command, _LINE_PLACEHOLDER, "{}")
    return {
        line_number: _fill_template(template, _LINE_PLACEHOLDER, {"": line.strip()})
        for line_number, line in enumerate(read_lines(path), start=1)
        if line.strip()
    }


def expand_rows(path: PathLike, template: TaskSpec) -> dict[int, TaskSpec]:
    """Return the tasks by line number. `{NAME}` in the command is the value in the header's column NAME."""
    names = _list_placeholders(template.command, _COLUMN_PLACEHOLDER, "{COLUMN}")
    lines = read_lines(path)
    header_line = next(line for line in lines if line.strip())
    delimiter = max(_DELIMITERS, key=re.sub('"[^"]*"', "", header_line).count)
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    header: list[str] = []
    tasks, line_number = {}, 1
    try:
        for row in reader:
            values = [value.strip() for value in row]
            if any(values) and not header:
                header = _parse_header(values, names)
            elif any(values):
                fields = _parse_row(values, header, names)
                tasks[line_number] = _fill_template(template, _COLUMN_PLACEHOLDER, fields)
            line_number = reader.line_num + 1
    except (csv.Error, InvalidInputError) as error:
        raise InvalidInputError(f"{path}, line {line_number}: {error}") from None
    if not tasks:
        raise InvalidInputError(f"the task file {path} has no row below its header")
    return tasks


def _parse_header(values: list[str], names: set[str]) -> list[str]:
    header = [value.casefold() for value in values]
    for name in sorted(names):
        if (count := header.count(name)) != 1:
            raise InvalidInputError(
                f"the header {values} has {count} columns named {name!r}, expected 1; the first row must "
                "name the columns, separated by commas, semicolons or tabs"
            )
    return header


def _parse_row(values: list[str], header: list[str], names: set[str]) -> dict[str, str]:
    if len(values) != len(header):
        raise InvalidInputError(
            f"the row {values} has {len(values)} fields, and the header has {len(header)}"
        )
    if [value.casefold() for value in values] == header:
        raise InvalidInputError(f"the row {values} repeats the header; delete it")
    fields = dict(zip(header, values, strict=True))
    for name in sorted(names):
        if not fields[name]:
            raise InvalidInputError(f"the column {name!r} is empty in the row {values}")
    return fields


def _list_placeholders(command: Sequence[str], pattern: re.Pattern[str], example: str) -> set[str]:
    is_interpreted = False
    for previous, argument in pairwise(command):
        is_interpreted |= _INTERPRETER.fullmatch(os.path.basename(previous)) is not None
        is_script = is_interpreted and re.fullmatch("-[a-z]*c", previous) is not None
        # A script that is only the placeholder states that the values are scripts.
        if is_script and pattern.search(argument) and not pattern.fullmatch(argument):
            raise InvalidInputError(
                f"the script {argument!r} has a placeholder, whose value would run as code; pass it as an "
                f"argument, as in: sh -c 'echo \"$1\"' sh {example}"
            )
    names = {name.strip().casefold() for argument in command for name in pattern.findall(argument)}
    if not names:
        raise InvalidInputError(f"command={list(command)} has no placeholder {example}")
    return names


def _fill_template(template: TaskSpec, pattern: re.Pattern[str], fields: dict[str, str]) -> TaskSpec:
    command = (
        pattern.sub(lambda match: fields[match[1].strip().casefold()], item) for item in template.command
    )
    return replace(template, command=tuple(command))
