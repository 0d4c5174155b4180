"""The sans-I/O state of the outcomes that a node owes to pilots. It outlasts changes of the owner."""

import math
from collections.abc import Hashable, Iterable

from nodelease.agent.effects import DeleteOutcome, Effect, SendToPilot
from nodelease.protocol.attempts import AttemptId, AttemptsEnded, ConfirmOutcomes, Outcome, OwnershipEnded
from nodelease.protocol.identifiers import get_generation_base

SLOW_SAVE_S = 0.5  # After this long, the pilot may give the slots of an unsaved attempt to another task.
MAX_SLOW_SAVE_COUNT = 256  # For each queue. Further ones keep their slots, which bounds the staged output.


class OutcomeDelivery:
    """An outcome is *unsaved* until its files are durable, and pilots then still see its attempt as running.

    Afterwards it is offered to each session of its queue, until one of them confirms it.
    """

    def __init__(self, spooled_outcomes: Iterable[tuple[str, Outcome]]) -> None:
        self._outcomes: dict[str, dict[AttemptId, Outcome]] = {}  # Unconfirmed, by queue.
        # (queue, outcome, start time) by epoch and attempt.
        self._unsaved: dict[tuple[int, AttemptId], tuple[str, Outcome, float]] = {}
        self.slow_save_check_at_s = math.inf  # The time of the next `announce_slow_saves`.
        # By (peer, queue): the keys of `_unsaved` that the session has been told of.
        self._sessions: dict[tuple[Hashable, str], set[tuple[int, AttemptId]]] = {}
        self._end_subscribers: dict[tuple[Hashable, int], None] = {}  # (peer, epoch) for `OwnershipEnded`.
        for queue_id, outcome in sorted(spooled_outcomes, key=lambda each: each[1].epoch):
            self._outcomes.setdefault(queue_id, {})[outcome.attempt_id] = outcome

    @property
    def has_outcomes(self) -> bool:
        return bool(self._outcomes or self._unsaved)

    @property
    def has_unsaved_results(self) -> bool:
        return any(outcome.kind == "exited" for _, outcome, _ in self._unsaved.values())

    def has_outcome(self, queue_id: str, epoch: int, attempt_id: AttemptId) -> bool:
        """A restore repeats attempt ids, so an outcome from a generation before `epoch` does not count."""
        outcome = self._outcomes.get(queue_id, {}).get(attempt_id)
        is_saved = outcome is not None and outcome.epoch >= get_generation_base(epoch)
        return is_saved or (epoch, attempt_id) in self._unsaved

    def get_unsaved_outcome(self, queue_id: str, attempt_id: AttemptId) -> Outcome | None:
        entries = self._unsaved.items()
        return next((each[1] for key, each in entries if (each[0], key[1]) == (queue_id, attempt_id)), None)

    def list_unsaved_attempts(self, epoch: int) -> list[tuple[AttemptId, float]]:
        """Return each with its start time."""
        return [(key[1], entry[2]) for key, entry in self._unsaved.items() if key[0] == epoch]

    def add_unsaved_outcome(self, queue_id: str, outcome: Outcome, started_at_s: float, now_s: float) -> None:
        self._unsaved[outcome.epoch, outcome.attempt_id] = (queue_id, outcome, started_at_s)
        self.slow_save_check_at_s = min(self.slow_save_check_at_s, now_s + SLOW_SAVE_S)

    def announce_slow_saves(self, now_s: float) -> list[Effect]:
        """Tell each session, once, of the attempts that have been unsaved for `SLOW_SAVE_S`."""
        self.slow_save_check_at_s = now_s + SLOW_SAVE_S if self._unsaved else math.inf
        effects: list[Effect] = []
        for session, announced_keys in self._sessions.items():
            keys = [
                key
                for key, (queue_id, outcome, started_at_s) in self._unsaved.items()
                if queue_id == session[1] and started_at_s + outcome.duration_s + SLOW_SAVE_S <= now_s
            ][:MAX_SLOW_SAVE_COUNT]
            if new_keys := [key for key in keys if key not in announced_keys]:
                effects.append(SendToPilot(session[0], AttemptsEnded([], new_keys)))
            self._sessions[session] = set(keys)
        return effects

    def remove_unsaved_outcome(self, outcome: Outcome) -> str:
        """Return its queue."""
        return self._unsaved.pop((outcome.epoch, outcome.attempt_id))[0]

    def open_session(self, peer: Hashable, queue_id: str) -> list[Outcome]:
        """Return the queue's unconfirmed outcomes. `peer` gets the later ones."""
        self._sessions[peer, queue_id] = set()
        return list(self._outcomes.get(queue_id, {}).values())

    def subscribe_to_end(self, peer: Hashable, epoch: int) -> None:
        self._end_subscribers[peer, epoch] = None

    def remove_peer(self, peer: Hashable) -> None:
        self._sessions = {key: value for key, value in self._sessions.items() if key[0] != peer}
        self._end_subscribers = {key: None for key in self._end_subscribers if key[0] != peer}

    def offer_outcomes(self, queue_id: str, outcomes: list[Outcome]) -> list[Effect]:
        """Of two outcomes with one attempt id, only that of the later epoch stays in the spool."""
        effects: list[Effect] = []
        for outcome in outcomes:
            known = self._outcomes.setdefault(queue_id, {}).get(outcome.attempt_id, outcome)
            earlier, later = (outcome, known) if outcome.epoch < known.epoch else (known, outcome)
            self._outcomes[queue_id][outcome.attempt_id] = later
            if earlier.epoch != later.epoch:
                effects.append(DeleteOutcome(earlier))
        return effects + self.send_to_sessions(queue_id, AttemptsEnded(outcomes)) if outcomes else []

    def send_to_sessions(self, queue_id: str, message: AttemptsEnded) -> list[Effect]:
        return [SendToPilot(peer, message) for peer, each_id in self._sessions if each_id == queue_id]

    def confirm_outcomes(self, confirmation: ConfirmOutcomes) -> list[Effect]:
        outcomes = self._outcomes.get(confirmation.queue_id, {})
        effects: list[Effect] = [
            DeleteOutcome(outcome)
            for attempt_id in confirmation.attempt_ids
            if (outcome := outcomes.pop(attempt_id, None)) is not None
        ]
        if not outcomes:
            self._outcomes.pop(confirmation.queue_id, None)
        return effects

    def announce_end(self, epoch: int) -> list[Effect]:
        """Send `OwnershipEnded` unless an outcome is unsaved. Every process of `epoch` must be dead."""
        if any(key[0] == epoch for key in self._unsaved):
            return []
        keys = [key for key in self._end_subscribers if key[1] == epoch]
        for key in keys:
            del self._end_subscribers[key]
        return [SendToPilot(peer, OwnershipEnded(epoch)) for peer, _ in keys]
