"""Atomic replacement of files that only this account can read."""

import os
from pathlib import Path


def write_private_file(path: Path, data: bytes, *, syncs_data: bool = False) -> None:
    """Replace `path` atomically. A power loss may undo it."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        os.fchmod(file.fileno(), 0o600)
        file.write(data)
        if syncs_data:
            file.flush()
            os.fsync(file.fileno())
    temporary_path.replace(path)


def replace_synced_file(path: Path, data: bytes) -> None:
    """Replace `path` atomically and durably."""
    write_private_file(path, data, syncs_data=True)
    sync_path(path.parent)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def get_absolute_path(path: str) -> str:
    """Like `os.path.abspath`, but `LINK/..` is the parent of the link's target, as for the kernel."""
    absolute_path = os.path.abspath(path)
    if os.pardir in path and (real_path := os.path.realpath(path)) != os.path.realpath(absolute_path):
        return real_path
    return absolute_path
