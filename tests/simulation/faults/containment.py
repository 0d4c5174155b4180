"""A model of one containment: its init, its kernel timer and the owner's processes."""

import itertools
import math
import signal
from collections import deque
from collections.abc import Callable
from functools import partial

from nodelease.agent.containment.channel import AttemptEnded, CheckExits, RankStarted
from nodelease.agent.deadlines import CLOSE_TIMEOUT_S
from nodelease.agent.effects import (
    CloseContainment,
    KillAttempt,
    OpenContainment,
    PreemptAttempt,
    SignalProcesses,
    StartProcess,
)
from nodelease.launch.environment import TOKEN_VARIABLE
from nodelease.protocol.attempts import AttemptId, Outcome, OutcomeKind
from nodelease.protocol.message import Command
from tests.simulation.faults.commands import Program, parse_argv, vary_by_rank
from tests.simulation.faults.event_loop import Machine
from tests.simulation.faults.evidence import Execution
from tests.simulation.faults.launcher import ControlSocket, LaunchConnection
from tests.simulation.faults.site import Site
from tests.simulation.faults.step_server import StepServer

MAX_START_DELAY_S = 0.2  # Of a step server, and of a rank until its MPI_Init.
MAX_INIT_STALL_S = 30.0
STEP_TASK_ID = 2

InitCommand = StartProcess | KillAttempt | SignalProcesses | PreemptAttempt | CloseContainment | CheckExits
Spool = dict[tuple[int, AttemptId], tuple[str, Outcome]]  # By epoch and attempt: (queue id, outcome).


