"""Keeps a replica's markers in the shared directories. See `nodelease.directory_markers`."""

import asyncio
import logging
from pathlib import Path

from nodelease.directory_markers import create_marker, require_marker_majority
from nodelease.scheduler.service.file_calls import start_file_call

MARKING_INTERVAL_S = 2.0

_logger = logging.getLogger(__name__)


class MarkerWriter:
    def __init__(self, directory: str, own_name: str, scheduler_names: list[str]) -> None:
        self._directory, self._own_name, self._scheduler_names = Path(directory), own_name, scheduler_names
        self._verified_id: tuple[int, int] | None = None  # (device, inode) when it last had a majority.

    async def run(self) -> None:
        last_error = ""
        while True:
            try:
                await start_file_call(self.update_marker)
                last_error = ""
            except OSError as error:
                if str(error) != last_error:
                    _logger.warning("cannot mark %s as a shared directory: %s", self._directory, error)
                last_error = str(error)
            await asyncio.sleep(MARKING_INTERVAL_S)

    def update_marker(self) -> None:
        """Replace a deleted marker, but do not mark what has taken the place of the verified directory."""
        status = self._directory.stat()
        directory_id = (status.st_dev, status.st_ino)
        if self._verified_id not in (None, directory_id):
            require_marker_majority(self._directory, self._scheduler_names)
        create_marker(self._directory, self._own_name)
        try:
            require_marker_majority(self._directory, self._scheduler_names)
        except OSError:
            return  # The other replicas have not started yet, or this machine lacks the mount.
        self._verified_id = directory_id
