"""Creates the containments of an agent: one for each grant, ahead of time and under a reused keeper."""

import asyncio
from collections.abc import Callable

from nodelease.agent.containment.channel import InitToAgent, LookUpAccount
from nodelease.agent.containment.init_handle import Containment
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.holder_exit import poll_until
from nodelease.agent.ownership import CLOSE_TIMEOUT_S

_RETRY_INTERVAL_S = 1.0


class ContainmentPool:
    """`on_end` is called for each containment that `take_containment` has returned.

    `on_error_change` follows `error`.
    """

    def __init__(
        self,
        settings: ContainmentSettings,
        on_messages: Callable[[list[InitToAgent]], None],
        on_end: Callable[[Containment], None],
        on_task_done: Callable[[asyncio.Task[None]], None],
        on_error_change: Callable[[], None],
    ) -> None:
        self.error = ""  # Why the creation of a containment keeps failing.
        self._on_error_change = on_error_change
        self._retry_task: asyncio.Task[None] | None = None
        self._settings = settings
        self._on_messages = on_messages
        self._on_end = on_end
        self._on_task_done = on_task_done
        self._spare: Containment | None = None
        self._spare_timer: asyncio.TimerHandle | None = None
        self._ended: list[Containment] = []  # Their keepers may be alive.
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    async def create_first_spare(self) -> str:
        """Return why this machine does not support the containment, or an empty string."""
        self._spare = spare = self._create_containment()
        spare.task.add_done_callback(lambda _: spare.is_settled.set())
        await spare.is_settled.wait()
        if spare.task.done():
            spare.task.result()  # Raises an unexpected exception.
        return spare.error

    def take_containment(self, spare_delay_s: float) -> Containment:
        """The next spare is created after `spare_delay_s`."""
        containment, self._spare = self._spare or self._create_containment(), None
        if self._spare_timer is not None:
            self._spare_timer.cancel()
        self._spare_timer = asyncio.get_running_loop().call_later(spare_delay_s, self._create_spare)
        return containment

    def look_up_account(self, user: str) -> None:
        """Have the spare look up the account of its probable owner."""
        if self._spare is not None:
            self._spare.send(LookUpAccount(user))

    async def close(self) -> None:
        """Kill the spare and the unused keepers, and wait for the containment that is closing."""
        self._is_closed = True
        if self._retry_task is not None:
            self._retry_task.cancel()
        for containment in (self._spare, *self._ended):
            if containment is not None:
                containment.kill()
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=2 * CLOSE_TIMEOUT_S)
        deletions = self._settings.namespaces.storage.deletions
        await poll_until(lambda: not deletions.is_pending, CLOSE_TIMEOUT_S)

    def _create_spare(self) -> None:
        if not self._is_closed and self._spare is None:
            self._spare = self._create_containment()

    async def _retry_spare(self) -> None:
        while True:
            self._spare = spare = self._spare or self._create_containment()
            await spare.is_settled.wait()
            if spare.error != self.error:
                self.error = spare.error
                self._on_error_change()
            if not spare.error:
                return
            await asyncio.sleep(_RETRY_INTERVAL_S)

    def _create_containment(self) -> Containment:
        keeper = None
        while self._ended and keeper is None:
            keeper = self._ended.pop().take_keeper()
        containment = Containment(self._settings, self._on_messages, self._handle_end, keeper)
        self._tasks.add(containment.task)
        containment.task.add_done_callback(self._tasks.discard)
        containment.task.add_done_callback(self._on_task_done)
        return containment

    def _handle_end(self, containment: Containment) -> None:
        if (
            containment.error
            and not self._is_closed
            and (self._retry_task is None or self._retry_task.done())
        ):
            self._retry_task = asyncio.create_task(self._retry_spare())
            self._retry_task.add_done_callback(self._on_task_done)
        if containment is self._spare:
            self._spare = None
            return
        if self._is_closed:
            containment.kill()
        self._ended = [*(ended for ended in self._ended if not ended.task.done()), containment]
        self._on_end(containment)
