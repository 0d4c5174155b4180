import asyncio
import os

import pytest

from nodelease.pilot import restored_results
from nodelease.pilot.log.values import store_value
from nodelease.pilot.publisher import RECENT_LIST_NAME
from nodelease.pilot.queue.records import Purged, Restored
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.restored_results import ResultRestorer
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.publication import PublicationReply
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.result_directories import QUEUE_ATTRIBUTE, STAGING_VARIABLE
from nodelease.store.writer import FencedError
from tests.pilot.test_publisher import InProcessPublisher, MemoryStore, append_success

UNKNOWN_ORIGIN = pytest.mark.xfail(strict=True, reason="only an extended attribute proves a result's origin")
UNKNOWN_DIRECTORY = pytest.mark.xfail(strict=True, reason="a purge deletes the result directory's path")


def set_queue_attribute(path, value):
    try:
        os.setxattr(path, QUEUE_ATTRIBUTE, value)
    except OSError:
        pytest.skip("tmp_path has no extended attributes")


@pytest.mark.parametrize(
    ("attribute", "is_moved"),
    [(b"p-a", True), (b"p-b", False), pytest.param(None, True, marks=UNKNOWN_ORIGIN)],
)
def test_restore_moves_only_the_queues_own_undone_result(tmp_path, attribute, is_moved):
    queue, environment = TaskQueue(), {STAGING_VARIABLE: str(tmp_path / ".attempts-p")}
    append_tasks(queue, Submission(key="k", tasks=[TaskSpec(command=("true",), environment=environment)]))
    for name in ("1", ".attempts-p"):
        (tmp_path / name).mkdir()
    if attribute:
        set_queue_attribute(tmp_path / "1", attribute)
    asyncio.run(ResultRestorer(queue, "p-a", MemoryStore(), InProcessPublisher()).restore_results(7))
    assert (tmp_path / ".attempts-p/before-restore-1.7").exists() == is_moved != (tmp_path / "1").exists()


@pytest.mark.parametrize(
    ("backup_generation", "is_recent", "is_moved"),
    [(0, True, True), (1, True, False), pytest.param(0, False, True, marks=UNKNOWN_DIRECTORY)],
)
def test_purged_result_returns_if_displaced_after_backup(tmp_path, backup_generation, is_recent, is_moved):
    queue, store, staging_path = TaskQueue(), MemoryStore(), tmp_path / ".attempts-p"
    displaced_path = staging_path / f"before-restore-1.{1 << GENERATION_SHIFT}"
    displaced_path.mkdir(parents=True)
    set_queue_attribute(displaced_path, b"p-a")
    append_success(queue, str(staging_path), is_version_3=True)
    queue.append(Purged([(1, 1)]))
    queue.append(Restored(backup_generation << GENERATION_SHIFT))
    assert queue.get_state(1) is None
    asyncio.run(store_value(store, RECENT_LIST_NAME, [str(staging_path)] if is_recent else []))
    restorer = ResultRestorer(queue, "p-a", store, InProcessPublisher())
    asyncio.run(restorer.restore_results(2 << GENERATION_SHIFT))
    assert (tmp_path / "1").exists() == is_moved != displaced_path.exists()


class FailingPublisher(InProcessPublisher):
    """Answers with an error to the requests for which `is_failing(directory, request_index)` is true."""

    def __init__(self, is_failing):
        self.is_failing, self.request_count = is_failing, 0

    async def send_request(self, staging_directory, request):
        self.request_count += 1
        if self.is_failing(staging_directory, self.request_count - 1):
            return PublicationReply(errors=["Input/output error"])
        return await super().send_request(staging_directory, request)


def append_undone_task(queue, directory):
    """Return the path of the result that the new task has published after the backup."""
    result_path, staging_path = directory / str(queue.next_id), directory / ".attempts-p"
    spec = TaskSpec(command=("true",), environment={STAGING_VARIABLE: str(staging_path)})
    append_tasks(queue, Submission(key=str(queue.next_id), tasks=[spec]))
    for path in (result_path, staging_path):
        path.mkdir(parents=True)
    set_queue_attribute(result_path, b"p-a")
    return result_path


@pytest.mark.parametrize("failing_index", [0, 1, 2])  # The listing, the inspection and the move.
def test_restore_retries_a_directory_that_fails(tmp_path, monkeypatch, failing_index):
    monkeypatch.setattr(restored_results, "RETRY_INTERVAL_S", 0.01)
    result_path = append_undone_task(queue := TaskQueue(), tmp_path)
    process = FailingPublisher(lambda _, index: index == failing_index)
    asyncio.run(ResultRestorer(queue, "p-a", MemoryStore(), process).restore_results(7))
    assert (tmp_path / ".attempts-p/before-restore-1.7").exists()
    assert not result_path.exists()


def test_directory_that_keeps_failing_does_not_stop_the_restore(tmp_path, monkeypatch):
    monkeypatch.setattr(restored_results, "RETRY_INTERVAL_S", 0.01)
    monkeypatch.setattr(restored_results, "RETRY_DURATION_S", 0.05)
    queue = TaskQueue()
    result_paths = [append_undone_task(queue, tmp_path / name) for name in ("failing", "healthy")]
    process = FailingPublisher(lambda directory, _: directory.endswith("/failing/.attempts-p"))
    asyncio.run(ResultRestorer(queue, "p-a", MemoryStore(), process).restore_results(7))
    assert [path.exists() for path in result_paths] == [True, False]


def test_replaced_incarnation_does_not_retry_a_move(tmp_path):
    class FencedStore(MemoryStore):
        async def write_value(self, name, value):
            raise FencedError("another incarnation has the queue")

    result_path = append_undone_task(queue := TaskQueue(), tmp_path)
    with pytest.raises(FencedError):
        asyncio.run(ResultRestorer(queue, "p-a", FencedStore(), InProcessPublisher()).restore_results(7))
    assert result_path.exists()
