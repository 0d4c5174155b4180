"""Bodies of the scheduler's HTTP API. Every `*_time` is Unix time, and every `*_s` is a duration."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from nodelease.protocol.containers import Image
from nodelease.protocol.durations import MAX_DURATION_S
from nodelease.protocol.message import Command, SignalTarget

DEFAULT_NOTICE_S = 2.0
MIN_LAUNCH_PERIOD_S = 1.5  # Of a walltime, before the default notice. It includes the pilot's startup.
DEFAULT_SIGNAL_NUMBER = 15
MAX_NODE_COUNT = 1_000_000
MAX_RANKS_PER_NODE = 1024
MAX_RESTART_COUNT = 100
MAX_DEPENDENCY_COUNT = 100
MAX_LOG_RANK_COUNT = 512  # In one call.
NodeCount = Annotated[int, Meta(ge=1, le=MAX_NODE_COUNT)]
Duration = Annotated[float, Meta(ge=0, le=MAX_DURATION_S)]
PositiveDuration = Annotated[float, Meta(gt=0, le=MAX_DURATION_S)]
Priority = Annotated[int, Meta(ge=-1_000_000, le=1_000_000)]  # Higher starts first.
ResourceCount = Annotated[int, Meta(ge=0, le=2**31)]
LogIndex = Annotated[int, Meta(ge=0, le=2**62)]
LabelKey = Annotated[str, Meta(min_length=1, max_length=64)]

Role = Literal["viewer", "user", "urgent", "admin"]
NodeState = Literal["free", "offered", "owned", "draining", "reserved", "quarantined", "drained"]
RunState = Literal[
    "queued", "starting", "running", "succeeded", "failed", "interrupted", "cancelled", "refused"
]
MpiMode = Literal["auto", "required"]
PilotState = Literal["queued", "starting", "running", "stopping", "ended"]
RankState = Literal["starting", "running", "exited", "killed", "timed_out", "lost", "not_started"]
OPEN_RANK_STATES = ("starting", "running")  # Also of a rank that is being killed, until that is proven.


class Spec(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """A request body. An unknown field is an error."""


class Actor(Struct, frozen=True, array_like=True):
    """Who has made a change."""

    user: str
    token_id: str
    source_address: str


class Principal(Struct, frozen=True):
    """The authenticated caller. `user` is also the Unix account that runs the caller's commands."""

    user: str
    role: Role
    urgent_node_quota: int | None = None  # Over all of the user's open urgent requests.
    # The quota is half of the cluster, or the urgent headroom if that is more.
    has_default_quota: bool = False
    expiry_time: float | None = None  # Of the token. That of the site configuration has none.
    token_id: str = ""
    is_login: bool = False  # The token is short-lived, and its user gets the next without an administrator.
    groups: tuple[str, ...] | None = ()  # The Unix groups. None while the name service has not answered.
    source_address: str = ""  # The IP address of the client.

    @property
    def actor(self) -> Actor:
        return Actor(self.user, self.token_id, self.source_address)


class PilotSpec(Spec, frozen=True, kw_only=True):
    name: str
    nodes: NodeCount
    min_nodes: Annotated[int, Meta(ge=0, le=MAX_NODE_COUNT)] = 0
    max_nodes: NodeCount | None = None  # Default: `nodes`.
    walltime_s: PositiveDuration = 12 * 3600.0
    priority: Priority = 0
    labels: dict[str, str] = {}
    # Sent `notice_s` before SIGKILL.
    signal_number: Annotated[int, Meta(ge=1, le=64)] = DEFAULT_SIGNAL_NUMBER
    notice_s: Duration = DEFAULT_NOTICE_S  # Shortened to the grace of the reclaim.
    signal_target: SignalTarget = "auto"
    account: str | None = None  # Only in a submission. Default: the user's only account, if any.

    @property
    def node_limit(self) -> int:
        return self.max_nodes or self.nodes

    def get_end_notice_s(self) -> float:
        """Return the notice period before the end of the walltime, or of a loan.

        So that tasks can start, a short walltime shortens the default, and a stored notice that exceeds it.
        """
        if self.notice_s <= DEFAULT_NOTICE_S:
            return min(self.notice_s, max(self.walltime_s - MIN_LAUNCH_PERIOD_S, self.walltime_s / 4))
        return self.notice_s if self.notice_s < self.walltime_s else self.walltime_s / 4


class PilotResize(Spec, frozen=True, kw_only=True):
    nodes: NodeCount | None = None
    min_nodes: Annotated[int, Meta(ge=0, le=MAX_NODE_COUNT)] | None = None
    max_nodes: NodeCount | None = None


