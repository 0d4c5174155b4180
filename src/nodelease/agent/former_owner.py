"""The owner whose hooks have not succeeded yet, stored for the agent's successor."""

import contextlib
import logging
from pathlib import Path

import msgspec

from nodelease.agent.effects import RunHooks
from nodelease.files import write_private_file

_logger = logging.getLogger(__name__)


class FormerOwnerFile:
    """Like the spool, it is not synced, so a crash of the machine may leave it empty."""

    def __init__(self, run_directory: Path) -> None:
        self._path = run_directory / "former-owner"

    def load_request(self) -> RunHooks:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=RunHooks)
        except (FileNotFoundError, msgspec.DecodeError):
            return RunHooks()

    def save_request(self, request: RunHooks) -> None:
        try:
            write_private_file(self._path, msgspec.json.encode(request))
        except OSError as error:
            _logger.warning("hooks will not get owner=%r after a restart: %s", request.former_owner, error)

    def delete_request(self) -> None:
        with contextlib.suppress(OSError):  # A remaining file only repeats the hooks' variables.
            self._path.unlink()
