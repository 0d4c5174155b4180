"""Publishes result directories: commit `Staged`, rename and sync, and only then append the success's `Ended`.

Log format versions 1 to 3 have the success before its rename. A new incarnation finds those by listing the
staging directories of the list that their writer has stored.
"""

import asyncio
import contextlib
import itertools
import logging
import os
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from nodelease.pilot import views
from nodelease.pilot.dispatch.node_health import NodeHealth
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.log.values import ValueStorage, load_value, store_value
from nodelease.pilot.queue.entries import TaskStatus
from nodelease.pilot.queue.records import Ended, Record, Staged
from nodelease.pilot.queue.states import IS_SUCCEEDED
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, NotFoundError, UnavailableError
from nodelease.results.directories import STAGING_VARIABLE
from nodelease.results.publication import PublicationReply, PublicationRequest, StagedAttempt
from nodelease.results.publisher_process import PublisherPool

LIST_NAME = "staging_directories"  # Of log format versions 1 to 3, until their successes are published.
RECENT_LIST_NAME = "recent_staging_directories"  # For a successor's `RecentPublications`.
MAX_STORED_RECENT_COUNT = 1000
MAX_REQUEST_ATTEMPT_COUNT = 50  # So that a slow file system still answers within `REPLY_TIMEOUT_S`.
RETRY_INTERVAL_S = 2.0
MAX_RETRIED_ATTEMPT_COUNT = 1000  # In one interval.
MAX_SCANNED_TASK_COUNT = 50_000  # In one interval.
# Twice the default `acdirmax` of NFS. An attempt fails if its result is absent, or refused, for this long.
MISSING_TIMEOUT_S = 120.0

CommitWaiter = Callable[[], Awaitable[None]]

_logger = logging.getLogger(__name__)


def _describe_attempt(task: TaskStatus) -> StagedAttempt:
    """The marker is deleted after the success. If a restore undoes that, the receipt is the proof."""
    directory, outcome = task.entry.spec.environment[STAGING_VARIABLE], task.history[-1].outcome
    original_id = task.entry.get_original_id(task.id)
    marker_suffix = outcome.marker_suffix if task.is_staged else ""
    digest = task.entry.compute_digest(task.id)
    return StagedAttempt(directory, task.id, outcome.attempt_id.attempt, original_id, marker_suffix, digest)


def _list_markers(task: TaskStatus) -> list[str]:
    prefix = f"{task.entry.spec.environment[STAGING_VARIABLE]}/{task.id}"
    outcomes = (record.outcome for record in task.history)
    return [
        f"{prefix}.{each.attempt_id.attempt}{each.marker_suffix}" for each in outcomes if each.marker_suffix
    ]


