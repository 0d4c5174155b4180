"""A pilot that speaks the wire messages. All slots of a node run equal tasks in phase."""

import math
from dataclasses import dataclass

from nodelease.protocol.allocation import (
    Accept,
    Allocation,
    AllocationDelta,
    NodeCost,
    NodeGrant,
    PilotHello,
    Propose,
    Release,
    Renew,
)
from nodelease.protocol.message import LeaderAnnouncement
from tests.planner.traffic import SLOT_COUNT, PilotModel

NEEDED_TIME_LEAD_S = 1.0
GPU_TASK_SIZE = (1, 0, 1)


@dataclass
class Tasks:
    """The tasks of one grant. They follow each other from `start_time_s` until `stop_time_s`."""

    grant: NodeGrant
    duration_s: float
    start_time_s: float
    stop_time_s: float  # In the past while the node is idle.
    has_work: bool = False
    has_stopped_for_reclaim: bool = False

    def get_task_start(self, now_s):
        return now_s - (now_s - self.start_time_s) % self.duration_s

    def compute_age(self, now_s):
        return now_s - self.get_task_start(now_s) if now_s < self.stop_time_s else 0.0


class ModelPilot:
    def __init__(self, entry, model: PilotModel, driver):
        self.entry, self.model = entry, model
        self.desired_node_count = model.desired_node_count
        self.process = self.allocation = None
        self.tasks: dict[str, Tasks] = {}  # By node.
        self.decline_count = 0
        self.decline_time_s = -math.inf
        self._driver, self._state = driver, driver.state
        self._answer_times_s = {}  # By offer id.
        self._proposed_grants = set()
        self._timer_s = math.inf

    @property
    def spec(self):
        return self.entry.spec

    def can_use(self, node):
        return node.matches(self.spec) and (node.description.gpus > 0 or not self.model.needs_gpus)

    def connect(self):
        self._send(PilotHello(self.process.name, self.process.incarnation, "https://pilot"))

    def handle_message(self, message):
        if isinstance(message, LeaderAnnouncement):
            self.renew_lease()
        elif isinstance(message, AllocationDelta):
            assert message.base_version == self.allocation.version
            self._apply_allocation(message.apply_to(self.allocation))
        elif isinstance(message, Allocation):
            self._apply_allocation(message)

    def renew_lease(self):
        if self.process is None:
            return
        now_s, costs = self._state.now_s, []
        for name, tasks in self.tasks.items():
            if now_s >= tasks.stop_time_s:
                costs.append(NodeCost(name, 0, 0.0))
            elif tasks.duration_s == math.inf:
                costs.append(NodeCost(name, SLOT_COUNT, SLOT_COUNT * tasks.start_time_s))
            else:
                start_s = tasks.get_task_start(now_s)
                ends = [(start_s, start_s + tasks.duration_s, SLOT_COUNT)]
                costs.append(NodeCost(name, SLOT_COUNT, SLOT_COUNT * start_s, 0.0, ends, tasks.duration_s))
        renew = Renew(now_s, self.desired_node_count, costs, is_settled=not self.tasks, accepts_deltas=True)
        renew.allocation_version = self.allocation and self.allocation.version
        renew.required_sizes = [GPU_TASK_SIZE] if self.model.needs_gpus else []
        self._send(renew)

    def _send(self, message):
        self._driver.send_as_pilot(self, message)

    def _apply_allocation(self, allocation):
        now_s, old_tasks = self._state.now_s, self.tasks
        self.allocation, self.tasks = allocation, {}
        for grant in allocation.nodes:
            tasks = old_tasks.get(grant.node)
            if tasks is None or tasks.grant.epoch != grant.epoch:
                tasks = Tasks(grant, self.model.task_duration_s, now_s, now_s)
            tasks.grant, self.tasks[grant.node] = grant, tasks
        self.update()
        if allocation.phase == "stopping" or allocation.awaits_attachment:
            self.renew_lease()

    def update(self):
        """Start and end tasks, release nodes and answer offers."""
        if self.allocation is None or self.allocation.phase != "active":
            return
        now_s = self._state.now_s
        has_changed = self._run_tasks(now_s)
        times_s = [tasks.stop_time_s for tasks in self.tasks.values()]
        times_s += self._release_nodes(now_s) + self._answer_offers(now_s)
        if self.model.proposes:
            self._propose_replacement()
        if has_changed:
            self.renew_lease()
        timer_s = min((time_s for time_s in times_s if time_s > now_s), default=math.inf)
        if timer_s < self._timer_s or self._timer_s <= now_s:
            self._timer_s = timer_s
            self._driver.call_at(timer_s, self.update)

    def _get_end_limit(self, grant):
        """Return the time by which a task must end."""
        if grant.reclaim_time_s is not None:
            return grant.reclaim_time_s - self.spec.notice_s
        if grant.is_loan and self.model.task_duration_s < math.inf:
            return grant.end_time_s - self._state.config.timeouts.return_margin_s - 0.1
        return math.inf

    def _run_tasks(self, now_s):
        duration_s, busy_count, has_changed = self.model.task_duration_s, 0, False
        for name, tasks in sorted(self.tasks.items(), key=lambda item: item[1].stop_time_s <= now_s):
            node, limit_s = self._state.nodes[name], self._get_end_limit(tasks.grant)
            is_live = node.agent.epoch == tasks.grant.epoch and node.agent.get_state(now_s) == "owned"
            was_busy = now_s < tasks.stop_time_s
            has_work = is_live and busy_count < self.desired_node_count and self.can_use(node)
            if not has_work:
                tasks.stop_time_s = min(tasks.stop_time_s, now_s)
            elif was_busy or now_s + duration_s <= limit_s:
                tasks.start_time_s = tasks.get_task_start(now_s) if was_busy else now_s
                end_s = tasks.start_time_s + duration_s
                if math.inf in (limit_s, duration_s):
                    tasks.stop_time_s = math.inf
                else:
                    tasks.stop_time_s = end_s + max(0.0, limit_s - end_s) // duration_s * duration_s
            is_busy = now_s < tasks.stop_time_s
            if has_work and not (is_busy or tasks.has_work):
                tasks.stop_time_s = now_s  # Until now, it was idle for lack of work.
            tasks.has_work = has_work
            tasks.has_stopped_for_reclaim = has_work and not is_busy
            busy_count += is_busy
            has_changed |= is_busy != was_busy
            if is_live:
                node.agent.has_processes = is_busy
        return has_changed

    def _release_nodes(self, now_s):
        """Release empty nodes as `Negotiator` does, and return the times of later releases."""
        times_s = []
        kept_count = sum(t.grant.reclaim_time_s is None and not t.grant.is_loan for t in self.tasks.values())
        for name, tasks in list(self.tasks.items()):
            grant = tasks.grant
            if now_s < tasks.stop_time_s or grant.is_urgent:
                continue
            if grant.reclaim_time_s is not None:
                reason, time_s = "drained", grant.needed_time_s - NEEDED_TIME_LEAD_S
            elif self.allocation.is_contended and (grant.is_loan or kept_count > self.spec.min_nodes):
                reason, time_s = "idle", tasks.stop_time_s + self._state.config.policy.idle_release_s
            else:
                continue
            if time_s > now_s:
                times_s.append(time_s)
            else:
                kept_count -= reason == "idle" and not grant.is_loan
                self._send(Release({name: grant.epoch}, reason))
        return times_s

    def _answer_offers(self, now_s):
        """Answer the offers that are due, and return the times of later answers."""
        held_count = sum(tasks.grant.reclaim_time_s is None for tasks in self.tasks.values())
        for offer in self.allocation.offers:
            if offer.id not in self._answer_times_s:
                self._answer_times_s[offer.id] = now_s + self.model.answer_delay_s
                self._driver.notify_checks("handle_offer", self, offer)
            if self._answer_times_s[offer.id] > now_s:
                continue
            self._answer_times_s[offer.id] = math.inf
            names = offer.nodes
            if offer.kind in ("grow", "loan"):
                names = [name for name in names if self.can_use(self._state.nodes[name])]
                names = names[: max(0, self.desired_node_count - held_count)]
            if (
                offer.kind == "loan"
                and offer.return_time_s - now_s - 3 < self.model.task_duration_s < math.inf
            ):
                names = []
            held_count += len(names) * (offer.kind != "extension")
            if names != offer.nodes:
                self.decline_count, self.decline_time_s = self.decline_count + 1, now_s
            self._send(Accept(offer.id, names))
        return [self._answer_times_s[offer.id] for offer in self.allocation.offers]

    def _propose_replacement(self):
        """Propose another node for a reclaimed one. A pilot does not know the recipient's constraints."""
        grants = [
            t.grant for t in self.tasks.values() if (t.grant.node, t.grant.epoch) not in self._proposed_grants
        ]
        reclaimed = [grant for grant in grants if grant.reclaim_time_s is not None]
        kept = [g for g in grants if g.reclaim_time_s is None and g.is_reachable and not g.is_loan]
        if reclaimed and kept:
            self._proposed_grants.update((grant.node, grant.epoch) for grant in (reclaimed[0], kept[-1]))
            self._send(Propose({reclaimed[0].node: kept[-1].node}))
