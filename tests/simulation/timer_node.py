"""The production `Fence` over processes that are timers, on any event loop."""

import math
from abc import ABC, abstractmethod
from functools import partial

from nodelease.agent.effects import (
    RANK_ATTEMPT_ID,
    CloseContainment,
    KillAttempt,
    OpenContainment,
    SendReport,
    SendToPilot,
    SetKillTimer,
    SignalProcesses,
    StartProcess,
)
from nodelease.agent.fence import Fence
from nodelease.protocol.attempts import AttemptId, Outcome, OutcomeKind


class TimerNode(ABC):
    """A process exits at the first signal. The spool is not modelled."""

    def __init__(self, fence: Fence) -> None:
        self.fence = fence
        self.epoch = 0  # Of the latest containment.
        self.processes = {}  # By attempt: what `start_process` has returned.
        self.kill_at_s = math.inf  # Of the kernel timer.
        self._is_open = False
        self._timer_s = math.inf

    @abstractmethod
    def read_clock_s(self) -> float: ...

    @abstractmethod
    def call_later(self, delay_s: float, callback) -> None: ...

    @abstractmethod
    def send_report(self, report) -> None: ...

    @abstractmethod
    def send_to_pilot(self, peer, message) -> None: ...

    @abstractmethod
    def start_process(self, start: StartProcess, finish):
        """Return any description of the new process, and call `finish` when it exits by itself."""

    @abstractmethod
    def end_process(self, attempt_id: AttemptId, process, kind: OutcomeKind) -> Outcome: ...

    def report_overlap(self, description: str) -> None:
        raise AssertionError(description)

    def handle_scheduler_message(self, message) -> None:
        self._apply_effects(self.fence.handle_scheduler_message(message, self.read_clock_s()))

    def handle_pilot_message(self, peer, message) -> None:
        self._apply_effects(self.fence.handle_pilot_message(peer, message, self.read_clock_s()))

    def end_processes(self, epoch: int, attempt_ids: list[AttemptId], kind: OutcomeKind) -> None:
        if kind == "exited" and self.read_clock_s() >= self.kill_at_s:
            return  # The event loop has stalled, and the kernel has killed them. The fence's timer follows.
        outcomes = [
            self.end_process(attempt_id, self.processes.pop(attempt_id), kind)
            for attempt_id in attempt_ids
            if epoch == self.epoch and attempt_id in self.processes
        ]
        self._apply_effects(self.fence.handle_outcomes(outcomes, self.read_clock_s()))

    def _handle_timer(self, timer_s: float) -> None:
        if timer_s == self._timer_s:
            self._timer_s = math.inf
            self._apply_effects(self.fence.handle_timer(self.read_clock_s()))

    def _apply_effects(self, effects) -> None:
        for effect in effects:
            match effect:
                case SendReport():
                    self.send_report(effect.report)
                case SendToPilot():
                    self.send_to_pilot(effect.peer, effect.message)
                case OpenContainment():
                    if self._is_open or effect.epoch <= self.epoch:
                        self.report_overlap(f"epoch {effect.epoch} overlaps epoch {self.epoch}")
                    self._is_open, self.epoch = True, effect.epoch
                case SetKillTimer():
                    self.kill_at_s = effect.kill_at_s
                case StartProcess():
                    self._start_process(effect)
                case KillAttempt():
                    self.call_later(
                        0, partial(self.end_processes, self.epoch, [effect.attempt_id], effect.kind)
                    )
                case SignalProcesses():
                    self.call_later(
                        0, partial(self.end_processes, self.epoch, list(self.processes), "reclaimed")
                    )
                case CloseContainment():
                    self.call_later(0, partial(self._close_containment, effect.kind))
        if (timer_s := self.fence.get_timer()) < self._timer_s:
            self._timer_s = timer_s
            self.call_later(max(timer_s - self.read_clock_s(), 0.0), partial(self._handle_timer, timer_s))

    def _start_process(self, start: StartProcess) -> None:
        if not self._is_open or start.attempt_id in self.processes:
            self.report_overlap(f"{start.attempt_id} started twice or without an owner")
        finish = partial(self.end_processes, self.epoch, [start.attempt_id], "exited")
        self.processes[start.attempt_id] = self.start_process(start, finish)
        if start.attempt_id == RANK_ATTEMPT_ID:
            self.call_later(
                0, lambda: self._apply_effects(self.fence.handle_rank_start(True, self.read_clock_s()))
            )

    def _close_containment(self, kind: OutcomeKind) -> None:
        self.end_processes(self.epoch, list(self.processes), kind)
        self._is_open = False
        self._apply_effects(self.fence.handle_containment_end(self.read_clock_s()))
