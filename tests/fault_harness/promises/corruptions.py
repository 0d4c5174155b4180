"""Changes of a clean record for each check, which that check must detect."""

import math
import multiprocessing
import pickle
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise

import msgspec

from tests.fault_harness.promises import scan_checks
from tests.fault_harness.promises.checks import is_output_incomplete
from tests.fault_harness.promises.cluster_users import LONG_NOTICE_S
from tests.fault_harness.promises.command_checks import iterate_ranks
from tests.fault_harness.promises.record import Fault
from tests.fault_harness.promises.supervision_checks import iterate_calls, list_judged_failures
from tests.fault_harness.promises.supervision_users import EXTENDED_WALLTIME_S, FIRST_WALLTIME_S
from tests.fault_harness.promises.time_checks import list_due_signals, list_judged_loans
from tests.fault_harness.promises.world_checks import iterate_worlds, list_judged_losses, list_steps
from tests.fault_harness.promises.world_users import FOREIGN_STEP_LABEL

WORKER_COUNT = 5


def _find_success(record):
    """Return the queue, the id and the last execution of a succeeded task with a result directory."""
    for execution in reversed(record.executions):
        queue = record.queues.get(execution.owner.removeprefix("pilot:"))
        if queue and queue.results[execution.task_id][0].published_identity:
            return queue, execution.task_id, execution
    raise LookupError("the record has no published result")


def _prolong_executions(record):
    for execution in record.executions:
        execution.last_time += 5


def _drop_hook_runs(record):
    record.has_hook, record.hook_runs = True, []


def _drop_result(record):
    queue, task_id, _ = _find_success(record)
    del queue.results[task_id]


def _signal_success(record):
    _find_success(record)[2].times["signal"] = 0.0


def _unpublish_result(record):
    queue, task_id, _ = _find_success(record)
    queue.results[task_id][0].published_identity = None


def _cancel_success(record):
    queue, task_id, _ = _find_success(record)
    queue.results[task_id][0].result, queue.accepted[task_id].is_cancel_sent = None, False


def _delay_answer(record):
    record.urgent_calls[0].answered_time += 60


def _forget_grants(record):
    for call in record.urgent_calls:
        call.final_answer = None


def _deny_starts(record):
    for call in record.urgent_calls:
        if call.final_answer is not None:
            ranks = [msgspec.structs.replace(rank, state="not_started") for rank in call.final_answer.ranks]
            call.final_answer = msgspec.structs.replace(call.final_answer, status="unavailable", ranks=ranks)


def _prolong_loan(record):
    execution, return_time = list_judged_loans(record)[0]
    execution.last_time = return_time + 0.01


def _hide_output_loss(record):
    for queue in record.queues.values():
        for seen, *_ in queue.results.values():
            if seen.result and is_output_incomplete(seen.result.task):
                seen.result.task.reason = None


def _truncate_rank_log(record):
    call = next(c for c in record.urgent_calls if c.logs and not c.final_answer.ranks[0].output_error)
    call.logs[0] = b""


def _forget_faults(record):
    record.faults.clear()


def _uncount_attempt(record):
    queue, task_id, _ = _find_success(record)
    queue.results[task_id][0].result.task.attempt_count = 0


def _refuse_in_clock_step(record):
    call = next(call for call in record.urgent_calls if call.is_feasible and call.answer.status == "granted")
    call.answer.status, call.answer.reason, call.answer.secured_node_count = (
        "refused",
        "no two clocks agree",
        0,
    )
    call.final_answer = call.answer
    step_time = (call.sent_time + call.answered_time) / 2
    record.faults.append(Fault("all_scheduler", "step_wall_clock", [], step_time, step_time))


def _refuse_in_partial_power_loss(survivor_prefix, record):
    _refuse_in_clock_step(record)
    names = sorted({"scheduler1", "scheduler2", "scheduler3"} | {e.node for e in record.executions})
    names.remove(next(name for name in names if name.startswith(survivor_prefix)))
    record.faults[-1].kind, record.faults[-1].names = "power_loss", names


def _start_late_in_stopped_init(record):
    owners = {f"urgent:{call.id}" for call in record.urgent_calls}
    execution = next(e for e in record.executions if e.owner in owners)
    execution.times["spawn"] += 60
    record.faults.append(Fault("supervisors", "stop", [execution.node], execution.start_time))


def _report_successes_as_timed_out(record):
    for _, rank, _, _ in iterate_ranks(record):
        if rank.exit_code == 0:
            rank.state, rank.exit_code = "timed_out", None


def _drop_commands(record):
    for _, rank, _, _ in iterate_ranks(record):
        rank.state, rank.exit_code = "not_started", None
    record.executions = [e for e in record.executions if e.owner.startswith("pilot:")]


def _shorten_executions(record):
    for execution in record.executions:
        execution.last_time -= 2


