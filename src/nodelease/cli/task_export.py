"""`nodelease task export`."""

import csv
import io
import re
import sys
from collections.abc import Iterable, Iterator
from typing import Annotated, Any, Literal

import msgspec
import typer

from nodelease.cli.common import ConfigOption, is_json_output, print_json_array
from nodelease.cli.connection import PilotOption, open_client
from nodelease.client.client import Client
from nodelease.protocol.tasks import Task

# A spreadsheet runs a cell that starts with one of these characters. Numbers alone can call no function.
_NUMBER = r"[+-]?(?:[0-9.]++(?:[ed][+-]?[0-9]++)?|inf(?:inity)?|nan)"
_FORMULA_PATTERN = re.compile(rf"(?!\s*+(?:{_NUMBER}(?:[\s,;]++|\Z))++\Z)\s*+[=+@-]", re.IGNORECASE)


def export_tasks(
    pilot: PilotOption,
    output_format: Annotated[
        Literal["jsonl", "csv"], typer.Option("--format", case_sensitive=False, help="JSON Lines or CSV.")
    ] = "jsonl",
    with_stdout: Annotated[
        bool, typer.Option("--stdout", help="Only succeeded and failed tasks, each with what it printed.")
    ] = False,
    config: ConfigOption = None,
) -> None:
    """Write the state and result of every task to standard output."""
    with open_client(config) as client:
        rows = _iterate_rows(client, pilot, with_stdout)
        if is_json_output():
            print_json_array(rows)
        elif output_format == "csv":
            sys.stdout.write(_format_line([*Task.__struct_fields__, *["stdout"] * with_stdout]))
            sys.stdout.writelines(_format_line(row.values()) for row in rows)
        else:
            sys.stdout.writelines(f"{msgspec.json.encode(row).decode()}\n" for row in rows)


def _iterate_rows(client: Client, pilot: str, with_stdout: bool) -> Iterator[dict[str, Any]]:
    if not with_stdout:
        return map(msgspec.structs.asdict, client.iterate_tasks(pilot))
    return (
        msgspec.structs.asdict(result.task)
        | {"stdout": None if result.stdout is None else result.stdout.decode(errors="replace")}
        for result in client.iterate_task_results(pilot)
    )


def _format_line(values: Iterable[object]) -> str:
    """`csv` quotes a carriage return only if `lineterminator` has one, so the terminator is replaced here."""
    line = io.StringIO()
    csv.writer(line, lineterminator="\r\n").writerow(map(_format_cell, values))
    return line.getvalue().removesuffix("\r\n") + "\n"


def _format_cell(value: object) -> object:
    if not isinstance(value, str):
        return value
    text = value.removesuffix("\n")
    return f"'{text}" if _FORMULA_PATTERN.match(text) else text
