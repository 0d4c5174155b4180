import asyncio
import os

import pytest

from nodelease.pilot.queue.submissions import append_tasks
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.restored_results import ResultRestorer
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.result_directories import QUEUE_ATTRIBUTE, STAGING_VARIABLE
from tests.pilot.test_publisher import InProcessPublisher, MemoryStore

UNKNOWN_ORIGIN = pytest.mark.xfail(strict=True, reason="only an extended attribute proves a result's origin")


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
        try:
            os.setxattr(tmp_path / "1", QUEUE_ATTRIBUTE, attribute)
        except OSError:
            pytest.skip("tmp_path has no extended attributes")
    asyncio.run(ResultRestorer(queue, "p-a", MemoryStore(), InProcessPublisher()).restore_results(7))
    assert (tmp_path / ".attempts-p/before-restore-1.7").exists() == is_moved != (tmp_path / "1").exists()
