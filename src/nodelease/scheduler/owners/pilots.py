"""Pilot allocations: their life from submission to end, and what each pilot is told."""

import hashlib
import math
from collections.abc import Callable, Iterable
from operator import attrgetter

from msgspec.structs import asdict, astuple, replace

from nodelease.protocol.allocation import (
    Allocation,
    AllocationDelta,
    LeaseRenewed,
    NodeGrant,
    Offer,
    PilotPhase,
    Release,
    Renew,
)
from nodelease.protocol.errors import ConflictError, InvalidInputError, UnavailableError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.message import LeaseTimeouts
from nodelease.protocol.resources import DEFAULT_NOTICE_S, PilotResize, PilotSpec, Principal
from nodelease.protocol.workers import SUCCESS_REASON
from nodelease.scheduler.accounting.budgets import require_budget, require_membership
from nodelease.scheduler.accounting.meters import close_meter, credit_killed_tasks, surrender_nodes
from nodelease.scheduler.entities import Node, Pilot, Run, split_nodes
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.incarnations import get_unobserved_time, set_lease_timer, start_incarnation
from nodelease.scheduler.owners.limits import (
    ACTIVE_STATES,
    check_larger_minimum,
    check_user_limits,
    select_releasable_nodes,
    validate_node_count,
    validate_notice,
)
from nodelease.scheduler.owners.run_ends import end_run
from nodelease.scheduler.ownership.states import Granted, Reclaiming
from nodelease.scheduler.ownership.transitions import (
    AssignRequest,
    apply_event,
    fence_nodes,
    grant_nodes,
    track_loans,
)
from nodelease.scheduler.records import PilotRecord

MIN_OPEN_DURATION_S = 30.0  # The process of a pilot without nodes stays this long after a client asks for it.
MAX_PREPARED_QUEUE_LENGTH = 8  # In a queue this short a pilot may start soon, so its process starts at once.
MAX_USER_IDLE_PROCESS_COUNT = 100  # Of pilots that are queued or have ended. Each takes about 35 MiB.
KEPT_START_CALL_COUNT = 8
UNOBSERVED_RENEWAL_COUNT = 3  # After a failover within this many intervals, no pilot's record is rewritten.


def _validate_spec(ledger: Ledger, spec: PilotSpec, user: str, *, is_admin: bool, is_urgent: bool) -> None:
    """An urgent request for more nodes than the cluster has is valid, and is refused."""
    validate_name("name", spec.name)
    if spec.min_nodes > spec.nodes:
        raise InvalidInputError(
            "$min_nodes is greater than $nodes", min_nodes=spec.min_nodes, nodes=spec.nodes
        )
    if spec.node_limit < spec.nodes:
        raise InvalidInputError("$max_nodes is less than $nodes", max_nodes=spec.max_nodes, nodes=spec.nodes)
    max_pilot_min_nodes = ledger.policy.max_pilot_min_nodes
    if max_pilot_min_nodes is not None and spec.min_nodes > max_pilot_min_nodes:
        raise InvalidInputError(
            f"$min_nodes exceeds the site's {max_pilot_min_nodes=}", min_nodes=spec.min_nodes
        )
    if not is_urgent:
        validate_node_count(ledger, spec)
    if not is_admin:
        check_user_limits(ledger, spec, user)


