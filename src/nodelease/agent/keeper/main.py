"""The parent of the supervisor. It holds the kernel timer, which the kernel would not deliver to a process 1.

The death of the agent or the expiry of the timer kills the keeper, the death of the keeper kills the
supervisor, and the death of the supervisor kills every process of the node's grants.
"""

import contextlib
import os
import socket
import struct
from pathlib import Path

from nodelease import linux
from nodelease.agent.containment.channel import CONTAINMENT_ID_LENGTH
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.forking import fork_detached_child, run_and_exit
from nodelease.agent.keeper.kill_timers import KillTimers
from nodelease.agent.process_tags import set_daemon_tag
from nodelease.agent.supervisor.main import run_supervisor

# The agent first sends the socket of the supervisor. The keeper answers with the supervisor's pid in decimal,
# or with an error message. Each further packet has the arguments of `KillTimers.set_deadlines` and of
# `set_return_time`, the id of the containment, and a number. Unless it is 0, the keeper returns it.
DEADLINE_FORMAT = struct.Struct(f"ddd{CONTAINMENT_ID_LENGTH}sQ")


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
        timers = KillTimers(settings.daemon_tag)
        _unshare_pid_namespace()
        linux.bind_to_parent(agent_pid)
        supervisor_pid, supervisor_socket = _fork_supervisor(settings, agent_socket)
    except OSError as error:
        with contextlib.suppress(ConnectionError):
            agent_socket.send(str(error).encode())
        return
    with contextlib.suppress(ConnectionError):
        agent_socket.send(b"%d" % supervisor_pid)
        armed_id = b""
        while timers.wait_for_packet(agent_socket, supervisor_pid):
            if not (packet := agent_socket.recv(DEADLINE_FORMAT.size)):
                return
            kill_at_s, extension_end_s, return_at_s, containment_id, number = DEADLINE_FORMAT.unpack(packet)
            if timers.is_postponed and containment_id == armed_id:
                continue  # The commands are stopped, so no extension may be confirmed.
            timers.set_deadlines(kill_at_s, extension_end_s)
            timers.set_return_time(return_at_s)
            if number:
                agent_socket.send(b"%d" % number)
            if containment_id != armed_id:  # It starts nothing before this, so nothing without the answer.
                supervisor_socket.send(armed_id := containment_id)


def _fork_supervisor(settings: ContainmentSettings, agent_socket: socket.socket) -> tuple[int, socket.socket]:
    """Return the pid of a supervisor that is ready, and the socket by which it sees that the keeper lives."""
    if (descriptor := linux.receive_descriptor(agent_socket, 1)[1]) is None:
        raise OSError("the keeper has not received the supervisor's socket")
    own_end, supervisor_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with supervisor_end, socket.socket(fileno=descriptor) as request_socket:
        if (pid := os.fork()) == 0:
            own_end.close()
            agent_socket.close()
            run_and_exit(lambda: run_supervisor(settings, request_socket, supervisor_end))
    if not own_end.recv(1):
        os.waitpid(pid, 0)
        raise OSError("the supervisor failed at its start; its error is in the agent's log")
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
