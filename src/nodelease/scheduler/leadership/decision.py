"""One replica's part in the decision: when it measures, what it publishes, and whether it resigns."""

import math
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec.structs import replace

from nodelease.scheduler.leadership.call_history import CallHistory
from nodelease.scheduler.leadership.ranking import PARTS, Fault, Part, find_fault, rank_replicas
from nodelease.scheduler.leadership.reports import LOSSY_CALL, CallFailure, PeerCounts, ReplicaReport
from nodelease.scheduler.records import FORMAT_VERSION

Role = Literal["leader", "candidate", "unready"]

MEASUREMENT_INTERVAL_S = 1.0
REPORT_LIFETIME_S = 3.0
CONFIRMATION_S = 2.0  # A fault must last this long. It covers a peer's longest backoff before it reconnects.
HOLD_DOWN_S = 60.0  # For this long after its resignation, a replica succeeds only after the next duration.
HOLD_DOWN_CONFIRMATION_S = 10.0
STALLED_REQUEST_S = 1.5  # A request counts as stalled for this long.
CUT_OFF_FACTOR = (
    4  # A stalled request needs no confirmation if a follower reaches this many times the agents.
)
RELAY_MEMORY_S = 3.0  # A client's failure to reach the leader counts for this long.
WAIT_MEMORY_S = 1.5  # A waiting client polls a follower once a second.
BUSY_MEMORY_S = 3.0
AGENT_LOSS_MEMORY_S = 3.0  # After it, the agents of a failed gateway have begun to reconnect.
COMMIT_SAMPLE_COUNT = 2


class Resignation(NamedTuple):
    successor: str
    cause: str


class _Measurement(NamedTuple):
    started_at_s: float
    sends_data: bool
    answered_times_s: dict[str, float]


@dataclass(slots=True)
class _Suspicion:
    """The leader has been clearly worse than a follower in every comparison since `noticed_at_s`."""

    part: Part
    measured_at_s: float
    noticed_at_s: float
    began_at_s: float  # Slow commits show that the fault is older, and they delay its notice.
    agent_count: int


