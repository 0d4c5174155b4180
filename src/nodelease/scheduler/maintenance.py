"""Maintenance windows: periods in which named nodes have no owner.

The planner books each window like a demand. No grant outlasts the start of one, so the agents empty their
nodes without the scheduler.
"""

import functools
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from nodelease.protocol.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.host_lists import format_host_list
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.maintenance import MaintenanceSpec, MaintenanceWindow
from nodelease.protocol.resources import NodeSelection
from nodelease.scheduler.drains import find_nodes
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.pilots import fence_pilot_nodes
from nodelease.scheduler.owners.supervision import get_last_start_time
from nodelease.scheduler.ownership.states import Fenced
from nodelease.scheduler.ownership.transitions import MoveGrantEnd, apply_event
from nodelease.scheduler.planning.constraints import Window
from nodelease.scheduler.planning.plan import create_schedule
from nodelease.scheduler.planning.results import CONTINUATION_DELAY_S, MAX_CHANGED_NODE_COUNT, Scope
from nodelease.scheduler.records import MaintenanceRecord

MAX_WINDOW_COUNT = 100  # Each is a pool of its own in every plan.
MAX_NAMED_CONFLICT_COUNT = 10


def _get_window(ledger: Ledger, record: MaintenanceRecord) -> Window:
    """As before a loan's return, killed processes get `return_margin_s` to exit."""
    return Window(record.start_time_s - ledger.timeouts.return_margin_s, record.end_time_s, record.spec.name)


def _list_nodes(ledger: Ledger, record: MaintenanceRecord) -> list[Node]:
    return list(filter(None, map(ledger.nodes.get, dict.fromkeys(record.spec.nodes))))


def _add_window(ledger: Ledger, nodes: Iterable[Node], window: Window) -> None:
    merged_windows: dict[tuple[Window, ...], tuple[Window, ...]] = {}
    for node in nodes:
        if node.windows not in merged_windows:
            merged_windows[node.windows] = tuple(sorted({*node.windows, window}))
        node.windows = merged_windows[node.windows]
        ledger.availability.mark_node_dirty(node)


def _remove_window(ledger: Ledger, nodes: Iterable[Node], name: str) -> None:
    for node in nodes:
        if (windows := tuple(window for window in node.windows if window.name != name)) != node.windows:
            node.windows = windows
            ledger.availability.mark_node_dirty(node)


def add_node_windows(ledger: Ledger, node: Node) -> None:
    """A node that was removed keeps its windows when it joins again."""
    for record in ledger.maintenance.values():
        if record.end_time_s > ledger.now_s and node.name in record.spec.nodes:
            _add_window(ledger, [node], _get_window(ledger, record))


def recover_maintenance(ledger: Ledger) -> None:
    for record in ledger.maintenance.values():
        _add_window(ledger, _list_nodes(ledger, record), _get_window(ledger, record))
        _set_timers(ledger, record)


def create_maintenance(ledger: Ledger, spec: MaintenanceSpec, unix_offset_s: float) -> MaintenanceRecord:
    validate_name("name", spec.name)
    if existing := ledger.maintenance.get(spec.name):
        if existing.spec != spec or existing.end_time_s <= ledger.now_s:
            raise ConflictError(
                f"maintenance window {spec.name!r} exists with other parameters; use another name"
            )
        return existing
    if sum(record.end_time_s > ledger.now_s for record in ledger.maintenance.values()) >= MAX_WINDOW_COUNT:
        raise RefusedError(f"the cluster already has {MAX_WINDOW_COUNT} maintenance windows; delete some")
    nodes = find_nodes(ledger, NodeSelection(nodes=spec.nodes))
    if node := next((node for node in nodes if node.description.holder), None):
        raise InvalidInputError(
            f"node {node.name!r} belongs to the batch system; create a maintenance reservation there, "
            "which the bridge reads"
        )
    pilots = filter(None, set(map(ledger.get_reclaimable_pilot, nodes)))
    notice_s = min(max((p.record.spec.notice_s for p in pilots), default=0.0), ledger.policy.reclaim_grace_s)
    start_time_s = spec.start_time - unix_offset_s
    first_time_s = ledger.now_s + notice_s + ledger.timeouts.return_margin_s
    record = MaintenanceRecord(spec, max(start_time_s, first_time_s), start_time_s + spec.duration_s)
    if record.end_time_s <= record.start_time_s:
        raise InvalidInputError(
            f"with $duration_s, the window ends {first_time_s - record.end_time_s:.0f} s before the nodes "
            "can be empty; state a later start",
            duration_s=spec.duration_s,
        )
    _book_window(ledger, nodes, window := _get_window(ledger, record))
    for node in nodes:
        ledger.rescind_offer(node)
    ledger.maintenance[spec.name] = record
    if record.key in ledger.outbox.deleted_keys:  # A commit cannot both delete and put a key.
        ledger.outbox.deleted_keys.remove(record.key)
    ledger.save(record)
    period = (
        f"in {record.start_time_s - ledger.now_s:.0f} s, for {record.end_time_s - record.start_time_s:.0f} s"
    )
    ledger.record_event("maintenance_created", None, nodes, detail=f"{spec.name}: {period}")
    ledger.request_plan(f"maintenance window {window.name} was created", Scope.ALL)
    _set_timers(ledger, record)
    return record


