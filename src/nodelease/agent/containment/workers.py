"""Worker processes, each of which serves many attempts in turn. functions/worker.py has their protocol."""

import contextlib
import os
import signal
import socket
from dataclasses import dataclass

from msgspec.structs import replace

from nodelease.agent.effects import ResourceLimits
from nodelease.protocol.message import Command

ATTEMPT_VARIABLES = ("NODELEASE_TASK_ID", "NODELEASE_ATTEMPT", "NODELEASE_ARRAY_INDEX")


@dataclass(slots=True)
class Worker:
    tag: int
    command: Command  # Without the request and `ATTEMPT_VARIABLES`.
    limits: ResourceLimits | None
    child_socket: socket.socket | None  # The worker's standard input, until its process exists.
    socket: socket.socket
    pid: int = 0

    def set_pid(self, pid: int) -> None:
        self.pid = pid
        self._close_child_socket()

    def receive_exit_code(self) -> int | None:
        """Return the answer to the current request, or None if the worker has sent none."""
        try:
            answer = self.socket.recv(1)
        except OSError:
            return None
        return answer[0] if answer else None

    def kill(self) -> None:
        with contextlib.suppress(OSError):
            os.killpg(self.pid, signal.SIGKILL)
        self.close()

    def close(self) -> None:
        self.socket.close()
        self._close_child_socket()

    def _close_child_socket(self) -> None:
        if self.child_socket is not None:
            self.child_socket.close()
            self.child_socket = None


class WorkerCache:
    """A new worker replaces an idle one, so there are never more workers than slots."""

    def __init__(self) -> None:
        self.idle_workers: dict[int, Worker] = {}  # By pid, least recently used first.

    def send_request(
        self, command: Command, limits: ResourceLimits | None, new_tag: int, writers: list[int]
    ) -> Worker:
        """Return the worker that has the request and `writers`, or raise OSError.

        If it has a `child_socket`, the caller starts its `command`.
        """
        environment = dict(command.environment)
        header = " ".join(
            f"{name}={environment.pop(name)}" for name in ATTEMPT_VARIABLES if name in environment
        )
        message = [header.encode(), b"\n", command.worker_request or b""]
        command = replace(command, environment=environment, worker_request=None)
        while worker := self._take_idle_worker(command, limits):
            try:
                socket.send_fds(worker.socket, message, writers)
                return worker
            except OSError:
                worker.kill()
        if self.idle_workers:
            self.discard_worker(next(iter(self.idle_workers)))
        init_end, worker_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(worker_end)
            on_failure.enter_context(init_end)
            init_end.setblocking(False)
            socket.send_fds(init_end, message, writers)
            on_failure.pop_all()
        return Worker(new_tag, command, limits, worker_end, init_end)

    def discard_worker(self, pid: int) -> None:
        if (worker := self.idle_workers.pop(pid, None)) is not None:
            worker.kill()

    def _take_idle_worker(self, command: Command, limits: ResourceLimits | None) -> Worker | None:
        for worker in reversed(self.idle_workers.values()):
            if worker.command == command and worker.limits == limits:
                return self.idle_workers.pop(worker.pid)
        return None
