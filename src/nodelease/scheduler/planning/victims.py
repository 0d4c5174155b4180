"""Which of the pilots' nodes a demand takes, and when, so that the least work is lost."""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.planning.availability import Availability, CostEntry, compute_penalty
from nodelease.scheduler.planning.claims import Claims, Source
from nodelease.scheduler.planning.pools import Partition, PoolCounts

GRACE_FRACTIONS = (0.125, 0.25, 0.5, 1.0)  # Of the remaining grace: the kill times that are compared.
MIN_WAITING_GAIN = 0.1  # A later kill time must save this fraction of the cost.
SAMPLE_NODE_COUNT = 400  # Kill times are compared on about this many nodes.
CANDIDATES_PER_VICTIM = 16  # For a later kill time, which the cost index does not cover, beyond the sample.
MAX_SPARSE_FRACTION = 0.25  # If less of a pilot's nodes suit a demand, they are sorted without the index.


@dataclass(slots=True)
class Victims:
    planned_time_s: float  # A pilot's notice period can put a node's SIGKILL after it.
    kill_times_s: dict[Node, float] = field(default_factory=dict)
    waste_slot_s: float = 0.0
    cost_slot_s: float = 0.0  # The waste and the nodes' penalties.
    max_cost_slot_s: float = 0.0  # Of one node.


@dataclass(slots=True, eq=False)
class _Stream:
    """Candidates of one source, the cheapest first. Each costs its entry's value plus `offset_slot_s`."""

    source: Source
    entries: Iterator[CostEntry]
    offset_slot_s: float
    kill_time_s: float


def compute_kill_time(now_s: float, kill_time_s: float, latest_s: float, notice_s: float) -> float:
    """Return `kill_time_s`, postponed by a pilot's notice period up to `latest_s`."""
    return max(kill_time_s, min(now_s + notice_s, latest_s))


