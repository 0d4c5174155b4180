"""Records the task that writes each output, so that the next run can cancel those of a killed Snakemake.

Snakemake's own marker has an external job id, but the job overwrites it when it starts.
"""

import contextlib
import hashlib
import os
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from nodelease.client.client import QueueClient
from nodelease.protocol.errors import NotFoundError


class _Marker(msgspec.Struct, array_like=True):
    pilot: str
    queue_id: str
    task_id: int
    # Of the marker's directory. A rename keeps the inode, and a copy of the workflow keeps neither.
    path: bytes
    inode: int


class TaskMarkers:
    def __init__(self, directory: Path, config_path: str | None) -> None:
        self._directory, self._config_path = directory, config_path
        directory.mkdir(parents=True, exist_ok=True)
        self._real_path, self._inode = bytes(directory.resolve()), directory.stat().st_ino
        self._own_names: set[str] = set()  # Of the markers that this run has written.

    def write_markers(self, job: Any, pilot: str, queue_id: str, task_id: int) -> None:
        marker = _Marker(pilot, queue_id, task_id, self._real_path, self._inode)
        for path in self._list_paths(job.output):
            path.write_bytes(msgspec.json.encode(marker))
            self._own_names.add(path.name)

    def delete_markers(self, job: Any) -> None:
        for path in self._list_paths(job.output):
            path.unlink(missing_ok=True)

    def list_marked_files(self, files: Iterable[Any]) -> list[Any]:
        """Return those of `files` that have the marker of an earlier run."""
        names = set(os.listdir(self._directory)) - self._own_names
        return [file for file in files if hash_path(file) in names] if names else []

    def cancel_earlier_tasks(self, files: Iterable[Any]) -> None:
        """Return once no earlier task can write one of `files`, which this run has locked."""
        task_ids: dict[tuple[str, str], set[int]] = defaultdict(set)
        for path in self._list_paths(files):
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):  # A kill can leave it empty.
                marker = msgspec.json.decode(path.read_bytes(), type=_Marker)
                if marker.path == self._real_path or marker.inode == self._inode:
                    task_ids[marker.pilot, marker.queue_id].add(marker.task_id)
        for (pilot, queue_id), ids in task_ids.items():
            with QueueClient(self._config_path) as client, contextlib.suppress(NotFoundError):
                client.queue_ids[pilot] = queue_id
                client.cancel_tasks(pilot, ids)
                client.wait_for_tasks(pilot, ids)

    def _list_paths(self, files: Iterable[Any]) -> list[Path]:
        return [self._directory / hash_path(file) for file in files]


def hash_path(path: object) -> str:
    return hashlib.sha256(os.fsencode(str(path))).hexdigest()
