"""Tells a shared directory from the mount point that a machine sees while it lacks the mount.

Both shared directories have the site's id in one file. Only a command writes it, never a daemon.
"""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from nodelease.files import replace_synced_file, sync_path
from nodelease.protocol.errors import InvalidInputError

if TYPE_CHECKING:  # Each node's copier imports this module.
    from nodelease.config import SiteConfig

SITE_ID_NAME = ".site-id"


def list_shared_directories(config: "SiteConfig") -> list[Path]:
    return [Path(path) for path in (config.output_directory, config.archive_directory) if path]


def write_site_id(directories: Sequence[Path]) -> str:
    """Give each of `directories` the id that one of them has, or else a new one, and return it."""
    try:
        marked_directories = [directory for directory in directories if SITE_ID_NAME in os.listdir(directory)]
        site_id = read_site_id(marked_directories) if marked_directories else os.urandom(16).hex()
        for directory in directories:
            if directory not in marked_directories:
                replace_synced_file(directory / SITE_ID_NAME, f"{site_id}\n".encode())
    except OSError as error:
        raise InvalidInputError(f"cannot mark the shared directories: {error}") from None
    return site_id


def read_site_id(directories: Sequence[Path]) -> str:
    """Raise OSError unless all of `directories` are mounted and belong to one site."""
    for directory in directories:
        require_mounted_directory(directory)
    site_ids = {(directory / SITE_ID_NAME).read_text(errors="replace").strip() for directory in directories}
    if len(site_ids) > 1:
        raise OSError(
            f"{' and '.join(map(str, directories))} belong to different sites: their {SITE_ID_NAME} differ"
        )
    return site_ids.pop()


def require_mounted_directory(directory: Path) -> None:
    """Raise OSError unless `directory` has the site's id."""
    try:
        os.stat(directory / SITE_ID_NAME)
    except FileNotFoundError:
        raise OSError(
            f"{directory} is not mounted: it lacks {SITE_ID_NAME}; if it is the shared directory, "
            "run `nodelease site mark-directories`"
        ) from None


def write_archive_file(archive_directory: Path, name: str, data: bytes) -> None:
    """Return once the file is durable in the shared directory. `name` may have one subdirectory."""
    require_mounted_directory(archive_directory)
    if (path := archive_directory / name).parent != archive_directory:
        path.parent.mkdir(mode=0o700, exist_ok=True)
        sync_path(archive_directory)
    replace_synced_file(path, data)
    # The mount may have been lost, and may also have returned, since the first check.
    require_mounted_directory(archive_directory)
    path.stat()