def submit_pilot(
    ledger: Ledger,
    spec: PilotSpec,
    user: str,
    secret: bytes,
    call_id: str,
    select_account: Callable[[], str],
    *,
    is_admin: bool,
    is_urgent: bool = False,
) -> Pilot:
    """Queue a pilot. One that has ended keeps its task queue; `secret` is used only by a new one.

    A retry has the same `call_id`, and returns the pilot as it is, even if it has ended meanwhile.
    With `is_urgent` it bypasses the queue, and the caller adds the request that starts it.
    """
    pilot = ledger.pilots.get(spec.name)
    if pilot is not None and pilot.record.is_deleted:
        raise UnavailableError(f"name={spec.name!r} belongs to a pilot that is being deleted; try again")
    if pilot is not None and pilot.record.user == user and call_id in pilot.record.start_call_ids:
        return pilot
    _validate_spec(ledger, spec, user, is_admin=is_admin, is_urgent=is_urgent)
    if spec.notice_s > DEFAULT_NOTICE_S:
        validate_notice(spec)
    account = "" if pilot and pilot.record.state in ACTIVE_STATES else select_account()
    if pilot is None:
        queue_id = f"{spec.name}-{hashlib.sha256(secret).hexdigest()[:8]}"
        pilot = Pilot(spec.name, PilotRecord(user, queue_id, secret, spec, 0, "queued", needs_process=False))
        ledger.pilots[pilot.name] = ledger.owners[pilot.owner] = pilot
        ledger.pilot_counts[user] += 1
    elif pilot.record.user != user:
        raise ConflictError(f"name={spec.name!r} belongs to another user's pilot; use another name")
    elif pilot.record.state in ACTIVE_STATES:
        if not is_same_start(pilot, spec):
            raise ConflictError(
                f"name={spec.name!r} is already {pilot.record.state} with other parameters; "
                "resize or stop that pilot, or use another name"
            )
        _record_start_call(ledger, pilot, call_id)
        return pilot
    _record_start_call(ledger, pilot, call_id)
    record = pilot.record
    if record.state != "stopping":  # No attempt runs under an earlier lease.
        record.lease_timeouts = ledger.timeouts.lease_timeouts
    record.account = account
    record.spec, record.state, record.sequence = (
        replace(spec, account=None),  # Clients and pilots of 0.5.0 decode it.
        "starting" if is_urgent else "queued",
        ledger.issue_sequence(),
    )
    record.start_time_s = record.end_time_s = record.reason = record.due_time_s = None
    record.is_restricted, record.is_urgent, pilot.seal = not is_admin, is_urgent, None
    ledger.planned_entries.pop(pilot.owner, None)
    if not is_urgent:
        ledger.waiting[pilot.owner] = pilot
    ledger.mark_pilot(pilot)
    ledger.record_event("submitted", pilot.owner, detail=f"nodes={spec.nodes}")
    if is_urgent or (
        len(ledger.waiting) <= MAX_PREPARED_QUEUE_LENGTH and _has_idle_process_quota(ledger, user)
    ):
        _require_process(ledger, pilot)
    return pilot


def is_same_start(pilot: Pilot, spec: PilotSpec) -> bool:
    return pilot.record.spec == replace(spec, account=None) and spec.account in (None, pilot.record.account)


def _record_start_call(ledger: Ledger, pilot: Pilot, call_id: str) -> None:
    if call_id:
        pilot.record.start_call_ids = [*pilot.record.start_call_ids, call_id][-KEPT_START_CALL_COUNT:]
        ledger.save(pilot.record)


def _has_idle_process_quota(ledger: Ledger, user: str) -> bool:
    records = (pilot.record for pilot in ledger.pilots.values())
    process_count = sum(
        r.needs_process and r.user == user and r.state in ("queued", "ended") for r in records
    )
    return process_count < MAX_USER_IDLE_PROCESS_COUNT


def open_pilot(ledger: Ledger, pilot: Pilot) -> None:
    """Make sure that a process serves the pilot's task queue, for a client."""
    if not pilot.record.needs_process and not _has_idle_process_quota(ledger, pilot.record.user):
        raise UnavailableError(
            f"user {pilot.record.user!r} has {MAX_USER_IDLE_PROCESS_COUNT=} processes of queued or ended "
            "pilots; each exits about a minute after its last call, so try again then"
        )
    _require_process(ledger, pilot)


def _require_process(ledger: Ledger, pilot: Pilot) -> None:
    pilot.opened_time_s = ledger.now_s
    if not pilot.record.needs_process:
        pilot.record.needs_process, pilot.record.has_final_counts = True, False
        ledger.mark_pilot(pilot)
    if pilot.record.incarnation_number == 0 or f"lease/{pilot.name}" not in ledger.timers:
        start_incarnation(ledger, pilot)


