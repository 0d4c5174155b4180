"""Messages between the scheduler and a node's agent.

Every `*_s` time is a reading of the agent's own clock. Each message states a complete desired or actual
state, so a duplicate or a late message is harmless. The agent answers each `LeaderAnnouncement`, `Grant`,
`Revoke` and `Probe` with one `NodeReport`. It also reports each change of state, and every
`heartbeat_interval_s`.

A `nonce` is the cluster time at which the leader sent a message. That of an announcement is its
`cluster_time_s`. A report repeats the highest one of its term, which proves a round trip after that time.
"""

from typing import Literal

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.limits import (
    MAX_TEXT_LENGTH,
    Count,
    Epoch,
    FiniteFloat,
    ShortText,
    truncate_text,
    validate_labels,
)
from nodelease.protocol.message import ClockWitness, Command, LeaderAnnouncement, Message, Part, SignalTarget

# clean:    no owner, and the node is proven empty.
# owned:    the grant of `epoch` is in force.
# ended:    the grant of `epoch` ended without a Revoke, and nothing more starts under it.
# draining: revoked at `epoch`; processes of the former owner may remain.
# faulty:   revoked at `epoch`, but the node could not be cleaned or a site hook failed.
AgentState = Literal["clean", "owned", "ended", "draining", "faulty"]
EndReason = Literal["lease_expired", "end_time", "start_missed", "containment_lost"]
MAX_GPU_DEVICES_LENGTH = 4096  # 8 GPUs with 7 MIG instances each need 2,300.
MAX_QUERY_LENGTH = 2**15  # The characters of the paths in a `ProgramQuery`.


class Holder(Part, frozen=True):
    """The job of a batch system in which an agent runs. The agent's exit returns the node to that system."""

    id: str
    is_loan: bool = False  # The node waits for another job, and is available until the holder's end.
    lifetime_s: FiniteFloat = (
        0.0  # From its start until it leaves. 0: unknown, or other holders may have more.
    )
    is_guaranteed: bool = False  # Nothing preempts it, and `holder_time_limit_s` does not apply to it.
    kernel_boot_id: ShortText = ""


NodeSize = tuple[int, int, int]  # The `slots`, `memory_mb` and `gpus` of a `NodeDescription`.


class NodeDescription(Part, frozen=True):
    address: str  # "host:port", where pilots connect.
    slots: int
    memory_mb: int = 0
    gpus: int = 0
    labels: dict[str, str] = {}
    is_firm: bool = True  # False if a batch system may preempt the node, which then takes no loans.
    holder: Holder | None = None
    launch_port: int = 0  # On the host of `address`, where a run's other nodes and its user connect.
    gpu_devices: tuple[str, ...] = ()  # As `gpu_variable` names them. Empty: they count from 0.
    version: str = ""  # The agent's release. Before 0.4.0 it is empty.
    gpu_variable: str = "CUDA_VISIBLE_DEVICES"  # It depends on the vendor.
    feature_level: int = 0  # The agent's `FEATURE_LEVEL`.

    def list_gpu_devices(self) -> list[str]:
        return list(self.gpu_devices or map(str, range(self.gpus)))


def validate_description(description: NodeDescription) -> None:
    validate_labels(description.labels)
    holder_id = description.holder.id if description.holder else ""
    if (length := max(map(len, (description.address, holder_id, description.version)))) > MAX_TEXT_LENGTH:
        raise InvalidInputError(f"the address, holder or version has {length=}, above {MAX_TEXT_LENGTH=}")
    if (
        length := len(",".join((description.gpu_variable, *description.gpu_devices)))
    ) > MAX_GPU_DEVICES_LENGTH:
        raise InvalidInputError(f"gpu_devices has {length=}, above {MAX_GPU_DEVICES_LENGTH=}")


class AgentHello(Message):
    """The first message to every replica. The node's name is the one in its certificate."""

    boot_id: ShortText
    description: NodeDescription
    witness: ClockWitness | None = None

    def __post_init__(self) -> None:
        try:
            validate_description(self.description)
        except InvalidInputError as error:
            raise ValueError(error) from None  # The decoder reports only this type as an invalid message.


class PendingExit(Part, frozen=True):
    """The values of these `NodeReport` fields if the wait for the rank's log ended now."""

    exit_code: int
    output_error: str


