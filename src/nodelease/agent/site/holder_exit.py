"""When an agent in a holder job exits, which returns its node to the batch system."""

import asyncio
import logging
import signal
from collections.abc import Callable
from dataclasses import dataclass

from nodelease import linux
from nodelease.agent.deadlines import HOLDER_EXIT_TIMEOUT_S
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import Holder, Revoke

HOLDER_DIRECTORY_NAME = "holders"  # In `output_directory`: the log and the former owner of each node.
NOTICE_SIGNAL = signal.SIGUSR1
_POLL_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class HolderOptions:
    holder: Holder
    leave_at_s: float  # The agent kills every process then.
    notice_s: float | None  # From `NOTICE_SIGNAL` until it does so. None: the node is never preempted.


class HolderExit:
    """Create it in the event loop."""

    def __init__(self, options: HolderOptions) -> None:
        self.leave_at_s = options.leave_at_s
        self._options = options
        self._is_decommissioned = False
        self._has_changed = asyncio.Event()
        self._kill_timer = linux.KillTimer()
        self.advance_leave_time(options.leave_at_s)

    def advance_leave_time(self, leave_at_s: float) -> None:
        self.leave_at_s = min(self.leave_at_s, leave_at_s)
        self._kill_timer.set_deadline(self.leave_at_s + HOLDER_EXIT_TIMEOUT_S)
        self._has_changed.set()

    def handle_notice(self) -> None:
        _logger.info("the batch system is preempting this node")
        self.advance_leave_time(read_clock_s() + (self._options.notice_s or 0.0))

    def handle_revoke(self, revoke: Revoke) -> None:
        if revoke.decommissioned_holder_id == self._options.holder.id:
            self._is_decommissioned = True
            self._has_changed.set()

    async def wait_until_due(self, is_clean: Callable[[], bool]) -> None:
        """Return at the leave time, or when the agent is decommissioned and its node is clean."""
        while (remaining_s := self.leave_at_s - read_clock_s()) > 0 and not self._is_decommissioned:
            timer = asyncio.get_running_loop().call_later(remaining_s, self._has_changed.set)
            await self._has_changed.wait()
            self._has_changed.clear()
            timer.cancel()
        await poll_until(lambda: is_clean() or read_clock_s() >= self.leave_at_s, remaining_s)


async def poll_until(condition: Callable[[], bool], timeout_s: float) -> None:
    deadline_s = read_clock_s() + timeout_s
    while not condition() and read_clock_s() < deadline_s:
        await asyncio.sleep(_POLL_INTERVAL_S)
