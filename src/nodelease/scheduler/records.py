"""The ledger's stored records. Every `*_time_s` is cluster time."""

from collections.abc import Mapping

import msgspec
from msgspec import Struct

from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.identifiers import OwnerKind, format_owner
from nodelease.protocol.maintenance import MaintenanceSpec
from nodelease.protocol.message import LeaseTimeouts
from nodelease.protocol.node import NodeDescription, RankUsage
from nodelease.protocol.resources import (
    Actor,
    Charge,
    JobSpec,
    PilotSpec,
    PilotState,
    RankState,
    ReservationSpec,
    RunState,
    UrgentSpec,
    Work,
)

LEDGER_PREFIX = "ledger/"
NODE_PREFIX = f"{LEDGER_PREFIX}nodes/"
# A leader loads these prefixes. Release 0.3.1 loads only the first, all of whose records it must decode.
RUN_SUMMARY_PREFIX = "ledger-summaries/"
RESERVATION_PREFIX = "ledger-reservations/"
MAINTENANCE_PREFIX = "ledger-maintenance/"
ACCOUNTING_PREFIX = "ledger-accounting/"
LOADED_PREFIX = "ledger"
CHECKPOINT_KEY = "history/checkpoint"  # Outside the ledger's prefix, which release 0.1.0 must decode.
CALL_PREFIX = "calls/"  # Outside the loaded prefixes, which release 0.4.0 must decode.
# Releases up to 0.5.0 read only version 1, which most records have. 2 marks batches.
NODE_SET_VERSION = 3
FORMAT_VERSION = 4
GRANT_KINDS = ("granted", "regrow_confirmed", "grow_confirmed", "loan_confirmed")  # Of events.
# An event of these kinds names nodes whose ownership has ended.
OWNERSHIP_END_KINDS = frozenset(("revoked", "released", "lost", "stopped", "backup_ended")) | {
    "succeeded",
    "failed",
    "interrupted",
    "cancelled",
    "preempted",
}


class StoredRecord(Struct, tag=True, omit_defaults=True, eq=False):
    @property
    def key(self) -> str:
        raise NotImplementedError


class CounterRecord(StoredRecord):
    epoch: int = 0  # The highest epoch that was issued.
    sequence: int = 0  # Orders submissions, offers and events.
    deleted_incarnation: int = 0  # The highest of any deleted pilot, whose name can be used again.
    unix_offset_s: float | None = None  # Unix time minus cluster time, as the latest leader has measured it.
    clock_shift_s: float = 0.0  # Cluster time minus event time, which failovers change.
    clock_id: int = 0  # Of the cluster time that those two refer to.
    eras: list[tuple[float, float]] = []  # For each former `clock_id`: its end in event time, and its offset.
    uncounted_s: float = 0.0  # The `ClusterClock.uncounted_s` by which the calendar's records are shifted.

    @property
    def key(self) -> str:
        return f"{LEDGER_PREFIX}counters"


class FaultReport(Struct, frozen=True):
    """A pilot of `user` has released the node as faulty."""

    user: str
    expiry_time_s: float


class NodeRecord(StoredRecord):
    name: str
    description: NodeDescription
    epoch: int = 0
    version: int = 0  # Rises when the terms of the grant or the revocation at `epoch` change.
    demand_id: str | None = None  # Of the handoff that has the node.
    claimant: str | None = None  # The same until release 0.3.1, which fails on any id but a starting owner's.
    preferred_pilot: str | None = msgspec.field(default=None, name="home")
    drain_reason: str | None = None
    drain_time_s: float = 0.0  # When a pilot loses the drained node.
    silent_since_s: float | None = None  # As in `Node`.
    is_unhealthy: bool = False  # The drain ends when the health hooks pass.
    fault_report: FaultReport | None = None  # The cause of `drain_reason`, which ends with it.
    # Each of the next two comes with a `drain_reason`, and ends with the node's holder.
    transfer: str | None = None  # The urgent request whose batch job gets the node.
    is_decommissioned: bool = msgspec.field(default=False, name="is_dismissed")
    next_drain_reason: str | None = (
        None  # Of a drain that outlasts either. `fault_report` then belongs to it.
    )
    # While the node has an owner:
    owner: str | None = None
    boot_id: str = ""
    end_time_s: float = 0.0
    loan_id: str | None = None
    loan_clock_id: int | None = None  # The `Ledger.clock_id` under which the loan's return time was stated.
    reclaim_time_s: float | None = None
    request: str | None = None  # As in `Owned`.
    # While it has none:
    signal_time_s: float = 0.0
    kill_time_s: float = 0.0
    signal_number: int = 15
    has_open_notice: bool = False

    @property
    def key(self) -> str:
        return NODE_PREFIX + self.name


