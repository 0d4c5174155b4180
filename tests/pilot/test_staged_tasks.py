"""A task with a result directory stays `running` until that directory is published and synced."""

import asyncio
import errno
import os
import pwd
from unittest.mock import Mock

import msgspec
import pytest

from nodelease.pilot import views
from nodelease.pilot.dispatch.free_slots import create_launch
from nodelease.pilot.dispatch.node_health import NodeHealth
from nodelease.pilot.publisher import Publisher
from nodelease.pilot.queue.records import Admitted, Cancelled, Purged
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.attempts import AttemptId, Authority, Outcome
from nodelease.protocol.errors import NotFoundError
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.results.directories import format_marker_suffix, publish_attempt
from nodelease.results.publication import PublicationRequest
from nodelease.results.publisher_process import PublisherProcess
from tests.pilot.test_publisher import (
    InProcessPublisher,
    MemoryStore,
    append_success,
    append_tasks,
    fail_listing,
)


@pytest.fixture
def staged_pilot(tmp_path):
    queue, store = TaskQueue(), MemoryStore()
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    append_success(queue, str(tmp_path / "out/.attempts-p"))
    asyncio.run(publisher.write_batch(records := queue.take_records()))
    return publisher, queue, records


def test_commit_precedes_the_publication_and_the_success_follows_it(staged_pilot, tmp_path):
    publisher, queue, _ = staged_pilot
    queue.append(Purged([(1, 1)]))
    assert (queue.get_state(1), len(queue.finished_ids)) == ("running", 0)
    assert not (tmp_path / "out/1").exists()
    asyncio.run(publisher.publish_new_attempts())
    [task] = asyncio.run(views.list_tasks(queue, 0, 1, "succeeded")).tasks
    assert (task.node, task.attempt_count, (tmp_path / "out/1").exists()) == ("node", 1, True)


def test_successor_without_the_mount_publishes_once_it_returns(staged_pilot, tmp_path):
    (tmp_path / "out").rename(tmp_path / "shared")
    queue, store = TaskQueue(), MemoryStore()
    queue.replay(staged_pilot[2])
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    asyncio.run(publisher.recover())
    asyncio.run(publisher.publish_new_attempts())
    assert "cannot rename" in asyncio.run(views.list_tasks(queue, 0, 1, "running")).tasks[0].reason
    (tmp_path / "shared").rename(tmp_path / "out")
    asyncio.run(publisher.retry_publications(None))
    assert (queue.get_state(1), (tmp_path / "out/1").exists()) == ("succeeded", True)


@pytest.mark.parametrize("failing_name", [".nodelease-result.tmp", "1.1", "out"])
def test_failed_sync_is_repeated_before_the_success(staged_pilot, tmp_path, monkeypatch, failing_name):
    def fail_sync(descriptor):
        if os.readlink(f"/proc/self/fd/{descriptor}").endswith(f"/{failing_name}"):
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    publisher, queue, _ = staged_pilot
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_sync)
        asyncio.run(publisher.publish_new_attempts())
    assert queue.get_state(1) == "running" and "Input/output error" in queue.staging_errors[1]
    assert (tmp_path / "out/1").exists() == (failing_name == "out")
    asyncio.run(publisher.retry_publications(None))
    assert (queue.get_state(1), queue.staging_errors) == ("succeeded", {})


@pytest.mark.parametrize("expected_state", ["failed", "cancelled"])
def test_missing_result_ends_at_its_timeout_or_by_a_cancel(
    staged_pilot, tmp_path, monkeypatch, expected_state
):
    publisher, queue, _ = staged_pilot
    (tmp_path / "out/.attempts-p/1.1").rmdir()
    asyncio.run(publisher.publish_new_attempts())
    assert queue.get_state(1) == "running"
    if expected_state == "failed":
        monkeypatch.setattr("nodelease.pilot.publisher.MISSING_TIMEOUT_S", 0)
    else:
        queue.append(Cancelled([(1, 1)]))
    asyncio.run(publisher.retry_publications(None))
    assert (queue.get_state(1), len(queue.tasks[1].history), queue.counts["running"]) == (
        expected_state,
        1,
        0,
    )


def test_reply_after_the_timeout_counts(tmp_path, monkeypatch):
    async def publish_slowly():
        await publisher.write_batch(queue.take_records())
        await publisher.publish_new_attempts()
        assert "has not answered" in queue.staging_errors[1]
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})
        await process._hung_processes[staging_directory].wait()
        await publisher.retry_publications(None)

    monkeypatch.setattr("nodelease.results.publisher_process.REPLY_TIMEOUT_S", 0)
    queue, store, staging_directory = TaskQueue(), MemoryStore(), str(tmp_path / ".attempts-p")
    process = PublisherProcess(pwd.getpwuid(os.getuid()).pw_name)
    publisher = Publisher(store, store, queue, "p-a", process)
    append_success(queue, staging_directory)
    asyncio.run(publish_slowly())
    assert queue.get_state(1) == "succeeded"


