"""The scheduler's state machine. It does no I/O and reads no clock: every `now_s` is cluster time."""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from nodelease.config import SiteConfig
from nodelease.protocol.accounts import AccountSpec
from nodelease.protocol.allocation import Accept, PilotHello, PilotToScheduler, Propose, Release, Renew
from nodelease.protocol.errors import ForbiddenError, NotFoundError
from nodelease.protocol.identifiers import OwnerKind
from nodelease.protocol.maintenance import MaintenanceSpec
from nodelease.protocol.message import LeaderAnnouncement, Message
from nodelease.protocol.node import AgentHello, NodeReport, Probe, ProgramAnswer
from nodelease.protocol.pool import PoolReport
from nodelease.protocol.resources import (
    JobSpec,
    NodeSelection,
    PilotResize,
    PilotSpec,
    Principal,
    Reservation,
    ReservationSpec,
    UrgentEstimate,
    UrgentPilotSpec,
    UrgentResize,
    UrgentSpec,
)
from nodelease.protocol.service_host import PilotProcess, ServiceHello, ServiceToScheduler
from nodelease.scheduler import drains, handoff, isolation, maintenance, nodes, program_checks
from nodelease.scheduler.accounting import budgets, meters
from nodelease.scheduler.accounting.state import Account
from nodelease.scheduler.agents.messages import AgentMessage, SetTerms
from nodelease.scheduler.batch_pool import pool, transfers
from nodelease.scheduler.entities import Node, Pilot, ProgramCheck, Run, Seal, ServiceHost
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.node_index import NodeIndex
from nodelease.scheduler.outbox import Outbox, PeerRole
from nodelease.scheduler.owners import (
    incarnations,
    limits,
    offers,
    pilot_deletion,
    pilots,
    refusals,
    reservations,
    run_ends,
    run_history,
    runs,
    submissions,
    urgent_pilots,
)
from nodelease.scheduler.owners.resizes import update_resizes
from nodelease.scheduler.ownership.invariants import check_invariants
from nodelease.scheduler.ownership.notices import recover_notices
from nodelease.scheduler.planner import Planner
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.reconcile import spare_victims
from nodelease.scheduler.records import MaintenanceRecord, Record
from nodelease.scheduler.terms import build_unsent_terms
from nodelease.scheduler.views import LedgerView

# A client that repeats a forbidden request must not fill the event log.
MAX_USER_REJECTION_COUNT, REJECTION_WINDOW_S = 10, 60.0
MAX_DIRTY_NODE_COUNT = 15_000  # More are indexed between the reports, and not in the step that grants them.


@dataclass(slots=True)
class Output:
    """The caller commits `records`, `nodes` and `deleted_keys` in one transaction before all else.

    It encodes them before the next call, and calls `run_step` again only after it has sent the
    messages. If the commit fails, it discards the `Scheduler`.
    """

    records: list[Record]
    nodes: list[Node]
    deleted_keys: list[str]
    terms: list[SetTerms[str]]  # For agents.
    messages: list[tuple[PeerRole, str, Message]]  # For a pilot: to its current incarnation.
    fenced_pilots: list[PilotProcess]  # Each gets `PilotFenced`.
    changed_topics: list[str]  # Owners, and `EVENTS_TOPIC`.

    def take_probes(self) -> "Output | None":
        """Remove the probes, which change no state and so wait for no commit."""
        probes = [terms for terms in self.terms if isinstance(terms.message, Probe)]
        self.terms = [terms for terms in self.terms if not isinstance(terms.message, Probe)]
        return Output([], [], [], probes, [], [], []) if probes else None


