"""The answers to urgent requests.

feasible_refused:    a request is refused although an assignment could meet it beside its competitors.
too_few_nodes:       a request with `min_nodes` gets less than its `nodes`, although those were available.
early_refusal:       a request that fits if running work ends early is refused before its deadline.
late_refusal:        a request that can never fit, or an immediate one that does not fit, is left pending.
answer_time:         a request is unanswered at its deadline, or starts before its `start_after_s`.
reservation_broken:  a request inside a reservation is refused.
reservation_refused: a reservation is refused although nothing else needs its nodes.

A request is *feasible* from the moment at which `_is_feasible` finds an assignment. The scheduler's own
decisions do not end that; only a change that it cannot predict does.
"""

import math

from tests.planner.assignment import Demand, can_assign
from tests.planner.bounds import compute_lower_limits, may_be_met
from tests.planner.checks.base import COMMIT_MARGIN_S, Check
from tests.planner.state import group_nodes

SUBSTITUTION_S = 1.0  # Added to `COMMIT_MARGIN_S` for each node that may turn out to be silent or slow.
FIRM_END_MARGIN_S = 2.0  # Added to it if the request waits for a walltime or a loan's return.
REUSE_MARGIN_S = 15.0  # From the end of one request until the start of another on the same nodes.
EARLY_REFUSAL_S = 3.0  # Before the deadline.
ADVERSE_CHANGES = ("fault", "drain", "resize", "extension", "reservation", "failover")


