"""What the reports and the silence of its nodes mean for a running request or job.

The scheduler has one entry for each node of a run, and calls it a rank. Independent ranks go on when one
fails, and the node of an ended rank goes back at once. Coupled ranks end together: those of an MPI world, of
`kill_on_failure` and of `is_once`. A run concludes only when each rank is proven ended or is lost, because a
dead node often shows first as an error of the ranks that talked to it.
"""

import math

import msgspec

from nodelease.protocol.node import NodeReport, Probe
from nodelease.protocol.resources import RankState
from nodelease.scheduler.entities import Node, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.log_syncs import record_log
from nodelease.scheduler.owners.run_ends import describe_rank_end, finish_run, stop_ranks
from nodelease.scheduler.ownership.transitions import fence_nodes, resend_terms
from nodelease.scheduler.records import RankFailure

FAILURE_NOTICE_S = 1.0  # From SIGTERM to SIGKILL for the ranks that are coupled to a failed one.
RETURN_DELAY_S = 0.2  # The nodes whose ranks end meanwhile share one commit with their exit codes.
START_DELAY_MARGIN_S = 0.5  # So that the ranks of one late start share one change of the end time.
START_DELAY_MARGIN_PER_NODE_S = 0.001  # Each change is sent to every node, which delays the later starts.
MIN_START_DELAY_REMAINDER_S = 2.0
OUTAGE_CHECK_INTERVAL_S = 1.0  # The check reads every node.
REPORT_DELAY_TOLERANCE_S = 0.05  # The `agent_time_s` of one failure varies with the delays of its reports.
MAX_FAILURE_LENGTH = 500


def record_step(ledger: Ledger, run: Run, step: str) -> None:
    if run.record.urgent:
        run.record.urgent.timeline.setdefault(step, round(ledger.now_s - run.record.submit_time_s, 6))


def get_last_start_time(ledger: Ledger, run: Run) -> float:
    """Return the time until which a delayed Grant still starts a rank of the running `run`."""
    if ledger.is_deadline_unknown(run):
        return -math.inf
    first_send_time_s = max(run.record.start_time_s or 0.0, ledger.elected_time_s)
    time_s = min(ledger.get_start_by_time(run), first_send_time_s + ledger.timeouts.outage_limit_s)
    if ledger.maintenance:  # An agent gives a late command its whole walltime.
        end_time_s = min((node.maintenance_time_s for node in run.nodes.values()), default=math.inf)
        time_s = min(time_s, end_time_s + ledger.timeouts.return_margin_s / 2 - run.record.spec.walltime_s)
    return time_s


def move_end_time(ledger: Ledger, run: Run, end_time_s: float, detail: str) -> None:
    run.record.end_time_s = end_time_s
    resend_terms(ledger, list(run.nodes.values()), end_time_s)
    ledger.request_plan(f"{run.owner} ends later")
    ledger.mark_run(run)
    ledger.record_event("extended", run.owner, detail=detail)
    _set_walltime_timer(ledger, run)


def _set_walltime_timer(ledger: Ledger, run: Run) -> None:
    """The plan counts on the nodes of `run` from then on, also if they are silent."""
    ledger.timers.set(f"walltime/{run.owner}", run.record.end_time_s or 0.0, ledger.request_plan)


def has_present_terms(node: Node) -> bool:
    """Return whether the agent has reported that the latest version of the node's Grant is in force."""
    report, state = node.report, node.state
    return (
        report is not None
        and report.state == "owned"
        and (report.epoch, report.version) == (state.epoch, state.version)
    )


