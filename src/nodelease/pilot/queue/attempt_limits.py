"""The limits of the attempts that use no retry. They end a task that would otherwise restart without end."""

from nodelease.pilot.queue.entries import TaskStatus
from nodelease.protocol.attempts import Outcome

MAX_LOST_ATTEMPTS = 20
MAX_NODE_ERROR_COUNT = 20
MAX_MISSING_DIRECTORY_COUNT = 6  # A directory in which no attempt has started is usually misspelled.
MAX_OOM_SUSPECT_COUNT = 3  # Further ones use a retry, because the task may be the cause of the kills.
MAX_OUTLASTED_HOLDER_COUNT = 3
# For a task that handles the signal and exits, and so may have saved its work without reporting it.
MAX_HANDLED_OUTLASTED_HOLDER_COUNT = 20


def is_lost_to_oom_kill(task: TaskStatus, outcome: Outcome) -> bool:
    """Return whether `outcome` uses no retry, because the OOM killer may have hit only another task."""
    return (
        outcome.is_oom_suspect
        and outcome.kind == "exited"
        and sum(record.outcome.is_oom_suspect for record in task.history) < MAX_OOM_SUSPECT_COUNT
    )


def explain_exhausted_attempts(task: TaskStatus) -> str | None:
    """Return why `task` fails with its latest attempt, or None if it is within every limit."""
    record = task.history[-1]
    if task.count_outcomes("lost") >= MAX_LOST_ATTEMPTS:
        return f"lost with its node {MAX_LOST_ATTEMPTS} times"
    if (count := task.count_node_errors()) >= MAX_NODE_ERROR_COUNT or (
        sum(each.outcome.is_directory_missing for each in task.history) >= MAX_MISSING_DIRECTORY_COUNT
    ):
        return f"{count} attempts did not start: {record.outcome.node_error}"
    if record.has_outlasted_holder:
        count = sum(each.has_outlasted_holder for each in task.history)
        # A shell reports the signal N that has killed its child as the exit code 128 + N.
        is_handled = record.outcome.exit_code is not None and 0 <= record.outcome.exit_code <= 128
        if count >= (MAX_HANDLED_OUTLASTED_HOLDER_COUNT if is_handled else MAX_OUTLASTED_HOLDER_COUNT):
            return (
                f"it needs more than the {record.outcome.duration_s:.0f} s for which a holder job keeps a "
                f"node, and was killed {count} times for that; split it, or make it report checkpoints"
            )
    return None
