"""A private directory for each attempt, which is renamed to its final path only for the recorded success.

An attempt writes to `DIRECTORY/.attempts-PILOT/ID.ATTEMPT`, and the result is `DIRECTORY/ID`. Only a process
of the task's own account may call these functions.

A later queue repeats those names under another queue id, and a restored one with other epochs. So the node
creates an empty marker file, `ID.ATTEMPT-QUEUE_ID-epochEPOCH`, beside the directory. Whoever sees that file
sees the file system that the node saw.

A result is written once: nothing here moves, replaces or deletes `DIRECTORY/ID`. Its receipt names its task,
so a task that the restore of a backup has queued again recognizes it. The attempt's path becomes a symbolic
link to the result, whose files may refer to each other by that path.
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

from nodelease.files import sync_path
from nodelease.protocol.errors import ConflictError, NodeleaseError, NotFoundError
from nodelease.protocol.message import Command
from nodelease.results import linked_tree

if TYPE_CHECKING:  # Every agent imports this module.
    from nodelease.protocol.tasks import TaskSpec

STAGING_VARIABLE = "NODELEASE_STAGING_DIRECTORY"  # In a task's environment: `DIRECTORY/.attempts-PILOT`.
RECEIPT_NAME = ".nodelease-result"  # In a published result: "QUEUE_ID ID TASK_DIGEST".
STALE_RETRY_DURATION_S = 1.0
PARENT_RETRY_DURATION_S = 30.0  # A sibling's start holds the lock for a whole call to a slow server.
WRAPPER_ARGUMENT_COUNT = 4

_STALE_RETRY_INTERVAL_S = 0.002
# A rename that fails with one of these needs the user's action. A full or failing file system may recover.
_REFUSAL_ERRNOS = {errno.EEXIST, errno.ENOTEMPTY, errno.ENOTDIR, errno.EACCES, errno.EPERM, errno.EXDEV}
_NO_LINK_ERRNOS = {errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS}  # The file system has no symbolic links.
_LINK_PATTERN = re.compile(r"\.\./[0-9]+")
_ATTEMPT_PATTERN = re.compile(r"([0-9]{1,18})\.[0-9]+")


def wrap_command(command: tuple[str, ...], result_id: int | None = None) -> tuple[str, ...]:
    """Return a command that creates the attempt's empty directory, and then executes `command`.

    The wrapper is part of a stored task, and agents up to release 0.4.0 run it. Later ones do its work
    themselves, by the `ResultTarget` of the launch.
    """
    name = "$NODELEASE_TASK_ID" if result_id is None else result_id
    path = f'"${{{STAGING_VARIABLE}%/*}}/{name}"'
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
        names = [
            name
            for name in os.listdir(staging_directory)
            if not is_result_link(f"{staging_directory}/{name}")
        ]
    except (FileNotFoundError, NotADirectoryError):
        return []
    except OSError as error:
        raise NodeleaseError(f"cannot list {staging_directory}: {error.strerror}") from None
    return sorted({int(match[1]) for match in map(_ATTEMPT_PATTERN.fullmatch, names) if match})


def is_result_link(attempt_path: Path | str) -> bool:
    """Return whether a publication has left a link there. A task may replace its directory with its own."""
    try:
        return bool(_LINK_PATTERN.fullmatch(os.readlink(attempt_path)))
    except OSError as error:
        if error.errno in (errno.EINVAL, errno.ENOENT, errno.ENOTDIR):
            return False
        raise


def format_receipt(queue_id: str, result_id: int, task_digest: str) -> bytes:
    return f"{queue_id} {result_id} {task_digest}\n".encode()


def read_receipt(result_path: Path) -> bytes:
    """Return no bytes if `result_path` is absent or has no receipt."""
    try:
        return (result_path / RECEIPT_NAME).read_bytes()
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError, PermissionError):
        return b""


def publish_attempt(
    staging_directory: str,
    task_id: int,
    attempt: int,
    original_id: int | None = None,
    marker_suffix: str = "",
    task_digest: str = "",
    *,
    queue_id: str = "",
    is_nfs: bool = False,
) -> bool:
    """Publish the recorded `attempt`, under `original_id` for a resubmitted task, and delete earlier ones.

    Return False if the task's result was published before. Raise NotFoundError if `staging_directory` lacks
    the attempt or the marker with `marker_suffix`, and ConflictError if the result exists or the file system
    refuses the rename. Without `queue_id`, the result gets no receipt.
    """
    recorded_path = Path(staging_directory, f"{task_id}.{attempt}")
    target_path = recorded_path.parent.parent / str(original_id or task_id)
    receipt = format_receipt(queue_id, original_id or task_id, task_digest) if queue_id else b""
    try:
        try:
            _rename_attempt(recorded_path, target_path, marker_suffix, receipt, is_nfs)
        except OSError:
            with contextlib.suppress(OSError):
                revalidate_directories(reversed(recorded_path.parents))
            if _is_published(recorded_path, target_path, marker_suffix, receipt):
                _link_result(recorded_path, target_path)
                return False
            _rename_attempt(recorded_path, target_path, marker_suffix, receipt, is_nfs)
    except OSError as error:
        is_missing = isinstance(error, FileNotFoundError) and os.path.isdir(staging_directory)
        is_refused = error.errno in _REFUSAL_ERRNOS
        error_type = NotFoundError if is_missing else ConflictError if is_refused else NodeleaseError
        raise error_type(f"cannot rename {recorded_path} to {target_path}: {error.strerror}") from None
    _link_result(recorded_path, target_path)
    for earlier_attempt in range(1, attempt):
        shutil.rmtree(recorded_path.with_suffix(f".{earlier_attempt}"), ignore_errors=True)
    return True


def _link_result(recorded_path: Path, target_path: Path) -> None:
    """The rename has taken effect, so an error is neither a refusal nor an absence."""
    try:
        if _is_linked_source(recorded_path, target_path):
            linked_tree.delete_source(recorded_path)
        recorded_path.symlink_to(f"../{target_path.name}")
    except (FileExistsError, FileNotFoundError):  # A repetition, or the user has deleted the directory.
        pass
    except OSError as error:
        if error.errno not in _NO_LINK_ERRNOS:
            raise NodeleaseError(f"cannot link {recorded_path} to {target_path}: {error.strerror}") from None


def _is_linked_source(recorded_path: Path, target_path: Path) -> bool:
    """Return whether `publish_links` has published the directory, which then shares its receipt's inode."""
    try:
        is_directory = stat.S_ISDIR(recorded_path.lstat().st_mode)
        return is_directory and (recorded_path / RECEIPT_NAME).samefile(target_path / RECEIPT_NAME)
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return False