def apply_rank_report(ledger: Ledger, run: Run, node: Node, report: NodeReport) -> None:
    """Apply a report of the epoch at which `run` owns `node`."""
    index, record = run.ranks.get(node.name), run.record
    if index is None:
        return
    if report.is_started:
        _set_rank_state(ledger, run, index, "running")
    if report.start_delay_s or run.start_delay_s:
        _apply_start_delay(ledger, run, max(report.start_delay_s, run.start_delay_s))
    if run.unconfirmed_names and has_present_terms(node):
        _confirm_extension(ledger, run, node)
    _record_errors(ledger, run, node, index, report)
    record.is_world |= report.is_world
    if record.spec.mpi == "required" and not record.is_world:
        _record_separate_world(ledger, run, index, report)
    if report.exit_code is not None:
        record.exit_codes[index] = report.exit_code
        record_log(ledger, run, node, index, report)
        end_rank(ledger, run, node, "exited")
    elif report.pending_exit is not None:
        record.exit_codes[index] = report.pending_exit.exit_code
        record_log(ledger, run, node, index, report)
        end_rank(ledger, run, node, "exited")
    elif report.end_reason == "end_time" and report.is_started:
        record_log(ledger, run, node, index, report)
        end_rank(ledger, run, node, "timed_out")
    elif report.end_reason == "start_missed":  # The only proof that nothing ran. Any other end is a loss.
        end_rank(ledger, run, node, "not_started")
    elif _must_stop(ledger, run):
        _advance_run(ledger, run)
    if report.has_only_leftovers or run.exited_main_names:
        _cancel_warning(ledger, run, node, report)


def _cancel_warning(ledger: Ledger, run: Run, node: Node, report: NodeReport) -> None:
    """Once every main process has exited, a warning could only kill the steps that they have left."""
    if report.has_only_leftovers and node.name in run.ranks:
        run.exited_main_names.add(node.name)
    names = {run.record.nodes[0]} if run.record.spec.is_once else run.ranks.keys()
    if run.ranks and not run.is_warning_cancelled and names <= run.exited_main_names:
        run.is_warning_cancelled = True
        resend_terms(ledger, [run.nodes[name] for name in run.ranks])


def _record_separate_world(ledger: Ledger, run: Run, index: int, report: NodeReport) -> None:
    """Only its exit proves that a rank never joins. Once any has joined, the world checks the others."""
    record = run.record
    exit_code = report.pending_exit.exit_code if report.pending_exit else report.exit_code
    if exit_code == 0 and len(record.nodes) * record.spec.ranks_per_node > 1:
        description = (
            f"the command on {record.nodes[index]} has exited without joining the required MPI world; "
            "it is no MPI program, or each rank ran alone for lack of the PMI_ and PMIX_ variables"
        )
        _record_failure(ledger, run, RankFailure(ledger.now_s, description))


def _apply_start_delay(ledger: Ledger, run: Run, start_delay_s: float) -> None:
    """Every rank's walltime counts from the latest start, as its agent's does.

    A change is sent to every node, which would delay the starts that it follows. So it waits for the last
    start, unless half of the time until the end passes first.
    """
    record, key, epoch = run.record, f"start_delay/{run.owner}", run.record.epoch

    def apply_delay() -> None:
        start_delay_s, run.start_delay_s = run.start_delay_s, 0.0
        end_time_s = (record.start_time_s or 0.0) + start_delay_s + record.spec.walltime_s
        if run.ranks and record.epoch == epoch and end_time_s > (record.end_time_s or 0.0):
            margin_s = max(START_DELAY_MARGIN_S, START_DELAY_MARGIN_PER_NODE_S * len(record.nodes))
            move_end_time(ledger, run, end_time_s + margin_s, f"{start_delay_s=:.1f}")

    run.start_delay_s = start_delay_s
    remaining_s = (record.end_time_s or 0.0) - record.spec.notice_s - ledger.now_s
    if not run.starting_rank_count or remaining_s < MIN_START_DELAY_REMAINDER_S:
        ledger.timers.cancel(key)
        apply_delay()
    elif key not in ledger.timers:
        ledger.timers.set(key, ledger.now_s + remaining_s / 2, apply_delay)


def excuse_starting_ranks(ledger: Ledger, run: Run) -> None:
    """Grant the request `run`, each of whose `starting` ranks is on a node that was lost after the commit."""
    record = run.record
    states = set(record.rank_states[:1] if record.spec.is_once else record.rank_states)
    has_started = "not_started" not in states and not states.isdisjoint(("running", "exited", "timed_out"))
    if record.urgent and has_started and not record.urgent.has_excused_ranks:
        record.urgent.has_excused_ranks = True
        ledger.mark_run(run)


