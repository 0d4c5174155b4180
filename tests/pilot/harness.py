"""Pilot incarnations and the agents' real fences on virtual time, with a model of everything else."""

import math
from collections import Counter, deque
from dataclasses import dataclass, field

import msgspec

from nodelease.agent import effects
from nodelease.agent.fence import Fence
from nodelease.config import Policy, Timeouts
from nodelease.pilot.core import PilotCore
from nodelease.pilot.dispatch.dispatcher import Send
from nodelease.pilot.queue.records import Record
from nodelease.pilot.queue.selections import plan_cancellation
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.allocation import Allocation, LeaseRenewed, NodeGrant, Release, Renew
from nodelease.protocol.attempts import Outcome
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.node import Grant, NodeDescription, RenewNode, Revoke
from nodelease.protocol.resources import PilotSpec
from nodelease.protocol.tasks import TaskSelection, TaskSpec
from tests.pilot.calls import submit_tasks

STEP_S = 0.1
NODE_ERROR_EXIT_CODE = 127
MISSING_DIRECTORY_EXIT_CODE = 126  # A stand-in, with which a task asks this model for that error.
TIMEOUTS = Timeouts(
    leader_timeout_s=0.25,
    heartbeat_interval_s=1,
    node_timeout_s=3,
    node_lease_s=6,
    lease_margin_s=1,
    pilot_lease_s=3,
    outage_limit_s=20,
)


def create_task(duration_s, count=1, exit_code=0, **fields):
    array = ((1, count, 1),) if count > 1 else None
    return TaskSpec(command=("sleep", str(duration_s), str(exit_code)), array=array, **fields)


class Node:
    """An agent with simulated processes. The kernel timer and the processes also run while it is cut off."""

    def __init__(self, harness, name, description):
        self.harness, self.name, self.description = harness, name, description
        self.is_partitioned = False
        self.reaches_permits = True  # Also while it is partitioned.
        self.is_broken = False  # Each command exits with 1 at once.
        self.node_error = ""
        self.oom_suspect_count = 0  # Of the next exits with 0.
        self.exits_on_signal = False  # On that of a preemption.
        self.spool = {}
        self.processes = {}  # Attempt id to (start time, end time, exit code).
        self.boot_count = 0
        self.restart()

    def restart(self):
        self.processes.clear()
        self.boot_count += 1
        self.boot_id = f"boot{self.boot_count}"
        spooled = [("queue", outcome) for outcome in self.spool.values()]
        self.fence = Fence(self.name, self.boot_id, self.description, TIMEOUTS, spooled)

    def send(self, message):
        self.apply(self.fence.handle_scheduler_message(message, self.harness.now_s))

    def step(self):
        now_s = self.harness.now_s
        self.end_processes([key for key, process in self.processes.items() if process[1] <= now_s], "exited")
        self.apply(self.fence.handle_timer(now_s))

    def end_processes(self, attempt_ids, kind):
        outcomes = []
        for attempt_id in attempt_ids:
            started_at_s, _, exit_code = self.processes.pop(attempt_id)
            outcome = Outcome(attempt_id, self.epoch, kind, exit_code, self.harness.now_s - started_at_s)
            if exit_code == NODE_ERROR_EXIT_CODE:
                outcome = msgspec.structs.replace(outcome, node_error=self.node_error or "repaired")
            if exit_code == MISSING_DIRECTORY_EXIT_CODE:
                outcome = msgspec.structs.replace(outcome, node_error="ENOENT", is_directory_missing=True)
            if (kind, exit_code) == ("exited", 0) and self.oom_suspect_count:
                self.oom_suspect_count -= 1
                outcome = msgspec.structs.replace(outcome, exit_code=137, is_oom_suspect=True)
            if kind == "reclaimed" and self.fence.active_grant is not None:
                outcome = msgspec.structs.replace(outcome, is_preempted=True)
            self.spool[attempt_id] = outcome
            outcomes.append(outcome)
            self.harness.completions[attempt_id.task_id] += kind == "exited"
        self.apply(self.fence.handle_outcomes(outcomes, self.harness.now_s))

    def has_permit(self, epoch):
        is_revoked = (self.name, epoch) in self.harness.revoked_permits
        return self.reaches_permits and not is_revoked and epoch >= self.harness.queue.generation_base

    def apply(self, fence_effects):
        for effect in fence_effects:
            match effect:
                case effects.SendToPilot():
                    effect.peer.to_pilot.append(effect.message)
                case effects.OpenContainment():
                    self.epoch = effect.epoch
                case effects.StartProcess():
                    self.harness.record_start(self.name, effect.attempt_id)
                    _, duration_s, exit_code = effect.command.argv[-3:]
                    if self.is_broken or self.node_error:
                        duration_s, exit_code = 0, NODE_ERROR_EXIT_CODE if self.node_error else 1
                    now_s = self.harness.now_s
                    self.processes[effect.attempt_id] = (now_s, now_s + float(duration_s), int(exit_code))
                case effects.KillAttempt() if effect.attempt_id in self.processes:
                    self.end_processes([effect.attempt_id], effect.kind)
                case effects.PreemptAttempt():
                    self.harness.preempted_ids.append(effect.attempt_id.task_id)
                    if self.exits_on_signal:
                        self.end_processes([effect.attempt_id], "reclaimed")
                case effects.CloseContainment():
                    self.end_processes(list(self.processes), effect.kind)
                    self.apply(self.fence.handle_containment_end(self.harness.now_s))
                case effects.CheckLeasePermit() if self.has_permit(effect.epoch):
                    self.apply(self.fence.handle_lease_permit(effect, self.harness.now_s))
                case effects.DeleteOutcome():
                    self.spool.pop(effect.outcome.attempt_id, None)


