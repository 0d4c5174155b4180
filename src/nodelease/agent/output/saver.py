"""Gets staged output and result directories onto the shared file system, and completes the outcomes."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from nodelease.agent.account import FileOwner
from nodelease.agent.deadlines import RANK_LOG_TIMEOUT_S
from nodelease.agent.output.copier import CopierReply, FollowStream, ReadStream, SyncDirectory, SyncStream
from nodelease.agent.output.copier_handle import CopierHandle
from nodelease.agent.output.staging import CopyJob, StagingDirectory, UnsavedFiles
from nodelease.protocol.attempts import Outcome, Output
from nodelease.protocol.node import PENDING_COPY_ERROR

COPY_TIMEOUT_S = 2.0  # The outcome of a killed attempt waits at most this long for its output.

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Stream:
    follower: asyncio.Task[None] | None = None
    closer: asyncio.Task[CopierReply] | None = None
    sync_lock: asyncio.Lock = field(default_factory=asyncio.Lock)  # No request may follow the final one.


class OutputSaver:
    """`on_rank_error` gets the epoch and the cause if a rank's log cannot be copied."""

    def __init__(
        self,
        run_directory: Path,
        on_rank_error: Callable[[int, str], None],
        on_task_done: Callable[[asyncio.Task[Any]], None],
    ) -> None:
        self._run_directory = run_directory
        self._on_rank_error = on_rank_error
        self._on_task_done = on_task_done
        self._copiers: dict[FileOwner | None, CopierHandle] = {}
        self._streams: dict[CopyJob, _Stream] = {}
        self._unreported_closers: dict[CopyJob, asyncio.Task[CopierReply]] = {}  # Of unsaved outcomes.
        self._tasks: set[asyncio.Task[Any]] = set()

    def follow_stream(self, job: CopyJob) -> None:
        async def await_error() -> None:
            copier = self._get_copier(job.owner)
            if error := (await copier.send_request(FollowStream(job))).error:
                if job.is_rank_log:
                    self._on_rank_error(job.epoch, error)
                # A copier runs only while it has a request, and without one the command would block.
                await copier.send_request(FollowStream(job, ignores_errors=True))

        if job not in self._streams:
            self._streams[job] = _Stream(self._start_task(await_error()))

    def close_streams(self, epoch: int) -> None:
        """Finish the copy of each known stream of `epoch`, because its supervisor has ended."""
        for job in [job for job in self._streams if job.epoch == epoch]:
            self._close_stream(job, 0)

    def close_abandoned_streams(self, live_epoch: int | None) -> None:
        """Also finish those that an earlier agent left, or that a killed supervisor has not named."""
        with contextlib.closing(StagingDirectory(self._run_directory).open_disk()) as staging:
            for job in staging.list_jobs():
                if job.epoch != live_epoch:
                    self._close_stream(job, 0, is_abandoned=True)

    def read_stream(self, path: str, offset: int, on_data: Callable[[bytes], None]) -> bool:
        """Return False, and do nothing, unless the stream with the suffix `path` is staged or unreported."""

        async def read_chunk(job: CopyJob) -> None:
            on_data((await self._get_copier(job.owner).send_request(ReadStream(job, offset))).data)

        closers = self._unreported_closers.items()
        jobs = [
            *self._streams,
            *(job for job, closer in closers if closer.done() and closer.result().has_file),
        ]
        if (job := next((job for job in jobs if job.path.endswith(path)), None)) is not None:
            self._start_task(read_chunk(job))
        return job is not None

    def save_outcome(
        self, outcome: Outcome, unsaved: UnsavedFiles, on_saved: Callable[[Outcome], None]
    ) -> None:
        """An attempt that has `exited` waits without a timeout, because its files are its result."""
        closers = {job.path: self._close_stream(job, size_bytes) for job, size_bytes in unsaved.copies}
        self._unreported_closers |= {job: closers[job.path] for job, _ in unsaved.copies}

        async def await_copies() -> None:
            sync_error = ""
            if unsaved.result_directory:
                request = SyncDirectory(unsaved.result_directory, outcome.marker_suffix)
                sync_error = (await self._get_copier(unsaved.owner).send_request(request)).error
            if closers:
                await asyncio.wait(
                    closers.values(), timeout=None if outcome.kind == "exited" else COPY_TIMEOUT_S
                )
            stdout, stderr = (
                _complete_output(output, closers) for output in (outcome.stdout, outcome.stderr)
            )
            for job, _ in unsaved.copies:
                self._unreported_closers.pop(job, None)
            saved = replace(outcome, stdout=stdout, stderr=stderr)
            on_saved(saved.convert_to_failure(sync_error) if sync_error else saved)

        self._start_task(await_copies())

    def sync_rank_log(
        self, unsaved: UnsavedFiles, on_synced: Callable[[str], None], timeout_s: float = RANK_LOG_TIMEOUT_S
    ) -> None:
        """`on_synced` gets why the log may be incomplete, or an empty string."""
        ((job, size_bytes),) = unsaved.copies
        stream = self._streams.setdefault(job, _Stream())

        async def sync_stream() -> str:
            async with stream.sync_lock:
                if stream.closer is None:
                    request = SyncStream(job, size_bytes, is_final=False)
                    return (await self._get_copier(job.owner).send_request(request)).error
            return (await stream.closer).error

        async def await_sync() -> None:
            done, _ = await asyncio.wait([self._start_task(sync_stream())], timeout=timeout_s)
            on_synced(done.pop().result() if done else PENDING_COPY_ERROR if size_bytes else "")

        self._start_task(await_sync())

    async def wait_until_saved(self, timeout_s: float) -> None:
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=timeout_s)

    def stop(self) -> None:
        """What is still staged stays for the next agent."""
        for task in self._tasks:
            task.cancel()
        for copier in self._copiers.values():
            copier.stop_process()

    def _close_stream(
        self, job: CopyJob, size_bytes: int, *, is_abandoned: bool = False
    ) -> asyncio.Task[CopierReply]:
        stream = self._streams.setdefault(job, _Stream())

        async def finish_copy() -> CopierReply:
            async with stream.sync_lock:
                if stream.follower is not None:
                    stream.follower.cancel()
                reply = await self._get_copier(job.owner).send_request(
                    SyncStream(job, size_bytes, is_final=True, is_abandoned=is_abandoned)
                )
            del self._streams[job]
            if reply.error:
                _logger.warning("the output %s is incomplete: %s", job.path, reply.error)
            return reply

        stream.closer = stream.closer or self._start_task(finish_copy())
        return stream.closer

    def _get_copier(self, owner: FileOwner | None) -> CopierHandle:
        if owner not in self._copiers:
            self._copiers[owner] = CopierHandle(self._run_directory, owner)
        return self._copiers[owner]

    def _start_task(self, coroutine: Coroutine[None, None, _Result]) -> asyncio.Task[_Result]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(self._on_task_done)
        return task


def _complete_output(output: Output | None, closers: dict[str, asyncio.Task[CopierReply]]) -> Output | None:
    if output is None or not output.path:
        return output
    closer = closers[output.path]
    reply = closer.result() if closer.done() else CopierReply(PENDING_COPY_ERROR)
    error = output.error or reply.error
    return Output(path=output.path, error=error) if reply.has_file else Output(output.inline, error=error)
