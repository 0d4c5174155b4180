"""The route of a batch of urgent requests; see protocol/batches.py."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from types import GenericAlias
from typing import cast

import msgspec
from aiohttp import hdrs, web

from nodelease.api.authentication import require_role
from nodelease.api.endpoints import Endpoint, decode_body, get_principal, receive_body
from nodelease.api.server import create_error_body, wait_for_turn
from nodelease.protocol.batches import (
    BATCH_CONTENT_TYPE,
    BATCH_PATH,
    MAX_BATCH_BYTES,
    MAX_BATCH_COUNT,
    BatchAnswer,
)
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, TooLargeError
from nodelease.scheduler.api.backend import Answer, Target
from nodelease.scheduler.api.leader_relay import LeaderRelay

SendCall = Callable[[web.Request, Endpoint, Target, bytes], Awaitable[Answer]]


class BatchEndpoint(Endpoint):
    """It has the role and the query of `single`, which is the endpoint of one request."""

    content_type = BATCH_CONTENT_TYPE

    def __init__(self, single: Endpoint, send_call: SendCall, get_relay: Callable[[], LeaderRelay]) -> None:
        super().__init__(single.method, BATCH_PATH, single.role, single.function)
        self.types |= {"body": GenericAlias(list, single.types["body"]), "return": BatchAnswer}
        self.description = f"Send several calls of `{single.name}`. Each line of the response answers one."
        self._single, self._send_call, self._get_relay = single, send_call, get_relay

    def register(self, router: web.UrlDispatcher) -> list[web.AbstractRoute]:
        return web.route(self.method, self.path, self._serve_batch).register(router)

    async def _serve_batch(self, request: web.Request) -> web.StreamResponse:
        return await serve_batch(self._single, self._send_call, self._get_relay(), request)


async def serve_batch(
    endpoint: Endpoint, send_call: SendCall, relay: LeaderRelay, request: web.Request
) -> web.StreamResponse:
    """`endpoint` is that of one request. All are validated first, so that they reach the planner together."""
    require_role(get_principal(request), endpoint.role or "urgent")
    target = Target(endpoint.path, {}, endpoint.parse_query(request))
    single_target = f"{endpoint.path}?{request.rel_url.raw_query_string}"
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
            if answer.origin is not None and await relay.start_relay(request):
                response = await relay.forward_call(request, single_target, bodies[index])
                is_json = response.content_type == "application/json"
                content = msgspec.Raw(cast(bytes, response.body) if is_json else b"null")
                return BatchAnswer(index, response.status, content, response.headers.get(hdrs.LOCATION))
        except NodeleaseError as error:
            return BatchAnswer(
                index, error.http_status, msgspec.Raw(msgspec.json.encode(create_error_body(error)))
            )
        if answer.origin is not None:
            return BatchAnswer(index, HTTPStatus.TEMPORARY_REDIRECT, location=answer.origin + single_target)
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
    except msgspec.ValidationError:
        raise InvalidInputError("the request body is not a JSON array") from None
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"the request body is not a JSON array: {error}") from None
    if len(bodies) > MAX_BATCH_COUNT:
        raise TooLargeError(f"the batch has {len(bodies)} requests, above {MAX_BATCH_COUNT=}; split it")
    return list(map(bytes, bodies))
