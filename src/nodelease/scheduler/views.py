"""The ledger as clients see it."""

import itertools
from collections import Counter
from collections.abc import Iterator
from typing import Literal

from nodelease.protocol import resources
from nodelease.protocol.resources import NodeState
from nodelease.protocol.version import VERSION
from nodelease.scheduler.backfill import explain_headroom_excess
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.records import EventRecord, RunRecord, UrgentRecord
from nodelease.scheduler.victims import count_urgent_available_nodes

NO_SERVICE_HOST = "no service host is connected; start one with `nodelease agent run --service`"
# Only a transfer fails without nodes: the batch system has forgotten its job, which may have started.
_STATUSES_WITHOUT_NODES: dict[str, Literal["pending", "unavailable"]] = {
    "starting": "pending",
    "failed": "unavailable",
}


class LedgerView:
    def __init__(self, ledger: Ledger, unix_offset_s: float) -> None:
        """`unix_offset_s` is Unix time minus cluster time."""
        self._ledger = ledger
        self.unix_offset_s = unix_offset_s

    def _convert_time(self, time_s: float) -> float:
        return round(time_s + self.unix_offset_s, 3)

    def _convert_optional_time(self, time_s: float | None) -> float | None:
        return None if time_s is None else self._convert_time(time_s)

    def _get_planned_start(self, owner: str) -> float | None:
        reservation = self._ledger.reservation
        if reservation is None or reservation.owner != owner or owner not in self._ledger.waiting:
            return None
        margin_s = self._ledger.timeouts.start_margin_s + self._ledger.config.hook_timeout_s
        return self._convert_time(reservation.due_time_s + margin_s)

    def _get_reason(self, entry: Pilot | Run) -> str | None:
        if entry.owner in self._ledger.waiting:
            return explain_headroom_excess(self._ledger, entry, len(self._ledger.nodes))
        return entry.record.reason

    def _get_node_state(self, node: Node) -> NodeState:
        record, reservation = node.record, self._ledger.reservation
        if node.problem is not None:
            return "quarantined"
        if record.owner is not None:
            return "owned" if record.reclaim_time_s is None else "draining"
        if not node.is_clean:
            return "draining"
        if record.drain_reason is not None:
            return "drained"
        if node.offer is not None:
            return "offered"
        return "reserved" if record.claimant or (reservation and node.name in reservation.nodes) else "free"

    def _count_node_states(self) -> dict[str, int]:
        """It does not read the nodes that pilots hold in the ordinary way."""
        ledger = self._ledger
        counts: Counter[str] = Counter(map(self._get_node_state, ledger.unowned_nodes.values()))
        for run in ledger.open_runs.values():
            counts.update(map(self._get_node_state, run.nodes.values()))
        for pilot in ledger.running_pilots.values():
            counts.update(map(self._get_node_state, pilot.list_irregular_nodes()))
        counts["owned"] += len(ledger.nodes) - counts.total()
        return dict(+counts)

    def build_node(self, node: Node) -> resources.Node:
        record = node.record
        return resources.Node(
            node.name,
            self._get_node_state(node),
            record.owner,
            record.epoch,
            self._convert_time(record.end_time_s) if record.loan_id else None,
            record.description.slots,
            record.description.labels,
            node.problem or record.drain_reason or (record.claimant and f"set aside for {record.claimant}"),
            record.description.memory_mb,
            record.description.gpus,
            record.description.version or None,
        )

    def find_node(self, name: str) -> resources.Node | None:
        node = self._ledger.nodes.get(name)
        return None if node is None else self.build_node(node)

    def iterate_node_rows(self) -> Iterator[tuple[str, NodeState, str | None, bool]]:
        """Yield the rows of `Overview.nodes`. The ledger may change between two of them."""
        nodes = self._ledger.nodes
        for name in sorted(nodes):
            if node := nodes.get(name):
                yield name, self._get_node_state(node), node.record.owner, node.record.loan_id is not None

    def count_owned_nodes(self) -> dict[str, int]:
        holders: list[Pilot | Run] = [*self._ledger.running_pilots.values(), *self._ledger.open_runs.values()]
        return {holder.owner: len(holder.nodes) for holder in holders if holder.nodes}

    def list_nodes(self) -> list[resources.Node]:
        return [self.build_node(node) for _, node in sorted(self._ledger.nodes.items())]

    def build_pilot(self, pilot: Pilot) -> resources.Pilot:
        record = pilot.record
        reason = self._get_reason(pilot)
        if record.needs_process and not self._ledger.service_hosts:
            reason = NO_SERVICE_HOST
        return resources.Pilot(
            name=pilot.name,
            user=record.user,
            state=record.state,
            spec=record.spec,
            node_count=len(pilot.nodes),
            nodes=sorted(pilot.nodes),
            loaned_node_count=len(pilot.list_loaned_nodes()),
            incarnation=record.incarnation_number,
            service_host=record.incarnation.service_host if record.incarnation else None,
            endpoint=pilot.endpoint,
            task_counts=record.task_counts,
            killed_slot_s=record.killed_slot_s,
            completed_slot_s=record.completed_slot_s,
            planned_start_time=self._get_planned_start(pilot.owner),
            start_time=self._convert_optional_time(record.start_time_s),
            end_time=self._convert_optional_time(record.end_time_s),
            reason=reason,
        )

    def build_run(self, run: Run, *, with_ranks: bool = True) -> resources.UrgentRequest | resources.Job:
        record, spec = run.record, run.record.spec
        output_errors = map(record.output_errors.get, itertools.count())
        ranks = zip(itertools.count(), record.nodes, record.rank_states, record.exit_codes, output_errors)
        common = resources.Run(
            id=spec.id,
            user=record.user,
            state=record.state,
            requested_node_count=spec.nodes,
            nodes=record.nodes,
            argv=spec.command.argv,
            walltime_s=spec.walltime_s,
            reason=self._get_reason(run),
            submit_time=self._convert_time(record.submit_time_s),
            start_time=self._convert_optional_time(record.start_time_s),
            end_time=self._convert_optional_time(record.end_time_s),
            ranks=list(itertools.starmap(resources.Rank, ranks)) if with_ranks else [],
            ranks_per_node=spec.ranks_per_node,
            is_once=spec.is_once,
            restart_count=record.restart_count,
        )
        fields = {name: getattr(common, name) for name in common.__struct_fields__}
        if urgent := record.urgent:
            return resources.UrgentRequest(
                **fields,
                status="granted" if record.nodes else _STATUSES_WITHOUT_NODES.get(record.state, "refused"),
                secured_node_count=urgent.secured_node_count,
                deadline_time=self._convert_time(run.deadline_time_s),
                reclaimed_node_counts=dict(urgent.reclaimed_node_counts),
                estimated_waste_slot_s=round(urgent.estimated_waste_slot_s, 3),
                lost_slot_s={name: round(slot_s, 3) for name, slot_s in urgent.lost_slot_s.items()},
                is_loss_complete=_is_loss_complete(record, urgent),
                timeline=dict(urgent.timeline),
                start_after_s=urgent.spec.start_after_s,
                labels=urgent.spec.labels,
                batch_job_id=urgent.transfer.job_id if urgent.transfer else None,
            )
        planned_start_time = self._get_planned_start(run.owner)
        reservation = self._ledger.reservation
        return resources.Job(
            **fields,
            priority=spec.priority,
            planned_start_time=planned_start_time,
            reserved_nodes=sorted(reservation.nodes) if reservation and planned_start_time else [],
        )

    def list_reservations(self) -> list[resources.Reservation]:
        return []

    def list_loans(self) -> list[resources.Loan]:
        loans: dict[str, resources.Loan] = {}
        for pilot in self._ledger.running_pilots.values():
            loan_ids = {name: id for name, node in pilot.nodes.items() if (id := node.record.loan_id)}
            for name, loan_id in sorted(loan_ids.items()):
                if loan_id not in loans:
                    outcome = self._ledger.offer_outcomes.get(loan_id)
                    return_time = self._convert_time(pilot.nodes[name].record.end_time_s)
                    waiting_owner = outcome.waiting_owner if outcome else None
                    loans[loan_id] = resources.Loan(loan_id, pilot.name, [], return_time, waiting_owner)
                loans[loan_id].nodes.append(name)
        return list(loans.values())

    def list_events(self, after: int | None, limit: int, node: str | None) -> list[resources.Event]:
        """Return the first `limit` events after sequence number `after`, or the newest without it."""
        newer = itertools.takewhile(lambda e: e.sequence > (after or 0), reversed(self._ledger.events))
        matching = (event for event in newer if node is None or node in event.nodes)
        events = list(itertools.islice(matching, limit if after is None else None))[::-1][:limit]
        return list(map(self.build_event, events))

    def build_event(self, record: EventRecord) -> resources.Event:
        return resources.Event(
            record.sequence,
            self._convert_time(record.time_s),
            record.kind,
            record.owner,
            record.nodes,
            record.epoch,
            record.detail,
            record.user,
            record.work,
        )

    def build_status(self, leader_name: str) -> resources.Status:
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
            urgent_available_node_count=count_urgent_available_nodes(ledger),
            urgent_headroom_nodes=ledger.policy.get_headroom(len(ledger.nodes)),
            loaned_node_count=sum(len(pilot.list_loaned_nodes()) for pilot in ledger.running_pilots.values()),
            service_host_count=len(ledger.service_hosts),
            pilot_counts=dict(Counter(pilot.record.state for pilot in ledger.pilots.values())),
            urgent_counts=dict(Counter(record.state for record in records if record.urgent)),
            job_counts=dict(Counter(record.state for record in records if not record.urgent)),
            task_counts=dict(task_counts),
            warnings=list(self._iterate_warnings()),
            version=VERSION,
        )

    def _iterate_warnings(self) -> Iterator[str]:
        ledger = self._ledger
        if not ledger.service_hosts:
            yield f"{NO_SERVICE_HOST}. Until then no pilot starts or fails over"
        if silent_count := sum(pilot.endpoint is None for pilot in ledger.running_pilots.values()):
            yield (
                f"{silent_count} of {len(ledger.running_pilots)} running pilots have no connected process, "
                "so their task counts are not current"
            )


def _is_loss_complete(record: RunRecord, urgent: UrgentRecord) -> bool:
    """A request that was granted before release 0.4.0 has victims, and no measurement of any."""
    is_unmeasured = record.nodes and urgent.reclaimed_node_counts and not urgent.lost_slot_s
    return not (urgent.unmeasured_node_count or is_unmeasured)
