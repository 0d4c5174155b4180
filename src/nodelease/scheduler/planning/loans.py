"""Loans of the idle nodes that wait for the queue's head or for a batch system's job, and their extension."""

import dataclasses
import functools
import heapq
import math

from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.offers import IdleNodes, OfferPlanner
from nodelease.scheduler.planning.pools import Pool
from nodelease.scheduler.planning.queue_timelines import QueueTimelines
from nodelease.scheduler.planning.results import OfferTerms
from nodelease.scheduler.planning.shifts import ShiftableTimeline

ESTIMATE_GROWTH_FACTOR = 1.25  # Each step of an urgent command's estimate costs one extension of the loans.
EXTENSIONS_PER_MAX_LOAN = 3  # So that two thirds of `max_loan_s` always remain.
MAX_EXTENDED_NODE_COUNT = 1000  # One plan offers no further loan after these. The answers cause the next.
LEAVE_TIME_STEP_S = 2.0  # Holders whose leave times round down to the same multiple share one offer.


def is_extendable(ledger: Ledger, pilot: Pilot, end_time_s: float) -> bool:
    """Return whether a later return time reaches the agent before its signal, even after the longest step."""
    timeouts = ledger.timeouts
    signal_time_s = end_time_s - timeouts.return_margin_s - pilot.record.spec.get_end_notice_s()
    delay_s = timeouts.compute_step_allowance_s(len(ledger.nodes)) + timeouts.return_margin_s
    return ledger.now_s + delay_s < signal_time_s


def _is_holder_loan(node: Node) -> bool:
    holder = node.description.holder
    return holder is not None and holder.is_loan and node.description.is_firm


def _select_surplus_loans(pilot: Pilot) -> set[Node]:
    """Return the loans above the pilot's `node_limit`: unusable nodes, and then the first to return."""
    surplus_count = len(pilot.nodes) - pilot.record.spec.node_limit
    loans = pilot.loaned_nodes.values()
    return set(heapq.nsmallest(surplus_count, loans, key=lambda n: (n.is_usable, n.end_time_s, n.name)))


