"""The state that the event log implies: each node's latest ownership, and the usage so far."""

import asyncio
import itertools
import zlib
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Literal, Self, cast

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, astuple, replace

from nodelease.protocol.history import AccountUsage, Ownership, Usage, UsageReport
from nodelease.protocol.identifiers import OwnerKind
from nodelease.protocol.resources import Charge, Event, Work
from nodelease.scheduler.event_time import MIN_WALL_STEP_S
from nodelease.scheduler.pacing import iterate_paced
from nodelease.scheduler.records import GRANT_KINDS, OWNERSHIP_END_KINDS

UsageKey = tuple[str, OwnerKind, str]  # User, kind, and the name of a pilot or "".
UNKNOWN_USER = "unknown"  # Of an event that release 0.1.0 recorded.
RUNNING_NOTICE_KIND = "notice_running"  # Never recorded: a query appends it to the events that it replays.
NOTICE_KINDS = ("emptied", RUNNING_NOTICE_KIND)
_AMOUNT_FIELDS = ("node_s", *Work.__struct_fields__)
_SLICE_NODE_COUNT = 1000
_MIN_CLOCK_STEP_S = 0.1  # A smaller change of the offset is jitter between the readings of two clocks.


class UsageTotals(Struct, kw_only=True):
    """The stored form of a `Usage`. Its `killed_slot_s` is the measured part."""

    user: str
    kind: OwnerKind | None = None
    pilot: str | None = None
    node_s: float = 0.0
    completed_slot_s: float = 0.0
    killed_slot_s: float = 0.0
    worker_slot_s: float = 0.0
    killed_worker_count: int = 0


class _Checkpoint(Struct):
    version: Literal[1]
    sequence: int
    time: float
    start_sequence: int
    start_time: float
    ownerships: list[tuple[Ownership, list[str]]]
    usage: list[UsageTotals]
    work: dict[str, Work]
    unix_offset_s: float | None = None
    clock_id: int = 0
    wall_steps: list[tuple[int, float]] = []
    remaining_notice_s: float = 0.0
    charges: dict[str, list[AccountUsage]] = {}  # By user.


