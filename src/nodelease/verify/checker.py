"""The gate: checks the promises against the probes' evidence and the clients' history, and nothing else."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Literal

from nodelease.protocol.tasks import Task
from nodelease.verify.evidence import Evidence, Execution
from nodelease.verify.history import History, UrgentCall
from nodelease.verify.worlds import read_world_ranks

ANSWER_TOLERANCE_S = 0.1  # For the client's own thread to be scheduled.
EXIT_TOLERANCE_S = 2.0  # From a probe's end record until its agent has seen the exit.
RECONNECT_TOLERANCE_S = 2.0  # From the end of an outage until a pilot has its nodes' outcomes.

ViolationKind = Literal[
    "overlap",
    "stale_launch",
    "concurrent_attempts",
    "lost_task",
    "duplicate_result",
    "wrong_result",
    "repeated_task",
    "unexplained_loss",
    "unanswered_request",
    "wrong_answer",
    "wrong_world",
    "late_return",
]


@dataclass(frozen=True)
class Violation:
    kind: ViolationKind
    detail: str


@dataclass(frozen=True)
class Verdict:
    violations: list[Violation]
    task_count: int
    requeued_task_count: int
    request_count: int
    returned_node_count: int

    @property
    def is_passed(self) -> bool:
        return not self.violations

    def format_summary(self) -> str:
        if self.is_passed:
            return (
                f"PASSED ({self.task_count} tasks, {self.request_count} urgent requests, "
                f"{self.returned_node_count} loaned nodes): no overlap of owners, no task lost or "
                "recorded twice, no unanswered request, no late return"
            )
        counts = Counter(violation.kind for violation in self.violations)
        examples = {violation.kind: violation.detail for violation in reversed(self.violations)}
        return "FAILED" + "".join(f"\n  {count} {kind}: {examples[kind]}" for kind, count in counts.items())


def check_gate(evidence: Evidence, history: History) -> Verdict:
    evidence.read_new_records()
    return Verdict(
        violations=[
            *_check_ownership(evidence),
            *_check_tasks(evidence, history),
            *_check_repeats(evidence, history),
            *(
                violation
                for call in history.urgent_calls
                for violation in _check_call(call, evidence, history)
            ),
            *_check_worlds(evidence, history),
            *_check_loans(evidence, history),
        ],
        task_count=sum(map(len, history.accepted_task_ids.values())),
        requeued_task_count=sum(len(attempts) > 1 for attempts in evidence.group_attempts().values()),
        request_count=len(history.urgent_calls),
        returned_node_count=sum(
            loan.is_alive_after_return is not None for loan in history.loaned_nodes.values()
        ),
    )


def _check_ownership(evidence: Evidence) -> Iterator[Violation]:
    latest_ownerships: dict[str, tuple[int, str]] = {}
    for record in evidence.records:
        epoch, owner = latest_ownerships.setdefault(record.node, (record.epoch, record.owner))
        if record.epoch > epoch:
            latest_ownerships[record.node] = (record.epoch, record.owner)
        elif (record.epoch, record.owner) != (epoch, owner):
            kind: ViolationKind = "stale_launch" if record.kind == "start" else "overlap"
            yield Violation(kind, f"{record} was written after a record of {owner}@{epoch}")
        if record.kind == "start" and record.detail != record.owner:
            yield Violation("stale_launch", f"{record} ran with NODELEASE_OWNER={record.detail}")
        elif record.kind == "overlap":
            yield Violation("overlap", f"{record} found a live process of {record.detail}")
        elif record.kind == "concurrent_attempt":
            yield Violation("concurrent_attempts", f"{record} found a live process of another attempt")


def _check_tasks(evidence: Evidence, history: History) -> Iterator[Violation]:
    attempts = evidence.group_attempts()
    for owner, accepted_ids in history.accepted_task_ids.items():
        listings = history.task_listings.get(owner, [])
        results: dict[int, Task] = {}
        for listing in listings:
            for task_id, count in Counter(task.id for task in listing).items():
                if count > 1:
                    yield Violation("duplicate_result", f"{owner} lists {task_id=} {count} times")
            for task in listing:
                if results.get(task.id, task) != task:
                    yield Violation("duplicate_result", f"{owner} changed {results[task.id]} to {task}")
                if task.state not in ("queued", "running"):
                    results[task.id] = task
        final_tasks = {task.id: task for task in listings[-1]} if listings else {}
        for task_id in final_tasks.keys() - set(accepted_ids):
            yield Violation("duplicate_result", f"{owner} lists {task_id=}, which is in no receipt")
        for task_id, count in Counter(accepted_ids).items():
            if count > 1:
                yield Violation("lost_task", f"{owner} gave {task_id=} to {count} tasks")
            if task_id in final_tasks and task_id in results:
                yield from _check_result(owner, results[task_id], attempts.get((owner, task_id), []), history)
            else:
                yield Violation(
                    "lost_task", f"{owner} has no result of {task_id=}: {final_tasks.get(task_id)}"
                )


def _check_result(owner: str, task: Task, attempts: list[Execution], history: History) -> Iterator[Violation]:
    if not attempts:
        yield Violation("lost_task", f"{owner} recorded {task}, which never ran")
        return
    last = attempts[-1]
    expected_result = ("failed" if last.exit_code else "succeeded", last.exit_code, last.node)
    if (
        last.ended_at_s is None
        or last.is_signalled
        or (task.state, task.exit_code, task.node) != expected_result
        # Attempt numbers may skip, and an attempt may be killed before its start record.
        or not len(attempts) <= task.attempt_count <= last.attempt
    ):
        yield Violation("wrong_result", f"{owner} recorded {task}, but its last attempt is {last}")
    output = history.task_outputs.get((owner, task.id))
    if output not in (None, f"result {owner} {task.id} {last.attempt}\n".encode()):
        yield Violation("wrong_result", f"{owner} recorded {output=}, but the last attempt is {last}")


def _check_repeats(evidence: Evidence, history: History) -> Iterator[Violation]:
    """A reclaim or a return ends a whole ownership, so one whose other probes carry on explains no repeat."""
    intact_times_s = _find_intact_times(evidence)
    for (owner, _), attempts in evidence.group_attempts().items():
        if owner not in history.accepted_task_ids:
            continue
        if len({attempt.attempt for attempt in attempts}) < len(attempts):
            yield Violation("repeated_task", f"an attempt number was started twice: {attempts}")
        for attempt, successor in pairwise(attempts):
            completed_at_s = _get_completion_time(attempt)
            dead_at_s = completed_at_s or successor.started_at_s
            if _is_interrupted(history, attempt.node, completed_at_s or attempt.started_at_s, dead_at_s):
                continue
            if _is_outcome_destroyed(history, attempt, successor):
                continue
            if _is_ended_by_former_notice(history, attempt, successor):
                continue
            intact_at_s = intact_times_s[attempt.node, attempt.epoch]
            if intact_at_s > dead_at_s + EXIT_TOLERANCE_S:
                objection = f"its ownership had {intact_at_s=}"
            elif completed_at_s is not None and not _is_kill_possible(history, attempt.node, completed_at_s):
                objection = "it completed, and no reclaim or injected fault was near"
            elif completed_at_s is not None and _has_own_exit_code(history, attempt):
                objection = "it exited before any signal"
            else:
                continue
            recorded = history.repeated_attempts.get((owner, attempt.task_id, attempt.attempt))
            is_lost = recorded is not None and recorded.outcome == "lost"
            detail = f"{attempt} was run again as {successor}, although {objection}; {recorded=}"
            yield Violation("unexplained_loss" if is_lost else "repeated_task", detail)


def _is_ended_by_former_notice(history: History, attempt: Execution, successor: Execution) -> bool:
    """Return whether `attempt` got the notice of a loan whose extension then reached the node."""
    loan, signalled_at_s = history.loaned_nodes.get((attempt.node, attempt.epoch)), attempt.signalled_at_s
    if loan is None or signalled_at_s is None or not loan.notice_s:
        return False
    return max(signalled_at_s, attempt.ended_at_s or 0.0) <= successor.started_at_s and any(
        return_at_s - loan.notice_s - 2 * EXIT_TOLERANCE_S <= signalled_at_s <= return_at_s
        for return_at_s in loan.former_return_times_s
    )


def _has_own_exit_code(history: History, execution: Execution) -> bool:
    """After its end record a probe handles no signal, so one that came before its exit sets its exit code."""
    attempt = history.repeated_attempts.get((execution.owner, execution.task_id, execution.attempt))
    return attempt is not None and attempt.exit_code == execution.exit_code


def _get_completion_time(execution: Execution) -> float | None:
    return None if execution.is_signalled else execution.ended_at_s


def _find_intact_times(evidence: Evidence) -> dict[tuple[str, int], float]:
    """Return, by node and epoch, the last time at which a probe started or completed without a signal."""
    times_s: dict[tuple[str, int], float] = {}
    for execution in evidence.executions:
        key, time_s = (execution.node, execution.epoch), _get_completion_time(execution)
        times_s[key] = max(times_s.get(key, -math.inf), time_s or execution.started_at_s)
    return times_s


def _is_interrupted(history: History, node: str, first_at_s: float, last_at_s: float) -> bool:
    return any(
        fault.start_at_s - EXIT_TOLERANCE_S <= last_at_s and first_at_s <= fault.end_at_s
        for fault in history.interruptions
        if node in fault.nodes
    )


def _is_outcome_destroyed(history: History, attempt: Execution, successor: Execution) -> bool:
    """Return whether outages separated node and pilot from a completion until the loss of the node's disk."""
    if (completed_at_s := _get_completion_time(attempt)) is None:
        return False
    periods = [(o.start_at_s, o.end_at_s) for o in history.pilot_outages if attempt.owner in o.owners]
    periods += [(o.start_at_s, o.end_at_s) for o in history.node_outages if attempt.node in o.nodes]
    recorded_at_s = -math.inf  # By when the pilot must have the outcome, if an outage has delayed it.
    for start_at_s, end_at_s in sorted(periods):
        if start_at_s <= max(completed_at_s + EXIT_TOLERANCE_S, recorded_at_s):
            recorded_at_s = max(recorded_at_s, end_at_s + RECONNECT_TOLERANCE_S)
    return any(
        node == attempt.node and completed_at_s <= lost_at_s <= min(recorded_at_s, successor.started_at_s)
        for node, lost_at_s in history.disk_losses
    )


