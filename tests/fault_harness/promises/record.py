"""What the clients sent and got back, and what the commands saw. Every `*_time` is Unix time."""

import math
import time
from collections import defaultdict
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.resources import UrgentRequest
from nodelease.protocol.tasks import TaskResult

OUTAGE_TIMEOUT_S = 120.0
HOOK_OWNER = "hook"
INCOMPLETE_OUTPUT_REASON = "output is incomplete"


@dataclass
class Execution:
    """One start of recorder.pl, with its descendants."""

    node: str
    owner: str
    label: str
    epoch: int
    task_id: int
    attempt: int
    start_time: float
    last_time: float = 0.0  # Of the last line of any of its processes.
    times: dict[str, float] = field(default_factory=dict)  # Of the first line of each kind.


@dataclass
class AcceptedTask:
    label: str
    retries: int = 0
    output_bytes: int = 0
    parent_id: int | None = None
    has_result_directory: bool = False
    is_cancel_sent: bool = False


@dataclass
class SeenResult:
    seen_time: float
    result: TaskResult | None  # None if the task is cancelled.
    published_identity: str | None  # In the result directory, at `seen_time`.


@dataclass
class QueueRecord:
    accepted: dict[int, AcceptedTask] = field(default_factory=dict)
    results: dict[int, list[SeenResult]] = field(default_factory=partial(defaultdict, list))
    details: list = field(default_factory=list)  # `TaskDetail`s that were read after the result.
    purged_ids: set[int] = field(default_factory=set)
    final_tasks: list = field(default_factory=list)


@dataclass
class UrgentCall:
    id: str
    node_count: int
    deadline_s: float
    is_feasible: bool
    sent_time: float
    start_after_s: float = 0.0
    answered_time: float = math.inf
    answer: UrgentRequest | None = None
    final_answer: UrgentRequest | None = None  # None if the scheduler has no such request.
    # Read as soon as it has ended. Each later failover can shift the times that the scheduler states.
    ended_answer: UrgentRequest | None = None
    logs: dict[int, bytes] = field(default_factory=dict)  # By rank, of those that have exited.


@dataclass
class SupervisedCall:
    id: str
    scenario: str
    answer: UrgentRequest | None = None  # To its extension or its release, if that has succeeded.
    answered_time: float = math.inf
    owners: tuple[float, dict] = (0.0, {})  # When the nodes were listed, and the owner of each.
    ended_answer: UrgentRequest | None = None
    ended_time: float = math.inf


@dataclass
class WorldCall(SupervisedCall):
    world_ranks: list = field(default_factory=list)  # The (rank, size, sum) that each rank has seen.
    rejected_labels: list[str] = field(default_factory=list)  # Of steps.


@dataclass
class ContendedRound:
    """Each field that is a call is also in `Record.supervised_calls` or `Record.urgent_calls`."""

    filler: SupervisedCall
    filler_grant: UrgentRequest
    low_call: UrgentCall | None = None
    high_call: UrgentCall | None = None
    were_both_pending: bool = False


@dataclass
class PilotGrant:
    call: UrgentCall  # A start or a resize with a deadline. It is also in `Record.urgent_calls`.
    previous: "PilotGrant | None"
    end_time: float = math.inf  # When the next resize was answered, or before the pilot was stopped.


@dataclass
class NodeRelease:
    owner: str
    node: str
    sent_time: float
    answered_time: float = math.inf  # Unless it was refused.


@dataclass
class DelayedCopy:
    verb: str
    delivered_time: float
    http_status: int
    repeated_verbs: list[str]  # Of the calls whose effect was back after the delivery.


@dataclass
class DirectAnswer:
    """What one server has answered after a call through the SDK had changed the state."""

    query_name: str
    endpoint: str
    is_former_server: bool  # It was the leader or the pilot's process before that call.
    sent_time: float
    http_status: int
    content: bytes
    is_expected: bool


@dataclass
class Fault:
    target: str
    kind: str
    names: list[str]
    start_time: float
    applied_time: float = math.inf  # The fault took effect between `start_time` and this.
    end_time: float = math.inf
    unreachable_node_count: int = 0  # Those that a fault of a scheduler cuts from it.


