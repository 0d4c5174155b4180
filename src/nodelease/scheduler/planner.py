"""Decides when to plan and with which scope, and applies each plan."""

import contextlib
import math
from collections.abc import Iterator

from nodelease.protocol.allocation import Accept
from nodelease.scheduler import handoff
from nodelease.scheduler.accounting.fair_share import update_ranks
from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.offers import apply_acceptance
from nodelease.scheduler.planning.plan import compute_plan
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.reconcile import apply_plan

# Changes within one interval share one plan of the queue and the offers. The maximum stays well below
# `start_margin_s`. Returns to pilots wait only for the minimum, and urgent requests do not wait.
PLAN_INTERVAL_PER_OWNER_S = 300e-6
MIN_PLAN_INTERVAL_S = 0.02
MAX_PLAN_INTERVAL_S = 0.5
DEFERRAL_S = 0.05
INTERVAL_PER_HANDOFF_NODE_S = 150e-6
MAX_HANDOFF_INTERVAL_S = 3.0
SMALL_HANDOFF_NODE_COUNT = 500
REPORT_GAP_S = 2.0  # A new leader plans the queue once no further node has reported for this long.


def _compute_handoff_interval(ledger: Ledger, scope: Scope) -> float:
    """A plan reads each node of a handoff. Without this interval, plans would fill a large one's steps."""
    node_count = sum(
        len(handoff.nodes)
        for demand_id, handoff in ledger.handoffs.items()
        if len(handoff.nodes) > SMALL_HANDOFF_NODE_COUNT
        and not handoff.is_complete
        and (scope > Scope.URGENT or demand_id.startswith("urgent:"))
    )
    return min(INTERVAL_PER_HANDOFF_NODE_S * node_count, MAX_HANDOFF_INTERVAL_S)


def _are_urgent_proofs_arriving(ledger: Ledger) -> bool:
    """Each shrunk pilot asks for a plan of the queue, which would read every node of the handoff again."""
    return any(
        handoff.awaited and ledger.now_s < handoff.progress_time_s + DEFERRAL_S
        for demand_id, handoff in ledger.handoffs.items()
        if demand_id.startswith("urgent:")
    )


def _drop_surplus_preferences(ledger: Ledger) -> None:
    """A plan counts a pilot's preferred nodes as its own, so it may prefer only as many as it lacks.

    After a resize, or a regrowth on other nodes, it keeps those that return first.
    """
    for pilot in ledger.running_pilots.values():
        missing_count = max(0, pilot.record.spec.nodes - pilot.regular_node_count)
        if len(pilot.preferred_nodes) > missing_count:
            nodes = sorted(pilot.preferred_nodes, key=lambda n: (not n.is_usable, n.end_time_s, not n.offer))
            ledger.set_preferred_pilot(nodes[missing_count:], None)


