"""`nodelease task submit`."""

import os
import re
from array import array as create_array
from collections.abc import Iterable, Iterator, MutableSequence, Sequence
from typing import Annotated, Any

import typer

from nodelease.cli.common import ConfigOption, parse_assignments
from nodelease.cli.connection import (
    ContainerOption,
    DirectoryOption,
    EnvironmentOption,
    ExportOption,
    PilotOption,
    PriorityOption,
    create_command_argument,
    create_duration_option,
    open_client,
    parse_duration_option,
)
from nodelease.cli.task_display import report_receipt
from nodelease.client.client import Client
from nodelease.client.specs import create_spec, parse_ranges, validate_command
from nodelease.client.task_file import iterate_task_lines
from nodelease.client.task_template import expand_lines, expand_rows
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, RefusedError, UnavailableError
from nodelease.protocol.tasks import TaskSpec

MAX_DEPENDENCY_IDS = 100_000

_ID_PATTERN = re.compile(r"[1-9][0-9]*(-[1-9][0-9]*)?")  # With a leading zero, it is a key.

WaitOption = Annotated[bool, typer.Option("--wait", help="Then wait for these tasks like `task wait`.")]


def submit_tasks(
    pilot: PilotOption,
    command: Annotated[list[str] | None, create_command_argument("A program and its arguments.")] = None,
    file: Annotated[
        str | None, typer.Option("--file", metavar="FILE", help="JSON Lines, one task a line. - is stdin.")
    ] = None,
    each_line: Annotated[
        str | None, typer.Option(metavar="FILE", help="One task for each line, which replaces {}.")
    ] = None,
    each_row: Annotated[
        str | None, typer.Option(metavar="FILE", help="One task for each CSV row, which replaces {COLUMN}.")
    ] = None,
    array: Annotated[
        str | None, typer.Option(metavar="RANGES", help="One task for each index: 1-1000, 0-99:2 or 1,5,7-9.")
    ] = None,
    key: Annotated[str | None, typer.Option(help="Submitting again with this key adds no tasks.")] = None,
    name: Annotated[str | None, typer.Option(help="For listings. It may have placeholders.")] = None,
    estimate: Annotated[str | None, create_duration_option("The expected duration of a task.")] = None,
    time_limit: Annotated[str | None, create_duration_option("An attempt is killed after this time.")] = None,
    retries: Annotated[int, typer.Option(min=0, metavar="N", help="Further attempts after a failure.")] = 0,
    priority: PriorityOption = 0,
    container: ContainerOption = None,
    preempt: Annotated[
        bool, typer.Option("--preempt", help="Requeue running tasks of a lower --priority for a slot.")
    ] = False,
    slots: Annotated[int, typer.Option(min=1, metavar="N", help="Slots of one node for each task.")] = 1,
    memory_mb: Annotated[int, typer.Option(min=0, metavar="MB", help="Memory for each task.")] = 0,
    gpus: Annotated[int, typer.Option(min=0, metavar="N", help="GPUs for each task.")] = 0,
    after: Annotated[
        list[str] | None,
        typer.Option(metavar="ID", help="Task ids (7, 1-100) or a key to succeed first."),
    ] = None,
    environment: EnvironmentOption = None,
    export: ExportOption = "ALL",
    working_directory: DirectoryOption = None,
    result_directory: Annotated[
        str | None, typer.Option(metavar="DIR", help="Publish each task's own directory as DIR/ID.")
    ] = None,
    wait: WaitOption = False,
    config: ConfigOption = None,
) -> None:
    """Submit a command, an array or a file. All tasks are accepted durably, or none is."""
    if bool(command) == (file is not None):
        raise InvalidInputError(
            f"expected either --file or a command after --; got {'both' if command else 'neither'}"
        )
    if sum(path is not None for path in (file, each_line, each_row)) > 1:
        raise InvalidInputError("--file, --each-line and --each-row exclude each other; keep one")
    fields: dict[str, Any] = {
        "array": None if array is None else parse_ranges("--array", array),
        "estimate_s": parse_duration_option("--estimate", estimate),
        "time_limit_s": parse_duration_option("--time-limit", time_limit),
        "name": name,
        "retries": retries,
        "priority": priority,
        "preempt": preempt,
        "container": container,
        "slots": slots,
        "memory_mb": memory_mb,
        "gpus": gpus,
        "after": _parse_dependencies(after or []),
    }
    variables = parse_assignments("--env", environment)
    if each_line is not None or each_row is not None:
        for option, value in (("--key", key), ("--result-directory", result_directory)):
            if re.search(r"\{.*\}", value or ""):
                raise InvalidInputError(f"{option}={value!r} applies to all tasks, so it has no placeholder")
        # Only a task's own fields can differ between tasks.
        fields["environment"] = {
            name: variables.pop(name) for name in list(variables) if "{" in variables[name]
        }
        if "{" in str(working_directory):
            fields["working_directory"], working_directory = str(working_directory), None
    line_numbers, key = create_array("Q"), os.urandom(16).hex() if key is None else key
    with open_client(config) as client:
        _reject_ambiguous_ids(client, pilot, after or [])
        _reject_ambiguous_lists(client, pilot, [text for text in after or [] if text != key])
        lines: Iterable[tuple[int, TaskSpec]]
        if file is not None:
            lines = iterate_task_lines(file, fields)
        else:
            validate_command(command)
            template = create_spec(TaskSpec, command=command, **fields)
            if each_line is not None:
                file, lines = each_line, expand_lines(each_line, template)
            elif each_row is not None:
                file, lines = each_row, expand_rows(each_row, template)
            else:
                lines = [(1, template)]
        try:
            receipt = client.submit_tasks(
                pilot,
                _record_line_numbers(lines, line_numbers),
                key=key,
                working_directory=working_directory,
                export=export,
                environment=variables,
                result_directory=result_directory,
            )
        except (InvalidInputError, RefusedError) as error:
            raise _locate_entry(error, file, line_numbers) from None
        try:
            report_receipt(client, pilot, receipt, result_directory, wait=wait)
        except UnavailableError as error:
            raise UnavailableError(
                f"{error}; the tasks are accepted, so repeat only with $key", key=key
            ) from None


