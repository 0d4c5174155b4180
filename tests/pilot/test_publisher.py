"""The pilot's side of result directories, with the publisher process's requests handled in this process."""

import asyncio
import errno
import os
import pwd
import signal
import subprocess

import pytest

from nodelease.pilot.dispatch.free_slots import create_launch
from nodelease.pilot.log.values import load_value, store_value
from nodelease.pilot.publisher import LIST_NAME, Publisher
from nodelease.pilot.queue.entries import TaskStatus
from nodelease.pilot.queue.records import Admitted, Ended, Placed, Purged
from nodelease.pilot.queue.selections import purge_tasks
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.attempts import AttemptId, Authority, Outcome
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.tasks import Submission, TaskSelection, TaskSpec
from nodelease.results import publisher_process
from nodelease.results.directories import STAGING_VARIABLE, wrap_command
from nodelease.results.publisher import handle_request
from nodelease.results.publisher_process import PublisherProcess
from tests.pilot.harness import Harness


class MemoryStore(dict):
    async def read_value(self, name):
        return self.get(name)

    async def write_value(self, name, value):
        self[name] = value

    async def write_batch(self, records):
        pass


class InProcessPublisher:
    async def send_request(self, staging_directory, request):
        return handle_request(request)


def append_success(queue, staging_directory, *, is_version_3=False):
    task_id, spec = (
        queue.next_id,
        TaskSpec(command=("true",), environment={STAGING_VARIABLE: staging_directory}),
    )
    os.makedirs(f"{staging_directory}/{task_id}.1")
    append_tasks(queue, Submission(key=str(task_id), tasks=[spec]))
    queue.append(Admitted(task_id))
    queue.append(Placed(task_id, "node", 1))
    record = Ended(Outcome(AttemptId(task_id, 1), 1, "exited", 0, 1.0))
    if is_version_3:  # That log format has the success before its publication.
        queue.replay([record])
    else:
        queue.append(record)


def fail_listing(path):
    raise OSError(errno.ESTALE, os.strerror(errno.ESTALE), path)


@pytest.fixture
def recovered_pilot(tmp_path, monkeypatch):
    """Task 1 has succeeded and is still staged, and the new incarnation could not list its directory."""
    queue, store, staging_directory = TaskQueue(), MemoryStore(), str(tmp_path / "out/.attempts-p")
    append_success(queue, staging_directory, is_version_3=True)
    queue.take_records()
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    asyncio.run(store_value(store, LIST_NAME, [staging_directory]))
    with monkeypatch.context() as patch:
        patch.setattr(os, "listdir", fail_listing)
        asyncio.run(publisher.recover())
    return publisher, queue, store


def test_failed_listing_holds_dependents_of_earlier_successes_until_their_purge(recovered_pilot, tmp_path):
    publisher, queue, store = recovered_pilot
    assert "cannot list" in queue.publication_error
    append_success(queue, str(tmp_path / "other/.attempts-p"))
    asyncio.run(publisher.write_batch(queue.take_records()))
    assert str(tmp_path / "out/.attempts-p") in asyncio.run(load_value(store, LIST_NAME, list[str]))
    asyncio.run(publisher.publish_new_attempts())
    assert queue.get_state(2) == "succeeded"
    assert [queue.find_unpublished_task([(task_id, task_id)]) for task_id in (1, 2)] == [1, None]
    queue.append(Purged([(1, 1)]))
    assert queue.find_unpublished_task([(1, 2)]) is None


def test_failed_listing_is_retried_and_publishes_only_after_a_commit(recovered_pilot, tmp_path):
    publisher, queue, _ = recovered_pilot
    append_success(queue, str(tmp_path / "out/.attempts-p"), is_version_3=True)
    names_at_commit = []

    async def wait_for_commit():
        names_at_commit.append(os.listdir(tmp_path / "out"))

    asyncio.run(publisher.retry_publications(wait_for_commit))
    assert names_at_commit == [[".attempts-p"]]
    assert sorted(os.listdir(tmp_path / "out")) == [".attempts-p", "1", "2"]
    assert queue.find_unpublished_task([(1, 2)]) is None


def test_purge_waits_for_the_commit_of_a_result_without_output_files(tmp_path):
    queue, batches = TaskQueue(), []
    append_success(queue, str(tmp_path / ".attempts-p"))
    queue.append(Ended(queue.tasks[1].history[-1].outcome))

    async def commit_results(paths):
        batches.append(queue.take_records())

    asyncio.run(purge_tasks(queue, TaskSelection(), commit_results))
    assert [type(batch[-1]) for batch in (*batches, queue.take_records())] == [Ended, Purged]


