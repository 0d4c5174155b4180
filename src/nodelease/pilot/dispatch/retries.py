"""Where and when a task with a failed attempt starts again."""

from collections.abc import Mapping

from nodelease.pilot.dispatch.node_health import NodeHealth
from nodelease.pilot.dispatch.session import Session
from nodelease.pilot.queue.entries import TaskStatus, is_failure

OTHER_NODE_WAIT_S = 60.0  # A retry waits this long for a node on which the task has not failed.
# The same for a last attempt if the node's latest one has failed. The other nodes' tasks may wait for it.
LAST_ATTEMPT_WAIT_S = 300.0
# After a long streak, the node may be broken. The time between its last attempts doubles up to this.
MAX_LAST_ATTEMPT_INTERVAL_S = 3600.0
MIN_RESTART_DELAY_S = 0.125  # After a `node_error`. It doubles with each one of the task.
MAX_RESTART_DELAY_S = 60.0


class RetryPolicy:
    def __init__(self, granted_sessions: Mapping[str, Session], health: NodeHealth) -> None:
        self._granted_sessions = granted_sessions
        self._health = health

    def has_untried_node(self, task: TaskStatus) -> bool:
        failed_nodes = {record.node for record in task.history if is_failure(record.outcome)}
        return any(
            name not in failed_nodes and session.capacity.count_tasks(task.entry.shape)
            for name, session in self._granted_sessions.items()
        )

    def may_start(self, session: Session, task: TaskStatus, now_s: float) -> bool:
        node, waited_s = session.record.node, now_s - task.failed_at_s
        if task.history[-1].outcome.node_error:
            # So `MAX_NODE_ERROR_COUNT` also bounds the outage of all nodes that a task survives.
            delay_s = min(MIN_RESTART_DELAY_S * 2 ** task.count_node_errors(), MAX_RESTART_DELAY_S)
            if waited_s < delay_s:
                return False
        failed_nodes = {record.node for record in task.history if is_failure(record.outcome)}

        def rank_node(name: str) -> tuple[bool, bool]:
            """A throttled node has free slots, so it would get the retries from all other nodes."""
            return (self._health.is_throttled(name, task.entry.program), name in failed_nodes)

        if not any(rank := rank_node(node)):
            return True
        if waited_s >= OTHER_NODE_WAIT_S:
            is_last_attempt = task.count_own_failures() >= task.entry.spec.retries
            streak = self._health.find_longest_streak(node, task.entry.program)
            if not is_last_attempt or streak is None:
                return True
            interval_s = LAST_ATTEMPT_WAIT_S * 2 ** min(streak.last_attempt_count - 1, 16)
            next_start_s = streak.last_attempt_at_s + min(interval_s, MAX_LAST_ATTEMPT_INTERVAL_S)
            if waited_s >= LAST_ATTEMPT_WAIT_S and now_s >= next_start_s:
                return True
        return not any(
            rank_node(name) < rank
            and name not in self._health.faults
            and other.is_held_indefinitely
            and other.capacity.count_tasks(task.entry.shape)
            for name, other in self._granted_sessions.items()
        )
