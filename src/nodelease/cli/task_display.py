"""The text of `nodelease task`: receipts, summaries, progress and details."""

import shlex
import sys
import time
from collections.abc import Iterable

import typer

from nodelease.cli.common import print_fields, print_hint, print_result, print_table
from nodelease.cli.display import (
    format_counts,
    format_duration,
    format_time,
    show_progress,
)
from nodelease.client.client import Client
from nodelease.client.tasks import count_unfinished_tasks
from nodelease.protocol.tasks import Receipt, Task, TaskDetail, TaskSummary
from nodelease.results.directories import get_submitted_command

PUBLICATION_TIMEOUT_S = 10.0  # For the pilot to confirm the renames that the client has made.
PUBLICATION_POLL_INTERVAL_S = 0.2


def _merge_id_ranges(id_ranges: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    ranges: list[tuple[int, int]] = []
    for first, last in id_ranges:
        ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] + 1 == first else first, last))
    return ranges


def _format_ids(id_ranges: Iterable[tuple[int, int]]) -> str:
    ranges = _merge_id_ranges(id_ranges)
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in ranges)


def _describe_receipt(receipt: Receipt) -> str:
    text = _describe_accepted_tasks(receipt) if receipt.id_ranges else "no task to resubmit"
    if receipt.earlier_id_ranges:
        text += f"; earlier copies are unfinished: {_format_ids(sorted(receipt.earlier_id_ranges))}"
    if receipt.skipped_id_ranges:
        text += f"; not copied, because a dependency was purged: {_format_ids(receipt.skipped_id_ranges)}"
    return text


def _describe_accepted_tasks(receipt: Receipt) -> str:
    ids = _format_ids(receipt.id_ranges)
    if receipt.known_task_count:
        ids += f"; {receipt.known_task_count} of them had already been accepted"
    verb = "already accepted" if receipt.is_duplicate else "accepted"
    return f"{verb} task {ids}" if receipt.task_count == 1 else f"{verb} {receipt.task_count} tasks: {ids}"


def describe_summary(pilot: str, summary: TaskSummary) -> str:
    text = format_counts(summary.counts) or "no tasks"
    if count_unfinished_tasks(summary) and not summary.is_pilot_active:
        text += f"; the pilot is not running, and `nodelease pilot start {pilot} --nodes N` resumes the queue"
    elif summary.wait_reason:
        text += f"; {summary.wait_reason}"
    if summary.incomplete_output_count:
        text += (
            f"; the output of {summary.incomplete_output_count} is incomplete, and `task list` has the cause"
        )
    if summary.purged_count:
        text += f"; {summary.purged_count} purged, with unknown results"
    if summary.publication_error:
        text += f"; a result directory is not published yet: {summary.publication_error}"
    return text


def report_receipt(
    client: Client, pilot: str, receipt: Receipt, result_directory: str | None = None, *, wait: bool
) -> None:
    if wait:
        print(_describe_receipt(receipt), file=sys.stderr)
        id_ranges = sorted([*receipt.id_ranges, *receipt.earlier_id_ranges, *receipt.skipped_id_ranges])
        wait_and_report(client, pilot, None, result_directory, _merge_id_ranges(id_ranges))
    else:
        print_result(receipt, _describe_receipt(receipt))


def wait_and_report(
    client: Client,
    pilot: str,
    timeout_s: float | None,
    result_directory: str | None = None,
    id_ranges: list[tuple[int, int]] | None = None,
) -> None:
    with show_progress() as update:

        def report_progress(summary: TaskSummary) -> None:
            total = sum(summary.counts.values())
            update(describe_summary(pilot, summary), total - count_unfinished_tasks(summary), total)

        summary = client.wait_for_tasks(pilot, id_ranges, timeout_s=timeout_s, on_progress=report_progress)
    if result_directory is not None:
        client.publish_results(pilot, result_directory)
        deadline_s = time.monotonic() + PUBLICATION_TIMEOUT_S
        while summary.publication_error and time.monotonic() < deadline_s:
            time.sleep(PUBLICATION_POLL_INTERVAL_S)
            summary = client.wait_for_tasks(pilot, id_ranges, timeout_s=timeout_s)
    print_result(summary, describe_summary(pilot, summary))
    if summary.counts.get("failed"):
        print_hint(
            f"`nodelease task list --pilot {pilot} --state failed` shows the failed tasks, "
            f"and `nodelease task logs --pilot {pilot} ID --stderr` their messages"
        )
    task_count = sum(summary.counts.values()) + summary.purged_count
    if summary.counts.get("succeeded", 0) < task_count or summary.publication_error:
        raise typer.Exit(1)


def _format_memory(memory_mb: float | None) -> str | None:
    return None if memory_mb is None else f"{memory_mb:.0f}MB"


def print_tasks(tasks: Iterable[Task]) -> None:
    print_table(
        (
            "ID",
            "INDEX",
            "STATE",
            "EXIT",
            "ATTEMPTS",
            "NODE",
            "DURATION",
            "CPU",
            "MEMORY",
            "START",
            "NAME",
            "REASON",
        ),
        (
            (
                task.id,
                task.array_index,
                task.state,
                task.exit_code,
                task.attempt_count,
                task.node,
                format_duration(task.duration_s),
                format_duration(task.cpu_time_s),
                _format_memory(task.peak_memory_mb),
                format_time(task.start_time),
                task.name,
                task.reason,
            )
            for task in tasks
        ),
    )


def print_details(task: TaskDetail) -> None:
    print_fields(
        {
            "id": task.id,
            "name": task.name,
            "resubmission of": task.original_id,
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
            "container": task.spec.container,
            "preempt": "yes" if task.spec.preempt else None,
            "retries": task.spec.retries or None,
            "after": ",".join(map(str, task.spec.after)) or None,
            "estimate": format_duration(task.spec.estimate_s),
            "time limit": format_duration(task.spec.time_limit_s),
        }
    )
    if task.attempts:
        print()
        print_table(
            ("ATTEMPT", "NODE", "EPOCH", "OUTCOME", "EXIT", "DURATION", "SAVED", "CPU", "MEMORY", "START"),
            (
                (
                    row.attempt,
                    row.node,
                    row.epoch,
                    row.outcome,
                    row.exit_code,
                    format_duration(row.duration_s),
                    format_duration(row.saved_s or None),
                    format_duration(row.cpu_time_s),
                    _format_memory(row.peak_memory_mb),
                    format_time(row.start_time),
                )
                for row in task.attempts
            ),
        )
