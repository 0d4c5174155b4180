"""The supervisor: the one process of a node that starts and reaps the commands of every grant.

It is process 1 of a PID namespace around those of its containments, so no command can see it, and all die
with it. Its main thread only starts a thread for each containment. See journal/persistent-supervisor.md.
"""

import _thread
import contextlib
import os
import select
import signal
import socket
from functools import partial

from nodelease import linux
from nodelease.agent.containment.channel import (
    CONTAINMENT_ID_LENGTH,
    SUPERVISOR_DECODER,
    Channel,
    ContainmentCreated,
)
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.forking import exit_on_error
from nodelease.agent.supervisor.event_loop import EventLoop
from nodelease.agent.supervisor.shared_state import SharedState

PROCESS_NAME = b"nodelease-super"


def run_supervisor(
    settings: ContainmentSettings, agent_socket: socket.socket, keeper_socket: socket.socket
) -> None:
    """The agent sends the id of each new containment, with the socket for its messages."""
    _bind_to_keeper(keeper_socket)
    if os.getpid() != 1:
        raise RuntimeError(f"the supervisor has pid {os.getpid()}, so it is not in a new PID namespace")
    linux.set_process_option(linux.PR_SET_NAME, PROCESS_NAME)
    state = SharedState(settings, keeper_socket)
    keeper_socket.send(b"\0")  # Ready.
    while agent_socket.recv(1, socket.MSG_PEEK):
        containment_id, descriptor = linux.receive_descriptor(agent_socket, CONTAINMENT_ID_LENGTH)
        if descriptor is not None:
            function = partial(_serve_containment, state, containment_id.decode(), descriptor)
            try:
                _thread.start_new_thread(exit_on_error, (function,))
            except RuntimeError:  # The limit of processes or memory is reached.
                os.close(descriptor)


def _bind_to_keeper(keeper_socket: socket.socket) -> None:
    """Have the kernel kill this process when the keeper dies. Exit if that has already happened.

    getppid() is always 0 here. A dying process closes its sockets before its children are signalled, so
    if the socket is still open after prctl, the signal is yet to come.
    """
    linux.set_process_option(linux.PR_SET_PDEATHSIG, signal.SIGKILL)
    poller = select.poll()
    poller.register(keeper_socket, select.POLLHUP)
    if poller.poll(0):
        os._exit(1)


def _serve_containment(state: SharedState, containment_id: str, descriptor: int) -> None:
    with contextlib.ExitStack() as resources:
        agent_socket = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM, 0, descriptor)
        channel = Channel(resources.enter_context(agent_socket), SUPERVISOR_DECODER)
        try:
            with state.inheritance_lock:
                event_loop = EventLoop(state, containment_id, channel, resources)
        except OSError as error:
            channel.enqueue(ContainmentCreated(str(error)))
            channel.flush()
        else:
            channel.enqueue(ContainmentCreated(""))
            event_loop.run()
