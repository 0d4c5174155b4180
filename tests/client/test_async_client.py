import asyncio

import pytest
from aiohttp import web

from nodelease import AsyncClient, UnavailableError
from nodelease.api.endpoints import create_response
from nodelease.client.async_transport import MAX_CONCURRENT_CALLS
from nodelease.protocol.clock import read_clock_s


@pytest.mark.filterwarnings("ignore::ResourceWarning")  # A closed loop cannot close its sockets.
def test_client_serves_a_second_event_loop(mock_api):
    async def list_pilots(_):
        return create_response([])

    client = AsyncClient(mock_api.write_config(mock_api.start_server(web.get("/v1/pilots", list_pilots))))
    assert [asyncio.run(client.list_pilots()) for _ in range(2)] == [[], []]
    asyncio.run(client.close())


def test_queued_calls_share_the_timeout_of_a_frozen_server(mock_api):
    round_count = 30

    async def gather_calls():
        async with AsyncClient(mock_api.write_config(mock_api.start_frozen_server()), timeout_s=1) as client:
            calls = [client.list_pilots() for _ in range(round_count * MAX_CONCURRENT_CALLS)]
            return await asyncio.gather(*calls, return_exceptions=True)

    started_at_s = read_clock_s()
    assert set(map(type, asyncio.run(gather_calls()))) == {UnavailableError}
    assert read_clock_s() - started_at_s < round_count / 2
