"""One function for each promise, here or in *_checks.py. It yields the violations in a `Record`."""

import math
import signal
from collections import Counter
from itertools import pairwise, zip_longest

from nodelease.protocol.node import PENDING_COPY_ERROR
from nodelease.results.directories import STAGING_VARIABLE
from tests.fault_harness.promises import command_checks, supervision_checks, time_checks, world_checks
from tests.fault_harness.promises.queries import (
    CLOCK_TOLERANCE_S,
    FAILOVER_TOLERANCE_S,
    group_by,
    has_node_fault,
    iterate_overlaps,
    list_faults,
    list_node_faults,
)
from tests.fault_harness.promises.record import HOOK_OWNER, INCOMPLETE_OUTPUT_REASON

KILLED = ("reclaimed", -signal.SIGKILL)
FAULT_DETECTION_S = 45.0  # A node's lease and its margin, with slack.
MAX_INLINE_BYTES = 4096  # Smaller output needs no disk.
EXIT_TIME_S = 1.0  # From a process's last line until its output is written.


def _group_attempts(record):
    tasks = [execution for execution in record.executions if execution.task_id]
    return group_by(tasks, lambda e: (e.owner.removeprefix("pilot:"), e.task_id))


def _iterate_results(record):
    """Yield (name, accepted task, first sighting of its result, executions, its queue's record)."""
    attempts = _group_attempts(record)
    for pilot, queue in record.queues.items():
        for task_id in sorted(queue.accepted.keys() & queue.results.keys()):
            task, seen = queue.accepted[task_id], queue.results[task_id][0]
            yield f"{pilot}/{task_id}", task, seen, attempts[pilot, task_id], queue


def _get_state(seen):
    return "cancelled" if seen.result is None else seen.result.task.state


def check_one_owner(record):
    for executions in group_by(record.executions, lambda e: e.node).values():
        yield from iterate_overlaps(executions, lambda e: (e.owner, e.epoch))
        owners, newest_epoch = {}, 0
        for execution in executions:
            owner = owners.setdefault(execution.epoch, execution.owner)
            if execution.epoch < newest_epoch or owner != execution.owner or "wrong_owner" in execution.times:
                yield f"{execution} follows {newest_epoch=}, and its epoch belongs to {owner}"
            newest_epoch = max(newest_epoch, execution.epoch)


def check_hooks(record):
    hook_runs = group_by(record.hook_runs, lambda e: e.node)
    for node, executions in group_by(record.executions if record.has_hook else [], lambda e: e.node).items():
        both = sorted(executions + hook_runs[node], key=lambda e: e.start_time)
        yield from iterate_overlaps(both, lambda e: e.epoch)
        for previous, execution in pairwise(both):
            is_prepared = previous.owner == HOOK_OWNER and "success" in previous.times
            if execution.owner != HOOK_OWNER and previous.epoch != execution.epoch and not is_prepared:
                yield f"{execution} follows {previous} instead of a successful hook"


def check_one_attempt(record):
    for executions in _group_attempts(record).values():
        yield from iterate_overlaps(executions, id)
        if (numbers := [e.attempt for e in executions]) != sorted(set(numbers)):
            yield f"the attempt numbers do not rise: {executions}"


def check_task_accounting(record):
    for pilot, queue in record.queues.items():
        if task_ids := queue.accepted.keys() ^ queue.results.keys():
            yield f"{pilot}: {sorted(task_ids)[:20]} are either accepted or finished, but not both"
        if task_ids := [task_id for task_id, results in queue.results.items() if len(results) > 1]:
            yield f"{pilot}: {task_ids[:20]} are in the result pages twice"
        listed_ids = Counter(task.id for task in queue.final_tasks)
        expected_ids = Counter(queue.accepted.keys() - queue.purged_ids)
        if listed_ids != expected_ids:
            yield f"{pilot}: extra {list(listed_ids - expected_ids)}, lost {list(expected_ids - listed_ids)}"


def check_one_result(record):
    def get_fields(task):
        return task.state, task.exit_code, task.attempt_count, task.node, task.array_index

    for pilot, queue in record.queues.items():
        for task in queue.final_tasks + queue.details:
            for seen in queue.results.get(task.id, []):
                if task.state != _get_state(seen) or (
                    seen.result and get_fields(task) != get_fields(seen.result.task)
                ):
                    yield f"{pilot}: {seen.result and seen.result.task} has become {task}"
    for name, _, seen, executions, _ in _iterate_results(record):
        yield from (f"{name} runs after its result: {e}" for e in executions if e.last_time > seen.seen_time)


