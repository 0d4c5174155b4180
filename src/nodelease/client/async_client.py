"""The asyncio form of the SDK."""

from typing import Self

from nodelease.client.async_transport import AsyncTransport
from nodelease.client.config import load_client_config
from nodelease.client.methods import Methods
from nodelease.client.session import Session
from nodelease.client.specs import DurationLike, PathLike


class AsyncClient(Methods):
    """The methods of `Client` as coroutines, safe to share between the tasks of one event loop.

    Cancelling a call ends its retries. A request that was already sent may still take effect.
    """

    def __init__(self, config_path: PathLike | None = None, *, timeout_s: DurationLike | None = None) -> None:
        config = load_client_config(config_path)
        super().__init__(Session(config, AsyncTransport(config), timeout_s))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
