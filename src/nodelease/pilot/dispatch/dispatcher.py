"""Launching attempts on agents, and deciding when an attempt has ended. It does no I/O.

An attempt starts only if its `Admitted` record and its session's `SessionOpened` record are committed. So a
new incarnation finds every attempt that may be running by attaching to the open sessions.
"""

import math
from collections import deque
from collections.abc import Container, Mapping
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from nodelease.config import Policy, Timeouts
from nodelease.pilot.dispatch.free_slots import FreeSlots, create_launch
from nodelease.pilot.dispatch.known_directories import KnownDirectories
from nodelease.pilot.dispatch.node_health import NodeHealth
from nodelease.pilot.dispatch.placement import Placement
from nodelease.pilot.dispatch.preemption import EXIT_TIMEOUT_S, Preemption
from nodelease.pilot.dispatch.session import RunningAttempt, Session
from nodelease.pilot.dispatch.window import LaunchWindow
from nodelease.pilot.queue.attempt_limits import is_lost_to_oom_kill
from nodelease.pilot.queue.entries import Capacity, Shape, TaskStatus, is_failure
from nodelease.pilot.queue.records import Cancelled, Ended, Placed, SessionClosed, SessionOpened, Withdrawn
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.allocation import Allocation, NodeGrant
from nodelease.protocol.attempts import (
    AgentToPilot,
    Attach,
    Attached,
    AttemptId,
    AttemptsEnded,
    Authority,
    Cancel,
    ConfirmOutcomes,
    LeaseExtended,
    Outcome,
    OutcomeKind,
    OwnershipEnded,
    PilotToAgent,
    Rejected,
    RenewLease,
    create_uncollected_outcome,
)
from nodelease.protocol.upgrades import is_outdated_agent

MAX_TICK_GAP_S = 1.0  # A longer gap between two ticks is a pause of this process.
STALL_FRACTION = 0.5  # Of `node_timeout_s`. A connection that is silent for this long is replaced.
END_TOLERANCE_S = 5.0  # Of an outcome's arrival, when it is compared with the end of a holder job.


class Send(Struct, frozen=True):
    node: str
    message: PilotToAgent


class Connect(NamedTuple):
    """Keep a connection to `node` at `address`. With None, no session needs one any more."""

    node: str
    address: str | None
    is_stalled: bool = False  # The present connection delivers nothing, so replace it.


