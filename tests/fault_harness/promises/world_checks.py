"""The checks of MPI worlds and steps."""

from tests.fault_harness.promises.queries import group_by
from tests.fault_harness.promises.supervision_checks import (
    MAX_STOP_DELAY_S,
    iterate_calls,
    list_judged_failures,
    list_run_faults,
)
from tests.fault_harness.promises.world_users import FOREIGN_STEP_LABEL, NODE_COUNT, SCENARIOS


def iterate_worlds(record):
    for scenario in SCENARIOS.keys() - {"steps"}:
        yield from iterate_calls(record, scenario)


def check_world_sizes(record):
    """No rank sees another size or sum, or repeats a number, and a success has every rank."""
    expected_ranks = [(rank, NODE_COUNT, sum(range(NODE_COUNT))) for rank in range(NODE_COUNT)]
    for call, _ in iterate_worlds(record):
        ranks = call.world_ranks
        is_subset = len(set(ranks)) == len(ranks) and set(ranks) <= set(expected_ranks)
        if not is_subset or (call.ended_answer.state == "succeeded" and ranks != expected_ranks):
            yield f"{call} does not have the (rank, size, sum) of {expected_ranks}"


def list_judged_losses(record):
    """Return (call, executions, fault) where a killed containment was the only fault of a running world."""
    judged = []
    for call, executions in iterate_calls(record, "world_loss"):
        faults = list_run_faults(record, call, call.ended_answer.start_time, call.ended_time)
        if [(fault.target, fault.kind) for fault in faults] == [("supervisors", "kill")]:
            started = [execution for execution in executions if execution.start_time < faults[0].start_time]
            if len(started) == NODE_COUNT:
                judged.append((call, executions, faults[0]))
    return judged


def check_world_ends(record):
    """A world ends within 2 s of a failed rank or a lost containment, and names that cause first."""
    cases = [
        (call, executions, failed.last_time, f"rank 1 on {failed.node}: exit code 3")
        for call, executions, failed in list_judged_failures(record, "world_failure")
    ]
    for call, executions, fault in list_judged_losses(record):
        [node] = set(fault.names) & set(call.ended_answer.nodes)
        cases.append((call, executions, fault.end_time, node))
    for call, executions, failure_time, cause in cases:
        if max(execution.last_time for execution in executions) > failure_time + MAX_STOP_DELAY_S:
            yield f"{executions} outlive the failure of their world at {failure_time=}"
        if call.ended_answer.state != "failed" or cause not in call.ended_answer.reason.partition(";")[0]:
            yield f"{cause=} is not named first in {call}"


def list_steps(record):
    """Return (call, execution) of each process that a step has started."""
    calls = iterate_calls(record, "steps")
    return [(call, e) for call, executions in calls for e in executions if e.label != call.id]


def check_step_users(record):
    for call, step in list_steps(record):
        if step.label == FOREIGN_STEP_LABEL:
            yield f"another user has started {step} in {call}"


def check_step_epochs(record):
    """A step has its run's owner and epoch. It runs neither after a proven end nor beside a successor."""
    executions_by_node = group_by(record.executions, lambda e: e.node)
    for call, step in list_steps(record):
        others = executions_by_node[step.node]
        epochs = {other.epoch for other in others if other.label == call.id}
        if "wrong_owner" in step.times or epochs - {step.epoch} or step.node not in call.ended_answer.nodes:
            yield f"{step} is outside the grant of {call}, which has {epochs=}"
        ended_nodes = [rank.node for rank in call.ended_answer.ranks if rank.state in ("killed", "exited")]
        end_times = [other.start_time for other in others if other.epoch > step.epoch]
        end_times += [call.ended_time] * (step.node in ended_nodes)
        if any(step.last_time > end_time for end_time in end_times):
            yield f"{step} outlives the handoff at {min(end_times)}"