class History:
    def __init__(self, start_sequence: int, start_time: float, unix_offset_s: float | None) -> None:
        """The events up to `start_sequence` are older than this history, and change nothing."""
        self.start_sequence, self.start_time = start_sequence, start_time
        self._unix_offset_s = unix_offset_s  # Each time of this history, minus the same in event time.
        self.sequence, self.time = 0, start_time  # Of the latest applied event.
        self.ownerships: dict[str, Ownership] = {}  # An open one has an `end_reason` once it is reclaimed.
        self.work: dict[str, Work] = {}  # The latest totals, by owner.
        self.clock_id = 0  # Of the cluster time that the offset refers to.
        self._wall_steps: list[tuple[int, float]] = []  # Of the wall clock, each after a sequence number.
        self.notice_end_time = start_time  # The latest end of any notice period that has begun.
        self._usage: dict[UsageKey, UsageTotals] = {}  # Without open ownerships.
        self._charges: dict[str, dict[str | None, AccountUsage]] = {}  # By user and account.

    def encode(self) -> bytes:
        names_by_ownership: dict[Ownership, list[str]] = {}
        _group_names(names_by_ownership, self.ownerships.items())
        return _compress_checkpoint(self._create_checkpoint(names_by_ownership))

    async def encode_paced(self) -> bytes:
        """Do the work of `encode` in slices. No event may be applied meanwhile."""
        names_by_ownership: dict[Ownership, list[str]] = {}
        items = iter(self.ownerships.items())
        async for _ in iterate_paced(range(0, len(self.ownerships), _SLICE_NODE_COUNT)):
            _group_names(names_by_ownership, itertools.islice(items, _SLICE_NODE_COUNT))
        return await asyncio.to_thread(_compress_checkpoint, self._create_checkpoint(names_by_ownership))

    def has_offset(self, unix_offset_s: float) -> bool:
        """Return whether events whose times are converted with `unix_offset_s` can be applied."""
        return _is_same_offset(self._unix_offset_s, unix_offset_s)

    def _create_checkpoint(self, names_by_ownership: dict[Ownership, list[str]]) -> _Checkpoint:
        return _Checkpoint(
            1,
            self.sequence,
            self.time,
            self.start_sequence,
            self.start_time,
            list(names_by_ownership.items()),
            list(self._usage.values()),
            self.work,
            self._unix_offset_s,
            self.clock_id,
            self._wall_steps,
            self.notice_end_time - self.time,
            {user: list(totals.values()) for user, totals in self._charges.items()},
        )

    @classmethod
    def decode(cls, data: bytes, unix_offset_s: float, clock_id: int) -> Self:
        """Restate the times for the offset of the events that will be applied, which keeps durations."""
        checkpoint = _decompress_checkpoint(data)
        if not _is_same_offset(checkpoint.unix_offset_s, unix_offset_s):
            step_s = 0.0 if checkpoint.unix_offset_s is None else unix_offset_s - checkpoint.unix_offset_s
            _shift_times(checkpoint, step_s)
            checkpoint.unix_offset_s = unix_offset_s
            if abs(step_s) >= MIN_WALL_STEP_S or checkpoint.clock_id != clock_id:
                checkpoint.wall_steps.append((checkpoint.sequence, step_s))
        checkpoint.clock_id = clock_id
        return cls._load_checkpoint(checkpoint)

    @classmethod
    def decode_archived(cls, data: bytes, correction_s: float) -> Self:
        """`correction_s` is the result of `get_correction` for the checkpoint's segment."""
        checkpoint = _decompress_checkpoint(data)
        _shift_times(checkpoint, correction_s)
        return cls._load_checkpoint(checkpoint)

    def get_correction(self, last_sequence: int) -> float:
        """Return the steps of the wall clock since the segment that ends with `last_sequence` was sealed."""
        return sum(step_s for sequence, step_s in self._wall_steps if sequence >= last_sequence)

    @classmethod
    def _load_checkpoint(cls, checkpoint: _Checkpoint) -> Self:
        history = cls(checkpoint.start_sequence, checkpoint.start_time, checkpoint.unix_offset_s)
        history.clock_id, history._wall_steps = checkpoint.clock_id, checkpoint.wall_steps
        history.sequence, history.time, history.work = checkpoint.sequence, checkpoint.time, checkpoint.work
        history.notice_end_time = checkpoint.time + checkpoint.remaining_notice_s
        history.ownerships = {name: ownership for ownership, names in checkpoint.ownerships for name in names}
        history._usage = {(u.user, cast(OwnerKind, u.kind), u.pilot or ""): u for u in checkpoint.usage}
        history._charges = {
            user: {t.account: t for t in totals} for user, totals in checkpoint.charges.items()
        }
        return history

    def apply_event(self, event: Event) -> None:
        self.sequence, self.time = event.sequence, max(self.time, event.time)
        if event.sequence <= self.start_sequence:
            return
        owner, user = event.owner or "", event.user or UNKNOWN_USER
        reason = f"{event.kind}: {event.detail}" if event.detail else event.kind
        if event.charge is not None:
            self.add_charge(user, event.charge)
        if event.kind in GRANT_KINDS:
            # Without an epoch, a pilot keeps the nodes, which become urgent or cease to be.
            kept_groups = self._group_open_nodes(event.nodes) if event.epoch is None else {}
            self._end_ownerships(event.nodes, None)  # Release 0.1.0 did not record every end.
            ownership = Ownership(owner, user, event.epoch, self.time, reason)
            self.ownerships |= dict.fromkeys(event.nodes, ownership)
            for former, names in kept_groups.items():
                self.ownerships |= dict.fromkeys(names, replace(ownership, epoch=former.epoch))
        elif event.kind in OWNERSHIP_END_KINDS:
            self.apply_expiries(event, self.time)
            self.notice_end_time = max(self.notice_end_time, self.time + event.notice_s)
            self._end_ownerships(event.nodes, None if event.kind == "revoked" else reason)
        elif event.kind in NOTICE_KINDS:
            self.extend_ownerships(event, event.nodes, self.time)
        elif event.kind == "reclaimed":
            self._record_reclaim(event.nodes, reason)
        elif event.kind == "reclaim_withdrawn":
            self._record_reclaim(event.nodes, None)
        elif event.kind == "swapped" and (original := self.ownerships.get(event.nodes[0])):
            self._record_reclaim(event.nodes[1:], original.end_reason)
            self._record_reclaim(event.nodes[:1], None)
        elif event.work is not None:
            self.apply_work(owner, user, event.work)
            if event.kind == "deleted":  # The totals of the next pilot of this name start at 0.
                self.work.pop(owner, None)

    def add_charge(self, user: str, charge: Charge) -> None:
        _add_charge(self._charges.setdefault(user, {}), charge, 1)

    def sum_charges(self, user: str | None, earlier: "History | None") -> list[AccountUsage]:
        """Return those of `user`, or of all users, since the history `earlier`."""
        totals: dict[str | None, AccountUsage] = {}
        for sign, charges in ((1, self._charges), (-1, earlier._charges if earlier else {})):
            for name in charges if user is None else charges.keys() & {user}:
                for usage in charges[name].values():
                    _add_charge(totals, usage, sign)
        return sorted((usage for usage in totals.values() if usage.node_s), key=lambda u: u.account or "")

    def apply_expiries(self, event: Event, time: float) -> None:
        """End the ownerships of `event` that had expired by `time`, during an outage of the scheduler."""
        for name, overdue_s in event.overdue_s.items():
            if (end_time := round(event.time - overdue_s, 3)) <= time:
                self._end_ownerships([name], None, end_time)

    def apply_work(self, owner: str, user: str, work: Work) -> None:
        """A new leader may know smaller totals than its predecessor has recorded; they are ignored."""
        if self.is_work_new(owner, work):
            previous, usage = self.work.get(owner, Work()), _get_usage(self._usage, owner, user)
            self.work[owner] = work = Work(*map(max, astuple(work), astuple(previous)))
            for field in Work.__struct_fields__:
                setattr(usage, field, getattr(usage, field) + getattr(work, field) - getattr(previous, field))

    def is_work_new(self, owner: str, work: Work) -> bool:
        return work > self.work.get(owner, Work())

    def compute_usage(self, time: float) -> dict[UsageKey, UsageTotals]:
        """Return the usage from `start_time` until `time`, which is not before the latest applied event."""
        usage = {key: replace(value) for key, value in self._usage.items()}
        for ownership, node_count in Counter(self.ownerships.values()).items():
            if ownership.end_time is None:
                duration_s = max(0.0, time - ownership.start_time)
                _get_usage(usage, ownership.owner, ownership.user).node_s += node_count * duration_s
        return usage

    def _group_open_nodes(self, names: Iterable[str]) -> dict[Ownership, list[str]]:
        groups: dict[Ownership, list[str]] = {}
        for name in names:
            if (ownership := self.ownerships.get(name)) is not None and ownership.end_time is None:
                groups.setdefault(ownership, []).append(name)
        return groups

    def _record_reclaim(self, names: Iterable[str], reason: str | None) -> None:
        for ownership, group in self._group_open_nodes(names).items():
            self.ownerships |= dict.fromkeys(group, replace(ownership, end_reason=reason))

    def extend_ownerships(self, event: Event, names: Iterable[str], time: float) -> None:
        """Add the part of the notice period that the processes on the nodes `names` had used by `time`."""
        for name in names:
            end_time = min(time, round(max(self.time, event.time) - event.overdue_s.get(name, 0.0), 3))
            ownership = self.ownerships.get(name)
            if ownership is not None and ownership.end_time is not None and ownership.end_time < end_time:
                _get_usage(self._usage, ownership.owner, ownership.user).node_s += (
                    end_time - ownership.end_time
                )
                self.ownerships[name] = replace(ownership, end_time=end_time)

    def _end_ownerships(self, names: Iterable[str], reason: str | None, time: float | None = None) -> None:
        for ownership, group in self._group_open_nodes(names).items():
            end_time = self.time if time is None else max(time, ownership.start_time)
            limit = "loan" if ownership.start_reason.startswith("loan") else "walltime"
            end_reason = reason or ownership.end_reason or f"the {limit} ended"
            self.ownerships |= dict.fromkeys(
                group, replace(ownership, end_time=end_time, end_reason=end_reason)
            )
            usage = _get_usage(self._usage, ownership.owner, ownership.user)
            usage.node_s += len(group) * (end_time - ownership.start_time)