def _is_kill_possible(history: History, node: str, ended_at_s: float) -> bool:
    """Return whether a reclaim or a return may have come between a probe's end record and its exit."""
    periods = [(call.sent_at_s, call.answered_at_s) for call in history.urgent_calls]
    periods += [
        (loan.return_at_s - EXIT_TOLERANCE_S - loan.notice_s, loan.return_at_s)
        for loan in history.loaned_nodes.values()
        if loan.node == node
    ]
    return any(start_s - EXIT_TOLERANCE_S <= ended_at_s <= end_s for start_s, end_s in periods)


def _check_call(call: UrgentCall, evidence: Evidence, history: History) -> Iterator[Violation]:
    name = f"request {call.id} ({call.status})"
    if call.status == "pending" or call.answered_at_s > call.deadline_at_s + ANSWER_TOLERANCE_S:
        elapsed_s = call.answered_at_s - call.sent_at_s
        yield Violation("unanswered_request", f"{name}: {elapsed_s=:.2f} with {call.deadline_s=}")
    if call.status in ("granted", "refused") and call.final_status not in (None, call.status):
        yield Violation("wrong_answer", f"{name} was later reported as {call.final_status}")
    ranks = evidence.executions_by_owner.get(call.owner, [])
    started_nodes = {rank.node for rank in ranks}
    if len(started_nodes) < len(ranks):
        yield Violation("wrong_answer", f"{name} started {len(ranks)} times on {len(started_nodes)} nodes")
    late_nodes = [rank.node for rank in ranks if rank.started_at_s > call.deadline_at_s]
    if late_nodes and not call.is_step:
        yield Violation("wrong_answer", f"{name} started after its deadline on {late_nodes[:5]}")
    if "refused" in (call.status, call.final_status) and ranks:
        yield Violation("wrong_answer", f"{name} is refused, but started on {len(ranks)} nodes")
    if call.status == "refused" and (call.secured_node_count >= call.node_count or not call.reason):
        yield Violation("wrong_answer", f"{name} has {call.secured_node_count=} and {call.reason=}")
    if call.status == "granted":
        if not len(set(call.nodes)) == len(call.nodes) == call.node_count:
            yield Violation("wrong_answer", f"{name} has {len(set(call.nodes))} of {call.node_count} nodes")
        interrupted_nodes = {
            node
            for fault in history.interruptions
            if fault.start_at_s <= call.deadline_at_s and fault.end_at_s >= call.sent_at_s
            for node in fault.nodes
        }
        if (call.has_world or call.is_step) and not interrupted_nodes.isdisjoint(call.nodes):
            interrupted_nodes.update(call.nodes)  # The loss of one node ends the others.
        if missing_nodes := set(call.nodes) - started_nodes - interrupted_nodes:
            yield Violation("wrong_answer", f"{name} did not start on {sorted(missing_nodes)[:5]}")
        if other_nodes := started_nodes - set(call.nodes):
            yield Violation("wrong_answer", f"{name} also started on {sorted(other_nodes)[:5]}")


def _check_worlds(evidence: Evidence, history: History) -> Iterator[Violation]:
    """A world is whole or fails: no rank sees another size, and a success has every rank."""
    for call in (call for call in history.urgent_calls if call.has_world):
        ranks, size = read_world_ranks(evidence.directory, call.owner), call.node_count
        expected_ranks = [(rank, size, sum(range(size))) for rank in range(size)]
        is_part = len(set(ranks)) == len(ranks) and set(ranks) <= set(expected_ranks)
        if not is_part or (call.final_state == "succeeded" and ranks != expected_ranks):
            detail = f"{call.owner} ({call.final_state}) of {size=} has (rank, size, sum) of {ranks[:5]}"
            yield Violation("wrong_world", detail)


def _check_loans(evidence: Evidence, history: History) -> Iterator[Violation]:
    for loan in history.loaned_nodes.values():
        if loan.is_alive_after_return:
            yield Violation("late_return", f"{loan} held its lock after the return time")
    for record in evidence.records:
        record_loan = history.loaned_nodes.get((record.node, record.epoch))
        if record_loan is not None and record.time_s > record_loan.return_at_s:
            yield Violation("late_return", f"{record} was written after the return time of {record_loan}")
