"""Copies the records of revocations to `output_directory`, from which `store restore` applies them."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

from nodelease.config import SiteConfig
from nodelease.directory_markers import write_archive_file
from nodelease.file_calls import FileCallPool
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.tokens import REVOCATION_DIRECTORY_NAME

SAVE_INTERVAL_S = 2.0  # Less than the 5 s in which a revocation takes effect.
SAVE_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


class RevocationWriter:
    def __init__(
        self, config: SiteConfig, directory_name: str = REVOCATION_DIRECTORY_NAME, noun: str = "token"
    ) -> None:
        self._directory_name, self._noun = directory_name, noun
        self._directory = Path(config.output_directory)
        self._file_calls = FileCallPool(1)

    async def save_record(self, digest: str, record: bytes) -> None:
        """Raise UnavailableError on a failure, so that the client tries another replica."""
        try:
            await self._save_records({digest: record})
        except OSError as error:
            raise UnavailableError(
                f"the {self._noun} is revoked, but a restore would undo that until output_directory works: "
                f"{error}"
            ) from None

    async def run(self, read_records: Callable[[], Awaitable[dict[str, bytes]]]) -> None:
        """Write missing records until cancelled. Every replica does, because any may lack the mount."""
        last_error = ""
        while True:
            await asyncio.sleep(SAVE_INTERVAL_S)
            try:
                if records := await read_records():
                    await self._save_records(records)
            except UnavailableError:
                continue
            except OSError as error:
                if str(error) != last_error:
                    _logger.warning("cannot save a revocation yet, so a restore would undo it: %s", error)
                last_error = str(error)

    async def _save_records(self, records: dict[str, bytes]) -> None:
        def write_missing_files() -> None:
            for digest, record in records.items():
                if not (self._directory / (name := f"{self._directory_name}/{digest}")).exists():
                    write_archive_file(self._directory, name, record)

        await self._file_calls.run_call(write_missing_files, SAVE_TIMEOUT_S)
