"""Every placement of a few faults in two short scenarios, over the real `Scheduler` and the real `Fence`.

Each message to or from an agent and each commit is a point at which a fault may happen. A failover has one of
the errors of cluster time that `time_model` allows. Besides the invariants of `Node`:

epoch_reuse:    an epoch of a node is issued to two owners, or after a higher one.
start_deadline: an urgent command starts after its deadline in true time, or without being granted, or is
                granted without a start. `unavailable` is right only if the agents have died with the news.
loan_return:    a borrower's process runs after the return time that it was offered, in true time.
firm_command:   a command is killed before its walltime, although its agent has not restarted.
"""

import heapq
import itertools
import math
from functools import partial
from typing import NamedTuple

from nodelease.agent.effects import RANK_ATTEMPT_ID
from nodelease.config import Policy, SiteConfig
from nodelease.protocol.allocation import Accept, Allocation, PilotHello, Renew
from nodelease.protocol.attempts import AttemptId, Authority, Launch
from nodelease.protocol.message import Command, LeaderAnnouncement
from nodelease.protocol.node import AgentHello, Grant, Revoke
from nodelease.protocol.resources import JobSpec, PilotSpec, Principal, UrgentSpec
from nodelease.protocol.service_host import RunPilots, ServiceHello, ServiceReport
from nodelease.scheduler.ownership.node_records import build_record
from nodelease.scheduler.records import decode_records, encode_record
from nodelease.scheduler.views import LedgerView
from nodelease.simulation.direct_scheduler import DirectScheduler
from tests.exhaustive.node import DESCRIPTION, TIMEOUTS, Node
from tests.exhaustive.search import require

CONFIG = SiteConfig(
    store=[],
    scheduler=[],
    tls_directory="",
    output_directory="/",
    timeouts=TIMEOUTS,
    policy=Policy(urgent_headroom_nodes=0),
)
COMMAND = Command(("true",))
LATENCY_S = 0.001
EXIT_DURATION_S = 0.1
CLUSTER_TIME_OFFSET_S = 10_000.0  # Agents read true time.
WALLTIME_TOLERANCE_S = 0.5


class Failover(NamedTuple):
    is_committed: bool  # The interrupted commit is durable.
    downtime_s: float
    clock_error_s: float
    is_verified: bool


class MessageFault(NamedTuple):
    kind: str
    duration_s: float


FAILOVERS = [
    Failover(is_committed, *outage)
    for is_committed in (False, True)
    for outage in ((1.0, -0.4, True), (1.0, 1.1, True), (6.0, -6.0, False), (1.0, 3600.0, False))
]
REPORT_FAULTS = [
    MessageFault("stall", 1.0),  # It delays every later message of that direction too.
    MessageFault("stall", 6.0),
    MessageFault("reset", 1.0),
    MessageFault("agent restart", 0.5),
]
COMMAND_FAULTS = [*REPORT_FAULTS, MessageFault("repeat", 4.0)]


class Link:
    """One connection of an agent to a leader."""

    def __init__(self):
        self.arrival_times_s = {"agent": 0.0, "leader": 0.0}  # Of the latest message to each side.


