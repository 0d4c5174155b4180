"""What one user may hold, and the checks that a change of a running owner breaks no booking."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from nodelease.protocol.errors import ConflictError, ForbiddenError, InvalidInputError, RefusedError
from nodelease.protocol.resources import JobSpec, PilotSpec, Principal, RunSpec, UrgentSpec
from nodelease.scheduler.batch_pool.demand import count_obtainable_nodes, get_node_kind
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.admission import UrgentSchedule
from nodelease.scheduler.planning.bookings import distribute_nodes
from nodelease.scheduler.planning.demands import ANY_NODE, Demand, count_firm_nodes, create_constraints
from nodelease.scheduler.planning.plan import create_schedule
from nodelease.scheduler.planning.pools import Pool
from nodelease.scheduler.planning.results import Scope
from nodelease.scheduler.records import ReservationRecord

ACTIVE_STATES = ("queued", "starting", "running")


def _count_site_nodes(ledger: Ledger) -> int:
    return max(len(ledger.nodes), ledger.config.pool.max_nodes if ledger.config.pool else 0)


def validate_notice(spec: RunSpec | PilotSpec) -> None:
    if spec.notice_s >= spec.walltime_s:
        raise InvalidInputError(
            "$notice_s is not less than $walltime_s", notice_s=spec.notice_s, walltime_s=spec.walltime_s
        )


def validate_node_count(ledger: Ledger, spec: JobSpec | PilotSpec) -> None:
    """Reject a size that would wait in the queue for ever."""
    ledger.availability.refresh()
    constraints, label_key = create_constraints(spec), spec.same_label if isinstance(spec, JobSpec) else None
    counts: Counter[str | None] = Counter()
    for kind, nodes in ledger.availability.all_nodes.by_kind.items():
        if not kind.has_holder and constraints.matches_kind(kind):
            counts[dict(kind.labels).get(label_key) if label_key else ""] += len(nodes)
    counts.pop(None, None)
    matching_count = max(counts.values(), default=0) + count_obtainable_nodes(ledger, constraints, label_key)
    if spec.nodes > matching_count:
        same_label = f" that share a value of the label {label_key}" if label_key else ""
        raise InvalidInputError(
            f"$nodes exceeds the cluster's {matching_count} nodes{constraints.describe()}{same_label}",
            nodes=spec.nodes,
        )


def check_walltime_limit(ledger: Ledger, walltime_s: float) -> None:
    if walltime_s > (max_walltime_s := ledger.policy.max_walltime_s):
        raise ForbiddenError(
            f"$walltime_s exceeds the site's limit for users, {max_walltime_s:g} s", walltime_s=walltime_s
        )


def check_user_limits(ledger: Ledger, spec: JobSpec | PilotSpec | UrgentSpec, user: str) -> None:
    """An administrator's submissions skip this check."""
    policy = ledger.policy
    check_walltime_limit(ledger, spec.walltime_s)
    if spec.priority > policy.max_priority:
        raise ForbiddenError(
            f"$priority exceeds the site's limit for users, {policy.max_priority}", priority=spec.priority
        )
    if isinstance(spec, UrgentSpec):
        return
    name, firm_count = "min_nodes" if isinstance(spec, PilotSpec) else "nodes", count_firm_nodes(spec)
    node_count = _count_site_nodes(ledger)
    headroom = policy.get_headroom(node_count) if ledger.config.headroom_limits_jobs else 0
    if headroom and firm_count > max(0, node_count - headroom):
        raise ForbiddenError(
            f"{name}={firm_count} exceeds the cluster's {node_count} nodes minus the {headroom} that stay "
            "available to urgent requests; request fewer, or ask an administrator to submit it"
        )
    if isinstance(spec, PilotSpec) and spec.min_nodes:
        records = (pilot.record for pilot in ledger.pilots.values() if pilot.name != spec.name)
        other_count = sum(r.spec.min_nodes for r in records if r.user == user and r.state in ACTIVE_STATES)
        if other_count + spec.min_nodes > (
            max_count := math.ceil(policy.max_user_min_nodes_fraction * node_count)
        ):
            raise ForbiddenError(
                f"$min_nodes and the {other_count} of the other pilots of user {user!r} "
                f"exceed the site's limit of {max_count} nodes",
                min_nodes=spec.min_nodes,
            )


class _QuotaUse(NamedTuple):
    """The period in which a request may hold `node_count` nodes."""

    start_time_s: float
    end_time_s: float
    node_count: int


def _list_open_requests(ledger: Ledger, user: str) -> list[Run]:
    return [run for run in ledger.open_runs.values() if run.record.urgent and run.record.user == user]