def _add_charge(totals: dict[str | None, AccountUsage], charge: Charge | AccountUsage, sign: int) -> None:
    total = totals.setdefault(charge.account, AccountUsage(charge.account))
    for field in ("node_s", "charged_node_s", "credited_node_s"):
        setattr(total, field, round(getattr(total, field) + sign * getattr(charge, field), 3))


def _group_names(groups: dict[Ownership, list[str]], ownerships: Iterable[tuple[str, Ownership]]) -> None:
    for name, ownership in ownerships:
        groups.setdefault(ownership, []).append(name)


def _compress_checkpoint(checkpoint: _Checkpoint) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(checkpoint), 1)


def _is_same_offset(stored_offset_s: float | None, unix_offset_s: float) -> bool:
    return stored_offset_s is not None and abs(unix_offset_s - stored_offset_s) < _MIN_CLOCK_STEP_S


def _decompress_checkpoint(data: bytes) -> _Checkpoint:
    return msgspec.msgpack.decode(zlib.decompress(data), type=_Checkpoint)


def _shift_times(checkpoint: _Checkpoint, step_s: float) -> None:
    def convert_time(time: float) -> float:
        return round(time + step_s, 3)

    checkpoint.time, checkpoint.start_time = map(convert_time, (checkpoint.time, checkpoint.start_time))
    for index, (ownership, names) in enumerate(checkpoint.ownerships):
        end_time = None if ownership.end_time is None else convert_time(ownership.end_time)
        ownership = replace(ownership, start_time=convert_time(ownership.start_time), end_time=end_time)
        checkpoint.ownerships[index] = (ownership, names)


