"""Name resolution with a timeout, which `getaddrinfo` lacks. A stalled one would miss an urgent deadline."""

import contextlib
import socket

from nodelease.client.thread_task import start_daemon_thread


class Resolver:
    """It answers with a name's former addresses, if any, and looks the name up again in the background."""

    def __init__(self) -> None:
        self._addresses: dict[str, list[str]] = {}

    def open_socket(self, host: str, port: int, timeout_s: float) -> socket.socket:
        """`timeout_s` applies to the lookup, and again to each address."""
        *first_addresses, last_address = self._resolve_host(host, timeout_s)
        for address in first_addresses:
            with contextlib.suppress(OSError):
                return socket.create_connection((address, port), timeout_s)
        return socket.create_connection((last_address, port), timeout_s)

    def _resolve_host(self, host: str, timeout_s: float) -> list[str]:
        with contextlib.suppress(socket.gaierror):
            return _look_up_host(host, socket.AI_NUMERICHOST)
        errors: list[OSError] = []

        def update_addresses() -> None:
            try:
                self._addresses[host] = _look_up_host(host)
            except OSError as error:
                errors.append(error)

        thread = start_daemon_thread(update_addresses)
        if thread is not None and host not in self._addresses:
            thread.join(timeout_s)
        if host not in self._addresses:
            raise errors[0] if errors else TimeoutError(f"no address for {host=} within {timeout_s=:.2f}")
        return self._addresses[host]


def _look_up_host(host: str, flags: int = 0) -> list[str]:
    return [
        str(entry[4][0]) for entry in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM, flags=flags)
    ]
