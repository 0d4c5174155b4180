"""Follows the keys under a prefix. As in a read, each change counts only once two members agree on it.

So a member that is lost delays no change, and one that drops or corrupts an event cannot falsify the copy.
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Mapping
from typing import Any, Protocol

import grpc
from aetcd import rpc

from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.store.client import MemberChannel, StoreClient, get_prefix_range
from nodelease.store.writer import GENERATION_KEY, decode_generation

# A watch reports no revision in which none of its keys changed. So a commit that puts this key marks a
# revision that `wait_for_revision` can wait for. It sorts before the mirrored prefix, with no key between.
BARRIER_KEY = "leader/barrier"
BARRIER_TIMEOUT_S = 1.0  # After it the prefix is read again.
RETRY_DELAY_S = 0.25
MAX_UNCONFIRMED_REVISION_COUNT = 100_000

Changes = dict[str, bytes | None]  # None stands for a deleted key.

_logger = logging.getLogger(__name__)


class MirrorError(UnavailableError):
    """The watches cannot continue the copy."""


class Copy(Protocol):
    def replace_values(self, values: Mapping[str, bytes]) -> None: ...

    def add_changes(self, changes: Changes) -> None: ...


class RevisionMerger:
    """Merges the members' watches, without I/O. Each watch reports every revision once, in order."""

    def __init__(self, revision: int, required_count: int) -> None:
        """`required_count` is 2, or 1 for a store of one member."""
        self.revision = revision  # Of the latest confirmed change.
        self._required_count = required_count
        self._unconfirmed: dict[int, tuple[int, list[Any]]] = {}  # By the previous revision of its watch.

    def add_events(self, member_index: int, previous_revision: int, events: list[Any]) -> Changes | None:
        """Return the changes of `events`, which have one revision, if this call confirms them."""
        revision = events[0].kv.mod_revision
        if revision <= self.revision:
            return None
        if self._required_count > 1:
            first_index, _ = self._unconfirmed.setdefault(previous_revision, (member_index, events))
            if len(self._unconfirmed) > MAX_UNCONFIRMED_REVISION_COUNT:
                raise MirrorError(f"no second member confirms the changes after revision {self.revision}")
            if first_index == member_index:
                return None
            if self._unconfirmed.pop(previous_revision)[1] != events:
                raise MirrorError(f"two members differ in the change after revision {previous_revision}")
        if previous_revision != self.revision:
            raise MirrorError(f"the watches continue from {previous_revision=}, not from {self.revision}")
        self.revision = revision
        return {e.kv.key.decode(): None if e.type == rpc.Event.DELETE else e.kv.value for e in events}


class Mirror:
    def __init__(self, client: StoreClient, prefix: str, copy: Copy) -> None:
        self.has_changed = asyncio.Event()  # The caller clears it.
        self._client, self._prefix, self._copy = client, prefix, copy
        self._generation = 0
        self._merger: RevisionMerger | None = None  # None during a load.
        self._has_advanced = asyncio.Event()
        self._needs_load = asyncio.Event()

    @property
    def is_loaded(self) -> bool:
        return self._merger is not None

    async def run(self) -> None:
        """Keep the copy current, through any store outage, until cancelled."""
        while True:
            try:
                merger = await self._load_values()
                async with asyncio.TaskGroup() as group:
                    for index, channel in enumerate(self._client.channels):
                        group.create_task(self._watch_member(merger, index, channel))
                    await self._needs_load.wait()
                    raise MirrorError("the watches do not reach the revision of the new term")
            except* UnavailableError as errors:
                self._merger = None
                _logger.warning("reading the prefix %r again: %s", self._prefix, errors.exceptions[0])
            if not self._needs_load.is_set():
                await asyncio.sleep(RETRY_DELAY_S)

    async def wait_for_revision(self, term: int, revision: int) -> None:
        """Return when the copy has the commit in which the writer of `term` has put `BARRIER_KEY`."""
        while True:
            if (merger := self._merger) is not None and not self._needs_load.is_set():
                if self._generation != term >> GENERATION_SHIFT:  # A restore reuses revisions.
                    self._needs_load.set()
                elif merger.revision >= revision:
                    return
            self._has_advanced.clear()
            try:
                await asyncio.wait_for(self._has_advanced.wait(), BARRIER_TIMEOUT_S)
            except TimeoutError:
                if self._merger is not None:
                    self._needs_load.set()

    async def _load_values(self) -> RevisionMerger:
        self._needs_load.clear()
        self._generation = decode_generation(await self._client.get_entry(GENERATION_KEY))
        values, revision = await self._client.get_snapshot(self._prefix)
        self._copy.replace_values(values)
        self._merger = RevisionMerger(revision, min(2, len(self._client.channels)))
        self._notify_waiters()
        return self._merger

    async def _watch_member(self, merger: RevisionMerger, index: int, channel: MemberChannel) -> None:
        while True:
            previous_revision = merger.revision
            request = rpc.WatchCreateRequest(
                key=BARRIER_KEY.encode(),
                range_end=get_prefix_range(self._prefix)[1],
                start_revision=previous_revision + 1,
            )
            call = channel.watch.Watch()
            try:
                with contextlib.suppress(grpc.RpcError, asyncio.InvalidStateError):
                    await call.write(rpc.WatchRequest(create_request=request))
                    async for response in call:
                        if response.compact_revision > merger.revision + 1:
                            raise MirrorError(f"the changes after revision {merger.revision} are compacted")
                        if response.canceled:
                            break
                        for revision, events in itertools.groupby(response.events, _get_revision):
                            self._apply_changes(merger.add_events(index, previous_revision, list(events)))
                            previous_revision = revision
            finally:
                call.cancel()
            await asyncio.sleep(RETRY_DELAY_S)

    def _apply_changes(self, changes: Changes | None) -> None:
        if changes is not None:
            changes.pop(BARRIER_KEY, None)
            self._copy.add_changes(changes)
            self._notify_waiters()

    def _notify_waiters(self) -> None:
        self.has_changed.set()
        self._has_advanced.set()


def _get_revision(event: Any) -> int:
    return int(event.kv.mod_revision)
