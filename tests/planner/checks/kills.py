"""The work that pilots lose.

no_demand:       a node is revoked, or stays reclaimed, while no demand that can be met could use it.
kill_for_nobody: an emptied node goes to no demand, although nothing unpredictable has happened since.
early_kill:      an emptied node is idle long before its recipient starts.
dry_run:         the answer to a dry run differs from what the same request then does.
"""

import math
from dataclasses import dataclass, field, replace

from nodelease.protocol.allocation import Release
from tests.planner.bounds import may_be_met
from tests.planner.checks.base import COMMIT_MARGIN_S, FAILOVER_DELAY_S, Check
from tests.planner.traffic import SLOT_COUNT

MAX_IDLE_S = 6.0  # From the emptying of a node until its recipient starts, unless other nodes still exit.
DEADLINE_RESERVE_S = 10.0  # A request may take its nodes this long before its deadline, to have substitutes.
WITHDRAWAL_TIMEOUT_S = 1.0
PLAN_DELAY_S = 0.1
SAME_ROUND_S = 0.2  # A node that is revoked later than this after another's kill is a substitute.
DRY_RUN_MARGIN_S = 2.0
DRY_RUN_TOLERANCE_S = 3.5
DRY_RUN_TOLERANCE_FACTOR = 1.25
# After one of these, an emptied node may rightly stay unused.
PLAN_CHANGES = (
    *("request", "queue_order", "cancellation", "early_end", "extension", "resize", "backlog", "release"),
    *("reservation", "drain", "fault", "deadline_risk", "decline"),
)


@dataclass
class EmptiedNode:
    name: str
    owner: str
    time_s: float  # Of the revocation, or of the release after a reclaim.
    idle_since_s: float
    killed_slot_s: float
    max_idle_s: float
    recipients: set[str]  # The demands that could use it at `time_s`.
    is_excused: bool = False
    is_overdue: bool = False
    # The entries that arrived before it was overdue, while they may still wait for their other nodes.
    later_entries: set = field(default_factory=set)


@dataclass
class DryRun:
    estimate: object
    emptied_nodes: list[EmptiedNode]


