import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from msgspec.structs import replace

from nodelease.pilot.queue.records import Restored
from nodelease.pilot.task_service import TaskService
from nodelease.protocol.attempts import Output
from nodelease.protocol.identifiers import GENERATION_SHIFT
from tests.pilot.harness import Harness, create_task


def test_restored_task_reports_its_deleted_output_file(tmp_path):
    harness = Harness(node_count=1, slots=1)
    harness.submit(create_task(1))
    harness.grant()
    harness.run_for(5)
    (path := tmp_path / "tasks/queue/1.stderr").parent.mkdir(parents=True)
    path.write_bytes(b"output")
    [record] = (status := harness.queue.tasks[1]).history
    status.history = (replace(record, outcome=replace(record.outcome, stderr=Output(path=str(path)))),)
    harness.queue.append(Restored(1 << GENERATION_SHIFT))
    pilot = SimpleNamespace(get_dispatcher=lambda: harness.dispatcher, wait_for_commit=AsyncMock())
    service = TaskService(SimpleNamespace(scheduler=[], output_directory=str(tmp_path)), pilot, None)
    assert asyncio.run(service.explain_task(1)).reason is None
    path.unlink()
    task = asyncio.run(service.explain_task(1))
    assert task.state == "succeeded" and f"cannot read the output file {path}" in task.reason
