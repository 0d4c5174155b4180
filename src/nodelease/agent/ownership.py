"""The state of one applied Grant: its deadlines, its pilot's authority and its running attempts."""

import hmac
import math
import os
from dataclasses import dataclass
from enum import Enum, auto

from msgspec.structs import replace

from nodelease.agent.deadlines import (
    CLOSE_TIMEOUT_S,
    EXIT_PROGRESS_TIMEOUT_S,
    MAX_CLOSE_EXTENSION_S,
    ORDERLY_END_LEAD_S,
)
from nodelease.agent.effects import (
    RANK_ATTEMPT_ID,
    PreemptAttempt,
    ResourceLimits,
    SignalProcesses,
    StartProcess,
)
from nodelease.gpus import create_gpu_variables
from nodelease.protocol.attempts import AttemptId, Authority, Launch, Outcome, OutcomeKind, RejectReason
from nodelease.protocol.message import Command, LeaseTimeouts
from nodelease.protocol.node import (
    PENDING_COPY_ERROR,
    EndReason,
    Grant,
    NodeDescription,
    NodeReport,
    PendingExit,
    RankCommand,
    Revoke,
)
from nodelease.protocol.packed_lists import unpack_host_list
from nodelease.results.directories import WRAPPER_ARGUMENT_COUNT, get_attempt_directory

MAX_CHARGED_START_DELAY_S = 1.0  # A longer delay of a Grant does not count toward its command's walltime.
# Covers the rounding of the estimate, and an exit without the agent's parallel release, which is slower.
# With less, the keeper's check of the same memory could precede the orderly end.
TEARDOWN_MARGIN_FACTOR = 5.0
PERMIT_CHECK_FRACTION = 0.4  # Of `node_lease_s`. More remains of a lease that the leader or the pilot renews.
PERMIT_RETRY_FRACTION = 0.1
MAX_NODE_LIST_LENGTH = 131_000  # execve fails if one variable exceeds 128 KiB.


class GrantState(Enum):
    """Whether the owner may start processes. It only moves down this list."""

    ACTIVE = auto()
    ENDED = auto()  # The node has ended the grant by itself, for `end_reason`.
    REVOKED = auto()


class ProcessPhase(Enum):
    """How far the end of the owner's processes has come."""

    RUNNING = auto()
    SIGNALLED = auto()  # They have had a notice. An extension, or a run's first Revoke, returns to RUNNING.
    CLOSING = auto()  # The containment has been asked to kill them.
    STUCK = auto()  # After a Revoke, their exit has made no progress. Any progress returns to CLOSING.
    EMPTY = auto()  # Every process is proven dead, and none can start.


@dataclass(slots=True)
class RunningAttempt:
    started_at_s: float
    slots: int = 0
    memory_mb: int = 0
    gpu_indices: tuple[int, ...] = ()
    time_out_at_s: float = math.inf
    kill_kind: OutcomeKind | None = None  # Why it was first signalled.
    saved_s: float = 0.0  # As in `Outcome`.