class UrgentPilotSpec(PilotSpec, frozen=True, kw_only=True):
    """Starts a pilot by an urgent request. `min_nodes` and the following fields are as in `UrgentSpec`."""

    id: str
    deadline_s: PositiveDuration
    grace_s: Duration | None = None
    sent_cluster_time_s: float | None = None


class UrgentResize(Spec, frozen=True, kw_only=True):
    """Gives the running pilot `name` a total of `nodes` firm nodes by an urgent request."""

    name: str
    nodes: NodeCount
    max_nodes: NodeCount | None = None
    id: str
    deadline_s: PositiveDuration
    grace_s: Duration | None = None
    priority: Priority = 0
    sent_cluster_time_s: float | None = None


class RunSpec(Spec, frozen=True, kw_only=True):
    """What urgent requests and batch jobs have in common."""

    id: str  # Chosen by the client, so that a retry is the same run. Each user has their own ids.
    nodes: NodeCount
    walltime_s: PositiveDuration
    command: Command
    priority: Priority = 0  # Among queued jobs, or among pending requests.
    labels: dict[str, str] = {}
    gpus: ResourceCount = 0  # The least that each node has, as is the next.
    memory_mb: ResourceCount = 0
    same_label: LabelKey | None = None  # All nodes have one value of this label, such as one rack.
    prefer_label: LabelKey | None = None  # They have as few values as a bounded loss of work allows.
    account: str | None = None  # Default: the user's only account, if any.
    ranks_per_node: Annotated[int, Meta(ge=1, le=MAX_RANKS_PER_NODE)] = 1
    is_once: bool = False  # `command` runs on the first node only, and starts steps on the others.
    kill_on_failure: bool = False  # The first rank that fails ends the others, as it does in an MPI world.
    restarts: Annotated[int, Meta(ge=0, le=MAX_RESTART_COUNT)] = 0  # Each follows the loss of a node.
    # Sent `notice_s` before the end of the walltime. With 0 it is not sent.
    signal_number: Annotated[int, Meta(ge=1, le=64)] = DEFAULT_SIGNAL_NUMBER
    notice_s: Duration = 0.0
    signal_target: SignalTarget = "auto"
    is_script: bool = False  # `command` is a translated batch script. The SDK and `.../script` set it.
    container: Image | None = None  # Each rank starts through the site's `[container] command`.
    mpi: MpiMode = "auto"  # With "required", a rank that exits outside the MPI world fails the run.


class UrgentSpec(RunSpec, frozen=True, kw_only=True):
    deadline_s: PositiveDuration  # From the client's first send; the same in every retry.
    grace_s: Duration | None = None  # Default: a quarter of the time from `start_after_s` to the deadline.
    min_nodes: NodeCount | None = None
    start_after_s: Duration = 0.0  # Advance notice: the command starts no earlier.
    # The cluster time of the first send, from `GET /v1/clock`. Default: the time of arrival.
    sent_cluster_time_s: float | None = None
    is_batch_script: bool = False  # The bridge submits `command` as one job of the batch system.
    is_immediate: bool = False  # Refuse it at once if it fits only when running work ends early.


class JobSpec(RunSpec, frozen=True, kw_only=True):
    is_preemptible: bool = False  # It yields to an urgent request, with its notice, and is queued again.
    # Each is "job:ID" or "urgent:ID". The job enters the queue when all have succeeded, and fails otherwise.
    # With the prefix "any:" each end of that run suffices, and with "notok:" each but a success.
    after: Annotated[tuple[str, ...], Meta(max_length=MAX_DEPENDENCY_COUNT)] = ()
    # Such as "1-20" or "1-20%4": the jobs ID_1 to ID_20, of which at most 4 are queued or running at a time.
    array: Annotated[str, Meta(max_length=10_000)] | None = None


class ReservationSpec(Spec, frozen=True, kw_only=True):
    """Guarantees `user` that urgent requests for up to `nodes` nodes are granted during a period."""

    name: str
    user: str
    nodes: NodeCount
    start_time: Annotated[float, Meta(ge=0, le=2**33)]  # Unix time. A time in the past means now.
    duration_s: PositiveDuration  # From `start_time`.
    labels: dict[str, str] = {}
    gpus: ResourceCount = 0
    memory_mb: ResourceCount = 0


class Extension(Spec, frozen=True, kw_only=True):
    walltime_s: PositiveDuration  # The new total, counted from the start.


class UrgentRelease(Spec, frozen=True, kw_only=True):
    nodes: Annotated[list[str], Meta(min_length=1)] | None = None  # Default: all, which ends the request.


class NodeSelection(Spec, frozen=True, kw_only=True):
    nodes: list[str]
    grace_s: Duration | None = None  # For a drain: the most time that a pilot's tasks get.
    reason: Annotated[str, Meta(max_length=1000)] = ""


