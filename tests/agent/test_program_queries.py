"""The agent's lookups of programs, in one child process."""

import _thread
import asyncio
import errno
import itertools
import os
import pwd
import shutil
import signal
import socket
import tempfile
import threading
from unittest.mock import Mock

import pytest

from nodelease.agent import program_queries
from nodelease.agent.account import Account
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.protocol.node import ProgramAnswer, ProgramQuery

USER = pwd.getpwuid(os.geteuid()).pw_name
NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def run_with_queries(monkeypatch):
    """Return a function that runs a coroutine function of `start_lookup`, `get_answer` and the children."""
    pids, fork = [], program_queries.fork_detached_child
    monkeypatch.setattr(program_queries, "HUNG_LOOKUP_S", 60)
    monkeypatch.setattr(program_queries, "fork_detached_child", lambda *a: pids.append(fork(*a)) or pids[-1])

    async def run_function(function):
        answers = asyncio.Queue()
        queries = program_queries.ProgramQueries(answers.put_nowait, PrivatePaths())
        async with asyncio.timeout(60):
            try:
                await function(queries.start_lookup, answers.get, pids)
            finally:
                queries._socket.shutdown(socket.SHUT_RDWR)
                while os.path.exists(f"/proc/{pids[-1]}"):
                    await asyncio.sleep(0.01)

    return lambda function: asyncio.run(run_function(function))


def test_one_child_answers_all_queries_and_is_replaced_after_its_death(run_with_queries):
    async def check_queries(start_lookup, get_answer, pids):
        for query_id in range(50):
            start_lookup(
                ProgramQuery(
                    query_id, USER, "true" if query_id % 2 else "/absent", "/", None, loader_variables={}
                )
            )
        answers = [await get_answer() for _ in range(50)]
        assert sorted(answer.query_id for answer in answers if answer.error) == list(range(0, 50, 2))
        (pid,) = pids
        os.kill(pid, signal.SIGKILL)
        while os.path.exists(f"/proc/{pid}"):
            await asyncio.sleep(0.01)
        start_lookup(ProgramQuery(50, USER, "true", "/", None, loader_variables={}))
        assert (await get_answer()).error == ""

    run_with_queries(check_queries)


def test_sequential_queries_reuse_their_threads(run_with_queries, monkeypatch):
    monkeypatch.setattr(program_queries, "explain_missing_program", lambda *_: str(threading.get_native_id()))

    async def check_queries(start_lookup, get_answer, _):
        thread_ids = set()
        for query_id in range(10):
            start_lookup(ProgramQuery(query_id, USER, "true", "/", None))
            thread_ids.add((await get_answer()).error)
        assert len(thread_ids) <= 2

    run_with_queries(check_queries)


def test_hung_lookup_is_reported_and_delays_no_other(run_with_queries, monkeypatch, tmp_path):
    os.mkfifo(path := tmp_path / "fifo")
    monkeypatch.setattr(
        program_queries, "explain_missing_program", lambda name, *_: name == "hung" and path.read_text()
    )

    async def check_queries(start_lookup, get_answer, _):
        start_lookup(ProgramQuery(1, USER, "true", "/", None))
        assert (await get_answer()).error == ""
        with monkeypatch.context() as patch:
            patch.setattr(program_queries, "HUNG_LOOKUP_S", 0)
            start_lookup(ProgramQuery(2, USER, "hung", "/", None))
        assert (await get_answer()).is_pending
        start_lookup(ProgramQuery(3, USER, "true", "/", None))
        assert (await get_answer()).query_id == 3
        path.write_text("")
        answer = await get_answer()
        assert (answer.query_id, answer.error, answer.is_pending) == (2, "", False)

    run_with_queries(check_queries)


def test_hung_lookups_of_one_user_leave_threads_for_another(run_with_queries, monkeypatch):
    monkeypatch.setattr(program_queries, "Account", lambda _: Account(USER))
    monkeypatch.setattr(
        program_queries,
        "explain_missing_program",
        lambda name, *_: name == "hung" and threading.Event().wait(),
    )

    async def check_queries(start_lookup, get_answer, _):
        for query_id in range(0, 600, 2):
            start_lookup(ProgramQuery(query_id, "first", "hung", "/", None))
            start_lookup(ProgramQuery(query_id + 1, "second", "true", "/", None))
            assert await get_answer() == ProgramAnswer(query_id + 1, "")

    run_with_queries(check_queries)


def test_lookups_are_answered_at_the_process_limit(run_with_queries, monkeypatch):
    start_thread, counter = _thread.start_new_thread, itertools.count()

    def start_first_thread_only(*arguments):
        if next(counter):
            raise RuntimeError("can't start new thread")
        start_thread(*arguments)

    monkeypatch.setattr(program_queries, "_thread", Mock(start_new_thread=start_first_thread_only))

    async def check_queries(start_lookup, get_answer, _):
        for query_id in range(3):
            start_lookup(ProgramQuery(query_id, USER, "true", "/", None, loader_variables={}))
        assert [await get_answer() for _ in range(3)] == [ProgramAnswer(index, "") for index in range(3)]

    run_with_queries(check_queries)


def test_failure_of_the_lookup_process_is_reported_as_such(run_with_queries, monkeypatch):
    monkeypatch.setattr(
        program_queries, "explain_missing_program", lambda name, *_: name == "exit" and os._exit(1)
    )

    async def check_queries(start_lookup, get_answer, _):
        start_lookup(ProgramQuery(1, USER, "exit", "/", None))
        answer = await get_answer()
        assert answer.is_pending and "lookup process has ended" in answer.error
        with monkeypatch.context() as patch:
            patch.setattr(os, "fork", Mock(side_effect=OSError(errno.EAGAIN, "no process")))
            start_lookup(ProgramQuery(2, USER, "true", "/", None))
        answer = await get_answer()
        assert answer.is_pending and "cannot start" in answer.error and "no process" in answer.error
        start_lookup(ProgramQuery(3, USER, "true", "/", None))
        assert await get_answer() == ProgramAnswer(3, "")

    run_with_queries(check_queries)


@NEEDS_ROOT
def test_user_needs_permission_for_the_directory_and_the_program_themselves(run_with_queries):
    async def check_queries(start_lookup, get_answer, _):
        with tempfile.TemporaryDirectory() as directory:
            start_lookup(ProgramQuery(1, "nobody", "true", directory, None))
            assert "cannot enter" in (await get_answer()).error
            os.chmod(directory, 0o755)
            os.chmod(shutil.copy("/bin/true", directory), 0o744)
            start_lookup(ProgramQuery(2, "nobody", "./true", directory, None))
            assert "may not execute" in (await get_answer()).error

    run_with_queries(check_queries)


@NEEDS_ROOT
def test_each_lookup_has_the_permissions_of_its_user(run_with_queries, tmp_path):
    (directory := tmp_path / "private").mkdir(0o750)
    (directory / "program").symlink_to("/bin/true")

    async def check_queries(start_lookup, get_answer, _):
        errors = []
        for index, (user, name) in enumerate(
            [("nobody", "program"), ("root", "program"), ("nobody", "true")]
        ):
            start_lookup(ProgramQuery(index, user, name, "/", f"/usr/bin:{directory}", loader_variables={}))
            errors.append((await get_answer()).error)
        assert errors == ["program='program' is not in PATH", "", ""]
        start_lookup(ProgramQuery(3, "no-such-user", "true", "/", None))
        assert "has no account on this node" in (await get_answer()).error

    run_with_queries(check_queries)
