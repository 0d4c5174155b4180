"""Gives the admitted urgent requests their nodes, and refuses those that cannot wait any longer."""

import bisect
import itertools
import math
from collections import Counter

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Reclaiming
from nodelease.scheduler.planning.admission import UrgentSchedule
from nodelease.scheduler.planning.bookings import Booking, distribute_nodes
from nodelease.scheduler.planning.demands import DRY_RUN_ID, Demand
from nodelease.scheduler.planning.lateness import exchange_late_nodes
from nodelease.scheduler.planning.pools import PoolCounts
from nodelease.scheduler.planning.results import Assignment, Plan
from nodelease.scheduler.planning.selection import NodeSelector, get_max_node_count

MAX_IDLE_HOLD_S = 10.0  # Until this long before a request's start, pilots can use the idle nodes.
MIN_SUBSTITUTE_GRACE_S = 5.0  # For a victim that is named shortly before a planned start.
IDLE_REPORT_WAIT_S = 0.1  # A new leader kills no task for this long while idle nodes have not reported.
MAX_COST_WAIT_S = 2.0  # A new leader names no victim for this long while pilots have not sent their costs,
COST_WAIT_FRACTION = 0.05  # or for this fraction of the time until the request's latest SIGKILL.
EMPTYING_MARGIN_S = 5.0  # A shortened grace leaves this long, plus `hook_timeout_s`, for the nodes to empty.
SHORT_GRACE_S = 5.0  # A grace of up to this long gets a smaller margin, so that tasks keep their notice.


