"""Ends the wait for a silent replica as soon as another replica knows a different leader.

A machine that fails resets no connection, and a timeout that a busy leader never reaches is too long for an
urgent request. Each slow call holds a long poll at the next replica, which is the first to claim the lead, so
its connection to the new leader is usually open before that leader starts.
"""

import contextlib
import http.client
import os
from collections import Counter, defaultdict, deque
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
        # The long polls that have outlived their calls, by the watched address, for the next slow calls. The
        # key has the pid, because a forked child does not have its parent's threads.
        self._spare_polls: dict[tuple[int, str], deque[Task[str | None]]] = defaultdict(deque)
        self._failure_counts: Counter[str] = Counter()  # Of long polls, by address. It selects the replica.

    async def send_request(
        self, address: str, method: str, target: str, body: bytes | None, deadline_s: float
    ) -> Response:
        """Like `Transport.send_request`, but return a redirect once another replica leads."""
        transport = self._transport
        request = transport.send_request(address, method, target, body, deadline_s)
        index = self._replicas.index(address) if address in self._replicas else -1
        if not (others := [*self._replicas[index + 1 :], *self._replicas[: max(index, 0)]]):
            return await request
        exchange, poll = transport.start_task(request), None
        spare_polls = self._spare_polls[os.getpid(), address]
        try:
            await transport.wait_for_first([exchange], WATCH_DELAY_S)
            while not exchange.done():
                poll = _pop_running_poll(spare_polls) or transport.start_task(
                    self._poll_successor(address, others)
                )
                await transport.wait_for_first([exchange, poll])
                if not exchange.done() and (successor := poll.result()):
                    return Response(http.HTTPStatus.TEMPORARY_REDIRECT, f"https://{successor}{target}", b"")
            return exchange.result()
        finally:
            exchange.cancel()
            if poll is not None:
                spare_polls.append(poll)

    def close(self) -> None:
        for spare_polls in list(self._spare_polls.values()):
            while poll := _pop_running_poll(spare_polls):
                poll.cancel()

    async def _poll_successor(self, address: str, others: list[str]) -> str | None:
        failure_count = self._failure_counts[address]
        replica = others[failure_count % len(others)]
        target = f"/v1/leader?{urlencode({'other_than': address, 'wait': LONG_POLL_S})}"
        deadline_s = read_clock_s() + LONG_POLL_S + RESPONSE_TIMEOUT_S
        with contextlib.suppress(OSError, http.client.HTTPException, msgspec.DecodeError):
            response = await self._transport.send_request(replica, "GET", target, None, deadline_s)
            leader_address = msgspec.json.decode(response.body, type=LeaderAddress).address
            return None if leader_address == address else leader_address
        self._failure_counts[address] = failure_count + 1  # A replica of release 0.3.1 lacks the endpoint.
        await self._transport.sleep(WATCH_DELAY_S)
        return None


def _pop_running_poll(polls: deque[Task[str | None]]) -> Task[str | None] | None:
    with contextlib.suppress(IndexError):
        while (poll := polls.popleft()).done():
            pass
        return poll
    return None
