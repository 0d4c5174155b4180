"""Preemptible jobs and urgent pilots.

needless_preemption: a job is preempted although the only request could start at once without any job.
futile_preemption:   a job is preempted for no request, or for one that is then refused without a cause.
queue_head:          another entry is the head of the queue while a preempted job waits.
lost_firmness:       a node of a granted pilot is no longer firm, although the pilot has not shrunk.
changed_pilot:       a refused resize has changed its pilot, or a granted one has left it with too few nodes.
"""

from tests.planner.assignment import Demand, can_assign
from tests.planner.bounds import compute_lower_limits, may_be_met
from tests.planner.checks.base import Check
from tests.planner.checks.kills import PLAN_CHANGES
from tests.planner.state import group_nodes


class UrgentWorkCheck(Check):
    def __init__(self, state):
        super().__init__(state)
        self._preemption_times_s = {}  # By request.

    def handle_event(self, event):
        if event.kind != "preempted":
            return
        state, request = self.state, self.state.entries[event.detail.removeprefix("for ")]
        state.counts["preemptions"] += 1
        nodes = [state.nodes[name] for name in event.nodes]
        is_useful = request in state.pending_requests and not set(nodes).isdisjoint(request.matching_nodes)
        if not (state.entries[event.owner].spec.is_preemptible and is_useful and may_be_met(state, request)):
            state.report_violation("futile_preemption", f"{event.owner} yields to {request.owner}")
        elif self._fits_without_jobs(request):
            state.report_violation("needless_preemption", f"{event.owner} yields to {request.owner}")
        self._preemption_times_s.setdefault(request, state.now_s)

    def _fits_without_jobs(self, request):
        state = self.state
        if len(state.pending_requests) > 1 or any(r.end_time_s > state.now_s for r in state.reservations):
            return False
        if self.is_after_failover() or state.has_changed(["fault"], request.submit_time_s - 1):
            return False
        duration_s = request.deadline_s - state.now_s + request.spec.walltime_s + 5
        nodes = [
            node
            for node in request.matching_nodes
            if node.is_usable and not (node.is_firmly_held or node.is_preemptible or node.is_slow)
            if not node.is_closed(state.now_s, duration_s)
        ]
        limits = compute_lower_limits(state, lambda node: node in nodes)
        return can_assign([Demand(request.min_node_count, group_nodes(nodes, request.spec))], limits)

    def handle_answer(self, entry):
        state = self.state
        time_s = self._preemption_times_s.pop(entry, None)
        is_excused = time_s is None or state.has_changed([*PLAN_CHANGES, "failover"], time_s + 1e-9)
        if entry.resource.state == "refused" and not is_excused:
            state.report_violation("futile_preemption", f"{entry.owner} is refused after a preemption")

    def check_state(self):
        """Only the head of the queue has a planned start."""
        state, conditions = self.state, {}
        queued = [entry for entry in state.queue if entry.resource and entry.resource.state == "queued"]
        if queued and getattr(queued[0].resource, "restart_count", 0):
            is_healthy = all(node.is_usable and not node.windows for node in state.nodes.values())
            others = (entry for entry in queued[1:] if entry.resource.planned_start_time)
            if state.config.policy.fair_share_half_life_s:  # It orders the preempted jobs among themselves.
                others = (entry for entry in others if not getattr(entry.resource, "restart_count", 0))
            if is_healthy and (other := next(others, None)):
                conditions["queue_head", f"{other.owner} is ahead of the preempted {queued[0].owner}"] = 3.0
        self.report_lasting_conditions(conditions)

    def handle_demotion(self, pilot, node):
        count = sum(other.request is not None for other in self.state.list_nodes_of(pilot.entry.owner))
        has_unseen_nodes = any(other.fault for other in self.state.nodes.values()) or self.is_after_failover()
        if count <= pilot.spec.nodes and not has_unseen_nodes:
            self.state.report_violation("lost_firmness", f"{node.name} of {pilot.entry.owner}")

    def handle_resize_answer(self, request, resource):
        pilot = request.pilot
        is_changed = resource.spec != pilot.spec
        if is_changed or (request.resource.start_time and resource.urgent_node_count != request.total_count):
            self.state.report_violation("changed_pilot", f"{request.owner} leaves {resource}")
