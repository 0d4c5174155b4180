"""Bodies of the allocation API, which keeps the workers of another pilot system on a pilot's nodes.

Every `*_s` is a duration, counted from when the body is sent.
"""

from typing import Annotated

from msgspec import Meta, Struct

from nodelease.protocol.allocation import OfferKind
from nodelease.protocol.durations import MAX_DURATION_S
from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.resources import Duration, PositiveDuration, Spec
from nodelease.protocol.tasks import Count

REPORT_INTERVAL_S = 0.5
REPORT_TIMEOUT_S = 5.0  # Without a report for this long, a program's costs and its say on offers lapse.

SUCCESS_REASON = "its workers have succeeded"  # Of a pilot that `until_success` has ended.

Slots = Annotated[int, Meta(ge=1, le=2**20)]
PoolId = Annotated[str, Meta(pattern="^[A-Za-z0-9_-]{1,64}$")]
Version = tuple[int, int]  # (the pilot's incarnation, a counter)


class WorkerPoolSpec(Spec, frozen=True, kw_only=True):
    id: PoolId  # Chosen by the client, so that a retry is the same pool.
    command: tuple[str, ...]
    working_directory: str = "/"
    environment: dict[str, str] = {}
    slots: Slots | None = None  # For each worker. None is one worker with all resources of its node.
    memory_mb: Count = 0
    gpus: Count = 0
    worker_count: Count | None = None  # None fills every node that the pilot may hold.
    min_loan_s: PositiveDuration = 60.0  # No worker starts on a loan with less time left.
    # The pool ends this long after its last report. With None, it ends with the pilot.
    lease_s: Annotated[float, Meta(ge=REPORT_TIMEOUT_S, le=MAX_DURATION_S)] | None = None
    answers_offers: bool = False
    inheritance: Inheritance | None = None
    # A worker that exits with 0 is not replaced, and no further node gets one. The pilot ends after the last.
    until_success: bool = False
    first_task_id: int = 0  # Set by the pilot. No worker of this pool has a lower id.


class WorkerPoolSelection(Spec, frozen=True, kw_only=True):
    id: PoolId


class Work(Spec, frozen=True, kw_only=True):
    """One item that a worker is running."""

    elapsed_s: Duration
    remaining_s: Duration | None = None  # An estimate. A reclaim may wait for the item to end.
    slots: Slots = 1


class WorkerCost(Spec, frozen=True, kw_only=True):
    """What is lost if one worker is killed."""

    worker_id: int
    work: Annotated[list[Work], Meta(max_length=2**14)] = []
    penalty_s: Annotated[float, Meta(ge=0)] = 0.0  # Further slot-seconds, such as for data that it holds.


class WorkerPoolReport(Spec, frozen=True, kw_only=True):
    """Renews the pool's lease."""

    id: PoolId
    sequence: Count  # A report below the highest one so far changes nothing.
    worker_count: Count | None = None
    costs: list[WorkerCost] = []  # Changed workers only; all of them after a change of the incarnation.
    accepted_nodes: dict[str, list[str]] = {}  # By offer id. The offer's other nodes are declined.


class WorkerPoolReceipt(Struct):
    incarnation: int


class Worker(Struct, frozen=True):
    id: int  # Its task id. No id is used twice.
    node: str
    epoch: int
    slots: int
    is_reclaimed: bool
    remaining_s: float  # Until it is signalled for a reclaim, or killed at the end of a loan or the walltime.


class NodeOffer(Struct, frozen=True):
    id: str
    kind: OfferKind
    nodes: list[str]
    duration_s: float | None  # How long the nodes of a loan or an extension can be used.
    default_nodes: list[str]  # What the pilot accepts without an answer.


class WorkerPoolStatus(Struct):
    version: Version
    workers: list[Worker]
    offers: list[NodeOffer]  # Those that wait for the program's answer.
    is_pilot_active: bool
    failure_count: int = 0  # Workers that exited with a non-zero code under this incarnation.
    last_failed_worker_id: int | None = None