class Scheduler:
    """One leader's term. After any call, and at `get_next_step_time`, the caller runs `run_step`."""

    def __init__(
        self,
        config: SiteConfig,
        term: int,
        records: Iterable[Record],
        now_s: float,
        clock_id: int = 0,
        node_index: NodeIndex | None = None,
        previous_time_s: float = math.inf,
    ) -> None:
        """`previous_time_s` is the time of the store's last commit. After a restore, that is the backup's."""
        node_index = node_index or NodeIndex()
        self.ledger = ledger = Ledger(config, term, records, now_s, clock_id, node_index)
        ledger.leaderless_period_s = (min(previous_time_s, now_s), now_s)
        is_restored = nodes.record_restore(ledger)
        self._planner = Planner(ledger)
        self._rejection_times_s: dict[str, deque[float]] = defaultdict(deque)  # Of the events, by user.
        maintenance.recover_maintenance(ledger)
        pilots.recover_pilots(ledger)
        check_invariants(ledger)
        runs.recover_runs(ledger)
        budgets.index_members(ledger)
        meters.recover_meters(ledger)
        if is_restored:
            run_ends.end_restored_demands(ledger)
        for run in ledger.open_runs.values():
            program_checks.start_run_check(ledger, run)
            if run.record.urgent and run.starting_rank_count:
                isolation.watch_start(ledger, run)
        handoff.recover_handoffs(ledger)
        recover_notices(ledger)
        reservations.recover_reservations(ledger)
        for node in ledger.iterate_unowned_nodes():
            drains.set_fault_timer(ledger, node)
        for run in ledger.open_runs.values():
            transfers.set_transfer_timer(ledger, run)
        nodes.end_restored_grants(ledger)
        running_pilots = ledger.running_pilots.values()
        ledger.timers.set("resizes", ledger.recovery_time_s, lambda: update_resizes(ledger, running_pilots))
        self.record_greeting(now_s)
        ledger.replan_cause = "the leader has changed"

    def record_greeting(self, now_s: float) -> None:
        """A peer that had connected before the term is greeted only now, so its timeouts start now."""
        ledger = self._set_time(now_s)
        ledger.greeted_time_s = ledger.now_s
        recovery_end_s = ledger.now_s + ledger.timeouts.node_timeout_s
        ledger.timers.set("recovery", recovery_end_s, lambda: nodes.quarantine_unreported_nodes(ledger))

    def defer_queue_plans(self, time_s: float) -> None:
        self._planner.defer_queue_plans(time_s)

    def get_next_step_time(self) -> float:
        return min(self.ledger.timers.get_next_time(), self._planner.get_next_time())

    def run_step(self, now_s: float) -> Output:
        ledger = self._set_time(now_s)
        ledger.record_calls()
        ledger.timers.fire_due_timers(ledger.now_s)
        for run in ledger.outbox.restarted_runs:
            program_checks.start_run_check(ledger, run)
        handoff.detect_silent_nodes(ledger)
        update_resizes(ledger, ledger.outbox.pilots)
        self._planner.run_due_plan()
        urgent_pilots.conclude_requests(ledger)
        handoff.set_handoff_timer(ledger)
        ledger.record_revocations()
        meters.update_meters(ledger)
        outbox = ledger.outbox
        outbox.terms += build_unsent_terms(ledger, outbox.nodes)
        for pilot in outbox.pilots:
            if pilot.endpoint is not None:
                ledger.send("pilot", pilot.name, pilots.build_allocation_update(ledger, pilot))
        for name in outbox.service_hosts:
            if host := ledger.service_hosts.get(name):
                ledger.send("service", name, incarnations.build_run_pilots(ledger, host))
        ledger.outbox, ledger.step = Outbox(), ledger.step + 1
        ledger.postponed_scopes = ledger.stale_scopes.copy()
        return Output(
            list(outbox.records),
            list(outbox.stored_nodes),
            outbox.deleted_keys,
            outbox.terms,
            outbox.messages,
            outbox.fenced_pilots,
            list(outbox.topics),
        )

    def _set_time(self, now_s: float) -> Ledger:
        self.ledger.now_s = max(self.ledger.now_s, now_s)
        return self.ledger

    def handle_agent_hello(self, name: str, hello: AgentHello, now_s: float) -> None:
        """The caller announces the term to the agent."""
        nodes.connect_agent(self._set_time(now_s), name, hello)

    def handle_agent_messages(
        self,
        names: Iterable[str],
        message: AgentMessage,
        now_s: float,
        expired_epoch: int = 0,
        variants: Mapping[str, NodeReport] = {},
    ) -> None:
        """The arguments are those of a `SetReport` of this term."""
        ledger = self._set_time(now_s)
        senders = list(map(ledger.nodes.__getitem__, names))
        if isinstance(message, NodeReport):
            nodes.apply_report(ledger, senders, message, expired_epoch, variants)
            if ledger.availability.dirty_count > MAX_DIRTY_NODE_COUNT:
                ledger.availability.refresh()
        elif isinstance(message, ProgramAnswer):
            program_checks.apply_answer(ledger, senders, message)
        else:
            for node in senders:
                isolation.handle_unacknowledged_probe(ledger, node, message.nonce)

    def handle_heartbeats(self, names: Iterable[str], now_s: float) -> None:
        nodes.apply_heartbeats(self._set_time(now_s), names)

    def handle_agent_disconnect(self, name: str, now_s: float) -> None:
        nodes.disconnect_agent(self._set_time(now_s), self.ledger.nodes[name])

    def handle_service_message(self, name: str, message: ServiceToScheduler, now_s: float) -> None:
        ledger = self._set_time(now_s)
        if isinstance(message, ServiceHello):
            ledger.service_hosts[name] = ServiceHost(name, message.boot_id)
            ledger.outbox.service_hosts[name] = None
            ledger.send("service", name, LeaderAnnouncement(ledger.term))
        else:
            incarnations.apply_service_report(ledger, ledger.service_hosts[name], message)

    def handle_service_disconnect(self, name: str, now_s: float) -> None:
        self._set_time(now_s).service_hosts.pop(name, None)

    def handle_pilot_message(self, process: PilotProcess, message: PilotToScheduler, now_s: float) -> None:
        ledger = self._set_time(now_s)
        pilot = self._find_current_pilot(process)
        if pilot is None:
            known = ledger.pilots.get(process.name)
            if known and process.incarnation <= known.record.incarnation_number:  # Else we are deposed.
                ledger.outbox.fenced_pilots.append(process)
            return
        match message:
            case PilotHello():
                pilot.endpoint, pilot.sent_version = message.endpoint, None
                incarnations.set_lease_timer(ledger, pilot)  # It can renew only after the announcement.
                ledger.send("pilot", pilot.name, LeaderAnnouncement(ledger.term))
                ledger.outbox.pilots[pilot] = None
                ledger.outbox.topics[pilot.owner] = None
                ledger.request_plan()
            case Renew():
                pilots.apply_renewal(ledger, pilot, message)
                pilot_deletion.advance_seal(ledger, pilot, message)
                if awaited_nodes := urgent_pilots.confirm_start(ledger, pilot, message):
                    isolation.probe_reachability(ledger, awaited_nodes, is_conditional=True)
            case Release(reason="faulty"):
                drains.apply_faulty_release(ledger, pilot, message)
            case Release(reason="unreachable"):
                if not incarnations.replace_isolated_process(ledger, pilot, message):
                    pilots.apply_release(ledger, pilot, message)
            case Release():
                pilots.apply_release(ledger, pilot, message)
            case Propose():
                handoff.apply_proposal(ledger, pilot, message)
            case Accept() if self._planner.defer_acceptance(pilot, message):
                pass
            case Accept():
                offer = pilot.offers.get(message.offer_id)
                with self._planner.hold_current_plan(
                    is_needed=offer is not None and offers.is_firm(ledger, offer)
                ):
                    offers.apply_acceptance(ledger, pilot, message)

    def handle_pilot_disconnect(self, process: PilotProcess, now_s: float) -> None:
        self._set_time(now_s)
        if pilot := self._find_current_pilot(process):
            pilot.endpoint = None

    def _find_current_pilot(self, process: PilotProcess) -> Pilot | None:
        pilot = self.ledger.pilots.get(process.name)
        incarnation = pilot.record.incarnation if pilot else None
        return pilot if incarnation and incarnation.number == process.incarnation else None

    def get_pilot(self, name: str) -> Pilot:
        if name not in self.ledger.pilots or self.ledger.pilots[name].record.is_deleted:
            raise NotFoundError(f"pilot {name!r} does not exist")
        return self.ledger.pilots[name]

    def get_run(self, kind: OwnerKind, run_id: str, user: str | None = None) -> Run:
        """`run_id` may be `ID@USER`. Otherwise the run of `user` precedes those of other users."""
        return run_history.get_run(self.ledger, kind, run_id, user)

    def request_urgent(
        self,
        spec: UrgentSpec,
        principal: Principal,
        now_s: float,
        clock_id: int | None = None,
        secret: bytes = b"",
        *,
        check_program: bool = False,
    ) -> Run:
        """`clock_id` is that of `spec.sent_cluster_time_s`. The default is the present one.

        `secret` is 16 to 64 random bytes, here and for a job. A run without one accepts no steps.
        With `check_program`, the caller answers no client before the run's `program_check` is decided.
        """
        ledger = self._set_time(now_s)
        run = submissions.create_urgent_run(ledger, spec, principal.user, clock_id, secret)
        if duplicate := run_history.find_duplicate(ledger, run):
            return duplicate
        self._check_urgent_limits(run, spec, principal)
        run.record.account = budgets.select_account(ledger, spec.account, principal)
        if self._refuse_without_budget(run):
            return run
        submissions.add_run(ledger, run)
        if check_program and run.record.urgent:
            run.record.urgent.checks_program = True
            program_checks.start_run_check(ledger, run)
            if run.program_check:
                run.program_check.is_first_call_waiting = True
        transfers.set_transfer_timer(ledger, run)
        return self._plan_request(run)

    def request_pilot_nodes(
        self,
        body: UrgentPilotSpec | UrgentResize,
        principal: Principal,
        secret: bytes,
        now_s: float,
        clock_id: int | None = None,
    ) -> Run:
        """Start or resize a pilot by an urgent request. The pilot of a resize belongs to `principal`."""
        ledger, user = self._set_time(now_s), principal.user
        if isinstance(body, UrgentResize):
            self.get_pilot(body.name)
        run = urgent_pilots.create_request(ledger, body, user, clock_id)
        if duplicate := run_history.find_duplicate(ledger, run):
            return duplicate
        if other := urgent_pilots.find_same_start(ledger, body, user):  # The caller has waited for it.
            run.record.account = other.record.account
            submissions.add_run(ledger, run)
            run_ends.end_run(ledger, run, "refused", f"the equal start {other.owner} has no answer yet")
            return run
        spec = urgent_pilots.create_request_spec(ledger, body)
        if added_count := urgent_pilots.count_added_nodes(ledger, body):
            self._check_urgent_limits(run, spec, principal, added_count)
        is_new_work = added_count > 0
        if pilot := urgent_pilots.find_resized_pilot(ledger, body):
            run.record.account = pilot.record.account
            is_new_work |= pilots.is_enlargement(
                pilot, PilotResize(nodes=body.nodes, max_nodes=body.max_nodes)
            )
            if is_new_work:
                budgets.require_membership(ledger, run.record.account, principal)
        else:
            run.record.account = budgets.select_account(ledger, spec.account, principal)
        if is_new_work and self._refuse_without_budget(run):
            return run
        urgent_pilots.add_request(
            ledger, run, body, secret, spare_victims, is_admin=principal.role == "admin"
        )
        return self._plan_request(run)

    def _check_urgent_limits(
        self, run: Run, spec: UrgentSpec, principal: Principal, added_count: int = 0
    ) -> None:
        try:
            limits.check_urgent_limits(self.ledger, spec, principal, added_count)
        except ForbiddenError as error:
            self._record_rejection(run, error)
            raise

    def _refuse_without_budget(self, run: Run) -> bool:
        if reason := budgets.explain_exhaustion(self.ledger, run.record.account):
            submissions.add_run(self.ledger, run)
            run_ends.end_run(self.ledger, run, "refused", reason)
        return reason is not None

    def _plan_request(self, run: Run) -> Run:
        ledger = self.ledger
        ledger.request_stream.record_request(ledger.now_s)
        if (stream_end_s := ledger.request_stream.end_time_s) > ledger.now_s:
            ledger.timers.set("request_stream", stream_end_s, ledger.request_queue_plan)
        ledger.request_plan(f"{run.owner} needs nodes", Scope.URGENT)
        return run

    def _record_rejection(self, run: Run, error: ForbiddenError) -> None:
        ledger, times_s = self.ledger, self._rejection_times_s[run.record.user]
        while times_s and times_s[0] <= ledger.now_s - REJECTION_WINDOW_S:
            times_s.popleft()
        if len(times_s) < MAX_USER_REJECTION_COUNT:
            times_s.append(ledger.now_s)
            ledger.record_event("rejected", run.owner, detail=str(error), user=run.record.user)

    def check_program(self, spec: UrgentSpec, user: str, now_s: float) -> ProgramCheck | None:
        """Start the check of a dry run's command. Its `topic` changes when it is decided."""
        submissions.validate_urgent_spec(spec)
        return program_checks.start_check(self._set_time(now_s), spec, user, None)

    def estimate_urgent(
        self, spec: UrgentSpec, user: str, now_s: float, check: ProgramCheck | None = None
    ) -> UrgentEstimate:
        """The estimate omits the nodes that have failed `check`, which is the result of `check_program`."""
        ledger = self._set_time(now_s)
        run = submissions.create_urgent_run(ledger, spec, user)
        run.program_check = check
        return refusals.estimate_request(ledger, run)

    def submit_job(
        self,
        spec: JobSpec,
        user: str,
        now_s: float,
        *,
        is_admin: bool = False,
        secret: bytes = b"",
        groups: tuple[str, ...] | None = (),
    ) -> Run:
        """`is_admin` lifts the limits for users, here and for pilots. `groups` are as in `Principal`."""
        principal = Principal(user, "admin" if is_admin else "user", groups=groups)
        return submissions.submit_job(self._set_time(now_s), spec, principal, secret)

    def extend_run(
        self,
        run: Run,
        walltime_s: float,
        now_s: float,
        *,
        is_admin: bool = False,
        principal: Principal | None = None,
    ) -> None:
        """`principal` is the caller, whose urgent quota applies."""
        if not is_admin:
            limits.check_walltime_limit(self.ledger, walltime_s)
        if principal and run.record.urgent and run.ranks and walltime_s > run.record.spec.walltime_s:
            budgets.require_membership(self.ledger, run.record.account, principal)
            limits.check_extension_quota(self._set_time(now_s), principal, run, walltime_s)
        runs.extend_run(self._set_time(now_s), run, walltime_s)

    def cancel_run(self, run: Run, now_s: float) -> None:
        ledger = self._set_time(now_s)
        run_ends.kill_fenced_ranks(ledger, run)
        run_ends.end_log_wait(ledger, run)
        if run.owner in ledger.open_runs and run.transfer and run.transfer.nodes:
            run.transfer.is_cancelled = True  # It ends when the bridge has ended its job.
            ledger.mark_run(run)
        elif run.pilot and run.record.nodes:
            urgent_pilots.release_nodes(ledger, run, run.pilot, list(run.nodes.values()), is_whole=True)
        elif run.owner in ledger.open_runs:
            run_ends.end_run(ledger, run, "cancelled", "released" if run.record.urgent else "cancelled")
        urgent_pilots.conclude_requests(ledger)

    def release_nodes(self, run: Run, names: list[str], now_s: float) -> None:
        """Give back those of the nodes `names` that the granted request still has."""
        ledger = self._set_time(now_s)
        released_nodes = run_ends.find_released_nodes(ledger, run, names)
        run_ends.kill_lost_ranks(ledger, run, names)
        if run.pilot:
            urgent_pilots.release_nodes(ledger, run, run.pilot, released_nodes)
        elif run_ends.is_complete_release(run, names):
            self.cancel_run(run, now_s)
        elif released_nodes:
            run_ends.release_ranks(ledger, run, released_nodes)

    def submit_pilot(
        self,
        spec: PilotSpec,
        user: str,
        secret: bytes,
        now_s: float,
        *,
        is_admin: bool = False,
        call_id: str = "",
        groups: tuple[str, ...] | None = (),
    ) -> Pilot:
        """`secret` is 16 to 64 random bytes."""
        ledger, principal = (
            self._set_time(now_s),
            Principal(user, "admin" if is_admin else "user", groups=groups),
        )

        def select_account() -> str:
            return budgets.require_budget(ledger, budgets.select_account(ledger, spec.account, principal))

        return pilots.submit_pilot(ledger, spec, user, secret, call_id, select_account, is_admin=is_admin)

    def open_pilot(self, pilot: Pilot, now_s: float) -> None:
        pilots.open_pilot(self._set_time(now_s), pilot)

    def resize_pilot(
        self,
        pilot: Pilot,
        resize: PilotResize,
        now_s: float,
        *,
        is_admin: bool = False,
        groups: tuple[str, ...] | None = (),
    ) -> None:
        principal = Principal(pilot.record.user, "admin" if is_admin else "user", groups=groups)
        pilots.resize_pilot(self._set_time(now_s), pilot, resize, principal)

    def stop_pilot(self, pilot: Pilot, now_s: float) -> None:
        pilots.stop_pilot(self._set_time(now_s), pilot, "stopped by a user")

    def delete_pilot(self, pilot: Pilot, now_s: float, *, force: bool = False) -> Seal | None:
        return pilot_deletion.delete_pilot(self._set_time(now_s), pilot, force=force)

    def create_reservation(self, spec: ReservationSpec, unix_offset_s: float, now_s: float) -> Reservation:
        """`unix_offset_s` is Unix time minus cluster time. Raise `RefusedError` if it cannot be kept."""
        record = reservations.create_reservation(self._set_time(now_s), spec, unix_offset_s)
        return LedgerView(self.ledger, unix_offset_s).build_reservation(record)

    def delete_reservation(self, name: str, now_s: float) -> None:
        reservations.delete_reservation(self._set_time(now_s), name)

    def set_account(self, spec: AccountSpec, now_s: float) -> Account:
        return budgets.set_account(self._set_time(now_s), spec)

    def delete_account(self, name: str, now_s: float) -> Account:
        return budgets.delete_account(self._set_time(now_s), name)

    def create_maintenance(
        self, spec: MaintenanceSpec, unix_offset_s: float, now_s: float
    ) -> MaintenanceRecord:
        """Raise `RefusedError` if it would break a promise."""
        return maintenance.create_maintenance(self._set_time(now_s), spec, unix_offset_s)

    def delete_maintenance(self, name: str, now_s: float) -> MaintenanceRecord:
        return maintenance.delete_maintenance(self._set_time(now_s), name)

    def drain_nodes(self, selection: NodeSelection, now_s: float) -> list[Node]:
        return drains.drain_nodes(self._set_time(now_s), selection)

    def resume_nodes(self, selection: NodeSelection, now_s: float) -> list[Node]:
        return drains.resume_nodes(self._set_time(now_s), selection)

    def remove_nodes(self, selection: NodeSelection, now_s: float) -> list[str]:
        return drains.remove_selected_nodes(self._set_time(now_s), selection)

    def apply_pool_report(self, report: PoolReport, now_s: float) -> None:
        pool.apply_pool_report(self._set_time(now_s), report)