def _count_request_nodes(run: Run) -> int:
    if run.pilot:
        return len(run.nodes) + (0 if run.record.nodes else run.missing_node_count)
    is_running = (run.ranks or run.stopping_ranks) and not run.record.needs_restart
    return len(run.nodes) if is_running else run.record.spec.nodes


def count_used_nodes(ledger: Ledger, reservation: ReservationRecord) -> int:
    """Each node of its user's granted requests counts for the most specific reservation that has room."""
    runs = [run for run in _list_open_requests(ledger, reservation.spec.user) if run.record.nodes]
    kinds = [get_node_kind(node) for run in runs for node in run.nodes.values()]
    script_count = sum(len(run.record.nodes) for run in runs if run.transfer)  # Those have left the pool.
    records = [r for r in ledger.reservations.values() if r.spec.user == reservation.spec.user]
    for record in sorted(records, key=lambda r: (-r.spec.gpus, -r.spec.memory_mb, -len(r.spec.labels))):
        if record.start_time_s <= ledger.now_s:
            matches = map(create_constraints(record.spec).matches_kind, kinds)
            indices = set(itertools.islice(itertools.compress(itertools.count(), matches), record.spec.nodes))
            count = min(record.spec.nodes, len(indices) + script_count)
            if record is reservation:
                return count
            kinds = [kind for index, kind in enumerate(kinds) if index not in indices]
            script_count -= count - len(indices)
    return 0


def _compute_restart_duration(ledger: Ledger, spec: UrgentSpec, walltime_s: float) -> float:
    return ledger.timeouts.node_timeout_s + spec.deadline_s - spec.start_after_s + walltime_s


def _compute_quota_use(ledger: Ledger, run: Run, walltime_s: float) -> _QuotaUse:
    """A request that can still restart counts with the size and the time that it would regain."""
    record = run.record
    assert record.urgent is not None
    spec, restart_count = record.urgent.spec, record.spec.restarts - record.restart_count
    end_time_s = record.end_time_s or run.deadline_time_s + record.spec.walltime_s
    end_time_s = max(ledger.now_s, end_time_s + walltime_s - record.spec.walltime_s)
    return _QuotaUse(
        -math.inf if record.nodes else record.submit_time_s + spec.start_after_s,
        end_time_s + restart_count * _compute_restart_duration(ledger, spec, walltime_s),
        record.spec.nodes if restart_count else _count_request_nodes(run),
    )


def check_urgent_limits(ledger: Ledger, spec: UrgentSpec, principal: Principal, added_count: int = 0) -> None:
    """A resize passes the `added_count` of its nodes that its pilot does not hold yet."""
    if principal.role != "admin":
        check_user_limits(ledger, spec, principal.user)
    if (quota := _get_urgent_quota(ledger, principal)) is None:
        return
    age_s = 0.0 if spec.sent_cluster_time_s is None else max(0.0, ledger.now_s - spec.sent_cluster_time_s)
    # The planner starts a request as early as it can, and counts `start_after_s` from the send time.
    start_time_s = ledger.now_s + max(0.0, spec.start_after_s - age_s)
    end_time_s = ledger.now_s - age_s + spec.deadline_s + spec.walltime_s
    end_time_s += spec.restarts * _compute_restart_duration(ledger, spec, spec.walltime_s)
    runs = _list_open_requests(ledger, principal.user)
    uses = [_compute_quota_use(ledger, run, run.record.spec.walltime_s) for run in runs]
    if start_time_s > ledger.now_s:  # The planner sets separate nodes aside for each advance notice at once.
        announced_count = _count_announced_nodes(ledger, principal.user, uses, start_time_s)
        _check_urgent_quota(
            ledger, principal.user, quota, start_time_s, announced_count, spec.nodes, added_count
        )
    for time_s, held_count in _iterate_held_counts([*uses, _QuotaUse(start_time_s, end_time_s, 0)]):
        if start_time_s <= time_s <= max(start_time_s, end_time_s):
            _check_urgent_quota(ledger, principal.user, quota, time_s, held_count, spec.nodes, added_count)


def _count_announced_nodes(ledger: Ledger, user: str, uses: list[_QuotaUse], time_s: float) -> int:
    """Return the nodes of advance notices, less those within reservations that do not cover `time_s`."""
    notices = [use for use in uses if use.start_time_s > ledger.now_s]
    counts = [use.node_count for use in notices]
    for record in ledger.reservations.values():
        if record.spec.user != user or record.start_time_s <= time_s < record.end_time_s:
            continue
        unused_count = record.spec.nodes
        for index, use in enumerate(notices):
            if record.start_time_s <= use.start_time_s < record.end_time_s:
                covered_count = min(unused_count, counts[index])
                counts[index] -= covered_count
                unused_count -= covered_count
    return sum(counts)


