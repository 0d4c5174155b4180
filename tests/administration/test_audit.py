"""Every change that a person makes has an event with its actor."""

import asyncio
import contextlib
import getpass
import json
import os
import signal
import time
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from nodelease.api.audit import OPEN_ENTRY_PREFIX, AuditEntry
from nodelease.api.authentication import Authenticator
from nodelease.api.endpoints import Endpoint
from nodelease.cli.main import run_command
from nodelease.pilot import audit
from nodelease.pilot.log.queue_log import MAX_PART_BYTES, QueueLog
from nodelease.pilot.queue.records import CallLimited
from nodelease.pilot.task_routes import TaskRoutes
from nodelease.protocol.history import AUDIT_PREFIX
from nodelease.protocol.resources import Actor, Principal
from nodelease.protocol.tokens import Token, TokenSpec
from nodelease.scheduler.api import routes
from nodelease.scheduler.api.backend import ApiCall, Target
from nodelease.scheduler.api.dispatcher import UNAUDITED_ROUTES, Dispatcher
from nodelease.scheduler.api.forwarding import SOURCE_HEADER
from nodelease.scheduler.api.frontend import Frontend
from nodelease.scheduler.records import EventRecord
from nodelease.scheduler.service.audit_import import AuditImporter
from nodelease.verify.waiting import wait_until
from tests.administration.support import (
    TIMEOUT_S,
    get_http_addresses,
    kill_leader,
    open_client,
    send_request,
    write_client_config,
)
from tests.mock_api import MemoryStore
from tests.scheduler.harness import Cluster

ACTOR = Actor("ana", "0123456789abcdef", "127.0.0.7")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(3, 1, replicas=3, policy={"urgent_headroom_nodes": 0})


def create_token(cluster, user, role):
    with open_client(cluster) as client:
        return client.create_token(user, role)


def test_each_change_has_an_event_with_its_actor(cluster):
    user = getpass.getuser()
    secret, token = create_token(cluster, user, "admin")

    def fail_task():
        client.submit_tasks("tomo", [["false"]])
        client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S)

    with open_client(cluster, secret) as client:
        node = client.list_nodes()[0].name
        changes = [
            ("drained", lambda: client.drain_nodes([node])),
            ("resumed", lambda: client.resume_nodes([node])),
            (
                "reserved",
                lambda: client.create_reservation(
                    "beam", nodes=1, user=user, start_time=time.time() + 9000, duration_s=60
                ),
            ),
            ("unreserved", lambda: client.delete_reservation("beam")),
            ("submitted", lambda: client.submit_job(["sleep", "600"], nodes=1, walltime_s=600, id="batch")),
            ("cancelled", lambda: client.cancel_job("batch")),
            (
                "submitted",
                lambda: client.request_urgent(
                    ["sleep", "600"], nodes=1, deadline_s=60, walltime_s=600, id="scan"
                ),
            ),
            ("extended", lambda: client.extend_urgent("scan", walltime_s=900)),
            ("cancelled", lambda: client.release_urgent("scan")),
            ("submitted", lambda: client.start_pilot("tomo", 1)),
            ("resized", lambda: client.resize_pilot("tomo", max_nodes=2)),
            ("tasks_submitted", lambda: client.submit_tasks("tomo", [["sleep", "600"]] * 500)),
            ("tasks_cancelled", lambda: client.cancel_tasks("tomo")),
            ("tasks_submitted", fail_task),
            ("tasks_resubmitted", lambda: client.resubmit_failed_tasks("tomo", [501])),
            ("stdout_deleted", lambda: client.delete_stdout_files("tomo", [1])),
            ("tasks_purged", lambda: client.purge_tasks("tomo", None)),
            (
                "workers_started",
                lambda: client.start_workers("tomo", ["sleep", "600"], id="pool", lease_s=60),
            ),
            ("workers_stopped", lambda: client.stop_workers("tomo", "pool")),
            ("stopped", lambda: client.stop_pilot("tomo")),
            ("token_created", lambda: client.create_token("bob")),
            ("token_revoked", lambda: client.revoke_token(client.list_tokens()[-1].id)),
        ]
        for expected_kind, change in changes:
            after = client.list_events(limit=1)[0].sequence
            change()
            events = client.list_events(after=after, actor=user)
            assert [event.kind for event in events].count(expected_kind) == 1
            assert {event.token_id for event in events} == {token.id}
            assert all(event.source_address.startswith("127.") for event in events)
        client.wait_for_pilot_end("tomo", timeout_s=TIMEOUT_S)
    with open_client(cluster, create_token(cluster, "operator", "admin")[0]) as client:
        client.delete_pilot("tomo")
        wait_until(
            lambda: (
                ("deleted", "pilot:tomo") in [(e.kind, e.owner) for e in client.list_events(actor="operator")]
            ),
            TIMEOUT_S,
            "the event of the deletion",
        )
        events = client.list_events(limit=1000)
    assert {event.detail for event in events if event.kind == "tasks_submitted"} == {"ids 1-500", "ids 501"}
    assert {event.actor for event in events if event.kind == "granted"} == {None}


