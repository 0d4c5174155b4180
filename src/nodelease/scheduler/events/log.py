"""The event log of one term: the ledger's recent events, a checkpoint before them, and the archive.

Its queries take and return Unix time. All else is in the replay time of event_time.py.
"""

import asyncio
import bisect
import itertools
import logging
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from functools import partial
from typing import cast

from msgspec.structs import replace

from nodelease.protocol.clock import measure_offset_s
from nodelease.protocol.errors import NodeleaseError, NotFoundError, UnavailableError
from nodelease.protocol.history import (
    ALLOCATION_PAGE_SIZE,
    ChargedAllocation,
    NodeHistory,
    Ownership,
    UsageReport,
)
from nodelease.protocol.resources import Charge, Event
from nodelease.scheduler.accounting.meters import SAVE_DELAY_S, list_open_charges, save_meters
from nodelease.scheduler.events.archive import EventArchive, KeyValueStore, Segment, SegmentName
from nodelease.scheduler.events.history import (
    NOTICE_KINDS,
    RUNNING_NOTICE_KIND,
    History,
    build_usage_report,
)
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.notices import get_notice_end_times
from nodelease.scheduler.pacing import iterate_paced
from nodelease.scheduler.records import CHECKPOINT_KEY, GRANT_KINDS, CheckpointRecord, EventRecord, Record
from nodelease.scheduler.views import LedgerView

SEAL_INTERVAL_S = 1.0
SEGMENT_EVENT_COUNT = 1000  # One commit deletes them, and a handoff may wait behind it.
NODES_PER_SEGMENT_EVENT = (
    10  # A large cluster has longer segments, because each has a checkpoint of all nodes.
)
MOVE_INTERVAL_S = 10.0  # Between attempts to move segments from the store to `archive_directory`.
WORK_INTERVAL_S = 300.0  # Between the events with pilots' completed and killed slot-seconds.
FIRST_WORK_DELAY_S = 10.0  # From an election until those events, so that the pilots have renewed.
MAX_KEPT_NODE_NAME_COUNT = 2_000_000  # In the ledger's events, which a new leader loads.
SEGMENT_NODE_NAME_COUNT = 200_000
EXPIRY_LOOKAHEAD_S = 60.0  # After an outage, the next leader ends the expired grants within this time.
NOTICE_LOOKAHEAD_S = 900.0  # `usage` searches this far after the kill time for the event of a notice's end.
HISTORY_EVENT_COUNT = 100  # The newest events of a node, which its history covers at least.

ValueDecoder = Callable[[Mapping[str, bytes]], list[Record]]

_logger = logging.getLogger(__name__)


