"""The scheduler's HTTP endpoints. Every answer but the clock's waits until the state it shows is durable."""

import asyncio
import os
import secrets
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from nodelease.api.admission import AdmissionQueue
from nodelease.api.authentication import require_role, require_user
from nodelease.api.server import create_response, get_principal, get_query, read_body
from nodelease.protocol.errors import NotFoundError, RefusedError, UnavailableError
from nodelease.protocol.identifiers import OwnerKind, format_owner
from nodelease.protocol.quota import MAX_STORE_USAGE_AGE_S, require_store_space
from nodelease.protocol.resources import (
    ClockReading,
    Extension,
    JobSpec,
    NodeSelection,
    PilotResize,
    PilotSpec,
    Principal,
    Role,
    UrgentSpec,
)
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.entities import Pilot, Run
from nodelease.scheduler.leader import Leader
from nodelease.scheduler.ledger import EVENTS_TOPIC
from nodelease.scheduler.replica import Replica
from nodelease.scheduler.views import LedgerView

MAX_WAIT_S = 3600.0
MAX_START_WAIT_S = 1.0  # A grant is answered once every rank has started, or after this time.
OPEN_WAIT_S = 1.0
DEFAULT_EVENT_COUNT = 100
MAX_LOG_CHUNK_BYTES = 2**20
MAX_WAITING_COUNT = 10_000  # Every plan sorts the queue, and a new leader reads it.


@dataclass(slots=True)
class Call:
    """One request to the leader."""

    request: web.Request
    leader: Leader
    store_usage_fraction: float = 0.0  # Read only for submissions.

    @property
    def scheduler(self) -> Scheduler:
        return self.leader.scheduler

    @property
    def principal(self) -> Principal:
        return get_principal(self.request)

    @property
    def now_s(self) -> float:
        return self.leader.clock.read_time_s()

    @property
    def view(self) -> LedgerView:
        return LedgerView(self.scheduler.ledger, time.time() - self.now_s)

    @property
    def kind(self) -> OwnerKind:
        return "urgent" if self.request.path.startswith("/v1/urgent") else "job"

    def get_wait_s(self, default_s: float = 0.0) -> float:
        return min(get_query(self.request, "wait", float, default_s), MAX_WAIT_S)

    def is_visible(self, user: str) -> bool:
        """Viewers and administrators see every user's allocations, and other users their own."""
        return self.principal.role in ("viewer", "admin") or self.principal.user == user

    def get_pilot(self, *, is_read: bool = False) -> Pilot:
        pilot = self.scheduler.get_pilot(self.request.match_info["name"])
        if not (is_read and self.is_visible(pilot.record.user)):
            require_user(self.principal, pilot.record.user)
        return pilot

    def get_run(self, *, is_read: bool = False) -> Run:
        run = self.scheduler.get_run(self.kind, self.request.match_info["id"])
        if not (is_read and self.is_visible(run.record.user)):
            require_user(self.principal, run.record.user)
        return run


Operation = Callable[[Call], Awaitable[object]]


