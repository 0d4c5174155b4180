"""Bodies of `POST /v1/pool/sync`, the one call of the bridge to a batch system.

Both state a complete state, so a repeated or lost call is harmless. Every `*_s` is a duration.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import force_setattr

from nodelease.protocol.limits import Count, ShortText, truncate_text
from nodelease.protocol.message import Command
from nodelease.protocol.resources import Spec

# held:    submitted, and unable to start until the bridge releases it.
# refused: it has not started, and never will.
# unknown: the batch system no longer knows the job, which may have started.
TransferState = Literal["held", "running", "succeeded", "failed", "refused", "unknown"]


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


class PoolReport(Spec, frozen=True, kw_only=True):
    bridge_id: ShortText  # Random for each start.
    version: int | None = None  # Of the last `PoolState`. None replaces any other bridge.
    released_holder_ids: list[str] = []  # Their agents exit as soon as the nodes are clean.
    # By node: a holder that no longer runs there. A controller that crashed may start one id again elsewhere.
    ended_holder_ids: dict[str, str] = {}
    transfers: list[TransferReport] = []
    node_groups: list[NodeGroup] | None = None  # The nodes on which holders can run, once they are known.
    warnings: Annotated[list[ShortText], Meta(max_length=16)] = []  # Why the pool lacks nodes.


class PoolNode(Struct, frozen=True):
    name: str
    holder_id: str
    # surplus: it runs nothing, and nobody needs it. leaving: decommissioned, or set aside for a transfer.
    state: Literal["used", "surplus", "leaving", "unreachable"]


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


class PoolState(Struct, frozen=True, kw_only=True):
    version: int  # Changes with `transfers`. A call waits until it differs from the report's.
    missing_node_count: int | None  # None while a new leader has not heard from all nodes.
    nodes: list[PoolNode]
    transfers: list[Transfer]
    shortages: list[NodeShortage] = []  # In addition to `missing_node_count`.