def check_extension_quota(ledger: Ledger, principal: Principal, run: Run, walltime_s: float) -> None:
    """A pending request was checked for its own start, beside `run` until its present end."""
    if (quota := _get_urgent_quota(ledger, principal)) is None:
        return
    runs = _list_open_requests(ledger, principal.user)
    _check_urgent_quota(ledger, principal.user, quota, ledger.now_s, sum(len(each.nodes) for each in runs))
    previous_end_time_s = _compute_quota_use(ledger, run, run.record.spec.walltime_s).end_time_s
    end_time_s = _compute_quota_use(ledger, run, walltime_s).end_time_s
    uses = [_compute_quota_use(ledger, r, walltime_s if r is run else r.record.spec.walltime_s) for r in runs]
    for time_s, held_count in _iterate_held_counts(uses):
        if previous_end_time_s < time_s <= end_time_s:
            _check_urgent_quota(ledger, principal.user, quota, time_s, held_count)


def _iterate_held_counts(uses: list[_QuotaUse]) -> Iterator[tuple[float, int]]:
    """Yield the start time of each of `uses`, with the nodes of those that have started and not ended."""
    changes = [(use.start_time_s, False, use.node_count) for use in uses]
    changes += ((use.end_time_s, True, -use.node_count) for use in uses)
    held_count = 0
    for time_s, is_end, difference in sorted(changes):
        held_count += difference
        if not is_end:
            yield time_s, held_count


