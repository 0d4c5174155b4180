"""What a supervisor knows about one attempt, and the outcome that follows from it."""

import signal

from msgspec import Struct, field

from nodelease.agent.account import FileOwner
from nodelease.agent.effects import StartProcess
from nodelease.agent.output.staging import UnsavedFiles
from nodelease.agent.supervisor.output import OutputCapture
from nodelease.agent.supervisor.resource_usage import ResourceUsage
from nodelease.agent.supervisor.spawner import Spawn
from nodelease.agent.supervisor.workers import Worker
from nodelease.launch.leftovers import LeftoverWait
from nodelease.protocol.attempts import Outcome, OutcomeKind
from nodelease.results.directories import get_attempt_directory

START_TIMEOUT_ERROR = "cannot start the command within time_limit_s"


class Attempt(Struct, eq=False):
    start: StartProcess
    tag: int
    started_at_s: float
    pid: int = 0  # Of the main process, once it exists.
    is_starting: bool = True  # Until the exec has succeeded or failed, or the start is abandoned.
    executed_at_s: float | None = None
    is_start_timed_out: bool = False  # Its time limit has passed before the exec.
    start_by_s: float | None = None  # Set while the agent awaits its `RankStarted`.
    spawn: Spawn | None = None
    worker: Worker | None = None  # Set while its answer is awaited.
    captures: dict[str, OutputCapture] = field(default_factory=dict)  # By stream.
    # (reader, writer). The writer stays open, so that the exit causes one event, and none for each pipe.
    pipes: list[tuple[int, int]] = field(default_factory=list)
    awaited_pidfds: set[int] = field(default_factory=set)  # Of processes that may still write a checkpoint.
    await_until_s: float = 0.0
    is_exit_own: bool = False  # The main process has ended without our SIGKILL, so its leftovers get time.
    leftover_wait: LeftoverWait | None = None
    is_interrupted: bool = False  # As in `Outcome`.
    is_preempted: bool = False  # It has had the notice of a `PreemptAttempt`.
    signal_kind: OutcomeKind | None = None  # Set by a signal that reached any process, or a wait cut short.
    kill_kind: OutcomeKind | None = None  # Set by SIGKILL.
    exit_code: int | None = None
    is_exit_spooled: bool = False  # The spool has `exit_code`, although the outcome is not published.
    duration_s: float = 0.0
    node_error: str = ""
    usage: ResourceUsage = field(default_factory=ResourceUsage)
    first_oom_count: int = 0  # That of `SharedOomKills` at the start.
    oom_reason: str = ""
    is_oom_suspect: bool = False  # As in `Outcome`.
    kill_reason: str = ""
    saved_s: float = 0.0
    is_directory_missing: bool = False
    is_revalidated: bool = False

    @property
    def time_out_at_s(self) -> float:
        own_time_s = (self.executed_at_s or self.started_at_s) + self.start.time_limit_s
        return max(self.start.time_out_at_s, own_time_s)

    @property
    def has_usage(self) -> bool:
        """Whether it is a task with processes of its own, whose result shows their CPU time and memory."""
        return bool(self.start.queue_id) and self.start.command.worker_request is None

    @property
    def has_killed_reader(self) -> bool:
        return self.leftover_wait is not None and self.leftover_wait.has_killed_reader

    def get_kind(self) -> OutcomeKind:
        # SIGKILL reaches the main process first, so any other exit code means that it had already ended.
        is_killed = self.exit_code in (None, -signal.SIGKILL)
        return self.signal_kind or (self.kill_kind if is_killed else None) or "exited"

    def create_outcome(self, epoch: int, kind: OutcomeKind) -> Outcome:
        captures = self.captures
        return Outcome(
            self.start.attempt_id,
            epoch,
            kind,
            self.exit_code,
            self.duration_s,
            captures["stdout"].get_output() if captures else None,
            captures["stderr"].get_output() if captures else None,
            START_TIMEOUT_ERROR if self.is_start_timed_out and kind == "timed_out" else self.node_error,
            self.usage.cpu_time_s,
            self.usage.get_peak_bytes(),
            kill_reason=self.oom_reason or self.kill_reason,
            is_interrupted=self.is_interrupted,
            is_preempted=self.is_preempted and kind == "reclaimed",
            saved_s=min(self.saved_s, self.duration_s),
            is_directory_missing=self.is_directory_missing,
            is_revalidated=self.is_revalidated,
            is_oom_suspect=self.is_oom_suspect,
            marker_suffix=self.start.result_target.marker_suffix if self.start.result_target else "",
        )

    def list_unsaved_files(self, owner: FileOwner | None) -> UnsavedFiles | None:
        """Return what a task's attempt must have on the shared file system before its outcome is sent."""
        copies = [(file.job, file.size_bytes) for each in self.captures.values() if (file := each.file)]
        is_success = self.exit_code == 0 and self.get_kind() == "exited"
        result_directory = get_attempt_directory(self.start.command) if is_success else ""
        return UnsavedFiles(copies, result_directory, owner) if copies or result_directory else None