class NodeSetRecord(StoredRecord):
    """The state of several nodes, which replaces that of their `NodeRecord`s and of earlier sets."""

    sequence: tuple[int, int]  # The term, and a number within it.
    state: NodeRecord  # Without a name, a description and the fields that follow.
    names: list[str]
    boot_ids: list[str] = []  # Like the next, it is empty or has an item for each name.
    preferred_pilots: list[str | None] = []

    @property
    def key(self) -> str:
        return f"{LEDGER_PREFIX}node-sets/{self.sequence[0]}.{self.sequence[1]}"


class Incarnation(Struct, frozen=True):
    number: int
    service_host: str
    boot_id: str
    since_time_s: float  # When it was started or, for a predecessor, replaced.


class Meter(Struct, omit_defaults=True, gc=False):
    """The charge of an open allocation until `time_s`, from when it has `node_count` nodes."""

    start_time_s: float
    time_s: float
    node_count: int = 0
    node_s: float = 0.0
    charged_node_s: float = 0.0
    credited_node_s: float = 0.0
    killed_slot_s: float = 0.0  # The `reclaimed_slot_s` of a pilot up to which it is credited.
    slots_per_node: float = 1.0
    grant_times_s: dict[int, float] = {}  # Of a pilot, by epoch.
    creditable_node_s: float = 0.0  # The charged time of the ended grants whose losses are not credited yet.
    charge_factor: float = 1.0  # At its first grant.
    sequence: int = 0  # It includes the `node_counts` of the events up to this one.


class ChargedNotice(Struct, omit_defaults=True, eq=False):
    """The notice of nodes that their pilot's user has given up."""

    account: str
    start_time_s: float
    charge_factor: float
    nodes: list[str]  # Those whose notice is open.
    node_s: float = 0.0  # Of the others.


class PilotRecord(StoredRecord):
    user: str
    queue_id: str
    secret: bytes  # The key of its grants' credentials.
    spec: PilotSpec
    sequence: int
    state: PilotState
    start_time_s: float | None = None
    end_time_s: float | None = None
    reason: str | None = None
    due_time_s: float | None = None  # Of its nodes, from which its planned start follows.
    is_restricted: bool = False  # A user submitted it, so it leaves the headroom whatever its size.
    account: str = ""
    meter: Meter | None = None
    charged_notices: list[ChargedNotice] = []
    needs_process: bool = True
    incarnation_number: int = 0
    incarnation: Incarnation | None = None
    predecessors: list[Incarnation] = []  # Replaced, and not proven dead.
    lease_timeouts: LeaseTimeouts | None = None  # The longest of any leader since its submission.
    task_counts: dict[str, int] = {}
    killed_slot_s: float = 0.0
    completed_slot_s: float = 0.0
    worker_slot_s: float = 0.0
    killed_worker_count: int = 0
    reclaimed_slot_s: float = 0.0  # `killed_slot_s` without what its own tasks have preempted.
    wait_reason: str = ""
    start_call_ids: list[str] = []  # Of the latest calls that have queued it. A retry of one starts nothing.
    closed_time_s: float = 0.0  # When its process was last ended for lack of use.
    is_deleted: bool = False  # Its data is being deleted, and then this record is.
    deleted_by: Actor | None = None  # Who has last asked for that. None if its retention has ended.
    is_urgent: bool = False  # An urgent request starts it, so it is never in the queue.
    has_final_counts: bool = False  # Its latest process has confirmed `task_counts` under a seal, and ended.
    unobserved_since_s: float | None = None  # Set while its process is replaced, or silent since an election.

    @property
    def key(self) -> str:
        return f"{LEDGER_PREFIX}pilots/{self.spec.name}"


