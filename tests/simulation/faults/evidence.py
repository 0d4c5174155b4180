"""What the checks rest on, and the error that they raise."""

import math
from dataclasses import dataclass

from nodelease.protocol.attempts import AttemptId, OutcomeKind
from nodelease.protocol.message import Command

WORKER_KEY = "worker"  # The first argument of every worker's command.


class ViolationError(Exception):
    """A promise is broken. `check` is its name in tests/README.md."""

    def __init__(self, check: str, detail: str) -> None:
        super().__init__(f"{check}: {detail}")
        self.check = check


@dataclass(slots=True, eq=False)
class Execution:
    """One model process: an attempt of a task, or a rank, a step server or a step of a run."""

    node: str
    epoch: int
    attempt_id: AttemptId
    command: Command
    start_time_s: float
    exit_code: int | None = None  # Set when it stops running. After SIGKILL it may hold the node for longer.
    stop_time_s: float = math.inf
    signal_kind: OutcomeKind | None = None  # Why it was first signalled.
    kill_kind: OutcomeKind | None = None  # Why it got SIGKILL.
    is_auxiliary: bool = False  # A step server or a step.
    preempted_until_s: float | None = None  # The end of a preemption's notice period.

    @property
    def is_running(self) -> bool:
        return self.exit_code is None

    @property
    def is_completed(self) -> bool:
        return self.exit_code is not None and self.signal_kind is None

    @property
    def key(self) -> str:
        """The workload's name of the task, or the owner of the rank."""
        return f"{self.owner}/{self.attempt_id.task_id}" if self.is_worker else self.command.argv[0]

    @property
    def is_worker(self) -> bool:
        return self.command.argv[0] == WORKER_KEY

    @property
    def owner(self) -> str:
        return self.command.environment["NODELEASE_OWNER"]

    @property
    def is_task(self) -> bool:
        return self.owner.startswith("pilot:")

    def __str__(self) -> str:
        return (
            f"{self.key} attempt={self.attempt_id.attempt} of {self.owner} on {self.node} epoch={self.epoch}"
        )
