import asyncio
import contextlib
import json
import time
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from aiohttp.test_utils import make_mocked_request

from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.resources import Principal
from nodelease.scheduler.api import admission, frontend
from nodelease.scheduler.api.admission import AdmissionQueue
from nodelease.scheduler.api.backend import Answer, ApiCall, Target
from nodelease.scheduler.api.dispatcher import Dispatcher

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
def test_front_end_skips_a_call_whose_client_disconnected_while_it_waited(is_connected, monkeypatch):
    monkeypatch.setattr(frontend, "get_principal", lambda _: Mock(user="alice"))
    monkeypatch.setattr(frontend, "get_body_bytes", lambda *_: 0)
    monkeypatch.setattr(frontend.Frontend, "_parse_call", AsyncMock())
    request, backend = AsyncMock(), Mock(serve_call=AsyncMock(return_value=Answer(b"0")))
    if not is_connected:
        request.read.side_effect = lambda: setattr(request, "transport", None)
    with contextlib.nullcontext() if is_connected else pytest.raises(UnavailableError, match="disconnected"):
        asyncio.run(frontend.Frontend(backend, Mock())._serve_operation(Mock(), request))
    assert backend.serve_call.called == is_connected


def create_dispatcher(nodes):
    """The leader has `nodes`, of which it builds one in each slice, and no loans."""

    def find_node(name):
        time.sleep(admission.SLICE_S)
        served_rows.append(name)
        return name

    def list_loans():
        served_rows.append("loans")
        return []

    served_rows, replica = [], MagicMock()
    replica.leader.wait_for_commit = AsyncMock()
    replica.leader.create_view.return_value = Mock(
        iterate_node_rows=lambda: ((name, "free") for name in nodes),
        find_node=find_node,
        list_loans=list_loans,
    )
    return Dispatcher(replica, Mock(), Mock(), Mock()), served_rows


def create_call(key, user, path, **arguments):
    return ApiCall(key, f"GET {path}", Principal(user, "viewer"), Target(path, {}, arguments))


def test_long_lists_of_one_user_run_one_at_a_time_and_let_other_users_in(monkeypatch):
    async def run_all():
        calls = [create_call(key, "alice", "/v1/nodes", state="free") for key in range(3)]
        tasks = [asyncio.create_task(dispatcher.serve_call(call)) for call in calls]
        while not served_rows:
            await asyncio.sleep(0)
        await dispatcher.report_status([1], is_short_of_cpu=False)
        await dispatcher.serve_call(create_call(3, "bob", "/v1/loans"))
        return await asyncio.gather(*tasks, return_exceptions=True)

    monkeypatch.setattr("nodelease.scheduler.api.dispatcher.ENCODED_ROW_COUNT", 3)
    nodes = [f"node{index}" for index in range(20)]
    dispatcher, served_rows = create_dispatcher(nodes)
    first, abandoned, last = asyncio.run(run_all())
    assert json.loads(first.content) == json.loads(last.content) == nodes
    assert "disconnected" in str(abandoned)
    assert served_rows.index("loans") < len(nodes) / 2
    assert [row for row in served_rows if row != "loans"] == 2 * nodes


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
