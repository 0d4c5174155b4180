"""The leader's state and its indexes.

A change takes effect in memory at once, and is noted in the `Outbox`. `ownership/transitions.py` changes who
owns a node.
"""

import itertools
import math
import operator
from collections import Counter, OrderedDict, deque
from collections.abc import Collection, Iterable, Iterator
from typing import cast

from nodelease.config import SiteConfig
from nodelease.protocol.identifiers import get_generation_base
from nodelease.protocol.message import Message
from nodelease.protocol.node import NodeSize, Probe, ProgramQuery, SchedulerToAgent
from nodelease.protocol.resources import Charge, Work
from nodelease.scheduler.accounting.state import Account, Accounting
from nodelease.scheduler.agents.liveness import AgentLiveness
from nodelease.scheduler.agents.messages import SetTerms
from nodelease.scheduler.audit import attribute_changes, get_current_call
from nodelease.scheduler.batch_pool.bridge import Bridge
from nodelease.scheduler.entities import Node, OpenOffer, Pilot, ProgramCheck, Run, ServiceHost, split_nodes
from nodelease.scheduler.handoff_state import Handoff
from nodelease.scheduler.losses import LossMeter
from nodelease.scheduler.node_index import NodeIndex
from nodelease.scheduler.node_sizes import add_node_size
from nodelease.scheduler.outbox import Outbox, PeerRole
from nodelease.scheduler.ownership.states import DISCONNECTED, SILENT, Drain, Fenced, Quarantine
from nodelease.scheduler.planning.demands import (
    NO_RANK,
    Demand,
    DemandKind,
    compute_start_margin_s,
    create_entry_demand,
    create_reservation_demand,
    create_urgent_demand,
)
from nodelease.scheduler.planning.results import Plan, Scope
from nodelease.scheduler.records import (
    OWNERSHIP_END_KINDS,
    AccountRecord,
    CounterRecord,
    EventRecord,
    MaintenanceRecord,
    NodeRecord,
    OfferRecord,
    PilotRecord,
    Record,
    ReservationRecord,
    RunRecord,
    RunSummary,
    RunSummaryRecord,
    ShareRecord,
)
from nodelease.scheduler.request_stream import RequestStream
from nodelease.scheduler.timers import TimerQueue

EVENTS_TOPIC = "events"
POOL_TOPIC = "pool"
REJOIN_WAIT_S = 60.0  # A quarantined node defers a refusal and keeps a job's position for this long.
ALL_SCOPES = frozenset(Scope)
TRANSITION_LOG_LENGTH = 10_000
MANY_PILOTS_COUNT = 32  # With more, the work for an urgent request's victims follows its start.
LOSS_SAVE_DELAY_S = 0.5
REMOVAL_DELAY_S = 0.2
REMOVAL_BATCH_SIZE = 50  # Pilots.