@dataclass(eq=False)
class Link:
    to_agent: deque = field(default_factory=deque)
    to_pilot: deque = field(default_factory=deque)
    is_stalled: bool = False


class Incarnation:
    def __init__(self, number, timeouts):
        self.core = PilotCore(number, timeouts, Policy(idle_release_s=2), holder_time_limit_s=110)
        self.links = {}
        self.dialed_nodes = set()
        self.unreachable_nodes = set()
        self.is_paused = False
        self.reaches_permits = True
        self.batch = None  # (encoded records, position) of the commit in flight.


class Harness:
    def __init__(self, node_count=2, slots=2, **description_fields):
        self.now_s = 1000.0
        description = NodeDescription("host:1", slots, **description_fields)
        self.nodes = {f"n{index}": Node(self, f"n{index}", description) for index in range(node_count)}
        self.grants = {}
        self.offers = []
        self.unfenced_nodes = set()
        self.revoked_permits = set()
        self.phase = "active"
        self.notice_s = 2.0
        self.min_nodes = 0
        self.walltime_s = 12 * 3600
        self.is_contended = False
        self.are_predecessors_dead = True
        self.is_store_available = self.is_scheduler_available = True
        self.batches = []
        self.pool_spec = None
        self.incarnations = []
        self.scheduler_inbox = []
        self.starts = []  # (time, node, attempt id)
        self.completions = Counter()
        self.preempted_ids = []
        self.cancelled_active_ids = set()  # Of the tasks that were admitted and unfinished at a cancellation.
        self.counter = 0
        self.start_incarnation()

    @property
    def pilot(self):
        return self.incarnations[-1]

    @property
    def dispatcher(self):
        return self.pilot.core.dispatcher

    @property
    def queue(self):
        return self.dispatcher.queue

    def take_number(self):
        self.counter += 1
        return self.counter

    def replay_log(self):
        queue = TaskQueue()
        for batch in self.batches:
            queue.replay(msgspec.msgpack.decode(batch, type=list[Record]))
        run_synchronously(queue.rebuild_index())
        return queue

    def start_incarnation(self, *, is_predecessor_killed=True, timeouts=TIMEOUTS):
        """A predecessor that survives commits nothing, but still reaches the agents."""
        if is_predecessor_killed:
            self.incarnations.clear()
        self.are_predecessors_dead = is_predecessor_killed
        self.incarnations.append(Incarnation(self.take_number(), timeouts))
        self.publish_allocation()
        core = self.pilot.core
        core.adopt_queue(self.replay_log(), core.negotiator.allocation, self.now_s, self.pool_spec)
        core.dispatcher.record_opened_generation()

    def submit(self, *specs):
        receipt = submit_tasks(self.queue, *specs, key=str(self.take_number()))
        self.commit_now()
        return receipt

    def cancel(self, *id_ranges):
        for record in plan_cancellation(self.queue, TaskSelection(id_ranges=list(id_ranges) or None)):
            self.cancelled_active_ids.update(
                task_id
                for task_id in self.queue.unfinished_tasks
                if any(first <= task_id <= last for first, last in record.id_ranges)
            )
            self.dispatcher.cancel_tasks(record)
        self.commit_now()

    def commit_now(self):
        self.step_log()
        self.step_log()

    def grant(self, *names, loan_s=None, lifetime_s=1e6):
        for name in names or list(self.nodes):
            node, epoch = self.nodes[name], self.take_number()
            end_s, is_loan = self.now_s + (loan_s or lifetime_s), loan_s is not None
            self.grants[name] = NodeGrant(name, epoch, node.boot_id, b"key", node.description, end_s, is_loan)
            lease_until_s = self.now_s + TIMEOUTS.node_lease_s
            node.send(Grant(epoch, 1, node.boot_id, "p", "u", end_s, is_loan, lease_until_s, "queue", b"key"))
        self.publish_allocation()

    def reclaim(self, name, grace_s, **grant_fields):
        self.grants[name] = msgspec.structs.replace(
            self.grants[name], reclaim_time_s=self.now_s + grace_s, **grant_fields
        )
        self.publish_allocation()

    def revoke(self, name):
        self.grants.pop(name, None)
        self.unfenced_nodes.add(name)
        self.publish_allocation()

    def restart_node(self, name):
        self.break_links(name)
        self.nodes[name].restart()
        self.revoke(name)

    def break_links(self, name):
        for incarnation in self.incarnations:
            if incarnation.links.pop(name, None) is not None:
                incarnation.core.dispatcher.handle_connection(name, is_open=False)

    def publish_allocation(self):
        allocation = Allocation(
            (1, self.take_number()),
            self.now_s,
            self.phase,
            "queue",
            "u",
            PilotSpec(
                name="p",
                nodes=len(self.nodes),
                min_nodes=self.min_nodes,
                walltime_s=self.walltime_s,
                notice_s=self.notice_s,
            ),
            list(self.grants.values()),
            self.offers,
            self.is_contended,
            self.are_predecessors_dead,
            TIMEOUTS.lease_timeouts,
        )
        self.pilot.core.negotiator.handle_message(allocation, self.now_s)

    def record_start(self, node_name, attempt_id):
        running_ids = [key.task_id for node in self.nodes.values() for key in node.processes]
        assert attempt_id.task_id not in running_ids, f"two attempts overlap: {attempt_id}"
        assert all(attempt_id != start[2] for start in self.starts), f"{attempt_id} started twice"
        self.starts.append((self.now_s, node_name, attempt_id))

    def list_started_ids(self):
        return [attempt_id.task_id for _, _, attempt_id in self.starts]

    def list_messages(self, message_type):
        return [message for message in self.scheduler_inbox if isinstance(message, message_type)]

    def run_for(self, duration_s):
        for _ in range(round(duration_s / STEP_S)):
            self.step()

    def run_until(self, condition, timeout_s=300):
        deadline_s = self.now_s + timeout_s
        while not condition():
            assert self.now_s < deadline_s, f"timed out with {self.queue.counts}"
            self.step()

    def run_until_finished(self):
        self.run_until(lambda: not self.queue.counts["queued"] and not self.queue.counts["running"])

    def step(self, get_delivery_count=lambda: math.inf):
        self.now_s += STEP_S
        for name, node in self.nodes.items():
            node.step()
            if self.is_scheduler_available and not node.is_partitioned:
                if name in self.unfenced_nodes:
                    self.unfenced_nodes.remove(name)
                    node.send(Revoke(self.take_number(), self.now_s, self.now_s))
                elif name in self.grants:
                    node.send(RenewNode(self.grants[name].epoch, self.now_s + TIMEOUTS.node_lease_s))
        for incarnation in self.incarnations:
            if not incarnation.is_paused:
                self.step_incarnation(incarnation, get_delivery_count)
        if self.is_store_available and not self.pilot.is_paused:
            self.step_log()

    def step_log(self):
        if self.pilot.batch is not None:
            self.batches.append(self.pilot.batch[0])
            self.dispatcher.handle_commit(self.pilot.batch[1])
        self.pilot.batch = (msgspec.msgpack.encode(self.queue.take_records()), self.queue.position)

    def step_incarnation(self, incarnation, get_delivery_count):
        dispatcher = incarnation.core.dispatcher
        for name, node in self.nodes.items():
            if node.is_partitioned or name in incarnation.unreachable_nodes:
                continue
            if name in incarnation.dialed_nodes and name not in incarnation.links:
                incarnation.links[name] = Link()
                dispatcher.handle_connection(name, is_open=True)
            if (link := incarnation.links.get(name)) is not None and not link.is_stalled:
                for _ in range(min(len(link.to_agent), get_delivery_count())):
                    node.apply(node.fence.handle_pilot_message(link, link.to_agent.popleft(), self.now_s))
                for _ in range(min(len(link.to_pilot), get_delivery_count())):
                    dispatcher.handle_message(name, link.to_pilot.popleft(), self.now_s)
        messages, agent_effects = incarnation.core.advance(self.now_s)
        for session in dispatcher.unrevoked_sessions if incarnation.reaches_permits else ():
            self.revoked_permits.add((session.record.node, session.record.epoch))
            dispatcher.record_revoked_permit(session)
        for effect in agent_effects:
            if not isinstance(effect, Send):
                incarnation.dialed_nodes.add(effect.node)
                if effect.is_stalled and incarnation.links.pop(effect.node, None):
                    dispatcher.handle_connection(effect.node, is_open=False)
            elif effect.node in incarnation.links:
                incarnation.links[effect.node].to_agent.append(effect.message)
        if incarnation is self.pilot and self.is_scheduler_available:
            for message in messages:
                self.handle_pilot_message(message)

    def handle_pilot_message(self, message):
        self.scheduler_inbox.append(message)
        if isinstance(message, Renew):
            sizes = [(d.slots, d.memory_mb, d.gpus) for d in (n.description for n in self.nodes.values())]
            renewal = LeaseRenewed(message.clock_s, self.now_s, sizes)
            self.pilot.core.negotiator.handle_message(renewal, self.now_s)
        elif isinstance(message, Release):
            for name, epoch in message.nodes.items():
                if name in self.grants and self.grants[name].epoch == epoch:
                    self.revoke(name)
