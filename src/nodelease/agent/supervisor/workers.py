"""Worker processes, each of which serves many attempts in turn. functions/worker.py has their protocol."""

import contextlib
import math
import os
import signal
import socket
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from nodelease.agent.containment.process_table import send_signal
from nodelease.agent.effects import ResourceLimits, StartProcess
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import KEEP_WARM_VARIABLE, Command

ATTEMPT_VARIABLES = ("NODELEASE_TASK_ID", "NODELEASE_ATTEMPT", "NODELEASE_ARRAY_INDEX")
KEEP_WARM_S = 3600.0  # From the latest request to a worker with `KEEP_WARM_VARIABLE`.


@dataclass(slots=True)
class Worker:
    tag: int
    command: Command  # Without the request and `ATTEMPT_VARIABLES`.
    limits: ResourceLimits | None
    child_socket: socket.socket | None  # The worker's standard input, until its process exists.
    socket: socket.socket
    pid: int = 0
    warm_until_s: float = -math.inf

    def set_pid(self, pid: int) -> None:
        self.pid = pid
        self._close_child_socket()

    def record_request(self) -> "Worker":
        if KEEP_WARM_VARIABLE in self.command.environment:
            self.warm_until_s = read_clock_s() + KEEP_WARM_S
        return self

    def shares_gpu(self, limits: ResourceLimits) -> bool:
        return self.limits is not None and not set(self.limits.gpu_indices).isdisjoint(limits.gpu_indices)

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
    """The node counts an idle worker's resources as free, so a new process first takes them from it.

    See journal/idle-workers.md.
    """

    def __init__(self) -> None:
        self.idle_workers: dict[int, Worker] = {}  # By pid, least recently used first.
        self._killed_workers: dict[int, Worker] = {}  # By pid, until they are reaped.
        self._waiting_starts: list[tuple[set[int], Callable[[], None]]] = []  # With the awaited pids.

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
                return worker.record_request()
            except OSError:
                self._kill_worker(worker)
        init_end, worker_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(worker_end)
            on_failure.enter_context(init_end)
            init_end.setblocking(False)
            socket.send_fds(init_end, message, writers)
            on_failure.pop_all()
        return Worker(new_tag, command, limits, worker_end, init_end).record_request()

    def release_resources(self, start: StartProcess, start_process: Callable[[], None]) -> None:
        """Kill the idle workers on the GPUs of `start`, and others until they had its slots and memory.

        Warm ones stay while they fit the node's slots, and the memory that no attempt has reserved.
        Only its exit frees a worker's GPUs and memory, so a process that needs them starts after that exit.
        """
        if (limits := start.limits) is None or not (self.idle_workers or self._killed_workers):
            start_process()
            return
        slots, memory_mb = limits.slots, limits.memory_mb
        workers = [each for each in self.idle_workers.values() if not each.shares_gpu(limits)]
        warm_slots, warm_memory_mb, now_s, kept_pids = (
            start.node_slots,
            start.free_memory_mb,
            read_clock_s(),
            set(),
        )
        for worker in reversed(workers):
            if now_s < worker.warm_until_s and worker.limits is not None:
                warm_slots -= worker.limits.slots
                warm_memory_mb -= worker.limits.memory_mb
                if warm_slots >= 0 and warm_memory_mb >= 0 and start.free_memory_mb > 0:
                    kept_pids.add(worker.pid)
        for worker in sorted(self.idle_workers.values(), key=lambda each: not each.shares_gpu(limits)):
            is_replaced = worker.shares_gpu(limits) or slots > 0 or memory_mb > 0
            if worker.pid not in kept_pids and (is_replaced or now_s < worker.warm_until_s):
                self._kill_worker(worker)
                if worker.limits is not None:
                    slots, memory_mb = slots - worker.limits.slots, memory_mb - worker.limits.memory_mb
        killed_workers = self._killed_workers.values()
        if pids := {each.pid for each in killed_workers if limits.memory_mb or each.shares_gpu(limits)}:
            self._waiting_starts.append((pids, start_process))
        else:
            start_process()

    def discard_worker(self, pid: int) -> None:
        """Call it for each reaped child that is no attempt's main process."""
        if (worker := self.idle_workers.pop(pid, None)) is not None:
            worker.kill()
        elif self._killed_workers.pop(pid, None) is not None:
            starts, self._waiting_starts = self._waiting_starts, []
            for pids, start_process in starts:
                pids.discard(pid)
                if pids:
                    self._waiting_starts.append((pids, start_process))
                else:
                    start_process()

    def close(self) -> None:
        for worker in self.idle_workers.values():
            worker.close()

    def _kill_worker(self, worker: Worker) -> None:
        self.idle_workers.pop(worker.pid, None)
        self._killed_workers[worker.pid] = worker
        send_signal(worker.pid, signal.SIGKILL)  # A call may have changed its process group.
        worker.kill()

    def _take_idle_worker(self, command: Command, limits: ResourceLimits | None) -> Worker | None:
        for worker in reversed(self.idle_workers.values()):
            if worker.command == command and worker.limits == limits:
                return self.idle_workers.pop(worker.pid)
        return None
