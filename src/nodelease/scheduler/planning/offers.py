"""Which idle nodes are offered to which pilot: returns, regrowth and growth. `loans.py` adds the loans."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping

from nodelease.protocol.allocation import OfferKind
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Clean, Revoked
from nodelease.scheduler.planning.availability import Group, NodeSet
from nodelease.scheduler.planning.claims import Claims
from nodelease.scheduler.planning.demands import create_growth_demand
from nodelease.scheduler.planning.pools import Pool, PoolCounts
from nodelease.scheduler.planning.restart_supply import RestartSupply
from nodelease.scheduler.planning.results import MAX_CHANGED_NODE_COUNT, OfferTerms, Plan, Scope
from nodelease.scheduler.planning.shifts import ShiftableTimeline
from nodelease.scheduler.planning.urgent import MAX_IDLE_HOLD_S

MIN_REMAINING_WALLTIME_S = 1.0


def is_below_minimum(ledger: Ledger, pilot: Pilot, node_count: int) -> bool:
    """Return whether no request could take the pilot's next node. Unusable nodes count for no minimum."""
    if not pilot.record.spec.min_nodes:
        return False
    kinds = ledger.availability.get_reclaimable_nodes(pilot.owner).by_kind
    unusable_count = sum(len(nodes) for kind, nodes in kinds.items() if kind.health != "usable")
    return node_count - unusable_count < pilot.record.spec.min_nodes


class IdleNodes:
    """The nodes of some groups, by pool. They are read only as far as they are taken."""

    def __init__(self, plan: Plan, claims: Claims, groups: Mapping[Group, NodeSet]) -> None:
        """It omits the groups that have a preferred pilot."""
        node_sets = (nodes for group, nodes in groups.items() if not group.preferred_pilot)
        subsets = [
            subset for nodes in node_sets for subset in nodes.by_kind.items() if subset[0].health == "usable"
        ]
        members: dict[Pool, list[dict[Node, None]]] = defaultdict(list)
        for kind, nodes in sorted(subsets, key=lambda subset: subset[0].scarcity):
            members[plan.partition[kind]].append(nodes)

        def iterate_nodes(subsets: list[dict[Node, None]]) -> Iterator[Node]:
            for subset in subsets:
                yield from (
                    node for node in subset if node not in claims.demand_ids and node not in plan.offers
                )

        self._iterators = {pool: iterate_nodes(subsets) for pool, subsets in members.items()}
        self._rejected_nodes: dict[Pool, list[Node]] = defaultdict(list)
        self.are_clean = all(group.status == "clean" for group in groups)
        self.pools = sorted(members, key=lambda pool: pool.contention)

    def take_node(self, pool: Pool, is_suitable: Callable[[Node], bool]) -> Node | None:
        rejected_nodes = self._rejected_nodes[pool]
        if node := next(filter(is_suitable, rejected_nodes), None):
            rejected_nodes.remove(node)
            return node
        for node in self._iterators[pool]:
            if is_suitable(node):
                return node
            rejected_nodes.append(node)
        return None


