"""Answers the leader's `ProgramQuery`. The lookups may hang, so they run in threads of one child process."""

import _thread
import asyncio
import contextlib
import functools
import math
import mmap
import os
import socket
import stat
import threading
import time
from collections import Counter
from collections.abc import Callable

import msgspec

from nodelease import linux
from nodelease.agent.account import Account, FileOwner
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.agent.forking import exit_on_error, fork_detached_child
from nodelease.agent.reaping import reap_child
from nodelease.program_lookup import explain_missing_program
from nodelease.protocol.node import MAX_QUERY_LENGTH, ProgramAnswer, ProgramQuery
from nodelease.shared_libraries import explain_missing_library

HUNG_LOOKUP_S = 2.0
MAX_USER_THREAD_COUNT = 256  # With that many hung lookups, that user's further queries count as hung too.
REPEAT_INTERVAL_S = 60.0  # A query whose lookup hangs gets another thread only after this long.
ACCOUNT_CACHE_S = 60.0
MAX_ERROR_LENGTH = 1024
_MAX_QUERY_BYTES, _MAX_ANSWER_BYTES = 5 * MAX_QUERY_LENGTH, 5 * MAX_ERROR_LENGTH
_MAX_IDLE_THREAD_COUNT = 2  # So that a query that comes alone starts no thread.
_ANSWER_DECODER = msgspec.msgpack.Decoder(tuple[ProgramAnswer, bool])
_MPI_LIBRARY_PREFIX = "libmpi"  # Also of libmpich and libmpi_cray.


class ProgramQueries:
    """The child is forked by `start`, and after its death by the next query.

    `expect_command` follows the answer that a command can start, because its grant is then probable. It gets
    the query, and whether the program is linked with an MPI library.
    """

    def __init__(
        self,
        send_answer: Callable[[ProgramAnswer], None],
        private_paths: PrivatePaths,
        expect_command: Callable[[ProgramQuery, bool], None] = lambda *_: None,
    ) -> None:
        self._send_answer, self._expect_command = send_answer, expect_command
        self._private_paths = private_paths
        self._socket: socket.socket | None = None
        self._timers: dict[int, tuple[asyncio.TimerHandle, ProgramQuery]] = {}  # By query id.

    def start(self) -> None:
        """Call it directly after the keeper's fork, so that both children share the agent's old pages."""
        with contextlib.suppress(OSError):
            self._start_child()

    def start_lookup(self, query: ProgramQuery) -> None:
        if query.id not in self._timers:
            timer = asyncio.get_running_loop().call_later(HUNG_LOOKUP_S, self._report_hung_lookup, query)
            self._timers[query.id] = (timer, query)
        try:
            (self._socket or self._start_child()).send(msgspec.msgpack.encode(query), socket.MSG_NOSIGNAL)
        except OSError as error:
            self._report_own_failure(query.id, f"the agent cannot start or reach its lookup process: {error}")

    def _report_own_failure(self, query_id: int, error: str) -> None:
        """It proves nothing about the command, so the answer is not final."""
        self._timers.pop(query_id)[0].cancel()
        self._send_answer(ProgramAnswer(query_id, error, is_pending=True))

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
            serve = functools.partial(
                _LookupServer(child_end, self._private_paths).serve_queries, os.getpid()
            )
            pidfd = linux.open_pidfd(fork_detached_child(b"nl-lookup", child_end.fileno(), serve))
            on_failure.pop_all()
        own_end.setblocking(False)
        asyncio.get_running_loop().add_reader(own_end.fileno(), self._forward_answer, own_end, pidfd)
        self._socket = own_end
        return own_end

    def _forward_answer(self, own_end: socket.socket, pidfd: int) -> None:
        try:
            data = own_end.recv(_MAX_ANSWER_BYTES)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        if data:
            answer, uses_mpi = _ANSWER_DECODER.decode(data)
            self._send_answer(answer)
            if answer.query_id in self._timers:
                timer, query = self._timers.pop(answer.query_id)
                timer.cancel()
                if not answer.error:  # The connection writes first.
                    asyncio.get_running_loop().call_soon(self._expect_command, query, uses_mpi)
            return
        asyncio.get_running_loop().remove_reader(own_end.fileno())
        asyncio.get_running_loop().add_reader(pidfd, reap_child, pidfd)
        own_end.close()
        self._socket = None
        for query_id in list(self._timers):
            self._report_own_failure(query_id, "the agent's lookup process has ended before its answer")


