"""What the fence asks its caller to do. The caller applies effects in order, before the next event."""

import math
from collections.abc import Hashable

from msgspec import Struct

from nodelease.protocol.attempts import AgentToPilot, AttemptId, Outcome, OutcomeKind, ResultTarget
from nodelease.protocol.message import Command, Message, Part, SignalTarget
from nodelease.protocol.node import NodeReport

RANK_ATTEMPT_ID = AttemptId(0, 0)  # Identifies the command of a Grant. Attempts of tasks count from 1.


class SendReport(Struct, frozen=True):
    report: NodeReport


class SendToPilot(Struct, frozen=True):
    peer: Hashable
    message: AgentToPilot


class SetKillTimer(Struct, frozen=True):
    """The kernel destroys the containment at `kill_at_s`, even if the agent is stopped."""

    kill_at_s: float


class SpoolOutcome(Struct, frozen=True):
    """Stores an outcome that the containment did not live to store."""

    queue_id: str
    outcome: Outcome


class DeleteOutcome(Struct, frozen=True):
    outcome: Outcome


class RunHooks(Struct, frozen=True):
    """The node is empty. Both fields are empty after the agent's start."""

    former_owner: str = ""
    former_user: str = ""


class OpenContainment(Message):
    """Assigns an empty containment to a grant. Nothing starts in it before the first `SetKillTimer`."""

    epoch: int
    user: str
    queue_id: str
    rank_output_path: str = ""
    requires_log_file: bool = False  # Also for silent ranks. A leader of 0.5.0 ignores `log_bytes`.


class ResourceLimits(Part, frozen=True):
    slots: int
    memory_mb: int  # 0: only the node's limit applies.
    gpu_indices: tuple[int, ...] = ()


class StartProcess(Message):
    attempt_id: AttemptId
    command: Command
    start_by_s: float | None = None
    spool_offset: int | None = None  # Of the outcome's cell. The fence's caller sets it.
    stale_directories: tuple[str, ...] = ()  # Of the `Launch`.
    cpu_indices: tuple[int, ...] = ()  # The process's affinity. Empty: the agent's.
    is_step_server: bool = False
    limits: ResourceLimits | None = None  # Of a task. A rank has the whole node.
    is_log_shared: bool = False  # Other ranks write to the same log, so it takes only whole lines.
    time_out_at_s: float = math.inf  # The supervisor kills it then, also while the agent is stopped.
    time_limit_s: float = 0.0  # A command that starts late gets this long, also beyond `time_out_at_s`.
    optional_directories: tuple[str, ...] = ()  # Of the `Launch`, as is the next.
    result_target: ResultTarget | None = None
    queue_id: str = ""  # Of a task, as are the next two.
    node_slots: int = 0
    free_memory_mb: float = math.inf  # What the node's running attempts and this one leave.


class KillAttempt(Message):
    """The attempt's outcome has `kind`, unless it has already ended or been signalled.

    With "timed_out" it only resumes a stopped supervisor, which alone knows when the command has started.
    """

    attempt_id: AttemptId
    kind: OutcomeKind


class SetTimeLimits(Message):
    """Replaces the `time_out_at_s` of these attempts."""

    time_out_times_s: list[tuple[AttemptId, float]]


class SignalProcesses(Message):
    """Signals the attempts that have not ended yet, which become `reclaimed`."""

    signal_number: int
    target: SignalTarget = "auto"
    # Nothing starts any more, so the supervisor closes after its last attempt. The fence's caller sets it.
    is_final: bool = False
    is_warning: bool = False  # It announces a run's walltime, so the ranks that then exit stay `exited`.
    kill_at_s: float = math.inf  # No recipient is awaited beyond it, even if an extension moves the kill.


class PreemptAttempt(Message):
    """Applies `notice` to one attempt, which then gets no later one."""

    attempt_id: AttemptId
    notice: SignalProcesses


class CloseContainment(Message):
    """Kills every process. Attempts that have not ended or been signalled yet get `kind`."""

    kind: OutcomeKind
    is_walltime_end: bool = False  # Of a run. A rank whose main process has exited is then interrupted.


class CheckLeasePermit(Message):
    """If the grant of `epoch` has its permit, the result is `Fence.handle_lease_permit`."""

    queue_id: str
    epoch: int
    requested_at_s: float


ContainmentEffect = (
    OpenContainment
    | StartProcess
    | KillAttempt
    | SetTimeLimits
    | SignalProcesses
    | PreemptAttempt
    | CloseContainment
)
Effect = (
    SendReport
    | SendToPilot
    | SetKillTimer
    | SpoolOutcome
    | DeleteOutcome
    | RunHooks
    | CheckLeasePermit
    | ContainmentEffect
)
