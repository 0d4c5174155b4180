"""Tells a node's faults from those of its tasks, by comparing the outcomes of one program on several nodes.

A node with consecutive failures is first throttled, because its slots are always free and it would otherwise
fail most of the queue. It is faulty once its failures have alternated with successes on other nodes more
often than chance explains. journal/faulty-nodes.md has the alternatives.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass

from msgspec import Struct, field

from nodelease.pilot.dispatch.session import RunningAttempt, Session
from nodelease.pilot.queue.entries import POOL_VARIABLE, Program, TaskStatus, is_failure
from nodelease.protocol.attempts import Outcome

MIN_STREAK_LENGTH = 3
THROTTLE_PROBABILITY = 1e-3  # A streak that is this improbable on a sound node throttles the node.
FAULT_PROBABILITY = 1e-5  # The same for the confirmed failures that make a node faulty.
MIN_FAULT_DURATION_S = 5.0  # From a streak's first failure until its latest.
RATE_DECAY = 0.99  # The failure rate of a program on sound nodes follows about its last 100 outcomes.
MIN_DELAY_S = 0.25  # Between two starts on a throttled node. Each failure doubles it.
MAX_DELAY_S = 300.0
MAX_START_DELAY_S = 30.0  # The same limit after a `node_error`, which costs the task nothing.
MIN_SURVIVAL_S = 1.0  # An attempt that outlives twice a failure's duration by this much ends the streak.
MAX_PROGRAM_COUNT = 256  # The least recently started one is forgotten.


@dataclass(slots=True)
class Streak:
    """Consecutive failures on one node."""

    started_at_s: float
    unconfirmed_at_s: float  # A success elsewhere that starts after this time confirms one more failure.
    length: int = 0
    confirmed_count: int = 0
    delay_s: float = 0.0
    next_start_s: float = 0.0
    cause: str = ""  # Of the latest failure.
    last_attempt_count: int = 0  # Of the tasks that have started their last attempt since it became long.
    last_attempt_at_s: float = -math.inf  # The latest such start.


class _Series(Struct, gc=False):
    """The outcomes of one program, or of all starts, on every node."""

    max_delay_s: float
    nodes: set[str] = field(default_factory=set)  # Granted nodes on which it was started.
    failing_nodes: set[str] = field(default_factory=set)  # Those of `nodes` that have a streak.
    streaks: dict[str, Streak] = field(default_factory=dict)  # By node; retained after its grant ends.
    success_started_at_s: float = -math.inf  # The latest start of a successful attempt.
    # Decayed counts of the successes, and of the failures in streaks that a success has ended.
    success_weight: float = 0.0
    failure_weight: float = 0.0

    def compute_min_length(self, probability: float) -> float:
        """Return the number of consecutive failures that a sound node reaches with `probability`."""
        failure_rate = (self.failure_weight + 0.1) / (self.failure_weight + self.success_weight + 1)
        return max(MIN_STREAK_LENGTH, math.log(probability) / math.log(failure_rate) - 0.5)

    def record_start(self, node: str, now_s: float) -> None:
        self.nodes.add(node)
        if self.streaks and (streak := self.streaks.get(node)) is not None:
            self.failing_nodes.add(node)
            # While no failure follows, each start comes sooner, so a repaired node fills without a success.
            streak.delay_s /= 2
            streak.next_start_s = now_s + streak.delay_s

    def record_success(self, node: str, started_at_s: float) -> None:
        if started_at_s > self.success_started_at_s:
            self.success_started_at_s = started_at_s
        self.success_weight = RATE_DECAY * self.success_weight + 1
        self.failure_weight *= RATE_DECAY
        if self.streaks and (streak := self.streaks.pop(node, None)) is not None:
            self.failure_weight += streak.length
            self.failing_nodes.discard(node)

    def record_failure(self, node: str, cause: str, now_s: float) -> Streak:
        streak = self.streaks.get(node) or self.streaks.setdefault(node, Streak(now_s, now_s))
        self.failing_nodes.add(node)
        streak.length, streak.cause = streak.length + 1, cause
        if self.success_started_at_s > streak.unconfirmed_at_s:
            streak.confirmed_count, streak.unconfirmed_at_s = streak.confirmed_count + 1, now_s
        # The streak's age bounds the delay, so the failures of many slots at once count as one.
        delay_s = min(4 * streak.delay_s, now_s - streak.started_at_s, self.max_delay_s)
        streak.delay_s = max(delay_s, MIN_DELAY_S)
        streak.next_start_s = now_s + streak.delay_s
        return streak

    def find_improbable_streak(self, node: str) -> Streak | None:
        """Return the streak of `node` unless the program's failure rate, or most other nodes, explain it."""
        streak = self.streaks.get(node)
        if streak is None or 2 * len(self.failing_nodes) > len(self.nodes):
            return None
        return streak if streak.length >= self.compute_min_length(THROTTLE_PROBABILITY) else None


