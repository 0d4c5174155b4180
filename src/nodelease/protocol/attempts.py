"""Messages between a pilot and a node's agent. Every `*_at_s` and `*_until_s` is on the agent's clock."""

from typing import Literal

from msgspec.structs import replace

from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.message import Command, LeaseTimeouts, Message, Part

RejectReason = Literal["epoch", "credential", "incarnation", "sequence", "ended", "resources"]

# exited:      it ended before we signalled it, or could not be executed (exit code 127).
# reclaimed:   we signalled or killed it for a Revoke, a preemption or the grant's end, with any exit code.
# cancelled:   we killed it for a `Cancel`.
# timed_out:   we killed it at its time limit.
# lost:        it died with the node lease, the containment or the agent.
OutcomeKind = Literal["exited", "reclaimed", "cancelled", "timed_out", "lost"]

UNCOLLECTED_OUTPUT_ERROR = "the attempt was killed before its node had collected its output"

SCRIPT_VARIABLE = "NODELEASE_SCRIPT"  # Its value is a packed `ScriptLaunch`.
# A script's runner ends by this signal instead of exit code 0 if it has passed a warning on to a step.
WARNED_STEPS_SIGNAL = 64  # SIGRTMAX on Linux.


class Authority(Part, frozen=True):
    """Checked by the agent in the same step as the action that it guards."""

    epoch: int
    credential: bytes
    incarnation: int
    sequence: int  # Higher than that of every earlier command of this epoch and incarnation.


class AttemptId(Part, frozen=True):
    task_id: int
    attempt: int  # From 1.


class Attach(Message):
    """Opens a session for one epoch, current or past, and is answered by `Attached`.

    Until the epoch's SIGKILL it raises the node's incarnation and sequence number, so that no earlier
    command applies after it. For a future epoch, the answer waits until the node has reached that epoch. For
    a past epoch, the credential is not checked, and the session only delivers outcomes.
    """

    queue_id: str
    authority: Authority
    # With them, the node extends its lease while it has a permit, for up to `outage_limit_s`.
    lease_timeouts: LeaseTimeouts | None = None


class ResultTarget(Part, frozen=True):
    """The published result of a task is `DIRECTORY/result_id`."""

    result_id: int
    is_restored: bool  # Always False, and ignored. It keeps the field order that release 0.5.0 decodes.
    marker_suffix: str  # See `nodelease.results.directories`.
    task_digest: str = ""  # For the receipt.


class Launch(Message):
    authority: Authority
    attempt_id: AttemptId
    command: Command
    array_index: int | None = None
    slots: int = 1
    memory_mb: int = 0
    gpus: int = 0
    time_limit_s: float | None = None
    stale_directories: tuple[str, ...] = ()  # The node's cache of these may lack earlier tasks' results.
    optional_directories: tuple[str, ...] = ()  # Those of `stale_directories` that no dependency has written.
    # With it, the agent creates the attempt's directory, and omits the wrapper that `command` starts with.
    result_target: ResultTarget | None = None


class Cancel(Message):
    authority: Authority
    attempt_id: AttemptId
    # With it, this is a preemption: the attempt gets the grant's signal, SIGKILL this much later, and the
    # outcome `reclaimed`. An attempt that has had a notice gets no other.
    notice_s: float | None = None


class RenewLease(Message):
    """Answered by `LeaseExtended` or `Rejected`. A revoked epoch takes it until its SIGKILL, which stays."""

    authority: Authority
    lease_until_s: float


class ConfirmOutcomes(Message):
    """These outcomes are recorded, so the agent deletes them. It is also taken from a former owner."""

    queue_id: str
    attempt_ids: list[AttemptId]


class ReadOutput(Message):
    """Reads the output of a running attempt. Answered by `OutputChunk`."""

    request_id: int
    queue_id: str
    attempt_id: AttemptId
    stream: Literal["stdout", "stderr"]
    offset: int
    generation_base: int = 0


class Output(Part, frozen=True):
    """Small output is inline. Larger output is a synced file under the site's `output_directory`."""

    inline: bytes = b""
    path: str = ""
    error: str = ""  # Why the rest of the stream is missing. The file may then be absent.