class _LookupServer:
    """One thread always waits for the next query. The main one does not, see `serve_queries`."""

    def __init__(self, agent: socket.socket, private_paths: PrivatePaths) -> None:
        self._agent, self._private_paths = agent, private_paths
        self._own_ids = FileOwner(os.geteuid(), os.getegid(), tuple(os.getgroups()))
        self._accounts: dict[str, tuple[float, Account]] = {}  # With their expiry times.
        self._lock = threading.Lock()  # Of the next three.
        self._start_times_s: dict[int, float] = {}  # Of the running lookups, by query id.
        self._busy_counts: Counter[str] = Counter()  # By user.
        self._idle_count = 0
        self._is_ended = threading.Event()

    def serve_queries(self, agent_pid: int) -> None:
        """A thread that changes its ids loses its parent-death signal, so this one makes no lookup."""
        linux.bind_to_parent(agent_pid)
        with self._lock:
            self._start_thread()
        self._is_ended.wait()

    def _start_thread(self) -> None:
        _thread.start_new_thread(exit_on_error, (self._receive_queries,))
        self._idle_count += 1

    def _receive_queries(self) -> None:
        # Only the written pages of the buffer take memory.
        with (
            contextlib.suppress(ConnectionError),
            mmap.mmap(-1, _MAX_QUERY_BYTES, mmap.MAP_PRIVATE) as buffer,
        ):
            while byte_count := self._agent.recv_into(buffer):
                query = msgspec.msgpack.decode(buffer[:byte_count], type=ProgramQuery)
                if self._begin_lookup(query) and not self._answer_query(query):
                    return
        self._is_ended.set()

    def _begin_lookup(self, query: ProgramQuery) -> bool:
        """Return False if `query` is dropped."""
        with self._lock:
            now_s = time.monotonic()
            is_running = now_s < self._start_times_s.get(query.id, -math.inf) + REPEAT_INTERVAL_S
            if is_running or self._busy_counts[query.user] >= MAX_USER_THREAD_COUNT:
                return False
            self._start_times_s[query.id] = now_s
            self._idle_count -= 1
            self._busy_counts[query.user] += 1
            if not self._idle_count:
                # At the account's process limit, the next query waits for this thread.
                with contextlib.suppress(RuntimeError):
                    self._start_thread()
        return True

    def _answer_query(self, query: ProgramQuery) -> bool:
        """Return whether this thread is needed for further queries."""
        expiry_time_s, account = self._accounts.get(query.user, (0.0, None))
        if account is None or account.error or time.monotonic() >= expiry_time_s:
            account = Account(query.user)
            self._accounts[query.user] = (time.monotonic() + ACCOUNT_CACHE_S, account)
        libraries: list[str] = []
        try:
            error = account.error or _look_up_program(query, account, self._private_paths, libraries) or ""
        except (OSError, ValueError) as cause:
            error = f"the lookup of program={query.program!r} has failed: {cause}"
        if account.file_owner is not None:
            _set_file_ids(self._own_ids)
        with self._lock:
            self._start_times_s.pop(query.id, None)
            is_needed = self._idle_count < _MAX_IDLE_THREAD_COUNT
            self._idle_count += is_needed
            self._busy_counts[query.user] -= 1
        error = error[:MAX_ERROR_LENGTH].encode(errors="replace").decode()
        answer = (ProgramAnswer(query.id, error), any(_MPI_LIBRARY_PREFIX in name for name in libraries))
        self._agent.send(msgspec.msgpack.encode(answer), socket.MSG_NOSIGNAL)
        return is_needed


def _set_file_ids(owner: FileOwner) -> None:
    linux.set_thread_groups(owner.group_ids)
    linux.set_file_system_ids(owner.user_id, owner.group_id)


def _look_up_program(
    query: ProgramQuery, account: Account, private_paths: PrivatePaths, libraries: list[str]
) -> str | None:
    """Extend `libraries` by the program's. The calling thread gets the file permissions of `account`."""
    if owner := account.file_owner:
        _set_file_ids(owner)
    directory = query.working_directory

    def explain_binary(path: str) -> str | None:
        if query.loader_variables is None:
            return None
        return explain_missing_library(path, directory, query.loader_variables, libraries.extend)

    search_path = account.base_environment["PATH"] if query.search_path is None else query.search_path
    return (
        private_paths.explain_private_path("working_directory", directory)
        or private_paths.explain_private_argument(
            query.path_arguments, directory, lambda entry: os.path.lexists(os.path.join(*entry))
        )
        or explain_missing_program(query.program, directory, search_path, explain_binary)
        or (query.image_path and _explain_image(os.path.join(directory, query.image_path), private_paths))
    )


def _explain_image(path: str, private_paths: PrivatePaths) -> str | None:
    if error := private_paths.explain_private_path("container", path):
        return error
    try:
        if stat.S_ISREG(os.stat(path).st_mode):
            os.close(os.open(path, os.O_RDONLY))
    except (FileNotFoundError, NotADirectoryError, PermissionError) as cause:
        return f"container={path!r} cannot be read: {cause.strerror}"
    return None
