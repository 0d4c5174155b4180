"""The end of a run: stopping its ranks, its final state, and the report of its first failure."""

from nodelease.protocol.resources import RankState, RunState
from nodelease.scheduler.entities import Node, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.log_syncs import end_log_wait
from nodelease.scheduler.owners.run_history import archive_run
from nodelease.scheduler.ownership.states import Fenced
from nodelease.scheduler.ownership.transitions import fence_nodes
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.records import RankFailure, RunRecord

CANCEL_NOTICE_S = 2.0  # From SIGTERM to SIGKILL when a running command is released or cancelled.
INTERRUPTION_REASON = (
    "the warning of its walltime reached other processes than the main one, so exit code 0 is no proof of "
    "complete results"
)
RESTORE_REASON = "the store was restored, and it may have run since the backup; submit it again if needed"


def stop_ranks(ledger: Ledger, run: Run, notice_s: float) -> list[Node]:
    """Fence all nodes of `run`, and return them. An open rank stays open until its node is proven empty."""
    nodes = list(run.nodes.values())
    open_nodes = [node for node in nodes if node.name in run.ranks]
    fence_nodes(ledger, [node for node in nodes if node.name not in run.ranks], ledger.now_s)
    fence_nodes(ledger, open_nodes, ledger.now_s + notice_s)
    ledger.stopping_runs |= {node.name: run for node in open_nodes}
    run.stopping_ranks |= run.ranks
    run.ranks, run.starting_rank_count = {}, 0
    run.unconfirmed_names.clear()
    ledger.mark_run(run)
    return nodes


def kill_lost_ranks(ledger: Ledger, run: Run) -> None:
    """End the commands that may still run on the nodes that `run` has lost, as soon as those are reached."""
    kill_time_s = ledger.now_s + CANCEL_NOTICE_S
    for name, epoch in run.record.lost_epochs.items():
        node = ledger.nodes.get(name)
        if node and isinstance(node.state, Fenced) and node.state.epoch == epoch:
            fence_nodes(ledger, [node], min(kill_time_s, node.state.kill_time_s))


def end_run(ledger: Ledger, run: Run, state: RunState, reason: str | None) -> None:
    """Give `run` its final state. The supervision timer stays while `run.stopping_ranks` has entries."""
    record = run.record
    if state == "refused" and record.restart_count:  # Its grant was final.
        state, reason = "failed", f"{record.reason}; restart {record.restart_count} got no nodes: {reason}"
    elif state == "refused" and record.generation_base < ledger.generation_base:
        state, reason = "failed", f"it may have run before the store was restored; since then: {reason}"
    record.state, record.reason, record.end_time_s = state, reason, ledger.now_s
    if state == "refused" and record.urgent and run.transfer and run.transfer.nodes:
        record.urgent.secured_node_count = 0  # The batch system did not pass them on.
    nodes = stop_ranks(ledger, run, CANCEL_NOTICE_S)
    ledger.timers.cancel(f"return/{run.owner}")
    ledger.waiting.pop(run.owner, None)
    del ledger.open_runs[run.owner]
    ledger.record_event(record.reported_state, run.owner, nodes, detail=reason or "")
    if not run.stopping_ranks:
        finish_run(ledger, run)


def end_restored_demands(ledger: Ledger) -> None:
    """End the runs that wait in a restored backup. Only their users can know whether they have run since.

    A batch script that has its nodes is left to the batch system, which starts it at most once.
    """
    for run in list(ledger.open_runs.values()):
        if run.record.state != "running" and not (run.transfer and run.transfer.nodes):
            end_run(ledger, run, "failed", RESTORE_REASON)


def finish_run(ledger: Ledger, run: Run) -> None:
    """Conclude `run`, none of whose ranks is open any more."""
    for timer_kind in ("supervision", "walltime"):
        ledger.timers.cancel(f"{timer_kind}/{run.owner}")
    if run.owner not in ledger.open_runs:
        ledger.mark_run(run)
        archive_run(ledger, run)
    elif run.record.needs_restart and run.record.epoch < ledger.generation_base:
        end_run(ledger, run, "failed", RESTORE_REASON)
    elif run.record.needs_restart:
        _restart_run(ledger, run)
    elif reason := _describe_failures(run.record):
        end_run(ledger, run, "failed", reason)
    elif run.record.is_interrupted:
        end_run(ledger, run, "failed", INTERRUPTION_REASON)
    else:
        end_run(ledger, run, "succeeded", None)


def _restart_run(ledger: Ledger, run: Run) -> None:
    """Make `run` a demand again. Its `nodes` remain those of its latest start, and it has no ranks."""
    record, failure = run.record, run.record.first_failure
    end_log_wait(ledger, run)
    stop_ranks(ledger, run, 0.0)  # Finished nodes that have not gone back yet.
    ledger.timers.cancel(f"return/{run.owner}")
    lost_names = [
        name for name, state in zip(record.nodes, record.rank_states, strict=True) if state == "lost"
    ]
    record.reason = failure.description if failure else None
    record.restart_count, record.restart_time_s = record.restart_count + 1, ledger.now_s
    record.rank_states, record.exit_codes, record.output_errors = [], [], {}
    record.is_interrupted, record.kill_reasons, record.log_sizes_bytes = False, {}, {}
    record.first_failure, record.is_world, record.end_time_s = None, False, None
    if record.urgent:
        record.state, record.urgent.clock_id = "starting", ledger.clock_id
        run.probe_time_s = None  # A refusal of this start needs its own probes.
        ledger.outbox.restarted_runs.append(run)
        ledger.request_plan(f"{run.owner} restarts", Scope.URGENT)
    else:
        record.state, ledger.waiting[run.owner] = "queued", run
    ledger.record_event("restarted", run.owner, detail=record.reason or "")
    ledger.events[-1].nodes = lost_names  # Also those that have left the ledger.
    ledger.mark_run(run)


def describe_rank_end(record: RunRecord, index: int, state: RankState) -> str:
    """Name the ranks of the node at `index` and how they ended."""
    cause = f"exit code {record.exit_codes[index]}" if state == "exited" else state.replace("_", " ")
    rank_count = record.spec.ranks_per_node
    ranks = f"rank {index}"
    if record.spec.is_once:
        ranks = f"node {index}" if index else "rank 0"
    elif rank_count > 1:
        ranks = f"ranks {index * rank_count}-{(index + 1) * rank_count - 1}"
    return f"{ranks} on {record.nodes[index]}: {cause}"


def _describe_failures(record: RunRecord) -> str | None:
    """Return the first cause, and then its extent. Return None if the run has succeeded."""
    failed_indices = [
        index
        for index, state in enumerate(record.rank_states)
        if state != "killed" and record.exit_codes[index] != 0
    ]
    failure = record.first_failure
    if failure is None:
        if not failed_indices or (record.spec.is_once and record.exit_codes[0] == 0):
            return None
        index = failed_indices[0]  # Release 0.3.1 stored no `first_failure`.
        failure = RankFailure(0.0, describe_rank_end(record, index, record.rank_states[index]))
    parts = [failure.description]
    if len(failed_indices) > 1:
        parts.append(f"the command failed on {len(failed_indices)} of {len(record.nodes)} nodes")
    if not record.spec.is_once and (killed_count := record.rank_states.count("killed")):
        parts.append(f"it was then killed on {killed_count} of {len(record.nodes)} nodes")
    return "; ".join(parts)