def check_true_result(record):
    for name, task, seen, executions, _ in _iterate_results(record):
        if (result := seen.result) is None:
            continue
        if not executions:
            yield f"{name} has {result.task} without a process"
            continue
        last = executions[-1]
        kind, exit_code = ("success", 0) if result.task.state == "succeeded" else ("failure", 3)
        identity = f"{task.label} {last.task_id} {last.attempt}\n".encode()
        if kind not in last.times or (result.task.exit_code, result.task.node) != (exit_code, last.node):
            yield f"{name} has {result.task}, but its last process is {last}"
        elif "signal" in last.times:
            yield f"{name} has the result of the signalled {last}"
        elif not result.stdout.startswith(identity) or (
            len(result.stdout) != len(identity) + task.output_bytes and not is_output_incomplete(result.task)
        ):
            yield f"{name} has {len(result.stdout)} bytes, {result.stdout[:40]}, instead of those of {last}"
        elif kind == "failure" and sum("failure" in e.times for e in executions) <= task.retries:
            yield f"{name} has failed with retries={task.retries} left: {executions}"


def is_output_incomplete(task):
    return INCOMPLETE_OUTPUT_REASON in (task.reason or "")


def _has_hung_file_system(record, node, start_time, end_time):
    """After a partition, TCP's next retransmission can take as long again."""
    return any(
        fault.start_time <= end_time and start_time <= 2 * fault.end_time - fault.start_time
        for fault in record.faults
        if fault.kind == "cut_from_client" and node in fault.names
    )


def _has_stopped_copier(record, node, start_time, end_time):
    """The fault `keepers` stops every child of the agent, and the copier is one."""
    faults = list_node_faults(record, node, start_time, end_time)
    return any((fault.target, fault.kind) == ("keepers", "stop") for fault in faults)


def check_output_loss(record):
    """Output is reported as incomplete if it is, and it is only if it needed the disk while that was full."""
    for name, task, seen, executions, _ in _iterate_results(record):
        if seen.result is None or not is_output_incomplete(seen.result.task):
            continue
        last = executions[-1]
        is_delayed = has_node_fault(record, last.node, last.start_time, last.last_time + EXIT_TIME_S)
        written_time = seen.seen_time if is_delayed else last.last_time + EXIT_TIME_S
        was_disk_full = list_faults(record, "full", last.last_time - EXIT_TIME_S, written_time)
        if task.output_bytes < MAX_INLINE_BYTES or not was_disk_full:
            yield f"{name} has {seen.result.task} although its disk had space for {last}"
    for *times, value_bytes in record.lost_values:
        if value_bytes < MAX_INLINE_BYTES or not list_faults(record, "full", *times):
            yield f"a function's value of {value_bytes=} is lost within {times} although its disk had space"
    for call in record.urgent_calls:
        for rank_index, log in call.logs.items():
            rank = call.final_answer.ranks[rank_index]
            is_complete = log == f"{call.id} 0 0\n".encode()
            times = (call.ended_answer.start_time - FAILOVER_TOLERANCE_S, call.ended_answer.end_time)
            was_disk_full = list_faults(record, "full", *times)
            if rank.output_error == PENDING_COPY_ERROR and (
                _has_hung_file_system(record, rank.node, *times)
                or _has_stopped_copier(record, rank.node, *times)
            ):
                continue  # The copy may have ended before the log was read.
            if is_complete == bool(rank.output_error) or not (is_complete or was_disk_full):
                yield f"{rank} of {call.id} has {log=}"


def check_attempt_counts(record):
    for name, _, seen, executions, _ in _iterate_results(record):
        if seen.result and not len(executions) <= seen.result.task.attempt_count <= executions[-1].attempt:
            yield f"{name} has {seen.result.task} after {executions}"


def _may_lose_attempt(record, execution, successors, repeat_time):
    """An agent that is killed or paused after the handoff has the attempt's outcome in its spool."""
    declared_time = min(execution.last_time + FAULT_DETECTION_S, repeat_time)
    faults = list_node_faults(record, execution.node, execution.last_time - 1, declared_time)
    handoff_time = min((e.start_time for e in successors if e.epoch > execution.epoch), default=math.inf)
    return any(fault.kind not in ("kill", "stop") or fault.start_time < handoff_time for fault in faults)


def check_no_needless_attempt(record):
    """Without a fault of its node, no attempt is lost, and none is repeated that ended by itself."""
    executions_by_node = group_by(record.executions, lambda e: e.node)
    attempts = _group_attempts(record)
    ownerships = group_by(record.executions, lambda e: (e.node, e.epoch))
    for pilot, queue in record.queues.items():
        for task in {detail.id: detail for detail in queue.details}.values():
            executions = {e.attempt: e for e in attempts[pilot, task.id]}
            if sum(a.outcome == "exited" for a in task.attempts) > task.spec.retries + 1:
                yield f"{pilot}/{task.id} exceeds retries={task.spec.retries}: {task.attempts}"
            outcomes = {attempt.attempt: attempt.outcome for attempt in task.attempts}
            # Such an attempt ends with the sync of its directory.
            if STAGING_VARIABLE in task.spec.environment:
                outcomes |= {a.attempt: "killed" for a in task.attempts if (a.outcome, a.exit_code) == KILLED}
            for number, execution in executions.items():
                outcome = outcomes.get(number, "unrecorded")
                repeat_time = min(
                    (e.start_time for n, e in executions.items() if n > number), default=math.inf
                )
                if _may_lose_attempt(record, execution, executions_by_node[execution.node], repeat_time):
                    continue
                neighbors = ownerships[execution.node, execution.epoch]
                intact_time = max(0 if "signal" in e.times else e.times.get("success", 0) for e in neighbors)
                end_time = execution.times.get("success", math.inf)
                if outcome in ("lost", "unrecorded"):
                    yield f"{execution} is {outcome} without a fault of its node"
                elif (
                    outcome == "reclaimed" and "signal" not in execution.times and intact_time > end_time + 2
                ):
                    yield f"{execution} is reclaimed, but had ended by itself"


