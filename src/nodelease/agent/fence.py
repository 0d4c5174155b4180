"""The node's sans-I/O state machine: which epoch may start processes, and when the node is clean.

Each `handle_*` method takes an event and the agent's clock, and returns effects. Deadlines that have passed
apply before the event does, so an agent that was stopped cannot act on an expired grant when it resumes.
"""

import math
from collections.abc import Hashable, Iterable

from msgspec.structs import replace

from nodelease.agent.deadlines import (
    EXIT_PROGRESS_TIMEOUT_S,
    PENDING_EXIT_DELAY_S,
    SLOW_LOG_THRESHOLD_S,
    STALL_TOLERANCE_S,
)
from nodelease.agent.effects import (
    RANK_ATTEMPT_ID,
    CheckLeasePermit,
    CloseContainment,
    Effect,
    KillAttempt,
    OpenContainment,
    RunHooks,
    SendReport,
    SendToPilot,
    SetKillTimer,
    SetTimeLimits,
    SpoolOutcome,
)
from nodelease.agent.outcome_delivery import OutcomeDelivery
from nodelease.agent.ownership import (
    GrantState,
    Ownership,
    ProcessPhase,
)
from nodelease.config import Timeouts
from nodelease.protocol.attempts import (
    AgentToPilot,
    Attach,
    Attached,
    AttemptId,
    Authority,
    Cancel,
    ConfirmOutcomes,
    Launch,
    LeaseExtended,
    Outcome,
    OutcomeKind,
    Rejected,
    RejectReason,
    RenewLease,
    create_uncollected_outcome,
)
from nodelease.protocol.limits import truncate_text
from nodelease.protocol.node import (
    LOG_WAIT_TIMEOUT_S,
    AgentState,
    EndReason,
    Grant,
    NodeDescription,
    NodeReport,
    RenewNode,
    Revoke,
    RevokedLog,
    SchedulerToAgent,
)

REPORT_DELAY_FRACTION = 1 / 3  # Of `substitution_timeout_s`.
STALLED_SUPERVISOR_DETAIL = "the supervisor was stalled at the end of the walltime"
PARTIAL_START_DETAIL = "only some of the node's ranks could start in time"

PilotCommand = Attach | Launch | Cancel | RenewLease | ConfirmOutcomes


