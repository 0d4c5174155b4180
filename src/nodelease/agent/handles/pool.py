"""Keeps a supervisor alive, and has it create the containment of the next grant ahead of time."""

import asyncio
import math
from collections.abc import Callable

from nodelease.agent.containment.channel import LookUpAccount, SupervisorToAgent
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.deadlines import CLOSE_TIMEOUT_S, MAX_DEFERRAL_S
from nodelease.agent.handles.handle import Containment
from nodelease.agent.handles.supervisor_handle import SupervisorHandle
from nodelease.agent.site.holder_exit import poll_until

_RETRY_INTERVAL_S = 1.0
_LOOKUP_INTERVAL_S = 1.0  # The Revoke that follows a program check wakes no thread of the spare.


class ContainmentPool:
    """`on_end` is called for each containment that `take_containment` has returned, before the next is taken.

    `on_error_change` follows `error`. The caller must be a child subreaper.
    """

    def __init__(
        self,
        settings: ContainmentSettings,
        on_messages: Callable[[list[SupervisorToAgent]], None],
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
        self._supervisor: SupervisorHandle | None = None
        self._spare: Containment | None = None
        self._expected_user, self._repeat_lookup_at_s = "", 0.0  # Of the spare.
        self._taken: Containment | None = None
        self._ended: list[Containment] = []  # Not yet released.
        self._deferral_timer: asyncio.TimerHandle | None = None
        self._deferral_end_s = math.inf  # On the clock of the event loop.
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
        self._taken, self._spare = self._spare or self._create_containment(), None
        self._defer_work(spare_delay_s)
        return self._taken

    def expect_user(self, user: str) -> None:
        """Have the spare look up the account of its probable owner."""
        self.create_spare()
        now_s = asyncio.get_running_loop().time()
        if self._spare is not None and (user != self._expected_user or now_s >= self._repeat_lookup_at_s):
            self._expected_user, self._repeat_lookup_at_s = user, now_s + _LOOKUP_INTERVAL_S
            self._spare.send(LookUpAccount(user))

    def create_spare(self) -> None:
        """Do so now unless there is one, because a grant may follow before the `spare_delay_s` ends."""
        is_retrying = self._retry_task is not None and not self._retry_task.done()
        if not self._is_closed and not is_retrying and self._spare is None:
            self._spare = self._create_containment()

    async def close(self) -> None:
        """Wait for the containment that is closing, and kill the supervisor."""
        self._is_closed = True
        if self._retry_task is not None:
            self._retry_task.cancel()
        if self._taken is not None:
            await asyncio.wait([self._taken.task], timeout=2 * CLOSE_TIMEOUT_S)
        if self._supervisor is not None:
            self._supervisor.kill()
        if self._tasks and self._taken is None:
            await asyncio.wait(self._tasks, timeout=CLOSE_TIMEOUT_S)
        self._run_deferred_work()
        deletions = self._settings.namespaces.storage.deletions
        await poll_until(lambda: not deletions.is_pending, CLOSE_TIMEOUT_S)

    def _defer_work(self, delay_s: float) -> None:
        """A sequence of short grants must not postpone it without limit."""
        if self._deferral_timer is not None:
            self._deferral_timer.cancel()
        now_s = (loop := asyncio.get_running_loop()).time()
        self._deferral_end_s = min(self._deferral_end_s, now_s + 2 * MAX_DEFERRAL_S)
        self._deferral_timer = loop.call_at(
            min(now_s + delay_s, self._deferral_end_s), self._run_deferred_work
        )

    def _run_deferred_work(self) -> None:
        """No handoff waits for it."""
        self._deferral_end_s = math.inf
        if self._supervisor is not None and self._taken is None:
            self._supervisor.clear_deadline()
        while self._ended:
            self._ended.pop().release()
        self.create_spare()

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

    def _get_supervisor(self) -> SupervisorHandle:
        if self._is_closed:
            raise OSError("the agent is shutting down")
        if self._supervisor is None or self._supervisor.is_killed:
            self._supervisor = SupervisorHandle(self._settings)
            self._add_task(self._supervisor.task)
        return self._supervisor

    def _create_containment(self) -> Containment:
        self._expected_user = ""
        containment = Containment(self._settings, self._get_supervisor, self._on_messages, self._handle_end)
        self._add_task(containment.task)
        return containment

    def _add_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(self._on_task_done)

    def _handle_end(self, containment: Containment) -> None:
        if (
            containment.error
            and not self._is_closed
            and (self._retry_task is None or self._retry_task.done())
        ):
            self._retry_task = asyncio.create_task(self._retry_spare())
            self._retry_task.add_done_callback(self._on_task_done)
        self._ended.append(containment)
        self._defer_work(MAX_DEFERRAL_S)
        if containment is self._spare:
            self._spare = None
            return
        self._taken = None
        if self._supervisor is not None:
            self._supervisor.clear_deadline(within_s=2 * MAX_DEFERRAL_S)
        self._on_end(containment)
