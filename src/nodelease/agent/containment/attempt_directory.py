"""Creates the empty result directory of an attempt before its command starts. Every call may block."""

import contextlib
import os
import shutil
import stat
from collections.abc import Callable
from pathlib import Path

from nodelease.protocol.attempts import ResultTarget
from nodelease.protocol.identifiers import get_generation_base
from nodelease.protocol.message import Command
from nodelease.result_directories import (
    GENERATION_ATTRIBUTE,
    QUEUE_ATTRIBUTE,
    get_attempt_directory,
    move_directory,
)

_DEFAULT_ACL_ATTRIBUTE = "system.posix_acl_default"


def create_attempt_directory(
    command: Command, target: ResultTarget, queue_id: str, is_abandoned: Callable[[], bool]
) -> None:
    """Raise ValueError if the result exists: it is another queue's, and would be taken for this task's."""
    path = Path(get_attempt_directory(command))
    umask = command.inheritance.umask if command.inheritance else None
    result_path = path.parent.parent / str(target.result_id)
    queue_path = path.parent / f".queue-{queue_id}"  # Its time is that of the queue's first attempt here.
    if result_path.exists():
        if not target.is_restored:
            raise ValueError(f"result_directory already has {target.result_id}; use another one")
        origin = _read_attribute(result_path, QUEUE_ATTRIBUTE)
        if origin != queue_id.encode() and (origin or _may_be_foreign(result_path, queue_path)):
            raise ValueError(
                f"result_directory already has {target.result_id}, which may be another pilot's result or "
                "one that the restore of a backup has undone; move it away and resubmit, or use another one"
            )
        if is_abandoned():  # A later attempt may have published it meanwhile.
            return
        _create_directories(path.parent, umask)
        epoch = command.environment["NODELEASE_EPOCH"]
        move_directory(result_path, path.parent / f"before-restore-{target.result_id}.{epoch}")
    if not _create_directories(path, umask) and not is_abandoned():
        shutil.rmtree(path)
        _create_directories(path, umask)
    with contextlib.suppress(OSError):  # NFSv3 has no extended attributes.
        if generation_base := get_generation_base(int(command.environment["NODELEASE_EPOCH"])):
            os.setxattr(path, GENERATION_ATTRIBUTE, b"%d" % generation_base)
        os.setxattr(path, QUEUE_ATTRIBUTE, queue_id.encode())
    if not queue_path.exists():
        with contextlib.suppress(FileExistsError):  # Another node's earlier time must stay.
            queue_path.touch(exist_ok=False)
    if not is_abandoned():
        Path(f"{path}{target.marker_suffix}").touch()


def _may_be_foreign(result_path: Path, queue_path: Path) -> bool:
    """Return False only if this queue alone has used the directory, since before the result's last change.

    `st_ctime` is only an upper bound of the publication's time, because a `chmod` advances it. So it can
    show that a result is foreign, but not that it is this queue's.
    """
    staging_path = queue_path.parent
    return (
        list(result_path.parent.glob(".attempts-*")) != [staging_path]
        or list(staging_path.glob(".queue-*")) != [queue_path]
        or result_path.stat().st_ctime < queue_path.stat().st_mtime
    )


def _create_directories(path: Path, umask: int | None) -> bool:
    """Create `path` and its parents as under `umask`, and return False if it exists.

    The init's own umask is that of the command that it is starting, so the mode is corrected afterwards.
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
                if not _read_attribute(path, _DEFAULT_ACL_ATTRIBUTE):  # It applies instead of the umask.
                    path.chmod(expected_mode)
    return True


def _read_attribute(path: Path, name: str) -> bytes:
    try:
        return os.getxattr(path, name)
    except OSError:
        return b""