class TransferRecord(Struct, omit_defaults=True):
    """The part of an urgent request whose command is a batch script."""

    job_id: str | None = None
    nodes: list[str] = []  # Committed. They become the run's `nodes` when the job has started.
    is_cancelled: bool = False
    excluded_nodes: list[str] = []  # As in `ScriptRequirements`, like the next.
    min_node_count: int = 0


class PilotRequest(Struct, omit_defaults=True):
    """The part of an urgent request whose grant goes to a pilot."""

    name: str
    max_nodes: int | None = None  # For a resize, as is the next.
    lost_nodes: list[str] = []  # The firm nodes that are quarantined while it is pending, which it replaces.
    version: tuple[int, int] | None = None  # Of the first `Allocation` that has the grant.


class UrgentRecord(Struct, omit_defaults=True):
    """The part of a run that only an urgent request has."""

    spec: UrgentSpec
    secured_node_count: int = 0
    reclaimed_node_counts: dict[str, int] = {}
    estimated_waste_slot_s: float = 0.0
    timeline: dict[str, float] = {}
    transfer: TransferRecord | None = None
    clock_id: int = 0  # Of the cluster time from which the deadline counts.
    lost_slot_s: dict[str, float] = {}  # By pilot.
    unmeasured_node_count: int = 0  # Fenced for this request, and not in `lost_slot_s` yet.
    # Of the `killed` ranks, those whose node never reported a start. If all were lost before that, all.
    unconfirmed_start_count: int = 0
    # The nodes that it was granted from reservations that are scarcer than its own. None means up to all.
    scarce_node_count: int | None = None
    checks_program: bool = False
    pilot: PilotRequest | None = None
    preempted_jobs: list[str] = []
    has_excused_ranks: bool = False  # It is granted, because each rank that had not started had a lost node.


class RankFailure(Struct, frozen=True, omit_defaults=True):
    time_s: float  # When it was reported. For a loss: the earliest time at which it may have happened.
    description: str
    state: RankState | None = None  # None if the node's other ranks had not ended yet.
    agent_time_s: float | None = None  # When it happened by its agent's report, which an outage can delay.
    # The ranks whose nodes are not known to have reported since `time_s`. None means all of them.
    silent_ranks: tuple[int, ...] | None = None


