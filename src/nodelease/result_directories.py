"""A private directory for each attempt, which is renamed to its final path only for the recorded success.

An attempt writes to `DIRECTORY/.attempts-PILOT/ID.ATTEMPT`, and the result is `DIRECTORY/ID`. Only a process
of the task's own account may call these functions.

A later queue repeats those names under another queue id, and a restored one with other epochs. So the node
creates an empty marker file, `ID.ATTEMPT-QUEUE_ID-epochEPOCH`, beside the directory. Whoever sees that file
sees the file system that the node saw.
"""

import contextlib
import errno
import os
import re
import shutil
import stat
import time
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING

from nodelease.protocol.errors import ConflictError, NodeleaseError, NotFoundError
from nodelease.protocol.message import Command

if TYPE_CHECKING:  # Every agent imports this module.
    from nodelease.protocol.tasks import TaskSpec

STAGING_VARIABLE = "NODELEASE_STAGING_DIRECTORY"  # In a task's environment: `DIRECTORY/.attempts-PILOT`.
QUEUE_ATTRIBUTE = "user.nodelease.queue"  # Of an attempt's directory: its queue id.
GENERATION_ATTRIBUTE = "user.nodelease.generation"  # The generation base of its epoch, unless that is 0.
STALE_RETRY_DURATION_S = 1.0
WRAPPER_ARGUMENT_COUNT = 4

_STALE_RETRY_INTERVAL_S = 0.002
# A rename that fails with one of these needs the user's action. A full or failing file system may recover.
_REFUSAL_ERRNOS = {errno.EEXIST, errno.ENOTEMPTY, errno.ENOTDIR, errno.EACCES, errno.EPERM, errno.EXDEV}
_ATTEMPT_PATTERN = re.compile(r"([0-9]{1,18})\.[0-9]+")


def wrap_command(
    command: tuple[str, ...], result_id: int | None = None, *, is_restored: bool = False
) -> tuple[str, ...]:
    """Return a command that creates the attempt's empty directory, and then executes `command`.

    An existing result is another queue's, so the attempt fails: that result would be taken for its own. With
    `is_restored` it is that of a success which the restore of a backup has undone, and it is moved away.

    The wrapper is part of a stored task, and agents up to release 0.4.0 run it. Later ones do its work
    themselves, by the `ResultTarget` of the launch.
    """
    name = "$NODELEASE_TASK_ID" if result_id is None else result_id
    path = f'"${{{STAGING_VARIABLE}%/*}}/{name}"'
    if is_restored:
        backup_path = f'"${STAGING_VARIABLE}/before-restore-{name}.$NODELEASE_EPOCH"'
        action = f'mkdir -p "${STAGING_VARIABLE}" && mv {path} {backup_path} || exit 127'
    else:
        action = f'echo "nodelease: result_directory already has {name}; use another one" >&2; exit 127'
    script = (
        "export NODELEASE_RESULT_DIRECTORY="
        f'"${{{STAGING_VARIABLE}:?}}/$NODELEASE_TASK_ID.$NODELEASE_ATTEMPT"; '
        f"if test -e {path}; then {action}; fi; "
        'rm -rf "$NODELEASE_RESULT_DIRECTORY" && mkdir -p "$NODELEASE_RESULT_DIRECTORY" && exec "$@"'
    )
    return ("/bin/sh", "-c", script, "nodelease", *command)


def get_submitted_command(task: "TaskSpec") -> tuple[str, ...]:
    """Return the command without what `wrap_command` has put before it."""
    is_wrapped = STAGING_VARIABLE in task.environment and task.command[3:4] == ("nodelease",)
    return (task.command[WRAPPER_ARGUMENT_COUNT:] if is_wrapped else ()) or task.command


def get_attempt_directory(task_command: Command) -> str:
    """Return the result directory of an attempt, or an empty string if it has none."""
    environment = task_command.environment
    if STAGING_VARIABLE not in environment or "NODELEASE_TASK_ID" not in environment:
        return ""
    name = f"{environment['NODELEASE_TASK_ID']}.{environment['NODELEASE_ATTEMPT']}"
    return f"{environment[STAGING_VARIABLE]}/{name}"


