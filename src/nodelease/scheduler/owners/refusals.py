"""The refusal of an urgent request, its dry run, and the explanation of who holds the nodes."""

import functools
import itertools
import math
from collections import Counter

from nodelease.protocol.node import Probe
from nodelease.protocol.resources import UrgentEstimate
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.run_ends import end_run
from nodelease.scheduler.planning.availability import NodeSet
from nodelease.scheduler.planning.bookings import Booking
from nodelease.scheduler.planning.constraints import NodeKind
from nodelease.scheduler.planning.demands import Demand, create_urgent_demand
from nodelease.scheduler.planning.plan import compute_plan, create_schedule
from nodelease.scheduler.planning.pools import Pool
from nodelease.scheduler.planning.results import NO_KILL, Scope

MAX_NAMED_OWNER_COUNT = 10
MAX_REPORT_AGE_S = 1.0  # A refusal counts a node without a probe if it reported this long before the request.
MAX_PROBED_NODE_COUNT = 5000  # With more older reports, the probes would delay other requests.
UNASKED_NODES_REMARK = "; that count is an upper bound, because not all of its nodes could be asked in time"


def refuse_requests(ledger: Ledger, secured_counts: dict[str, int]) -> None:
    """Refuse each request once the nodes that it counts have answered, or the timeout has expired."""
    probed_nodes, ledger.liveness.probed_nodes = ledger.liveness.probed_nodes, set()
    request_plan = functools.partial(ledger.request_plan, due_scope=Scope.URGENT)
    for owner, secured_count in secured_counts.items():
        run, demand = ledger.open_runs[owner], ledger.demands["urgent"][owner]
        check = run.program_check
        has_open_lookups = check and (check.hung_nodes or (check.errors and check.is_surveying))
        if has_open_lookups and ledger.now_s < demand.refusal_time_s:
            ledger.timers.set(f"refusal/{owner}", demand.refusal_time_s, request_plan)
            continue
        nodes = _list_unconfirmed_nodes(ledger, run, demand) if secured_count else []
        probe_time_s = ledger.now_s if run.probe_time_s is None else run.probe_time_s
        end_time_s = probe_time_s + ledger.timeouts.substitution_timeout_s
        if end_time_s >= demand.cutoff_time_s:
            end_time_s = demand.refusal_time_s
        has_time = probe_time_s < demand.refusal_time_s and ledger.now_s < end_time_s
        if 0 < len(nodes) <= MAX_PROBED_NODE_COUNT and has_time:
            for node in nodes if run.probe_time_s is None else ():
                if node not in probed_nodes and node not in ledger.liveness.probed_nodes:
                    ledger.send("agent", node.name, Probe(nonce=ledger.now_s))
            run.probe_time_s = probe_time_s
            ledger.liveness.probed_nodes.update(nodes)
            ledger.timers.set(f"refusal/{owner}", end_time_s, request_plan)
            continue
        ledger.timers.cancel(f"refusal/{owner}")
        if nodes and run.probe_time_s is not None and len(nodes) <= MAX_PROBED_NODE_COUNT:
            secured_count = _count_without_nodes(ledger, demand, nodes)
            refuse_request(ledger, run, secured_count, f"; {len(nodes)} do not answer")
        else:
            refuse_request(ledger, run, secured_count, UNASKED_NODES_REMARK if nodes else "")


def _list_unconfirmed_nodes(ledger: Ledger, run: Run, demand: Demand) -> list[Node]:
    """Return the nodes that `demand` could take now, and whose latest report is too old to count them.

    The list ends once it exceeds `MAX_PROBED_NODE_COUNT`.
    """
    min_time_s, groups = run.demand_time_s - MAX_REPORT_AGE_S, ledger.availability.groups
    ledger.availability.refresh()
    nodes = (
        node
        for node_set in itertools.chain(*(groups[s].values() for s in ("clean", "emptying", "reclaimable")))
        for kind, members in node_set.by_kind.items()
        if kind.health == "usable" and demand.constraints.matches_kind(kind)
        for node in members
        if node.last_report_time_s < min_time_s
    )
    return list(itertools.islice(nodes, MAX_PROBED_NODE_COUNT + 1))