class KillCheck(Check):
    def __init__(self, state):
        super().__init__(state)
        self._emptied_nodes = {}  # By node, until its next grant.
        self._released_grants = set()
        self._delayed_entries = set()  # They are starting, and a slow node may have delayed them.
        self._dry_runs = {}  # By request, while nothing else happens.

    def _list_recipients(self, node, pilot):
        """Return the demands for which `pilot` may lose `node`."""
        state = self.state
        requests = [r for r in state.pending_requests if node in r.matching_nodes and may_be_met(state, r)]
        recipients = {request.owner for request in requests}
        # The grant of a node with a fault reaches the pilot only after this commit's revocations.
        unseen_count = sum(bool(n.fault) and n.name not in pilot.tasks for n in state.nodes.values())
        if state.count_held_nodes(pilot) + unseen_count > pilot.spec.nodes:
            recipients.update(entry.owner for entry in state.queue if node in entry.matching_nodes)
            recipients.update(
                other.entry.owner
                for other in state.list_running_pilots()
                if other is not pilot and node.matches(other.spec) and self._may_grow(other)
            )
        return recipients

    def _may_grow(self, pilot):
        kept_count = sum(
            t.grant.reclaim_time_s is None and not t.grant.is_loan and self.state.nodes[name].is_usable
            for name, t in pilot.tasks.items()
            if pilot.can_use(self.state.nodes[name])
            and not self.state.nodes[name].is_closed(self.state.now_s)
        )
        return kept_count < max(pilot.spec.min_nodes, min(pilot.desired_node_count, pilot.spec.node_limit))

    def _has_own_cause(self, node, pilot):
        """Return whether `pilot` loses `node` without a recipient."""
        entry = pilot.entry
        return (
            not node.is_usable
            or node.is_closed(self.state.now_s)
            or not entry.is_running
            or entry.resource.end_time - pilot.spec.notice_s <= self.state.now_s + 0.2
            or self.state.count_held_nodes(pilot) > pilot.spec.node_limit
            or node.repair_time_s > self.state.now_s - FAILOVER_DELAY_S
        )

    def handle_pilot_message(self, pilot, message):
        if not isinstance(message, Release):
            return
        for name, epoch in message.nodes.items():
            node, tasks = self.state.nodes[name], pilot.tasks[name]
            is_new = (name, epoch) not in self._released_grants
            self._released_grants.add((name, epoch))
            if is_new and message.reason == "drained" and tasks.has_stopped_for_reclaim:
                # The pilot may drain a node before the plan that withdraws its reclaim.
                is_outdated = self.state.has_changed(PLAN_CHANGES, self.state.now_s - PLAN_DELAY_S)
                self._record_emptying(node, pilot, tasks, tasks.stop_time_s, is_outdated=is_outdated)

    def handle_revoke(self, node, revoke):
        state, agent = self.state, node.agent
        pilot = state.pilots.get(agent.owner)
        tasks = pilot and pilot.tasks.get(node.name)
        if not tasks or agent.grant.is_loan or (node.name, agent.epoch) in self._released_grants:
            return
        if agent.has_processes or tasks.has_stopped_for_reclaim:
            self._record_emptying(node, pilot, tasks, min(tasks.stop_time_s, state.now_s))

    def _record_emptying(self, node, pilot, tasks, idle_since_s, *, is_outdated=False):
        state = self.state
        if self._has_own_cause(node, pilot):
            self._dry_runs.clear()  # Its loss may or may not be charged to a request.
            return
        self._record_ongoing_changes()
        recipients = self._list_recipients(node, pilot)
        if not (recipients or is_outdated or self.is_after_failover()):
            state.report_violation("no_demand", f"{pilot.entry.owner} loses {node.name}")
        # A pilot releases a node up to one task and one notice before the kill, when no more tasks fit.
        # The recipient may wait as long for another pilot's task, whose work that saves.
        victims = (
            p
            for p in state.list_running_pilots()
            if p is pilot or any(t.grant.reclaim_time_s for t in p.tasks.values())
        )
        drain_s = max(
            (
                p.model.task_duration_s + p.spec.notice_s
                for p in victims
                if p.model.task_duration_s < math.inf
            ),
            default=0.0,
        )
        emptied = self._emptied_nodes[node] = EmptiedNode(
            node.name,
            pilot.entry.owner,
            state.now_s,
            idle_since_s,
            SLOT_COUNT * tasks.compute_age(state.now_s),
            MAX_IDLE_S + drain_s,
            recipients,
            is_excused=is_outdated or not recipients,
        )
        state.counts["emptied_nodes"] += 1
        state.counts["lost_slot_s"] += emptied.killed_slot_s
        for dry_run in self._dry_runs.values():
            dry_run.emptied_nodes.append(emptied)

    def handle_grant(self, node, grant):
        self._dry_runs = {
            request: run for request, run in self._dry_runs.items() if request.owner == grant.owner
        }
        for other, emptied in self._emptied_nodes.items() if grant.owner in self.state.pilots else ():
            # A pilot with a backlog takes the first idle node, and cannot predict when a slow one is.
            is_replaced = self._is_exiting(other) and (other.is_slow or node.is_slow)
            emptied.is_excused |= is_replaced and grant.owner in emptied.recipients
        if emptied := self._emptied_nodes.pop(node, None):
            self._close_emptying(node, emptied, node.request.owner if node.request else grant.owner)

    def check_end(self):
        for node, emptied in self._emptied_nodes.items():
            if emptied.is_overdue or emptied.is_excused:
                self._close_emptying(node, emptied, None)

    def _close_emptying(self, node, emptied, owner):
        state = self.state
        state.counts["lost_slot_s"] += SLOT_COUNT * (state.now_s - emptied.idle_since_s)
        is_for_nobody = owner is None or owner == emptied.owner
        if owner in state.pilots and state.entries[owner].submit_time_s <= emptied.time_s:
            is_for_nobody |= owner not in emptied.recipients
        state.counts["nodes_emptied_for_nobody"] += is_for_nobody
        self._record_ongoing_changes()
        if emptied.is_excused or (not emptied.is_overdue and self._is_excused(emptied)):
            return
        detail = f"{emptied.owner} lost {node.name} at {emptied.time_s:.3f}, and {owner or 'nobody'} gets it"
        if is_for_nobody:
            state.counts["nodes_emptied_without_cause"] += 1
            state.report_violation("kill_for_nobody", detail)
        elif emptied.is_overdue and state.entries[owner] not in emptied.later_entries:
            state.report_violation("early_kill", detail)

    def _is_excused(self, emptied):
        state = self.state
        is_deadline_lost = state.change_times_s["failover"] >= emptied.time_s - FAILOVER_DELAY_S and any(
            state.entries[owner].resource.state == "refused" for owner in emptied.recipients
        )
        return is_deadline_lost or state.has_changed(PLAN_CHANGES, emptied.time_s + 1e-9)

    def _record_ongoing_changes(self):
        state, now_s = self.state, self.state.now_s
        if any(node.fault or node.repair_time_s == now_s for node in state.nodes.values()):
            state.change_times_s["fault"] = now_s + 1e-6
        for pilot in state.list_running_pilots():
            if pilot.decline_time_s == now_s or (
                pilot.model.answer_delay_s == math.inf and pilot.allocation.offers
            ):
                state.change_times_s["decline"] = now_s + 1e-6
                self._dry_runs.clear()
        for request in state.pending_requests:
            if request.deadline_s - now_s < DRY_RUN_MARGIN_S and may_be_met(state, request):
                state.change_times_s["deadline_risk"] = now_s + 1e-6  # Its start was not certain until now.
            deadline_s = self._get_latest_start(request)
            for node in request.matching_nodes:
                agent = node.agent
                # "Slow is not dead": a substitute is right only if the node needs half of the remaining time.
                risk_time_s = min((agent.kill_time_s + deadline_s - COMMIT_MARGIN_S) / 2, deadline_s - 5)
                risk_time_s = risk_time_s if node.is_slow else request.deadline_s - COMMIT_MARGIN_S
                if agent.get_state(now_s) == "draining" and agent.empty_time_s > risk_time_s:
                    state.change_times_s["deadline_risk"] = now_s + 1e-6
        # An entry that has waited for a slow node may no longer end before a later demand needs its nodes.
        states = {entry: entry.resource.state for entry in state.queue if entry.resource}
        if any(states.get(entry) == "queued" for entry in self._delayed_entries):
            state.change_times_s["deadline_risk"] = now_s + 1e-6
        self._delayed_entries = {
            entry
            for entry, entry_state in states.items()
            if entry_state == "starting"
            and (
                entry in self._delayed_entries
                or any(self._is_exiting_slowly(node) for node in entry.matching_nodes)
            )
        }

    def _is_exiting_slowly(self, node):
        return node.is_slow and self._is_exiting(node)

    def _is_exiting(self, node):
        """The plan that commits a job can be `SAME_ROUND_S` after the one that chose its nodes."""
        return node.agent.is_revoked and node.agent.empty_time_s > self.state.now_s - SAME_ROUND_S

    def _get_latest_start(self, request):
        """A request may have to end before a reservation or another request starts."""
        state = self.state
        times_s = [reservation.spec.start_time for reservation in state.reservations]
        times_s += (window.start_time for node in request.matching_nodes for window in node.windows)
        others = [other for other in state.pending_requests if other is not request]
        times_s += (time_s for other in others for time_s in (other.earliest_start_s, other.deadline_s))
        starts_s = (time_s - request.spec.walltime_s for time_s in times_s)
        return min(
            [request.deadline_s, *(start_s for start_s in starts_s if start_s > request.submit_time_s)]
        )

    def _is_start_due(self, emptied):
        """Return False while the recipient of `emptied` may wait for other nodes, or is near its deadline."""
        state = self.state
        latest_kill_s = emptied.time_s + emptied.max_idle_s
        agents = [node.agent for node in state.nodes.values()]
        exit_times_s = [a.empty_time_s for a in agents if a.is_revoked and a.kill_time_s <= latest_kill_s]
        deadlines_s = [
            r.deadline_s for r in state.pending_requests if r.deadline_s - DEADLINE_RESERVE_S <= latest_kill_s
        ]
        return state.now_s > max(latest_kill_s, max(exit_times_s + deadlines_s, default=0) + MAX_IDLE_S / 2)

    def check_state(self):
        state = self.state
        self._record_ongoing_changes()
        for emptied in self._emptied_nodes.values():
            if not (emptied.is_excused or emptied.is_overdue):
                emptied.is_excused = self._is_excused(emptied)
                emptied.is_overdue = self._is_start_due(emptied)
                if not emptied.is_overdue:
                    emptied.later_entries.update(e for e in state.queue if e.submit_time_s > emptied.time_s)
            emptied.later_entries = {
                entry
                for entry in emptied.later_entries
                if not self._is_start_due(replace(emptied, time_s=entry.submit_time_s))
            }
        conditions = {}
        for pilot in state.list_running_pilots():
            for name, tasks in pilot.tasks.items():
                node = state.nodes[name]
                if tasks.grant.reclaim_time_s is None or self._has_own_cause(node, pilot):
                    continue
                if not self._list_recipients(node, pilot) and not self.is_after_failover():
                    conditions["no_demand", f"{name} is reclaimed from {pilot.entry.owner}"] = (
                        WITHDRAWAL_TIMEOUT_S
                    )
        self.report_lasting_conditions(conditions)

    def handle_change(self, kind):
        for emptied in self._emptied_nodes.values() if kind in PLAN_CHANGES else ():
            emptied.is_excused |= not emptied.is_overdue
        self._dry_runs = {
            r: run for r, run in self._dry_runs.items() if kind == "request" and r.resource is None
        }

    def handle_request(self, request, estimate):
        """Compare the dry run only on a settled cluster, in which no other demand competes."""
        state = self.state
        is_settled = (
            len(state.pending_requests) == 1
            and not self.is_after_failover()
            and all(
                not n.fault and n.agent.get_state(state.now_s) in ("clean", "owned")
                for n in state.nodes.values()
            )
            and all(t.grant.reclaim_time_s is None for p in state.pilots.values() for t in p.tasks.values())
        )
        if is_settled and estimate is not None:
            self._dry_runs[request] = DryRun(estimate, [])

    def handle_answer(self, entry):
        is_last_moment = entry.kind == "urgent" and entry.deadline_s - self.state.now_s < DRY_RUN_MARGIN_S
        if self.is_after_failover() and (is_last_moment or entry.resource.state == "refused"):
            self.state.change_times_s["deadline_risk"] = self.state.now_s + 1e-6
        self._excuse_replaced_nodes(entry)
        self._check_dry_run(entry)

    def _excuse_replaced_nodes(self, entry):
        """A slow node may be replaced by one that costs no more work, or that was emptied for its pilot."""
        names = entry.resource.nodes
        candidates = {n: e for n, e in self._emptied_nodes.items() if names and entry.owner in e.recipients}
        granted = [emptied for emptied in candidates.values() if emptied.name in names]
        exiting_nodes = [
            node
            for node in candidates
            if node.name not in names and (self._is_exiting(node) or self.is_after_failover())
        ]
        for node in exiting_nodes:
            emptied = candidates[node]
            is_free_of_cost = all(
                other.time_s < node.agent.kill_time_s + SAME_ROUND_S or emptied.owner in other.recipients
                for other in granted
            )
            emptied.is_excused |= node.is_slow and is_free_of_cost

    def _check_dry_run(self, request):
        state, dry_run = self.state, self._dry_runs.pop(request, None)
        if dry_run is None or any(
            n.is_slow and n.agent.empty_time_s > request.submit_time_s
            for n in request.matching_nodes
            if n.agent.is_revoked
        ):
            return
        state.counts["dry_runs"] += 1
        if mismatch := self._find_mismatch(request, dry_run.estimate, dry_run.emptied_nodes):
            state.report_violation(
                "dry_run", f"{request.owner} {mismatch}; the dry run was {dry_run.estimate}"
            )

    def _find_mismatch(self, request, estimate, emptied_nodes):
        now_s, names, node_count = self.state.now_s, request.resource.nodes, len(request.resource.nodes)
        emptied_nodes = [e for e in emptied_nodes if e.name in names or e.recipients == {request.owner}]
        # A dry run states what is certain, which a start in the last moments is not.
        grants = (self.state.nodes[name].agent.grant for name in names)
        margin_s = DRY_RUN_MARGIN_S + self.state.config.timeouts.return_margin_s * any(
            g and g.is_loan for g in grants
        )
        is_last_moment = node_count > 0 and now_s > request.deadline_s - margin_s
        if estimate.is_feasible != (node_count > 0) and not is_last_moment:
            return f"is {request.resource.status}"
        if not estimate.is_feasible:
            return None
        delay_s = now_s - request.submit_time_s
        if (
            node_count != estimate.secured_node_count
            or delay_s > estimate.start_delay_s + DRY_RUN_TOLERANCE_S
        ):
            return f"gets {node_count} nodes after {delay_s=:.1f}"
        if len(emptied_nodes) > sum(estimate.reclaimed_node_counts.values()):
            return f"empties {len(emptied_nodes)} busy nodes"
        loss_slot_s = sum(e.killed_slot_s + SLOT_COUNT * (now_s - e.idle_since_s) for e in emptied_nodes)
        # The estimate may also count the time for which its other nodes are idle.
        max_loss_slot_s = loss_slot_s + SLOT_COUNT * delay_s * (node_count - len(emptied_nodes))
        tolerance_slot_s = (
            SLOT_COUNT * sum(e.max_idle_s - MAX_IDLE_S + DRY_RUN_TOLERANCE_S for e in emptied_nodes) + 1
        )
        if (
            len(emptied_nodes) < sum(estimate.reclaimed_node_counts.values())
            and delay_s < estimate.start_delay_s
        ):
            max_loss_slot_s = math.inf  # Other nodes have become free during the grace.
        waste_slot_s, factor = estimate.estimated_waste_slot_s, DRY_RUN_TOLERANCE_FACTOR
        if (
            not loss_slot_s / factor - tolerance_slot_s
            <= waste_slot_s
            <= max_loss_slot_s * factor + tolerance_slot_s
        ):
            return f"loses {loss_slot_s:.0f} slot-seconds"
        return None