@dataclass
class Record:
    directory: Path
    has_hook: bool
    can_output_hang: bool = False  # Only a power loss of a file server hangs `output_directory`.
    queues: dict[str, QueueRecord] = field(default_factory=partial(defaultdict, QueueRecord))
    urgent_calls: list[UrgentCall] = field(default_factory=list)
    supervised_calls: list[SupervisedCall] = field(default_factory=list)
    contended_rounds: list[ContendedRound] = field(default_factory=list)
    pilot_grants: list[PilotGrant] = field(default_factory=list)
    node_releases: list[NodeRelease] = field(default_factory=list)
    released_calls: list[UrgentCall] = field(default_factory=list)  # Commands that give a node back.
    faults: list[Fault] = field(default_factory=list)
    node_listings: list = field(default_factory=list)  # (sent_time, answered_time, list[Node])
    pilot_listings: list = field(default_factory=list)  # (sent_time, answered_time, list[Pilot])
    delayed_copies: list[DelayedCopy] = field(default_factory=list)
    direct_answers: list[DirectAnswer] = field(default_factory=list)
    ended_jobs: list = field(default_factory=list)
    inactive_receipts: list = field(default_factory=list)  # (pilot, sent_time, answered_time)
    lost_values: list = field(default_factory=list)  # (sent_time, answered_time, size) of function calls
    function_attempts: dict = field(default_factory=dict)  # By (pilot, task id): whose value was returned.
    worker_exit_times: dict[int, float] = field(default_factory=dict)
    node_histories: list = field(default_factory=list)  # (Execution, NodeHistory at its start)
    followed_events: list = field(default_factory=list)  # Read as they happened.
    archived_events: list = field(default_factory=list)  # Read again at the end.
    executions: list[Execution] = field(default_factory=list)
    hook_runs: list[Execution] = field(default_factory=list)
    wrong_answers: list[str] = field(default_factory=list)  # Those that a client can judge alone.

    def create_command(self, owner, label, duration_s, behavior="plain", output_bytes=0, required_path=""):
        arguments = (self.directory / "nodes", owner, label, f"{duration_s:.3f}", behavior, output_bytes)
        return ("perl", str(Path(__file__).with_name("recorder.pl")), *map(str, (*arguments, required_path)))

    @property
    def wall_clock_error_path(self):
        """Each scheduler reads the error of its wall clock from it when it starts."""
        return self.directory / "wall_clock_error_s"

    @property
    def shared_directory(self):
        """All nodes share it. On separate machines, each has its own copy of the rest of `directory`."""
        return self.directory / "shared"

    def get_result_directory(self, pilot):
        return self.shared_directory / "results" / pilot

    def load_executions(self, convert_time=None):
        """`convert_time(node, clock_s)` returns the Unix time of a reading of that node's CLOCK_BOOTTIME.

        The default is for nodes on this machine.
        """
        boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
        convert_time = convert_time or (lambda _, clock_s: boot_time + clock_s)
        executions = {}
        for path in (self.directory / "nodes").iterdir():
            for line in path.read_text().splitlines():
                if not line.endswith(";"):
                    continue
                kind, line_time, *identity, _ = line.split()
                if (key := (path.name, *identity)) not in executions:
                    start_time, owner, label, *numbers = identity
                    executions[key] = Execution(
                        path.name, owner, label, *map(int, numbers), float(start_time)
                    )
                execution = executions[key]
                execution.last_time = max(execution.last_time, float(line_time))
                execution.times.setdefault(kind, float(line_time))
        for execution in executions.values():
            convert = partial(convert_time, execution.node)
            execution.start_time, execution.last_time = map(
                convert, (execution.start_time, execution.last_time)
            )
            execution.times = {kind: convert(clock_s) for kind, clock_s in execution.times.items()}
        self.executions, self.hook_runs = [], []
        for execution in sorted(executions.values(), key=lambda execution: execution.start_time):
            (self.hook_runs if execution.owner == HOOK_OWNER else self.executions).append(execution)


def retry_call(function, *arguments, **options):
    """Repeat an idempotent call while its outcome is unknown."""
    deadline_s = time.monotonic() + OUTAGE_TIMEOUT_S
    while True:
        try:
            return function(*arguments, **options)
        except UnavailableError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(0.1)