class Cluster:
    def __init__(self, schedule, node_count):
        self.schedule, self.now_s, self.situations = schedule, 0.0, set()
        self.urgent_boot_ids = {}  # By each node on which the urgent command has started.
        self.informed_scheduler = None  # The latest that has received a report of such a start.
        self.is_start_confirmed = False  # Its next step has committed, so a client may have read `granted`.
        self.nodes = {f"n{index}": Node() for index in range(node_count)}
        self.links = {}
        self.scheduler, self.store, self.term = None, {}, 0
        self.clock_id, self.offset_s = 0, CLUSTER_TIME_OFFSET_S
        self.pilot_process, self.launched_grants = None, set()
        self.owners, self.max_epochs = {}, {}  # By (node, epoch), and by node.
        self.return_times_s, self.firm_ends_s, self.deadlines_s = {}, {}, {}
        self.offered_times_s = {}  # The return time of each node's latest loan offer.
        self.has_faults = False  # None is injected during the set-up.
        self._heap, self._event_ids, self._unconfirmed_calls = [], itertools.count(), []
        self.elect_leader()

    @property
    def cluster_time_s(self):
        return self.now_s + self.offset_s

    def call_later(self, delay_s, callback, *arguments):
        heapq.heappush(
            self._heap, (self.now_s + delay_s, next(self._event_ids), partial(callback, *arguments))
        )

    def choose_fault(self, description, faults):
        return (
            self.schedule.choose_fault((round(self.now_s, 3), *description), faults)
            if self.has_faults
            else None
        )

    def run_until(self, end_s):
        while self.now_s < end_s:
            times_s = [end_s, self._heap[0][0] if self._heap else math.inf]
            times_s += (node.fence.get_timer() for node in self.nodes.values())
            if self.scheduler:
                times_s.append(self.scheduler.get_next_step_time() - self.offset_s + 1e-9)
            self.now_s = max(self.now_s, min(times_s))
            self._check_processes()
            for name, node in self.nodes.items():
                if node.fence.get_timer() <= self.now_s:
                    self._apply_effects(name, node.fence.handle_timer(self.now_s))
            while self._heap and self._heap[0][0] <= self.now_s:
                heapq.heappop(self._heap)[2]()
            if self.scheduler:
                self._run_step()

    # The leader.

    def elect_leader(self):
        self.term += 1
        records = decode_records(self.store)
        self.scheduler = DirectScheduler(CONFIG, self.term, records, self.cluster_time_s, self.clock_id)
        self.scheduler.handle_service_message("host", ServiceHello("boot"), self.cluster_time_s)
        if self.pilot_process:
            self._send_as_pilot(PilotHello("a", self.pilot_process.incarnation, ""))
        for name in self.nodes:
            self._connect_agent(name)
        for call in self._unconfirmed_calls:
            call()

    def call_scheduler(self, call):
        """A client repeats `call` to each new leader until a commit has followed it."""
        self._unconfirmed_calls.append(call)
        if self.scheduler:
            self.call_later(0, call)

    def _run_step(self):
        output = self.scheduler.run_step(self.cluster_time_s)
        output.records += map(build_record, output.nodes)
        failover = self.choose_fault(("a commit",), FAILOVERS) if output.records else None
        if failover is None or failover.is_committed:
            self.is_start_confirmed |= self.informed_scheduler is self.scheduler
            for key in output.deleted_keys:
                self.store.pop(key, None)
            self.store.update((record.key, encode_record(record)) for record in output.records)
        if failover:
            self.scheduler, self.offset_s = None, self.offset_s + failover.clock_error_s
            self.clock_id = self.clock_id if failover.is_verified else self.term + 1
            self.call_later(failover.downtime_s, self.elect_leader)
            return
        self._unconfirmed_calls.clear()
        for role, name, message in output.messages:
            if role == "agent":
                self._check_epoch(name, message)
                self._send(name, "agent", message)
            else:
                self.call_later(0, self._deliver_to_pilot_host, self.scheduler, message)

    def _check_epoch(self, name, message):
        if isinstance(message, Grant | Revoke):
            owner = getattr(message, "owner", None)
            is_unique = self.owners.setdefault((name, message.epoch), owner) == owner
            require(is_unique and message.epoch >= self.max_epochs.get(name, 0), "epoch_reuse", f"{message}")
            self.max_epochs[name] = message.epoch

    # Agents.

    def _connect_agent(self, name):
        if self.scheduler:
            self.links[name] = Link()
            hello = AgentHello(self.nodes[name].boot_id, DESCRIPTION)
            self.scheduler.handle_agent_message(name, hello, self.cluster_time_s)

    def _send(self, name, recipient, message):
        if (link := self.links.get(name)) is None:
            return
        faults = COMMAND_FAULTS if isinstance(message, Grant | Revoke) else REPORT_FAULTS
        kind, duration_s = self.choose_fault((name, message), faults) or (None, 0.0)
        if kind in ("reset", "agent restart"):
            del self.links[name]
            self.call_later(0, self._disconnect_agent, name, kind == "agent restart")
            self.call_later(duration_s, self._connect_agent, name)
            return
        if kind == "repeat":
            self.call_later(duration_s, self._deliver_to_agent, name, message)
        delay_s = duration_s if kind == "stall" else LATENCY_S
        link.arrival_times_s[recipient] = max(link.arrival_times_s[recipient] + 1e-9, self.now_s + delay_s)
        self.call_later(
            link.arrival_times_s[recipient] - self.now_s, self._deliver, name, link, recipient, message
        )

    def _disconnect_agent(self, name, is_restart):
        if is_restart:
            self.nodes[name].restart_agent()
        if self.scheduler and name not in self.links:
            self.scheduler.handle_agent_disconnect(name, self.cluster_time_s)

    def _deliver(self, name, link, recipient, message):
        if self.links.get(name) is not link:
            return
        if recipient == "agent":
            self._deliver_to_agent(name, message)
        elif self.scheduler:
            if name in self.urgent_boot_ids and getattr(message, "is_started", False):
                self.informed_scheduler = self.scheduler
            self.scheduler.handle_agent_message(name, message, self.cluster_time_s)

    def _deliver_to_agent(self, name, message):
        self._apply_effects(name, self.nodes[name].fence.handle_scheduler_message(message, self.now_s))

    def _apply_effects(self, name, effects):
        node = self.nodes[name]
        was_closed = node.is_closed
        reports, starts = node.apply_effects(effects, self.now_s)
        for report in reports:
            self._send(name, "leader", report)
        if node.is_closed and not was_closed:
            self._check_processes()
            self.call_later(EXIT_DURATION_S, self._end_containment, name, node.boot_id)
        for start in starts:
            owner = self.owners[name, node.epoch]
            self.situations.add(
                f"{owner} starts" + " on a loan" * ((name, node.epoch) in self.return_times_s)
            )
            if start.attempt_id == RANK_ATTEMPT_ID:
                self._record_command_start(name, owner)

    def _record_command_start(self, name, owner):
        node = self.nodes[name]
        deadline_s, walltime_s = self.deadlines_s[owner]
        if owner == "urgent:b":
            self.urgent_boot_ids[name] = node.boot_id
        require(
            self.now_s <= deadline_s, "start_deadline", f"{owner} starts at {self.now_s}, after {deadline_s}"
        )
        # A delay of the Grant of up to a second counts toward the walltime.
        self.firm_ends_s[name, node.epoch] = self.now_s + walltime_s - 1.0 - WALLTIME_TOLERANCE_S
        self._apply_effects(name, node.fence.handle_rank_start(True, self.now_s))

    def _end_containment(self, name, boot_id):
        if self.nodes[name].boot_id == boot_id:
            self._apply_effects(name, self.nodes[name].end_containment(self.now_s))

    def _check_processes(self):
        for name, node in self.nodes.items():
            if node.is_running(self.now_s):
                return_time_s = self.return_times_s.get((name, node.epoch), math.inf)
                require(self.now_s <= return_time_s, "loan_return", f"{name} runs after {return_time_s}")
            elif node.has_processes:
                end_s = self.firm_ends_s.get((name, node.epoch), -math.inf)
                require(
                    self.now_s >= end_s, "firm_command", f"{name} is killed at {self.now_s}, before {end_s}"
                )

    # The pilot, which accepts every offer but an extension, and launches one endless task under each grant.

    def _send_as_pilot(self, message):
        self.scheduler.handle_pilot_message(self.pilot_process, message, self.cluster_time_s)

    def _deliver_to_pilot_host(self, sender, message):
        if sender is not self.scheduler:
            return
        if isinstance(message, RunPilots):
            if message.pilots and message.pilots[0] != self.pilot_process:
                self.pilot_process = message.pilots[0]
                self._send_as_pilot(PilotHello("a", self.pilot_process.incarnation, ""))
            sender.handle_service_message("host", ServiceReport(message.pilots, []), self.cluster_time_s)
        elif isinstance(message, LeaderAnnouncement):
            sender.handle_service_message("host", ServiceReport([], []), self.cluster_time_s)
            if self.pilot_process:
                self._send_as_pilot(Renew(self.now_s, len(self.nodes)))
        elif isinstance(message, Allocation):
            for offer in message.offers:
                if offer.kind == "loan":
                    self.offered_times_s |= dict.fromkeys(offer.nodes, offer.return_time_s - self.offset_s)
                self._send_as_pilot(Accept(offer.id, [] if offer.kind == "extension" else offer.nodes))
            for grant in message.nodes:
                if grant.is_loan:
                    self.return_times_s[grant.node, grant.epoch] = self.offered_times_s[grant.node]
                if (grant.node, grant.epoch) not in self.launched_grants:
                    self.launched_grants.add((grant.node, grant.epoch))
                    for sequence, delay_s in enumerate((0.01, 7.0)):  # The second may be of a paused pilot.
                        authority = Authority(
                            grant.epoch, grant.credential, self.pilot_process.incarnation, sequence
                        )
                        launch = Launch(authority, AttemptId(grant.epoch, sequence + 1), COMMAND)
                        self.call_later(delay_s, self._launch_task, grant.node, launch)

    def _launch_task(self, name, launch):
        self._apply_effects(name, self.nodes[name].fence.handle_pilot_message("pilot", launch, self.now_s))

    # Clients.

    def submit_pilot(self, **fields):
        spec = PilotSpec(name="a", walltime_s=7200, notice_s=0, **fields)
        self.call_scheduler(lambda: self.scheduler.submit_pilot(spec, "user", bytes(16), self.cluster_time_s))

    def submit_job(self, job_id, node_count, walltime_s):
        spec = JobSpec(id=job_id, nodes=node_count, walltime_s=walltime_s, command=COMMAND)
        self.deadlines_s[f"job:{job_id}"] = (math.inf, walltime_s)
        self.call_scheduler(lambda: self.scheduler.submit_job(spec, "user", self.cluster_time_s))

    def request_urgent(self, **fields):
        spec = UrgentSpec(id="b", command=COMMAND, sent_cluster_time_s=self.cluster_time_s, **fields)
        self.deadlines_s["urgent:b"], clock_id = (
            (self.now_s + spec.deadline_s, spec.walltime_s),
            self.clock_id,
        )
        principal = Principal("user", "admin")
        self.call_scheduler(
            lambda: self.scheduler.request_urgent(spec, principal, self.cluster_time_s, clock_id)
        )

    def check_answer(self):
        while self.scheduler is None:
            self.run_until(self.now_s + 1)
        status = (
            LedgerView(self.scheduler.ledger, 0.0).build_run(self.scheduler.get_run("urgent", "b")).status
        )
        is_started = "urgent:b starts" in self.situations
        is_start_unknown = not self.is_start_confirmed and all(
            self.nodes[name].boot_id != boot_id for name, boot_id in self.urgent_boot_ids.items()
        )
        expected_statuses = ["granted", *["unavailable"] * is_start_unknown]
        require(
            status in expected_statuses if is_started else status != "granted",
            "start_deadline",
            f"urgent:b has {is_started=} and is {status}",
        )
        self.situations.add(f"urgent:b is {status}")