class NodeHealth:
    """Every `now_s` is the local clock. A new incarnation of the pilot starts without evidence."""

    def __init__(self) -> None:
        self.faults: dict[str, str] = {}  # The evidence against each faulty node, until its grant ends.
        self.has_failures = False  # Until the first one, every node accepts every task.
        self._starts = _Series(MAX_START_DELAY_S)  # Its failures stop any task from starting.
        self._programs: OrderedDict[Program, _Series] = OrderedDict()
        self._staged_starts_s: dict[int, float] = {}  # By id of a task that awaits `record_publication`.

    def accepts_tasks(self, node: str, now_s: float) -> bool:
        streak = self._starts.streaks.get(node)
        return node not in self.faults and (streak is None or now_s >= streak.next_start_s)

    def accepts_program(self, node: str, program: Program, now_s: float) -> bool:
        series = self._programs.get(program)
        streak = series.find_improbable_streak(node) if series is not None and series.streaks else None
        return streak is None or now_s >= streak.next_start_s

    def find_longest_streak(self, node: str, program: Program) -> Streak | None:
        """Return that of the starts on `node`, or that of the attempts of `program` there."""
        all_series = filter(None, (self._starts, self._programs.get(program)))
        streaks = (each.streaks[node] for each in all_series if node in each.streaks)
        return max(streaks, key=lambda streak: streak.length, default=None)

    def is_throttled(self, node: str, program: Program) -> bool:
        return node in self._starts.streaks or self._find_improbable_streak(node, program) is not None

    def explain_throttle(self, node: str, program: Program) -> str | None:
        if node in self.faults:
            return f"{node} is faulty: {self.faults[node]}"
        if (streak := self._starts.streaks.get(node)) is not None and streak.delay_s >= MIN_DELAY_S / 2:
            return f"{node} cannot start tasks: {streak.cause}"
        if (streak := self._find_improbable_streak(node, program)) is not None:
            return f"{node} starts fewer tasks after {streak.length} failures in a row: {streak.cause}"
        return None

    def record_start(self, node: str, task: TaskStatus, now_s: float) -> None:
        if self._starts.streaks:
            self._starts.record_start(node, now_s)
        if POOL_VARIABLE in task.entry.spec.environment:  # The worker pool delays its own restarts.
            return
        program = task.entry.program
        if (series := self._programs.get(program)) is None:
            series = self._programs[program] = _Series(MAX_DELAY_S)
            if len(self._programs) > MAX_PROGRAM_COUNT:
                self._programs.popitem(last=False)
        else:
            self._programs.move_to_end(program)
        series.record_start(node, now_s)
        streak = self.find_longest_streak(node, program) if task.history and task.is_last_retry else None
        if streak is not None and streak.length >= MIN_STREAK_LENGTH:
            streak.last_attempt_count, streak.last_attempt_at_s = streak.last_attempt_count + 1, now_s

    def record_outcome(
        self, session: Session, attempt: RunningAttempt, outcome: Outcome, now_s: float
    ) -> None:
        node, task = session.record.node, attempt.task
        if session.grant is None or outcome.kind not in ("exited", "timed_out"):
            return
        # A missing working directory is the fault of the node only if other nodes have it.
        program = None if outcome.node_error and not outcome.is_directory_missing else task.entry.program
        if program is not None and self._starts.streaks:
            self._starts.record_success(node, attempt.started_at_s)
        if (series := self._starts if program is None else self._programs.get(program)) is None:
            return
        if not is_failure(outcome):
            if outcome.marker_suffix and not task.is_cancel_requested:
                self._staged_starts_s[task.id] = attempt.started_at_s
            else:
                series.record_success(node, attempt.started_at_s)
            return
        if (streak := series.streaks.get(node)) and _has_surviving_attempt(
            session, program, streak.started_at_s, now_s - 2 * outcome.duration_s - MIN_SURVIVAL_S
        ):
            series.record_success(node, -math.inf)
        result = f"exit code {outcome.exit_code}" if outcome.kind == "exited" else "its time limit"
        self._record_failure(series, node, outcome.node_error or f"task {task.id} ended with {result}", now_s)

    def record_publication(self, task: TaskStatus, now_s: float, *, is_missing: bool) -> None:
        """The first rename of a staged result shows whether its node has the file system."""
        started_at_s, node = self._staged_starts_s.pop(task.id, None), task.history[-1].node
        series = self._programs.get(task.entry.program)
        if started_at_s is None or series is None or node not in series.nodes:
            return
        if is_missing:
            cause = f"the pilot does not find the result directory of task {task.id}; check the mounts"
            self._record_failure(series, node, cause, now_s)
        else:
            series.record_success(node, started_at_s)

    def remove_nodes(self, nodes: set[str]) -> None:
        """The grants of `nodes` have ended."""
        for node in nodes:
            self.faults.pop(node, None)
        for series in (self._starts, *self._programs.values()):
            series.nodes -= nodes
            series.failing_nodes -= nodes

    def _find_improbable_streak(self, node: str, program: Program) -> Streak | None:
        series = self._programs.get(program)
        return None if series is None else series.find_improbable_streak(node)

    def _record_failure(self, series: _Series, node: str, cause: str, now_s: float) -> None:
        streak, self.has_failures = series.record_failure(node, cause, now_s), True
        if (
            streak.confirmed_count >= series.compute_min_length(FAULT_PROBABILITY)
            and now_s - streak.started_at_s >= MIN_FAULT_DURATION_S
        ):
            self.faults[node] = (
                f"{streak.length} attempts in a row failed here while others succeeded elsewhere: {cause}"
            )
            # If the node returns, it is throttled but needs new evidence, because it may be repaired.
            series.streaks[node] = Streak(now_s, now_s, streak.length, cause=cause)


def _has_surviving_attempt(
    session: Session, program: Program | None, earliest_s: float, latest_s: float
) -> bool:
    """Return whether `session` still runs an attempt, of `program` if set, from between the two times."""
    return any(
        earliest_s <= attempt.started_at_s <= latest_s and program in (None, attempt.task.entry.program)
        for attempt in session.attempts.values()
    )
