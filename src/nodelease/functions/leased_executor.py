"""An `Executor` whose calls end with its process. See journal/submission-leases.md."""

import atexit
import contextlib
import logging
import math
import os
import threading
import time
from typing import Any

from nodelease.client.client import QueueClient
from nodelease.client.specs import DurationLike, PathLike
from nodelease.functions.executor import EXIT_TIMEOUT_S, Executor
from nodelease.functions.payload_files import PayloadFiles
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.protocol.tasks import create_lease_id
from nodelease.protocol.workers import REPORT_TIMEOUT_S

RENEWAL_INTERVAL_S = 1.0
POLL_INTERVAL_S = 0.25

_logger = logging.getLogger(__name__)


class LeasedExecutor(Executor):
    """The pilot cancels the calls once this process has sent no renewal for `lease_s`.

    The constructor waits until the pilot's other leases are renewed or their tasks have ended, so that no
    call runs beside those of a dead process.
    """

    def __init__(
        self, pilot: str, config_path: PathLike | None, lease_s: DurationLike, /, **options: Any
    ) -> None:
        if (duration_s := parse_duration("lease_s", lease_s)) < REPORT_TIMEOUT_S:
            raise InvalidInputError(f"{lease_s=} is below the minimum of {REPORT_TIMEOUT_S:g} s")
        self._lease_id = create_lease_id(os.urandom(16).hex(), math.ceil(duration_s))
        with QueueClient(config_path) as client:
            try:
                _wait_for_abandoned_tasks(client, pilot)
            except InvalidInputError:  # It takes the route for that of a task.
                _logger.warning("pilot %s runs a release without leases, so calls can outlive a kill", pilot)
        super().__init__(pilot, config_path, **options)
        self._is_ending = threading.Event()
        self._lease_thread = threading.Thread(target=self._hold_lease, name="nodelease-lease", daemon=True)
        self._lease_thread.start()
        atexit.register(self._end_lease)

    @property
    def payload_files(self) -> PayloadFiles:
        return self._payload_files

    def close(self) -> None:
        """Cancel the calls, and wait for their futures."""
        atexit.unregister(self._end_lease)
        self._is_ending.set()
        self.shutdown(cancel_futures=True)

    def _end_lease(self) -> None:
        """If the pilot does not answer in time, the lease's expiry cancels the calls."""
        if os.getpid() == self._pid:
            self._is_ending.set()
            self._lease_thread.join(EXIT_TIMEOUT_S)

    def _hold_lease(self) -> None:
        while not self._is_ending.wait(RENEWAL_INTERVAL_S):
            with contextlib.suppress(NodeleaseError):
                self._client.renew_submission_lease(self.pilot, self._lease_id)
        with contextlib.suppress(NodeleaseError):
            self.shutdown(wait=False, cancel_futures=True)

    def _create_submission_key(self) -> str:
        return f"{self._lease_id}/{super()._create_submission_key()}"


def _wait_for_abandoned_tasks(client: QueueClient, pilot: str) -> None:
    started_at_s, is_reported = time.monotonic(), False
    silent_ids = set(client.list_submission_leases(pilot))
    while silent_ids:
        time.sleep(POLL_INTERVAL_S)
        elapsed_s = time.monotonic() - started_at_s
        ages_s = client.list_submission_leases(pilot)
        silent_ids &= {id for id, age_s in ages_s.items() if age_s is None or age_s >= elapsed_s}
        if silent_ids and elapsed_s > REPORT_TIMEOUT_S and not is_reported:
            is_reported = True
            _logger.warning("pilot %s has tasks of a silent workflow; waiting for their cancellation", pilot)
