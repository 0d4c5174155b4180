"""Files that survive a power loss."""

import os
from pathlib import Path


def replace_synced_file(path: Path, data: bytes) -> None:
    """Replace `path` atomically and durably with a file that only this account can read."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_path(path.parent)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
