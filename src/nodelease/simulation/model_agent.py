"""An agent without processes, for simulations of the scheduler. Its clock is the caller's `now_s`."""

import math

from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import Message
from nodelease.protocol.node import AgentHello, AgentState, Grant, NodeDescription, NodeReport, Revoke


class OwnershipOverlapError(NodeleaseError):
    """A Grant of a new epoch has reached a node that is not clean."""


class ModelAgent:
    """Applies `Grant` and `Revoke` as `Fence` does. It has no node lease and no connection to a pilot.

    The caller sends `build_report` after each message but `RenewNode`, and at `get_timer`. It sets
    `exit_code` when a command exits, and `has_processes` while a pilot's tasks run.
    """

    def __init__(
        self,
        description: NodeDescription,
        boot_id: str = "boot1",
        *,
        exit_duration_s: float = 0.0,
        return_margin_s: float = 0.0,
        ignores_signal: bool = False,
        states_exit_estimate: bool = False,
    ) -> None:
        self.description, self.boot_id = description, boot_id
        self.exit_duration_s = exit_duration_s  # From `kill_time_s` until the processes are gone.
        self.epoch = 0
        self.grant: Grant | None = None  # The latest applied one, also after its revocation.
        self.is_revoked = True
        self.has_processes = False
        self.exit_code: int | None = None
        self.kill_time_s = -math.inf  # When the processes of `grant` begin to exit.
        self._return_margin_s = return_margin_s
        self._ignores_signal = ignores_signal
        self._states_exit_estimate = states_exit_estimate

    @property
    def owner(self) -> str | None:
        return None if self.is_revoked or self.grant is None else self.grant.owner

    @property
    def empty_time_s(self) -> float:
        """When the processes of `grant` are gone, unless a `Revoke` ends them earlier."""
        is_running = self.has_processes and self.exit_code is None
        return self.kill_time_s + self.exit_duration_s if is_running else -math.inf

    def get_state(self, now_s: float) -> AgentState:
        if self.is_revoked:
            return "clean" if now_s >= self.empty_time_s else "draining"
        return "ended" if now_s >= self.kill_time_s else "owned"

    def get_timer(self, now_s: float) -> float:
        """Return the next time after `now_s` at which the state changes without a message."""
        time_s = self.empty_time_s if self.is_revoked else self.kill_time_s
        return time_s if time_s > now_s else math.inf

    def apply_message(self, message: Message, now_s: float) -> None:
        if isinstance(message, Revoke):
            self._apply_revoke(message, now_s)
        elif isinstance(message, Grant) and message.boot_id == self.boot_id:
            self._apply_grant(message, now_s)

    def _apply_revoke(self, revoke: Revoke, now_s: float) -> None:
        if revoke.epoch > self.epoch or (revoke.epoch == self.epoch and self.is_revoked):
            time_s = revoke.kill_at_s if self._ignores_signal else min(revoke.signal_at_s, revoke.kill_at_s)
            self.epoch, self.is_revoked = revoke.epoch, True
            self.kill_time_s = min(self.kill_time_s, max(time_s, now_s))

    def _apply_grant(self, grant: Grant, now_s: float) -> None:
        end_time_s = grant.end_by_s - (self._return_margin_s if grant.is_loan else 0.0)
        if grant.epoch > self.epoch:
            if (state := self.get_state(now_s)) != "clean":
                raise OwnershipOverlapError(f"the grant to {grant.owner} has reached a node that is {state}")
            self.epoch, self.grant, self.is_revoked, self.exit_code = grant.epoch, grant, False, None
            self.kill_time_s, self.has_processes = end_time_s, grant.rank_command is not None
        elif (
            self.grant
            and grant.epoch == self.epoch == self.grant.epoch
            and grant.version > self.grant.version
        ):
            self.grant = grant
            if now_s < self.kill_time_s:
                self.kill_time_s = max(now_s if grant.replaces_end else self.kill_time_s, end_time_s)

    def build_hello(self) -> AgentHello:
        return AgentHello(self.boot_id, self.description)

    def build_report(self, now_s: float) -> NodeReport:
        state = self.get_state(now_s)
        report = NodeReport(self.epoch, state, now_s)
        if self.grant is not None:
            report.is_started, report.exit_code = self.grant.rank_command is not None, self.exit_code
            report.version = 0 if self.is_revoked else self.grant.version
        if state == "ended":
            report.end_reason = "end_time"
        elif state == "draining" and self._states_exit_estimate and now_s >= self.kill_time_s:
            report.exit_estimate_s = self.empty_time_s - now_s
        return report
