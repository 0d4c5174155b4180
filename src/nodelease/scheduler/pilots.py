"""Pilot allocations: their life from submission to end, and what each pilot is told."""

import hashlib
from collections.abc import Iterable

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
from nodelease.protocol.resources import PilotResize, PilotSpec
from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.incarnations import end_incarnation, set_lease_timer, start_incarnation
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.records import PilotRecord
from nodelease.scheduler.submissions import validate_node_count
from nodelease.scheduler.victims import compute_kill_time, select_victims

ACTIVE_STATES = ("queued", "starting", "running")
MIN_OPEN_DURATION_S = 30.0  # The process of a pilot without nodes stays this long after a client asks for it.
MAX_PREPARED_QUEUE_LENGTH = 8  # In a queue this short a pilot may start soon, so its process starts at once.
MAX_USER_IDLE_PROCESS_COUNT = 100  # Of pilots that are queued or have ended. Each takes about 35 MiB.
KEPT_START_CALL_COUNT = 8


def _validate_spec(ledger: Ledger, spec: PilotSpec) -> None:
    validate_name("name", spec.name)
    if spec.min_nodes > spec.nodes:
        raise InvalidInputError(f"min_nodes={spec.min_nodes} is greater than nodes={spec.nodes}")
    if spec.node_limit < spec.nodes:
        raise InvalidInputError(f"max_nodes={spec.max_nodes} is less than nodes={spec.nodes}")
    max_pilot_min_nodes = ledger.policy.max_pilot_min_nodes
    if max_pilot_min_nodes is not None and spec.min_nodes > max_pilot_min_nodes:
        raise InvalidInputError(f"min_nodes={spec.min_nodes} exceeds the site's {max_pilot_min_nodes=}")
    validate_node_count(ledger, spec.nodes, spec.labels)


def submit_pilot(ledger: Ledger, spec: PilotSpec, user: str, secret: bytes, call_id: str = "") -> Pilot:
    """Queue a pilot. One that has ended keeps its task queue; `secret` is used only by a new one.

    A retry has the same `call_id`, and returns the pilot as it is, even if it has ended meanwhile.
    """
    pilot = ledger.pilots.get(spec.name)
    if pilot is not None and pilot.record.is_deleted:
        raise UnavailableError(f"name={spec.name!r} belongs to a pilot that is being deleted; try again")
    if pilot is not None and pilot.record.user == user and call_id in pilot.record.start_call_ids:
        return pilot
    _validate_spec(ledger, spec)
    if pilot is None:
        queue_id = f"{spec.name}-{hashlib.sha256(secret).hexdigest()[:8]}"
        pilot = Pilot(spec.name, PilotRecord(user, queue_id, secret, spec, 0, "queued", needs_process=False))
        ledger.pilots[pilot.name] = ledger.owners[pilot.owner] = pilot
    elif pilot.record.user != user:
        raise ConflictError(f"name={spec.name!r} belongs to another user's pilot; use another name")
    elif pilot.record.state in ACTIVE_STATES:
        if pilot.record.spec != spec:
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
    record.spec, record.state, record.sequence = spec, "queued", ledger.issue_sequence()
    record.start_time_s = record.end_time_s = record.reason = None
    ledger.waiting[pilot.owner] = pilot
    ledger.mark_pilot(pilot)
    ledger.record_event("submitted", pilot.owner, detail=f"nodes={spec.nodes}")
    if len(ledger.waiting) <= MAX_PREPARED_QUEUE_LENGTH and _has_idle_process_quota(ledger, user):
        _require_process(ledger, pilot)
    return pilot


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
        pilot.record.needs_process = True
        ledger.mark_pilot(pilot)
    if pilot.record.incarnation_number == 0 or not ledger.has_timer(f"lease/{pilot.name}"):
        start_incarnation(ledger, pilot)


def recover_pilots(ledger: Ledger) -> None:
    for pilot in ledger.pilots.values():
        if pilot.record.state != "ended":
            _raise_lease_timeouts(ledger, pilot)
        if pilot.record.state == "queued":
            ledger.waiting[pilot.owner] = pilot
        elif pilot.record.state == "running":
            _track_running_pilot(ledger, pilot)
        if pilot.record.incarnation is not None:
            set_lease_timer(ledger, pilot)
        for node in list(pilot.nodes.values()):
            ledger.set_node_timer(node, pilot)


