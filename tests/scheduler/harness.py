"""The scheduler on virtual time, with model agents and scripted pilots."""

import itertools
import math

from msgspec.structs import replace

from nodelease.config import Policy, SiteConfig, Timeouts
from nodelease.protocol.allocation import Accept, Allocation, NodeCost, OfferOutcome, PilotHello, Renew
from nodelease.protocol.message import Command, LeaderAnnouncement
from nodelease.protocol.node import (
    AgentHello,
    Grant,
    NodeDescription,
    NodeReport,
    Probe,
    ProbeUnacknowledged,
    ProgramAnswer,
    Revoke,
)
from nodelease.protocol.resources import JobSpec, PilotSpec, Principal, UrgentSpec
from nodelease.protocol.service_host import PilotProcess, RunPilots, ServiceHello, ServiceReport
from nodelease.scheduler.ownership.invariants import check_invariants
from nodelease.scheduler.ownership.node_records import build_record
from nodelease.scheduler.records import decode_records, encode_record
from nodelease.scheduler.terms import build_unsent_terms
from nodelease.scheduler.views import LedgerView
from nodelease.simulation.direct_scheduler import DirectScheduler

START_TIME_S = 1000.0
NEVER_S = 1e9
COMMAND = Command(("true",))
DESCRIPTION = NodeDescription("host:1", slots=2)
TIMEOUTS = Timeouts(
    node_timeout_s=NEVER_S, pilot_lease_s=NEVER_S, outage_limit_s=NEVER_S, substitution_timeout_s=0.75
)


class ModelAgent:
    """Empties at once on a Revoke, unless it is stuck or muted."""

    def __init__(self, boot_id, description=DESCRIPTION, leave_at_s=None):
        self.boot_id, self.description, self.leave_at_s = boot_id, description, leave_at_s
        self.decommissioned_holder_id = ""
        self.epoch = self.version = 0
        self.grant = self.exit_code = None
        self.is_muted = self.has_unkillable_process = False
        self.is_unreachable = False  # Nothing arrives, so TCP acknowledges nothing either.
        self.is_muted_from_grant = (
            False  # It answers every probe, but misses its next Grant and all after it.
        )
        self.is_muted_from_revoke = False  # The same, from its next Revoke.
        self.program_error = ""  # With None, its lookups hang.
        self.nonce = 0.0
        self.revocations = []

    def apply_message(self, message):
        self.nonce = max(self.nonce, getattr(message, "nonce", 0.0))
        if isinstance(message, Revoke):
            self.decommissioned_holder_id = message.decommissioned_holder_id
        if isinstance(message, Revoke) and message.epoch > self.epoch:
            self.revocations.append(message)
            self.epoch, self.version, self.grant, self.exit_code = message.epoch, 0, None, None
        elif isinstance(message, Grant) and message.boot_id == self.boot_id:
            if message.epoch > self.epoch:
                assert self.grant is None and not self.has_unkillable_process, (
                    f"{message} reached a node that is not clean"
                )
            if (message.epoch, message.version) > (self.epoch, self.version):
                self.epoch, self.version, self.grant = message.epoch, message.version, message

    @property
    def end_time_s(self):
        """The end of its command's walltime."""
        return self.grant.end_by_s if self.grant and self.grant.rank_command else math.inf

    def build_report(self, now_s):
        state = "owned" if self.grant else "draining" if self.has_unkillable_process else "clean"
        is_started = bool(self.grant and self.grant.rank_command)
        report = NodeReport(self.epoch, state, now_s, self.version, None, is_started, self.exit_code)
        report.leave_at_s, report.nonce = self.leave_at_s, self.nonce
        if now_s >= self.end_time_s:
            report.state, report.end_reason = "ended", "end_time"
        return report


