"""The scheduler's state machine. It does no I/O and reads no clock: every `now_s` is cluster time."""

from collections.abc import Iterable
from dataclasses import dataclass

from nodelease.config import SiteConfig
from nodelease.protocol.allocation import Accept, PilotHello, PilotToScheduler, Propose, Release, Renew
from nodelease.protocol.errors import NotFoundError, RefusedError
from nodelease.protocol.identifiers import OwnerKind
from nodelease.protocol.message import LeaderAnnouncement, Message
from nodelease.protocol.node import AgentHello, AgentToScheduler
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
    UrgentSpec,
)
from nodelease.protocol.service_host import PilotProcess, ServiceHello, ServiceToScheduler
from nodelease.scheduler import (
    backfill,
    handoff,
    incarnations,
    node_faults,
    nodes,
    offers,
    pilot_deletion,
    pilots,
    pool,
    run_ends,
    run_history,
    runs,
    submissions,
    transfers,
)
from nodelease.scheduler.entities import Node, Pilot, Run, ServiceHost
from nodelease.scheduler.ledger import Ledger, PeerRole
from nodelease.scheduler.records import Record

# Changes within one interval share one plan of the queue and the offers. A plan costs up to 5 microseconds
# for each node that it reads: all of them while a job waits, and otherwise the unowned ones. The maximum
# stays well below `start_margin_s`. Regrowth after an urgent request waits only for the minimum.
QUEUE_PLAN_INTERVAL_PER_NODE_S = 50e-6
OFFER_PLAN_INTERVAL_PER_NODE_S = 20e-6
MIN_PLAN_INTERVAL_S = 0.02
MAX_PLAN_INTERVAL_S = 0.5


@dataclass(slots=True)
class Output:
    """The caller commits `records` and `deleted_keys` in one transaction, before it acts on the rest.

    It encodes the records before the next call, and calls `run_step` again only after it has sent the
    messages. If the commit fails, it discards the `Scheduler`.
    """

    records: list[Record]
    deleted_keys: list[str]
    messages: list[tuple[PeerRole, str, Message]]  # For a pilot: to its current incarnation.
    fenced_pilots: list[PilotProcess]  # Each gets `PilotFenced`.
    changed_topics: list[str]  # Owners, and `EVENTS_TOPIC`.