def test_successor_revalidates_an_old_result_on_the_node_that_wrote_it(staged_pilot, tmp_path):
    publisher, queue, records = staged_pilot
    for _ in range(256):
        append_success(queue, str(tmp_path / "out/.attempts-p"))
    asyncio.run(publisher.write_batch(batch := queue.take_records()))
    asyncio.run(publisher.publish_new_attempts())
    successor_queue = TaskQueue()
    successor_queue.replay(records + batch + queue.take_records())
    append_tasks(successor_queue, Submission(key="k", tasks=[TaskSpec(command=("true",), after=(1,))]))
    successor_queue.append(Admitted(258))
    launch = create_launch(
        Authority(1, b"", 1, 1), successor_queue.tasks[258], successor_queue, "node", "p-a"
    )
    assert (launch.stale_directories, launch.optional_directories) == ((f"{tmp_path}/out/1",), ())


def test_refused_rename_fails_the_attempt_at_the_timeout(staged_pilot, tmp_path, monkeypatch):
    publisher, queue, _ = staged_pilot
    (tmp_path / "out/1/other").mkdir(parents=True)
    asyncio.run(publisher.publish_new_attempts())
    assert queue.get_state(1) == "running"
    monkeypatch.setattr("nodelease.pilot.publisher.MISSING_TIMEOUT_S", 0)
    asyncio.run(publisher.retry_publications(None))
    assert queue.get_state(1) == "failed"
    assert b"File exists" in queue.tasks[1].history[-1].outcome.stderr.inline


def test_successor_without_the_mount_cancels_no_task_that_may_be_published(staged_pilot, tmp_path):
    publisher, _, records = staged_pilot
    asyncio.run(publisher.publish_new_attempts())  # Its `Ended` is not committed.
    (tmp_path / "out").rename(tmp_path / "shared")
    queue, store = TaskQueue(), MemoryStore()
    queue.replay(records)
    successor = Publisher(store, store, queue, "p-a", InProcessPublisher())
    asyncio.run(successor.recover())
    queue.append(Cancelled([(1, 1)]))
    asyncio.run(successor.publish_new_attempts())
    (tmp_path / "shared").rename(tmp_path / "out")
    asyncio.run(successor.retry_publications(None))
    assert queue.get_state(1) == "succeeded"


def test_failed_listing_holds_no_dependent_of_a_published_success(staged_pilot, monkeypatch):
    publisher, queue, records = staged_pilot
    asyncio.run(publisher.publish_new_attempts())
    successor_queue, store = TaskQueue(), publisher._storage
    successor_queue.replay(records + queue.take_records())
    with monkeypatch.context() as patch:
        patch.setattr(os, "listdir", fail_listing)
        asyncio.run(Publisher(store, store, successor_queue, "p-a", InProcessPublisher()).recover())
    assert successor_queue.find_unpublished_task([(1, 1)]) is None


def test_existing_result_counts_as_published_only_with_the_marker_of_the_attempt(tmp_path):
    (tmp_path / "1").mkdir()
    (staging_directory := tmp_path / ".attempts-p").mkdir()
    (staging_directory / f"1.1{format_marker_suffix('p-a', 6)}").touch()
    assert not publish_attempt(str(staging_directory), 1, 1, marker_suffix=format_marker_suffix("p-a", 6))
    for queue_id, epoch in (("p-a", 7), ("p-b", 6)):
        with pytest.raises(NotFoundError):
            publish_attempt(str(staging_directory), 1, 1, marker_suffix=format_marker_suffix(queue_id, epoch))


def test_publisher_decodes_the_request_of_a_pilot_from_before_an_upgrade():
    request = msgspec.json.decode(b'{"attempts": [["/out", 1, 2]]}', type=PublicationRequest)
    assert request.attempts == [("/out", 1, 2, None, "", "")]


def test_missing_result_is_a_failure_of_its_node(staged_pilot, tmp_path):
    publisher, queue, _ = staged_pilot
    health, task = NodeHealth(), queue.unfinished_tasks[1]
    publisher._get_health = lambda: health
    health.record_start("node", task, 0.0)
    outcome = Outcome(AttemptId(1, 1), 1, "exited", 0, 1.0, marker_suffix="-epoch1")
    health.record_outcome(Mock(record=Mock(node="node")), Mock(task=task, started_at_s=0.0), outcome, 1.0)
    (tmp_path / "out/.attempts-p/1.1").rmdir()
    asyncio.run(publisher.publish_new_attempts())
    assert health.find_longest_streak("node", task.entry.program).length == 1
