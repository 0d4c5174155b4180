import asyncio
import os
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from nodelease.directory_markers import write_site_id
from nodelease.functions import worker
from nodelease.pilot import output, restored_output, views
from nodelease.pilot.queue.records import Purged, Restored
from nodelease.pilot.task_service import TaskService
from nodelease.protocol.attempts import Output
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.tasks import TaskSelection
from tests.pilot.harness import Harness, create_task


def restore_tasks(output_directory, stream="stderr", **fields):
    """Return the service and the queue of two restored successes, and their output files."""
    harness = Harness(node_count=1, slots=2)
    harness.submit(create_task(1, 2))
    harness.grant()
    harness.run_for(5)
    (directory := output_directory / "tasks/queue").mkdir(parents=True)
    paths = [directory / f"{task_id}.1.{stream}" for task_id in (1, 2)]
    for status, path in zip(harness.queue.tasks.values(), paths, strict=True):
        path.write_bytes(b"output")
        [record] = status.history
        outcome = replace(record.outcome, **{stream: Output(path=str(path))})
        status.history = (replace(record, outcome=outcome),)
        status.entry = replace(status.entry, spec=replace(status.entry.spec, **fields))
    harness.queue.append(Restored(1 << GENERATION_SHIFT))
    pilot = SimpleNamespace(
        get_dispatcher=lambda: harness.dispatcher, wait_for_commit=AsyncMock(), wait_until=AsyncMock()
    )
    config = SimpleNamespace(output_directory=str(output_directory))
    return TaskService(config, pilot, None), harness.queue, paths


@pytest.fixture(autouse=True)
def extend_call_wait(monkeypatch):
    monkeypatch.setattr(restored_output, "CALL_WAIT_S", 60)


def test_restored_task_reports_its_deleted_output_file(tmp_path):
    service, _, (path, _) = restore_tasks(tmp_path)
    assert asyncio.run(service.explain_task(1)).reason is None
    path.unlink()
    task = asyncio.run(service.explain_task(1))
    assert task.state == "succeeded" and f"cannot read the output file {path}" in task.reason


def count_incomplete_outputs(service, task_id=None):
    if task_id is None:
        return asyncio.run(service.wait_for_tasks(0)).incomplete_output_count
    selection = TaskSelection(id_ranges=[(task_id, task_id)])
    return asyncio.run(service.wait_for_selection(selection, 0)).incomplete_output_count


def test_wait_and_list_report_a_deleted_output_file_until_the_purge(tmp_path):
    service, queue, (path, _) = restore_tasks(tmp_path)
    path.unlink()
    assert [count_incomplete_outputs(service, task_id) for task_id in (1, 2)] == [1, 0]
    assert count_incomplete_outputs(service) == 1
    first, second = asyncio.run(views.list_tasks(queue, 0, 2, None)).tasks
    assert "its output is incomplete" in first.reason and second.reason is None
    queue.append(Purged([(1, 1)]))
    assert count_incomplete_outputs(service) == 0


@pytest.mark.parametrize(("stream", "expected_count"), [("stdout", 0), ("stderr", 1)])
def test_value_that_a_function_client_has_deleted_is_no_loss(tmp_path, stream, expected_count):
    service, _, (path, _) = restore_tasks(tmp_path, stream, command=("python", "-m", worker.__name__))
    path.unlink()
    assert count_incomplete_outputs(service, 1) == expected_count


def test_missing_mount_is_no_loss(tmp_path):
    service, _, _ = restore_tasks(tmp_path / "output")
    (tmp_path / "output/tasks").rename(tmp_path / "hidden")
    assert count_incomplete_outputs(service) == 0
    write_site_id([tmp_path / "output"])
    assert count_incomplete_outputs(service) == 2


def test_hung_output_directory_delays_a_wait_only_at_first(tmp_path, monkeypatch):
    service, _, _ = restore_tasks(tmp_path)
    release, times_s = threading.Event(), [0.0]
    monkeypatch.setattr(restored_output, "CALL_WAIT_S", 0.01)
    monkeypatch.setattr(restored_output, "read_clock_s", lambda: times_s[-1])
    hung_os = SimpleNamespace(listdir=lambda path: release.wait() and os.listdir(path))
    monkeypatch.setattr(output, "os", hung_os)

    async def wait_twice():
        with pytest.raises(UnavailableError):
            await service.wait_for_tasks(0)
        times_s.append(restored_output.SCAN_WAIT_S)
        return await service.wait_for_tasks(0)

    assert asyncio.run(wait_twice()).counts["succeeded"] == 2
    release.set()
