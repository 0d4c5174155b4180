"""Computes a plan from the ledger and the demands. The ledger's handoffs are the previous plan."""

import functools
import math
from collections.abc import Collection
from typing import NamedTuple

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Clean, Fenced
from nodelease.scheduler.planning.admission import UrgentSchedule
from nodelease.scheduler.planning.backfill import QueuePlanner
from nodelease.scheduler.planning.charges import Charges
from nodelease.scheduler.planning.constraints import Constraints
from nodelease.scheduler.planning.demands import ANY_NODE, Demand, create_entry_demand, create_growth_demand
from nodelease.scheduler.planning.loans import LoanPlanner
from nodelease.scheduler.planning.offers import IdleNodes, OfferPlanner
from nodelease.scheduler.planning.pools import get_partition
from nodelease.scheduler.planning.reclaims import SurplusBalancer, plan_drains, plan_limits
from nodelease.scheduler.planning.restart_supply import compute_restart_supply
from nodelease.scheduler.planning.results import MAX_CHANGED_NODE_COUNT, Plan, Scope
from nodelease.scheduler.planning.urgent import RequestPlanner


class _Queue(NamedTuple):
    entries: list[Demand]  # In the order of the queue.
    distinct_entries: list[Demand]  # The first with each pair of constraints and `same_label`.


@functools.lru_cache(maxsize=1)  # Most plans have the entries of the previous one.
def _sort_demands(demands: tuple[Demand, ...], _rank_version: int) -> _Queue:
    entries = sorted(demands, key=lambda demand: demand.queue_position)
    distinct_entries: dict[tuple[Constraints, str | None], Demand] = {}
    for demand in entries:
        distinct_entries.setdefault((demand.constraints, demand.same_label), demand)
    return _Queue(entries, list(distinct_entries.values()))


def _sort_queue(ledger: Ledger) -> _Queue:
    return _sort_demands(tuple(ledger.demands["entry"].values()), ledger.accounting.rank_version)


def create_schedule(
    ledger: Ledger, scope: Scope, new_demands: Collection[Demand] = (), end_time_s: float = -math.inf
) -> UrgentSchedule:
    """Book the urgent requests, and the reservations that start before their end or `end_time_s`.

    The schedule's partition also covers `new_demands`. Those that are urgent are booked too.
    """
    ledger.refresh_indexes()
    demands = ledger.demands
    requests = [*demands["urgent"].values(), *(demand for demand in new_demands if demand.kind == "urgent")]
    end_times_s = (demand.end_time_s + demand.grace_s for demand in (*requests, *new_demands))
    horizon_s = (
        max(ledger.now_s, max(end_times_s, default=-math.inf)) + ledger.timeouts.substitution_timeout_s
    )
    all_reservations = sorted(demands["reservation"].values(), key=lambda demand: demand.sequence)
    new_reservations = [demand for demand in new_demands if demand.kind == "reservation"]
    charges = Charges(ledger, requests, [*all_reservations, *new_reservations])
    first_demands = [
        *all_reservations,
        *sorted(requests, key=lambda demand: demand.queue_position),
        *new_demands,
    ]
    constraints = [demand.constraints for demand in first_demands]
    label_keys = [demand.same_label for demand in first_demands]
    if scope == Scope.ALL:
        others = list(_sort_queue(ledger).distinct_entries)
        others += (create_entry_demand(ledger.config, run) for run in ledger.list_restarting_runs())
        others += map(create_growth_demand, ledger.running_pilots.values())
        constraints += (demand.constraints for demand in others)
        constraints += (demand.constraints._replace(needs_firm=False) for demand in all_reservations)
        label_keys += (demand.same_label for demand in others)
    elif ledger.plan:  # With other pools, the two scopes could take turns to change an assignment.
        constraints += ledger.plan.partition.constraints
        label_keys += ledger.plan.partition.label_keys
    floor_end_time_s = _get_floor_end_time(ledger, all_reservations)
    reservations = _list_reservations(all_reservations, charges, horizon_s, floor_end_time_s)
    schedule = UrgentSchedule(ledger, get_partition(constraints, label_keys), requests, reservations, charges)
    # These are booked after the requests, so that every scope gives a request the same nodes.
    last_start_time_s = end_time_s + ledger.timeouts.substitution_timeout_s
    for demand in _list_reservations(all_reservations, charges, last_start_time_s):
        if demand not in schedule.reservations.shortages:
            schedule.reservations.book_reservation(demand)
    return schedule


def _get_floor_end_time(ledger: Ledger, reservations: list[Demand]) -> float:
    """Return until when a reclaim can matter to `reservations`: its pilot's minimum stays on other nodes."""
    if not any(demand.constraints != ANY_NODE or ledger.maintenance for demand in reservations):
        return -math.inf
    pilots = ledger.running_pilots.values()
    return max((pilot.end_time_s for pilot in pilots if pilot.record.spec.min_nodes), default=-math.inf)


