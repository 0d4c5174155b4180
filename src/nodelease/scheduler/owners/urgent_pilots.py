"""An urgent request whose grant goes to a pilot, which it starts or resizes.

It is a run without ranks. Its `nodes` are those of the pilot that are firm, and it is open while it has any.
The grant of a resize continues the pilot's previous request. journal/urgent-pilots.md has the alternatives.
"""

import hashlib
from collections import Counter
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from nodelease.protocol.allocation import Renew
from nodelease.protocol.errors import ConflictError
from nodelease.protocol.host_lists import get_sort_key
from nodelease.protocol.message import Command
from nodelease.protocol.resources import PilotResize, PilotSpec, UrgentPilotSpec, UrgentResize, UrgentSpec
from nodelease.scheduler.accounting.meters import surrender_nodes
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners import pilots
from nodelease.scheduler.owners.limits import ACTIVE_STATES, check_user_limits
from nodelease.scheduler.owners.run_ends import end_run
from nodelease.scheduler.owners.submissions import add_run, create_urgent_run
from nodelease.scheduler.owners.supervision import record_step
from nodelease.scheduler.ownership.transitions import AssignRequest, apply_event, grant_nodes
from nodelease.scheduler.planning.plan import create_schedule
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.records import PilotRequest

MIN_DURATION_S = 0.001  # The walltime and the deadline of a resize whose pilot has no time left.
# The fields of a pilot that also describe its request. Its notice and its signal concern only its tasks.
_INHERITED_FIELDS = sorted(
    (set(PilotSpec.__struct_fields__) & set(UrgentSpec.__struct_fields__))
    - {"nodes", "min_nodes", "walltime_s", "priority", "signal_number", "notice_s", "signal_target"}
)


def find_resized_pilot(ledger: Ledger, body: UrgentPilotSpec | UrgentResize) -> Pilot | None:
    """The pilot of a resize exists. A repeated start of a running pilot is a resize to its `nodes`."""
    pilot = ledger.pilots.get(body.name)
    return pilot if pilot and (isinstance(body, UrgentResize) or pilot.record.state == "running") else None


def create_request_spec(ledger: Ledger, body: UrgentPilotSpec | UrgentResize) -> UrgentSpec:
    """The command only names the request in lists.

    A resize has at most half of the time in which its pilot can still start tasks. Later it would be futile.
    """
    spec = body if isinstance(body, UrgentPilotSpec) else ledger.pilots[body.name].record.spec
    verb, min_nodes = ("start", spec.min_nodes or None) if spec is body else ("resize", None)
    deadline_s, walltime_s = body.deadline_s, spec.walltime_s
    if pilot := find_resized_pilot(ledger, body):
        walltime_s = max((pilot.record.end_time_s or 0.0) - ledger.now_s, MIN_DURATION_S)
        deadline_s = min(deadline_s, max((walltime_s - spec.get_end_notice_s()) / 2, MIN_DURATION_S))
    return UrgentSpec(
        id=body.id,
        nodes=body.nodes,
        min_nodes=min_nodes,
        walltime_s=walltime_s,
        command=Command(("pilot", verb, body.name)),
        priority=body.priority,
        deadline_s=deadline_s,
        grace_s=body.grace_s,
        sent_cluster_time_s=body.sent_cluster_time_s,
        **{name: getattr(spec, name) for name in _INHERITED_FIELDS},
    )


def create_request(
    ledger: Ledger, body: UrgentPilotSpec | UrgentResize, user: str, clock_id: int | None
) -> Run:
    """Return the run of `body`, which is not yet in the ledger."""
    run = create_urgent_run(ledger, create_request_spec(ledger, body), user, clock_id)
    assert run.record.urgent is not None
    pilot = find_resized_pilot(ledger, body)
    nodes = pilot.nodes.values() if pilot and not ledger.is_recovering else ()
    lost_names = [node.name for node in nodes if node.state.request and node.quarantine]
    run.record.urgent.pilot = PilotRequest(body.name, body.max_nodes, lost_names)
    content = replace(body, deadline_s=1.0, grace_s=None, sent_cluster_time_s=None)
    encoded_content = msgspec.msgpack.encode((type(body).__name__, content), order="sorted")
    run.record.content_digest = hashlib.blake2b(encoded_content, digest_size=12).digest()
    return run


def _create_pilot_spec(body: UrgentPilotSpec) -> PilotSpec:
    """`min_nodes` belongs to the request, because all nodes that it grants are firm."""
    spec = PilotSpec(**{name: getattr(body, name) for name in PilotSpec.__struct_fields__})
    return replace(spec, min_nodes=0)


