"""`nodelease task`."""

import itertools
import re
import shlex
import sys
from typing import Annotated, Any

import typer

from nodelease.cli.common import ConfigOption, parse_assignments, print_fields, print_result, print_table
from nodelease.cli.connection import (
    DirectoryOption,
    EnvironmentOption,
    PilotOption,
    PriorityOption,
    TaskIdArgument,
    TimeoutOption,
    create_command_argument,
    create_duration_option,
    open_client,
    parse_duration_option,
)
from nodelease.cli.display import (
    format_counts,
    format_duration,
    show_progress,
)
from nodelease.cli.task_export import export_tasks
from nodelease.cli.task_logs import print_logs
from nodelease.client.client import Client
from nodelease.client.result_directories import get_submitted_command
from nodelease.client.specs import create_spec, parse_ranges, validate_command
from nodelease.client.task_file import read_task_lines
from nodelease.client.task_template import expand_lines, expand_rows
from nodelease.client.tasks import PAGE_SIZE, count_unfinished_tasks
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.tasks import Receipt, TaskDetail, TaskSpec, TaskState, TaskSummary

MAX_DEPENDENCY_IDS = 100_000

app = typer.Typer()

IdRangesArgument = Annotated[
    list[str] | None, typer.Argument(metavar="ID...", help="Such as 7 or 1-100,205.")
]


@app.command("submit")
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
    estimate: Annotated[str | None, create_duration_option("The expected duration of a task.")] = None,
    time_limit: Annotated[str | None, create_duration_option("An attempt is killed after this time.")] = None,
    retries: Annotated[int, typer.Option(min=0, metavar="N", help="Further attempts after a failure.")] = 0,
    priority: PriorityOption = 0,
    slots: Annotated[int, typer.Option(min=1, metavar="N", help="Slots of one node for each task.")] = 1,
    memory_mb: Annotated[int, typer.Option(min=0, metavar="MB", help="Memory for each task.")] = 0,
    gpus: Annotated[int, typer.Option(min=0, metavar="N", help="GPUs for each task.")] = 0,
    after: Annotated[
        list[str] | None,
        typer.Option(metavar="ID", help="Task ids (7, 1-100) or a row key to succeed first."),
    ] = None,
    environment: EnvironmentOption = None,
    working_directory: DirectoryOption = None,
    result_directory: Annotated[
        str | None, typer.Option(metavar="DIR", help="Publish each task's own directory as DIR/ID.")
    ] = None,
    wait: Annotated[bool, typer.Option("--wait", help="Then wait for these tasks like `task wait`.")] = False,
    config: ConfigOption = None,
) -> None:
    """Submit a command, an array or a file. All tasks are accepted durably, or none is."""
    if bool(command) == (file is not None):
        raise InvalidInputError(
            f"expected either --file or a command after --; got --file={file!r}, COMMAND={command or None}"
        )
    if sum(path is not None for path in (file, each_line, each_row)) > 1:
        raise InvalidInputError(
            f"expected one task file; got --file={file!r}, --each-line={each_line!r}, --each-row={each_row!r}"
        )
    fields: dict[str, Any] = {
        "array": None if array is None else parse_ranges("--array", array),
        "estimate_s": parse_duration_option("--estimate", estimate),
        "time_limit_s": parse_duration_option("--time-limit", time_limit),
        "retries": retries,
        "priority": priority,
        "slots": slots,
        "memory_mb": memory_mb,
        "gpus": gpus,
        "after": _parse_dependencies(after or []),
    }
    lines = {} if file is None else read_task_lines(file, fields)
    with open_client(config) as client:
        if command:
            validate_command(command)
            template = create_spec(TaskSpec, command=command, **fields)
            if each_line is not None:
                file, lines = each_line, expand_lines(each_line, template)
            elif each_row is not None:
                file, lines = each_row, expand_rows(each_row, template)
            else:
                lines = {1: template}
        try:
            receipt = client.submit_tasks(
                pilot,
                lines.values(),
                key=key,
                working_directory=working_directory,
                environment=parse_assignments("--env", environment),
                result_directory=result_directory,
            )
        except InvalidInputError as error:
            raise type(error)(_locate_entry(str(error), file, list(lines))) from None
        if wait:
            print(_describe_receipt(receipt), file=sys.stderr)
            _wait_and_report(client, pilot, None, result_directory, _merge_id_ranges(receipt))
        else:
            print_result(receipt, _describe_receipt(receipt))


