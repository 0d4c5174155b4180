import asyncio
import functools
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from aiohttp import web

from nodelease import (
    AsyncClient,
    Client,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
    WaitTimeoutError,
)
from nodelease.api.endpoints import create_response, read_body
from nodelease.certificates import create_certificates
from nodelease.client.async_transport import AsyncTransport
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.client.config import load_client_config
from nodelease.client.leader_watch import WATCH_DELAYS_S, LeaderWatch
from nodelease.client.transport import PathTimeouts, get_address
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.inheritance import unpack_variables
from nodelease.protocol.resources import (
    ClockReading,
    Event,
    LeaderAddress,
    Pilot,
    PilotSpec,
    UrgentRequest,
    UrgentSpec,
)
from nodelease.protocol.tasks import Receipt, Submission, Task, TaskPage, TaskSpec, TaskSummary
from nodelease.verify.waiting import wait_until

CLUSTER_CLOCK_OFFSET_S = 5000.0


@pytest.fixture(params=["create_client", "create_async_client"])
def create_client(request, mock_api):
    return getattr(mock_api, request.param)


def create_pilot(endpoint, state="running"):
    unset = dict.fromkeys(("service_host", "planned_start_time", "start_time", "end_time", "reason"))
    zero = dict.fromkeys(("node_count", "loaned_node_count", "killed_slot_s", "completed_slot_s"), 0)
    spec = PilotSpec(name="tomo", nodes=1)
    return Pilot(
        name="tomo",
        user="alice",
        state=state,
        spec=spec,
        nodes=[],
        incarnation=1,
        endpoint=endpoint,
        task_counts={},
        **unset,
        **zero,
    )


def create_answer(spec, status):
    return UrgentRequest(
        id=spec.id,
        user="alice",
        state="starting",
        status=status,
        requested_node_count=1,
        secured_node_count=1,
        nodes=["node1"],
        argv=spec.command.argv,
        walltime_s=1,
        reason=None,
        submit_time=0,
        deadline_time=0,
        start_time=None,
        end_time=None,
        ranks=[],
    )


def create_route(method, path, get_value):
    async def respond(request):
        return create_response(get_value(request))

    return web.route(method, path, respond)


def create_redirect(get_endpoint):
    async def redirect(request):
        raise web.HTTPTemporaryRedirect(get_endpoint() + request.path_qs)

    return web.route("*", "/{path:.*}", redirect)


def raise_unavailable(request):
    raise UnavailableError("no leader is known")


async def read_slow_clock(request):
    await asyncio.sleep(0.1)
    return create_response(ClockReading(read_clock_s() + CLUSTER_CLOCK_OFFSET_S))


def test_call_passes_dead_frozen_and_electing_replicas_then_remembers_leader(mock_api, create_client):
    redirects = []
    leader = mock_api.start_server(create_route("GET", "/v1/nodes", lambda _: []))
    client = create_client(
        mock_api.reserve_closed_port(),
        mock_api.start_frozen_server(),
        mock_api.start_server(create_route("GET", "/v1/nodes", raise_unavailable)),
        mock_api.start_server(create_redirect(lambda: redirects.append(1) or leader)),
    )
    assert client.list_nodes() == []
    redirect_count = len(redirects)
    assert client.list_nodes() == []
    assert len(redirects) == redirect_count > 0


def test_unavailable_error_names_each_replica_and_its_failure(mock_api, create_client):
    client = create_client(
        mock_api.reserve_closed_port(),
        mock_api.start_server(create_route("GET", "/v1/nodes", raise_unavailable)),
        timeout_s=2,
    )
    with pytest.raises(UnavailableError, match=r"Connection refused.*no leader is known"):
        client.list_nodes()


def test_final_error_is_not_retried(mock_api, create_client):
    requests = []

    def raise_not_found(request):
        requests.append(request)
        raise NotFoundError("no pilot has name='tomo'")

    client = create_client(mock_api.start_server(create_route("GET", "/v1/pilots/tomo", raise_not_found)))
    with pytest.raises(NotFoundError, match="name='tomo'"):
        client.get_pilot("tomo")
    assert len(requests) == 1


