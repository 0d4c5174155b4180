"""The leader's operations, and their HTTP endpoints. `Frontend` parses a call, and `Dispatcher` runs it."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from typing import TypeVar, cast

import msgspec
from aiohttp import web
from msgspec.structs import replace

from nodelease.api.authentication import require_user
from nodelease.api.endpoints import MAX_WAIT_S, Endpoint, Index, Wait
from nodelease.protocol import resources
from nodelease.protocol.errors import (
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.limits import validate_labels
from nodelease.protocol.pool import PoolReport, PoolState
from nodelease.protocol.quota import require_store_space
from nodelease.protocol.resources import (
    Extension,
    JobSpec,
    NodeSelection,
    PilotResize,
    PilotSpec,
    Role,
    UrgentRelease,
    UrgentSpec,
)
from nodelease.scheduler.accounting import budgets
from nodelease.scheduler.api import account_routes, certificate_routes, maintenance_routes, reservation_routes
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.api.history_routes import HistoryRoutes, UnixTime
from nodelease.scheduler.api.overview_routes import OverviewRoutes
from nodelease.scheduler.api.run_filters import States, iterate_runs
from nodelease.scheduler.api.run_logs import read_run_log, read_run_logs
from nodelease.scheduler.api.script_bodies import JobScript, UrgentScript, get_min_slot_count, translate_body
from nodelease.scheduler.api.step_routes import get_run_access
from nodelease.scheduler.api.upgrade_checks import require_feature, require_spec_features
from nodelease.scheduler.api.urgent_answer import record_call, require_program, wait_for_answer
from nodelease.scheduler.api.urgent_entry import find_overload_refusal, wait_for_entry
from nodelease.scheduler.api.urgent_pilot_routes import resize_urgent_pilot, start_urgent_pilot
from nodelease.scheduler.batch_pool.pool import build_pool_state
from nodelease.scheduler.drains import find_nodes
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import POOL_TOPIC
from nodelease.scheduler.owners.dependencies import count_blocked_jobs, parse_array
from nodelease.scheduler.owners.incarnations import list_live_hosts
from nodelease.scheduler.owners.limits import check_urgent_limits
from nodelease.scheduler.owners.pilot_deletion import require_finished_tasks
from nodelease.scheduler.owners.run_history import find_user_run
from nodelease.scheduler.owners.runs import validate_extension
from nodelease.scheduler.owners.urgent_pilots import require_latest_request
from nodelease.scheduler.service.command_quota import require_launch_size

OPEN_WAIT_S = 1.0
DELETION_WAIT_S = 10.0
EXTENSION_WAIT_S = 0.5  # For the nodes' confirmations. Without them the answer is `unavailable`.
MAX_WAITING_COUNT = 10_000  # Every plan sorts the queue, and a new leader reads it.
MAX_UNQUEUED_BODY_BYTES = 256 * 2**10  # A larger urgent request waits for admission like any other call.
MAX_COMMIT_NODE_COUNT = 5000  # Of a drain or a resumption.
MAX_UNPACED_NODE_COUNT = 5000  # A list of this many nodes is a snapshot, and takes a few milliseconds.


Operation = Callable[..., Awaitable[object]]
RunT = TypeVar("RunT", resources.UrgentRequest, resources.Job)


def list_endpoints(
    serve: Callable[[Endpoint, web.Request], Awaitable[web.Response]] | None = None,
) -> list[Endpoint]:
    """A front end passes `serve`, and uses only the signatures of the operations."""
    history, overview = HistoryRoutes(), OverviewRoutes()
    table: list[tuple[str, str, Role, Operation]] = [
        ("GET", "status", "viewer", overview.get_status),
        ("GET", "overview", "viewer", overview.get_overview),
        ("GET", "nodes", "viewer", _list_nodes),
        ("GET", "nodes/{name}", "viewer", _get_node),
        ("GET", "min-slot-count", "viewer", get_min_slot_count),
        ("POST", "nodes/drain", "admin", _drain_nodes),
        ("POST", "nodes/resume", "admin", _resume_nodes),
        ("POST", "nodes/remove", "admin", _remove_nodes),
        ("POST", "certificates/revoke", "admin", certificate_routes.revoke_certificates),
        ("GET", "certificates/revocations", "admin", certificate_routes.list_revocations),
        ("POST", "pool/sync", "admin", _sync_pool),
        ("GET", "loans", "viewer", _list_loans),
        ("GET", "events", "viewer", history.list_events),
        ("GET", "nodes/{name}/history", "viewer", history.get_node_history),
        ("GET", "usage", "viewer", history.get_usage),
        ("GET", "usage/allocations", "viewer", history.list_charged_allocations),
        ("POST", "accounts", "admin", account_routes.set_account),
        ("GET", "accounts", "viewer", account_routes.list_accounts),
        ("POST", "accounts/{name}/delete", "admin", account_routes.delete_account),
        ("GET", "pilots", "viewer", _list_pilots),
        ("POST", "pilots", "user", _submit_pilot),
        ("GET", "pilots/{name}", "viewer", _get_pilot),
        ("POST", "pilots/{name}/resize", "user", _resize_pilot),
        ("POST", "pilots/{name}/stop", "user", _stop_pilot),
        ("POST", "pilots/{name}/delete", "user", _delete_pilot),
        ("POST", "pilots/{name}/open", "viewer", _open_pilot),
        ("POST", "urgent", "urgent", _request_urgent),
        ("POST", "urgent/pilot-start", "urgent", start_urgent_pilot),
        ("POST", "urgent/pilot-resize", "urgent", resize_urgent_pilot),
        ("POST", "urgent/script", "urgent", _request_urgent_script),
        ("POST", "urgent/estimate", "urgent", _estimate_urgent),
        ("POST", "urgent/{id}/release", "user", _release_urgent),
        ("POST", "urgent/{id}/extend", "urgent", _extend_urgent),
        ("GET", "urgent", "viewer", _list_urgent),
        ("GET", "urgent/{id}", "viewer", _get_urgent),
        ("GET", "urgent/{id}/access", "user", get_run_access),
        ("GET", "urgent/{id}/returns", "viewer", history.list_returns),
        ("GET", "urgent/{id}/logs", "user", read_run_log),
        ("POST", "urgent/{id}/logs", "user", read_run_logs),
        ("POST", "jobs", "user", _submit_job),
        ("POST", "jobs/script", "user", _submit_job_script),
        ("POST", "jobs/{id}/cancel", "user", _cancel_job),
        ("GET", "jobs", "viewer", _list_jobs),
        ("GET", "jobs/{id}", "viewer", _get_job),
        ("GET", "jobs/{id}/access", "user", get_run_access),
        ("GET", "jobs/{id}/logs", "user", read_run_log),
        ("POST", "jobs/{id}/logs", "user", read_run_logs),
        ("POST", "reservations", "admin", reservation_routes.create_reservation),
        ("GET", "reservations", "viewer", reservation_routes.list_reservations),
        ("POST", "reservations/{name}/delete", "admin", reservation_routes.delete_reservation),
        ("POST", "maintenance", "admin", maintenance_routes.create_maintenance),
        ("GET", "maintenance", "viewer", maintenance_routes.list_maintenance),
        ("POST", "maintenance/{name}/delete", "admin", maintenance_routes.delete_maintenance),
    ]
    return [
        Endpoint(method, f"/v1/{path}", role, operation, serve) for method, path, role, operation in table
    ]


def is_unqueued(operation: Operation, body_bytes: int) -> bool:
    """Return whether a call may bypass `AdmissionQueue`. Urgent requests have `UrgentIntake` instead."""
    is_urgent = operation in (
        _request_urgent,
        _request_urgent_script,
        start_urgent_pilot,
        resize_urgent_pilot,
    )
    return is_urgent and body_bytes <= MAX_UNQUEUED_BODY_BYTES


async def _get_node(call: Call, name: str) -> resources.Node:
    if (node := call.view.find_node(name)) is None:
        raise NotFoundError(f"node {name!r} is not in the cluster")
    return node


async def _list_nodes(call: Call, state: resources.NodeState | None = None) -> list[resources.Node]:
    view = call.view
    if state is None and len(call.scheduler.ledger.nodes) <= MAX_UNPACED_NODE_COUNT:
        return view.list_nodes()
    rows = view.iterate_node_rows()
    nodes = await call.collect_paced(
        view.find_node(row[0]) if state in (None, row[1]) else None for row in rows
    )
    return list(filter(None, nodes))


async def _change_nodes(
    call: Call, selection: NodeSelection, change: Callable[[NodeSelection, float], list[Node]]
) -> list[resources.Node]:
    """Commit a large selection in parts. A retry before the last part's commit repeats them."""
    if call.find_receipt():
        return [node for name in dict.fromkeys(selection.nodes) if (node := call.view.find_node(name))]
    names = [node.name for node in find_nodes(call.scheduler.ledger, selection)]
    changed_nodes: list[resources.Node] = []
    for index in range(0, len(names), MAX_COMMIT_NODE_COUNT):
        if index:
            await call.leader.wait_for_commit()
        part = [
            name
            for name in names[index : index + MAX_COMMIT_NODE_COUNT]
            if name in call.scheduler.ledger.nodes
        ]
        changed_nodes += map(call.view.build_node, change(replace(selection, nodes=part), call.now_s))
    call.save_receipt()
    return changed_nodes


