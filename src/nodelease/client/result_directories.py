"""Gives tasks a result directory, and publishes the results that their pilot could not."""

import os
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from nodelease.client.specs import PathLike, resolve_directory
from nodelease.protocol.errors import NodeleaseError, NotFoundError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.tasks import TaskDetail, TaskSpec
from nodelease.result_directories import STAGING_VARIABLE, list_staged_task_ids, publish_attempt

# An existing result is another queue's. The task fails, or that result would be taken for its own.
_WRAPPER_SCRIPT = (
    f'export NODELEASE_RESULT_DIRECTORY="${{{STAGING_VARIABLE}:?}}/$NODELEASE_TASK_ID.$NODELEASE_ATTEMPT"; '
    f'if test -e "${{{STAGING_VARIABLE}%/*}}/$NODELEASE_TASK_ID"; then '
    'echo "nodelease: result_directory already has $NODELEASE_TASK_ID; use another one" >&2; exit 127; fi; '
    'rm -rf "$NODELEASE_RESULT_DIRECTORY" && mkdir -p "$NODELEASE_RESULT_DIRECTORY" && exec "$@"'
)


def add_result_directory(tasks: list[TaskSpec], pilot: str, result_directory: PathLike) -> list[TaskSpec]:
    """Return `tasks` with an empty `NODELEASE_RESULT_DIRECTORY` for each of their attempts."""
    if any(task.worker_request is not None for task in tasks):
        raise NodeleaseError(f"{result_directory=} cannot be combined with worker_request")
    staging_directory = get_staging_directory(pilot, result_directory)
    return [
        replace(
            task,
            command=("/bin/sh", "-c", _WRAPPER_SCRIPT, "nodelease", *task.command),
            environment={**task.environment, STAGING_VARIABLE: staging_directory},
        )
        for task in tasks
    ]


def get_submitted_command(task: TaskSpec) -> tuple[str, ...]:
    """Return the command without what `add_result_directory` has put before it."""
    return task.command[4:] if STAGING_VARIABLE in task.environment else task.command


async def publish_results(
    pilot: str, result_directory: PathLike, get_task: Callable[[int], Awaitable[TaskDetail]]
) -> list[int]:
    """Publish each succeeded task that is still staged, and return the ids."""
    staging_directory = get_staging_directory(pilot, result_directory)
    published_ids = []
    for task_id in list_staged_task_ids(staging_directory):
        try:
            task = await get_task(task_id)
        except NotFoundError:  # Left by a queue of another cluster.
            continue
        if (
            task.state == "succeeded"
            and task.spec.environment.get(STAGING_VARIABLE) == staging_directory
            and publish_attempt(staging_directory, task_id, task.attempts[-1].attempt)
        ):
            published_ids.append(task_id)
    return published_ids


def get_staging_directory(pilot: str, result_directory: PathLike) -> str:
    path = os.path.realpath(resolve_directory(result_directory))
    return os.path.join(path, f".attempts-{validate_name('pilot', pilot)}")
