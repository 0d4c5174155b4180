"""What allocations are charged, against the events of their nodes.

wrong_charge: an allocation is charged more than it has held, or less although no leader has failed.
"""

from collections import Counter

from tests.planner.checks.base import Check

GRANT_KINDS = ("granted", "regrow_confirmed", "grow_confirmed", "loan_confirmed")
END_KINDS = ("revoked", "released", "lost", "stopped", "succeeded", "failed", "cancelled", "preempted")
TOLERANCE_NODE_S = 0.1  # Events have times in milliseconds.


class ChargeCheck(Check):
    def __init__(self, state):
        super().__init__(state)
        self._holders = {}  # By node: the owner, and since when.
        self._held_node_s = Counter()

    def handle_event(self, event):
        for name in event.nodes if event.kind in GRANT_KINDS + END_KINDS else ():
            if holder := self._holders.pop(name, None):
                self._held_node_s[holder[0]] += event.time - holder[1]
            if event.kind in GRANT_KINDS:
                self._holders[name] = event.owner, event.time
        if (charge := event.charge) is None:
            return
        for name in [name for name, holder in self._holders.items() if holder[0] == event.owner]:
            self._held_node_s[event.owner] += event.time - self._holders.pop(name)[1]  # Its event follows.
        state, held_node_s = self.state, self._held_node_s.pop(event.owner, 0.0)
        state.counts["charges"] += 1
        # The end of a walltime is also the end of the charge, and a silent node can delay its event.
        is_exact = not state.has_changed(["failover", "fault"], event.time - charge.duration_s)
        if charge.node_s > held_node_s + TOLERANCE_NODE_S or (is_exact and charge.node_s < held_node_s - 1):
            state.report_violation("wrong_charge", f"{event.owner} has {charge} for {held_node_s=:.3f}")
