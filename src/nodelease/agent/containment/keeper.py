"""The parent of an init. It holds the kernel timer, which the kernel would not deliver to the init itself.

The death of the agent or the expiry of the timer kills the keeper, the death of the keeper kills the init,
and the death of the init kills every process in its PID namespace. A keeper has one init at a time, and
creates the next on request, which saves a fork and an exit of the agent's address space for each grant.
"""

import contextlib
import math
import os
import socket
import struct
from pathlib import Path

from nodelease import linux
from nodelease.agent.containment.init import run_init
from nodelease.agent.containment.init_timer import InitTimer
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.forking import fork_detached_child, run_and_exit
from nodelease.agent.process_tags import set_daemon_tag

# The agent sends deadlines, and the id of a new containment with the socket of its init. The keeper answers
# the latter with the init's pid in decimal, or with an error message. It answers each deadline but the
# first of a containment with `DEADLINE_APPLIED`.
DEADLINE_APPLIED = b"\0"
CONTAINMENT_ID_LENGTH = 16
# The arguments of `InitTimer.set_deadlines`, padded to more than `CONTAINMENT_ID_LENGTH`.
DEADLINE_FORMAT = struct.Struct("ddx")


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
        timer = InitTimer(settings.daemon_tag)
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
            elif not timer.is_postponed:  # The commands are stopped, so no extension may be confirmed.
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
