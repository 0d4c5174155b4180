"""The route of a batch of urgent requests; see protocol/batches.py."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from http import HTTPStatus

import msgspec
from aiohttp import web

from nodelease.api.authentication import require_role
from nodelease.api.endpoints import Endpoint, decode_body, get_principal, receive_body
from nodelease.api.server import create_error_body, wait_for_turn
from nodelease.protocol.batches import BATCH_CONTENT_TYPE, MAX_BATCH_BYTES, MAX_BATCH_COUNT, BatchAnswer
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, TooLargeError
from nodelease.scheduler.api.backend import Answer, Target

SendCall = Callable[[web.Request, Endpoint, Target, bytes], Awaitable[Answer]]


async def serve_batch(endpoint: Endpoint, send_call: SendCall, request: web.Request) -> web.StreamResponse:
    """`endpoint` is that of one request. All are validated first, so that they reach the planner together."""
    require_role(get_principal(request), endpoint.role or "urgent")
    target = Target(endpoint.path, {}, endpoint.parse_query(request))
    bodies = await _read_bodies(request)
    errors: dict[int, NodeleaseError] = {}
    for index, body in enumerate(bodies):
        await wait_for_turn(request)
        try:
            decode_body(body, endpoint.decoded_body_type)
        except NodeleaseError as error:
            errors[index] = error

    async def get_answer(index: int) -> BatchAnswer:
        try:
            if index in errors:
                raise errors[index]
            answer = await send_call(request, endpoint, target, bodies[index])
        except NodeleaseError as error:
            return BatchAnswer(
                index, error.http_status, msgspec.Raw(msgspec.json.encode(create_error_body(error)))
            )
        if answer.origin is not None:
            location = f"{answer.origin}{endpoint.path}?{request.rel_url.raw_query_string}"
            return BatchAnswer(index, HTTPStatus.TEMPORARY_REDIRECT, location=location)
        return BatchAnswer(index, HTTPStatus.OK, msgspec.Raw(answer.content))

    answers = [asyncio.create_task(get_answer(index)) for index in range(len(bodies))]
    response = web.StreamResponse(headers={"Content-Type": BATCH_CONTENT_TYPE})
    for answer in asyncio.as_completed(answers):
        line = msgspec.json.encode(await answer) + b"\n"
        with contextlib.suppress(OSError):  # The client has left, and the requests go on.
            await response.prepare(request)
            await response.write(line)
    return response


async def _read_bodies(request: web.Request) -> list[bytes]:
    body = await receive_body(request.clone(client_max_size=MAX_BATCH_BYTES + 1))
    try:
        bodies = msgspec.json.decode(body, type=list[msgspec.Raw])
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"the request body is not a JSON array: {error}") from None
    if len(bodies) > MAX_BATCH_COUNT:
        raise TooLargeError(f"the batch has {len(bodies)} requests, above {MAX_BATCH_COUNT=}; split it")
    return list(map(bytes, bodies))
