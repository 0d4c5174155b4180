"""The agent's handle of a keeper and its supervisor, which live and die together."""

import asyncio
import contextlib
import math
import os
import signal
import socket

from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.keeper.main import DEADLINE_FORMAT, fork_keeper
from nodelease.agent.reaping import reap_child
from nodelease.agent.succession import wait_until_readable
from nodelease.linux import list_children, open_pidfd, signal_pidfd
from nodelease.protocol.clock import read_clock_s

_MAX_ANSWER_BYTES = 1024


class SupervisorHandle:
    """The caller must be a child subreaper. The constructor may raise OSError.

    `task` ends when both processes have died. The kernel lets the supervisor exit only after every process
    of its containments.
    """

    def __init__(self, settings: ContainmentSettings) -> None:
        self.pid = 0  # Of the supervisor, once the keeper has answered.
        self.error = ""  # Why there is none.
        self.is_settled = asyncio.Event()  # One of the two is set.
        self.is_killed = False
        self.sent_number = 0  # Of the latest deadline that the keeper must answer.
        self._applied_number = 0
        self._armed_id, self._kill_at_s = b"", math.inf
        with contextlib.ExitStack() as child_ends, contextlib.ExitStack() as on_failure:
            self.keeper_socket, keeper_end = _create_socket_pair(on_failure, child_ends)
            self._request_socket, supervisor_end = _create_socket_pair(on_failure, child_ends)
            socket.send_fds(self.keeper_socket, [b"\0"], [supervisor_end.fileno()])
            supervisor_end.close()  # That leaves a descriptor free for the pidfd.
            self._keeper_pid = fork_keeper(settings, keeper_end)
            self._pidfds = [open_pidfd(self._keeper_pid)]  # The supervisor's follows.
            on_failure.pop_all()
        self.task = asyncio.create_task(self._reap_processes())

    def request_containment(self, containment_id: str) -> socket.socket:
        """Return the socket of a new containment, or raise OSError. A lost request ends the socket."""
        own_end, supervisor_end = socket.socketpair()
        with supervisor_end, contextlib.suppress(OSError):
            socket.send_fds(self._request_socket, [containment_id.encode()], [supervisor_end.fileno()])
        return own_end

    def set_deadline(
        self, containment_id: str, kill_at_s: float, extension_end_s: float, return_at_s: float
    ) -> None:
        """The keeper answers the first deadline of a containment, and each of a run."""
        if self.is_killed:
            return
        encoded_id = containment_id.encode()
        needs_answer = encoded_id != self._armed_id or extension_end_s == -math.inf
        self._armed_id, self._kill_at_s = encoded_id, kill_at_s
        self.read_applied_number()  # The keeper would block if its answers were never read.
        self.sent_number += needs_answer
        number = self.sent_number * needs_answer
        packet = DEADLINE_FORMAT.pack(kill_at_s, extension_end_s, return_at_s, encoded_id, number)
        try:
            self.keeper_socket.send(packet, socket.MSG_NOSIGNAL)
        except OSError:  # The keeper is dead, or has been stopped for hundreds of updates.
            self.kill()
        _send_signal(self._pidfds[0], signal.SIGCONT)  # Otherwise a stopped keeper dies at the former time.

    def clear_deadline(self, within_s: float = math.inf) -> None:
        """Keep the timer of an ended containment from killing the supervisor, if it is due `within_s`."""
        if self._kill_at_s < read_clock_s() + within_s:
            self.set_deadline(self._armed_id.decode(), math.inf, math.inf, math.inf)

    def read_applied_number(self) -> int:
        """Return the latest `sent_number` whose deadline the keeper has applied."""
        while self.pid and self._applied_number < self.sent_number and (packet := self._receive_packet()):
            self._applied_number = int(packet)
        return self._applied_number

    def resume(self) -> None:
        for pidfd in self._pidfds[1:]:
            _send_signal(pidfd, signal.SIGCONT)

    def kill(self) -> None:
        self.is_killed = True
        for pidfd in self._pidfds:
            _send_signal(pidfd, signal.SIGKILL)

    def _receive_packet(self) -> bytes:
        with contextlib.suppress(BlockingIOError):
            # The kernel reports the death of a peer with unread packets before those that it has sent.
            with contextlib.suppress(ConnectionResetError):
                return self.keeper_socket.recv(_MAX_ANSWER_BYTES)
            return self.keeper_socket.recv(_MAX_ANSWER_BYTES)
        return b""

    def _open_unnamed_supervisor(self) -> list[int]:
        """Return the pidfd of the child that a keeper without an answer has left in its process group."""
        for pid in list_children(os.getpid()):
            with contextlib.suppress(OSError):
                if pid != self._keeper_pid == os.getpgid(pid):
                    return [open_pidfd(pid)]
        return []

    async def _reap_processes(self) -> None:
        await wait_until_readable(self.keeper_socket.fileno(), self._pidfds[0])
        if (answer := self._receive_packet()).isdigit():
            self.pid = int(answer)
            self._pidfds.append(open_pidfd(self.pid))  # The keeper never reaps it.
        else:
            self.error = answer.decode() or "the keeper was killed"
        self.is_settled.set()
        if self.pid and not self.is_killed:
            await wait_until_readable(self._pidfds[1])
        self.kill()
        if not self.pid:
            await wait_until_readable(self._pidfds[0])
            self._pidfds += self._open_unnamed_supervisor()
            self.kill()  # It may lack its parent-death signal.
        for pidfd in self._pidfds:  # After the keeper's exit, the supervisor is our child.
            await wait_until_readable(pidfd)
        self.read_applied_number()
        self.pid = 0
        while self._pidfds:
            reap_child(self._pidfds.pop())
        asyncio.get_running_loop().remove_reader(self.keeper_socket.fileno())
        self.keeper_socket.close()
        self._request_socket.close()


def _create_socket_pair(
    own_ends: contextlib.ExitStack, child_ends: contextlib.ExitStack
) -> tuple[socket.socket, socket.socket]:
    own_end, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    own_end.setblocking(False)
    return own_ends.enter_context(own_end), child_ends.enter_context(child_end)


def _send_signal(pidfd: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        signal_pidfd(pidfd, signal_number)
