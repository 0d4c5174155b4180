"""The etcd client: mutual TLS, hedged calls that rotate through the members, and the revision check."""

import asyncio
import functools
import logging
import math
import os
from collections.abc import AsyncIterator, Sequence
from typing import Any, NoReturn

import grpc
from aetcd import rpc

from nodelease.config import SiteConfig, StoreMember
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.store import checksums
from nodelease.store.checksums import WRITE_GUARD_KEY
from nodelease.store.credentials import Credentials, find_credentials

CALL_TIMEOUT_S = 10.0
HEDGE_DELAY_S = 0.2  # A call without a response after this long is also sent to the next member.
ATTEMPT_TIMEOUT_FACTOR = 15  # An attempt is abandoned after this many hedge delays.
RETRY_DELAY_S = 0.03
LEADER_POLL_INTERVAL_S = 0.025
# A new etcd leader can drop a member's ReadIndex request, which blocks all its reads until etcd's request
# timeout of 6 s. So a hedged read goes through the Raft log, as do all reads for this long after one has won.
LOG_READ_PERIOD_S = 6.0
PAGE_BYTES = 2 << 20
MAX_PAGE_KEY_COUNT = 10_000
HALT_EXIT_CODE = 70

_CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 250),
    ("grpc.min_reconnect_backoff_ms", 5000),  # Despite its name, the timeout of a connection attempt.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
)
_REQUIRE_LEADER = (("hasleader", "true"),)  # A member without a Raft leader fails the call immediately.

_logger = logging.getLogger(__name__)


class CompactedError(UnavailableError):
    """The requested revision has been compacted."""


class MemberChannel:
    """The gRPC services of one member."""

    def __init__(self, member: StoreMember, credentials: Credentials) -> None:
        self.all_channels: list[Any] = []  # Closing a former one would cancel the tasks that watch on it.
        self._settings: object = None
        self.connect(member, credentials)

    def connect(self, member: StoreMember, credentials: Credentials) -> None:
        """Later calls use a new channel, if the address or a file has changed."""
        authority, certificate = (
            credentials.authority_path.read_bytes(),
            credentials.certificate_path.read_bytes(),
        )
        if (member, authority, certificate) == self._settings:
            return
        tls = grpc.ssl_channel_credentials(authority, certificate, certificate)
        self.member, self._settings = member, (member, authority, certificate)
        self.channel = grpc.aio.secure_channel(member.address, tls, _CHANNEL_OPTIONS)
        self.all_channels.append(self.channel)
        self.kv = rpc.KVStub(self.channel)
        self.cluster = rpc.ClusterStub(self.channel)
        self.maintenance = rpc.MaintenanceStub(self.channel)
        self.watch = rpc.WatchStub(self.channel)

    async def get_status(self, timeout_s: float = 1.0) -> Any | None:
        """Return the member's StatusResponse, which needs no quorum, or None if it does not respond."""
        try:
            return await self.maintenance.Status(rpc.StatusRequest(), timeout=timeout_s)
        except grpc.RpcError:
            return None

    async def wait_until_leader(self, min_term: int) -> int:
        """Return the Raft term, of at least `min_term`, in which this member leads."""
        while True:
            status = await self.get_status()
            if (
                status is not None
                and status.leader == status.header.member_id
                and status.raftTerm >= min_term
            ):
                return int(status.raftTerm)
            await asyncio.sleep(LEADER_POLL_INTERVAL_S)