class SchedulerRoutes:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._admission = AdmissionQueue()

    def list_routes(self) -> list[web.RouteDef]:
        table: list[tuple[str, str, Role, Operation]] = [
            ("GET", "status", "viewer", self._get_status),
            ("GET", "nodes", "viewer", _list_nodes),
            ("POST", "nodes/drain", "admin", _drain_nodes),
            ("POST", "nodes/resume", "admin", _resume_nodes),
            ("GET", "loans", "viewer", _list_loans),
            ("GET", "events", "viewer", _list_events),
            ("GET", "pilots", "viewer", _list_pilots),
            ("POST", "pilots", "user", _submit_pilot),
            ("GET", "pilots/{name}", "viewer", _get_pilot),
            ("POST", "pilots/{name}/resize", "user", _resize_pilot),
            ("POST", "pilots/{name}/stop", "user", _stop_pilot),
            ("POST", "pilots/{name}/open", "viewer", _open_pilot),
            ("*", "pilots/{name}/tasks{tail:.*}", "viewer", _redirect_to_pilot),
            ("POST", "urgent", "urgent", _request_urgent),
            ("POST", "urgent/estimate", "urgent", _estimate_urgent),
            ("POST", "urgent/{id}/release", "user", _cancel_run),
            ("POST", "urgent/{id}/extend", "urgent", _extend_run),
            ("POST", "jobs", "user", _submit_job),
            ("POST", "jobs/{id}/cancel", "user", _cancel_run),
        ]
        for noun in ("urgent", "jobs"):
            table.append(("GET", noun, "viewer", _list_runs))
            table.append(("GET", f"{noun}/{{id}}", "viewer", _get_run))
            table.append(("GET", f"{noun}/{{id}}/logs", "viewer", _read_run_log))
        routes = [web.route(method, f"/v1/{path}", self._wrap(role, op)) for method, path, role, op in table]
        return [*routes, web.get("/v1/clock", self._read_clock)]

    def _get_leader(self, request: web.Request) -> Leader:
        replica = self._replica
        if replica.leader is not None and replica.leader.has_authority:
            return replica.leader
        for other in replica.config.scheduler:
            if other.name == replica.election.leader_name != replica.name:
                raise web.HTTPTemporaryRedirect(f"https://{other.http_address}{request.raw_path}")
        raise UnavailableError(f"{replica.name} knows no leader; the store may have no quorum")

    def _wrap(self, role: Role, operation: Operation) -> Callable[[web.Request], Awaitable[web.Response]]:
        async def run_operation(call: Call) -> web.Response:
            return create_response(await operation(call))

        async def handle_request(request: web.Request) -> web.Response:
            require_role(get_principal(request), role)
            call = Call(request, self._get_leader(request))
            if operation in (_submit_job, _submit_pilot):
                store_client = self._replica.store_client
                call.store_usage_fraction = await store_client.get_usage_fraction(MAX_STORE_USAGE_AGE_S)
            try:
                if operation is _request_urgent:
                    response = await run_operation(call)
                else:
                    response = await self._admission.run_call(
                        lambda: run_operation(call), is_abandoned=lambda: request.transport is None
                    )
            except NotFoundError:
                await call.leader.wait_for_commit()  # A deposed leader does not know what is missing.
                raise
            await call.leader.wait_for_commit()
            return response

        return handle_request

    async def _read_clock(self, request: web.Request) -> web.Response:
        return create_response(ClockReading(self._get_leader(request).clock.read_time_s()))

    async def _get_status(self, call: Call) -> object:
        return call.view.build_status(self._replica.name)


async def _list_nodes(call: Call) -> object:
    return call.view.list_nodes()


async def _drain_nodes(call: Call) -> object:
    selection = await read_body(call.request, NodeSelection)
    return list(map(call.view.build_node, call.scheduler.drain_nodes(selection, call.now_s)))


async def _resume_nodes(call: Call) -> object:
    selection = await read_body(call.request, NodeSelection)
    return list(map(call.view.build_node, call.scheduler.resume_nodes(selection, call.now_s)))


async def _list_loans(call: Call) -> object:
    return call.view.list_loans()


async def _list_events(call: Call) -> object:
    after = get_query(call.request, "after", int, None)
    limit = min(get_query(call.request, "limit", int, DEFAULT_EVENT_COUNT), 2**31)
    node = get_query(call.request, "node", str, None)
    await call.leader.wait_until(
        EVENTS_TOPIC, lambda: bool(call.view.list_events(after, 1, node)), call.get_wait_s()
    )
    return call.view.list_events(after, limit, node)


async def _list_pilots(call: Call) -> object:
    view, pilots = call.view, sorted(call.scheduler.ledger.pilots.items())
    return [view.build_pilot(pilot) for _, pilot in pilots if call.is_visible(pilot.record.user)]


def _require_queue_space(call: Call) -> None:
    require_store_space(call.store_usage_fraction)
    if len(call.scheduler.ledger.waiting) >= MAX_WAITING_COUNT:
        raise RefusedError(f"the queue of jobs and pilots is full ({MAX_WAITING_COUNT=}); submit again later")


async def _submit_pilot(call: Call) -> object:
    spec = await read_body(call.request, PilotSpec)
    if spec.name not in call.scheduler.ledger.pilots:
        _require_queue_space(call)
    pilot = call.scheduler.submit_pilot(spec, call.principal.user, secrets.token_bytes(32), call.now_s)
    return call.view.build_pilot(pilot)


async def _get_pilot(call: Call) -> object:
    return call.view.build_pilot(call.get_pilot(is_read=True))


async def _resize_pilot(call: Call) -> object:
    resize, pilot = await read_body(call.request, PilotResize), call.get_pilot()
    call.scheduler.resize_pilot(pilot, resize, call.now_s)
    return call.view.build_pilot(pilot)