class LogOffsets(Spec, frozen=True, kw_only=True):
    # (rank, offset) pairs. The response is bounded, and serves them in order.
    offsets: Annotated[list[tuple[LogIndex, LogIndex]], Meta(max_length=MAX_LOG_RANK_COUNT)]
    restart: LogIndex | None = None  # 0 for the first start. Default: the latest.


class LogChunk(Struct):
    rank: int
    data: bytes


class ClockReading(Struct):
    cluster_time_s: float
    clock_id: int = 0  # Changes after an outage whose duration could not be verified.
    has_script_bridge: bool = True  # Slurm runs the script of an urgent request. Otherwise nodelease does.


class LeaderAddress(Struct):
    address: str | None  # "host:port" of its HTTP API. None while the answering replica knows no leader.


class Rank(Struct):
    """The command on one node. `rank` is the node's index, also with several `ranks_per_node`."""

    rank: int
    node: str
    state: RankState
    exit_code: int | None
    output_error: str | None = None  # Why a part of its output is missing.
    step_count: int = 0  # Of the steps that ran on the node at its agent's latest heartbeat.
    reason: str | None = None  # Names the processes that were killed.
    quarantine_reason: str | None = None  # Of its node, while `state` is only the last that is known.
    # Once they have ended, of the node's ranks and steps: user plus system time, and the largest process.
    cpu_time_s: float | None = None
    peak_memory_mb: float | None = None


class Run(Struct, kw_only=True):
    """What urgent requests and batch jobs have in common."""

    id: str
    user: str
    state: RunState | Literal["unknown"]  # The SDK's `unavailable` answer is "unknown".
    requested_node_count: int
    nodes: list[str]
    argv: tuple[str, ...]
    walltime_s: float
    reason: str | None
    submit_time: float
    start_time: float | None
    end_time: float | None  # While it runs: the end of the walltime.
    ranks: list[Rank]  # Empty in lists.
    lost_node_count: int = 0  # Of its ranks, those in the state "lost".
    ranks_per_node: int = 1
    is_once: bool = False
    restart_count: int = 0
    account: str | None = None
    is_replay: bool = False  # In the answer to a submission: an earlier call with this id has caused it.
    # It has exited with 0 after a warning that reached other processes than its main ones. In JSON, `state`
    # is then "failed", because clients up to 0.5.0 reject an unknown state.
    is_interrupted: bool = False
    slurm_job_id: int | None = None  # The SLURM_JOB_ID of a batch script that nodelease runs itself.

    def __post_init__(self) -> None:
        if self.is_interrupted:
            self.state = "interrupted"


class UrgentRequest(Run, kw_only=True):
    status: Literal["pending", "granted", "refused", "unavailable"]
    secured_node_count: int
    deadline_time: float
    reclaimed_node_counts: dict[str, int] = {}  # By pilot.
    estimated_waste_slot_s: float = 0.0  # When its victims were selected.
    lost_slot_s: dict[str, float] = {}  # By pilot: the measured slot-seconds of the attempts that it killed.
    is_loss_complete: bool = False  # Every victim is in `lost_slot_s`. The loss of a worker is never known.
    timeline: dict[str, float] = {}  # Seconds from the first send to each step.
    start_after_s: float = 0.0  # From `submit_time`.
    labels: dict[str, str] = {}
    batch_job_id: str | None = None
    pilot: str | None = None  # The pilot that gets its nodes. It then has no ranks.
    preempted_jobs: list[str] = []  # Their ids.


class UrgentEstimate(Struct):
    """The answer to a dry run."""

    is_feasible: bool
    secured_node_count: int
    start_delay_s: float
    estimated_waste_slot_s: float
    reclaimed_node_counts: dict[str, int]
    reason: str | None
    preempted_jobs: list[str] = []


class Job(Run, kw_only=True):
    priority: int
    planned_start_time: float | None
    reserved_nodes: list[str]
    is_preemptible: bool = False
    preemption_count: int = 0  # A part of `restart_count`.
    after: tuple[str, ...] = ()
    array: str | None = None  # An array has no nodes, and ends with the last of its jobs.
    array_counts: dict[str, int] = {}  # Its jobs, by state.