class Ledger:
    def __init__(
        self,
        config: SiteConfig,
        term: int,
        records: Iterable[Record],
        now_s: float,
        clock_id: int,
        node_index: NodeIndex,
    ) -> None:
        """The ledger has the nodes of `node_index` and those of `records`."""
        self.config, self.timeouts, self.policy = config, config.timeouts, config.policy
        self.term, self.generation_base = term, get_generation_base(term)
        self.now_s = self.elected_time_s = now_s
        self.leaderless_period_s = (now_s, now_s)  # Before this term.
        # When the leader last greeted a peer that had connected before the term. No silence counts before it.
        self.greeted_time_s = now_s
        self.clock_id = clock_id
        self.step = 1
        self.outbox = Outbox()
        self.timers = TimerQueue()
        self.transition_log: deque[tuple[float, object, list[Node]]] = deque(maxlen=TRANSITION_LOG_LENGTH)
        self.loss_meter = LossMeter(self._save_retained_run)
        # Stored.
        self.counters = CounterRecord()
        self.nodes = node_index.nodes
        self.pilots: dict[str, Pilot] = {}
        self.runs: dict[str, Run] = {}  # By owner.
        self.reservations: dict[str, ReservationRecord] = {}
        self.maintenance: dict[str, MaintenanceRecord] = {}
        self.accounting = Accounting()
        self.offer_outcomes: OrderedDict[str, OfferRecord] = OrderedDict()
        self.run_summary_records: deque[RunSummaryRecord] = deque()
        self.run_digest_records: list[RunSummaryRecord] = []
        self.events: deque[EventRecord] = deque()
        self.max_event_count: float = config.policy.history_event_count  # An `EventLog` lifts this limit.
        # Indexes.
        self.owners: dict[str, Pilot | Run] = {}
        self.waiting: dict[str, Pilot | Run] = {}  # Queued, by owner.
        self.running_pilots: dict[str, Pilot] = {}
        self.pilot_counts = Counter[str]()  # Of `pilots`, by user.
        self.open_runs: dict[str, Run] = {}
        self.preemptible_jobs: dict[str, Run] = {}  # Those that have ranks.
        self.ended_runs: deque[Run] = deque()
        self.stopping_runs: dict[str, Run] = {}  # By each node of their `stopping_ranks`.
        self.syncing_runs: dict[str, dict[str, Run]] = {}  # By each node of their `syncing_ranks`, and owner.
        self.run_summaries: dict[tuple[str, str], RunSummary] = {}  # By owner and user.
        self.notice_proof_times_s: dict[Node, float] = {}  # Of the open notices; infinite until the proof.
        self.notice_record_time_s = math.inf
        self.node_sizes: list[NodeSize] = []  # The largest of this term, also of nodes that have left.
        # Planning.
        self.availability = node_index.availability
        self.demands: dict[DemandKind, dict[str, Demand]] = {"urgent": {}, "reservation": {}, "entry": {}}
        self.starting_entries: dict[str, Demand] = {}  # The part of `demands["entry"]` that is not `waiting`.
        self.handoffs: dict[str, Handoff] = {}  # By demand id.
        self.plan: Plan | None = None  # The latest of `Scope.ALL`.
        self.stale_scopes = set(Scope)
        self.postponed_scopes: set[Scope] = set()  # Those that were still stale after the latest step.
        self.due_scopes: set[Scope] = set()  # Those whose next plan does not wait for an interval.
        self.planned_entries: dict[str, Pilot | Run] = {}  # Those with a `due_time_s`.
        self.replan_cause: str | None = None  # The latest event that can have delayed a planned start.
        self.offer_numbers = itertools.count(1)
        self.request_stream = RequestStream()
        self._changed_owners: dict[str, None] = {}
        # Connections.
        self.service_hosts: dict[str, ServiceHost] = {}
        self._outdated_pilots: dict[Pilot, None] = {}  # See `mark_removed_grants`.
        self.bridge = Bridge()
        self.pool_version = 0  # Rises with each change of a transfer.
        self.liveness = AgentLiveness(node_index.awaited_names, now_s)
        self.quarantined_nodes: dict[Node, None] = {}
        self.program_checks: dict[int, ProgramCheck] = {}  # By query id.
        # The latest query that each node has failed although others passed, with a warning for `status`.
        self.lookup_faults: dict[Node, tuple[ProgramQuery, str]] = {}
        self.query_ids = itertools.count(int(now_s * 1e6))  # Above those of earlier terms.
        self._rejoin_deadlines_s: OrderedDict[Node, float] = OrderedDict()  # The earliest first.
        self._load_records(records, node_index)
        self._link_nodes(node_index)

    def _load_records(self, records: Iterable[Record], node_index: NodeIndex) -> None:
        events, others = list[EventRecord](), list[Record]()
        for record in records:  # Most records are events, for which `match` is too slow.
            if type(record) is EventRecord:
                events.append(record)
            else:
                others.append(record)
        self.events.extend(sorted(events, key=operator.attrgetter("sequence")))
        for record in sorted(others, key=lambda record: getattr(record, "sequence", math.inf)):
            match record:
                case RunRecord():
                    run = Run(record.owner, record)
                    self.runs[run.owner] = self.owners[run.owner] = run
                case NodeRecord():
                    node_index.put_record(record)
                case CounterRecord():
                    self.counters = record
                case PilotRecord():
                    pilot = Pilot(record.spec.name, record)
                    self.pilots[pilot.name] = self.owners[pilot.owner] = pilot
                    self.pilot_counts[record.user] += 1
                case RunSummaryRecord() if record.digests:
                    self.run_digest_records.append(record)
                case RunSummaryRecord():
                    self.run_summary_records.append(record)
                    self.run_summaries.update(((s.owner, s.user), s) for s in record.summaries)
                case ReservationRecord():
                    self.reservations[record.spec.name] = record
                    self.demands["reservation"][record.demand_id] = create_reservation_demand(
                        self.config, record
                    )
                case AccountRecord():
                    self.accounting.accounts[record.name] = Account(record)
                case ShareRecord():
                    self.accounting.shares = record
                case MaintenanceRecord():
                    self.maintenance[record.spec.name] = record
                case OfferRecord():
                    self.offer_outcomes[record.id] = record
        for run in self.runs.values():
            if (urgent := run.record.urgent) and urgent.pilot and run.record.state in ("starting", "running"):
                run.pilot = self.pilots[urgent.pilot.name]
                run.pilot.requests[run.owner] = self.open_runs[run.owner] = run
        self.counters.epoch = max(self.counters.epoch, self.generation_base)
        self.inherited_sequence = self.counters.sequence  # Records up to it are from earlier terms.
        self._changed_owners = dict.fromkeys(self.owners)
        self.planned_entries = {o: e for o, e in self.owners.items() if e.record.due_time_s is not None}

    def _link_nodes(self, node_index: NodeIndex) -> None:
        """It delays the first request of a term, so it reads no node that is connected and only owned."""
        for owner, nodes in node_index.nodes_by_owner.items():
            self.owners[owner].nodes = nodes
        for node in node_index.disconnected_nodes:
            self.add_node(node)
        for node in node_index.linked_nodes:
            if node.quarantine is None:
                self._store_silence(node, None)
            if node.preferred_pilot:
                self.pilots[node.preferred_pilot].preferred_nodes[node] = None
            if node.demand_id:
                self.get_handoff(node.demand_id).nodes[node.name] = node
            if node.loan and (pilot := self.get_pilot_of(node)):
                pilot.loaned_nodes[node.name] = node
            if node.state.request:
                self.runs[node.state.request].nodes[node.name] = node
        self.availability.refresh()
        for nodes_of_kind in self.availability.all_nodes.by_kind.values():
            self.node_sizes = add_node_size(self.node_sizes, next(iter(nodes_of_kind)).description)

    def add_node(self, node: Node) -> None:
        self.nodes[node.name], node.quarantine = node, None
        self.set_quarantine(node, DISCONNECTED)

    def remove_node(self, node: Node) -> None:
        """`node` has no owner and no offer."""
        if node.demand_id:
            self.handoffs[node.demand_id].remove_nodes([node])
        del self.nodes[node.name]
        self.availability.remove_node(node)
        self.liveness.remove_node(node)
        for index in (
            self.quarantined_nodes,
            self._rejoin_deadlines_s,
            self.outbox.nodes,
            self.outbox.stored_nodes,
        ):
            index.pop(node, None)
        self.outbox.deleted_keys.append(NodeRecord(node.name, node.description).key)

    def get_handoff(self, demand_id: str) -> Handoff:
        """Open the handoff if it does not exist."""
        if demand_id not in self.handoffs:
            self.handoffs[demand_id] = Handoff(demand_id, self.now_s, self.timeouts.substitution_timeout_s)
        return self.handoffs[demand_id]

    def save(self, record: Record) -> None:
        self.outbox.records[record] = None
        self._note_call(record)

    def _note_call(self, record: Record | None) -> None:
        if (call := get_current_call()) and not call.has_event:
            call.note_record(record)
            self.outbox.calls[call] = None

    def record_calls(self) -> None:
        for call in list(self.outbox.calls):
            if not call.has_event:
                call.has_event = True
                with attribute_changes(call.actor):
                    self.record_event("called", call.owner, detail=call.description)

    def set_config(self, config: SiteConfig) -> None:
        """`config` has the same timeouts."""
        self.config, self.policy = config, config.policy
        self._changed_owners |= dict.fromkeys(self.owners)
        for record in self.reservations.values():
            self.demands["reservation"][record.demand_id] = create_reservation_demand(config, record)
        self.request_plan("the configuration was reloaded", Scope.ALL)

    def _save_retained_run(self, run: Run) -> None:
        """The reports of many pilots share one write."""

        def save_run() -> None:
            if self.runs.get(run.owner) is run:
                self.save(run.record)

        if len(self.running_pilots) <= MANY_PILOTS_COUNT:
            save_run()
        elif (key := f"loss/{run.owner}") not in self.timers:
            self.timers.set(key, self.now_s + LOSS_SAVE_DELAY_S, save_run)

    def delete(self, record: Record) -> None:
        self.outbox.records.pop(record, None)
        self.outbox.deleted_keys.append(record.key)
        self._note_call(record)

    def send(self, role: PeerRole, name: str, message: Message) -> None:
        """Consecutive equal messages for agents form a set."""
        terms = self.outbox.terms
        if role != "agent":
            self.outbox.messages.append((role, name, message))
        elif terms and terms[-1].message == message:
            terms[-1].agents.append(name)
        else:
            terms.append(SetTerms(cast(SchedulerToAgent, message), [name]))

    def send_probes(self, nodes: list[Node], check: ProgramCheck | None = None) -> None:
        """Each agent answers with a `ProgramAnswer` for `check`, and otherwise with a `NodeReport`."""
        if nodes:
            if check is not None:
                check.question_times_s |= dict.fromkeys(nodes, self.now_s)
            self.send("agent", nodes[0].name, Probe(check.query if check else None, self.now_s))
            self.outbox.terms[-1].agents.extend([node.name for node in nodes[1:]])

    def issue_epoch(self) -> int:
        self.counters.epoch += 1
        self.save(self.counters)
        return self.counters.epoch

    def get_fence_epoch(self, previous_epoch: int) -> int:
        """Return an epoch above `previous_epoch`. Consecutive fences of a step share one, as a set."""
        epoch = self.outbox.fence_epoch
        if epoch != self.counters.epoch or epoch <= previous_epoch:
            epoch = self.outbox.fence_epoch = self.issue_epoch()
        return epoch

    def skip_epochs(self, epoch: int) -> None:
        """Make every later fence exceed `epoch`, which an agent has reported."""
        self.counters.epoch, self.outbox.fence_epoch = max(self.counters.epoch, epoch), None

    def list_transitions(self, node: Node) -> list[tuple[float, object]]:
        return [(time_s, event) for time_s, event, nodes in self.transition_log if node in nodes]

    def issue_sequence(self) -> int:
        self.counters.sequence += 1
        self.save(self.counters)
        return self.counters.sequence

    def record_event(
        self,
        kind: str,
        owner: str | None,
        nodes: Collection[Node] = (),
        epoch: int | None = None,
        detail: str = "",
        work: Work | None = None,
        user: str | None = None,
        charge: Charge | None = None,
    ) -> None:
        names = [node.name for node in nodes]
        overdue_s, kill_time_s = {}, self.now_s
        if kind in OWNERSHIP_END_KINDS:
            for node in nodes:
                name = node.name
                if node.has_open_notice and isinstance(node.state, Fenced) and name in self.nodes:
                    kill_time_s = max(kill_time_s, node.state.kill_time_s)
                self.outbox.revoked_nodes.pop(name, None)
                if name in self.outbox.overdue_s:
                    overdue_s[name] = self.outbox.overdue_s.pop(name)
        if user is None and (entry := self.owners.get(owner or "")):
            user = entry.record.user
        event = EventRecord(
            self.issue_sequence(), self.now_s, kind, owner, names, epoch, detail, user, work, overdue_s
        )
        event.notice_s, event.charge = round(kill_time_s - self.now_s, 3), charge
        event.clock_shift_s = self.counters.clock_shift_s
        if call := get_current_call():
            event.actor, call.has_event = call.actor, True
        self.events.append(event)
        self.save(event)
        self.outbox.topics[EVENTS_TOPIC] = None
        if len(self.events) > self.max_event_count and self.step > 1:  # An `EventLog` attaches before step 2.
            self.delete(self.events.popleft())

    def record_revocations(self) -> None:
        """Record the ends of ownership that no other event names. A step has one event for all owners."""
        if revoked_nodes := self.outbox.revoked_nodes:
            owners = set(revoked_nodes.values())
            nodes = [self.nodes[name] for name in revoked_nodes if name in self.nodes]
            self.outbox.revoked_nodes = {}
            self.record_event("revoked", owners.pop() if len(owners) == 1 else None, nodes)

    def request_plan(self, replan_cause: str | None = None, due_scope: Scope | None = None) -> None:
        """Note that the plan is outdated. The part of `due_scope` is planned in the next step."""
        self.stale_scopes |= ALL_SCOPES
        self.replan_cause = replan_cause or self.replan_cause
        if due_scope is not None:
            self.due_scopes.add(due_scope)

    def request_queue_plan(self) -> None:
        """Note a change that affects no urgent request."""
        self.stale_scopes |= {Scope.RETURNS, Scope.ALL}

    def refresh_indexes(self) -> None:
        """Bring `availability` and `demands` up to date."""
        self.availability.refresh()
        self._refresh_demands()

    def _refresh_demands(self) -> None:
        for owner in self._changed_owners:
            entry = self.owners.get(owner)
            self.demands["urgent"].pop(owner, None)
            self.demands["entry"].pop(owner, None)
            self.starting_entries.pop(owner, None)
            if entry is None or entry.record.state not in ("queued", "starting"):
                continue
            if isinstance(entry, Run) and entry.record.is_blocked:
                continue
            if isinstance(entry, Pilot) and entry.record.is_urgent:
                continue
            if self.accounting.is_held(entry):
                self.waiting.pop(owner, None)
            elif isinstance(entry, Pilot) or entry.record.urgent is None:
                has_rank = self.policy.fair_share_half_life_s > 0
                rank = self.accounting.get_rank(entry, self.planned_entries) if has_rank else NO_RANK
                self.demands["entry"][owner] = create_entry_demand(self.config, entry, rank)
                if owner not in self.waiting:
                    self.starting_entries[owner] = self.demands["entry"][owner]
            elif not (entry.transfer and entry.transfer.nodes):
                self.demands["urgent"][owner] = create_urgent_demand(
                    self.config, entry, self.get_start_by_time(entry)
                )
        self._changed_owners.clear()

    def requeue_entries(self, entries: Iterable[Pilot | Run]) -> None:
        """The budget of the queued `entries` has run out, or has been raised."""
        for entry in entries:
            if isinstance(entry, Pilot) or (not entry.record.is_blocked and entry.record.spec.array is None):
                self.waiting[entry.owner], self._changed_owners[entry.owner] = entry, None
        self.request_queue_plan()

    @property
    def has_urgent_demands(self) -> bool:
        """Whether an urgent request is pending, or has left a handoff that the next plan closes."""
        self._refresh_demands()
        return bool(self.demands["urgent"]) or any(key.startswith("urgent:") for key in self.handoffs)

    @property
    def has_pending_work(self) -> bool:
        """Whether the next step can have an output that no timer causes."""
        outbox = self.outbox
        return bool(
            outbox.messages
            or outbox.terms
            or outbox.nodes
            or outbox.records
            or outbox.topics
            or outbox.has_handoff_report
            or self.due_scopes
            or self.stale_scopes != self.postponed_scopes
        )

    def count_unreported_nodes(self) -> int:
        """Return how many nodes have not reported in this term, or 0 after `node_timeout_s`."""
        if self.now_s >= self.greeted_time_s + self.timeouts.node_timeout_s:
            return 0
        return len(self.liveness.unreported_names)

    @property
    def recovery_time_s(self) -> float:
        """Until this time, a new leader expects the first reports of the nodes that are alive."""
        return self.elected_time_s + self.timeouts.substitution_timeout_s

    @property
    def is_recovering(self) -> bool:
        return self.now_s < self.recovery_time_s and self.count_unreported_nodes() > 0

    def list_restarting_runs(self) -> list[Run]:
        """Return the runs that may restart once their ranks have stopped. The first failure can change."""
        return [
            run
            for run in dict.fromkeys(self.stopping_runs.values())
            if run.owner in self.open_runs
            and not run.ranks
            and (run.record.preempting_owner or (run.record.first_failure and run.record.may_restart))
        ]

    def get_headroom(self) -> int:
        return self.policy.get_headroom(len(self.nodes))

    def get_pilot_of(self, node: Node) -> Pilot | None:
        owner = self.owners[name] if (name := node.state.owner) else None
        return owner if isinstance(owner, Pilot) else None

    def get_reclaimable_pilot(self, node: Node) -> Pilot | None:
        """Return the pilot that owns `node`, unless the node is firm."""
        state = node.state
        owner = self.owners[state.owner] if state.owner and not (state.loan or state.request) else None
        return owner if isinstance(owner, Pilot) else None

    def iterate_unowned_nodes(self) -> Iterator[Node]:
        self.availability.refresh()
        for status in ("clean", "emptying"):
            yield from itertools.chain(*self.availability.groups[status].values())

    def is_deadline_unknown(self, run: Run) -> bool:
        """Return whether an outage of unverified duration followed the request's first send."""
        return run.record.urgent is not None and run.record.urgent.clock_id != self.clock_id

    def get_start_by_time(self, run: Run) -> float:
        """Return the latest start of the run's command.

        A failover can set cluster time back by the age of the freshest heartbeat that the new leader has
        read. So a deadline from an earlier term loses half of `leader_timeout_s`: five heartbeats.
        """
        if self.is_deadline_unknown(run):
            return run.demand_time_s
        is_inherited = run.demand_time_s < self.elected_time_s
        failover_margin_s = self.timeouts.leader_timeout_s / 2 if is_inherited else 0.0
        return run.deadline_time_s - max(failover_margin_s, compute_start_margin_s(run))

    def mark_nodes_dirty(self, nodes: list[Node]) -> None:
        """Store the nodes, which have one owner or none, and tell their agents and their pilot."""
        keys = dict.fromkeys(nodes)
        self.outbox.stored_nodes |= keys
        self._note_call(None)
        self.outbox.nodes |= keys
        self.availability.mark_nodes_dirty(keys)
        self.stale_scopes |= ALL_SCOPES
        if pilot := self.get_pilot_of(nodes[0]):
            pilot.unsent_names |= {node.name: None for node in nodes}
            self.outbox.pilots[pilot] = None

    def mark_removed_grants(self, pilot: Pilot, nodes: list[Node]) -> None:
        """The agent tells the pilot at once. A message to each of many pilots would delay an urgent start."""
        pilot.unsent_names |= {node.name: None for node in nodes}
        urgent_demands = self.demands["urgent"]
        demand_ids = {node.demand_id for node in nodes}
        if len(self.running_pilots) <= MANY_PILOTS_COUNT or not demand_ids <= urgent_demands.keys():
            self.outbox.pilots[pilot] = None
            return
        if not self._outdated_pilots:
            self.timers.set("removals", self.now_s + REMOVAL_DELAY_S, self._send_removals)
        self._outdated_pilots[pilot] = None

    def move_urgent_nodes(self, nodes: list[Node], source: str | None, target: str | None) -> None:
        """Their `Owned.request` has changed, and with it what a pending resize lacks."""
        for node in nodes:
            if source:
                del self.runs[source].nodes[node.name]
            if target:
                self.runs[target].nodes[node.name] = node
        self.accounting.changed_owners |= dict.fromkeys((source, target, nodes[0].owner))
        if pilot := self.runs[source or target or ""].pilot:
            self._changed_owners |= dict.fromkeys(pilot.requests)
            self.outbox.pilots[pilot] = None

    def _send_removals(self) -> None:
        for pilot in list(itertools.islice(self._outdated_pilots, REMOVAL_BATCH_SIZE)):
            del self._outdated_pilots[pilot]
            if pilot.unsent_names and self.pilots.get(pilot.name) is pilot:
                self.outbox.pilots[pilot] = None
        if self._outdated_pilots:
            self.timers.set("removals", self.now_s + REMOVAL_DELAY_S / 10, self._send_removals)

    def mark_pilot(self, pilot: Pilot) -> None:
        self.save(pilot.record)
        self.outbox.pilots[pilot] = self.outbox.topics[pilot.owner] = self._changed_owners[pilot.owner] = None
        self._changed_owners |= dict.fromkeys(pilot.requests)  # A request waits for its pilot's process.
        self.request_plan()

    def mark_run(self, run: Run) -> None:
        self.save(run.record)
        self.outbox.topics[run.owner] = self._changed_owners[run.owner] = None
        if run.transfer is not None:
            self.pool_version += 1
            self.outbox.topics[POOL_TOPIC] = None
        self.request_plan()

    def set_quarantine(self, node: Node, quarantine: Quarantine | None) -> None:
        """The node's pilot learns of it with its next `Allocation`."""
        previous, node.quarantine = node.quarantine, quarantine
        if quarantine == previous:
            return
        if quarantine not in (SILENT, DISCONNECTED):
            self._store_silence(node, None)
        if quarantine is None or node.silent_since_s is not None:
            node.may_rejoin = False
            self._rejoin_deadlines_s.pop(node, None)
        elif previous is None or quarantine.kind == "lost_command":
            self._rejoin_deadlines_s.pop(node, None)
            node.may_rejoin, self._rejoin_deadlines_s[node] = True, self.now_s + REJOIN_WAIT_S
            if "rejoin" not in self.timers:
                self._expire_rejoin_waits()
        if quarantine is None:
            del self.quarantined_nodes[node]
        else:
            self.quarantined_nodes[node] = None
            self.withhold_node(node)
        self.availability.mark_node_dirty(node)
        self.request_plan(f"node {node.name} is quarantined" if quarantine else None)
        if pilot := self.get_pilot_of(node):
            pilot.unsent_names[node.name] = None
            if node.state.request and any(not run.record.nodes for run in pilot.requests.values()):
                self.outbox.pilots[pilot] = None  # Its pending resize lacks one node more or less.

    def _store_silence(self, node: Node, since_s: float | None) -> None:
        if node.silent_since_s != since_s:
            node.silent_since_s, self.outbox.stored_nodes[node] = since_s, None

    def _expire_rejoin_waits(self) -> None:
        while self._rejoin_deadlines_s:
            node, deadline_s = next(iter(self._rejoin_deadlines_s.items()))
            if deadline_s > self.now_s:
                self.timers.set("rejoin", deadline_s, self._expire_rejoin_waits)
                return
            del self._rejoin_deadlines_s[node]
            node.may_rejoin = False
            if node.quarantine in (SILENT, DISCONNECTED):
                self._store_silence(node, self.now_s - REJOIN_WAIT_S)
            self.availability.mark_node_dirty(node)
            self.request_plan(f"node {node.name} has not rejoined")

    def set_drain(self, node: Node, drain: Drain | None) -> None:
        node.drain = drain
        if drain is not None:
            self.withhold_node(node)
            self.set_preferred_pilot([node], None)
        self.mark_nodes_dirty([node])
        self.request_plan(f"node {node.name} is drained" if drain else None, Scope.ALL)

    def withhold_node(self, node: Node) -> None:
        """Keep an acceptance or a commit from giving `node` away before the next plan."""
        self.rescind_offer(node)
        if handoff := self.handoffs.get(node.demand_id or ""):
            handoff.withhold_node(node)

    def set_preferred_pilot(self, nodes: Iterable[Node], pilot: Pilot | None) -> None:
        changed_nodes = [node for node in nodes if node.preferred_pilot or pilot]
        for node in changed_nodes:
            if node.preferred_pilot:
                del self.pilots[node.preferred_pilot].preferred_nodes[node]
            node.preferred_pilot = pilot.name if pilot else None
        if pilot:
            pilot.preferred_nodes |= dict.fromkeys(changed_nodes)
        for group in split_nodes(changed_nodes, operator.attrgetter("state.owner")):
            self.mark_nodes_dirty(group)

    def rescind_offer(self, node: Node) -> None:
        offer, node.offer = node.offer, None
        if offer is not None:
            del offer.nodes[node.name]
            self.outbox.pilots[offer.pilot] = None

    def close_offer(self, offer: OpenOffer) -> None:
        for node in list(offer.nodes.values()):
            self.rescind_offer(node)
        del offer.pilot.offers[offer.id]
        self.timers.cancel(f"offer/{offer.id}")
        self.request_queue_plan()
