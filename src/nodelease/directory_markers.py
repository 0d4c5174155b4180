"""Tells a shared directory from the empty mount point that a machine sees while it lacks the mount.

Each scheduler replica creates `DIRECTORY/.schedulers/NAME` on whatever file system it sees there. A local
disk gets at most the marker of its own machine's replica, so only the shared directory gets a majority.
"""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

from nodelease.files import replace_synced_file, sync_path

MARKER_DIRECTORY_NAME = ".schedulers"
# It is in the store once a shared directory has had most markers, with one scheduler name per line.
MARKED_SITE_KEY = "marked-site"


def create_marker(directory: Path, scheduler_name: str, subdirectory: str = MARKER_DIRECTORY_NAME) -> None:
    """Raise OSError if `directory` does not exist."""
    if not (path := directory / subdirectory / scheduler_name).exists():
        path.parent.mkdir(exist_ok=True)
        path.touch()
        sync_path(path.parent)
        sync_path(directory)


def require_marker_directory(directory: Path) -> None:
    """Raise OSError unless a scheduler has marked `directory`. It suffices on a machine without a replica."""
    try:
        os.stat(directory / MARKER_DIRECTORY_NAME)
    except FileNotFoundError:
        raise OSError(f"{directory} is not mounted: it lacks {MARKER_DIRECTORY_NAME}") from None


def require_marker_majority(
    directory: Path, scheduler_names: Sequence[str], subdirectory: str = MARKER_DIRECTORY_NAME
) -> None:
    """Raise OSError unless most of `scheduler_names` have marked `directory`."""
    names: set[str] = set()
    with contextlib.suppress(FileNotFoundError):
        names.update(os.listdir(directory / subdirectory))
    missing_names = [name for name in scheduler_names if name not in names]
    if missing_names and 2 * len(missing_names) >= len(scheduler_names):
        raise OSError(
            f"{directory} is not mounted here or on most schedulers: "
            f"{subdirectory} lacks {', '.join(missing_names)}"
        )


def require_shared_directory(directory: Path, scheduler_names: Sequence[str], *, is_marked: bool) -> None:
    """Like `require_marker_majority`, but unless `is_marked`, accept the data of releases without markers."""
    names = os.listdir(directory)
    if is_marked or MARKER_DIRECTORY_NAME in names or all(name.startswith(".") for name in names):
        require_marker_majority(directory, scheduler_names)


def has_stored_data(directory: Path) -> bool:
    """Whether `directory` has more than markers, which a mount point does not."""
    with os.scandir(directory) as entries:
        return any(not entry.name.startswith(".") for entry in entries)


def require_mounted_directory(directory: Path, scheduler_names: Sequence[str]) -> None:
    """Raise OSError unless an absence in `directory` is real. Most schedulers may be of release 0.4.0."""
    if not has_stored_data(directory):
        require_marker_majority(directory, scheduler_names)


def write_archive_file(
    archive_directory: Path, name: str, data: bytes, scheduler_names: Sequence[str]
) -> None:
    """Return once the file is durable in the shared directory. `name` may have one subdirectory."""
    require_marker_majority(archive_directory, scheduler_names)
    if (path := archive_directory / name).parent != archive_directory:
        path.parent.mkdir(mode=0o700, exist_ok=True)
        sync_path(archive_directory)
    replace_synced_file(path, data)
    # The mount may have been lost, and may also have returned, since the first check.
    require_marker_majority(archive_directory, scheduler_names)
    path.stat()
