"""Keeps one sender's input, which raises an exception in every leader, from ending every term."""

import logging
import math

MEMORY_S = 3600.0  # A sender's second exception within this time starts its refusal.
REFUSAL_S = 300.0

Sender = tuple[str, str]  # A peer's role and name, or a call's route and user.

_logger = logging.getLogger(__name__)


class ExceptionHistory:
    def __init__(self) -> None:
        self._exception_times_s: dict[Sender, float] = {}  # The latest of each sender.
        self._refusal_end_times_s: dict[Sender, float] = {}

    def record_exception(self, sender: Sender, now_s: float) -> None:
        if now_s < self._exception_times_s.get(sender, -math.inf) + MEMORY_S:
            _logger.error("refusing %s %r for %g s after a repeated exception", *sender, REFUSAL_S)
            self._refusal_end_times_s[sender] = now_s + REFUSAL_S
        self._exception_times_s[sender] = now_s

    def is_refused(self, sender: Sender, now_s: float) -> bool:
        return sender in self._refusal_end_times_s and now_s < self._refusal_end_times_s[sender]
