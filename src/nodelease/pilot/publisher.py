"""Publishes the result directory of each recorded success, between its commit and anything that reveals it.

Before a success commits, its staging directory is in a stored list. A new incarnation lists those
directories, so a crash between the commit and the rename loses nothing.
"""

import asyncio
import contextlib
import itertools
import logging
import os
from collections.abc import Awaitable, Callable

from nodelease.pilot import views
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.log.values import ValueStorage, load_value, store_value
from nodelease.pilot.publisher_process import PublisherProcess
from nodelease.pilot.queue.entries import Entry
from nodelease.pilot.queue.records import Ended, Record
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.attempts import AttemptId
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError, NotFoundError, UnavailableError
from nodelease.protocol.publication import PublicationReply, PublicationRequest, StagedAttempt
from nodelease.result_directories import STAGING_VARIABLE

LIST_NAME = "staging_directories"
RETENTION_S = 10.0  # A directory without a success for this long leaves the list at its next change.
MAX_STORED_RECENT_COUNT = 1000  # Directories that stay in the list for a successor's `RecentPublications`.
MAX_REQUEST_ATTEMPT_COUNT = 50  # So that a slow file system still answers within `REPLY_TIMEOUT_S`.
RETRY_INTERVAL_S = 2.0
MAX_RETRIED_ATTEMPT_COUNT = 1000  # In one interval.

CommitWaiter = Callable[[], Awaitable[None]]

_logger = logging.getLogger(__name__)


def _describe_attempt(entry: Entry, attempt_id: AttemptId) -> StagedAttempt:
    directory, task_id = entry.spec.environment[STAGING_VARIABLE], attempt_id.task_id
    return (directory, task_id, attempt_id.attempt, entry.get_original_id(task_id))


