"""The life of an urgent request or a batch job from its grant or its refusal to its end."""

import math
from collections import deque

import msgspec

from nodelease.protocol.errors import ConflictError, InvalidInputError, UnavailableError
from nodelease.protocol.host_lists import format_ordered_host_list
from nodelease.protocol.node import NodeReport
from nodelease.protocol.resources import RankState, RunState
from nodelease.scheduler.entities import Node, Run
from nodelease.scheduler.ledger import Ledger

CANCEL_NOTICE_S = 2.0  # From SIGTERM to SIGKILL when a running command is released or cancelled.
RANK_SAVE_DELAY_S = 1.0  # The ranks that end meanwhile share one write of their run's record.
START_DELAY_MARGIN_S = 0.5  # So that the ranks of one late start share one change of the end time.
OPEN_RANK_STATES = ("starting", "running")


def recover_runs(ledger: Ledger) -> None:
    for run in ledger.runs.values():
        if run.record.state not in ("queued", "starting", "running"):
            ledger.ended_runs.append(run)
            continue
        ledger.open_runs[run.owner] = run
        if run.record.state == "queued":
            ledger.waiting[run.owner] = run
        elif run.record.state == "running" and run.transfer is None:
            _track_ranks(ledger, run)
    ledger.ended_runs = deque(sorted(ledger.ended_runs, key=lambda run: run.record.end_time_s or 0.0))


def note_step(ledger: Ledger, run: Run, step: str) -> None:
    if run.record.urgent:
        run.record.urgent.timeline.setdefault(step, round(ledger.now_s - run.record.submit_time_s, 6))


def start_run(ledger: Ledger, run: Run, nodes: list[Node], epoch: int) -> None:
    record = run.record
    record.state, record.start_time_s = "running", ledger.now_s
    record.end_time_s = ledger.now_s + record.spec.walltime_s
    record.nodes = [node.name for node in nodes]
    record.rank_states = ["starting" for _ in nodes]
    record.exit_codes = [None for _ in nodes]
    if record.urgent:
        record.urgent.secured_node_count = len(nodes)
    for node in nodes:
        ledger.grant_node(node, run, epoch, record.end_time_s)
    note_step(ledger, run, "committed")
    ledger.mark_run(run)
    _track_ranks(ledger, run)


def commit_transfer(ledger: Ledger, run: Run, nodes: list[Node]) -> None:
    """Set clean nodes aside until the bridge releases their holders. The request stays pending."""
    for node in nodes:
        node.record.transfer, node.record.drain_reason = run.owner, f"set aside for {run.owner}"
        ledger.set_home(node, None)
        ledger.mark_node(node)
    if (urgent := run.record.urgent) and urgent.transfer:
        urgent.transfer.nodes, urgent.secured_node_count = [node.name for node in nodes], len(nodes)
    note_step(ledger, run, "committed")
    ledger.mark_run(run)


def _track_ranks(ledger: Ledger, run: Run) -> None:
    record = run.record
    run.ranks = {
        name: rank for rank, name in enumerate(record.nodes) if record.rank_states[rank] in OPEN_RANK_STATES
    }
    run.starting_rank_count = record.rank_states.count("starting")
    run.node_list = format_ordered_host_list(record.nodes)
    _set_walltime_timer(ledger, run)


def get_last_start_time(ledger: Ledger, run: Run) -> float:
    """Return the time until which a delayed Grant still starts a rank of the running `run`."""
    if ledger.is_deadline_unknown(run):
        return -math.inf
    first_send_time_s = max(run.record.start_time_s or 0.0, ledger.elected_time_s)
    return min(ledger.get_start_by_time(run), first_send_time_s + ledger.timeouts.outage_limit_s)


