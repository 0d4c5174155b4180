"""The permission, on the shared file system, for a node to extend its own lease.

A node that nobody renews cannot tell an outage of all head machines from a partition, after which its tasks
run elsewhere. So it asks a third party. A pilot revokes a grant's permit before it counts that lease down.
Every call can hang. Each decision is a change of a directory, which no client's cache can answer.
"""

import contextlib
import os
import shutil
from collections.abc import Iterable
from pathlib import Path

from nodelease.directory_markers import require_mounted_directory
from nodelease.protocol.identifiers import GENERATION_SHIFT

DIRECTORY_NAME = ".lease-permits-v1"  # In `output_directory`: QUEUE/GENERATION/NODE.EPOCH/revoked.


class LeasePermits:
    """The permits of one queue. Each method raises OSError unless it has succeeded."""

    def __init__(self, output_directory: str, queue_id: str) -> None:
        self._output_directory = Path(output_directory)
        self._directory = Path(output_directory, DIRECTORY_NAME, queue_id)

    def open_generation(self, incarnation: int, revoked_grants: Iterable[tuple[str, int]] = ()) -> None:
        """Permit the grants of this generation, and revoke the earlier ones, which a backup may not list.

        A replaced `output_directory` never permits `revoked_grants`, which are pairs of node and epoch.
        """
        require_mounted_directory(self._output_directory)
        generation = incarnation >> GENERATION_SHIFT
        if not (path := self._directory / str(generation)).exists():
            (staging_path := self._directory / f".{os.urandom(8).hex()}").mkdir(parents=True)
            for grant in revoked_grants:
                (staging_path / self._get_path(*grant).name / "revoked").mkdir(parents=True)
            staging_path.rename(path)
        for name in os.listdir(self._directory):
            if name.isdecimal() and int(name) < generation:
                shutil.rmtree(self._directory / name)

    def require_permit(self, node: str, epoch: int) -> None:
        path = self._get_path(node, epoch)
        with contextlib.suppress(FileExistsError):
            path.mkdir()
        path.rmdir()

    def revoke_permit(self, node: str, epoch: int) -> None:
        """`epoch` must be of the open generation."""
        path = self._get_path(node, epoch)
        path.mkdir(exist_ok=True)
        (path / "revoked").mkdir(exist_ok=True)

    def delete_permits(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._directory)

    def _get_path(self, node: str, epoch: int) -> Path:
        return self._directory / str(epoch >> GENERATION_SHIFT) / f"{node}.{epoch}"