class RunRecord(StoredRecord):
    """An urgent request or a batch job: one command on each of its nodes."""

    user: str
    spec: JobSpec
    sequence: int
    state: RunState
    submit_time_s: float  # For an urgent request: the client's first send.
    urgent: UrgentRecord | None = None
    account: str = ""
    meter: Meter | None = None
    start_time_s: float | None = None
    end_time_s: float | None = None
    reason: str | None = None
    due_time_s: float | None = None  # Of its nodes, from which its planned start follows.
    is_restricted: bool = False  # A user submitted it, so it leaves the headroom whatever its size.
    nodes: list[str] = []  # By rank, as are the next two.
    rank_states: list[RankState] = []
    exit_codes: list[int | None] = []
    output_errors: dict[int, str] = {}  # By rank.
    content_digest: bytes = b""  # Of the submission, to which a retry is compared.
    call_id: str = ""  # Of the call that submitted it, whose copies are no replays.
    is_id_shared: bool = False  # Another user's run had the id first, so `owner` names the user too.
    secret: bytes = b""  # From which the key of its steps is derived.
    is_world: bool = False  # Its ranks have formed an MPI world, so they end together.
    first_failure: RankFailure | None = None  # Since the latest start.
    restart_count: int = 0
    preemption_count: int = 0  # A part of `restart_count`, which `spec.restarts` does not limit.
    preempting_owner: str | None = None  # The request for which its ranks are being stopped.
    released_ranks: set[int] = set()  # Their user has given their nodes back, so their end is no failure.
    restart_time_s: float | None = None  # When it last became a demand again.
    generation_base: int = 0  # At its submission. A restore by 0.4.0 repeats values of `sequence`.
    start_generation_bases: dict[int, int] = {}  # By restart, of the starts that followed a restore.
    epoch: int = 0  # Of its latest start. Up to 0.4.0 it is 0.
    lost_epochs: dict[str, int] = {}  # By node, of the fences that let a lost rank run until the walltime.
    is_interrupted: bool = False  # As in `NodeReport`, on any node since the latest start.
    kill_reasons: dict[str, set[int]] = {}  # The ranks that have reported each.
    log_sizes_bytes: dict[int, int] = {}  # By rank, of those whose agents have reported one.
    usages: dict[int, RankUsage] = {}  # Likewise.
    syncing_ranks: dict[str, int] = {}  # By node, the ended ranks whose logs are awaited.
    blockers: list[str] = []  # The owners for whose success a job waits, or the array that holds it back.
    array_owner: str | None = None  # Of a job in an array. That has its command.
    array_index: int = 0
    array_counts: dict[str, int] = {}  # Of an array: its jobs that have ended, by state.

    @property
    def is_blocked(self) -> bool:
        """Whether the plan ignores it."""
        return bool(self.blockers) or self.spec.array is not None

    @property
    def number(self) -> int:
        """No other run has it, also after a restore."""
        return self.generation_base + self.sequence

    @property
    def reported_state(self) -> RunState:
        """An interrupted run is stored as "failed", which a scheduler of 0.5.0 can decode."""
        is_exit_clean = self.state == "failed" and self.first_failure is None
        return "interrupted" if is_exit_clean and self.is_interrupted else self.state

    @property
    def kind(self) -> OwnerKind:
        return "urgent" if self.urgent else "job"

    @property
    def owner(self) -> str:
        return format_owner(self.kind, f"{self.spec.id}@{self.user}" if self.is_id_shared else self.spec.id)

    @property
    def needs_restart(self) -> bool:
        is_lost = self.first_failure is not None and self.first_failure.state == "lost"
        # An agent reports no exit that follows its own signal. Under `is_once`, the first node's exit may
        # follow the signal to a step on another node, whose state is never "exited".
        is_preempted = self.preempting_owner is not None and any(s != "exited" for s in self.rank_states)
        return is_preempted or (is_lost and self.may_restart)

    @property
    def may_restart(self) -> bool:
        """Whether the loss of a node would restart it."""
        return self.restart_count - self.preemption_count < self.spec.restarts

    @property
    def key(self) -> str:
        return f"{LEDGER_PREFIX}runs/{self.owner}"


class RunSummary(Struct, frozen=True, array_like=True, gc=False):
    owner: str  # Without the user.
    user: str
    state: RunState
    content_digest: bytes
    is_interrupted: bool = False


class RunSummaryRecord(StoredRecord):
    """What remains of some runs whose `RunRecord` is deleted."""

    sequence: int
    summaries: list[RunSummary]
    digests: bytes = b""  # Concatenated, of runs whose summaries are deleted. `summaries` is then empty.

    @property
    def key(self) -> str:
        return f"{RUN_SUMMARY_PREFIX}{self.sequence:016d}"


class ReservationRecord(StoredRecord):
    spec: ReservationSpec
    sequence: int
    start_time_s: float

    @property
    def end_time_s(self) -> float:
        return self.start_time_s + self.spec.duration_s

    @property
    def demand_id(self) -> str:
        return f"reservation:{self.spec.name}"

    @property
    def key(self) -> str:
        return f"{RESERVATION_PREFIX}{self.spec.name}"


