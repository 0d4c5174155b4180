"""Maintenance windows.

occupied_window: a node that has no fault has an owner during its window.
cut_command:     a command is granted less than its walltime.
window_refused:  a window is refused although nothing was promised its nodes.
"""

from tests.planner.checks.base import FAILOVER_DELAY_S, Check


class MaintenanceCheck(Check):
    def handle_grant(self, node, grant):
        rank = grant.rank_command
        if rank and grant.end_by_s < rank.granted_at_s + rank.walltime_s - 0.1:
            self.state.report_violation(
                "cut_command", f"{grant.owner} has {node.name} until {grant.end_by_s}"
            )

    def handle_window_start(self, window):
        self.state.counts["windows"] += 1
        self.check_state()

    def check_state(self):
        state = self.state
        for node in state.nodes.values():
            is_informed = not node.fault and node.repair_time_s < state.now_s - FAILOVER_DELAY_S
            if (
                is_informed
                and node.has_window(state.now_s + 0.001, state.now_s)
                and node.agent.kill_time_s > state.now_s
            ):
                state.report_violation("occupied_window", f"{node.agent.grant.owner} runs on {node.name}")

    def handle_window_refusal(self, spec, error):
        state = self.state
        is_promised = state.pending_requests or any(r.end_time_s > state.now_s for r in state.reservations)
        nodes = [state.nodes[name] for name in spec.nodes]
        if not (is_promised or self.is_after_failover()) and not any(
            node.fault
            or node.is_firmly_held
            or node.is_preemptible
            or node.agent.get_state(state.now_s) == "draining"
            for node in nodes
        ):
            state.report_violation("window_refused", f"{spec.name}: {error}")