def format_marker_suffix(queue_id: str, epoch: int) -> str:
    return f"-{queue_id}-epoch{epoch}"


def require_writable_staging_directory(staging_directory: str) -> None:
    path = Path(staging_directory)
    existing_path = next(each for each in (path, *path.parents) if os.path.exists(each))
    if not (os.path.isdir(existing_path) and os.access(existing_path, os.W_OK | os.X_OK)):
        raise NodeleaseError(f"{existing_path} is not a writable directory")


def list_staged_task_ids(staging_directory: str) -> list[int]:
    try:
        names = os.listdir(staging_directory)
    except (FileNotFoundError, NotADirectoryError):
        return []
    except OSError as error:
        raise NodeleaseError(f"cannot list {staging_directory}: {error.strerror}") from None
    return sorted({int(match[1]) for match in map(_ATTEMPT_PATTERN.fullmatch, names) if match})


def publish_attempt(
    staging_directory: str,
    task_id: int,
    attempt: int,
    original_id: int | None = None,
    marker_suffix: str = "",
) -> bool:
    """Publish the recorded `attempt`, under `original_id` for a resubmitted task, and delete earlier ones.

    Return False if it was published before. Raise NotFoundError if `staging_directory` lacks the attempt or
    the marker with `marker_suffix`, and ConflictError if the file system refuses the rename.
    """
    recorded_path = Path(staging_directory, f"{task_id}.{attempt}")
    target_path = recorded_path.parent.parent / str(original_id or task_id)
    try:
        if marker_suffix:
            _require_marker(Path(f"{recorded_path}{marker_suffix}"))
        is_new = _rename_directory(recorded_path, target_path)
    except OSError as error:
        is_missing = isinstance(error, FileNotFoundError) and os.path.isdir(staging_directory)
        is_refused = error.errno in _REFUSAL_ERRNOS
        error_type = NotFoundError if is_missing else ConflictError if is_refused else NodeleaseError
        raise error_type(f"cannot rename {recorded_path} to {target_path}: {error.strerror}") from None
    for earlier_attempt in range(1, attempt):
        shutil.rmtree(recorded_path.with_suffix(f".{earlier_attempt}"), ignore_errors=True)
    return is_new


def revalidate_directories(directories: Iterable[Path | str]) -> None:
    """An NFS client remembers that a name was absent, until it opens the directory of that name again.

    A kernel that still caches a published result under its attempt's name has to move that entry. It returns
    ESTALE instead while another attempt changes the staging directory, and one success settles it.
    """
    deadline_s = time.monotonic() + STALE_RETRY_DURATION_S
    for directory in directories:
        while _is_stale(directory) and time.monotonic() < deadline_s:
            time.sleep(_STALE_RETRY_INTERVAL_S)


def _is_stale(directory: Path | str) -> bool:
    try:
        os.close(os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
    except OSError as error:
        return error.errno == errno.ESTALE
    return False


def _require_marker(path: Path) -> None:
    if not path.exists():
        revalidate_directories(reversed(path.parents))
        path.stat()


def _rename_directory(recorded_path: Path, target_path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        move_directory(recorded_path, target_path)
        return True
    revalidate_directories(reversed(recorded_path.parents))
    try:
        move_directory(recorded_path, target_path)
    except FileNotFoundError:
        if target_path.exists():
            return False
        raise
    return True


def move_directory(path: Path, target_path: Path) -> None:
    """rename(2) needs write permission on `path` for its `..` entry, which a task may have removed."""
    try:
        path.rename(target_path)
    except PermissionError:
        if (mode := path.lstat().st_mode) & stat.S_IWUSR:
            raise
        path.chmod(stat.S_IMODE(mode) | stat.S_IWUSR)
        path.rename(target_path)
        target_path.chmod(stat.S_IMODE(mode))
