"""Reclaims that no handoff follows: for a drain, for a pilot's maximum, and for pilots with a backlog."""

import functools
import heapq
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Reclaiming
from nodelease.scheduler.planning.claims import Claims, Source
from nodelease.scheduler.planning.demands import ANY_NODE, DRAIN, Demand, create_growth_demand
from nodelease.scheduler.planning.offers import OfferPlanner
from nodelease.scheduler.planning.pools import Pool
from nodelease.scheduler.planning.results import (
    CONTINUATION_DELAY_S,
    MAX_CHANGED_NODE_COUNT,
    OfferTerms,
    Plan,
)
from nodelease.scheduler.planning.timeline import ENDING_TOLERANCE_S, Timeline
from nodelease.scheduler.planning.victims import VictimSearch

MIN_RECIPIENT_WALLTIME_S = 60.0  # From the end of the grace until the recipient's own notice period.


def plan_drains(ledger: Ledger, plan: Plan, claims: Claims) -> None:
    new_count = 0
    for node in ledger.availability.drained_victims:
        new_count += node.demand_id is None
        if node.drain and (node.demand_id is not None or new_count <= MAX_CHANGED_NODE_COUNT):
            plan.get_assignment(DRAIN).kill_times_s[node] = node.drain.kill_time_s
            claims.add_node(node, DRAIN.id)
    if new_count > MAX_CHANGED_NODE_COUNT:
        plan.limit_validity(None, ledger.now_s, ledger.now_s + CONTINUATION_DELAY_S)


def plan_limits(ledger: Ledger, plan: Plan, claims: Claims, urgent_timeline: Timeline) -> None:
    """Reclaim what a pilot holds above its maximum. Loans are firm, and end by themselves.

    If a booking needs certain nodes, the pilot keeps its minimum where `urgent_timeline` has it.
    """
    for pilot in ledger.running_pilots.values():
        count = pilot.regular_node_count - pilot.record.spec.node_limit
        if count > 0 and (count := count - claims.count_victims(pilot)) > 0:
            counts = ledger.availability.get_reclaimable_nodes(pilot.owner).count_by_pool(plan.partition)
            if any(
                demand.kind != "entry" and (demand.constraints != ANY_NODE or demand.same_label)
                for demand in (booking.demand for booking in urgent_timeline.bookings)
            ):
                counts = Counter(urgent_timeline.get_allowance(pilot)) - claims.get_victim_counts(pilot)
            source = Source(pilot, count, dict(counts))
            _assign_victims(ledger, plan, claims, Demand(f"limit:{pilot.name}", "limit"), [source], 0.0)


def _assign_victims(
    ledger: Ledger, plan: Plan, claims: Claims, demand: Demand, sources: list[Source], min_grace_s: float
) -> None:
    """Take `max_count` nodes of each source: first those of the previous plan, and then the cheapest."""
    now_s, sources_by_pilot = ledger.now_s, {source.pilot: source for source in sources}
    kill_times_s = plan.get_assignment(demand).kill_times_s
    for node in claims.list_previous_nodes(demand.id):
        pilot, pool = ledger.get_reclaimable_pilot(node), claims.get_pool(node)
        source = sources_by_pilot.get(pilot) if pilot else None
        if (
            source
            and source.max_count > 0
            and source.max_counts.get(pool, 0) > 0
            and isinstance(node.state, Reclaiming)
        ):
            source.max_count -= 1
            source.max_counts[pool] -= 1
            kill_times_s[node] = node.state.kill_time_s
            claims.add_node(node, demand.id)
    if count := sum(source.max_count for source in sources):
        quotas = {pool: count for source in sources for pool in source.max_counts}
        other_pilots = (pilot for pilot in ledger.running_pilots.values() if pilot not in sources_by_pilot)
        search = VictimSearch(ledger, plan.partition, claims, quotas, sources_by_pilot.get, other_pilots)
        victims = search.select_victims(count, now_s + min_grace_s, now_s + ledger.policy.reclaim_grace_s)
        kill_times_s.update(victims.kill_times_s)
        claims.add_victims(victims.kill_times_s, victims.counts, demand.id)


