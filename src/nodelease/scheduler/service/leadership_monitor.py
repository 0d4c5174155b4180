"""`LeadershipDriver` on asyncio and etcd, with the measurements that need real sockets and clocks."""

import asyncio
import contextlib
import os
import socket
import ssl
import struct
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from nodelease.config import SchedulerReplica, SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import split_address
from nodelease.scheduler.leadership.reports import LOSSY_CALL, CallFailure, ReplicaReport
from nodelease.scheduler.service.cpu_load import measure_load
from nodelease.scheduler.service.leadership_driver import LeadershipDriver
from nodelease.scheduler.service.peers import Peers
from nodelease.store.client import StoreClient
from nodelease.store.replica_reports import fetch_reports, publish_report, watch_reports
from nodelease.transport.endpoints import connect_socket
from nodelease.transport.tls import create_https_context
from nodelease.transport.tls_layer import HandshakePool

CALL_INTERVAL_S = 1.0
MIN_CALL_INTERVAL_S = 0.4  # While a client waits for that replica.
CALL_TIMEOUT_S = 1.0
# It covers two retransmissions. A lost SYN is sent again only after `CALL_TIMEOUT_S`.
PATH_TIMEOUT_S = 0.5
MIN_RETRANSMISSION_COUNT = 2  # A delayed acknowledgement can cause one.
_TOTAL_RETRANSMISSIONS = struct.Struct("=100xI")  # `tcpi_total_retrans` of `struct tcp_info`.
MAX_CAUSE_LENGTH = 80  # All reports must fit in one packet of 1,500 bytes.
# The call and its response each exceed a jumbo frame. It needs no token, and changes nothing.
_PADDING = f"X-Padding: {'x' * 6000}\r\n" * 2
_REQUEST = f"GET /v1/openapi.json HTTP/1.0\r\n{_PADDING}\r\n".encode()


class LeadershipMonitor(LeadershipDriver):
    def __init__(
        self,
        config: SiteConfig,
        name: str,
        peers: Peers,
        client: StoreClient,
        handshakes: HandshakePool,
        can_lead: Callable[[], bool],
    ) -> None:
        super().__init__(name, peers, read_clock_s)
        self._name, self._client, self._handshakes, self._is_ready = name, client, handshakes, can_lead
        self._others = [replica for replica in config.scheduler if replica.name != name]
        self._tls_directory = config.tls_directory
        self.apply_config(config)
        self._delay_count = 0  # Of this event loop.
        self._is_step_due = asyncio.Event()
        self._due_calls = {replica.name: asyncio.Event() for replica in self._others}

    def record_waiting_client(self, leader_name: str) -> None:
        if leader_name in self._due_calls:
            self.decision.record_waiting_client(leader_name, read_clock_s())
            self._due_calls[leader_name].set()

    def apply_config(self, config: SiteConfig) -> None:
        self._http_addresses = {replica.name: replica.http_address for replica in config.scheduler}

    async def run(self) -> None:
        if not self._others:
            return
        context = create_https_context(self._tls_directory)
        async with asyncio.TaskGroup() as group:
            for replica in self._others:
                group.create_task(self._call_periodically(replica, context))
            group.create_task(self._track_load())
            group.create_task(watch_reports(self._client, self._handle_watched_value))
            await self.run_steps()

    def _can_lead(self) -> bool:
        return self._is_ready()

    async def _wait_for_request(self, timeout_s: float) -> None:
        timer = asyncio.get_running_loop().call_later(timeout_s, self._request_step)
        await self._is_step_due.wait()
        self._is_step_due.clear()
        timer.cancel()

    def _request_step(self) -> None:
        self._is_step_due.set()

    async def _read_reports(self) -> dict[str, ReplicaReport]:
        values, reports = await fetch_reports(self._client), {}
        for replica in self._others:
            with contextlib.suppress(msgspec.DecodeError):
                reports[replica.name] = msgspec.msgpack.decode(
                    values.get(replica.name, b""), type=ReplicaReport
                )
        return reports

    def _handle_watched_value(self, value: bytes) -> None:
        if self._peers.leader is None:
            with contextlib.suppress(msgspec.DecodeError):
                self._handle_watched_report(msgspec.msgpack.decode(value, type=ReplicaReport))

    async def _write_report(self, report: ReplicaReport) -> None:
        await publish_report(self._client, self._name, msgspec.msgpack.encode(report))

    async def _track_load(self) -> None:
        while True:
            load = await measure_load(self._handshakes)
            self._delay_count += load.is_delayed
            if load.is_short_of_cpu:
                self.decision.record_cpu_shortage(read_clock_s())

    async def _call_periodically(self, replica: SchedulerReplica, context: ssl.SSLContext) -> None:
        """A failure is discarded if this process was delayed meanwhile, which may have caused it."""
        decision, is_due = self.decision, self._due_calls[replica.name]
        while True:
            started_at_s, delay_count = read_clock_s(), self._delay_count
            is_due.clear()
            failure = await send_test_call(self._http_addresses[replica.name], context)
            if failure and decision.has_waiting_client(replica.name, read_clock_s()):
                failure = replace(failure, delays_client=True)
            if failure is None or self._delay_count == delay_count:
                decision.record_call(replica.name, failure)
                if decision.has_news:
                    self._request_step()
            await asyncio.sleep(started_at_s + MIN_CALL_INTERVAL_S - read_clock_s())
            if not decision.has_waiting_client(replica.name, read_clock_s()):
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(is_due.wait(), started_at_s + CALL_INTERVAL_S - read_clock_s())


async def send_test_call(address: str, context: ssl.SSLContext) -> CallFailure | None:
    """Call `address` as a new client does: on a new connection, and with a check of its certificate."""
    try:
        tcp_socket = await connect_socket(address, PATH_TIMEOUT_S)
    except OSError as error:
        return CallFailure(os.strerror(error.errno) if error.errno else "no connection is accepted")
    loop, is_lossy = asyncio.get_running_loop(), False
    timer: asyncio.TimerHandle

    def check_path() -> None:
        """The kernel of a busy replica acknowledges, so retransmissions end the call early."""
        nonlocal is_lossy, timer
        with contextlib.suppress(OSError):  # The connection has just ended.
            tcp_info = tcp_socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TOTAL_RETRANSMISSIONS.size)
            is_lossy = _TOTAL_RETRANSMISSIONS.unpack(tcp_info)[0] >= MIN_RETRANSMISSION_COUNT
        if not is_lossy:
            timer = loop.call_later(PATH_TIMEOUT_S / 5, check_path)
        elif not timeout.expired():
            timeout.reschedule(loop.time())

    timer = loop.call_later(PATH_TIMEOUT_S, check_path)
    try:
        async with asyncio.timeout(CALL_TIMEOUT_S) as timeout:
            reader, writer = await asyncio.open_connection(
                sock=tcp_socket, ssl=context, server_hostname=split_address(address)[0]
            )
            try:
                writer.write(_REQUEST)
                await reader.readexactly(len(_REQUEST))
            finally:
                writer.transport.abort()
    except ssl.SSLCertVerificationError as error:
        return CallFailure(error.verify_message[:MAX_CAUSE_LENGTH])
    except TimeoutError:
        return replace(LOSSY_CALL, is_stall=not is_lossy)
    except (OSError, EOFError):  # An overloaded listener also closes connections.
        return CallFailure("the connection ends early", is_stall=True)
    finally:
        timer.cancel()
    return None
