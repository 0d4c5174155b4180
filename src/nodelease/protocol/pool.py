"""Bodies of `POST /v1/pool/sync`, the one call of the bridge to a batch system.

Both state a complete state, so a repeated or lost call is harmless. Every `*_s` is a duration.
"""

from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct
from msgspec.structs import force_setattr

from nodelease.protocol.limits import Count, ShortText, truncate_text
from nodelease.protocol.message import Command
from nodelease.protocol.resources import Duration, Spec

# held:    submitted, and unable to start until the bridge releases it.
# refused: it has not started, and never will.
# unknown: the batch system no longer knows the job, which may have started.
TransferState = Literal["held", "running", "succeeded", "failed", "refused", "unknown"]

# In the `unavailable` answer to a reservation that is not decided yet. The caller repeats the call.
AWAITED_NODES_MESSAGE = "the reservation waits for the batch system"


class ScriptRequirements(Spec, frozen=True, kw_only=True):
    """What a held job needs of its nodes, besides the constraints of the request."""

    excluded_nodes: list[str] = []  # The batch system would not start it on these.
    min_node_count: Count = 0


class TransferReport(Spec, frozen=True, kw_only=True):
    key: str
    state: TransferState
    job_id: ShortText | None = None
    reason: str | None = None
    requirements: ScriptRequirements = ScriptRequirements()  # Of a held job.
    has_ended_before_cancellation: bool = False

    def __post_init__(self) -> None:
        force_setattr(self, "reason", self.reason and truncate_text(self.reason))


class NodeType(Spec, frozen=True, kw_only=True):
    """What a node of the batch system has. The fields are those of a `NodeDescription`."""

    slots: Count = 1
    memory_mb: Count = 0
    gpus: Count = 0
    labels: dict[str, str] = {}


class NodeGroup(Spec, frozen=True, kw_only=True):
    key: ShortText
    node_type: NodeType
    node_count: Count


class NodeShortage(Struct, frozen=True):
    """Missing nodes that only some of the groups can supply."""

    group_keys: tuple[str, ...]
    node_count: int


class GuaranteeTerms(Spec, frozen=True, kw_only=True):
    """The batch system has holders that no job preempts, and that get nodes before any waiting job."""

    max_lifetime_s: Duration  # Of one that starts now.
    lead_s: Duration | None  # Every job of the batch system ends within this time. None: there is no limit.


class Maintenance(Spec, frozen=True, kw_only=True):
    """The batch system needs these nodes back in `remaining_s`."""

    nodes: list[str]
    remaining_s: Duration


class Acquisition(Struct, frozen=True, kw_only=True):
    """Guaranteed holders that the pool lacks."""

    key: str
    # standing: holders wait for any nodes, for as long as it takes.
    # deadline: all of the nodes are free within `remaining_s`, or no job is preempted.
    # query:    whether holders that are submitted in `start_after_s` would have them within `remaining_s`.
    kind: Literal["standing", "deadline", "query"]
    node_count: int
    lifetime_s: float
    remaining_s: float = 0.0
    start_after_s: float = 0.0
    group_keys: tuple[str, ...] | None = None  # None: a node of any type.
    excluded_nodes: list[str] = []
    script_nodes: list[str] = []  # If there are any, the holders follow an urgent script on these.
    is_stored: bool = True  # False for a reservation that is not accepted yet, which a failover forgets.


class AcquisitionReport(Spec, frozen=True, kw_only=True):
    """The batch system's answer for `node_count` nodes: those that it frees, or why it cannot."""

    key: ShortText
    node_count: Count
    nodes: list[str] = []
    refusal: str | None = None

    def __post_init__(self) -> None:
        force_setattr(self, "refusal", self.refusal and truncate_text(self.refusal))


class PoolReport(Spec, frozen=True, kw_only=True):
    bridge_id: ShortText  # Random for each start.
    version: int | None = None  # Of the last `PoolState`. None replaces any other bridge.
    released_holder_ids: list[str] = []  # Their agents exit as soon as the nodes are clean.
    # By node: a holder that no longer runs there. A controller that crashed may start one id again elsewhere.
    ended_holder_ids: dict[str, str] = {}
    transfers: list[TransferReport] = []
    node_groups: list[NodeGroup] | None = None  # The nodes on which holders can run, once they are known.
    warnings: Annotated[list[ShortText], Meta(max_length=16)] = []  # Why the pool lacks nodes.
    # Of a new ordinary holder. It is None until the bridge has read it, and the next two.
    max_lifetime_s: Duration | None = None
    guarantee: GuaranteeTerms | None = None
    maintenances: list[Maintenance] = []
    guarantee_defect: ShortText | None = None  # Why `guarantee` is None.
    acquisitions: list[AcquisitionReport] = []


class PoolNode(Struct, frozen=True):
    name: str
    holder_id: str
    # surplus: it runs nothing, and nobody needs it. leaving: decommissioned, or set aside for a transfer.
    state: Literal["used", "surplus", "leaving", "unreachable"]
    is_spare: bool = False  # A guaranteed holder that only a pilot needs.


class StartLimit(NamedTuple):
    """The latest start of a script, on the monotonic clock of one of its nodes."""

    kernel_boot_id: str  # Of the boot to which that clock belongs. Empty if it is unknown.
    time_s: float


class Transfer(Struct, frozen=True, kw_only=True):
    """An open urgent request whose command is a batch script."""

    key: str  # Unique over the life of the cluster.
    user: str
    command: Command
    node_count: int
    walltime_s: float
    remaining_s: float  # Until the deadline.
    job_id: str | None  # The only job that may be released for it.
    nodes: list[str]  # Set once they are clean and committed to it.
    is_started: bool
    is_cancelled: bool
    has_unsaved_results: bool = (
        False  # The end of the nodes' holders would lose them, and there is time to wait.
    )
    min_node_count: int = 0  # 0: `node_count`.
    start_after_s: float = 0.0
    candidate_nodes: list[str] = []  # Until the commit, those that it could get. The likeliest are first.
    start_limits: dict[str, StartLimit] | None = None  # For those of `nodes` whose clocks are known.


class PoolState(Struct, frozen=True, kw_only=True):
    version: int  # Changes with `transfers`. A call waits until it differs from the report's.
    missing_node_count: int | None  # None while a new leader has not heard from all nodes.
    nodes: list[PoolNode]
    transfers: list[Transfer]
    shortages: list[NodeShortage] = []  # In addition to `missing_node_count`.
    drained_nodes: list[str] = []  # They get no holder.
    acquisitions: list[Acquisition] | None = None  # None: this scheduler asks for no guaranteed holders.
    # Of preemptible holders that no acquisition has yet and that a request may empty, the cheapest first.
    replaceable_nodes: list[str] = []
    acquired_nodes: list[str] = []  # The batch system is freeing them for an acquisition.
