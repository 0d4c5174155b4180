"""The planned starts of jobs and pilots.

unstated_delay: a planned start moves later, or is missed, without a `replanned` event that has a cause.
needless_delay: it does so although nothing has happened that the scheduler could not predict.
false_plan:     a loan or a command holds one of a job's reserved nodes beyond the job's planned start.
starvation:     an entry never starts, although the cluster becomes empty and healthy.
"""

from tests.planner.checks.base import FAILOVER_DELAY_S, Check

TOLERANCE_S = 0.5
# Loans and later entries of the queue are no cause, and neither is work that ends early.
CAUSES = (
    "request",
    "pending_request",
    "queue_order",
    "resize",
    "extension",
    "reservation",
    "drain",
    "fault",
    "slow_exit",
    "release",
)


class PlannedStartCheck(Check):
    def __init__(self, state):
        super().__init__(state)
        self._promises = {}  # By entry: (planned start, when it was first stated).
        self._replanned_owners = set()  # Since their latest stated start.

    def handle_event(self, event):
        if event.kind == "replanned" and event.detail:
            self._replanned_owners.add(event.owner)

    def handle_answer(self, entry):
        if entry.kind == "urgent":
            self.state.change_times_s["pending_request"] = self.state.now_s
        if entry in self._promises and entry.resource.nodes:
            self._check_start(entry, entry.resource.start_time)
            del self._promises[entry]  # A preempted job gets a new one.

    def check_state(self):
        state = self.state
        if state.pending_requests:
            state.change_times_s["pending_request"] = state.now_s
        if any(
            node.is_slow and node.agent.get_state(state.now_s) in ("draining", "ended")
            for node in state.nodes.values()
        ):
            state.change_times_s["slow_exit"] = state.now_s
        for entry in state.queue:
            if (start_s := entry.resource.planned_start_time) is not None:
                self._check_start(entry, start_s)
                self._check_reserved_nodes(entry, start_s)

    def _check_reserved_nodes(self, entry, start_s):
        for node in map(self.state.nodes.get, getattr(entry.resource, "reserved_nodes", ())):
            is_late = (
                node.is_usable and node.is_firmly_held and node.agent.grant.end_by_s > start_s + TOLERANCE_S
            )
            if is_late and not self.is_after_failover():
                detail = (
                    f"{node.agent.owner} holds {node.name} beyond the start of {entry.owner}, {start_s:.3f}"
                )
                self.state.report_violation("false_plan", detail)

    def _check_start(self, entry, start_s):
        state = self.state
        promised_s, since_s = self._promises.get(entry, (float("inf"), None))
        tolerance_s = TOLERANCE_S + FAILOVER_DELAY_S * state.has_changed(
            ["failover"], promised_s - 2 * FAILOVER_DELAY_S
        )
        if start_s > promised_s + tolerance_s:
            state.counts["delayed_starts"] += 1
            detail = f"the start of {entry.owner} moves from {promised_s:.3f} to {start_s:.3f}"
            if entry.owner not in self._replanned_owners:
                state.report_violation("unstated_delay", detail)
            if not state.has_changed(CAUSES, since_s - 1):
                state.report_violation("needless_delay", detail)
        elif start_s >= promised_s:
            return
        self._promises[entry] = (start_s, state.now_s)
        self._replanned_owners.discard(entry.owner)

    def check_end(self):
        state = self.state
        for entry in state.queue:
            firm_count = entry.spec.nodes if entry.kind == "job" else entry.spec.min_nodes
            if firm_count <= len(state.nodes) - state.get_headroom() or entry.user == "root":
                state.report_violation("starvation", f"{entry.owner} still waits ({entry.resource.reason})")
