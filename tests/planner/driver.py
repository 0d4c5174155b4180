"""Runs the traffic of one seed against a `Scheduler` on virtual time, and shows every effect to the checks.

It uses the public methods of `Scheduler`, its `Output` and `LedgerView`, and no field of the ledger.
"""

import heapq
import itertools
import math
import traceback
from collections import Counter
from functools import partial
from typing import NamedTuple

import msgspec

from nodelease.config import SiteConfig, Timeouts
from nodelease.protocol.allocation import Accept, Propose, Release
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.node import Grant, RenewNode, Revoke
from nodelease.protocol.resources import PilotSpec, Principal, UrgentSpec
from nodelease.protocol.service_host import RunPilots, ServiceHello, ServiceReport
from nodelease.scheduler.maintenance import build_window
from nodelease.scheduler.ownership.node_records import build_record
from nodelease.scheduler.records import decode_records, encode_record
from nodelease.scheduler.views import LedgerView
from nodelease.simulation.direct_scheduler import DirectScheduler
from nodelease.simulation.model_agent import OwnershipOverlapError
from tests.planner.checks import create_checks
from tests.planner.model_pilot import ModelPilot
from tests.planner.state import Entry, Node, Reservation, State
from tests.planner.trace import describe_allocation, describe_value
from tests.planner.traffic import COMMAND, START_TIME_S, Traffic, generate_traffic

# Heartbeats are most of a seed's events, so they are less frequent than by default.
HEARTBEAT_INTERVAL_S = 10.0
TIMEOUTS = Timeouts(
    heartbeat_interval_s=HEARTBEAT_INTERVAL_S,
    node_timeout_s=25.0,
    pilot_renewal_interval_s=HEARTBEAT_INTERVAL_S,
    pilot_lease_s=30.0,
)
EVENT_DURATION_S = 1e-6  # No two events share a time, so times give their order.
RECONNECT_DURATION_S = 0.2  # After an election, half of the agents connect this much later.
SETTLE_DURATION_S = 60.0  # From the last operation or start until the pilots are stopped.
MAX_DURATION_S = 6000.0
MAX_STEP_COUNT = 50_000
SERVICE_HOST = "host"


class SeedResult(NamedTuple):
    seed: int
    violations: dict[str, str]  # The first of each check.
    counts: Counter


def run_seed(seed, excluded_features=(), write_trace=None):
    state = run_traffic(generate_traffic(seed, excluded_features), write_trace)
    return SeedResult(seed, state.violations, state.counts)


def run_traffic(traffic: Traffic, write_trace=None):
    driver = Driver(traffic, write_trace)
    try:
        driver.run_events()
    except OwnershipOverlapError as error:
        driver.state.report_violation("overlap", str(error))
    except Exception:
        driver.state.report_violation("exception", traceback.format_exc(limit=-4))
    return driver.state


def _get_delivery_order(item):
    """The checks judge a Revoke after the Grants of its commit, and before pilots learn of it."""
    role, _, message = item
    return role != "agent", isinstance(message, Revoke)


