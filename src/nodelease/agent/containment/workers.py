"""Worker processes, each of which serves many attempts in turn. docs/python.md has their protocol."""

import contextlib
import os
import signal
import socket
from dataclasses import dataclass

from msgspec.structs import replace

from nodelease.agent.account import Account
from nodelease.agent.process_tags import set_attempt_tag
from nodelease.protocol.message import Command

ATTEMPT_VARIABLES = ("NODELEASE_TASK_ID", "NODELEASE_ATTEMPT", "NODELEASE_ARRAY_INDEX")


@dataclass(slots=True)
class Worker:
    pid: int
    tag: int
    command: Command  # Without the request and `ATTEMPT_VARIABLES`.
    socket: socket.socket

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
        self.socket.close()


class WorkerPool:
    """A new worker replaces an idle one, so there are never more workers than slots."""

    def __init__(self, account: Account) -> None:
        self.idle_workers: dict[int, Worker] = {}  # By pid, least recently used first.
        self._account = account

    def send_request(self, command: Command, new_tag: int, writers: list[int]) -> Worker:
        """Return the worker that has the request and `writers`, or raise OSError or ValueError."""
        environment = dict(command.environment)
        header = " ".join(
            f"{name}={environment.pop(name)}" for name in ATTEMPT_VARIABLES if name in environment
        )
        message = [header.encode(), b"\n", command.worker_request or b""]
        command = replace(command, environment=environment, worker_request=None)
        while worker := self._take_idle_worker(command):
            try:
                socket.send_fds(worker.socket, message, writers)
                return worker
            except OSError:
                worker.kill()
        if self.idle_workers:
            self.discard_worker(next(iter(self.idle_workers)))
        init_end, worker_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with worker_end, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(init_end)
            init_end.setblocking(False)
            socket.send_fds(init_end, message, writers)
            set_attempt_tag(new_tag)
            pid = self._account.spawn_command(command, writers[1], writers[1], worker_end.fileno())
            on_failure.pop_all()
        return Worker(pid, new_tag, command, init_end)

    def discard_worker(self, pid: int) -> None:
        if (worker := self.idle_workers.pop(pid, None)) is not None:
            worker.kill()

    def _take_idle_worker(self, command: Command) -> Worker | None:
        for worker in reversed(self.idle_workers.values()):
            if worker.command == command:
                return self.idle_workers.pop(worker.pid)
        return None
