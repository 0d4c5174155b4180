"""Keeps a replica's markers in the shared directories. See `nodelease.directory_markers`."""

import asyncio
import logging
import os
from pathlib import Path

from nodelease.directory_markers import (
    MARKED_SITE_KEY,
    MARKER_DIRECTORY_NAME,
    create_marker,
    has_stored_data,
    require_marker_majority,
)
from nodelease.file_calls import start_file_call
from nodelease.mounts import find_configured_mount_point, find_mount_point
from nodelease.protocol.errors import UnavailableError
from nodelease.store.client import StoreClient

MARKING_INTERVAL_S = 2.0
STORE_RETRY_INTERVAL_S = 0.1
MOUNT_POINT_PREFIX = "mount-points"  # A directory follows. Only the single replica of a site uses these keys.
# In a replacement of the verified directory: the markers of the replicas that have seen it.
PROPOSAL_DIRECTORY_NAME = ".schedulers-proposed"

_logger = logging.getLogger(__name__)


class MarkerWriter:
    """With `is_replaceable`, an empty directory may take the place of the verified one."""

    def __init__(
        self, directory: str, own_name: str, scheduler_names: list[str], *, is_replaceable: bool = False
    ) -> None:
        self._directory, self._own_name, self._scheduler_names = Path(directory), own_name, scheduler_names
        self._is_replaceable = is_replaceable
        self._verified_id: tuple[int, int] | None = None  # (device, inode) when it last had a majority.
        self._mount_point = ""  # Of the verified directory, which may be that of an earlier process.

    async def run(self, client: StoreClient) -> None:
        """The marker of a single replica is a majority, so it keeps the mount point in the store."""
        key, is_single_replica = f"{MOUNT_POINT_PREFIX}{self._directory}", len(self._scheduler_names) == 1
        stored_mount_point = self._mount_point = await _load_text(client, key) if is_single_replica else ""
        last_error, is_recorded = "", False
        while True:
            try:
                await start_file_call(self.update_marker)
                if is_single_replica and self._mount_point != stored_mount_point:
                    await client.put(key, os.fsencode(self._mount_point))
                    stored_mount_point = self._mount_point
                if self._verified_id is not None and not is_recorded:
                    await client.put(MARKED_SITE_KEY, "\n".join(self._scheduler_names).encode())
                    is_recorded = True
                last_error = ""
            except (OSError, UnavailableError) as error:
                if str(error) != last_error:
                    _logger.warning("cannot mark %s as a shared directory: %s", self._directory, error)
                last_error = str(error)
            await asyncio.sleep(MARKING_INTERVAL_S)

    def update_marker(self) -> None:
        """Replace a deleted marker, but do not mark the mount point of the verified directory."""
        status, real_path = self._directory.stat(), os.path.realpath(self._directory)
        directory_id, mount_point = (status.st_dev, status.st_ino), find_mount_point(real_path)
        if not (self._directory / MARKER_DIRECTORY_NAME).exists():
            is_lost = len(mount_point) < len(self._mount_point) and Path(real_path).is_relative_to(
                self._mount_point
            )
            if (
                len(self._scheduler_names) == 1
                and not has_stored_data(self._directory)
                and len(mount_point) < len(configured_path := find_configured_mount_point(real_path))
            ):
                raise OSError(
                    f"{self._directory} is not mounted: /etc/fstab lists {configured_path}; if that entry "
                    f"is obsolete, create {MARKER_DIRECTORY_NAME}/ in {self._directory}"
                )
            if is_lost or not self._accept_directory(directory_id):
                raise OSError(
                    f"{self._directory} is not mounted; if it has replaced the former directory, "
                    f"create {MARKER_DIRECTORY_NAME}/ in it"
                )
        create_marker(self._directory, self._own_name)
        try:
            require_marker_majority(self._directory, self._scheduler_names)
        except OSError:
            return  # The other replicas have not started yet, or this machine lacks the mount.
        self._verified_id, self._mount_point = directory_id, mount_point

    def _accept_directory(self, directory_id: tuple[int, int]) -> bool:
        """A replacement is on the same file system, or most of several replicas see it."""
        if self._verified_id is None or self._verified_id == directory_id:
            return True
        if not self._is_replaceable:
            return False
        if self._verified_id[0] == directory_id[0]:
            return True
        if len(self._scheduler_names) == 1:
            return False
        create_marker(self._directory, self._own_name, PROPOSAL_DIRECTORY_NAME)
        require_marker_majority(self._directory, self._scheduler_names, PROPOSAL_DIRECTORY_NAME)
        return True


async def _load_text(client: StoreClient, key: str) -> str:
    while True:
        try:
            return os.fsdecode(await client.get(key) or b"")
        except UnavailableError:
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)
