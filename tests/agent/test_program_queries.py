"""The agent's lookups of programs, in one child process."""

import asyncio
import os
import pwd
import signal
import socket
import threading

import pytest

from nodelease.agent import program_queries
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.protocol.node import ProgramQuery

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
            start_lookup(ProgramQuery(query_id, USER, "true" if query_id % 2 else "/absent", "/", None, ""))
        answers = [await get_answer() for _ in range(50)]
        assert sorted(answer.query_id for answer in answers if answer.error) == list(range(0, 50, 2))
        (pid,) = pids
        os.kill(pid, signal.SIGKILL)
        while os.path.exists(f"/proc/{pid}"):
            await asyncio.sleep(0.01)
        start_lookup(ProgramQuery(50, USER, "true", "/", None, ""))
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


@NEEDS_ROOT
def test_each_lookup_has_the_permissions_of_its_user(run_with_queries, tmp_path):
    (directory := tmp_path / "private").mkdir(0o750)
    (directory / "program").symlink_to("/bin/true")

    async def check_queries(start_lookup, get_answer, _):
        errors = []
        for index, (user, name) in enumerate(
            [("nobody", "program"), ("root", "program"), ("nobody", "true")]
        ):
            start_lookup(ProgramQuery(index, user, name, "/", f"/usr/bin:{directory}", ""))
            errors.append((await get_answer()).error)
        assert errors == ["program='program' is not in PATH", "", ""]
        start_lookup(ProgramQuery(3, "no-such-user", "true", "/", None))
        assert "has no account on this node" in (await get_answer()).error

    run_with_queries(check_queries)