def check_dependencies(record):
    for name, task, seen, executions, queue in _iterate_results(record):
        parents = queue.results.get(task.parent_id)
        is_blocked = bool(parents) and _get_state(parents[0]) != "succeeded"
        if is_blocked and executions:
            yield f"{name} has run although its parent {task.parent_id} has not succeeded"
        if seen.result is None and not (is_blocked or task.is_cancel_sent):
            yield f"{name} is cancelled without a cause"
    attempts = _group_attempts(record)
    for (pilot, task_id), executions in list(attempts.items()):
        task = record.queues[pilot].accepted.get(task_id) if pilot in record.queues else None
        parents = attempts.get((pilot, task and task.parent_id))
        if parents and parents[-1].last_time > executions[0].start_time:
            yield f"{executions[0]} has started before the end of {parents[-1]}"


def check_result_directories(record):
    yield from (f"{e} lacks its parent's result" for e in record.executions if "missing_input" in e.times)
    for name, task, seen, _, _ in _iterate_results(record):
        expected = None
        if task.has_result_directory and _get_state(seen) == "succeeded":
            expected = seen.result.stdout.decode().partition("\n")[0] + "\n"
        if seen.published_identity != expected:
            yield f"{name} is {_get_state(seen)} with {seen.published_identity=}; {expected=}"


def check_workers(record):
    workers = [execution for execution in record.executions if execution.label == "worker"]
    for executions in group_by(workers, lambda e: e.node).values():
        yield from iterate_overlaps(executions, id)
    yield from (
        f"worker {i} has started twice" for i, n in Counter(e.task_id for e in workers).items() if n > 1
    )
    for worker in workers:
        if worker.last_time > (exit_time := record.worker_exit_times.get(worker.task_id, math.inf)):
            yield f"{worker} outlives on_exit at {exit_time}"


def check_function_values(record):
    attempts = _group_attempts(record)
    for key, attempt in record.function_attempts.items():
        if (last := attempts[key][-1]).attempt != attempt or "success" not in last.times:
            yield f"the future of {key} has the value of {attempt=}, but its last process is {last}"


def check_history(record):
    """The firm nodes of an urgent pilot are listed under the request that has granted them."""
    answers = [grant.call.final_answer for grant in record.pilot_grants if grant.call.final_answer]
    pilots = {(f"urgent:{a.id}", node): f"pilot:{a.pilot}" for a in answers for node in a.nodes}
    for execution, history in record.node_histories:
        if any(ownership.end_time is None for ownership in history.ownerships[:-1]):
            yield f"{history} has an ownership that outlasts the start of the next"
        if not any(
            (pilots.get((ownership.owner, execution.node), ownership.owner), ownership.epoch)
            == (execution.owner, execution.epoch)
            and ownership.start_time <= execution.start_time + CLOCK_TOLERANCE_S
            for ownership in history.ownerships
        ):
            yield f"{history} lacks {execution}"
    followed, archived = (
        [(event.sequence, event.kind, event.owner, event.nodes, event.epoch) for event in events]
        for events in (record.followed_events, record.archived_events)
    )
    if followed != archived[: len(followed)]:
        yield f"the event log has changed: {next(p for p in zip_longest(followed, archived) if p[0] != p[1])}"


def check_call_order(record):
    yield from (f"{copy} has undone a later call" for copy in record.delayed_copies if copy.repeated_verbs)


def check_direct_answers(record):
    """A server that is not sure of its state redirects, or answers `unavailable`."""
    for answer in record.direct_answers:
        if not answer.is_expected and answer.http_status not in (307, 503):
            yield f"{answer} contradicts a call that had returned"


def check_receipts(record):
    """A pilot learns of its start only from a leader, so its process can lag by a failover."""
    for pilot, sent_time, answered_time in record.inactive_receipts:
        faults = list_faults(record, "restart", sent_time - FAULT_DETECTION_S, answered_time)
        if not any(pilot in fault.names for fault in faults):
            yield f"{pilot} has called itself inactive at {answered_time} without a stop"


def check_client_answers(record):
    yield from record.wrong_answers


CHECKS = {
    name: function
    for name, function in (
        globals() | vars(time_checks) | vars(command_checks) | vars(supervision_checks) | vars(world_checks)
    ).items()
    if name.startswith("check_")
}


def report_violations(record, checks):
    """Print the first violations of each of `checks`, and return the names of those that have any."""
    violations = {name: messages for name, check in checks.items() if (messages := list(check(record)))}
    for name, messages in violations.items():
        print(f"{name}: {len(messages)} violations", *messages[:5], sep="\n  ")
    return list(violations)
