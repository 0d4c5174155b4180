"""Gives tasks a result directory, and publishes the results that their pilot could not."""

import contextlib
import os
from collections.abc import Awaitable, Callable, Iterable, Iterator

from msgspec.structs import replace

from nodelease.client.specs import PathLike, resolve_directory
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, NotFoundError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.tasks import TaskDetail, TaskSpec
from nodelease.results.directories import (
    STAGING_VARIABLE,
    list_staged_task_ids,
    publish_attempt,
    wrap_command,
)


def add_result_directory(
    tasks: Iterable[TaskSpec], pilot: str, result_directory: PathLike
) -> Iterator[TaskSpec]:
    """Yield `tasks` with an empty `NODELEASE_RESULT_DIRECTORY` for each of their attempts."""
    staging_directory = get_staging_directory(pilot, result_directory)
    for task in tasks:
        if task.worker_request is not None:
            raise NodeleaseError(
                "$result_directory cannot be combined with worker_request", result_directory=result_directory
            )
        environment = {**task.environment, STAGING_VARIABLE: staging_directory}
        yield replace(task, command=wrap_command(task.command), environment=environment)


async def publish_results(
    pilot: str, result_directory: PathLike, get_task: Callable[[int], Awaitable[TaskDetail]]
) -> list[int]:
    """Publish each recorded success that is still staged, and return the ids.

    Only a pilot up to release 0.4.0 leaves one. A task that is still `running` can be cancelled.
    """
    staging_directory = get_staging_directory(pilot, result_directory)
    published_ids = []
    for task_id in list_staged_task_ids(staging_directory):
        with contextlib.suppress(NotFoundError):  # The listed directory is of another attempt or queue.
            task = await get_task(task_id)
            if (
                task.state == "succeeded"
                and task.spec.environment.get(STAGING_VARIABLE) == staging_directory
                and publish_attempt(staging_directory, task_id, task.attempts[-1].attempt, task.original_id)
            ):
                published_ids.append(task_id)
    return published_ids


def get_staging_directory(pilot: str, result_directory: PathLike) -> str:
    if result_directory == "":
        raise InvalidInputError(
            "$result_directory is empty; write . for the working directory", result_directory=result_directory
        )
    path = os.path.realpath(resolve_directory(result_directory))
    return os.path.join(path, f".attempts-{validate_name('pilot', pilot)}")