class Containment:
    """It runs on while its agent is paused. `on_message` tells the agent to read `messages`."""

    def __init__(
        self,
        site: Site,
        machine: Machine,
        grant: OpenContainment,
        spool: Spool,
        on_message: Callable[[], None],
        on_server_start: Callable[[ControlSocket, str], None],
    ) -> None:
        self.grant = grant
        self.messages: list[AttemptEnded | RankStarted | CheckExits] = []
        self.is_empty = False  # Every process is dead, and none can start.
        self._site, self._loop, self.machine = site, site.loop, machine
        self._spool, self._on_message = spool, on_message
        self._commands: deque[InitCommand] = deque()
        self._executions: dict[AttemptId, Execution] = {}
        self._on_server_start = on_server_start
        self._exit_callbacks: dict[Execution, Callable[[], None]] = {}
        self._owner = ""
        self._step_numbers = itertools.count()
        self._is_closing = self._is_destroyed = False
        self._kill_at_s = math.inf
        self._stalled_calls: list[Callable[[], None]] | None = None  # What the init does after its stall.

    def send(self, command: InitCommand) -> None:
        self._commands.append(command)
        if isinstance(command, StartProcess) and command.start_by_s is not None:
            self._draw_stall()
        delay_s = 0.003 if isinstance(command, CheckExits) else self._loop.random.uniform(0, 0.003)
        self._loop.call_later(delay_s, partial(self._call_in_init, self._apply_command))
        if isinstance(command, CloseContainment):
            self._loop.call_later(CLOSE_TIMEOUT_S, self.destroy)

    def set_kill_timer(self, kill_at_s: float) -> None:
        def fire_timer() -> None:
            if self._kill_at_s == kill_at_s:
                self._loop.log(self.machine.name, "kernel timer of epoch", self.grant.epoch)
                self.destroy()

        self._kill_at_s = kill_at_s
        self._loop.call_later(self.machine.get_delay_s(kill_at_s), fire_timer)

    def destroy(self) -> None:
        """Kill the init. It spools no further outcome."""
        if not self._is_destroyed:
            self._is_destroyed = True
            for execution in self._executions.values():
                self._kill_process(execution, "lost")
            self._end_if_empty()

    def _draw_stall(self) -> None:
        def end_stall() -> None:
            calls, self._stalled_calls = self._stalled_calls, None
            for call in calls:
                self._call_in_init(call)

        if self._stalled_calls is None and self._loop.is_drawn(self._site.init_stall_probability):
            self._stalled_calls, duration_s = [], self._loop.random.uniform(0, MAX_INIT_STALL_S)
            self._site.checker.counts["init_stalls"] += 1
            self._site.checker.runs.record_fault(self.machine.name, self._loop.now_s + duration_s)
            self._loop.call_later(duration_s, end_stall)

    def _call_in_init(self, call: Callable[[], None]) -> None:
        if self._stalled_calls is None:
            call()
        else:
            self._stalled_calls.append(call)

    def _send_message(self, message: AttemptEnded | RankStarted | CheckExits) -> None:
        def deliver_message() -> None:
            if not self._is_destroyed:
                self.messages.append(message)
                self._on_message()

        self._call_in_init(deliver_message)

    def _apply_command(self) -> None:
        command = self._commands.popleft()
        if self._is_destroyed or self.is_empty:
            return
        if isinstance(command, StartProcess):
            self._start_process(command)
        elif isinstance(command, CheckExits):
            self._send_message(command)
        elif isinstance(command, KillAttempt):
            if execution := self._executions.get(command.attempt_id):
                self._kill_process(execution, command.kind)
        elif isinstance(command, SignalProcesses):
            for execution in self._executions.values():
                self._signal_process(execution)
        elif isinstance(command, PreemptAttempt):
            if (execution := self._executions.get(command.attempt_id)) and execution.is_running:
                self._site.checker.record_preemption(execution)
                self._signal_process(execution)
        else:
            self._is_closing = True
            for execution in self._executions.values():
                self._kill_process(execution, command.kind)
            self._end_if_empty()

    def _signal_process(self, execution: Execution) -> None:
        execution.signal_kind = execution.signal_kind or "reclaimed"
        if parse_argv(execution.command.argv).exits_on_signal:
            self._loop.call_later(0.01, partial(self.exit_process, execution, 0))

    def _start_process(self, start: StartProcess) -> None:
        self._owner = start.command.environment.get("NODELEASE_OWNER", self._owner)
        if start.start_by_s is not None:
            is_in_time = self.machine.read_clock_s() <= start.start_by_s
            self._draw_stall()
            self._send_message(RankStarted(is_in_time, self.machine.read_clock_s()))
            if not is_in_time:
                return
        if start.is_step_server:
            self._start_server(start)
            return
        execution, program = (
            self._add_execution(start.attempt_id, start.command),
            parse_argv(start.command.argv),
        )
        if not execution.is_task:
            program = vary_by_rank(program, int(start.command.environment["NODELEASE_RANK"]))
        if program.is_world and "PMI_PORT" in start.command.environment:
            self._call_after_start(partial(self._connect_rank, execution, program))
        else:
            self._loop.call_later(
                program.duration_s, partial(self.exit_process, execution, program.exit_code)
            )

    def _call_after_start(self, callback: Callable[[], None]) -> None:
        self._loop.call_later(self._loop.random.uniform(0, MAX_START_DELAY_S), callback)

    def _add_execution(
        self, attempt_id: AttemptId, command: Command, *, is_auxiliary: bool = False
    ) -> Execution:
        if is_auxiliary:
            command = Command(command.argv, environment={"NODELEASE_OWNER": self._owner})
        execution = self._executions[attempt_id] = Execution(
            self.machine.name,
            self.grant.epoch,
            attempt_id,
            command,
            self._loop.now_s,
            is_auxiliary=is_auxiliary,
        )
        self._site.checker.record_start(execution)
        return execution

    def _start_server(self, start: StartProcess) -> None:
        command = Command(Program("step server", math.inf, exits_on_signal=False).format_argv())
        execution = self._add_execution(start.attempt_id, command, is_auxiliary=True)
        server = StepServer(self._site, self, execution)
        self._exit_callbacks[execution] = server.kill
        token = start.command.environment[TOKEN_VARIABLE]
        self._call_after_start(partial(self._on_server_start, server.control, token))

    def start_step(self, command: Command, on_exit: Callable[[], None]) -> Execution:
        """The step is a child of the step server, so the init reports no outcome of it."""
        attempt_id = AttemptId(STEP_TASK_ID, next(self._step_numbers))
        execution = self._add_execution(attempt_id, command, is_auxiliary=True)
        self._exit_callbacks[execution] = lambda: self._loop.call_later(0, on_exit)
        self._loop.call_later(parse_argv(command.argv).duration_s, partial(self.exit_process, execution, 0))
        return execution

    def _connect_rank(self, execution: Execution, program: Program) -> None:
        """The rank exchanges its number with the others. If it fails, it omits MPI_Finalize."""

        def join_world(server: StepServer) -> None:
            if execution.is_running:
                part = execution.command.environment["PMI_RANK"].encode()
                server.update_world(server.world.handle_init, 0)
                server.update_world(server.world.start_allgather, part, partial(run_rank, server))

        def run_rank(server: StepServer, parts: list[bytes]) -> None:
            self._site.checker.runs.record_world(execution, list(map(int, parts)))
            self._loop.call_later(program.duration_s, partial(end_rank, server))

        def end_rank(server: StepServer) -> None:
            if execution.is_running and not program.exit_code:
                server.world.handle_finalize(0)
            self.exit_process(execution, program.exit_code)

        if execution.is_running:
            connection = LaunchConnection("pmi", b"", join_world, lambda _: self.exit_process(execution, 1))
            self._site.launch_ports[self.machine.name](connection)

    def exit_process(self, execution: Execution, exit_code: int) -> None:
        if execution.is_running:
            execution.exit_code = exit_code
            self._record_stop(execution)
            self._reap_process(execution)

    def _kill_process(self, execution: Execution, kind: OutcomeKind) -> None:
        if execution.is_running:
            execution.exit_code, execution.signal_kind = -signal.SIGKILL, execution.signal_kind or kind
            execution.kill_kind = kind
            self._record_stop(execution)
            max_delay_s = 14.0 if self._loop.is_drawn(self._site.slow_exit_probability) else 0.02
            self._loop.call_later(
                self._loop.random.uniform(0, max_delay_s), lambda: self._reap_process(execution)
            )

    def _record_stop(self, execution: Execution) -> None:
        self._site.checker.record_stop(execution)
        self._exit_callbacks.pop(execution, lambda: None)()

    def _reap_process(self, execution: Execution) -> None:
        del self._executions[execution.attempt_id]
        self._site.checker.record_reaping(execution)
        is_step = execution.is_auxiliary and execution.attempt_id.task_id == STEP_TASK_ID
        if not self._is_destroyed and not is_step:
            outcome = Outcome(
                execution.attempt_id,
                self.grant.epoch,
                execution.signal_kind or "exited",
                execution.exit_code,
                self._loop.now_s - execution.start_time_s,
                is_preempted=execution.preempted_until_s is not None,
            )
            if self.grant.queue_id:
                self._spool[outcome.epoch, outcome.attempt_id] = (self.grant.queue_id, outcome)
            self._send_message(AttemptEnded(outcome))
        self._end_if_empty()

    def _end_if_empty(self) -> None:
        if (self._is_closing or self._is_destroyed) and not self._executions and not self.is_empty:
            self.is_empty = self._is_destroyed = True
            self._on_message()
