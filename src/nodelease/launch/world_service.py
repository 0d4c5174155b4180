"""Connects a `World` to the clock and to its neighbors in the tree."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Iterator

from nodelease.launch.channel import Channel, RunEndedError, connect_channel
from nodelease.launch.layout import Step
from nodelease.launch.messages import InviteToWorld, JoinWorld, WorldMessage
from nodelease.launch.world import World

FLUSH_TIMEOUT_S = 10.0


class WorldService:
    """`on_start` and `on_failure` are called at most once."""

    def __init__(
        self, step: Step, secret: bytes, on_start: Callable[[], None], on_failure: Callable[[World], None]
    ) -> None:
        self.world = World(step)
        self._secret = secret
        self._on_start, self._on_failure = on_start, on_failure
        self._loop = asyncio.get_running_loop()
        self._links: dict[int, Channel] = {}
        self._unsent: defaultdict[int, list[WorldMessage]] = defaultdict(list)  # Until the link exists.
        self._joined_indices: set[int] = set()
        self._tasks: list[asyncio.Task[None]] = []
        self._timer: asyncio.TimerHandle | None = None
        self._changed = asyncio.Event()
        self._has_started = self._has_failed = False

    @contextlib.contextmanager
    def update(self) -> Iterator[float]:
        """Yield the time for a call of `world`, and then apply its effects."""
        yield self._loop.time()
        world = self.world
        if world.is_started and not self._has_started:
            self._has_started = True
            self._on_start()
            self._tasks += (self._loop.create_task(self._invite_child(i)) for i in world.child_indices)
            if world.parent_index is not None:
                self._tasks.append(self._loop.create_task(self._join_parent(world.parent_index)))
        for index, message in world.outbox:
            (self._links[index].send if index in self._links else self._unsent[index].append)(message)
        world.outbox.clear()
        if world.cause is not None and not self._has_failed:
            self._has_failed = True
            self._on_failure(world)
        if self._timer is not None:
            self._timer.cancel()
        if (timer_s := world.get_timer()) < math.inf:
            self._timer = self._loop.call_at(timer_s, self._handle_timer)
        self._changed.set()

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            self._changed.clear()
            await self._changed.wait()

    async def run(self) -> None:
        """Return when the local ranks have ended and the neighbors have every message."""
        await self.wait_until(lambda: self.world.is_finished)
        for channel in self._links.values():
            channel.end_output()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FLUSH_TIMEOUT_S if self.world.cause is None else 0.1):
                await self.wait_until(lambda: not self._links)
        for task in self._tasks:
            task.cancel()

    async def serve_invitation(self) -> None:
        with self.update() as now_s:
            self.world.handle_start(now_s)
        await self.wait_until(lambda: self.world.is_finished)

    async def serve_link(self, index: int, channel: Channel) -> None:
        self._joined_indices.add(index)
        self._links[index] = channel
        for unsent_message in self._unsent.pop(index, ()):
            channel.send(unsent_message)
        with self.update() as now_s:
            self.world.handle_start(now_s)
        while isinstance(message := await channel.receive(), WorldMessage):
            with self.update() as now_s:
                self.world.handle_message(index, message, now_s)
        del self._links[index]
        self._end_link(index, None)

    async def _join_parent(self, index: int) -> None:
        if (channel := await self._connect(index)) is not None:
            with contextlib.closing(channel):
                channel.send(JoinWorld(self.world.step.id, self.world.step.node_index))
                await self.serve_link(index, channel)

    async def _invite_child(self, index: int) -> None:
        if (channel := await self._connect(index)) is not None:
            with contextlib.closing(channel):
                channel.send(InviteToWorld(self.world.step.id))
                await channel.receive()
            if index not in self._joined_indices:
                self._end_link(index, None)

    async def _connect(self, index: int) -> Channel | None:
        try:
            return await connect_channel(self.world.step.addresses.get(index, ""), self._secret)
        except OSError as error:
            if index not in self._joined_indices:
                self._end_link(index, error)
            return None

    def _end_link(self, index: int, error: OSError | None) -> None:
        with self.update() as now_s:
            reason = "" if error is None or isinstance(error, RunEndedError) else str(error)
            self.world.handle_link_end(index, reason, now_s)

    def _handle_timer(self) -> None:
        with self.update() as now_s:
            self.world.handle_timer(now_s)
