"""Calls that survive failovers: redirects, rotation over replicas, timeouts and retries.

Every request of the API is idempotent, so a failed attempt is sent again, on another path if there is one. An
attempt at the leader has not failed while its connection lives and no other replica leads. The copies of an
ordered call are numbered, so that a delayed one cannot undo a later call; see api/call_order.py.
"""

import contextlib
import http.client
import itertools
import math
import os
import random
import ssl
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import TypeVar, cast
from urllib.parse import urlencode, urlsplit

import msgspec

from nodelease.client.config import ClientConfig, LoginConfig
from nodelease.client.leader_watch import LeaderWatch
from nodelease.client.specs import DurationLike, encode_json
from nodelease.client.transport import PathTimeouts, Response, Transport, create_headers, get_address
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import ERROR_TYPES, InvalidInputError, NodeleaseError, UnavailableError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import ErrorBody, Pilot
from nodelease.protocol.tokens import LOGIN_PATH

RESPONSE_TIMEOUT_S = 0.75  # Beyond the long poll. It doubles for a server each time that it expires.
TIMEOUT_PER_BYTE_S = 1e-6  # The allowance for sending and committing a large submission.
TIMEOUT_COOLDOWN_S = 0.5  # After a timeout the other replicas are asked first: they may be electing.
FAILOVER_TIME_S = 1.25  # From the send that timed out. An earlier retry would wait for a dead leader again.
PILOT_OPEN_WAIT_S = 1.0  # The leader waits this long for a pilot's process to start.
PILOT_LOOKUP_TIMEOUT_S = 2.0  # After it, the pilot's last known endpoint is tried again.
LOST_HOST_SILENCE_S = 1.0  # Then a long poll at a pilot or a relay tests whether that machine is up.
MIN_BACKOFF_S = 0.01
MAX_BACKOFF_S = 0.2
MAX_REDIRECT_COUNT = 4
MAX_WAIT_S = 3600.0  # A server ends a longer long poll.
MIN_RENEWAL_INTERVAL_S = 30.0  # Of a login's token that has already expired when the session gets it.
RENEWAL_TIMEOUT_S = 0.5  # The call that renews it may be an urgent request.
RELAY_DURATION_S = 10.0  # For this long, followers relay the calls to a leader whose path has failed.

ResultT = TypeVar("ResultT")


@dataclass
class _Call:
    method: str
    target: str
    body: bytes | None
    wait_s: float
    wait_end_s: float  # A repeated long poll ends by this time, so that its answer precedes the deadline.
    response_timeout_s: float
    server_delay_s: float
    deadline_s: float
    copy_numbers: Iterator[int] | None  # Of an ordered call.
    is_for_pilot: bool
    watches_leader: bool
    timeouts: dict[str, tuple[int, float]] = field(default_factory=dict)  # By address: count, next retry.
    failures: dict[str, str] = field(default_factory=dict)  # By address.
    unreachable_addresses: set[str] = field(default_factory=set)