class SurplusBalancer:
    """Moves surplus nodes to pilots with a backlog, while the donor keeps at least as many extra nodes.

    A pilot that is below its `nodes` gets them at once. One that is above waits for `idle_release_s` first,
    and the donor's tasks get the whole grace.
    """

    def __init__(self, offers: OfferPlanner, supply: Timeline) -> None:
        self._offers, self._ledger, self._plan, self._claims = (
            offers,
            offers.ledger,
            offers.plan,
            offers.claims,
        )
        all_pools = dict.fromkeys(supply.list_all_pools(), 1)
        sources = (
            self._claims.create_source(pilot, counts, all_pools)
            for pilot, counts in supply.allowances.items()
        )
        self._donors = {source.pilot: source for source in sources if source}
        self._victim_counts = {pilot: self._claims.count_victims(pilot) for pilot in self._donors}
        # A node of these pools would go to a request, and not to the recipient, once it is empty.
        empty_time_s = self._ledger.now_s + self._ledger.timeouts.start_margin_s
        list_pools = functools.cache(offers.list_contested_pools)
        self._contested_pools = {p: list_pools(empty_time_s + p.record.spec.notice_s) for p in self._donors}
        self._moves: dict[Pilot, dict[Pilot, Counter[Pool]]] = defaultdict(lambda: defaultdict(Counter))

    def plan_moves(self) -> None:
        if not self._donors:
            return
        offers, ledger = self._offers, self._ledger
        soon_s = ledger.now_s + max(ledger.policy.reclaim_grace_s, ENDING_TOLERANCE_S)
        for pilot in offers.pilots:
            # Its own nodes come back without a kill, so it waits a while for those that a request has.
            nodes = (
                node for node in pilot.preferred_nodes if node.is_usable and node not in self._plan.offers
            )
            if pilot.preferred_nodes and self._has_lasting_backlog(pilot):
                nodes = (
                    node
                    for node in nodes
                    if node.end_time_s <= soon_s and node not in self._claims.demand_ids
                )
            count = sum(1 for _ in nodes)
            offers.regular_counts[pilot] += count
            offers.expected_counts[pilot] += count
            offers.returning_counts[pilot] = count
        is_regrowth = {pilot: offers.count_entitled_nodes(pilot) > 0 for pilot in offers.pilots}
        demands = {pilot: create_growth_demand(pilot) for pilot in offers.pilots if self._is_recipient(pilot)}
        for pilot, demand in demands.items():
            for node in self._claims.list_previous_nodes(demand.id):
                donor = self._donors.get(ledger.get_reclaimable_pilot(node) or pilot)
                if donor and self._is_recipient(pilot):
                    self._move_node(pilot, demand, donor, [self._claims.get_pool(node)])
        heap = [(offers.count_extra_nodes(pilot), pilot.record.sequence, pilot) for pilot in demands]
        heapq.heapify(heap)
        donors = list(self._donors.values())
        while heap and not self._plan.unneeded_nodes:  # The next plan, which is due, can offer those.
            _, sequence, pilot = heapq.heappop(heap)
            donors.sort(key=lambda donor: -self._count_surplus(donor))
            if self._is_recipient(pilot) and any(
                self._move_node(pilot, demands[pilot], donor, list(donor.max_counts))
                for donor in self._iterate_richer_donors(pilot, donors)
            ):
                heapq.heappush(heap, (offers.count_extra_nodes(pilot), sequence, pilot))
        for pilot, moves in self._moves.items():
            sources = [Source(donor, counts.total(), dict(counts)) for donor, counts in moves.items()]
            min_grace_s = 0.0 if is_regrowth[pilot] else ledger.policy.reclaim_grace_s
            _assign_victims(ledger, self._plan, self._claims, demands[pilot], sources, min_grace_s)

    def _count_surplus(self, donor: Source) -> int:
        """Count only the nodes that `donor` has and keeps, or it could get back the one that it empties."""
        return (
            self._offers.count_extra_nodes(donor.pilot)
            - self._offers.expected_counts[donor.pilot]
            - self._victim_counts[donor.pilot]
        )

    def _iterate_richer_donors(self, pilot: Pilot, donors: list[Source]) -> Iterator[Source]:
        min_count = self._offers.count_extra_nodes(pilot) + 2
        return itertools.takewhile(lambda donor: self._count_surplus(donor) >= min_count, donors)

    def _is_recipient(self, pilot: Pilot) -> bool:
        """A pilot that has declined its latest offer would also decline nodes that were emptied for it."""
        offers, policy = self._offers, self._ledger.policy
        if self._ledger.now_s < pilot.next_reclaim_time_s or pilot in self._plan.unserved_pilots:
            return False
        last_launch_time_s = pilot.end_time_s - pilot.record.spec.get_end_notice_s()
        if last_launch_time_s < self._ledger.now_s + policy.reclaim_grace_s + MIN_RECIPIENT_WALLTIME_S:
            return False
        if (
            offers.count_backlog_nodes(pilot) <= 0
            and offers.regular_counts[pilot] >= pilot.record.spec.min_nodes
        ):
            return False  # Its loans serve its tasks.
        can_regrow = offers.can_offer(pilot, "regrow") and "regrow" not in pilot.declined_kinds
        if offers.count_entitled_nodes(pilot) > 0 or (offers.returning_counts[pilot] and not can_regrow):
            return can_regrow
        if (
            offers.count_growth_nodes(pilot) <= 0
            or not offers.can_offer(pilot, "grow")
            or "grow" in pilot.declined_kinds
        ):
            return False
        # A new leader knows from the stored reclaims that the backlog has lasted.
        return create_growth_demand(pilot).id in self._ledger.handoffs or self._has_lasting_backlog(pilot)

    def _has_lasting_backlog(self, pilot: Pilot) -> bool:
        due_time_s = pilot.backlog_time_s + self._ledger.policy.idle_release_s
        self._plan.limit_validity(None, self._ledger.now_s, due_time_s)
        return due_time_s <= self._ledger.now_s

    def _move_node(self, pilot: Pilot, demand: Demand, donor: Source, pools: list[Pool]) -> bool:
        offers = self._offers
        if donor.max_count <= 0 or self._count_surplus(donor) < offers.count_extra_nodes(pilot) + 2:
            return False
        terms, head = OfferTerms(pilot, "regrow"), self._plan.head
        # By the time that the node is empty, the head would keep it idle until its start.
        if head and self._ledger.now_s < head.due_time_s < self._ledger.now_s + 2 * head.demand.grace_s:
            pools = [pool for pool in pools if pool not in offers.spare_counts]
        pools = [pool for pool in pools if pool not in self._contested_pools[donor.pilot]]
        duration_s = self._ledger.policy.reclaim_grace_s + MIN_RECIPIENT_WALLTIME_S
        pools = [pool for pool in pools if pool.is_open(self._ledger.now_s, duration_s)]
        for pool in self._plan.partition.filter_pools(demand, pools, self._ledger.now_s):
            if donor.max_counts.get(pool, 0) > 0 and offers.allows_offer(terms, pool, self._ledger.now_s):
                offers.count_offer(pool, terms)
                offers.regular_counts[donor.pilot] -= 1
                donor.max_count -= 1
                donor.max_counts[pool] -= 1
                self._moves[pilot][donor.pilot][pool] += 1
                return True
        return False
