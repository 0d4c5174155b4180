"""Answers the leader's `ProgramQuery`. The lookups may hang, so they run in threads of one child process."""

import asyncio
import contextlib
import functools
import math
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable

import msgspec

from nodelease import linux
from nodelease.agent.account import Account
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.agent.forking import fork_detached_child
from nodelease.program_lookup import explain_missing_program
from nodelease.protocol.node import MAX_QUERY_LENGTH, ProgramAnswer, ProgramQuery
from nodelease.shared_libraries import explain_missing_library

HUNG_LOOKUP_S = 2.0
MAX_THREAD_COUNT = 256  # With that many hung lookups, further queries count as hung too.
REPEAT_INTERVAL_S = 60.0  # A query whose lookup hangs gets another thread only after this long.
ACCOUNT_CACHE_S = 60.0
MAX_ERROR_LENGTH = 1024
_MAX_MESSAGE_BYTES = 5 * MAX_QUERY_LENGTH


class ProgramQueries:
    """The child is forked at the first query, and again after its death."""

    def __init__(self, send_answer: Callable[[ProgramAnswer], None], private_paths: PrivatePaths) -> None:
        self._send_answer = send_answer
        self._private_paths = private_paths
        self._socket: socket.socket | None = None
        self._timers: dict[int, asyncio.TimerHandle] = {}  # By query id, until `HUNG_LOOKUP_S`.

    def start_lookup(self, query: ProgramQuery) -> None:
        if query.id not in self._timers:
            loop = asyncio.get_running_loop()
            self._timers[query.id] = loop.call_later(HUNG_LOOKUP_S, self._report_hung_lookup, query)
        with contextlib.suppress(OSError):  # The timer answers.
            (self._socket or self._start_child()).send(msgspec.msgpack.encode(query), socket.MSG_NOSIGNAL)

    def _report_hung_lookup(self, query: ProgramQuery) -> None:
        del self._timers[query.id]
        error = (
            f"the lookup of program={query.program[:200]!r} in working_directory="
            f"{query.working_directory[:200]!r} has not ended in {HUNG_LOOKUP_S:g} s, as on a hung mount"
        )
        self._send_answer(ProgramAnswer(query.id, error, is_pending=True))

    def _start_child(self) -> socket.socket:
        own_end, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with child_end, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(own_end)
            serve = functools.partial(_serve_queries, child_end, self._private_paths, os.getpid())
            pidfd = linux.open_pidfd(fork_detached_child(b"nl-lookup", child_end.fileno(), serve))
            on_failure.pop_all()
        own_end.setblocking(False)
        asyncio.get_running_loop().add_reader(own_end.fileno(), self._forward_answer, own_end, pidfd)
        self._socket = own_end
        return own_end

    def _forward_answer(self, own_end: socket.socket, pidfd: int) -> None:
        try:
            data = own_end.recv(_MAX_MESSAGE_BYTES)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        if data:
            answer = msgspec.msgpack.decode(data, type=ProgramAnswer)
            if timer := self._timers.pop(answer.query_id, None):
                timer.cancel()
            self._send_answer(answer)
            return
        asyncio.get_running_loop().remove_reader(own_end.fileno())
        asyncio.get_running_loop().add_reader(pidfd, _reap_child, pidfd)
        own_end.close()
        self._socket = None


def _reap_child(pidfd: int) -> None:
    asyncio.get_running_loop().remove_reader(pidfd)
    with contextlib.suppress(ChildProcessError):
        os.waitid(linux.P_PIDFD, pidfd, os.WEXITED)
    os.close(pidfd)


def _serve_queries(agent: socket.socket, private_paths: PrivatePaths, agent_pid: int) -> None:
    linux.bind_to_parent(agent_pid)
    accounts: dict[str, tuple[float, Account]] = {}  # With their expiry times.
    start_times_s: dict[int, float] = {}  # Of the running lookups, by query id.

    def answer_query(query: ProgramQuery) -> None:
        expiry_time_s, account = accounts.get(query.user, (0.0, None))
        if account is None or account.error or time.monotonic() >= expiry_time_s:
            account = Account(query.user)
            accounts[query.user] = (time.monotonic() + ACCOUNT_CACHE_S, account)
        try:
            error = account.error or _look_up_program(query, account, private_paths) or ""
        except (OSError, ValueError) as cause:
            error = f"the lookup of program={query.program!r} has failed: {cause}"
        start_times_s.pop(query.id, None)
        error = error[:MAX_ERROR_LENGTH].encode(errors="replace").decode()
        with contextlib.suppress(ConnectionError):
            agent.send(msgspec.msgpack.encode(ProgramAnswer(query.id, error)), socket.MSG_NOSIGNAL)

    with contextlib.suppress(ConnectionError):
        while data := agent.recv(_MAX_MESSAGE_BYTES):
            query, now_s = msgspec.msgpack.decode(data, type=ProgramQuery), time.monotonic()
            is_running = now_s < start_times_s.get(query.id, -math.inf) + REPEAT_INTERVAL_S
            if not is_running and threading.active_count() <= MAX_THREAD_COUNT:
                start_times_s[query.id] = now_s
                threading.Thread(target=answer_query, args=(query,), daemon=True).start()


def _look_up_program(query: ProgramQuery, account: Account, private_paths: PrivatePaths) -> str | None:
    """The calling thread has the file permissions of `account` from now on."""
    run_process = functools.partial(subprocess.run)
    if owner := account.file_owner:
        linux.set_thread_groups(owner.group_ids)
        linux.set_file_system_ids(owner.user_id, owner.group_id)
        ids = {"user": owner.user_id, "group": owner.group_id, "extra_groups": owner.group_ids}
        run_process = functools.partial(subprocess.run, **ids)
    directory, library_path = query.working_directory, query.library_path

    def explain_binary(path: str) -> str | None:
        if library_path is None:
            return None
        return explain_missing_library(path, directory, library_path, run_process)

    search_path = account.base_environment["PATH"] if query.search_path is None else query.search_path
    return private_paths.explain_private_path("working_directory", directory) or explain_missing_program(
        query.program, directory, search_path, explain_binary
    )