class Session:
    def __init__(self, config: ClientConfig, transport: Transport, timeout_s: DurationLike | None) -> None:
        self.timeout_s = config.timeout_s if timeout_s is None else parse_duration("timeout_s", timeout_s)
        self.transport = transport
        self.queue_ids: dict[str, str] | None = None  # The default for that parameter of `request`.
        self._replicas = [get_address(endpoint) for endpoint in config.endpoints]
        self._leader = self._replicas[0]
        self._leader_watch = LeaderWatch(transport, self._replicas)
        self._relayed_leader, self._relay_end_s = "", -math.inf
        self._pilot_addresses: dict[str, str] = {}
        self._config = config
        # By pid, because a forked child lacks the thread that holds its parent's lock.
        self._renewal_locks: dict[int, threading.Lock] = {}
        self._renewal_time = self._expiry_time = math.inf
        if isinstance(config, LoginConfig):
            self._schedule_renewal(config.expiry_time)

    def _schedule_renewal(self, expiry_time: float) -> None:
        """A program that outlasts half of its login's remaining time logs in again."""
        self._expiry_time, remaining_s = expiry_time, expiry_time - time.time()
        self._renewal_time = time.time() + (remaining_s / 2 if remaining_s > 0 else MIN_RENEWAL_INTERVAL_S)

    async def _renew_login(self, deadline_s: float) -> None:
        """One caller renews, by its call's `deadline_s`. The others wait only if the token has expired."""
        from nodelease.client.login import renew_token

        is_expired = time.time() >= self._expiry_time
        lock = self._renewal_locks.setdefault(os.getpid(), threading.Lock())
        if not lock.acquire(blocking=False):
            while is_expired and lock.locked() and read_clock_s() < deadline_s:
                await self.transport.sleep(MIN_BACKOFF_S)
            return
        try:
            if not is_expired:
                now_s = read_clock_s()
                deadline_s = now_s + min(RENEWAL_TIMEOUT_S, (deadline_s - now_s) / 4)
            login = await renew_token(self, self._config, self._expiry_time, deadline_s)
            self.transport.headers = create_headers(msgspec.structs.replace(self._config, token=login.token))
            self._schedule_renewal(login.expiry_time)
        except NodeleaseError:  # The call has the present token, and fails if that has expired.
            if time.time() < self._expiry_time:
                self._schedule_renewal(self._expiry_time)
            elif is_expired and read_clock_s() + MAX_BACKOFF_S >= deadline_s:
                raise
        finally:
            lock.release()

    async def request(
        self,
        method: str,
        path: str,
        result_type: type[ResultT],
        body: object = None,
        *,
        query: Mapping[str, object] = {},
        pilot: str | None = None,
        wait_s: float = 0.0,
        deadline_s: float | None = None,
        response_timeout_s: float = RESPONSE_TIMEOUT_S,
        server_delay_s: float = 0.0,
        is_ordered: bool = False,
        watches_leader: bool = False,
        queue_ids: dict[str, str] | None = None,
    ) -> ResultT:
        """Call the leader, or the task API of `pilot`. `deadline_s` is on the clock of `read_clock_s`.

        A response may take `server_delay_s` if that is longer than its timeout. An acknowledgement may not.
        With `watches_leader`, another replica is asked before the response is late; see leader_watch.py.
        `queue_ids` keeps each pilot's queue id from its first answer. A later call then raises
        `NotFoundError` if another pilot has taken the name, and so repeats the task ids.
        """
        may_renew = path != LOGIN_PATH
        if may_renew and time.time() >= self._renewal_time:
            await self._renew_login(read_clock_s() + self.timeout_s if deadline_s is None else deadline_s)
            may_renew = False
        if pilot is not None:
            path = f"/v1/pilots/{validate_name('pilot', pilot)}/tasks{path}"
        parameters = {name: value for name, value in query.items() if value is not None}
        queue_ids = self.queue_ids if queue_ids is None else queue_ids
        if queue_ids is not None and pilot in queue_ids:
            parameters["queue_id"] = queue_ids[pilot]
        if is_ordered:
            parameters["call_id"] = os.urandom(12).hex()
        content = None if body is None else encode_json(body)
        transfer_s = len(content or b"") * TIMEOUT_PER_BYTE_S
        admission: contextlib.AbstractAsyncContextManager[float] = contextlib.nullcontext(read_clock_s())
        if not wait_s and not watches_leader and deadline_s is None:  # Only these are short, and can wait.
            admission = self.transport.admit_call(pilot)
        async with admission as started_at_s:
            wait_end_s = started_at_s + min(MAX_WAIT_S, wait_s)
            call = _Call(
                method,
                f"{path}?{urlencode(parameters)}" if parameters else path,
                content,
                wait_s,
                wait_end_s + self.timeout_s / 2 if deadline_s is None else math.inf,
                response_timeout_s + transfer_s,
                server_delay_s,
                wait_end_s + self.timeout_s + transfer_s if deadline_s is None else deadline_s,
                itertools.count() if is_ordered else None,
                pilot is not None,
                watches_leader,
            )
            response = await self._send_call(call, pilot, deadline_s)
            is_rejected = response.status == http.HTTPStatus.UNAUTHORIZED
            if is_rejected and may_renew and time.time() >= self._renewal_time:  # It has expired meanwhile.
                await self._renew_login(call.deadline_s)
                response = await self._send_call(call, pilot, deadline_s)
        if pilot is not None and queue_ids is not None and response.queue_id:
            queue_ids.setdefault(pilot, response.queue_id)
        return _decode_response(response, result_type)

    async def _send_call(self, call: _Call, pilot: str | None, deadline_s: float | None) -> Response:
        if pilot is None:
            first_address = self._leader
            self._leader, response = await self._retry(
                call, lambda index: self._get_replica(first_address, index)
            )
        else:
            _, response = await self._retry(call, lambda index: self._locate_pilot(pilot, index, deadline_s))
        return response

    async def sleep_until(self, time_s: float) -> None:
        if (duration_s := time_s - read_clock_s()) > 0:
            await self.transport.sleep(duration_s)

    async def close(self) -> None:
        self._leader_watch.close()
        await self.transport.close()

    async def _get_replica(self, first_address: str, attempt_index: int) -> str:
        addresses = list(dict.fromkeys([first_address, *self._replicas]))
        return addresses[attempt_index % len(addresses)]

    async def _locate_pilot(self, pilot: str, attempt_index: int, deadline_s: float | None) -> str:
        """Return the address of the pilot's process. A known one keeps working while no leader answers."""
        address = self._pilot_addresses.get(pilot)
        if address is not None and attempt_index == 0:
            return address
        if address is not None:
            deadline_s = min(deadline_s or math.inf, read_clock_s() + PILOT_LOOKUP_TIMEOUT_S)
        first_address = self._leader
        try:
            path = f"/v1/pilots/{pilot}/open"
            opened = await self.request("POST", path, Pilot, wait_s=PILOT_OPEN_WAIT_S, deadline_s=deadline_s)
            if (endpoint := opened.endpoint) is None:
                raise UnavailableError(f"{pilot=} has no endpoint")
        except UnavailableError:
            if address is None:
                raise
            if self._leader == first_address:  # A silent replica would use up every lookup's timeout.
                self._leader = await self._get_replica(first_address, 1)
            return address
        address = self._pilot_addresses[pilot] = get_address(endpoint)
        return address

    async def _retry(
        self,
        call: _Call,
        select_address: Callable[[int], Awaitable[str]],
    ) -> tuple[str, Response]:
        """Return the first final response, and its address."""
        attempt_index = 0
        while (answer := await self._follow_redirects(call, await select_address(attempt_index))) is None:
            attempt_index += 1
            backoff_s = min(MIN_BACKOFF_S * max(0, attempt_index - 2), MAX_BACKOFF_S) * random.uniform(0.5, 1)
            resume_at_s = read_clock_s() + backoff_s
            if resume_at_s >= call.deadline_s:
                failures = "; ".join(f"{address}: {failure}" for address, failure in call.failures.items())
                raise UnavailableError(
                    f"no answer to {call.method} {call.target.partition('?')[0]} ({failures})"
                )
            await self.sleep_until(resume_at_s)
        return answer

    async def _follow_redirects(self, call: _Call, address: str) -> tuple[str, Response] | None:
        target = call.target if call.copy_numbers is None else f"{call.target}&copy={next(call.copy_numbers)}"
        if call.wait_s:
            call.wait_s = min(call.wait_s, max(0.0, call.wait_end_s - read_clock_s()))
            target += f"{'&' if '?' in target else '?'}wait={call.wait_s:.3f}"
        for _ in range(MAX_REDIRECT_COUNT):
            response = await self._send_once(call, address, target)
            if response is None:
                return None
            if response.status == http.HTTPStatus.TEMPORARY_REDIRECT and response.location:
                call.failures[address] = f"redirected to {get_address(response.location)}"
                address = self._select_next_address(call, address, get_address(response.location))
                target = urlsplit(response.location)._replace(scheme="", netloc="").geturl()
            elif response.status in (502, 503, 504):
                call.failures[address] = str(_decode_error(response))
                self._relay_end_s = -math.inf  # The next redirect shows whether a relay is still needed.
                return None
            else:
                return address, response
        return None

    def _select_next_address(self, call: _Call, address: str, location: str) -> str:
        """Stay with a follower that redirects to a leader which this client does not reach."""
        if address == location or not {address, location} <= set(self._replicas):
            return location
        if location in call.unreachable_addresses:
            self._relayed_leader, self._relay_end_s = location, read_clock_s() + RELAY_DURATION_S
        elif location != self._relayed_leader:
            self._relay_end_s = -math.inf
        return address if read_clock_s() < self._relay_end_s else location

    async def _send_once(self, call: _Call, address: str, target: str) -> Response | None:
        timeout_count, retry_at_s = call.timeouts.get(address, (0, -math.inf))
        now_s = read_clock_s()
        if now_s < retry_at_s:
            return None
        try:
            response = await self._exchange(call, address, target, call.response_timeout_s * 2**timeout_count)
        except (OSError, http.client.HTTPException) as error:
            call.unreachable_addresses.add(address)
            if isinstance(error, TimeoutError):
                retry_at_s = max(read_clock_s() + TIMEOUT_COOLDOWN_S, now_s + FAILOVER_TIME_S)
                is_only_replica = self._replicas == [address]  # No other replica can be asked meanwhile.
                call.timeouts[address] = (timeout_count + 1, now_s if is_only_replica else retry_at_s)
                call.failures.setdefault(address, "timed out")
            elif isinstance(error, ssl.SSLCertVerificationError):
                call.failures[address] = f"its certificate is rejected, check ca_file: {error.verify_message}"
            else:
                call.failures[address] = _describe_failure(error)
            return None
        call.unreachable_addresses.discard(address)
        if address == self._relayed_leader and response.status != http.HTTPStatus.TEMPORARY_REDIRECT:
            self._relay_end_s = -math.inf
        return response

    async def _exchange(self, call: _Call, address: str, target: str, timeout_s: float) -> Response:
        """Only a pilot or a relay is left after `timeout_s`, because no replica reports its replacement."""
        now_s, due_s = read_clock_s(), call.wait_s + max(timeout_s, call.server_delay_s)
        is_relay = now_s < self._relay_end_s and address != self._relayed_leader and address in self._replicas
        if is_relay:
            target += f"{'&' if '?' in target else '?'}{urlencode({'relay_to': self._relayed_leader})}"
        if is_relay or call.is_for_pilot:
            deadline_s = min(call.deadline_s, now_s + due_s)
            path_timeouts = PathTimeouts(timeout_s, LOST_HOST_SILENCE_S)
            return await self.transport.send_request(
                address, call.method, target, call.body, deadline_s, path_timeouts
            )
        deadline_s, watch_delay_s = call.deadline_s, 0.0
        if not call.watches_leader:  # TCP does not show the client a path that loses only large responses.
            deadline_s, watch_delay_s = min(deadline_s, now_s + due_s + self.timeout_s / 2), due_s
        return await self._leader_watch.send_request(
            address, call.method, target, call.body, deadline_s, PathTimeouts(timeout_s, due_s), watch_delay_s
        )


