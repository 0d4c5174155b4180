"""The ownership ledger: the leader's state, its indexes, and the only transitions of a node's ownership.

    owned(A, e) -> reclaimed -> fenced(e') -> clean -> owned(B, e'')

A transition changes memory at once and notes what to store and whom to tell. `Scheduler.run_step` turns
those notes into an `Output`.
"""

import heapq
import itertools
import math
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from typing import Literal

from nodelease.config import SiteConfig
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.identifiers import get_generation_base
from nodelease.protocol.message import Message
from nodelease.protocol.node import NodeSize
from nodelease.protocol.resources import Work
from nodelease.protocol.service_host import PilotProcess
from nodelease.scheduler.entities import (
    DISCONNECTED,
    Claim,
    Node,
    OpenOffer,
    Pilot,
    Reservation,
    Run,
    ServiceHost,
)
from nodelease.scheduler.losses import LossMeter
from nodelease.scheduler.node_sizes import add_node_size
from nodelease.scheduler.records import (
    OWNERSHIP_END_KINDS,
    CounterRecord,
    EventRecord,
    NodeRecord,
    OfferRecord,
    PilotRecord,
    Record,
    RunRecord,
    RunSummary,
    RunSummaryRecord,
)

PeerRole = Literal["agent", "pilot", "service"]
EVENTS_TOPIC = "events"
POOL_TOPIC = "pool"
MIN_TIMER_SWEEP_SIZE = 1024


class InvalidTransitionError(NodeleaseError):
    """A bug would have broken exclusive ownership. The leader stops before it stores or sends anything."""