class Dispatcher:
    """Every `now_s` is the local clock. After any calls, call `dispatch` and then `take_effects`."""

    def __init__(
        self,
        queue: TaskQueue,
        allocation: Allocation,
        incarnation: int,
        timeouts: Timeouts,
        policy: Policy,
        now_s: float,
        holder_time_limit_s: float,
    ) -> None:
        self.queue = queue
        self.granted_sessions: dict[str, Session] = {}
        self.capacities: set[Capacity] = set()  # Of the latest grants, kept while there are none.
        self.changed_nodes: set[str] = set()
        self.health = NodeHealth()
        self.now_s = now_s  # At the latest tick, as is the next.
        self.clock_offset_s = 0.0  # Cluster time minus the local clock.
        self.unix_offset_s = 0.0  # Unix time minus the local clock. Only start times and lost work use it.
        self.is_active = False
        self.has_queued_handshakes = False  # An agent may then be silent because this process is busy.
        # Admitted by an earlier incarnation, and not located yet.
        self.held_task_ids = {t.id for t in queue.unfinished_tasks.values() if t.phase == "admitted"}
        self._unlocated_task_ids: set[int] = set()  # Of those, the ones that a lost node may have started.
        self.window = LaunchWindow(queue)
        # The caller revokes their lease permits, and then calls `record_revoked_permit`.
        self.unrevoked_sessions: list[Session] = []
        # The nodes of a cluster inside a batch job do not outlive its head machine.
        self.uses_permits = not policy.allocation_start_time
        self._generation_opened_active_s = math.inf
        self._queue_id = allocation.queue_id
        self._incarnation = incarnation
        self._timeouts = timeouts
        self._unobserved_period_s = allocation.unobserved_period_s
        self.reclaim_grace_s = policy.reclaim_grace_s
        self._allocation_start_time = policy.allocation_start_time
        self._holder_time_limit_s = holder_time_limit_s
        self._leases = allocation.lease_timeouts or timeouts.lease_timeouts
        self.placement = Placement(
            queue, self.window, self.granted_sessions, self.health, timeouts.return_margin_s
        )
        self._sessions: dict[str, dict[int, Session]] = {}  # The open ones, by node and epoch.
        self._connected_nodes: set[str] = set()
        # By connected node: the time of the first question after the latest message from it.
        self._silent_since_active_s: dict[str, float] = {}
        self._free_slots = FreeSlots(queue, self.window, self.placement)
        self._preemption = Preemption(queue, self.window, self.placement, self.granted_sessions)
        self._known_directories = KnownDirectories(queue)
        self._effects: list[Send | Connect] = []
        self._confirmations: deque[tuple[int, str, list[AttemptId]]] = deque()
        self._cancellations: deque[tuple[int, TaskStatus]] = deque()
        self._sequence = 0
        self._slot_count = 0
        self._lease_renewed_at_s = -math.inf
        self._active_s = 0.0
        self._unknown_session_count = len(queue.sessions)
        for record in sorted(queue.sessions.values(), key=lambda record: record.epoch):
            session = self._add_session(record, now_s)
            session.has_unknown_attempts = True
            session.pilot_stop_active_s = self._leases.outage_limit_s
        for task in queue.unfinished_tasks.values():
            if task.placement is not None:
                self._sessions[task.placement[0]][task.placement[1]].add_attempt(task, now_s)

    @property
    def is_settled(self) -> bool:
        queue = self.queue
        running_count = queue.counts["running"] - len(queue.staging_errors)
        return not (self.is_active or self.held_task_ids or running_count or queue.is_dirty)

    @property
    def has_pending_work(self) -> bool:
        """Whether the next `dispatch` is due at once."""
        return bool(self.queue.jobs) or (self.is_active and self._free_slots.is_interrupted)

    def take_effects(self) -> list[Send | Connect]:
        effects, self._effects = self._effects, []
        return effects

    def get_session(self, node: str, epoch: int) -> Session:
        return self._sessions[node][epoch]

    def has_capacity_for(self, shape: Shape) -> bool:
        """Return whether a task of `shape` fits one of the present nodes when that is empty."""
        return bool(self.granted_sessions) and any(each.count_tasks(shape) for each in self.capacities)

    def is_silent(self, session: Session, timeout_fraction: float = STALL_FRACTION / 2) -> bool:
        """Return whether an answer is overdue by `timeout_fraction` of `node_timeout_s`."""
        since_s = session.unanswered_since_active_s
        return (
            since_s is not None
            and self._active_s - since_s > timeout_fraction * self._timeouts.node_timeout_s
        )

    def update_allocation(
        self, allocation: Allocation, grants: Mapping[str, NodeGrant], clock_offset_s: float, now_s: float
    ) -> None:
        """`grants` are the nodes of `allocation` that are not being released."""
        self.clock_offset_s = clock_offset_s
        self._leases = allocation.lease_timeouts or self._leases
        self.placement.notice_s = allocation.spec.notice_s
        self.placement.loan_notice_s = allocation.spec.get_end_notice_s()
        self.is_active = allocation.phase == "active"
        if not self.is_active:
            grants = {}
            self.window.withdraw_tasks(only_cancelled=False)
        ended_nodes = {
            node
            for node, session in self.granted_sessions.items()
            if node not in grants or grants[node].epoch != session.record.epoch
        }
        for node in ended_nodes:
            self.granted_sessions.pop(node).grant = None
        self.health.remove_nodes(ended_nodes)
        for grant in grants.values():
            self._apply_grant(grant, now_s)
        self.placement.holder_lifetimes.record_grants(
            grants.values(), allocation.spec.walltime_s, now_s + clock_offset_s
        )
        self._slot_count = sum(grant.description.slots for grant in grants.values())
        self.capacities = {session.capacity for session in self.granted_sessions.values()} or self.capacities
        listed_grants = {(grant.node, grant.epoch) for grant in allocation.nodes}
        for session in self._list_sessions():
            if (session.record.node, session.record.epoch) in listed_grants:
                session.scheduler_stop_active_s = math.inf
            else:
                session.scheduler_stop_active_s = min(session.scheduler_stop_active_s, self._active_s)
            if allocation.are_predecessors_dead:
                session.pilot_stop_active_s = min(session.pilot_stop_active_s, self._active_s)
            self._close_if_unused(session)

    def handle_connection(self, node: str, *, is_open: bool) -> None:
        (self._connected_nodes.add if is_open else self._connected_nodes.discard)(node)
        self._silent_since_active_s.pop(node, None)
        for session in self._sessions.get(node, {}).values():
            session.attach_sequence = None
            session.is_attached = session.is_accepting = False
            self._attach(session)

    def handle_message(self, node: str, message: AgentToPilot, now_s: float) -> None:
        self._silent_since_active_s.pop(node, None)
        if isinstance(message, AttemptsEnded):
            self._record_outcomes(node, message.outcomes, now_s)
            for epoch, attempt_id in message.unsaved_attempts:
                if (session := self._sessions.get(node, {}).get(epoch)) is not None:
                    session.release_resources(attempt_id)
                    self._mark_changed(session)
            return
        if isinstance(message, Attached):
            self._record_outcomes(node, message.outcomes, now_s)
        if not isinstance(message, Attached | OwnershipEnded | LeaseExtended | Rejected):
            return
        session = self._sessions.get(node, {}).get(message.epoch)
        if session is None:
            return
        match message:
            case Attached() if session.attach_sequence is not None:
                self._handle_attached(session, message, now_s)
            case OwnershipEnded() if session.is_attached:
                self._end_session(session, now_s, have_attempts_started=not session.is_same_boot)
            case LeaseExtended():
                session.agent_clock.record_reading(message.clock_s, now_s)
                session.unanswered_since_active_s = None
                for attempt_id, saved_s in message.saved_durations_s:
                    if session.record_checkpoint(attempt_id, saved_s):
                        self.changed_nodes.add(node)
            case Rejected():
                self._handle_rejected(session, message, now_s)

    def cancel_tasks(self, record: Cancelled) -> None:
        self.queue.append(record)
        self.window.withdraw_tasks(only_cancelled=True)
        for task in self.queue.unfinished_tasks.values():
            if task.is_cancel_requested:
                self._cancellations.append((self.queue.position, task))

    def handle_commit(self, position: int) -> None:
        self.queue.committed_position = position
        if self.window.handle_commit():
            self._free_slots.mark_all_dirty()
            self._preemption.is_due = True

    def record_opened_generation(self) -> None:
        """No grant from before a restore has a lease permit any more."""
        self._generation_opened_active_s = self._active_s

    def record_revoked_permit(self, session: Session) -> None:
        session.permit_stop_active_s = min(session.permit_stop_active_s, self._active_s)

    def handle_tick(self, now_s: float, lease_renewed_at_s: float, clock_offset_s: float) -> None:
        """`lease_renewed_at_s` is when the latest confirmed renewal of the pilot lease was sent."""
        timeouts, self.unrevoked_sessions = self._timeouts, []
        self._active_s += min(now_s - self.now_s, MAX_TICK_GAP_S)
        self.now_s = now_s
        self._lease_renewed_at_s, self.clock_offset_s = lease_renewed_at_s, clock_offset_s
        self._free_slots.mark_all_dirty()
        # Without the scheduler, this process may be the one that is cut off.
        is_isolated = now_s - lease_renewed_at_s > 3 * timeouts.pilot_renewal_interval_s
        for session in self._list_sessions():
            if (is_isolated or self.has_queued_handshakes) and session.unanswered_since_active_s is not None:
                session.unanswered_since_active_s = self._active_s
            session.is_silent = self.is_silent(session)
            stop_active_s = max(session.scheduler_stop_active_s, session.pilot_stop_active_s)
            if stop_active_s < math.inf:
                permit_stop_active_s = session.permit_stop_active_s
                if session.record.epoch < self.queue.generation_base:
                    permit_stop_active_s = self._generation_opened_active_s
                elif permit_stop_active_s == math.inf and session.is_silent:
                    self.unrevoked_sessions.append(session)
                if self._has_lease_expired(stop_active_s, permit_stop_active_s):
                    self._end_session(session, now_s, have_attempts_started=True)
                    continue
            if now_s >= session.next_probe_s:
                self._probe_agent(session, now_s)
        self._replace_stalled_connections()
        self.placement.remove_invalid_claims(now_s, clock_offset_s)
        self._preemption.handle_tick()

    def dispatch(self, now_s: float) -> None:
        """Send what waited for a commit, fill free slots, and refill the launch window."""
        queue = self.queue
        confirmed_ids: dict[str, list[AttemptId]] = {}
        while self._confirmations and self._confirmations[0][0] <= queue.committed_position:
            _, node, attempt_ids = self._confirmations.popleft()
            confirmed_ids.setdefault(node, []).extend(attempt_ids)
        for node, attempt_ids in confirmed_ids.items():
            self._effects.append(Send(node, ConfirmOutcomes(self._queue_id, attempt_ids)))
        while self._cancellations and self._cancellations[0][0] <= queue.committed_position:
            self._send_cancel(self._cancellations.popleft()[1])
        if self.held_task_ids and not self._unknown_session_count:
            for task_id in sorted(self.held_task_ids):
                is_counted = task_id in queue.unlocated_task_ids or task_id in self._unlocated_task_ids
                queue.append(Withdrawn(task_id, may_have_started=True, is_counted=is_counted))
            self.held_task_ids.clear()
        if self.is_active and not self._may_unlogged_attempts_run():
            if queue.ready.has_new_tasks:  # One of them may have a claim on a slot that has just become free.
                self.window.refill(self._slot_count)
            self._launch_tasks(now_s)
            if self._preemption.is_due and not self._free_slots.is_interrupted:
                self._preempt_attempts(now_s)
            self.window.refill(self._slot_count)

    def _launch_tasks(self, now_s: float) -> None:
        for session, task in self._free_slots.iterate_matches(now_s, self.clock_offset_s):
            authority = self._create_authority(session)
            launch = create_launch(authority, task, self.queue, session.record.node, self._queue_id)
            self._effects.append(Send(session.record.node, launch))
            self._place_attempt(session, task, now_s)
            self.health.record_start(session.record.node, task, now_s)

    def _preempt_attempts(self, now_s: float) -> None:
        for session, victims in self._preemption.iterate_claims(now_s, self.clock_offset_s):
            self._free_slots.add_session(session)
            for task in victims:
                attempt_id = AttemptId(task.id, task.attempt)
                cancel = Cancel(self._create_authority(session), attempt_id, self.placement.notice_s)
                self._effects.append(Send(session.record.node, cancel))
        self._launch_tasks(now_s)

    def _may_unlogged_attempts_run(self) -> bool:
        """After a restore, a node that is cut off runs attempts that the log lacks until its lease ends."""
        return self.queue.may_have_unlogged_attempts and not self._has_lease_expired(
            0.0, self._generation_opened_active_s
        )

    def _has_lease_expired(self, stop_active_s: float, permit_stop_active_s: float) -> bool:
        """Nobody else has renewed it since `stop_active_s`. Both times are rounded down to a tick."""
        leases = self._leases
        if self.uses_permits:
            stop_active_s = min(
                max(stop_active_s, permit_stop_active_s), stop_active_s + leases.outage_limit_s
            )
        return self._active_s > stop_active_s + MAX_TICK_GAP_S + leases.node_lease_s + leases.lease_margin_s

    def _list_sessions(self) -> list[Session]:
        return [session for sessions in self._sessions.values() for session in sessions.values()]

    def _add_session(self, record: SessionOpened, now_s: float) -> Session:
        session = Session(record, self.queue.position, now_s)
        self._sessions.setdefault(record.node, {})[record.epoch] = session
        self._effects.append(Connect(record.node, record.address))
        self._attach(session)
        return session

    def _apply_grant(self, grant: NodeGrant, now_s: float) -> None:
        node, description = grant.node, grant.description
        session = self.granted_sessions.get(node) or self._sessions.get(node, {}).get(grant.epoch)
        if session is None:
            record = SessionOpened(
                node,
                grant.epoch,
                grant.boot_id,
                description.address,
                grant.credential,
            )
            self.queue.append(record)
            session = self._add_session(record, now_s)
        if session.grant != grant:
            session.grant, session.end_time_s = grant, grant.end_time_s
            if description.holder is not None and description.holder.lifetime_s > 0:
                session.holder_lifetime_s = description.holder.lifetime_s
            session.capacity = Capacity(description.slots, description.memory_mb, description.gpus)
            session.is_outdated = is_outdated_agent(description)
            self.granted_sessions[node] = session
            self._mark_changed(session)

    def _mark_changed(self, session: Session) -> None:
        self.changed_nodes.add(session.record.node)
        if not session.is_closed:
            self._free_slots.add_session(session)

    def _create_authority(self, session: Session) -> Authority:
        self._sequence += 1
        return Authority(session.record.epoch, session.record.credential, self._incarnation, self._sequence)

    def _expect_answer(self, session: Session) -> None:
        if session.unanswered_since_active_s is None:
            session.unanswered_since_active_s = self._active_s
        if session.record.node in self._connected_nodes:
            self._silent_since_active_s.setdefault(session.record.node, self._active_s)

    def _replace_stalled_connections(self) -> None:
        """TCP keepalive misses a peer or a middlebox that acknowledges bytes but does not deliver them."""
        for node, since_s in list(self._silent_since_active_s.items()):
            if self.has_queued_handshakes:
                self._silent_since_active_s[node] = self._active_s
            elif self._active_s - since_s > STALL_FRACTION * self._timeouts.node_timeout_s:
                del self._silent_since_active_s[node]
                if sessions := self._sessions.get(node):
                    self._effects.append(
                        Connect(node, sessions[max(sessions)].record.address, is_stalled=True)
                    )

    def _attach(self, session: Session) -> None:
        self._expect_answer(session)
        if session.record.node in self._connected_nodes and session.attach_sequence is None:
            authority = self._create_authority(session)
            session.attach_sequence = authority.sequence
            session.is_accepting = False
            attach = Attach(self._queue_id, authority, self._leases if self.uses_permits else None)
            self._effects.append(Send(session.record.node, attach))

    def _probe_agent(self, session: Session, now_s: float) -> None:
        """Renew the node lease if that is allowed, and otherwise ask for the state of the session."""
        session.next_probe_s = now_s + self._timeouts.heartbeat_interval_s
        if session.grant is None or not session.is_accepting:
            self._attach(session)
        else:
            self._renew_lease(session, now_s)

    def _renew_lease(self, session: Session, now_s: float) -> None:
        if now_s < self._lease_renewed_at_s + self._leases.outage_limit_s:
            self._expect_answer(session)
            lease_until_s = session.agent_clock.convert_time(now_s + self._leases.node_lease_s)
            renewal = RenewLease(self._create_authority(session), lease_until_s)
            self._effects.append(Send(session.record.node, renewal))

    def _handle_attached(self, session: Session, message: Attached, now_s: float) -> None:
        session.attach_sequence = session.unanswered_since_active_s = None
        session.is_attached = True
        session.is_same_boot = message.boot_id == session.record.boot_id
        if message.state == "ended":
            self._end_session(session, now_s, have_attempts_started=not session.is_same_boot)
            return
        # Earlier incarnations are fenced from here on, and an agent that still drains is not timed out.
        session.pilot_stop_active_s = self._active_s
        if not session.is_same_boot:  # The former agent's processes are dead, but some outcomes are unsaved.
            tasks = (self._locate_attempt(session, attempt_id, now_s) for attempt_id, _ in message.running)
            unsaved_ids = {task.id for task in tasks if task is not None}
            self._resolve_attempts(session, now_s, unsaved_ids, have_attempts_started=True)
            self._close_if_unused(session)
            return
        session.agent_clock.record_reading(message.clock_s, now_s)
        session.is_accepting = message.state == "active"
        if session.is_accepting and session.grant is not None:
            self._probe_agent(session, now_s)  # The node lease may be about to expire, so renew it first.
        elif message.running and (message.state == "draining" or session.scheduler_stop_active_s == math.inf):
            # A notice period, or a release that an outage keeps from the ledger, can outlast the node lease.
            # `pilot_stop_active_s` covers this one renewal.
            self._renew_lease(session, now_s)
        missing_ids = set(session.attempts)
        for attempt_id, agent_started_at_s in message.running:
            started_at_s = now_s - (message.clock_s - agent_started_at_s)
            task = self._locate_attempt(session, attempt_id, started_at_s)
            if task is not None:
                missing_ids.discard(task.id)
                session.add_attempt(task, started_at_s)
                if task.is_cancel_requested:
                    self._cancellations.append((self.queue.position, task))
        for task_id in sorted(missing_ids):
            self._withdraw_attempt(session, self.queue.tasks[task_id], now_s)
        # A notice may have been lost, or an earlier incarnation may have sent it.
        exit_by_s = now_s + self.placement.notice_s + EXIT_TIMEOUT_S
        session.preempted_until_s = {
            task_id: session.preempted_until_s.get(task_id, exit_by_s)
            for task_id in message.preempted_task_ids
            if task_id in session.attempts
        }
        self._mark_known(session)
        self._mark_changed(session)
        self._close_if_unused(session)

    def _handle_rejected(self, session: Session, message: Rejected, now_s: float) -> None:
        session.is_accepting = False  # Until the next probe attaches again.
        if message.sequence == session.attach_sequence:
            session.attach_sequence = None
        # "sequence" may reject the duplicate of a `Launch` that has started. The next `Attached` decides.
        if message.attempt_id is not None and message.reason != "sequence":
            attempt = session.attempts.get(message.attempt_id.task_id)
            if attempt is not None and attempt.task.attempt == message.attempt_id.attempt:
                self._withdraw_attempt(session, attempt.task, now_s)
                self._close_if_unused(session)

    def _locate_attempt(
        self, session: Session, attempt_id: AttemptId, started_at_s: float
    ) -> TaskStatus | None:
        """Return the task if `attempt_id` is its unresolved attempt in `session`. A held task is adopted."""
        task = self.queue.unfinished_tasks.get(attempt_id.task_id)
        if task is None or task.attempt != attempt_id.attempt:
            return None
        if task.id in self.held_task_ids:
            self.held_task_ids.remove(task.id)
            self._place_attempt(session, task, started_at_s)
        return task if task.id in session.attempts else None

    def _record_outcomes(self, node: str, outcomes: list[Outcome], now_s: float) -> None:
        sessions, changed_sessions = self._sessions.get(node, {}), {}
        for outcome in outcomes:
            session = sessions.get(outcome.epoch)
            if session and (
                task := self._locate_attempt(session, outcome.attempt_id, now_s - outcome.duration_s)
            ):
                attempt = session.remove_attempt(task, now_s)
                if is_lost_to_oom_kill(task, outcome):
                    outcome = replace(outcome, kind="lost", exit_code=None)
                self.health.record_outcome(session, attempt, outcome, now_s)
                self._end_attempt(session, attempt, outcome, now_s)
                changed_sessions[outcome.epoch] = session
        for session in changed_sessions.values():
            self._mark_changed(session)
            self._close_if_unused(session)
        if outcomes:
            # An unknown outcome may be a successor's, and only a later commit rules that out.
            self.queue.append_barrier()
            attempt_ids = [outcome.attempt_id for outcome in outcomes]
            self._confirmations.append((self.queue.position, node, attempt_ids))
        if (base := self.queue.generation_base) and any(outcome.epoch < base for outcome in outcomes):
            # A restore repeats attempt ids, so the confirmation must precede the node's next `Launch`.
            for session in sessions.values():
                session.position = self.queue.position

    def _end_attempt(self, session: Session, attempt: RunningAttempt, outcome: Outcome, now_s: float) -> None:
        if attempt.saved_s > outcome.saved_s:  # The supervisor, which knew it, has made no outcome.
            outcome = replace(outcome, saved_s=attempt.saved_s)
        if outcome.is_revalidated:
            self.queue.written_results.remove_results(session.record.node, attempt.task.revalidated_ids)
        attempt.task.revalidated_ids = ()
        if outcome.is_directory_missing:
            outcome = self._known_directories.classify_outcome(session, attempt.task.entry, outcome, now_s)
        if attempt.task.is_cancel_requested and outcome.kind in ("exited", "timed_out"):
            # It has ended before the `Cancel` reached its node, and the cancellation may be acknowledged.
            outcome = replace(outcome, kind="cancelled", node_error="", is_directory_missing=False)
        if is_failure(outcome):
            attempt.task.failed_at_s = now_s
        is_unsaved = outcome.kind == "reclaimed" and not (outcome.saved_s or outcome.is_preempted)
        self.queue.append(Ended(outcome, is_unsaved and self._has_outlasted_holder(session, outcome, now_s)))
        if attempt.task.phase == "running":
            self.placement.claim_for_dependents(session, attempt.task, now_s)
        elif outcome.is_directory_missing and attempt.task.id in self.queue.unfinished_tasks:
            self.placement.claim_for_restart(session, attempt.task, now_s)

    def _has_outlasted_holder(self, session: Session, outcome: Outcome, now_s: float) -> bool:
        remaining_s = session.end_time_s - self.clock_offset_s - now_s
        # The scheduler reclaims a holder's node `reclaim_grace_s` before its end.
        is_at_end = remaining_s <= self.reclaim_grace_s + self.placement.notice_s + END_TOLERANCE_S
        lifetimes, available_s = self.placement.holder_lifetimes, outcome.duration_s + max(0.0, remaining_s)
        return (
            is_at_end
            # `lifetimes` is too short if this incarnation has only had holders that were near their end.
            and available_s >= min(self._holder_time_limit_s, session.holder_lifetime_s) / 2
            and not lifetimes.is_limited_by_walltime
            and lifetimes.covers_longest_lifetime(available_s)
        )

    def _place_attempt(self, session: Session, task: TaskStatus, started_at_s: float) -> None:
        start_time = started_at_s + self.unix_offset_s
        self.queue.append(Placed(task.id, session.record.node, session.record.epoch, start_time))
        session.add_attempt(task, started_at_s)
        self.changed_nodes.add(session.record.node)

    def _withdraw_attempt(self, session: Session, task: TaskStatus, now_s: float) -> None:
        session.remove_attempt(task, now_s)
        self.queue.append(Withdrawn(task.id))
        self._mark_changed(session)

    def _send_cancel(self, task: TaskStatus) -> None:
        if task.placement is not None:
            node, epoch = task.placement
            session = self._sessions[node][epoch]
            if session.is_attached:
                cancel = Cancel(self._create_authority(session), AttemptId(task.id, task.attempt))
                self._effects.append(Send(node, cancel))

    def _mark_known(self, session: Session) -> None:
        self._unknown_session_count -= session.has_unknown_attempts
        session.has_unknown_attempts = False

    def _end_session(self, session: Session, now_s: float, *, have_attempts_started: bool) -> None:
        self._resolve_attempts(session, now_s, (), have_attempts_started=have_attempts_started)
        self._close_session(session)

    def _resolve_attempts(
        self, session: Session, now_s: float, unsaved_ids: Container[int], *, have_attempts_started: bool
    ) -> None:
        """End the attempts that will get no outcome. Every process of `session` is known to be dead."""
        if have_attempts_started and session.has_unknown_attempts:
            self._unlocated_task_ids |= self.held_task_ids
        for attempt in list(session.attempts.values()):
            task, started_at_s = attempt.task, attempt.started_at_s
            if task.id in unsaved_ids:
                continue
            if have_attempts_started:
                attempt_id = AttemptId(task.id, task.attempt)
                is_of_former_job = 0 < (task.start_time or 0) < self._allocation_start_time
                kind: OutcomeKind = "reclaimed" if is_of_former_job else "lost"
                if kind == "lost" and session.has_unknown_attempts and task.start_time is not None:
                    started_at_s = min(started_at_s, self._convert_logged_start(task.start_time))
                outcome = create_uncollected_outcome(
                    self._queue_id, attempt_id, session.record.epoch, kind, now_s - started_at_s
                )
                self._end_attempt(session, session.remove_attempt(task, now_s), outcome, now_s)
            else:
                self._withdraw_attempt(session, task, now_s)
        self._mark_known(session)

    def _convert_logged_start(self, start_time: float) -> float:
        """Return `start_time` on the local clock, later by any downtime of the site, which is no work."""
        started_at_s = start_time - self.unix_offset_s
        down_at_s, up_at_s = (time_s - self.clock_offset_s for time_s in self._unobserved_period_s)
        return started_at_s + max(0.0, up_at_s - max(down_at_s, started_at_s))

    def _close_if_unused(self, session: Session) -> None:
        if session.grant is None and not session.attempts and not session.has_unknown_attempts:
            self._close_session(session)

    def _close_session(self, session: Session) -> None:
        node, epoch = session.record.node, session.record.epoch
        session.is_closed, session.is_accepting = True, False
        session.unanswered_since_active_s = None
        unlocated_ids = (self._unlocated_task_ids & self.held_task_ids) - self.queue.unlocated_task_ids
        self.queue.append(SessionClosed(node, epoch, sorted(unlocated_ids)))
        self.changed_nodes.add(node)
        self._free_slots.discard_session(session)
        del self._sessions[node][epoch]
        if not self._sessions[node]:
            del self._sessions[node]
            self._effects.append(Connect(node, None))
