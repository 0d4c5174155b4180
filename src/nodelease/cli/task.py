"""`nodelease task`."""

import itertools
from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, is_json_output, print_json_array, print_result
from nodelease.cli.connection import (
    PilotOption,
    TaskIdArgument,
    TimeoutOption,
    open_client,
    parse_duration_option,
)
from nodelease.cli.task_display import (
    describe_summary,
    print_details,
    print_tasks,
    report_receipt,
    wait_and_report,
)
from nodelease.cli.task_export import export_tasks
from nodelease.cli.task_logs import print_logs
from nodelease.cli.task_submit import WaitOption, submit_tasks
from nodelease.client.specs import parse_ranges
from nodelease.client.tasks import PAGE_SIZE
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.tasks import TaskState

app = typer.Typer()

IdRangesArgument = Annotated[
    list[str] | None, typer.Argument(metavar="ID...", help="Such as 7 or 1-100,205.")
]


app.command("submit")(submit_tasks)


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
        tasks = itertools.islice(
            client.iterate_tasks(pilot, state=state, after=after, page_size=page_size), limit
        )
        (print_json_array if is_json_output() else print_tasks)(tasks)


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
        wait_and_report(client, pilot, parse_duration_option("--timeout", timeout), id_ranges=id_ranges)


@app.command("show")
def show_task(task_id: TaskIdArgument, pilot: PilotOption, config: ConfigOption = None) -> None:
    """Show a task, its attempts, and why it is in its state."""
    with open_client(config) as client:
        task = client.get_task(pilot, task_id)
    print_result(task, lambda: print_details(task))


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
    """Publish the succeeded tasks' result directories that are not renamed to DIR/ID yet."""
    with open_client(config) as client:
        task_ids = client.publish_results(pilot, result_directory)
    print_result(task_ids, f"published {len(task_ids)} results in {result_directory}")


@app.command("resubmit")
def resubmit_tasks(
    pilot: PilotOption,
    task_ids: IdRangesArgument = None,
    includes_dependents: Annotated[
        bool, typer.Option("--dependents", help="Also the tasks that the failures cancelled.")
    ] = False,
    wait: WaitOption = False,
    config: ConfigOption = None,
) -> None:
    """Submit a copy of each failed task, among these or among all, that has no live or successful copy."""
    id_ranges = _parse_selection(task_ids, is_all=not task_ids)
    with open_client(config) as client:
        receipt = client.resubmit_failed_tasks(pilot, id_ranges, includes_dependents=includes_dependents)
        report_receipt(client, pilot, receipt, wait=wait)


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
    print_result(summary, describe_summary(pilot, summary))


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
    print_result(summary, f"remaining: {describe_summary(pilot, summary)}")


def _parse_selection(task_ids: list[str] | None, *, is_all: bool) -> list[tuple[int, int]] | None:
    if bool(task_ids) == is_all:
        raise InvalidInputError(
            f"expected either task ids or --all, and got {'both' if is_all else 'neither'}"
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