class Cluster:
    def __init__(self, node_count, pool=None, **policy):
        policy.setdefault("urgent_headroom_nodes", 0)
        self.config = SiteConfig(
            store=[],
            scheduler=[],
            tls_directory="",
            output_directory="/",
            timeouts=TIMEOUTS,
            policy=Policy(**policy),
            pool=pool,
        )
        self.now_s = START_TIME_S
        self.store = {}
        self.agents = {f"n{index:02d}": ModelAgent("boot1") for index in range(node_count)}
        self.processes = {}
        self.allocations = {}
        self.outcomes = []
        self.demands = {}
        self.accepts_offers = True
        self._terms = itertools.count(1)
        self._ids = itertools.count(1)
        self.elect_leader()

    @property
    def view(self):
        return LedgerView(self.scheduler.ledger, 0.0)

    def elect_leader(self, clock_id=0, **options):
        """Start a new term from the stored records alone."""
        self.scheduler = DirectScheduler(
            self.config, next(self._terms), decode_records(self.store), self.now_s, clock_id, **options
        )
        for name in self.agents:
            self.connect_agent(name)
        self.scheduler.handle_service_message("host", ServiceHello("boot"), self.now_s)
        for process in self.processes.values():
            self._connect_pilot(process)
        self.advance_time(0.1)

    def connect_agent(self, name):
        hello = AgentHello(self.agents[name].boot_id, self.agents[name].description)
        self.scheduler.handle_agent_message(name, hello, self.now_s)

    def send_report(self, name):
        self.scheduler.handle_agent_message(name, self.agents[name].build_report(self.now_s), self.now_s)

    def build_terms(self, name):
        """Return the node's present Grant or Revoke, with the fields that all nodes of its set share."""
        node = self.scheduler.ledger.nodes[name]
        node.sent_version = None
        [terms] = build_unsent_terms(self.scheduler.ledger, [node])
        return replace(terms.message, boot_id=node.granted_boot_id) if node.owner else terms.message

    def send_as_pilot(self, name, message):
        self.scheduler.handle_pilot_message(self.processes[name], message, self.now_s)

    def advance_time(self, duration_s):
        end_time_s = self.now_s + duration_s
        while True:
            while self._run_step():
                pass
            end_times_s = {
                n: a.end_time_s
                for n, a in self.agents.items()
                if a.end_time_s > self.now_s and not a.is_muted
            }
            next_time_s = min(self.scheduler.get_next_step_time(), math.inf, *end_times_s.values())
            if next_time_s > end_time_s:
                self.now_s = end_time_s
                return
            self.now_s = max(self.now_s, next_time_s)
            for name in [name for name, time_s in end_times_s.items() if time_s <= self.now_s]:
                self.send_report(name)

    def check_ledger(self):
        check_invariants(self.scheduler.ledger)

    def _run_step(self):
        output = self.scheduler.run_step(self.now_s)
        output.records += map(build_record, output.nodes)
        self.check_ledger()
        assert {record.key for record in output.records}.isdisjoint(output.deleted_keys)
        for key in output.deleted_keys:
            self.store.pop(key, None)
        self.store.update((record.key, encode_record(record)) for record in output.records)
        for role, name, message in output.messages:
            getattr(self, f"_deliver_to_{role}")(name, message)
        return bool(output.messages)

    def _deliver_to_agent(self, name, message):
        agent = self.agents[name]
        agent.is_muted |= agent.is_muted_from_grant and isinstance(message, Grant)
        agent.is_muted |= agent.is_muted_from_revoke and isinstance(message, Revoke)
        if agent.is_unreachable:
            if isinstance(message, Probe) and message.ack_timeout_s:
                notice = ProbeUnacknowledged(message.nonce)
                self.scheduler.ledger.timers.set(
                    f"acknowledgement/{next(self._ids)}",
                    self.now_s + message.ack_timeout_s,
                    lambda: self.scheduler.handle_agent_message(name, notice, self.now_s),
                )
        elif isinstance(message, Probe) and message.is_conditional:
            return
        elif not agent.is_muted and isinstance(message, Probe) and message.program_query:
            agent.apply_message(message)
            if agent.program_error is not None:
                answer = ProgramAnswer(message.program_query.id, agent.program_error)
                self.scheduler.handle_agent_message(name, answer, self.now_s)
        elif not agent.is_muted and isinstance(message, LeaderAnnouncement | Grant | Revoke | Probe):
            agent.nonce = self.now_s if isinstance(message, LeaderAnnouncement) else agent.nonce
            agent.apply_message(message)
            self.send_report(name)

    def _deliver_to_service(self, name, message):
        if isinstance(message, RunPilots):
            for process in message.pilots:
                if self.processes.get(process.name) != process:
                    self.processes[process.name] = process
                    self._connect_pilot(process)
        report = ServiceReport([PilotProcess(p.name, p.incarnation) for p in self.processes.values()], [])
        self.scheduler.handle_service_message(name, report, self.now_s)

    def _connect_pilot(self, process):
        self.send_as_pilot(process.name, PilotHello(process.name, process.incarnation, "https://pilot"))
        self.send_as_pilot(process.name, Renew(0.0, self.demands[process.name]))

    def _deliver_to_pilot(self, name, message):
        if isinstance(message, OfferOutcome):
            self.outcomes.append(message)
        elif isinstance(message, Allocation):
            self.allocations[name] = message
            for offer in message.offers if self.accepts_offers else ():
                self.send_as_pilot(name, Accept(offer.id, offer.nodes))

    def start_pilot(self, name, nodes, demand=None, is_admin=True, **fields):
        spec = PilotSpec(name=name, nodes=nodes, **fields)
        self.demands[name] = spec.node_limit if demand is None else demand
        pilot = self.scheduler.submit_pilot(
            spec, "user", name.encode().ljust(16), self.now_s, is_admin=is_admin
        )
        self.advance_time(0.1)
        return pilot

    def publish_costs(self, name, ages_s, remaining_s=None):
        """Give each node one task of the stated age, which ends after `remaining_s[node]` if that is set."""
        costs = []
        for node, age_s in ages_s.items():
            start_time_s, time_left_s = self.now_s - age_s, (remaining_s or {}).get(node)
            ends = [] if time_left_s is None else [(start_time_s, self.now_s + time_left_s, 1)]
            costs.append(NodeCost(node, 1, start_time_s, 0.0, ends))
        self.send_as_pilot(name, Renew(0.0, self.demands[name], costs))

    def request_urgent(self, nodes, user="user", check_program=False, **fields):
        fields = {"id": f"u{next(self._ids)}", "deadline_s": 60, "walltime_s": 100, "grace_s": 0} | fields
        spec = UrgentSpec(nodes=nodes, command=COMMAND, **fields)
        self.scheduler.request_urgent(spec, Principal(user, "admin"), self.now_s, check_program=check_program)
        self.advance_time(0)
        return spec.id

    def submit_job(self, nodes, walltime_s, is_admin=True, **fields):
        spec = JobSpec(
            id=f"j{next(self._ids)}", nodes=nodes, walltime_s=walltime_s, command=COMMAND, **fields
        )
        self.scheduler.submit_job(spec, "user", self.now_s, is_admin=is_admin)
        self.advance_time(0.1)
        return spec.id

    def get_run(self, run_id):
        return self.view.build_run(self.scheduler.get_run("urgent" if run_id[0] == "u" else "job", run_id))

    def finish_run(self, run_id, exit_code=0):
        for name in self.get_run(run_id).nodes:
            self.agents[name].exit_code = exit_code
            self.send_report(name)
        self.advance_time(0.1)

    def list_nodes_of(self, owner):
        """Return the nodes of `owner` according to the agents, not the ledger."""
        return [name for name, agent in self.agents.items() if agent.grant and agent.grant.owner == owner]

    def get_loans(self):
        """Return the return time of each loaned node according to its agent."""
        grants = ((name, agent.grant) for name, agent in self.agents.items())
        return {name: math.ceil(grant.end_by_s) for name, grant in grants if grant and grant.is_loan}
