"""The bridge's decisions: each names one method of `BatchSystem` and holds its arguments."""

from dataclasses import dataclass, field

from nodelease.integrations.slurm.batch_system import NodeOrder, Window
from nodelease.protocol.pool import StartLimit, Transfer


@dataclass(frozen=True)
class ListJobs:
    recorded_keys: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class ListWindows:
    pass


@dataclass(frozen=True)
class ListNodeTypes:
    pass


@dataclass(frozen=True)
class ReadPolicy:
    pass


@dataclass(frozen=True)
class FindWaitingJobs:
    pass


@dataclass(frozen=True)
class AcquireNodes:
    order: NodeOrder


@dataclass(frozen=True)
class SubmitHolders:
    count: int
    excluded_nodes: frozenset[str] = frozenset()
    key: str = ""


@dataclass(frozen=True)
class SubmitLoans:
    count: int
    time_limit_s: float
    window: Window


@dataclass(frozen=True)
class SubmitTransfer:
    transfer: Transfer
    start_within_s: float


@dataclass(frozen=True)
class ReadRequirements:
    job_id: str
    transfer: Transfer


@dataclass(frozen=True)
class RefuseScript:
    key: str


@dataclass(frozen=True)
class DeleteScripts:
    keys: list[str]


@dataclass(frozen=True)
class ReleaseJob:
    job_id: str
    nodes: list[str]
    other_nodes: list[str]
    # For `cancel_jobs`, directly afterwards. The batch system would otherwise preempt them one by one.
    holder_ids: list[str]
    key: str
    start_limits: dict[str, StartLimit] | None = None


@dataclass(frozen=True)
class CancelJobs:
    job_ids: list[str]
    is_waiting_only: bool


Call = (
    ListJobs
    | ListWindows
    | ListNodeTypes
    | ReadPolicy
    | FindWaitingJobs
    | AcquireNodes
    | SubmitHolders
    | SubmitLoans
    | SubmitTransfer
    | ReadRequirements
    | RefuseScript
    | DeleteScripts
    | ReleaseJob
    | CancelJobs
)