class Publisher:
    """Call `recover` before the first batch, and then `write_batch` instead of the log's."""

    def __init__(
        self,
        log: QueueLog,
        storage: ValueStorage,
        queue: TaskQueue,
        queue_id: str,
        process: PublisherPool,
        get_health: Callable[[], NodeHealth | None] = lambda: None,
    ) -> None:
        self._log = log
        self._storage = storage
        self._queue = queue
        self._queue_id = queue_id
        self._process = process
        self._get_health = get_health
        self._stored_directories: set[str] = set()  # Under `RECENT_LIST_NAME`.
        self._has_former_list = False  # Whether `LIST_NAME` is stored.
        self._unlisted_directories: list[str] = []  # Of that list, until their listing succeeds.
        # Also of that list, until they exist. They delay no dependent: the user may have deleted them.
        self._absent_directories: list[str] = []
        # By staging directory. Their `Staged` is committed, and no rename was tried.
        self._new_attempts: dict[str, list[StagedAttempt]] = {}
        self._has_new_attempts = asyncio.Event()
        self._busy_directories: set[str] = set()  # Their new attempts are being published.
        self._obsolete_markers: dict[str, list[str]] = {}  # By staging directory, of appended successes.
        self._failing_since_s: dict[int, float] = {}  # By id of a task whose result is missing or refused.
        self._possibly_renamed_ids: set[int] = set()  # Of staged tasks.

    async def recover(self) -> None:
        queue = self._queue
        former_directories = await load_value(self._storage, LIST_NAME, list[str]) or []
        recent_directories = await load_value(self._storage, RECENT_LIST_NAME, list[str]) or []
        for directory in (*former_directories, *recent_directories):
            queue.recent_publications.add_tasks(directory, 1, queue.next_id, read_clock_s())
        for task in queue.unfinished_tasks.values():
            if task.is_staged:
                self._add_staged_task(task)
                self._possibly_renamed_ids.add(task.id)
        if former_directories:
            self._has_former_list, self._unlisted_directories = True, former_directories
            queue.unlisted_stop_id = queue.next_id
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
        async with asyncio.TaskGroup() as group:
            group.create_task(self._run_retries(wait_for_commit))
            while True:
                await self._has_new_attempts.wait()
                self._has_new_attempts.clear()
                group.create_task(self.publish_new_attempts(wait_for_commit))

    async def _run_retries(self, wait_for_commit: CommitWaiter) -> None:
        while True:
            await asyncio.sleep(RETRY_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                await self.retry_publications(wait_for_commit)
                for directory in list(self._obsolete_markers):
                    await self._commit_successes(directory, wait_for_commit)

    async def publish_new_attempts(self, wait_for_commit: CommitWaiter | None = None) -> None:
        """A directory that an earlier call still serves is left to that call."""

        async def publish_directory(directory: str) -> None:
            while attempts := self._new_attempts.pop(directory, None):
                await self._publish_attempts(attempts)
                if wait_for_commit is not None:
                    with contextlib.suppress(UnavailableError):
                        await self._commit_successes(directory, wait_for_commit)
            self._busy_directories.remove(directory)

        directories = self._new_attempts.keys() - self._busy_directories
        self._busy_directories |= directories
        await asyncio.gather(*map(publish_directory, directories))

    async def _commit_successes(self, directory: str, wait_for_commit: CommitWaiter) -> None:
        """The commit wakes the clients and the dependents. Until then, a successor needs the markers."""
        markers = self._obsolete_markers.pop(directory, [])
        await wait_for_commit()
        if markers:
            await self._process.send_request(directory, PublicationRequest(deleted_markers=markers))

    async def retry_publications(self, wait_for_commit: CommitWaiter) -> None:
        queue, unpublished = self._queue, self._queue.unpublished_attempts
        queue.recent_publications.remove_expired(read_clock_s())
        for task_id in list(itertools.islice(unpublished, MAX_RETRIED_ATTEMPT_COUNT)):
            if queue.get_state(task_id) is None:
                del unpublished[task_id]
        task_ids = itertools.islice(queue.staging_errors, MAX_RETRIED_ATTEMPT_COUNT)
        attempts = [_describe_attempt(queue.tasks[task_id]) for task_id in task_ids]
        attempts += itertools.islice(unpublished.values(), MAX_RETRIED_ATTEMPT_COUNT)
        await self._publish_attempts(attempts)
        if self._unlisted_directories or self._absent_directories:
            await self._publish_staged_attempts(wait_for_commit)
            with contextlib.suppress(NodeleaseError):  # The archive may be unreadable.
                await self._scan_unlisted_tasks()
        queue.restore_deferred_tasks()
        if self._has_former_list and not (
            self._unlisted_directories or self._absent_directories or unpublished
        ):
            await store_value(self._storage, LIST_NAME, None)
            self._has_former_list = False

    async def _scan_unlisted_tasks(self) -> None:
        """Lower `unlisted_stop_id`, so that an unlisted directory delays only its own tasks' dependents."""
        queue = self._queue
        id_ranges = queue.states.list_runs(range(1, queue.unlisted_stop_id or 1), IS_SUCCEEDED)
        task_ids = itertools.chain.from_iterable(map(reversed, reversed(id_ranges)))
        for task_id in itertools.islice(task_ids, MAX_SCANNED_TASK_COUNT):
            task = await views.find_status(queue, task_id)
            if task and task.entry.spec.environment.get(STAGING_VARIABLE) in self._unlisted_directories:
                queue.unpublished_attempts[task_id] = _describe_attempt(task)
            queue.unlisted_stop_id = task_id
            await queue.source.yield_control()

    async def write_batch(self, records: list[Record]) -> None:
        """It does not wait for a publication."""
        tasks = [self._queue.tasks[r.outcome.attempt_id.task_id] for r in records if type(r) is Staged]
        if tasks:
            await self._store_directories({task.entry.spec.environment[STAGING_VARIABLE] for task in tasks})
        await self._log.write_batch(records)
        for task in tasks:
            self._add_staged_task(task)

    def _add_staged_task(self, task: TaskStatus) -> None:
        attempt = _describe_attempt(task)
        self._new_attempts.setdefault(attempt.staging_directory, []).append(attempt)
        self._has_new_attempts.set()
        self._queue.recent_publications.add_tasks(attempt.staging_directory, task.id, task.id, read_clock_s())

    async def _publish_staged_attempts(self, wait_for_commit: CommitWaiter | None) -> None:
        """Publish what earlier incarnations left. Without `wait_for_commit`, every success is committed."""
        reply = PublicationReply()
        for directory in (*self._unlisted_directories, *self._absent_directories):
            listing = await self._process.send_request(
                directory, PublicationRequest(listed_directories=[directory])
            )
            reply.staged_task_ids |= listing.staged_task_ids
            reply.errors += listing.errors
            if listing.staged_task_ids:
                reply.absent_directories += listing.absent_directories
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
        listed_ids, unpublished = {each.task_id for each in attempts}, self._queue.unpublished_attempts
        for task_id in unpublished.keys() - listed_ids:
            if unpublished[task_id].staging_directory in reply.staged_task_ids:
                del unpublished[task_id]  # `_scan_unlisted_tasks` has added it.
        self._absent_directories = [d for d in self._absent_directories if d not in reply.staged_task_ids]
        self._absent_directories += reply.absent_directories
        self._unlisted_directories = [d for d in self._unlisted_directories if d not in reply.staged_task_ids]
        if self._unlisted_directories:
            self._queue.publication_error = reply.errors[0]
        else:
            self._queue.unlisted_stop_id = 0

    async def _publish_attempts(self, attempts: list[StagedAttempt]) -> None:
        async def publish_group(directory: str, group: list[StagedAttempt]) -> None:
            for start in range(0, len(group), MAX_REQUEST_ATTEMPT_COUNT):
                batch = group[start : start + MAX_REQUEST_ATTEMPT_COUNT]
                request = PublicationRequest(batch, queue_id=self._queue_id)
                self._apply_reply(batch, await self._process.send_request(directory, request))

        groups = itertools.groupby(sorted(attempts), key=lambda attempt: attempt.staging_directory)
        await asyncio.gather(*(publish_group(directory, list(group)) for directory, group in groups))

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
            # A missing one was listed for another attempt's directory, and its result has been moved away.
            if attempt[1] not in reply.settled_task_ids and attempt[1] not in reply.missing_task_ids:
                unpublished[attempt[1]] = attempt
                self._queue.publication_error = reply.errors[0]

    def _update_staged_task(self, task: TaskStatus, reply: PublicationReply) -> None:
        """Another end than success needs proof that no rename has taken effect, or still can."""
        queue, record, now_s = self._queue, task.history[-1], read_clock_s()
        queue.staging_errors.pop(task.id, None)  # A failure moves to the end, so that the retries rotate.
        failing_since_s = self._failing_since_s.pop(task.id, now_s)
        is_missing, error = task.id in reply.missing_task_ids, reply.rename_errors.get(task.id)
        is_failing = is_missing or task.id in reply.refused_task_ids
        if is_missing or task.id in reply.unmoved_task_ids:
            self._possibly_renamed_ids.discard(task.id)
        elif error is None:
            self._possibly_renamed_ids.add(task.id)
        if (health := self._get_health()) is not None:
            health.record_publication(task, now_s, is_missing=is_missing)
        if task.id in reply.settled_task_ids:
            self._possibly_renamed_ids.discard(task.id)
            directory = task.entry.spec.environment[STAGING_VARIABLE]
            self._obsolete_markers.setdefault(directory, []).extend(_list_markers(task))
            queue.append(Ended(record.outcome))
        elif task.is_cancel_requested and task.id not in self._possibly_renamed_ids:
            queue.append(Ended(replace(record.outcome, kind="cancelled", exit_code=None)))
        elif is_failing and now_s - failing_since_s >= MISSING_TIMEOUT_S:
            advice = f"; check the mounts of {record.node}" if is_missing else ""
            queue.append(Ended(record.outcome.convert_to_failure(f"{error}{advice}")))
        else:
            queue.staging_errors[task.id] = error or reply.errors[-1]
            if is_failing:
                self._failing_since_s[task.id] = failing_since_s

    async def _store_directories(self, directories: set[str]) -> None:
        if not directories <= self._stored_directories:
            recent_directories = list(self._queue.recent_publications.by_staging_directory)
            stored_directories = [*recent_directories[-MAX_STORED_RECENT_COUNT:], *sorted(directories)]
            await store_value(self._storage, RECENT_LIST_NAME, list(dict.fromkeys(stored_directories)))
            self._stored_directories = set(stored_directories)