class Publisher:
    """Call `recover` before the first batch, and then `write_batch` instead of the log's."""

    def __init__(
        self, log: QueueLog, storage: ValueStorage, queue: TaskQueue, process: PublisherProcess
    ) -> None:
        self._log = log
        self._storage = storage
        self._queue = queue
        self._process = process
        self._used_times_s: dict[str, float] = {}  # Of the directories in the stored list.
        self._unlisted_directories: list[str] = []  # Of the recovered list, until their listing succeeds.

    async def recover(self) -> None:
        if directories := await load_value(self._storage, LIST_NAME, list[str]):
            self._unlisted_directories, self._queue.unlisted_stop_id = directories, self._queue.next_id
            for directory in directories:
                self._queue.recent_publications.add_tasks(directory, 1, self._queue.next_id, read_clock_s())
            await self._publish_staged_attempts(None)

    async def require_writable_directory(self, staging_directory: str) -> None:
        request = PublicationRequest(checked_directory=staging_directory)
        if errors := (await self._process.send_request(staging_directory, request)).errors:
            raise InvalidInputError(
                f"$result_directory must be writable on the pilot's service host too, where {errors[0]}",
                result_directory=os.path.dirname(staging_directory),
            )

    async def run_retries(self, wait_for_commit: CommitWaiter) -> None:
        while True:
            await asyncio.sleep(RETRY_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                await self.retry_publications(wait_for_commit)

    async def retry_publications(self, wait_for_commit: CommitWaiter) -> None:
        self._queue.recent_publications.remove_expired(read_clock_s())
        unpublished = self._queue.unpublished_attempts
        for task_id in list(itertools.islice(unpublished, MAX_RETRIED_ATTEMPT_COUNT)):
            if self._queue.get_state(task_id) is None:
                del unpublished[task_id]
        if attempts := list(itertools.islice(unpublished.values(), MAX_RETRIED_ATTEMPT_COUNT)):
            await self._publish_attempts(attempts)
        if self._unlisted_directories:
            await self._publish_staged_attempts(wait_for_commit)
        self._queue.restore_deferred_tasks()

    async def write_batch(self, records: list[Record]) -> None:
        attempts = []
        for record in records:
            if type(record) is Ended and record.outcome.exit_code == 0 and record.outcome.kind == "exited":
                attempt_id = record.outcome.attempt_id
                task = self._queue.tasks[attempt_id.task_id]
                if STAGING_VARIABLE in task.entry.spec.environment:
                    attempts.append(attempt := _describe_attempt(task.entry, attempt_id))
                    self._queue.recent_publications.add_result(
                        task.history[-1].node, task.id, attempt[0], attempt[3] or task.id, read_clock_s()
                    )
        if attempts:
            await self._store_directories({attempt[0] for attempt in attempts})
        await self._log.write_batch(records)
        if attempts:
            await self._publish_attempts(attempts)

    async def _publish_staged_attempts(self, wait_for_commit: CommitWaiter | None) -> None:
        """Publish what earlier incarnations left. Without `wait_for_commit`, every success is committed."""
        reply = PublicationReply()
        for directory in self._unlisted_directories:
            listing = await self._process.send_request(
                directory, PublicationRequest(listed_directories=[directory])
            )
            reply.staged_task_ids |= listing.staged_task_ids
            reply.errors += listing.errors
        attempts = []
        for directory, task_ids in reply.staged_task_ids.items():
            for task_id in task_ids:
                with contextlib.suppress(NotFoundError):
                    task = await views.load_status(self._queue, task_id)
                    is_staged = task.entry.spec.environment.get(STAGING_VARIABLE) == directory
                    if is_staged and task.phase == "succeeded":
                        attempts.append(_describe_attempt(task.entry, task.history[-1].outcome.attempt_id))
        if attempts:
            if wait_for_commit is not None:
                await wait_for_commit()
            await self._publish_attempts(attempts)
        self._unlisted_directories = [d for d in self._unlisted_directories if d not in reply.staged_task_ids]
        if self._unlisted_directories:
            self._queue.publication_error = reply.errors[0]
        else:
            self._queue.unlisted_stop_id = 0

    async def _publish_attempts(self, attempts: list[StagedAttempt]) -> None:
        for directory, group in itertools.groupby(sorted(attempts), key=lambda attempt: attempt[0]):
            while batch := list(itertools.islice(group, MAX_REQUEST_ATTEMPT_COUNT)):
                self._apply_reply(
                    batch, await self._process.send_request(directory, PublicationRequest(batch))
                )

    def _apply_reply(self, attempts: list[StagedAttempt], reply: PublicationReply) -> None:
        unpublished = self._queue.unpublished_attempts
        if reply.errors and not unpublished:
            _logger.warning("%d results are not published: %.1000s", len(reply.errors), reply.errors[0])
        for attempt in attempts:
            self._queue.recent_publications.add_tasks(attempt[0], attempt[1], attempt[1], read_clock_s())
            unpublished.pop(attempt[1], None)  # A failure moves to the end, so that the retries rotate.
            if attempt[1] not in reply.settled_task_ids:
                unpublished[attempt[1]] = attempt
                self._queue.publication_error = reply.errors[0]

    async def _store_directories(self, directories: set[str]) -> None:
        now_s, is_stored = read_clock_s(), directories <= self._used_times_s.keys()
        self._used_times_s.update(dict.fromkeys(directories, now_s))
        if not is_stored:
            self._used_times_s |= {attempt[0]: now_s for attempt in self._queue.unpublished_attempts.values()}
            self._used_times_s |= dict.fromkeys(self._unlisted_directories, now_s)
            recent_directories = list(self._queue.recent_publications.by_staging_directory)
            self._used_times_s |= dict.fromkeys(recent_directories[-MAX_STORED_RECENT_COUNT:], now_s)
            self._used_times_s = {d: t for d, t in self._used_times_s.items() if t > now_s - RETENTION_S}
            await store_value(self._storage, LIST_NAME, list(self._used_times_s))
