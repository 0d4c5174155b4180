import asyncio
import os

import pytest

from nodelease.pilot.log.values import store_value
from nodelease.pilot.publisher import RECENT_LIST_NAME
from nodelease.pilot.queue.records import Purged, Restored
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.restored_results import ResultRestorer
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.result_directories import QUEUE_ATTRIBUTE, STAGING_VARIABLE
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
