"""The wait for the logs of ranks that have ended.

It delays no handoff: the ledger ends the run and frees its nodes as usual, and only clients and dependent
jobs see the run as `running` until the logs are synced. The wait is stored with the rank's end, and agents
repeat each result, so a new leader resumes it.
"""

from collections.abc import Iterable

from nodelease.protocol.limits import truncate_text
from nodelease.protocol.node import LOG_WAIT_TIMEOUT_S, PENDING_COPY_ERROR, NodeReport, RevokedLog
from nodelease.scheduler.entities import Node, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.run_ends import end_log_wait, remove_syncing_rank


def record_log(ledger: Ledger, run: Run, node: Node, index: int, report: NodeReport) -> None:
    """`report` ends the rank `index`. The run waits for a log whose sync has no result yet."""
    if (log := _find_log(run, report)) is None:
        return
    if log.is_syncing:
        error = report.pending_exit.output_error if report.pending_exit else report.output_error
        _add_syncing_rank(ledger, run, node, index, error or PENDING_COPY_ERROR)
    elif log.output_error:
        run.record.output_errors[index] = truncate_text(log.output_error)


def _add_syncing_rank(ledger: Ledger, run: Run, node: Node, index: int, output_error: str) -> None:
    """`output_error` stays unless the node reports the result of the sync in time."""
    run.syncing_ranks[node.name] = index
    run.record.output_errors[index] = truncate_text(output_error)
    await_logs(ledger, run, [node.name])


def await_logs(ledger: Ledger, run: Run, names: Iterable[str]) -> None:
    for name in names:
        ledger.syncing_runs.setdefault(name, {})[run.owner] = run
    timeout_time_s = ledger.now_s + LOG_WAIT_TIMEOUT_S
    ledger.timers.set(f"logs/{run.owner}", timeout_time_s, lambda: end_log_wait(ledger, run))


def apply_log_report(ledger: Ledger, node: Node, report: NodeReport) -> None:
    if node.name not in ledger.syncing_runs:
        return
    for run in list(ledger.syncing_runs[node.name].values()):
        if (log := _find_log(run, report)) is not None:
            if log.is_syncing:
                continue
            run.record.output_errors.pop(index := run.syncing_ranks[node.name], None)
            if log.output_error:
                run.record.output_errors[index] = truncate_text(log.output_error)
        remove_syncing_rank(ledger, run, node.name)


def _find_log(run: Run, report: NodeReport) -> RevokedLog | None:
    """The report's own fields describe the log of the node's latest command."""
    epoch, own_log = run.record.epoch, None
    if report.command_epoch == epoch:
        is_end_withheld = report.state == "owned" and report.exit_code is None and report.end_reason is None
        is_syncing = is_end_withheld or report.output_error == PENDING_COPY_ERROR
        own_log = RevokedLog(epoch, is_syncing, report.output_error)
    return next((log for log in report.revoked_logs if log.epoch == epoch), own_log)
