"""An agent in a holder job."""

from functools import partial

from msgspec.structs import replace

from nodelease.protocol.node import Holder, NodeDescription, NodeReport, Probe, Revoke, SchedulerToAgent
from tests.simulation.faults.agent import AgentProcess

LONG_LIFETIME_S = 1e5
EXIT_POLL_INTERVAL_S = 0.2
CONFIRMATION_TIMEOUT_S = 2.0


class HolderProcess(AgentProcess):
    """It leaves at its limit, after a notice or when it is decommissioned, and its spool ends with it."""

    def _describe_node(self) -> NodeDescription:
        random, now_s = self.loop.random, self.machine.read_clock_s()
        self.holder = Holder(self._boot_id, is_loan=self.loop.is_drawn(0.5))
        self._is_decommissioned, self._leave_at_s = False, now_s + LONG_LIFETIME_S
        is_firm, departure_s = self.loop.is_drawn(0.5), random.uniform(2, 40)
        if self.loop.now_s + departure_s < self._site.departure_end_time_s:
            if is_firm:
                self._leave_at_s = now_s + departure_s
            else:
                self.call_later(departure_s, partial(self._handle_notice, random.choice((0.0, 1.0, 5.0))))
        else:  # The final request needs every node, and gets no preemptible one.
            is_firm = True
        self.exit_callbacks[self._node.spool.clear] = None
        self.start_task(self._wait_for_departure())
        return replace(super()._describe_node(), is_firm=is_firm, holder=self.holder)

    def _handle_notice(self, notice_s: float) -> None:
        self._leave_at_s = min(self._leave_at_s, self.machine.read_clock_s() + notice_s)
        self._handle_scheduler(Probe())

    def _handle_scheduler(self, message: SchedulerToAgent) -> None:
        self._is_decommissioned |= (
            isinstance(message, Revoke) and message.decommissioned_holder_id == self.holder.id
        )
        super()._handle_scheduler(message)

    def _send_report(self, report: NodeReport) -> None:
        super()._send_report(replace(report, leave_at_s=self._leave_at_s))

    async def _wait_for_departure(self) -> None:
        read_clock_s = self.machine.read_clock_s
        await self.sleep(EXIT_POLL_INTERVAL_S)
        while read_clock_s() < self._leave_at_s and not (
            self._is_decommissioned and self._fence.state == "clean"
        ):
            await self.sleep(EXIT_POLL_INTERVAL_S)
        self._site.checker.counts["departures"] += 1
        self._leave_at_s = min(self._leave_at_s, read_clock_s())
        self._apply_effects(self._fence.handle_shutdown(read_clock_s()))
        await self.sleep(self.loop.random.uniform(0, CONFIRMATION_TIMEOUT_S))
        self.call_later(0, self.kill)
