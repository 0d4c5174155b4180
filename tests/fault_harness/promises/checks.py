"""One function for each promise. It yields the violations in a `Record`."""

import math
import signal
from collections import Counter, defaultdict
from itertools import pairwise, zip_longest

from nodelease.config import Timeouts
from nodelease.result_directories import STAGING_VARIABLE
from tests.fault_harness.promises.cluster_users import EXPIRING_PILOT, LONG_NOTICE_S, URGENT_WALLTIME_S
from tests.fault_harness.promises.record import HOOK_OWNER, INCOMPLETE_OUTPUT_REASON

CLOCK_TOLERANCE_S = 0.05  # The error of a time that the scheduler or /proc states.
SEND_TIME_ERROR_S = 0.5  # A client's reading of cluster time is early by its delay in transit.
FAILOVER_TOLERANCE_S = 1.2  # A new leader's cluster time may be this far from its predecessor's.
KILLED = ("reclaimed", -signal.SIGKILL)
FAULT_DETECTION_S = 45.0  # A node's lease and its margin, with slack.


def _group_by(items, get_key):
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def _group_attempts(record):
    tasks = [execution for execution in record.executions if execution.task_id]
    return _group_by(tasks, lambda e: (e.owner.removeprefix("pilot:"), e.task_id))


def _iterate_results(record):
    """Yield (name, accepted task, first sighting of its result, executions, its queue's record)."""
    attempts = _group_attempts(record)
    for pilot, queue in record.queues.items():
        for task_id in sorted(queue.accepted.keys() & queue.results.keys()):
            task, seen = queue.accepted[task_id], queue.results[task_id][0]
            yield f"{pilot}/{task_id}", task, seen, attempts[pilot, task_id], queue


def _get_state(seen):
    return "cancelled" if seen.result is None else seen.result.task.state


def _has_node_fault(record, node, start_time, end_time):
    return bool(_list_node_faults(record, node, start_time, end_time))


def _list_node_faults(record, node, start_time, end_time):
    return [
        fault
        for fault in record.faults
        if node in fault.names and fault.start_time <= end_time and start_time <= fault.end_time
        if fault.kind != "drain"
    ]


def _list_faults(record, kind, start_time, end_time):
    return [
        f for f in record.faults if f.kind == kind and f.start_time <= end_time and start_time <= f.end_time
    ]


def _iterate_overlaps(executions, get_identity):
    latest = None
    for execution in executions:
        is_other = latest and get_identity(latest) != get_identity(execution)
        if is_other and latest.last_time > execution.start_time:
            yield f"{latest} overlaps {execution}"
        latest = max(latest or execution, execution, key=lambda e: e.last_time)


def check_one_owner(record):
    for executions in _group_by(record.executions, lambda e: e.node).values():
        yield from _iterate_overlaps(executions, lambda e: (e.owner, e.epoch))
        owners, newest_epoch = {}, 0
        for execution in executions:
            owner = owners.setdefault(execution.epoch, execution.owner)
            if execution.epoch < newest_epoch or owner != execution.owner or "wrong_owner" in execution.times:
                yield f"{execution} follows {newest_epoch=}, and its epoch belongs to {owner}"
            newest_epoch = max(newest_epoch, execution.epoch)


def check_hooks(record):
    hook_runs = _group_by(record.hook_runs, lambda e: e.node)
    for node, executions in _group_by(record.executions if record.has_hook else [], lambda e: e.node).items():
        both = sorted(executions + hook_runs[node], key=lambda e: e.start_time)
        yield from _iterate_overlaps(both, lambda e: e.epoch)
        for previous, execution in pairwise(both):
            is_prepared = previous.owner == HOOK_OWNER and "success" in previous.times
            if execution.owner != HOOK_OWNER and previous.epoch != execution.epoch and not is_prepared:
                yield f"{execution} follows {previous} instead of a successful hook"


def check_one_attempt(record):
    for executions in _group_attempts(record).values():
        yield from _iterate_overlaps(executions, id)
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


def check_output_loss(record):
    """Output is reported as incomplete if it is, and it is only while its disk is full."""
    for name, _, seen, executions, _ in _iterate_results(record):
        is_reported = seen.result is not None and is_output_incomplete(seen.result.task)
        if is_reported and not _list_faults(record, "full", executions[-1].start_time, seen.seen_time):
            yield f"{name} has {seen.result.task} although its disk had space"
    for times in record.lost_values:
        if not _list_faults(record, "full", *times):
            yield f"a function's value is lost within {times} although its disk had space"
    for call in record.urgent_calls:
        for rank_index, log in call.logs.items():
            rank = call.final_answer.ranks[rank_index]
            is_complete = log == f"{call.id} 0 0\n".encode()
            was_disk_full = _list_faults(record, "full", call.sent_time, call.ended_answer.end_time)
            if is_complete == bool(rank.output_error) or not (is_complete or was_disk_full):
                yield f"{rank} of {call.id} has {log=}"