class RequestCheck(Check):
    def __init__(self, state):
        super().__init__(state)
        self._feasible_counts = {}  # By request: (node count, since when).
        self._covered_requests = {}  # By request: the reservation that guarantees it.
        self._refusal_deadlines_s = {}  # By request that could not be met on arrival.

    def handle_change(self, kind):
        if kind in ADVERSE_CHANGES or len(self.state.pending_requests) > 1:
            self._feasible_counts.clear()
        if kind not in ("failover", "fault"):  # After these, agents have yet to get their terms.
            self._update_feasibility()
        for request, reservation in list(self._covered_requests.items()):
            if not self._is_covered(request, reservation):
                del self._covered_requests[request]

    def handle_request(self, request, estimate):
        for reservation in self.state.reservations:
            if self._is_covered(request, reservation):
                self._covered_requests[request] = reservation

    def handle_grant(self, node, grant):
        """The scheduler cannot know that it gives away a fast node and keeps a slow or a silent one."""
        if node.is_firmly_held or getattr(self.state.entries[grant.owner].spec, "min_nodes", 0):
            for request in list(self._feasible_counts):
                if node in request.matching_nodes and any(map(self._has_hidden_risk, request.matching_nodes)):
                    del self._feasible_counts[request]

    def _has_hidden_risk(self, node):
        return node.fault == "silent" or (node.is_slow and not node.has_reported_estimate)

    def check_state(self):
        state = self.state
        self._update_feasibility()
        for request in state.pending_requests:
            if state.now_s > request.deadline_s and not self.is_after_failover():
                state.report_violation("answer_time", f"{request.owner} is pending after its deadline")
            if request.submit_time_s == state.now_s and self._must_be_refused(request):
                if any(map(self._needs_probe, request.matching_nodes)):
                    timeout_s = state.config.timeouts.substitution_timeout_s + 0.001
                    self._refusal_deadlines_s[request] = state.now_s + timeout_s
                else:
                    state.report_violation("late_refusal", f"{request.owner} is not refused at once")
            self._check_refusal_time(request)

    def _needs_probe(self, node):
        """Only a probe's timeout shows that a silent node must not be in the refusal's count."""
        if node.fault != "silent" or node.is_drained:
            return False
        # A silent agent has missed the revocation of a run that has ended.
        return not (node.is_firmly_held and self.state.entries[node.agent.grant.owner].is_running)

    def _must_be_refused(self, request):
        groups = group_nodes(request.matching_nodes, request.spec)
        is_impossible = max(map(len, groups)) < request.min_node_count
        return is_impossible or (request.spec.is_immediate and not may_be_met(self.state, request))

    def _check_refusal_time(self, request):
        state = self.state
        if (
            state.now_s > self._refusal_deadlines_s.get(request, math.inf)
            and self._must_be_refused(request)
            and not state.has_changed(["failover"], request.submit_time_s)
        ):
            state.report_violation("late_refusal", f"{request.owner} is not refused after a probe's timeout")

    def handle_answer(self, request):
        if request.kind != "urgent":
            return
        state, resource = self.state, request.resource
        count, since_s = self._feasible_counts.pop(request, (0, None))
        reservation = self._covered_requests.pop(request, None)
        if request.is_cancelled:
            return
        state.counts["feasible_requests"] += count > 0
        state.counts["reserved_requests"] += reservation is not None
        if resource.nodes:
            if not request.earliest_start_s - 0.001 <= resource.start_time <= request.deadline_s:
                state.report_violation("answer_time", f"{request.owner} starts at {resource.start_time}")
            if len(resource.nodes) < count:
                detail = f"{request.owner} gets less than the {count} nodes feasible at {since_s:.3f}"
                state.report_violation("too_few_nodes", detail)
            return
        detail = f"{request.owner} is refused ({resource.reason})"
        self._check_refusal_time(request)
        if state.now_s > request.deadline_s and not self.is_after_failover():
            state.report_violation("answer_time", f"{detail} after its deadline")
        if reservation is not None:
            state.report_violation("reservation_broken", f"{detail} inside {reservation.spec.name}")
        if count:
            state.counts["feasible_requests_refused"] += 1
            state.report_violation("feasible_refused", f"{detail}; it was feasible at {since_s:.3f}")
        elif (
            not request.spec.is_immediate
            and state.now_s < request.deadline_s - EARLY_REFUSAL_S
            and self._fits_after_early_ends(request)
        ):
            state.report_violation("early_refusal", f"{detail} before its deadline, {request.deadline_s:.3f}")

    def handle_reservation_refusal(self, reservation, error):
        state, spec = self.state, reservation.spec
        if state.queue or state.pending_requests:
            return
        others = [r for r in state.reservations if r.end_time_s > state.now_s]
        other_count = sum(r.spec.nodes for r in others)
        nodes = [node for node in reservation.matching_nodes if node.is_usable and not node.is_firmly_held]
        start_time_s = max(state.now_s, min(r.spec.start_time for r in (reservation, *others)))
        duration_s = max(r.end_time_s for r in (reservation, *others)) - start_time_s
        nodes = [node for node in nodes if not node.is_closed(start_time_s, duration_s)]
        demand = Demand(spec.nodes + other_count + state.get_headroom(), [nodes])
        is_settled = all(
            node.is_usable and node.agent.get_state(state.now_s) != "draining"
            for node in state.nodes.values()
        )
        if is_settled and can_assign([demand], compute_lower_limits(state, lambda _: True)):
            state.report_violation("reservation_refused", f"{spec.name}: {error}")

    def _is_within_reservation(self, request, reservation):
        spec, reserved = request.spec, reservation.spec
        return (
            request.user == reserved.user
            and reserved.start_time <= request.submit_time_s
            and request.deadline_s + spec.walltime_s <= reservation.end_time_s
            and spec.labels.items() <= reserved.labels.items()
            and spec.gpus <= reserved.gpus
            and spec.memory_mb <= reserved.memory_mb
            and spec.same_label is None
        )

    def _is_covered(self, request, reservation):
        """Return whether only the scheduler's decisions can make `request` fail."""
        state = self.state
        if reservation not in state.reservations or not self._is_within_reservation(request, reservation):
            return False
        used_count = sum(
            max(entry.spec.nodes, entry.total_count)
            for entry in state.entries.values()
            if entry.kind == "urgent"
            and entry.user == request.user
            and (entry is request or entry.is_waiting or self._is_on_nodes(entry))
        )
        window_s = request.deadline_s - max(state.now_s, request.earliest_start_s)
        return (
            used_count <= reservation.spec.nodes
            and window_s > 3 * COMMIT_MARGIN_S
            and all(
                node.is_usable and node.model.exit_duration_s < window_s / 4 for node in state.nodes.values()
            )
        )

    def _is_on_nodes(self, entry):
        if entry.pilot:
            return entry.is_running or self._is_on_nodes(entry.pilot)
        agents = (node.agent for node in self.state.nodes.values())
        return any(
            a.grant and a.grant.owner == entry.owner and a.get_state(self.state.now_s) != "clean"
            for a in agents
        )

    def _update_feasibility(self):
        for request in self.state.pending_requests:
            count = self._feasible_counts.get(request, (0, None))[0]
            if count < request.spec.nodes and self._is_feasible(request, request.spec.nodes):
                count = request.spec.nodes
            elif count == 0 and self._is_feasible(request, request.min_node_count):
                count = request.min_node_count
            else:
                continue
            self._feasible_counts[request] = (count, self.state.now_s)

    def _is_feasible(self, request, node_count):
        """Return True only if a scheduler that does not know which nodes are slow or silent can meet it."""
        state = self.state
        # A request with `min_nodes` may start with fewer nodes instead of waiting for a firm end.
        uses_firm_ends = node_count == request.min_node_count
        spares_jobs = not uses_firm_ends and self._may_spare_jobs(request)

        def can_assign_nodes(list_nodes, has_slow):
            def list_takeable_nodes(r):
                return [n for n in list_nodes(r) if not (r is request and spares_jobs and n.is_preemptible)]

            return self._can_assign(request, node_count, list_takeable_nodes, has_slow=has_slow)

        if can_assign_nodes(lambda r: self._list_fast_nodes(r, uses_firm_ends), has_slow=False):
            return True
        has_slow_nodes = any(node.is_slow for node in state.nodes.values())
        return has_slow_nodes and can_assign_nodes(self._list_timely_nodes, has_slow=True)

    def _may_spare_jobs(self, request):
        """No job yields to a request whose `min_nodes` can be met without it."""
        return request.min_node_count <= sum(
            not (node.is_preemptible or node.is_firmly_held)
            or node.agent.grant.end_by_s <= request.deadline_s
            for node in request.matching_nodes
        )

    def _get_time_range(self, request):
        """Return the times between which the nodes of `request` must become clean."""
        risk_count = sum(bool(node.fault) or node.is_slow for node in request.matching_nodes)
        latest_s = request.deadline_s - COMMIT_MARGIN_S - SUBSTITUTION_S * risk_count
        return max(self.state.now_s, request.earliest_start_s), latest_s

    def _list_fast_nodes(self, request, uses_firm_ends):
        earliest_s, latest_s = self._get_time_range(request)
        return [
            node
            for node in request.matching_nodes
            if earliest_s <= latest_s
            and node.is_usable
            and not node.is_slow
            and (not node.is_firmly_held or (uses_firm_ends and self._get_firm_end(node) <= latest_s))
        ]

    def _get_firm_end(self, node):
        # A command's nodes return when all ranks have ended, which a node with a fault does not report.
        ranks = self.state.entries[node.agent.grant.owner].resource.nodes
        is_unreported = not node.agent.grant.is_loan and any(self.state.nodes[name].fault for name in ranks)
        return float("inf") if is_unreported else node.agent.grant.end_by_s + FIRM_END_MARGIN_S

    def _list_timely_nodes(self, request):
        """Return all nodes that are not firmly held if each empties in time, or else the clean ones."""
        spec, now_s = request.spec, self.state.now_s
        earliest_s, latest_s = self._get_time_range(request)
        grace_s = (spec.deadline_s - spec.start_after_s) / 4 if spec.grace_s is None else spec.grace_s
        kill_time_s = earliest_s + grace_s
        nodes = [node for node in request.matching_nodes if not node.is_drained and not node.is_firmly_held]
        if all(not node.fault and kill_time_s + node.model.exit_duration_s <= latest_s for node in nodes):
            return nodes
        if earliest_s == now_s <= latest_s:
            return [node for node in nodes if not node.fault and node.agent.get_state(now_s) == "clean"]
        return []

    def _fits_after_early_ends(self, request):
        def list_nodes(demand):
            return [
                node
                for node in demand.matching_nodes
                if node.is_usable
                and not node.is_slow
                and not (node.is_firmly_held and node.agent.grant.is_loan)
            ]

        return self._can_assign(request, request.min_node_count, list_nodes, has_slow=False)

    def _exclude_windows(self, nodes, request):
        duration_s = request.deadline_s - self.state.now_s + request.spec.walltime_s + COMMIT_MARGIN_S
        return [node for node in nodes if not node.is_closed(self.state.now_s, duration_s)]

    def _count_needed_nodes(self, request):
        """A resize keeps its pilot's nodes from its submission, and the pilot is told only afterwards."""
        if not request.resize:
            return request.spec.nodes
        firm_count = sum(node.is_urgent for node in self.state.list_nodes_of(request.pilot.owner))
        return max(request.spec.nodes, request.total_count - firm_count)

    def _can_assign(self, request, node_count, list_nodes, *, has_slow):
        """Return whether `request`, its competitors and the reservations fit on `list_nodes` together."""
        state = self.state
        own_nodes = self._exclude_windows(list_nodes(request), request)
        if request.resize:  # Its count is without the nodes that its pilot keeps.
            own_nodes = [node for node in own_nodes if node.agent.owner != request.pilot.owner]
        if len(own_nodes) < node_count:
            return False
        demands = [Demand(node_count, group_nodes(own_nodes, request.spec))]
        for other in state.pending_requests:
            if other is not request and self._is_competitor(other, request):
                nodes = self._exclude_windows(list_nodes(other), other)
                if other.spec.priority > request.spec.priority:  # It need not risk a node that is slow.
                    nodes = [node for node in nodes if not self._has_hidden_risk(node)]
                if not self._can_defer_others(request):
                    nodes = [node for node in nodes if not node.is_firmly_held]
                demands.append(Demand(self._count_needed_nodes(other), group_nodes(nodes, other.spec)))
        end_s = request.deadline_s + request.spec.walltime_s + REUSE_MARGIN_S
        for reservation in state.reservations:
            is_concurrent = reservation.spec.start_time < end_s and reservation.end_time_s > state.now_s
            is_own = self._covered_requests.get(request) is reservation
            if is_concurrent and not is_own:
                nodes = [
                    n
                    for n in reservation.matching_nodes
                    if n.is_usable
                    and not n.is_slow
                    and not n.is_firmly_held
                    and not n.is_closed(state.now_s, reservation.end_time_s - state.now_s)
                ]
                demands.append(Demand(reservation.spec.nodes, [nodes]))
        # A pilot may lose any node of a label's value before that value turns out to have a slow node.
        groups = group_nodes(request.matching_nodes, request.spec) if request.spec.same_label else []
        risky_nodes = {node for group in groups if any(n.is_slow for n in group) for node in group}
        limits = compute_lower_limits(
            state, lambda node: has_slow or not (node.is_slow or node in risky_nodes)
        )
        for other in state.pending_requests:
            is_peer = other is not request and other.spec.priority >= request.spec.priority
            if is_peer and not self._is_competitor(other, request) and may_be_met(state, other):
                self._deduct_later_victims(limits, request, other)
        for reservation in state.reservations:
            if reservation.spec.start_time >= end_s:
                self._deduct_later_victims(limits, request, reservation)
        return can_assign(demands, limits)

    def _deduct_later_victims(self, limits, request, other):
        """A pilot may decline a node that it has lost. It then keeps the one that `other` needs later."""
        other_nodes = [n for n in other.matching_nodes if n.is_usable and not (n.is_firmly_held or n.is_slow)]
        requests = [r for r in self.state.pending_requests if r is not request]
        count = sum(r.spec.nodes for r in (*requests, *self.state.reservations))
        if can_assign([Demand(count, group_nodes(other_nodes, other.spec))], dict.fromkeys(limits, 0)):
            return  # It needs no pilot that has a minimum.
        for owner in limits:
            nodes = self.state.list_nodes_of(owner)
            if any(node in request.matching_nodes and node not in other.matching_nodes for node in nodes):
                limits[owner] -= min(other.spec.nodes, sum(node in other.matching_nodes for node in nodes))

    def _is_competitor(self, other, request):
        """Return False if `other` must not keep a node from `request`."""
        state = self.state
        if any(reservation.spec.user == other.user for reservation in state.reservations):
            return True
        if other.spec.priority < request.spec.priority or not may_be_met(state, other):
            return False
        margin_s = REUSE_MARGIN_S + max(node.model.exit_duration_s for node in state.nodes.values())
        if other.deadline_s + other.spec.walltime_s + margin_s <= request.earliest_start_s:
            return False
        end_s = request.deadline_s + request.spec.walltime_s + margin_s
        # A short deadline waits neither behind a long one nor behind a later advance notice.
        # After `request`, `other` may no longer fit before a maintenance window.
        duration_s = end_s - state.now_s + other.spec.walltime_s + COMMIT_MARGIN_S
        has_window = any(node.is_closed(state.now_s, duration_s) for node in other.matching_nodes)
        if other.spec.priority > request.spec.priority or has_window or not self._can_defer_others(request):
            return end_s > other.earliest_start_s
        return end_s > other.deadline_s

    def _can_defer_others(self, request):
        """Return False if a later start of another request could collide with a third or a reservation."""
        state = self.state
        specs = [r.spec for r in state.pending_requests if r is not request]
        specs += (r.spec for r in state.reservations if r.end_time_s > state.now_s)
        nodes = [node for node in state.nodes.values() if node.is_usable and not node.is_firmly_held]
        demands = [
            Demand(spec.nodes, group_nodes([n for n in nodes if n.matches(spec)], spec)) for spec in specs
        ]
        return len(specs) == 1 or can_assign(demands, compute_lower_limits(state, lambda _: True))
