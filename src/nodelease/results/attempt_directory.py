"""Creates the empty result directory of an attempt before its command starts. Every call may block."""

import contextlib
import os
import shutil
import stat
from collections.abc import Callable
from pathlib import Path

from nodelease.protocol.attempts import ResultTarget
from nodelease.protocol.message import Command
from nodelease.results.directories import (
    RECEIPT_NAME,
    format_receipt,
    get_attempt_directory,
    is_result_link,
    read_receipt,
)

_DEFAULT_ACL_ATTRIBUTE = "system.posix_acl_default"


def prepare_attempt(
    command: Command, target: ResultTarget, queue_id: str, is_abandoned: Callable[[], bool]
) -> Command | None:
    """Create the attempt's directory, or return the command to run instead if the task has its result.

    That command has neither a directory nor a marker, so it succeeds only if the pilot finds the receipt too.
    Raise ValueError if the result is not this task's.
    """
    path = Path(get_attempt_directory(command))
    umask = command.inheritance.umask if command.inheritance else None
    result_path = path.parent.parent / str(target.result_id)
    if os.path.lexists(result_path):
        if read_receipt(result_path) != format_receipt(queue_id, target.result_id, target.task_digest):
            raise ValueError(
                f"result_directory already has {target.result_id}, without this task's receipt; "
                "move it away and resubmit, or use another one"
            )
        message = f"nodelease: the command did not run, because this task has already published {result_path}"
        return Command(("/bin/sh", "-c", 'printf "%s\\n" "$0" >&2', message), "/", {})
    if not _create_directories(path, umask) and not is_abandoned():
        # A restore repeats attempt ids, and another backup may have recorded the former content as a success.
        for marker_path in path.parent.glob(f"{path.name}-*"):
            marker_path.unlink(missing_ok=True)
        if not path.is_symlink():
            shutil.rmtree(path)
        elif is_result_link(path) and path.exists() and not _has_later_result(path):
            raise ValueError(
                f"{path} is the path of the result {path.resolve()}; use another result_directory"
            )
        else:
            path.unlink()
        _create_directories(path, umask)
    if not is_abandoned():
        Path(f"{path}{target.marker_suffix}").touch()
    return None


def _has_later_result(link_path: Path) -> bool:
    """A publication writes its receipt before its link. So a later receipt means that its result is gone."""
    try:
        return (link_path / RECEIPT_NAME).stat().st_mtime_ns > link_path.lstat().st_mtime_ns
    except FileNotFoundError:
        return False


def _create_directories(path: Path, umask: int | None) -> bool:
    """Create `path` and its parents as under `umask`, and return False if it exists.

    The caller's umask is that of the command that it is starting, so the mode is corrected afterwards.
    """
    try:
        try:
            path.mkdir()
        except FileNotFoundError:
            _create_directories(path.parent, umask)
            path.mkdir()
    except FileExistsError:
        return False
    if umask is not None:
        mode = stat.S_IMODE(path.stat().st_mode)
        expected_mode = mode & ~0o777 | 0o777 & ~umask | stat.S_IRWXU
        if mode != expected_mode:
            with contextlib.suppress(OSError):  # Some file systems have no modes.
                if not _has_default_acl(path):  # It applies instead of the umask.
                    path.chmod(expected_mode)
    return True


def _has_default_acl(path: Path) -> bool:
    try:
        return bool(os.getxattr(path, _DEFAULT_ACL_ATTRIBUTE))
    except OSError:
        return False