def _record_line_numbers(
    lines: Iterable[tuple[int, TaskSpec]], line_numbers: MutableSequence[int]
) -> Iterator[TaskSpec]:
    for line_number, task in lines:
        line_numbers.append(line_number)
        yield task


def _split_items(texts: list[str]) -> list[str]:
    return [item.strip() for text in texts for item in text.split(",")]


def _reject_ambiguous_ids(client: Client, pilot: str, texts: list[str]) -> None:
    if items := list(filter(_ID_PATTERN.fullmatch, _split_items(texts))):
        for item, (first, last) in client.find_task_keys(pilot, items).items():
            ((first_id, last_id, _),) = parse_ranges("--after", item)
            if (first_id, last_id) != (first, last):
                raise InvalidInputError(
                    f"--after={item!r} reads as ids, but is also the key of tasks {first}-{last}; write that "
                    f"range for the key, or name the ids in the `after` of a task file"
                )


def _reject_ambiguous_lists(client: Client, pilot: str, texts: list[str]) -> None:
    if lists := [text for text in texts if "," in text]:
        for text, (first, last) in client.find_task_keys(pilot, lists).items():
            raise InvalidInputError(
                f"--after={text!r} reads as a list, but is also the key of tasks {first}-{last}; write that "
                "range for the key, or repeat --after for each item"
            )


def _parse_dependencies(texts: list[str]) -> list[int | str]:
    for text in texts:
        if "-" in text and all(map(_ID_PATTERN.fullmatch, _split_items([text]))):
            parse_ranges("--after", text)  # It refuses a range that may have a thousands separator.
    dependencies: list[int | str] = []
    for item in _split_items(texts):
        if not _ID_PATTERN.fullmatch(item):
            dependencies.append(item)
            continue
        ((first, last, _),) = parse_ranges("--after", item)
        if len(dependencies) + last - first >= MAX_DEPENDENCY_IDS:
            raise InvalidInputError(
                f"--after={item!r} exceeds {MAX_DEPENDENCY_IDS} ids; submit those tasks with --key, "
                "and name that key"
            )
        dependencies += range(first, last + 1)
    return dependencies


def _locate_entry(error: NodeleaseError, file: str | None, line_numbers: Sequence[int]) -> NodeleaseError:
    """Restate an error that starts with the path `tasks[INDEX]`, which only the request's body has.

    In a file, the entry is a line with the same keys. A single command has options instead.
    """
    match = re.match(r"tasks\[(\d+)\](?:\.|: )?", str(error))
    if match is None:
        return error
    if file is not None:
        return type(error)(f"{file}, line {line_numbers[int(match[1])]}: {str(error).removeprefix(match[0])}")
    parameters = {name.removeprefix(match[0]): value for name, value in error.parameters.items()}
    return type(error)(error.template.replace(match[0], ""), **parameters)
