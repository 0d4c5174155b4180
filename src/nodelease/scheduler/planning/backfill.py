"""The queue of batch jobs and pilots: priority order, a planned start for its head, and backfill."""

import itertools
import math
from collections import Counter, defaultdict

from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Reclaiming, Revoked
from nodelease.scheduler.planning.bookings import Booking, distribute_nodes
from nodelease.scheduler.planning.claims import Claims
from nodelease.scheduler.planning.demands import Demand, create_entry_demand
from nodelease.scheduler.planning.failed_starts import FailedStarts
from nodelease.scheduler.planning.pools import Pool, PoolCounts
from nodelease.scheduler.planning.preemptions import get_preemption_notice
from nodelease.scheduler.planning.queue_timelines import QueueTimelines, get_required_headroom
from nodelease.scheduler.planning.results import CONTINUATION_DELAY_S, NO_KILL, Assignment, Plan, QueueHead
from nodelease.scheduler.planning.selection import NodeSelector
from nodelease.scheduler.planning.shifts import ShiftableTimeline
from nodelease.scheduler.planning.urgent import MAX_IDLE_HOLD_S

MAX_BACKFILL_DEPTH = 1000  # Entries for which one plan searches a start. `FailedStarts` skips others.
MAX_STARTING_NODE_COUNT = 15_000  # Of entries that start together. It bounds the duration of a step.
GRACE_FRACTIONS = (1.0, 0.25, 0.0)  # Before the head's start, the grace can shrink to the victims' notice.


