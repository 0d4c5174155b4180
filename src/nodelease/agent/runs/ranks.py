"""The sans-I/O state of a run's processes on one node: its ranks, and its step server.

The fence knows one attempt for a run. `RankGroup` expands its start, and folds the ends into one outcome.
"""

import itertools
import signal
import sys

from msgspec.structs import replace

from nodelease.agent.containment.channel import RankStarted
from nodelease.agent.effects import RANK_ATTEMPT_ID, KillAttempt, StartProcess
from nodelease.launch.control import RankExited, ServerToAgent, StepsCounted, WorldStarted
from nodelease.launch.environment import NODE_IDENTITY_VARIABLES, create_rank_variables, get_python_path
from nodelease.launch.layout import RunContext, describe_exit, describe_rank, select_cpus
from nodelease.protocol.attempts import AttemptId, Outcome
from nodelease.protocol.inheritance import unpack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.node import RankUsage

_SERVER_TASK_ID = 1  # Local rank N is `AttemptId(0, N)`.


class RankGroup:
    def __init__(self, context: RunContext, epoch: int) -> None:
        self.context = context
        self.epoch = epoch
        self.is_world = False
        self.failure = ""
        self.exits: list[RankExited] = []  # In the order of their ends.
        self.server_id: AttemptId | None = None  # While the step server runs.
        self.step_count = 0
        self.is_ended = False
        self.failed_at_s: float | None = None  # As in `NodeReport`.
        self.commands: list[StartProcess | KillAttempt] = []  # For the supervisor. The caller sends them.
        step = context.command_step
        self._rank_count = step.ranks_per_node if not context.is_once else int(step.node_index == 0)
        self._running = set(range(self._rank_count))
        self._waiting_ranks: set[int] = set()  # Their main processes have exited, and have left others.
        self._starts: list[bool] = []  # The `is_started` of each rank that the supervisor has reported.
        self._server_numbers = itertools.count()
        self._exit_code = 0
        self._rank_outcomes: list[Outcome] = []
        self._steps = StepsCounted(0)
        self._kill_reason = ""  # The first of any rank.
        self._is_interrupted = False
        self._outcome: Outcome | None = None  # Of the latest rank, or of one that a handoff has ended.

    @property
    def has_ranks(self) -> bool:
        return self._rank_count > 0

    @property
    def has_open_ranks(self) -> bool:
        return bool(self._running)

    @property
    def have_main_processes_exited(self) -> bool:
        return self.has_ranks and self._running <= self._waiting_ranks

    def compute_usage(self) -> RankUsage | None:
        """Return that of the ranks and steps that have ended, or None if a rank's is unknown."""
        cpu_time_s, peak_bytes = self._steps.cpu_time_ms / 1000, self._steps.peak_memory_bytes
        for outcome in self._rank_outcomes:
            if outcome.cpu_time_s is None:
                return None
            cpu_time_s += outcome.cpu_time_s
            peak_bytes = max(peak_bytes, outcome.peak_memory_bytes or 0)
        return RankUsage(_round_up(10 * round(100 * cpu_time_s)), _round_up(peak_bytes >> 20))

    def start_ranks(self, start_by_s: float | None) -> None:
        context, step, command = self.context, self.context.command_step, self.context.command
        environment = unpack_variables(command.inheritance) | command.environment
        for local_rank in range(self._rank_count):
            variables = create_rank_variables(
                context, step, local_rank, environment, is_launcher=context.is_once
            )
            rank_command = replace(command, environment=command.environment | variables)
            for name in NODE_IDENTITY_VARIABLES if context.is_once else ():
                rank_command.environment.pop(name, None)
            start = StartProcess(AttemptId(0, local_rank), rank_command, start_by_s)
            start.cpu_indices = select_cpus(context.cores, local_rank, self._rank_count)
            start.is_log_shared = self._rank_count > 1
            self.commands.append(start)

    def start_server(self, variables: dict[str, str]) -> None:
        self.server_id = AttemptId(_SERVER_TASK_ID, next(self._server_numbers))
        argv = (sys.executable, "-S", "-P", "-m", "nodelease.launch")
        environment = variables | {"PYTHONPATH": get_python_path()}
        command = Command(argv, "/", environment)
        self.commands.append(StartProcess(self.server_id, command, is_step_server=True))

    def handle_rank_start(self, message: RankStarted) -> list[RankStarted]:
        """Return the message for the fence once the supervisor has reported every rank."""
        self._starts.append(message.is_started)
        if len(self._starts) < self._rank_count:
            return []
        return [RankStarted(any(self._starts), message.time_s, is_partial=len(set(self._starts)) > 1)]

    def handle_main_exit(self, attempt_id: AttemptId) -> None:
        self._waiting_ranks.add(attempt_id.attempt)

    def handle_server_message(self, message: ServerToAgent) -> None:
        if isinstance(message, StepsCounted):
            self.step_count, self._steps = message.step_count, message
            return
        self.is_world = True
        if not isinstance(message, WorldStarted):
            # MPI_Abort with code 0 is a failure too.
            self._fail(
                message.cause, self._exit_code if message.exit_code is None else message.exit_code or 1
            )

    def handle_outcome(self, outcome: Outcome, *, is_granted: bool, has_waiting_rank: bool) -> Outcome | None:
        """Return the outcome for the fence once the last process has ended.

        While `is_granted`, "reclaimed" means the notice of `--signal`. "cancelled" is `_fail`'s kill.
        """
        exit_code = -signal.SIGKILL if outcome.exit_code is None else outcome.exit_code
        if outcome.attempt_id != self.server_id:
            self._running.discard(outcome.attempt_id.attempt)
            self._kill_reason = self._kill_reason or outcome.kill_reason
            self._is_interrupted |= outcome.is_interrupted
            self._rank_outcomes.append(outcome)
            self.exits.append(RankExited(outcome.attempt_id.attempt, exit_code))
        if outcome.attempt_id == self.server_id:
            self.server_id, self.step_count = None, 0
            if is_granted and self._running and (self.is_world or has_waiting_rank):
                reason = f"{describe_exit(exit_code)}; the log of that node has the details"
                self._fail(f"the step server on {self.context.node_name}: {reason}", self._exit_code)
        elif outcome.kind in ("exited", "cancelled") or (outcome.kind == "reclaimed" and is_granted):
            self._handle_rank_exit(outcome.attempt_id.attempt, exit_code)
            self._outcome = self._outcome or replace(outcome, kind="exited")
        else:
            self._outcome = outcome
        return self.conclude_ranks() if self.server_id is None else None

    def is_running(self, attempt_id: AttemptId) -> bool:
        return attempt_id.task_id != _SERVER_TASK_ID and attempt_id.attempt in self._running

    def conclude_ranks(self) -> Outcome | None:
        """Return the outcome for the fence if every rank has ended, without waiting for the step server."""
        if self._running or self._outcome is None or self.is_ended:
            return None
        self.is_ended = True
        exit_code = self._exit_code or int(bool(self.failure))
        outcome = replace(self._outcome, kill_reason=self._kill_reason, is_interrupted=self._is_interrupted)
        return replace(outcome, attempt_id=RANK_ATTEMPT_ID, exit_code=exit_code)

    def _handle_rank_exit(self, local_rank: int, exit_code: int) -> None:
        self._exit_code = self._exit_code or exit_code
        if exit_code == 0 or (self.is_world and self.server_id is not None):
            return  # The nodes of a world agree on the cause, and the step server reports it.
        rank = describe_rank(self.context.command_step.get_rank(local_rank), self.context.node_name)
        self.failure = self.failure or f"{rank}: {describe_exit(exit_code)}"

    def _fail(self, cause: str, exit_code: int) -> None:
        if not self.failure:
            self.failure, self._exit_code = cause, exit_code
        self.commands += (KillAttempt(AttemptId(0, local_rank), "cancelled") for local_rank in self._running)


def _round_up(value: int) -> int:
    """Keep two significant digits."""
    unit: int = 10 ** max(0, len(str(value)) - 2)
    return value + -value % unit