async def _drain_nodes(call: Call, body: NodeSelection) -> list[resources.Node]:
    return await _change_nodes(call, body, call.scheduler.drain_nodes)


async def _resume_nodes(call: Call, body: NodeSelection) -> list[resources.Node]:
    return await _change_nodes(call, body, call.scheduler.resume_nodes)


async def _remove_nodes(call: Call, body: NodeSelection) -> list[str]:
    if receipt := call.find_receipt():
        return msgspec.json.decode(receipt.result, type=list[str])
    names = call.scheduler.remove_nodes(body, call.now_s)
    call.save_receipt(names)
    return names


async def _sync_pool(call: Call, body: PoolReport, wait: Wait = 0.0) -> PoolState:
    ledger = call.scheduler.ledger
    call.scheduler.apply_pool_report(body, call.now_s)
    await call.wait_until(POOL_TOPIC, lambda: ledger.pool_version != body.version, wait)
    return build_pool_state(ledger)


async def _list_loans(call: Call) -> list[resources.Loan]:
    return call.view.list_loans()


async def _list_pilots(call: Call) -> list[resources.Pilot]:
    view, pilots = call.view, sorted(call.scheduler.ledger.pilots.items())
    return await call.collect_paced(
        view.build_pilot(pilot)
        for _, pilot in pilots
        if call.is_visible(pilot.record.user) and not pilot.record.is_deleted
    )