class RequestPlanner:
    def __init__(self, ledger: Ledger, plan: Plan, schedule: UrgentSchedule) -> None:
        self._ledger, self._plan, self._schedule, self._now_s = ledger, plan, schedule, ledger.now_s
        self._timeline, self._claims = schedule.timeline, schedule.claims
        # What waiting requests keep from jobs and loans. These can overlap each other and other bookings.
        self._holds: list[Booking] = []
        self._due_assignments: list[tuple[Assignment, PoolCounts]] = []  # With the quotas of each.

    def _list_bookings(self, *, is_distant: bool) -> list[Booking]:
        horizon_s = self._now_s + MAX_IDLE_HOLD_S
        bookings = (
            booking
            for booking in self._schedule.bookings.values()
            if (booking.start_time_s > horizon_s) == is_distant
            and booking.demand.id not in self._plan.assignments
        )
        return sorted(bookings, key=lambda b: (b.start_time_s, -b.demand.priority, b.demand.cutoff_time_s))

    def assign_imminent_requests(self) -> None:
        self._await_reports()
        bookings = self._list_bookings(is_distant=False)
        for booking in bookings[1:]:
            if booking.start_time_s <= self._now_s:
                # What it has given up for another request must reach that one before it kills tasks.
                previous = self._get_previous_assignment(booking.demand)
                has_shrunk = previous and self._schedule.get_node_count(booking) < previous.node_count
                self._claims.protect_previous_nodes(booking.demand.id, booking.counts if has_shrunk else None)
        for booking in bookings:
            self._assign_nodes(booking, is_distant=False)
        assignments = [self._plan.assignments[booking.demand.id] for booking in bookings]
        if len(assignments) > 1 and self._timeline.overdue_nodes:
            exchange_late_nodes(self._ledger, self._claims, assignments)
        for demand in self._schedule.waiting_requests:
            with self._schedule.lift_reservations(demand):
                self._holds += self._plan_waiting_request(demand)
        self._add_holds()

    def _get_previous_assignment(self, demand: Demand) -> Assignment | None:
        handoff = self._ledger.handoffs.get(demand.id)
        return handoff.assignment if handoff else None

    def _add_holds(self) -> None:
        for booking in self._holds:
            self._timeline.add_booking(booking)

    def _await_reports(self) -> None:
        """A new leader leaves a request as it is while unreported nodes could serve it better."""
        ledger, schedule = self._ledger, self._schedule
        if not ledger.is_recovering:
            return
        for demand in (*schedule.bookings, *schedule.waiting_requests):
            booking, first_time_s = schedule.bookings.get(demand), schedule.get_first_start_time(demand)
            is_met = (
                booking and booking.start_time_s <= first_time_s and booking.node_count >= demand.node_count
            )
            if not is_met and self._now_s < demand.last_kill_time_s:
                self._plan.limit_validity(
                    demand, self._now_s, ledger.recovery_time_s, demand.last_kill_time_s
                )
                booking = booking or schedule.waiting_requests[demand]
                self._keep_previous_nodes(
                    demand, booking.start_time_s if booking else demand.cutoff_time_s, with_victims=True
                )
                assignment = self._plan.assignments[demand.id]
                assignment.is_admitted = bool(booking or assignment.kill_times_s)

    def assign_distant_requests(self) -> None:
        """Their victims are named now, so that the pilots start only tasks that end in time."""
        counted_nodes = []
        for booking in self._holds:
            self._timeline.remove_booking(booking)
        for booking in self._list_bookings(is_distant=True):
            self._assign_nodes(booking, is_distant=True)
            counted_nodes += self._plan.assignments[booking.demand.id].counted_nodes
            self._plan.limit_validity(booking.demand, self._now_s, booking.start_time_s - MAX_IDLE_HOLD_S)
        for node in counted_nodes:
            if node.loan is None:  # An extension of a loan would cost the request a victim.
                self._claims.remove_node(node)
        self._add_holds()

    def withhold_substitutes(self) -> None:
        """Postpone one new offer for each node of a request that is still emptying, and may prove slow."""
        nodes = [node for node in self._plan.offers if node.offer is None and node.owner is None]
        for assignment, quotas in self._due_assignments if nodes else ():
            count = assignment.node_count - sum(node.is_clean for node in assignment.kill_times_s)
            substitutes = (n for n in nodes if n in self._plan.offers and self._claims.get_pool(n) in quotas)
            for node in itertools.islice(substitutes, max(0, count)):
                del self._plan.offers[node]

    def _assign_nodes(self, booking: Booking, *, is_distant: bool) -> None:
        demand, plan = booking.demand, self._plan
        count = self._schedule.get_node_count(booking)
        plan.limit_validity(demand, self._now_s, demand.cutoff_time_s)
        if demand.is_held:
            plan.assignments[demand.id] = Assignment(demand, plan.partition, booking.start_time_s)
            return
        self._timeline.remove_booking(booking)
        if self._ledger.reservations:
            self._free_idle_nodes(booking, count)
        with self._schedule.lift_reservations(demand):
            selector = self._create_selector(booking, count)
        quotas = dict(selector.quotas)
        if is_distant:
            assignment = selector.select_victims_only()
        else:
            assignment = selector.select_nodes(may_reclaim=self._may_reclaim(demand))
        taken_counts = Counter(quotas) - Counter(selector.quotas)
        booking.counts = distribute_nodes(quotas, max(booking.node_count, taken_counts.total()), taken_counts)
        booking.fixed_counts = taken_counts - self._claims.count_by_pool(assignment.counted_nodes)
        self._timeline.add_booking(booking)
        if booking.start_time_s <= self._now_s:
            # A new leader does not settle for fewer nodes before it has heard from all.
            is_informed = not self._ledger.count_unreported_nodes()
            assignment.commit_node_count = count if is_informed else demand.node_count
            assignment.scarce_node_count = self._timeline.charges.get_excess_count(demand)
            self._due_assignments.append((assignment, quotas))
        assignment.node_count, plan.assignments[demand.id] = count, assignment

    def _may_reclaim(self, demand: Demand) -> bool:
        report_time_s = self._ledger.elected_time_s + IDLE_REPORT_WAIT_S
        if self._now_s < report_time_s and any(p.health == "lost" for p in +self._timeline.unowned_counts):
            self._plan.limit_validity(demand, self._now_s, report_time_s)
            return False
        return self._now_s < demand.last_reclaim_time_s and not self._awaits_costs(demand)

    def _awaits_costs(self, demand: Demand) -> bool:
        """Return whether a pilot that has not reported to this leader may have cheaper victims."""
        ledger = self._ledger
        window_s = demand.last_kill_time_s - ledger.elected_time_s
        end_time_s = ledger.elected_time_s + min(
            MAX_COST_WAIT_S, demand.grace_s, COST_WAIT_FRACTION * window_s
        )
        if self._now_s >= end_time_s or demand.id == DRY_RUN_ID:
            return False
        pilots = ledger.running_pilots.values()
        owners = [pilot.owner for pilot in pilots if not pilot.has_unknown_costs]
        columns = ledger.availability.cost_columns
        if len(owners) == len(pilots) or columns.count_idle_nodes(owners) >= demand.node_count:
            return False
        self._plan.limit_validity(demand, self._now_s, end_time_s)
        return True

    def _count_quotas(self, booking: Booking, node_count: int, delay_s: float) -> PoolCounts:
        """Return the nodes that the request may take if its victims delay its start by up to `delay_s`."""
        timeline, start_time_s = self._timeline, booking.start_time_s
        pools, limit = timeline.list_pools(booking.demand, start_time_s), get_max_node_count(node_count)
        free_counts = timeline.count_by_pool(pools, start_time_s, booking.end_time_s + delay_s, limit)
        if delay_s:  # If these suffice, there is no victim and no delay.
            counts = timeline.count_by_pool(pools, start_time_s, booking.end_time_s, limit)
            for pool, count in counts.items():
                if count > free_counts.get(pool, 0):
                    vacant_count = timeline.count_vacant_nodes(pool, start_time_s)
                    free_counts[pool] = max(free_counts.get(pool, 0), min(count, vacant_count))
        return timeline.choose_quotas(booking.demand, start_time_s, free_counts, node_count, booking.counts)

    def _fits_with_delay(self, booking: Booking, node_count: int, delay_s: float) -> bool:
        return sum(self._count_quotas(booking, node_count, delay_s).values()) >= booking.node_count

    def _find_shorter_delay(
        self, booking: Booking, node_count: int, max_delay_s: float, grace_start_time_s: float
    ) -> float:
        """Return the part of `max_delay_s` for which the next booking on these nodes leaves time."""
        hook_timeout_s, short_margin_s = self._ledger.config.hook_timeout_s, EMPTYING_MARGIN_S
        if hook_timeout_s > short_margin_s and self._fits_with_delay(booking, node_count, hook_timeout_s):
            short_margin_s = hook_timeout_s

        def is_too_long(delay_s: int) -> bool:
            is_short = booking.start_time_s + delay_s <= grace_start_time_s + SHORT_GRACE_S
            margin_s = short_margin_s if is_short else EMPTYING_MARGIN_S + hook_timeout_s
            return not self._fits_with_delay(booking, node_count, delay_s + margin_s)

        return bisect.bisect_left(range(1, math.ceil(max_delay_s)), True, key=is_too_long)

    def _free_idle_nodes(self, booking: Booking, node_count: int) -> None:
        timeline, demand, shift_count = self._timeline, booking.demand, self._timeline.shift_count
        pools = timeline.list_pools(demand, booking.start_time_s)
        present_counts = self._schedule.count_present_nodes(demand)
        timeline.keep_idle_nodes(demand, pools, present_counts, booking.start_time_s, booking.end_time_s)
        if timeline.shift_count > shift_count:
            with self._schedule.lift_reservations(demand):
                has_room = self._fits_with_delay(booking, node_count, 0.0)
            if not has_room:  # Another booking has moved onto its nodes.
                timeline.undo_shifts(shift_count)

    def _create_selector(self, booking: Booking, node_count: int) -> NodeSelector:
        demand, start_time_s = booking.demand, booking.start_time_s
        handoff = self._ledger.handoffs.get(demand.id)
        previous = handoff.assignment if handoff else None
        if start_time_s <= self._now_s and previous and previous.commit_node_count:
            start_time_s = previous.start_time_s
        kill_time_s = start_time_s + demand.grace_s
        if start_time_s > self._now_s:  # The grace counts from when the first victims were named.
            opened_time_s = handoff.opened_time_s if handoff else self._now_s
            min_grace_s = min(demand.grace_s, MIN_SUBSTITUTE_GRACE_S)
            kill_time_s = max(start_time_s, opened_time_s + demand.grace_s, self._now_s + min_grace_s)
        delay_s = max(0.0, min(kill_time_s, demand.last_kill_time_s) - booking.start_time_s)
        hook_delay_s = self._ledger.config.hook_timeout_s if delay_s else 0.0
        quotas = self._count_quotas(booking, node_count, delay_s + hook_delay_s)
        if delay_s and sum(quotas.values()) < booking.node_count:
            delay_s = self._find_shorter_delay(booking, node_count, delay_s, start_time_s)
            kill_time_s = booking.start_time_s + delay_s if delay_s else start_time_s
            quotas = self._count_quotas(booking, node_count, delay_s)
        kill_time_s = max(self._now_s, min(kill_time_s, demand.last_kill_time_s))
        context = self._ledger, self._plan, self._claims, self._timeline
        return NodeSelector(*context, demand, start_time_s, kill_time_s, node_count, quotas)

    def _plan_waiting_request(self, demand: Demand) -> list[Booking]:
        """Refuse `demand`, or keep jobs and loans from the nodes that it needs if running work ends early."""
        schedule, timeline, count = self._schedule, self._timeline, demand.min_node_count
        first_time_s = schedule.get_first_start_time(demand)
        booking = schedule.waiting_requests[demand]
        if demand.is_immediate and self._is_displaced(demand):
            self._plan.assignments.setdefault(
                demand.id, Assignment(demand, self._plan.partition, demand.cutoff_time_s)
            )
        has_assignment = demand.id in self._plan.assignments
        all_pools = timeline.list_pools(demand, first_time_s, with_lost=True)
        may_fit = booking is not None or (
            has_assignment
            and any(
                timeline.count_capacity(pools, demand.cutoff_time_s) >= count
                for pools in timeline.list_alternatives(demand, all_pools, count)
            )
        )
        refusal_time_s = self._compute_refusal_time(demand, needs_lost_nodes=booking is not None)
        ledger = self._ledger
        if demand.acquisition_time_s > -math.inf and ledger.bridge.may_acquire_nodes(
            demand.id, self._now_s, ledger.elected_time_s
        ):
            is_infeasible = False
        else:
            is_infeasible = (demand.is_immediate and schedule.is_exhaustive and not may_fit) or (
                timeline.count_possible_nodes(demand, first_time_s) < count
            )
        if self._now_s >= refusal_time_s or is_infeasible:
            self._plan.assignments.pop(demand.id, None)
            self._plan.refusals[demand.id] = schedule.count_obtainable_nodes(demand)
            return []
        self._plan.limit_validity(demand, self._now_s, refusal_time_s)
        if booking is None:
            end_time_s = demand.cutoff_time_s + self._ledger.timeouts.substitution_timeout_s
            pools = timeline.list_pools(demand, first_time_s)
            free_counts = timeline.count_by_pool(pools, first_time_s, first_time_s, count)
            later_counts = timeline.count_by_pool(pools, demand.cutoff_time_s, demand.cutoff_time_s, count)
            counts = distribute_nodes(Counter(free_counts) | Counter(later_counts), count, free_counts)
            booking = Booking(demand, first_time_s, end_time_s, counts)
        elif booking.start_time_s <= self._now_s and not has_assignment:
            # It waits for lost nodes. If it gave the others back, it might empty them a second time.
            self._keep_previous_nodes(demand, self._now_s, with_victims=False)
        return [booking] if booking.counts else []

    def _is_displaced(self, demand: Demand) -> bool:
        """Return whether `demand` may be admitted again when another request no longer needs substitutes."""
        return self._schedule.has_substitutes and demand.id in self._ledger.handoffs

    def _fits_at_cutoff(self, demand: Demand) -> bool:
        """Return whether known end times free enough usable nodes, if too late for an admission ahead."""
        timeline, count = self._timeline, demand.min_node_count
        first_time_s = self._schedule.get_first_start_time(demand)
        time_s = max(first_time_s, demand.cutoff_time_s - self._ledger.config.hook_timeout_s)
        free_counts = timeline.count_by_pool(
            timeline.list_pools(demand, time_s), time_s, demand.end_time_s, count
        )
        return sum(timeline.choose_quotas(demand, time_s, free_counts, count).values()) >= count

    def _compute_refusal_time(self, demand: Demand, *, needs_lost_nodes: bool) -> float:
        """Return when a request that is not admitted stops waiting."""
        ledger, time_s = self._ledger, demand.refusal_time_s
        if self._is_displaced(demand) or not self._schedule.is_exhaustive or self._fits_at_cutoff(demand):
            return demand.cutoff_time_s
        if needs_lost_nodes:
            time_s = max(time_s, demand.rejoin_time_s)
        if ledger.count_unreported_nodes():  # A new leader waits while first reports arrive.
            time_s = max(time_s, ledger.liveness.first_report_time_s + ledger.timeouts.substitution_timeout_s)
        return min(time_s, demand.cutoff_time_s)

    def _keep_previous_nodes(self, demand: Demand, start_time_s: float, *, with_victims: bool) -> None:
        kill_times_s = {}
        for node in itertools.chain(*self._claims.release_previous_nodes(demand.id)):
            if node.owner is None and node.is_usable:
                kill_times_s[node] = max(self._now_s, demand.last_kill_time_s)
            elif with_victims and isinstance(node.state, Reclaiming):
                kill_times_s[node] = node.state.kill_time_s
                start_time_s = max(start_time_s, node.state.kill_time_s)  # Or its pilot would release it.
        for node in kill_times_s:
            self._claims.add_node(node, demand.id)
        if with_victims or kill_times_s:
            self._plan.assignments[demand.id] = Assignment(
                demand, self._plan.partition, start_time_s, kill_times_s
            )