def _record_errors(ledger: Ledger, run: Run, node: Node, index: int, report: NodeReport) -> None:
    """Agents repeat these to a new leader, so they are stored with the run's next change."""
    _record_log_size(run, index, report)
    if report.output_error:
        run.record.output_errors[index] = report.output_error
    if report.kill_reason:
        run.record.kill_reasons.setdefault(report.kill_reason, set()).add(index)
    run.record.is_interrupted |= report.is_interrupted
    if (description := report.failure[:MAX_FAILURE_LENGTH]) and index not in run.record.released_ranks:
        _record_failure(
            ledger, run, RankFailure(ledger.now_s, description, None, _get_agent_time(ledger, node))
        )


def _record_log_size(run: Run, index: int, report: NodeReport) -> None:
    if report.log_bytes is not None and report.command_epoch == run.record.epoch:
        run.record.log_sizes_bytes[index] = report.log_bytes
        if report.usage is not None:
            run.record.usages[index] = report.usage


def apply_stop_report(ledger: Ledger, node: Node, report: NodeReport, heard_time_s: float) -> None:
    """Apply a report of a node without an owner. It may prove the end of a rank that was being stopped.

    `heard_time_s` is that of the node's previous report.
    """
    run = ledger.stopping_runs.get(node.name)
    if run is None:
        return
    index, record = run.stopping_ranks[node.name], run.record
    if report.command_epoch is not None and record.epoch:
        is_own_command = report.command_epoch == record.epoch
    else:  # Before the rank's start, the exit code in a report may be that of the node's previous command.
        is_own_command = record.rank_states[index] == "running"
    record.is_interrupted |= is_own_command and report.is_interrupted  # The node may have run only steps.
    if report.exit_code is not None and is_own_command:
        record.exit_codes[index] = report.exit_code
        _record_errors(ledger, run, node, index, report)
        record_log(ledger, run, node, index, report)
        end_rank(ledger, run, node, "exited")
    elif report.epoch == 0:  # The agent has restarted.
        record_rank_loss(ledger, run, node, heard_time_s)
    elif node.is_clean:
        is_started = record.rank_states[index] == "running" or (is_own_command and report.is_started)
        has_command = index == 0 or not record.spec.is_once
        if record.urgent and has_command and not is_started and not record.restart_count:
            record.urgent.unconfirmed_start_count += 1
        _record_log_size(run, index, report)
        record_log(ledger, run, node, index, report)
        end_rank(ledger, run, node, "killed")
    elif report.state == "faulty" and report.epoch == node.state.epoch:
        _close_rank(ledger, run, node.name, "lost", ledger.now_s)
        _advance_run(ledger, run)


def end_rank(ledger: Ledger, run: Run, node: Node, state: RankState) -> None:
    """Record the end of the open rank on `node` that its latest report shows."""
    _confirm_extension(ledger, run, node)
    _close_rank(ledger, run, node.name, state, ledger.now_s, _get_agent_time(ledger, node))
    _advance_run(ledger, run)


def record_rank_loss(ledger: Ledger, run: Run, node: Node, heard_time_s: float) -> None:
    """The caller has fenced `node`, whose last report before the loss arrived at `heard_time_s`."""
    if node.name in run.ranks or node.name in run.stopping_ranks:
        _confirm_extension(ledger, run, node)
        _close_rank(ledger, run, node.name, "lost", _get_earliest_loss_time(ledger, heard_time_s))
        _advance_run(ledger, run)


def _get_earliest_loss_time(ledger: Ledger, heard_time_s: float) -> float:
    """A node that this leader has never heard may have been lost before the election."""
    return max(heard_time_s, ledger.greeted_time_s - ledger.timeouts.node_timeout_s)


def _get_agent_time(ledger: Ledger, node: Node) -> float | None:
    """Return the `failed_at_s` of the report that has just arrived, in cluster time."""
    if (report := node.report) is None or report.failed_at_s is None:
        return None
    return ledger.now_s - max(0.0, report.clock_s - report.failed_at_s)