def _list_reservations(
    reservations: list[Demand], charges: Charges, time_s: float, end_time_s: float = -math.inf
) -> list[Demand]:
    """Return those that start by `time_s`, the others until `end_time_s`, and later ones that restrict the
    nodes on which these can last.
    """
    selected = [demand for demand in reservations if demand.start_time_s <= time_s]
    if charges.has_scarce_nodes or end_time_s > time_s:
        end_time_s = max([end_time_s, *(demand.end_time_s for demand in selected)])
        later = (demand for demand in reservations if demand.start_time_s > time_s)
        for demand in sorted(later, key=lambda demand: demand.start_time_s):
            if demand.start_time_s < end_time_s:
                selected.append(demand)
                end_time_s = max(end_time_s, demand.end_time_s)
    return selected


def compute_plan(ledger: Ledger, scope: Scope, new_demands: Collection[Demand] = ()) -> Plan:
    end_time_s = math.inf if scope == Scope.ALL else -math.inf
    if scope == Scope.RETURNS:
        end_time_s = max((pilot.end_time_s for pilot in ledger.running_pilots.values()), default=end_time_s)
    schedule = create_schedule(ledger, scope, new_demands, end_time_s)
    plan, claims = Plan(scope, schedule.timeline.partition), schedule.claims
    requests = RequestPlanner(ledger, plan, schedule)
    requests.assign_imminent_requests()
    if scope < Scope.ALL:
        for demand_id in ledger.handoffs:
            for batch in () if demand_id.startswith("urgent:") else claims.list_previous_batches(demand_id):
                claims.add_batch(batch, demand_id)
        requests.assign_distant_requests()
        if scope == Scope.RETURNS:
            OfferPlanner(ledger, plan, claims, schedule.timeline).plan_returns()
            requests.withhold_substitutes()
        return plan
    queue = QueuePlanner(ledger, plan, claims, schedule.timeline)
    queue.timelines.replacements = schedule.reservations.list_replacements()
    queue.plan_entries(_sort_queue(ledger).entries)
    plan_drains(ledger, plan, claims)
    plan_limits(ledger, plan, claims, schedule.timeline)
    requests.assign_distant_requests()
    _plan_offers(OfferPlanner(ledger, plan, claims, schedule.timeline), queue)
    requests.withhold_substitutes()
    return plan


def _plan_offers(offers: OfferPlanner, queue: QueuePlanner) -> None:
    ledger, plan, supply = offers.ledger, offers.plan, queue.timelines.supply
    groups = ledger.availability.groups
    if head := plan.head:
        offers.restart_supply = compute_restart_supply(ledger, supply, _sort_queue(ledger).entries)
        claimed_nodes = offers.claims.demand_ids if queue.idle_head_counts else ()
        idle_counts = supply.unowned_counts - offers.claims.count_by_pool(
            node for node in claimed_nodes if node.owner is None and node.preferred_pilot is None
        )
        for pool in supply.list_pools(head.demand, head.due_time_s):
            spare_count = supply.count_free_nodes(pool, head.due_time_s, math.inf)
            if idle_count := queue.idle_head_counts[pool]:  # A pilot's tasks on these would soon be killed.
                spare_count = min(spare_count, idle_counts[pool] - idle_count)
            offers.spare_counts[pool] = spare_count
            offers.total_spare_count += spare_count
    loans = LoanPlanner(offers, queue.timelines)
    offers.keep_open_offers(loans.is_loan_valid)
    offers.plan_returns()
    offers.plan_emptied_nodes(Clean)
    clean_nodes = IdleNodes(plan, offers.claims, groups["clean"])
    if ledger.policy.lends_nodes:
        loans.lend_holder_nodes(clean_nodes)
    offers.plan_growth(clean_nodes)
    plan.reserved_pools = {pool for pool, count in offers.spare_counts.items() if count <= 0}
    offers.plan_emptied_nodes(Fenced)  # A loan must not take their room below the pilot's maximum.
    if ledger.policy.lends_nodes:
        loans.lend_reserved_nodes(clean_nodes)
        loans.extend_loans()
    if ledger.waiting or any(offers.count_backlog_nodes(pilot) > 0 for pilot in offers.pilots):
        pinned_pilots = queue.timelines.urgent.list_pinned_pilots()
        if any(demand.constraints != ANY_NODE for demand in ledger.demands["reservation"].values()):
            # The node that such a pilot is about to get may be one that a reservation needs.
            pilots = {terms.pilot for terms in plan.offers.values()} | {
                p for p in offers.pilots if p.preferred_nodes
            }
            pinned_pilots.update(pilot for pilot in pilots if pilot.record.spec.min_nodes)
        plan.releasing_pilots = set(ledger.running_pilots.values()) - pinned_pilots
    # No surplus is reclaimed for a backlog that other nodes will serve about as soon.
    offers.drop_needless_returns()
    soon_s = ledger.now_s + ledger.policy.reclaim_grace_s
    ending_groups = {
        g: nodes for g, nodes in groups["reclaimable"].items() if supply.get_available_time(g) <= soon_s
    }
    ending_groups.update(item for item in groups["firm"].items() if item[0].end_time_s <= soon_s)
    offers.plan_growth(IdleNodes(plan, offers.claims, groups["emptying"] | ending_groups))
    if offers.shared_count < MAX_CHANGED_NODE_COUNT:  # Otherwise idle nodes may remain.
        SurplusBalancer(offers, supply).plan_moves()