class Planner:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._next_times_s = dict.fromkeys(Scope, ledger.now_s)
        self._deferral_start_s = math.inf
        self._urgent_validity_end_s = -math.inf
        self._interval_s = MIN_PLAN_INTERVAL_S
        self._deferred_acceptances: dict[tuple[Pilot, str], Accept] = {}  # By pilot and offer id.

    def _get_start_time(self, scope: Scope) -> float:
        """Return when the stale part of `scope` is planned."""
        ledger = self._ledger
        time_s = ledger.now_s
        if scope not in ledger.due_scopes:
            time_s = self._next_times_s[scope] + _compute_handoff_interval(ledger, scope)
        if scope == Scope.ALL and ledger.plan is None and ledger.count_unreported_nodes():
            recovery_end_s = ledger.greeted_time_s + ledger.timeouts.node_timeout_s
            time_s = max(time_s, min(ledger.liveness.first_report_time_s + REPORT_GAP_S, recovery_end_s))
        return time_s

    def defer_queue_plans(self, time_s: float) -> None:
        """Until `time_s`, plan only for urgent requests, unless a plan is due."""
        for scope in (Scope.RETURNS, Scope.ALL):
            self._next_times_s[scope] = max(self._next_times_s[scope], time_s)

    def get_next_time(self) -> float:
        return min(map(self._get_start_time, self._ledger.stale_scopes), default=math.inf)

    def defer_acceptance(self, pilot: Pilot, accept: Accept) -> bool:
        """Return whether the next plan of the queue applies `accept`, which then forces no plan.

        Where that plan is long, the borrowers of one plan's loans would otherwise cause one each.
        """
        offer, key = pilot.offers.get(accept.offer_id), (pilot, accept.offer_id)
        is_loan = offer is not None and offer.return_time_s is not None
        if is_loan and Scope.ALL in self._ledger.stale_scopes and self._interval_s > MIN_PLAN_INTERVAL_S:
            self._deferred_acceptances.setdefault(key, accept)
        return key in self._deferred_acceptances

    def _apply_deferred_acceptances(self) -> None:
        acceptances, self._deferred_acceptances = self._deferred_acceptances, {}
        for (pilot, _), accept in acceptances.items():
            if self._ledger.pilots.get(pilot.name) is pilot:
                apply_acceptance(self._ledger, pilot, accept)

    @contextlib.contextmanager
    def hold_current_plan(self, *, is_needed: bool) -> Iterator[None]:
        """Plan now if the plan is outdated, so that an offer which it no longer has is rescinded.

        The acceptance of a planned offer leaves the plan valid for the acceptances of the other pilots.
        """
        ledger = self._ledger
        if is_needed and Scope.ALL in ledger.stale_scopes:
            self.run_plan(Scope.ALL if ledger.plan else Scope.RETURNS)
        is_current = is_needed and Scope.ALL not in ledger.stale_scopes
        yield
        if is_current:
            ledger.stale_scopes.discard(Scope.ALL)
            ledger.timers.set("plan_after_acceptance", self._next_times_s[Scope.ALL], ledger.request_plan)

    def run_due_plan(self) -> None:
        ledger, now_s = self._ledger, self._ledger.now_s
        if ledger.outbox.has_complete_handoff:
            is_valid = Scope.URGENT not in ledger.stale_scopes and now_s < self._urgent_validity_end_s
            if is_valid and handoff.reclaim_confirmed_victims(ledger):
                ledger.stale_scopes.discard(Scope.URGENT)  # The plan has these reclaims.
                self._defer_other_scopes()
                handoff.commit_urgent_handoffs(ledger)
                return
            ledger.request_plan(due_scope=Scope.URGENT)
        if Scope.URGENT in ledger.due_scopes or _are_urgent_proofs_arriving(ledger):
            self._defer_other_scopes()
        if scopes := [scope for scope in ledger.stale_scopes if self._get_start_time(scope) <= now_s]:
            self.run_plan(max(scopes))

    def _defer_other_scopes(self) -> None:
        """Leave the processor to an urgent handoff. A stream of them delays a plan by a bounded time."""
        ledger, now_s = self._ledger, self._ledger.now_s
        self._deferral_start_s = min(self._deferral_start_s, now_s)
        deferral_end_s = self._deferral_start_s + MAX_PLAN_INTERVAL_S
        is_stream = now_s < ledger.request_stream.end_time_s
        deferral_s = max(DEFERRAL_S, MAX_PLAN_INTERVAL_S if is_stream else self._interval_s)
        self.defer_queue_plans(min(now_s + deferral_s, deferral_end_s))

    def run_plan(self, scope: Scope) -> None:
        ledger = self._ledger
        scopes = [other for other in Scope if other <= scope]
        if scope == Scope.URGENT and not ledger.has_urgent_demands:
            ledger.stale_scopes.discard(scope)
            ledger.due_scopes.discard(scope)
            return
        if scope == Scope.ALL:
            _drop_surplus_preferences(ledger)
            update_ranks(ledger)
        plan = compute_plan(ledger, scope)
        apply_plan(ledger, plan)
        ledger.stale_scopes.difference_update(scopes)
        ledger.due_scopes.difference_update(scopes)
        if plan.unneeded_nodes:
            ledger.request_plan()
        ledger.timers.set(
            "urgent_plan", plan.urgent_expiry_time_s, lambda: ledger.request_plan(due_scope=Scope.URGENT)
        )
        # A request is booked with this margin, so a commit within it delays no other booking.
        self._urgent_validity_end_s = ledger.now_s + ledger.timeouts.substitution_timeout_s
        self._next_times_s[Scope.URGENT] = ledger.now_s
        if scope >= Scope.RETURNS:
            self._next_times_s[Scope.RETURNS] = ledger.now_s + MIN_PLAN_INTERVAL_S
        if scope == Scope.ALL:
            self._deferral_start_s = math.inf
            ledger.timers.set("plan", plan.expiry_time_s, lambda: ledger.request_plan(due_scope=Scope.ALL))
            interval_s = PLAN_INTERVAL_PER_OWNER_S * (len(ledger.open_runs) + len(ledger.pilots))
            self._interval_s = min(max(interval_s, MIN_PLAN_INTERVAL_S), MAX_PLAN_INTERVAL_S)
            self._next_times_s[Scope.ALL] = ledger.now_s + self._interval_s
            self._apply_deferred_acceptances()
        handoff.finish_handoffs(ledger, plan)
