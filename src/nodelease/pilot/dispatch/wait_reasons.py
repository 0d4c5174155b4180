"""Why a queued task, or a pilot's whole backlog, does not run."""

from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.queue import states
from nodelease.pilot.queue.entries import Entry, is_failure
from nodelease.protocol.quota import MAX_LARGE_RESULT_USAGE_FRACTION, MAX_LAUNCH_USAGE_FRACTION

_UNPUBLISHED_REASON = "waiting for the result directory of a dependency: "


def explain_backlog(dispatcher: Dispatcher) -> str:
    """Return the reason of the next task, or of one that fits no node. It is empty if no task is queued."""
    queue = dispatcher.queue
    if not queue.counts["queued"]:
        return ""
    ranks = {shape: rank for rank, shape in dispatcher.window.list_candidates()}
    for shape, group in queue.groups.items():
        if shape not in ranks and (rank := queue.get_next_rank(group)):
            ranks[shape] = rank
    if ranks:
        shape = min(ranks, key=lambda shape: (dispatcher.has_capacity_for(shape), ranks[shape]))
        task_id = ranks[shape][2]
    elif dispatcher.held_task_ids:
        task_id = min(dispatcher.held_task_ids)
    elif any(group.deferred_items for group in queue.groups.values()):
        return _UNPUBLISHED_REASON + queue.publication_error
    else:
        is_ready = any(group.waiting_count for group in queue.groups.values())  # And about to be launchable.
        return "waiting for a free slot" if is_ready else "waiting for dependencies"
    return explain_wait(dispatcher, queue.get_entry(task_id), task_id)


def explain_wait(dispatcher: Dispatcher, entry: Entry, task_id: int) -> str:
    queue, spec = dispatcher.queue, entry.spec
    for staged_id, error in queue.staging_errors.items():
        if any(first <= staged_id <= last for first, last in entry.dependencies):
            return _UNPUBLISHED_REASON + error
    for dependency, (first, last) in zip(spec.after, entry.dependencies, strict=True):
        if queue.states.find_id(range(first, last + 1), states.IS_UNFINISHED) is not None:
            return f"waiting for its dependency {dependency!r}"
    if queue.find_unpublished_task(entry.dependencies) is not None:
        return _UNPUBLISHED_REASON + queue.publication_error
    if task_id in dispatcher.held_task_ids:
        return "the pilot restarted, and waits for its nodes to report whether they started this task"
    if not dispatcher.is_active:
        return "the pilot is not running; start a pilot of this name to resume its tasks"
    if dispatcher.window.is_store_full:
        return (
            f"the store is above {MAX_LAUNCH_USAGE_FRACTION:.0%} of store_quota_mb, or above "
            f"{MAX_LARGE_RESULT_USAGE_FRACTION:.0%} with many results of this pilot; purge finished tasks, "
            "or ask an administrator to raise the quota; archive_directory takes only later results"
        )
    if not dispatcher.has_capacity_for(entry.shape):
        size = f"slots={spec.slots}, memory_mb={spec.memory_mb} and gpus={spec.gpus}"
        is_minimal = entry.shape[:3] == (1, 0, 0)
        return "the pilot holds no nodes" if is_minimal else f"no node of the pilot has {size}"
    return _explain_wait_for_slot(dispatcher, entry, task_id)


def _explain_wait_for_slot(dispatcher: Dispatcher, entry: Entry, task_id: int) -> str:
    placement = dispatcher.placement
    if placement.exceeds_longest_lifetime(entry):
        return (
            f"the estimate of {entry.spec.estimate_s:g} s is longer than the "
            f"{placement.holder_lifetimes.longest_lifetime_s:.0f} s for which a holder job keeps a node; "
            "cancel the task, or have the site raise holder_time_limit_s"
        )
    if (claimed := placement.claimed_sessions.get(task_id)) is not None and claimed.preempted_until_s:
        return f"waiting for the end of the tasks that it preempts on {claimed.record.node}"
    task = dispatcher.queue.tasks.get(task_id)
    failures = [record for record in task.history if is_failure(record.outcome)] if task else []
    if failures and (error := failures[-1].outcome.node_error):
        return f"waiting for another start, because {failures[-1].node} could not start the task: {error}"
    if failures:
        return f"waiting for a free slot, if possible on another node than {failures[-1].node}"
    reason, spec = "waiting for a free slot", entry.spec
    if entry.shape[:3] != (1, 0, 0):
        size = f"slots={spec.slots}, memory_mb={spec.memory_mb} and gpus={spec.gpus}"
        reason = f"waiting until one node has {size} free"
    for node, session in dispatcher.granted_sessions.items():
        if dispatcher.is_silent(session):
            return f"the agent of {node} at {session.record.address} does not answer the pilot"
        if not session.supports_task(spec):
            reason = f"the agent of {node} must be upgraded to start a task with preempt or a container"
        elif session.has_capacity_for(entry.shape):
            if throttle := dispatcher.health.explain_throttle(node, entry.program):
                return throttle
            if not placement.ends_in_time(session, task_id, dispatcher.now_s, dispatcher.clock_offset_s):
                duration_s, _ = dispatcher.queue.predict_duration(task_id)
                reason = f"waiting for a free slot on a node that stays for the predicted {duration_s:.0f} s"
            elif session.claims or placement.is_reserved(session):
                reason = f"the free slots of {node} are kept for a task that is ahead in the queue"
    return reason
