"""The owner whose hooks have not succeeded yet, stored for the agent's successor."""

import contextlib
import logging
import queue
from pathlib import Path

import msgspec

from nodelease.agent.effects import RunHooks
from nodelease.agent.site.shared_paths import start_thread
from nodelease.files import write_private_file

_logger = logging.getLogger(__name__)


class FormerOwnerFile:
    """Like the spool, it is not synced, so a crash of the machine may leave it empty."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.request = RunHooks()
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self.request = msgspec.json.decode(path.read_bytes(), type=RunHooks)

    def save_request(self, request: RunHooks) -> None:
        """A `request` without a former owner deletes the file."""
        self.request = request
        self._write_request(request)

    def _write_request(self, request: RunHooks) -> None:
        try:
            if request.former_owner:
                write_private_file(self._path, msgspec.json.encode(request))
            else:
                self._path.unlink(missing_ok=True)
        except OSError as error:
            _logger.warning("hooks will not get owner=%r after a restart: %s", request.former_owner, error)


class SharedFormerOwnerFile(FormerOwnerFile):
    """For a holder, whose local files end with its job. A thread writes it, since a mount can hang."""

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self._requests = queue.SimpleQueue[RunHooks]()
        start_thread(self._write_requests)

    def save_request(self, request: RunHooks) -> None:
        self.request = request
        self._requests.put(request)

    def _write_requests(self) -> None:
        while True:
            self._write_request(self._requests.get())