def _describe_failure(error: Exception) -> str:
    if isinstance(error, ConnectionError) and error.errno:
        return os.strerror(error.errno)  # asyncio replaces the text with one that omits the cause.
    return getattr(error, "strerror", None) or repr(error)


def _decode_response(response: Response, result_type: type[ResultT]) -> ResultT:
    if response.status >= http.HTTPStatus.MULTIPLE_CHOICES:
        raise _decode_error(response)
    if result_type is bytes:
        return cast(ResultT, response.body)
    try:
        return msgspec.json.decode(response.body, type=result_type)
    except msgspec.DecodeError as error:
        raise NodeleaseError(f"cannot decode the response {response.body[:200]!r}: {error}") from None


def _decode_error(response: Response) -> NodeleaseError:
    try:
        body = msgspec.json.decode(response.body, type=ErrorBody)
    except msgspec.DecodeError:
        return NodeleaseError(f"HTTP status {response.status}: {response.body[:200]!r}")
    if response.status == http.HTTPStatus.METHOD_NOT_ALLOWED:  # A new route matches an old one's pattern.
        return InvalidInputError(
            f"{body.message}; the cluster does not know this call, so it is older than this client. Upgrade "
            "its daemons first, or use a client of their release"
        )
    return ERROR_TYPES.get(body.error, NodeleaseError)(body.template or body.message, **body.parameters)
