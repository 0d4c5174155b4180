"""Runs the fence's `CheckLeasePermit` outside the event loop."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from nodelease.agent.effects import CheckLeasePermit
from nodelease.file_calls import start_file_call
from nodelease.lease_permits import LeasePermits

_logger = logging.getLogger(__name__)


class PermitChecker:
    """It makes one call at a time, so a hung file system takes one thread."""

    def __init__(
        self, node: str, output_directory: str, on_permit: Callable[[CheckLeasePermit], None]
    ) -> None:
        self._node, self._output_directory, self._on_permit = node, output_directory, on_permit
        self._call: asyncio.Future[None] | None = None

    def start_check(self, check: CheckLeasePermit) -> None:
        if self._call is None:
            permits = LeasePermits(self._output_directory, check.queue_id)
            self._call = start_file_call(partial(permits.require_permit, self._node, check.epoch))
            self._call.add_done_callback(partial(self._finish_check, check))

    def _finish_check(self, check: CheckLeasePermit, call: asyncio.Future[None]) -> None:
        self._call = None
        if (error := call.exception()) is None:
            _logger.warning("nobody renews the node lease of epoch %d, so the node extends it", check.epoch)
            self._on_permit(check)
        else:
            _logger.warning("the node lease of epoch %d ends without a permit: %s", check.epoch, error)
