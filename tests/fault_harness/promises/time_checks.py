"""The checks of deadlines, walltimes and return times."""

import math

from nodelease.config import Timeouts
from tests.fault_harness.promises.cluster_users import EXPIRING_PILOT, LONG_NOTICE_S, URGENT_WALLTIME_S
from tests.fault_harness.promises.queries import (
    CLOCK_TOLERANCE_S,
    group_by,
    has_node_fault,
    list_faults,
    list_node_faults,
)

SEND_TIME_ERROR_S = 0.5  # A client's reading of cluster time is early by its delay in transit.
FAILOVER_TOLERANCE_S = 1.2  # A new leader's cluster time may be this far from its predecessor's.


def is_refused_for_clock(record, call):
    """A request that is open while every scheduler restarts with another wall clock has no known deadline."""
    faults = list_faults(record, "step_wall_clock", call.sent_time, call.answered_time)
    return "no two clocks agree" in (call.answer.reason or "") and any(
        call.sent_time < fault.applied_time for fault in faults
    )


def check_urgent_answers(record):
    for call in record.urgent_calls:
        answer, final = call.answer, call.final_answer
        if call.answered_time > call.sent_time + call.deadline_s:
            yield f"late answer: {call}"
        elif call.is_feasible and answer.status != "granted" and not is_refused_for_clock(record, call):
            yield f"feasible, but not granted: {call}"
        elif answer.status != "unavailable" and (
            final is None or (final.status, final.nodes) != (answer.status, answer.nodes)
        ):
            yield f"the answer has changed: {call}"
        elif answer.status == "granted" and len(set(answer.nodes)) != call.node_count:
            yield f"wrong node count: {call}"
        elif answer.status == "refused" and (
            answer.secured_node_count >= call.node_count or not answer.reason
        ):
            yield f"the refusal states no shortage: {call}"


def _is_grant_undeliverable(record, rank, commit_time):
    """The leader was cut from the nodes from the commit until the walltime had ended, and reports so."""
    return rank.state == "lost" and any(
        fault.end_time > commit_time + URGENT_WALLTIME_S
        for fault in list_faults(record, "cut_from_nodes", commit_time, commit_time + 2 * CLOCK_TOLERANCE_S)
        if fault.target == "scheduler_leader"
    )


def check_commands(record):
    commands = group_by(record.executions, lambda e: e.owner)
    for owner, executions in commands.items():
        if not owner.startswith("pilot:") and len({e.node for e in executions}) != len(executions):
            yield f"a command has started twice on a node: {executions}"
    for call in record.urgent_calls:
        executions = {e.node: e for e in commands.get(f"urgent:{call.id}", [])}
        is_granted = call.final_answer is not None and call.final_answer.status == "granted"
        ranks = {rank.node: rank for rank in call.final_answer.ranks} if is_granted else {}
        deadline_time = call.sent_time + call.deadline_s
        ended = call.ended_answer or call.final_answer
        commit_time = ended.start_time - CLOCK_TOLERANCE_S if is_granted else math.inf
        for node, execution in executions.items():
            is_early = execution.start_time < call.sent_time + call.start_after_s - SEND_TIME_ERROR_S
            is_late = execution.times.get("spawn", 0) > deadline_time + CLOCK_TOLERANCE_S
            # An init that is stopped between its check of the deadline and the spawn continues afterwards.
            # One that was stopped before the grant's commit has not reached that check.
            is_late &= not any(
                (fault.target, fault.kind) == ("inits", "stop") and fault.applied_time > commit_time
                for fault in list_node_faults(record, node, deadline_time, deadline_time)
            )
            if node not in ranks or is_early or is_late:
                yield f"{execution} is outside its grant: {call}"
        for node, rank in ranks.items():
            has_succeeded = node in executions and "success" in executions[node].times
            if rank.exit_code == 0 and not has_succeeded:
                yield f"{rank} of {call.id} is reported as a success"
            elif (
                not has_succeeded
                and call.is_feasible
                and not has_node_fault(record, node, call.sent_time - 1, ended.end_time)
                and (node in executions or not _is_grant_undeliverable(record, rank, commit_time))
            ):
                yield f"{rank} of {call.id} has not completed, without a fault of its node"


