"""Options and output that all commands share.

`main` removes `--json` from the command line, so commands do not declare it. They call `print_result`,
and they raise `NodeleaseError` or `typer.Exit`.
"""

import itertools
import sys
from collections.abc import Callable, Iterable, Sequence
from contextvars import ContextVar
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from nodelease.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from rich.console import Console

JSON_OUTPUT = ContextVar("json_output", default=False)
COMMAND_LINE: ContextVar[list[str]] = ContextVar("command_line")  # As typed.

ConfigOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        metavar="FILE",
        help="The client configuration. Default: $NODELEASE_CONFIG, then the default local cluster.",
    ),
]
SiteConfigOption = Annotated[Path, typer.Option("--config", metavar="FILE", help="The site configuration.")]
LabelOption = Annotated[
    list[str] | None, typer.Option("--label", metavar="KEY=VALUE", help="A node label. Repeatable.")
]

_MAX_RICH_ROW_COUNT = 500  # Rich lays out about 2,000 rows a second.
_PAGE_ROW_COUNT = 10_000
_MAX_BUFFERED_JSON_BYTES = 16 * 2**20


def is_json_output() -> bool:
    return JSON_OUTPUT.get()


def print_hint(text: str) -> None:
    """Name the command that a person needs next. A program that reads JSON gets nothing."""
    if not is_json_output():
        sys.stdout.flush()
        print(text, file=sys.stderr)


def print_result(value: object, print_text: Callable[[], object] | str) -> None:
    """Print `value` as JSON under `--json`. Otherwise call `print_text`, or print it if it is a string."""
    if is_json_output():
        sys.stdout.buffer.write(msgspec.json.encode(value, enc_hook=str) + b"\n")
        sys.stdout.flush()
    elif isinstance(print_text, str):
        print(print_text)
    else:
        print_text()


def print_json_array(values: Iterable[object]) -> None:
    """Print `values` in constant memory. Nothing is printed if reading them fails: the error is the value."""
    import shutil  # These two cost 5 ms, which an urgent request must not pay.
    import tempfile

    with tempfile.SpooledTemporaryFile(_MAX_BUFFERED_JSON_BYTES) as buffer:
        buffer.write(b"[")
        for index, value in enumerate(values):
            buffer.write(b"," * (index > 0) + msgspec.json.encode(value))
        buffer.write(b"]\n")
        buffer.seek(0)
        shutil.copyfileobj(buffer, sys.stdout.buffer)
    sys.stdout.flush()


def create_console(*, is_stderr: bool = False) -> "Console":
    """Return a console that prints users' text literally."""
    from rich.console import Console  # Costs 90 ms, which JSON and piped output never pay.

    return Console(stderr=is_stderr, markup=False, emoji=False, highlight=False)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print a Rich table on a terminal. A pipe or a long table gets one unwrapped line for each row.

    It holds `_PAGE_ROW_COUNT` rows at a time, so a later page can have wider columns.
    """
    formatted_rows = ([_format_cell(value) for value in row] for row in rows)
    cells = list(itertools.islice(formatted_rows, _PAGE_ROW_COUNT))
    if sys.stdout.isatty() and len(cells) <= _MAX_RICH_ROW_COUNT:
        from rich.table import Column, Table

        columns = (Column(header, overflow="fold") for header in headers)
        table = Table(*columns, box=None, pad_edge=False, show_header=any(headers))
        for row in cells:
            table.add_row(*row)
        create_console().print(table)
        return
    if any(headers):
        cells.insert(0, list(headers))
    widths = [0] * len(headers)
    while cells:
        widths = [max(w, *map(len, column)) for w, *column in zip(widths, *cells, strict=True)]
        sys.stdout.writelines("  ".join(map(str.ljust, row, widths)).rstrip() + "\n" for row in cells)
        cells = list(itertools.islice(formatted_rows, _PAGE_ROW_COUNT))


def print_fields(fields: dict[str, object]) -> None:
    """Print one name and value to a line, omitting empty values."""
    print_table(("", ""), ((f"{name}:", value) for name, value in fields.items() if value not in (None, "")))


def parse_assignments(parameter: str, values: Iterable[str] | None) -> dict[str, str]:
    """Return the dictionary of a repeated `KEY=VALUE` option."""
    assignments: dict[str, str] = {}
    for text in values or ():
        key, separator, value = text.partition("=")
        if not key or not separator:
            raise InvalidInputError(f"{parameter}={text!r} is not of the form KEY=VALUE")
        if assignments.setdefault(key, value) != value:
            raise InvalidInputError(f"{parameter}={text!r} conflicts with {key}={assignments[key]}")
    return assignments


def _format_cell(value: object) -> str:
    text = "-" if value is None or value == "" else str(value)
    return text if text.isprintable() else repr(text)[1:-1]