def test_hung_directory_delays_no_other_and_is_published_once_it_answers(tmp_path, monkeypatch):
    queue, store = TaskQueue(), MemoryStore()
    process = PublisherProcess(pwd.getpwuid(os.getuid()).pw_name)
    publisher = Publisher(store, store, queue, "p-a", process)

    async def publish_success(name):
        append_success(queue, str(tmp_path / name / ".attempts-p"))
        await publisher.write_batch(queue.take_records())
        await publisher.publish_new_attempts()

    async def run():
        await publish_success("a")
        hung_process = process._process
        hung_process.send_signal(signal.SIGSTOP)
        try:
            with monkeypatch.context() as patch:
                patch.setattr(publisher_process, "REPLY_TIMEOUT_S", 0.1)
                await publish_success("a")
            for name in ("a", "b"):
                await publish_success(name)
            assert (list(queue.staging_errors), os.path.isdir(tmp_path / "b/4")) == ([2, 3], True)
            assert "has not answered" in queue.staging_errors[2]
        finally:
            hung_process.send_signal(signal.SIGCONT)
        await hung_process.wait()
        await publisher.retry_publications(None)
        await process._take_process().wait()

    monkeypatch.setattr(publisher_process, "REPLY_TIMEOUT_S", 120)
    asyncio.run(run())
    assert (queue.staging_errors, sorted(os.listdir(tmp_path / "a"))[1:]) == ({}, ["1", "2", "3"])


def test_wrapper_for_older_agents_moves_no_result_after_a_restore(tmp_path):
    spec = TaskSpec(
        command=wrap_command(("true",)), environment={STAGING_VARIABLE: f"{tmp_path}/.attempts-p"}
    )
    harness = Harness()
    harness.submit(spec)
    harness.counter += 1 << GENERATION_SHIFT
    harness.start_incarnation()
    harness.submit(spec)
    harness.start_incarnation()
    exit_codes = []
    for task_id in (1, harness.queue.next_id - 1):
        (tmp_path / str(task_id)).mkdir()
        task = TaskStatus(task_id, harness.queue.get_entry(task_id))
        command = create_launch(Authority(7, b"", 1, 1), task, harness.queue, "node", "p-a").command
        variables = {"NODELEASE_TASK_ID": str(task_id), "NODELEASE_ATTEMPT": "1", "NODELEASE_EPOCH": "7"}
        exit_codes.append(
            subprocess.run(command.argv, env=os.environ | command.environment | variables).returncode
        )
    assert exit_codes == [127, 127]
    assert sorted(os.listdir(tmp_path)) == ["1", str(harness.queue.next_id - 1)]


@pytest.mark.parametrize("is_mounted", [True, False])
def test_unpublished_success_of_version_3_is_published_once_the_mount_is_present(tmp_path, is_mounted):
    queue, store, staging_directory = TaskQueue(), MemoryStore(), str(tmp_path / "out/.attempts-p")
    append_success(queue, staging_directory, is_version_3=True)
    asyncio.run(store_value(store, LIST_NAME, [staging_directory]))
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    directory = (tmp_path / "out").rename(tmp_path / ("out" if is_mounted else "unmounted"))
    asyncio.run(publisher.recover())
    asyncio.run(publisher.retry_publications(None))
    assert queue.find_unpublished_task([(1, 1)]) is None  # The user may have deleted the directory.
    assert (asyncio.run(store.read_value(LIST_NAME)) is None) == is_mounted
    directory.rename(tmp_path / "out")
    asyncio.run(publisher.retry_publications(None))
    assert (tmp_path / "out/1").is_dir() and asyncio.run(store.read_value(LIST_NAME)) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.4.0 recorded no files for a lost attempt")
def test_purge_deletes_the_output_of_a_lost_attempt_of_version_3():
    queue, deleted_paths = TaskQueue(), []
    append_tasks(queue, Submission(key="1", tasks=[TaskSpec(command=("true",))]))
    for attempt, kind, exit_code in ((1, "lost", None), (2, "exited", 0)):
        queue.append(Admitted(1))
        queue.append(Placed(1, "node", 1))
        queue.append(Ended(Outcome(AttemptId(1, attempt), 1, kind, exit_code, 1.0)))

    async def delete_outputs(paths):
        deleted_paths.extend(paths)

    asyncio.run(purge_tasks(queue, TaskSelection(), delete_outputs))
    assert deleted_paths


def test_failed_listing_does_not_hold_dependents_of_other_directories(tmp_path):
    queue, store = TaskQueue(), MemoryStore()
    directories = [str(tmp_path / name / ".attempts-p") for name in ("unreadable", "readable")]
    for directory in directories:
        append_success(queue, directory, is_version_3=True)
    (tmp_path / "unreadable").rename(tmp_path / "moved")
    (tmp_path / "unreadable").symlink_to("unreadable")  # ELOOP, also for root.
    asyncio.run(store_value(store, LIST_NAME, directories))
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    asyncio.run(publisher.recover())
    asyncio.run(publisher.retry_publications(lambda: asyncio.sleep(0)))
    assert [queue.find_unpublished_task([(task_id, task_id)]) for task_id in (1, 2)] == [1, None]
    (tmp_path / "unreadable").unlink()
    asyncio.run(publisher.retry_publications(lambda: asyncio.sleep(0)))
    assert queue.find_unpublished_task([(1, 2)]) is None
