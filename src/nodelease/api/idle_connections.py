"""Bounds the HTTP connections without an open call, which use the descriptors that daemons' peers need."""

import asyncio
import contextlib
import resource
from collections.abc import AsyncIterator

from aiohttp import web
from aiohttp.typedefs import Handler

IDLE_TIMEOUT_S = 600.0
MAX_IDLE_CONNECTION_COUNT = 4096
MAX_IDLE_BODY_BYTES = 64 * 2**20  # aiohttp keeps the body of each connection's last call.
SWEEP_INTERVAL_S = 1.0


class IdleConnections:
    """Closes the connections that have been idle longest. A client opens another for its next call."""

    def __init__(self) -> None:
        self.server: web.Server | None = None
        self._busy_connections: set[web.RequestHandler] = set()
        self._idle_connections: dict[web.RequestHandler, int] = {}  # Their bodies' bytes, oldest first.

    @web.middleware
    async def track_call(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        connection = request.protocol
        self._idle_connections.pop(connection, None)
        self._busy_connections.add(connection)
        try:
            return await handler(request)
        finally:
            self._busy_connections.discard(connection)
            self._idle_connections[connection] = request.content.total_bytes

    async def run_with_application(self, _: web.Application) -> AsyncIterator[None]:
        task = asyncio.create_task(self._close_excess_connections())
        yield
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    async def _close_excess_connections(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_S)
            open_connections = dict.fromkeys(self.server.connections if self.server else ())
            connections = [
                connection
                for connection in self._idle_connections | open_connections
                if connection in open_connections and connection not in self._busy_connections
            ]
            max_count = min(MAX_IDLE_CONNECTION_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
            body_bytes = {connection: self._idle_connections.get(connection, 0) for connection in connections}
            for connection in connections[:-max_count]:
                connection.force_close()
                del body_bytes[connection]
            total_bytes = sum(body_bytes.values())
            for connection in sorted(body_bytes, key=body_bytes.__getitem__, reverse=True):
                if total_bytes <= MAX_IDLE_BODY_BYTES:
                    break
                connection.force_close()
                total_bytes -= body_bytes.pop(connection)
            self._idle_connections = body_bytes