class LoanPlanner:
    def __init__(self, offers: OfferPlanner, timelines: QueueTimelines) -> None:
        self._offers, self._timelines = offers, timelines
        self._ledger, self._plan, self._now_s = offers.ledger, offers.plan, offers.ledger.now_s

    @functools.cached_property
    def _return_time_s(self) -> float:
        """A loan is firm, and running jobs can end early. So it is short, and is extended in steps."""
        head, policy = self._plan.head, self._ledger.policy
        if head is None:
            return -math.inf
        step_s = policy.max_loan_s / EXTENSIONS_PER_MAX_LOAN
        step_start_s = self._now_s // step_s * step_s
        self._plan.limit_validity(None, self._now_s, step_start_s + step_s)
        return min(head.due_time_s, step_start_s + policy.max_loan_s, self._estimate_due_time())

    def _estimate_due_time(self) -> float:
        """Return when the head's nodes are due if urgent commands end long before their walltimes."""
        ledger, head = self._ledger, self._plan.head
        runs = (run for run in ledger.open_runs.values() if run.record.urgent and run.nodes)
        end_times_s = {run.owner: self._estimate_end_time(run.record.start_time_s or 0.0) for run in runs}
        if head is None or not (end_times_s or ledger.demands["urgent"]):
            return math.inf

        def copy_timeline(original: ShiftableTimeline) -> ShiftableTimeline:
            timeline = ShiftableTimeline(
                ledger,
                original.partition,
                is_urgent=original.is_urgent,
                end_times_s=end_times_s,
                charges=original.charges,
            )
            for booking in original.bookings:
                if booking.demand.kind == "urgent":
                    end_time_s = min(
                        booking.end_time_s, booking.start_time_s + ledger.policy.urgent_estimate_s
                    )
                    timeline.add_booking(dataclasses.replace(booking, end_time_s=end_time_s))
                elif booking.demand is not head.demand and booking.demand.kind != "drain":
                    timeline.add_booking(dataclasses.replace(booking))
            return timeline

        timelines = QueueTimelines(
            ledger, copy_timeline(self._timelines.supply), copy_timeline(self._timelines.urgent)
        )
        estimate = timelines.find_head(head.demand)
        return estimate.due_time_s if estimate else math.inf

    def _estimate_end_time(self, start_time_s: float) -> float:
        """Assume that an urgent command runs at least as long again. The plan expires with that."""
        duration_s = self._ledger.policy.urgent_estimate_s
        while (update_time_s := start_time_s + duration_s / 2) <= self._now_s:
            duration_s *= ESTIMATE_GROWTH_FACTOR
        self._plan.limit_validity(None, self._now_s, update_time_s)
        return start_time_s + duration_s

    def _is_long_enough(self, return_time_s: float) -> bool:
        return (
            return_time_s
            >= self._now_s + self._ledger.policy.min_loan_s + self._ledger.timeouts.return_margin_s
        )

    def is_loan_valid(self, node: Node, return_time_s: float) -> bool:
        return node.leave_time_s >= return_time_s and (
            _is_holder_loan(node) or return_time_s <= self._return_time_s
        )

    def lend_holder_nodes(self, idle_nodes: IdleNodes) -> None:
        """Lend the nodes that wait for a job of the batch system, until their holders end."""
        groups: dict[float, list[Pool]] = {}
        for pool in idle_nodes.pools:
            if pool.leave_time_s < math.inf:
                groups.setdefault(pool.leave_time_s // LEAVE_TIME_STEP_S * LEAVE_TIME_STEP_S, []).append(pool)
        offers = self._offers
        for return_time_s, pools in groups.items():
            if self._is_long_enough(return_time_s):
                offers.share_nodes(
                    idle_nodes, pools, "loan", offers.count_backlog_nodes, return_time_s, _is_holder_loan
                )

    def lend_reserved_nodes(self, idle_nodes: IdleNodes) -> None:
        offers = self._offers
        pools = idle_nodes.pools
        has_borrower = any(offers.count_backlog_nodes(pilot) > 0 for pilot in offers.pilots)
        if pools and has_borrower and self._is_long_enough(self._return_time_s):
            pools = [pool for pool in pools if pool.leave_time_s >= self._return_time_s]
            offers.share_nodes(
                idle_nodes,
                pools,
                "loan",
                offers.count_backlog_nodes,
                self._return_time_s,
                lambda n: n.description.is_firm,
            )

    def extend_loans(self) -> None:
        ledger, offers = self._ledger, self._offers
        surplus_loans = {pilot: _select_surplus_loans(pilot) for pilot in offers.pilots}
        groups = ledger.availability.groups["firm"].items() if self._plan.head else ()
        loans = [(group, nodes) for group, nodes in groups if (group.owner or "").startswith("pilot:")]
        max_count = len(self._plan.offers) + MAX_EXTENDED_NODE_COUNT
        for group, nodes in sorted(loans, key=lambda loan: loan[0].end_time_s):
            if len(self._plan.offers) >= max_count:
                return
            pilot = ledger.owners[group.owner or ""]
            if not isinstance(pilot, Pilot) or not is_extendable(ledger, pilot, group.end_time_s):
                continue
            terms = OfferTerms(
                pilot, "extension", return_time_s := min(self._return_time_s, pilot.end_time_s)
            )
            if group.end_time_s + ledger.policy.min_loan_s > return_time_s or not offers.can_offer(
                pilot, "extension"
            ):
                continue
            for node in nodes:
                pool = offers.claims.get_pool(node)
                if (
                    pool.leave_time_s >= return_time_s
                    and node.is_usable
                    and node not in surplus_loans[pilot]
                    and node not in offers.replaced_loans
                    and node not in self._plan.offers
                    and node not in offers.claims.demand_ids
                    and offers.allows_offer(terms, pool, group.end_time_s)
                ):
                    offers.add_offer(node, terms)
