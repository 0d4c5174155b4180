"""Which of the pilots' nodes a demand takes, and when, so that the least work is lost."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import numpy as np

from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.claims import Claims, Source
from nodelease.scheduler.planning.cost_columns import MAX_COST_SLOT_S, Floats, Integers
from nodelease.scheduler.planning.pools import Partition, PoolCounts

GRACE_FRACTIONS = (0.125, 0.25, 0.5, 1.0)  # Of the remaining grace: the kill times that are compared.
MIN_WAITING_GAIN = 0.1  # A later kill time must save this fraction of the cost.
SAMPLE_NODE_COUNT = 400  # Kill times are compared on about this many nodes.
CANDIDATES_PER_VICTIM = 16  # Beyond the sample: the nodes whose tasks' expected ends are read.
MAX_READ_NODE_COUNT = 10_000  # Of those. It bounds the duration of a search.
EXTRA_BATCH_NODE_COUNT = 64  # A search sorts twice the nodes that it lacks, and this many more.


@dataclass(slots=True)
class Victims:
    planned_time_s: float  # A pilot's notice period can put a node's SIGKILL after it.
    kill_times_s: dict[Node, float] = field(default_factory=dict)
    counts: dict[Pilot, PoolCounts] = field(default_factory=dict)
    waste_slot_s: float = 0.0
    cost_slot_s: float = 0.0  # The waste and the nodes' penalties.


@dataclass(slots=True, eq=False)
class _Tally:
    """What one search has taken from a pilot."""

    source: Source
    fair_count: float
    count: int = 0
    counts: PoolCounts = field(default_factory=dict)
    indexes: list[int] = field(default_factory=list)  # Of those nodes in the search's costs.


def compute_kill_time(now_s: float, kill_time_s: float, latest_s: float, notice_s: float) -> float:
    """Return `kill_time_s`, postponed by a pilot's notice period up to `latest_s`."""
    return max(kill_time_s, min(now_s + notice_s, latest_s))