class OfferPlanner:
    def __init__(
        self, ledger: Ledger, plan: Plan, claims: Claims, urgent_timeline: ShiftableTimeline
    ) -> None:
        self.ledger, self.plan, self.claims = ledger, plan, claims
        self._urgent_timeline = urgent_timeline
        self.pilots = list(ledger.running_pilots.values())
        # With the nodes that are offered, or that will be once they are clean.
        self.regular_counts = {pilot: pilot.regular_node_count for pilot in self.pilots}
        self.expected_counts: Counter[Pilot] = Counter()  # Of those, the nodes that are not clean yet.
        self.returning_counts: Counter[Pilot] = (
            Counter()
        )  # Of those, the nodes for which no offer is planned.
        self._loan_counts = {pilot: len(pilot.loaned_nodes) for pilot in self.pilots}
        self._loans: dict[Pilot, dict[Pool, list[Node]]] = {}
        self.replaced_loans: set[Node] = set()  # Returned nodes wait for their ends, so none is extended.
        self.shared_count = 0  # By `share_nodes`. The answers to these offers cause the next plan.
        self._headroom = ledger.get_headroom()
        self.spare_counts: PoolCounts = {}  # What the head can spare of each pool that it uses.
        self.total_spare_count = 0  # Their sum. An emptied node can make the count of its pool negative.
        self.restart_supply = RestartSupply(set(), 0)
        self._firm_counts: Counter[Pool] = Counter()  # That the offers keep from urgent requests.
        self._urgent_free_counts: dict[tuple[float, float], PoolCounts] = {}
        if plan.scope < Scope.ALL:
            for pilot in self.pilots:
                for offer in pilot.offers.values():
                    self._count_offered_nodes(pilot, offer.kind, len(offer.nodes))

    def _count_offered_nodes(self, pilot: Pilot, kind: OfferKind, count: int) -> None:
        if kind != "extension":
            (self._loan_counts if kind == "loan" else self.regular_counts)[pilot] += count

    def count_extra_nodes(self, pilot: Pilot) -> int:
        return self.regular_counts[pilot] + self._loan_counts[pilot] - pilot.record.spec.nodes

    def _count_missing_nodes(self, pilot: Pilot, target_count: int) -> int:
        """Return how many regular nodes `pilot` lacks of `target_count`, within its maximum."""
        return (
            min(target_count, pilot.record.spec.node_limit - self._loan_counts[pilot])
            - self.regular_counts[pilot]
        )

    def count_nominal_nodes(self, pilot: Pilot) -> int:
        return self._count_missing_nodes(pilot, pilot.record.spec.nodes)

    def count_entitled_nodes(self, pilot: Pilot) -> int:
        spec = pilot.record.spec
        return self._count_missing_nodes(
            pilot, min(spec.nodes, max(spec.min_nodes, pilot.desired_node_count))
        )

    def count_backlog_nodes(self, pilot: Pilot) -> int:
        return self._count_missing_nodes(pilot, pilot.desired_node_count - self._loan_counts[pilot])

    def count_growth_nodes(self, pilot: Pilot) -> int:
        """A pilot that is below its `nodes` regrows first."""
        return self.count_backlog_nodes(pilot) if self.regular_counts[pilot] >= pilot.record.spec.nodes else 0

    def can_offer(self, pilot: Pilot, kind: OfferKind) -> bool:
        now_s = self.ledger.now_s
        return (
            pilot.endpoint is not None
            and pilot.next_offer_times_s.get(kind, 0.0) <= now_s
            and not self._is_ending(pilot)
        )

    def list_contested_pools(self, time_s: float) -> set[Pool]:
        """Return the pools whose idle nodes an urgent request starts to hold between now and `time_s`."""
        return {
            pool
            for booking in self._urgent_timeline.bookings
            if booking.demand.kind == "urgent"
            and self.ledger.now_s < booking.start_time_s - MAX_IDLE_HOLD_S <= time_s
            for pool in booking.counts
        }

    def _needs_spare_node(self, pool: Pool, terms: OfferTerms) -> bool:
        """Return whether the head can use `pool`, and the pilot would hold the node beyond its start."""
        head = self.plan.head
        return (
            head is not None
            and (terms.return_time_s or terms.pilot.end_time_s + self.ledger.timeouts.return_margin_s)
            > head.due_time_s
            and (pool.maintenance_time_s > head.due_time_s or self._is_firm(terms))
            and pool in self.spare_counts
        )

    def _shrinks_restart_supply(self, pool: Pool, terms: OfferTerms) -> bool:
        """The queue can reclaim no node up to a pilot's `nodes`."""
        return (
            pool in self.restart_supply.pools
            and terms.return_time_s is None
            and self.regular_counts[terms.pilot] < terms.pilot.record.spec.nodes
        )

    def _has_spare_node(self) -> bool:
        """Return whether the head could do without a node of any pool, by taking one of another."""
        head = self.plan.head
        return head is None or (head.demand.same_label is None and self.total_spare_count > 0)

    def _has_firm_node(self, pool: Pool, start_time_s: float, end_time_s: float, headroom: int) -> bool:
        """Return whether urgent requests and reservations can do without one more node of `pool`."""
        timeline, key = self._urgent_timeline, (start_time_s, end_time_s)
        if key not in self._urgent_free_counts:
            self._urgent_free_counts[key] = timeline.count_by_pool(timeline.list_all_pools(), *key)
        free_counts = self._urgent_free_counts[key]
        need = self._firm_counts.total() + 1 + headroom
        if timeline.count_total_nodes(free_counts, *key, need) < need:
            return False
        if free_counts.get(pool, 0) > self._firm_counts[pool]:
            return True
        if timeline.keep_free_nodes(self._firm_counts + Counter([pool]), *key):
            self._urgent_free_counts.clear()
        return timeline.count_free_nodes(pool, *key) > self._firm_counts[pool]

    def _is_firm(self, terms: OfferTerms) -> bool:
        pilot = terms.pilot
        return terms.return_time_s is not None or is_below_minimum(
            self.ledger, pilot, self.regular_counts[pilot] - self.returning_counts[pilot]
        )

    def allows_offer(
        self, terms: OfferTerms, pool: Pool, start_time_s: float, *, is_return: bool = False
    ) -> bool:
        ledger, end_time_s = self.ledger, terms.return_time_s or terms.pilot.end_time_s
        if pool.windows:
            if not pool.is_open(
                ledger.now_s, terms.pilot.record.spec.get_end_notice_s() + MIN_REMAINING_WALLTIME_S
            ):
                return False
            end_time_s = terms.return_time_s or min(end_time_s, pool.maintenance_time_s)
        needs_spare_node = not is_return and self._needs_spare_node(pool, terms)
        if needs_spare_node and min(self.spare_counts[pool], self.total_spare_count) <= 0:
            return False
        if (
            not is_return
            and self.restart_supply.spare_count <= 0
            and self._shrinks_restart_supply(pool, terms)
        ):
            return False
        has_headroom = terms.return_time_s is not None or ledger.config.headroom_limits_jobs
        headroom = self._headroom if has_headroom else 0
        return not self._is_firm(terms) or self._has_firm_node(pool, start_time_s, end_time_s, headroom)

    def count_offer(self, pool: Pool, terms: OfferTerms, *, is_return: bool = False) -> None:
        if not is_return and self._needs_spare_node(pool, terms):
            self.spare_counts[pool] -= 1
            self.total_spare_count -= 1
        if not is_return and self._shrinks_restart_supply(pool, terms):
            self.restart_supply.spare_count -= 1
        self._firm_counts[pool] += self._is_firm(terms)
        self._count_offered_nodes(terms.pilot, terms.kind, 1)

    def add_offer(self, node: Node, terms: OfferTerms) -> None:
        """A node that is not clean yet only counts for the pilot."""
        self.count_offer(self.claims.get_pool(node), terms, is_return=node.preferred_pilot is not None)
        if node.is_clean or terms.kind == "extension":
            self.plan.offers[node] = terms
        else:
            self.expected_counts[terms.pilot] += 1

    def keep_open_offers(self, is_loan_valid: Callable[[Node, float], bool]) -> None:
        for pilot in self.pilots:
            for offer in pilot.offers.values():
                terms = OfferTerms(pilot, offer.kind, offer.return_time_s)
                for node in offer.nodes.values():
                    start_time_s = max(self.ledger.now_s, node.end_time_s)
                    # As in `plan_emptied_nodes`, whose offers the next plan would otherwise rescind.
                    is_return = node.preferred_pilot == pilot.name or self._has_spare_node()
                    if (
                        node not in self.claims.demand_ids
                        and (offer.return_time_s is None or is_loan_valid(node, offer.return_time_s))
                        and self.allows_offer(
                            terms, self.claims.get_pool(node), start_time_s, is_return=is_return
                        )
                    ):
                        self.add_offer(node, terms)

    def plan_returns(self) -> None:
        """Offer each node to the pilot that lost it, ahead of the queue."""
        last_fence_time_s = self.ledger.request_stream.get_last_returned_time(self.ledger.now_s)
        for group, nodes in self.ledger.availability.groups["clean"].items():
            pilot = self.ledger.running_pilots.get(group.preferred_pilot or "")
            if pilot is None or pilot.endpoint is None:
                continue
            # A backoff does not apply: each node is offered once, since a decline ends the preference.
            terms, can_offer = OfferTerms(pilot, "regrow"), not self._is_ending(pilot)
            for node in nodes:
                if isinstance(node.state, Clean) and node.state.signal_time_s > last_fence_time_s:
                    continue
                is_offered = node in self.plan.offers or (node.offer and self.plan.scope < Scope.ALL)
                if node.is_usable and not is_offered and node not in self.claims.demand_ids:
                    if (
                        can_offer
                        and self.count_nominal_nodes(pilot) > 0
                        and self.allows_offer(
                            terms, self.claims.get_pool(node), self.ledger.now_s, is_return=True
                        )
                    ):
                        self.add_offer(node, terms)
                    else:
                        self._drop_return(pilot, node)

    def _drop_return(self, pilot: Pilot, node: Node) -> None:
        """If loans keep `pilot` at its maximum, it gets one back instead, and the queue gets `node`.

        If a demand can tell `node` from each of them, `node` waits for the end of the first.
        """
        if self.regular_counts[pilot] < pilot.record.spec.nodes and self.count_nominal_nodes(pilot) <= 0:
            if any(offer.kind == "loan" and offer.nodes for offer in pilot.offers.values()):
                return  # The answer causes the next plan.
            loans_by_pool = self._list_loans(pilot) if node.is_usable else {}
            if loans := loans_by_pool.get(self.claims.get_pool(node)):
                self.plan.kept_loans[loans.pop()] = pilot
            elif loans := self._find_first_ending_loans(loans_by_pool):
                self.replaced_loans.add(loans.pop())
                return
        self.plan.unneeded_nodes.append(node)

    def _find_first_ending_loans(self, loans_by_pool: dict[Pool, list[Node]]) -> list[Node] | None:
        """No node waits longer than `max_loan_s`, which only the loan of a holder can exceed."""
        time_s = self.ledger.now_s + self.ledger.policy.max_loan_s
        candidates = (loans for loans in loans_by_pool.values() if loans and loans[-1].end_time_s <= time_s)
        return min(candidates, key=lambda loans: loans[-1].end_time_s, default=None)

    def _list_loans(self, pilot: Pilot) -> dict[Pool, list[Node]]:
        """Return those that can replace a returned node, the first to end last."""
        if pilot not in self._loans:
            loans = self._loans[pilot] = defaultdict(list)
            for node in sorted(pilot.loaned_nodes.values(), key=lambda node: -node.end_time_s):
                if node.is_usable and node.preferred_pilot is None and node.demand_id is None:
                    loans[self.claims.get_pool(node)].append(node)
        return self._loans[pilot]

    def drop_needless_returns(self) -> None:
        """Let other pilots count on an emptying node whose former pilot will not take it back."""
        for group, nodes in self.ledger.availability.groups["emptying"].items():
            pilot = self.ledger.running_pilots.get(group.preferred_pilot or "")
            if pilot and (self.count_nominal_nodes(pilot) <= 0 or self._is_ending(pilot)):
                for node in (node for node in nodes if node not in self.claims.demand_ids):
                    self._drop_return(pilot, node)

    def _is_ending(self, pilot: Pilot) -> bool:
        return (
            pilot.end_time_s
            <= self.ledger.now_s + self.ledger.timeouts.return_margin_s + MIN_REMAINING_WALLTIME_S
        )

    def plan_emptied_nodes(self, state_type: type[Revoked]) -> None:
        """Offer each node that was emptied for a pilot's backlog to that pilot, whatever its share is now."""
        now_s = self.ledger.now_s
        for demand_id in self.ledger.handoffs:
            pilot = self.ledger.running_pilots.get(demand_id.removeprefix("growth:"))
            if pilot is None:
                continue
            demand = create_growth_demand(pilot)
            for node in self.claims.list_previous_nodes(demand_id):
                pool, is_regrowth = self.claims.get_pool(node), self.count_entitled_nodes(pilot) > 0
                terms = OfferTerms(pilot, "regrow" if is_regrowth else "grow")
                if (
                    isinstance(node.state, state_type)
                    and node.is_usable
                    and node.preferred_pilot is None
                    and (is_regrowth or self.count_growth_nodes(pilot) > 0)
                    and self.can_offer(pilot, terms.kind)
                    and self.plan.partition.filter_pools(demand, [pool], now_s)
                    and self.allows_offer(terms, pool, now_s, is_return=self._has_spare_node())
                ):
                    self.add_offer(node, terms)
                    if not node.is_clean:
                        self.plan.get_assignment(demand).kill_times_s[node] = node.state.kill_time_s
                        self.claims.add_node(node, demand_id)
                elif state_type is Clean and node.is_clean:
                    self.plan.unserved_pilots.add(pilot)

    def plan_growth(self, idle_nodes: IdleNodes) -> None:
        self.share_nodes(idle_nodes, idle_nodes.pools, "regrow", self.count_entitled_nodes)
        self.share_nodes(idle_nodes, idle_nodes.pools, "grow", self.count_growth_nodes)
        if not self.ledger.waiting:
            self.share_nodes(idle_nodes, idle_nodes.pools, "regrow", self.count_nominal_nodes)

    def share_nodes(
        self,
        idle_nodes: IdleNodes,
        pools: list[Pool],
        kind: OfferKind,
        count_demand: Callable[[Pilot], int],
        return_time_s: float = math.inf,
        is_suitable: Callable[[Node], bool] = lambda _: True,
    ) -> None:
        """Each node goes to the pilot with the fewest nodes beyond its `nodes`."""
        now_s = self.ledger.now_s
        heap: list[tuple[int, int, OfferTerms, list[Pool]]] = []
        for pilot in self.pilots if pools else ():
            if self.can_offer(pilot, kind) and count_demand(pilot) > 0:
                terms = OfferTerms(
                    pilot, kind, min(return_time_s, pilot.end_time_s) if kind == "loan" else None
                )
                pilot_pools = self.plan.partition.filter_pools(create_growth_demand(pilot), pools, now_s)
                heap.append((self.count_extra_nodes(pilot), pilot.record.sequence, terms, pilot_pools[::-1]))
        heapq.heapify(heap)
        while heap and self.shared_count < MAX_CHANGED_NODE_COUNT:
            _, sequence, terms, pilot_pools = heapq.heappop(heap)
            pilot, node = terms.pilot, None

            def suits_pilot(node: Node, pilot: Pilot = pilot) -> bool:
                return is_suitable(node) and pilot.avoided_until_s.get(node.name, now_s) <= now_s

            # Otherwise a further victim would be emptied in a pool that the head can spare.
            is_return = not idle_nodes.are_clean and self._has_spare_node()
            while pilot_pools and not (
                self.allows_offer(terms, pilot_pools[-1], now_s, is_return=is_return)
                and (node := idle_nodes.take_node(pilot_pools[-1], suits_pilot))
            ):
                pilot_pools.pop()
            if node:
                self.add_offer(node, terms)
                self.shared_count += 1
                if count_demand(pilot) > 0:
                    heapq.heappush(heap, (self.count_extra_nodes(pilot), sequence, terms, pilot_pools))
