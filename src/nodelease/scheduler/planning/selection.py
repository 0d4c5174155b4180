"""Turns a demand's counts by pool into named nodes. It keeps the nodes of the previous plan where it can."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, field

from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Clean, Fenced, Granted, Reclaiming, Revoked
from nodelease.scheduler.planning.availability import Status
from nodelease.scheduler.planning.claims import Batch, Claims, Source
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.lateness import get_late_time, get_slow_time
from nodelease.scheduler.planning.packing import LabelPacker, Supply, count_values
from nodelease.scheduler.planning.pools import Pool, PoolCounts
from nodelease.scheduler.planning.preemptions import get_preemption_notice, select_jobs
from nodelease.scheduler.planning.results import NO_KILL, Assignment, Plan
from nodelease.scheduler.planning.timeline import ENDING_TOLERANCE_S, Timeline
from nodelease.scheduler.planning.victims import Victims, VictimSearch, compute_kill_time

# Substitutes fail as often as the nodes that they replace, and each round costs time.
FAILURES_PER_SPARE_NODE = 3
# With less time until the cutoff, a slow substitute could not be replaced in turn, so each gets spares.
LAST_ROUND_S = 3.0
LAST_ROUND_SPARES_PER_FAILURE = 2
EXTRA_SUBSTITUTE_COUNT = 8  # Beyond one for each node. If all are slow, more would only kill more tasks.
MAX_PACKING_ROUND_COUNT = 3
MIN_READ_NODE_COUNT = 32  # So that a small demand skips the nodes of other demands in batches.
SIGNAL_DELAY_TOLERANCE_S = 0.25  # A later signal for a queue entry postpones the SIGKILL too.


def get_max_node_count(node_count: int) -> int:
    """Return how many nodes a handoff of `node_count` may hold, with its late nodes and their substitutes."""
    return 2 * node_count + EXTRA_SUBSTITUTE_COUNT


@dataclass(slots=True)
class NodeSelector:
    """Selects `node_count` nodes within `quotas` for one demand, and adds them to `claims`."""

    ledger: Ledger
    plan: Plan
    claims: Claims
    timeline: Timeline
    demand: Demand
    start_time_s: float
    latest_kill_time_s: float
    node_count: int
    quotas: PoolCounts
    _kill_times_s: dict[Node, float] = field(default_factory=dict)
    _batches: list[Batch] = field(default_factory=list)  # The same nodes. Those of one share their times.
    _target_count: int = 0
    _sources: dict[Pilot, Source | None] = field(default_factory=dict)
    _deferred_times_s: dict[Node, float] = field(default_factory=dict)  # As in `Handoff.deferred_victims`.
    _avoided_nodes: set[Node] = field(default_factory=set)  # They do not answer.

    def select_nodes(self, *, may_reclaim: bool = True) -> Assignment:
        """No task is killed unless the nodes suffice for `demand.min_node_count`."""
        ledger, demand, now_s = self.ledger, self.demand, self.ledger.now_s
        handoff = ledger.handoffs.get(demand.id)
        previous = handoff.assignment if handoff else None
        assignment = Assignment(demand, self.plan.partition, self.start_time_s, self._kill_times_s)
        previous_batches = self.claims.release_previous_nodes(demand.id)
        overdue_nodes = handoff.list_overdue_nodes() if handoff else []
        if handoff:
            self._deferred_times_s = handoff.deferred_victims
            self._avoided_nodes = set(overdue_nodes)
        hidden_nodes = self.claims.hide_nodes(self._avoided_nodes)
        clean, emptying, slow, late, victims = self._classify_batches(previous_batches)
        late_count = _count_nodes(late)
        if previous and previous.start_time_s > max(self.start_time_s, now_s):
            victims = []  # They were the cheapest at another time.
        elif previous:
            assignment.ready_time_s = previous.ready_time_s
        failure_count = late_count + (handoff.failure_count if handoff else 0)
        spare_count = failure_count // FAILURES_PER_SPARE_NODE if demand.kind == "urgent" else 0
        is_overdue = now_s >= demand.last_kill_time_s + ledger.timeouts.substitution_timeout_s
        if handoff and (handoff.failure_count or is_overdue) and demand.cutoff_time_s < now_s + LAST_ROUND_S:
            self._take_any_clean_nodes(clean)
            lost_count = min(handoff.failure_count, self._count_missing_nodes())
            spare_count = max(spare_count, LAST_ROUND_SPARES_PER_FAILURE * lost_count) if lost_count else 0
        if late and now_s + 2 * ledger.timeouts.substitution_timeout_s > demand.last_reclaim_time_s:
            spare_count = max(spare_count, failure_count)  # No further round could follow this one.

        self._target_count = self.node_count + spare_count
        self._take_batches(clean + emptying)
        reclaimed_count = _count_nodes(batch for batch in victims if batch[0] not in self._deferred_times_s)
        if len(self._kill_times_s) + _count_nodes(slow) + reclaimed_count >= self.node_count:
            self._target_count = self.node_count
        label_key = None if late or slow or spare_count else demand.prefer_label  # Time comes first.
        if (
            label_key
            and victims
            and sum(each.node_count for each in self._list_idle_supplies()) < self._count_missing_nodes()
        ):
            self._take_victims(victims)  # They were preferred to idle nodes with other values.
        foreign_nodes: list[Node] = []
        self._take_unowned_nodes("clean", foreign_nodes)
        self._take_nodes(foreign_nodes if late else [])
        self._take_batches(slow)
        slow_nodes = self._take_unowned_nodes("emptying", foreign_nodes)
        self._take_batches(
            itertools.chain(self._iterate_batches("firm"), self._iterate_batches("reclaimable"))
        )
        self._take_victims(victims)
        self._take_nodes(foreign_nodes)  # After its own victims, or the other demand would need new ones.
        if late:  # The next demand has more time to replace them.
            self._take_from_unfinished_demands(lambda node: node.is_clean)
        self._target_count = min(self._target_count, get_max_node_count(self.node_count) - late_count)
        if may_reclaim and _count_nodes(b for b in self._batches if b[0].is_clean) < self.node_count:
            timely_nodes = [node for node in slow_nodes if self._get_late_time(node) > now_s]
            assignment.waste_slot_s = self._take_new_victims([*timely_nodes, *overdue_nodes])
        if label_key and self._count_missing_nodes() == 0:
            assignment.waste_slot_s += self._pack_nodes(label_key)
        if late and may_reclaim:
            self._target_count = self.node_count
            self._take_from_unfinished_demands(lambda node: node.owner is not None)
        self._target_count = self.node_count - late_count
        self._take_from_unfinished_demands(
            lambda node: may_reclaim if node.owner else node.is_clean or self._get_late_time(node) > now_s
        )
        self._take_nodes(slow_nodes)
        self.claims.reveal_nodes(hidden_nodes)
        for node in overdue_nodes:
            if self._count_missing_nodes() > 0 and node.is_usable and (may_reclaim or not node.owner):
                self._take_node_or_victim(node)
        self._target_count = get_max_node_count(self.node_count)
        self._take_batches(late)
        self._finish_assignment(assignment)
        return assignment

    def select_victims_only(self) -> Assignment:
        """For a distant start: hold only victims. The other nodes are the `counted_nodes`."""
        assignment, earliest_time_s = self.select_nodes(), self._get_earliest_kill_time()
        kill_times_s, other_nodes, victims = assignment.kill_times_s, [], []
        for batch in self._batches:
            node = batch[0]
            # A node that empties early in its notice period would be fenced again if its pilot got it back.
            is_in_notice = isinstance(node.state, Revoked) and node.state.kill_time_s >= earliest_time_s
            if self._is_killed(node):
                victims.append(batch)
            elif not (is_in_notice and node.demand_id == self.demand.id):
                other_nodes += batch
        for node in other_nodes:
            del kill_times_s[node]
        # Victims that were named by different plans end together: an earlier one would only idle.
        latest_time_s = max((kill_times_s[batch[0]] for batch in victims), default=NO_KILL)
        for batch in victims:
            if kill_times_s[batch[0]] < latest_time_s:
                kill_times_s.update(dict.fromkeys(batch, latest_time_s))
        assignment.counted_nodes = other_nodes
        return assignment

    def _is_killed(self, node: Node) -> bool:
        return node.owner is not None and self._kill_times_s[node] != NO_KILL

    def _finish_assignment(self, assignment: Assignment) -> None:
        now_s, kill_times_s = self.ledger.now_s, self._kill_times_s
        occupied = [batch for batch in self._batches if not batch[0].is_clean]
        groups: dict[tuple[float, float], list[Batch]] = {}  # The nodes of one become slow and late together.
        for batch in occupied:
            groups.setdefault((self._get_kill_time(batch[0]), batch[0].expected_empty_time_s), []).append(
                batch
            )
        first_nodes = [batches[0][0] for batches in groups.values()]
        late_times_s = list(map(self._get_late_time, first_nodes))
        slow_times_s = list(map(self._get_slow_time, first_nodes))
        late_groups = (each for each, s in zip(groups.values(), late_times_s, strict=True) if s == -math.inf)
        timely_count = len(kill_times_s) - sum(map(_count_nodes, late_groups))
        if timely_count < min(self.demand.min_node_count, self.node_count):
            self._drop_victims()
            assignment.waste_slot_s = 0.0
        nodes = [batch[0] for batch in occupied if batch[0] in kill_times_s]
        fenced_times_s = [node.state.kill_time_s for node in nodes if isinstance(node.state, Fenced)]
        assignment.ready_time_s = max(
            self.start_time_s,
            min(self.latest_kill_time_s, max([assignment.ready_time_s, *fenced_times_s])),
            *(kill_times_s[node] for node in nodes if self._is_killed(node)),
            *(
                n.end_time_s
                for n in nodes
                if kill_times_s[n] == NO_KILL and n.end_time_s > self._get_ending_time()
            ),
        )
        self.plan.limit_validity(self.demand, now_s, self.start_time_s, *late_times_s, *slow_times_s)

    def _drop_victims(self) -> None:
        """The demand cannot be met, so it shortens no notice period either."""
        for node, kill_time_s in self._kill_times_s.items():
            if isinstance(node.state, Fenced):
                self._kill_times_s[node] = max(kill_time_s, node.state.kill_time_s)
        for node in [node for node in self._kill_times_s if self._is_killed(node)]:
            del self._kill_times_s[node]
            self.claims.remove_node(node)
            self.quotas[self.claims.get_pool(node)] += 1
        self._batches = [batch for batch in self._batches if batch[0] in self._kill_times_s]

    def _classify_batches(self, batches: list[Batch]) -> tuple[list[Batch], ...]:
        clean, emptying, slow, late = [], [], [], []
        victims: list[Batch] = []
        for batch in batches:
            if self._avoided_nodes:
                batch = [node for node in batch if node not in self._avoided_nodes]
            if not batch or not self.quotas.get(self.claims.get_pool(node := batch[0])):
                continue
            state = node.state
            if isinstance(state, Clean):
                clean.append(batch)
            elif isinstance(state, Granted) and state.end_time_s > self._get_ending_time():
                is_ending = self.demand.kind == "urgent" and state.end_time_s <= self.latest_kill_time_s
                victims += [batch] if is_ending or self._is_victim(node) else []
            elif self._get_late_time(node) <= self.ledger.now_s:
                late.append(batch)
            elif self._is_slow(node):
                slow.append(batch)
            else:
                emptying.append(batch)
        return clean, emptying, slow, late, victims

    def _is_victim(self, node: Node) -> bool:
        return isinstance(node.state, Reclaiming) or node in self._deferred_times_s

    def _get_kill_time(self, node: Node) -> float:
        if isinstance(node.state, Granted):
            kill_time_s = self._kill_times_s.get(node, NO_KILL)
            return min(kill_time_s, node.state.end_time_s)
        return min(node.state.kill_time_s, self.latest_kill_time_s)

    def _get_slow_time(self, node: Node) -> float:
        return get_slow_time(self.ledger, self._get_kill_time(node))

    def _is_slow(self, node: Node) -> bool:
        is_in_notice = self._get_notice_end_time(node) > self.latest_kill_time_s and node.owner is None
        return is_in_notice or self._get_slow_time(node) <= self.ledger.now_s

    def _get_notice_end_time(self, node: Node) -> float:
        """Return the earliest SIGKILL for a queue entry: only its whole `grace_s` limits a notice period."""
        state, grace_s = node.state, self.demand.grace_s
        if self.demand.kind != "entry":
            return -math.inf
        if isinstance(state, Fenced):
            return min(state.kill_time_s, state.signal_time_s + grace_s)
        if pilot := self.ledger.get_reclaimable_pilot(node):
            time_s = self.ledger.now_s + min(pilot.record.spec.notice_s, grace_s)
            if isinstance(state, Reclaiming) and time_s <= state.kill_time_s + SIGNAL_DELAY_TOLERANCE_S:
                return min(time_s, state.kill_time_s)
            return time_s
        return -math.inf

    def _get_late_time(self, node: Node) -> float:
        return get_late_time(self.ledger, self.demand, node, self._get_kill_time(node))

    def _get_ending_time(self) -> float:
        """Return the latest end of an ownership for which the demand waits."""
        return max(self.start_time_s, self.ledger.now_s) + ENDING_TOLERANCE_S

    def _count_missing_nodes(self) -> int:
        return self._target_count - len(self._kill_times_s)

    def _take_batch(self, batch: Batch, kill_time_s: float, max_count: int) -> int:
        """Take up to `max_count` of its unclaimed nodes within the quota, and return how many."""
        pool = self.claims.get_pool(batch[0])
        if (max_count := min(max_count, self.quotas.get(pool, 0))) <= 0:
            return 0
        if batch := [*itertools.filterfalse(self.claims.demand_ids.__contains__, batch)][:max_count]:
            self.quotas[pool] -= len(batch)
            kill_time_s = max(kill_time_s, self._get_notice_end_time(batch[0]))
            self._kill_times_s.update(zip(batch, itertools.repeat(kill_time_s)))
            self._batches.append(batch)
            self.claims.add_batch(batch, self.demand.id)
        return len(batch)

    def _take_batches(self, batches: Iterable[Batch]) -> None:
        """Take nodes that need no reclaim."""
        missing_count = self._count_missing_nodes()
        for batch in batches if missing_count > 0 else ():
            kill_time_s = NO_KILL if batch[0].owner else self.latest_kill_time_s
            if (missing_count := missing_count - self._take_batch(batch, kill_time_s, missing_count)) <= 0:
                return

    def _take_nodes(self, nodes: list[Node]) -> None:
        if nodes and self._count_missing_nodes() > 0:
            self._take_batches(self.claims.split_batches(nodes))

    def _take_idle_nodes(self) -> None:
        """Take clean nodes that no demand had and no pilot is offered. Scarce ones come last."""
        for pool, members in self.timeline.list_available_subsets("clean", self._get_ending_time()):
            if (missing_count := self._count_missing_nodes()) <= 0:
                return
            if (count := min(missing_count, self.quotas.get(pool, 0))) > 0:
                nodes = (
                    node
                    for node in self.claims.iterate_unclaimed_nodes(members)
                    if node.offer is None and not (node.demand_id and self.claims.has_previous_demand(node))
                )
                if batch := list(itertools.islice(nodes, count)):
                    self._take_batch(batch, self.latest_kill_time_s, count)

    def _iterate_batches(self, status: Status) -> Iterator[Batch]:
        """Yield the nodes of `status` that are available at the start. Scarce ones come last."""
        for pool, members in self.timeline.list_available_subsets(status, self._get_ending_time()):
            nodes = self.claims.iterate_unclaimed_nodes(members)
            while self.quotas.get(pool, 0) > 0 and (
                part := list(itertools.islice(nodes, max(self._count_missing_nodes(), MIN_READ_NODE_COUNT)))
            ):
                yield from self.claims.split_batches(part)

    def _take_unowned_nodes(self, status: Status, foreign_nodes: list[Node]) -> list[Node]:
        """Take offered nodes last, and return slow ones.

        Add those of other demands to `foreign_nodes`, after those whose notice ends after the latest SIGKILL.
        """
        offered_nodes, slow_nodes, notified_nodes = list[Node](), list[Node](), list[Node]()

        def iterate_uncontested_batches() -> Iterator[Batch]:
            for batch in self._iterate_batches(status):
                if status == "emptying" and self._is_unlikely_in_time(batch[0]):
                    slow_nodes.extend(batch)
                elif self.claims.has_previous_demand(batch[0]):
                    foreign_nodes.extend(batch)
                elif self._get_notice_end_time(batch[0]) > self.latest_kill_time_s:
                    notified_nodes.extend(batch)
                else:
                    offered_nodes.extend(node for node in batch if node.offer is not None)
                    if unoffered_nodes := [node for node in batch if node.offer is None]:
                        yield unoffered_nodes

        if self._count_missing_nodes() <= 0:
            return []
        if status == "clean":
            self._take_idle_nodes()
        self._take_batches(iterate_uncontested_batches())
        self._take_nodes(offered_nodes)
        foreign_nodes[:0] = notified_nodes
        return sorted(slow_nodes, key=lambda node: node.expected_empty_time_s)

    def _is_unlikely_in_time(self, node: Node) -> bool:
        """Return whether an urgent request prefers a victim to this node of a former owner."""
        if self.demand.kind != "urgent" or not self._is_slow(node):
            return self._get_late_time(node) <= self.ledger.now_s
        return not self.ledger.now_s <= node.expected_empty_time_s <= self.latest_kill_time_s

    def _get_source(self, pilot: Pilot) -> Source | None:
        return self.claims.create_source(pilot, self.timeline.get_allowance(pilot), self.quotas)

    def _get_earliest_kill_time(self) -> float:
        return max(self.ledger.now_s, min(self.start_time_s, self.latest_kill_time_s))

    def _take_victim_batch(self, batch: Batch, pilot: Pilot, kill_time_s: float) -> None:
        if pilot not in self._sources:
            self._sources[pilot] = self._get_source(pilot)
        source, pool = self._sources[pilot], self.claims.get_pool(batch[0])
        if source and pool in source.max_counts:
            max_count = min(source.max_count, source.max_counts[pool], self._count_missing_nodes())
            count = self._take_batch(batch, kill_time_s, max_count)
            source.max_count -= count
            source.max_counts[pool] -= count

    def _take_victims(self, batches: list[Batch]) -> None:
        """Keep nodes that are being reclaimed, with their kill times if those are within the new bounds.

        Those that were taken instead of a victim, because they end by themselves, come first.
        """
        self._take_batches(batch for batch in batches if not self._is_victim(batch[0]))
        earliest_time_s = (
            self._get_earliest_kill_time() if self.start_time_s > self.ledger.now_s else -math.inf
        )
        for batch in batches:
            pilot = self.ledger.get_reclaimable_pilot(node := batch[0])
            if pilot is None or not self._is_victim(node) or self._count_missing_nodes() <= 0:
                continue
            if isinstance(node.state, Reclaiming):
                time_s = node.state.kill_time_s
            else:  # Its notice period has not begun.
                time_s = max(self._deferred_times_s[node], self.ledger.now_s + pilot.record.spec.notice_s)
            self._take_victim_batch(batch, pilot, min(max(time_s, earliest_time_s), self.latest_kill_time_s))

    def _take_any_clean_nodes(self, own_batches: list[Batch]) -> None:
        """Prefer clean nodes to those that are still emptying, also if a later demand has them."""
        self._target_count = self.node_count
        self._take_batches(own_batches)
        foreign_nodes: list[Node] = []
        self._take_unowned_nodes("clean", foreign_nodes)
        self._take_nodes(foreign_nodes)
        self._take_from_unfinished_demands(lambda node: node.is_clean)

    def _take_from_unfinished_demands(self, is_suitable: Callable[[Node], bool]) -> None:
        for node in list(self.claims.unfinished_nodes) if self._count_missing_nodes() > 0 else ():
            if self._count_missing_nodes() <= 0:
                return
            has_quota = self.quotas.get(self.claims.get_pool(node), 0) > 0
            if has_quota and node not in self._avoided_nodes and is_suitable(node):
                self.claims.remove_node(node)
                self._take_node_or_victim(node)

    def _take_node_or_victim(self, node: Node) -> None:
        if node.end_time_s <= self._get_ending_time():
            self._take_nodes([node])
        elif pilot := self.ledger.get_reclaimable_pilot(node):
            self._sources.pop(pilot, None)
            times_s = self.ledger.now_s, self._get_earliest_kill_time(), self.latest_kill_time_s
            self._take_victim_batch([node], pilot, compute_kill_time(*times_s, pilot.record.spec.notice_s))
        elif self.timeline.is_urgent and (job := self.ledger.preemptible_jobs.get(node.owner or "")):
            self._take_job_nodes(job, [node])

    def _take_job_nodes(self, job: Run, nodes: Iterable[Node]) -> None:
        times_s = self.ledger.now_s, self._get_earliest_kill_time(), self.latest_kill_time_s
        kill_time_s = compute_kill_time(*times_s, get_preemption_notice(job))
        for node in nodes:
            self._take_batch([node], kill_time_s, self._count_missing_nodes())

    def _create_search(self) -> VictimSearch:
        context = self.ledger, self.plan.partition, self.claims, self.quotas
        return VictimSearch(*context, self._get_source, self.timeline.list_exempt_pilots())

    def _list_idle_supplies(self) -> list[Supply]:
        demands = self.ledger.handoffs.values()
        taken_nodes = set(self.claims.demand_ids).union(*(handoff.nodes.values() for handoff in demands))
        subsets = self.timeline.list_available_subsets("clean", self._get_ending_time())
        supplies = (
            Supply(nodes, min(self.quotas[pool], len(nodes) - len(taken_nodes.intersection(nodes))))
            for pool, nodes in subsets
            if self.quotas.get(pool, 0) > 0
        )
        return [supply for supply in supplies if supply.node_count]

    def _return_nodes(self, nodes: list[Node]) -> None:
        for batch in self.claims.split_batches(nodes):
            self.claims.remove_batch(batch)
            self.quotas[self.claims.get_pool(batch[0])] += len(batch)
        for node in nodes:
            del self._kill_times_s[node]
        batches = ([node for node in batch if node in self._kill_times_s] for batch in self._batches)
        self._batches, self._sources = list(filter(None, batches)), {}

    def _pack_nodes(self, key: str) -> float:
        """Exchange its new nodes for ones with fewer values of the label `key`, and return the added waste.

        It kills only if the new nodes include victims, and no later than those.
        """
        ledger, kill_times_s = self.ledger, self._kill_times_s
        times_s = {
            node: time_s
            for node, time_s in kill_times_s.items()
            if node.demand_id is None and node.owner not in ledger.preemptible_jobs
        }
        if not times_s or (value_count := count_values(kill_times_s, key)) == 1:
            return 0.0
        nodes, victims = list(times_s), [node for node in times_s if self._is_killed(node)]
        self._return_nodes(nodes)
        packer, held_count = LabelPacker(ledger, key, nodes), len(kill_times_s)
        if (kill_time_s := max(map(times_s.__getitem__, victims), default=NO_KILL)) != NO_KILL:
            is_entry = self.demand.kind == "entry"
            latest_time_s = ledger.now_s + self.demand.grace_s if is_entry else self.latest_kill_time_s
            packer.set_victims(*self._create_search().list_candidates(len(nodes), kill_time_s, latest_time_s))
        max_cost = packer.compute_max_cost(cheapest_cost := packer.sum_costs(victims))
        ending_nodes = {n: None for n in nodes if not n.is_clean and (not n.owner or times_s[n] == NO_KILL)}

        def take_nodes(node_sets: Iterable[Collection[Node]]) -> None:
            for members in itertools.takewhile(lambda _: self._count_missing_nodes() > 0, node_sets):
                if batch := [n for n in members if n.demand_id is None and n not in self._avoided_nodes]:
                    if batch[0] not in ending_nodes and (pilot := ledger.get_reclaimable_pilot(batch[0])):
                        self._take_victim_batch(batch, pilot, kill_time_s)
                    else:
                        self._take_batches([batch])

        for _ in range(MAX_PACKING_ROUND_COUNT):  # A pilot's minimum can leave a round short.
            if (missing_count := self._count_missing_nodes()) > 0:
                supplies = self._list_idle_supplies()
                supplies += (Supply([node], 1) for node in ending_nodes if node not in kill_times_s)
                spent_owners = [
                    p.owner for p, source in self._sources.items() if not (source and source.max_count)
                ]
                take_nodes(
                    packer.iterate_replacements(
                        supplies, list(kill_times_s), spent_owners, missing_count, max_cost
                    )
                )
        take_nodes([node] for node in nodes)
        new_nodes = list(kill_times_s)[held_count:]
        cost = packer.sum_costs(filter(self._is_killed, new_nodes))
        if (
            len(new_nodes) == len(nodes)
            and cost <= max_cost
            and count_values(kill_times_s, key) < value_count
        ):
            return max(0.0, cost - cheapest_cost)
        self._return_nodes(new_nodes)
        for node, time_s in times_s.items():
            self._take_batch([node], time_s, 1)
        return 0.0

    def _take_new_victims(self, fallback_nodes: list[Node]) -> float:
        """Return their expected waste. `fallback_nodes` are taken after them, but before any job."""
        if self._count_missing_nodes() <= 0:
            return 0.0
        kept_times_s = (  # The demand cannot start before these nodes' owners have ended.
            min(self._get_kill_time(batch[0]), self.latest_kill_time_s)
            for batch in self._batches
            if batch[0].owner is not None
        )
        victims = self._create_search().select_victims(
            self._count_missing_nodes(),
            max(self._get_earliest_kill_time(), max(kept_times_s, default=-math.inf)),
            self.latest_kill_time_s,
            sum(batch[0].description.slots * len(batch) for batch in self._batches),
        )
        if self._take_ending_nodes(victims.kill_times_s) or self._take_jobs(victims, fallback_nodes):
            return self._take_new_victims(fallback_nodes)
        self.claims.add_victims(victims.kill_times_s, victims.counts, self.demand.id)
        for counts in victims.counts.values():
            for pool, count in counts.items():
                self.quotas[pool] -= count
        kill_times_s, batches = victims.kill_times_s, defaultdict(list)
        if self.demand.kind == "entry":
            kill_times_s = {node: max(t, self._get_notice_end_time(node)) for node, t in kill_times_s.items()}
        for node, time_s in kill_times_s.items():
            batches[time_s].append(node)
        self._kill_times_s.update(kill_times_s)
        self._batches += batches.values()
        self._sources.clear()
        return victims.waste_slot_s

    def _take_jobs(self, victims: Victims, fallback_nodes: list[Node]) -> bool:
        """Take preemptible jobs if `victims` do not suffice, and return True if any is.

        A job yields all its nodes, so they then replace as many of `victims` as they can.
        """
        if not self.timeline.preemptible_counts:
            return False
        claims, quotas = self.claims, Counter(self.quotas)
        other_counts = claims.count_by_pool(
            node
            for node in (*victims.kill_times_s, *fallback_nodes)
            if node.is_usable and node.owner not in self.ledger.preemptible_jobs
        )
        count = self.node_count - len(self._kill_times_s) - (other_counts & quotas).total()
        missing_count = self._count_missing_nodes()
        for job in select_jobs(self.ledger, claims, quotas - other_counts, count) if count > 0 else ():
            self._take_job_nodes(job, sorted(job.nodes.values(), key=lambda n: n.demand_id != self.demand.id))
        return self._count_missing_nodes() < missing_count

    def _take_ending_nodes(self, kill_times_s: dict[Node, float]) -> bool:
        """Take firm nodes that end before these victims would be killed, and return True if any is."""
        missing_count, ending_time_s = self._count_missing_nodes(), self._get_ending_time()
        last_time_s = max(kill_times_s.values(), default=-math.inf)
        if last_time_s <= ending_time_s or self.demand.kind != "urgent":
            return False
        subsets = self.timeline.list_available_subsets("firm", last_time_s)
        later_times_s = {n: t for n, t in kill_times_s.items() if t > ending_time_s} if subsets else {}
        times_by_pool: dict[Pool, list[float]] = {}
        for node in sorted(later_times_s, key=later_times_s.__getitem__):
            times_by_pool.setdefault(self.claims.get_pool(node), []).append(later_times_s[node])
        for pool, members in subsets:
            times_s = times_by_pool.get(pool, [])
            for node in self.claims.iterate_unclaimed_nodes(members) if times_s else ():
                if not times_s or node.end_time_s > times_s[-1]:
                    break
                if node.demand_id in (None, self.demand.id) and self._take_batch([node], NO_KILL, 1):
                    times_s.pop()
        return self._count_missing_nodes() < missing_count


def _count_nodes(batches: Iterable[Batch]) -> int:
    return sum(map(len, batches))