def run_reclaim(schedule):
    """Pilot a has the only node, loses it to request b, and gets it back."""
    cluster = Cluster(schedule, 1)
    cluster.submit_pilot(nodes=1)
    cluster.run_until(1.0)
    cluster.has_faults = True
    cluster.request_urgent(nodes=1, deadline_s=2.5, walltime_s=3, grace_s=0)
    cluster.run_until(1.0 + 3.5)
    cluster.has_faults = bool(schedule.faults)  # After a fault the handoff may be later.
    cluster.run_until(1.0 + TIMEOUTS.heartbeat_interval_s + 3.5)
    cluster.has_faults = False
    cluster.run_until(16.0)
    cluster.check_answer()
    return cluster.situations | {f"pilot:a has had {len(cluster.launched_grants)} grants"}


def run_loan(schedule):
    """Job c has one node, and job d waits for it and for a second one, which pilot a borrows meanwhile."""
    cluster = Cluster(schedule, 3)
    cluster.submit_pilot(nodes=1, max_nodes=2)
    cluster.submit_job("c", 1, 9.0)
    cluster.submit_job("d", 2, 3.0)
    cluster.has_faults = True
    cluster.run_until(3.0)
    cluster.has_faults = False
    cluster.run_until(20.0)
    return cluster.situations


SCENARIOS = {"reclaim": run_reclaim, "loan": run_loan}