def _book_window(ledger: Ledger, nodes: list[Node], window: Window) -> None:
    """Add `window` to `nodes`, or raise `RefusedError` with the promises that it would break."""
    if ledger.is_recovering:
        raise UnavailableError(
            f"{ledger.count_unreported_nodes()} nodes have not yet reported to this leader"
        )
    conflicts, previous_counts = list(_iterate_holds(ledger, nodes, window)), _count_booked_nodes(ledger)
    _add_window(ledger, nodes, window)
    lost_counts = Counter[str]()
    for previous, present in zip(previous_counts, _count_booked_nodes(ledger), strict=True):
        lost_counts |= previous - present
    conflicts += (f"{demand_id} would lack {count} more nodes" for demand_id, count in lost_counts.items())
    if conflicts:
        _remove_window(ledger, nodes, window.name)
        other_count = len(conflicts) - MAX_NAMED_CONFLICT_COUNT
        raise RefusedError(
            f"the maintenance window conflicts with work that was promised its nodes: "
            f"{'; '.join(conflicts[:MAX_NAMED_CONFLICT_COUNT])}"
            f"{f'; and {other_count} more' if other_count > 0 else ''}. "
            "Choose another period or other nodes, or end that work first"
        )


def _iterate_holds(ledger: Ledger, nodes: list[Node], window: Window) -> Iterator[str]:
    """Describe the owners that keep some of `nodes` beyond the start of `window`."""
    names: dict[tuple[str, int], list[str]] = defaultdict(list)
    get_start_time = functools.cache(functools.partial(get_last_start_time, ledger))
    for node in nodes:
        holder, end_time_s = node.owner or "", node.end_time_s
        if isinstance(node.state, Fenced):
            holder, end_time_s = "a former owner", node.state.kill_time_s
        elif node.loan:
            holder = f"the loan of {holder}"
        elif isinstance(run := ledger.owners.get(holder), Run) and run.starting_rank_count:
            end_time_s = max(end_time_s, get_start_time(run) + run.record.spec.walltime_s)
        if end_time_s > window.start_time_s and not ledger.get_reclaimable_pilot(node):
            names[holder, math.ceil(end_time_s - window.start_time_s)].append(node.name)
    for (holder, excess_s), held_names in sorted(names.items(), key=lambda item: -item[0][1]):
        yield f"{holder} keeps {format_host_list(held_names)} for {excess_s} s too long"


def _count_booked_nodes(ledger: Ledger) -> tuple[Counter[str], Counter[str]]:
    """Return the nodes that each reservation and each pending urgent request can count on at any time.

    Also return those that last for each reservation's whole period, because a request keeps its nodes.
    """
    if not ledger.reservations and not ledger.has_urgent_demands:
        return Counter(), Counter()
    schedule = create_schedule(ledger, Scope.URGENT, end_time_s=math.inf)
    counts = Counter({demand.id: demand.min_node_count for demand in schedule.bookings})
    for demand in ledger.demands["reservation"].values():
        counts[demand.id] = demand.node_count - schedule.reservations.count_missing_nodes(demand)
    return counts, Counter({demand.id: n for demand, n in schedule.reservations.lasting_counts.items()})


def _set_timers(ledger: Ledger, record: MaintenanceRecord) -> None:
    name = record.spec.name

    def record_start() -> None:
        record.has_started = True
        ledger.save(record)
        ledger.record_event("maintenance_started", None, _list_nodes(ledger, record), detail=name)

    if record.end_time_s > ledger.now_s and not record.has_started:
        ledger.timers.set(f"maintenance_start/{name}", record.start_time_s, record_start)
    ledger.timers.set(f"maintenance_end/{name}", record.end_time_s, lambda: _end_window(ledger, record))
    ledger.timers.set(f"maintenance_grants/{name}", ledger.now_s, lambda: _update_grants(ledger, record))