async def _stop_pilot(call: Call) -> object:
    pilot = call.get_pilot()
    call.scheduler.stop_pilot(pilot, call.now_s)
    return call.view.build_pilot(pilot)


async def _wait_for_endpoint(call: Call, timeout_s: float) -> Pilot:
    pilot = call.get_pilot()
    call.scheduler.open_pilot(pilot, call.now_s)
    await call.leader.wait_until(pilot.owner, lambda: pilot.endpoint is not None, timeout_s)
    if pilot.endpoint is None:
        cause = call.view.build_pilot(pilot).reason if not call.scheduler.ledger.service_hosts else None
        raise UnavailableError(f"pilot {pilot.name!r} has no process: {cause or 'it is starting'}")
    return pilot


async def _open_pilot(call: Call) -> object:
    pilot = await _wait_for_endpoint(call, OPEN_WAIT_S)
    return call.view.build_pilot(pilot)


async def _redirect_to_pilot(call: Call) -> object:
    pilot = await _wait_for_endpoint(call, call.scheduler.ledger.timeouts.pilot_lease_s)
    raise web.HTTPTemporaryRedirect(f"{pilot.endpoint}{call.request.raw_path}")


async def _request_urgent(call: Call) -> object:
    spec = await read_body(call.request, UrgentSpec)
    if spec.sent_cluster_time_s is None:
        spec = replace(spec, sent_cluster_time_s=call.now_s)
    # An intent that is sent into a store outage could commit after its deadline, and kill tasks for nothing.
    await call.leader.wait_for_commit()
    run = call.scheduler.request_urgent(spec, call.principal, call.now_s)
    wait_s = call.get_wait_s(MAX_WAIT_S)
    wait_end_time_s = call.now_s + wait_s
    await call.leader.wait_until(run.owner, lambda: run.record.state != "starting", wait_s)
    if run.record.state == "running":
        start_wait_s = min(
            (run.record.start_time_s or 0.0) + MAX_START_WAIT_S - call.now_s,
            wait_end_time_s - call.now_s,
            (run.deadline_time_s - call.now_s) / 2,
        )
        await call.leader.wait_until(run.owner, lambda: run.starting_rank_count == 0, start_wait_s)
    return call.view.build_run(run)


async def _estimate_urgent(call: Call) -> object:
    spec = await read_body(call.request, UrgentSpec)
    return call.scheduler.estimate_urgent(spec, call.principal.user, call.now_s)


async def _submit_job(call: Call) -> object:
    spec = await read_body(call.request, JobSpec)
    if format_owner("job", spec.id) not in call.scheduler.ledger.runs:
        _require_queue_space(call)
    run = call.scheduler.submit_job(spec, call.principal.user, call.now_s)
    return call.view.build_run(run)


async def _list_runs(call: Call) -> object:
    view, is_urgent = call.view, call.kind == "urgent"
    return [
        view.build_run(run, with_ranks=False)
        for run in call.scheduler.ledger.runs.values()
        if bool(run.record.urgent) == is_urgent and call.is_visible(run.record.user)
    ]


async def _get_run(call: Call) -> object:
    run, open_runs = call.get_run(is_read=True), call.scheduler.ledger.open_runs
    await call.leader.wait_until(run.owner, lambda: run.owner not in open_runs, call.get_wait_s())
    return call.view.build_run(run)


async def _cancel_run(call: Call) -> object:
    run = call.get_run()
    call.scheduler.cancel_run(run, call.now_s)
    return call.view.build_run(run)


async def _extend_run(call: Call) -> object:
    extension, run = await read_body(call.request, Extension), call.get_run()
    call.scheduler.extend_run(run, extension.walltime_s, call.now_s)
    return call.view.build_run(run)


async def _read_run_log(call: Call) -> object:
    run, rank = call.get_run(), get_query(call.request, "rank", int, 0)
    if rank >= len(run.record.nodes):
        raise NotFoundError(f"{rank=} does not exist: {run.owner} has {len(run.record.nodes)} ranks")
    path = call.scheduler.ledger.get_output_path(run, rank)
    return await asyncio.to_thread(_read_chunk, path, min(get_query(call.request, "offset", int, 0), 2**62))


def _read_chunk(path: Path, offset: int) -> bytes:
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    except FileNotFoundError:
        return b""
    try:
        return os.pread(descriptor, MAX_LOG_CHUNK_BYTES, offset)
    finally:
        os.close(descriptor)
