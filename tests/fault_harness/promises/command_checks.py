"""The checks of urgent and batch commands."""

from tests.fault_harness.promises.cluster_users import JOB_WALLTIME_S
from tests.fault_harness.promises.queries import (
    CLOCK_TOLERANCE_S,
    FAILOVER_TOLERANCE_S,
    group_by,
    has_node_fault,
    list_node_faults,
)

SEND_TIME_ERROR_S = 0.5  # A client's reading of cluster time is early by its delay in transit.
PROOF_AGE_S = 1.0  # A node that has failed this long before the commit can still be granted.
MAX_WALLTIME_LOSS_S = 1.5  # The second of delay that counts, the orderly end, and the spawn.
MAX_WALLTIME_GAIN_S = 0.5 + 2 * FAILOVER_TOLERANCE_S  # The margin after a late start, and failovers.
PARTITIONS = (
    "isolate",
    "drop_inbound",
    "drop_outbound",
    "small_mtu",
    "packet_loss",
    "reset_connections",
    "flap",
)


def _group_commands(record):
    commands = [e for e in record.executions if not e.owner.startswith("pilot:")]
    return group_by(commands, lambda e: e.owner)


def _list_granted_nodes(call):
    """A commit is `unavailable` if a rank has missed the deadline. Only its other ranks may then have run."""
    if (answer := call.final_answer) is None:
        return []
    missed_nodes = {rank.node for rank in answer.ranks if rank.state == "not_started"}
    is_partial = answer.status == "unavailable" and missed_nodes and call.answer.status != "refused"
    return set(answer.nodes) - missed_nodes if answer.status == "granted" or is_partial else []


def check_command_starts(record):
    commands = _group_commands(record)
    for executions in commands.values():
        starts = {(e.node, e.label, e.label.startswith("restart") and e.epoch) for e in executions}
        if len(starts) != len(executions):
            yield f"a command has started twice on a node: {executions}"
    for call in record.urgent_calls:
        deadline_time = call.sent_time + call.deadline_s
        for execution in commands[f"urgent:{call.id}"]:
            is_early = execution.start_time < call.sent_time + call.start_after_s - SEND_TIME_ERROR_S
            is_late = execution.times.get("spawn", 0) > deadline_time + CLOCK_TOLERANCE_S
            if execution.node not in _list_granted_nodes(call) or is_early or is_late:
                yield f"{execution} is outside its grant: {call}"


def iterate_ranks(record):
    """Yield (ended run, rank, its execution or None, whether its deadline outlasts every outage)."""
    runs = [("job", job, True) for job in record.ended_jobs]
    runs += [("urgent", c.ended_answer or c.final_answer, c.is_feasible) for c in record.urgent_calls]
    commands = _group_commands(record)
    for kind, run, is_feasible in runs:
        executions = {e.node: e for e in commands[f"{kind}:{run.id}"]} if run else {}
        for rank in run.ranks if run else []:
            yield run, rank, executions.get(rank.node), is_feasible


def _list_rank_faults(record, run, rank):
    first_time = run.start_time - PROOF_AGE_S - FAILOVER_TOLERANCE_S
    return list_node_faults(record, rank.node, first_time, run.end_time + FAILOVER_TOLERANCE_S)


def _may_kill_command(faults):
    return any(fault.kind not in PARTITIONS for fault in faults)


def check_rank_results(record):
    """Without a fault of its node, a rank starts and is reported truly. No partition kills it."""
    granted_ids = {call.id for call in record.urgent_calls if call.answer.status == "granted"}
    for run, rank, execution, is_feasible in iterate_ranks(record):
        faults, name = _list_rank_faults(record, run, rank), f"{rank} of {run.id}"
        is_start_due = is_feasible or (run.id in granted_ids and not faults)
        has_succeeded = execution is not None and "success" in execution.times
        is_endless = run.id.startswith("blocker")
        expected_state = ("timed_out" if is_endless else "exited") if execution else "not_started"
        if rank.exit_code == 0 and not has_succeeded:
            yield f"{name} is reported as a success"
        elif execution is None and is_start_due and not _may_kill_command(faults):
            yield f"{name} has not started, without a fault of its node"
        elif execution and not (has_succeeded or is_endless or _may_kill_command(faults)):
            yield f"{name} has not completed, without a fault of its node: {execution}"
        elif not faults and (rank.state, rank.exit_code) != (expected_state, 0 if has_succeeded else None):
            yield f"{name} is not {expected_state}, without a fault of its node: {execution}"


def check_command_walltimes(record):
    """A command that never exits runs for its walltime, whatever else fails and however clocks step."""
    commands = _group_commands(record)
    for run, rank, execution, _ in iterate_ranks(record):
        if execution is None or not run.id.startswith("blocker"):
            continue
        duration_s = execution.last_time - execution.times.get("spawn", execution.start_time)
        is_short = duration_s < JOB_WALLTIME_S - MAX_WALLTIME_LOSS_S
        if is_short and not _may_kill_command(_list_rank_faults(record, run, rank)):
            yield f"{execution} has lost a part of its walltime"
        # The walltime of every rank counts from the latest start, which a fault can hide.
        last_start_time = max(e.start_time for e in commands[execution.owner])
        if execution.last_time > last_start_time + JOB_WALLTIME_S + MAX_WALLTIME_GAIN_S and not any(
            has_node_fault(record, node, run.start_time, execution.last_time)
            for node in set(run.nodes) - {e.node for e in commands[execution.owner]}
        ):
            yield f"{execution} outlives its walltime"