@dataclass(slots=True)
class VictimSearch:
    availability: Availability
    partition: Partition
    sources: list[Source]
    quotas: PoolCounts  # Over all sources.
    claims: Claims
    now_s: float
    earliest_time_s: float
    latest_time_s: float
    idle_slot_count: int = 0  # Of other nodes that wait for the same handoff.

    def select_victims(self, count: int) -> Victims:
        """Choose at most `count` nodes, and a kill time from `earliest_time_s` to `latest_time_s`."""
        for source in self.sources:
            counts = self.availability.get_reclaimable_nodes(source.pilot.owner).count_by_pool(self.partition)
            source.candidate_count = sum(counts.get(pool, 0) for pool in source.max_counts)
        total_count = sum(source.candidate_count for source in self.sources)
        stride = math.ceil(total_count / (CANDIDATES_PER_VICTIM * count + SAMPLE_NODE_COUNT)) or 1
        if self.earliest_time_s <= self.now_s:
            victims = self._pick_cheapest(self._open_indexed_streams(), count, self.earliest_time_s)
        else:
            victims = self._select_at(self.earliest_time_s, count, stride)
        if self.latest_time_s <= self.earliest_time_s or not victims.cost_slot_s:
            return victims
        sample_stride = math.ceil(total_count / SAMPLE_NODE_COUNT)
        sample = self._list_candidates(sample_stride)
        if not any(node.cost and node.cost.expected_ends for nodes in sample.values() for node in nodes):
            return victims
        scale = max(1.0, total_count / SAMPLE_NODE_COUNT)
        best = None
        for fraction in (0.0, *GRACE_FRACTIONS):
            time_s = self.earliest_time_s + fraction * (self.latest_time_s - self.earliest_time_s)
            trial = self._pick_cheapest(self._open_streams(sample, time_s), count, time_s, scale)
            best = trial if best is None else _prefer_earlier(best, trial)
        if best is None or best.planned_time_s == self.earliest_time_s:
            return victims
        return _prefer_earlier(victims, self._select_at(best.planned_time_s, count, stride))

    def _select_at(self, time_s: float, count: int, stride: int) -> Victims:
        victims = self._pick_cheapest(
            self._open_streams(self._list_candidates(stride), time_s), count, time_s
        )
        return (
            victims
            if len(victims.kill_times_s) == count or stride == 1
            else self._select_at(time_s, count, 1)
        )

    def _get_kill_time(self, pilot: Pilot, time_s: float) -> float:
        return compute_kill_time(self.now_s, time_s, self.latest_time_s, pilot.record.spec.notice_s)

    def _estimate_unreported_cost(self, pilot: Pilot) -> float:
        """Costs are not stored. Until a pilot reports them, each node may have a task as old as the pilot."""
        return self.now_s - (pilot.record.start_time_s or 0.0) if pilot.has_unknown_costs else 0.0

    def _list_sparse_nodes(self, source: Source) -> list[Node] | None:
        nodes = self.availability.get_reclaimable_nodes(source.pilot.owner)
        if source.candidate_count >= MAX_SPARSE_FRACTION * nodes.size:
            return None
        kinds = (kind for kind in nodes.by_kind if self.partition[kind] in source.max_counts)
        return [node for kind in kinds for node in nodes.by_kind[kind]]

    def _list_candidates(self, stride: int) -> dict[Source, list[Node]]:
        """Return every `stride`th node of the sources, by rising cost within each."""
        candidates, skipped_count = {}, 0
        for source in self.sources:
            nodes = self._list_sparse_nodes(source)
            if nodes is None:
                nodes = []
                for entries in self.availability.cost_lists[source.pilot.owner].values():
                    nodes += [entry[2] for entry in entries[skipped_count::stride]]
                    skipped_count = (skipped_count - len(entries)) % stride
            else:
                nodes = nodes[::stride]
            candidates[source] = nodes
        return candidates

    def _open_indexed_streams(self) -> list[_Stream]:
        streams = []
        for source in self.sources:
            if (nodes := self._list_sparse_nodes(source)) is not None:
                streams += self._open_streams({source: nodes}, self.earliest_time_s)
                continue
            busy_time_s = self._get_kill_time(source.pilot, self.earliest_time_s)
            for busy_slots, entries in self.availability.cost_lists[source.pilot.owner].items():
                time_s = busy_time_s if busy_slots else self.earliest_time_s
                candidates = self.claims.skip_claimed_entries(entries)
                offset_slot_s = busy_slots * time_s + self._estimate_unreported_cost(source.pilot)
                streams.append(_Stream(source, candidates, offset_slot_s, busy_time_s))
        return streams

    def _open_streams(self, candidates: dict[Source, list[Node]], time_s: float) -> list[_Stream]:
        streams = []
        for source, nodes in candidates.items():
            kill_time_s, notice_s = (
                self._get_kill_time(source.pilot, time_s),
                source.pilot.record.spec.notice_s,
            )
            entries = [
                (
                    cost.estimate_waste(self.now_s, kill_time_s, notice_s) + compute_penalty(node, cost),
                    node.name,
                    node,
                )
                if (cost := node.cost) and cost.busy_slots
                else (0.0, node.name, node)
                for node in nodes
            ]
            entries.sort()
            offset_slot_s = self._estimate_unreported_cost(source.pilot)
            streams.append(_Stream(source, iter(entries), offset_slot_s, kill_time_s))
        return streams

    def _pick_cheapest(
        self, streams: list[_Stream], count: int, time_s: float, scale: float = 1.0
    ) -> Victims:
        """While other pilots can give nodes, each keeps half of what a proportional shrink would leave it.

        If the streams have one in `scale` nodes, every count is divided by `scale`.
        """
        total_count = sum(source.candidate_count for source in self.sources)
        fair_fraction = (1 + count / max(total_count, 1)) / 2
        taken_counts: Counter[object] = Counter()  # By source, by pool, and by both.
        costs: dict[Node, tuple[float, float]] = {}  # The cost and the kill time.

        def pick_nodes(
            entries: Iterable[tuple[float, str, Node, _Stream]], unfair: list[_Stream] | None
        ) -> None:
            heap = list(entries)
            heapq.heapify(heap)
            while heap and len(costs) * scale < count:
                cost_slot_s, name, node, stream = heapq.heappop(heap)
                source, pool = stream.source, self.partition[self.availability.kinds[node]]
                source_count = taken_counts[source] * scale
                if source_count >= source.max_count:
                    continue
                if (
                    unfair is not None
                    and cost_slot_s > 0
                    and source_count >= fair_fraction * source.candidate_count
                ):
                    stream.entries = itertools.chain(
                        [(cost_slot_s - stream.offset_slot_s, name, node)], stream.entries
                    )
                    unfair.append(stream)
                    continue
                if (
                    taken_counts[pool] * scale < self.quotas.get(pool, 0)
                    and taken_counts[source, pool] * scale < source.max_counts.get(pool, 0)
                    and node not in self.claims.demand_ids
                ):
                    for key in (source, pool, (source, pool)):
                        taken_counts[key] += 1
                    costs[node] = (cost_slot_s, stream.kill_time_s)
                if entry := next(stream.entries, None):
                    heapq.heappush(heap, (entry[0] + stream.offset_slot_s, entry[1], entry[2], stream))

        unfair_streams: list[_Stream] = []
        pick_nodes(_iterate_heads(streams), unfair_streams)
        pick_nodes(_iterate_heads(unfair_streams), None)
        return self._sum_costs(costs, time_s, scale)

    def _sum_costs(self, costs: dict[Node, tuple[float, float]], time_s: float, scale: float) -> Victims:
        victims = Victims(time_s, {node: kill_time_s for node, (_, kill_time_s) in costs.items()})
        victims.max_cost_slot_s = max((cost_slot_s for cost_slot_s, _ in costs.values()), default=0.0)
        busy_costs = [(node, node.cost, *costs[node]) for node in costs if node.cost and node.cost.busy_slots]
        ready_time_s = max((kill_time_s for *_, kill_time_s in busy_costs), default=time_s)
        free_slot_count = self.idle_slot_count / scale + sum(node.description.slots for node in costs)
        for node, cost, cost_slot_s, kill_time_s in busy_costs:
            cost_slot_s += cost.busy_slots * (ready_time_s - kill_time_s)  # It idles until the last kill.
            victims.cost_slot_s += cost_slot_s
            victims.waste_slot_s += max(cost_slot_s - compute_penalty(node, cost), 0.0)
            free_slot_count -= cost.busy_slots
        idle_slot_s = free_slot_count * (time_s - self.earliest_time_s)
        victims.cost_slot_s += idle_slot_s
        victims.waste_slot_s += idle_slot_s
        return victims


def _iterate_heads(streams: list[_Stream]) -> Iterator[tuple[float, str, Node, _Stream]]:
    for stream in streams:
        if entry := next(stream.entries, None):
            yield entry[0] + stream.offset_slot_s, entry[1], entry[2], stream


def _prefer_earlier(earlier: Victims, later: Victims) -> Victims:
    is_complete = len(later.kill_times_s) >= len(earlier.kill_times_s)
    return (
        later if is_complete and later.cost_slot_s < (1 - MIN_WAITING_GAIN) * earlier.cost_slot_s else earlier
    )