def _require_queue_space(call: Call, other_job_count: int = 0) -> None:
    require_store_space(call.store_usage_fraction)
    if len(call.scheduler.ledger.waiting) + other_job_count >= MAX_WAITING_COUNT:
        raise RefusedError(f"the queue of jobs and pilots is full ({MAX_WAITING_COUNT=}); submit again later")


def _admit_run(call: Call, spec: UrgentSpec | JobSpec) -> None:
    """Apply the limits of size and of a rolling upgrade, unless `spec` is a retry."""
    ledger, owner = call.scheduler.ledger, format_owner(call.kind, spec.id)
    if find_user_run(ledger, call.kind, spec.id, call.principal.user):
        return
    if owner in ledger.runs:  # Another user's.
        owner = f"{owner}@{call.principal.user}"
    validate_labels(spec.labels)
    require_spec_features(call, spec)
    require_launch_size(spec.command, min(spec.nodes, len(ledger.nodes)))
    call.leader.get_command_quota(call.kind).charge_command(owner, call.principal.user, spec.command)


async def _submit_pilot(call: Call, body: PilotSpec) -> resources.Pilot:
    if receipt := call.find_receipt():
        known = call.scheduler.ledger.pilots.get(body.name)
        if known is None or known.record.is_deleted or known.record.queue_id != receipt.queue_id:
            return msgspec.json.decode(receipt.result, type=resources.Pilot)
        return call.view.build_pilot(known)
    validate_labels(body.labels)
    require_spec_features(call, body)
    if body.name not in call.scheduler.ledger.pilots:
        _require_queue_space(call)
    pilot = call.scheduler.submit_pilot(
        body,
        call.principal.user,
        secrets.token_bytes(32),
        call.now_s,
        is_admin=call.principal.role == "admin",
        call_id=call.target.call_id or "",
        groups=call.principal.groups,
    )
    call.save_receipt(result := call.view.build_pilot(pilot), pilot.record.queue_id)
    return result


async def _get_pilot(call: Call) -> resources.Pilot:
    return call.view.build_pilot(call.get_pilot(is_read=True))


async def _resize_pilot(call: Call, body: PilotResize) -> resources.Pilot:
    pilot = call.get_pilot()
    if not call.find_receipt():
        call.scheduler.resize_pilot(
            pilot, body, call.now_s, is_admin=call.principal.role == "admin", groups=call.principal.groups
        )
        call.save_receipt()
    return call.view.build_pilot(pilot)


async def _stop_pilot(call: Call) -> resources.Pilot:
    pilot = call.get_pilot()
    if not call.find_receipt():
        call.scheduler.stop_pilot(pilot, call.now_s)
        call.save_receipt()
    return call.view.build_pilot(pilot)


