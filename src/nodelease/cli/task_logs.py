"""`nodelease task logs`."""

import time
from collections.abc import Iterator
from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption
from nodelease.cli.connection import (
    FollowOption,
    PilotOption,
    TaskIdArgument,
    open_client,
)
from nodelease.cli.display import (
    FOLLOW_INTERVAL_S,
    print_chunks,
    read_chunks,
)
from nodelease.client.client import Client
from nodelease.client.tasks import OutputStream
from nodelease.protocol.tasks import TaskDetail


def print_logs(
    task_id: TaskIdArgument,
    pilot: PilotOption,
    stderr: Annotated[bool, typer.Option("--stderr", help="Print standard error instead.")] = False,
    attempt: Annotated[int | None, typer.Option(min=1, metavar="N", help="Default: the latest.")] = None,
    follow: FollowOption = False,
    config: ConfigOption = None,
) -> None:
    """Print a task's standard output."""
    stream: OutputStream = "stderr" if stderr else "stdout"
    with open_client(config) as client:
        if follow and attempt is None:
            print_chunks(_follow_task(client, pilot, task_id, stream))
        else:
            attempt = attempt or _get_latest_attempt(client.get_task(pilot, task_id))
            print_chunks(
                _read_attempt(client, pilot, task_id, stream, attempt, follow) if attempt else iter(())
            )


def _get_latest_attempt(task: TaskDetail) -> int:
    """Return 0 before the first attempt. A pilot's failover can skip numbers, so this is not the count."""
    return max((attempt.attempt for attempt in task.attempts), default=0)


def _read_attempt(
    client: Client, pilot: str, task_id: int, stream: OutputStream, attempt: int, follow: bool
) -> Iterator[bytes]:
    def is_finished() -> bool:
        task = client.get_task(pilot, task_id)
        return task.state != "running" or _get_latest_attempt(task) != attempt

    return read_chunks(
        lambda offset: client.read_task_logs(pilot, task_id, stream=stream, attempt=attempt, offset=offset),
        is_finished if follow else lambda: True,
    )


def _follow_task(client: Client, pilot: str, task_id: int, stream: OutputStream) -> Iterator[bytes]:
    """Yield the output of the latest attempt and of each later one, until the task has a result."""
    printed_attempt = 0
    while True:
        task = client.get_task(pilot, task_id)
        if _get_latest_attempt(task) > printed_attempt:
            printed_attempt = _get_latest_attempt(task)
            yield from _read_attempt(client, pilot, task_id, stream, printed_attempt, follow=True)
        elif task.state in ("queued", "running"):
            time.sleep(FOLLOW_INTERVAL_S)
        else:
            return