def check_attempt_counts(record):
    for name, _, seen, executions, _ in _iterate_results(record):
        if seen.result and not len(executions) <= seen.result.task.attempt_count <= executions[-1].attempt:
            yield f"{name} has {seen.result.task} after {executions}"


def _may_lose_attempt(record, execution, successors):
    """An agent that is killed or paused after the handoff has the attempt's outcome in its spool."""
    faults = _list_node_faults(
        record, execution.node, execution.last_time - 1, execution.last_time + FAULT_DETECTION_S
    )
    handoff_time = min((e.start_time for e in successors if e.epoch > execution.epoch), default=math.inf)
    return any(fault.kind not in ("kill", "stop") or fault.start_time < handoff_time for fault in faults)


def check_no_needless_attempt(record):
    """Without a fault of its node, no attempt is lost, and none is repeated that ended by itself."""
    executions_by_node = _group_by(record.executions, lambda e: e.node)
    attempts = _group_attempts(record)
    ownerships = _group_by(record.executions, lambda e: (e.node, e.epoch))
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
                if _may_lose_attempt(record, execution, executions_by_node[execution.node]):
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


def is_refused_for_clock(record, call):
    """A request that is open while every scheduler restarts with another wall clock has no known deadline."""
    faults = _list_faults(record, "step_wall_clock", call.sent_time, call.answered_time)
    return "no two clocks agree" in (call.answer.reason or "") and any(
        call.sent_time < fault.applied_time for fault in faults
    )


def check_urgent_answers(record):
    for call in record.urgent_calls:
        answer, final = call.answer, call.final_answer
        if call.answered_time > call.sent_time + call.deadline_s:
            yield f"late answer: {call}"
        elif call.is_feasible and answer.status != "granted" and not is_refused_for_clock(record, call):
            yield f"feasible, but not granted: {call}"
        elif answer.status != "unavailable" and (
            final is None or (final.status, final.nodes) != (answer.status, answer.nodes)
        ):
            yield f"the answer has changed: {call}"
        elif answer.status == "granted" and len(set(answer.nodes)) != call.node_count:
            yield f"wrong node count: {call}"
        elif answer.status == "refused" and (
            answer.secured_node_count >= call.node_count or not answer.reason
        ):
            yield f"the refusal states no shortage: {call}"


def _is_grant_undeliverable(record, rank, commit_time):
    """The leader was cut from the nodes from the commit until the walltime had ended, and reports so."""
    return rank.state == "lost" and any(
        fault.end_time > commit_time + URGENT_WALLTIME_S
        for fault in _list_faults(record, "cut_from_nodes", commit_time, commit_time + 2 * CLOCK_TOLERANCE_S)
        if fault.target == "scheduler_leader"
    )


def check_commands(record):
    commands = _group_by(record.executions, lambda e: e.owner)
    for owner, executions in commands.items():
        if not owner.startswith("pilot:") and len({e.node for e in executions}) != len(executions):
            yield f"a command has started twice on a node: {executions}"
    for call in record.urgent_calls:
        executions = {e.node: e for e in commands.get(f"urgent:{call.id}", [])}
        is_granted = call.final_answer is not None and call.final_answer.status == "granted"
        ranks = {rank.node: rank for rank in call.final_answer.ranks} if is_granted else {}
        deadline_time = call.sent_time + call.deadline_s
        ended = call.ended_answer or call.final_answer
        commit_time = ended.start_time - CLOCK_TOLERANCE_S if is_granted else math.inf
        for node, execution in executions.items():
            is_early = execution.start_time < call.sent_time + call.start_after_s - SEND_TIME_ERROR_S
            is_late = execution.times.get("spawn", 0) > deadline_time + CLOCK_TOLERANCE_S
            # An init that is stopped between its check of the deadline and the spawn continues afterwards.
            # One that was stopped before the grant's commit has not reached that check.
            is_late &= not any(
                (fault.target, fault.kind) == ("inits", "stop") and fault.applied_time > commit_time
                for fault in _list_node_faults(record, node, deadline_time, deadline_time)
            )
            if node not in ranks or is_early or is_late:
                yield f"{execution} is outside its grant: {call}"
        for node, rank in ranks.items():
            has_succeeded = node in executions and "success" in executions[node].times
            if rank.exit_code == 0 and not has_succeeded:
                yield f"{rank} of {call.id} is reported as a success"
            elif (
                not has_succeeded
                and call.is_feasible
                and not _has_node_fault(record, node, call.sent_time - 1, ended.end_time)
                and (node in executions or not _is_grant_undeliverable(record, rank, commit_time))
            ):
                yield f"{rank} of {call.id} has not completed, without a fault of its node"