def test_threads_reuse_connections_and_get_their_own_answers(mock_api, create_client):
    peers = set()

    def echo_after(request):
        peers.add(request.transport.get_extra_info("peername"))
        return [Event(int(request.query["after"]), 0, "test", None, [], None, "")]

    client = create_client(mock_api.start_server(create_route("GET", "/v1/events", echo_after)))
    with ThreadPoolExecutor(4) as pool:
        sequences = list(pool.map(lambda after: client.list_events(after=after)[0].sequence, range(200)))
    assert sequences == list(range(200))
    assert len(peers) < 20


@pytest.mark.parametrize(("key", "entry_key"), [(None, None), ("known", None), (None, "known")])
def test_submission_is_repeated_unchanged_on_next_pilot_incarnation(
    mock_api, create_client, tmp_path, monkeypatch, key, entry_key
):
    submissions = []

    async def accept_without_answer(request):
        submissions.append(await read_body(request, Submission))
        request.transport.abort()
        return web.Response()

    async def accept(request):
        submissions.append(await read_body(request, Submission))
        return create_response(Receipt(1, [(1, 1)], True))

    endpoints = [
        mock_api.start_server(web.post("/v1/pilots/tomo/tasks", handler))
        for handler in (accept_without_answer, accept)
    ]
    open_route = create_route(
        "POST", "/v1/pilots/tomo/open", lambda _: create_pilot(endpoints[bool(submissions)])
    )
    monkeypatch.chdir(tmp_path)
    tasks = [TaskSpec(command=("true",), key=entry_key)]
    receipt = create_client(mock_api.start_server(open_route)).submit_tasks("tomo", tasks, key=key)
    assert (receipt.id_ranges, receipt.is_duplicate) == ([(1, 1)], "known" in (key, entry_key))
    assert submissions[0] == submissions[1]
    assert submissions[0].working_directory == str(tmp_path)
    assert unpack_variables(submissions[0].inheritance)["PATH"] == os.environ["PATH"]


def test_call_that_an_older_cluster_lacks_names_the_upgrade(mock_api, create_client):
    pilot = mock_api.start_server(create_route("GET", "/v1/pilots/tomo/tasks/{id}", lambda _: None))
    scheduler = mock_api.start_server(
        create_route("POST", "/v1/pilots/tomo/open", lambda _: create_pilot(pilot))
    )
    with pytest.raises(InvalidInputError, match=r"tasks/keys.*older than this client"):
        create_client(scheduler).find_task_keys("tomo", ["1"])


def test_pages_come_from_known_pilot_without_a_scheduler(mock_api, create_client):
    def get_page(request):
        task_id = int(request.query.get("after", 0)) + 1
        return TaskPage([Task(task_id, "queued", None, 0, None)], task_id if task_id < 3 else None)

    pilot = mock_api.start_server(create_route("GET", "/v1/pilots/tomo/tasks", get_page))
    scheduler = mock_api.start_server(
        create_route("POST", "/v1/pilots/tomo/open", lambda _: create_pilot(pilot))
    )
    client = create_client(scheduler)
    tasks = client.list_tasks("tomo")
    mock_api.stop_server(scheduler)
    assert client.list_tasks("tomo") == tasks
    assert [task.id for task in tasks] == [1, 2, 3]


def test_moved_pilot_is_found_behind_a_frozen_replica_and_a_slow_leader(mock_api, create_client):
    summary = TaskSummary({"queued": 2}, is_pilot_active=True)
    route = create_route("GET", "/v1/pilots/tomo/tasks/summary", lambda _: summary)
    old_pilot, new_pilot = mock_api.start_server(route), mock_api.start_server(route)
    has_moved = False

    async def open_or_freeze(request):
        if has_moved:
            await asyncio.Event().wait()
        return create_response(create_pilot(old_pilot))

    async def open_slowly(request):
        await asyncio.sleep(0.5)  # More than a lookup has left after a timeout.
        return create_response(create_pilot(new_pilot if has_moved else old_pilot))

    handlers = (open_or_freeze, open_slowly)
    client = create_client(*(mock_api.start_server(web.post("/v1/pilots/tomo/open", h)) for h in handlers))
    assert client.get_task_summary("tomo") == summary
    has_moved = True
    mock_api.stop_server(old_pilot)
    assert client.get_task_summary("tomo") == summary