def _lose_small_value(record):
    record.lost_values.append((0.0, math.inf, 8))


def _answer_from_stale_state(record):
    answer = record.direct_answers[0]
    answer.http_status, answer.is_expected = 404, False


def _shorten_loan(record):
    listings = [nodes for _, _, nodes in record.node_listings]
    for previous_nodes, nodes in pairwise(listings):
        for previous, node in zip(previous_nodes, nodes, strict=False):
            if node.owner and node.return_time and (previous.name, previous.epoch) == (node.name, node.epoch):
                node.return_time -= 60
                return


def _end_pilots_early(record):
    for _, _, pilots in record.pilot_listings[1::2]:
        for pilot in pilots:
            pilot.state = "ended"


def _return_earlier_values(record):
    record.function_attempts = {key: attempt - 1 for key, attempt in record.function_attempts.items()}


def _drop_signal(kind, record):
    execution, _, signal_time = next(due for due in list_due_signals(record) if due[1] == kind)
    del execution.times["signal"]
    execution.last_time, record.faults = signal_time + LONG_NOTICE_S, []


def _keep_former_walltimes(record):
    for _, executions in iterate_calls(record, "extend"):
        for execution in executions:
            execution.last_time = execution.start_time + FIRST_WALLTIME_S


def _shorten_extended_walltimes(record):
    for _, executions in iterate_calls(record, "extend"):
        for execution in executions:
            execution.times["spawn"] = execution.start_time - 0.3  # Perl's load time must not hide the loss.
            execution.last_time = execution.start_time + EXTENDED_WALLTIME_S - 1.6


def _prolong_coupled_ranks(record):
    _, executions, failed = list_judged_failures(record, "failure")[-1]
    next(execution for execution in executions if execution is not failed).last_time += 5


def _name_another_cause(record):
    list_judged_failures(record, "failure")[-1][0].ended_answer.reason = "rank 0 on node0001: killed"


def _hold_finished_node(record):
    call, _, failed = list_judged_failures(record, "return")[-1]
    call.owners = (math.inf, {failed.node: failed.owner})


def _hide_restarts(record):
    for call, _ in iterate_calls(record, "restart"):
        call.ended_answer.restart_count = 0


def _split_world(record):
    next(iterate_worlds(record))[0].world_ranks = [(0, 1, 0), (0, 1, 0)]


def _drop_world_rank(record):
    next(c for c, _ in iterate_worlds(record) if c.ended_answer.state == "succeeded").world_ranks.pop()


def _prolong_failed_world(record):
    _, executions, failed = list_judged_failures(record, "world_failure")[-1]
    next(execution for execution in executions if execution is not failed).last_time += 5


def _prolong_lost_world(record):
    list_judged_losses(record)[-1][1][0].last_time += 5


def _hide_lost_node(record):
    list_judged_losses(record)[-1][0].ended_answer.reason = "the walltime has ended"


def _accept_foreign_step(record):
    list_steps(record)[-1][1].label = FOREIGN_STEP_LABEL


def _move_step_to_next_epoch(record):
    list_steps(record)[-1][1].epoch += 1


def _prolong_step(record):
    call, step = next(
        (call, step)
        for call, step in reversed(list_steps(record))
        if any(r.node == step.node and r.state in ("killed", "exited") for r in call.ended_answer.ranks)
    )
    step.last_time = call.ended_time + 0.01


def _give_reserved_nodes_to_filler(record):
    record.contended_rounds[0].filler_grant.nodes.append("node9999")


def _overstate_partial_grant(record):
    record.contended_rounds[0].filler_grant.secured_node_count += 1


def _swap_priorities(record):
    for each in record.contended_rounds:
        each.low_call, each.high_call = each.high_call, each.low_call


def _drop_ownership(record):
    execution, history = record.node_histories[0]
    history.ownerships = [ownership for ownership in history.ownerships if ownership.epoch != execution.epoch]


def _reopen_ownership(record):
    ownerships = next(h.ownerships for _, h in record.node_histories if len(h.ownerships) > 1)
    ownerships[0] = msgspec.structs.replace(ownerships[0], end_time=None)


def _give_firm_node_to_rival(record):
    next(period for period in scan_checks.list_firm_periods(record) if period[3])[3][0].owner = "urgent:rival"


def _drop_node_in_resize(record):
    grant = next(grant for grant in record.pilot_grants if grant.previous)
    grant.call.answer.nodes.remove(grant.previous.call.answer.nodes[0])


def _idle_granted_node(record):
    _, node, _, _ = scan_checks.list_firm_periods(record)[0]
    record.executions = [execution for execution in record.executions if execution.node != node]


def _prolong_released_node(record):
    _, executions, end_time = scan_checks.list_judged_releases(record)[0]
    executions[-1].last_time = end_time + 1.1


