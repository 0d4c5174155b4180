"""After a restore, makes the result directories agree with the restored queue.

An unfinished task's `DIRECTORY/ID` becomes `before-restore-ID.EPOCH` in its staging directory. A recorded
success, also a purged one, gets back the result that an earlier restore has moved there.
"""

import asyncio
import logging
import os
import re
from collections import defaultdict

from nodelease.pilot import views
from nodelease.pilot.log.values import ValueStorage, load_value
from nodelease.pilot.publisher import MAX_REQUEST_ATTEMPT_COUNT, RECENT_LIST_NAME
from nodelease.pilot.publisher_process import PublisherPool
from nodelease.pilot.queue.states import IS_UNPURGED
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.identifiers import get_generation_base
from nodelease.protocol.publication import PublicationReply, PublicationRequest
from nodelease.result_directories import STAGING_VARIABLE
from nodelease.store.writer import FencedError

RETRY_INTERVAL_S = 1.0
RETRY_DURATION_S = 30.0  # For all failing directories together. The queue is not served meanwhile.

_DISPLACED_PATTERN = re.compile(r"before-restore-([0-9]+)\.([0-9]+)")

_logger = logging.getLogger(__name__)


class ResultRestorer:
    def __init__(
        self, queue: TaskQueue, queue_id: str, storage: ValueStorage, process: PublisherPool
    ) -> None:
        self._queue, self._queue_id, self._storage, self._process = queue, queue_id, storage, process

    async def restore_results(self, generation_base: int) -> None:
        """Call it before `Restored` is appended, so that a successor repeats it."""
        if generation_base <= self._queue.generation_base:
            return
        directories = await self._restore_directories(await self._list_directories(), generation_base)
        deadline_s = read_clock_s() + RETRY_DURATION_S  # One directory must not stop the queue.
        while directories and read_clock_s() < deadline_s:
            await asyncio.sleep(RETRY_INTERVAL_S)
            directories = await self._restore_directories(directories, generation_base)

    async def _restore_directories(
        self, directories: dict[str, list[range]], generation_base: int
    ) -> dict[str, list[range]]:
        """Return the part of `directories` that has failed."""
        failed_directories = {}
        for directory, id_ranges in directories.items():
            try:
                moves = await self._list_moves(directory, id_ranges, generation_base)
                for start in range(0, len(moves), MAX_REQUEST_ATTEMPT_COUNT):
                    await self._apply_moves(directory, dict(moves[start : start + MAX_REQUEST_ATTEMPT_COUNT]))
            except FencedError:
                raise
            except NodeleaseError as error:
                _logger.warning("cannot restore the results of %s: %s", directory, error)
                failed_directories[directory] = id_ranges
        return failed_directories

    async def _list_directories(self) -> dict[str, list[range]]:
        """Return the task ids by staging directory."""
        queue, start_id = self._queue, 1
        id_ranges: dict[str, list[range]] = defaultdict(list)
        try:
            for directory in await load_value(self._storage, RECENT_LIST_NAME, list[str]) or []:
                id_ranges[directory] = []  # All of its tasks may be purged.
            while task_id := queue.states.find_id(range(start_id, queue.next_id), IS_UNPURGED):
                entry = await queue.blocks.load_entry(task_id)
                if entry and STAGING_VARIABLE in entry.spec.environment:
                    id_ranges[entry.spec.environment[STAGING_VARIABLE]].append(entry.ids)
                start_id = entry.ids.stop if entry else task_id + 1
                await queue.source.yield_control()
        except NodeleaseError as error:
            _logger.warning("cannot list the result directories after the restore: %s", error)
        return id_ranges

    async def _list_moves(self, directory: str, id_ranges: list[range], epoch: int) -> list[tuple[str, str]]:
        reply = await self._send_request(directory, PublicationRequest(restored_directory=directory))
        result_names, displaced_epochs, moves = set(reply.result_names), defaultdict(list), []
        for match in filter(None, map(_DISPLACED_PATTERN.fullmatch, reply.staging_names)):
            displaced_epochs[match[1]].append(int(match[2]))
        unclaimed_names = set(displaced_epochs)  # Of no unfinished or succeeded task, as after a purge.
        for ids in id_ranges if result_names or displaced_epochs else ():
            entry = await self._queue.blocks.load_entry(ids.start)
            for task_id in ids:
                await self._queue.source.yield_control()
                name = str((entry and entry.get_original_id(task_id)) or task_id)
                path, state = f"{os.path.dirname(directory)}/{name}", self._queue.get_state(task_id)
                task = self._queue.unfinished_tasks.get(task_id)
                has_success = state == "succeeded" or (task is not None and task.is_staged)
                if has_success and name in displaced_epochs:
                    outcome = (await views.load_status(self._queue, task_id)).history[-1].outcome
                    later_epochs = [each for each in displaced_epochs[name] if each > outcome.epoch]
                    bases = range(get_generation_base(outcome.epoch), outcome.epoch + 1)
                    if result_moves := await self._plan_recovery(directory, name, later_epochs, bases, epoch):
                        # An undone attempt may have the recorded one's name, and must not be published.
                        attempt_path = f"{directory}/{task_id}.{outcome.attempt_id.attempt}"
                        moves += [(attempt_path, f"{attempt_path}-undone{epoch}"), *result_moves]
                elif name in result_names and state in ("queued", "running") and not has_success:
                    moves.append((path, f"{directory}/before-restore-{name}.{epoch}"))
                if state in ("queued", "running", "succeeded"):
                    unclaimed_names.discard(name)
        bases = range(self._queue.generation_base + 1)
        for name in unclaimed_names:
            # A result that was displaced before the backup is an undone attempt's.
            later_epochs = [each for each in displaced_epochs[name] if get_generation_base(each) not in bases]
            moves += await self._plan_recovery(directory, name, later_epochs, bases, epoch)
        return moves

    async def _plan_recovery(
        self, directory: str, name: str, displaced_epochs: list[int], expected_bases: range, epoch: int
    ) -> list[tuple[str, str]]:
        """Return the moves that publish the first displaced result of a generation in `expected_bases`."""
        if not displaced_epochs:
            return []
        path, prefix = f"{os.path.dirname(directory)}/{name}", f"{directory}/before-restore-{name}"
        paths = [path, *(f"{prefix}.{each}" for each in sorted(displaced_epochs))]
        request = PublicationRequest(inspected_paths=paths, queue_id=self._queue_id)
        bases = (await self._send_request(directory, request)).generation_bases
        source = next((each for each, base in bases.items() if base in expected_bases), path)
        return [] if source == path else [(path, f"{prefix}.{epoch}"), (source, path)]

    async def _apply_moves(self, directory: str, targets: dict[str, str]) -> None:
        """The fenced write proves that no inode is that of a successor's result."""
        request = PublicationRequest(inspected_paths=list(targets), queue_id=self._queue_id)
        inodes = (await self._send_request(directory, request)).inodes
        await self._storage.write_value("restored_results", None)
        moves = [(path, targets[path], inode) for path, inode in inodes.items()]
        await self._send_request(directory, PublicationRequest(moves=moves))

    async def _send_request(self, directory: str, request: PublicationRequest) -> PublicationReply:
        reply = await self._process.send_request(directory, request)
        if reply.errors:
            raise NodeleaseError(reply.errors[0])
        return reply
