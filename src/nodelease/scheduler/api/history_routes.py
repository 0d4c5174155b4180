"""The scheduler's endpoints for events, the history of a node, and usage."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator
from typing import Annotated

from msgspec import UNSET, Meta

from nodelease.api.endpoints import Index, Wait
from nodelease.protocol.errors import InvalidInputError, NotFoundError, UnavailableError
from nodelease.protocol.history import ChargedAllocation, NodeHistory, NodeReturn, UsageReport
from nodelease.protocol.resources import Event
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.events.log import EventLog
from nodelease.scheduler.ledger import EVENTS_TOPIC
from nodelease.scheduler.pacing import iterate_paced
from nodelease.scheduler.records import GRANT_KINDS

DEFAULT_EVENT_COUNT = 100
MAX_EVENT_COUNT = 20_000  # A higher `limit` is lowered to it.
MAX_USER_REPLAY_COUNT = 4  # Replays of the event log run one at a time; one user may have this many waiting.

UnixTime = Annotated[float, Meta(ge=0, le=2**37)]


def _get_newest_sequence(call: Call) -> int:
    events = call.scheduler.ledger.events
    return events[-1].sequence if events else 0


def _validate_period(since: float | None, until: float | None) -> None:
    if since is not None and until is not None and since > until:
        raise InvalidInputError("$since is after $until", since=since, until=until)


class HistoryRoutes:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._replay_counts: Counter[str] = Counter()

    @contextlib.asynccontextmanager
    async def _lock_event_log(self, call: Call) -> AsyncIterator[EventLog]:
        user, event_log = call.principal.user, call.replica.event_log
        if self._replay_counts[user] >= MAX_USER_REPLAY_COUNT:
            raise UnavailableError(
                f"$user already has {MAX_USER_REPLAY_COUNT=} open queries; retry later", user=user
            )
        self._replay_counts[user] += 1
        try:
            async with self._lock:
                yield event_log
        finally:
            self._replay_counts[user] -= 1

    async def list_events(
        self,
        call: Call,
        after: Index | None = None,
        limit: Index = DEFAULT_EVENT_COUNT,
        node: str | None = None,
        wait: Wait = 0.0,
        with_archive: bool = True,
        actor: str | None = None,
    ) -> list[Event]:
        """The first events after sequence number `after`, or the newest without it."""
        events = await self._find_events(
            call, after, min(limit, MAX_EVENT_COUNT), node, wait, with_archive, actor
        )
        for event in events:
            if event.actor is not None and not call.is_visible(event.actor):
                event.token_id = event.source_address = None
        return events

    async def _find_events(
        self,
        call: Call,
        after: int | None,
        limit: int,
        node: str | None,
        wait: float,
        with_archive: bool,
        actor: str | None,
    ) -> list[Event]:
        # Read first, because further events can follow while the archive is read.
        newest_sequence = checked_sequence = max(after or 0, _get_newest_sequence(call))
        if after is not None and call.replica.event_log.is_sealed(after):
            async with self._lock_event_log(call) as event_log:
                events = await event_log.list_events(after, limit, node, actor)
        else:
            events = call.view.list_events(after, limit, node, actor)
        is_known = node is None or node in call.scheduler.ledger.nodes
        if after is None and len(events) < limit and with_archive and call.replica.event_log.has_archive:
            async with self._lock_event_log(call) as event_log:
                if node is None or await event_log.knows_node(node):
                    events = await event_log.list_newest_events(limit, node, actor)
        if events:
            return events
        if not is_known:
            raise NotFoundError("$node is not in the cluster", node=node)

        def has_new_event() -> bool:
            """It reads each event once, because every waiter calls it after every event."""
            nonlocal checked_sequence
            if call.view.list_events(checked_sequence, 1, node, actor):
                return True
            checked_sequence = max(checked_sequence, _get_newest_sequence(call))
            return False

        await call.wait_until(EVENTS_TOPIC, has_new_event, wait)
        return call.view.list_events(newest_sequence, limit, node, actor)

    async def get_node_history(
        self, call: Call, name: str, at: UnixTime | None = None, with_archive: bool = True
    ) -> NodeHistory:
        """The node's recent ownerships, or the last that started by `at` and the next."""
        async with self._lock_event_log(call) as event_log:
            return await event_log.get_node_history(name, at, with_archive=with_archive)

    async def list_returns(self, call: Call) -> list[NodeReturn]:
        """Who next got each node that the request took from a pilot. Empty once that is archived."""
        owner, view = call.get_run(is_read=True).owner, call.view
        returns: list[NodeReturn] = []
        reclaimed_names: set[str] = set()
        held_names: set[str] = set()
        async with self._lock_event_log(call):
            async for event in iterate_paced(list(call.scheduler.ledger.events)):
                if event.kind == "reclaimed" and event.detail == f"for {owner}":
                    reclaimed_names.update(event.nodes)
                elif event.kind == "swapped" and event.nodes[0] in reclaimed_names:
                    reclaimed_names.symmetric_difference_update(event.nodes)
                elif event.kind == "reclaim_withdrawn":
                    reclaimed_names.difference_update(event.nodes)
                elif event.kind not in GRANT_KINDS:
                    continue
                elif event.owner == owner:
                    held_names.update(reclaimed_names.intersection(event.nodes))
                elif held_names and (names := [name for name in event.nodes if name in held_names]):
                    held_names.difference_update(names)
                    returns.append(NodeReturn(event.owner or "", names, view.build_event(event).time))
        return returns

    async def list_charged_allocations(
        self, call: Call, since: UnixTime | None = None, until: UnixTime | None = None, after: Index = 0
    ) -> list[ChargedAllocation]:
        """The first 10,000 that have ended in the period and follow sequence number `after`."""
        _validate_period(since, until)
        async with self._lock_event_log(call) as event_log:
            user = None if call.sees_all_users else call.principal.user
            return await event_log.list_charged_allocations(since, until, after, user)

    async def get_usage(
        self, call: Call, since: UnixTime | None = None, until: UnixTime | None = None
    ) -> UsageReport:
        """Node-seconds, completed work and lost work. The roles `user` and `urgent` get only their own."""
        _validate_period(since, until)
        async with self._lock_event_log(call) as event_log:
            report = await event_log.get_usage(
                since, until, None if call.sees_all_users else call.principal.user
            )
        for usage in (*report.users, *report.allocations):
            if usage.killed_slot_s is None:  # A client of release 0.5.0 cannot decode null.
                usage.killed_slot_s = UNSET  # type: ignore[assignment]
        return report