PENDING_COPY_ERROR = "its copy to output_directory was still in progress when the command's end was recorded"
LOG_WAIT_TIMEOUT_S = 12.0  # For a `RevokedLog`. A live agent reports the result of a sync within 10 s.


class RevokedLog(Part, frozen=True):
    """The log of a command whose Grant was revoked before the log's sync had ended."""

    epoch: Epoch  # Of that Grant.
    is_syncing: bool
    output_error: str


class RankUsage(Part, frozen=True):
    """The values are rounded, up to two digits, so that the reports of many nodes are equal."""

    cpu_time_ms: Count
    peak_memory_mb: Count  # 0 if it is unknown, or below that of the process that has started the command.


class NodeReport(Message):
    epoch: Epoch  # The highest epoch of an applied Grant or Revoke; 0 after a start.
    state: AgentState
    clock_s: FiniteFloat
    version: Count = 0  # Of the applied Grant.
    lease_until_s: FiniteFloat | None = None
    is_started: bool = False  # The Grant's command was executed, or failed to execute with exit code 127.
    exit_code: int | None = None  # Of that command if it ended before we signalled it; -N for signal N.
    end_reason: EndReason | None = None
    detail: str = ""
    leave_at_s: FiniteFloat | None = None  # A holder's agent kills every process then. It only moves earlier.
    output_error: str = ""  # Why a part of the output of the Grant's command is missing.
    start_delay_s: FiniteFloat = 0.0  # From `granted_at_s`, if the walltime counts from the late start.
    term: int | None = None  # Of the sender's latest `LeaderAnnouncement`. `LeaderLink` sets it.
    # While killed processes exit: the seconds from `clock_s` until the node is empty, predicted from the rate
    # at which their memory falls. None if that is unknown.
    exit_estimate_s: float | None = None
    is_world: bool = False  # The Grant's command has joined an MPI world, whose ranks end together.
    failure: str = ""  # The first one, such as "rank 5 on n3: exit code 3". It may precede `exit_code`.
    health_error: str = ""  # A health hook or the containment fails, so the node must get no new owner.
    step_count: Count = 0  # Of the steps that run besides the Grant's command.
    nonce: FiniteFloat | None = None  # `LeaderLink` sets it. Before 0.4.0 it is None.
    teardown_ms: Count = 0  # The predicted time from SIGKILL until the pilot's tasks have freed their memory.
    # Of the Grant whose command `is_started` and `exit_code` describe, also after a Revoke or a restart of
    # the agent. Up to 0.4.0 it is None.
    command_epoch: Epoch | None = None
    failed_at_s: FiniteFloat | None = None  # When that command first failed, or reached its walltime.
    has_unsaved_results: bool = False  # Of a holder: finished tasks wait for the sync of their output.
    is_stopping: bool = False  # The agent is shutting down, and ignores every Grant.
    pending_exit: PendingExit | None = None  # The command has exited, and `exit_code` waits for a slow log.
    revoked_logs: tuple[RevokedLog, ...] = ()  # The recent ones. They stay in the reports of later Grants.
    # The walltime's warning has reached other processes of the Grant's command than its main ones, or the
    # walltime has ended the wait for them.
    is_interrupted: bool = False
    kill_reason: str = ""  # That of the command's `Outcome`.
    log_bytes: Count | None = (
        None  # The size of that command's log, once the supervisor has reported its end.
    )
    usage: RankUsage | None = None  # Of that command and the steps that have ended, from the same time on.
    has_only_leftovers: bool = False  # The command has a notice period, and its main processes have exited.

    def __post_init__(self) -> None:
        if self.kill_reason:
            self.kill_reason = truncate_text(self.kill_reason)
        if self.detail or self.output_error or self.failure or self.health_error:
            self.failure, self.health_error = truncate_text(self.failure), truncate_text(self.health_error)
            self.detail, self.output_error = truncate_text(self.detail), truncate_text(self.output_error)


class RankCommand(Part, frozen=True):
    """The command that a Grant starts once on the node."""

    command: Command
    start_by_s: float
    output_path: str  # Receives standard output and standard error.
    rank: int = 0
    node_count: int = 1
    node_list: str = ""
    # If it starts long after this time, the commit's, the agent moves `end_by_s` to give it `walltime_s`.
    granted_at_s: float | None = None
    walltime_s: float = 0.0
    ranks_per_node: int = 1
    is_once: bool = False  # Only node 0 starts a process. The others report a start, and no exit code.
    secret: bytes = b""  # Authenticates the run's other nodes and its user. Each restart has a new one.
    peer_addresses: dict[int, str] = {}  # The launch addresses of `list_peer_indices`; "" for none.
    restart_count: int = 0
    # From then on the leader may have declared the rank lost, so the agent applies no new epoch's Grant.
    valid_until_s: float | None = None