def test_relayed_call_has_the_address_of_its_client_and_no_header_forges_one(cluster):
    secret, _ = create_token(cluster, "relayed", "admin")
    leader, follower, _ = get_http_addresses(cluster)
    forged_headers = {SOURCE_HEADER: f"127.0.0.9 {'0' * 64}", "X-Forwarded-For": "127.0.0.9"}
    with open_client(cluster) as client:
        body = {"nodes": [client.list_nodes()[0].name]}
        for address, target, source_address in (
            (follower, f"/v1/nodes/drain?relay_to={leader}", "127.0.0.7"),
            (leader, "/v1/nodes/resume", "127.0.0.8"),
        ):
            options = {"secret": secret, "source_address": source_address, "headers": forged_headers}
            assert send_request(cluster, address, "POST", target, body, **options)[0] == 200
        events = client.list_events(actor="relayed")
    assert [(e.kind, e.source_address) for e in events] == [
        ("drained", "127.0.0.7"),
        ("resumed", "127.0.0.8"),
    ]


def test_events_survive_a_failover_and_show_the_source_only_to_those_entitled(cluster, capsys):
    secret, token = create_token(cluster, "issuer", "admin")
    _, follower, _ = get_http_addresses(cluster)
    body = {"sha256": "a" * 64, "user": "carol", "role": "user"}
    assert (
        send_request(
            cluster, follower, "POST", "/v1/tokens", body, secret=secret, source_address="127.0.0.7"
        )[0]
        == 200
    )
    kill_leader(cluster)
    for role, expected_source in (("viewer", (token.id, "127.0.0.7")), ("user", (None, None))):
        path = write_client_config(cluster, create_token(cluster, "reader", role)[0])
        assert run_command(["events", "--actor", "issuer", "--json", f"--config={path}"]) == 0
        [event] = json.loads(capsys.readouterr().out)
        assert (event["kind"], event["actor"]) == ("token_created", "issuer")
        assert (event["token_id"], event["source_address"]) == expected_source


def test_new_operation_that_changes_a_record_has_an_event_in_the_same_commit(monkeypatch):
    cluster, outputs = Cluster(1), []
    ledger = cluster.scheduler.ledger

    async def change_counters(_) -> None:
        ledger.save(ledger.counters)
        outputs.append(cluster.scheduler.run_step(cluster.now_s))  # As during a wait of the operation.

    async def change_nothing(_) -> None:
        outputs.append(cluster.scheduler.run_step(cluster.now_s))

    endpoints = [Endpoint("POST", f"/v1/{f.__name__}", "user", f) for f in (change_counters, change_nothing)]
    monkeypatch.setattr(routes, "list_endpoints", lambda: endpoints)
    replica = Mock()
    replica.leader.guard_changes = contextlib.nullcontext
    replica.leader.wait_for_commit = AsyncMock()
    principal = Principal(ACTOR.user, "user", token_id=ACTOR.token_id, source_address=ACTOR.source_address)
    for endpoint in endpoints:
        call = ApiCall(1, endpoint.name, principal, Target(endpoint.path, {}))
        asyncio.run(Dispatcher(replica, Mock(), Mock(), Mock()).serve_call(call))
    events = [[(r.kind, r.detail, r.actor) for r in o.records if isinstance(r, EventRecord)] for o in outputs]
    assert events == [[("called", "POST /v1/change_counters", ACTOR)], []]


def test_only_the_listed_routes_bypass_the_ledgers_audit():
    """A pilot's route that changes something must call `record_change`, and be in the first test."""
    ledger_names = {endpoint.name for endpoint in routes.list_endpoints()} - UNAUDITED_ROUTES
    all_routes = [*Frontend(Mock(), Mock())._list_routes(), *TaskRoutes(Mock(), Mock()).list_routes()]
    names = {f"{route.method} {route.path}" for route in all_routes if route.method != "GET"}
    audited_ends = ("", "/resubmit", "/cancel", "/purge", "/delete-stdout", "/workers", "/workers/stop")
    read_only_ends = ("/summary", "/keys", "/leases/renew", "/workers/report")
    assert names - ledger_names == {
        "* /v1/pilots/{name}/tasks{tail:.*}",  # A redirect.
        "POST /v1/urgent/batch",  # Each of its requests is an audited call.
        "POST /v1/pool/sync",
        "POST /v1/pilots/{name}/open",
        *(f"POST /v1/pilots/{{name}}/tasks{end}" for end in (*audited_ends, *read_only_ends)),
    }


