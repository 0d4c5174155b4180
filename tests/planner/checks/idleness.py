"""Nodes that do no work although work waits for them.

idle_node:      a node stays idle while a pilot has a backlog for it, and may have it by growth or by a loan.
idle_job:       a job does not start although it fits on idle nodes and would delay no planned start.
unfair_growth:  one pilot keeps at least two more nodes above its size than another that has a backlog.
unusable_offer: a pilot is offered growth or a loan on a node that fits none of its tasks.
"""

import math

from tests.planner.bounds import count_least_available_nodes, may_be_met
from tests.planner.checks.base import Check
from tests.planner.state import group_nodes

IDLE_TIMEOUT_S = 9.0
SHARING_TIMEOUT_S = 55.0  # After the grace.
IMMINENT_START_S = 15.0  # A node may stay idle for a request that starts this soon.
MIN_LOAN_WINDOW_S = 45.0
BACKFILL_MARGIN_S = 8.0


def _get_kind(node):
    description = node.description
    return description.labels, description.slots, description.gpus, description.memory_mb, node.windows


class IdlenessCheck(Check):
    def __init__(self, state):
        super().__init__(state)
        self._former_owners = {}  # By node: its latest owner that is no request, unless that was a borrower.
        self._return_times_s = {}  # By idle node that waits for its pilot: since when.
        self._beneficiaries = {}  # By the name of a reclaimed node: the demand for which it is.
        self._signal_times_s = {}  # By demand: when a node was last revoked for it.

    def handle_event(self, event):
        if event.kind in ("reclaimed", "reclaim_withdrawn"):
            self._beneficiaries |= dict.fromkeys(event.nodes, event.detail.removeprefix("for "))

    def handle_revoke(self, node, revoke):
        if beneficiary := self._beneficiaries.pop(node.name, None):
            self._signal_times_s[beneficiary] = self.state.now_s

    def handle_grant(self, node, grant):
        if not (grant.owner.startswith("urgent:") or node.is_urgent):
            self._former_owners[node] = None if grant.is_loan else grant.owner
        self._return_times_s.pop(node, None)

    def handle_offer(self, pilot, offer):
        nodes = [self.state.nodes[name] for name in offer.nodes]
        if offer.kind in ("grow", "loan") and not all(map(pilot.can_use, nodes)):
            self.state.report_violation("unusable_offer", f"{pilot.entry.owner} is offered {offer.nodes}")

    def check_state(self):
        state, conditions = self.state, {}
        pilots = [pilot for pilot in state.list_running_pilots() if self._needs_nodes(pilot)]
        if (pilots or state.queue) and (idle_nodes := self._list_unclaimed_nodes()):
            if pilots and (not state.queue or self._can_lend()):
                nodes = self._exclude_scarce_nodes(idle_nodes) if state.queue else idle_nodes
                recipients = {n: next((p for p in pilots if self._may_get(p, n)), None) for n in nodes}
                for node in self._exclude_kept_nodes([node for node in nodes if recipients[node]]):
                    detail = f"{node.name} is idle beside {recipients[node].entry.owner}"
                    conditions["idle_node", detail] = IDLE_TIMEOUT_S
            for entry in state.queue:
                if entry.kind == "job" and self._can_start(entry, idle_nodes):
                    conditions["idle_job", f"{entry.owner} fits on idle nodes"] = IDLE_TIMEOUT_S
        # A pilot that was shrunk for a running request gets its own nodes back afterwards.
        has_requests = any(
            e.kind == "urgent" and (e.is_waiting or e.is_running) for e in state.entries.values()
        )
        is_emptying = any(
            node.agent.get_state(state.now_s) == "draining" and node.is_slow for node in state.nodes.values()
        )
        if pilots and not (state.queue or has_requests or is_emptying):
            timeout_s = state.config.policy.reclaim_grace_s + SHARING_TIMEOUT_S
            conditions |= {
                ("unfair_growth", detail): timeout_s for detail in self._list_unfair_shares(pilots)
            }
        self.report_lasting_conditions(conditions)

    def _needs_nodes(self, pilot):
        """A pilot that has declined offers is passed over, for twice as long after each."""
        state = self.state
        backoff_s = state.config.timeouts.offer_timeout_s * 2 ** min(pilot.decline_count, 20)
        return (
            len(pilot.tasks) < min(pilot.desired_node_count, pilot.spec.node_limit)
            and not self._is_held_back_by_its_minimum(pilot)
            and pilot.model.answer_delay_s < math.inf
            and state.now_s > pilot.decline_time_s + backoff_s
            and state.now_s < pilot.entry.resource.end_time - MIN_LOAN_WINDOW_S
        )

    def _may_get(self, pilot, node):
        """A node of a pilot's minimum is firm, so it may break a demand that only some nodes can serve."""
        state = self.state
        demands = [*state.pending_requests, *(r for r in state.reservations if r.end_time_s > state.now_s)]
        is_scarce = any(
            node in d.matching_nodes and len(d.matching_nodes) < len(state.nodes) for d in demands
        )
        return pilot.can_use(node) and not (is_scarce and self._is_below_its_minimum(pilot))

    def _is_below_its_minimum(self, pilot):
        nodes = (self.state.nodes[name] for name, tasks in pilot.tasks.items() if not tasks.grant.is_loan)
        return sum(node.is_usable for node in nodes) < pilot.spec.min_nodes

    def _is_held_back_by_its_minimum(self, pilot):
        """No request could take the next node of such a pilot, so it must leave the headroom."""
        state = self.state
        headroom = state.get_headroom() * state.config.policy.headroom_limits_jobs
        return self._is_below_its_minimum(pilot) and count_least_available_nodes(state) <= headroom

    def _list_unclaimed_nodes(self):
        """Return the idle nodes that no request is about to use."""
        state = self.state
        held_nodes = {node for owner in state.yielding_owners for node in state.entries[owner].matching_nodes}
        nodes = [node for node in state.list_idle_nodes() if node not in held_nodes]  # For its next start.
        for pilot in state.list_running_pilots():
            waiting_nodes = self._select_nodes_behind_loans(pilot, nodes)
            nodes = [node for node in nodes if node not in waiting_nodes]
        soon_s = state.now_s + IMMINENT_START_S
        for request in state.pending_requests:
            if request.earliest_start_s <= soon_s and may_be_met(state, request):
                nodes = [node for node in nodes if node not in request.matching_nodes]
        return nodes

    def _select_nodes_behind_loans(self, pilot, idle_nodes):
        """Return the former nodes of a shrunk pilot whose maximum is filled by loans of different nodes.

        Each waits for one loan, and no more wait than the pilot lacks.
        """
        state = self.state
        if len(pilot.tasks) < pilot.spec.node_limit:
            return []
        loans = [state.nodes[name] for name, tasks in pilot.tasks.items() if tasks.grant.is_loan]
        missing_count = pilot.spec.nodes - (len(pilot.tasks) - len(loans))
        nodes = [
            node
            for node in idle_nodes
            if missing_count > 0
            and self._former_owners.get(node) == pilot.entry.owner
            and any(_get_kind(loan) != _get_kind(node) for loan in loans)
            and state.now_s
            < self._return_times_s.setdefault(node, state.now_s) + state.config.policy.max_loan_s
        ]
        return nodes[: min(len(loans), missing_count)]

    def _exclude_kept_nodes(self, nodes):
        """A queued entry keeps at most as many nodes as it needs, for one grace after its last kill."""
        state = self.state
        min_time_s = state.now_s - state.config.policy.reclaim_grace_s
        for entry in state.queue:
            if self._signal_times_s.get(entry.owner, -math.inf) > min_time_s:
                kept_nodes = [node for node in nodes if node in entry.matching_nodes][: entry.spec.nodes]
                nodes = [node for node in nodes if node not in kept_nodes]
        return nodes

    def _exclude_scarce_nodes(self, nodes):
        """A loan is firm, so it may break a reservation that only some nodes can serve."""
        state = self.state
        reservations = [r for r in state.reservations if len(r.matching_nodes) < len(state.nodes)]
        reservations = [r for r in reservations if r.end_time_s > state.now_s]
        return [node for node in nodes if not any(node in r.matching_nodes for r in reservations)]

    def _list_planned_starts(self):
        return [start_s for entry in self.state.queue if (start_s := entry.resource.planned_start_time)]

    def _is_plan_certain(self):
        state = self.state
        return not state.pending_requests and all(node.is_usable for node in state.nodes.values())

    def _can_lend(self):
        state = self.state
        return (
            state.config.policy.lends_nodes
            and self._is_plan_certain()
            and not any(entry.resource.state == "starting" for entry in state.queue)
            and min(self._list_planned_starts(), default=0.0) > state.now_s + MIN_LOAN_WINDOW_S
            and count_least_available_nodes(state) > state.get_headroom()
        )

    def _can_start(self, job, idle_nodes):
        state, spec = self.state, job.spec
        idle_nodes = [
            n for n in idle_nodes if not n.is_closed(state.now_s, spec.walltime_s + BACKFILL_MARGIN_S)
        ]
        groups = group_nodes([node for node in idle_nodes if node in job.matching_nodes], spec)
        if max(map(len, groups)) < spec.nodes or not self._is_plan_certain():
            return False
        if any(entry is not job and entry.resource.state == "starting" for entry in state.queue):
            return False
        headroom = state.get_headroom() * state.config.policy.headroom_limits_jobs
        if count_least_available_nodes(state) - spec.nodes < headroom or state.reservations:
            return False
        end_s = state.now_s + spec.walltime_s + BACKFILL_MARGIN_S
        first_entries = state.queue[:1]
        if (
            state.config.policy.fair_share_half_life_s
        ):  # Any user's oldest entry of that priority may be first.
            peers = [entry for entry in state.queue if entry.spec.priority == state.queue[0].spec.priority]
            first_entries = [entry for entry in peers if entry.resource.planned_start_time] or peers
        return all(
            job is first or end_s < (first.resource.planned_start_time or 0.0) for first in first_entries
        )

    def _list_unfair_shares(self, pilots):
        state = self.state
        for other in state.list_running_pilots() if pilots else ():
            nodes = [node for node in state.list_nodes_of(other.entry.owner) if not node.is_firmly_held]
            surplus_count = len(nodes) - other.spec.nodes
            for pilot in pilots:
                is_unfair = surplus_count > max(0, len(pilot.tasks) - pilot.spec.nodes + 1)
                is_equal = pilot.spec.priority == other.spec.priority
                if is_unfair and is_equal and all(node.is_usable and pilot.can_use(node) for node in nodes):
                    yield f"{other.entry.owner} has {len(nodes)} nodes beside {pilot.entry.owner}"
