"""The production `Fence` over a model of the kernel, with the invariants of one node.

one_owner:     processes of two epochs exist at once, or a node with processes reports `clean`.
stale_epoch:   a process starts under an epoch after the node has reported a later one, in any boot.
one_start:     the command of a grant starts twice.
"""

import math

from nodelease.agent.effects import (
    RANK_ATTEMPT_ID,
    CloseContainment,
    OpenContainment,
    SendReport,
    SetKillTimer,
    StartProcess,
)
from nodelease.agent.fence import Fence
from nodelease.config import Timeouts
from nodelease.protocol.node import NodeDescription
from tests.exhaustive.search import require

DESCRIPTION = NodeDescription("", slots=2)
TIMEOUTS = Timeouts(pilot_lease_s=60.0)


class Node:
    def __init__(self):
        self.boot_count = 0
        self.max_reported_epoch = 0
        self.rank_epochs = ()  # Under which a command has started.
        self.restart_agent()

    def restart_agent(self):
        """A new agent starts only when every process of its predecessor is dead. It has no epoch on disk."""
        self.boot_count += 1
        self.fence = Fence("node", self.boot_id, DESCRIPTION, TIMEOUTS)
        self.epoch = None  # Of the containment, until it is proven empty.
        self.has_processes = self.is_closed = False
        self.kill_timer_s = math.inf

    @property
    def boot_id(self):
        return f"boot{self.boot_count}"

    def is_killed(self, now_s):
        return self.is_closed or now_s >= self.kill_timer_s

    def is_running(self, now_s):
        return self.has_processes and not self.is_killed(now_s)

    def end_containment(self, now_s):
        self.epoch, self.has_processes = None, False
        return self.fence.handle_containment_end(now_s)

    def apply_effects(self, effects, now_s):
        """Return the reports, and the `StartProcess` effects that have started a process."""
        reports, starts = [], []
        for effect in effects:
            if isinstance(effect, OpenContainment):
                require(self.epoch is None, "one_owner", f"epoch {effect.epoch} opens beside {self.epoch}")
                self.epoch, self.is_closed, self.kill_timer_s = effect.epoch, False, math.inf
            elif isinstance(effect, SetKillTimer) and not self.is_killed(now_s):
                self.kill_timer_s = effect.kill_at_s
            elif isinstance(effect, CloseContainment):
                self.is_closed = True
            elif isinstance(effect, StartProcess):
                self._start_process(effect, now_s)
                starts.append(effect)
            elif isinstance(effect, SendReport):
                report = effect.report
                require(report.state != "clean" or not self.has_processes, "one_owner", f"{report} is false")
                self.max_reported_epoch = max(self.max_reported_epoch, report.epoch)
                reports.append(report)
        return reports, starts

    def _start_process(self, effect, now_s):
        is_current = self.epoch is not None and self.epoch >= self.max_reported_epoch
        require(
            is_current, "stale_epoch", f"a start under epoch {self.epoch}, after {self.max_reported_epoch}"
        )
        require(not self.is_killed(now_s), "stale_epoch", f"a start under epoch {self.epoch}, after its end")
        if effect.attempt_id == RANK_ATTEMPT_ID:
            require(
                self.epoch not in self.rank_epochs,
                "one_start",
                f"epoch {self.epoch} starts its command again",
            )
            self.rank_epochs += (self.epoch,)
        self.has_processes = True
