"""The socket through which `nodelease site reload` gets a reload's outcome, which SIGHUP cannot return.

A connection is the request, and the answer is the error as a JSON string. The address is abstract, so that no
daemon needs a directory. Any process can bind or dial it, so each side checks the other's credentials.
"""

import asyncio
import contextlib
import logging
import os
import socket
from collections.abc import Awaitable, Callable

import msgspec

from nodelease import linux
from nodelease.protocol.errors import ForbiddenError, InvalidInputError, UnavailableError

RELOAD_TIMEOUT_S = 60.0

_logger = logging.getLogger(__name__)


def get_reload_address(pid: int) -> str:
    return f"\0nodelease-reload-{pid}"


async def serve_reloads(reload_config: Callable[[int], Awaitable[str]]) -> None:
    """Run until cancelled. `reload_config` gets the caller's user id, and returns the error, or ""."""
    loop = asyncio.get_running_loop()
    with socket.socket(socket.AF_UNIX) as listener:
        try:
            listener.bind(get_reload_address(os.getpid()))
            listener.listen()
            listener.setblocking(False)
            while True:
                with (await loop.sock_accept(listener))[0] as connection:
                    user_id = linux.read_peer_credentials(connection).uid
                    is_allowed = user_id in (0, os.geteuid())
                    answer = msgspec.json.encode(await reload_config(user_id) if is_allowed else None)
                    with contextlib.suppress(OSError):
                        await loop.sock_sendall(connection, answer + b"\n")
        except OSError as error:
            _logger.warning("only SIGHUP can reload this daemon, and not `nodelease site reload`: %s", error)


def request_reload(pid: int) -> None:
    """Return once the daemon `pid` has reloaded."""
    try:
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as answers:
            connection.settimeout(RELOAD_TIMEOUT_S)
            connection.connect(get_reload_address(pid))
            if linux.read_peer_credentials(connection).pid != pid:
                raise UnavailableError(
                    f"another process has the reload socket of {pid=}; send SIGHUP instead"
                )
            error = msgspec.json.decode(answers.readline(), type=str | None)
    except (OSError, msgspec.DecodeError) as cause:
        raise UnavailableError(
            f"no scheduler, service host or agent with {pid=} has answered, or it is still starting: {cause}"
        ) from None
    if error is None:
        raise ForbiddenError(f"only root and its own user can reload the daemon with {pid=}")
    if error:
        raise InvalidInputError(error)