def find_same_start(ledger: Ledger, body: UrgentPilotSpec | UrgentResize, user: str) -> Run | None:
    """Return the unanswered request that equals the start `body`. Raise if another pilot has its name."""
    pilot = ledger.pilots.get(body.name)
    if isinstance(body, UrgentResize) or not pilot or pilot.record.state not in ACTIVE_STATES:
        return None
    if pilot.record.user != user:
        raise ConflictError(f"name={body.name!r} belongs to another user's pilot; use another name")
    if pilots.is_same_start(pilot, _create_pilot_spec(body)):
        run = pilot.find_unanswered_request(ledger.now_s)
        spec = run.record.urgent.spec if run and run.record.urgent else None
        if spec and (spec.nodes, spec.min_nodes or 0) == (body.nodes, body.min_nodes):
            return run
        if pilot.record.state == "running":
            return None
    raise ConflictError(
        f"name={body.name!r} is already {pilot.record.state} with other parameters; "
        "resize that pilot with a deadline, stop it, or use another name"
    )


def count_added_nodes(ledger: Ledger, body: UrgentPilotSpec | UrgentResize) -> int:
    """Return the nodes by which `body` raises the use of its user's urgent quota."""
    pilot = find_resized_pilot(ledger, body)
    return max(0, body.nodes - (pilot.urgent_node_count if pilot else 0))


def add_request(
    ledger: Ledger,
    run: Run,
    body: UrgentPilotSpec | UrgentResize,
    secret: bytes,
    spare_victims: Callable[[Ledger, list[Node]], None],
    *,
    is_admin: bool,
) -> None:
    """A new pilot's process starts during the handoff. `spare_victims` gets the nodes that a pilot keeps."""
    if (pilot := find_resized_pilot(ledger, body)) is None:
        assert isinstance(body, UrgentPilotSpec)
        spec, user = _create_pilot_spec(body), run.record.user
        pilot = pilots.submit_pilot(
            ledger, spec, user, secret, "", lambda: run.record.account, is_admin=is_admin, is_urgent=True
        )
    else:
        if not is_admin:  # Also if it adds no node to the quota: it may replace lost ones.
            check_user_limits(ledger, replace(run.record.spec, walltime_s=MIN_DURATION_S), run.record.user)
        if pilot.record.state != "running":
            raise ConflictError(f"pilot {pilot.name!r} is {pilot.record.state}; a deadline needs it running")
        pilots.validate_resize(ledger, pilot, PilotResize(nodes=body.nodes, max_nodes=body.max_nodes), run)
    run.pilot, pilot.requests[run.owner] = pilot, run
    add_run(ledger, run)
    if run.missing_node_count and pilot.nodes:
        own_nodes = _select_own_nodes(ledger, run, pilot)
        spare_victims(ledger, own_nodes)
        apply_event(ledger, own_nodes, AssignRequest(run.owner))
    urgent = run.record.urgent
    assert urgent is not None
    min_node_count = (urgent.spec.min_nodes or body.nodes) - run.kept_node_count
    if min_node_count > 0 and urgent.spec.min_nodes:  # That of its demand, which is for the missing nodes.
        urgent.spec = replace(urgent.spec, min_nodes=min_node_count)
        ledger.mark_run(run)
    elif min_node_count <= 0:
        commit_request(ledger, run, pilot, [], 0)


def _select_own_nodes(ledger: Ledger, run: Run, pilot: Pilot) -> list[Node]:
    """Return the nodes that the pilot can keep. Otherwise its request would kill its tasks for them."""
    schedule = create_schedule(ledger, Scope.URGENT, end_time_s=pilot.end_time_s)
    timeline, demand = schedule.timeline, ledger.demands["urgent"][run.owner]
    if booking := schedule.bookings.get(demand):
        timeline.remove_booking(booking)
    pools = timeline.list_pools(demand, ledger.now_s)
    with schedule.lift_reservations(demand):
        quotas = Counter(timeline.count_by_pool(pools, ledger.now_s, pilot.end_time_s))
    own_nodes = ledger.availability.get_reclaimable_nodes(pilot.owner)
    quotas += Counter(own_nodes.count_by_pool(timeline.partition)) - Counter(timeline.get_allowance(pilot))
    nodes = []
    for node in reversed(pilots.sort_by_waste(ledger, own_nodes)):
        pool = schedule.claims.get_pool(node)
        is_suitable = pool in pools and node.maintenance_time_s >= pilot.end_time_s
        is_available = node.drain is None and node.demand_id not in ledger.demands["urgent"]
        if is_available and is_suitable and quotas[pool] > 0:
            quotas[pool] -= 1
            nodes.append(node)
    return nodes[: run.missing_node_count]