def _count_without_nodes(ledger: Ledger, demand: Demand, nodes: list[Node]) -> int:
    """Return how many nodes `demand` could get if `nodes` were lost. A pilot then keeps others instead."""
    schedule = create_schedule(ledger, Scope.URGENT)
    timeline, counts, pilot_counts = schedule.timeline, Counter[Pool](), Counter[Pilot]()
    for node in nodes:
        if pilot := ledger.get_reclaimable_pilot(node):
            pilot_counts[pilot] += 1
        if pilot is None or pilot_counts[pilot] <= sum(timeline.get_allowance(pilot).values()):
            counts[schedule.claims.get_pool(node)] += 1
    with schedule.lift_reservations(demand):
        timeline.add_booking(Booking(demand, ledger.now_s, math.inf, dict(counts)))
        return schedule.count_obtainable_nodes(demand)


def refuse_request(ledger: Ledger, run: Run, secured_count: int, remark: str = "") -> None:
    urgent, demand = run.record.urgent, ledger.demands["urgent"][run.owner]
    assert urgent is not None
    urgent.secured_node_count = secured_count
    if ledger.is_deadline_unknown(run):
        cause = "may have passed: all schedulers were down, and no two clocks agree on how long"
        reason = f"the deadline of {urgent.spec.deadline_s:g} s {cause}"
    elif ledger.now_s >= ledger.get_start_by_time(run):
        reason = f"the deadline of {urgent.spec.deadline_s:g} s passed before the commit"
    elif demand.is_held and run.pilot and ledger.now_s >= demand.cutoff_time_s:
        reason = f"no service host has started a process for {run.pilot.owner}; check `nodelease status`"
    elif demand.is_held and ledger.now_s >= demand.cutoff_time_s:
        reason = (
            "the batch script was not submitted in time; check `nodelease slurm run` and the batch system"
        )
    else:
        reason = explain_shortage(ledger, demand, secured_count, "can be had by the deadline")
        if run.pilot and (held_count := run.kept_node_count):
            reason = f"beyond the {held_count} nodes of {run.pilot.owner}, {reason}"
        reason += remark + _describe_failed_lookups(run)
        reason += f"; {refusal}" if (refusal := ledger.bridge.get_refusal(demand.id)) else ""
    end_run(ledger, run, "refused", reason)


def _describe_failed_lookups(run: Run) -> str:
    if (check := run.program_check) and (error_count := len(check.failed_nodes)):
        return f"; {error_count} cannot start the command: {check.describe_error()}"
    return ""


def estimate_request(ledger: Ledger, run: Run) -> UrgentEstimate:
    """Return what the plan would do if `run`, which is not in the ledger, were added now."""
    demand = create_urgent_demand(ledger.config, run, run.deadline_time_s, is_dry_run=True)
    assignment = compute_plan(ledger, Scope.URGENT, [demand]).assignments.get(demand.id)
    # A new leader keeps an assignment without nodes for a request that unreported nodes could serve.
    if assignment is None or not (assignment.node_count or demand.is_held):
        schedule = create_schedule(ledger, Scope.URGENT, [demand])
        with schedule.lift_reservations(demand):
            count = schedule.count_obtainable_nodes(demand)
        reason = explain_shortage(ledger, demand, count, "are certain by the deadline")
        return UrgentEstimate(False, count, 0.0, 0.0, {}, reason + _describe_failed_lookups(run))
    victims = [node for node, time_s in assignment.kill_times_s.items() if time_s != NO_KILL]
    jobs = {ledger.preemptible_jobs.get(node.owner or "") for node in victims}
    job_ids = sorted(job.record.spec.id for job in jobs if job)
    counts = Counter(pilot.name for node in victims if (pilot := ledger.get_pilot_of(node)))
    delay_s = max(assignment.ready_time_s, assignment.start_time_s) - ledger.now_s
    return UrgentEstimate(
        True, assignment.node_count, delay_s, assignment.waste_slot_s, dict(counts), None, job_ids
    )


