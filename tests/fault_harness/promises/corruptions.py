"""One change of a clean record for each check, which that check must detect."""

import pickle

from tests.fault_harness.promises.checks import CHECKS, list_judged_loans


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


def _prolong_loan(record):
    execution, return_time = list_judged_loans(record)[0]
    execution.last_time = return_time + 0.01


CORRUPTIONS = {
    "check_one_owner": _prolong_executions,
    "check_hooks": _drop_hook_runs,
    "check_one_attempt": _prolong_executions,
    "check_task_accounting": _drop_result,
    "check_one_result": _prolong_executions,
    "check_true_result": _signal_success,
    "check_no_needless_attempt": lambda record: record.faults.clear(),
    "check_dependencies": _cancel_success,
    "check_result_directories": _unpublish_result,
    "check_urgent_answers": _delay_answer,
    "check_commands": _forget_grants,
    "check_loans": _prolong_loan,
    "check_workers": _prolong_executions,
    "check_history": lambda record: record.archived_events.pop(10),
    "check_client_answers": lambda record: record.wrong_answers.append("planted"),
}


def list_undetected(record):
    """Return the names of the checks that pass on their corrupted copy of `record`."""
    encoded, names = pickle.dumps(record), []
    for name, check in CHECKS.items():
        CORRUPTIONS[name](copy := pickle.loads(encoded))
        if next(check(copy), None) is None:
            names.append(name)
    return names