def list_judged_loans(record):
    """Return (execution, return_time) where a listing was too late for any further extension."""
    return_times, ownerships = {}, group_by(record.executions, lambda e: (e.node, e.epoch))
    for _, _, nodes in record.node_listings:
        return_times.update({(n.name, n.epoch): n.return_time for n in nodes if n.owner})
    return [
        (execution, return_time)
        for key, return_time in return_times.items()
        if return_time
        if any(
            return_time - 1.5 < sent and answered < return_time for sent, answered, _ in record.node_listings
        )
        for execution in ownerships.get(key, [])
    ]


def check_loans(record):
    for execution, return_time in list_judged_loans(record):
        if execution.last_time > return_time:
            yield f"{execution} outlives {return_time=}"


def _list_walltimes(record):
    """Return each run of the expiring pilot as its listings: (answered_time, Pilot)."""
    listings = [
        (answered_time, pilot)
        for _, answered_time, pilots in record.pilot_listings
        for pilot in pilots
        if pilot.name == EXPIRING_PILOT
    ]
    return list(group_by(listings, lambda listing: listing[1].spec.walltime_s).values())


def check_end_times(record):
    """No failover and no wall clock moves the end of a walltime or a loan forward, or ends a pilot early."""
    first_end_times = {}
    stated_times = [
        ((node.name, node.epoch), node.return_time)
        for _, _, nodes in record.node_listings
        for node in nodes
        if node.owner and node.return_time
    ]
    for listings in _list_walltimes(record):
        stated_times += [(p.spec.walltime_s, p.end_time) for _, p in listings if p.state == "running"]
    for key, end_time in stated_times:
        if end_time < first_end_times.setdefault(key, end_time) - FAILOVER_TOLERANCE_S:
            yield f"the end of {key} has moved from {first_end_times[key]} to {end_time}"
    for listings in _list_walltimes(record):
        for answered_time, pilot in listings:
            notice_time = first_end_times.get(pilot.spec.walltime_s, 0) - LONG_NOTICE_S
            if pilot.state in ("stopping", "ended") and answered_time < notice_time - FAILOVER_TOLERANCE_S:
                yield f"{pilot} precedes its {notice_time=} at {answered_time}"


def list_due_signals(record):
    """Return (execution, kind of end, time of the signal) for what ran into a notice period."""
    executions = [e for e in record.executions if e.owner == f"pilot:{EXPIRING_PILOT}"]
    ends = [
        (execution, "loan", return_time - Timeouts().return_margin_s)
        for execution, return_time in list_judged_loans(record)
        if execution.owner == f"pilot:{EXPIRING_PILOT}" or execution.label == "worker"
    ]
    for listings in _list_walltimes(record):
        if running := [(time, pilot.end_time) for time, pilot in listings if pilot.state == "running"]:
            end_time = max(end_time for _, end_time in running)
            start_time = end_time - listings[0][1].spec.walltime_s
            ends += [(e, "walltime", end_time) for e in executions if start_time < e.start_time < end_time]
    return [
        (execution, kind, end_time - LONG_NOTICE_S)
        for execution, kind, end_time in ends
        if execution.last_time > end_time - LONG_NOTICE_S + FAILOVER_TOLERANCE_S
        if not has_node_fault(record, execution.node, execution.start_time, execution.last_time)
    ]


def check_end_notices(record):
    for execution, kind, signal_time in list_due_signals(record):
        if execution.times.get("signal", math.inf) > signal_time + FAILOVER_TOLERANCE_S:
            yield f"{execution} lacks the signal at {signal_time} before the end of its {kind}"
        elif execution.last_time > signal_time + LONG_NOTICE_S + FAILOVER_TOLERANCE_S:
            yield f"{execution} outlives the notice at {signal_time} before the end of its {kind}"