@app.command("list")
def list_tasks(
    pilot: PilotOption,
    state: Annotated[TaskState | None, typer.Option(case_sensitive=False, help="Only this state.")] = None,
    after: Annotated[
        int | None, typer.Option(min=0, metavar="ID", help="Only tasks with a higher id.")
    ] = None,
    limit: Annotated[int | None, typer.Option(min=1, metavar="N", help="At most this many tasks.")] = None,
    config: ConfigOption = None,
) -> None:
    """List a pilot's tasks."""
    with open_client(config) as client:
        page_size = min(limit or PAGE_SIZE, PAGE_SIZE)
        tasks = list(
            itertools.islice(
                client.iterate_tasks(pilot, state=state, after=after, page_size=page_size), limit
            )
        )
    headers = ("ID", "INDEX", "STATE", "EXIT", "ATTEMPTS", "NODE", "DURATION", "REASON")
    rows = (
        (
            task.id,
            task.array_index,
            task.state,
            task.exit_code,
            task.attempt_count,
            task.node,
            format_duration(task.duration_s),
            task.reason,
        )
        for task in tasks
    )
    print_result(tasks, lambda: print_table(headers, rows))


@app.command("wait")
def wait_for_tasks(
    pilot: PilotOption,
    task_ids: IdRangesArgument = None,
    timeout: TimeoutOption = None,
    config: ConfigOption = None,
) -> None:
    """Wait for these tasks, or for all of a pilot's. The exit code is 0 only if each succeeded."""
    id_ranges = _parse_selection(task_ids, is_all=not task_ids)
    with open_client(config) as client:
        _wait_and_report(client, pilot, parse_duration_option("--timeout", timeout), id_ranges=id_ranges)


@app.command("show")
def show_task(task_id: TaskIdArgument, pilot: PilotOption, config: ConfigOption = None) -> None:
    """Show a task, its attempts, and why it is in its state."""
    with open_client(config) as client:
        task = client.get_task(pilot, task_id)
    print_result(task, lambda: _print_details(task))


@app.command("explain")
def explain_task(task_id: TaskIdArgument, pilot: PilotOption, config: ConfigOption = None) -> None:
    """Say why a task is waiting, or how it ended."""
    with open_client(config) as client:
        task = client.get_task(pilot, task_id)
    print_result(task, f"task {task.id} ({task.state}): {task.explanation}")


app.command("export")(export_tasks)


@app.command("publish")
def publish_results(
    result_directory: Annotated[str, typer.Argument(metavar="DIR", help="As given to `task submit`.")],
    pilot: PilotOption,
    config: ConfigOption = None,
) -> None:
    """Publish the result directories that the pilot could not rename to DIR/ID."""
    with open_client(config) as client:
        task_ids = client.publish_results(pilot, result_directory)
    print_result(task_ids, f"published {len(task_ids)} results in {result_directory}")


@app.command("resubmit")
def resubmit_tasks(pilot: PilotOption, config: ConfigOption = None) -> None:
    """Submit a copy of each failed task that has no copy yet."""
    with open_client(config) as client:
        receipt = client.resubmit_failed_tasks(pilot)
    print_result(receipt, _describe_receipt(receipt) if receipt.task_count else "no task to resubmit")


app.command("logs")(print_logs)


@app.command("cancel")
def cancel_tasks(
    pilot: PilotOption,
    task_ids: IdRangesArgument = None,
    is_all: Annotated[bool, typer.Option("--all", help="Cancel every unfinished task.")] = False,
    config: ConfigOption = None,
) -> None:
    """Cancel queued and running tasks."""
    id_ranges = _parse_selection(task_ids, is_all=is_all)
    with open_client(config) as client:
        summary = client.cancel_tasks(pilot, id_ranges)
    print_result(summary, _describe_summary(pilot, summary))


@app.command("purge")
def purge_tasks(
    pilot: PilotOption,
    task_ids: IdRangesArgument = None,
    is_all: Annotated[bool, typer.Option("--all", help="Purge every finished task.")] = False,
    config: ConfigOption = None,
) -> None:
    """Delete finished tasks for good, with their output and their keys."""
    id_ranges = _parse_selection(task_ids, is_all=is_all)
    with open_client(config) as client:
        summary = client.purge_tasks(pilot, id_ranges)
    print_result(summary, f"remaining: {_describe_summary(pilot, summary)}")


