"""The status, and the overview of the dashboard, which is built between the leader's other work."""

import asyncio
import heapq
import math
from collections.abc import Iterable
from typing import Any

from msgspec.structs import replace

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.resources import Event, NodeState, Overview, Principal, Status
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.entities import Pilot, Run
from nodelease.scheduler.pacing import iterate_paced

# Viewers share an overview for its lifetime, so their number does not load the leader.
OVERVIEW_LIFETIME_S = 1.0
NODE_ROWS_PER_S = 20_000  # The rows of a larger cluster live longer, so their cost is bounded too.
MAX_OPEN_RUN_COUNT = 500  # Of each kind.
ENDED_COUNT = 20  # Of pilots, of requests and of jobs.
OPEN_STATE_ORDER = {"starting": 0, "running": 0, "queued": 1}


class OverviewRoutes:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._overviews: dict[Principal | None, tuple[Overview, float]] = {}  # With the time of expiry.
        self._node_rows: list[tuple[str, NodeState, str | None, bool]] = []
        self._node_rows_expiry_s = -math.inf

    async def get_status(self, call: Call) -> Status:
        return _add_warnings(call, _build_status(call))

    async def get_overview(self, call: Call, with_nodes: bool = True) -> Overview:
        """What the dashboard shows. It is at most a second old; `nodes` a second for each 20,000 of them."""
        caller = None if call.principal.role == "viewer" else call.principal
        async with self._lock:
            now_s = read_clock_s()
            self._overviews = {key: entry for key, entry in self._overviews.items() if entry[1] > now_s}
            if caller not in self._overviews:
                self._overviews[caller] = (await _build_overview(call), now_s + OVERVIEW_LIFETIME_S)
            if with_nodes and now_s >= self._node_rows_expiry_s:
                self._node_rows = [row async for row in iterate_paced(call.view.iterate_node_rows())]
                lifetime_s = max(OVERVIEW_LIFETIME_S, len(self._node_rows) / NODE_ROWS_PER_S)
                self._node_rows_expiry_s = now_s + lifetime_s
            overview = self._overviews[caller][0]
        return replace(
            overview,
            status=_add_warnings(call, overview.status),
            nodes=self._node_rows if with_nodes else [],
            principal=call.principal,
        )


def _add_warnings(call: Call, status: Status) -> Status:
    warnings = [*status.warnings, *call.health.list_warnings(call.principal)]
    if call.leader.overload_refusals.is_recent(call.now_s):
        warnings.append("the leader is overloaded, and has refused urgent requests in the last minute")
    return replace(status, warnings=warnings)


def _build_status(call: Call) -> Status:
    may_request = call.principal.role in ("urgent", "admin")
    return call.view.build_status(call.replica.name, call.principal if may_request else None)


async def _build_overview(call: Call) -> Overview:
    """It pauses for other work, so its parts may be some milliseconds apart."""
    view, ledger = call.view, call.scheduler.ledger

    async def build_runs(runs: list[Run]) -> list[Any]:
        rows = []
        async for run in iterate_paced(runs):
            rows.append(row := view.build_run(run, with_ranks=False))
            row.nodes = []  # `replace` would run `Run.__post_init__`, which is for the client's decoder.
        return rows

    status = _build_status(call)
    pilots = _select_pilots(pilot for pilot in ledger.pilots.values() if call.is_visible(pilot.record.user))
    runs = [
        run async for run in iterate_paced(list(ledger.runs.values())) if call.is_visible(run.record.user)
    ]
    requests, omitted_request_count = _select_runs([run for run in runs if run.record.urgent])
    jobs, omitted_job_count = _select_runs([run for run in runs if not run.record.urgent])
    replicas = sorted(call.replica.config.scheduler, key=lambda replica: replica.name != call.replica.name)
    return Overview(
        status,
        [],
        [replace(view.build_pilot(pilot), nodes=[]) async for pilot in iterate_paced(pilots)],
        await build_runs(requests),
        await build_runs(jobs),
        view.list_loans(),
        omitted_request_count,
        omitted_job_count,
        [reservation for reservation in view.list_reservations() if call.is_visible(reservation.user)],
        view.count_owned_nodes(),
        [f"https://{replica.http_address}" for replica in replicas],
        leaving_node_counts=view.count_leaving_nodes(),
        rejections=_list_rejections(call),
    )


def _list_rejections(call: Call) -> list[Event]:
    records = [record for record in call.scheduler.ledger.events if record.kind == "rejected"]
    visible_records = [record for record in records if call.is_visible(record.user or "")]
    return [call.view.build_event(record) for record in reversed(visible_records[-ENDED_COUNT:])]


def _select_pilots(pilots: Iterable[Pilot]) -> list[Pilot]:
    """Return every pilot that has unfinished work, by name, and then the last that ended."""
    open_pilots: list[Pilot] = []
    finished_pilots: list[Pilot] = []
    for pilot in pilots:
        is_open = pilot.record.state != "ended" or pilot.record.task_counts.get("queued")
        (open_pilots if is_open else finished_pilots).append(pilot)
    return [
        *sorted(open_pilots, key=lambda pilot: pilot.name),
        *heapq.nlargest(ENDED_COUNT, finished_pilots, key=lambda pilot: pilot.record.end_time_s or 0.0),
    ]


def _select_runs(runs: list[Run]) -> tuple[list[Run], int]:
    """Return the runs that hold nodes, the queued ones and the last that ended, and the omitted count."""
    open_runs = [run for run in runs if run.record.state in OPEN_STATE_ORDER]
    open_runs.sort(key=lambda run: OPEN_STATE_ORDER[run.record.state])
    ended_runs = (run for run in runs if run.record.state not in OPEN_STATE_ORDER)
    last_runs = heapq.nlargest(ENDED_COUNT, ended_runs, key=lambda run: run.record.end_time_s or 0.0)
    return open_runs[:MAX_OPEN_RUN_COUNT] + last_runs, max(0, len(open_runs) - MAX_OPEN_RUN_COUNT)