class Grant(Message):
    """Applied if `boot_id` matches, the node is clean and `epoch` is higher than the node's.

    For the current epoch, a higher `version` only raises `incarnation` and `end_by_s`, or replaces the end.
    With a `notice_s` of 0, it cancels a run's warning.
    """

    epoch: int
    version: int
    boot_id: str
    owner: str
    user: str  # The Unix account of the owner's processes under a root agent.
    end_by_s: float  # The owner's processes are dead by this time: a walltime or a loan's return time.
    is_loan: bool = False  # The kernel timer then fires `return_margin_s` before `end_by_s`.
    lease_until_s: float | None = None  # None for urgent requests and batch jobs.
    queue_id: str = ""  # The task queue whose pilot may attach.
    credential: bytes = b""
    incarnation: int = 0  # Pilot incarnations below it are rejected.
    rank_command: RankCommand | None = None
    notice_s: float = 0.0  # From `signal_number` until the SIGKILL for `end_by_s`. With 0 it is not sent.
    signal_number: int = 15
    signal_target: Literal["all", "main"] = "all"  # Agents up to 0.5.0 read only this. Its "all" is "auto".
    exact_signal_target: SignalTarget | None = None  # A scheduler up to 0.5.0 sends none.
    replaces_end: bool = False  # `end_by_s` also applies if it is earlier, as for a maintenance window.

    def get_signal_target(self) -> SignalTarget:
        """It also applies to the signal of a Revoke."""
        return self.exact_signal_target or ("main" if self.signal_target == "main" else "auto")


class Revoke(Message):
    """Applied if `epoch` is higher than the node's: earlier epochs start nothing from now on.

    For the current epoch, it can only move the two times earlier. The node is clean as soon as it is
    empty, which may be before either time.
    """

    epoch: int
    signal_at_s: float
    kill_at_s: float
    signal_number: int = 15  # Not sent if `signal_at_s >= kill_at_s`.
    decommissioned_holder_id: str = ""  # The agent of this holder exits when the node is clean.
    nonce: float = 0.0
    next_user: str = ""  # Of the run that is to get the node. The agent looks the account up meanwhile.


class RenewNode(Message):
    """Extends the node lease of `epoch`, unless it has expired. It has no answer."""

    epoch: int
    lease_until_s: float


class ProgramQuery(Part, frozen=True):
    """Whether `user` could start `program` on the node."""

    id: int
    user: str
    program: str
    working_directory: str
    search_path: str | None  # The command's PATH, if it has one.
    library_path: str | None = None  # Never set it: an agent before release 0.6.0 would run the loader.
    image_path: str | None = None  # Of the container that `program` launches.
    # The command's LD_LIBRARY_PATH, LD_PRELOAD and LD_AUDIT. With None, no shared library is looked up.
    loader_variables: dict[str, str] | None = None
    path_arguments: tuple[str, ...] = ()  # The command's first ones with a slash.


class Probe(Message):
    """Requests a `NodeReport` or, with `program_query`, a `ProgramAnswer`."""

    program_query: ProgramQuery | None = None
    nonce: float = 0.0
    ack_timeout_s: float = 0.0  # If set, the sender's end of the connection reports `ProbeUnacknowledged`.
    is_conditional: bool = False  # That end drops it if TCP has acknowledged all earlier messages.
    is_keepalive: bool = False  # That end sends a TCP keepalive instead, so the peer never gets it.


class ProbeUnacknowledged(Message):
    """No agent sends it. The agent's kernel has not acknowledged the `Probe` with `nonce` in time."""

    nonce: float


class ProgramAnswer(Message):
    query_id: int
    error: str  # Why the program cannot start; empty if it can.
    is_pending: bool = False  # The lookup blocks. Another answer follows if it ever ends.


AgentToScheduler = AgentHello | NodeReport | ProbeUnacknowledged | ProgramAnswer
SchedulerToAgent = LeaderAnnouncement | Grant | Revoke | RenewNode | Probe