def _confirm_extension(ledger: Ledger, run: Run, node: Node) -> None:
    if node.name in run.unconfirmed_names:
        run.unconfirmed_names.remove(node.name)
        if not run.unconfirmed_names:
            ledger.mark_run(run)


def _set_rank_state(ledger: Ledger, run: Run, index: int, state: RankState) -> None:
    rank_states = run.record.rank_states
    was_starting, rank_states[index] = rank_states[index] == "starting", state
    if was_starting and (index == 0 or not run.record.spec.is_once):
        _update_unconfirmed_starts(ledger, run, state)
    if was_starting and run.starting_rank_count:
        if run.record.urgent and (state == "not_started" or (run.record.spec.is_once and index == 0)):
            ledger.save(run.record)  # It decides the answer, also for the next leader.
            ledger.outbox.topics[run.owner] = None
        run.starting_rank_count -= 1
        if run.starting_rank_count == 0:
            if "lost" not in rank_states and "not_started" not in rank_states:
                record_step(ledger, run, "started")
            ledger.mark_run(run)


def _update_unconfirmed_starts(ledger: Ledger, run: Run, state: RankState) -> None:
    """A command's rank has left `starting` for `state`. A loss is excused only if another has started."""
    record = run.record
    if (urgent := record.urgent) is None:
        return
    if record.restart_count:
        if urgent.unconfirmed_start_count and state in ("running", "exited", "timed_out"):
            urgent.unconfirmed_start_count = 0
            ledger.mark_run(run)
    elif state == "lost":
        states = record.rank_states[:1] if record.spec.is_once else record.rank_states
        if (record.spec.is_once or run.starting_rank_count <= 1) and set(states) == {"lost"}:
            urgent.unconfirmed_start_count = len(states)


def _close_rank(
    ledger: Ledger, run: Run, name: str, state: RankState, time_s: float, agent_time_s: float | None = None
) -> None:
    """The times are those of `RankFailure`."""
    record = run.record
    if name in run.stopping_ranks:
        index = run.stopping_ranks.pop(name)
        del ledger.stopping_runs[name]
    else:
        index = run.ranks.pop(name)
        run.exited_main_names.discard(name)
    _set_rank_state(ledger, run, index, state)
    if state == "lost" and record.spec.notice_s and record.spec.signal_target != "main":
        # The node can no longer report that the warning has reached a step there.
        record.is_interrupted |= ledger.now_s >= (record.end_time_s or 0.0) - record.spec.notice_s
    if index in record.released_ranks:
        ledger.outbox.topics[run.owner] = None  # The call that has released it waits for its end.
    elif record.spec.is_once and record.rank_states[0] == "exited" and record.exit_codes[0] == 0:
        record.first_failure = None  # The other nodes run no command, in whichever order they report.
        if index == 0:
            record.rank_states[:] = ["killed" if each == "timed_out" else each for each in record.rank_states]
    elif state != "killed" and record.exit_codes[index] != 0:
        description, first = describe_rank_end(record, index, state), record.first_failure
        if first and first.silent_ranks is not None and index not in first.silent_ranks:
            time_s = max(time_s, first.time_s)  # An earlier leader may have had that report.
        _record_failure(ledger, run, RankFailure(time_s, description, state, agent_time_s))


def _record_failure(ledger: Ledger, run: Run, failure: RankFailure) -> None:
    """A loss has no `agent_time_s`. It precedes each failure whose report followed the node's last one."""
    if (first := run.record.first_failure) is None:
        run.record.first_failure = failure
        if not _must_stop(ledger, run):  # The answers prove that a later loss is not the cause.
            for name in run.ranks:
                ledger.send("agent", name, Probe(nonce=ledger.now_s))
        _set_silent_ranks_timer(ledger, run)
    elif failure.agent_time_s is not None and first.agent_time_s is not None:
        if failure.agent_time_s < first.agent_time_s - REPORT_DELAY_TOLERANCE_S:
            run.record.first_failure = msgspec.structs.replace(
                failure, time_s=first.time_s, silent_ranks=first.silent_ranks
            )
    elif failure.time_s < first.time_s:
        run.record.first_failure = failure


