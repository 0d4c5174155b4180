"""The checks of urgent pilots, releases of single nodes, and preemptible jobs."""

import math

from tests.fault_harness.promises.queries import (
    FAILOVER_TOLERANCE_S,
    group_by,
    has_node_fault,
    iterate_overlaps,
)

NODE_COUNT, JOB_NODE_COUNT = 36, 14
SCAN_PILOT, SCAN_NOTICE_S, JOB_NOTICE_S = "scan", 0.5, 1.5
SCAN_OWNER = f"pilot:{SCAN_PILOT}"
RECOVERY_S = 3.0  # From the end of a fault until every daemon has its connections again.
MAX_STOP_DELAY_S = 1.0  # From the end of a notice until the last line of its processes.
MAX_NOTICE_LOSS_S = 0.75  # The signal's delay in transit, and the last heartbeat.


def _list_faults(record, start_time, end_time):
    return [f for f in record.faults if f.start_time <= end_time and start_time <= f.end_time + RECOVERY_S]


def _is_disturbed(record, node, start_time, end_time):
    """Return whether `node`, a scheduler, a store member, a service host or a pilot's process had a fault."""
    return any(
        node in fault.names or not all(name.startswith("node") for name in fault.names)
        for fault in _list_faults(record, start_time, end_time)
        if fault.kind != "restart"
    )


def _get_release_time(record, owner, node, start_time):
    times = [r.sent_time for r in record.node_releases if (r.owner, r.node) == (owner, node)]
    return min((time for time in times if time > start_time), default=math.inf)


def list_firm_periods(record):
    """Return (grant, node, end time, the executions on it since the answer) of nodes without a fault."""
    executions, periods = group_by(record.executions, lambda e: e.node), []
    for grant in record.pilot_grants:
        call = grant.call
        for node in call.answer.nodes if call.answer.status == "granted" else []:
            end_time = min(grant.end_time, _get_release_time(record, SCAN_OWNER, node, call.answered_time))
            if not has_node_fault(record, node, call.sent_time - RECOVERY_S, end_time):
                held = [e for e in executions[node] if e.last_time > call.answered_time]
                periods.append((grant, node, end_time, [e for e in held if e.start_time < end_time]))
    return periods


def check_firm_nodes(record):
    """No rival, drain, refused resize or release of another node takes a firm node, and a resize keeps it."""
    successors = {id(grant.previous): grant.call.answer for grant in record.pilot_grants}
    for grant, node, end_time, executions in list_firm_periods(record):
        if len({(e.owner, e.epoch) for e in executions}) > 1 or any(
            e.owner != SCAN_OWNER for e in executions
        ):
            yield f"{node} of {grant.call.id} has run {executions}"
        resize = successors.get(id(grant))
        if resize and resize.status == "granted" and end_time == grant.end_time and node not in resize.nodes:
            yield f"{resize} lacks {node} of {grant.call.id}"


def check_pilot_starts(record):
    """The pilot has a backlog, so it runs a task on each granted node by the deadline."""
    executions = group_by(record.executions, lambda e: (e.owner, e.node))
    for grant, node, _, _ in list_firm_periods(record):
        call = grant.call
        if not any(
            e.last_time > call.sent_time and e.start_time < call.sent_time + call.deadline_s
            for e in executions[SCAN_OWNER, node]
        ):
            yield f"{node} has run no task by the deadline of {call}"


def list_judged_releases(record):
    """Return (release, the executions of its ownership, the end of its notice) where nothing failed."""
    executions, judged = group_by(record.executions, lambda e: (e.owner, e.node)), []
    for release in record.node_releases:
        end_time = release.answered_time + (SCAN_NOTICE_S if release.owner == SCAN_OWNER else 0.0)
        own = executions[release.owner, release.node]
        epoch = max((e.epoch for e in own if e.start_time < release.sent_time), default=None)
        if not _is_disturbed(record, release.node, release.sent_time, end_time + MAX_STOP_DELAY_S):
            judged.append((release, [e for e in own if e.epoch == epoch], end_time))
    return judged