def explain_shortage(ledger: Ledger, demand: Demand, secured_count: int, predicate: str) -> str:
    """Say how many nodes suit `demand`, and who holds them."""
    ledger.refresh_indexes()
    groups = ledger.availability.groups

    def is_suitable(kind: NodeKind) -> bool:
        return (
            demand.constraints.matches_kind(kind)
            and kind.leave_time_s >= demand.min_leave_time_s
            and (not demand.same_label or demand.same_label in dict(kind.labels))
        )

    def count_nodes(nodes: NodeSet, *, is_usable: bool = True) -> int:
        subsets = nodes.by_kind.items()
        return sum(
            len(members)
            for kind, members in subsets
            if is_suitable(kind) and (kind.health == "usable") == is_usable
        )

    counts: Counter[str] = Counter()
    for group, nodes in groups["firm"].items():
        if (owner := group.owner or "") in ledger.preemptible_jobs or owner == demand.id:
            continue
        counts[f"{owner} has {{}} on loan" if owner.startswith("pilot:") else f"{owner} holds {{}}"] += (
            count_nodes(nodes)
        )
    for pilot in ledger.running_pilots.values():
        count = count_nodes(ledger.availability.get_reclaimable_nodes(pilot.owner))
        counts[f"{pilot.owner} keeps {{}} as its minimum"] = min(count, pilot.min_reclaimable_count)
    start_time_s = max(demand.start_time_s, ledger.now_s)
    end_time_s = min(demand.cutoff_time_s, start_time_s) + demand.duration_s
    for other in (*ledger.demands["reservation"].values(), *ledger.demands["urgent"].values()):
        is_own = other.id == demand.id or (demand.kind, other.kind, other.user) == (
            "urgent",
            "reservation",
            demand.user,
        )
        is_booked = other.kind == "reservation" or other.id in ledger.handoffs
        if is_booked and not is_own and other.start_time_s < end_time_s and start_time_s < other.end_time_s:
            counts[f"{other.id} has booked {{}}"] = other.node_count
    for kind, members in ledger.availability.all_nodes.by_kind.items() if ledger.maintenance else ():
        windows = (w for w in kind.windows if w.start_time_s <= end_time_s and start_time_s < w.end_time_s)
        if is_suitable(kind) and (window := next(windows, None)):
            counts[f"maintenance window {window.name} needs {{}}"] += len(members)
    parts = [template.format(count) for template, count in (+counts).most_common(MAX_NAMED_OWNER_COUNT)]
    if len(+counts) > len(parts):
        other_count = sum(count for _, count in counts.most_common()[len(parts) :])
        parts.append(f"{len(+counts) - len(parts)} others hold {other_count}")
    all_nodes = ledger.availability.all_nodes
    if unusable_count := count_nodes(all_nodes, is_usable=False):
        parts.append(f"{unusable_count} are quarantined or drained")
    if emptying_count := sum(map(count_nodes, groups["emptying"].values())):
        parts.append(f"{emptying_count} are not empty yet")
    total_count = count_nodes(all_nodes) + unusable_count
    qualifier = demand.constraints.describe()
    if ledger.config.pool and not demand.constraints.needs_holder:
        qualifier += " and that stay for the walltime"
    if demand.constraints.query_id is not None:
        qualifier += " that have not failed the program check"
    if demand.same_label:
        qualifier += " that have that label, with any value"
    same_label = f" with one value of the label {demand.same_label}" if demand.same_label else ""
    return (
        f"only {secured_count} of the required {demand.min_node_count or demand.node_count} nodes"
        f"{same_label} {predicate}: the cluster has {total_count}{qualifier}"
        + (f", of which {', '.join(parts)}" if parts and total_count else "")
    )
