import asyncio

from aiohttp import web

from nodelease import AsyncClient
from nodelease.api.endpoints import create_response
from nodelease.client.async_transport import MAX_CONCURRENT_CALLS, AsyncTransport


def test_gathered_calls_have_a_bounded_number_of_requests_in_flight(mock_api, monkeypatch):
    """Thousands of simultaneous handshakes would all time out."""
    active_count = peak_count = 0

    async def list_pilots(_):
        return create_response([])

    async def gather_calls():
        async with AsyncClient(config_path, timeout_s=120) as client:
            return await asyncio.gather(*(client.list_pilots() for _ in range(5 * MAX_CONCURRENT_CALLS)))

    async def count_requests(*arguments, send_request=AsyncTransport.send_request):
        nonlocal active_count, peak_count
        is_call = arguments[3].startswith("/v1/pilots")  # Slow calls also share one poll of /v1/leader.
        active_count += is_call
        peak_count = max(peak_count, active_count)
        try:
            return await send_request(*arguments)
        finally:
            active_count -= is_call

    monkeypatch.setattr(AsyncTransport, "send_request", count_requests)
    config_path = mock_api.write_config(mock_api.start_server(web.get("/v1/pilots", list_pilots)))
    assert asyncio.run(gather_calls()) == [[]] * 5 * MAX_CONCURRENT_CALLS
    assert 0 < peak_count <= MAX_CONCURRENT_CALLS