class Outcome(Part, frozen=True):
    """The end of an attempt. All of its processes are dead."""

    attempt_id: AttemptId
    epoch: int
    kind: OutcomeKind
    exit_code: int | None  # -N for signal N.
    duration_s: float
    stdout: Output | None = None
    stderr: Output | None = None
    # Why the node could not start the command, through no fault of the task: a failed account lookup, an I/O
    # error of a mount, or a lack of descriptors, processes or memory. `kind` is "exited", `exit_code` 127.
    node_error: str = ""
    # From wait4, so of the reaped processes that are known to be its own. None for a worker's request.
    cpu_time_s: float | None = None  # User plus system time.
    peak_memory_bytes: int | None = None  # The largest resident set of one of them. None if it is unknown.
    saved_s: float = 0.0  # The part of `duration_s` before the latest checkpoint that the attempt reported.
    is_directory_missing: bool = (
        False  # The `node_error` is that the working or the result directory is absent.
    )
    # With `exit_code` -9, why the kernel has killed it, such as its `memory_mb`. With 0, the processes that
    # it has left running.
    kill_reason: str = ""
    marker_suffix: str = ""  # That of the `ResultTarget`, if the node has created a marker.
    is_interrupted: bool = False  # Of a rank, as in `NodeReport`.
    is_revalidated: bool = False  # The node has looked up all `stale_directories` of the `Launch`.
    is_preempted: bool = False  # It is `reclaimed` for a task of its own pilot.
    # It has exited with 0, which became 137 because of an OOM kill whose victim is unknown.
    is_oom_suspect: bool = False

    @property
    def output_error(self) -> str:
        return (self.stdout and self.stdout.error) or (self.stderr and self.stderr.error) or ""

    def convert_to_failure(self, error: str) -> "Outcome":
        """Return the outcome, with exit code 1, of a success whose result directory `error` has lost."""
        stderr = self.stderr or Output()
        if stderr.path:
            stderr = replace(stderr, error=stderr.error or error)
        else:
            stderr = replace(stderr, inline=stderr.inline + f"nodelease: {error}\n".encode(errors="replace"))
        return replace(self, exit_code=1, stderr=stderr)


def format_task_output_path(queue_id: str, attempt_id: AttemptId, epoch: int, stream: str) -> str:
    """Return what follows `output_directory` in the path. A restore repeats attempt ids."""
    infix = f".generation{generation}" if (generation := epoch >> GENERATION_SHIFT) else ""
    return f"/tasks/{queue_id}/{attempt_id.task_id}.{attempt_id.attempt}{infix}.{stream}"


def create_uncollected_outcome(
    queue_id: str, attempt_id: AttemptId, epoch: int, kind: OutcomeKind, duration_s: float
) -> Outcome:
    """Return the outcome of an attempt that died with its supervisor. It names its possible output files."""
    stdout, stderr = (
        Output(
            path=format_task_output_path(queue_id, attempt_id, epoch, stream), error=UNCOLLECTED_OUTPUT_ERROR
        )
        for stream in ("stdout", "stderr")
    )
    return Outcome(attempt_id, epoch, kind, None, duration_s, stdout, stderr)


class Attached(Message):
    """An attempt of this epoch that is in neither list never started, if `boot_id` is that of the grant."""

    epoch: int
    boot_id: str
    clock_s: float
    # active: launches are accepted. draining: they are not, and `OwnershipEnded` follows.
    # ended: every process of the epoch is proven dead.
    state: Literal["active", "draining", "ended"]
    running: list[tuple[AttemptId, float]]  # With the start time of each.
    outcomes: list[Outcome]  # All unconfirmed outcomes of the queue, of any epoch.
    preempted_task_ids: list[int] = []  # Those of `running` that have got the notice of a preemption.


class AttemptsEnded(Message):
    outcomes: list[Outcome]
    # With their epochs. These hold no slot any more. Their outcomes wait for leftovers or a slow file system.
    unsaved_attempts: list[tuple[int, AttemptId]] = []


class OwnershipEnded(Message):
    """Every process of `epoch` is proven dead, and all their outcomes were sent before this message."""

    epoch: int


class LeaseExtended(Message):
    epoch: int
    clock_s: float
    saved_durations_s: list[tuple[AttemptId, float]] = []  # The `Outcome.saved_s` of running attempts so far.


class Rejected(Message):
    """A command did nothing. `attempt_id` is set for a `Launch`."""

    epoch: int
    sequence: int
    reason: RejectReason
    attempt_id: AttemptId | None = None


class OutputChunk(Message):
    request_id: int
    data: bytes | None  # None if the attempt is not running.


PilotToAgent = Attach | Launch | Cancel | RenewLease | ConfirmOutcomes | ReadOutput
AgentToPilot = Attached | AttemptsEnded | OwnershipEnded | LeaseExtended | Rejected | OutputChunk
