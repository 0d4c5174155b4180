"""The process that accesses result directories as the queue's user, and its replacement when it hangs."""

import asyncio
import contextlib
import os
import sys
from collections import defaultdict
from functools import partial

import msgspec

from nodelease.mounts import find_mount_point
from nodelease.results.publication import PublicationReply, PublicationRequest, StagedAttempt

MAX_TRY_COUNT = 3  # Of one request, if the process dies.
MAX_REPLY_BYTES = 2**26
REPLY_TIMEOUT_S = 5.0  # Requests for other directories of the file system wait meanwhile.
MAX_HUNG_PROCESS_COUNT = 4  # With this many, no request is sent until one of them has ended.


class PublisherPool:
    """One `PublisherProcess` for each mount point, so that a hung file system delays no other."""

    def __init__(self, user: str) -> None:
        self._processes: defaultdict[str, PublisherProcess] = defaultdict(lambda: PublisherProcess(user))

    async def send_request(self, staging_directory: str, request: PublicationRequest) -> PublicationReply:
        process = self._processes[find_mount_point(staging_directory)]
        return await process.send_request(staging_directory, request)


class PublisherProcess:
    def __init__(self, user: str) -> None:
        self._user = user
        self._process: asyncio.subprocess.Process | None = None
        self._hung_processes: dict[str, asyncio.subprocess.Process] = {}  # By staging directory.
        self._late_attempts: set[StagedAttempt] = set()  # Published by requests that had timed out.
        self._lock = asyncio.Lock()  # For one request and its reply.

    async def send_request(self, staging_directory: str, request: PublicationRequest) -> PublicationReply:
        """`request` names only `staging_directory`, for which no two requests run at once."""
        if not (late_attempts := self._late_attempts.intersection(request.attempts)):
            return await self._send_with_timeout(staging_directory, request)
        self._late_attempts -= late_attempts
        reply = PublicationReply()
        if attempts := [attempt for attempt in request.attempts if attempt not in late_attempts]:
            remaining_request = msgspec.structs.replace(request, attempts=attempts)
            reply = await self._send_with_timeout(staging_directory, remaining_request)
        reply.settled_task_ids |= {attempt.task_id for attempt in late_attempts}
        return reply

    def _record_late_reply(
        self, request: PublicationRequest, exchange: asyncio.Task[PublicationReply]
    ) -> None:
        """Without it, a file system whose every sync exceeds `REPLY_TIMEOUT_S` would never confirm one."""
        if not exchange.cancelled() and exchange.exception() is None:
            task_ids = exchange.result().settled_task_ids
            self._late_attempts.update(attempt for attempt in request.attempts if attempt.task_id in task_ids)

    async def _send_with_timeout(
        self, staging_directory: str, request: PublicationRequest
    ) -> PublicationReply:
        for _ in range(MAX_TRY_COUNT):
            async with self._lock:
                hung = self._hung_processes = {
                    d: p for d, p in self._hung_processes.items() if p.returncode is None
                }
                if staging_directory in hung or len(hung) >= MAX_HUNG_PROCESS_COUNT:
                    return _create_timeout_reply(
                        staging_directory if staging_directory in hung else next(iter(hung))
                    )
                try:
                    exchange = asyncio.create_task(_exchange_lines(await self._start_process(), request))
                    return await asyncio.wait_for(asyncio.shield(exchange), REPLY_TIMEOUT_S)
                except TimeoutError:
                    exchange.add_done_callback(partial(self._record_late_reply, request))
                    if (process := self._take_process()) is not None:
                        hung[staging_directory] = process  # It completes the request if it can, and exits.
                    return _create_timeout_reply(staging_directory)
                except (OSError, ValueError, msgspec.DecodeError) as error:
                    reply = PublicationReply(errors=[f"the publisher process has failed: {error!r}"])
                    if (process := self._take_process()) is not None:
                        with contextlib.suppress(ProcessLookupError):
                            process.kill()
        return reply

    def _take_process(self) -> asyncio.subprocess.Process | None:
        process, self._process = self._process, None
        if process is not None and process.stdin is not None:
            process.stdin.close()
        return process

    async def _start_process(self) -> asyncio.subprocess.Process:
        if self._process is None:  # The publisher exits when its input closes, as at our exit.
            self._process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "nodelease.agent.publisher", self._user),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                stderr=asyncio.subprocess.DEVNULL,
                cwd="/",
                limit=MAX_REPLY_BYTES,
            )
        return self._process


async def _exchange_lines(
    process: asyncio.subprocess.Process, request: PublicationRequest
) -> PublicationReply:
    stdin, stdout = process.stdin, process.stdout
    if stdin is None or stdout is None or stdin.is_closing():
        raise BrokenPipeError("the publisher process has exited")
    stdin.write(msgspec.json.encode(request) + b"\n")
    return msgspec.json.decode(await stdout.readline(), type=PublicationReply)


def _create_timeout_reply(staging_directory: str) -> PublicationReply:
    directory = os.path.dirname(staging_directory)
    return PublicationReply(
        errors=[f"the file system of {directory} has not answered in {REPLY_TIMEOUT_S:g} s"]
    )
