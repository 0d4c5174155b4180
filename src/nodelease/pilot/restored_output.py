"""Finds the tasks that a restore has brought back after a purge, which has deleted their output files.

The result is not stored, so each incarnation scans once, at its first call that needs it.
"""

import asyncio
import logging
import os

from nodelease.pilot import views
from nodelease.pilot.output import list_output_names
from nodelease.pilot.queue.results import BUCKET_SIZE, get_bucket_ids
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError, UnavailableError

CALL_WAIT_S = 0.5  # Below a client's response timeout.
SCAN_WAIT_S = 5.0  # After it, calls are answered without the scan's result, as on a hung file system.
FUNCTION_WORKER_MODULE = "nodelease.functions.worker"

_logger = logging.getLogger(__name__)


class MissingOutputScanner:
    """Fills `TaskQueue.missing_output_ids`."""

    def __init__(self, output_directory: str) -> None:
        self._output_directory = output_directory
        self._scan: asyncio.Task[None] | None = None
        self._pending_buckets: list[int] = []
        self._deadline_s = 0.0
        self._last_error = ""

    async def wait_for_scan(self, queue: TaskQueue) -> None:
        """Start the scan, or resume it after an error. Raise UnavailableError if the call must be retried."""
        if queue.restored_stop_id <= 1:
            return
        if self._scan is None:
            buckets = queue.results.buckets_with_files | {task_id // BUCKET_SIZE for task_id in queue.tasks}
            self._pending_buckets = sorted(b for b in buckets if b * BUCKET_SIZE < queue.restored_stop_id)
            self._deadline_s = read_clock_s() + SCAN_WAIT_S
        if self._scan is None or (self._scan.done() and self._pending_buckets):
            self._scan = asyncio.create_task(self._scan_buckets(queue))
        elif self._scan.done() or read_clock_s() >= self._deadline_s:
            return
        await asyncio.wait([self._scan], timeout=CALL_WAIT_S)
        if not self._scan.done() and read_clock_s() < self._deadline_s:
            raise UnavailableError("the pilot is checking the output files of its restored tasks")

    async def _scan_buckets(self, queue: TaskQueue) -> None:
        names_by_directory: dict[str, set[str]] = {}
        try:
            while self._pending_buckets:
                for task_id in get_bucket_ids(self._pending_buckets[-1]):
                    for path in await _list_restored_paths(queue, task_id):
                        directory, name = os.path.split(path)
                        if directory not in names_by_directory:
                            names_by_directory[directory] = await list_output_names(
                                path, self._output_directory
                            )
                        if name not in names_by_directory[directory] and queue.get_state(task_id):
                            queue.missing_output_ids.add(task_id)
                    await queue.source.yield_control()
                self._pending_buckets.pop()
        except NodeleaseError as error:
            if str(error) != self._last_error:
                _logger.warning("cannot check the output files of the restored tasks: %s", error)
            self._last_error = str(error)


async def _list_restored_paths(queue: TaskQueue, task_id: int) -> list[str]:
    """Return the output files of the task's result, if the backup has that result."""
    if not 1 <= task_id < queue.restored_stop_id:
        return []
    task = await views.find_status(queue, task_id)
    if task is None or not (task.phase in ("succeeded", "failed") or task.is_staged):
        return []
    outcome = task.history[-1].outcome
    if outcome.epoch >= queue.generation_base or outcome.output_error:
        return []
    # A function's client deletes the stdout file once it has read the value.
    is_function = FUNCTION_WORKER_MODULE in task.entry.spec.command
    outputs = (outcome.stderr,) if is_function else (outcome.stdout, outcome.stderr)
    return [output.path for output in outputs if output is not None and output.path]
