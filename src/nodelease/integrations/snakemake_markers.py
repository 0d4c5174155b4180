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
    entry: tuple[str, int] | None = None  # Until `task_id` is known: the submission's key, and an index.


class TaskMarkers:
    def __init__(self, directory: Path, config_path: str | None) -> None:
        self._directory, self._config_path = directory, config_path
        directory.mkdir(parents=True, exist_ok=True)
        self._real_path, self._inode = bytes(directory.resolve()), directory.stat().st_ino
        self._own_names: set[str] = set()  # Of the markers that this run has written.

    def write_markers(
        self, job: Any, pilot: str, queue_id: str, task_id: int, entry: tuple[str, int] | None = None
    ) -> None:
        marker = _Marker(pilot, queue_id, task_id, self._real_path, self._inode, entry)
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
        markers_by_queue: dict[tuple[str, str], list[_Marker]] = defaultdict(list)
        for path in self._list_paths(files):
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):  # A kill can leave it empty.
                marker = msgspec.json.decode(path.read_bytes(), type=_Marker)
                if marker.path == self._real_path or marker.inode == self._inode:
                    markers_by_queue[marker.pilot, marker.queue_id].append(marker)
        for (pilot, queue_id), markers in markers_by_queue.items():
            with QueueClient(self._config_path) as client, contextlib.suppress(NotFoundError):
                client.queue_ids[pilot] = queue_id
                if task_ids := _find_task_ids(client, pilot, markers):
                    client.cancel_tasks(pilot, task_ids)
                    client.wait_for_tasks(pilot, task_ids)

    def _list_paths(self, files: Iterable[Any]) -> list[Path]:
        return [self._directory / hash_path(file) for file in files]


def _find_task_ids(client: QueueClient, pilot: str, markers: list[_Marker]) -> set[int]:
    entries = [marker.entry for marker in markers if marker.entry]
    id_ranges = client.find_task_keys(pilot, {key for key, _ in entries}) if entries else {}
    task_ids = {id_ranges[key][0] + index for key, index in entries if key in id_ranges}
    return task_ids | {marker.task_id for marker in markers if not marker.entry}


def hash_path(path: object) -> str:
    return hashlib.sha256(os.fsencode(str(path))).hexdigest()