def _set_walltime_timer(ledger: Ledger, run: Run) -> None:
    """Agents enforce the walltime, and only they know how a command ended. A rank without a report is lost.

    A wall-clock step can move cluster time forward at a failover, so a node that reports keeps its command.
    """
    key, end_time_s = f"walltime/{run.owner}", run.record.end_time_s or 0.0

    def end_unreported_ranks() -> None:
        ledger.request_plan()
        later_times_s = []
        for name, rank in list(run.ranks.items()):
            node, is_started = ledger.nodes[name], run.record.rank_states[rank] == "running"
            rank_time_s = node.last_report_time_s if is_started else get_last_start_time(ledger, run)
            lost_time_s = max(rank_time_s, end_time_s, ledger.elected_time_s) + ledger.timeouts.node_timeout_s
            if lost_time_s > ledger.now_s:
                later_times_s.append(lost_time_s)
            else:
                end_rank(ledger, run, node, "lost")
        if later_times_s:
            ledger.set_timer(key, min(later_times_s), end_unreported_ranks)

    ledger.set_timer(key, end_time_s, end_unreported_ranks)


def extend_run(ledger: Ledger, run: Run, walltime_s: float) -> None:
    record = run.record
    if record.start_time_s is not None and walltime_s == record.spec.walltime_s:  # A retry.
        return
    if record.state != "running" or record.start_time_s is None:
        raise ConflictError(f"{run.owner} is {record.state}; only a running command can be extended")
    if not run.starting_rank_count and ledger.now_s >= (record.end_time_s or 0.0):
        raise ConflictError(f"{walltime_s=} cannot be granted: the walltime of {run.owner} has ended")
    if run.transfer is not None:
        raise ConflictError(f"{run.owner} is batch job {run.transfer.job_id}; extend it in the batch system")
    if walltime_s < record.spec.walltime_s:
        raise InvalidInputError(f"{walltime_s=} is less than the current total, {record.spec.walltime_s}")
    if claimant := next((n.record.claimant for n in run.nodes.values() if n.record.claimant), None):
        raise ConflictError(f"{walltime_s=} cannot be granted: {claimant} waits for nodes of {run.owner}")
    is_new_term = ledger.now_s < ledger.elected_time_s + ledger.timeouts.node_timeout_s
    if is_new_term and any(node.holder and node.report is None for node in run.nodes.values()):
        raise UnavailableError(f"holder jobs of {run.owner} have not yet reported their end to this leader")
    end_time_s = (record.end_time_s or 0.0) + walltime_s - record.spec.walltime_s
    if any(node.leave_time_s < end_time_s for node in run.nodes.values()):
        raise ConflictError(f"{walltime_s=} cannot be granted: holder jobs of {run.owner} end before it")
    record.spec = msgspec.structs.replace(record.spec, walltime_s=walltime_s)
    _move_end_time(ledger, run, end_time_s, f"{walltime_s=}")


def _move_end_time(ledger: Ledger, run: Run, end_time_s: float, detail: str) -> None:
    run.record.end_time_s = end_time_s
    for node in run.nodes.values():
        node.record.end_time_s = max(node.record.end_time_s, min(end_time_s, node.leave_time_s))
        ledger.update_node_terms(node)
    ledger.mark_run(run)
    ledger.record_event("extended", run.owner, detail=detail)
    _set_walltime_timer(ledger, run)


def _apply_start_delay(ledger: Ledger, run: Run, start_delay_s: float) -> None:
    """Count the walltime of every rank from the latest start, which its agent has already done."""
    record = run.record
    end_time_s = (record.start_time_s or 0.0) + start_delay_s + record.spec.walltime_s
    if end_time_s > (record.end_time_s or 0.0):
        _move_end_time(ledger, run, end_time_s + START_DELAY_MARGIN_S, f"{start_delay_s=:.1f}")


def apply_rank_report(ledger: Ledger, run: Run, node: Node, report: NodeReport) -> None:
    rank = run.ranks.get(node.name)
    if rank is None:
        return
    if report.start_delay_s:
        _apply_start_delay(ledger, run, report.start_delay_s)
    if report.is_started:
        _set_rank_state(ledger, run, rank, "running")
    if report.output_error:  # Agents repeat it to a new leader, so it is stored with the run's next change.
        run.record.output_errors[rank] = report.output_error
    if report.exit_code is not None:
        run.record.exit_codes[rank] = report.exit_code
        end_rank(ledger, run, node, "exited")
    elif report.end_reason == "end_time":
        end_rank(ledger, run, node, "timed_out" if report.is_started else "not_started")
    elif report.end_reason == "start_missed":
        end_rank(ledger, run, node, "not_started")