def recover_pilots(ledger: Ledger) -> None:
    for pilot in ledger.pilots.values():
        if pilot.record.state != "ended":
            _raise_lease_timeouts(ledger, pilot)
        if pilot.record.state == "queued":
            ledger.waiting[pilot.owner] = pilot
        elif pilot.record.state == "running":
            pilot.has_unknown_costs = bool(pilot.nodes)
            _track_running_pilot(ledger, pilot)
        if pilot.record.incarnation is not None:
            set_lease_timer(ledger, pilot)
        for nodes in split_nodes(list(pilot.loaned_nodes.values()), attrgetter("state")):
            if isinstance(nodes[0].state, Granted):
                track_loans(ledger, nodes, nodes[0].state)
    due_time_s = (
        ledger.leaderless_period_s[0] + UNOBSERVED_RENEWAL_COUNT * ledger.timeouts.pilot_renewal_interval_s
    )
    ledger.timers.set("unobserved", due_time_s, lambda: _store_unobserved_times(ledger))


def _store_unobserved_times(ledger: Ledger) -> None:
    """Otherwise the next leader would count the downtime before this term as the tasks' work."""
    for pilot in ledger.running_pilots.values():
        if pilot.record.unobserved_since_s is None and pilot.reported_time_s < ledger.leaderless_period_s[1]:
            pilot.record.unobserved_since_s = ledger.leaderless_period_s[0]
            ledger.save(pilot.record)


def _raise_lease_timeouts(ledger: Ledger, pilot: Pilot) -> None:
    """Raise `lease_timeouts` to this leader's. They never decrease: an earlier lease may still run."""
    own, record = ledger.timeouts.lease_timeouts, pilot.record
    longest = LeaseTimeouts(*map(max, astuple(own), astuple(record.lease_timeouts or own)))
    if longest != record.lease_timeouts:
        record.lease_timeouts = longest
        ledger.mark_pilot(pilot)


def start_pilot(
    ledger: Ledger, pilot: Pilot, nodes: list[Node], epoch: int, request: str | None = None
) -> None:
    record = pilot.record
    record.state, record.start_time_s = "running", ledger.now_s
    record.end_time_s = ledger.now_s + record.spec.walltime_s
    _require_process(ledger, pilot)
    grant_nodes(ledger, nodes, pilot, epoch, record.end_time_s, request=request)
    ledger.mark_pilot(pilot)
    _track_running_pilot(ledger, pilot)


def _track_running_pilot(ledger: Ledger, pilot: Pilot) -> None:
    ledger.running_pilots[pilot.name] = pilot
    ledger.timers.set(
        f"walltime/{pilot.owner}",
        pilot.record.end_time_s or 0.0,
        lambda: stop_pilot(ledger, pilot, "the walltime ended"),
    )


def stop_pilot(ledger: Ledger, pilot: Pilot, reason: str) -> None:
    """Revoke all of the pilot's nodes. It has ended once it has recorded their outcomes."""
    record = pilot.record
    if record.state not in ACTIVE_STATES:
        return
    charge = close_meter(ledger, pilot)
    record.state = "stopping" if record.needs_process else "ended"  # Without a process it has no attempt.
    record.reason, record.end_time_s = reason, ledger.now_s
    pilot.stop_version = (ledger.term, ledger.step)
    nodes = list(pilot.nodes.values())
    with surrender_nodes(ledger, pilot, nodes):
        fence_nodes(ledger, nodes, ledger.now_s + record.spec.notice_s, record.spec.signal_number)
    ledger.set_preferred_pilot(pilot.preferred_nodes, None)
    for offer in list(pilot.offers.values()):
        ledger.close_offer(offer)
    ledger.timers.cancel(f"walltime/{pilot.owner}")
    ledger.waiting.pop(pilot.owner, None)
    ledger.running_pilots.pop(pilot.name, None)
    ledger.mark_pilot(pilot)
    ledger.record_event("stopped", pilot.owner, nodes, detail=reason, charge=charge)
    for run in list(pilot.requests.values()):
        end_run(ledger, run, "succeeded" if run.record.nodes else "cancelled", f"{pilot.owner}: {reason}")


