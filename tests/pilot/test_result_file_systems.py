"""Result directories that hang or cannot be read, and a client's publication of a task that still runs."""

import asyncio
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from nodelease.client.result_directories import publish_results
from nodelease.results import publisher_process
from nodelease.results.directories import STAGING_VARIABLE
from nodelease.results.publication import PublicationReply, PublicationRequest, StagedAttempt
from tests.agent.harness import CURRENT_USER


def test_hung_directories_of_one_file_system_delay_no_other_file_system(tmp_path, monkeypatch):
    async def check_directory(path, timeout_s):
        monkeypatch.setattr(publisher_process, "REPLY_TIMEOUT_S", timeout_s)
        return (await pool.send_request(path, PublicationRequest(checked_directory=path))).errors

    async def start_stopped_process(*arguments, **options):
        stopped_processes.append(process := await start_process(*arguments, **options))
        process.send_signal(signal.SIGSTOP)
        return process

    async def run_test():
        try:
            with monkeypatch.context() as patch:
                patch.setattr(asyncio, "create_subprocess_exec", start_stopped_process)
                for index in range(publisher_process.MAX_HUNG_PROCESS_COUNT + 1):
                    assert "has not answered" in (await check_directory(f"/dev/shm/{index}/staging", 0))[0]
            assert await check_directory(f"{tmp_path}/staging", 120) == []
        finally:
            for process in stopped_processes:
                process.kill()
            processes = [each._take_process() for each in pool._processes.values()]
            await asyncio.gather(*(process.wait() for process in stopped_processes + processes if process))

    pool, stopped_processes = publisher_process.PublisherPool(CURRENT_USER), []
    start_process = asyncio.create_subprocess_exec
    asyncio.run(run_test())


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to create a directory of another account")
def test_result_is_published_in_a_directory_that_its_user_cannot_list():
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o1733)
        subprocess.run(["mkdir", "-p", f"{directory}/.attempts-p/1.1"], user="nobody", check=True)
        request = msgspec.json.encode(PublicationRequest([StagedAttempt(f"{directory}/.attempts-p", 1, 1)]))
        output = subprocess.check_output(
            [sys.executable, "-m", "nodelease.agent.publisher", "nobody"], input=request
        )
        reply = msgspec.json.decode(output, type=PublicationReply)
        assert (reply.errors, reply.settled_task_ids, Path(directory, "1").is_dir()) == ([], {1}, True)


@pytest.mark.parametrize(("state", "expected_ids"), [("running", []), ("succeeded", [1])])
def test_client_publishes_no_task_that_can_still_be_cancelled(tmp_path, state, expected_ids):
    async def get_task(_):
        spec = SimpleNamespace(environment={STAGING_VARIABLE: str(tmp_path / ".attempts-p")})
        attempt = SimpleNamespace(attempt=1, outcome="exited", exit_code=0)
        return SimpleNamespace(state=state, spec=spec, attempts=[attempt], original_id=None)

    (tmp_path / ".attempts-p/1.1").mkdir(parents=True)
    assert asyncio.run(publish_results("p", tmp_path, get_task)) == expected_ids
    assert (tmp_path / "1").exists() == bool(expected_ids)


def test_retry_after_a_late_reply_writes_the_receipts_of_the_other_attempts(tmp_path, monkeypatch):
    async def send_request():
        process = publisher_process.PublisherProcess(CURRENT_USER)
        process._late_attempts.add(attempts[0])
        try:
            return await process.send_request(staging_directory, PublicationRequest(attempts, queue_id="q"))
        finally:
            await process._take_process().wait()

    monkeypatch.setattr(publisher_process, "REPLY_TIMEOUT_S", 120)
    staging_directory = str(tmp_path / ".attempts-p")
    attempts = [StagedAttempt(staging_directory, task_id, 1) for task_id in (1, 2)]
    Path(staging_directory, "2.1").mkdir(parents=True)
    assert asyncio.run(send_request()).settled_task_ids == {1, 2}
    assert (tmp_path / "2/.nodelease-result").exists()