class Fence:
    """Create it only when every process of an earlier agent of the node is proven dead."""

    def __init__(
        self,
        name: str,
        boot_id: str,
        description: NodeDescription,
        timeouts: Timeouts,
        spooled_outcomes: Iterable[tuple[str, Outcome]] = (),
        *,
        has_hooks: bool = False,
    ) -> None:
        self.epoch = 0
        self._name = name
        self._boot_id = boot_id
        self._description = description
        self._timeouts = timeouts
        self._ownership: Ownership | None = None  # Of the latest applied Grant.
        self._log_ownerships: list[Ownership] = []  # Those of `NodeReport.revoked_logs`.
        self._suspended_at_s: float | None = None
        self._delivery = OutcomeDelivery(spooled_outcomes)
        self._early_attaches: dict[tuple[Hashable, int], Attach] = {}  # By peer and future epoch.
        self._is_shutting_down = False
        self._has_hooks = self._needs_hooks = has_hooks  # They are needed from a Grant until they succeed.
        self._pending_hooks = RunHooks() if has_hooks else None  # Starts when the node is vacant.
        self._hook_error: str | None = None
        self._kernel_kill_at_s = math.inf
        self._report_at_s = -math.inf
        self._effects: list[Effect] = []

    @property
    def state(self) -> AgentState:
        ownership = self._ownership
        if ownership is None or ownership.is_revoked_and_empty:
            return "clean" if not self._needs_hooks else "faulty" if self._hook_error else "draining"
        if ownership.is_revoked:
            return "faulty" if ownership.phase is ProcessPhase.STUCK else "draining"
        return "owned" if ownership.is_active else "ended"

    @property
    def latest_owner(self) -> str | None:
        return None if self._ownership is None else self._ownership.grant.owner

    @property
    def active_grant(self) -> Grant | None:
        """The latest Grant, until it ends or is revoked."""
        return self._ownership.grant if self._ownership is not None and self._ownership.is_active else None

    @property
    def is_revoked(self) -> bool:
        return self._ownership is not None and self._ownership.is_revoked

    @property
    def close_extension_end_s(self) -> float:
        """A pilot's starved supervisor may outlive the time of a `SetKillTimer` until then."""
        ownership = self._get_live_ownership()
        return ownership.max_kill_at_s if ownership is not None and ownership.grant.queue_id else -math.inf

    @property
    def return_at_s(self) -> float:
        ownership = self._get_live_ownership()
        return ownership.end_by_s if ownership is not None and ownership.grant.is_loan else math.inf

    @property
    def is_starting_command(self) -> bool:
        return (ownership := self._get_live_ownership()) is not None and not ownership.is_started

    @property
    def has_unconfirmed_outcomes(self) -> bool:
        return self._delivery.has_outcomes

    @property
    def has_unsaved_results(self) -> bool:
        return self._delivery.has_unsaved_results

    def is_running(self, queue_id: str, attempt_id: AttemptId) -> bool:
        ownership = self._get_live_ownership()
        return (
            ownership is not None and ownership.grant.queue_id == queue_id and attempt_id in ownership.running
        )

    def get_unsaved_outcome(self, queue_id: str, attempt_id: AttemptId) -> Outcome | None:
        return self._delivery.get_unsaved_outcome(queue_id, attempt_id)

    def get_timer(self) -> float:
        """Return the time of the next `handle_timer`."""
        times_s = [self._report_at_s, self._delivery.slow_save_check_at_s]
        ownership = self._get_live_ownership()
        if ownership is not None and ownership.is_open:
            times_s += (ownership.lease_until_s, ownership.end_at_s, ownership.kill_at_s)
            times_s += (ownership.postponement_at_s, ownership.permit_check_at_s)
            if self._suspended_at_s is None:
                times_s += (attempt.time_out_at_s for attempt in ownership.running.values())
                times_s += ownership.preemption_ends_s.values()
            if ownership.phase is ProcessPhase.RUNNING:
                times_s.append(ownership.signal_at_s)
        elif ownership is not None and ownership.is_revoked and ownership.phase is ProcessPhase.CLOSING:
            times_s.append(ownership.faulty_at_s)
        return min(times_s)

    def handle_timer(self, now_s: float) -> list[Effect]:
        return self._finish_step(now_s)

    def handle_scheduler_message(self, message: SchedulerToAgent, now_s: float) -> list[Effect]:
        self._apply_deadlines(now_s)
        if isinstance(message, RenewNode):
            if (ownership := self._get_current_ownership(message.epoch)) and ownership.is_active:
                ownership.renew_lease(message.lease_until_s)
            return self._finish_step(now_s)
        previous_epoch = self.epoch
        if isinstance(message, Grant):
            self._apply_grant(message, now_s)
        elif isinstance(message, Revoke):
            self._apply_revoke(message, now_s)
        self._apply_deadlines(now_s)
        for key in [key for key in self._early_attaches if key[1] <= self.epoch]:
            self._attach(key[0], self._early_attaches.pop(key), now_s)
        ownership = self._get_live_ownership()
        if self.epoch > previous_epoch and ownership is not None and ownership.is_in_transition:
            # The report of the proof or of the start usually follows at once, and then it is the answer.
            delay_s = REPORT_DELAY_FRACTION * self._timeouts.substitution_timeout_s
            self._report_at_s = min(self._report_at_s, now_s + delay_s)
        else:
            self._request_report()
        return self._finish_step(now_s)

    def handle_pilot_message(self, peer: Hashable, message: PilotCommand, now_s: float) -> list[Effect]:
        """`peer` identifies the connection in `SendToPilot` and in `handle_disconnect`."""
        self._apply_deadlines(now_s)
        if isinstance(message, Attach):
            self._attach(peer, message, now_s)
        elif isinstance(message, ConfirmOutcomes):
            self._effects += self._delivery.confirm_outcomes(message)
        elif (reason := self._apply_command(peer, message, now_s)) is not None:
            attempt_id = message.attempt_id if isinstance(message, Launch) else None
            self._reject(peer, message.authority, reason, attempt_id)
        return self._finish_step(now_s)

    def handle_lease_permit(self, check: CheckLeasePermit, now_s: float) -> list[Effect]:
        self._apply_deadlines(now_s)
        if (ownership := self._get_pilot_ownership(check.epoch)) is not None and ownership.is_open:
            ownership.extend_lease(check.requested_at_s)
        return self._finish_step(now_s)

    def handle_disconnect(self, peer: Hashable) -> None:
        self._delivery.remove_peer(peer)
        self._early_attaches = {key: attach for key, attach in self._early_attaches.items() if key[0] != peer}

    def handle_rank_start(
        self, is_started: bool, now_s: float, started_at_s: float = -math.inf, *, is_partial: bool = False
    ) -> list[Effect]:
        """The arguments are those of `RankStarted`, for all ranks of the node."""
        if (ownership := self._get_live_ownership()) is not None:
            ownership.is_started, rank = is_started, ownership.grant.rank_command
            ownership.is_walltime_paused |= is_started and self._suspended_at_s is not None
            if is_started and rank is not None and ownership.is_active and now_s < ownership.end_at_s:
                ownership.apply_start_delay(rank, started_at_s)
            if not is_started:
                ownership.running.clear()
                self._end_grant(ownership, "start_missed", now_s)
                ownership.end_grant("start_missed")  # Also if the walltime has ended first.
            elif is_partial:
                ownership.detail = PARTIAL_START_DETAIL
                self._end_grant(ownership, "containment_lost", now_s)
            self._request_report()
        return self._finish_step(now_s)

    def handle_interruption(self, now_s: float) -> list[Effect]:
        """See `NodeReport.is_interrupted`. The leader must know it even if this node is lost afterwards."""
        if (ownership := self._get_live_ownership()) is not None:
            ownership.is_interrupted = True
            self._request_report()
        return self._finish_step(now_s)

    def record_checkpoint(self, attempt_id: AttemptId, saved_s: float) -> None:
        """The next `LeaseExtended` tells the pilot."""
        if (ownership := self._get_live_ownership()) is not None and attempt_id in ownership.running:
            ownership.running[attempt_id].saved_s = saved_s

    def record_exit_check(self, time_s: float) -> None:
        if (ownership := self._get_live_ownership()) is not None:
            ownership.exits_checked_at_s = time_s

    def record_teardown_estimate(self, teardown_s: float) -> None:
        """The next step moves the kernel timer of a loan."""
        if (ownership := self._get_live_ownership()) is not None:
            ownership.record_teardown_estimate(teardown_s)

    def handle_rank_output_error(self, error: str, now_s: float) -> list[Effect]:
        if (ownership := self._get_live_ownership()) is not None:
            ownership.output_error = error
            self._request_report()
        return self._finish_step(now_s)

    def begin_log_sync(self, now_s: float) -> None:
        """A rank has exited, and whoever learns of that expects to find its whole log."""
        if (ownership := self._get_live_ownership()) is not None:
            ownership.log_sync_count += 1
            ownership.slow_log_at_s = now_s + SLOW_LOG_THRESHOLD_S
            ownership.pending_exit_at_s = now_s + PENDING_EXIT_DELAY_S
            self._report_at_s = min(self._report_at_s, ownership.pending_exit_at_s)

    def handle_log_sync(self, epoch: int, error: str, now_s: float) -> list[Effect]:
        """The sync of a `begin_log_sync` in the grant of `epoch` has ended, or has timed out."""
        for ownership in {self._ownership, *self._log_ownerships}:
            if ownership is not None and ownership.grant.epoch == epoch:
                ownership.log_sync_count -= 1
                ownership.output_error = ownership.output_error or error
                self._request_report()
        return self._finish_step(now_s)

    def handle_suspension(self, now_s: float) -> list[Effect]:
        """A batch system is about to stop every process. No time limit or walltime runs meanwhile."""
        self._apply_deadlines(now_s)
        if self._suspended_at_s is None:
            self._suspended_at_s = now_s
        if (ownership := self._get_live_ownership()) is not None:
            ownership.is_walltime_paused |= ownership.is_started and ownership.is_active
            self._effects.append(SetTimeLimits([(key, math.inf) for key, _ in ownership.list_time_limits()]))
        return self._finish_step(now_s)

    def handle_resumption(self, now_s: float) -> list[Effect]:
        suspended_at_s, self._suspended_at_s = self._suspended_at_s, None
        if suspended_at_s is not None and (ownership := self._get_live_ownership()) is not None:
            for attempt in ownership.running.values():
                attempt.time_out_at_s += now_s - max(suspended_at_s, attempt.started_at_s)
            self._effects.append(SetTimeLimits(ownership.list_time_limits()))
            ownership.resume_walltime(now_s - suspended_at_s)
            self._request_report()
        return self._finish_step(now_s)

    def handle_unsaved_outcome(self, queue_id: str, outcome: Outcome, now_s: float) -> list[Effect]:
        """The attempt's processes are dead, so it delays no handoff. `handle_saved_outcome` follows."""
        started_at_s = now_s - outcome.duration_s
        if (ownership := self._get_live_ownership()) is not None and ownership.grant.epoch == outcome.epoch:
            started_at_s = ownership.running.pop(outcome.attempt_id).started_at_s
        self._delivery.add_unsaved_outcome(queue_id, outcome, started_at_s, now_s)
        return self._finish_step(now_s)

    def handle_saved_outcome(self, outcome: Outcome, now_s: float) -> list[Effect]:
        queue_id = self._delivery.remove_unsaved_outcome(outcome)
        self._effects.append(SpoolOutcome(queue_id, outcome))
        self._effects += self._delivery.offer_outcomes(queue_id, [outcome])
        self._announce_ownership_end(outcome.epoch)
        return self._finish_step(now_s)

    def handle_exit_progress(self, estimate_s: float | None, now_s: float) -> list[Effect]:
        """The killed processes are still exiting, and may need another `estimate_s`."""
        if (ownership := self._get_live_ownership()) is not None and not ownership.is_open:
            if ownership.phase is ProcessPhase.STUCK:
                ownership.phase, ownership.detail = ProcessPhase.CLOSING, ""
                self._request_report()
            ownership.exit_progress_at_s = now_s
            ownership.expected_empty_at_s = -math.inf if estimate_s is None else now_s + estimate_s
            if estimate_s is not None:
                self._request_report()
        return self._finish_step(now_s)

    def handle_outcomes(self, outcomes: Iterable[Outcome], now_s: float) -> list[Effect]:
        """The containment has spooled `outcomes`, and all processes of those attempts are dead."""
        if (ownership := self._get_live_ownership()) is not None:
            self._publish_outcomes(ownership, outcomes)
        return self._finish_step(now_s)

    def handle_containment_end(self, now_s: float, detail: str = "") -> list[Effect]:
        """Every process of the containment is proven dead, and `handle_outcomes` has had all it spooled."""
        self._apply_deadlines(now_s)
        if (ownership := self._get_live_ownership()) is not None:
            ownership.detail = detail
            self._end_grant(ownership, "containment_lost", now_s)
            if self._is_timeout_unproven(ownership):
                ownership.end_reason, ownership.detail = "containment_lost", STALLED_SUPERVISOR_DETAIL
            ownership.phase = ProcessPhase.EMPTY
            outcomes = [
                create_uncollected_outcome(
                    ownership.grant.queue_id,
                    attempt_id,
                    ownership.grant.epoch,
                    attempt.kill_kind or ownership.close_kind,
                    max(0.0, min(now_s, self._kernel_kill_at_s) - attempt.started_at_s),
                )
                for attempt_id, attempt in ownership.running.items()
            ]
            if ownership.grant.queue_id:
                self._effects += (SpoolOutcome(ownership.grant.queue_id, outcome) for outcome in outcomes)
            self._publish_outcomes(ownership, outcomes)
            self._announce_ownership_end(ownership.grant.epoch)
            self._request_report()
        return self._finish_step(now_s)

    def enable_hooks(self) -> None:
        """They first run after the present owner."""
        self._has_hooks = True
        if (grant := self.active_grant) is not None:
            self._needs_hooks, self._pending_hooks = True, RunHooks(grant.owner, grant.user)

    def handle_hook_result(self, error: str | None, now_s: float) -> list[Effect]:
        """A hook has failed and will be retried, or, without `error`, all have succeeded."""
        self._needs_hooks, self._hook_error = error is not None, error
        self._request_report()
        return self._finish_step(now_s)

    def handle_shutdown(self, now_s: float) -> list[Effect]:
        """The agent is about to exit: kill every process, and apply no further Grant."""
        self._apply_deadlines(now_s)
        self._is_shutting_down = True
        if (ownership := self._get_live_ownership()) is not None:
            ownership.detail = "the agent is shutting down"
            self._end_grant(ownership, "containment_lost", now_s)
        self._request_report()
        return self._finish_step(now_s)

    def _is_timeout_unproven(self, ownership: Ownership) -> bool:
        is_checked = ownership.exits_checked_at_s >= self._kernel_kill_at_s - STALL_TOLERANCE_S
        return (
            ownership.end_reason == "end_time"
            and RANK_ATTEMPT_ID in ownership.running
            and not (ownership.is_started and is_checked)
        )

    def _get_live_ownership(self) -> Ownership | None:
        """Return the ownership that may still have processes."""
        ownership = self._ownership
        return None if ownership is None or ownership.phase is ProcessPhase.EMPTY else ownership

    def _get_current_ownership(self, epoch: int) -> Ownership | None:
        ownership = self._ownership
        return ownership if ownership is not None and epoch == ownership.grant.epoch == self.epoch else None

    def _get_pilot_ownership(self, epoch: int) -> Ownership | None:
        """Return the ownership of `epoch` if it is current, or revoked and within its notice period."""
        ownership = self._get_live_ownership()
        if ownership is not None and ownership.grant.epoch == epoch and ownership.is_open:
            return ownership
        return self._get_current_ownership(epoch)

    def _apply_grant(self, grant: Grant, now_s: float) -> None:
        if grant.boot_id != self._boot_id:
            return
        if (ownership := self._get_current_ownership(grant.epoch)) is not None:
            if grant.version > ownership.version:
                # Each `end_by_s` is a lower bound; one from a delayed clock reading must not shorten a loan.
                end_by_s = grant.end_by_s if grant.replaces_end else max(ownership.end_by_s, grant.end_by_s)
                ownership.version, ownership.end_by_s = grant.version, end_by_s
                if now_s < ownership.signal_at_s:  # An extension has ended the notice period.
                    ownership.reset_notice()
                ownership.raise_incarnation(grant.incarnation)
                if (rank := ownership.grant.rank_command) and grant.rank_command:  # Peers may have left.
                    rank = replace(rank, peer_addresses=grant.rank_command.peer_addresses)
                    ownership.grant = replace(ownership.grant, rank_command=rank)
                    if not grant.notice_s:  # Every main process of the run has exited.
                        ownership.grant.notice_s = 0.0
            return
        if grant.epoch <= self.epoch or self.state != "clean" or self._is_shutting_down:
            return
        rank = grant.rank_command
        if rank is not None and rank.valid_until_s is not None and now_s >= rank.valid_until_s:
            return  # The leader sends it again if the rank is still open.
        self.epoch = grant.epoch
        ownership = Ownership(grant, self._name, self._description, self._timeouts.return_margin_s)
        self._ownership = ownership
        is_late = rank is not None and now_s > rank.start_by_s
        if rank is not None and not is_late:
            ownership.apply_start_delay(rank, now_s)
        if (expiry_reason := ownership.get_expiry_reason(now_s)) is not None or is_late:
            ownership.end_grant("start_missed" if rank or expiry_reason is None else expiry_reason)
            ownership.phase = ProcessPhase.EMPTY
            return
        if self._has_hooks:
            self._needs_hooks, self._pending_hooks = True, RunHooks(grant.owner, grant.user)
        self._kernel_kill_at_s = ownership.kernel_kill_at_s
        output_path = rank.output_path if rank else ""
        requires_log_file = rank is not None and grant.exact_signal_target is None
        self._effects += (
            OpenContainment(grant.epoch, grant.user, grant.queue_id, output_path, requires_log_file),
            SetKillTimer(self._kernel_kill_at_s),
        )
        if rank is not None:
            self._effects.append(ownership.start_rank(rank, now_s))

    def _apply_revoke(self, revoke: Revoke, now_s: float) -> None:
        if revoke.epoch < self.epoch or self._get_current_ownership(revoke.epoch) is not None:
            return
        self.epoch = revoke.epoch
        if (ownership := self._ownership) is not None:
            ownership.state = GrantState.REVOKED
            ownership.kill_at_s = min(ownership.kill_at_s, max(revoke.kill_at_s, now_s))
            ownership.apply_revoke_signal(revoke)

    def _attach(self, peer: Hashable, attach: Attach, now_s: float) -> None:
        epoch = attach.authority.epoch
        if epoch > self.epoch:
            self._early_attaches[peer, epoch] = attach
            return
        if (ownership := self._get_pilot_ownership(epoch)) is not None:
            is_other_queue = attach.queue_id != ownership.grant.queue_id
            reason = "credential" if is_other_queue else ownership.accept_authority(attach.authority)
            if reason is not None:
                self._reject(peer, attach.authority, reason)
                return
            ownership.lease_timeouts = attach.lease_timeouts
        outcomes = self._delivery.open_session(peer, attach.queue_id)
        unsaved = self._delivery.list_unsaved_attempts(epoch)
        answer = Attached(epoch, self._boot_id, now_s, "draining" if unsaved else "ended", unsaved, outcomes)
        if (ownership := self._get_live_ownership()) is not None and ownership.grant.epoch == epoch:
            answer.state = (
                "active" if ownership.is_active and ownership.phase is ProcessPhase.RUNNING else "draining"
            )
            answer.running += [(key, attempt.started_at_s) for key, attempt in ownership.running.items()]
            answer.preempted_task_ids = [
                key.task_id for key, attempt in ownership.running.items() if attempt.kill_kind == "reclaimed"
            ]
        if answer.state != "ended":
            self._delivery.subscribe_to_end(peer, epoch)
        self._send(peer, answer)

    def _announce_ownership_end(self, epoch: int) -> None:
        """Send `OwnershipEnded` if every process of `epoch` is dead and every outcome has been sent."""
        ownership = self._get_live_ownership()
        if ownership is None or ownership.grant.epoch != epoch:
            self._effects += self._delivery.announce_end(epoch)

    def _apply_command(
        self, peer: Hashable, command: Launch | Cancel | RenewLease, now_s: float
    ) -> RejectReason | None:
        is_launch = isinstance(command, Launch)
        get_ownership = self._get_current_ownership if is_launch else self._get_pilot_ownership
        ownership = get_ownership(command.authority.epoch)
        if ownership is None:
            return "epoch"
        if (reason := ownership.accept_authority(command.authority)) is not None:
            return reason
        if ownership.end_reason is not None:
            return "ended"
        if isinstance(command, RenewLease):
            ownership.renew_lease(command.lease_until_s)
            saved = [(key, attempt.saved_s) for key, attempt in ownership.running.items() if attempt.saved_s]
            self._send(peer, LeaseExtended(command.authority.epoch, now_s, saved))
        elif isinstance(command, Cancel):
            if command.notice_s is None:
                self._kill_attempt(ownership, command.attempt_id, "cancelled")
            else:
                self._effects += ownership.preempt_attempt(command.attempt_id, now_s + command.notice_s)
        elif command.attempt_id not in ownership.running and not self._delivery.has_outcome(
            ownership.grant.queue_id, ownership.grant.epoch, command.attempt_id
        ):
            if ownership.phase is ProcessPhase.SIGNALLED:
                return "ended"
            if (effect := ownership.start_attempt(command, now_s)) is None:
                return "resources"
            if self._suspended_at_s is not None:
                effect.time_out_at_s = math.inf
            self._effects.append(effect)
        return None

    def _kill_attempt(self, ownership: Ownership, attempt_id: AttemptId, kind: OutcomeKind) -> None:
        if (attempt := ownership.running.get(attempt_id)) is not None:
            attempt.time_out_at_s = math.inf
            if kind != "timed_out":  # Only the supervisor's outcome shows that the command has had its time.
                attempt.kill_kind = attempt.kill_kind or kind
            self._effects.append(KillAttempt(attempt_id, kind))

    def _publish_outcomes(self, ownership: Ownership, outcomes: Iterable[Outcome]) -> None:
        queue_id, new_outcomes = ownership.grant.queue_id, []
        for outcome in outcomes:
            if ownership.running.pop(outcome.attempt_id, None) is None:
                continue
            if queue_id or outcome.attempt_id != RANK_ATTEMPT_ID:
                new_outcomes.append(outcome)
            elif outcome.kind == "exited":
                ownership.record_exit(outcome)
                if not ownership.log_sync_count:  # Otherwise the report would not show the end yet.
                    self._request_report()
        self._effects += self._delivery.offer_outcomes(queue_id, new_outcomes)

    def _apply_deadlines(self, now_s: float) -> None:
        ownership = self._get_live_ownership()
        if ownership is None:
            return
        if not ownership.is_open:
            if self.state == "draining" and now_s >= ownership.faulty_at_s:
                ownership.phase = ProcessPhase.STUCK
                ownership.detail = f"killed processes have made no progress for {EXIT_PROGRESS_TIMEOUT_S:g} s"
                self._request_report()
        elif (reason := ownership.get_expiry_reason(now_s)) is not None:
            self._end_grant(ownership, reason, now_s)
        elif ownership.is_revoked and (now_s >= ownership.kill_at_s or not ownership.running):
            self._close_containment(ownership, "reclaimed", now_s)
        else:
            if now_s >= ownership.postponement_at_s and (rank := ownership.grant.rank_command) is not None:
                ownership.apply_start_delay(rank, now_s)
                self._request_report()
            for attempt_id, attempt in ownership.running.items():
                if now_s >= attempt.time_out_at_s and self._suspended_at_s is None:
                    self._kill_attempt(ownership, attempt_id, "timed_out")
            for attempt_id, kill_at_s in list(ownership.preemption_ends_s.items()):
                if now_s >= kill_at_s and self._suspended_at_s is None:
                    del ownership.preemption_ends_s[attempt_id]
                    self._kill_attempt(ownership, attempt_id, "reclaimed")
            if now_s >= ownership.signal_at_s and ownership.phase is ProcessPhase.RUNNING:
                ownership.phase = ProcessPhase.SIGNALLED
                self._effects.append(ownership.create_notice())

    def _end_grant(self, ownership: Ownership, reason: EndReason, now_s: float) -> None:
        if ownership.is_active:
            ownership.end_grant(reason)
            self._request_report()
        is_reclaimed = ownership.is_revoked or reason == "end_time"
        self._close_containment(ownership, "reclaimed" if is_reclaimed else "lost", now_s)

    def _close_containment(self, ownership: Ownership, kind: OutcomeKind, now_s: float) -> None:
        if ownership.is_open:
            ownership.phase, ownership.close_kind, ownership.kill_at_s = ProcessPhase.CLOSING, kind, now_s
            is_walltime_end = ownership.end_reason == "end_time" and ownership.grant.rank_command is not None
            self._effects.append(CloseContainment(kind, is_walltime_end and not ownership.is_revoked))

    def _reject(
        self, peer: Hashable, authority: Authority, reason: RejectReason, attempt_id: AttemptId | None = None
    ) -> None:
        self._send(peer, Rejected(authority.epoch, authority.sequence, reason, attempt_id))

    def _send(self, peer: Hashable, message: AgentToPilot) -> None:
        self._effects.append(SendToPilot(peer, message))

    def _request_report(self) -> None:
        self._report_at_s = -math.inf

    def _finish_step(self, now_s: float) -> list[Effect]:
        self._apply_deadlines(now_s)
        ownership = self._get_live_ownership()
        if ownership is not None and ownership.kernel_kill_at_s != self._kernel_kill_at_s:
            is_postponed = ownership.kernel_kill_at_s > self._kernel_kill_at_s
            if ownership.is_open or not is_postponed:
                self._kernel_kill_at_s = ownership.kernel_kill_at_s
                self._effects.append(SetKillTimer(self._kernel_kill_at_s))
        if ownership is not None and ownership.is_open and now_s >= ownership.permit_check_at_s:
            ownership.permit_checked_at_s = now_s
            self._effects.append(CheckLeasePermit(ownership.grant.queue_id, ownership.grant.epoch, now_s))
        if self._pending_hooks is not None and (
            self._ownership is None or self._ownership.is_revoked_and_empty
        ):
            self._effects.append(self._pending_hooks)
            self._pending_hooks = None
        if now_s >= self._delivery.slow_save_check_at_s:
            self._effects += self._delivery.announce_slow_saves(now_s)
        if now_s >= self._report_at_s:
            self._report_at_s = now_s + self._timeouts.heartbeat_interval_s
            if (latest := self._ownership) and latest.log_sync_count:
                times_s = (latest.pending_exit_at_s, latest.slow_log_at_s, self._report_at_s)
                self._report_at_s = min(time_s for time_s in times_s if time_s > now_s)
            self._effects.append(SendReport(self._create_report(now_s)))
        effects, self._effects = self._effects, []
        return effects

    def _create_report(self, now_s: float) -> NodeReport:
        report = NodeReport(self.epoch, self.state, now_s)
        if self._ownership is not None:
            self._ownership.complete_report(report, now_s)
            if report.end_reason is not None and self._is_timeout_unproven(self._ownership):
                report.end_reason, report.detail = (
                    "containment_lost",
                    STALLED_SUPERVISOR_DETAIL,
                )  # Not empty yet.
            is_log_awaited = self._ownership.log_sync_count or self._ownership.has_reported_pending_log
            if self._ownership.is_revoked and is_log_awaited:
                self._log_ownerships = [
                    each
                    for each in self._log_ownerships
                    if each is not self._ownership and now_s < each.slow_log_at_s + LOG_WAIT_TIMEOUT_S
                ] + [self._ownership]
        report.revoked_logs = tuple(
            RevokedLog(each.grant.epoch, each.log_sync_count > 0, truncate_text(each.output_error))
            for each in self._log_ownerships
        )
        report.detail = self._hook_error or report.detail
        return report