def resize_pilot(ledger: Ledger, pilot: Pilot, resize: PilotResize, principal: Principal) -> None:
    """Change the pilot's bounds. It grows through offers, and nodes above its maximum are reclaimed."""
    is_admin = principal.role == "admin"
    spec = validate_resize(ledger, pilot, resize, is_admin=is_admin)
    check_larger_minimum(ledger, pilot, spec.min_nodes, is_admin=is_admin)
    if is_enlargement(pilot, resize):
        require_membership(ledger, pilot.record.account, principal)
        require_budget(ledger, pilot.record.account)
    pilot.record.is_restricted = not is_admin
    apply_resize(ledger, pilot, resize)


def is_enlargement(pilot: Pilot, resize: PilotResize) -> bool:
    spec = replace(pilot.record.spec, **_list_changes(resize))
    return spec.nodes > pilot.record.spec.nodes or spec.node_limit > pilot.record.spec.node_limit


def _list_changes(resize: PilotResize) -> dict[str, int]:
    return {name: value for name, value in asdict(resize).items() if value is not None}


def validate_resize(
    ledger: Ledger, pilot: Pilot, resize: PilotResize, request: Run | None = None, *, is_admin: bool = False
) -> PilotSpec:
    """Return the spec after `resize`, which the urgent `request` may ask for."""
    record = pilot.record
    if record.state not in ACTIVE_STATES:
        raise ConflictError(f"pilot {pilot.name!r} is {record.state}; start it instead of resizing it")
    if pending := pilot.find_unanswered_request(ledger.now_s):
        raise ConflictError(
            f"pilot {pilot.name!r} waits for the answer to {pending.owner}; resize it afterwards"
        )
    if not (changes := _list_changes(resize)):
        raise InvalidInputError("a resize needs at least one of nodes, min_nodes and max_nodes")
    spec = replace(record.spec, **changes)
    # The walltime and the priority do not change, so they may exceed the limits for users.
    # So may a `min_nodes` that does not rise: the cluster can have shrunk since the pilot's start.
    is_exempt = is_admin or spec.min_nodes <= record.spec.min_nodes
    checked_spec = replace(spec, walltime_s=1.0, priority=0)
    _validate_spec(ledger, checked_spec, record.user, is_admin=is_exempt, is_urgent=request is not None)
    return spec


def sort_by_waste(ledger: Ledger, nodes: Iterable[Node]) -> list[Node]:
    """Return a pilot's `nodes` with the unusable ones first, and then by the work that a kill would lose."""
    now_s = ledger.now_s
    return sorted(
        nodes,
        key=lambda n: (n.is_usable, n.cost.estimate_waste(now_s, now_s, 0.0) if n.cost else 0.0, n.name),
    )


def make_reclaimable(ledger: Ledger, pilot: Pilot, nodes: list[Node]) -> None:
    """`nodes` are urgent nodes of `pilot`."""
    ledger.set_preferred_pilot(nodes, None)
    apply_event(ledger, nodes, AssignRequest(None))
    ledger.record_event("granted", pilot.owner, nodes, detail="no longer urgent")


def apply_resize(ledger: Ledger, pilot: Pilot, resize: PilotResize) -> None:
    """Urgent nodes above its new `nodes` become ordinary ones, which can be reclaimed."""
    changes = _list_changes(resize)
    spec = pilot.record.spec = replace(pilot.record.spec, **changes)
    if (surplus_count := pilot.urgent_node_count - spec.nodes) > 0:
        nodes = sort_by_waste(ledger, (n for n in pilot.nodes.values() if n.state.request))[:surplus_count]
        make_reclaimable(ledger, pilot, nodes)
    pilot.next_offer_times_s.clear()
    pilot.declined_kinds.clear()
    for offer in list(pilot.offers.values()):
        ledger.close_offer(offer)
    ledger.mark_pilot(pilot)
    ledger.record_event("resized", pilot.owner, detail=", ".join(f"{k}={v}" for k, v in changes.items()))
    ledger.request_plan(f"{pilot.owner} was resized")


