"""The parent of an init. It holds the kernel timer, which the kernel would not deliver to the init itself.

The death of the agent or the expiry of the timer kills the keeper, the death of the keeper kills the init,
and the death of the init kills every process in its PID namespace.
"""

import contextlib
import gc
import logging
import os
import signal
import socket
import struct
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from nodelease.agent import linux
from nodelease.agent.init import run_init
from nodelease.agent.process_tags import set_daemon_tag
from nodelease.agent.spool import Spool

# The agent sends deadlines. The keeper sends one packet: the init's pid in decimal, or an error message.
DEADLINE_FORMAT = struct.Struct("d")

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class ContainmentSettings:
    daemon_tag: int
    spool: Spool
    output_directory: str


def fork_keeper(
    settings: ContainmentSettings, timer_socket: socket.socket, init_socket: socket.socket
) -> int:
    """Return the keeper's pid. Call it on the main thread: the parent-death signal follows the thread."""
    agent_pid = os.getpid()
    # Until the child has reset the handlers, they would write to the agent's wakeup descriptor.
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGTERM, signal.SIGINT))
    try:
        if (pid := os.fork()) == 0:
            _run_and_exit(lambda: _run_keeper(settings, agent_pid, timer_socket, init_socket))
        return pid
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)


def _run_and_exit(function: Callable[[], None]) -> NoReturn:
    try:
        function()
        os._exit(0)
    except BaseException:
        _logger.exception("a containment process failed")
    finally:
        os._exit(1)


def _run_keeper(
    settings: ContainmentSettings, agent_pid: int, timer_socket: socket.socket, init_socket: socket.socket
) -> None:
    _detach_from_agent(timer_socket.fileno(), init_socket.fileno())
    try:
        set_daemon_tag(settings.daemon_tag)
        _unshare_pid_namespace()
        linux.bind_to_parent(agent_pid)
        timer = linux.KillTimer()
        own_end, init_end = socket.socketpair()
        if (init_pid := os.fork()) == 0:
            own_end.close()
            timer_socket.close()
            _run_and_exit(lambda: run_init(init_socket, init_end, settings.spool, settings.output_directory))
        init_end.close()
        init_socket.close()
        if not own_end.recv(1):
            raise OSError("the init failed at its start; its error is in the agent's log")
    except OSError as error:
        timer_socket.send(str(error).encode())
        return
    is_armed = False
    # The keeper never reaps the init, so its pid stays valid until the agent adopts and reaps it.
    with contextlib.suppress(ConnectionError):
        timer_socket.send(str(init_pid).encode())
        while packet := timer_socket.recv(DEADLINE_FORMAT.size):
            timer.set_deadline(*DEADLINE_FORMAT.unpack(packet))
            if not is_armed:
                is_armed = True
                own_end.send(b"\0")


def _detach_from_agent(*kept_descriptors: int) -> None:
    """Give up the agent's signal handlers, sockets and lock. Standard error stays, for the log."""
    gc.freeze()  # The finalizer of an inherited object would close a descriptor number that is reused.
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, signal.SIG_IGN)
    os.setsid()
    os.chdir("/")
    linux.set_process_option(linux.PR_SET_NAME, b"nodelease-keep")
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    os.dup2(null_descriptor, 0)
    os.dup2(null_descriptor, 1)
    for name in os.listdir("/proc/self/fd"):
        if int(name) > 2 and int(name) not in kept_descriptors:
            with contextlib.suppress(OSError):
                os.close(int(name))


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
