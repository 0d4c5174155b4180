"""The only part of the SDK that differs between `Client` and `AsyncClient`."""

import socket
import ssl
import struct
from collections.abc import Coroutine, Hashable, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from typing import Any, NamedTuple, Protocol, TypeVar
from urllib.parse import urlsplit

from nodelease.client.config import ClientConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError

MAX_HANDSHAKE_TIMEOUT_S = 2.0  # Detects a frozen server even after the response timeout has grown.
# `tcpi_unacked`, `tcpi_notsent_bytes` and, from Linux 5.4 on, `tcpi_snd_wnd` of `struct tcp_info`.
_TCP_SEND_STATE = struct.Struct("=24xI116xI80xI")

ResultT = TypeVar("ResultT")
ResultT_co = TypeVar("ResultT_co", covariant=True)


class Response(NamedTuple):
    status: int
    location: str | None
    body: bytes
    queue_id: str | None = None  # Of the pilot that answers. Release 0.4.0 sends none.


class PathTimeouts(NamedTuple):
    """They end an exchange whose path has failed, and never one whose server is only slow."""

    ack_timeout_s: float  # Until the server's kernel acknowledges what the client has sent.
    keepalive_idle_s: float  # After this silence, the client's kernel asks for an acknowledgement.


class Task(Protocol[ResultT_co]):
    """The part of `asyncio.Task` that the SDK uses."""

    def done(self) -> bool: ...

    def result(self) -> ResultT_co: ...

    def cancel(self) -> bool: ...

    def cancelled(self) -> bool: ...


class Transport(Protocol):
    headers: dict[str, str]  # Of each later request.

    async def send_request(
        self,
        address: str,
        method: str,
        target: str,
        body: bytes | None,
        deadline_s: float,
        path_timeouts: PathTimeouts | None = None,
    ) -> Response:
        """Make one exchange by `deadline_s`, or raise `OSError` or `HTTPException`."""

    def admit_call(self, pilot: str | None) -> AbstractAsyncContextManager[float]:
        """Limit the concurrent calls to `pilot`, or to the leader. Yield the start of the call's timeout."""

    async def sleep(self, duration_s: float) -> None: ...

    def start_task(self, coroutine: Coroutine[None, None, ResultT]) -> Task[ResultT]:
        """Run `coroutine` concurrently. It must end by itself, because a thread cannot be cancelled."""

    def get_scope(self) -> Hashable:
        """Only callers with the same scope can wait for each other's tasks."""

    async def wait_for_first(self, tasks: Sequence[Any], timeout_s: float | None = None) -> None:
        """Return when one of `tasks` is done, or after `timeout_s`."""

    async def run_in_event_loop(self, coroutine: Coroutine[None, None, ResultT]) -> ResultT:
        """Complete a coroutine that needs asyncio."""

    async def close(self) -> None:
        """Close the idle connections. A later request opens new ones."""


def get_address(url: str) -> str:
    """Return the `host:port` of an HTTPS URL, or of an address without a scheme."""
    return urlsplit(url.strip() if "//" in url else f"//{url}").netloc


def create_tls_context(config: ClientConfig) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=config.ca_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load ca_file={config.ca_file!r}: {error}") from None


def reload_authorities(context: ssl.SSLContext, config: ClientConfig, error: BaseException) -> None:
    """After a failed verification, let the retry trust what a rotation has added to `ca_file`."""
    if isinstance(error, ssl.SSLCertVerificationError) and config.ca_file:
        with suppress(OSError):  # The file may be in the middle of its replacement.
            context.load_verify_locations(config.ca_file)


def create_headers(config: ClientConfig) -> dict[str, str]:
    return {"Authorization": f"Bearer {config.token.strip()}", "Content-Type": "application/json"}


def set_path_timeouts(tcp_socket: socket.socket, timeouts: PathTimeouts | None) -> None:
    """Make the kernel enforce `timeouts`. None removes them."""
    ack_timeout_ms = round(1000 * timeouts.ack_timeout_s) if timeouts else 0
    with suppress(OSError):  # The socket may be closed.
        tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, ack_timeout_ms)
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, timeouts is not None)
        if timeouts is not None:
            tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, max(1, int(timeouts.keepalive_idle_s)))
            tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_KEEPINTVL, 1)


def is_send_blocked(tcp_socket: socket.socket) -> bool:
    """Return whether this machine sends nothing although it could, as when its firewall drops the packets.

    The kernel's timeout then starts again at each segment that the server retransmits.
    """
    with suppress(OSError, struct.error):
        tcp_info = tcp_socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_SEND_STATE.size)
        unacknowledged_count, unsent_bytes, window_bytes = _TCP_SEND_STATE.unpack(tcp_info)
        return bool(unacknowledged_count == 0 and 0 < unsent_bytes <= window_bytes)
    return False


def get_timeout(deadline_s: float) -> float:
    timeout_s = deadline_s - read_clock_s()
    if timeout_s <= 0:
        raise TimeoutError("timed out")
    return timeout_s