class StoreClient:
    """Create it inside the event loop that uses it. `name` selects the client certificate."""

    def __init__(
        self,
        config: SiteConfig,
        name: str,
        members: Sequence[StoreMember] | None = None,
        *,
        polls_for_leader: bool = False,
    ) -> None:
        """With `polls_for_leader`, a slow call is sent to a new Raft leader as soon as it is elected.

        That saves up to two hedge delays. Hundreds of pilots that did so would overload a slow store.
        """
        self._credentials = credentials = find_credentials(config, name)
        self.channels = [MemberChannel(member, credentials) for member in members or config.store]
        self.revision = 0  # The highest revision in a linearizable response.
        self._quota_bytes = config.store_quota_mb << 20
        self._usage_lock = asyncio.Lock()
        self._usage_fraction, self._usage_read_at_s = 0.0, float("-inf")
        self._preferred_index = 0
        self._confirming_index = 0  # Of the member that last confirmed a page.
        self._log_reads_until_s = -math.inf
        self._is_single_member = len(config.store) == 1
        self._polls_for_leader = polls_for_leader and not self._is_single_member
        self._raft_term = 0  # Of the latest linearizable response.
        for member_channel in self.channels:  # A failover must not wait for a TLS handshake.
            member_channel.channel.get_state(try_to_connect=True)

    def apply_config(self, config: SiteConfig) -> None:
        """`config` has the same members, perhaps at other addresses."""
        for member_channel, member in zip(self.channels, config.store, strict=True):
            try:
                member_channel.connect(member, self._credentials)
            except OSError as error:
                _logger.error("keeping the former certificates for store member %s: %s", member.name, error)
            member_channel.channel.get_state(try_to_connect=True)

    @property
    def preferred_channel(self) -> MemberChannel:
        """The member that sent the latest successful response."""
        return self.channels[self._preferred_index]

    async def __aenter__(self) -> "StoreClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        for member_channel in self.channels:
            for channel in member_channel.all_channels:
                await channel.close()

    async def get(self, key: str) -> bytes | None:
        """Return a value on which two members agree."""
        return (await self._read_range(key.encode(), b""))[0].get(key)

    async def get_entry(self, key: bytes, timeout_s: float = CALL_TIMEOUT_S) -> Any | None:
        """Return the KeyValue message of `key`, which includes its `mod_revision`."""
        return get_first_entry(await self.call("kv", "Range", rpc.RangeRequest(key=key), timeout_s))

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return all keys that start with `prefix`, sorted, as of one revision. Two members agree on them."""
        return (await self.get_snapshot(prefix))[0]

    async def get_snapshot(self, prefix: str) -> tuple[dict[str, bytes], int]:
        """Return the result of `get_prefix`, and its revision."""
        return await self._read_range(*get_prefix_range(prefix))

    async def _read_range(self, start: bytes, end: bytes) -> tuple[dict[str, bytes], int]:
        """Raise if a checksum shows a corruption, as after a member has copied a corrupt database."""
        entries, revision = await self._read_confirmed_entries(start, end)
        if (mismatch := await self.find_corrupt_entry(start, end, entries, revision)) is not None:
            message = f"{checksums.describe_corruption(mismatch)}; restore a backup"
            _logger.critical(message)
            raise UnavailableError(message)
        return {entry.key.decode(): entry.value for entry in entries}, revision

    async def find_corrupt_entry(
        self, start: bytes, end: bytes, entries: list[Any], revision: int
    ) -> Any | None:
        """Return a checksum that contradicts `entries`, which are those of the range at `revision`."""
        digests = checksums.compute_digests(entries)
        guard_entries: dict[bytes, Any] = {}

        def list_mismatches(checksum_entries: Sequence[Any]) -> list[Any]:
            return checksums.list_mismatches(
                digests, (e for e in checksum_entries if e.mod_revision <= revision)
            )

        async for _, page in self.iterate_pages(
            *checksums.get_checksum_range(start, end), is_one_revision=False
        ):
            for mismatch in list_mismatches(page.kvs):
                guard_keys = checksums.list_guard_keys(checksums.get_checked_key(mismatch.key))
                if guard_keys[0] not in guard_entries:
                    guard_entries |= {key: await self.get_entry(key) for key in guard_keys}
                if checksums.is_corrupt(mismatch, digests, guard_entries) and list_mismatches(
                    (await self._read_confirmed_entries(mismatch.key, b""))[0]
                ):
                    return mismatch
        return None

    async def _read_confirmed_entries(self, start: bytes, end: bytes) -> tuple[list[Any], int]:
        """A second member confirms each page meanwhile, so that one corrupt member stops no read."""
        for _ in self.channels:
            entries: list[Any] = []
            confirmations: list[asyncio.Task[bool]] = []
            try:
                async for request, page in self.iterate_pages(start, end):
                    entries += page.kvs
                    revision = request.revision or page.header.revision
                    if len(self.channels) > 1:
                        confirmation = self._confirm_page(
                            request, page, self._preferred_index, not confirmations
                        )
                        confirmations.append(asyncio.create_task(confirmation))
                if all(await asyncio.gather(*confirmations)):
                    return entries, revision
            finally:
                for task in confirmations:
                    task.cancel()
            self._preferred_index = self._confirming_index
        raise UnavailableError(f"no two members of the store agree on the keys from {start!r}")

    async def _confirm_page(self, request: Any, page: Any, source_index: int, is_first: bool) -> bool:
        """Return whether another member has the same page. The first is requested from all at once."""
        indexes = [index for index in self._list_indexes(self._confirming_index) if index != source_index]
        copy_request = rpc.RangeRequest(serializable=True, revision=page.header.revision)
        copy_request.MergeFrom(request)
        while indexes:
            index, copy = await self._call_members(
                indexes, "kv", "Range", copy_request, CALL_TIMEOUT_S, 2 * HEDGE_DELAY_S, is_parallel=is_first
            )
            self._confirming_index = index
            if (copy.more, copy.kvs) == (page.more, page.kvs):
                return True
            names = [self.channels[member_index].member.name for member_index in (source_index, index)]
            _logger.error("store members %s and %s differ in the keys from %r", *names, request.key)
            indexes.remove(index)
        return False

    async def iterate_pages(
        self, start: bytes, end: bytes, *, is_one_revision: bool = True
    ) -> AsyncIterator[tuple[Any, Any]]:
        """Yield each request with one member's unconfirmed response."""
        request = rpc.RangeRequest(key=start, range_end=end, limit=32)
        while True:
            page = await self.call("kv", "Range", request, hedge_delay_s=HEDGE_DELAY_S * (2 if end else 1))
            yield request, page
            if not page.more:
                return
            fitting_key_count = request.limit * PAGE_BYTES // page.ByteSize()
            request = rpc.RangeRequest(
                key=page.kvs[-1].key + b"\0",
                range_end=end,
                limit=max(1, min(fitting_key_count, 8 * request.limit, MAX_PAGE_KEY_COUNT)),
                revision=(request.revision or page.header.revision) if is_one_revision else 0,
            )

    async def put(self, key: str, value: bytes, other_puts: dict[str, bytes] | None = None) -> None:
        await self._write(_create_checked_puts({key: value, **(other_puts or {})}))

    async def put_if_absent(
        self, key: str, value: bytes, other_puts: dict[str, bytes] | None = None
    ) -> bytes:
        """Return the key's value. It must never be deleted, or a delayed copy could create it again.

        `other_puts` apply only together with the creation of `key`.
        """
        request = rpc.TxnRequest(
            compare=[compare_revision(key.encode(), 0)],
            success=_create_checked_puts({key: value, **(other_puts or {})}),
            failure=[create_get(key.encode())],
        )
        response = await self.call("kv", "Txn", request)
        return value if response.succeeded else bytes(response.responses[0].response_range.kvs[0].value)

    async def delete(self, key: str) -> None:
        await self._write(create_checked_delete(key.encode()))

    async def delete_prefix(self, prefix: str) -> None:
        start = prefix.encode()
        await self._write(create_checked_delete(start, start + b"\xff"))  # UTF-8 has no 0xff.

    async def get_usage_fraction(self, max_age_s: float = 0.0) -> float:
        """Return the size of the data and its uncompacted history, divided by `store_quota_mb`."""
        oldest_s = read_clock_s() - max_age_s
        async with self._usage_lock:  # Concurrent callers share one reading.
            if self._usage_read_at_s < oldest_s:
                status = await self.call("maintenance", "Status", rpc.StatusRequest())
                self._usage_fraction = status.dbSizeInUse / self._quota_bytes
                self._usage_read_at_s = read_clock_s()
        return self._usage_fraction

    async def _write(self, operations: list[Any]) -> None:
        """Apply `operations` under a shared guard, so that a delayed copy cannot undo a later write."""
        write_id = checksums.create_writer_id()
        guard = await self.get_entry(WRITE_GUARD_KEY)
        while guard is None or guard.value != write_id:
            request = rpc.TxnRequest(
                compare=[compare_revision(WRITE_GUARD_KEY, guard.mod_revision if guard else 0)],
                success=[
                    create_put(WRITE_GUARD_KEY, write_id),
                    *create_takeover_puts(guard.value if guard else b""),
                    *operations,
                ],
                failure=[create_get(WRITE_GUARD_KEY)],
            )
            response = await self.call("kv", "Txn", request)
            if response.succeeded:
                return
            guard = get_first_entry(response.responses[0].response_range)

    async def call(
        self,
        service: str,
        method: str,
        request: Any,
        timeout_s: float | None = CALL_TIMEOUT_S,
        hedge_delay_s: float = HEDGE_DELAY_S,
    ) -> Any:
        """Return the first response of any member. `request` must be idempotent, even if it is delayed.

        Earlier attempts stay in flight while later ones start, so a frozen member costs one hedge delay,
        and a store that is merely slow still makes progress.
        """
        indexes = self._list_indexes(self._preferred_index)
        minimum_revision = self.revision
        self._preferred_index, response = await self._call_members(
            indexes, service, method, request, timeout_s, hedge_delay_s
        )
        if method in ("Range", "Txn"):
            self._check_revision(response.header.revision, minimum_revision)
            self._raft_term = response.header.raft_term
        return response

    def _list_indexes(self, first_index: int) -> list[int]:
        return [(first_index + offset) % len(self.channels) for offset in range(len(self.channels))]

    async def _call_members(
        self,
        indexes: list[int],
        service: str,
        method: str,
        request: Any,
        timeout_s: float | None,
        hedge_delay_s: float,
        *,
        is_parallel: bool = False,
    ) -> tuple[int, Any]:
        """Return the first response and its member's index. With `is_parallel`, all are called at once."""
        loop = asyncio.get_running_loop()
        deadline_s = math.inf if timeout_s is None else loop.time() + timeout_s
        is_linearizable = method == "Txn" or (method == "Range" and not request.serializable)
        attempts: dict[asyncio.Task[Any], int] = {}
        attempt_count = 0
        next_attempt_at_s = loop.time()
        last_error = "no response"
        # Each poll ends when its member leads in a Raft term in which it has not been sent the request.
        polls: dict[asyncio.Task[int], int] = {}
        poll_at_s = (
            loop.time() + hedge_delay_s / 2 if self._polls_for_leader and is_linearizable else math.inf
        )
        first_term = self._raft_term
        try:
            while (now_s := loop.time()) < deadline_s:
                if now_s >= poll_at_s:
                    poll_at_s = math.inf
                    polls = {self._start_poll(i, first_term + (i == indexes[0])): i for i in indexes}
                if now_s >= next_attempt_at_s:
                    index = indexes[attempt_count % len(indexes)]
                    stub_method = getattr(getattr(self.channels[index], service), method)
                    if (
                        is_linearizable
                        and method == "Range"
                        and (attempts or now_s < self._log_reads_until_s)
                    ):
                        stub_method = functools.partial(self._read_through_log, index, bool(attempts))
                    elif is_linearizable:
                        stub_method = functools.partial(self._call_with_checks, index, stub_method)
                    attempt = _send_request(stub_method, request, ATTEMPT_TIMEOUT_FACTOR * hedge_delay_s)
                    attempts[asyncio.create_task(attempt)] = index
                    attempt_count += 1
                    if is_parallel and attempt_count < len(indexes):
                        continue
                    next_attempt_at_s = now_s + hedge_delay_s
                delay_s = min(next_attempt_at_s, poll_at_s, deadline_s) - now_s
                if not attempts and not polls:
                    await asyncio.sleep(delay_s)
                    continue
                done, _ = await asyncio.wait(
                    [*attempts, *polls], timeout=delay_s, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    if (leader_index := polls.pop(task, None)) is not None:
                        polls[self._start_poll(leader_index, task.result() + 1)] = leader_index
                        attempt_count, next_attempt_at_s = indexes.index(leader_index), now_s
                        continue
                    member_index, result = attempts.pop(task), task.result()
                    if not isinstance(result, grpc.RpcError):
                        return member_index, result
                    _raise_if_permanent(method, result)
                    last_error = f"{self.channels[member_index].member.name}: {result.details()}"
                    if result.code() != grpc.StatusCode.DEADLINE_EXCEEDED:
                        next_attempt_at_s = min(next_attempt_at_s, loop.time() + RETRY_DELAY_S)
        finally:
            for task in (*attempts, *polls):
                task.cancel()
        raise UnavailableError(f"the store did not complete {method} within {timeout_s=} ({last_error})")

    def _start_poll(self, index: int, min_term: int) -> asyncio.Task[int]:
        return asyncio.create_task(self.channels[index].wait_until_leader(min_term))

    async def _call_with_checks(self, index: int, stub_method: Any, request: Any, **options: Any) -> Any:
        """Return a response that is current and durable, which older releases of etcd do not ensure."""
        minimum_revision = self.revision
        response = await stub_method(request, **options)
        if isinstance(request, rpc.RangeRequest) and response.header.revision < minimum_revision:
            # Before 3.4.42 and 3.5.28, a member that was paused can serve a stale read.
            return await self._read_through_log(index, True, request, **options)
        if self._is_single_member:
            # Before 3.4.21 and 3.5.5, a cluster of one member responds before it has synced its log.
            # Its Raft loop serves a later linearizable read only after that sync.
            await self.channels[index].kv.Range(rpc.RangeRequest(key=WRITE_GUARD_KEY), **options)
        return response

    async def _read_through_log(self, index: int, is_hedge: bool, request: Any, **options: Any) -> Any:
        """Run a Range as a Raft proposal. Its delete never runs, but makes etcd treat it as a write."""
        transaction = rpc.TxnRequest(
            success=[rpc.RequestOp(request_range=request)], failure=[create_delete(WRITE_GUARD_KEY)]
        )
        response = await self.channels[index].kv.Txn(transaction, **options)
        if is_hedge:
            self._log_reads_until_s = asyncio.get_running_loop().time() + LOG_READ_PERIOD_S
        range_response = response.responses[0].response_range
        range_response.header.CopyFrom(response.header)
        return range_response

    def _check_revision(self, revision: int, minimum_revision: int) -> None:
        if revision < minimum_revision:
            halt_process(
                f"the store's revision decreased from {minimum_revision} to {revision}: a backup was "
                "restored, or a member started without `nodelease store run` and writes were lost"
            )
        self.revision = max(self.revision, revision)


def halt_process(reason: str) -> NoReturn:
    """Exit without cleanup, so that no exception handler acts on state that the store no longer has."""
    _logger.critical("halting: %s", reason)
    os._exit(HALT_EXIT_CODE)


async def _send_request(stub_method: Any, request: Any, timeout_s: float) -> Any:
    try:
        return await stub_method(request, timeout=timeout_s, metadata=_REQUIRE_LEADER)
    except grpc.RpcError as error:
        return error


def _raise_if_permanent(method: str, error: Any) -> None:
    details = error.details() or ""
    if error.code() == grpc.StatusCode.OUT_OF_RANGE and "compacted" in details:
        raise CompactedError(f"the store rejected {method}: {details}")
    if error.code() == grpc.StatusCode.INVALID_ARGUMENT or "larger than max" in details:
        raise NodeleaseError(f"the store rejected {method}: {details}")


def get_prefix_range(prefix: str) -> tuple[bytes, bytes]:
    """UTF-8 contains no byte 0xff, so the increment cannot overflow."""
    start = prefix.encode()
    return (start, start[:-1] + bytes([start[-1] + 1])) if start else (b"\0", b"\0")


def get_first_entry(range_response: Any) -> Any | None:
    return range_response.kvs[0] if range_response.kvs else None


def compare_revision(key: bytes, mod_revision: int) -> Any:
    """Return the condition that `key` was last written at `mod_revision`; 0 means that it is absent."""
    return rpc.Compare(key=key, target=rpc.Compare.MOD, result=rpc.Compare.EQUAL, mod_revision=mod_revision)


def create_get(key: bytes) -> Any:
    return rpc.RequestOp(request_range=rpc.RangeRequest(key=key))


def create_put(key: bytes, value: bytes) -> Any:
    return rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=value))


def create_delete(key: bytes, range_end: bytes = b"") -> Any:
    return rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=key, range_end=range_end))


def create_checked_put(key: bytes, value: bytes) -> list[Any]:
    return [create_put(key, value), create_put(checksums.PREFIX + key, checksums.compute_checksum(value))]


def _create_checked_puts(puts: dict[str, bytes]) -> list[Any]:
    return [operation for key, value in puts.items() for operation in create_checked_put(key.encode(), value)]


def create_checked_delete(key: bytes, range_end: bytes = b"") -> list[Any]:
    """The checksum is first, because a split commit can end between the two."""
    return [create_delete(*checksums.get_checksum_range(key, range_end)), create_delete(key, range_end)]


def create_takeover_puts(previous_writer_id: bytes) -> list[Any]:
    """Return the puts that accompany the replacement of a guard. An absent guard has an empty id."""
    is_legacy = previous_writer_id and checksums.WRITER_MARK not in previous_writer_id
    return [create_put(checksums.LEGACY_WRITER_KEY, b"")] if is_legacy else []
