"""A model of one containment: its init, its kernel timer and the owner's processes."""

import math
import signal
from collections import deque
from collections.abc import Callable
from functools import partial

from nodelease.agent.effects import (
    CloseContainment,
    KillAttempt,
    OpenContainment,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.ownership import CLOSE_TIMEOUT_S
from nodelease.protocol.attempts import AttemptId, Outcome, OutcomeKind
from tests.simulation.faults.commands import parse_argv, vary_by_rank
from tests.simulation.faults.event_loop import Machine
from tests.simulation.faults.evidence import Execution
from tests.simulation.faults.site import Site

InitCommand = StartProcess | KillAttempt | SignalProcesses | CloseContainment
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
    ) -> None:
        self.grant = grant
        self.messages: list[Outcome | bool] = []  # A bool says whether the grant's command was started.
        self.is_empty = False  # Every process is dead, and none can start.
        self._site, self._loop, self._machine = site, site.loop, machine
        self._spool, self._on_message = spool, on_message
        self._commands: deque[InitCommand] = deque()
        self._executions: dict[AttemptId, Execution] = {}
        self._is_closing = self._is_destroyed = False
        self._kill_at_s = math.inf

    def send(self, command: InitCommand) -> None:
        self._commands.append(command)
        self._loop.call_later(self._loop.random.uniform(0, 0.003), self._apply_command)
        if isinstance(command, CloseContainment):
            self._loop.call_later(CLOSE_TIMEOUT_S, self.destroy)

    def set_kill_timer(self, kill_at_s: float) -> None:
        def fire_timer() -> None:
            if self._kill_at_s == kill_at_s:
                self._loop.log(self._machine.name, "kernel timer of epoch", self.grant.epoch)
                self.destroy()

        self._kill_at_s = kill_at_s
        self._loop.call_later(self._machine.get_delay_s(kill_at_s), fire_timer)

    def destroy(self) -> None:
        """Kill the init. It spools no further outcome."""
        if not self._is_destroyed:
            self._is_destroyed = True
            for execution in self._executions.values():
                self._kill_process(execution, "lost")
            self._end_if_empty()

    def _apply_command(self) -> None:
        command = self._commands.popleft()
        if self._is_destroyed or self.is_empty:
            return
        if isinstance(command, StartProcess):
            self._start_process(command)
        elif isinstance(command, KillAttempt):
            if execution := self._executions.get(command.attempt_id):
                self._kill_process(execution, command.kind)
        elif isinstance(command, SignalProcesses):
            for execution in self._executions.values():
                execution.signal_kind = execution.signal_kind or "reclaimed"
                if parse_argv(execution.command.argv).exits_on_signal:
                    self._loop.call_later(0.01, partial(self._exit_process, execution, 0))
        else:
            self._is_closing = True
            for execution in self._executions.values():
                self._kill_process(execution, command.kind)
            self._end_if_empty()

    def _start_process(self, start: StartProcess) -> None:
        if start.start_by_s is not None:
            is_in_time = self._machine.read_clock_s() <= start.start_by_s
            self.messages.append(is_in_time)
            self._on_message()
            if not is_in_time:
                return
        execution = Execution(
            self._machine.name, self.grant.epoch, start.attempt_id, start.command, self._loop.now_s
        )
        self._executions[start.attempt_id] = execution
        self._site.checker.record_start(execution)
        program = parse_argv(start.command.argv)
        if not execution.is_task:
            program = vary_by_rank(program, int(start.command.environment["NODELEASE_RANK"]))
        self._loop.call_later(program.duration_s, lambda: self._exit_process(execution, program.exit_code))

    def _exit_process(self, execution: Execution, exit_code: int) -> None:
        if execution.is_running:
            execution.exit_code = exit_code
            self._site.checker.record_stop(execution)
            self._reap_process(execution)

    def _kill_process(self, execution: Execution, kind: OutcomeKind) -> None:
        if execution.is_running:
            execution.exit_code, execution.signal_kind = -signal.SIGKILL, execution.signal_kind or kind
            execution.kill_kind = kind
            self._site.checker.record_stop(execution)
            max_delay_s = 14.0 if self._loop.is_drawn(self._site.slow_exit_probability) else 0.02
            self._loop.call_later(
                self._loop.random.uniform(0, max_delay_s), lambda: self._reap_process(execution)
            )

    def _reap_process(self, execution: Execution) -> None:
        del self._executions[execution.attempt_id]
        self._site.checker.record_reaping(execution)
        if not self._is_destroyed:
            outcome = Outcome(
                execution.attempt_id,
                self.grant.epoch,
                execution.signal_kind or "exited",
                execution.exit_code,
                self._loop.now_s - execution.start_time_s,
            )
            if self.grant.queue_id:
                self._spool[outcome.epoch, outcome.attempt_id] = (self.grant.queue_id, outcome)
            self.messages.append(outcome)
            self._on_message()
        self._end_if_empty()

    def _end_if_empty(self) -> None:
        if (self._is_closing or self._is_destroyed) and not self._executions and not self.is_empty:
            self.is_empty = self._is_destroyed = True
            self._on_message()