def fence_pilot_nodes(
    ledger: Ledger, pilot: Pilot, nodes: list[Node], kill_time_s: float, *, is_lost: bool = False
) -> None:
    """If an urgent request or a failure takes the pilot below its `nodes`, it gets those nodes back first."""
    spec, remaining_count, needed_nodes = pilot.record.spec, pilot.regular_node_count, []
    service_end_s = ledger.now_s + ledger.timeouts.return_margin_s
    surrendered_nodes = [] if is_lost else nodes[: max(0, remaining_count - spec.node_limit)]
    for group in split_nodes([node for node in nodes if node.state.loan is None], attrgetter("demand_id")):
        if request := ledger.runs.get(group[0].demand_id or ""):
            ledger.loss_meter.expect_losses(group, request)
        if is_lost or (request is not None and request.record.urgent is not None):
            surplus_count = max(0, remaining_count - spec.nodes)
            needed_nodes += [
                node
                for node in group[surplus_count:]
                if node.drain is None and node.maintenance_time_s > service_end_s
            ]
        remaining_count -= len(group)
    with surrender_nodes(ledger, pilot, surrendered_nodes):
        fence_nodes(ledger, nodes, kill_time_s, spec.signal_number)
    ledger.set_preferred_pilot(needed_nodes, pilot)


def _apply_demand(ledger: Ledger, pilot: Pilot, renew: Renew) -> None:
    node_limit, sizes = pilot.record.spec.node_limit, frozenset(renew.required_sizes)
    previous_count, node_count = (
        min(pilot.desired_node_count, node_limit),
        min(renew.desired_node_count, node_limit),
    )
    backlog_time_s = min(pilot.backlog_time_s, ledger.now_s) if node_count > len(pilot.nodes) else math.inf
    if node_count > previous_count or sizes != pilot.required_sizes:
        pilot.declined_kinds.clear()
    if (node_count, sizes, backlog_time_s) != (previous_count, pilot.required_sizes, pilot.backlog_time_s):
        ledger.request_queue_plan()
    window_time_s = -math.inf if renew.unfit_window_time_s is None else renew.unfit_window_time_s
    if window_time_s != pilot.unfit_window_time_s:
        pilot.unfit_window_time_s = window_time_s
        ledger.request_queue_plan()
    pilot.desired_node_count, pilot.required_sizes = renew.desired_node_count, sizes
    pilot.backlog_time_s = backlog_time_s


def apply_renewal(ledger: Ledger, pilot: Pilot, renew: Renew) -> None:
    record = pilot.record
    pilot.renewed_time_s, pilot.accepts_deltas = ledger.now_s, renew.accepts_deltas
    set_lease_timer(ledger, pilot)
    node_sizes = ledger.node_sizes if ledger.policy.refuses_oversized_tasks else []
    renewal = LeaseRenewed(renew.clock_s, ledger.now_s, node_sizes, ledger.pilot_counts[record.user])
    ledger.send("pilot", pilot.name, renewal)
    _apply_demand(ledger, pilot, renew)
    for cost in renew.costs:
        if node := pilot.nodes.get(cost.node):
            node.cost = cost
            ledger.availability.update_cost(node)
    if renew.costs and pilot.has_unknown_costs:
        pilot.has_unknown_costs = False
        ledger.request_plan()
    if not ledger.demands["urgent"]:
        ledger.availability.refresh()  # Now, so that no urgent request waits for it.
    ledger.loss_meter.apply_losses(pilot.name, renew.losses)
    if renew.task_counts:
        pilot.reported_time_s = ledger.now_s
        if record.unobserved_since_s is not None:
            record.unobserved_since_s = None
            ledger.save(record)
        # These figures are for display, so they are stored only with the record's next change.
        record.task_counts, record.wait_reason = renew.task_counts, renew.wait_reason
        record.killed_slot_s, record.completed_slot_s = renew.killed_slot_s, renew.completed_slot_s
        record.reclaimed_slot_s = renew.killed_slot_s - renew.preempted_slot_s
        credit_killed_tasks(ledger, pilot, renew.losses)
        record.worker_slot_s, record.killed_worker_count = renew.worker_slot_s, renew.killed_worker_count
    # A delayed renewal can be from before a restart of the pilot. An earlier term may have had its stop.
    stop_version = max(pilot.stop_version, (ledger.term, 0))
    is_current = renew.allocation_version is None or renew.allocation_version >= stop_version
    if record.state == "stopping" and renew.is_settled and is_current:
        record.state = "ended"
        ledger.mark_pilot(pilot)
    elif record.state == "running" and renew.has_succeeded and is_current:
        stop_pilot(ledger, pilot, SUCCESS_REASON)