class Scheduler:
    """One leader's term. After any call, and at `get_next_step_time`, the caller runs `run_step`."""

    def __init__(
        self, config: SiteConfig, term: int, records: Iterable[Record], now_s: float, clock_id: int = 0
    ) -> None:
        self.ledger = ledger = Ledger(config, term, records, now_s, clock_id)
        runs.recover_runs(ledger)
        handoff.recover_claims(ledger)
        pilots.recover_pilots(ledger)
        for node in ledger.unowned_nodes.values():
            node_faults.set_fault_timer(ledger, node)
        for run in ledger.open_runs.values():
            transfers.set_transfer_timer(ledger, run)
        ledger.set_timer("recovery", now_s + config.timeouts.node_timeout_s, ledger.request_plan)

    def get_next_step_time(self) -> float:
        return self.ledger.get_next_timer_s()

    def run_step(self, now_s: float) -> Output:
        ledger = self._set_time(now_s)
        ledger.fire_timers()
        handoff.advance_claims(ledger)
        if ledger.needs_plan and not ledger.has_timer("plan"):
            self._run_plan()
            handoff.advance_claims(ledger)
        elif ledger.needs_plan and not ledger.has_timer("home_offers"):
            self._offer_home_nodes()
        for node in ledger.changed_nodes.values():
            if node.report is not None and node.sent_version != (node.record.epoch, node.record.version):
                nodes.note_sent_version(ledger, node)
                ledger.send("agent", node.name, nodes.build_node_message(ledger, node))
        for pilot in ledger.changed_pilots.values():
            if pilot.endpoint is not None:
                ledger.send("pilot", pilot.name, pilots.build_allocation_update(ledger, pilot))
        for name in ledger.changed_service_hosts:
            if host := ledger.service_hosts.get(name):
                ledger.send("service", name, incarnations.build_run_pilots(ledger, host))
        ledger.record_revocations()
        output = Output(
            list(ledger.changed_records),
            ledger.deleted_keys,
            ledger.messages,
            ledger.fenced_pilots,
            list(ledger.changed_topics),
        )
        ledger.start_step()
        return output

    def _offer_home_nodes(self) -> None:
        offers.offer_home_nodes(self.ledger)
        self.ledger.set_timer("home_offers", self.ledger.now_s + MIN_PLAN_INTERVAL_S, lambda: None)

    def _run_plan(self) -> None:
        ledger = self.ledger
        self._offer_home_nodes()
        ledger.needs_plan = False
        backfill.plan_queue(ledger)
        if not (ledger.waiting and ledger.count_unreported_nodes()):
            offers.offer_idle_nodes(ledger)
        ledger.set_timer("plan", self._compute_next_plan_time(), lambda: None)

    def _compute_next_plan_time(self) -> float:
        ledger = self.ledger
        if ledger.waiting:
            interval_s = QUEUE_PLAN_INTERVAL_PER_NODE_S * len(ledger.nodes)
        else:
            interval_s = OFFER_PLAN_INTERVAL_PER_NODE_S * len(ledger.unowned_nodes)
        return ledger.now_s + min(max(interval_s, MIN_PLAN_INTERVAL_S), MAX_PLAN_INTERVAL_S)

    def _set_time(self, now_s: float) -> Ledger:
        self.ledger.now_s = max(self.ledger.now_s, now_s)
        return self.ledger

    def handle_agent_message(self, name: str, message: AgentToScheduler, now_s: float) -> None:
        ledger = self._set_time(now_s)
        if isinstance(message, AgentHello):
            nodes.connect_agent(ledger, name, message)
            ledger.send("agent", name, LeaderAnnouncement(ledger.term))
        elif message.term in (None, ledger.term):  # An earlier one may be from an agent that has a successor.
            nodes.apply_report(ledger, ledger.nodes[name], message)

    def handle_agent_disconnect(self, name: str, now_s: float) -> None:
        nodes.disconnect_agent(self._set_time(now_s), self.ledger.nodes[name])

    def handle_service_message(self, name: str, message: ServiceToScheduler, now_s: float) -> None:
        ledger = self._set_time(now_s)
        if isinstance(message, ServiceHello):
            ledger.service_hosts[name] = ServiceHost(name, message.boot_id)
            ledger.changed_service_hosts[name] = None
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
                ledger.fenced_pilots.append(process)
            return
        match message:
            case PilotHello():
                pilot.endpoint, pilot.sent_version = message.endpoint, None
                incarnations.set_lease_timer(ledger, pilot)  # It can renew only after the announcement.
                ledger.send("pilot", pilot.name, LeaderAnnouncement(ledger.term))
                ledger.changed_pilots[pilot.name] = pilot
                ledger.changed_topics[pilot.owner] = None
                ledger.request_plan()
            case Renew():
                pilots.apply_renewal(ledger, pilot, message)
            case Release(reason="faulty"):
                node_faults.apply_faulty_release(ledger, pilot, message)
            case Release():
                pilots.apply_release(ledger, pilot, message)
            case Propose():
                handoff.apply_proposal(ledger, pilot, message)
            case Accept():
                offer = pilot.offers.get(message.offer_id)
                if offer is not None and offer.return_time_s is not None:
                    self._accept_loan(pilot, message)
                else:
                    offers.apply_acceptance(ledger, pilot, message)

    def _accept_loan(self, pilot: Pilot, accept: Accept) -> None:
        """Check a firm loan against the present plan.

        A loan returns by the plan's due time, so it leaves that plan valid for other pilots' acceptances.
        """
        ledger = self.ledger
        if ledger.needs_plan:
            self._run_plan()
        is_plan_outdated = ledger.needs_plan
        offers.apply_acceptance(ledger, pilot, accept)
        ledger.needs_plan = is_plan_outdated
        if not ledger.has_timer("plan_after_loan"):
            ledger.set_timer("plan_after_loan", self._compute_next_plan_time(), ledger.request_plan)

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
    ) -> Run:
        """`clock_id` is that of `spec.sent_cluster_time_s`. The default is the present one.

        `secret` is 16 to 64 random bytes, here and for a job. A run without one accepts no steps.
        """
        ledger = self._set_time(now_s)
        run = submissions.create_urgent_run(ledger, spec, principal.user, clock_id, secret)
        if duplicate := run_history.find_duplicate(ledger, run):
            return duplicate
        submissions.check_urgent_quota(ledger, spec, principal)
        submissions.add_run(ledger, run)
        transfers.set_transfer_timer(ledger, run)
        handoff.open_claim(ledger, handoff.create_claim(ledger, run))
        return run

    def estimate_urgent(self, spec: UrgentSpec, user: str, now_s: float) -> UrgentEstimate:
        ledger = self._set_time(now_s)
        return handoff.estimate_request(ledger, submissions.create_urgent_run(ledger, spec, user))

    def submit_job(
        self, spec: JobSpec, user: str, now_s: float, *, is_admin: bool = False, secret: bytes = b""
    ) -> Run:
        """`is_admin` lifts the limits for users, here and for pilots."""
        return submissions.submit_job(self._set_time(now_s), spec, user, secret)

    def extend_run(self, run: Run, walltime_s: float, now_s: float) -> None:
        runs.extend_run(self._set_time(now_s), run, walltime_s)

    def cancel_run(self, run: Run, now_s: float) -> None:
        ledger = self._set_time(now_s)
        if run.owner in ledger.open_runs and run.transfer and run.transfer.nodes:
            run.transfer.is_cancelled = True  # It ends when the bridge has ended its job.
            ledger.mark_run(run)
        elif run.owner in ledger.open_runs:
            self._close_claim(run.owner)
            run_ends.end_run(ledger, run, "cancelled", "released" if run.record.urgent else "cancelled")

    def submit_pilot(
        self,
        spec: PilotSpec,
        user: str,
        secret: bytes,
        now_s: float,
        *,
        is_admin: bool = False,
        call_id: str = "",
    ) -> Pilot:
        """`secret` is 16 to 64 random bytes."""
        return pilots.submit_pilot(self._set_time(now_s), spec, user, secret, call_id)

    def open_pilot(self, pilot: Pilot, now_s: float) -> None:
        pilots.open_pilot(self._set_time(now_s), pilot)

    def resize_pilot(
        self, pilot: Pilot, resize: PilotResize, now_s: float, *, is_admin: bool = False
    ) -> None:
        pilots.resize_pilot(self._set_time(now_s), pilot, resize)

    def stop_pilot(self, pilot: Pilot, now_s: float) -> None:
        ledger = self._set_time(now_s)
        self._close_claim(pilot.owner)
        pilots.stop_pilot(ledger, pilot, "stopped by a user")

    def delete_pilot(self, pilot: Pilot, now_s: float, *, force: bool = False) -> None:
        pilot_deletion.delete_pilot(self._set_time(now_s), pilot, force=force)

    def create_reservation(self, spec: ReservationSpec, unix_offset_s: float, now_s: float) -> Reservation:
        """`unix_offset_s` is Unix time minus cluster time. Raise `RefusedError` if it cannot be kept."""
        raise RefusedError("this scheduler makes no reservations")

    def delete_reservation(self, name: str, now_s: float) -> None:
        raise NotFoundError(f"reservation {name!r} does not exist")

    def drain_nodes(self, selection: NodeSelection, now_s: float) -> list[Node]:
        return nodes.drain_nodes(self._set_time(now_s), selection)

    def resume_nodes(self, selection: NodeSelection, now_s: float) -> list[Node]:
        return nodes.resume_nodes(self._set_time(now_s), selection)

    def remove_nodes(self, selection: NodeSelection, now_s: float) -> list[str]:
        return nodes.remove_selected_nodes(self._set_time(now_s), selection)

    def apply_pool_report(self, report: PoolReport, now_s: float) -> None:
        pool.apply_pool_report(self._set_time(now_s), report)

    def _close_claim(self, owner: str) -> None:
        if claim := self.ledger.claims.get(owner):
            handoff.close_claim(self.ledger, claim)
