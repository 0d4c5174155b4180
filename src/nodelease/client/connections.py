"""A thread-safe pool of HTTPS keep-alive connections."""

import http.client
import os
import ssl
from collections import defaultdict, deque
from typing import NamedTuple
from urllib.parse import urlsplit

from nodelease.client.config import ClientConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError

MAX_HANDSHAKE_TIMEOUT_S = 2.0  # Detects a frozen server even after the response timeout has grown.


class Response(NamedTuple):
    status: int
    location: str | None
    body: bytes


def get_address(url: str) -> str:
    """Return the `host:port` of an HTTPS URL, or of an address without a scheme."""
    return urlsplit(url.strip() if "//" in url else f"//{url}").netloc


class ConnectionPool:
    def __init__(self, config: ClientConfig) -> None:
        try:
            self._context = ssl.create_default_context(cafile=config.ca_file)
        except OSError as error:
            raise InvalidInputError(f"cannot load ca_file={config.ca_file!r}: {error}") from None
        self._headers = {
            "Authorization": f"Bearer {config.token.strip()}",
            "Content-Type": "application/json",
        }
        # Keyed by pid too, because a forked child must not write to its parent's TLS sessions.
        self._idle: defaultdict[tuple[int, str], deque[http.client.HTTPSConnection]] = defaultdict(deque)

    def send_request(
        self, address: str, method: str, target: str, body: bytes | None, deadline_s: float
    ) -> Response:
        """Make one exchange by `deadline_s`, or raise `OSError` or `HTTPException`."""
        idle = self._idle[os.getpid(), address]
        while True:
            try:
                connection, is_reused = idle.pop(), True
            except IndexError:
                connection, is_reused = http.client.HTTPSConnection(address, context=self._context), False
            try:
                response = self._exchange(connection, method, target, body, deadline_s)
            except BaseException as error:
                connection.close()
                if is_reused and isinstance(error, ConnectionError | ssl.SSLError):
                    continue  # The server closed the connection while it was idle.
                raise
            idle.append(connection)
            return response

    def close(self) -> None:
        while self._idle:
            for connection in self._idle.popitem()[1]:
                connection.close()

    def _exchange(
        self,
        connection: http.client.HTTPConnection,
        method: str,
        target: str,
        body: bytes | None,
        deadline_s: float,
    ) -> Response:
        if connection.sock is None:
            # The timeout applies to the TCP handshake, and again to the TLS handshake.
            connection.timeout = min(_get_timeout(deadline_s) / 2, MAX_HANDSHAKE_TIMEOUT_S)
            connection.connect()
        tls_socket = connection.sock
        tls_socket.settimeout(_get_timeout(deadline_s))
        connection.request(method, target, body, self._headers)
        tls_socket.settimeout(_get_timeout(deadline_s))
        response = connection.getresponse()
        tls_socket.settimeout(_get_timeout(deadline_s))
        return Response(response.status, response.getheader("Location"), response.read())


def _get_timeout(deadline_s: float) -> float:
    timeout_s = deadline_s - read_clock_s()
    if timeout_s <= 0:
        raise TimeoutError("timed out")
    return timeout_s
