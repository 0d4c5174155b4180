"""Runs a replica's `LeadershipDecision` on any event loop: asyncio, or the fault simulator's virtual time."""

import contextlib
import math
from abc import ABC, abstractmethod
from collections.abc import Callable

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.leadership.decision import LeadershipDecision
from nodelease.scheduler.leadership.reports import ReplicaReport
from nodelease.scheduler.service.peer_survey import PeerSurvey
from nodelease.scheduler.service.peers import Peers

POLL_INTERVAL_S = 0.1
FAST_POLL_INTERVAL_S = 0.025  # While the leader waits for answers.
LEADER_READ_INTERVAL_S = 0.3  # Otherwise.
FOLLOWER_READ_INTERVAL_S = 0.95  # While no replica needs answers.


class LeadershipDriver(ABC):
    def __init__(self, name: str, peers: Peers, read_clock_s: Callable[[], float]) -> None:
        self.decision = LeadershipDecision(name)
        self._peers, self._read_clock_s = peers, read_clock_s
        self._survey = PeerSurvey(peers)
        self._survey_end_s, self._read_at_s = math.inf, -math.inf
        self._asked_at_s = -math.inf  # When another replica was last seen to need answers.
        peers.on_isolation_check = self._handle_isolation_check

    @abstractmethod
    def _can_lead(self) -> bool:
        """Return whether this follower could start a term now."""

    @abstractmethod
    async def _wait_for_request(self, timeout_s: float) -> None:
        """Return after `timeout_s`, or once `_request_step` has been called since the previous return."""

    @abstractmethod
    def _request_step(self) -> None: ...

    @abstractmethod
    async def _read_reports(self) -> dict[str, ReplicaReport]:
        """Return the latest report of each replica, or raise `UnavailableError`."""

    @abstractmethod
    async def _write_report(self, report: ReplicaReport) -> None:
        """Commit this replica's report, or raise `UnavailableError`."""

    async def run_steps(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                await self._run_step()
            now_s = self._read_clock_s()
            interval_s = FAST_POLL_INTERVAL_S if self.decision.needs_answers(now_s) else POLL_INTERVAL_S
            await self._wait_for_request(max(0.0, min(interval_s, self._survey_end_s - now_s)))

    def handle_gateway_loss(self, cause: str) -> None:
        """A follower has connections to its agents, which may need `node_timeout_s` to reconnect here."""
        if (leader := self._peers.leader) is None or not leader.has_authority:
            return
        if resignation := self.decision.judge_agent_loss(cause, self._read_clock_s()):
            leader.resign(resignation.cause, resignation.successor)

    def _handle_watched_report(self, report: ReplicaReport) -> None:
        """A watch can lag or stall, so it only causes reads."""
        if report.needs_answers:
            self._asked_at_s = self._read_clock_s()
            self._request_step()

    def _handle_isolation_check(self) -> None:
        if not self.decision.needs_answers(self._read_clock_s()):  # Otherwise the interval is short already.
            self._request_step()

    async def _run_step(self) -> None:
        decision, now_s = self.decision, self._read_clock_s()
        if now_s >= self._survey_end_s:
            self._survey_end_s = math.inf
            decision.finish_measurement(self._survey.count_peers())
        if is_leader := self._peers.leader is not None:  # A stalled request must not wait for the read.
            self._apply_decision(now_s)
        interval_s = LEADER_READ_INTERVAL_S if is_leader else FOLLOWER_READ_INTERVAL_S
        is_asked = not is_leader and now_s < self._asked_at_s + FOLLOWER_READ_INTERVAL_S
        if now_s >= self._read_at_s + interval_s or is_asked or decision.needs_answers(now_s):
            reports = await self._read_reports()
            now_s = self._read_at_s = self._read_clock_s()
            if any(
                report.needs_answers and decision.is_new_report(name, report)
                for name, report in reports.items()
            ):
                self._asked_at_s = now_s
            decision.record_reports(reports, now_s)
            self._apply_decision(now_s)
        if decision.has_news:
            try:
                await self._write_report(decision.take_report(now_s))
            finally:
                decision.record_commit(self._read_clock_s() - now_s, now_s)

    def _apply_decision(self, now_s: float) -> None:
        decision = self.decision
        if (leader := self._peers.leader) is not None and leader.has_authority:
            decision.set_role("leader")
            leader.apply_format_versions(decision.get_format_versions(now_s))
            if leader.scheduler.ledger.liveness.isolation_check is not None:
                decision.record_stalled_request(now_s)
        else:
            decision.set_role("candidate" if leader is None and self._can_lead() else "unready")
        if (resignation := decision.compare_replicas(now_s)) and leader is not None:
            leader.resign(resignation.cause, resignation.successor)
        if method := decision.start_measurement(now_s):
            duration_s = self._survey.send_probes(now_s, is_keepalive=method == "keepalive")
            self._survey_end_s = self._read_clock_s() + duration_s
