"""The checks of deadlines, walltimes and return times."""

import math

from nodelease.config import Timeouts
from tests.fault_harness.promises.cluster_users import EXPIRING_PILOT, LONG_NOTICE_S
from tests.fault_harness.promises.queries import FAILOVER_TOLERANCE_S, group_by, has_node_fault, list_faults

SCHEDULER_COUNT = 3


def _is_downtime_unknown(record, call):
    """The guarantees refuse an open request if no agent outlives an outage of all schedulers."""
    faults = list_faults(record, "power_loss", call.sent_time, call.answered_time)
    names = {name for fault in faults for name in fault.names}
    return (
        (call.answer.status, "no two clocks agree" in (call.answer.reason or "")) == ("refused", True)
        and sum(name.startswith("scheduler") for name in names) == SCHEDULER_COUNT
        and all(execution.node in names for execution in record.executions)
    )


def check_urgent_answers(record):
    for call in record.urgent_calls:
        if call.answered_time > call.sent_time + call.deadline_s:
            yield f"late answer: {call}"
        elif call.is_feasible and call.answer.status != "granted" and not _is_downtime_unknown(record, call):
            yield f"feasible, but not granted: {call}"


def check_final_answers(record):
    for call in record.urgent_calls:
        answer, final = call.answer, call.final_answer
        if answer.status != "unavailable" and (
            final is None or (final.status, final.nodes) != (answer.status, answer.nodes)
        ):
            yield f"the answer has changed: {call}"
        elif answer.status == "granted" and len(set(answer.nodes)) != call.node_count:
            yield f"wrong node count: {call}"
        elif answer.status == "refused" and (
            answer.secured_node_count >= call.node_count or not answer.reason
        ):
            yield f"the refusal states no shortage: {call}"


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
        # One that exits at its signal is not seen afterwards.
        or abs(execution.times.get("signal", 0) - end_time + LONG_NOTICE_S) < FAILOVER_TOLERANCE_S
        if not has_node_fault(record, execution.node, execution.start_time, execution.last_time)
    ]


def check_end_notices(record):
    for execution, kind, signal_time in list_due_signals(record):
        if execution.times.get("signal", math.inf) > signal_time + FAILOVER_TOLERANCE_S:
            yield f"{execution} lacks the signal at {signal_time} before the end of its {kind}"
        elif execution.last_time > signal_time + LONG_NOTICE_S + FAILOVER_TOLERANCE_S:
            yield f"{execution} outlives the notice at {signal_time} before the end of its {kind}"