class Pilot(Struct, kw_only=True):
    name: str
    user: str
    state: PilotState
    spec: PilotSpec
    node_count: int
    nodes: list[str]
    loaned_node_count: int
    incarnation: int
    service_host: str | None
    endpoint: str | None  # Of the task API, while a pilot process serves it.
    task_counts: dict[str, int]
    killed_slot_s: float
    completed_slot_s: float
    planned_start_time: float | None
    start_time: float | None
    end_time: float | None
    reason: str | None
    wait_reason: str | None = None  # Why its queued tasks do not run.
    account: str | None = None
    # Only a worker's own system knows its completed and its lost work. If one of these two is not 0, then
    # `completed_slot_s` or `killed_slot_s`, respectively, is a lower bound.
    worker_slot_s: float = 0.0  # The run time of the workers that have ended.
    killed_worker_count: int = 0  # Those that were reclaimed or lost.
    urgent_node_count: int = 0  # Of `node_count`, the firm nodes of an urgent start or resize.


class Node(Struct):
    name: str
    state: NodeState
    owner: str | None
    epoch: int
    return_time: float | None
    slots: int
    labels: dict[str, str]
    reason: str | None
    memory_mb: int = 0
    gpus: int = 0
    version: str | None = None  # Of its agent, from release 0.4.0 on.


class Loan(Struct):
    id: str  # Of the accepted offer.
    pilot: str
    nodes: list[str]
    return_time: float
    waiting_owner: str | None


class Reservation(Struct, kw_only=True):
    name: str
    user: str
    state: Literal["pending", "active"]  # It is deleted at `end_time`.
    node_count: int
    used_node_count: int  # By the open urgent requests of `user`.
    start_time: float
    end_time: float
    labels: dict[str, str]
    gpus: int
    memory_mb: int
    missing_node_count: int = 0  # Of `node_count`, those that the cluster cannot keep at present.


class Work(Struct, frozen=True, order=True):
    """The totals of a pilot's queue."""

    completed_slot_s: float = 0.0
    killed_slot_s: float = 0.0
    worker_slot_s: float = 0.0
    killed_worker_count: int = 0


class Charge(Struct, frozen=True, array_like=True):
    """What a pilot, a request or a job has cost."""

    account: str | None
    duration_s: float  # From its first grant.
    node_s: float
    charged_node_s: float  # With the factor for urgent time, and without the next.
    credited_node_s: float  # For work that a reclaim, a preemption or a lost node has killed.
    batch_job_id: str | None = None


class Event(Struct):
    sequence: int
    time: float
    kind: str
    owner: str | None
    nodes: list[str]
    epoch: int | None
    detail: str
    user: str | None = None  # Of `owner`.
    work: Work | None = None  # Of the kind "work".
    # By node: how long before `time` its notice period had ended, or its grant had expired in an outage.
    overdue_s: dict[str, float] = {}
    notice_s: float = 0.0  # The longest notice period that this end of ownership begins.
    actor: str | None = None  # The user whose call has caused it.
    token_id: str | None = None  # Only the actor, viewers and administrators see this and the next.
    source_address: str | None = None
    charge: Charge | None = None  # In the last event of an allocation.


class Status(Struct, kw_only=True):
    leader: str
    term: int
    node_count: int
    node_counts: dict[str, int]  # By node state.
    urgent_available_node_count: int  # With the reservations and the quota of a caller who may request them.
    urgent_headroom_nodes: int
    loaned_node_count: int
    service_host_count: int
    pilot_counts: dict[str, int]  # By state, as are the next three.
    urgent_counts: dict[str, int]
    job_counts: dict[str, int]
    task_counts: dict[str, int]  # As each pilot last reported them.
    warnings: list[str] = []  # What an administrator should look into.
    version: str | None = None  # Of the leader.
    urgent_booked_node_count: int = 0  # Of the requests that wait for their `start_after_s`.


class Overview(Struct):
    """What the dashboard shows. It has the pilots and runs that the caller sees, without node lists."""

    status: Status
    nodes: list[tuple[str, NodeState, str | None, bool]]  # (name, state, owner, is a loan)
    pilots: list[Pilot]  # Those that have not ended or have queued tasks, and the last that ended.
    requests: list[UrgentRequest]  # The open ones, then the last that ended, as are the jobs.
    jobs: list[Job]
    loans: list[Loan]
    omitted_request_count: int = 0  # Open ones beyond the limit of an overview, as is the next.
    omitted_job_count: int = 0
    reservations: list[Reservation] = []
    owned_node_counts: dict[str, int] = {}  # By owner.
    endpoints: list[str] = []  # Of the replicas, the leader's first.
    principal: Principal | None = None  # The caller.
    leaving_node_counts: dict[str, int] = {}  # By owner: its nodes that have another state than "owned".
    rejections: list[Event] = []  # The latest `rejected` events, newest first. They have created no request.


class ErrorBody(Struct, omit_defaults=True):
    error: str  # A key of `ERROR_TYPES`.
    message: str
    template: str | None = None  # `message`, with `$name` for each of `parameters`.
    parameters: dict[str, Any] = {}
