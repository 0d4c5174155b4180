"""The CPU time of the leader's state machine under the load of scale_shift.py, with the encoding of records.

In-process and on virtual time, without gateways, sockets, HTTP, commits or garbage collections. It takes one
step in each tick, and each message takes one tick. The phases are a shift, heartbeats, dry runs, single large
requests, a drain of all nodes, and a request for all that pilots have.
"""

import argparse
import cProfile
import gc
import heapq
import itertools
import math
import pstats
import random
import time
import timeit
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial

from command_line import create_parser, parse_count
from scale_requests import Request, create_shift
from scale_workload import BATCH_NODE_FRACTION, GROWTH_FACTOR, describe_job

from nodelease.config import SiteConfig, Timeouts
from nodelease.protocol.allocation import Accept, Allocation, AllocationDelta, NodeCost, PilotHello, Renew
from nodelease.protocol.message import Command, LeaderAnnouncement, Message
from nodelease.protocol.node import Grant, NodeDescription, Probe, ProgramAnswer
from nodelease.protocol.resources import JobSpec, NodeSelection, PilotSpec, Principal, UrgentSpec
from nodelease.protocol.service_host import PilotProcess, RunPilots, ServiceHello, ServiceReport
from nodelease.scheduler.agents.messages import Authority, FromTable, Heartbeats, SetReport, SetTerms
from nodelease.scheduler.agents.table import AgentTable
from nodelease.scheduler.api.routes import MAX_COMMIT_NODE_COUNT
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.service.batch_log import BatchLog
from nodelease.scheduler.service.ledger_codec import LedgerCodec
from nodelease.simulation.model_agent import ModelAgent
from nodelease.transport.tls import Identity
from nodelease.verify.metrics import compute_percentile
from nodelease.verify.workload import compute_pilot_sizes

TICK_S = 0.015
SLOT_COUNT = 7
TASK_DURATION_S = 400.0
GATEWAY_COUNT = 6  # Each sends one slice in a tick.
NEVER_S = 1e8
REAL_NODE_COUNT = 400
DRY_RUN_COUNT = 11
COMMAND = Command(("perl", "probe.pl"))
PRINCIPAL = Principal("user", "admin")


class Agent:
    """A model agent, and its connection to the table."""

    def __init__(self, site: "Site", name: str, description: NodeDescription) -> None:
        self.peer, self.serial_number, self.created_at_s = Identity("agent", name), len(site.names), 0.0
        self._site, self.model, self._nonce = site, ModelAgent(description), 0.0

    def send(self, message: Message) -> None:
        site = self._site
        if isinstance(message, Probe) and message.program_query:
            site.table.handle_agent_message(self, ProgramAnswer(message.program_query.id, ""))
            return
        self._nonce = getattr(message, "nonce", None) or getattr(message, "cluster_time_s", self._nonce)
        self.model.apply_message(message, site.now_s)
        self.send_report()
        if isinstance(message, Grant) and message.owner in site.durations_s:
            site.call_later(site.durations_s[message.owner], partial(self._end_command, message.epoch))

    def send_probe(self, probe: Probe) -> None:
        if not probe.is_conditional:
            self.send(probe)

    def flush(self) -> None:
        pass

    def send_report(self) -> None:
        report = self.model.build_report(self._site.now_s)
        report.term, report.nonce = 1, self._nonce
        if report.exit_code is not None:  # Real ranks write different output.
            report.log_bytes = self.serial_number
        self._site.table.handle_agent_message(self, report)

    def _end_command(self, epoch: int) -> None:
        if self.model.epoch == epoch:
            self.model.exit_code = 0
            self.send_report()