def check_released_nodes(record):
    """The named node is emptied, and a command goes on on its other nodes."""
    for release, executions, end_time in list_judged_releases(record):
        if end_time == math.inf:
            yield f"{release} was refused without a fault"
        yield from (
            f"{e} outlives {release}" for e in executions if e.last_time > end_time + MAX_STOP_DELAY_S
        )
    released = {(release.owner, release.node) for release in record.node_releases}
    completed = {
        (e.owner, e.node) for e in record.executions if "success" in e.times and "signal" not in e.times
    }
    for call in record.released_calls:
        if call.answer.status != "granted" or call.answered_time > call.sent_time + call.deadline_s:
            yield f"feasible, but not granted in time: {call}"
        for node in call.answer.nodes:
            times = (call.sent_time - RECOVERY_S, call.final_answer.end_time + FAILOVER_TOLERANCE_S)
            if (f"urgent:{call.id}", node) not in released | completed and not has_node_fault(
                record, node, *times
            ):
                yield f"the rank on {node} has not completed, although it was not released: {call}"


def _iterate_jobs(record):
    """Yield (ended job, the executions of each of its starts, in their order)."""
    executions = group_by(record.executions, lambda e: e.owner)
    for job in record.ended_jobs:
        starts = group_by(executions[f"job:{job.id}"], lambda e: e.epoch)
        yield job, [starts[epoch] for epoch in sorted(starts)]


def list_preempted_starts(record):
    return [start for _, starts in _iterate_jobs(record) for start in starts[:-1]]


def _has_rank_fault(record, execution):
    return has_node_fault(record, execution.node, execution.start_time - RECOVERY_S, execution.last_time + 1)


def check_job_restarts(record):
    """A preempted job starts again after its ranks have ended, and an exit after the signal is no result."""
    for job, starts in _iterate_jobs(record):
        if not len(starts) - 1 <= job.preemption_count == job.restart_count:
            yield f"{job} has started {len(starts)} times"
        ranks = [e for start in starts for e in start if not _has_rank_fault(record, e)]
        yield from iterate_overlaps(sorted(ranks, key=lambda e: e.start_time), lambda e: e.epoch)
        last = starts[-1] if starts else []
        completed_nodes = [e.node for e in last if "success" in e.times and "signal" not in e.times]
        if job.state == "succeeded" and sorted(completed_nodes) != sorted(job.nodes):
            yield f"{job} has completed only on {completed_nodes}"
        times = (job.start_time - FAILOVER_TOLERANCE_S - RECOVERY_S, job.end_time + FAILOVER_TOLERANCE_S)
        if job.state != "succeeded" and not any(has_node_fault(record, node, *times) for node in job.nodes):
            yield f"{job} has not succeeded, without a fault of its nodes"


def _count_demand(record, time):
    """Return an upper bound of the nodes of requests and faults at `time`, or 0 if no request is open."""
    start_time = time - (RECOVERY_S if _is_disturbed(record, None, time, time) else 0.0)
    calls = [
        call
        for call in record.urgent_calls + record.released_calls
        if call.node_count < NODE_COUNT - 1 or call.answer.status == "granted"
        if call.sent_time <= time and call.final_answer is not None
        if start_time <= (call.final_answer.end_time or math.inf) + FAILOVER_TOLERANCE_S
    ]
    if all(call.answered_time < start_time for call in calls):
        return 0
    faults = _list_faults(record, time, time)
    faulty_count = len({name for fault in faults for name in fault.names if name.startswith("node")})
    faulty_count += sum(fault.unreachable_node_count for fault in faults)
    return sum(call.node_count for call in calls) + faulty_count


def check_preemption_causes(record):
    """A job yields only to an open request that does not fit beside it."""
    for start in list_preempted_starts(record):
        ranks = [execution for execution in start if not _has_rank_fault(record, execution)]
        time = min((e.times.get("signal", e.last_time) for e in ranks), default=None)
        if time and (node_count := _count_demand(record, time)) <= NODE_COUNT - JOB_NODE_COUNT:
            yield f"{ranks[0]} was preempted at {time=} for a demand of {node_count=}"


def list_judged_victims(record):
    """Return the ranks that a request with a grace above the job's notice has ended, where nothing failed."""
    periods = [(g.call.sent_time, g.call.answered_time) for g in record.pilot_grants]
    return [
        execution
        for start in list_preempted_starts(record)
        for execution in start
        if "success" not in execution.times
        if any(
            sent_time < execution.last_time < answered_time
            and not _is_disturbed(record, execution.node, sent_time, answered_time)
            for sent_time, answered_time in periods
        )
    ]


def check_job_notices(record):
    """The jobs with an odd number ignore the signal."""
    for rank in list_judged_victims(record):
        if "signal" not in rank.times:
            yield f"{rank} was killed without the signal"
        elif (
            int(rank.label[-1]) % 2
            and rank.last_time < rank.times["signal"] + JOB_NOTICE_S - MAX_NOTICE_LOSS_S
        ):
            yield f"{rank} was killed before the end of its notice"
