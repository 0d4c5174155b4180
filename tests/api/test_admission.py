import asyncio
import contextlib
import json
import time
from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from nodelease.api.endpoints import Endpoint
from nodelease.protocol.errors import UnauthenticatedError, UnavailableError
from nodelease.protocol.inheritance import Inheritance, pack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.resources import Principal, UrgentSpec
from nodelease.scheduler.api import admission, frontend, open_calls, routes
from nodelease.scheduler.api.admission import AdmissionQueue
from nodelease.scheduler.api.backend import Answer, ApiCall, Target
from nodelease.scheduler.api.dispatcher import Dispatcher
from nodelease.scheduler.service.driver import LeaderDriver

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
        await queue.run_call(users[index], run_query(index))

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


def test_user_waits_for_the_whole_cost_of_calls_above_the_maximum_delay(monkeypatch):
    monkeypatch.setattr(admission, "MAX_DELAY_S", 0.0)
    started_at_s = time.monotonic()
    started_indexes, _ = run_calls(["alice"] * 10 + ["bob"])
    assert time.monotonic() - started_at_s >= 9 * COST_S / admission.CPU_SHARE
    assert started_indexes.index(10) <= 1


def test_waiting_bodies_of_one_user_are_bounded():
    _, errors = run_calls(["alice"] * 3 + ["bob"], body_bytes=admission.MAX_WAITING_BODY_BYTES // 2)
    assert list(errors) == [2]


@pytest.mark.parametrize("is_connected", [True, False])
def test_front_end_skips_a_call_whose_client_disconnected_while_it_waited(is_connected, monkeypatch):
    monkeypatch.setattr(frontend, "get_principal", lambda _: Mock(user="alice"))
    monkeypatch.setattr(frontend, "get_body_bytes", lambda *_: 0)
    monkeypatch.setattr(frontend.Frontend, "_parse_call", AsyncMock())
    monkeypatch.setattr(frontend, "confirm_token", AsyncMock())
    monkeypatch.setattr(frontend, "receive_body", receive_body := AsyncMock())
    request, backend = AsyncMock(), Mock(serve_call=AsyncMock(return_value=Answer(b"0")))
    if not is_connected:
        receive_body.side_effect = lambda _: setattr(request, "transport", None)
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


def create_urgent_dispatcher(operation, monkeypatch):
    """`operation` replaces that of `POST /v1/urgent`."""
    monkeypatch.setattr(routes, "_request_urgent", operation)
    monkeypatch.setattr(routes, "URGENT_COMMANDS", (operation,))
    monkeypatch.setattr(
        routes, "list_endpoints", lambda: [Endpoint("POST", "/v1/urgent", "urgent", operation)]
    )
    replica = MagicMock()
    replica.leader.wait_for_commit = AsyncMock()
    replica.leader.wait_until = lambda *_: asyncio.Event().wait()
    return Dispatcher(replica, Mock(), Mock(), Mock())


def create_urgent_call(key, user, variables=b""):
    command = Command(("true",), inheritance=Inheritance(variables=variables))
    body = msgspec.json.encode(UrgentSpec(id="scan", nodes=1, command=command, deadline_s=60, walltime_s=60))
    return ApiCall(key, "POST /v1/urgent", Principal(user, "urgent"), Target("/v1/urgent", {}), body)


def test_requests_with_many_variables_are_paced_and_those_of_other_users_are_not(monkeypatch):
    async def record_user(call, body: UrgentSpec) -> None:
        users.append(call.principal.user)

    async def run_all():
        variables = pack_variables({b"%d" % index: b"" for index in range(70_000)})
        calls = [create_urgent_call(key, "alice", variables) for key in range(8)]
        calls += [create_urgent_call(key, "bob") for key in range(8, 58)]
        tasks = [asyncio.create_task(dispatcher.serve_call(call)) for call in calls]
        await asyncio.sleep(0)
        assert (users.count("alice"), users.count("bob")) == (3, 50)
        await asyncio.gather(*tasks)

    monkeypatch.setattr(admission, "time", Mock(monotonic=lambda: 1000.0, thread_time=lambda: 0.0))
    monkeypatch.setattr(admission, "asyncio", Mock(wraps=asyncio, sleep=lambda _: asyncio.sleep(0)))
    users, dispatcher = [], create_urgent_dispatcher(record_user, monkeypatch)
    asyncio.run(run_all())
    assert users.count("alice") == 8


def test_open_calls_are_bounded_and_a_disconnection_ends_a_long_poll(monkeypatch):
    async def wait_for_ever(call, body: UrgentSpec) -> None:
        await call.wait_until("topic", lambda: False, 3600)

    async def run_all():
        calls = map(create_urgent_call, range(4), ["alice"] * 3 + ["bob"])
        tasks = [asyncio.create_task(dispatcher.serve_call(call)) for call in calls]
        with pytest.raises(UnavailableError, match="MAX_OPEN_CALL_COUNT"):
            await tasks[2]
        await dispatcher.report_status([0], is_short_of_cpu=False)
        with pytest.raises(UnavailableError, match="disconnected"):
            await asyncio.wait_for(tasks[0], 60)
        tasks.append(asyncio.create_task(dispatcher.serve_call(create_urgent_call(4, "alice"))))
        await asyncio.sleep(0)
        assert [task.done() for task in tasks] == [True, False, True, False, False]

    monkeypatch.setattr(open_calls, "MAX_OPEN_CALL_COUNT", 2)
    dispatcher = create_urgent_dispatcher(wait_for_ever, monkeypatch)
    asyncio.run(run_all())


def test_unexpected_exception_of_a_change_discards_the_ledger_and_a_second_one_excludes_its_user(monkeypatch):
    async def raise_error(call, body: UrgentSpec) -> None:
        raise KeyError

    dispatcher = create_urgent_dispatcher(raise_error, monkeypatch)
    leader = dispatcher._replica.leader
    leader.guard_changes = lambda: LeaderDriver.guard_changes(leader)
    for user, error_type in zip("aaab", (KeyError, KeyError, UnavailableError, KeyError), strict=True):
        with pytest.raises(error_type):
            asyncio.run(dispatcher.serve_call(create_urgent_call(1, user)))
    assert leader.discard_ledger.call_count == 3


def test_call_has_no_effect_if_its_token_is_revoked_while_it_waits_in_the_replica(monkeypatch):
    async def run_all():
        dispatcher, served_rows = create_dispatcher([])
        dispatcher.report_invalid_tokens = report = AsyncMock(wraps=dispatcher.report_invalid_tokens)
        front_end, request = (
            frontend.Frontend(dispatcher, Mock()),
            Mock(headers={"Authorization": "Bearer a"}),
        )
        checks = asyncio.create_task(front_end._check_tokens_periodically())
        async with dispatcher._admission.hold_turn("alice", 0):
            task = asyncio.create_task(front_end._serve_call(create_call(1, "alice", "/v1/loans"), request))
            await asyncio.sleep(0)
            confirm_token.side_effect = UnauthenticatedError("revoked")
            while not report.called:
                await asyncio.sleep(0)
        with pytest.raises(UnauthenticatedError, match="while its call waited"):
            await task
        checks.cancel()
        assert not served_rows

    monkeypatch.setattr(frontend, "confirm_token", confirm_token := AsyncMock())
    monkeypatch.setattr(frontend, "TOKEN_CHECK_INTERVAL_S", 0.0)
    asyncio.run(run_all())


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