def _get_usage(usage: dict[UsageKey, UsageTotals], owner: str, user: str) -> UsageTotals:
    kind_name, _, name = owner.partition(":")
    kind, pilot = cast(OwnerKind, kind_name), name if kind_name == "pilot" else ""
    return usage.setdefault((user, kind, pilot), UsageTotals(user=user, kind=kind, pilot=pilot or None))


def build_usage_report(
    start_time: float,
    end_time: float,
    before: Mapping[UsageKey, UsageTotals],
    after: Mapping[UsageKey, UsageTotals],
) -> UsageReport:
    """Return the difference of two results of `compute_usage`."""
    users: dict[str, UsageTotals] = {}
    allocations = []
    for key, usage in sorted(after.items()):
        amounts = {
            field: round(getattr(usage, field) - getattr(before.get(key), field, 0), 3)
            for field in _AMOUNT_FIELDS
        }
        if any(amounts.values()):
            allocations.append(replace(usage, **amounts))
            total = users.setdefault(usage.user, UsageTotals(user=usage.user))
            for field, amount in amounts.items():
                setattr(total, field, round(getattr(total, field) + amount, 3))
    return UsageReport(
        start_time, end_time, list(map(_build_usage, users.values())), list(map(_build_usage, allocations))
    )


def _build_usage(totals: UsageTotals) -> Usage:
    usage = Usage(**asdict(totals), measured_killed_slot_s=totals.killed_slot_s)
    return replace(usage, killed_slot_s=None) if totals.killed_worker_count else usage