def test_wait_ends_with_pilot_or_at_timeout(mock_api, create_client):
    state = "queued"
    summary = TaskSummary({"queued": 2}, is_pilot_active=False)
    endpoint = mock_api.start_server(
        create_route("GET", "/v1/pilots/tomo/tasks/summary", lambda _: summary),
        create_route("POST", "/v1/pilots/tomo/open", lambda _: create_pilot(endpoint, state)),
        create_route("GET", "/v1/pilots/tomo", lambda _: create_pilot(endpoint, state)),
    )
    client = create_client(endpoint)
    with pytest.raises(WaitTimeoutError, match="2 tasks"):
        client.wait_for_tasks("tomo", timeout_s=0.2)
    state = "ended"
    assert client.wait_for_tasks("tomo") == summary


def test_task_wait_outlasts_timeout_s_and_ends_when_every_server_stays_gone(mock_api, monkeypatch):
    monkeypatch.setattr("nodelease.client.waiting.OUTAGE_TIMEOUT_S", 5)
    summary = TaskSummary({"queued": 2}, is_pilot_active=True)
    endpoint = mock_api.start_server(
        create_route("GET", "/v1/pilots/tomo/tasks/summary", lambda _: summary),
        create_route("POST", "/v1/pilots/tomo/open", lambda _: create_pilot(endpoint)),
    )
    client, started_at_s = mock_api.create_client(endpoint, timeout_s=3), read_clock_s()
    with pytest.raises(UnavailableError, match="Connection refused"):
        client.wait_for_tasks("tomo", on_progress=lambda _: mock_api.stop_server(endpoint))
    assert read_clock_s() - started_at_s > 4.5
    started_at_s = read_clock_s()
    with pytest.raises(UnavailableError):  # A later call gets its own `timeout_s` to find the pilot again.
        client.get_task_summary("tomo")
    assert read_clock_s() - started_at_s > 2.5


def test_first_call_is_retried_for_its_timeout(mock_api):
    client, started_at_s = mock_api.create_client(mock_api.reserve_closed_port(), timeout_s=4), read_clock_s()
    with pytest.raises(UnavailableError, match="Connection refused"):
        client.list_nodes()
    assert read_clock_s() - started_at_s > 3.5


EXITING_PROGRAM = """
import atexit, sys
from nodelease import Client

class Resource:
    def __init__(self):
        self.client = Client(sys.argv[1], timeout_s=120)
        self.client.list_nodes()
        atexit.register(self.client.list_nodes)

    def __del__(self):
        self.client.close()
        self.client.list_nodes()

resource = Resource()
"""


def test_call_works_during_the_exit_of_the_interpreter(mock_api):
    calls = []
    endpoint = mock_api.start_server(create_route("GET", "/v1/nodes", lambda _: calls.append(1) or []))
    config_path = mock_api.write_config(endpoint)
    command = [sys.executable, "-c", EXITING_PROGRAM, config_path]
    process = subprocess.run(command, capture_output=True, text=True, check=True, timeout=120)
    assert process.stderr == "" and len(calls) >= 3


def test_urgent_request_keeps_id_and_first_send_time_when_leader_freezes(mock_api, create_client):
    specs, clock_request_times_s = [], []

    async def read_clock(request):
        clock_request_times_s.append(read_clock_s())
        return await read_slow_clock(request)

    async def freeze(request):
        specs.append(await read_body(request, UrgentSpec))
        await asyncio.Event().wait()

    async def answer(request):
        specs.append(await read_body(request, UrgentSpec))
        return create_response(create_answer(specs[-1], "granted" if len(specs) >= 3 else "pending"))

    leader_route = create_route(
        "GET", "/v1/leader", lambda _: LeaderAddress(get_address(endpoints[bool(specs)]))
    )
    endpoints = [
        mock_api.start_server(web.get("/v1/clock", read_clock), web.post("/v1/urgent", handler), leader_route)
        for handler in (freeze, answer)
    ]
    client = create_client(*endpoints)
    assert client.request_urgent(["true"], nodes=1, deadline_s="1m", walltime_s=1).status == "granted"
    assert all(spec == specs[0] for spec in specs)
    assert 0 < clock_request_times_s[0] + CLUSTER_CLOCK_OFFSET_S - specs[0].sent_cluster_time_s < 30