def list_judged_loans(record):
    """Return (execution, return_time) where a listing was too late for any further extension."""
    return_times, ownerships = {}, _group_by(record.executions, lambda e: (e.node, e.epoch))
    for _, _, nodes in record.node_listings:
        return_times.update({(n.name, n.epoch): n.return_time for n in nodes if n.owner})
    return [
        (execution, return_time)
        for key, return_time in return_times.items()
        if return_time
        if any(
            return_time - 1.5 < sent and answered < return_time for sent, answered, _ in record.node_listings
        )
        for execution in ownerships.get(key, [])
    ]


def check_loans(record):
    for execution, return_time in list_judged_loans(record):
        if execution.last_time > return_time:
            yield f"{execution} outlives {return_time=}"


def _list_walltimes(record):
    """Return each run of the expiring pilot as its listings: (answered_time, Pilot)."""
    listings = [
        (answered_time, pilot)
        for _, answered_time, pilots in record.pilot_listings
        for pilot in pilots
        if pilot.name == EXPIRING_PILOT
    ]
    return list(_group_by(listings, lambda listing: listing[1].spec.walltime_s).values())


def check_end_times(record):
    """No failover and no wall clock moves the end of a walltime or a loan forward, or ends a pilot early."""
    first_end_times = {}
    stated_times = [
        ((node.name, node.epoch), node.return_time)
        for _, _, nodes in record.node_listings
        for node in nodes
        if node.owner and node.return_time
    ]
    for listings in _list_walltimes(record):
        stated_times += [(p.spec.walltime_s, p.end_time) for _, p in listings if p.state == "running"]
    for key, end_time in stated_times:
        if end_time < first_end_times.setdefault(key, end_time) - FAILOVER_TOLERANCE_S:
            yield f"the end of {key} has moved from {first_end_times[key]} to {end_time}"
    for listings in _list_walltimes(record):
        for answered_time, pilot in listings:
            notice_time = first_end_times.get(pilot.spec.walltime_s, 0) - LONG_NOTICE_S
            if pilot.state in ("stopping", "ended") and answered_time < notice_time - FAILOVER_TOLERANCE_S:
                yield f"{pilot} precedes its {notice_time=} at {answered_time}"


def list_due_signals(record):
    """Return (execution, kind of end, time of the signal) for what ran into a notice period."""
    executions = [e for e in record.executions if e.owner == f"pilot:{EXPIRING_PILOT}"]
    ends = [
        (execution, "loan", return_time - Timeouts().return_margin_s)
        for execution, return_time in list_judged_loans(record)
        if execution.owner == f"pilot:{EXPIRING_PILOT}" or execution.label == "worker"
    ]
    for listings in _list_walltimes(record):
        if running := [(time, pilot.end_time) for time, pilot in listings if pilot.state == "running"]:
            end_time = max(end_time for _, end_time in running)
            start_time = end_time - listings[0][1].spec.walltime_s
            ends += [(e, "walltime", end_time) for e in executions if start_time < e.start_time < end_time]
    return [
        (execution, kind, end_time - LONG_NOTICE_S)
        for execution, kind, end_time in ends
        if execution.last_time > end_time - LONG_NOTICE_S + FAILOVER_TOLERANCE_S
        if not _has_node_fault(record, execution.node, execution.start_time, execution.last_time)
    ]


def check_end_notices(record):
    for execution, kind, signal_time in list_due_signals(record):
        if execution.times.get("signal", math.inf) > signal_time + FAILOVER_TOLERANCE_S:
            yield f"{execution} lacks the signal at {signal_time} before the end of its {kind}"
        elif execution.last_time > signal_time + LONG_NOTICE_S + FAILOVER_TOLERANCE_S:
            yield f"{execution} outlives the notice at {signal_time} before the end of its {kind}"


def check_workers(record):
    workers = [execution for execution in record.executions if execution.label == "worker"]
    for executions in _group_by(workers, lambda e: e.node).values():
        yield from _iterate_overlaps(executions, id)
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
    for execution, history in record.node_histories:
        if not any(
            (ownership.owner, ownership.epoch) == (execution.owner, execution.epoch)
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


def check_client_answers(record):
    yield from record.wrong_answers


CHECKS = {name: function for name, function in globals().items() if name.startswith("check_")}


def find_violations(record):
    """Return the violations by the name of their check."""
    return {name: violations for name, check in CHECKS.items() if (violations := list(check(record)))}
