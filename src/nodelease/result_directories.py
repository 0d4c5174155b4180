"""A private directory for each attempt, which is renamed to its final path only for the recorded success.

An attempt writes to `DIRECTORY/.attempts-PILOT/ID.ATTEMPT`, and the result is `DIRECTORY/ID`. Only a process
of the task's own account may call these functions.
"""

import os
import re
import shutil
from pathlib import Path

from nodelease.protocol.errors import NodeleaseError

STAGING_VARIABLE = "NODELEASE_STAGING_DIRECTORY"  # In a task's environment: `DIRECTORY/.attempts-PILOT`.

_ATTEMPT_PATTERN = re.compile(r"([0-9]{1,18})\.[0-9]+")


def list_staged_task_ids(staging_directory: str) -> list[int]:
    try:
        names = os.listdir(staging_directory)
    except FileNotFoundError:
        return []
    except OSError as error:
        raise NodeleaseError(f"cannot list {staging_directory}: {error.strerror}") from None
    return sorted({int(match[1]) for match in map(_ATTEMPT_PATTERN.fullmatch, names) if match})


def publish_attempt(staging_directory: str, task_id: int, attempt: int) -> bool:
    """Publish the recorded `attempt` and delete earlier ones. Return False if it was published before."""
    recorded_path = Path(staging_directory, f"{task_id}.{attempt}")
    target_path = recorded_path.parent.parent / str(task_id)
    is_new = True
    try:
        recorded_path.rename(target_path)
    except FileNotFoundError:
        is_new = False
    except OSError as error:
        raise NodeleaseError(f"cannot rename {recorded_path} to {target_path}: {error.strerror}") from None
    for earlier_attempt in range(1, attempt):
        shutil.rmtree(recorded_path.with_suffix(f".{earlier_attempt}"), ignore_errors=True)
    return is_new
