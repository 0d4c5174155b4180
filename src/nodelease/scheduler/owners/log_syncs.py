"""The wait for the logs of ranks that were stopped because another had failed.

It delays no handoff, and is not stored: the ledger ends the run and frees its nodes as usual, and only
clients see the run as `running` until the logs are synced. A new leader does not wait.
"""

from nodelease.protocol.limits import truncate_text
from nodelease.protocol.node import NodeReport
from nodelease.scheduler.entities import Node, Run
from nodelease.scheduler.ledger import Ledger

LOG_WAIT_TIMEOUT_S = 12.0  # For a silent node. An agent reports the result of a sync within 10 s.


def start_log_wait(ledger: Ledger, run: Run, node: Node, report: NodeReport) -> None:
    """`report` ends the stopping rank on `node`."""
    log, record = report.revoked_log, run.record
    is_failing = record.state == "running" and record.first_failure is not None
    if is_failing and log is not None and log.is_syncing and log.epoch == record.epoch:
        run.syncing_ranks[node.name], ledger.syncing_runs[node.name] = run.stopping_ranks[node.name], run
        record.output_errors[run.stopping_ranks[node.name]] = report.output_error
        timeout_time_s = ledger.now_s + LOG_WAIT_TIMEOUT_S
        ledger.timers.set(f"logs/{run.owner}", timeout_time_s, lambda: end_log_wait(ledger, run))


def apply_log_report(ledger: Ledger, node: Node, report: NodeReport) -> None:
    if (run := ledger.syncing_runs.get(node.name)) is None:
        return
    log, record = report.revoked_log, run.record
    if log is not None and log.epoch == record.epoch:
        if log.is_syncing:
            return
        del record.output_errors[index := run.syncing_ranks[node.name]]
        if log.output_error:
            record.output_errors[index] = truncate_text(log.output_error)
    del run.syncing_ranks[node.name], ledger.syncing_runs[node.name]
    if not run.syncing_ranks:
        _publish_run(ledger, run)


def end_log_wait(ledger: Ledger, run: Run) -> None:
    """The logs that are still awaited stay marked as incomplete."""
    if run.syncing_ranks:
        for name in run.syncing_ranks:
            if ledger.syncing_runs.get(name) is run:
                del ledger.syncing_runs[name]
        run.syncing_ranks.clear()
        _publish_run(ledger, run)


def _publish_run(ledger: Ledger, run: Run) -> None:
    ledger.timers.cancel(f"logs/{run.owner}")
    ledger.outbox.topics[run.owner] = None
    if ledger.runs.get(run.owner) is run:  # It may have left the history.
        ledger.save(run.record)
