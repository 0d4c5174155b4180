"""A node: the production `Fence` over processes that run for a stated time and exit at the first signal."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import cast

from nodelease.agent import effects
from nodelease.agent.fence import Fence, PilotCommand
from nodelease.protocol.attempts import AgentToPilot, AttemptId, Outcome, OutcomeKind
from nodelease.protocol.node import AgentHello, NodeDescription, SchedulerToAgent
from nodelease.simulation.replay.agents import BOOT_ID
from nodelease.simulation.replay.events import EventLoop
from nodelease.verify.waste import AttemptPeriod

PilotPeer = Callable[[str, AgentToPilot], None]  # Takes the node's name and its message.


@dataclass
class Observations:
    """What the processes did. No figure comes from the state machines."""

    periods: list[AttemptPeriod] = field(default_factory=list)
    task_ids: list[int] = field(default_factory=list)  # Of each period.
    start_times_s: dict[str, dict[str, float]] = field(default_factory=dict)  # By urgent owner and node.


class SimulatedNode:
    """The last argument of each command is its duration in seconds."""

    def __init__(self, name: str, slots: int, loop: EventLoop, observations: Observations) -> None:
        self._name, self._loop, self._observations = name, loop, observations
        description = NodeDescription(name, slots)
        self._fence = Fence(name, BOOT_ID, description, loop.scheduler.ledger.timeouts)
        self._owner, self._epoch = "", 0
        # Of its processes, by epoch and attempt.
        self._start_times_s: dict[tuple[int, AttemptId], float] = {}
        self._timer_s = math.inf
        loop.scheduler.handle_agent_message(name, AgentHello(BOOT_ID, description), loop.now_s)

    def handle_scheduler_message(self, message: SchedulerToAgent) -> None:
        self._apply_effects(self._fence.handle_scheduler_message(message, self._loop.now_s))

    def handle_pilot_message(self, peer: PilotPeer, message: PilotCommand) -> None:
        self._apply_effects(self._fence.handle_pilot_message(peer, message, self._loop.now_s))

    def list_running_periods(self) -> list[AttemptPeriod]:
        return [
            AttemptPeriod(self._name, self._owner, started_at_s, self._loop.now_s, is_completed=True)
            for (_, attempt_id), started_at_s in self._start_times_s.items()
            if attempt_id != effects.RANK_ATTEMPT_ID
        ]

    def _handle_timer(self) -> None:
        if self._timer_s <= self._loop.now_s:
            self._timer_s = math.inf
            self._apply_effects(self._fence.handle_timer(self._loop.now_s))

    def _apply_effects(self, fence_effects: list[effects.Effect]) -> None:
        loop = self._loop
        for effect in fence_effects:
            match effect:
                case effects.SendToPilot():
                    cast(PilotPeer, effect.peer)(self._name, effect.message)
                case effects.StartProcess():
                    self._start_process(effect)
                case effects.SendReport():
                    loop.scheduler.handle_agent_message(self._name, effect.report, loop.now_s)
                case effects.OpenContainment():
                    self._epoch = effect.epoch
                case effects.SignalProcesses():
                    self._end_processes(list(self._start_times_s), "reclaimed")
                case effects.CloseContainment():
                    loop.call_at(loop.now_s, partial(self._close_containment, effect.kind))
        if (timer_s := self._fence.get_timer()) < self._timer_s:
            self._timer_s = timer_s
            loop.call_at(timer_s, self._handle_timer)

    def _start_process(self, start: effects.StartProcess) -> None:
        now_s, key = self._loop.now_s, (self._epoch, start.attempt_id)
        self._owner = start.command.environment["NODELEASE_OWNER"]
        self._start_times_s[key] = now_s
        self._loop.call_at(
            now_s + float(start.command.argv[-1]), lambda: self._end_processes([key], "exited")
        )
        if start.attempt_id == effects.RANK_ATTEMPT_ID:
            self._observations.start_times_s.setdefault(self._owner, {})[self._name] = now_s
            self._apply_effects(self._fence.handle_rank_start(True, now_s))

    def _close_containment(self, kind: OutcomeKind) -> None:
        self._end_processes(list(self._start_times_s), kind)
        self._apply_effects(self._fence.handle_containment_end(self._loop.now_s))

    def _end_processes(self, keys: list[tuple[int, AttemptId]], kind: OutcomeKind) -> None:
        now_s, outcomes = self._loop.now_s, []
        for epoch, attempt_id in filter(self._start_times_s.__contains__, keys):
            started_at_s = self._start_times_s.pop((epoch, attempt_id))
            outcomes.append(Outcome(attempt_id, epoch, kind, 0, now_s - started_at_s))
            if attempt_id != effects.RANK_ATTEMPT_ID:
                period = AttemptPeriod(self._name, self._owner, started_at_s, now_s, kind == "exited")
                self._observations.periods.append(period)
                self._observations.task_ids.append(attempt_id.task_id)
        self._apply_effects(self._fence.handle_outcomes(outcomes, now_s))
