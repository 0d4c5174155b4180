"""What the client commands share: the connection, and options that become API fields."""

import re
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Any, overload

import typer

from nodelease.cli.common import COMMAND_LINE
from nodelease.client.client import Client
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.protocol.resources import MAX_NODE_COUNT

# An error of the SDK or of a server says `field=value`. On the command line it names the option instead.
_OPTIONS_BY_FIELD = {
    field: "--" + field.removesuffix("_s").replace("_", "-")
    for field in (
        *("nodes", "min_nodes", "max_nodes", "walltime_s", "deadline_s", "grace_s", "start_after_s"),
        *("priority", "pilot", "key", "estimate_s", "time_limit_s", "retries", "slots", "memory_mb", "gpus"),
        *("array", "after", "rank", "attempt", "timeout_s", "notice_s", "reason"),
        *("ranks_per_node", "restarts", "kill_on_failure", "same_label", "duration_s"),
    )
} | {"labels": "--label", "signal_number": "--signal", "is_once": "--once", "start_time": "--start"}
_FIELD_PATTERN = re.compile(rf"(?<![\w.'\"/-])({'|'.join(_OPTIONS_BY_FIELD)})(?==)")


def create_node_count_option(help_text: str, minimum: int = 1) -> Any:
    return typer.Option(min=minimum, max=MAX_NODE_COUNT, metavar="N", help=help_text)


def create_duration_option(help_text: str) -> Any:
    return typer.Option(metavar="DURATION", help=help_text)


def create_command_argument(help_text: str) -> Any:
    return typer.Argument(metavar="-- COMMAND...", help=help_text, callback=_validate_command_position)


def _validate_command_position(command: list[str] | None) -> list[str] | None:
    """Reject `fit.py --retries 3` without `--`, where an option could belong to either program."""
    if command and COMMAND_LINE.get()[-len(command) :] != list(command):
        raise InvalidInputError(
            f"COMMAND={list(command)} is mixed with options; write the options, then --, then the command"
        )
    return command


TimeoutOption = Annotated[
    str | None, create_duration_option("Stop waiting after this time, with exit code 4.")
]
PilotOption = Annotated[str, typer.Option(metavar="NAME", help="The pilot that holds the tasks.")]
TaskIdArgument = Annotated[int, typer.Argument(metavar="ID", min=0, help="The id of the task.")]
PriorityOption = Annotated[int, typer.Option(metavar="N", help="Higher starts first.")]
EnvironmentOption = Annotated[
    list[str] | None,
    typer.Option("--env", metavar="NAME=VALUE", help="Sets a variable of the command. Repeatable."),
]
ExportOption = Annotated[
    str, typer.Option(metavar="ALL|NONE|NAME,...", help="Which of your variables the command inherits.")
]
DirectoryOption = Annotated[
    Path | None, typer.Option(metavar="DIR", help="Where the command starts. Default: the current directory.")
]
FollowOption = Annotated[bool, typer.Option("--follow", "-f", help="Keep printing until the command ends.")]


@contextmanager
def open_client(config_path: Path | None) -> Iterator[Client]:
    with Client(config_path) as client:
        try:
            yield client
        except NodeleaseError as error:
            raise type(error)(
                _FIELD_PATTERN.sub(lambda match: _OPTIONS_BY_FIELD[match[1]], str(error))
            ) from None


@overload
def parse_duration_option(option: str, value: str) -> float: ...
@overload
def parse_duration_option(option: str, value: str | None) -> float | None: ...
def parse_duration_option(option: str, value: str | None) -> float | None:
    return None if value is None else parse_duration(option, value)


def parse_signal_option(text: str) -> int:
    if text.isdecimal():
        return int(text)
    try:
        return signal.Signals["SIG" + text.strip().upper().removeprefix("SIG")].value
    except KeyError:
        raise InvalidInputError(f"--signal={text!r} is not a signal; write TERM, SIGUSR1 or 10") from None
