"""Checks of what the store has committed against what pilots were told and what runs on the nodes."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from nodelease.protocol.allocation import Accept, OfferOutcome, PilotToScheduler, Release
from nodelease.scheduler.records import (
    LOADED_PREFIX,
    NODE_PREFIX,
    EventRecord,
    NodeRecord,
    NodeSetRecord,
    OfferRecord,
    PilotRecord,
    RunRecord,
    decode_records,
    encode_record,
)
from tests.simulation.faults.event_loop import EventLoop
from tests.simulation.faults.evidence import Execution, ViolationError
from tests.simulation.faults.window_checker import WindowChecker

GrantKey = tuple[str, int]  # (node, epoch)


class LedgerChecker:
    def __init__(
        self,
        loop: EventLoop,
        counts: Counter[str],
        occupants: Mapping[str, list[Execution]],
        return_margin_s: float,
    ) -> None:
        self._return_margin_s = return_margin_s
        self.owners: dict[GrantKey, str] = {}  # Every committed grant.
        self.grant_times_s: dict[GrantKey, float] = {}
        self.fence_times_s: dict[GrantKey, float] = {}
        self.boot_ids: dict[GrantKey, str] = {}
        self.return_times_s: dict[GrantKey, float] = {}  # Of loans, in true time.
        # The earliest times that a committed revocation of the grant has stated, in true time.
        self.signal_times_s: dict[GrantKey, float] = defaultdict(lambda: math.inf)
        self.kill_times_s: dict[GrantKey, float] = defaultdict(lambda: math.inf)
        # What allows a loan or a command to end early.
        self.abandoned_grants: set[GrantKey] = set()  # Released by the pilot, or ended by the agent.
        self.dead_boot_ids: set[str] = set()
        self.cancelled_owners: set[str] = set()
        self.may_stop_command: Callable[[Execution], bool] = lambda _: False
        self.lost_nodes: dict[str, set[str]] = defaultdict(
            set
        )  # By owner: those that its events name as lost.
        self.pilot_grants: dict[str, set[GrantKey]] = defaultdict(set)  # By the request that made them firm.
        self.released_grants: set[GrantKey] = set()  # Of commands, given back by their users.
        self.window_grants: set[GrantKey] = set()  # Of pilots, committed until a maintenance window.
        self.preemption_counts = Counter[str]()  # By job.
        self.preempted_grants: set[GrantKey] = set()
        self._records: dict[str, PilotRecord | RunRecord] = {}  # By owner.
        self.values: dict[str, bytes] = {}  # What a load must yield, by the keys of the records.
        self.stored_nodes: dict[str, NodeRecord] = {}  # What it must yield of each node.
        self.windows = WindowChecker(counts)
        self._loop, self._counts, self._occupants = loop, counts, occupants
        self._nodes: dict[str, NodeRecord] = {}
        self._latest_grants: dict[str, GrantKey] = {}  # By node.
        self._confirmed_nodes: dict[str, list[str]] = {}  # By offer id, as are the next two.
        self._accepted_nodes: dict[str, set[str]] = defaultdict(set)
        self._rescinded_nodes: dict[str, set[str]] = defaultdict(set)

    def record_commit(
        self, puts: Mapping[str, bytes], deleted_keys: list[str], cluster_offset_s: float
    ) -> None:
        """Take the changes before `BatchLog`. `cluster_offset_s` is cluster time minus true time."""
        for key in deleted_keys:
            self.values.pop(key, None)
            self.windows.record_deletion(key, self._loop.now_s)
            self.stored_nodes.pop(key.removeprefix(NODE_PREFIX), None)
        rewritten_keys = puts.keys() & self.values.keys()
        self.values |= {key: value for key, value in puts.items() if key.startswith(LOADED_PREFIX)}
        self.windows.record_commit(records := decode_records(puts), self._loop.now_s, cluster_offset_s)
        previous_records, previous_nodes = dict(self._records), dict(self._nodes)
        self._records |= {record.owner: record for record in records if isinstance(record, RunRecord)}
        self._records |= {f"pilot:{r.spec.name}": r for r in records if isinstance(r, PilotRecord)}
        for record in records:
            if isinstance(record, EventRecord) and record.kind == "preempted":
                self._record_preemption(record, previous_records)
        for record in records:
            self._loop.log("store", record)
            if isinstance(record, NodeRecord):
                self._record_node(record, cluster_offset_s)
            elif isinstance(record, NodeSetRecord):
                self._counts["rewritten_node_sets" if record.key in rewritten_keys else "node_sets"] += 1
                self._record_node_set(record, cluster_offset_s)
            elif isinstance(record, OfferRecord):
                self._record_confirmation(record)
            elif isinstance(record, EventRecord) and record.kind in ("lost", "restarted"):
                self.lost_nodes[record.owner or ""].update(record.nodes)
        for name, previous in previous_nodes.items():
            if previous.request and (node := self._nodes[name]).epoch == previous.epoch and not node.request:
                self._check_demotion(previous)

    def _record_preemption(
        self, event: EventRecord, previous_records: Mapping[str, PilotRecord | RunRecord]
    ) -> None:
        owner, request_owner = event.owner or "", event.detail.removeprefix("for ")
        request = previous_records.get(request_owner) or self._records[request_owner]
        if not self._records[owner].spec.is_preemptible or request.state not in ("starting", "running"):
            raise ViolationError("job_preemption", f"{event} serves {request}")
        self._counts["preempted_jobs"] += 1
        self.preemption_counts[owner] += 1
        self.preempted_grants.update(self._latest_grants[name] for name in event.nodes)

    def _check_demotion(self, previous: NodeRecord) -> None:
        if self._is_still_firm(previous):
            raise ViolationError("firm_pilot", f"{previous} has become reclaimable")

    def record_pilot_message(self, message: PilotToScheduler) -> None:
        if isinstance(message, Release):
            self.abandoned_grants.update(message.nodes.items())
        elif isinstance(message, Accept):
            self._accepted_nodes[message.offer_id].update(message.nodes)

    def record_offer_outcome(self, outcome: OfferOutcome) -> None:
        confirmed = self._confirmed_nodes.get(outcome.offer_id, [])
        if outcome.confirmed != confirmed or set(outcome.rescinded).intersection(confirmed):
            raise ViolationError("offer_outcome", f"a pilot got {outcome}, and the store has {confirmed=}")
        self._rescinded_nodes[outcome.offer_id].update(outcome.rescinded)
        self._counts["rescinded_nodes"] += len(outcome.rescinded)

    def _record_confirmation(self, offer: OfferRecord) -> None:
        accepted, rescinded = self._accepted_nodes[offer.id], self._rescinded_nodes[offer.id]
        if offer.id in self._confirmed_nodes or not set(offer.confirmed) <= accepted - rescinded:
            raise ViolationError(
                "offer_outcome", f"{offer} follows accepted={sorted(accepted)}, rescinded={sorted(rescinded)}"
            )
        self._confirmed_nodes[offer.id] = offer.confirmed
        self._counts["confirmed_nodes"] += len(offer.confirmed)

    def _record_node_set(self, node_set: NodeSetRecord, cluster_offset_s: float) -> None:
        boot_ids, pilots = iter(node_set.boot_ids), iter(node_set.preferred_pilots)
        for name in node_set.names:
            record = replace(node_set.state, name=name, description=self.stored_nodes[name].description)
            record.boot_id, record.preferred_pilot = next(boot_ids, ""), next(pilots, None)
            if encode_record(record) != encode_record(self.stored_nodes[name]):
                self._record_node(record, cluster_offset_s)

    def _record_node(self, record: NodeRecord, cluster_offset_s: float) -> None:
        key, previous = (record.name, record.epoch), self._nodes.get(record.name)
        self._nodes[record.name] = self.stored_nodes[record.name] = record
        if previous is not None:
            if record.epoch < previous.epoch or (
                record.epoch == previous.epoch and record.owner != previous.owner
            ):
                raise ViolationError("epoch_order", f"{record} follows {previous}")
            if previous.owner is not None:
                self._check_firm_ownership(previous, record)
        if record.owner is not None:
            self.owners[key], self._latest_grants[record.name] = record.owner, key
            self.boot_ids[key] = record.boot_id
            window_start_s = record.end_time_s + self._return_margin_s
            is_reclaimable = record.owner.startswith("pilot:") and not (record.loan_id or record.request)
            if is_reclaimable and self.windows.has_start_time(record.name, window_start_s):
                self.window_grants.add(key)
            if record.request is not None:
                self.pilot_grants[record.request].add(key)
            self.grant_times_s.setdefault(key, self._loop.now_s)
        elif (revoked := self._latest_grants.get(record.name)) is not None:
            self.fence_times_s.setdefault(revoked, self._loop.now_s)
            signal_times_s, kill_times_s = self.signal_times_s, self.kill_times_s
            signal_times_s[revoked] = min(signal_times_s[revoked], record.signal_time_s - cluster_offset_s)
            kill_times_s[revoked] = min(kill_times_s[revoked], record.kill_time_s - cluster_offset_s)
        if record.loan_id is not None and (previous is None or previous.loan_id != record.loan_id):
            self._counts["loan_extensions" if key in self.return_times_s else "loaned_nodes"] += 1
            self.return_times_s[key] = record.end_time_s - cluster_offset_s

    def _is_still_firm(self, previous: NodeRecord) -> bool:
        """Return False if its request is refused, or its pilot has shrunk to its other firm nodes."""
        request, pilot = self._records[previous.request or ""], self._records[previous.owner or ""]
        count = sum(node.owner == previous.owner and bool(node.request) for node in self._nodes.values())
        return (bool(request.nodes) or request.state == "starting") and count < pilot.spec.nodes

    def _check_firm_ownership(self, previous: NodeRecord, record: NodeRecord) -> None:
        """A loan and a running command keep their end time, unless their owner or their node gives up."""
        if record.epoch == previous.epoch:
            end_time_s = record.reclaim_time_s or record.end_time_s
        else:
            end_time_s = record.signal_time_s
        if (
            end_time_s >= previous.end_time_s
            or previous.owner in self.cancelled_owners
            or previous.boot_id in self.dead_boot_ids
            or (previous.name, previous.epoch) in self.abandoned_grants
            or (previous.name, previous.epoch) in self.released_grants
            or (previous.name, previous.epoch) in self.preempted_grants
        ):
            return
        if previous.request is not None and self._is_still_firm(previous):
            raise ViolationError("firm_pilot", f"{record} follows {previous}")
        if previous.loan_id is not None:
            raise ViolationError("firm_loan", f"{record} follows {previous}")
        for execution in self._occupants[record.name]:
            is_command = execution.is_running and not execution.is_task and execution.epoch == previous.epoch
            if is_command and not self.may_stop_command(execution):
                raise ViolationError(
                    "firm_command", f"{execution} is running, and {record} follows {previous}"
                )
