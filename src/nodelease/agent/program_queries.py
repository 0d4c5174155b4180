"""Answers the leader's `ProgramQuery` in a child process, which has the user's rights and may hang."""

import asyncio
import contextlib
import os
import signal
import time
from collections import deque
from collections.abc import Callable

from nodelease import linux
from nodelease.agent.account import Account
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.agent.forking import fork_detached_child
from nodelease.program_lookup import explain_missing_program
from nodelease.protocol.node import ProgramAnswer, ProgramQuery

MAX_CHILD_COUNT = 4
MAX_QUEUED_COUNT = 256
LOOKUP_TIMEOUT_S = 2
MAX_ANSWER_BYTES = 1024  # One atomic write to a pipe.
_FOUND = b"\0"


class ProgramQueries:
    def __init__(self, send_answer: Callable[[ProgramAnswer], None], private_paths: PrivatePaths) -> None:
        self._send_answer = send_answer
        self._private_paths = private_paths
        self._child_count = 0
        self._queue: deque[tuple[float, ProgramQuery]] = deque(maxlen=MAX_QUEUED_COUNT)  # With expiry times.

    def start_lookup(self, query: ProgramQuery) -> None:
        """Send no answer if the lookup is inconclusive. The leader does not depend on one."""
        if self._child_count >= MAX_CHILD_COUNT:
            self._queue.append((time.monotonic() + LOOKUP_TIMEOUT_S, query))
            return
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            reader, writer = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
            stack.callback(os.close, reader)
            try:
                pid = fork_detached_child(
                    b"nl-lookup", writer, lambda: _write_answer(query, self._private_paths, writer)
                )
            finally:
                os.close(writer)
            pidfd = linux.open_pidfd(pid)
            stack.pop_all()
            self._child_count += 1
            # The child's exit takes longer than its lookup, so the answer does not wait for it.
            asyncio.get_running_loop().add_reader(reader, self._forward_answer, query, reader)
            asyncio.get_running_loop().add_reader(pidfd, self._reap_child, pid, pidfd)

    def _forward_answer(self, query: ProgramQuery, reader: int) -> None:
        asyncio.get_running_loop().remove_reader(reader)
        if data := os.read(reader, MAX_ANSWER_BYTES):
            self._send_answer(ProgramAnswer(query.id, data.strip(_FOUND).decode(errors="replace")))
        os.close(reader)

    def _reap_child(self, pid: int, pidfd: int) -> None:
        asyncio.get_running_loop().remove_reader(pidfd)
        self._child_count -= 1
        with contextlib.suppress(ChildProcessError):
            os.waitpid(pid, 0)
        os.close(pidfd)
        while self._queue and self._child_count < MAX_CHILD_COUNT:
            expiry_time_s, query = self._queue.popleft()
            if time.monotonic() < expiry_time_s:
                self.start_lookup(query)


def _write_answer(query: ProgramQuery, private_paths: PrivatePaths, writer: int) -> None:
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(LOOKUP_TIMEOUT_S)
    account = Account(query.user)
    account.drop_privileges()
    if account.error:
        return
    search_path = os.environ.get("PATH", os.defpath) if query.search_path is None else query.search_path
    with contextlib.suppress(OSError, ValueError):
        error = private_paths.explain_private_path("working_directory", query.working_directory)
        error = error or explain_missing_program(query.program, query.working_directory, search_path)
        os.write(writer, error.encode(errors="replace")[:MAX_ANSWER_BYTES] if error else _FOUND)
