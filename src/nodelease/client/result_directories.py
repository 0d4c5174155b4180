"""A private directory for each attempt, renamed to its final path only for the recorded success.

The user's own process renames, so no daemon needs access to the user's files.
"""

import os
import shutil
from collections import defaultdict
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from nodelease.client.specs import PathLike, resolve_directory
from nodelease.protocol.errors import NodeleaseError, NotFoundError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.tasks import TaskDetail, TaskSpec

_STAGING_VARIABLE = "NODELEASE_STAGING_DIRECTORY"
_WRAPPER_SCRIPT = (
    f'export NODELEASE_RESULT_DIRECTORY="${{{_STAGING_VARIABLE}:?}}/$NODELEASE_TASK_ID.$NODELEASE_ATTEMPT"; '
    'rm -rf "$NODELEASE_RESULT_DIRECTORY" && mkdir -p "$NODELEASE_RESULT_DIRECTORY" && exec "$@"'
)


def add_result_directory(task: TaskSpec, pilot: str, result_directory: PathLike) -> TaskSpec:
    """Return `task` with an empty `NODELEASE_RESULT_DIRECTORY` for each of its attempts."""
    if task.worker_request is not None:
        raise NodeleaseError(f"{result_directory=} cannot be combined with worker_request")
    staging_directory = str(_get_staging_directory(pilot, result_directory))
    return replace(
        task,
        command=("/bin/sh", "-c", _WRAPPER_SCRIPT, "nodelease", *task.command),
        environment={**task.environment, _STAGING_VARIABLE: staging_directory},
    )


async def publish_results(
    pilot: str, result_directory: PathLike, get_task: Callable[[int], Awaitable[TaskDetail]]
) -> list[int]:
    """Publish each succeeded task as `result_directory/ID`, delete its other attempts, and return the ids."""
    staging_directory = _get_staging_directory(pilot, result_directory)
    paths_by_id: dict[int, list[Path]] = defaultdict(list)
    for path in staging_directory.glob("*.*"):
        if path.name.partition(".")[0].isdecimal():
            paths_by_id[int(path.name.partition(".")[0])].append(path)
    published_ids = []
    for task_id, paths in sorted(paths_by_id.items()):
        try:
            task = await get_task(task_id)
        except NotFoundError:  # Left by a queue of another cluster.
            continue
        if task.state != "succeeded" or task.spec.environment.get(_STAGING_VARIABLE) != str(
            staging_directory
        ):
            continue
        recorded_path = staging_directory / f"{task_id}.{task.attempts[-1].attempt}"
        target_path = staging_directory.parent / str(task_id)
        try:
            recorded_path.rename(target_path)
            published_ids.append(task_id)
        except FileNotFoundError:  # Another call has published it.
            pass
        except OSError as error:
            raise NodeleaseError(
                f"cannot rename {recorded_path} to {target_path}: {error.strerror}"
            ) from None
        for path in paths:
            if path != recorded_path:
                shutil.rmtree(path, ignore_errors=True)
    return published_ids


def _get_staging_directory(pilot: str, result_directory: PathLike) -> Path:
    path = os.path.realpath(resolve_directory(result_directory))
    return Path(path, f".attempts-{validate_name('pilot', pilot)}")
