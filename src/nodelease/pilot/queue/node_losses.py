"""The work that each grant's end has killed, which the scheduler attributes to urgent requests."""

from nodelease.pilot.queue.entries import POOL_VARIABLE, AttemptRecord, Entry, get_unsaved_s
from nodelease.protocol.allocation import NodeLoss


class NodeLosses:
    def __init__(self) -> None:
        # By node and epoch. None after the death of a worker, whose completed part only its own system knows.
        self._open_slot_s: dict[tuple[str, int], float | None] = {}
        self._unreported_losses: dict[str, NodeLoss] = {}  # The latest of each node.

    def record_attempt(self, entry: Entry, attempt: AttemptRecord) -> None:
        outcome, key = attempt.outcome, (attempt.node, attempt.outcome.epoch)
        if outcome.is_preempted or outcome.is_oom_suspect:
            return
        if outcome.kind in ("reclaimed", "lost") and (slot_s := self._open_slot_s.get(key, 0.0)) is not None:
            is_worker = POOL_VARIABLE in entry.spec.environment
            self._open_slot_s[key] = None if is_worker else slot_s + entry.spec.slots * get_unsaved_s(outcome)

    def close_session(self, node: str, epoch: int) -> None:
        if (slot_s := self._open_slot_s.pop((node, epoch), 0.0)) is not None:
            self._unreported_losses[node] = NodeLoss(node, epoch, slot_s)

    def take_losses(self) -> list[NodeLoss]:
        losses, self._unreported_losses = self._unreported_losses, {}
        return list(losses.values())