def _group_pilot_nodes(ledger: Ledger, record: MaintenanceRecord) -> dict[Pilot, list[Node]]:
    groups: dict[Pilot, list[Node]] = defaultdict(list)
    for node in _list_nodes(ledger, record):
        if pilot := ledger.get_reclaimable_pilot(node):
            groups[pilot].append(node)
    return groups


def _move_grant_ends(ledger: Ledger, groups: dict[Pilot, list[Node]]) -> bool:
    """Make the grants end with their pilots or at their next windows. Return False if some remain to do."""
    ends = ((n, min(pilot.end_time_s, n.end_limit_s)) for pilot, nodes in groups.items() for n in nodes)
    changes = list(
        itertools.islice((end for end in ends if end[0].end_time_s != end[1]), MAX_CHANGED_NODE_COUNT)
    )
    for end_time_s, items in itertools.groupby(changes, lambda change: change[1]):
        apply_event(ledger, [node for node, _ in items], MoveGrantEnd(end_time_s))
    return len(changes) < MAX_CHANGED_NODE_COUNT


def _update_grants(ledger: Ledger, record: MaintenanceRecord) -> None:
    """Shorten the pilots' grants, and fence each at its notice, which an agent of 0.5.0 would not begin."""
    window, groups = _get_window(ledger, record), _group_pilot_nodes(ledger, record)
    next_time_s = window.start_time_s if ledger.now_s < window.start_time_s else math.inf
    if not _move_grant_ends(ledger, groups):
        next_time_s = ledger.now_s + CONTINUATION_DELAY_S
    budget = MAX_CHANGED_NODE_COUNT
    for pilot, nodes in groups.items():
        signal_time_s = window.start_time_s - pilot.record.spec.get_end_notice_s()
        if signal_time_s <= ledger.now_s:
            due_nodes, budget = nodes[: max(budget, 0)], budget - len(nodes)
            fence_pilot_nodes(ledger, pilot, due_nodes, window.start_time_s)
            signal_time_s = math.inf if budget >= 0 else ledger.now_s + CONTINUATION_DELAY_S
        next_time_s = min(next_time_s, signal_time_s)
    ledger.request_plan()
    if next_time_s < math.inf:
        key = f"maintenance_grants/{window.name}"
        ledger.timers.set(key, next_time_s, lambda: _update_grants(ledger, record))


def _end_window(ledger: Ledger, record: MaintenanceRecord) -> None:
    """The record stays until all grants are restored, so that a new leader continues with them."""
    name, nodes = record.spec.name, _list_nodes(ledger, record)
    for kind in ("start", "grants"):
        ledger.timers.cancel(f"maintenance_{kind}/{name}")
    _remove_window(ledger, nodes, name)
    ledger.request_plan(due_scope=Scope.ALL)
    if not _move_grant_ends(ledger, _group_pilot_nodes(ledger, record)):
        time_s = ledger.now_s + CONTINUATION_DELAY_S
        ledger.timers.set(f"maintenance_end/{name}", time_s, lambda: _end_window(ledger, record))
        return
    ledger.timers.cancel(f"maintenance_end/{name}")
    ledger.delete(ledger.maintenance.pop(name))
    ledger.record_event("maintenance_ended", None, nodes, detail=name)


def delete_maintenance(ledger: Ledger, name: str) -> MaintenanceRecord:
    if (record := ledger.maintenance.get(name)) is None:
        raise NotFoundError(f"maintenance window {name!r} does not exist; `maintenance list` has the names")
    record.end_time_s = ledger.now_s
    ledger.save(record)
    ledger.record_event("maintenance_deleted", None, detail=name)
    _end_window(ledger, record)
    return record


def build_window(ledger: Ledger, record: MaintenanceRecord, unix_offset_s: float) -> MaintenanceWindow:
    is_active, is_open = record.start_time_s <= ledger.now_s, record.end_time_s > ledger.now_s
    groups = _group_pilot_nodes(ledger, record) if is_open else {}
    return MaintenanceWindow(
        name=record.spec.name,
        state="active" if is_active else "pending",
        nodes=list(dict.fromkeys(record.spec.nodes)),
        start_time=round(record.start_time_s + unix_offset_s, 3),
        end_time=round(record.end_time_s + unix_offset_s, 3),
        reason=record.spec.reason,
        unconfirmed_nodes=[n.name for n in _list_nodes(ledger, record) if is_active and not n.is_clean],
        pilots_below_minimum=[
            pilot.name
            for pilot, nodes in groups.items()
            if pilot.end_time_s > record.start_time_s
            and pilot.regular_node_count - len(nodes) < pilot.record.spec.min_nodes
        ],
    )