@pytest.mark.parametrize("is_next_replica_stalled", [False, True])
def test_urgent_request_leaves_a_silent_leader_once_a_follower_knows_another(
    mock_api, create_client, monkeypatch, is_next_replica_stalled
):
    monkeypatch.setattr("nodelease.client.runs.CLOCK_RESPONSE_TIMEOUT_S", 3600)
    watched_addresses = []

    async def freeze(_):
        await asyncio.Event().wait()

    async def find_leader(request):
        watched_addresses.append(request.query["other_than"])
        leader = silent if len(watched_addresses) < 3 else successor
        return create_response(LeaderAddress(get_address(leader)))

    async def read_clock(_):
        return create_response(ClockReading(0.0))

    async def grant(request):
        return create_response(create_answer(await read_body(request, UrgentSpec), "granted"))

    silent = mock_api.start_server(web.get("/v1/clock", freeze))
    successor = mock_api.start_server(web.get("/v1/clock", read_clock), web.post("/v1/urgent", grant))
    handlers = [freeze, find_leader] if is_next_replica_stalled else [find_leader]
    client = create_client(silent, *(mock_api.start_server(web.get("/v1/leader", h)) for h in handlers))
    assert client.request_urgent(["true"], nodes=1, deadline_s="1m", walltime_s=1).status == "granted"
    assert watched_addresses[:3] == [get_address(silent)] * 3


@pytest.mark.parametrize("has_follower", [False, True])
@pytest.mark.parametrize("is_urgent", [False, True])
def test_call_that_a_busy_leader_still_serves_is_not_repeated(
    mock_api, create_client, monkeypatch, has_follower, is_urgent
):
    monkeypatch.setattr("nodelease.client.runs.MAX_RESPONSE_TIMEOUT_S", 0.5)
    monkeypatch.setattr("nodelease.client.runs.URGENT_LONG_POLL_S", 0.1)
    paths = []

    async def answer_late(request):
        paths.append(request.path)
        await asyncio.sleep(1.5 if len(paths) <= 2 else 0)
        if request.path == "/v1/urgent":
            return create_response(create_answer(await read_body(request, UrgentSpec), "granted"))
        return create_response(ClockReading(0.0) if request.path == "/v1/clock" else [])

    async def find_leader(_):
        await asyncio.sleep(0.2)
        return create_response(LeaderAddress(get_address(leader)))

    leader = mock_api.start_server(
        web.get("/v1/leader", find_leader), web.route("*", "/{path:.*}", answer_late)
    )
    follower = mock_api.start_server(web.get("/v1/leader", find_leader), create_redirect(lambda: leader))
    client = create_client(leader, *[follower][:has_follower], timeout_s=120)
    if is_urgent:
        assert client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=1).status == "granted"
    else:
        assert client.list_nodes() == []
    assert paths == (["/v1/clock", "/v1/urgent"] if is_urgent else ["/v1/nodes"])


@pytest.mark.parametrize("is_urgent", [False, True])
def test_client_behind_a_load_balancer_leaves_a_frozen_leader(mock_api, create_client, is_urgent):
    """The first connection goes to the frozen leader, and the others go to its successor."""
    transports = []

    async def balance(request):
        transports.append(request.transport)
        if request.transport is transports[0]:
            await asyncio.Event().wait()
        if request.path == "/v1/urgent":
            return create_response(create_answer(await read_body(request, UrgentSpec), "granted"))
        values = {"/v1/leader": LeaderAddress("successor:7421"), "/v1/clock": ClockReading(0.0)}
        return create_response(values.get(request.path, []))

    client = create_client(mock_api.start_server(web.route("*", "/{path:.*}", balance)), timeout_s=36000)
    if is_urgent:
        assert client.request_urgent(["true"], nodes=1, deadline_s=30, walltime_s=1).status == "granted"
    else:
        assert client.list_nodes() == []