def _raise_lease_timeouts(ledger: Ledger, pilot: Pilot) -> None:
    """Cover this leader's timeouts too. None falls, because a lease of an earlier leader may still run."""
    own, record = ledger.timeouts.lease_timeouts, pilot.record
    longest = LeaseTimeouts(*map(max, astuple(own), astuple(record.lease_timeouts or own)))
    if longest != record.lease_timeouts:
        record.lease_timeouts = longest
        ledger.mark_pilot(pilot)


def start_pilot(ledger: Ledger, pilot: Pilot, nodes: list[Node], epoch: int) -> None:
    record = pilot.record
    record.state, record.start_time_s = "running", ledger.now_s
    record.end_time_s = ledger.now_s + record.spec.walltime_s
    _require_process(ledger, pilot)
    for node in nodes:
        ledger.grant_node(node, pilot, epoch, record.end_time_s)
    ledger.mark_pilot(pilot)
    _track_running_pilot(ledger, pilot)


def _track_running_pilot(ledger: Ledger, pilot: Pilot) -> None:
    ledger.running_pilots[pilot.name] = pilot
    ledger.set_timer(
        f"walltime/{pilot.owner}",
        pilot.record.end_time_s or 0.0,
        lambda: stop_pilot(ledger, pilot, "the walltime ended"),
    )


def stop_pilot(ledger: Ledger, pilot: Pilot, reason: str) -> None:
    """Revoke all of the pilot's nodes. It has ended once it has recorded their outcomes."""
    record = pilot.record
    if record.state not in ACTIVE_STATES:
        return
    record.state = "stopping" if record.needs_process else "ended"  # Without a process it has no attempt.
    record.reason, record.end_time_s = reason, ledger.now_s
    nodes = list(pilot.nodes.values())
    for node in nodes:
        ledger.fence_node(node, ledger.now_s + record.spec.notice_s, record.spec.signal_number)
    for node in list(pilot.home_nodes.values()):
        ledger.set_home(node, None)
    for offer in list(pilot.offers.values()):
        ledger.close_offer(offer)
    ledger.cancel_timer(f"walltime/{pilot.owner}")
    ledger.waiting.pop(pilot.owner, None)
    ledger.running_pilots.pop(pilot.name, None)
    ledger.mark_pilot(pilot)
    ledger.record_event("stopped", pilot.owner, nodes, detail=reason)


def resize_pilot(ledger: Ledger, pilot: Pilot, resize: PilotResize) -> None:
    """Change the pilot's bounds. It grows through offers, and nodes above its maximum are reclaimed."""
    record = pilot.record
    if record.state not in ACTIVE_STATES:
        raise ConflictError(f"pilot {pilot.name!r} is {record.state}; start it instead of resizing it")
    changes = {name: value for name, value in asdict(resize).items() if value is not None}
    if not changes:
        raise InvalidInputError("a resize needs at least one of nodes, min_nodes and max_nodes")
    spec = replace(record.spec, **changes)
    _validate_spec(ledger, spec)
    record.spec = spec
    pilot.next_offer_times_s.clear()
    for offer in list(pilot.offers.values()):
        ledger.close_offer(offer)
    ledger.mark_pilot(pilot)
    ledger.record_event("resized", pilot.owner, detail=", ".join(f"{k}={v}" for k, v in changes.items()))
    enforce_node_limit(ledger, pilot)


def enforce_node_limit(ledger: Ledger, pilot: Pilot) -> None:
    """Reclaim what the pilot holds above its maximum. Loans are firm, and end by themselves."""
    excess_count = pilot.count_kept_nodes() - pilot.record.spec.node_limit
    if excess_count > 0:
        nodes = pilot.list_kept_nodes()
        reclaim_cheapest_nodes(ledger, [(nodes, excess_count)], excess_count, "above max_nodes")


def reclaim_cheapest_nodes(
    ledger: Ledger, groups: list[tuple[list[Node], int]], count: int, reason: str
) -> list[Node]:
    now_s = ledger.now_s
    latest_s = now_s + ledger.policy.reclaim_grace_s
    selection = select_victims(groups, count, now_s, now_s, latest_s)
    reclaim_nodes(ledger, selection.nodes, selection.kill_time_s, latest_s, reason)
    return selection.nodes