def _set_rank_state(ledger: Ledger, run: Run, rank: int, state: RankState) -> None:
    rank_states = run.record.rank_states
    was_starting, rank_states[rank] = rank_states[rank] == "starting", state
    if was_starting:
        run.starting_rank_count -= 1
        if run.starting_rank_count == 0:
            if "lost" not in rank_states and "not_started" not in rank_states:
                note_step(ledger, run, "started")
            ledger.mark_run(run)


def end_rank(ledger: Ledger, run: Run, node: Node, state: RankState) -> None:
    """Record the end of the command on `node`. The run keeps its nodes until every rank has ended."""
    rank = run.ranks.pop(node.name, None)
    if rank is None:
        return
    _set_rank_state(ledger, run, rank, state)
    record = run.record
    if run.ranks:
        if not ledger.has_timer(key := f"save/{run.owner}"):
            ledger.set_timer(key, ledger.now_s + RANK_SAVE_DELAY_S, lambda: ledger.save(record))
        return
    failed_ranks = [index for index, exit_code in enumerate(record.exit_codes) if exit_code != 0]
    if not failed_ranks:
        end_run(ledger, run, "succeeded", None)
        return
    first = failed_ranks[0]
    cause = record.rank_states[first].replace("_", " ")
    if record.exit_codes[first] is not None:
        cause = f"exit code {record.exit_codes[first]}"
    reason = f"{len(failed_ranks)} of {len(record.nodes)} ranks failed; rank {first} on {record.nodes[first]}"
    end_run(ledger, run, "failed", f"{reason}: {cause}")


def end_silent_runs(ledger: Ledger) -> None:
    """End each run whose remaining ranks have all been silent for `outage_limit_s`."""
    silent_since_s = ledger.now_s - ledger.timeouts.outage_limit_s
    if ledger.elected_time_s > silent_since_s:
        return
    for run in list(ledger.open_runs.values()):
        nodes = [ledger.nodes[name] for name in run.ranks]
        if all(node.last_report_time_s <= silent_since_s for node in nodes):
            for node in nodes:
                # No outage kills a command: the node returns when the command or its walltime ends.
                ledger.fence_node(node, node.record.end_time_s)
                node.record.signal_time_s = node.record.kill_time_s
                ledger.record_event("lost", run.owner, [node], detail="silent for outage_limit_s")
                end_rank(ledger, run, node, "lost")


def end_run(ledger: Ledger, run: Run, state: RunState, reason: str | None) -> None:
    record = run.record
    record.state, record.reason, record.end_time_s = state, reason, ledger.now_s
    if state == "refused" and record.urgent and run.transfer and run.transfer.nodes:
        record.urgent.secured_node_count = 0  # The batch system did not pass them on.
    kill_time_s = ledger.now_s + (CANCEL_NOTICE_S if run.ranks else 0.0)
    for rank in run.ranks.values():
        record.rank_states[rank] = "killed"
    run.ranks, run.starting_rank_count = {}, 0
    nodes = list(run.nodes.values())
    for node in nodes:
        ledger.fence_node(node, kill_time_s)
    ledger.cancel_timer(f"walltime/{run.owner}")
    ledger.cancel_timer(f"save/{run.owner}")
    ledger.waiting.pop(run.owner, None)
    del ledger.open_runs[run.owner]
    ledger.mark_run(run)
    ledger.record_event(state, run.owner, nodes, detail=reason or "")
    ledger.ended_runs.append(run)
    if len(ledger.ended_runs) > ledger.policy.history_record_count:
        oldest = ledger.ended_runs.popleft()
        del ledger.runs[oldest.owner], ledger.owners[oldest.owner]
        ledger.delete(oldest.record)
