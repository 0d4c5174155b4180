"""Sends the urgent requests of one iteration of the event loop on one connection; see protocol/batches.py.

Each keeps its own deadline, retries and redirects, because `Session` sees only single exchanges.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from http.client import HTTPException

import aiohttp
import msgspec

from nodelease.client.transport import Response
from nodelease.protocol.batches import (
    BATCH_CONTENT_TYPE,
    BATCH_PATH,
    MAX_BATCH_BYTES,
    MAX_BATCH_COUNT,
    URGENT_PATH,
    BatchAnswer,
)

Post = Callable[[str, bytes], Awaitable[aiohttp.ClientResponse]]  # Sends a target and a body.

_DECODER = msgspec.json.Decoder(BatchAnswer)


@dataclass
class _Batch:
    bodies: list[bytes] = field(default_factory=list)
    byte_count: int = 1  # Of the JSON array.
    answers: list[asyncio.Future[Response | None]] = field(default_factory=list)
    task: asyncio.Task[None] | None = None


class UrgentBatches:
    """For one event loop."""

    def __init__(self) -> None:
        self._open_batches: dict[tuple[str, str], _Batch] = {}  # By address and query.

    async def send_request(self, address: str, target: str, body: bytes, post: Post) -> Response | None:
        """Return None if the caller must send its `POST` alone."""
        path, _, query = target.partition("?")
        if path != URGENT_PATH or "relay_to=" in query:  # A relay does not stream.
            return None
        batch = self._open_batches.get(key := (address, query))
        if (
            not batch
            or len(batch.bodies) == MAX_BATCH_COUNT
            or batch.byte_count + len(body) >= MAX_BATCH_BYTES
        ):
            batch = self._open_batches[key] = _Batch()
            # The loop's task factory may be eager, and would send the batch while it is empty.
            batch.task = asyncio.Task(self._send_batch(key, batch, post))
        batch.bodies.append(body)
        batch.byte_count += len(body) + 1
        answer: asyncio.Future[Response | None] = asyncio.get_running_loop().create_future()
        batch.answers.append(answer)
        try:
            return await answer
        except asyncio.CancelledError:
            if batch.task and all(each.done() for each in batch.answers):
                self._close_batch(key, batch)
                batch.task.cancel()
            raise

    def _close_batch(self, key: tuple[str, str], batch: _Batch) -> None:
        if self._open_batches.get(key) is batch:
            del self._open_batches[key]

    async def _send_batch(self, key: tuple[str, str], batch: _Batch, post: Post) -> None:
        self._close_batch(key, batch)
        failure: Exception | None = None
        try:
            if len(batch.bodies) > 1:
                async with await post(
                    f"{BATCH_PATH}?{key[1]}", b"[%b]" % b",".join(batch.bodies)
                ) as response:
                    # Otherwise the server is of an earlier release, or its error applies to each request.
                    if response.content_type == BATCH_CONTENT_TYPE:
                        await _read_answers(response, batch)
                        failure = HTTPException("the response to a batch has no answer to this request")
        except (OSError, aiohttp.ClientError) as error:
            failure = error
        except (msgspec.DecodeError, IndexError) as error:
            failure = HTTPException(f"the response to a batch is invalid: {error}")
        finally:
            for answer in (answer for answer in batch.answers if not answer.done()):
                if failure is None:
                    answer.set_result(None)
                else:
                    answer.set_exception(failure)


async def _read_answers(response: aiohttp.ClientResponse, batch: _Batch) -> None:
    remainder = b""
    async for chunk in response.content.iter_any():
        *lines, remainder = (remainder + chunk).split(b"\n")
        for line in map(_DECODER.decode, lines):
            if not (answer := batch.answers[line.index]).done():
                answer.set_result(Response(line.status, line.location, bytes(line.body)))
