"""What the client commands share: the connection, and options that become API fields."""

import shlex
import signal
from pathlib import Path
from typing import Annotated, Any, overload

import typer

from nodelease.cli.common import COMMAND_LINE
from nodelease.client.client import Client, QueueClient
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.resources import MAX_NODE_COUNT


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
            f"the command `{shlex.join(command)}` is mixed with options; write the options, then --, "
            "then the command"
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
ContainerOption = Annotated[
    str | None,
    typer.Option(metavar="IMAGE", help="Start the command in this image, with the site's launcher."),
]
FollowOption = Annotated[bool, typer.Option("--follow", "-f", help="Keep printing until the command ends.")]


def open_client(config_path: Path | None) -> Client:
    return QueueClient(config_path)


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
