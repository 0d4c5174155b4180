"""Ends the wait for a silent replica as soon as another replica knows a different leader.

A machine that fails resets no connection, and a repeated call only adds to the load of a busy leader. So a
slow call waits for a long poll at the next replica, which is the first to claim the lead. All slow calls of a
client share that poll. A client with one endpoint polls there: a load balancer picks another replica in time.
"""

import contextlib
import http.client
from collections.abc import Hashable, Sequence
from urllib.parse import urlencode

import msgspec

from nodelease.client.transport import PathTimeouts, Response, Task, Transport, get_timeout
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.resources import LeaderAddress

# From the start of the watch until the next replica is asked, and the one after it, in case the first is
# stalled too. Most calls are answered sooner.
WATCH_DELAYS_S = (0.1, 0.3)
RETRY_DELAY_S = 0.1
LONG_POLL_S = 1.0
RESPONSE_TIMEOUT_S = 0.5  # Beyond the long poll.
# An exchange outlasts its caller's deadline by this long. Closing its connection wakes the server, and on a
# busy host the caller would then wait for a processor again before it could answer.
CLOSE_DELAY_S = 0.1
MIN_REMAINING_S = 0.25  # For a new poll, whose TLS handshake would occupy an event loop at the deadline.

Poll = Task[str | None]  # Its result is the address of the new leader.


class LeaderWatch:
    def __init__(self, transport: Transport, replicas: Sequence[str]) -> None:
        self._transport, self._replicas = transport, replicas
        self._polls: dict[tuple[Hashable, str, str], Poll] = {}  # By scope, watched address and replica.

    async def send_request(
        self,
        address: str,
        method: str,
        target: str,
        body: bytes | None,
        deadline_s: float,
        path_timeouts: PathTimeouts,
        watch_delay_s: float,
    ) -> Response:
        """Like `Transport.send_request`, but from `watch_delay_s` on it ends once another replica leads.

        Without that delay it then returns a redirect. With it, the long poll in `target` is out of date, so
        it raises `TimeoutError`.
        """
        transport = self._transport
        get_timeout(deadline_s)  # Nothing is sent after the deadline.
        request = transport.send_request(
            address, method, target, body, deadline_s + CLOSE_DELAY_S, path_timeouts
        )
        index = self._replicas.index(address) if address in self._replicas else -1
        if not (others := [*self._replicas[index + 1 :], *self._replicas[: max(index, 0)]]):
            # A load balancer hides which replica has the call, so any other name of the leader ends it.
            others, watch_delay_s = [address], path_timeouts.keepalive_idle_s
        exchange, polls = transport.start_task(request), dict[str, Poll]()
        start_s, delays_s = read_clock_s() + watch_delay_s, dict(zip(others, WATCH_DELAYS_S, strict=False))
        try:
            while not exchange.done():
                elapsed_s, timeout_s = read_clock_s() - start_s, get_timeout(deadline_s)
                for replica in (replica for replica, delay_s in delays_s.items() if delay_s <= elapsed_s):
                    poll = polls.get(replica)
                    if poll and not poll.done():
                        continue
                    if poll and not poll.cancelled() and (successor := poll.result()):
                        if watch_delay_s:
                            raise TimeoutError(f"{successor} has replaced {address}")
                        location = f"https://{successor}{target}"
                        return Response(http.HTTPStatus.TEMPORARY_REDIRECT, location, b"")
                    polls.pop(replica, None)
                    if timeout_s > MIN_REMAINING_S:
                        polls[replica] = self._join_poll(address, replica)
                waits_s = (delay_s - elapsed_s for delay_s in delays_s.values() if delay_s > elapsed_s)
                await transport.wait_for_first([exchange, *polls.values()], min([timeout_s, *waits_s]))
            return exchange.result()
        finally:
            if exchange.done() or read_clock_s() < deadline_s:
                exchange.cancel()

    def close(self) -> None:
        for (scope, _, _), poll in self._polls.items():
            if scope == self._transport.get_scope():
                poll.cancel()

    def _join_poll(self, address: str, replica: str) -> Poll:
        """Threads that race each start their own."""
        key = (self._transport.get_scope(), address, replica)
        if (poll := self._polls.get(key)) is None or poll.done():
            poll = self._transport.start_task(self._poll_successor(address, replica))
            self._polls = {other: each for other, each in self._polls.items() if not each.done()} | {
                key: poll
            }
        return poll

    async def _poll_successor(self, address: str, replica: str) -> str | None:
        target = f"/v1/leader?{urlencode({'other_than': address, 'wait': LONG_POLL_S})}"
        deadline_s = read_clock_s() + LONG_POLL_S + RESPONSE_TIMEOUT_S
        with contextlib.suppress(OSError, http.client.HTTPException, msgspec.DecodeError):
            response = await self._transport.send_request(replica, "GET", target, None, deadline_s)
            leader_address = msgspec.json.decode(response.body, type=LeaderAddress).address
            return None if leader_address == address else leader_address
        await self._transport.sleep(RETRY_DELAY_S)  # A replica of release 0.3.1 lacks the endpoint.
        return None
