"""A node: the production `Fence` over processes that run for a stated time and exit at the first signal."""

from collections.abc import Callable
from dataclasses import dataclass, field

from nodelease.agent.effects import RANK_ATTEMPT_ID, StartProcess
from nodelease.agent.fence import Fence
from nodelease.config import Timeouts
from nodelease.protocol.attempts import AgentToPilot, AttemptId, Outcome, OutcomeKind
from nodelease.protocol.node import AgentHello, NodeDescription
from nodelease.simulation.replay.agents import BOOT_ID
from nodelease.simulation.replay.events import EventLoop
from nodelease.verify.waste import AttemptPeriod
from tests.simulation.timer_node import TimerNode

PilotPeer = Callable[[str, AgentToPilot], None]  # Takes the node's name and its message.


@dataclass
class Observations:
    """What the processes did. No figure comes from the state machines."""

    periods: list[AttemptPeriod] = field(default_factory=list)
    task_ids: list[int] = field(default_factory=list)  # Of each period.
    start_times_s: dict[str, dict[str, float]] = field(default_factory=dict)  # By urgent owner and node.


class SimulatedNode(TimerNode):
    """The last argument of each command is its duration in seconds. A process is (owner, start time)."""

    def __init__(
        self, name: str, slots: int, timeouts: Timeouts, loop: EventLoop, observations: Observations
    ) -> None:
        description = NodeDescription(name, slots)
        super().__init__(Fence(name, BOOT_ID, description, timeouts))
        self._name, self._loop, self._observations = name, loop, observations
        loop.scheduler.handle_agent_message(name, AgentHello(BOOT_ID, description), loop.now_s)

    def list_running_periods(self) -> list[AttemptPeriod]:
        return [
            AttemptPeriod(self._name, *process, self._loop.now_s, is_completed=True)
            for attempt_id, process in self.processes.items()
            if attempt_id != RANK_ATTEMPT_ID
        ]

    def read_clock_s(self) -> float:
        return self._loop.now_s

    def call_later(self, delay_s: float, callback) -> None:
        self._loop.call_at(self._loop.now_s + delay_s, callback)

    def send_report(self, report) -> None:
        self._loop.scheduler.handle_agent_message(self._name, report, self._loop.now_s)

    def send_to_pilot(self, peer: PilotPeer, message: AgentToPilot) -> None:
        peer(self._name, message)

    def start_process(self, start: StartProcess, finish) -> tuple[str, float]:
        owner, now_s = start.command.environment["NODELEASE_OWNER"], self._loop.now_s
        self.call_later(float(start.command.argv[-1]), finish)
        if start.attempt_id == RANK_ATTEMPT_ID:
            self._observations.start_times_s.setdefault(owner, {})[self._name] = now_s
        return owner, now_s

    def end_process(self, attempt_id: AttemptId, process: tuple[str, float], kind: OutcomeKind) -> Outcome:
        now_s = self._loop.now_s
        if attempt_id != RANK_ATTEMPT_ID:
            self._observations.periods.append(AttemptPeriod(self._name, *process, now_s, kind == "exited"))
            self._observations.task_ids.append(attempt_id.task_id)
        return Outcome(attempt_id, self.epoch, kind, 0, now_s - process[1])