class LeadershipDecision:
    def __init__(self, name: str) -> None:
        self._name = name
        self._role: Role = "unready"
        self._reports: dict[str, tuple[ReplicaReport, float]] = {}  # Of the others, with the time of receipt.
        self._counts = PeerCounts(0, 0)
        self._started = self._finished = _Measurement(-math.inf, False, {})
        self._calls: dict[str, CallFailure | None] = {}
        self._commit_durations_s = deque([0.0], maxlen=COMMIT_SAMPLE_COUNT)
        self._commit_start_times_s = deque([-math.inf], maxlen=COMMIT_SAMPLE_COUNT)
        self._busy_at_s = self._stalled_at_s = self._resigned_at_s = -math.inf
        self._relay_target, self._relayed_at_s = "", -math.inf
        self._agent_loss_cause, self._agent_loss_at_s = "", -math.inf
        self._wait_times_s: dict[str, float] = {}  # When a client last waited for each replica.
        self._call_history = CallHistory(name)
        self._suspicion: _Suspicion | None = None
        self._fault_times_s: dict[tuple[str, Part], float] = {}  # When each began.
        self.faults: list[tuple[str, Fault]] = []  # Of any replica, once they have lasted `CONFIRMATION_S`.
        self.has_news = False  # The report should be published now.

    def set_role(self, role: Role) -> None:
        if role != self._role:
            self._role, self._suspicion, self._stalled_at_s = role, None, -math.inf
            self._agent_loss_at_s = -math.inf

    def record_reports(self, reports: Mapping[str, ReplicaReport], now_s: float) -> None:
        """The first report that is read of a replica can have any age, so only its successors count."""
        for name, report in reports.items():
            if self.is_new_report(name, report):
                self._reports[name] = (report, now_s if name in self._reports else -math.inf)
                for callee, failure in report.calls.items():
                    self._call_history.record_call(name, callee, failure, now_s)
        for callee, failure in self._calls.items():
            self._call_history.record_call(self._name, callee, failure, now_s)

    def is_new_report(self, name: str, report: ReplicaReport) -> bool:
        previous = self._reports.get(name)
        return name != self._name and (previous is None or previous[0].time_s != report.time_s)

    def record_call(self, name: str, failure: CallFailure | None) -> None:
        self.has_news |= failure != self._calls.get(name)
        self._calls[name] = failure

    def record_commit(self, duration_s: float, started_at_s: float) -> None:
        self._commit_durations_s.append(duration_s)
        self._commit_start_times_s.append(started_at_s)

    def record_cpu_shortage(self, now_s: float) -> None:
        self._busy_at_s = now_s

    def record_stalled_request(self, now_s: float) -> None:
        """An urgent request waits for nodes, and most of a sample of all nodes have not answered either."""
        self._stalled_at_s = now_s

    def record_relay(self, leader_name: str, now_s: float) -> None:
        """A client cannot reach `leader_name`, and asks this follower to forward its call."""
        self.has_news |= leader_name != self._get_relay_target(now_s)
        self._relay_target, self._relayed_at_s = leader_name, now_s

    def record_waiting_client(self, leader_name: str, now_s: float) -> None:
        """A client's call to `leader_name` is slow, so it polls this follower for another leader."""
        self._wait_times_s[leader_name] = now_s

    def has_waiting_client(self, name: str, now_s: float) -> bool:
        return now_s < self._wait_times_s.get(name, -math.inf) + WAIT_MEMORY_S

    def _has_broken_path(self, rival_name: str, now_s: float) -> bool:
        """Return whether a client waits, and TCP shows every follower a fault that the rival lacks."""
        reports = self._get_current_reports(now_s)
        failures = [report.calls.get(self._name) for report in reports.values()]
        return (
            len(failures) > 1
            and all(failure and not failure.is_stall for failure in failures)
            and any(failure and failure.delays_client for failure in failures)
            and not self._call_history.has_failed_recently(rival_name, now_s)
        )

    def _get_relay_target(self, now_s: float) -> str:
        return self._relay_target if now_s < self._relayed_at_s + RELAY_MEMORY_S else ""

    def _has_stalled_client(self, now_s: float) -> bool:
        return any(report.relay_target == self._name for report in self._get_current_reports(now_s).values())

    @property
    def latest_commit_s(self) -> float:
        return self._commit_durations_s[-1]

    def needs_answers(self, now_s: float) -> bool:
        return self._suspicion is not None or self._has_stalled_request(now_s) or self._has_lost_agents(now_s)

    def _has_lost_agents(self, now_s: float) -> bool:
        return now_s < self._agent_loss_at_s + AGENT_LOSS_MEMORY_S

    def _has_stalled_request(self, now_s: float) -> bool:
        return now_s < self._stalled_at_s + STALLED_REQUEST_S

    def start_measurement(self, now_s: float) -> Literal["data", "keepalive"] | None:
        """Return how to test the connections to the peers now, or None if no test is due."""
        others = self._get_current_reports(now_s)
        sends_data = self._has_stalled_request(now_s) or any(r.has_stalled_request for r in others.values())
        if self._started is not self._finished and (self._started.sends_data or not sends_data):
            return None
        answered_times_s = self._started.answered_times_s
        is_asked = any(r.needs_answers and answered_times_s.get(n) != r.time_s for n, r in others.items())
        is_due = now_s >= self._started.started_at_s + MEASUREMENT_INTERVAL_S
        if not (is_due or is_asked or self.needs_answers(now_s)):
            return None
        self._started = _Measurement(now_s, sends_data, {name: r.time_s for name, r in others.items()})
        self.has_news |= self.needs_answers(now_s)
        return "data" if sends_data else "keepalive"

    def finish_measurement(self, counts: PeerCounts) -> None:
        self._counts, self._finished, self.has_news = counts, self._started, True

    def take_report(self, now_s: float) -> ReplicaReport:
        """Return the report to publish."""
        self.has_news = False
        return replace(
            self._build_report(now_s),
            format_version=FORMAT_VERSION,
            needs_answers=self.needs_answers(now_s),
            has_stalled_request=self._has_stalled_request(now_s),
            relay_target=self._get_relay_target(now_s),
        )

    def _build_report(self, now_s: float) -> ReplicaReport:
        return ReplicaReport(
            now_s,
            *self._counts,
            min(self._commit_durations_s),
            max(self._commit_durations_s),
            dict(self._calls),
            is_busy=now_s < self._busy_at_s + BUSY_MEMORY_S,
            can_lead=self._role == "candidate",
            has_resigned=now_s < self._resigned_at_s + HOLD_DOWN_S,
            has_sent_data=self._finished.sends_data,
            answered_times_s=self._finished.answered_times_s,
        )

    def get_format_versions(self, now_s: float) -> dict[str, int]:
        """Return those of the other replicas that have reported recently."""
        return {name: report.format_version for name, report in self._get_current_reports(now_s).items()}

    def _get_current_reports(self, now_s: float) -> dict[str, ReplicaReport]:
        return {name: r for name, (r, time_s) in self._reports.items() if now_s < time_s + REPORT_LIFETIME_S}

    def _rank_replicas(self, now_s: float) -> tuple[dict[str, ReplicaReport], list[str], Fault | None]:
        """Return all reports, the best candidates, and this replica's fault."""
        reports = {self._name: self._build_report(now_s), **self._get_current_reports(now_s)}
        candidates = [name for name, report in reports.items() if report.can_lead or name == self._name]
        best_names, faults = rank_replicas(reports, candidates)
        return reports, best_names, faults.get(self._name)

    def has_better_rival(self, now_s: float) -> bool:
        """Return whether this follower should let another one claim a vacant lead first."""
        is_confirmed = any(name == self._name for name, _ in self.faults)
        return is_confirmed and self._rank_replicas(now_s)[2] is not None

    def compare_replicas(self, now_s: float) -> Resignation | None:
        """Update `faults`. The leader ends its term if the result is not None."""
        if self._has_lost_agents(now_s) and (resignation := self._resign_for_lost_agents(now_s)):
            return resignation
        if self._finished.started_at_s == -math.inf:
            return None
        reports, best_names, fault = self._rank_replicas(now_s)
        self._update_faults(reports, now_s)
        if fault is None or self._role != "leader":
            self._suspicion = None
            return None
        suspicion, agent_count = self._suspicion, self._counts.agent_count
        is_connecting = (
            suspicion is not None and fault.part == "agents" and agent_count > suspicion.agent_count
        )
        if suspicion is None or suspicion.part != fault.part or is_connecting:
            began_at_s = self._commit_start_times_s[0] if fault.part == "store" else now_s
            suspicion = self._suspicion = _Suspicion(
                fault.part, self._finished.started_at_s, now_s, began_at_s, agent_count
            )
        confirmed_names = [
            name for name in best_names if self._is_confirmed(name, reports[name], suspicion, now_s)
        ]
        return self._resign(
            {n: reports[n] for n in confirmed_names}, f"{self._name} {fault.description}", now_s
        )

    def judge_agent_loss(self, cause: str, now_s: float) -> Resignation | None:
        """The leader has just lost connections to agents, so a follower that was as good is now better.

        If no report shows one yet, the followers are asked, and `compare_replicas` judges their answers.
        """
        self._agent_loss_cause, self._agent_loss_at_s = cause, now_s
        return self._resign_for_lost_agents(now_s)

    def _resign_for_lost_agents(self, now_s: float) -> Resignation | None:
        reports, best_names, _ = self._rank_replicas(now_s)
        rivals = {n: reports[n] for n in best_names if n != self._name and not reports[n].has_resigned}
        return self._resign(rivals, self._agent_loss_cause, now_s)

    def _resign(self, rivals: Mapping[str, ReplicaReport], cause: str, now_s: float) -> Resignation | None:
        if not rivals:
            return None
        self._resigned_at_s = now_s
        self.set_role("unready")
        return Resignation(max(rivals, key=lambda name: rivals[name].agent_count), cause)

    def _is_confirmed(self, name: str, rival: ReplicaReport, suspicion: _Suspicion, now_s: float) -> bool:
        """The rival must have measured since the fault, which may also be its own."""
        # If both lose packets, the rival is better only by chance, unless the leader's fault lasts.
        is_loss_shared = all(self._call_history.is_lossy(n, now_s) for n in (self._name, name))
        may_skip_confirmation = suspicion.part == "clients" and not is_loss_shared
        if may_skip_confirmation and self._has_broken_path(name, now_s):
            return True
        if (
            rival.has_sent_data
            and self._has_stalled_request(now_s)
            and rival.agent_count >= max(1, CUT_OFF_FACTOR * self._counts.agent_count)
        ):
            required_time_s = suspicion.measured_at_s
        elif may_skip_confirmation and self._has_stalled_client(now_s):
            required_time_s = suspicion.noticed_at_s
        else:
            duration_s = HOLD_DOWN_CONFIRMATION_S if rival.has_resigned else CONFIRMATION_S
            required_time_s = max(suspicion.noticed_at_s, suspicion.began_at_s + duration_s)
        return required_time_s <= rival.answered_times_s.get(self._name, -math.inf) <= now_s

    def _update_faults(self, reports: Mapping[str, ReplicaReport], now_s: float) -> None:
        faults = [
            (name, f) for name in reports for p in PARTS if (f := find_fault(reports, p, name, reports))
        ]
        # A lossy path can also keep a running replica from publishing its report.
        lossy_names = {n for r in reports.values() for n, call in r.calls.items() if call == LOSSY_CALL}
        for name in sorted(lossy_names - reports.keys()):
            if fault := find_fault({**reports, name: ReplicaReport(now_s)}, "clients", name, reports):
                faults.append((name, fault))
        times_s = {(name, f.part): self._fault_times_s.get((name, f.part), now_s) for name, f in faults}
        self._fault_times_s = times_s
        self.faults = [(name, f) for name, f in faults if now_s >= times_s[name, f.part] + CONFIRMATION_S]
