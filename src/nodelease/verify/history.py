"""What clients sent and received, and which faults were injected. Every `*_at_s` is `read_clock_s()`."""

import math
from dataclasses import dataclass, field

from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.tasks import Attempt, Task


@dataclass
class UrgentCall:
    id: str
    node_count: int
    deadline_s: float
    sent_at_s: float
    answered_at_s: float = math.inf
    status: str = "pending"
    nodes: list[str] = field(default_factory=list)
    secured_node_count: int = 0
    reason: str | None = None
    reclaimed_node_counts: dict[str, int] = field(default_factory=dict)
    final_status: str | None = None  # From a second query at the end of the run.
    has_world: bool = False  # Its probes run beside a program that forms one world.
    is_step: bool = False  # Its probes are a step, which its command starts on all nodes.
    final_state: str | None = None

    @property
    def owner(self) -> str:
        return format_owner("urgent", self.id)

    @property
    def deadline_at_s(self) -> float:
        return self.sent_at_s + self.deadline_s


@dataclass
class LoanedNode:
    node: str
    owner: str
    epoch: int
    return_at_s: float
    is_alive_after_return: bool | None = None  # The state of its lock; None before the return time.
    notice_s: float = 0.0  # The borrower's notice period before the return.
    former_return_times_s: tuple[float, ...] = ()  # Those that an extension has replaced.


@dataclass
class Interruption:
    """A period in which the test itself caused processes on `nodes` to be killed or cut off."""

    nodes: frozenset[str]
    start_at_s: float
    end_at_s: float = math.inf


@dataclass
class PilotOutage:
    """A period in which the test itself killed, stopped or cut off the processes of `owners`."""

    owners: frozenset[str]
    start_at_s: float
    end_at_s: float = math.inf


@dataclass
class History:
    accepted_task_ids: dict[str, list[int]] = field(default_factory=dict)  # By owner.
    # By owner: every listing of its tasks, oldest first. The last is taken after all tasks have ended.
    task_listings: dict[str, list[list[Task]]] = field(default_factory=dict)
    task_outputs: dict[tuple[str, int], bytes] = field(default_factory=dict)  # Of a sample of the tasks.
    # By owner, task and attempt: what the task's details say of each attempt that completed and ran again.
    repeated_attempts: dict[tuple[str, int, int], Attempt] = field(default_factory=dict)
    urgent_calls: list[UrgentCall] = field(default_factory=list)
    loaned_nodes: dict[tuple[str, int], LoanedNode] = field(default_factory=dict)  # By node and epoch.
    interruptions: list[Interruption] = field(default_factory=list)
    pilot_outages: list[PilotOutage] = field(default_factory=list)
    node_outages: list[Interruption] = field(default_factory=list)  # In which no message of an agent passes.
    disk_losses: list[tuple[str, float]] = field(default_factory=list)  # The node, and when its agent ended.