async def _delete_pilot(call: Call, force: bool = False, wait: Wait = DELETION_WAIT_S) -> resources.Pilot:
    pilot = call.scheduler.ledger.pilots.get(call.target.path_parameters["name"])
    if (receipt := call.find_receipt()) and (pilot is None or pilot.record.queue_id != receipt.queue_id):
        return msgspec.json.decode(receipt.result, type=resources.Pilot)
    if pilot is None or not pilot.record.is_deleted:
        pilot = call.get_pilot()
    require_user(call.principal, pilot.record.user)
    seal = call.scheduler.delete_pilot(pilot, call.now_s, force=force)
    call.save_receipt(call.view.build_pilot(pilot), pilot.record.queue_id)
    if seal:
        wait_end_time_s = call.now_s + wait
        await call.wait_until(pilot.owner, lambda: pilot.seal is not seal, wait)
        if not pilot.record.is_deleted:
            require_finished_tasks(pilot, seal.unfinished_count)
            raise UnavailableError(
                f"no process of pilot {pilot.name!r} has confirmed that its tasks are finished; try again, "
                "or delete it with force"
            )
        wait = wait_end_time_s - call.now_s
    # Until its process has exited, a client that knows its endpoint could still read and submit tasks.
    await call.wait_until(pilot.owner, lambda: not pilot.record.predecessors, wait)
    if pilot.record.predecessors:
        raise UnavailableError(f"pilot {pilot.name!r} will be deleted, but its process has not exited yet")
    return call.view.build_pilot(pilot)


async def wait_for_endpoint(call: Call, timeout_s: float) -> Pilot:
    pilot = call.get_pilot()
    call.scheduler.open_pilot(pilot, call.now_s)
    await call.wait_until(pilot.owner, lambda: pilot.endpoint is not None, timeout_s)
    if pilot.endpoint is None:
        cause = call.view.build_pilot(pilot).reason if not list_live_hosts(call.scheduler.ledger) else None
        raise UnavailableError(f"pilot {pilot.name!r} has no process: {cause or 'it is starting'}")
    return pilot


async def _open_pilot(call: Call) -> resources.Pilot:
    pilot = await wait_for_endpoint(call, OPEN_WAIT_S)
    return call.view.build_pilot(pilot)


async def _request_urgent(
    call: Call,
    body: UrgentSpec,
    wait: Wait = MAX_WAIT_S,
    clock_id: Index | None = None,
    check_program: bool = True,
) -> resources.UrgentRequest:
    if body.sent_cluster_time_s is None:
        body = replace(body, sent_cluster_time_s=call.now_s)
    if refusal := await wait_for_entry(call, body):
        return refusal
    _admit_run(call, body)
    run = call.scheduler.request_urgent(
        body, call.principal, call.now_s, clock_id, secrets.token_bytes(32), check_program=check_program
    )
    is_replay = record_call(run, repr(body.sent_cluster_time_s))  # It is the same in each copy of a call.
    answer = await wait_for_answer(call, run, wait)
    answer.is_replay = is_replay
    return answer


async def _request_urgent_script(
    call: Call,
    body: UrgentScript,
    wait: Wait = MAX_WAIT_S,
    clock_id: Index | None = None,
    check_program: bool = True,
) -> resources.UrgentRequest:
    return await _request_urgent(call, translate_body(call, body, UrgentSpec), wait, clock_id, check_program)


async def _estimate_urgent(
    call: Call, body: UrgentSpec, check_program: bool = True
) -> resources.UrgentEstimate:
    validate_labels(body.labels)
    require_spec_features(call, body)
    check_urgent_limits(call.scheduler.ledger, body, call.principal)
    account = budgets.select_account(call.scheduler.ledger, body.account, call.principal)
    if reason := budgets.explain_exhaustion(call.scheduler.ledger, account):
        return resources.UrgentEstimate(False, 0, 0.0, 0.0, {}, reason)
    check = call.scheduler.check_program(body, call.principal.user, call.now_s) if check_program else None
    await require_program(call, check)
    ledger = call.scheduler.ledger
    if ledger.is_recovering:  # The first reports of the term decide which nodes can be had.
        await asyncio.sleep(ledger.recovery_time_s - call.now_s)
    return call.scheduler.estimate_urgent(body, call.principal.user, call.now_s, check)