class QueuePlanner:
    """Starts every entry that can start without delaying the first one that cannot."""

    def __init__(
        self, ledger: Ledger, plan: Plan, claims: Claims, urgent_timeline: ShiftableTimeline
    ) -> None:
        self._ledger, self._plan, self._claims, self._now_s = ledger, plan, claims, ledger.now_s
        self.timelines = QueueTimelines(
            ledger, ShiftableTimeline(ledger, plan.partition, is_urgent=False), urgent_timeline
        )
        self.idle_head_counts: Counter[Pool] = Counter()  # Idle nodes that the head needs within its grace.
        allowances = self.timelines.supply.allowances
        self._surplus_counts = {
            pilot: Counter(allowances.get(pilot, {})) for pilot in ledger.running_pilots.values()
        }
        for assignment in plan.assignments.values() if ledger.demands["entry"] else ():
            self._book_urgent_nodes(assignment)

    def _book_urgent_nodes(self, assignment: Assignment) -> None:
        """Remove each node of an imminent request from the supply, from when it would be a part of it."""
        ledger, supply, demand = self._ledger, self.timelines.supply, assignment.demand
        start_time_s = max(assignment.start_time_s, self._now_s)
        end_time_s = self.timelines.get_end_time(demand, max(assignment.ready_time_s, start_time_s))
        counts: dict[float, Counter[Pool]] = defaultdict(Counter)
        groups: dict[tuple[int, str | None, Pilot | None], list[Node]] = defaultdict(list)
        kinds = ledger.availability.kinds
        for node in assignment.kill_times_s:
            groups[id(kinds[node]), node.preferred_pilot, ledger.get_reclaimable_pilot(node)].append(node)
        for (_, preferred_name, owner), nodes in groups.items():
            pool, count = self._claims.get_pool(nodes[0]), len(nodes)
            if owner and preferred_name is None:  # A pilot loses its surplus first, in whichever pool.
                surplus_counts = Counter(distribute_nodes(self._surplus_counts[owner], count, {pool: count}))
                self._surplus_counts[owner] -= surplus_counts
                counts[start_time_s] += surplus_counts
                count -= surplus_counts.total()
            if count:
                pilot = ledger.pilots.get(preferred_name or "") or owner
                counts[max(start_time_s, pilot.end_time_s) if pilot else start_time_s][pool] += count
        for time_s, pool_counts in counts.items():
            if time_s < end_time_s and pool_counts:
                supply.add_booking(Booking(demand, time_s, end_time_s, dict(pool_counts)))

    def plan_entries(self, entries: list[Demand]) -> None:
        """`entries` are in the order of the queue."""
        plan, timelines = self._plan, self.timelines
        starting = sorted(self._ledger.starting_entries.values(), key=lambda demand: demand.queue_position)
        for demand in starting:
            self._claims.protect_previous_nodes(demand.id)
        holds = {}
        for _, group in itertools.groupby(sorted(starting, key=self._is_exempt), key=self._is_exempt):
            demands = list(group)
            holds.update({demand: self._hold_previous_nodes(demand) for demand in demands})
            for demand in itertools.filterfalse(self._is_backfilled, demands):
                self._continue_start(demand, holds.pop(demand))
        self._book_restarts()
        free_count, starting_count = self._count_free_nodes(), sum(demand.node_count for demand in starting)
        failed_starts, search_count = FailedStarts(self._ledger, timelines.supply), 0
        for demand in entries:
            if search_count >= MAX_BACKFILL_DEPTH or (plan.head and not free_count):
                break
            if (
                (plan.head and demand.node_count > free_count)
                or demand.id in plan.assignments
                or demand in holds
            ):
                continue
            if failed_starts.is_ruled_out(demand, self._now_s if plan.head else math.inf):
                continue
            search_count += 1
            can_start = demand.node_count <= free_count and not self._takes_headroom_of_head(demand)
            is_throttled = starting_count > 0 and starting_count + demand.node_count > MAX_STARTING_NODE_COUNT
            if can_start and not is_throttled and self._start_entry(demand):
                free_count, starting_count = self._count_free_nodes(), starting_count + demand.node_count
                continue
            failed_starts.add_entry(demand)
            if plan.head is None and (head := timelines.find_head(demand)):
                plan.head = head
                timelines.add_bookings(demand, head.due_time_s, head.due_time_s, head.counts)
        for (
            demand,
            bookings,
        ) in holds.items():  # After the head, so that they exchange no node for one of its.
            self._continue_start(demand, bookings)
        assignments = [a for a in plan.assignments.values() if a.demand.kind == "entry"]
        if any(get_required_headroom(self._ledger, assignment.demand) for assignment in assignments):
            for assignment in assignments:  # The others could not start after one that takes the headroom.
                assignment.is_deferred = self._is_exempt(assignment.demand)
        if plan.head:
            self._reclaim_for_head(plan.head)

    def _book_restarts(self) -> None:
        """A run is a demand only once its ranks have stopped. Until then, its nodes are held for it."""
        ledger, claims = self._ledger, self._claims
        for run in ledger.list_restarting_runs():
            demand = create_entry_demand(ledger.config, run)
            if run.record.urgent:
                nodes = filter(None, map(ledger.nodes.get, run.record.nodes))
                counts = claims.count_by_pool(node for node in nodes if node not in claims.demand_ids)
                self.timelines.add_bookings(demand, self._now_s, self._now_s, dict(counts))
            elif head := self.timelines.find_head(demand):
                self.timelines.add_bookings(demand, head.due_time_s, head.due_time_s, head.counts)
            for node in filter(None, map(ledger.nodes.get, run.record.nodes)):
                if node.owner is None and node not in claims.demand_ids:
                    claims.add_node(node, demand.id)

    def _is_backfilled(self, demand: Demand) -> bool:
        head = self._ledger.plan and self._ledger.plan.head
        return bool(head and head.demand.queue_position < demand.queue_position)

    def _is_exempt(self, demand: Demand) -> bool:
        """Return whether `demand` holds nodes firmly, and need not leave the headroom."""
        return demand.firm_node_count > 0 and not get_required_headroom(self._ledger, demand)

    def _takes_headroom_of_head(self, demand: Demand) -> bool:
        """An entry that is exempt from the headroom would delay a head that is not."""
        head, ledger = self._plan.head, self._ledger
        return (
            head is not None
            and self._is_exempt(demand)
            and get_required_headroom(ledger, head.demand) > 0
            and self.timelines.get_end_time(demand, self._now_s + demand.grace_s) > head.due_time_s
        )

    def _count_free_nodes(self) -> int:
        supply = self.timelines.supply
        return sum(supply.count_by_pool(supply.list_all_pools(), self._now_s, self._now_s).values())

    def _hold_previous_nodes(self, demand: Demand) -> list[tuple[ShiftableTimeline, Booking]]:
        """Keep the nodes of a starting entry from the entries that are planned before it."""
        nodes = (node for node in self._claims.list_previous_nodes(demand.id) if node.is_usable)
        counts = distribute_nodes(self._claims.count_by_pool(nodes), demand.node_count)
        times_s = self._get_previous_times(demand)
        self.timelines.keep_present_nodes(demand, *times_s, counts)
        return self.timelines.add_bookings(demand, *times_s, counts)

    def _get_previous_times(self, demand: Demand) -> tuple[float, float]:
        """A new grace would move the planned start of the next entry, so the handoff keeps its kill time."""
        handoff = self._ledger.handoffs.get(demand.id)
        if handoff and handoff.assignment:
            return handoff.assignment.start_time_s, handoff.assignment.ready_time_s
        states = (node.state for node in self._claims.list_previous_nodes(demand.id))
        kill_time_s = max(
            (s.kill_time_s for s in states if isinstance(s, Reclaiming | Revoked)), default=self._now_s
        )
        return min(kill_time_s, self._now_s), kill_time_s

    def _continue_start(self, demand: Demand, holds: list[tuple[ShiftableTimeline, Booking]]) -> None:
        for timeline, booking in holds:
            timeline.remove_booking(booking)
        if not self._assign_nodes(demand, *self._get_previous_times(demand)):
            self._claims.release_previous_nodes(demand.id)
            # The entries that were planned before it may fit on the nodes that were held for it.
            self._plan.limit_validity(None, self._now_s, self._now_s + CONTINUATION_DELAY_S)

    def _would_yield_at_once(self, demand: Demand) -> bool:
        """Return whether `demand` is a preemptible job that an advance notice would signal at its start."""
        job, timeline = self._ledger.runs.get(demand.id), self.timelines.urgent
        if job is None or not job.record.spec.is_preemptible:
            return False
        end_time_s = self._now_s + demand.grace_s + get_preemption_notice(job) + MAX_IDLE_HOLD_S
        if not any(
            b.demand.kind == "urgent" and self._now_s < b.start_time_s < end_time_s for b in timeline.bookings
        ):
            return False
        with timeline.spare_jobs():
            counts = timeline.count_by_pool(timeline.list_pools(demand, self._now_s), self._now_s, end_time_s)
        return sum(counts.values()) < demand.node_count

    def _start_entry(self, demand: Demand) -> bool:
        if self._would_yield_at_once(demand):
            return False
        grace_s, due_time_s = demand.grace_s, self._ledger.owners[demand.id].record.due_time_s
        if due_time_s is not None:
            grace_s = min(grace_s, max(0.0, due_time_s - self._now_s))
        timelines = self.timelines
        may_shift = self._plan.head is None or timelines.has_shift_budget
        find_quotas = timelines.find_quotas_by_shifts if may_shift else timelines.find_quotas
        fractions = GRACE_FRACTIONS if find_quotas(demand, self._now_s, self._now_s) else ()
        return any(self._assign_nodes(demand, self._now_s, self._now_s + f * grace_s) for f in fractions)

    def _create_selector(
        self, demand: Demand, start_time_s: float, kill_time_s: float, quotas: PoolCounts
    ) -> NodeSelector:
        return NodeSelector(
            self._ledger,
            self._plan,
            self._claims,
            self.timelines.supply,
            demand,
            start_time_s,
            max(kill_time_s, self._now_s),
            demand.node_count,
            dict(quotas),
        )

    def _assign_nodes(self, demand: Demand, start_time_s: float, kill_time_s: float) -> bool:
        claims = self._claims
        present_counts = claims.count_previous_nodes(demand.id)
        quotas = self.timelines.find_quotas_by_shifts(demand, start_time_s, kill_time_s, present_counts)
        if quotas is None:
            return False
        assignment = self._create_selector(demand, start_time_s, kill_time_s, quotas).select_nodes()
        counts = claims.count_by_pool(assignment.kill_times_s)
        # A notice period can end after `kill_time_s`. The entry may then delay the head or overlap a booking.
        is_late = _get_last_kill_time(assignment) > max(kill_time_s, self._now_s) and (
            self._plan.head is not None
            or not self.timelines.find_quotas_by_shifts(demand, start_time_s, assignment.ready_time_s, counts)
        )
        if is_late or len(assignment.kill_times_s) < demand.node_count:
            claims.remove_nodes(list(assignment.kill_times_s))
            return False
        assignment.commit_node_count = demand.node_count
        self._plan.assignments[demand.id] = assignment
        self.timelines.add_bookings(demand, start_time_s, assignment.ready_time_s, dict(counts))
        return True

    def _is_overtaken(self, head: QueueHead) -> bool:
        """Return whether a request will take the nodes that become free for the head.

        That is one that starts to hold free nodes about then, or one whose victims still run then.
        """
        hold_end_s = head.due_time_s + self._ledger.timeouts.start_margin_s + MAX_IDLE_HOLD_S
        for booking in self.timelines.urgent.bookings:
            if booking.demand.kind == "urgent" and not booking.counts.keys().isdisjoint(head.counts):
                assignment = self._plan.assignments.get(booking.demand.id)
                if assignment and any(
                    n.owner and head.due_time_s < t < NO_KILL for n, t in assignment.kill_times_s.items()
                ):
                    return True
                if (
                    self._now_s + MAX_IDLE_HOLD_S < booking.start_time_s < hold_end_s
                    and head.due_time_s < booking.end_time_s
                ):
                    return True
        return False

    def _keep_emptied_nodes(self, head: QueueHead) -> None:
        """A head whose start was interrupted after a kill keeps its empty nodes for one further grace.

        Otherwise it would kill the pilots' new tasks there each time that a request ends early.
        """
        demand, claims, handoff = head.demand, self._claims, self._ledger.handoffs.get(head.demand.id)
        if handoff is None or self._now_s >= (end_time_s := handoff.last_signal_time_s + demand.grace_s):
            return
        nodes = [
            node
            for node in claims.list_previous_nodes(demand.id)
            if node.owner is None and node.is_usable and claims.get_pool(node) in head.counts
        ]
        if nodes:
            for node in nodes:
                claims.add_node(node, demand.id)
            kill_times_s = dict.fromkeys(nodes, NO_KILL)
            self._plan.assignments[demand.id] = Assignment(
                demand, self._plan.partition, self._now_s, kill_times_s
            )
            self._plan.limit_validity(demand, self._now_s, end_time_s)

    def _reclaim_for_head(self, head: QueueHead) -> None:
        """Pilots get their whole grace before the planned start, not after it."""
        demand, due_time_s = head.demand, head.due_time_s
        self._plan.limit_validity(demand, self._now_s, due_time_s - demand.grace_s, due_time_s)
        if not due_time_s - demand.grace_s <= self._now_s < due_time_s or self._is_overtaken(head):
            self._keep_emptied_nodes(head)
            return
        quotas = {pool: count for pool, count in head.counts.items() if pool.health == "usable"}
        assignment = self._create_selector(demand, due_time_s, due_time_s, quotas).select_victims_only()
        self._plan.assignments[demand.id] = assignment
        self._plan.head = head._replace(due_time_s=max(due_time_s, _get_last_kill_time(assignment)))
        self.idle_head_counts = self._claims.count_by_pool(
            n for n in assignment.counted_nodes if n.owner is None
        )
        self._claims.remove_nodes(assignment.counted_nodes)


def _get_last_kill_time(assignment: Assignment) -> float:
    return max(
        (time_s for time_s in assignment.kill_times_s.values() if time_s != NO_KILL), default=-math.inf
    )


def list_head_nodes(ledger: Ledger, owner: str) -> list[Node]:
    """Return the nodes that `owner` would get if nothing changed until its start, if it is the head."""
    plan = ledger.plan
    if plan is None or plan.head is None or plan.head.demand.id != owner:
        return []
    ledger.refresh_indexes()
    demand, due_time_s, counts = plan.head
    selector = NodeSelector(
        ledger,
        Plan(plan.scope, plan.partition),
        Claims(ledger, plan.partition),
        ShiftableTimeline(ledger, plan.partition, is_urgent=False),
        demand,
        due_time_s,
        max(due_time_s, ledger.now_s),
        demand.node_count,
        dict(counts),
    )
    return list(selector.select_nodes().kill_times_s)