def reclaim_nodes(
    ledger: Ledger, nodes: list[Node], kill_time_s: float, latest_kill_time_s: float, reason: str
) -> dict[Pilot, list[Node]]:
    """Reclaim those of `nodes` that pilots hold and that are not loans, and return them by pilot.

    A pilot's notice period postpones `kill_time_s`, up to `latest_kill_time_s`.
    """
    victims: dict[Pilot, list[Node]] = {}
    for node in nodes:
        if node.record.loan_id is None and (pilot := ledger.get_pilot_of(node)):
            victims.setdefault(pilot, []).append(node)
    for pilot, pilot_nodes in victims.items():
        time_s = compute_kill_time(ledger.now_s, kill_time_s, latest_kill_time_s, pilot.record.spec.notice_s)
        ledger.record_event("reclaimed", pilot.owner, pilot_nodes, detail=reason)
        for node in pilot_nodes:
            ledger.reclaim_node(node, pilot, time_s)
    return victims


def apply_renewal(ledger: Ledger, pilot: Pilot, renew: Renew) -> None:
    record = pilot.record
    pilot.renewed_time_s, pilot.accepts_deltas = ledger.now_s, renew.accepts_deltas
    set_lease_timer(ledger, pilot)
    node_sizes = ledger.node_sizes if ledger.policy.refuses_oversized_tasks else []
    ledger.send("pilot", pilot.name, LeaseRenewed(renew.clock_s, ledger.now_s, node_sizes))
    desired_node_count = min(renew.desired_node_count, record.spec.node_limit)
    if desired_node_count != pilot.desired_node_count:
        pilot.desired_node_count = desired_node_count
        ledger.request_plan()
    for cost in renew.costs:
        if node := pilot.nodes.get(cost.node):
            node.cost, node.notice_s = cost, record.spec.notice_s
    ledger.loss_meter.apply_losses(pilot.name, renew.losses)
    if renew.task_counts:
        # These figures are for display, so they are stored only with the record's next change.
        record.task_counts = renew.task_counts
        record.killed_slot_s, record.completed_slot_s = renew.killed_slot_s, renew.completed_slot_s
    if record.state == "stopping" and renew.is_settled:
        record.state = "ended"
        ledger.mark_pilot(pilot)
    is_unused = renew.is_idle and ledger.now_s - pilot.opened_time_s >= MIN_OPEN_DURATION_S
    if record.state in ("queued", "ended") and renew.is_settled and is_unused:
        record.needs_process, record.closed_time_s = False, ledger.now_s
        end_incarnation(ledger, pilot, f"the pilot is {record.state}, and no client calls it", is_dead=False)


def apply_release(ledger: Ledger, pilot: Pilot, release: Release) -> None:
    nodes = [
        node
        for name, epoch in release.nodes.items()
        if (node := pilot.nodes.get(name)) and node.record.epoch == epoch
    ]
    for node in nodes:
        ledger.fence_node(node, ledger.now_s)
    if nodes and release.reason != "drained":
        ledger.record_event("released", pilot.owner, nodes, detail=release.reason)


def derive_credential(pilot: Pilot, node: Node) -> bytes:
    text = f"{node.name}/{node.record.epoch}"
    return hashlib.blake2b(text.encode(), key=pilot.record.secret, digest_size=16).digest()


def build_allocation_update(ledger: Ledger, pilot: Pilot) -> Allocation | AllocationDelta:
    """Return what the pilot has not been sent yet."""
    base_version, pilot.sent_version = pilot.sent_version, (ledger.term, ledger.step)
    names, pilot.unsent_names = pilot.unsent_names, {}
    if base_version is None or not pilot.accepts_deltas:
        return build_allocation(ledger, pilot, pilot.nodes.values())
    allocation = build_allocation(ledger, pilot, [pilot.nodes[name] for name in names if name in pilot.nodes])
    return AllocationDelta(base_version, allocation, [name for name in names if name not in pilot.nodes])


def build_allocation(ledger: Ledger, pilot: Pilot, nodes: Iterable[Node]) -> Allocation:
    record = pilot.record
    phase: PilotPhase = "active"
    if record.state == "stopping" or record.state == "ended":
        phase = record.state
    grants = [
        NodeGrant(
            node.name,
            node.record.epoch,
            node.record.boot_id,
            derive_credential(pilot, node),
            node.record.description,
            node.record.end_time_s,
            node.record.loan_id is not None,
            node.record.reclaim_time_s,
            node.problem is None,
            node.record.drain_reason is not None,
            ledger.claims[node.record.claimant].start_time_s if node.record.claimant else 0.0,
        )
        for node in nodes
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
        ledger.is_contended,
        not record.predecessors,
        record.lease_timeouts,
    )