def apply_release(ledger: Ledger, pilot: Pilot, release: Release) -> list[Node]:
    """Return the nodes that the pilot still had."""
    nodes = [
        node
        for name, epoch in release.nodes.items()
        if (node := pilot.nodes.get(name)) and node.state.epoch == epoch
    ]
    if release.reason == "idle":  # The pilot repeats its release of a withheld node, or uses the node again.
        nodes = select_releasable_nodes(ledger, pilot, [node for node in nodes if not node.state.request])
    fence_pilot_nodes(ledger, pilot, nodes, ledger.now_s, is_lost=release.reason == "unreachable")
    if nodes and release.reason != "drained":
        ledger.record_event("released", pilot.owner, nodes, detail=release.reason)
        ledger.request_plan(f"{pilot.owner} has released nodes")
    return nodes


def derive_credential(pilot: Pilot, node: Node) -> bytes:
    text = f"{node.name}/{node.state.epoch}"
    return hashlib.blake2b(text.encode(), key=pilot.record.secret, digest_size=16).digest()


def build_allocation_update(ledger: Ledger, pilot: Pilot) -> Allocation | AllocationDelta:
    """Return what the pilot has not been sent yet."""
    base_version, pilot.sent_version = pilot.sent_version, (ledger.term, ledger.step)
    names, pilot.unsent_names = pilot.unsent_names, {}
    if base_version is None or not pilot.accepts_deltas:
        return build_allocation(ledger, pilot, pilot.nodes.values())
    allocation = build_allocation(ledger, pilot, [pilot.nodes[name] for name in names if name in pilot.nodes])
    return AllocationDelta(base_version, allocation, [name for name in names if name not in pilot.nodes])


def _build_grant(ledger: Ledger, pilot: Pilot, node: Node, state: Granted) -> NodeGrant:
    credential = derive_credential(pilot, node)
    grant = (
        node.name,
        state.epoch,
        node.granted_boot_id,
        credential,
        node.description,
        state.end_time_s,
        state.loan is not None,
    )
    is_reachable, is_drained = node.quarantine is None, node.drain is not None
    has_maintenance = bool(node.windows) and node.maintenance_time_s <= state.end_time_s
    if not isinstance(state, Reclaiming):
        is_urgent = node.state.request is not None
        return NodeGrant(*grant, None, is_reachable, is_drained, 0.0, is_urgent, has_maintenance)
    assignment = ledger.handoffs[state.cause].assignment
    needed_time_s = assignment.start_time_s if assignment else state.kill_time_s
    return NodeGrant(
        *grant, state.kill_time_s, is_reachable, is_drained, needed_time_s, False, has_maintenance
    )


def build_allocation(ledger: Ledger, pilot: Pilot, nodes: Iterable[Node]) -> Allocation:
    record = pilot.record
    phase: PilotPhase = "active"
    if record.state == "stopping" or record.state == "ended":
        phase = record.state
    grants = [
        _build_grant(ledger, pilot, node, node.state) for node in nodes if isinstance(node.state, Granted)
    ]
    offers = [
        Offer(offer.id, offer.kind, list(offer.nodes), offer.expiry_time_s, offer.return_time_s)
        for offer in pilot.offers.values()
        if offer.nodes
    ]
    return Allocation(
        (ledger.term, ledger.step),
        ledger.now_s,
        phase,
        record.queue_id,
        record.user,
        record.spec,
        grants,
        offers,
        ledger.plan is not None and pilot in ledger.plan.releasing_pilots,
        not record.predecessors,
        record.lease_timeouts,
        seal_id=pilot.seal.id if pilot.seal else 0,
        unobserved_period_s=(get_unobserved_time(ledger, pilot), ledger.now_s),
        awaits_attachment=pilot.find_unanswered_request(ledger.now_s) is not None,
    )