def _parse_selection(task_ids: list[str] | None, *, is_all: bool) -> list[tuple[int, int]] | None:
    if bool(task_ids) == is_all:
        raise InvalidInputError(
            f"expected either task ids or --all, and got ID={task_ids or None} and --all={is_all}"
        )
    id_ranges = []
    for text in task_ids or ():
        for first, last, step in parse_ranges("ID", text):
            if step != 1:
                raise InvalidInputError(
                    f"ID={text!r} has a step; write ids and ranges such as 7 or 1-100,205"
                )
            id_ranges.append((first, last))
    return None if is_all else id_ranges


def _parse_dependencies(texts: list[str]) -> list[int | str]:
    dependencies: list[int | str] = []
    for item in (item.strip() for text in texts for item in text.split(",")):
        if not re.fullmatch(r"[0-9]+(-[0-9]+)?", item):
            dependencies.append(item)
            continue
        ((first, last, _),) = parse_ranges("--after", item)
        if len(dependencies) + last - first >= MAX_DEPENDENCY_IDS:
            raise InvalidInputError(
                f"--after={item!r} exceeds {MAX_DEPENDENCY_IDS=}; submit the array as a row of --file with "
                "a key, and name that key"
            )
        dependencies += range(first, last + 1)
    return dependencies


def _locate_entry(message: str, file: str | None, line_numbers: list[int]) -> str:
    """Replace the server's `tasks[INDEX]` with the line of the file, or remove it for a single command."""
    return re.sub(
        r"\btasks\[(\d+)\](?:\.|: )?",
        lambda match: "" if file is None else f"{file}, line {line_numbers[int(match[1])]}: ",
        message,
        count=1,
    )


def _merge_id_ranges(receipt: Receipt) -> list[tuple[int, int]]:
    ranges: list[tuple[int, int]] = []
    for first, last in receipt.id_ranges:
        ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] + 1 == first else first, last))
    return ranges


def _describe_receipt(receipt: Receipt) -> str:
    ranges = _merge_id_ranges(receipt)
    ids = ",".join(str(first) if first == last else f"{first}-{last}" for first, last in ranges)
    verb = "already accepted" if receipt.is_duplicate else "accepted"
    return f"{verb} task {ids}" if receipt.task_count == 1 else f"{verb} {receipt.task_count} tasks: {ids}"


def _describe_summary(pilot: str, summary: TaskSummary) -> str:
    text = format_counts(summary.counts) or "no tasks"
    if count_unfinished_tasks(summary) and not summary.is_pilot_active:
        text += f"; the pilot is not running, and `nodelease pilot start {pilot}` resumes the queued tasks"
    return text


def _wait_and_report(
    client: Client,
    pilot: str,
    timeout_s: float | None,
    result_directory: str | None = None,
    id_ranges: list[tuple[int, int]] | None = None,
) -> None:
    with show_progress() as update:

        def report_progress(summary: TaskSummary) -> None:
            total = sum(summary.counts.values())
            update(format_counts(summary.counts), total - count_unfinished_tasks(summary), total)

        summary = client.wait_for_tasks(pilot, id_ranges, timeout_s=timeout_s, on_progress=report_progress)
    if result_directory is not None:
        client.publish_results(pilot, result_directory)
    print_result(summary, _describe_summary(pilot, summary))
    if summary.counts.get("succeeded", 0) < sum(summary.counts.values()):
        raise typer.Exit(1)


def _print_details(task: TaskDetail) -> None:
    print_fields(
        {
            "id": task.id,
            "array index": task.array_index,
            "key": task.spec.key,
            "state": task.state,
            "explanation": task.explanation,
            "exit code": task.exit_code,
            "command": shlex.join(get_submitted_command(task.spec)),
            "working directory": task.spec.working_directory,
            "slots": task.spec.slots,
            "memory (MB)": task.spec.memory_mb or None,
            "GPUs": task.spec.gpus or None,
            "priority": task.spec.priority or None,
            "retries": task.spec.retries or None,
            "after": ",".join(map(str, task.spec.after)) or None,
            "estimate": format_duration(task.spec.estimate_s),
            "time limit": format_duration(task.spec.time_limit_s),
        }
    )
    if task.attempts:
        print()
        print_table(
            ("ATTEMPT", "NODE", "EPOCH", "OUTCOME", "EXIT", "DURATION"),
            (
                (
                    row.attempt,
                    row.node,
                    row.epoch,
                    row.outcome,
                    row.exit_code,
                    format_duration(row.duration_s),
                )
                for row in task.attempts
            ),
        )