class Ownership:
    def __init__(self, grant: Grant, node_name: str, node: NodeDescription, return_margin_s: float) -> None:
        self.grant = grant
        self.state, self.phase = GrantState.ACTIVE, ProcessPhase.RUNNING
        self.version = grant.version
        self.end_by_s = grant.end_by_s
        self.lease_until_s = math.inf if grant.lease_until_s is None else grant.lease_until_s
        self.lease_timeouts: LeaseTimeouts | None = None  # Of the latest `Attach`.
        self.permit_checked_at_s = -math.inf
        self._renewed_until_s = self.lease_until_s  # Without the node's own extensions.
        self.running: dict[AttemptId, RunningAttempt] = {}
        self.preemption_ends_s: dict[AttemptId, float] = {}  # When each preempted attempt is killed.
        self.is_started = False
        self.start_delay_s = 0.0  # A suspension adds to it.
        self.is_walltime_paused = False
        self.exit_code: int | None = None
        self.is_interrupted = False  # As in `NodeReport`, as is the next.
        self.kill_reason = ""
        self.exits_checked_at_s = -math.inf  # Of the latest `CheckExits` that the supervisor has answered.
        self.output_error = ""
        self.end_reason: EndReason | None = None
        self.detail = ""
        self.revoke_signal_at_s = math.inf
        self.signal_number = grant.signal_number
        self.kill_at_s = math.inf
        self.close_kind: OutcomeKind = "lost"  # Of the attempts that the close ends.
        self.exit_progress_at_s = -math.inf  # When its killed processes were last seen to make progress.
        self.expected_empty_at_s = -math.inf  # A time in the past means that it is unknown.
        self.log_sync_count = 0  # While it is positive, the report of the command's end is delayed.
        self.slow_log_at_s = math.inf  # When the latest of those syncs reaches `SLOW_LOG_THRESHOLD_S`.
        self.has_reported_pending_log = False  # A leader may then wait for the result of the sync.
        self.pending_exit_at_s = math.inf  # When it reaches `PENDING_EXIT_DELAY_S`.
        self._node_name = node_name
        self._node = node
        self._end_margin_s = return_margin_s if grant.is_loan else 0.0
        self._incarnation = grant.incarnation
        self._sequence = -math.inf

    @property
    def is_active(self) -> bool:
        return self.state is GrantState.ACTIVE

    @property
    def is_revoked(self) -> bool:
        return self.state is GrantState.REVOKED

    @property
    def is_open(self) -> bool:
        """Whether its processes may still run."""
        return self.phase is ProcessPhase.RUNNING or self.phase is ProcessPhase.SIGNALLED

    @property
    def is_revoked_and_empty(self) -> bool:
        return self.is_revoked and self.phase is ProcessPhase.EMPTY

    @property
    def is_in_transition(self) -> bool:
        """Whether its processes are being signalled for a Revoke, or its command is being started."""
        if self.is_revoked:
            return self.phase is not ProcessPhase.RUNNING
        return self.grant.rank_command is not None and not self.is_started

    @property
    def end_at_s(self) -> float:
        """When the agent closes the containment for the walltime or the return time."""
        return self._last_time_s - ORDERLY_END_LEAD_S

    @property
    def _last_time_s(self) -> float:
        return math.inf if self.is_walltime_paused else self.end_by_s - self._end_margin_s

    @property
    def postponement_at_s(self) -> float:
        """When the walltime of a command that is still starting begins anew, ahead of the kernel timer."""
        rank = self.grant.rank_command
        if rank is None or rank.granted_at_s is None or self.is_started or not self.is_active:
            return math.inf
        time_s = max(self.end_by_s, rank.granted_at_s + rank.walltime_s) - rank.walltime_s / 3
        return time_s if time_s < rank.start_by_s else math.inf

    @property
    def signal_at_s(self) -> float:
        """The start of the notice period of a Revoke, or of the one before `end_at_s`."""
        notice_s = self.grant.notice_s
        if not self.grant.queue_id and self.revoke_signal_at_s < math.inf:
            return self.revoke_signal_at_s
        return min(self.revoke_signal_at_s, self.end_at_s - notice_s if notice_s else math.inf)

    @property
    def kernel_kill_at_s(self) -> float:
        return min(self.max_kill_at_s, self.kill_at_s + CLOSE_TIMEOUT_S)

    @property
    def max_kill_at_s(self) -> float:
        """Even a pilot's starved supervisor, which holds results, is killed then."""
        return min(self.lease_until_s, self._last_time_s)

    @property
    def faulty_at_s(self) -> float:
        return max(self.kill_at_s, self.exit_progress_at_s) + EXIT_PROGRESS_TIMEOUT_S

    @property
    def permit_check_at_s(self) -> float:
        """When the node tries to extend a lease that nobody renews."""
        timeouts = self.lease_timeouts
        if timeouts is None or self.lease_until_s >= self._renewed_until_s + timeouts.outage_limit_s:
            return math.inf
        return max(
            self.lease_until_s - PERMIT_CHECK_FRACTION * timeouts.node_lease_s,
            self.permit_checked_at_s + PERMIT_RETRY_FRACTION * timeouts.node_lease_s,
        )

    def end_grant(self, reason: EndReason) -> None:
        self.end_reason = reason
        if self.is_active:
            self.state = GrantState.ENDED

    def reset_notice(self) -> None:
        """The next notice is sent even if the processes have had one."""
        if self.phase is ProcessPhase.SIGNALLED:
            self.phase = ProcessPhase.RUNNING

    def renew_lease(self, lease_until_s: float) -> None:
        self._renewed_until_s = max(self._renewed_until_s, lease_until_s)
        self.lease_until_s = max(self.lease_until_s, lease_until_s)

    def extend_lease(self, permitted_at_s: float) -> None:
        if (timeouts := self.lease_timeouts) is not None:
            limit_s = self._renewed_until_s + timeouts.outage_limit_s
            self.lease_until_s = max(self.lease_until_s, min(permitted_at_s + timeouts.node_lease_s, limit_s))

    def record_teardown_estimate(self, teardown_s: float) -> None:
        """End a loan earlier if its processes may need more than `return_margin_s` to free their memory."""
        if teardown_s and self.grant.is_loan and self.phase is ProcessPhase.RUNNING:
            self._end_margin_s = max(self._end_margin_s, TEARDOWN_MARGIN_FACTOR * teardown_s)

    def get_expiry_reason(self, now_s: float) -> EndReason | None:
        end_at_s = self.end_at_s
        if now_s < self.lease_until_s and now_s < end_at_s:
            return None
        return "lease_expired" if self.lease_until_s < end_at_s else "end_time"

    def complete_report(self, report: NodeReport, now_s: float) -> None:
        # The result of the Grant's command stays in the report until the next Grant.
        report.is_started, report.exit_code = self.is_started, self.exit_code
        report.output_error, report.start_delay_s = self.output_error, self.start_delay_s
        report.command_epoch = self.grant.epoch
        report.is_interrupted, report.kill_reason = self.is_interrupted, self.kill_reason
        if self.phase is not ProcessPhase.EMPTY and now_s <= self.expected_empty_at_s:
            report.exit_estimate_s = self.expected_empty_at_s - now_s
        if not self.is_revoked:
            report.version, report.end_reason = self.version, self.end_reason
        is_log_slow = self.log_sync_count > 0 and now_s >= self.slow_log_at_s
        has_ended = self.end_reason is not None and not self._may_have_exited(now_s)
        if (self.log_sync_count and self.is_revoked) or (is_log_slow and has_ended):
            report.output_error = report.output_error or PENDING_COPY_ERROR
            self.has_reported_pending_log = True
        elif self.log_sync_count or self._may_have_exited(now_s):
            if self.log_sync_count and now_s >= self.pending_exit_at_s and self.exit_code is not None:
                report.pending_exit = PendingExit(self.exit_code, self.output_error or PENDING_COPY_ERROR)
                self.has_reported_pending_log = True
            # The leader reads no report after the one that ends the rank.
            report.state, report.exit_code, report.end_reason = "owned", None, None
            if self.end_reason is not None:
                report.version = 0  # It confirms no extension.
        if report.state != "clean":
            report.detail = self.detail
            report.lease_until_s = self.lease_until_s if self.lease_until_s < math.inf else None

    def _may_have_exited(self, now_s: float) -> bool:
        """Return whether the supervisor has yet to tell if the command exited before its walltime."""
        if self.end_reason != "end_time" or self.is_revoked or RANK_ATTEMPT_ID not in self.running:
            return False
        is_spared = self.exits_checked_at_s < self.kill_at_s and now_s < self.end_by_s + MAX_CLOSE_EXTENSION_S
        return is_spared or now_s < self.kill_at_s + CLOSE_TIMEOUT_S

    def raise_incarnation(self, incarnation: int) -> None:
        if incarnation > self._incarnation:
            self._incarnation, self._sequence = incarnation, -math.inf

    def accept_authority(self, authority: Authority) -> RejectReason | None:
        """Consume the sequence number of a command of this epoch, or return why it is rejected."""
        if not self.grant.queue_id or not hmac.compare_digest(authority.credential, self.grant.credential):
            return "credential"
        if authority.incarnation < self._incarnation:
            return "incarnation"
        self.raise_incarnation(authority.incarnation)
        if authority.sequence <= self._sequence:
            return "sequence"
        self._sequence = authority.sequence
        return None

    def start_attempt(self, launch: Launch, now_s: float) -> StartProcess | None:
        """Reserve the resources of `launch`, or return None if they are not free."""
        node, running = self._node, self.running.values()
        used_gpus = {index for attempt in running for index in attempt.gpu_indices}
        free_gpus = [index for index in range(node.gpus) if index not in used_gpus]
        free_memory_mb = (node.memory_mb or math.inf) - sum(attempt.memory_mb for attempt in running)
        if not (
            0 < launch.slots <= node.slots - sum(attempt.slots for attempt in running)
            and 0 <= launch.memory_mb <= free_memory_mb
            and 0 <= launch.gpus <= len(free_gpus)
        ):
            return None
        attempt = RunningAttempt(now_s, launch.slots, launch.memory_mb, tuple(free_gpus[: launch.gpus]))
        if launch.time_limit_s is not None:
            attempt.time_out_at_s = now_s + launch.time_limit_s
        self.running[launch.attempt_id] = attempt
        variables = {
            "NODELEASE_TASK_ID": str(launch.attempt_id.task_id),
            "NODELEASE_ATTEMPT": str(launch.attempt_id.attempt),
            "NODELEASE_SLOTS": str(launch.slots),
        }
        if launch.memory_mb:
            variables["NODELEASE_MEMORY_MB"] = str(launch.memory_mb)
        if launch.array_index is not None:
            variables["NODELEASE_ARRAY_INDEX"] = str(launch.array_index)
        command = self._add_variables(launch.command, variables, attempt)
        if launch.result_target is not None:
            command.environment["NODELEASE_RESULT_DIRECTORY"] = get_attempt_directory(command)
            command = replace(command, argv=command.argv[WRAPPER_ARGUMENT_COUNT:])
        limits = ResourceLimits(launch.slots, launch.memory_mb, attempt.gpu_indices)
        return StartProcess(
            launch.attempt_id,
            command,
            stale_directories=launch.stale_directories,
            limits=limits,
            optional_directories=launch.optional_directories,
            result_target=launch.result_target,
            queue_id=self.grant.queue_id,
            time_out_at_s=attempt.time_out_at_s,
            time_limit_s=launch.time_limit_s or 0.0,
            node_slots=node.slots,
            free_memory_mb=free_memory_mb - launch.memory_mb,
        )

    def preempt_attempt(self, attempt_id: AttemptId, kill_at_s: float) -> list[PreemptAttempt]:
        attempt = self.running.get(attempt_id)
        if attempt is None or attempt.kill_kind or self.phase is not ProcessPhase.RUNNING:
            return []
        attempt.kill_kind, self.preemption_ends_s[attempt_id] = "reclaimed", kill_at_s
        notice = SignalProcesses(
            self.grant.signal_number, self.grant.get_signal_target(), kill_at_s=kill_at_s
        )
        return [PreemptAttempt(attempt_id, notice)]

    def record_exit(self, outcome: Outcome) -> None:
        """`outcome` is that of the Grant's command."""
        self.exit_code, self.kill_reason = outcome.exit_code, outcome.kill_reason
        self.is_interrupted |= outcome.is_interrupted
        if self.is_interrupted and self.exit_code == 0 and self.grant.exact_signal_target is None:
            self.exit_code = os.EX_TEMPFAIL  # A scheduler of 0.5.0 ignores `is_interrupted`.

    def create_notice(self) -> SignalProcesses:
        return SignalProcesses(
            self.signal_number,
            self.grant.get_signal_target(),
            is_warning=not self.grant.queue_id and not self.is_revoked,
            kill_at_s=min(self.kill_at_s, self.end_at_s),
        )

    def list_time_limits(self) -> list[tuple[AttemptId, float]]:
        """Omit a limit that has expired here, because the supervisor still applies it after a late start."""
        times_s = ((attempt_id, attempt.time_out_at_s) for attempt_id, attempt in self.running.items())
        return [(attempt_id, time_s) for attempt_id, time_s in times_s if time_s < math.inf]

    def apply_revoke_signal(self, revoke: Revoke) -> None:
        """A pilot's tasks get one signal. A run's command gets that of a Revoke also after another signal."""
        is_new_signal = self.revoke_signal_at_s == math.inf or revoke.signal_number != self.signal_number
        is_first_for_run = not self.grant.queue_id and is_new_signal
        if revoke.signal_at_s < min(revoke.kill_at_s, math.inf if is_first_for_run else self.signal_at_s):
            self.revoke_signal_at_s, self.signal_number = revoke.signal_at_s, revoke.signal_number
            if is_first_for_run:
                self.reset_notice()

    def apply_start_delay(self, rank: RankCommand, now_s: float) -> None:
        """Give a command that starts at `now_s` its whole walltime, if its Grant or its spawn is late."""
        max_delay_s = min(MAX_CHARGED_START_DELAY_S, rank.walltime_s / 2)
        if rank.granted_at_s is not None and now_s > rank.granted_at_s + max_delay_s:
            self.start_delay_s = now_s - rank.granted_at_s
            self.end_by_s = max(self.end_by_s, now_s + rank.walltime_s)

    def resume_walltime(self, suspension_s: float) -> None:
        """The report makes the leader move the run's end as far."""
        if self.is_walltime_paused:
            self.is_walltime_paused = False
            self.end_by_s += suspension_s
            self.start_delay_s += suspension_s

    def start_rank(self, rank: RankCommand, now_s: float) -> StartProcess:
        attempt = RunningAttempt(now_s, self._node.slots, 0, tuple(range(self._node.gpus)))
        self.running[RANK_ATTEMPT_ID] = attempt
        variables = {"NODELEASE_RANK": str(rank.rank), "NODELEASE_NODE_COUNT": str(rank.node_count)}
        if len(node_list := unpack_host_list(rank.node_list)) <= MAX_NODE_LIST_LENGTH:
            variables["NODELEASE_NODELIST"] = node_list
        command = self._add_variables(rank.command, variables, attempt)
        return StartProcess(RANK_ATTEMPT_ID, command, rank.start_by_s)

    def _add_variables(self, command: Command, variables: dict[str, str], attempt: RunningAttempt) -> Command:
        environment = {"PWD": command.working_directory} | command.environment | variables
        environment["NODELEASE_NODE"] = self._node_name
        environment["NODELEASE_OWNER"] = self.grant.owner
        environment["NODELEASE_EPOCH"] = str(self.grant.epoch)
        if self._node.gpus:
            devices = self._node.list_gpu_devices()
            environment |= create_gpu_variables(
                self._node.gpu_variable, [devices[index] for index in attempt.gpu_indices]
            )
        return replace(command, environment=environment)
