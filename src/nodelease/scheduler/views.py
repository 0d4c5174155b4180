"""The ledger as clients see it."""

import itertools
from collections import Counter
from collections.abc import Iterator
from typing import Literal

from nodelease.protocol import resources
from nodelease.protocol.resources import NodeState, Principal, RankState
from nodelease.protocol.version import VERSION
from nodelease.scheduler.accounting.budgets import describe_exhaustion
from nodelease.scheduler.batch_pool.guarantees import count_shortages
from nodelease.scheduler.batch_pool.pool import list_pool_warnings
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.event_time import EventClock
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.dependencies import count_element_states, explain_block
from nodelease.scheduler.owners.incarnations import list_live_hosts
from nodelease.scheduler.owners.limits import count_urgent_available_nodes, count_used_nodes
from nodelease.scheduler.owners.planned_starts import explain_wait, get_planned_start
from nodelease.scheduler.owners.run_history import truncate_argv
from nodelease.scheduler.ownership.states import Owned
from nodelease.scheduler.planning.backfill import list_head_nodes
from nodelease.scheduler.records import EventRecord, ReservationRecord, RunRecord, UrgentRecord

NO_SERVICE_HOST = "no service host is connected; start one with `nodelease agent run --service`"
# Only a transfer fails without nodes: the batch system has forgotten its job, which may have started.
_STATUSES_WITHOUT_NODES: dict[str, Literal["pending", "unavailable"]] = {
    "starting": "pending",
    "failed": "unavailable",
}


def get_urgent_status(
    run: Run, *, is_due: bool
) -> tuple[Literal["pending", "granted", "refused", "unavailable"], str | None]:
    """Return the status, and the reason if a commit is `unavailable`. `is_due`: the deadline has come."""
    record = run.record
    if not record.nodes:
        return _STATUSES_WITHOUT_NODES.get(record.state, "refused"), None
    if record.urgent and record.urgent.pilot and "started" not in record.urgent.timeline:
        if record.state == "running" and not is_due:
            return "pending", None
        return "unavailable", "its nodes were committed, but the pilot has not attached to all in time"
    states = record.rank_states[:1] if record.spec.is_once else record.rank_states  # Those with a command.
    killed_count = record.urgent.unconfirmed_start_count if record.urgent else 0
    if (record.restart_count and not killed_count) or (record.urgent and record.urgent.has_excused_ranks):
        return "granted", None
    if record.restart_count:
        if record.state in ("starting", "running") and not is_due:
            return "pending", None
        cause = "neither its first start nor a restart is confirmed"
    elif missed_count := states.count("not_started"):
        cause = f"{missed_count} of {len(states)} could not start it in time"
    elif starting_count := states.count("starting"):
        if not is_due:
            return "pending", None
        cause = f"{starting_count} of {len(states)} have not confirmed the start of the command in time"
    elif killed_count:
        cause = f"it was stopped or lost before {killed_count} of {len(states)} confirmed a start"
    else:
        return "granted", None
    return "unavailable", f"its nodes were committed, but {cause}"