def test_slow_burst_shares_one_clock_reading_and_one_poll_of_each_follower(
    mock_api, create_client, monkeypatch
):
    monkeypatch.setattr("nodelease.client.cluster_clock.MAX_READING_AGE_S", 3600)
    monkeypatch.setattr("nodelease.client.leader_watch.LONG_POLL_S", 3600)
    for name in ("async_transport", "blocking_transport"):  # After a timeout, a call watches another replica.
        monkeypatch.setattr(f"nodelease.client.{name}.MAX_HANDSHAKE_TIMEOUT_S", 3600)
    paths = []

    async def serve(request):
        if request.path == "/v1/urgent/batch":  # As in release 0.5.0.
            raise web.HTTPMethodNotAllowed("POST", ["GET"])
        paths.append(request.path)
        if request.path == "/v1/clock":
            return create_response(ClockReading(0.0))
        while request.path == "/v1/leader" or not is_released:
            await asyncio.sleep(0.01)
        return create_response(create_answer(await read_body(request, UrgentSpec), "granted"))

    is_released = False
    client = create_client(*(mock_api.start_server(web.route("*", "/{path:.*}", serve)) for _ in range(3)))
    with ThreadPoolExecutor(20) as executor:
        request = functools.partial(client.request_urgent, ["true"], nodes=1, deadline_s=120, walltime_s=1)
        answers = [executor.submit(request)]
        wait_until(lambda: paths.count("/v1/leader") == 2, 60, "the polls of the first request")
        answers += [executor.submit(request) for _ in range(19)]
        wait_until(lambda: paths.count("/v1/urgent") == 20, 60, "all requests")
        time.sleep(2 * max(WATCH_DELAYS_S))
        is_released = True
    assert {answer.result().status for answer in answers} == {"granted"}
    assert Counter(paths) == {"/v1/clock": 1, "/v1/urgent": 20, "/v1/leader": 2}


def test_unavailable_follows_the_last_start_of_a_request_with_an_advance_notice(mock_api, create_client):
    """Its nodes may start the command until a twentieth of the last 0.2 s before the deadline."""

    async def freeze(_):
        await asyncio.Event().wait()

    client = create_client(mock_api.start_server(web.route("*", "/{path:.*}", freeze)))
    sent_at_s = read_clock_s()
    answer = client.request_urgent(["true"], nodes=1, deadline_s=2, start_after_s=1.8, walltime_s=1)
    assert (answer.status, read_clock_s() - sent_at_s >= 1.99) == ("unavailable", True)


def test_ordinary_call_leaves_a_silent_leader_once_a_follower_knows_another(mock_api, create_client):
    async def freeze(_):
        await asyncio.Event().wait()

    successor = mock_api.start_server(
        create_route("GET", "/v1/leader", lambda _: LeaderAddress(get_address(successor))),
        create_route("GET", "/v1/nodes", lambda _: []),
    )
    client = create_client(mock_api.start_server(web.get("/v1/nodes", freeze)), successor, timeout_s=36000)
    assert client.list_nodes() == []


@pytest.mark.parametrize(
    "failure", ["refusal", "reset", "certificate", pytest.param("lost_response", marks=pytest.mark.slow)]
)
def test_follower_is_asked_for_a_relay_after_any_failure(mock_api, create_client, failure):
    direct_calls = []

    async def reset_connection(request):
        direct_calls.append(request.path)
        if failure == "lost_response":
            await asyncio.Event().wait()
        request.transport.abort()
        return web.Response()

    async def relay_or_redirect(request):
        if request.query.get("relay_to") != get_address(leader):
            raise web.HTTPTemporaryRedirect(leader + request.path)
        return create_response([])

    leader = mock_api.start_server(web.get("/v1/nodes", reset_connection))
    if failure == "refusal":
        leader = mock_api.reserve_closed_port()
    elif failure == "certificate":  # It does not have this name for the same address.
        leader = leader.replace("127.0.0.1", "localhost")
    follower = mock_api.start_server(web.get("/v1/nodes", relay_or_redirect))
    assert create_client(leader, follower, timeout_s=30).list_nodes() == []
    assert bool(direct_calls) == (failure in ("reset", "lost_response"))


@pytest.mark.parametrize("failure", ["dead", "frozen", "pending"])
def test_urgent_request_without_answer_is_unavailable(mock_api, create_client, failure):
    async def answer_pending(request):
        return create_response(create_answer(await read_body(request, UrgentSpec), "pending"))

    endpoints = {
        "dead": mock_api.reserve_closed_port(),
        "frozen": mock_api.start_frozen_server(),
        "pending": mock_api.start_server(
            web.get("/v1/clock", read_slow_clock), web.post("/v1/urgent", answer_pending)
        ),
    }
    client = create_client(endpoints[failure], timeout_s=3600)
    answer = client.request_urgent(["true"], nodes=1, deadline_s=0.5, walltime_s=1, id="scan")
    assert (answer.id, answer.status, answer.state, answer.nodes) == ("scan", "unavailable", "unknown", [])