class VictimSearch:
    def __init__(
        self,
        ledger: Ledger,
        partition: Partition,
        claims: Claims,
        quotas: PoolCounts,
        get_source: Callable[[Pilot], Source | None],
        excluded_pilots: Iterable[Pilot] = (),
    ) -> None:
        """`quotas` hold over all sources. `excluded_pilots` are those that are known to have no source."""
        self._ledger, self._partition, self._claims, self._quotas = ledger, partition, claims, quotas
        self._get_source, self._now_s = get_source, ledger.now_s
        self._columns = columns = ledger.availability.cost_columns
        self._pools, pool_ids = ledger.availability.get_pool_ids(partition)
        self._pool_ids = pool_ids  # By kind.
        is_candidate = columns.base_costs < math.inf
        is_suitable = np.array([quotas.get(pool, 0) > 0 for pool in self._pools], bool)[pool_ids]
        if not is_suitable.all():
            is_candidate &= is_suitable[columns.kind_ids]
        if owners := [pilot.owner for pilot in excluded_pilots]:
            is_candidate &= ~columns.match_owners(map(columns.owners.ids.get, owners))
        self._total_count = int(np.count_nonzero(is_candidate))
        self._is_candidate = is_candidate > claims.victim_mask

    def select_victims(
        self, count: int, earliest_time_s: float, latest_time_s: float, idle_slot_count: int = 0
    ) -> Victims:
        """Choose at most `count` nodes, and a kill time from `earliest_time_s` to `latest_time_s`.

        `idle_slot_count` is that of the other nodes that wait for the same handoff.
        """
        self._earliest_time_s, self._latest_time_s = earliest_time_s, latest_time_s
        self._count, self._idle_slot_count = count, idle_slot_count
        if not self._total_count:
            return Victims(earliest_time_s)
        victims = self._select_at(earliest_time_s)
        if latest_time_s <= earliest_time_s or not victims.cost_slot_s:
            return victims
        if not (self._is_candidate & self._columns.has_expected_ends).any():
            return victims
        best = None
        sample = np.flatnonzero(self._is_candidate)[:: math.ceil(self._total_count / SAMPLE_NODE_COUNT)]
        scale = max(1.0, self._total_count / SAMPLE_NODE_COUNT)
        for fraction in (0.0, *GRACE_FRACTIONS):
            time_s = earliest_time_s + fraction * (latest_time_s - earliest_time_s)
            trial = self._pick_cheapest(sample, self._compute_costs(sample, time_s), time_s, scale)
            best = trial if best is None else _prefer_earlier(best, trial)
        if best is None or best.planned_time_s == earliest_time_s:
            return victims
        return _prefer_earlier(victims, self._select_at(best.planned_time_s))

    def list_candidates(self, count: int, time_s: float, latest_time_s: float) -> tuple[Integers, Floats]:
        """Return the ids and costs of the nodes whose notice allows a kill at `time_s`."""
        self._count, self._latest_time_s = count, latest_time_s
        is_timely = (self._get_kill_times(time_s) <= time_s)[self._columns.owner_ids]
        ids = np.flatnonzero(self._is_candidate & is_timely)
        return ids, self._compute_costs(ids, time_s)

    def _select_at(self, time_s: float) -> Victims:
        costs = self._compute_costs(slice(None), time_s)
        np.putmask(costs, ~self._is_candidate, math.inf)
        return self._pick_cheapest(None, costs, time_s)

    def _get_kill_times(self, time_s: float) -> Floats:
        """Return them by the id of the owner."""
        notice_end_times_s = self._now_s + self._claims.pilot_columns.notices_s
        return np.maximum(time_s, np.minimum(notice_end_times_s, self._latest_time_s))

    def _compute_costs(self, ids: Integers | slice, time_s: float) -> Floats:
        """Return what a kill at `time_s`, or after a longer notice, costs on each node of `ids`."""
        columns, pilots, kill_times_s = (
            self._columns,
            self._claims.pilot_columns,
            self._get_kill_times(time_s),
        )
        owner_ids = columns.owner_ids[ids]
        is_uniform = kill_times_s.min() == kill_times_s.max()
        costs = columns.busy_slots[ids] * (kill_times_s[0] if is_uniform else kill_times_s[owner_ids])
        costs += columns.base_costs[ids]
        if time_s > self._now_s:
            all_ids = np.arange(len(costs)) if isinstance(ids, slice) else ids
            indexes = np.flatnonzero(self._is_candidate[ids] & columns.has_expected_ends[ids])
            read_count = min(CANDIDATES_PER_VICTIM * self._count + SAMPLE_NODE_COUNT, MAX_READ_NODE_COUNT)
            indexes = indexes[:: math.ceil(len(indexes) / read_count) or 1]
            nodes, owners = map(columns.nodes.keys.__getitem__, all_ids[indexes].tolist()), owner_ids[indexes]
            terms = zip(nodes, kill_times_s[owners].tolist(), pilots.notices_s[owners].tolist(), strict=True)
            wastes = [
                node.cost.estimate_waste(self._now_s, kill_time_s, notice_s) if node.cost else 0.0
                for node, kill_time_s, notice_s in terms
            ]
            costs[indexes] = columns.penalties[all_ids[indexes]] + np.fmin(wastes, MAX_COST_SLOT_S)
        if pilots.unreported_costs.any():
            costs += pilots.unreported_costs[owner_ids]
        return costs

    def _create_tally(self, owner_id: int) -> _Tally | None:
        """While other pilots can give nodes, each keeps half of what a proportional shrink would leave it."""
        pilot = self._claims.pilot_columns.pilots[owner_id]
        if pilot is None or (source := self._get_source(pilot)) is None:
            return None
        counts = self._ledger.availability.get_reclaimable_nodes(pilot.owner).count_by_pool(self._partition)
        fair_fraction = (1 + self._count / self._total_count) / 2
        return _Tally(source, fair_fraction * sum(counts.get(pool, 0) for pool in source.max_counts))

    def _pick_cheapest(
        self, ids: Integers | None, costs: Floats, time_s: float, scale: float = 1.0
    ) -> Victims:
        """Choose among `ids`, or all nodes, by `costs`. If they are one in `scale`, so is every count."""
        columns = self._columns
        owner_ids = columns.owner_ids if ids is None else columns.owner_ids[ids]
        kind_ids = columns.kind_ids if ids is None else columns.kind_ids[ids]
        tallies: dict[int, _Tally | None] = {}
        picking_tallies: list[_Tally] = []  # By their cheapest node.
        quotas = [math.ceil(self._quotas.get(pool, 0) / scale) for pool in self._pools]
        count, picked = math.ceil(self._count / scale), list[int]()

        def pick_nodes(indexes: Integers, *, is_fair: bool) -> None:
            """Take each pilot's nodes in the order of `indexes`, as far as every limit allows."""
            pool_ids = self._pool_ids[kind_ids[indexes]].tolist()
            rows = indexes.tolist(), costs[indexes].tolist(), owner_ids[indexes].tolist(), pool_ids
            for index, cost, owner_id, pool_id in zip(*rows, strict=True):
                if owner_id not in tallies:
                    tallies[owner_id] = self._create_tally(owner_id)
                if (tally := tallies[owner_id]) is None or quotas[pool_id] <= 0:
                    continue
                source, pool = tally.source, self._pools[pool_id]
                pool_count = tally.counts.get(pool, 0)
                if (
                    tally.count * scale < source.max_count
                    and pool_count * scale < source.max_counts.get(pool, 0)
                    and not (is_fair and cost > 0 and tally.count * scale >= tally.fair_count)
                ):
                    tally.count, tally.counts[pool] = tally.count + 1, pool_count + 1
                    quotas[pool_id] -= 1
                    picked.append(index)
                    if not tally.indexes:
                        picking_tallies.append(tally)
                    tally.indexes.append(index)
                    if len(picked) == count:
                        return

        for is_fair in (True, False):
            unread_costs, batch_count = costs, EXTRA_BATCH_NODE_COUNT
            if picked and len(picked) < count:
                unread_costs = costs.copy()
                unread_costs[picked] = math.inf
            while len(picked) < count:
                batch_count = 2 * (batch_count + count - len(picked))
                if not len(batch := _list_cheapest(unread_costs, batch_count)):
                    break
                pick_nodes(batch, is_fair=is_fair)
                if len(picked) < count:  # The next batch has no node of a pilot or a pool that is used up.
                    full_ids = [
                        i for i, t in tallies.items() if t is None or t.count * scale >= t.source.max_count
                    ]
                    is_full = columns.match_owners(full_ids)[slice(None) if ids is None else ids]
                    is_full |= (np.array(quotas) <= 0)[self._pool_ids][kind_ids]
                    unread_costs = np.where(is_full, math.inf, unread_costs)
                    unread_costs[batch] = math.inf
        # A pilot's victims are adjacent, so that each later pass handles them as one set.
        indexes = np.array([index for tally in picking_tallies for index in tally.indexes], np.intp)
        victims = self._sum_costs(indexes if ids is None else ids[indexes], costs[indexes], time_s, scale)
        victims.counts = {tally.source.pilot: tally.counts for tally in tallies.values() if tally}
        return victims

    def _sum_costs(self, ids: Integers, costs: Floats, time_s: float, scale: float) -> Victims:
        columns = self._columns
        kill_times_s, busy_slots = (
            self._get_kill_times(time_s)[columns.owner_ids[ids]],
            columns.busy_slots[ids],
        )
        nodes = map(columns.nodes.keys.__getitem__, ids.tolist())
        victims = Victims(time_s, dict(zip(nodes, kill_times_s.tolist(), strict=True)))
        is_busy = busy_slots > 0
        ready_time_s = kill_times_s[is_busy].max(initial=time_s)
        costs = (costs + busy_slots * (ready_time_s - kill_times_s))[
            is_busy
        ]  # Each idles until the last kill.
        idle_slot_s = 0.0
        if time_s > self._earliest_time_s:
            slot_count = self._idle_slot_count / scale + sum(
                n.description.slots for n in victims.kill_times_s
            )
            idle_slot_s = (slot_count - float(busy_slots.sum())) * (time_s - self._earliest_time_s)
        victims.cost_slot_s = float(costs.sum()) + idle_slot_s
        victims.waste_slot_s = float((costs - columns.penalties[ids][is_busy]).clip(0.0).sum()) + idle_slot_s
        return victims


def _list_cheapest(costs: Floats, count: int) -> Integers:
    """Return the indexes of about `count` finite `costs`, and of all that are lower, by rising cost."""
    stride = max(1, count // 16) if len(costs) > 16 * count else 1
    sample, rank = costs[::stride], count // stride
    limit = np.partition(sample, rank)[rank] if rank < len(sample) else math.inf
    indexes = np.flatnonzero(costs <= limit if limit < math.inf else costs < limit)
    return indexes[np.argsort(costs[indexes], kind="stable")][: 2 * count]


def _prefer_earlier(earlier: Victims, later: Victims) -> Victims:
    is_complete = len(later.kill_times_s) >= len(earlier.kill_times_s)
    return (
        later if is_complete and later.cost_slot_s < (1 - MIN_WAITING_GAIN) * earlier.cost_slot_s else earlier
    )