class LedgerView:
    def __init__(self, ledger: Ledger, unix_offset_s: float) -> None:
        """`unix_offset_s` is Unix time minus cluster time."""
        self._ledger = ledger
        self.unix_offset_s = unix_offset_s
        self.event_clock = EventClock(ledger, unix_offset_s)

    def _convert_time(self, time_s: float) -> float:
        return round(time_s + self.unix_offset_s, 3)

    def _convert_optional_time(self, time_s: float | None) -> float | None:
        return None if time_s is None else self._convert_time(time_s)

    def _get_planned_start(self, entry: Pilot | Run) -> float | None:
        is_waiting = entry.owner in self._ledger.waiting
        return self._convert_optional_time(get_planned_start(self._ledger, entry)) if is_waiting else None

    def _get_reason(self, entry: Pilot | Run) -> str | None:
        if self._ledger.accounting.is_held(entry):
            return describe_exhaustion(self._ledger.accounting.accounts[entry.record.account])
        return (
            explain_wait(self._ledger, entry) if entry.owner in self._ledger.waiting else entry.record.reason
        )

    def _get_node_state(self, node: Node) -> NodeState:
        if node.quarantine is not None:
            return "quarantined"
        if isinstance(node.state, Owned):
            return "draining" if node.drain and self._ledger.get_reclaimable_pilot(node) else "owned"
        if not node.is_clean:
            return "draining"
        if node.drain is not None or node.maintenance_time_s <= self._ledger.now_s:
            return "drained"
        if node.offer is not None:
            return "offered"
        plan, kind = self._ledger.plan, self._ledger.availability.kinds.get(node)
        is_reserved = plan is not None and kind is not None and plan.partition[kind] in plan.reserved_pools
        return "reserved" if node.demand_id or is_reserved else "free"

    def _list_unsettled_nodes(self) -> set[Node]:
        """Return the nodes that may have another state than "owned", without reading the others."""
        ledger = self._ledger
        nodes = {
            *ledger.iterate_unowned_nodes(),
            *ledger.quarantined_nodes,
            *ledger.availability.drained_victims,
        }
        nodes.update(*(handoff.nodes.values() for handoff in ledger.handoffs.values()))
        return nodes

    def count_leaving_nodes(self) -> dict[str, int]:
        nodes = (node for node in self._list_unsettled_nodes() if self._get_node_state(node) != "owned")
        return dict(Counter(node.owner for node in nodes if node.owner))

    def _count_node_states(self) -> dict[str, int]:
        ledger, nodes = self._ledger, self._list_unsettled_nodes()
        counts: Counter[str] = Counter(map(self._get_node_state, nodes))
        counts["owned"] += len(ledger.nodes) - len(nodes)
        return dict(sorted((+counts).items()))

    def _explain_node_state(self, node: Node) -> str | None:
        reason = cause.reason if (cause := node.quarantine or node.drain) else None
        if node.maintenance_time_s <= self._ledger.now_s:
            spec = self._ledger.maintenance[node.windows[0].name].spec
            return "; ".join(filter(None, (f"maintenance window {spec.name}", spec.reason, reason)))
        return reason or (node.demand_id and f"set aside for {node.demand_id}")

    def build_node(self, node: Node) -> resources.Node:
        description = node.description
        return resources.Node(
            node.name,
            self._get_node_state(node),
            node.owner,
            node.state.epoch,
            self._convert_time(node.end_time_s) if node.loan else None,
            description.slots,
            description.labels,
            self._explain_node_state(node),
            description.memory_mb,
            description.gpus,
            description.version or None,
        )

    def find_node(self, name: str) -> resources.Node | None:
        node = self._ledger.nodes.get(name)
        return None if node is None else self.build_node(node)

    def iterate_node_rows(self) -> Iterator[tuple[str, NodeState, str | None, bool]]:
        """Yield the rows of `Overview.nodes`. The ledger may change between two of them."""
        nodes = self._ledger.nodes
        for name in sorted(nodes):
            if node := nodes.get(name):
                yield name, self._get_node_state(node), node.owner, node.loan is not None

    def count_owned_nodes(self) -> dict[str, int]:
        owners: list[Pilot | Run] = [*self._ledger.running_pilots.values(), *self._ledger.open_runs.values()]
        return {o.owner: len(o.nodes) for o in owners if o.nodes and not (isinstance(o, Run) and o.pilot)}

    def list_nodes(self) -> list[resources.Node]:
        return [self.build_node(node) for _, node in sorted(self._ledger.nodes.items())]

    def build_pilot(self, pilot: Pilot) -> resources.Pilot:
        record = pilot.record
        reason = self._get_reason(pilot)
        if record.needs_process and not list_live_hosts(self._ledger):
            reason = NO_SERVICE_HOST
        return resources.Pilot(
            name=pilot.name,
            user=record.user,
            state=record.state,
            spec=record.spec,
            node_count=len(pilot.nodes),
            nodes=sorted(pilot.nodes),
            loaned_node_count=len(pilot.loaned_nodes),
            urgent_node_count=pilot.urgent_node_count,
            incarnation=record.incarnation_number,
            service_host=record.incarnation.service_host if record.incarnation else None,
            endpoint=pilot.endpoint,
            task_counts=record.task_counts,
            wait_reason=record.wait_reason or None,
            account=record.account or None,
            killed_slot_s=record.killed_slot_s,
            completed_slot_s=record.completed_slot_s,
            worker_slot_s=record.worker_slot_s,
            killed_worker_count=record.killed_worker_count,
            planned_start_time=self._get_planned_start(pilot),
            start_time=self._convert_optional_time(record.start_time_s),
            end_time=self._convert_optional_time(record.end_time_s),
            reason=reason,
        )

    def build_run(self, run: Run, *, with_ranks: bool = True) -> resources.UrgentRequest | resources.Job:
        resource = self._create_run_resource(run, with_ranks=with_ranks)
        # The constructor would also change `state`, which only the client's decoder must do.
        resource.is_interrupted = run.record.reported_state == "interrupted"
        return resource

    def _get_quarantine_reason(self, node_name: str, state: RankState) -> str | None:
        node = self._ledger.nodes.get(node_name) if state in ("starting", "running") else None
        return node.quarantine.reason if node and node.quarantine else None

    def _create_run_resource(self, run: Run, *, with_ranks: bool) -> resources.UrgentRequest | resources.Job:
        record, spec = run.record, run.record.spec
        output_errors = map(record.output_errors.get, itertools.count())
        step_counts = (_count_steps(run.nodes.get(name)) for name in record.nodes)
        quarantine_reasons = map(self._get_quarantine_reason, record.nodes, record.rank_states)
        kill_reasons = {index: text for text, indices in record.kill_reasons.items() for index in indices}
        details = (output_errors, step_counts, map(kill_reasons.get, itertools.count()), quarantine_reasons)
        cpu_times_s = (
            usage and usage.cpu_time_ms / 1000 for usage in map(record.usages.get, itertools.count())
        )
        peaks_mb = (
            (usage and usage.peak_memory_mb) or None for usage in map(record.usages.get, itertools.count())
        )
        ranks = zip(
            itertools.count(),
            record.nodes,
            record.rank_states,
            record.exit_codes,
            *details,
            cpu_times_s,
            peaks_mb,
        )
        common = resources.Run(
            id=spec.id,
            user=record.user,
            state="running"
            if record.state in ("failed", "succeeded") and run.syncing_ranks
            else record.state,
            requested_node_count=spec.nodes,
            nodes=record.nodes,
            argv=spec.command.argv if with_ranks else truncate_argv(spec.command.argv),
            walltime_s=spec.walltime_s,
            reason=self._get_reason(run),
            submit_time=max(0.0, self._convert_time(record.submit_time_s)),  # 0.4.0 stored any send time.
            start_time=self._convert_optional_time(record.start_time_s),
            end_time=self._convert_optional_time(record.end_time_s),
            ranks=list(itertools.starmap(resources.Rank, ranks)) if with_ranks else [],
            lost_node_count=record.rank_states.count("lost"),
            ranks_per_node=spec.ranks_per_node,
            is_once=spec.is_once,
            restart_count=record.restart_count,
            account=record.account or None,
            slurm_job_id=record.number if spec.is_script else None,
        )
        fields = {name: getattr(common, name) for name in common.__struct_fields__}
        if urgent := record.urgent:
            status, reason = get_urgent_status(run, is_due=self._ledger.now_s >= run.deadline_time_s)
            fields["reason"] = common.reason or reason
            return resources.UrgentRequest(
                **fields,
                status=status,
                secured_node_count=urgent.secured_node_count,
                deadline_time=max(0.0, self._convert_time(run.deadline_time_s)),
                reclaimed_node_counts=dict(urgent.reclaimed_node_counts),
                estimated_waste_slot_s=round(urgent.estimated_waste_slot_s, 3),
                lost_slot_s={name: round(slot_s, 3) for name, slot_s in urgent.lost_slot_s.items()},
                is_loss_complete=_is_loss_complete(record, urgent),
                timeline=dict(urgent.timeline),
                start_after_s=urgent.spec.start_after_s,
                labels=urgent.spec.labels,
                pilot=urgent.pilot.name if urgent.pilot else None,
                preempted_jobs=list(urgent.preempted_jobs),
                batch_job_id=urgent.transfer.job_id if urgent.transfer else None,
            )
        planned_start_time = self._get_planned_start(run)
        head_nodes = list_head_nodes(self._ledger, run.owner) if planned_start_time else []
        array_counts = {} if spec.array is None else count_element_states(run)
        if record.state == "queued" and array_counts.keys() - {"queued"}:
            fields["state"] = "running"
        if record.blockers:
            fields["reason"] = explain_block(run)
        return resources.Job(
            **fields,
            priority=spec.priority,
            is_preemptible=spec.is_preemptible,
            preemption_count=record.preemption_count,
            planned_start_time=planned_start_time,
            reserved_nodes=sorted(node.name for node in head_nodes),
            after=spec.after,
            array=spec.array,
            array_counts=array_counts,
        )

    def list_reservations(self) -> list[resources.Reservation]:
        records = sorted(self._ledger.reservations.values(), key=lambda record: record.start_time_s)
        counts = {demand.id: count for demand, count in count_shortages(self._ledger).items()}
        return [self.build_reservation(record, counts.get(record.demand_id, 0)) for record in records]

    def build_reservation(self, record: ReservationRecord, missing_count: int = 0) -> resources.Reservation:
        spec, is_active = record.spec, record.start_time_s <= self._ledger.now_s
        return resources.Reservation(
            name=spec.name,
            user=spec.user,
            state="active" if is_active else "pending",
            node_count=spec.nodes,
            used_node_count=count_used_nodes(self._ledger, record),
            start_time=self._convert_time(record.start_time_s),
            end_time=self._convert_time(record.end_time_s),
            labels=spec.labels,
            gpus=spec.gpus,
            memory_mb=spec.memory_mb,
            missing_node_count=missing_count,
        )

    def list_loans(self) -> list[resources.Loan]:
        loans: dict[str, resources.Loan] = {}
        for pilot in self._ledger.running_pilots.values():
            loan_ids = {name: node.loan.id for name, node in pilot.loaned_nodes.items() if node.loan}
            for name, loan_id in sorted(loan_ids.items()):
                if loan_id not in loans:
                    outcome = self._ledger.offer_outcomes.get(loan_id)
                    return_time = self._convert_time(pilot.nodes[name].end_time_s)
                    waiting_owner = outcome.waiting_owner if outcome else None
                    if waiting_owner and waiting_owner not in self._ledger.waiting:
                        waiting_owner = self._get_head_owner()
                    loans[loan_id] = resources.Loan(loan_id, pilot.name, [], return_time, waiting_owner)
                loans[loan_id].nodes.append(name)
        return list(loans.values())

    def _get_head_owner(self) -> str | None:
        head = self._ledger.plan.head if self._ledger.plan else None
        return head.demand.id if head and head.demand.id in self._ledger.waiting else None

    def list_events(
        self, after: int | None, limit: int, node: str | None, actor: str | None = None
    ) -> list[resources.Event]:
        """Return the first `limit` events after sequence number `after`, or the newest without it."""
        newer = itertools.takewhile(lambda e: e.sequence > (after or 0), reversed(self._ledger.events))
        matching = (event for event in newer if node is None or node in event.nodes)
        if actor is not None:
            matching = (event for event in matching if event.actor and event.actor.user == actor)
        events = list(itertools.islice(matching, limit if after is None else None))[::-1][:limit]
        return list(map(self.build_event, events))

    def build_event(self, record: EventRecord) -> resources.Event:
        return self.convert_event(self.build_replay_event(record))

    def convert_event(self, event: resources.Event) -> resources.Event:
        """Change its time from replay time to Unix time."""
        event.time = self.event_clock.convert_to_unix_time(event.time)
        return event

    def build_replay_event(self, record: EventRecord) -> resources.Event:
        actor = record.actor
        return resources.Event(
            record.sequence,
            round(record.time_s - record.clock_shift_s + self.event_clock.offset_s, 3),
            record.kind,
            record.owner,
            record.nodes,
            record.epoch,
            record.detail,
            record.user,
            record.work,
            record.overdue_s,
            record.notice_s,
            actor.user if actor else None,
            actor.token_id or None if actor else None,
            actor.source_address or None if actor else None,
            record.charge,
        )

    def build_status(self, leader_name: str, requester: Principal | None = None) -> resources.Status:
        """`requester` is a caller who may make urgent requests."""
        ledger = self._ledger
        task_counts: Counter[str] = Counter()
        for pilot in ledger.pilots.values():
            task_counts.update(pilot.record.task_counts)
        records = [run.record for run in ledger.runs.values()]
        return resources.Status(
            leader=leader_name,
            term=ledger.term,
            node_count=len(ledger.nodes),
            node_counts=self._count_node_states(),
            urgent_available_node_count=count_urgent_available_nodes(ledger, requester),
            urgent_headroom_nodes=ledger.get_headroom(),
            loaned_node_count=sum(len(pilot.loaned_nodes) for pilot in ledger.running_pilots.values()),
            service_host_count=len(list_live_hosts(ledger)),
            pilot_counts=dict(Counter(pilot.record.state for pilot in ledger.pilots.values())),
            urgent_counts=dict(Counter(record.reported_state for record in records if record.urgent)),
            job_counts=dict(Counter(record.reported_state for record in records if not record.urgent)),
            task_counts=dict(task_counts),
            warnings=list(self._iterate_warnings()),
            version=VERSION,
            urgent_booked_node_count=sum(
                demand.node_count
                for demand in ledger.demands["urgent"].values()
                if demand.start_time_s > ledger.now_s
            ),
        )

    def _iterate_warnings(self) -> Iterator[str]:
        ledger = self._ledger
        if not list_live_hosts(ledger):
            yield f"{NO_SERVICE_HOST}. Until then no pilot starts or fails over"
        pilots = ledger.running_pilots.values()  # One whose first process is starting has no counts yet.
        if silent_count := sum(pilot.endpoint is None for pilot in pilots if pilot.record.task_counts):
            yield (
                f"{silent_count} of {len(pilots)} running pilots have no connected process, "
                "so their task counts are not current"
            )
        if faults := ledger.lookup_faults:
            _, warning = faults[min(faults, key=lambda node: node.name)]
            yield warning + (f". {len(faults) - 1} more nodes have such a failure" if len(faults) > 1 else "")
        yield from list_pool_warnings(ledger)


def _count_steps(node: Node | None) -> int:
    return node.report.step_count if node is not None and node.report is not None else 0


def _is_loss_complete(record: RunRecord, urgent: UrgentRecord) -> bool:
    """A request that was granted before release 0.4.0 has victims, and no measurement of any."""
    is_unmeasured = record.nodes and urgent.reclaimed_node_counts and not urgent.lost_slot_s
    return not (urgent.unmeasured_node_count or is_unmeasured)
