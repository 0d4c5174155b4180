"""The copy of `archive_directory` beside a backup. A later purge deletes files that the backup refers to."""

import os
import re
import shutil
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path

from nodelease.files import sync_path
from nodelease.store.client import StoreClient, get_prefix_range

_COPY_SUFFIX = ".archive"
_LOG_KEY_PATTERN = re.compile(rb"queues/([^/]+)/log/")

# Takes a reader of key prefixes and a queue id, and returns the names of that queue's archived files.
QueueFileLister = Callable[[Callable[[str], Awaitable[dict[str, bytes]]], str], Awaitable[list[str]]]


async def _list_queue_ids(client: StoreClient) -> set[str]:
    queue_ids: set[str] = set()
    async for _, page in client.iterate_pages(*get_prefix_range("queues/")):
        matches = (_LOG_KEY_PATTERN.match(entry.key) for entry in page.kvs)
        queue_ids.update(match[1].decode() for match in matches if match)
    return queue_ids


async def list_referenced_files(client: StoreClient, list_queue_files: QueueFileLister) -> list[str]:
    queue_ids = await _list_queue_ids(client)
    return [name for each in sorted(queue_ids) for name in await list_queue_files(client.get_prefix, each)]


async def list_deleted_queue_files(client: StoreClient, archive_path: Path, copy_path: Path) -> list[Path]:
    """Return the files that only the copy has, except an existing queue's, which may have been lost."""
    paths = [path for path in copy_path.glob("[!.]*") if os.path.isfile(path)]
    paths = [path for path in paths if not os.path.exists(archive_path / path.name)]
    queue_ids = tuple(await _list_queue_ids(client)) if paths else ()
    return [path for path in paths if not path.name.startswith(queue_ids)]


def get_archive_copy_path(backup_path: Path) -> Path:
    return Path(f"{backup_path}{_COPY_SUFFIX}")


def copy_missing_files(source: Path, destination: Path) -> list[str]:
    """Copy the archive's immutable files, and return the names of those that were deleted meanwhile.

    The site's id and temporary files, whose names start with a dot, are left out, as are backups.
    """
    deleted_names = []
    destination.mkdir(mode=0o700, exist_ok=True)
    existing_names = set(os.listdir(destination))
    entries = {entry.name: entry for entry in os.scandir(source)}
    for entry in entries.values():
        if entry.name.startswith(".") or entry.name == "lost+found":
            continue
        if entry.name.endswith(_COPY_SUFFIX) or entry.name + _COPY_SUFFIX in entries:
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