class Ledger:
    def __init__(
        self, config: SiteConfig, term: int, records: Iterable[Record], now_s: float, clock_id: int
    ) -> None:
        self.config, self.timeouts, self.policy = config, config.timeouts, config.policy
        self.term, self.generation_base = term, get_generation_base(term)
        self.offer_numbers = itertools.count(1)
        self.now_s = self.elected_time_s = now_s
        self.clock_id = clock_id
        self.counters = CounterRecord()
        self.nodes: dict[str, Node] = {}
        self.pilots: dict[str, Pilot] = {}
        self.runs: dict[str, Run] = {}  # By owner.
        self.offer_outcomes: OrderedDict[str, OfferRecord] = OrderedDict()
        self.events: deque[EventRecord] = deque()
        self.max_event_count: float = config.policy.history_event_count  # An `EventLog` lifts this limit.
        self._revoked_nodes: dict[str, str] = {}  # Former owners by node, while no event names the end.
        self.service_hosts: dict[str, ServiceHost] = {}  # Connected ones.
        self.claims: dict[str, Claim] = {}  # By owner.
        self.reservation: Reservation | None = None
        self.loss_meter = LossMeter(self._save_retained_run)
        self.is_contended = False
        self.bridge_id: str | None = None
        self.pool_version = 0  # Rises with each change of a transfer.
        self.is_partitioned = False  # Most nodes fell silent in this term; another replica may reach them.
        # Indexes.
        self.owners: dict[str, Pilot | Run] = {}
        self.unowned_nodes: dict[str, Node] = {}
        self.waiting: dict[str, Pilot | Run] = {}  # Queued, by owner.
        self.running_pilots: dict[str, Pilot] = {}
        self.open_runs: dict[str, Run] = {}
        self.ended_runs: deque[Run] = deque()
        self.stopping_runs: dict[str, Run] = {}  # By each node of their `stopping_ranks`.
        self.run_summary_records: deque[RunSummaryRecord] = deque()
        self.run_summaries: dict[tuple[str, str], RunSummary] = {}  # By owner and user.
        self.outage_check_time_s = self.outage_time_s = -math.inf  # The latest check, and positive one.
        self.reporting_nodes: OrderedDict[str, Node] = OrderedDict()  # Oldest report first.
        self.unreported_names: set[str] = set()  # Of the nodes without a report in this term.
        self.first_report_time_s = now_s  # When a node last left `unreported_names` by its report.
        self.node_sizes: list[NodeSize] = []  # The largest of this term, also of nodes that have left.
        self.needs_plan = True
        self._timer_heap: list[tuple[float, int, str]] = []
        self._timers: dict[str, tuple[float, int, Callable[[], None]]] = {}
        self._timer_ids = itertools.count()
        self.step = 0
        self.start_step()
        self._load_records(records)

    def start_step(self) -> None:
        """Start collecting what the next step outputs."""
        self.step += 1
        self.fenced_pilots: list[PilotProcess] = []
        self.changed_records: dict[Record, None] = {}
        self.deleted_keys: list[str] = []
        self.changed_nodes: dict[str, Node] = {}
        self.changed_pilots: dict[str, Pilot] = {}
        self.changed_service_hosts: dict[str, None] = {}
        self.changed_topics: dict[str, None] = {}
        self.messages: list[tuple[PeerRole, str, Message]] = []

    def _load_records(self, records: Iterable[Record]) -> None:
        ordered_records = sorted(records, key=lambda record: getattr(record, "sequence", math.inf))
        for record in ordered_records:
            match record:
                case CounterRecord():
                    self.counters = record
                case PilotRecord():
                    pilot = Pilot(record.spec.name, record)
                    self.pilots[pilot.name] = self.owners[pilot.owner] = pilot
                case RunRecord():
                    self.runs[record.owner] = self.owners[record.owner] = Run(record.owner, record)
                case RunSummaryRecord():
                    self.run_summary_records.append(record)
                    self.run_summaries.update(((s.owner, s.user), s) for s in record.summaries)
                case OfferRecord():
                    self.offer_outcomes[record.id] = record
                case EventRecord():
                    self.events.append(record)
                case NodeRecord():
                    node = self.nodes[record.name] = Node(record.name, record)
                    holder = self.owners[record.owner].nodes if record.owner else self.unowned_nodes
                    holder[node.name] = node
                    self.node_sizes = add_node_size(self.node_sizes, record.description)
                    self.set_problem(node, DISCONNECTED)
                    self.unreported_names.add(node.name)
                    if record.home:
                        self.pilots[record.home].home_nodes[node.name] = node
        self.counters.epoch = max(self.counters.epoch, self.generation_base)

    def save(self, record: Record) -> None:
        self.changed_records[record] = None

    def _save_retained_run(self, run: Run) -> None:
        if self.runs.get(run.owner) is run:
            self.save(run.record)

    def delete(self, record: Record) -> None:
        self.changed_records.pop(record, None)
        self.deleted_keys.append(record.key)

    def send(self, role: PeerRole, name: str, message: Message) -> None:
        self.messages.append((role, name, message))

    def issue_epoch(self) -> int:
        self.counters.epoch += 1
        self.save(self.counters)
        return self.counters.epoch

    def issue_sequence(self) -> int:
        self.counters.sequence += 1
        self.save(self.counters)
        return self.counters.sequence

    def record_event(
        self,
        kind: str,
        owner: str | None,
        nodes: Iterable[Node] = (),
        epoch: int | None = None,
        detail: str = "",
        work: Work | None = None,
    ) -> None:
        names = [node.name for node in nodes]
        if kind in OWNERSHIP_END_KINDS:
            for name in names:
                self._revoked_nodes.pop(name, None)
        user = holder.record.user if (holder := self.owners.get(owner or "")) else None
        event = EventRecord(self.issue_sequence(), self.now_s, kind, owner, names, epoch, detail, user, work)
        self.events.append(event)
        self.save(event)
        self.changed_topics[EVENTS_TOPIC] = None
        if len(self.events) > self.max_event_count:
            self.delete(self.events.popleft())

    def record_revocations(self) -> None:
        """Record the ends of ownership that no other event names. A step has one event for all owners."""
        if self._revoked_nodes:
            owners = set(self._revoked_nodes.values())
            nodes = [self.nodes[name] for name in self._revoked_nodes if name in self.nodes]
            self._revoked_nodes = {}
            self.record_event("revoked", owners.pop() if len(owners) == 1 else None, nodes)

    def set_timer(self, key: str, time_s: float, callback: Callable[[], None]) -> None:
        """Call `callback` at `time_s`, in place of an earlier timer with the same `key`."""
        timer_id = next(self._timer_ids)
        self._timers[key] = (time_s, timer_id, callback)
        heapq.heappush(self._timer_heap, (time_s, timer_id, key))
        if len(self._timer_heap) > max(MIN_TIMER_SWEEP_SIZE, 2 * len(self._timers)):
            self._timer_heap = sorted((timer[0], timer[1], key) for key, timer in self._timers.items())

    def cancel_timer(self, key: str) -> None:
        self._timers.pop(key, None)

    def has_timer(self, key: str) -> bool:
        return key in self._timers

    def get_next_timer_s(self) -> float:
        heap = self._timer_heap
        while heap and (heap[0][2] not in self._timers or self._timers[heap[0][2]][1] != heap[0][1]):
            heapq.heappop(heap)
        return heap[0][0] if heap else math.inf

    def fire_timers(self) -> None:
        while self.get_next_timer_s() <= self.now_s:
            self._timers.pop(heapq.heappop(self._timer_heap)[2])[2]()

    def request_plan(self) -> None:
        self.needs_plan = True

    def count_unreported_nodes(self) -> int:
        """Return how many nodes a new leader still expects to hear from. It decides nothing by their lack."""
        if self.now_s >= self.elected_time_s + self.timeouts.node_timeout_s:
            return 0
        return len(self.unreported_names)

    def get_pilot_of(self, node: Node) -> Pilot | None:
        holder = self.owners[node.record.owner] if node.record.owner else None
        return holder if isinstance(holder, Pilot) else None

    def is_deadline_unknown(self, run: Run) -> bool:
        """Return whether an outage of unverified duration followed the request's first send."""
        return run.record.urgent is not None and run.record.urgent.clock_id != self.clock_id

    def get_start_by_time(self, run: Run) -> float:
        """Return the latest start of the run's command.

        A failover can set cluster time back by the age of the freshest heartbeat that the new leader has
        read. So a deadline from an earlier term loses half of `leader_timeout_s`: five heartbeats.
        """
        if self.is_deadline_unknown(run):
            return run.record.submit_time_s
        is_inherited = run.record.submit_time_s < self.elected_time_s
        return run.deadline_time_s - (self.timeouts.leader_timeout_s / 2 if is_inherited else 0.0)

    def mark_node(self, node: Node) -> None:
        """Store the node's record, and tell its agent and its pilot."""
        self.changed_records[node.record] = None
        self.changed_nodes[node.name] = node
        self.needs_plan = True
        if pilot := self.get_pilot_of(node):
            pilot.note_change(node)
            self.changed_pilots[pilot.name] = pilot

    def set_problem(self, node: Node, problem: str | None) -> None:
        """The node's pilot learns of it with its next `Allocation`."""
        node.problem = problem
        if pilot := self.get_pilot_of(node):
            pilot.note_change(node)

    def mark_pilot(self, pilot: Pilot) -> None:
        self.save(pilot.record)
        self.changed_pilots[pilot.name] = pilot
        self.changed_topics[pilot.owner] = None
        self.needs_plan = True

    def mark_run(self, run: Run) -> None:
        self.save(run.record)
        self.changed_topics[run.owner] = None
        if run.transfer is not None:
            self.pool_version += 1
            self.changed_topics[POOL_TOPIC] = None
        self.needs_plan = True

    @property
    def has_pending_work(self) -> bool:
        """Whether the next step can have an output that no timer causes."""
        return bool(
            self.messages or self.changed_nodes or self.changed_records or self.claims or self.needs_plan
        )

    def set_home(self, node: Node, pilot: Pilot | None) -> None:
        if node.record.home:
            del self.pilots[node.record.home].home_nodes[node.name]
        elif pilot is None:
            return
        node.record.home = pilot.name if pilot else None
        if pilot:
            pilot.home_nodes[node.name] = node
        self.save(node.record)
        self.needs_plan = True

    def rescind_offer(self, node: Node) -> None:
        offer, node.offer = node.offer, None
        if offer is not None:
            del offer.nodes[node.name]
            self.changed_pilots[offer.pilot.name] = offer.pilot

    def close_offer(self, offer: OpenOffer) -> None:
        for node in list(offer.nodes.values()):
            self.rescind_offer(node)
        del offer.pilot.offers[offer.id]
        self.cancel_timer(f"offer/{offer.id}")
        self.needs_plan = True

    def claim_node(self, node: Node, claim: Claim) -> None:
        self.unclaim_node(node)
        self.rescind_offer(node)
        node.record.claimant = claim.recipient.owner
        claim.nodes[node.name] = node
        self.mark_node(node)

    def unclaim_node(self, node: Node) -> None:
        if node.record.claimant is not None:
            claim = self.claims[node.record.claimant]
            for index in (claim.nodes, claim.awaited, claim.ready, claim.failed):
                index.pop(node.name, None)
            node.record.claimant = None
            self.mark_node(node)

    def reclaim_node(self, node: Node, pilot: Pilot, kill_time_s: float) -> None:
        """Tell `pilot` to drain `node`, and fence it when the pilot's notice period starts."""
        record = node.record
        record.reclaim_time_s = min(kill_time_s, record.reclaim_time_s or math.inf)
        self.mark_node(node)
        self.set_node_timer(node, pilot)

    def cancel_reclaim(self, node: Node) -> None:
        pilot = self.get_pilot_of(node)
        if pilot and node.record.reclaim_time_s is not None and node.record.drain_reason is None:
            node.record.reclaim_time_s = None
            self.set_home(node, None)
            self.mark_node(node)
            self.set_node_timer(node, pilot)

    def set_node_timer(self, node: Node, pilot: Pilot) -> None:
        """Schedule the end of a reclaim or a loan. Every other ownership ends with its owner."""
        record, key = node.record, f"node/{node.name}"
        if (kill_time_s := record.reclaim_time_s) is not None:
            spec = pilot.record.spec

            def fence_reclaimed_node() -> None:
                self.fence_node(node, kill_time_s, spec.signal_number)

            if kill_time_s - spec.notice_s <= self.now_s:
                fence_reclaimed_node()
            else:
                self.set_timer(key, kill_time_s - spec.notice_s, fence_reclaimed_node)
        elif record.loan_id is not None:
            self.set_timer(key, record.end_time_s, lambda: self.fence_node(node, self.now_s))
        else:
            self.cancel_timer(key)

    def fence_node(self, node: Node, kill_time_s: float, signal_number: int = 15) -> None:
        """End the node's ownership. Its processes get `signal_number` now and SIGKILL at `kill_time_s`."""
        record = node.record
        self.mark_node(node)
        self.rescind_offer(node)
        self.cancel_timer(f"node/{node.name}")
        if record.reclaim_time_s is not None and record.claimant in self.runs:
            self.loss_meter.expect_loss(node.name, record.epoch, self.runs[record.claimant])
        if record.owner is not None:
            del self.owners[record.owner].nodes[node.name]
            self._revoked_nodes[node.name] = record.owner
            kill_time_s = min(kill_time_s, record.end_time_s)
        record.former_owner, record.owner = record.owner, None
        record.epoch, record.version = self.issue_epoch(), 0
        record.loan_id = record.reclaim_time_s = node.cost = None
        record.signal_time_s, record.kill_time_s = self.now_s, max(kill_time_s, self.now_s)
        record.signal_number = signal_number
        self.unowned_nodes[node.name] = node
        if record.claimant is not None:
            self.request_report(node, self.claims[record.claimant])

    def request_report(self, node: Node, claim: Claim) -> None:
        """Note that `claim` waits for a report from `node`."""
        if node.name not in claim.failed:
            claim.ready.pop(node.name, None)
            claim.awaited[node.name] = node
            claim.report_request_step = self.step

    def grant_node(
        self, node: Node, holder: Pilot | Run, epoch: int, end_time_s: float, loan_id: str | None = None
    ) -> None:
        record = node.record
        if record.owner is not None or not node.is_clean or node.boot_id is None or epoch <= record.epoch:
            raise InvalidTransitionError(f"cannot grant {record} to {holder.owner} with {node.report=}")
        self.unclaim_node(node)
        self.rescind_offer(node)
        if isinstance(holder, Pilot) or holder.record.urgent is None:
            self.set_home(node, None)
        record.owner, record.former_owner, record.boot_id = holder.owner, None, node.boot_id
        record.epoch, record.version = epoch, 0
        record.end_time_s, record.loan_id = min(end_time_s, node.leave_time_s), loan_id
        record.loan_clock_id = self.clock_id
        del self.unowned_nodes[node.name]
        holder.nodes[node.name] = node
        self.mark_node(node)
        if isinstance(holder, Pilot):
            self.set_node_timer(node, holder)

    def update_node_terms(self, node: Node) -> None:
        """Send the grant or the revocation of the current epoch again, with its changed terms."""
        node.record.version += 1
        self.mark_node(node)