async def _submit_job(call: Call, body: JobSpec) -> resources.Job:
    if find_user_run(call.scheduler.ledger, "job", body.id, call.principal.user) is None:
        other_job_count = 0 if body.array is None else len(parse_array(body.array)[0])
        if body.after or other_job_count:
            other_job_count += count_blocked_jobs(call.scheduler.ledger)
        _require_queue_space(call, other_job_count)
        call.leader.get_command_quota("job").require_store_share(
            call.principal.user, call.store_usage_fraction, call.replica.config.store_quota_mb << 20
        )
    _admit_run(call, body)
    run = call.scheduler.submit_job(
        body,
        call.principal.user,
        call.now_s,
        is_admin=call.principal.role == "admin",
        secret=secrets.token_bytes(32),
        groups=call.principal.groups,
    )
    job = _build_run(call, run, resources.Job)
    job.is_replay = record_call(run, call.target.call_id or secrets.token_hex(8))
    return job


async def _submit_job_script(call: Call, body: JobScript) -> resources.Job:
    return await _submit_job(call, translate_body(call, body, JobSpec))


def _build_run(call: Call, run: Run, _: type[RunT]) -> RunT:
    return cast(RunT, call.view.build_run(run))


async def _list_urgent(
    call: Call,
    state: States | None = None,
    user: str | None = None,
    since: UnixTime | None = None,
    until: UnixTime | None = None,
) -> list[resources.UrgentRequest]:
    rows = await call.collect_paced(iterate_runs(call, state, user, since, until))
    return [row for row in rows if isinstance(row, resources.UrgentRequest)]


async def _list_jobs(
    call: Call,
    state: States | None = None,
    user: str | None = None,
    since: UnixTime | None = None,
    until: UnixTime | None = None,
) -> list[resources.Job]:
    rows = await call.collect_paced(iterate_runs(call, state, user, since, until))
    return [row for row in rows if isinstance(row, resources.Job)]


async def _wait_for_run_end(call: Call, timeout_s: float) -> Run:
    run, open_runs = call.get_run(is_read=True), call.scheduler.ledger.open_runs
    await call.wait_until(
        run.owner,
        lambda: run.owner not in open_runs and not (run.stopping_ranks or run.syncing_ranks),
        timeout_s,
    )
    return run


async def _get_urgent(call: Call, wait: Wait = 0.0) -> resources.UrgentRequest:
    if refusal := await find_overload_refusal(call):
        return refusal
    return _build_run(call, await _wait_for_run_end(call, wait), resources.UrgentRequest)


async def _get_job(call: Call, wait: Wait = 0.0) -> resources.Job:
    return _build_run(call, await _wait_for_run_end(call, wait), resources.Job)


async def _release_urgent(call: Call, body: UrgentRelease, wait: Wait = 0.0) -> resources.UrgentRequest:
    if refusal := await find_overload_refusal(call):
        return refusal
    require_latest_request(call.scheduler.ledger, run := call.get_run())
    if body.nodes is None:
        call.scheduler.cancel_run(run, call.now_s)
    elif not call.find_receipt():  # After a restart, the same names can have other ranks.
        require_feature(call, "the release of single nodes")
        call.scheduler.release_nodes(run, body.nodes, call.now_s)
        call.save_receipt()
    await call.wait_until(run.owner, lambda: not (run.stopping_ranks or run.unconfirmed_names), wait)
    return _build_run(call, run, resources.UrgentRequest)


async def _cancel_job(call: Call) -> resources.Job:
    call.scheduler.cancel_run(run := call.get_run(), call.now_s)
    return _build_run(call, run, resources.Job)


async def _extend_urgent(
    call: Call, body: Extension, wait: Wait = EXTENSION_WAIT_S
) -> resources.UrgentRequest:
    run, is_admin = call.get_run(), call.principal.role == "admin"
    if call.find_receipt():  # Another call may have raised the walltime further, within its own limit.
        call.scheduler.extend_run(run, run.record.spec.walltime_s, call.now_s, is_admin=True)
    else:
        call.scheduler.extend_run(
            run, body.walltime_s, call.now_s, is_admin=is_admin, principal=call.principal
        )
        call.save_receipt()
    await call.leader.wait_for_commit()
    await call.wait_until(run.owner, lambda: not run.unconfirmed_names, wait)
    validate_extension(run)
    return _build_run(call, run, resources.UrgentRequest)


SUBMISSIONS = (_submit_job, _submit_job_script, _submit_pilot)  # They read `Call.store_usage_fraction`.
# `run_call` cannot measure the validation of their commands, because they suspend.
URGENT_COMMANDS = (_request_urgent, _request_urgent_script, _estimate_urgent)
LONG_LISTS = (_list_nodes, _list_pilots, _list_urgent, _list_jobs)  # They use `Call.collect_paced`.