def test_untrusted_certificate_is_named(mock_api, create_client, tmp_path):
    endpoint = mock_api.start_server()
    create_certificates(tmp_path / "other", {})
    (tmp_path / "other" / "ca.pem").replace(tmp_path / "tls" / "ca.pem")
    with pytest.raises(UnavailableError, match="certificate is rejected, check ca_file"):
        create_client(endpoint, timeout_s=2).list_nodes()


def test_both_forms_have_the_same_methods():
    def list_methods(client_type):
        return [name for name in dir(client_type) if not name.startswith("_")]

    assert list_methods(Client) == list_methods(AsyncClient)


def test_async_calls_pass_blocked_calls_and_can_be_cancelled(mock_api):
    blocked_requests = []

    async def block(request):
        blocked_requests.append(request)
        await asyncio.Event().wait()

    endpoint = mock_api.start_server(
        web.get("/v1/jobs/big", block), create_route("GET", "/v1/nodes", lambda _: [])
    )

    async def call_concurrently():
        async with AsyncClient(mock_api.write_config(endpoint), timeout_s=3600) as client:
            waits = [asyncio.create_task(client.wait_for_job("big")) for _ in range(3)]
            while len(blocked_requests) < len(waits):
                await asyncio.sleep(0.01)
            assert await client.list_nodes() == []
            assert all(wait.cancel() for wait in waits)
            await asyncio.wait(waits)
            assert all(wait.cancelled() for wait in waits)

    asyncio.run(call_concurrently())


@pytest.mark.parametrize(
    ("statement", "forbidden_modules"),
    [
        ("import nodelease", {"msgspec", "ssl", "nodelease.client"}),
        ("from nodelease import Client", {"asyncio", "aiohttp", "typer", "rich", "ClusterShell"}),
        (
            "from nodelease.cli import main, events, job, loan, node, pilot, status, task, token, urgent",
            {"asyncio", "aiohttp", "grpc", "cryptography", "logging", "rich", "ClusterShell"},
        ),
    ],
)
def test_import_loads_no_heavy_module(statement, forbidden_modules):
    program = f"{statement}; import sys; print(*sys.modules)"
    modules = subprocess.run(
        [sys.executable, "-c", program], capture_output=True, text=True, check=True
    ).stdout
    assert forbidden_modules.isdisjoint(modules.split())


def test_slow_answer_does_not_lengthen_the_timeout_for_acknowledgements(mock_api, monkeypatch):
    ack_timeouts_s, send_request = [], BlockingTransport.send_request

    def record_timeout(transport, address, method, *arguments):
        ack_timeouts_s.extend([arguments[-1].ack_timeout_s] if method == "POST" else [])
        return send_request(transport, address, method, *arguments)

    async def answer_slowly(request):
        is_first = len(ack_timeouts_s) == 1
        await asyncio.sleep(is_first * (float(request.query["wait"]) + 0.5))
        spec = await read_body(request, UrgentSpec)
        return create_response(create_answer(spec, "pending" if is_first else "granted"))

    monkeypatch.setattr(BlockingTransport, "send_request", record_timeout)
    monkeypatch.setattr("nodelease.client.runs.RESPONSE_TIMEOUT_FRACTION", 0)
    routes = web.get("/v1/clock", read_slow_clock), web.post("/v1/urgent", answer_slowly)
    client = mock_api.create_client(mock_api.start_server(*routes))
    assert client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=1).status == "granted"
    assert ack_timeouts_s == [ack_timeouts_s[0]] * 2


def test_nothing_is_opened_or_closed_between_the_last_moments_and_the_answer(mock_api):
    transport, events = AsyncTransport(load_client_config(mock_api.write_config("https://a:1"))), []

    async def stay_silent(address, method, target, body, deadline_s, path_timeouts=None):
        events.append(f"open {address}")
        try:
            await asyncio.sleep(deadline_s - read_clock_s() + 3600 * (deadline_s > call_deadline_s))
            raise TimeoutError
        finally:
            events.append(f"close {address}")

    async def list_events_until_the_answer():
        with pytest.raises(TimeoutError):
            await LeaderWatch(transport, ["a", "b"]).send_request(
                "a", "GET", "/", None, call_deadline_s, PathTimeouts(1, 1), 0.0
            )
        await asyncio.sleep(0)
        return set(events)

    transport.send_request, call_deadline_s = stay_silent, read_clock_s() + 0.24
    assert asyncio.run(list_events_until_the_answer()) <= {"open a"}