def _set_silent_ranks_timer(ledger: Ledger, run: Run, delay_s: float = RETURN_DELAY_S) -> None:
    ledger.timers.set(
        f"silent_ranks/{run.owner}", ledger.now_s + delay_s, lambda: _store_silent_ranks(ledger, run, delay_s)
    )


def _store_silent_ranks(ledger: Ledger, run: Run, delay_s: float) -> None:
    """Tell later leaders which nodes have outlived the first failure, so that their loss is not its cause."""
    first, ranks = run.record.first_failure, run.ranks | run.stopping_ranks
    if first is None or first.state == "lost" or not ranks:
        return
    indices = {index for name, index in ranks.items() if _get_heard_time(ledger, name) < first.time_s}
    if first.silent_ranks is not None:
        indices.intersection_update(first.silent_ranks)
    if (silent_ranks := tuple(sorted(indices))) != first.silent_ranks:
        run.record.first_failure = msgspec.structs.replace(first, silent_ranks=silent_ranks)
        ledger.save(run.record)
    if silent_ranks:
        _set_silent_ranks_timer(ledger, run, min(2 * delay_s, ledger.timeouts.node_timeout_s / 4))


def _get_heard_time(ledger: Ledger, name: str) -> float:
    node = ledger.nodes.get(name)  # A stopping rank's node may have been removed.
    return node.last_report_time_s if node else -math.inf


def _is_coupled(run: Run) -> bool:
    spec = run.record.spec
    return run.record.is_world or spec.kill_on_failure or spec.is_once or spec.mpi == "required"


def _must_stop(ledger: Ledger, run: Run) -> bool:
    """Return whether the open ranks of `run` are to be killed."""
    record, failure = run.record, run.record.first_failure
    if failure is not None and failure.state == "timed_out":
        # Unless an extension has reached only some nodes, the others time out too.
        return _is_coupled(run) and ledger.now_s + FAILURE_NOTICE_S < (record.end_time_s or 0.0)
    if record.spec.is_once and record.rank_states[0] == "exited":
        return True
    return failure is not None and (_is_coupled(run) or record.needs_restart)


def _advance_run(ledger: Ledger, run: Run) -> None:
    record = run.record
    if run.ranks and _must_stop(ledger, run):
        failure = record.first_failure
        nodes = stop_ranks(ledger, run, FAILURE_NOTICE_S if failure else 0.0)
        detail = failure.description if failure else "the command has ended"
        ledger.record_event("stopped", run.owner, nodes, detail=detail)
    if run.stopping_ranks:
        ledger.save(record)  # With the report that frees the node, which a new leader may not get again.
    elif not run.ranks:
        finish_run(ledger, run)
    if run.ranks and (key := f"return/{run.owner}") not in ledger.timers:
        ledger.timers.set(key, ledger.now_s + RETURN_DELAY_S, lambda: _return_finished_nodes(ledger, run))


def _return_finished_nodes(ledger: Ledger, run: Run) -> None:
    """The commit that frees a node stores its exit code too, because its next Grant erases the agent's."""
    nodes = [node for node in run.nodes.values() if node.name not in run.ranks]
    fence_nodes(ledger, nodes, ledger.now_s)
    if nodes:
        ledger.record_event("released", run.owner, nodes, detail="the command has ended there")
    ledger.mark_run(run)


def supervise_run(ledger: Ledger, run: Run) -> None:
    """Start to watch `run`, after its grant or after an election."""
    _set_silence_timer(ledger, run, ledger.now_s + ledger.timeouts.node_timeout_s)
    _set_walltime_timer(ledger, run)
    if run.record.first_failure:
        _set_silent_ranks_timer(ledger, run)
    if not run.ranks and not run.stopping_ranks:
        finish_run(ledger, run)
    elif len(run.ranks) < len(run.nodes):
        ledger.timers.set(f"return/{run.owner}", ledger.now_s, lambda: _return_finished_nodes(ledger, run))


