"""Turns a demand's counts by pool into named nodes. It keeps the nodes of the previous plan where it can."""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Clean, Fenced, Granted, Reclaiming, Revoked
from nodelease.scheduler.planning.availability import Status
from nodelease.scheduler.planning.claims import Claims, Source
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.lateness import get_late_time, get_slow_time
from nodelease.scheduler.planning.pools import Pool, PoolCounts
from nodelease.scheduler.planning.results import NO_KILL, Assignment, Plan
from nodelease.scheduler.planning.timeline import ENDING_TOLERANCE_S, Timeline
from nodelease.scheduler.planning.victims import VictimSearch, compute_kill_time

# Substitutes fail as often as the nodes that they replace, and each round costs time.
FAILURES_PER_SPARE_NODE = 3
# With less time until the cutoff, a slow substitute could not be replaced in turn, so each gets spares.
LAST_ROUND_S = 3.0
LAST_ROUND_SPARES_PER_FAILURE = 2
EXTRA_SUBSTITUTE_COUNT = 8  # Beyond one for each node. If all are slow, more would only kill more tasks.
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
    _target_count: int = 0
    _sources: dict[Pilot, Source | None] = field(default_factory=dict)
    _deferred_times_s: dict[Node, float] = field(default_factory=dict)  # As in `Handoff.deferred_victims`.
    _avoided_nodes: set[Node] = field(default_factory=set)  # They do not answer, or cannot run the command.

    def select_nodes(self, *, may_reclaim: bool = True) -> Assignment:
        """No task is killed unless the nodes suffice for `demand.min_node_count`."""
        ledger, demand, now_s = self.ledger, self.demand, self.ledger.now_s
        handoff = ledger.handoffs.get(demand.id)
        previous = handoff.assignment if handoff else None
        assignment = Assignment(demand, self.plan.partition, self.start_time_s, self._kill_times_s)
        previous_nodes = self.claims.release_previous_nodes(demand.id)
        overdue_nodes = handoff.list_overdue_nodes() if handoff else []
        if handoff:
            self._deferred_times_s = handoff.deferred_victims
            self._avoided_nodes = {*overdue_nodes, *handoff.unable_nodes}
        hidden_nodes = self.claims.hide_nodes(self._avoided_nodes)
        clean, emptying, slow, late, victims = self._classify_nodes(previous_nodes)
        if previous and previous.start_time_s > max(self.start_time_s, now_s):
            victims = []  # They were the cheapest at another time.
        elif previous:
            assignment.ready_time_s = previous.ready_time_s
        failure_count = len(late) + (handoff.failure_count if handoff else 0)
        spare_count = failure_count // FAILURES_PER_SPARE_NODE if demand.kind == "urgent" else 0
        is_overdue = now_s >= demand.last_kill_time_s + ledger.timeouts.substitution_timeout_s
        if handoff and (handoff.failure_count or is_overdue) and demand.cutoff_time_s < now_s + LAST_ROUND_S:
            self._take_any_clean_nodes(clean)
            lost_count = min(handoff.failure_count, self._count_missing_nodes())
            spare_count = max(spare_count, LAST_ROUND_SPARES_PER_FAILURE * lost_count) if lost_count else 0
        if late and now_s + 2 * ledger.timeouts.substitution_timeout_s > demand.last_reclaim_time_s:
            spare_count = max(spare_count, failure_count)  # No further round could follow this one.

        self._target_count = self.node_count + spare_count
        self._take_nodes(clean)
        self._take_nodes(emptying)
        reclaimed_count = sum(node not in self._deferred_times_s for node in victims)
        if len(self._kill_times_s) + len(slow) + reclaimed_count >= self.node_count:
            self._target_count = self.node_count
        foreign_nodes: list[Node] = []
        self._take_unowned_nodes("clean", foreign_nodes)
        self._take_nodes(foreign_nodes if late else ())
        self._take_nodes(slow)
        slow = self._take_unowned_nodes("emptying", foreign_nodes)
        self._take_nodes(itertools.chain(self._iterate_nodes("firm"), self._iterate_nodes("reclaimable")))
        self._take_victims(victims)
        self._take_nodes(foreign_nodes)  # After its own victims, or the other demand would need new ones.
        if late:  # The next demand has more time to replace them.
            self._take_from_unfinished_demands(lambda node: node.is_clean)
        self._target_count = min(self._target_count, get_max_node_count(self.node_count) - len(late))
        if may_reclaim and sum(node.is_clean for node in self._kill_times_s) < self.node_count:
            assignment.waste_slot_s = self._take_new_victims()
        if late and may_reclaim:
            self._target_count = self.node_count
            self._take_from_unfinished_demands(lambda node: node.owner is not None)
        self._target_count = self.node_count - len(late)
        self._take_from_unfinished_demands(
            lambda node: may_reclaim if node.owner else node.is_clean or self._get_late_time(node) > now_s
        )
        self._take_nodes(slow)
        self.claims.reveal_nodes(hidden_nodes)
        for node in overdue_nodes:
            if self._count_missing_nodes() > 0 and node.is_usable and (may_reclaim or not node.owner):
                self._take_node_or_victim(node)
        self._target_count = get_max_node_count(self.node_count)
        self._take_nodes(late)
        self._finish_assignment(assignment)
        return assignment

    def select_victims_only(self) -> tuple[Assignment, list[Node]]:
        """For a distant start: hold only victims, and return the other nodes that the demand counts on."""
        assignment, earliest_time_s = self.select_nodes(), self._get_earliest_kill_time()
        other_nodes = []
        for node, kill_time_s in list(assignment.kill_times_s.items()):
            # A node that empties early in its notice period would be fenced again if its pilot got it back.
            is_in_notice = isinstance(node.state, Revoked) and node.state.kill_time_s >= earliest_time_s
            if not (is_in_notice and node.demand_id == self.demand.id) and (
                node.owner is None or kill_time_s == NO_KILL
            ):
                del assignment.kill_times_s[node]
                other_nodes.append(node)
        # Victims that were named by different plans end together: an earlier one would only idle.
        victims = [node for node in assignment.kill_times_s if node.owner]
        latest_time_s = max(map(assignment.kill_times_s.__getitem__, victims), default=NO_KILL)
        assignment.kill_times_s.update(dict.fromkeys(victims, latest_time_s))
        return assignment, other_nodes

    def _finish_assignment(self, assignment: Assignment) -> None:
        now_s, kill_times_s = self.ledger.now_s, self._kill_times_s
        groups: dict[tuple[float, float], list[Node]] = {}  # The nodes of one become slow and late together.
        for node in kill_times_s:
            if not isinstance(node.state, Clean):
                groups.setdefault((self._get_kill_time(node), node.expected_empty_time_s), []).append(node)
        occupied_nodes = [nodes[0] for nodes in groups.values()]
        late_times_s = list(map(self._get_late_time, occupied_nodes))
        late_count = sum(len(n) for n, s in zip(groups.values(), late_times_s, strict=True) if s == -math.inf)
        victims = [node for node, time_s in kill_times_s.items() if node.owner and time_s != NO_KILL]
        if len(kill_times_s) - late_count < min(self.demand.min_node_count, self.node_count):
            for node in victims:
                del kill_times_s[node]
                self.claims.remove_node(node)
            victims, assignment.waste_slot_s = [], 0.0
        fenced_times_s = [node.state.kill_time_s for node in kill_times_s if isinstance(node.state, Fenced)]
        assignment.ready_time_s = max(
            self.start_time_s,
            min(self.latest_kill_time_s, max([assignment.ready_time_s, *fenced_times_s])),
            *map(kill_times_s.__getitem__, victims),
            *(
                n.end_time_s
                for n in occupied_nodes
                if n.owner and n.end_time_s > self._get_ending_time() and kill_times_s.get(n) == NO_KILL
            ),
        )
        self.plan.limit_validity(
            self.demand, now_s, self.start_time_s, *late_times_s, *map(self._get_slow_time, occupied_nodes)
        )

    def _classify_nodes(self, nodes: list[Node]) -> tuple[list[Node], ...]:
        clean, emptying, slow, late = [], [], [], []
        victims: list[Node] = []
        for node in nodes:
            state = node.state
            if node in self._avoided_nodes or not self.quotas.get(self.claims.get_pool(node)):
                continue
            if isinstance(state, Clean):
                clean.append(node)
            elif isinstance(state, Granted) and state.end_time_s > self._get_ending_time():
                is_ending = self.demand.kind == "urgent" and state.end_time_s <= self.latest_kill_time_s
                victims += [node] if is_ending or self._is_victim(node) else []
            elif self._get_late_time(node) <= self.ledger.now_s:
                late.append(node)
            elif self._is_slow(node):
                slow.append(node)
            else:
                emptying.append(node)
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

    def _take_node(self, node: Node, kill_time_s: float) -> bool:
        pool = self.claims.get_pool(node)
        if self.quotas.get(pool, 0) <= 0 or node in self.claims.demand_ids:
            return False
        self.quotas[pool] -= 1
        self._kill_times_s[node] = max(kill_time_s, self._get_notice_end_time(node))
        self.claims.add_node(node, self.demand.id)
        return True

    def _take_nodes(self, nodes: Iterable[Node]) -> None:
        """Take nodes that need no reclaim."""
        if self._count_missing_nodes() > 0:
            for node in nodes:
                kill_time_s = NO_KILL if node.owner else self.latest_kill_time_s
                if self._take_node(node, kill_time_s) and self._count_missing_nodes() <= 0:
                    return

    def _iterate_nodes(self, status: Status) -> Iterator[Node]:
        """Yield the nodes of `status` that are available at the start. Scarce ones come last."""
        for pool, members in self.timeline.list_available_subsets(status, self._get_ending_time()):
            for node in self.claims.iterate_unclaimed_nodes(members) if self.quotas.get(pool, 0) > 0 else ():
                if self.quotas[pool] <= 0:
                    break
                yield node

    def _take_unowned_nodes(self, status: Status, foreign_nodes: list[Node]) -> list[Node]:
        """Take offered nodes last, and return slow ones.

        Add those of other demands to `foreign_nodes`, after those whose notice ends after the latest SIGKILL.
        """
        offered_nodes, slow_nodes, notified_nodes = [], [], []

        def iterate_uncontested_nodes() -> Iterator[Node]:
            for node in self._iterate_nodes(status):
                if status == "emptying" and self._is_unlikely_in_time(node):
                    slow_nodes.append(node)
                elif self.claims.has_previous_demand(node):
                    foreign_nodes.append(node)
                elif self._get_notice_end_time(node) > self.latest_kill_time_s:
                    notified_nodes.append(node)
                elif node.offer is None:
                    yield node
                else:
                    offered_nodes.append(node)

        self._take_nodes(iterate_uncontested_nodes())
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

    def _take_victim(self, node: Node, pilot: Pilot, kill_time_s: float) -> None:
        if pilot not in self._sources:
            self._sources[pilot] = self._get_source(pilot)
        source, pool = self._sources[pilot], self.claims.get_pool(node)
        is_allowed = source is not None and source.max_count > 0 and source.max_counts.get(pool, 0) > 0
        if source and is_allowed and self._take_node(node, kill_time_s):
            source.max_count -= 1
            source.max_counts[pool] -= 1

    def _take_victims(self, nodes: list[Node]) -> None:
        """Keep nodes that are being reclaimed, with their kill times if those are within the new bounds.

        Those that were taken instead of a victim, because they end by themselves, come first.
        """
        self._take_nodes(node for node in nodes if not self._is_victim(node))
        earliest_time_s = (
            self._get_earliest_kill_time() if self.start_time_s > self.ledger.now_s else -math.inf
        )
        for node in nodes:
            pilot = self.ledger.get_reclaimable_pilot(node)
            if pilot is None or not self._is_victim(node) or self._count_missing_nodes() <= 0:
                continue
            if isinstance(node.state, Reclaiming):
                time_s = node.state.kill_time_s
            else:  # Its notice period has not begun.
                time_s = max(self._deferred_times_s[node], self.ledger.now_s + pilot.record.spec.notice_s)
            self._take_victim(node, pilot, min(max(time_s, earliest_time_s), self.latest_kill_time_s))

    def _take_any_clean_nodes(self, own_nodes: list[Node]) -> None:
        """Prefer clean nodes to those that are still emptying, also if a later demand has them."""
        self._target_count = self.node_count
        self._take_nodes(own_nodes)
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
            self._take_victim(node, pilot, compute_kill_time(*times_s, pilot.record.spec.notice_s))

    def _take_new_victims(self) -> float:
        """Return their expected waste."""
        if self._count_missing_nodes() <= 0:
            return 0.0
        ledger = self.ledger
        kept_times_s = (
            time_s for node, time_s in self._kill_times_s.items() if node.owner and time_s != NO_KILL
        )
        search = VictimSearch(
            ledger,
            self.plan.partition,
            self.claims,
            self.quotas,
            self._get_source,
            self.timeline.list_exempt_pilots(),
        )
        victims = search.select_victims(
            self._count_missing_nodes(),
            max(self._get_earliest_kill_time(), max(kept_times_s, default=-math.inf)),
            self.latest_kill_time_s,
            sum(node.description.slots for node in self._kill_times_s),
        )
        if self._take_ending_nodes(victims.kill_times_s):
            return self._take_new_victims()
        self.claims.add_victims(victims.kill_times_s, victims.counts, self.demand.id)
        self._kill_times_s.update(victims.kill_times_s)
        for counts in victims.counts.values():
            for pool, count in counts.items():
                self.quotas[pool] -= count
        for node, time_s in victims.kill_times_s.items() if self.demand.kind == "entry" else ():
            self._kill_times_s[node] = max(time_s, self._get_notice_end_time(node))
        self._sources.clear()
        return victims.waste_slot_s

    def _take_ending_nodes(self, kill_times_s: dict[Node, float]) -> bool:
        """Take firm nodes that end before these victims would be killed, and return True if any is."""
        missing_count, ending_time_s = self._count_missing_nodes(), self._get_ending_time()
        later_times_s = {node: time_s for node, time_s in kill_times_s.items() if time_s > ending_time_s}
        if not later_times_s or self.demand.kind != "urgent":
            return False
        times_by_pool: dict[Pool, list[float]] = {}
        for node in sorted(later_times_s, key=later_times_s.__getitem__):
            times_by_pool.setdefault(self.claims.get_pool(node), []).append(later_times_s[node])
        for pool, members in self.timeline.list_available_subsets("firm", max(later_times_s.values())):
            times_s = times_by_pool.get(pool, [])
            for node in self.claims.iterate_unclaimed_nodes(members) if times_s else ():
                if not times_s or node.end_time_s > times_s[-1]:
                    break
                if node.demand_id in (None, self.demand.id) and self._take_node(node, NO_KILL):
                    times_s.pop()
        return self._count_missing_nodes() < missing_count
