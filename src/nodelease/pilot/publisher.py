"""Publishes result directories: commit `Staged`, rename and sync, and only then append the success's `Ended`.

Log format versions 1 to 3 have the success before its rename. A new incarnation finds those by listing the
staging directories of a stored list, which also gives it the `RecentPublications`.
"""

import asyncio
import contextlib
import itertools
import logging
import os
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from nodelease.pilot import views
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.log.values import ValueStorage, load_value, store_value
from nodelease.pilot.publisher_process import PublisherProcess
from nodelease.pilot.queue.entries import TaskStatus
from nodelease.pilot.queue.records import Ended, Record, Staged
from nodelease.pilot.queue.task_queue import TaskQueue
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
MISSING_TIMEOUT_S = 120.0  # Twice the default `acdirmax` of NFS. A result that stays absent for it is lost.

CommitWaiter = Callable[[], Awaitable[None]]

_logger = logging.getLogger(__name__)


def _describe_attempt(task: TaskStatus) -> StagedAttempt:
    directory, attempt_id = task.entry.spec.environment[STAGING_VARIABLE], task.history[-1].outcome.attempt_id
    return StagedAttempt(directory, task.id, attempt_id.attempt, task.entry.get_original_id(task.id))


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
        self._new_attempts: list[StagedAttempt] = []  # Their `Staged` is committed, and no rename was tried.
        self._has_new_attempts = asyncio.Event()
        self._missing_since_s: dict[int, float] = {}  # By task id.

    async def recover(self) -> None:
        for task in self._queue.unfinished_tasks.values():
            if task.is_staged:
                self._add_staged_task(task)
        if directories := await load_value(self._storage, LIST_NAME, list[str]):
            self._unlisted_directories, self._queue.unlisted_stop_id = directories, self._queue.next_id
            for directory in directories:
                self._queue.recent_publications.add_tasks(directory, 1, self._queue.next_id, read_clock_s())
            await self._publish_staged_attempts(None)

    async def require_writable_directory(self, staging_directory: str) -> None:
        request = PublicationRequest(checked_directory=staging_directory)
        reply = await self._process.send_request(staging_directory, request)
        if error := reply.check_error:
            raise InvalidInputError(
                f"$result_directory must be writable on the pilot's service host too, where {error}",
                result_directory=os.path.dirname(staging_directory),
            )
        if reply.errors:
            raise UnavailableError(f"cannot check the result directory: {reply.errors[0]}")

    async def run_publications(self, wait_for_commit: CommitWaiter) -> None:
        retry_at_s = read_clock_s() + RETRY_INTERVAL_S
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(retry_at_s - read_clock_s()):
                    await self._has_new_attempts.wait()
            with contextlib.suppress(UnavailableError):
                if self._new_attempts:
                    await self.publish_new_attempts()
                    await wait_for_commit()  # It wakes the clients and the dependents without a delay.
                if read_clock_s() >= retry_at_s:
                    retry_at_s = read_clock_s() + RETRY_INTERVAL_S
                    await self.retry_publications(wait_for_commit)

    async def publish_new_attempts(self) -> None:
        attempts, self._new_attempts = self._new_attempts, []
        self._has_new_attempts.clear()
        await self._publish_attempts(attempts)

    async def retry_publications(self, wait_for_commit: CommitWaiter) -> None:
        self._queue.recent_publications.remove_expired(read_clock_s())
        task_ids = itertools.islice(self._queue.staging_errors, MAX_RETRIED_ATTEMPT_COUNT)
        await self._publish_attempts([_describe_attempt(self._queue.tasks[task_id]) for task_id in task_ids])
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
        """It does not wait for a publication."""
        tasks = [self._queue.tasks[r.outcome.attempt_id.task_id] for r in records if type(r) is Staged]
        if tasks:
            await self._store_directories({task.entry.spec.environment[STAGING_VARIABLE] for task in tasks})
        await self._log.write_batch(records)
        for task in tasks:
            self._add_staged_task(task)

    def _add_staged_task(self, task: TaskStatus) -> None:
        self._new_attempts.append(attempt := _describe_attempt(task))
        self._has_new_attempts.set()
        publications, directory = self._queue.recent_publications, attempt.staging_directory
        publications.add_tasks(directory, task.id, task.id, read_clock_s())
        publications.add_result(
            task.history[-1].node, task.id, directory, attempt.original_id or task.id, read_clock_s()
        )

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
                        attempts.append(_describe_attempt(task))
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
        if reply.errors and not (unpublished or self._queue.staging_errors):
            _logger.warning("%d results are not published: %.1000s", len(reply.errors), reply.errors[0])
        for attempt in attempts:
            self._queue.recent_publications.add_tasks(attempt[0], attempt[1], attempt[1], read_clock_s())
            if (task := self._queue.unfinished_tasks.get(attempt.task_id)) is not None:
                self._update_staged_task(task, reply)
                continue
            unpublished.pop(attempt[1], None)  # A failure moves to the end, so that the retries rotate.
            if attempt[1] not in reply.settled_task_ids:
                unpublished[attempt[1]] = attempt
                self._queue.publication_error = reply.errors[0]

    def _update_staged_task(self, task: TaskStatus, reply: PublicationReply) -> None:
        """Only a failed rename allows another end than success, because a hung one may still take effect."""
        queue, record, now_s = self._queue, task.history[-1], read_clock_s()
        queue.staging_errors.pop(task.id, None)  # A failure moves to the end, so that the retries rotate.
        missing_since_s = self._missing_since_s.pop(task.id, now_s)
        is_missing = task.id in reply.missing_task_ids
        if task.id in reply.settled_task_ids:
            queue.append(Ended(record.outcome))
        elif task.is_cancel_requested and task.id in reply.rename_errors:
            queue.append(Ended(replace(record.outcome, kind="cancelled", exit_code=None)))
        elif is_missing and now_s - missing_since_s >= MISSING_TIMEOUT_S:
            error = f"{reply.rename_errors[task.id]}; check the mounts of {record.node}"
            queue.append(Ended(record.outcome.convert_to_failure(error)))
        else:
            queue.staging_errors[task.id] = reply.rename_errors.get(task.id, reply.errors[-1])
            if is_missing:
                self._missing_since_s[task.id] = missing_since_s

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