def _get_urgent_quota(ledger: Ledger, principal: Principal) -> int | None:
    if not principal.has_default_quota:
        return principal.urgent_node_quota
    site_count = _count_site_nodes(ledger)
    return max((site_count + 1) // 2, ledger.policy.get_headroom(site_count))


def count_urgent_available_nodes(ledger: Ledger, requester: Principal | None) -> int:
    """Return how many nodes a short request could get now. Without `requester`: no reservation, no quota."""
    schedule, now_s = create_schedule(ledger, Scope.URGENT), ledger.now_s
    timeline = schedule.timeline
    with timeline.lift_reservations(requester.user if requester else ""):
        count = sum(timeline.count_by_pool(timeline.list_all_pools(), now_s, now_s).values())
    if requester is None or (quota := _get_urgent_quota(ledger, requester)) is None:
        return count
    runs = _list_open_requests(ledger, requester.user)
    uses = (_compute_quota_use(ledger, run, run.record.spec.walltime_s) for run in runs)
    held_count = sum(use.node_count for use in uses if use.start_time_s <= now_s)
    return max(0, min(count, _raise_quota(ledger, requester.user, quota, now_s) - held_count))


def _raise_quota(ledger: Ledger, user: str, quota: int, time_s: float) -> int:
    """Return `quota`, or the nodes that `user` has reserved at `time_s` if they are more."""
    reserved_count = sum(
        record.spec.nodes
        for record in ledger.reservations.values()
        if record.spec.user == user and record.start_time_s <= time_s < record.end_time_s
    )
    return max(quota, reserved_count)


def _check_urgent_quota(
    ledger: Ledger,
    user: str,
    quota: int,
    time_s: float,
    held_count: int,
    node_count: int = 0,
    added_count: int = 0,
) -> None:
    """An extension has a `node_count` of 0. A resize adds only `added_count` of its `node_count`."""
    added_count = added_count or node_count
    if held_count + added_count > (limit := _raise_quota(ledger, user, quota, time_s)):
        limit_text = (
            "$urgent_node_quota" if limit == quota else f"the {limit} reserved nodes and $urgent_node_quota"
        )
        added = (
            "$nodes and " if added_count == node_count else f"the {added_count} nodes that $nodes adds and "
        )
        raise ForbiddenError(
            f"{added if node_count else ''}the {held_count} nodes of open requests exceed "
            f"{limit_text} of user {user!r}; ask for a token with a larger one",
            **({"nodes": node_count} if node_count else {}),
            urgent_node_quota=quota,
        )


def _create_full_schedule(ledger: Ledger, end_time_s: float) -> UrgentSchedule:
    """Also book the requests that wait for lost nodes to rejoin."""
    schedule = create_schedule(ledger, Scope.URGENT, end_time_s=end_time_s)
    for booking in filter(None, schedule.waiting_requests.values()):
        schedule.timeline.add_booking(booking)
    return schedule


def check_extension(ledger: Ledger, run: Run, walltime_s: float, end_time_s: float) -> None:
    """Reject an extension of `run` to `end_time_s` if a pending request or a reservation needs its nodes."""
    schedule = _create_full_schedule(ledger, end_time_s)
    timeline, start_time_s = schedule.timeline, max(run.record.end_time_s or 0.0, ledger.now_s)
    reservations, interval = schedule.reservations, (start_time_s, end_time_s)

    def iterate_waiting_demands(pool: Pool, count: int) -> Iterator[Demand]:
        for booking in timeline.bookings:
            start_s, end_s = max(start_time_s, booking.start_time_s), min(end_time_s, booking.end_time_s)
            if (
                pool in booking.counts
                and start_s < end_s
                and timeline.count_free_nodes(pool, start_s, end_s, count) < count
            ):
                yield booking.demand
        # Nothing is booked on a node that is out of service, but a reservation may need it after its return.
        for reservation in reservations.shortages:
            if reservations.count_missing_nodes(reservation, *interval) and timeline.partition.filter_pools(
                reservation, [pool], start_time_s
            ):
                yield reservation

    user = run.record.user if run.record.urgent else ""  # A job uses no reservation of its user.
    with timeline.lift_reservations(user, run.owner):
        for pool, count in schedule.claims.count_by_pool(run.nodes.values()).items():
            if demand := next(iterate_waiting_demands(pool, count), None):
                raise ConflictError(
                    f"$walltime_s cannot be granted: {demand.id} waits for the nodes", walltime_s=walltime_s
                )


def select_releasable_nodes(ledger: Ledger, pilot: Pilot, nodes: list[Node]) -> list[Node]:
    """Return `nodes` without those whose release would move the pilot's minimum onto reserved nodes."""
    reservations = ledger.demands["reservation"].values()
    if not (nodes and pilot.record.spec.min_nodes and any(r.constraints != ANY_NODE for r in reservations)):
        return nodes
    schedule = create_schedule(ledger, Scope.URGENT, end_time_s=pilot.end_time_s)
    timeline, interval = schedule.timeline, (ledger.now_s, pilot.end_time_s)
    allowance, moved_counts = Counter(timeline.get_allowance(pilot)), Counter[Pool]()

    def can_move_minimum(source: Pool, target: Pool) -> bool:
        return timeline.count_free_nodes(target, *interval) > moved_counts[target] or all(
            source in timeline.list_pools(booking.demand, booking.start_time_s)
            for booking in timeline.bookings
            if booking.demand.kind == "reservation" and target in booking.counts
        )

    releasable_nodes = []
    for node in nodes:
        pool = schedule.claims.get_pool(node)
        targets = [target for target in +allowance if target.health == "usable"]
        if node.loan is None and allowance[pool] > 0:
            allowance[pool] -= 1
        elif node.loan is None and node.is_usable and targets:
            if (target := next((t for t in targets if can_move_minimum(pool, t)), None)) is None:
                continue
            allowance[target] -= 1
            moved_counts[target] += 1
        releasable_nodes.append(node)
    return releasable_nodes


def check_larger_minimum(ledger: Ledger, pilot: Pilot, min_nodes: int, *, is_admin: bool) -> None:
    """Reject a larger minimum of a running pilot if urgent requests are promised those nodes."""
    held_count = pilot.regular_node_count
    kept_count = max(min(pilot.record.spec.min_nodes, held_count), pilot.urgent_node_count)
    added_count = min(min_nodes, held_count) - kept_count
    if added_count <= 0:
        return
    timeline = _create_full_schedule(ledger, pilot.end_time_s).timeline
    free_counts = timeline.count_by_pool(timeline.list_all_pools(), ledger.now_s, pilot.end_time_s)
    headroom = ledger.get_headroom() if ledger.config.headroom_limits_jobs else 0
    if is_admin and min_nodes > len(ledger.nodes) - headroom:
        headroom = 0
    allowance = timeline.allowances.get(pilot, {})
    pools = sorted(allowance, key=lambda pool: (pool.contention[0], pool.matches))
    added_counts = distribute_nodes(
        {pool: allowance[pool] for pool in pools if pool.health == "usable"}, added_count
    )
    if sum(free_counts.values()) - added_count < headroom or any(
        n > free_counts.get(p, 0) for p, n in added_counts.items()
    ):
        raise RefusedError(
            f"$min_nodes would keep {added_count} more nodes that the headroom, a reservation "
            "or a pending urgent request needs",
            min_nodes=min_nodes,
        )