def _signal_kept_ranks(record):
    for execution in record.executions:
        if execution.label == record.released_calls[0].id:
            execution.times["signal"] = execution.last_time
    record.faults.clear()


def _count_signalled_start(record):
    job = next(job for job in record.ended_jobs if job.state == "succeeded")
    next(e for e in reversed(record.executions) if e.label == job.id).times["signal"] = 0.0


def _overlap_job_starts(record):
    scan_checks.list_preempted_starts(record)[0][0].last_time = math.inf
    record.faults.clear()


def _hide_preemptions(record):
    for job in record.ended_jobs:
        job.preemption_count = 0


def _shrink_requests(record):
    for call in record.urgent_calls:
        call.node_count = min(call.node_count, 2)


def _drop_job_signal(record):
    del scan_checks.list_judged_victims(record)[0].times["signal"]


def _shorten_job_notice(record):
    rank = scan_checks.list_judged_victims(record)[0]
    rank.label, rank.times["signal"] = "restartable1", rank.last_time - 0.5


CORRUPTIONS = {
    "check_one_owner": [_prolong_executions],
    "check_hooks": [_drop_hook_runs],
    "check_one_attempt": [_prolong_executions],
    "check_task_accounting": [_drop_result],
    "check_one_result": [_prolong_executions],
    "check_true_result": [_signal_success, _hide_output_loss],
    "check_output_loss": [_forget_faults, _truncate_rank_log, _lose_small_value],
    "check_attempt_counts": [_uncount_attempt],
    "check_no_needless_attempt": [_forget_faults],
    "check_dependencies": [_cancel_success],
    "check_result_directories": [_unpublish_result],
    "check_urgent_answers": [
        _delay_answer,
        _refuse_in_clock_step,
        *(partial(_refuse_in_partial_power_loss, prefix) for prefix in ("scheduler", "node")),
    ],
    "check_final_answers": [_forget_grants],
    "check_command_starts": [_forget_grants, _deny_starts, _start_late_in_stopped_init],
    "check_rank_results": [_report_successes_as_timed_out, _drop_commands],
    "check_command_walltimes": [_shorten_executions, _prolong_executions],
    "check_extensions": [_keep_former_walltimes, _shorten_extended_walltimes],
    "check_killed_ranks": [_prolong_executions],
    "check_coupled_ranks": [_prolong_coupled_ranks, _name_another_cause],
    "check_finished_nodes": [_hold_finished_node],
    "check_restarts": [_hide_restarts, _forget_faults],
    "check_world_sizes": [_split_world, _drop_world_rank],
    "check_world_ends": [_prolong_failed_world, _prolong_lost_world, _hide_lost_node],
    "check_step_users": [_accept_foreign_step],
    "check_step_epochs": [_move_step_to_next_epoch, _prolong_step],
    "check_loans": [_prolong_loan],
    "check_end_times": [_shorten_loan, _end_pilots_early],
    "check_end_notices": [partial(_drop_signal, "walltime"), partial(_drop_signal, "loan")],
    "check_workers": [_prolong_executions],
    "check_function_values": [_return_earlier_values],
    "check_history": [lambda record: record.archived_events.pop(10), _drop_ownership, _reopen_ownership],
    "check_call_order": [lambda record: record.delayed_copies[0].repeated_verbs.append("drain")],
    "check_direct_answers": [_answer_from_stale_state],
    "check_receipts": [lambda record: record.inactive_receipts.append(("burst", 0.0, 0.0))],
    "check_reserved_nodes": [_give_reserved_nodes_to_filler],
    "check_partial_grants": [_overstate_partial_grant],
    "check_priorities": [_swap_priorities],
    "check_beneficiaries": [_drop_commands],
    "check_firm_nodes": [_give_firm_node_to_rival, _drop_node_in_resize],
    "check_pilot_starts": [_idle_granted_node],
    "check_released_nodes": [_prolong_released_node, _signal_kept_ranks],
    "check_job_restarts": [_count_signalled_start, _overlap_job_starts, _hide_preemptions],
    "check_preemption_causes": [_shrink_requests],
    "check_job_notices": [_drop_job_signal, _shorten_job_notice],
    "check_client_answers": [lambda record: record.wrong_answers.append("planted")],
}


def _is_detected(record_path, check, index):
    CORRUPTIONS[check.__name__][index](record := pickle.loads(record_path.read_bytes()))
    return next(check(record), None) is not None


def list_undetected(record_path, checks):
    """Return each check that passes on a corrupted copy of the record, with the corruption's index."""
    cases = [(name, index) for name in checks for index in range(len(CORRUPTIONS[name]))]
    with ProcessPoolExecutor(WORKER_COUNT, multiprocessing.get_context("spawn")) as executor:
        futures = {(n, i): executor.submit(_is_detected, record_path, checks[n], i) for n, i in cases}
    return [case for case, future in futures.items() if not future.result()]
