"""The keeper's timers. They end a supervisor at its deadline, and first let it collect the exits so far.

Only the supervisor can tell how a command has ended. So a stopped one is resumed, and one that waits for a
core or a disk is spared while its commands are stopped. See journal/rank-results.md.
"""

import math
import select
import signal
import socket
from collections.abc import Iterator

from nodelease import linux
from nodelease.agent.containment.close_timeout import is_asleep, iterate_extensions, stop_commands
from nodelease.agent.containment.process_table import read_cpu_time_s, send_signal
from nodelease.agent.deadlines import (
    CLOSE_TIMEOUT_S,
    KEEPER_POLL_INTERVAL_S,
    MAX_CLOSE_EXTENSION_S,
    ORDERLY_END_LEAD_S,
    RESUME_LEAD_S,
)
from nodelease.agent.keeper.loan_memory import get_next_check_time
from nodelease.protocol.clock import read_clock_s

_MAX_POLL_TIMEOUT_S = 3600.0


class KillTimers:
    def __init__(self, daemon_tag: int) -> None:
        self._daemon_tag = daemon_tag
        self._kill_timer = linux.KillTimer()
        # The keeper may be stopped together with the agent and the supervisor.
        self._resume_timer = linux.KillTimer(signal.SIGCONT, KEEPER_POLL_INTERVAL_S)
        self.set_deadlines(math.inf, math.inf)
        self.set_return_time(math.inf)

    def set_deadlines(self, kill_at_s: float, extension_end_s: float) -> None:
        """Kill the supervisor at `kill_at_s`, unless it is starved.

        A pilot's `extension_end_s` is the end of its lease or loan, which nothing outlives. A run has -inf:
        its kernel timer is set to `kill_at_s`, and moves only after its commands have been stopped.
        """
        self.is_postponed = False  # The kernel timer has been moved in that way.
        self._kill_at_s, self._extension_end_s = kill_at_s, extension_end_s
        self._check_at_s = kill_at_s
        self._extensions: Iterator[float] | None = None
        self._kill_timer.set_deadline(max(kill_at_s, extension_end_s))
        self._resume_timer.set_deadline(kill_at_s - RESUME_LEAD_S)

    def set_return_time(self, return_at_s: float) -> None:
        """Kill the supervisor early if that is needed to free a loan's memory by `return_at_s`."""
        self._return_at_s = return_at_s
        self._memory_check_at_s = -math.inf if math.isfinite(return_at_s + self._kill_at_s) else math.inf

    def wait_for_packet(self, agent_socket: socket.socket, supervisor_pid: int) -> bool:
        """Return False if the supervisor must be killed."""
        poller = select.poll()
        poller.register(agent_socket, select.POLLIN)
        while not poller.poll(1000 * self._get_timeout_s()):
            if (now_s := read_clock_s()) >= self._memory_check_at_s:
                if (check_at_s := get_next_check_time(supervisor_pid, self._return_at_s, now_s)) is None:
                    return False
                self._memory_check_at_s = check_at_s
            if now_s < self._kill_at_s - RESUME_LEAD_S:
                continue
            send_signal(supervisor_pid, signal.SIGCONT)  # It is an unreaped child, so the pid is valid.
            if self._extension_end_s == -math.inf:
                self._postpone_kill(supervisor_pid, now_s)
            elif now_s >= self._check_at_s and not self._extend_close(supervisor_pid):
                return False
        return True

    def _get_timeout_s(self) -> float:
        timeout_s = min(self._kill_at_s - RESUME_LEAD_S, self._memory_check_at_s) - read_clock_s()
        return min(max(timeout_s, KEEPER_POLL_INTERVAL_S), _MAX_POLL_TIMEOUT_S)

    def _postpone_kill(self, supervisor_pid: int, now_s: float) -> None:
        if now_s >= self._kill_at_s - ORDERLY_END_LEAD_S and not is_asleep(supervisor_pid):
            stop_commands(supervisor_pid, self._daemon_tag)
            self.is_postponed = True
            self._kill_timer.set_deadline(
                min(now_s + CLOSE_TIMEOUT_S, self._kill_at_s + MAX_CLOSE_EXTENSION_S)
            )

    def _extend_close(self, supervisor_pid: int) -> bool:
        if self._extensions is None:
            self._extensions = iterate_extensions(
                supervisor_pid, self._daemon_tag, read_cpu_time_s(supervisor_pid)
            )
        if (delay_s := next(self._extensions, None)) is not None:
            self._check_at_s = read_clock_s() + delay_s
        return delay_s is not None