class EventLog:
    def __init__(
        self,
        ledger: Ledger,
        store: KeyValueStore,
        read_time_s: Callable[[], float],
        wait_for_commit: Callable[[], Awaitable[None]],
    ) -> None:
        """`read_time_s` returns cluster time."""
        self._ledger, self._read_time_s, self._wait_for_commit = ledger, read_time_s, wait_for_commit
        self._store, self._archive = store, EventArchive(ledger.config, store)
        self._checkpoint = b""  # The encoded `History` before the ledger's first event.
        self._history: History | None = None  # The same decoded, from one seal until the next.
        ledger.max_event_count = math.inf

    async def load_checkpoint(self, decode_values: ValueDecoder) -> None:
        """Without a stored checkpoint, the history starts now, with the present owners."""
        await self._archive.load_index()
        if values := await self._store.get_prefix(CHECKPOINT_KEY):
            self._checkpoint = cast(CheckpointRecord, decode_values(values)[0]).data
            return
        ledger = self._ledger
        history = History(
            ledger.counters.sequence, round(time.time(), 3), self._create_view().event_clock.offset_s
        )
        history.clock_id = ledger.clock_id
        history.work = {pilot.owner: pilot.work for pilot in ledger.pilots.values()}
        for owner, holder in ledger.owners.items():
            for name, node in holder.nodes.items():
                reason = f"{'loan' if node.loan else 'grant'} before the start of the history"
                user, epoch = holder.record.user, node.state.epoch
                history.ownerships[name] = Ownership(owner, user, epoch, history.start_time, reason)
        self._save_checkpoint(history.encode())

    async def run(self, decode_values: ValueDecoder) -> None:
        has_earlier_pilots = bool(self._ledger.pilots)
        while not self._checkpoint:
            try:
                await self.load_checkpoint(decode_values)
            except UnavailableError as error:
                _logger.warning("cannot read the event log's checkpoint yet: %s", error)
        work_time_s = self._read_time_s() + (FIRST_WORK_DELAY_S if has_earlier_pilots else WORK_INTERVAL_S)
        for tick in itertools.count(1):
            await asyncio.sleep(SEAL_INTERVAL_S)
            self._ledger.counters.unix_offset_s = self._create_view().unix_offset_s  # The clock may step.
            while await self.seal_segment():
                pass
            if tick % round(MOVE_INTERVAL_S / SEAL_INTERVAL_S) == 0:
                await self.move_stored_segments()
            if self._read_time_s() >= work_time_s:
                work_time_s = self._read_time_s() + WORK_INTERVAL_S
                await self.record_work()

    async def move_stored_segments(self) -> None:
        await self._archive.move_stored_segments()

    async def record_work(self) -> None:
        view, history = self._create_view(), History(0, 0.0, None)
        self._history = await self._take_history(view.event_clock.offset_s)
        history.work = dict(self._history.work)
        for record in self._ledger.events:
            if record.work is not None and record.sequence > self._history.start_sequence:
                history.apply_event(view.build_replay_event(record))
        for pilot in self._ledger.pilots.values():
            if history.is_work_new(pilot.owner, work := pilot.work):
                detail = (
                    f"{work.completed_slot_s:.0f} slot-seconds completed, {work.killed_slot_s:.0f} killed"
                )
                if work.worker_slot_s:
                    detail += f", {work.worker_slot_s:.0f} of workers"
                self._ledger.record_event("work", pilot.owner, detail=detail, work=work)
        await self._wait_for_commit()

    async def seal_segment(self) -> bool:
        """Move the oldest events out of the ledger, if it has too many. Return whether it did."""
        ledger = self._ledger
        if not (event_count := self._count_sealable_events()):
            return False
        view = self._create_view()
        records = list(itertools.islice(ledger.events, event_count))
        await self._wait_for_commit()
        events = [view.build_replay_event(record) async for record in iterate_paced(records)]
        history = await self._take_history(view.event_clock.offset_s)
        after_sequence, checkpoint = history.sequence, self._checkpoint
        async for event in iterate_paced(events):
            history.apply_event(event)
        name = SegmentName(after_sequence, ledger.term, history.sequence, round(history.time * 1000))
        await self._archive.write_segment(name, Segment(1, checkpoint, events))
        self._save_checkpoint(await history.encode_paced())
        self._history = history
        if records[-1].time_s >= ledger.now_s - SAVE_DELAY_S:  # A new leader would need their `node_counts`.
            save_meters(ledger)
        for _ in events:
            ledger.delete(ledger.events.popleft())
        await self._wait_for_commit()
        return True

    async def _take_history(self, unix_offset_s: float) -> History:
        """Restate `_checkpoint` for `unix_offset_s`, and return it decoded. The caller may change it."""
        history, self._history = self._history, None
        if history is None or not history.has_offset(unix_offset_s):
            history = await asyncio.to_thread(
                History.decode, self._checkpoint, unix_offset_s, self._ledger.clock_id
            )
            self._checkpoint = await history.encode_paced()
        return history

    def _count_sealable_events(self) -> int:
        events, kept_count = self._ledger.events, self._ledger.policy.history_event_count
        event_count = max(SEGMENT_EVENT_COUNT, len(self._ledger.nodes) // NODES_PER_SEGMENT_EVENT)
        event_count = min(event_count, kept_count)
        name_counts = list(itertools.accumulate(len(event.nodes) for event in events))
        if len(events) < kept_count + event_count and max(name_counts, default=0) <= MAX_KEPT_NODE_NAME_COUNT:
            return 0
        return min(event_count, bisect.bisect(name_counts, SEGMENT_NODE_NAME_COUNT) + 1, len(events) - 1)

    def _save_checkpoint(self, data: bytes) -> None:
        self._checkpoint = data
        self._ledger.save(CheckpointRecord(data))

    def _create_view(self) -> LedgerView:
        return LedgerView(self._ledger, measure_offset_s(time.time, self._read_time_s))

    def _build_notice_records(self) -> list[EventRecord]:
        """Return provisional events for the notices that are running, or whose end is not recorded yet."""
        sequence, now_s = self._ledger.counters.sequence + 1, self._read_time_s()
        ended = EventRecord(sequence, now_s, "emptied")
        running = EventRecord(sequence + 1, now_s, RUNNING_NOTICE_KIND)
        ended.clock_shift_s = running.clock_shift_s = self._ledger.counters.clock_shift_s
        for node, end_time_s in get_notice_end_times(self._ledger).items():
            record = ended if end_time_s <= now_s else running
            record.nodes.append(node.name)
            record.overdue_s[node.name] = round(max(0.0, now_s - end_time_s), 3)
        return [record for record in (ended, running) if record.nodes]

    async def _open_log(
        self,
        is_needed: Callable[[int, float], bool] | None,
        *,
        skips_gaps: bool = False,
        with_open_notices: bool = False,
        view: LedgerView | None = None,
    ) -> tuple[History, AsyncIterator[Event]]:
        """Return the history before the first needed segment, and the events from there on.

        `is_needed` gets a segment's last sequence number and its end time. Without it, no segment is read.
        """
        if not self._checkpoint:
            raise UnavailableError("the event log is not loaded yet")
        archive, view, records = self._archive, view or self._create_view(), list(self._ledger.events)
        if with_open_notices:
            records += self._build_notice_records()
        clock_id = self._ledger.clock_id
        history = await asyncio.to_thread(
            History.decode, self._checkpoint, view.event_clock.offset_s, clock_id
        )
        sealed_sequence, get_correction, names = history.sequence, history.get_correction, []
        if is_needed is not None:
            all_names, listing_error = await archive.list_segments(sealed_sequence)
            next_sequence, end_time = sealed_sequence, history.time  # Of the segment that must come next.
            # From the newest, because a time can occur twice after an outage of unknown duration.
            for name in reversed(all_names):
                if listing_error and name.last_sequence != next_sequence:
                    break
                end_time = name.end_time_ms / 1000 + get_correction(name.last_sequence)
                if not is_needed(name.last_sequence, end_time):
                    break
                names.append(name)
                next_sequence = name.after_sequence
            if listing_error and next_sequence > 0 and is_needed(next_sequence, end_time):
                raise NodeleaseError(listing_error)
            if names := names[::-1]:
                checkpoint = (await archive.read_segment(names[0])).checkpoint
                correction_s = get_correction(names[0].last_sequence)
                history = await asyncio.to_thread(History.decode_archived, checkpoint, correction_s)

        async def iterate_events(sequence: int) -> AsyncIterator[Event]:
            for name in names:
                if not (skips_gaps or name.after_sequence == sequence):
                    return
                correction_s = get_correction(name.last_sequence)
                async for event in iterate_paced((await archive.read_segment(name)).events):
                    event.time = round(event.time + correction_s, 3)
                    yield event
                sequence = name.last_sequence
            if skips_gaps or sequence == sealed_sequence:
                async for event in iterate_paced(map(view.build_replay_event, records)):
                    yield event

        return history, iterate_events(history.sequence)

    async def _open_log_at(
        self, unix_time: float | None, view: LedgerView | None = None
    ) -> tuple[History, AsyncIterator[Event]]:
        if unix_time is None:
            return await self._open_log(None, with_open_notices=True, view=view)
        history, events = await self._open_log(
            lambda _, end_time: end_time > unix_time, with_open_notices=True, view=view
        )
        if unix_time < history.time:
            raise NotFoundError(
                f"the event log does not cover {self._format_time(unix_time)}; "
                f"the next time that it covers is {self._format_time(history.time, math.ceil)}"
            )
        return history, events

    async def _replay_events(self, unix_time: float | None, view: LedgerView) -> History:
        history, events = await self._open_log_at(unix_time, view)
        stop_time = math.inf
        regranted_names: set[str] = set()
        async for event in events:
            if unix_time is None or (event.time <= unix_time and stop_time == math.inf):
                history.apply_event(event)
                continue
            if event.kind in GRANT_KINDS:
                regranted_names.update(event.nodes)
            elif event.kind in NOTICE_KINDS:
                history.extend_ownerships(event, set(event.nodes) - regranted_names, unix_time)
            if event.time <= (stop_time := min(stop_time, event.time + EXPIRY_LOOKAHEAD_S)):
                history.apply_expiries(event, unix_time)
            elif event.time > max(unix_time, history.notice_end_time) + NOTICE_LOOKAHEAD_S:
                break
        return history

    @property
    def has_archive(self) -> bool:
        """Whether older events than the ledger's may exist."""
        return bool(self._checkpoint) and self.is_sealed(0)

    async def knows_node(self, name: str) -> bool:
        """Return whether the node exists, or a search of the archive would find an owner of a removed one."""
        if name in self._ledger.nodes:
            return True
        history, _ = await self._open_log(None)
        return name in history.ownerships

    def is_sealed(self, after: int) -> bool:
        """Return whether events that follow sequence number `after` may be in the archive."""
        events = self._ledger.events
        return bool(events) and after < events[0].sequence - 1

    async def list_events(
        self, after: int, limit: int, node: str | None, actor: str | None = None
    ) -> list[Event]:
        view = self._create_view()
        _, events = await self._open_log(partial(_is_after, after), skips_gaps=True, view=view)
        matches: list[Event] = []
        async for event in events:
            if len(matches) >= limit:
                break
            if event.sequence > after and _is_selected(event, node, actor):
                matches.append(view.convert_event(event))
        return matches

    async def list_newest_events(self, limit: int, node: str | None, actor: str | None = None) -> list[Event]:
        """Read ever further into the archive, until it has `limit` events."""
        view = self._create_view()
        matches = deque(view.list_events(None, limit, node, actor), limit)
        segment_count, has_older_segments = 1, self.is_sealed(0)
        while len(matches) < limit and has_older_segments:
            segment_count, indexes = 4 * segment_count, itertools.count()
            matches.clear()
            _, events = await self._open_log(
                partial(_is_among_newest, segment_count, indexes), skips_gaps=True, view=view
            )
            has_older_segments = next(indexes) > segment_count
            async for event in events:
                if _is_selected(event, node, actor):
                    matches.append(view.convert_event(event))
        return list(matches)

    async def get_node_history(
        self, node: str, at: float | None, *, with_archive: bool = True
    ) -> NodeHistory:
        """Return the ownerships of the newest events, or the last that started by `at` and the next."""
        view, unix_time = self._create_view(), time.time() if at is None else at
        at = None if at is None else view.event_clock.convert_to_replay_time(at)
        is_searched = at is None and with_archive and self.has_archive and await self.knows_node(node)
        if is_searched and (newest := await self.list_newest_events(HISTORY_EVENT_COUNT, node)):
            is_needed = partial(_is_after, newest[0].sequence - 1)
            history, events = await self._open_log(
                is_needed, skips_gaps=True, with_open_notices=True, view=view
            )
        else:
            history, events = await self._open_log_at(at, view)
        ownerships = [history.ownerships[node]] if node in history.ownerships else []
        previous_time = history.time
        async for event in events:
            if event.kind == "restored" and at is not None and previous_time < at < event.time:
                raise NotFoundError(
                    f"the event log does not cover {self._format_time(at)}, because a backup of "
                    f"{self._format_time(previous_time)} was restored at {self._format_time(event.time)}"
                )
            previous_time = event.time
            if node not in event.nodes:
                continue
            history.apply_event(event)
            if (latest := history.ownerships.get(node)) is None:
                continue
            if ownerships and _get_grant_key(ownerships[-1]) == _get_grant_key(latest):
                ownerships.pop()
            elif ownerships and ownerships[-1].end_time is None:
                ownerships[-1] = replace(
                    ownerships[-1], end_time=latest.start_time, end_reason=latest.start_reason
                )
            ownerships.append(replace(latest, end_time=None) if event.kind == RUNNING_NOTICE_KIND else latest)
            if (
                at is not None
                and latest.start_time > at
                and latest.end_time is not None
                and not event.notice_s
            ):
                break
        if not ownerships and node not in self._ledger.nodes:
            raise NotFoundError("$node is not in the cluster", node=node)
        ownerships = [o if o.end_time is not None else replace(o, end_reason=None) for o in ownerships]
        started = [ownership for ownership in ownerships if at is None or ownership.start_time <= at]
        is_owned = started and (
            started[-1].end_time is None or (at is not None and started[-1].end_time > at)
        )
        if at is not None:
            ownerships = ownerships[max(0, len(started) - 1) : len(started) + 1]
        convert = view.event_clock.convert_to_unix_time
        ownerships = [
            replace(o, start_time=convert(o.start_time), end_time=o.end_time and convert(o.end_time))
            for o in ownerships
        ]
        return NodeHistory(node, round(unix_time, 3), started[-1].owner if is_owned else None, ownerships)

    async def get_usage(self, since: float | None, until: float | None, user: str | None) -> UsageReport:
        """Without `user`, report every user's."""
        now = round(time.time(), 3)
        view = self._create_view()  # One clock offset, so that both replays round each time alike.
        since, until = (t and view.event_clock.convert_to_replay_time(t) for t in (since, until))
        if until is not None and until >= now:
            until = None
        open_charges = list_open_charges(self._ledger)  # With no `await` before the events are listed.
        history = await self._replay_events(until, view)
        if until is None:
            for name, charge in open_charges:
                history.add_charge(name, charge)
            for pilot in self._ledger.pilots.values():
                history.apply_work(pilot.owner, pilot.record.user, pilot.work)
        end_time = max(now, history.time) if until is None else until
        after = {
            key: usage for key, usage in history.compute_usage(end_time).items() if user in (None, key[0])
        }
        start_time = min(max(since or 0.0, history.start_time), end_time)
        earlier = await self._replay_events(start_time, view) if start_time > history.start_time else None
        before = earlier.compute_usage(start_time) if earlier else {}
        first_time, last_time = map(view.event_clock.convert_to_unix_time, (start_time, end_time))
        report = build_usage_report(first_time, last_time, before, after if start_time < end_time else {})
        report.accounts = history.sum_charges(user, earlier) if start_time < end_time else []
        return report

    async def list_charged_allocations(
        self, since: float | None, until: float | None, after: int, user: str | None
    ) -> list[ChargedAllocation]:
        """Raise `NotFoundError` if the archive lacks a part of the period. A bill would be too low."""
        last_sequence = self._ledger.events[-1].sequence if self._ledger.events else 0
        view = self._create_view()
        since, until = (t and view.event_clock.convert_to_replay_time(t) for t in (since, until))
        history, events = await self._open_log(
            lambda last, time: last > after and time > (since or 0.0), view=view
        )
        sequence, end_time, allocations = history.sequence, history.time, list[ChargedAllocation]()
        if sequence <= max(after, history.start_sequence) or end_time <= (since or 0.0):
            async for event in events:
                sequence, end_time = event.sequence, event.time
                if len(allocations) == ALLOCATION_PAGE_SIZE or (until is not None and end_time > until):
                    return allocations
                if (
                    event.charge
                    and sequence > after
                    and end_time > (since or 0.0)
                    and user in (None, event.user)
                ):
                    allocations.append(_build_allocation(view.convert_event(event), event.charge))
            if sequence >= last_sequence:
                return allocations
        raise NotFoundError(f"the event log has a gap at {self._format_time(end_time)}; state another period")

    def _format_time(self, replay_time: float, round_time: Callable[[float], int] = math.floor) -> str:
        unix_time = round_time(self._create_view().event_clock.convert_to_unix_time(replay_time))
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_time))


def _build_allocation(event: Event, charge: Charge) -> ChargedAllocation:
    return ChargedAllocation(
        charge.account,
        charge.node_s,
        charge.charged_node_s,
        charge.credited_node_s,
        sequence=event.sequence,
        owner=event.owner or "",
        user=event.user or "",
        state=event.kind,
        start_time=round(event.time - charge.duration_s, 3),
        end_time=event.time,
        batch_job_id=charge.batch_job_id,
    )


def _get_grant_key(ownership: Ownership) -> tuple[str, int | None, float]:
    return ownership.owner, ownership.epoch, ownership.start_time


def _is_selected(event: Event, node: str | None, actor: str | None) -> bool:
    return (node is None or node in event.nodes) and actor in (None, event.actor)


def _is_after(after: int, last_sequence: int, _: float) -> bool:
    return last_sequence > after


def _is_among_newest(segment_count: int, indexes: Iterator[int], *_: float) -> bool:
    return next(indexes) < segment_count
