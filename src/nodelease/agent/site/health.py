"""Health hooks: periodic commands whose failure takes the node out of use until they pass."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial

from nodelease.agent.site.hooks import HookRunner
from nodelease.config import HealthHook


class HealthMonitor:
    """Each hook has its own period, so one that hangs delays no other. `on_change` follows `error`."""

    def __init__(
        self, hooks: Sequence[HealthHook], runner: HookRunner, on_change: Callable[[], None]
    ) -> None:
        self.error = ""  # Of the first hook that fails.
        self.has_results = asyncio.Event()  # Every hook has passed or failed once.
        self._runner, self._on_change = runner, on_change
        self._errors: dict[HealthHook, str | None] = dict.fromkeys(hooks)
        self._has_changed = asyncio.Event()

    def set_hooks(self, hooks: Sequence[HealthHook]) -> None:
        """A changed hook has the result of its former version until its own first one."""
        errors_by_name = {hook.name: error for hook, error in self._errors.items()}
        self._errors = {hook: errors_by_name.get(hook.name) for hook in hooks}
        self._has_changed.set()

    async def run(self) -> None:
        """Run until it is cancelled."""
        tasks: dict[HealthHook, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                self._has_changed.clear()
                self._update_error()
                for hook in tasks.keys() - self._errors.keys():
                    tasks.pop(hook).cancel()
                for hook in self._errors:
                    tasks[hook] = tasks.get(hook) or group.create_task(self._repeat_hook(hook))
                await self._has_changed.wait()

    async def _repeat_hook(self, hook: HealthHook) -> None:
        while True:
            if await self._runner.run_hook(hook, {}, partial(self._record_result, hook)):
                self._record_result(hook, "")
            await asyncio.sleep(hook.interval_s)

    def _record_result(self, hook: HealthHook, error: str) -> None:
        if hook in self._errors:
            self._errors[hook] = error
            self._update_error()

    def _update_error(self) -> None:
        if None not in self._errors.values():
            self.has_results.set()
        if (error := next(filter(None, self._errors.values()), "")) != self.error:
            self.error = error
            self._on_change()