class Site:
    def __init__(self, options: argparse.Namespace) -> None:
        timeouts = Timeouts(node_timeout_s=NEVER_S, pilot_lease_s=NEVER_S, outage_limit_s=NEVER_S)
        config = SiteConfig(
            store=[],
            scheduler=[],
            tls_directory="",
            output_directory="/",
            timeouts=timeouts,
        )
        self.now_s = 1000.0
        self.scheduler, self.codec = Scheduler(config, 1, [], self.now_s), LedgerCodec()
        self.batch_log = BatchLog()
        self.codec.node_sets.is_enabled = True
        self.agents: dict[str, Agent] = {}
        self.names: list[str] = []  # By serial number.
        self.table = AgentTable(self._receive_from_table, lambda: self.now_s)
        self.table.handle_replica_message(Authority(1, 0.0, math.inf, timeouts.node_lease_s))
        self.profile: cProfile.Profile | None = None
        self.step_times_s: list[float] = []
        self.counts: Counter[str] = Counter()
        self._inbox: list[Callable[[float], object]] = []
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._numbers = itertools.count()
        self.durations_s: dict[str, float] = {}
        self._demands: dict[str, int] = {}
        self._costs: dict[str, list[NodeCost]] = {}
        self._connect_agents(options.nodes)
        self._start_owners(options)

    def _connect_agents(self, node_count: int) -> None:
        for index in range(node_count):
            kind = "model" if index % max(node_count // REAL_NODE_COUNT, 2) else "real"
            name, description = (
                f"node{index:06}",
                NodeDescription("host:1", SLOT_COUNT, labels={"agent": kind}),
            )
            self.agents[name] = agent = Agent(self, name, description)
            self.names.append(name)
            self.table.handle_agent_message(agent, agent.model.build_hello())
            self.scheduler.handle_agent_hello(name, agent.model.build_hello(), self.now_s)
        self.table.handle_replica_message(SetTerms(LeaderAnnouncement(1), list(range(node_count))))
        self._inbox.append(partial(self.scheduler.handle_service_message, "host", ServiceHello("boot")))
        self.advance_time(5.0)

    def _start_owners(self, options: argparse.Namespace) -> None:
        batch_count = math.ceil(BATCH_NODE_FRACTION * options.nodes)
        for index, size in enumerate(compute_pilot_sizes(options.nodes - batch_count, options.pilots)):
            spec = PilotSpec(name=f"pilot{index}", nodes=size, max_nodes=math.ceil(GROWTH_FACTOR * size))
            self._demands[spec.name] = size
            self.scheduler.submit_pilot(spec, "user", bytes(16), self.now_s, is_admin=True)
            self.advance_time(2 * TICK_S)
        self.advance_time(2.0)
        for index in range(options.jobs + 1):
            node_count, duration_s, walltime_s = describe_job(index, batch_count, options.job_duration)
            self.durations_s[f"job:job{index}"] = duration_s
            job = JobSpec(
                id=f"job{index}",
                nodes=node_count,
                walltime_s=walltime_s,
                command=COMMAND,
                labels={"agent": "model"},
            )
            self.scheduler.submit_job(job, "user", self.now_s, is_admin=True)
        self.advance_time(2.0)
        self._demands = {name: 2 * count for name, count in self._demands.items()}
        self.advance_time(5.0)

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (self.now_s + delay_s, next(self._numbers), callback))

    def send_request(self, request: Request) -> None:
        spec = UrgentSpec(
            id=f"scan{next(self._numbers)}",
            nodes=request.node_count,
            deadline_s=60,
            walltime_s=60,
            grace_s=0,
            command=COMMAND,
            labels={"agent": request.agent_kind},
        )
        self.durations_s[f"urgent:{spec.id}"] = request.duration_s
        self._inbox.append(
            lambda now_s: self.scheduler.request_urgent(spec, PRINCIPAL, now_s, check_program=True)
        )

    def send_heartbeats(self) -> None:
        for agent in random.sample(list(self.agents.values()), len(self.agents)):
            agent.send_report()

    def change_all_nodes(self, change: Callable[[NodeSelection, float], object], grace_s: float) -> None:
        """In parts, as the HTTP API does."""
        names = list(self.agents)
        for index in range(0, len(names), MAX_COMMIT_NODE_COUNT):
            selection = NodeSelection(nodes=names[index : index + MAX_COMMIT_NODE_COUNT], grace_s=grace_s)
            delay_s = 2 * TICK_S * index / MAX_COMMIT_NODE_COUNT
            self.call_later(
                delay_s, lambda selection=selection: self._inbox.append(partial(change, selection))
            )

    def advance_time(self, duration_s: float) -> None:
        for _ in range(round(duration_s / TICK_S)):
            self.now_s += TICK_S
            while self._timers and self._timers[0][0] <= self.now_s:
                heapq.heappop(self._timers)[2]()
            for _ in range(GATEWAY_COUNT):
                self.table.send_next_slice()
            self.table.flush_heartbeats()
            if self._inbox or self.scheduler.get_next_step_time() <= self.now_s:
                self._run_step()

    def _run_step(self) -> None:
        inbox, self._inbox, started_at_s = self._inbox, [], time.thread_time()
        if self.profile:
            self.profile.enable()
        for call in inbox:
            call(self.now_s)
        output = self.scheduler.run_step(self.now_s)
        changes = self.codec.encode_changes(output.records, output.deleted_keys, output.nodes)
        puts, deleted_keys = self.batch_log.encode_changes(*changes)
        if self.profile:
            self.profile.disable()
        self.step_times_s.append(time.thread_time() - started_at_s)
        self.counts.update(type(record).__name__ for record in output.records)
        self.counts.update(
            written_keys=len(puts) + len(deleted_keys), written_bytes=sum(map(len, puts.values()))
        )
        self.counts.update(received=len(inbox), sent=len(output.messages))
        self.counts.update(sent=len(output.terms), stored_nodes=len(output.nodes))
        for terms in output.terms:
            serial_numbers = [self.agents[name].serial_number for name in terms.agents]
            self.table.handle_replica_message(terms.select_agents(serial_numbers, terms.grants))
        for role, name, message in output.messages:
            getattr(self, f"_deliver_to_{role}")(name, message)

    def _receive_from_table(self, message: FromTable) -> None:
        names = [self.names[number] for number in getattr(message, "serial_numbers", ())]
        if isinstance(message, SetReport):
            variants = {self.names[number]: report for number, report in message.variants.items()}
            self._inbox.append(
                partial(self.scheduler.handle_agent_messages, names, message.message, variants=variants)
            )
        elif isinstance(message, Heartbeats):
            self._inbox.append(partial(self.scheduler.handle_heartbeats, names))

    def _deliver_to_service(self, name: str, message: Message) -> None:
        processes = message.pilots if isinstance(message, RunPilots) else []
        for process in processes:
            if process.name not in self._costs:
                self._costs[process.name] = []
                self._send_as_pilot(process.name, PilotHello(process.name, 1, "https://pilot"))
                self._renew_lease(process.name)
        self._inbox.append(partial(self.scheduler.handle_service_message, name, ServiceReport(processes, [])))

    def _send_as_pilot(self, name: str, message: Message) -> None:
        process = PilotProcess(name, self.scheduler.get_pilot(name).record.incarnation_number)
        self._inbox.append(partial(self.scheduler.handle_pilot_message, process, message))

    def _renew_lease(self, name: str) -> None:
        costs, self._costs[name] = self._costs[name], []
        nodes = list(self.scheduler.get_pilot(name).nodes)
        for node in random.sample(nodes, round(len(nodes) * SLOT_COUNT / TASK_DURATION_S)):
            costs.append(NodeCost(node, SLOT_COUNT, SLOT_COUNT * (self.now_s - random.random())))
        self._send_as_pilot(name, Renew(0.0, self._demands[name], costs, accepts_deltas=True))
        self.call_later(random.uniform(0.9, 1.1), partial(self._renew_lease, name))

    def _deliver_to_pilot(self, name: str, message: Message) -> None:
        allocation = message.allocation if isinstance(message, AllocationDelta) else message
        if isinstance(allocation, Allocation):
            for grant in allocation.nodes:
                start_time_s = self.now_s - random.random()
                self._costs[name].append(NodeCost(grant.node, SLOT_COUNT, SLOT_COUNT * start_time_s))
            for offer in allocation.offers:
                self._send_as_pilot(name, Accept(offer.id, offer.nodes))


