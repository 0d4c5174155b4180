"""One value for each scheduler replica. It has no guard and no checksum, because it decides nothing safe."""

import asyncio
import contextlib
from collections.abc import Callable

import grpc
from aetcd import rpc

from nodelease.store.client import StoreClient, create_put, get_prefix_range

PREFIX = "store/reports/"
CALL_TIMEOUT_S = 3.0
WATCH_SILENCE_S = 2.0  # Each replica publishes every second, so a silent member is cut off.
RETRY_DELAY_S = 0.2


async def publish_report(client: StoreClient, name: str, value: bytes) -> None:
    request = rpc.TxnRequest(success=[create_put(f"{PREFIX}{name}".encode(), value)])
    await client.call("kv", "Txn", request, CALL_TIMEOUT_S)


async def fetch_reports(client: StoreClient) -> dict[str, bytes]:
    start, end = get_prefix_range(PREFIX)
    response = await client.call("kv", "Range", rpc.RangeRequest(key=start, range_end=end), CALL_TIMEOUT_S)
    return {entry.key[len(start) :].decode(errors="replace"): entry.value for entry in response.kvs}


async def watch_reports(client: StoreClient, on_value: Callable[[bytes], None]) -> None:
    """Pass on the new values that one member has. Some are missed when that member changes."""
    start, end = get_prefix_range(PREFIX)
    request = rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=start, range_end=end))
    while True:
        call = client.preferred_channel.watch.Watch()
        try:
            with contextlib.suppress(grpc.RpcError, asyncio.InvalidStateError, TimeoutError):
                async with asyncio.timeout(WATCH_SILENCE_S) as timeout:
                    await call.write(request)
                    async for response in call:
                        timeout.reschedule(asyncio.get_running_loop().time() + WATCH_SILENCE_S)
                        for event in response.events:
                            on_value(event.kv.value)
        finally:
            call.cancel()
        await asyncio.sleep(RETRY_DELAY_S)