def has_staged_attempt(recorded_path: Path, target_path: Path) -> bool:
    """Return True only with proof that the attempt's directory has not been published."""
    with contextlib.suppress(OSError):
        return os.path.lexists(recorded_path) and not (
            is_result_link(recorded_path) or _is_linked_source(recorded_path, target_path)
        )
    return False


def revalidate_directories(
    directories: Iterable[Path | str], timeout_s: float = STALE_RETRY_DURATION_S
) -> bool:
    """Return whether the file system has answered each lookup, if only with an absence or a denial.

    An NFS client remembers that a name was absent, until it opens the directory of that name again.

    A kernel that still caches a published result under its attempt's name has to move that entry. It returns
    ESTALE instead while another attempt changes the staging directory, and one success settles it. Raise
    that error if it lasts for `timeout_s`.
    """
    error_numbers = set()
    for directory in directories:
        if (error_number := _open_directory(directory, timeout_s)) == errno.ENOENT:
            _open_directory(os.path.dirname(directory), timeout_s)
            error_number = _open_directory(directory, timeout_s)
        error_numbers.add(error_number)
    return error_numbers <= {0, errno.ENOENT, errno.ENOTDIR, errno.EACCES}


def _open_directory(directory: Path | str, timeout_s: float) -> int | None:
    """Return the errno, or 0."""
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            os.close(os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
        except OSError as error:
            if error.errno != errno.ESTALE:
                return error.errno
            if time.monotonic() >= deadline_s:
                raise
            time.sleep(_STALE_RETRY_INTERVAL_S)
        else:
            return 0


def _is_published(recorded_path: Path, target_path: Path, marker_suffix: str, receipt: bytes) -> bool:
    if receipt and (found_receipt := read_receipt(target_path)):
        return found_receipt == receipt
    # Publishers up to release 0.5.0 wrote no receipt.
    has_marker = not marker_suffix or Path(f"{recorded_path}{marker_suffix}").exists()
    return has_marker and target_path.exists() and not has_staged_attempt(recorded_path, target_path)


def _rename_attempt(
    recorded_path: Path, target_path: Path, marker_suffix: str, receipt: bytes, is_nfs: bool
) -> None:
    if marker_suffix:
        os.stat(f"{recorded_path}{marker_suffix}")
    mode = recorded_path.lstat().st_mode
    if stat.S_ISLNK(mode) and is_result_link(recorded_path):
        raise OSError(errno.ENOENT, os.strerror(errno.ENOENT))
    if os.path.lexists(target_path):  # rename(2) would replace a file or an empty directory.
        raise OSError(errno.EEXIST, os.strerror(errno.EEXIST))
    # The receipt and the `..` entry need permissions that a task may have removed.
    is_protected = stat.S_ISDIR(mode) and mode & stat.S_IRWXU != stat.S_IRWXU
    if is_protected:
        recorded_path.chmod(stat.S_IMODE(mode) | stat.S_IRWXU)
    if has_receipt := bool(receipt) and stat.S_ISDIR(mode):
        _write_receipt(recorded_path, receipt)
    if not (is_nfs and has_receipt and linked_tree.publish_links(recorded_path, target_path)):
        recorded_path.rename(target_path)
    if is_protected:
        target_path.chmod(stat.S_IMODE(mode))


def _write_receipt(directory: Path, receipt: bytes) -> None:
    """A task may have copied or linked another result's receipt, so the file is a new one.

    It is as readable as `directory`, which lets every reader of the result copy all of it.
    """
    temporary_path = directory / f"{RECEIPT_NAME}.tmp"
    temporary_path.write_bytes(receipt)
    with contextlib.suppress(OSError):  # Some file systems have no modes.
        temporary_path.chmod(directory.stat().st_mode & 0o644)
    sync_path(temporary_path)
    temporary_path.replace(directory / RECEIPT_NAME)
    sync_path(directory)