def measure_phase(site: Site, title: str, duration_s: float, requests: Iterable[Request] = ()) -> None:
    site.step_times_s, site.counts, started_at_s = [], Counter(), site.now_s
    for request in requests:
        site.call_later(request.delay_s, partial(site.send_request, request))
    site.advance_time(duration_s)
    times_s, ledger = site.step_times_s, site.scheduler.ledger
    print(
        f"{title}: {sum(times_s):.3f} s of CPU in {duration_s:g} s; steps: "
        f"p50 {1000 * compute_percentile(times_s, 0.5):.1f} ms, max {1000 * max(times_s):.0f} ms; "
        f"above 0.1 s: {[round(time_s, 2) for time_s in times_s if time_s > 0.1]}"
    )
    runs = [run.record for run in ledger.runs.values() if run.record.submit_time_s > started_at_s]
    if latencies_s := [run.urgent.timeline.get("committed", math.inf) for run in runs if run.urgent]:
        print(f"  {len(runs)} requests, committed after at most {max(latencies_s) / TICK_S:.0f} ticks")
    loan_count = sum(len(pilot.loaned_nodes) for pilot in ledger.pilots.values())
    print(f"  {loan_count} loans; messages and writes: {dict(site.counts)}", flush=True)
    if site.profile:
        pstats.Stats(site.profile).sort_stats("tottime").print_stats(60)
        site.profile = cProfile.Profile()