class Driver:
    def __init__(self, traffic: Traffic, write_trace=None):
        config = SiteConfig(
            store=[],
            scheduler=[],
            tls_directory="",
            output_directory="/",
            timeouts=TIMEOUTS,
            policy=traffic.policy,
        )
        nodes = {model.name: Node(model, TIMEOUTS.return_margin_s) for model in traffic.nodes}
        self.state = State(config, nodes, START_TIME_S - 1, write_trace=write_trace)
        self._checks = create_checks(self.state)
        self._scheduler = self._view = None  # None between two leaders.
        self._store = {}
        self._terms = itertools.count(1)
        self._heap, self._event_ids = [], itertools.count()
        self._connected_names = set()
        self._ready_time_s = -math.inf  # Operations wait until every agent has reached the leader.
        self._commits_until_failure, self._downtime_s = None, 0.0
        self._event_sequence = 0
        self._has_changed = False
        self._last_activity_s = self._last_work_s = traffic.operations[-1].time_s
        self._is_finished = False
        self.state.trace(f"features: {' '.join(traffic.features)}\n{describe_value(traffic.policy)}")
        for model in traffic.nodes:
            self.state.trace(describe_value(model))
        self.call_at(self.state.now_s, self._elect_leader)
        self.call_at(START_TIME_S + HEARTBEAT_INTERVAL_S / 3, self._send_heartbeats)
        for operation in traffic.operations:
            self.call_at(operation.time_s, partial(self._apply_operation, operation))

    def call_at(self, time_s, callback):
        if time_s < math.inf:
            heapq.heappush(self._heap, (time_s, next(self._event_ids), callback))

    def notify_checks(self, method_name, *arguments):
        for check in self._checks:
            getattr(check, method_name)(*arguments)

    def _record_change(self, kind):
        self.state.change_times_s[kind] = self.state.now_s
        self._has_changed = True
        self.notify_checks("handle_change", kind)

    def run_events(self):
        state, heap = self.state, self._heap
        while not self._is_finished:
            step_time_s = self._scheduler.get_next_step_time() if self._scheduler else math.inf
            is_event = heap[0][0] <= step_time_s
            time_s = (
                max(state.now_s + EVENT_DURATION_S, heap[0][0]) if is_event else max(state.now_s, step_time_s)
            )
            state.counts["idle_node_s"] += (time_s - state.now_s) * len(state.list_idle_nodes())
            state.now_s = time_s
            if is_event:
                heapq.heappop(heap)[2]()
            while self._scheduler and self._run_step():
                pass
            if self._scheduler and state.now_s >= self._ready_time_s:
                self._read_queue()
                if self._has_changed:
                    self._has_changed = False
                    self.notify_checks("check_state")
        state.counts["node_s"] += (state.now_s - START_TIME_S) * len(state.nodes)
        self.notify_checks("check_end")

    def _run_step(self):
        """Commit and deliver one output, and return whether it had messages."""
        state = self.state
        state.counts["steps"] += 1
        if state.counts["steps"] > MAX_STEP_COUNT:
            raise RuntimeError(f"the scheduler has run more than {MAX_STEP_COUNT=} steps")
        output = self._scheduler.run_step(state.now_s)
        output.records += map(build_record, output.nodes)
        if output.records or output.deleted_keys:
            self._has_changed = True
            for key in output.deleted_keys:
                self._store.pop(key, None)
            self._store.update((record.key, encode_record(record)) for record in output.records)
            if self._commits_until_failure is not None:
                self._commits_until_failure -= 1
                if self._commits_until_failure == 0:
                    self._stop_leader()  # The commit is durable, and its messages are lost.
                    return False
            self._read_events()
            for request in [request for request in state.pending_requests if request.resize]:
                self._read_entry(request)  # Its pilot may have lost a node.
            if any(getattr(record, "state", None) == "queued" for record in output.records):
                self._read_queue()  # No topic announces that a starting entry is queued again.
        for owner in sorted(output.changed_topics, key=lambda owner: not self._is_pilot_request(owner)):
            if owner in state.entries:
                self._read_entry(state.entries[owner])
        for role, name, message in sorted(output.messages, key=_get_delivery_order):
            if role == "agent":
                self._deliver_to_agent(state.nodes[name], message)
            elif role == "pilot":
                self._deliver_to_pilot(state.pilots[f"pilot:{name}"], message)
            else:
                self._deliver_to_service_host(message)
        return bool(output.messages)

    # What clients see.

    def _read_events(self):
        for event in self._view.list_events(self._event_sequence, 1000, None):
            self._event_sequence = event.sequence
            self.state.trace(
                f"  event {event.kind} {event.owner or ''} {','.join(event.nodes)} {event.detail}"
            )
            self.notify_checks("handle_event", event)
            if event.kind == "preempted":
                self.state.yielding_owners.add(event.owner)
            elif event.kind in ("restarted", "succeeded", "failed", "cancelled"):
                self.state.yielding_owners.discard(event.owner)
            for name in event.nodes if event.detail == "no longer urgent" else ():
                self._set_urgency(self.state.pilots[event.owner], self.state.nodes[name], is_urgent=False)

    def _set_urgency(self, pilot, node, *, is_urgent):
        if node.request and not is_urgent:
            self.notify_checks("handle_demotion", pilot, node)
            node.request = None
        if node.is_urgent != is_urgent:
            node.is_urgent = is_urgent
            self._record_change("resize")

    def _is_pilot_request(self, owner):
        return owner in self.state.entries and self.state.entries[owner].pilot is not None

    def _read_pilot_request(self, request, was_waiting):
        """To the checks, it is a request for the nodes that its pilot lacks."""
        state, pilot, resource = self.state, request.pilot, request.resource
        pilot_resource = self._view.build_pilot(self._scheduler.get_pilot(pilot.name))
        if resource.state == "starting":
            if request.resize:
                if not self._scheduler.ledger.is_recovering:
                    request.lost_names = tuple(
                        name
                        for name, tasks in state.pilots[pilot.owner].tasks.items()
                        if tasks.grant.is_urgent and self._view.find_node(name).state == "quarantined"
                    )
                request.min_node_count = request.total_count - pilot_resource.urgent_node_count
                request.min_node_count += sum(name in pilot_resource.nodes for name in request.lost_names)
                request.spec = msgspec.structs.replace(request.spec, nodes=request.min_node_count)
            return
        names = resource.nodes
        resource.nodes = [
            name
            for name in names
            if not state.nodes[name].is_urgent and name not in state.pilots[pilot.owner].tasks
        ]
        request.is_cancelled |= resource.state == "cancelled"
        for name in names if was_waiting else ():
            state.nodes[name].request = request
        if was_waiting and request.resize:
            if names:
                pilot.spec = msgspec.structs.replace(
                    pilot.spec, nodes=request.total_count, max_nodes=request.resize.max_nodes
                )
                request.is_cancelled |= not resource.nodes  # It has taken nothing.
                self._record_change("resize")
            self.notify_checks("handle_resize_answer", request, pilot_resource)

    def _read_queue(self):
        for entry in list(self.state.queue):
            self._read_entry(entry)

    def _read_entry(self, entry):
        state, previous, was_waiting = self.state, entry.resource, entry.is_waiting
        if entry.kind == "pilot":
            entry.resource = resource = self._view.build_pilot(self._scheduler.get_pilot(entry.name))
        else:
            run = self._scheduler.get_run(entry.kind, entry.name)
            entry.resource = resource = self._view.build_run(run, with_ranks=False)
        if entry.pilot:
            self._read_pilot_request(entry, was_waiting)
        elif entry.kind == "pilot":
            for request in [r for r in state.pending_requests if r.pilot is entry]:
                self._read_entry(request)
        elif entry.is_waiting and not was_waiting:  # A preempted job.
            state.queue.append(entry)
            self._sort_queue()
            self._record_change("queue_order")
        if entry.kind != "urgent" and resource.planned_start_time != (
            previous and previous.planned_start_time
        ):
            self._has_changed = True
            state.trace(f"  {entry.owner} planned_start_time={resource.planned_start_time}")
        if was_waiting and not entry.is_waiting and (entry.kind != "pilot" or entry in state.queue):
            (state.pending_requests if entry.kind == "urgent" else state.queue).remove(entry)
            self._last_activity_s = max(self._last_activity_s, state.now_s)
            state.counts[f"{entry.kind}_{'started' if resource.nodes else resource.state}"] += 1
            state.trace(
                f"  {entry.owner} is {resource.state} {','.join(resource.nodes)} {resource.reason or ''}"
            )
            self.notify_checks("handle_answer", entry)
            if entry.is_running:
                self.call_at(
                    state.now_s + entry.run_time_s, partial(self._finish_command, entry, resource.start_time)
                )

    # Agents, pilots and the service host.

    def _deliver_to_agent(self, node, message):
        if node.fault or node.name not in self._connected_names or isinstance(message, RenewNode):
            return
        agent = node.agent
        if isinstance(message, Revoke) and message.epoch > agent.epoch and agent.owner:
            self.state.trace(f"  {node.name} revoked from {agent.owner}, SIGKILL at {message.kill_at_s:.3f}")
            self.notify_checks("handle_revoke", node, message)
        is_new_grant = isinstance(message, Grant) and message.epoch > agent.epoch
        previous_kill_time_s = agent.kill_time_s
        agent.apply_message(message, self.state.now_s)
        if isinstance(message, Revoke):
            end_time_s = min(message.signal_at_s, agent.kill_time_s, agent.empty_time_s)
            may_be_lost = self.state.now_s < end_time_s and node.fault_time_s > -math.inf
            node.has_lost_command = may_be_lost and not agent.grant.queue_id
            if (
                node.request is None
                or node.request.resource.start_time < self.state.now_s - 3
                or (agent.grant and agent.grant.owner) == node.request.pilot.owner
            ):
                node.request = None
            node.is_urgent = node.is_preemptible = False
        if is_new_grant and agent.epoch == message.epoch:
            node.is_preemptible = getattr(self.state.entries[message.owner].spec, "is_preemptible", False)
            if node.request and node.request.pilot.owner != message.owner:
                node.request = None
            node.is_urgent = node.request is not None
            kind = "loan" if message.is_loan else "grant"
            self.state.trace(f"  {node.name} {kind} to {message.owner} until {message.end_by_s:.3f}")
            self.state.counts["loaned_nodes"] += message.is_loan
            self.notify_checks("handle_grant", node, message)
        elif agent.kill_time_s > previous_kill_time_s + 1 and message.is_loan:
            self.state.trace(f"  {node.name} loan extended until {message.end_by_s:.3f}")
            self.state.counts["loan_extensions"] += 1
        self._send_report(node)

    def _send_report(self, node):
        now_s = self.state.now_s
        if self._scheduler and not node.fault and node.name in self._connected_names:
            report = node.agent.build_report(now_s)
            node.has_reported_estimate = report.exit_estimate_s is not None
            self._scheduler.handle_agent_message(node.name, report, now_s)
        if (timer_s := node.agent.get_timer(now_s)) != node.timer_s:
            node.timer_s = timer_s
            self.call_at(timer_s, partial(self._handle_agent_timer, node, timer_s))

    def _handle_agent_timer(self, node, timer_s):
        if node.timer_s == timer_s:
            node.has_lost_command = False
            self.state.trace(f"  {node.name} is {node.agent.get_state(timer_s)}")
            self._has_changed = True
            self._send_report(node)

    def _connect_agent(self, node):
        if self._scheduler and not node.fault:
            self._connected_names.add(node.name)
            self._scheduler.handle_agent_message(node.name, node.agent.build_hello(), self.state.now_s)

    def _finish_command(self, entry, start_time):
        if getattr(entry.resource, "restart_count", 0) and entry.resource.start_time != start_time:
            return
        nodes = [n for n in self.state.list_nodes_of(entry.owner) if n.agent.kill_time_s > self.state.now_s]
        for node in nodes:
            node.agent.exit_code = 0
            self._send_report(node)
        if nodes:
            self.state.trace(f"the command of {entry.owner} exits")
            self._record_change("early_end")

    def _deliver_to_pilot(self, pilot, message):
        previous = pilot.allocation
        pilot.handle_message(message)
        if pilot.allocation is not previous:
            self._has_changed = True
            for grant in pilot.allocation.nodes:
                self._set_urgency(pilot, self.state.nodes[grant.node], is_urgent=grant.is_urgent)
            if self.state.write_trace and (
                text := describe_allocation(pilot.allocation)
            ) != describe_allocation(previous):
                self.state.trace(f"  {pilot.entry.owner} has {text}")

    def send_as_pilot(self, pilot, message):
        if self._scheduler is None:
            return
        if isinstance(message, Accept | Propose | Release):
            self.state.trace(f"  {pilot.entry.owner} sends {message}")
            self.notify_checks("handle_pilot_message", pilot, message)
        if isinstance(message, Propose):
            self._record_change("proposal")
        elif isinstance(message, Release) and message.reason == "idle":
            self._record_change("release")
        self._scheduler.handle_pilot_message(pilot.process, message, self.state.now_s)

    def _deliver_to_service_host(self, message):
        for process in message.pilots if isinstance(message, RunPilots) else ():
            pilot = self.state.pilots[f"pilot:{process.name}"]
            if pilot.process != process:
                pilot.process = process
                pilot.connect()
        self._send_service_report()

    def _send_service_report(self):
        processes = [pilot.process for pilot in self.state.pilots.values() if pilot.process]
        self._scheduler.handle_service_message(SERVICE_HOST, ServiceReport(processes, []), self.state.now_s)

    def _send_heartbeats(self):
        state = self.state
        self.call_at(state.now_s + HEARTBEAT_INTERVAL_S, self._send_heartbeats)
        if self._scheduler is None:
            return
        self._has_changed = True
        self._send_service_report()
        for node in state.nodes.values():
            self._send_report(node)
        for pilot in state.pilots.values():
            pilot.renew_lease()
        if state.now_s >= self._ready_time_s:
            self._finish_seed()

    def _finish_seed(self):
        """End the seed once nothing waits, or an empty cluster has started nothing for a while.

        Pilots are stopped when only they keep entries waiting.
        """
        state, pilots = self.state, self.state.list_running_pilots()
        has_other_work = (
            bool(state.pending_requests)
            or any(
                entry.is_running and entry.kind != "pilot" and not entry.pilot
                for entry in state.entries.values()
            )
            or any(node.agent.get_state(state.now_s) == "draining" for node in state.nodes.values())
            or any(node.has_window(state.now_s) for node in state.nodes.values())
            or any(reservation.end_time_s > state.now_s for reservation in state.reservations)
        )
        if has_other_work or pilots:
            self._last_work_s = state.now_s
        if state.now_s < self._last_activity_s + SETTLE_DURATION_S:
            return
        is_stuck = state.now_s > min(self._last_work_s + SETTLE_DURATION_S, MAX_DURATION_S)
        self._is_finished = is_stuck or not (state.queue or state.pending_requests)
        for pilot in () if self._is_finished or has_other_work else pilots:
            state.trace(f"stop_pilot {pilot.entry.name}")
            self.stop_pilot(pilot.entry.name)

    # Leaders.

    def _stop_leader(self):
        state = self.state
        state.trace(f"the leader stops for {self._downtime_s} s")
        state.counts["failovers"] += 1
        self._scheduler = self._view = self._commits_until_failure = None
        self._connected_names.clear()
        self._ready_time_s = state.now_s + self._downtime_s + 2 * RECONNECT_DURATION_S
        self._record_change("failover")
        self.call_at(state.now_s + self._downtime_s, self._elect_leader)
        self.call_at(self._ready_time_s, partial(self._record_change, "failover"))

    def _elect_leader(self):
        state = self.state
        state.trace("a leader starts")
        self._scheduler = DirectScheduler(
            state.config, next(self._terms), decode_records(self._store), state.now_s
        )
        self._view = LedgerView(self._scheduler.ledger, 0.0)
        self._record_change("failover")
        self._read_events()
        for entry in sorted(state.entries.values(), key=lambda entry: entry.pilot is None):
            self._read_entry(entry)
        self._scheduler.handle_service_message(SERVICE_HOST, ServiceHello("boot"), state.now_s)
        for pilot in state.pilots.values():
            if pilot.process:
                pilot.connect()
        for index, node in enumerate(state.nodes.values()):
            self.call_at(state.now_s + index % 2 * RECONNECT_DURATION_S, partial(self._connect_agent, node))

    # Operations.

    def _apply_operation(self, operation):
        if self.state.now_s < self._ready_time_s:
            self.call_at(self._ready_time_s, partial(self._apply_operation, operation))
            return
        if self.state.write_trace:
            self.state.trace(" ".join((operation.name, *map(describe_value, operation.arguments))))
        try:
            getattr(self, operation.name)(*operation.arguments)
        except NodeleaseError as error:
            self.state.trace(f"  {type(error).__name__}: {error}")

    def _create_entry(self, owner, spec, user, run_time_s=math.inf):
        return Entry(owner, spec, user, self.state.now_s, self.state.list_matching_nodes(spec), run_time_s)

    def request_urgent(self, spec, user, run_time_s):
        state = self.state
        entry = self._create_entry(f"urgent:{spec.id}", spec, user, run_time_s)
        for pilot in state.list_running_pilots():
            pilot.renew_lease()
        estimate = self._scheduler.estimate_urgent(spec, user, state.now_s)
        state.trace(f"  dry run: {describe_value(estimate)}")
        self._scheduler.request_urgent(spec, Principal(user, "urgent"), state.now_s)
        state.entries[entry.owner] = entry
        state.pending_requests.append(entry)
        self.notify_checks("handle_request", entry, estimate)
        self._record_change("request")

    def _request_pilot_nodes(self, body, pilot, walltime_s, min_nodes=None):
        state = self.state
        self._scheduler.request_pilot_nodes(body, Principal(pilot.user, "urgent"), bytes(16), state.now_s)
        fields = {name: getattr(body, name) for name in ("id", "nodes", "deadline_s", "grace_s", "priority")}
        spec = UrgentSpec(
            **fields, min_nodes=min_nodes, walltime_s=walltime_s, labels=pilot.spec.labels, command=COMMAND
        )
        entry = self._create_entry(f"urgent:{spec.id}", spec, pilot.user)
        entry.pilot, entry.total_count, state.entries[entry.owner] = pilot, body.nodes, entry
        state.pending_requests.append(entry)
        return entry

    def start_urgent_pilot(self, body, user, model):
        spec = PilotSpec(
            **{name: getattr(body, name) for name in PilotSpec.__struct_fields__} | {"min_nodes": 0}
        )
        pilot = self._create_entry(f"pilot:{spec.name}", spec, user)
        request = self._request_pilot_nodes(body, pilot, spec.walltime_s, body.min_nodes or None)
        self.state.entries[pilot.owner], self.state.pilots[pilot.owner] = (
            pilot,
            ModelPilot(pilot, model, self),
        )
        self.state.counts["urgent_pilots"] += 1
        self.notify_checks("handle_request", request, None)
        self._record_change("request")

    def resize_urgent_pilot(self, body):
        pilot = self.state.entries.get(f"pilot:{body.name}")
        if pilot and pilot.is_running:
            walltime_s = pilot.resource.end_time - self.state.now_s
            request = self._request_pilot_nodes(body, pilot, walltime_s)
            if (deadline_s := (walltime_s - pilot.spec.notice_s) / 2) < body.deadline_s:
                request.spec = msgspec.structs.replace(request.spec, deadline_s=deadline_s)
                request.deadline_s = self.state.now_s + max(0.01, deadline_s) - 1e-3
            request.resize = body
            self.state.counts["urgent_resizes"] += 1
            self._read_entry(request)
            self.state.change_times_s["request"] = self.state.now_s
            self._record_change("proposal")  # The checks learn of the nodes that it keeps from the next step.

    def release_last_node(self, owner):
        entry = self.state.entries[owner]
        if (
            entry.is_running
            and len(nodes := self.state.list_nodes_of(owner)) > 1
            and not any(n.fault for n in nodes)
        ):
            run = self._scheduler.get_run(*owner.split(":"))
            self._scheduler.release_nodes(run, [nodes[-1].name], self.state.now_s)
            self.notify_checks("handle_release", nodes[-1])
            self.state.counts["released_nodes"] += 1
            self._record_change("cancellation")

    def _sort_queue(self):
        def rank_entry(entry):
            is_preempted = getattr(entry.resource, "restart_count", 0) > 0
            return -math.inf if is_preempted else -entry.spec.priority, entry.submit_time_s

        self.state.queue.sort(key=rank_entry)

    def _submit_entry(self, entry, submit):
        state = self.state
        try:
            submit()
        except NodeleaseError as error:
            self.notify_checks("handle_rejection", entry, error)
            raise
        state.entries[entry.owner] = entry
        state.queue.append(entry)
        self._sort_queue()
        self._record_change("submission")
        if state.queue[-1] is not entry or len(state.queue) == 1:
            self._record_change("queue_order")

    def submit_job(self, spec, user, run_time_s):
        submit = partial(self._scheduler.submit_job, spec, user, self.state.now_s, is_admin=user == "root")
        self._submit_entry(self._create_entry(f"job:{spec.id}", spec, user, run_time_s), submit)

    def submit_pilot(self, spec, user, model):
        entry = self._create_entry(f"pilot:{spec.name}", spec, user)
        secret = spec.name.encode().ljust(16)
        self._submit_entry(entry, partial(self._scheduler.submit_pilot, spec, user, secret, self.state.now_s))
        self.state.pilots[entry.owner] = ModelPilot(entry, model, self)

    def cancel_run(self, owner):
        self._scheduler.cancel_run(self._scheduler.get_run(*owner.split(":")), self.state.now_s)
        if self.state.entries[owner].is_waiting or self.state.entries[owner].is_running:
            self.state.entries[owner].is_cancelled = True
            self._record_change("cancellation")
        else:
            self.state.entries[owner].is_cancelled_after_end = True

    def extend_run(self, owner, walltime_s):
        self._scheduler.extend_run(self._scheduler.get_run(*owner.split(":")), walltime_s, self.state.now_s)
        self.state.counts["extensions"] += 1
        self._record_change("extension")

    def stop_pilot(self, name):
        self._scheduler.stop_pilot(self._scheduler.get_pilot(name), self.state.now_s)
        self.state.entries[f"pilot:{name}"].is_cancelled = True
        self._record_change("cancellation")

    def resize_pilot(self, name, resize):
        self._scheduler.resize_pilot(self._scheduler.get_pilot(name), resize, self.state.now_s)
        entry = self.state.entries[f"pilot:{name}"]
        entry.spec = msgspec.structs.replace(entry.spec, **msgspec.structs.asdict(resize))
        self.state.counts["resizes"] += 1
        self._record_change("resize")

    def set_backlog(self, name, node_count):
        if pilot := self.state.pilots.get(f"pilot:{name}"):
            pilot.desired_node_count = node_count
            self._record_change("backlog")
            pilot.update()
            pilot.renew_lease()

    def create_reservation(self, spec):
        reservation = Reservation(spec, self.state.list_matching_nodes(spec))
        try:
            self._scheduler.create_reservation(spec, 0.0, self.state.now_s)
        except NodeleaseError as error:
            self.notify_checks("handle_reservation_refusal", reservation, error)
            raise
        self.state.reservations.append(reservation)
        self.state.counts["reservations"] += 1
        self._record_change("reservation")

    def delete_reservation(self, name):
        self._scheduler.delete_reservation(name, self.state.now_s)
        self.state.reservations = [r for r in self.state.reservations if r.spec.name != name]
        self._record_change("reservation")

    def create_maintenance(self, spec):
        try:
            record = self._scheduler.create_maintenance(spec, 0.0, self.state.now_s)
        except NodeleaseError as error:
            self.notify_checks("handle_window_refusal", spec, error)
            raise
        window = build_window(self._scheduler.ledger, record, 0.0)
        for name in spec.nodes:
            self.state.nodes[name].windows.append(window)
        self.call_at(window.start_time, partial(self.notify_checks, "handle_window_start", window))
        self._record_change("drain")

    def delete_maintenance(self, name):
        self._scheduler.delete_maintenance(name, self.state.now_s)
        for node in self.state.nodes.values():
            node.windows = [window for window in node.windows if window.name != name]
        self._record_change("drain")

    def drain_nodes(self, selection):
        self._scheduler.drain_nodes(selection, self.state.now_s)
        self._set_drained(selection, is_drained=True)

    def resume_nodes(self, selection):
        self._scheduler.resume_nodes(selection, self.state.now_s)
        self._set_drained(selection, is_drained=False)

    def _set_drained(self, selection, *, is_drained):
        for name in selection.nodes:
            self.state.nodes[name].is_drained = is_drained
        self.state.counts["drains"] += is_drained
        self._record_change("drain")

    def fail_leader(self, downtime_s, commit_count):
        """Stop the leader now, or after `commit_count` commits, before it sends the last one's messages."""
        self._downtime_s, self._commits_until_failure = downtime_s, commit_count
        if commit_count == 0:
            self._stop_leader()

    def fail_node(self, name, kind):
        node = self.state.nodes[name]
        if node.fault:
            return
        node.fault, node.fault_time_s = kind, self.state.now_s
        if kind != "silent":
            self._connected_names.discard(name)
            self._scheduler.handle_agent_disconnect(name, self.state.now_s)
        if kind == "rebooted":
            node.start_agent()
        self.state.counts["faults"] += 1
        self._record_change("fault")

    def repair_node(self, name):
        node = self.state.nodes[name]
        if node.fault:
            node.fault, node.repair_time_s = None, self.state.now_s
            self._connect_agent(node)
            self._record_change("fault")
