"""The safety checks. Each runs in the step that could break its promise, and raises `ViolationError`."""

import math
from collections import Counter, defaultdict

from nodelease.agent.deadlines import ORDERLY_END_LEAD_S
from nodelease.config import Timeouts
from nodelease.pilot.queue.records import Ended, Record, Withdrawn
from nodelease.protocol.clock import MAX_CLOCK_DRIFT
from nodelease.protocol.node import Grant, NodeReport, RenewNode
from nodelease.protocol.resources import PilotSpec, UrgentRequest
from nodelease.protocol.tasks import Task, TaskSpec
from tests.simulation.faults.event_loop import EventLoop, Machine
from tests.simulation.faults.evidence import Execution, ViolationError
from tests.simulation.faults.ledger_checker import GrantKey, LedgerChecker
from tests.simulation.faults.run_checker import RunChecker

MAX_CLOCK_JUMP_S = 1.2

TaskKey = tuple[str, int]  # (owner, task id)


class Checker:
    def __init__(
        self, loop: EventLoop, timeouts: Timeouts, *, allows_lost_attempts: bool, are_pilots_healthy: bool
    ) -> None:
        self.counts: Counter[str] = Counter()  # How often each situation occurred.
        self.occupants: dict[str, list[Execution]] = defaultdict(list)  # By node; the processes that exist.
        self.ledger = LedgerChecker(loop, self.counts, self.occupants, timeouts.return_margin_s)
        self.runs = RunChecker(loop, self.counts, self.ledger, has_node_faults=allows_lost_attempts)
        self.results: dict[str, Task] = {}  # As clients saw them, by task key.
        self.attach_times_s: dict[GrantKey, float] = {}  # When a pilot first learned that it can start tasks.
        self._loop, self._timeouts, self._allows_lost_attempts = loop, timeouts, allows_lost_attempts
        self._are_pilots_healthy = are_pilots_healthy  # Only a pilot renews a lease in a notice period.
        self._executions: dict[str, list[Execution]] = defaultdict(list)  # By key.
        self._attempts: dict[TaskKey, list[Execution]] = defaultdict(list)
        self._pilot_specs: dict[str, PilotSpec] = {}  # By owner, as is the next.
        self._task_specs: dict[str, list[TaskSpec]] = defaultdict(list)  # In the order of their ids.
        self._declared_lost: set[Execution] = set()
        self._end_times_s: dict[GrantKey, float] = {}  # On the agent's clock, from the first Grant.
        self._true_end_times_s: dict[GrantKey, float] = {}
        self._cluster_offset_s = math.inf  # Cluster time minus true time, in the latest term.

    def record_term(self, cluster_time_s: float) -> None:
        self.counts["terms"] += 1
        previous_offset_s, self._cluster_offset_s = self._cluster_offset_s, cluster_time_s - self._loop.now_s
        jump_s = self._cluster_offset_s - previous_offset_s
        if jump_s > MAX_CLOCK_JUMP_S and not self._allows_lost_attempts:
            raise ViolationError("cluster_time", f"a failover moved cluster time forward by {jump_s=}")

    def record_start(self, execution: Execution) -> None:
        self._loop.log(execution.node, "started", execution)
        for occupant in self.occupants[execution.node]:
            if (occupant.owner, occupant.epoch) != (execution.owner, execution.epoch):
                raise ViolationError("one_owner", f"{execution} started beside {occupant}")
        if self.ledger.owners.get((execution.node, execution.epoch)) != execution.owner:
            raise ViolationError("committed_grant", f"{execution} started without a committed grant")
        if execution.is_task:
            self._check_attempt_start(execution)
        elif not execution.is_auxiliary:
            self.runs.record_start(execution)
        self.occupants[execution.node].append(execution)
        self._executions[execution.key].append(execution)

    def _check_attempt_start(self, execution: Execution) -> None:
        self.counts["attempts"] += 1
        if execution.is_worker:
            self.counts["workers"] += 1
            if others := self.occupants[execution.node] + self._executions[execution.key]:
                raise ViolationError("one_worker", f"{execution} started beside or after {others[0]}")
        if execution.key in self.results:
            raise ViolationError("one_result", f"{execution} started after {self.results[execution.key]}")
        for earlier in self._executions[execution.key]:
            if earlier.is_running or earlier.attempt_id.attempt >= execution.attempt_id.attempt:
                raise ViolationError("one_attempt", f"{execution} started beside or after {earlier}")
        self._attempts[execution.owner, execution.attempt_id.task_id].append(execution)

    def record_submission(self, pilot: PilotSpec, specs: list[TaskSpec]) -> None:
        self._pilot_specs[f"pilot:{pilot.name}"] = pilot
        self._task_specs[f"pilot:{pilot.name}"] += specs

    def record_victim(self, pilot: str, task_id: int) -> None:
        """A pilot has sent a preemption. Under faults, it may not know that the beneficiary has started."""
        specs = self._task_specs[f"pilot:{pilot}"]
        keys = [
            each.command[0] for each in specs if each.preempt and each.priority > specs[task_id - 1].priority
        ]
        if self._are_pilots_healthy:
            keys = [key for key in keys if not any(each.is_running for each in self._executions[key])]
            keys = [key for key in keys if key not in self.results]
        if not keys:
            raise ViolationError("preemption", f"{pilot} preempts {task_id=} for no waiting task")

    def record_preemption(self, execution: Execution) -> None:
        self.counts["preemptions"] += 1
        execution.preempted_until_s = self._loop.now_s + self._pilot_specs[execution.owner].notice_s

    def check_pilot_grant(self, request: UrgentRequest, deadline_s: float) -> None:
        """Only a node with a fault is excused, and never all of them."""
        grants = self.ledger.pilot_grants[f"urgent:{request.id}"]
        late_grants = [key for key in grants if self.attach_times_s.get(key, math.inf) > deadline_s]
        unexcused_grants = [key for key in late_grants if key not in self.ledger.abandoned_grants]
        if (
            not set(request.nodes) <= {name for name, _ in grants}
            or len(request.nodes) < request.requested_node_count
            or len(late_grants) == len(grants)
            or (unexcused_grants and not self._allows_lost_attempts)
        ):
            raise ViolationError(
                "granted_pilot", f"{request} has {grants=} and {late_grants=} at {deadline_s=}"
            )

    def record_renewal(self, machine: Machine, renewal: RenewNode) -> None:
        """A pilot that learns of a fence counts on this bound."""
        self.ledger.windows.record_renewal(machine.name, renewal.epoch, self._loop.now_s)
        fence_time_s = self.ledger.fence_times_s.get((machine.name, renewal.epoch), math.inf)
        renewed_time_s = machine.get_true_time_s(renewal.lease_until_s - self._timeouts.node_lease_s)
        if renewed_time_s > fence_time_s + self._timeouts.authority_timeout_s * (1 + MAX_CLOCK_DRIFT):
            raise ViolationError(
                "lease_bound", f"{machine.name} got {renewal} for {renewed_time_s=}, after {fence_time_s=}"
            )

    def record_stop(self, execution: Execution) -> None:
        self._loop.log(execution.node, "stopped", execution, execution.exit_code, execution.signal_kind)
        self.counts[f"{execution.signal_kind or 'completed'}_processes"] += 1
        execution.stop_time_s, key = self._loop.now_s, (execution.node, execution.epoch)
        return_time_s = self.ledger.return_times_s.get(key)
        if return_time_s is not None and self._loop.now_s > return_time_s:
            raise ViolationError("loan_return", f"{execution} ran after {return_time_s=}")
        self.ledger.windows.record_stop(execution, self.ledger.grant_times_s[key], self._loop.now_s)
        # Once a committed revocation is due, the lease carries it out if no Revoke arrives.
        is_due = self._loop.now_s >= self.ledger.signal_times_s[key]
        if execution.signal_kind == "lost" and not (self._allows_lost_attempts or is_due):
            raise ViolationError(
                "outage_kills_nothing", f"{execution} was killed without a fault of its node"
            )
        is_killed = execution.signal_kind == "reclaimed" and execution.kill_kind in ("reclaimed", "lost")
        if is_killed and self._are_pilots_healthy:
            kill_time_s = min(self.ledger.kill_times_s[key], self._true_end_times_s[key])
            kill_time_s = min(kill_time_s, execution.preempted_until_s or math.inf)
            if self._loop.now_s < kill_time_s - MAX_CLOCK_JUMP_S:
                raise ViolationError("notice_period", f"{execution} was killed before {kill_time_s=}")

    def record_reaping(self, execution: Execution) -> None:
        self.occupants[execution.node].remove(execution)

    def record_grant(self, machine: Machine, grant: Grant) -> None:
        """Check the times that `grant` permits, which a delay or a pause could make the real ones."""
        key = (machine.name, grant.epoch)
        margin_s = self._timeouts.return_margin_s if grant.is_loan else 0.0
        if grant.replaces_end and key in self.ledger.window_grants:
            # Each delivery can have another time, and the agent applies one of them.
            end_time_s = grant.end_by_s - ORDERLY_END_LEAD_S
            self._end_times_s[key] = min(end_time_s, self._end_times_s.get(key, math.inf))
        self._end_times_s.setdefault(key, grant.end_by_s - margin_s - ORDERLY_END_LEAD_S)
        self._true_end_times_s[key] = machine.get_true_time_s(self._end_times_s[key])
        return_time_s = self.ledger.return_times_s.get(key, math.inf)
        if machine.get_true_time_s(grant.end_by_s - margin_s) > return_time_s:
            raise ViolationError("loan_return", f"{grant} on {machine.name} outlasts {return_time_s=}")
        if grant.rank_command is not None:
            self.runs.record_grant(
                machine.name, grant, machine.get_true_time_s(grant.rank_command.start_by_s)
            )

    def record_report(self, node: str, report: NodeReport) -> None:
        key = (node, report.epoch)
        if report.state == "clean" and self.occupants[node]:
            raise ViolationError("one_owner", f"{node} reports clean beside {self.occupants[node][0]}")
        if report.state == "ended":
            self.ledger.abandoned_grants.add(key)
            if report.end_reason == "end_time" and report.clock_s < self._end_times_s[key] - 1e-6:
                raise ViolationError(
                    "firm_end_time", f"{node} sent {report} before end_at_s={self._end_times_s[key]}"
                )

    def record_log_batch(self, pilot: str, records: list[Record]) -> None:
        self._loop.log("store", pilot, records)
        for record in records:
            if isinstance(record, Withdrawn) and record.may_have_started:
                self._declared_lost.update(self._attempts[f"pilot:{pilot}", record.task_id])
            elif isinstance(record, Ended) and record.outcome.kind == "lost":
                self._declared_lost.update(
                    self._attempts[f"pilot:{pilot}", record.outcome.attempt_id.task_id]
                )

    def record_task(self, key: str, task: Task, *, retries: int, is_cancel_requested: bool) -> None:
        """A client has read `task`."""
        if key in self.results:
            if task != self.results[key]:
                raise ViolationError("one_result", f"{key} changed from {self.results[key]} to {task}")
            return
        if task.state in ("queued", "running"):
            return
        self.results[key] = task
        self.counts[f"{task.state}_tasks"] += 1
        executions = self._executions[key]
        if task.attempt_count < len(executions):
            raise ViolationError("attempt_count", f"{key} is {task} after {list(map(str, executions))}")
        completed = [execution for execution in executions if execution.is_completed]
        counted = [e for e in completed if not (self._allows_lost_attempts and e in self._declared_lost)]
        if task.state == "cancelled":
            is_valid = is_cancel_requested and not any(execution.is_running for execution in executions)
        else:
            expected_count = 1 if task.state == "succeeded" else 1 + retries
            is_valid = (
                len(counted) <= expected_count <= len(completed)
                and completed[-1] is executions[-1]
                and (task.node, task.exit_code) == (completed[-1].node, completed[-1].exit_code)
            )
        if not is_valid:
            history = [f"{e}: exit_code={e.exit_code}, signal_kind={e.signal_kind}" for e in executions]
            raise ViolationError("true_result", f"{key} is {task}, and its processes are {history}")