def measure_dry_runs(site: Site, large_node_count: int) -> None:
    """A dry run is the choice of victims alone. With a grace, it compares five kill times."""
    for node_count, grace_s in itertools.product((4, large_node_count), (0, 30)):
        spec = UrgentSpec(
            id="u", nodes=node_count, deadline_s=120, walltime_s=60, grace_s=grace_s, command=COMMAND
        )
        estimate = partial(site.scheduler.estimate_urgent, spec, "user", site.now_s)
        times_s = timeit.repeat(estimate, timer=time.thread_time, repeat=DRY_RUN_COUNT, number=1)
        median_ms = 1000 * compute_percentile(times_s, 0.5)
        print(f"dry run of {node_count} nodes, {grace_s=}: median {median_ms:.1f} ms")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=100_000, help="model agents")
    parser.add_argument("--pilots", type=parse_count, default=300, help="pilots, of uneven size")
    parser.add_argument("--jobs", type=parse_count, default=10_000, help="waiting jobs")
    parser.add_argument("--job-duration", type=parse_count, default=15, help="seconds of a long job")
    parser.add_argument("--rate", type=parse_count, default=100, help="requests a second in the shift")
    parser.add_argument("--profile", action="store_true", help="print a profile of each phase")
    options = parser.parse_args()
    gc.disable()
    site, large_count = Site(options), min(300, options.nodes // 10)
    site.profile = cProfile.Profile() if options.profile else None
    measure_phase(site, "at rest", 5.0)
    measure_phase(site, "shift", 12.0, create_shift(options.rate, 10.0, large_count, 0.03))
    site.send_heartbeats()
    site.advance_time(TICK_S)
    site.send_heartbeats()
    measure_phase(site, "one heartbeat of each node", TICK_S)
    measure_dry_runs(site, large_count)
    storm = [Request(index, large_count, "model", 0.2) for index in range(10)]
    measure_phase(site, f"10 requests for {large_count} nodes", 10.0, storm)
    measure_phase(site, "a request for a tenth", 3.0, [Request(0.0, options.nodes // 10, "model", 1.0)])
    site.change_all_nodes(site.scheduler.drain_nodes, 5.0)
    measure_phase(site, "a drain of all nodes", 12.0)
    site.change_all_nodes(site.scheduler.resume_nodes, 0.0)
    measure_phase(site, "their resumption", 15.0)
    node_count = sum(pilot.regular_node_count for pilot in site.scheduler.ledger.pilots.values())
    request = Request(
        0.0, node_count - REAL_NODE_COUNT if node_count > 2 * REAL_NODE_COUNT else 1, "model", 2.0
    )
    measure_phase(site, f"a request for {request.node_count} nodes", 8.0, [request])


if __name__ == "__main__":
    main()
