"""Ends the wait for a silent replica as soon as another replica knows a different leader.

A machine that fails resets no connection, and a timeout that a busy leader never reaches is too long for an
urgent request.
"""

import contextlib
import http.client
import os
from collections.abc import Sequence
from urllib.parse import urlencode

import msgspec

from nodelease.client.transport import Response, Task, Transport
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.resources import LeaderAddress

WATCH_DELAY_S = 0.1  # Most calls are answered sooner, and so cause no second request.
LONG_POLL_S = 1.0
RESPONSE_TIMEOUT_S = 0.5  # Beyond the long poll.


class LeaderWatch:
    def __init__(self, transport: Transport, replicas: Sequence[str]) -> None:
        self._transport, self._replicas = transport, replicas
        # All calls to one address share a long poll. A forked child does not have its parent's threads.
        self._polls: dict[tuple[int, str], Task[str | None]] = {}
        self._failure_count = 0  # Of long polls. It selects the replica that is asked.

    async def send_request(
        self, address: str, method: str, target: str, body: bytes | None, deadline_s: float
    ) -> Response:
        """Like `Transport.send_request`, but return a redirect once another replica leads."""
        transport = self._transport
        request = transport.send_request(address, method, target, body, deadline_s)
        if not (others := [replica for replica in self._replicas if replica != address]):
            return await request
        exchange = transport.start_task(request)
        try:
            await transport.wait_for_first([exchange], WATCH_DELAY_S)
            while not exchange.done():
                poll = self._polls.get(key := (os.getpid(), address))
                if poll is None or poll.done():
                    poll = self._polls[key] = transport.start_task(self._poll_successor(address, others))
                await transport.wait_for_first([exchange, poll])
                if not exchange.done() and not poll.cancelled() and (successor := poll.result()):
                    return Response(http.HTTPStatus.TEMPORARY_REDIRECT, f"https://{successor}{target}", b"")
            return exchange.result()
        finally:
            exchange.cancel()

    def close(self) -> None:
        polls, self._polls = self._polls, {}
        for poll in list(polls.values()):
            poll.cancel()

    async def _poll_successor(self, address: str, others: list[str]) -> str | None:
        replica = others[self._failure_count % len(others)]
        target = f"/v1/leader?{urlencode({'other_than': address, 'wait': LONG_POLL_S})}"
        deadline_s = read_clock_s() + LONG_POLL_S + RESPONSE_TIMEOUT_S
        with contextlib.suppress(OSError, http.client.HTTPException, msgspec.DecodeError):
            response = await self._transport.send_request(replica, "GET", target, None, deadline_s)
            leader_address = msgspec.json.decode(response.body, type=LeaderAddress).address
            return None if leader_address == address else leader_address
        self._failure_count += 1  # A replica of release 0.3.1 lacks the endpoint.
        await self._transport.sleep(WATCH_DELAY_S)
        return None
