"""Copies the records of revoked tokens to `output_directory`, from which `store restore` applies them."""

import asyncio
import functools
import logging
from pathlib import Path

from nodelease.api.authentication import Authenticator
from nodelease.config import SiteConfig
from nodelease.directory_markers import write_archive_file
from nodelease.file_calls import start_file_call
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.tokens import REVOCATION_DIRECTORY_NAME

SAVE_INTERVAL_S = 2.0  # Less than the 5 s in which a revocation takes effect.

_logger = logging.getLogger(__name__)


async def save_revocations(config: SiteConfig, authenticator: Authenticator) -> None:
    """Run until cancelled. Every replica does, because any of them may lack the mount."""
    directory, scheduler_names = Path(config.output_directory), [each.name for each in config.scheduler]

    def save_record(digest: str, record: bytes) -> None:
        if not (directory / (name := f"{REVOCATION_DIRECTORY_NAME}/{digest}")).exists():
            write_archive_file(directory, name, record, scheduler_names)

    saved_digests: set[str] = set()
    last_error = ""
    while True:
        await asyncio.sleep(SAVE_INTERVAL_S)
        try:
            for digest, record in (await authenticator.read_revoked_records()).items():
                if digest not in saved_digests:
                    await start_file_call(functools.partial(save_record, digest, record))
                    saved_digests.add(digest)
        except UnavailableError:
            continue
        except OSError as error:
            if str(error) != last_error:
                _logger.warning("cannot save a revocation yet, so a restore would undo it: %s", error)
            last_error = str(error)
