"""The planned start that a queue entry was told. It moves later only with an event that states the cause."""

from nodelease.scheduler.entities import Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.queue_timelines import get_required_headroom
from nodelease.scheduler.planning.results import Plan

TOLERANCE_S = 0.25  # A smaller delay fits in `start_margin_s`.
OVERDUE_STEP_S = 10.0  # The start of an entry whose nodes are overdue moves by this much at a time.


def get_planned_start(ledger: Ledger, entry: Pilot | Run) -> float | None:
    due_time_s = entry.record.due_time_s
    return (
        None
        if due_time_s is None
        else due_time_s + ledger.timeouts.start_margin_s + ledger.config.hook_timeout_s
    )


def explain_wait(ledger: Ledger, entry: Pilot | Run) -> str | None:
    """Return why the queued `entry` could not start even if every other owner ended."""
    demand, plan = ledger.demands["entry"].get(entry.owner), ledger.plan
    if demand is None or plan is None or ledger.config.pool or entry.record.due_time_s is not None:
        return None
    counts = ledger.availability.all_nodes.count_by_pool(plan.partition)
    node_count = sum(count for pool, count in counts.items() if pool.health != "unusable")
    headroom = get_required_headroom(ledger, demand)
    if headroom and demand.firm_node_count + headroom > node_count:
        return (
            f"{demand.firm_node_count} firm nodes exceed the {node_count} nodes in service minus the "
            f"{headroom} that stay available to urgent requests"
        )
    return f"only {node_count} nodes are in service" if demand.node_count > node_count else None


def update_planned_starts(ledger: Ledger, plan: Plan) -> None:
    head, now_s = plan.head, ledger.now_s
    cause, ledger.replan_cause = ledger.replan_cause, None
    cause = cause or next((f"{owner} needs nodes" for owner in ledger.demands["urgent"]), None)
    if head and head.demand.id not in ledger.planned_entries:
        _set_due_time(ledger, ledger.owners[head.demand.id], head.due_time_s)
    for owner, entry in list(ledger.planned_entries.items()):
        demand, due_time_s = ledger.demands["entry"].get(owner), entry.record.due_time_s
        miss_time_s = (get_planned_start(ledger, entry) or 0.0) - TOLERANCE_S
        if demand is None or due_time_s is None:
            _set_due_time(ledger, entry, None)
        elif head and head.demand is demand and head.due_time_s > now_s:
            if head.due_time_s > due_time_s + TOLERANCE_S:
                _set_due_time(ledger, entry, head.due_time_s, cause or "an earlier entry has started late")
            elif head.due_time_s < due_time_s:
                _set_due_time(ledger, entry, head.due_time_s)
        elif owner in ledger.waiting and not (head and head.demand is demand):
            if head and head.demand.queue_position < demand.queue_position:
                cause = f"{head.demand.id} is ahead of it in the queue"
            _set_due_time(ledger, entry, None, cause or "too few nodes are in service")
        elif now_s >= miss_time_s and owner in ledger.waiting:
            _set_due_time(
                ledger, entry, now_s + OVERDUE_STEP_S, cause or "it waits for quarantined nodes to rejoin"
            )
        elif now_s >= miss_time_s:
            _set_due_time(ledger, entry, None, "its nodes are not empty yet")
        plan.limit_validity(None, now_s, (get_planned_start(ledger, entry) or 0.0) - TOLERANCE_S)


def _set_due_time(
    ledger: Ledger, entry: Pilot | Run, due_time_s: float | None, cause: str | None = None
) -> None:
    entry.record.due_time_s = due_time_s
    if due_time_s is None:
        del ledger.planned_entries[entry.owner]
    else:
        ledger.planned_entries[entry.owner] = entry
    if ledger.owners.get(entry.owner) is entry:  # Otherwise its record is deleted.
        ledger.save(entry.record)
    if cause is not None:
        ledger.record_event("replanned", entry.owner, detail=cause)