def commit_request(ledger: Ledger, run: Run, pilot: Pilot, nodes: list[Node], epoch: int) -> None:
    """Grant the clean `nodes`. The caller records their event."""
    record, urgent = run.record, run.record.urgent
    assert urgent is not None and urgent.pilot is not None
    for previous in [other for other in pilot.requests.values() if other is not run]:
        apply_event(ledger, list(previous.nodes.values()), AssignRequest(run.owner))
        end_run(ledger, previous, "succeeded", f"{run.owner} has resized {pilot.owner}")
    if run.nodes:
        ledger.record_event("granted", run.owner, run.nodes.values(), detail=f"{pilot.owner} keeps them")
    if pilot.record.state == "running":
        grant_nodes(ledger, nodes, pilot, epoch, pilot.end_time_s, request=run.owner)
        # Before the resize, which could choose other nodes as its surplus.
        if lost_nodes := [n for n in map(run.nodes.get, urgent.pilot.lost_nodes) if n and n.quarantine]:
            pilots.make_reclaimable(ledger, pilot, lost_nodes)
        pilots.apply_resize(
            ledger, pilot, PilotResize(nodes=record.spec.nodes, max_nodes=urgent.pilot.max_nodes)
        )
    else:
        pilots.start_pilot(ledger, pilot, nodes, epoch, run.owner)
    record.state, record.start_time_s, record.end_time_s = "running", ledger.now_s, pilot.end_time_s
    record.nodes, urgent.secured_node_count = sorted(run.nodes, key=get_sort_key), len(run.nodes)
    urgent.pilot.version = (ledger.term, ledger.step)
    ledger.accounting.changed_owners |= dict.fromkeys((run.owner, pilot.owner))
    record_step(ledger, run, "committed")
    ledger.mark_run(run)


def confirm_start(ledger: Ledger, pilot: Pilot, renew: Renew) -> list[Node]:
    """Grant the request once its pilot is attached to each node that is not lost. Return the awaited ones."""
    run = pilot.find_unanswered_request(ledger.now_s)
    request = run.record.urgent.pilot if run and run.record.urgent else None
    if not (run and request and request.version and request.version <= (renew.allocation_version or (0, 0))):
        return []
    nodes = [run.nodes[name] for name in dict.fromkeys(renew.unattached_nodes) if name in run.nodes]
    if awaited_nodes := [node for node in nodes if node.quarantine is None]:
        return awaited_nodes
    may_be_attaching = bool(nodes) and ledger.is_recovering  # An agent may not have reached this leader yet.
    if len(nodes) < len(run.nodes) and not may_be_attaching and not ledger.is_deadline_unknown(run):
        record_step(ledger, run, "started")
        ledger.mark_run(run)
        ledger.mark_pilot(pilot)
    return []


def require_latest_request(ledger: Ledger, run: Run) -> None:
    """Raise if a resize has continued `run`, whose release would then give back nothing."""
    record = run.record
    request = record.urgent.pilot if record.urgent and not run.pilot else None
    pilot = ledger.pilots.get(request.name) if request else None
    if pilot is None or (record.start_time_s or 0.0) < (pilot.record.start_time_s or 0.0):
        return
    for other in pilot.requests.values():
        if other.record.nodes and not other.nodes.keys().isdisjoint(record.nodes):
            raise ConflictError(
                f"{other.owner} has resized {pilot.owner} since {run.owner}, and has its nodes; "
                f"release {other.record.spec.id} instead"
            )


def release_nodes(
    ledger: Ledger, run: Run, pilot: Pilot, nodes: list[Node], *, is_whole: bool = False
) -> None:
    """Shrink the pilot by `nodes` of the granted `run`. It stops if it has no other node.

    `is_whole` means that the user has named no node. That also stops a pilot that has only grown beyond them.
    """
    spec, reason = pilot.record.spec, f"{run.owner} was released"
    is_complete = len(nodes) == len(run.nodes)
    if is_complete and (len(nodes) == len(pilot.nodes) or (is_whole and len(nodes) >= spec.nodes)):
        pilots.stop_pilot(ledger, pilot, reason)
    elif nodes:
        with surrender_nodes(ledger, pilot, nodes):
            pilots.fence_pilot_nodes(ledger, pilot, nodes, ledger.now_s + spec.notice_s)
        ledger.record_event("released", run.owner, nodes, detail="by a user")
        count = max(1, spec.nodes - len(nodes))
        pilots.apply_resize(ledger, pilot, PilotResize(nodes=count, min_nodes=min(spec.min_nodes, count)))


def conclude_requests(ledger: Ledger) -> None:
    """End each request that has no node left, and each pilot whose start was not granted."""
    for pilot in [each for each in ledger.outbox.pilots if each.requests or each.record.is_urgent]:
        for run in [run for run in pilot.requests.values() if run.record.nodes and not run.nodes]:
            # The agents end their grants slightly before the pilot's own timer.
            is_over = ledger.now_s >= pilot.end_time_s - ledger.timeouts.return_margin_s
            cause = "the walltime ended" if is_over else "it has none of its nodes left"
            end_run(ledger, run, "succeeded", f"{pilot.owner}: {cause}")
        if pilot.record.is_urgent and pilot.record.state == "starting" and not pilot.requests:
            pilots.stop_pilot(ledger, pilot, pilot.record.reason or "")