def _set_silence_timer(ledger: Ledger, run: Run, time_s: float) -> None:
    ledger.timers.set(f"supervision/{run.owner}", time_s, lambda: _end_silent_ranks(ledger, run))


def _get_silence_start(ledger: Ledger, name: str) -> float:
    time_s = ledger.liveness.silence_start_times_s.get(name, -math.inf)
    return max(ledger.greeted_time_s, _get_heard_time(ledger, name), time_s)


def _end_silent_ranks(ledger: Ledger, run: Run) -> None:
    now_s, timeouts = ledger.now_s, ledger.timeouts
    since_times_s = {name: _get_silence_start(ledger, name) for name in run.ranks | run.stopping_ranks}
    silent_names = [name for name, s in since_times_s.items() if s + timeouts.node_timeout_s <= now_s]
    are_all_silent = len(silent_names) == len(since_times_s)
    lost_times_s = {name: since_s + timeouts.node_timeout_s for name, since_s in since_times_s.items()}
    is_supervised = _is_coupled(run) or run.record.may_restart
    if run.ranks and silent_names:
        timeout_s = timeouts.outage_limit_s if are_all_silent or is_supervised else math.inf
        if is_supervised and not _is_outage(ledger):
            timeout_s = timeouts.node_timeout_s
        elif are_all_silent and not _is_outage(ledger):
            timeout_s = min(timeout_s, timeouts.node_lease_s)  # Only they delay the run's result.
        last_heard_s = max(since_times_s.values())
        for name in filter(run.ranks.__contains__, silent_names):
            since_s = since_times_s[name] if is_supervised else last_heard_s
            lost_times_s[name] = since_s + timeout_s
    lost_names = sorted(
        (name for name in silent_names if lost_times_s[name] <= now_s), key=since_times_s.__getitem__
    )
    later_times_s = (time_s for time_s in lost_times_s.values() if time_s > now_s)
    _set_silence_timer(ledger, run, min([now_s + timeouts.node_timeout_s, *later_times_s]))
    if lost_nodes := [ledger.nodes[name] for name in lost_names if name in run.ranks]:
        # No outage kills a command: unless the run depends on the node, the node returns when its command or
        # the walltime ends.
        is_killed = is_supervised and (run.record.may_restart or not _is_outage(ledger))
        for node in lost_nodes:
            fence_nodes(ledger, [node], now_s if is_killed else node.end_time_s, has_notice=False)
            if not is_killed:
                run.record.lost_epochs[node.name] = node.state.epoch
        ledger.record_event("lost", run.owner, lost_nodes, detail="the agent is silent")
    for name in lost_names:
        run.unconfirmed_names.discard(name)
        heard_time_s = _get_heard_time(ledger, name)
        _close_rank(ledger, run, name, "lost", _get_earliest_loss_time(ledger, heard_time_s))
    if lost_names:
        ledger.mark_run(run)
        _advance_run(ledger, run)


def _is_outage(ledger: Ledger) -> bool:
    """Return whether most nodes have fallen silent, now or so recently that some may still be reconnecting.

    The cause is then more likely the leader's network than the nodes, and no command is killed for it.
    """
    now_s, timeouts = ledger.now_s, ledger.timeouts
    if now_s >= ledger.liveness.outage_check_time_s + OUTAGE_CHECK_INTERVAL_S:
        ledger.liveness.outage_check_time_s = now_s
        # Nodes that were cut off together have sent their last reports within one heartbeat interval.
        live_since_s = now_s - timeouts.node_timeout_s + timeouts.heartbeat_interval_s
        times_s = [
            _get_silence_start(ledger, name) if node.silent_since_s is None else node.silent_since_s
            for name, node in ledger.nodes.items()
        ]
        live_count = sum(time_s > live_since_s for time_s in times_s)
        silent_count = sum(now_s - timeouts.outage_limit_s < time_s <= live_since_s for time_s in times_s)
        if silent_count > live_count:
            ledger.liveness.outage_time_s = now_s
    # An outage is checked again within `node_timeout_s`, and a node then has that time to report.
    return now_s < ledger.liveness.outage_time_s + 2 * timeouts.node_timeout_s