class AccountRecord(StoredRecord):
    name: str
    members: list[str] = []
    node_hours: float | None = None
    share: float = 1.0
    closed_node_s: float = 0.0  # The charges of its ended allocations.

    @property
    def key(self) -> str:
        return f"{ACCOUNTING_PREFIX}accounts/{self.name}"


class ShareRecord(StoredRecord):
    node_s: dict[str, float] = {}  # By share key: the charges of ended allocations, decayed until `time_s`.
    time_s: float = 0.0

    @property
    def key(self) -> str:
        return f"{ACCOUNTING_PREFIX}shares"


class MaintenanceRecord(StoredRecord):
    spec: MaintenanceSpec
    start_time_s: float
    end_time_s: float
    has_started: bool = False  # Its event is recorded.

    @property
    def key(self) -> str:
        return f"{MAINTENANCE_PREFIX}{self.spec.name}"


class OfferRecord(StoredRecord):
    """The outcome of an accepted offer. A node of any other offer was rescinded."""

    id: str
    sequence: int
    pilot: str
    confirmed: list[str]
    waiting_owner: str | None = None

    @property
    def key(self) -> str:
        return f"{LEDGER_PREFIX}offers/{self.id}"


class EventRecord(StoredRecord):
    sequence: int
    time_s: float
    kind: str
    owner: str | None = None
    nodes: list[str] = []
    epoch: int | None = None
    detail: str = ""
    user: str | None = None
    work: Work | None = None
    overdue_s: dict[str, float] = {}
    notice_s: float = 0.0
    actor: Actor | None = None
    node_counts: dict[str, int] = {}  # By owner: the new counts of the meters that this commit does not save.
    charge: Charge | None = None
    clock_shift_s: float = 0.0  # That of the `CounterRecord` at `time_s`.

    @property
    def key(self) -> str:
        return f"{LEDGER_PREFIX}events/{self.sequence:016d}"


class CheckpointRecord(StoredRecord):
    data: bytes  # The encoded `History` before the oldest `EventRecord`.

    @property
    def key(self) -> str:
        return CHECKPOINT_KEY


class CallRecord(StoredRecord):
    """The receipt of a client's call that has changed the ledger."""

    digest: str
    sequence: int  # Among the receipts.
    result: bytes  # JSON. It is null if a retry is answered from the present state.
    queue_id: str = ""  # Of the pilot that the call deletes.

    @property
    def key(self) -> str:
        return CALL_PREFIX + self.digest


Record = (
    CallRecord
    | CheckpointRecord
    | CounterRecord
    | NodeRecord
    | NodeSetRecord
    | PilotRecord
    | RunRecord
    | RunSummaryRecord
    | ReservationRecord
    | MaintenanceRecord
    | AccountRecord
    | ShareRecord
    | OfferRecord
    | EventRecord
)

_VERSION_BYTES = {version: bytes([version]) for version in (1, NODE_SET_VERSION, FORMAT_VERSION)}
_ENCODER = msgspec.msgpack.Encoder()
_DECODER: msgspec.msgpack.Decoder[Record] = msgspec.msgpack.Decoder(Record)


def encode_record(record: Record) -> bytes:
    """No earlier release may lead with a pilot's open request, for which it would start a command."""
    version = NODE_SET_VERSION if type(record) is NodeSetRecord else 1
    if type(record) is RunRecord and record.urgent and record.urgent.pilot:
        version = FORMAT_VERSION if record.state in ("starting", "running") else 1
    return _VERSION_BYTES[version] + _ENCODER.encode(record)


def decode_records(values: Mapping[str, bytes]) -> list[Record]:
    for key, value in values.items():
        if value[:1] not in _VERSION_BYTES.values():
            raise NodeleaseError(
                f"ledger record {key!r} has format version {value[0]}, and this release reads "
                f"up to {FORMAT_VERSION}; upgrade nodelease"
            )
    return [_DECODER.decode(value[1:]) for value in values.values()]
