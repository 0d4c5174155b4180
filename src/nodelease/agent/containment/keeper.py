"""The parent of an init. It holds the kernel timer, which the kernel would not deliver to the init itself.

The death of the agent or the expiry of the timer kills the keeper, the death of the keeper kills the init,
and the death of the init kills every process in its PID namespace. A keeper has one init at a time, and
creates the next on request, which saves a fork and an exit of the agent's address space for each grant.
"""

import contextlib
import math
import os
import select
import signal
import socket
import struct
from collections.abc import Iterator
from pathlib import Path

from nodelease import linux
from nodelease.agent.containment.close_timeout import iterate_extensions
from nodelease.agent.containment.init import run_init
from nodelease.agent.containment.process_table import read_cpu_time_s
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.forking import fork_detached_child, run_and_exit
from nodelease.agent.process_tags import set_daemon_tag
from nodelease.protocol.clock import read_clock_s

# The agent sends deadlines, and the id of a new containment with the socket of its init. The keeper answers
# the latter with the init's pid in decimal, or with an error message. It answers each deadline but the
# first of a containment with `DEADLINE_APPLIED`.
DEADLINE_APPLIED = b"\0"
CONTAINMENT_ID_LENGTH = 16
# The arguments of `_InitTimer.set_deadlines`, padded to more than `CONTAINMENT_ID_LENGTH`.
DEADLINE_FORMAT = struct.Struct("ddx")
_MAX_POLL_TIMEOUT_S = 3600.0


class _InitTimer:
    def __init__(self, daemon_tag: int) -> None:
        self._daemon_tag = daemon_tag
        self._kill_timer, self._resume_timer = linux.KillTimer(), linux.KillTimer(signal.SIGCONT)
        self._check_at_s = math.inf
        self._extensions: Iterator[float] | None = None

    def set_deadlines(self, kill_at_s: float, max_kill_at_s: float) -> None:
        """Only an init that `iterate_extensions` spares lives from `kill_at_s` until `max_kill_at_s`."""
        self._kill_timer.set_deadline(max_kill_at_s)
        self._extensions = None
        self._schedule_check(kill_at_s if kill_at_s < max_kill_at_s else math.inf)

    def wait_for_packet(self, agent_socket: socket.socket, init_pid: int) -> bool:
        """Return False if the init must be killed."""
        poller = select.poll()
        poller.register(agent_socket, select.POLLIN)
        while not poller.poll(1000 * min(max(self._check_at_s - read_clock_s(), 0), _MAX_POLL_TIMEOUT_S)):
            if read_clock_s() >= self._check_at_s:
                if self._extensions is None:
                    self._extensions = iterate_extensions(
                        init_pid, self._daemon_tag, read_cpu_time_s(init_pid)
                    )
                if (delay_s := next(self._extensions, None)) is None:
                    return False
                self._schedule_check(read_clock_s() + delay_s)
        return True

    def _schedule_check(self, check_at_s: float) -> None:
        self._check_at_s = check_at_s
        self._resume_timer.set_deadline(check_at_s)  # The keeper may be stopped together with the agent.


def fork_keeper(settings: ContainmentSettings, agent_socket: socket.socket) -> int:
    """Return the keeper's pid. Call it on the main thread: the parent-death signal follows the thread."""
    agent_pid = os.getpid()
    return fork_detached_child(
        b"nodelease-keep", agent_socket.fileno(), lambda: _run_keeper(settings, agent_pid, agent_socket)
    )


def _run_keeper(settings: ContainmentSettings, agent_pid: int, agent_socket: socket.socket) -> None:
    if settings.shares_session:
        os.setpgid(0, 0)
    else:
        os.setsid()
    try:
        set_daemon_tag(settings.daemon_tag)
        timer = _InitTimer(settings.daemon_tag)
        init_pid, init_socket, is_armed = 0, None, False
        while timer.wait_for_packet(agent_socket, init_pid):
            packet, descriptors, _, _ = socket.recv_fds(agent_socket, DEADLINE_FORMAT.size, 1)
            if not packet:
                return
            if len(packet) == CONTAINMENT_ID_LENGTH:
                timer.set_deadlines(math.inf, math.inf)
                if init_socket is not None:
                    init_socket.close()
                    # Only now, so that the pid stays valid for as long as the agent may need it.
                    os.waitpid(init_pid, 0)
                    linux.reset_child_pid_namespace()
                _unshare_pid_namespace()
                linux.bind_to_parent(agent_pid)
                init_pid, init_socket = _fork_init(settings, agent_socket, descriptors[0], packet.decode())
                is_armed = False
                agent_socket.send(str(init_pid).encode())
            else:
                timer.set_deadlines(*DEADLINE_FORMAT.unpack(packet))
                if init_socket is not None and not is_armed:
                    is_armed = True
                    init_socket.send(b"\0")
                else:
                    agent_socket.send(DEADLINE_APPLIED)
    except OSError as error:
        with contextlib.suppress(ConnectionError):
            agent_socket.send(str(error).encode())


def _fork_init(
    settings: ContainmentSettings, agent_socket: socket.socket, init_descriptor: int, containment_id: str
) -> tuple[int, socket.socket]:
    """Return the pid of an init that is ready, and the socket by which it sees that the keeper lives."""
    own_end, init_end = socket.socketpair()
    os.set_inheritable(init_descriptor, False)
    with init_end, socket.socket(fileno=init_descriptor) as init_socket:
        if (pid := os.fork()) == 0:
            own_end.close()
            agent_socket.close()
            run_and_exit(lambda: run_init(settings, containment_id, init_socket, init_end))
    if not own_end.recv(1):
        raise OSError("the init failed at its start; its error is in the agent's log")
    return pid, own_end


def _unshare_pid_namespace() -> None:
    user_id, group_id = os.geteuid(), os.getegid()
    if user_id == 0:
        with contextlib.suppress(PermissionError):  # Root in a container may lack CAP_SYS_ADMIN.
            linux.unshare_namespaces(linux.CLONE_NEWPID)
            return
    linux.set_process_option(linux.PR_SET_DUMPABLE, 1)  # Otherwise root owns the files below.
    linux.unshare_namespaces(linux.CLONE_NEWUSER | linux.CLONE_NEWPID)
    Path("/proc/self/setgroups").write_bytes(b"deny")
    Path("/proc/self/uid_map").write_bytes(f"{user_id} {user_id} 1".encode())
    Path("/proc/self/gid_map").write_bytes(f"{group_id} {group_id} 1".encode())
