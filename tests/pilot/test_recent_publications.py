"""Which result directories a task's node is told to revalidate."""

import asyncio
import errno
import os

import pytest

from nodelease.pilot.dispatch.free_slots import create_launch
from nodelease.pilot.publisher import Publisher
from nodelease.pilot.queue import recent_publications
from nodelease.pilot.queue.recent_publications import RETENTION_S
from nodelease.pilot.queue.records import Admitted
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.attempts import Authority
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.results import directories
from tests.pilot.harness import Harness, Node, create_task
from tests.pilot.test_publisher import InProcessPublisher, MemoryStore, append_success, append_tasks


def test_task_gets_the_latest_directories_and_those_of_its_dependencies(monkeypatch):
    monkeypatch.setattr(recent_publications, "LATEST_DIRECTORY_COUNT", 1)
    monkeypatch.setattr(recent_publications, "MAX_DIRECTORY_COUNT", 3)
    harness, directories_by_id, apply_effects = Harness(), {}, Node.apply

    def record_starts(node, effects):
        starts = (effect for effect in effects if hasattr(effect, "stale_directories"))
        directories_by_id.update({start.attempt_id.task_id: start.stale_directories for start in starts})
        apply_effects(node, effects)

    monkeypatch.setattr(Node, "apply", record_starts)
    harness.submit(create_task(1, 4))
    harness.submit(create_task(1, after=(2,)), create_task(1, after=(1, 2, 3)))
    for task_id, name in enumerate("abcd", 1):
        harness.queue.recent_publications.add_tasks(f"/{name}/.attempts-p", task_id, task_id, 0.0)
    harness.grant()
    harness.run_until_finished()
    assert directories_by_id == dict.fromkeys(range(1, 5), ("/d",)) | {5: ("/d", "/b"), 6: ("/d", "/c", "/b")}


def test_publications_outlast_a_failover_until_they_expire(tmp_path, monkeypatch):
    queue, store, records = TaskQueue(), MemoryStore(), []
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    for name, now_s in (("a", 0), ("b", RETENTION_S / 2)):
        monkeypatch.setattr("nodelease.pilot.publisher.read_clock_s", lambda now_s=now_s: now_s)
        append_success(queue, str(tmp_path / name / ".attempts-p"))
        records += (batch := queue.take_records())
        asyncio.run(publisher.write_batch(batch))
    assert queue.recent_publications.list_result_directories([]) == (str(tmp_path / "b"), str(tmp_path / "a"))

    queue = TaskQueue()
    queue.replay(records)
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    asyncio.run(publisher.recover())
    assert str(tmp_path / "a") in queue.recent_publications.list_result_directories([(1, 1)])
    monkeypatch.setattr("nodelease.pilot.publisher.read_clock_s", lambda: 2 * RETENTION_S)
    asyncio.run(publisher.retry_publications(None))
    assert queue.recent_publications.list_result_directories([(1, 2)]) == ()


def test_dependent_gets_the_results_of_its_parents_that_its_own_node_has_written(tmp_path, monkeypatch):
    monkeypatch.setattr("nodelease.pilot.publisher.read_clock_s", lambda: 0.0)
    queue, store = TaskQueue(), MemoryStore()
    for _ in range(3):
        append_success(queue, str(tmp_path / ".attempts-p"))
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    asyncio.run(publisher.write_batch(queue.take_records()))
    asyncio.run(publisher.publish_new_attempts())
    append_tasks(queue, Submission(key="dependent", tasks=[TaskSpec(command=("true",), after=(2, 3))]))
    queue.append(Admitted(4))

    def list_directories(node):
        return create_launch(Authority(1, b"", 1, 1), queue.tasks[4], queue, node, "p-a").stale_directories

    assert list_directories("node") == (str(tmp_path), f"{tmp_path}/2", f"{tmp_path}/3")
    assert all(map(os.path.isdir, list_directories("node")))
    assert list_directories("other") == (str(tmp_path),)


@pytest.mark.parametrize(
    ("error_numbers", "expected_paths", "is_answered"),
    [
        ([errno.ESTALE] * 3, ["/dev/shm"] * 4, True),
        ([errno.ENOENT], ["/dev/shm", "/dev", "/dev/shm"], True),  # That absence may be a cached one.
        ([errno.EACCES], ["/dev/shm"], True),
        ([errno.EIO], ["/dev/shm"], False),
    ],
)
def test_stale_directory_is_opened_again(monkeypatch, error_numbers, expected_paths, is_answered):
    paths, open_file = [], os.open

    def fail_first_calls(path, flags):
        paths.append(path)
        if len(paths) <= len(error_numbers):
            raise OSError(error_numbers[len(paths) - 1], "planted")
        return open_file(path, flags)

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", fail_first_calls)
        result = directories.revalidate_directories(["/dev/shm"], 600)
    assert (paths, result) == (expected_paths, is_answered)
