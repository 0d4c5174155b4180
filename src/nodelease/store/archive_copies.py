"""The copy of `archive_directory` beside a backup. A later purge deletes files that the backup refers to."""

import os
import shutil
import tempfile
from pathlib import Path

from nodelease.files import sync_path


def get_archive_copy_path(backup_path: Path) -> Path:
    return Path(f"{backup_path}.archive")


def copy_missing_files(source: Path, destination: Path) -> list[str]:
    """Copy the archive's immutable files, and return the names of those that were deleted meanwhile.

    Markers and temporary files, whose names start with a dot, are left out.
    """
    deleted_names = []
    destination.mkdir(mode=0o700, exist_ok=True)
    existing_names = set(os.listdir(destination))
    for entry in list(os.scandir(source)):
        if entry.name.startswith(".") or entry.name == "lost+found":
            continue
        if entry.is_dir():
            deleted_names += copy_missing_files(source / entry.name, destination / entry.name)
        elif entry.name not in existing_names:
            with tempfile.TemporaryDirectory(dir=destination, prefix=".") as temporary:
                try:
                    partial_path = Path(shutil.copy(entry.path, temporary))
                except FileNotFoundError:
                    deleted_names.append(entry.name)
                    continue
                sync_path(partial_path)
                partial_path.replace(destination / entry.name)
    sync_path(destination)
    return deleted_names
