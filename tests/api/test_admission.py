import asyncio
import contextlib
import time
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp.test_utils import make_mocked_request

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.api import admission, routes
from nodelease.scheduler.api.admission import AdmissionQueue

COST_S = 0.01


def run_calls(users, body_bytes=0):
    """Return the indexes of the calls in the order in which they ran, and the errors by index."""
    started_indexes = []

    async def run_query(index):
        started_indexes.append(index)
        end_s = time.thread_time() + COST_S
        while time.thread_time() < end_s:
            pass

    async def run_call(queue, index):
        await queue.wait_for_admission(users[index], body_bytes, lambda: asyncio.sleep(0))
        await queue.run_call(run_query(index))

    async def run_all():
        queue = AdmissionQueue()
        return await asyncio.gather(*(run_call(queue, i) for i in range(len(users))), return_exceptions=True)

    return started_indexes, {index: error for index, error in enumerate(asyncio.run(run_all())) if error}


@pytest.fixture(autouse=True)
def set_limits(monkeypatch):
    monkeypatch.setattr(admission, "MAX_WAITING_CALL_COUNT", 10)
    monkeypatch.setattr(admission, "BURST_S", 0.0)


def test_calls_get_their_cpu_share_in_order_and_the_excess_is_rejected():
    started_at_s = time.monotonic()
    started_indexes, errors = run_calls(["alice"] * 200)
    assert time.monotonic() - started_at_s >= 9 * COST_S / admission.CPU_SHARE
    assert started_indexes == list(range(10))
    assert list(errors) == list(range(10, 200))
    with pytest.raises(UnavailableError, match="overloaded by user='alice'"):
        raise errors[10]


def test_flood_of_one_user_neither_rejects_nor_queues_the_call_of_another():
    started_indexes, _ = run_calls(["alice"] * 200 + ["bob"])
    assert started_indexes.index(200) <= 2


def test_waiting_bodies_of_one_user_are_bounded():
    _, errors = run_calls(["alice"] * 3 + ["bob"], body_bytes=admission.MAX_WAITING_BODY_BYTES // 2)
    assert list(errors) == [2]


@pytest.mark.parametrize("is_connected", [True, False])
def test_call_is_skipped_if_its_client_disconnected_while_it_waited(is_connected, monkeypatch):
    monkeypatch.setattr(routes, "Call", lambda *_: AsyncMock())
    monkeypatch.setattr(routes, "get_principal", lambda _: Mock(user="alice"))
    monkeypatch.setattr(routes, "get_body_bytes", lambda *_: 0)
    request, endpoint = AsyncMock(), AsyncMock()
    if not is_connected:
        request.read.side_effect = lambda: setattr(request, "transport", None)
    with contextlib.nullcontext() if is_connected else pytest.raises(UnavailableError, match="disconnected"):
        asyncio.run(routes.SchedulerRoutes(Mock(), Mock())._serve_request(endpoint, request))
    assert endpoint.call_function.called == is_connected


@pytest.mark.parametrize("path", ["/v1/clock", "/metrics"])
def test_flood_of_light_calls_is_bounded(monkeypatch, path):
    async def run_all():
        request, light_calls = make_mocked_request("GET", path), admission.LightCallAdmission()
        calls = (light_calls.admit_call(request, handler) for _ in range(200))
        return await asyncio.gather(*calls, return_exceptions=True)

    handler = AsyncMock()
    monkeypatch.setattr(admission, "time", Mock(monotonic=lambda: 0.0, thread_time=lambda: 0.0))
    error_count = sum(isinstance(result, UnavailableError) for result in asyncio.run(run_all()))
    assert (handler.await_count, error_count) == (11, 189)
