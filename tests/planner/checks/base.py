"""The calls that the driver makes on each check."""

from tests.planner.state import State

# After a failover, a message may have been decided this long before it arrives.
FAILOVER_DELAY_S = 2.0
COMMIT_MARGIN_S = 1.5  # The scheduler may need this much of a deadline after the last node is clean.


class Check:
    def __init__(self, state: State):
        self.state = state
        self._condition_times_s = {}

    def report_lasting_conditions(self, conditions):
        """Report those of `conditions` that every call has had for their timeout.

        `conditions` maps (check, detail) to a timeout in seconds.
        """
        now_s = self.state.now_s
        self._condition_times_s = {key: self._condition_times_s.get(key, now_s) for key in conditions}
        for (check, detail), since_s in self._condition_times_s.items():
            if now_s - since_s > conditions[check, detail]:
                self.state.report_violation(check, f"since {since_s:.3f}, {detail}")

    def is_after_failover(self):
        return self.state.has_changed(["failover"], self.state.now_s - FAILOVER_DELAY_S)

    def handle_change(self, kind):
        """Something has happened that the scheduler could not predict. It has run no step since."""

    def handle_request(self, request, estimate):
        """An urgent request has arrived after its dry run. The scheduler has run no step since."""

    def handle_rejection(self, entry, error):
        """The submission of a job or a pilot has failed."""

    def handle_reservation_refusal(self, reservation, error):
        pass

    def handle_window_refusal(self, spec, error):
        pass

    def handle_window_start(self, window):
        """There may be no leader."""

    def handle_answer(self, entry):
        """`entry` waits no longer. The messages of that commit are not yet delivered."""

    def handle_demotion(self, pilot, node):
        """`node` was granted to `pilot` by a request, and is about to become reclaimable."""

    def handle_resize_answer(self, request, resource):
        """`resource` is the pilot of `request` after the answer."""

    def handle_release(self, node):
        """The user of the request that has `node` gives it back."""

    def handle_event(self, event):
        pass

    def handle_revoke(self, node, revoke):
        """`node.agent` has an owner, and is about to apply `revoke`."""

    def handle_grant(self, node, grant):
        """`node.agent` has applied the first Grant of an epoch."""

    def handle_offer(self, pilot, offer):
        pass

    def handle_pilot_message(self, pilot, message):
        """`pilot` sends an `Accept`, a `Propose` or a `Release`."""

    def check_state(self):
        """Every message is delivered, and the scheduler waits for time to pass."""

    def check_end(self):
        pass
