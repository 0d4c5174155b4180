"""The checks of extensions, releases, coupled ranks, finished nodes and restarts."""

from tests.fault_harness.promises.command_checks import MAX_WALLTIME_LOSS_S, PROOF_AGE_S
from tests.fault_harness.promises.queries import FAILOVER_TOLERANCE_S, group_by, has_node_fault
from tests.fault_harness.promises.supervision_users import EXTENDED_WALLTIME_S, SCENARIOS

MAX_STOP_DELAY_S = 2.0  # From a rank's failure until its coupled ranks are dead, or its node is free.
MAX_COUNTED_DELAY_S = 1.0  # After a longer delay since the commit, the walltime counts from the spawn.
END_TOLERANCE_S = 0.25  # The orderly end's 0.1 s, and 5 heartbeats.


def iterate_calls(record, scenario):
    """Yield (call, its executions) of each request of `scenario` that was granted."""
    executions = group_by(record.executions, lambda e: e.owner)
    for call in record.supervised_calls:
        if scenario in (None, call.scenario) and call.ended_answer and call.ended_answer.nodes:
            yield call, executions[f"urgent:{call.id}"]


def _has_reached_extended_end(run, execution):
    """`execution.start_time` is late if Perl loads slowly, so this counts from the commit and the spawn."""
    spawn_time = execution.times.get("spawn", execution.start_time)
    counted_delay_s = min(max(spawn_time - run.start_time, 0.0), MAX_COUNTED_DELAY_S)
    return execution.last_time - spawn_time + counted_delay_s >= EXTENDED_WALLTIME_S - END_TOLERANCE_S


def check_extensions(record):
    """A rank that the answer to an extension shows as running never times out at its former walltime."""
    for call, executions in iterate_calls(record, "extend"):
        running_nodes = [r.node for r in call.answer.ranks if r.state == "running"] if call.answer else []
        timed_out_nodes = [rank.node for rank in call.ended_answer.ranks if rank.state == "timed_out"]
        for execution in executions:
            is_short = execution.last_time - execution.start_time < EXTENDED_WALLTIME_S - MAX_WALLTIME_LOSS_S
            is_short &= not _has_reached_extended_end(call.ended_answer, execution)
            if is_short and execution.node in running_nodes and execution.node in timed_out_nodes:
                yield f"{execution} has timed out after the extension was acknowledged: {call}"


def check_killed_ranks(record):
    """No process of a rank runs after an answer has called it killed or exited, whatever has failed."""
    for call, executions in iterate_calls(record, None):
        last_epoch = max((execution.epoch for execution in executions), default=0)
        for answer, time in ((call.answer, call.answered_time), (call.ended_answer, call.ended_time)):
            nodes = [r.node for r in answer.ranks if r.state in ("killed", "exited")] if answer else []
            for execution in executions:
                if execution.epoch == last_epoch and execution.node in nodes and execution.last_time > time:
                    yield f"{execution} ran after {time=}, when its user had {answer}"


def _list_faults(record, start_time, end_time):
    return [fault for fault in record.faults if fault.start_time <= end_time and start_time <= fault.end_time]


def list_run_faults(record, call, start_time, end_time):
    """Return the faults of control machines and of the run's nodes that could affect it in that period."""
    return [
        fault
        for fault in _list_faults(record, start_time - PROOF_AGE_S - FAILOVER_TOLERANCE_S, end_time)
        if fault.target != "pilot"
        if set(fault.names) & set(call.ended_answer.nodes)
        or not all(n.startswith("node") for n in fault.names)
    ]


def list_judged_failures(record, scenario):
    """Return (call, executions, failed execution) where no control machine or node of the run had a fault."""
    judged = []
    for call, executions in iterate_calls(record, scenario):
        for failed in (execution for execution in executions if "failure" in execution.times):
            end_time = min(failed.last_time + MAX_STOP_DELAY_S, call.ended_time)
            if not list_run_faults(record, call, failed.start_time, end_time):
                judged.append((call, executions, failed))
    return judged


def check_coupled_ranks(record):
    for call, executions, failed in list_judged_failures(record, "failure"):
        if max(execution.last_time for execution in executions) > failed.last_time + MAX_STOP_DELAY_S:
            yield f"{executions} outlive {failed}"
        if not call.ended_answer.reason.startswith(f"rank 1 on {failed.node}: exit code 3"):
            yield f"{failed} is not named first in {call.ended_answer.reason!r}"


def check_finished_nodes(record):
    """The node of a failed independent rank goes back, and the other rank goes on."""
    for call, executions, failed in list_judged_failures(record, "return"):
        listed_time, owners = call.owners
        if listed_time > failed.last_time + MAX_STOP_DELAY_S and owners[failed.node] == failed.owner:
            yield f"{failed.node} is still held at {listed_time=}, after {failed}"
        for other in executions:
            has_fault = has_node_fault(record, other.node, other.start_time, call.ended_time)
            if other is not failed and "success" not in other.times and not has_fault:
                yield f"{other} has not completed after {failed}"


def check_restarts(record):
    """Only a fault restarts a request, at most `restarts` times, and only a whole start is its success."""
    for call, executions in iterate_calls(record, None):
        run, starts = call.ended_answer, group_by(executions, lambda e: e.epoch)
        max_count = SCENARIOS[call.scenario][2].get("restarts", 0) if call.scenario in SCENARIOS else 0
        if not len(starts) - 1 <= run.restart_count <= max_count:
            yield f"{call} has started in the epochs {list(starts)}"
        if run.restart_count and not _list_faults(record, run.submit_time, call.ended_time):
            yield f"{call} has restarted without a fault"
        succeeded_nodes = [e.node for e in starts[max(starts, default=0)] if "success" in e.times]
        released_nodes = {r.node for r in record.node_releases if r.owner == f"urgent:{call.id}"}
        succeeded_nodes += released_nodes - set(succeeded_nodes)
        if run.state == "succeeded" and sorted(succeeded_nodes) != sorted(run.nodes):
            yield f"{call} has succeeded only on {succeeded_nodes}"