def test_crash_of_a_pilot_loses_no_event_of_an_acknowledged_call(cluster):
    user, call_count = getpass.getuser(), 3 * audit.MAX_SEPARATE_CALL_COUNT

    def count_audited_calls():
        events = client.list_events(actor=user, limit=1000)
        details = [e.detail for e in events if (e.kind, e.owner) == ("tasks_submitted", "pilot:burst")]
        return sum(int(detail.split()[0]) if " calls; " in detail else 1 for detail in details)

    with open_client(cluster, create_token(cluster, user, "user")[0]) as client:
        client.start_pilot("burst", 1)
        for _ in range(call_count):
            client.submit_tasks("burst", [["true"]])
        [pid] = (p.pid for p in cluster.list_processes(marks_leaders=False) if p.name.endswith("burst"))
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: count_audited_calls() >= call_count, TIMEOUT_S, "an event for each call")
        assert count_audited_calls() == call_count
        client.stop_pilot("burst")


def list_details(values):
    entries = (value for key, value in sorted(values.items()) if key.startswith(AUDIT_PREFIX))
    return [msgspec.json.decode(value, type=AuditEntry).detail for value in entries]


def commit_changes(queue_audit, values):
    puts, delete_ranges = queue_audit.take_changes()
    for key in [key for key in values for start, stop in delete_ranges if start <= key < stop]:
        assert key not in puts
        del values[key]
    values |= puts


def record_burst(queue_audit, values, numbers):
    for number in numbers:
        queue_audit.record_change(ACTOR, "tasks_cancelled", f"ids {number}")
        commit_changes(queue_audit, values)
        assert any(detail.endswith(f"ids {number}") for detail in list_details(values))


def test_each_call_of_a_burst_is_stored_with_its_commit_and_shares_an_entry():
    queue_audit, values = audit.QueueAudit("tomo", "queue"), {}
    for numbers in (range(1, 1001), range(1001, 1003), (), [1003]):
        record_burst(queue_audit, values, numbers)
        assert queue_audit.is_settled == (len(numbers) < 2)
        queue_audit.close_entries()
        commit_changes(queue_audit, values)
    assert list_details(values) == [
        *(f"ids {number}" for number in range(1, 11)),
        "990 calls; first: ids 11; last: ids 1000",
        "2 calls; first: ids 1001; last: ids 1002",
        "ids 1003",
    ]
    assert not any(key.startswith(OPEN_ENTRY_PREFIX) for key in values)


@pytest.mark.parametrize("record_bytes", [0, 10, 3 * MAX_PART_BYTES])
def test_entry_is_in_the_transaction_that_completes_the_batch(record_bytes):
    async def run_in_thread(function):
        return function()

    log = QueueLog(storage := AsyncMock(run_in_thread=run_in_thread), "queue")
    log.attach_changes({"audit/entry": b""}, [])
    asyncio.run(log.write_batch([CallLimited(os.urandom(record_bytes).hex(), 0)] if record_bytes else []))
    *earlier_puts, last_puts = (call.args[0] for call in storage.commit.await_args_list)
    assert "audit/entry" in last_puts and len(last_puts) == 1 + bool(record_bytes)
    assert bool(earlier_puts) == (record_bytes > MAX_PART_BYTES)
    assert all("audit/entry" not in puts for puts in earlier_puts)


@pytest.mark.parametrize(("is_deleted", "expected_event_count"), [(False, 10), (True, 11)])
def test_leader_imports_an_open_entry_only_once_its_pilot_is_deleted(is_deleted, expected_event_count):
    cluster, store = Cluster(1), MemoryStore()
    queue_id = cluster.start_pilot("tomo", 1).record.queue_id
    record_burst(audit.QueueAudit("tomo", "deleted" if is_deleted else queue_id), store.records, range(20))
    leader = Mock(
        scheduler=cluster.scheduler, wait_for_commit=AsyncMock(), guard_changes=contextlib.nullcontext
    )
    asyncio.run(AuditImporter(Mock(store_client=store)).import_entries(leader))
    kinds = [event.kind for event in cluster.scheduler.ledger.events]
    assert kinds.count("tasks_cancelled") == expected_event_count


def test_change_of_a_token_and_its_entry_are_one_write():
    store = MemoryStore()
    store.put = AsyncMock(wraps=store.put)  # `put_if_absent` calls it too.
    authenticator = Authenticator(replace(Cluster(1).config, admin_token_sha256="c" * 64), store)
    login = Token(id="b" * 16, user="ana", role="user", urgent_node_quota=None, create_time=0.0)
    for change in (
        authenticator.create_token(TokenSpec(sha256="a" * 64, user="bob", role="user"), ACTOR),
        authenticator.revoke_token("a" * 16, ACTOR),
        authenticator.add_login_token("b" * 64, login, ACTOR),
    ):
        asyncio.run(change)
        assert store.put.await_count == len(list_details(store.records))
    assert store.put.await_count == 3
