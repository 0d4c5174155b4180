"""The figures of a replay. Every node count and node-hour in them is in real nodes."""

import math
import statistics
from typing import Literal, get_args

from msgspec import Struct

from nodelease.simulation.replay.scenario import Parameters, Scenario, TraceSummary
from nodelease.simulation.replay.tasks import NodeTasks

PolicyName = Literal["kill", "reclaim", "loans"]
Usage = Literal["batch", "urgent", "tasks", "loaned_tasks"]  # The last two count finished tasks only.

POLICY_TITLES: dict[PolicyName, str] = {
    "kill": "kill whole pilots",
    "reclaim": "reclaim",
    "loans": "reclaim with loans",
}
USAGE_TITLES: dict[Usage, str] = {
    "batch": "batch jobs",
    "urgent": "urgent requests",
    "tasks": "tasks on pilots' nodes",
    "loaned_tasks": "tasks on loaned nodes",
}
REPORT_FORMAT_VERSION = 1
INTERVAL_COUNT = 52
HOUR_S = 3600.0


class PolicyResult(Struct, frozen=True, kw_only=True):
    policy: PolicyName
    utilization: float
    usage: dict[Usage, float]  # Fractions of the cluster's node-seconds; their sum is `utilization`.
    usage_by_interval: dict[Usage, list[float]]
    mean_batch_wait_s: float
    batch_wait_percentiles_s: list[float]  # Index 0 is the minimum, and index 100 the maximum.
    urgent_request_count: int
    urgent_refusal_count: int
    reserved_refusal_count: int  # Of requests that fit in the reservation beside the open ones.
    max_urgent_start_delay_s: float
    urgent_waste_node_hours: float  # Killed attempts and idle slots on the nodes that pilots lost to them.
    killed_task_node_hours: float  # For any reason, the pilots' walltime included.
    killed_pilot_count: int
    killed_pilot_node_hours: float  # From their start until the kill.
    preemption_count: int = 0
    preempted_node_hours: float = 0.0  # Of the jobs' runs that were repeated. They are not in `usage`.


class Report(Struct, frozen=True, kw_only=True):
    format_version: int = REPORT_FORMAT_VERSION
    parameters: Parameters
    trace: TraceSummary
    policies: list[PolicyResult]


class Recorder:
    """Takes its input in simulated nodes."""

    def __init__(self, scenario: Scenario) -> None:
        self.batch_waits_s: list[float] = []
        self.urgent_delays_s: list[float] = []
        self.preempted_node_s: list[float] = []
        self.reserved_refusal_count = 0
        self._scenario = scenario
        self._interval_s = scenario.summary.duration_s / INTERVAL_COUNT
        self._node_s: dict[Usage, list[float]] = {usage: [0.0] * INTERVAL_COUNT for usage in get_args(Usage)}
        self._urgent_waste_node_s = self._killed_node_s = 0.0
        self._killed_pilots_node_s: list[float] = []

    def record_usage(self, usage: Usage, start_time_s: float, end_time_s: float, node_count: float) -> None:
        """Add the part of the usage that is within the trace's duration."""
        interval_s = self._interval_s
        end_index = min(INTERVAL_COUNT, math.ceil(end_time_s / interval_s))
        for index in range(int(start_time_s / interval_s), end_index):
            overlap_s = min(end_time_s, (index + 1) * interval_s) - max(start_time_s, index * interval_s)
            self._node_s[usage][index] += node_count * overlap_s

    def record_tasks(self, tasks: NodeTasks, now_s: float, *, is_for_urgent: bool) -> None:
        """Account for a node that leaves its pilot at `now_s`."""
        tasks.advance_time(now_s)
        slot_count = self._scenario.parameters.slot_count
        if tasks.finished_slot_s > 0:
            usage: Usage = "loaned_tasks" if tasks.grant.is_loan else "tasks"
            fraction = tasks.finished_slot_s / slot_count / (now_s - tasks.granted_time_s)
            self.record_usage(usage, tasks.granted_time_s, now_s, fraction)
        killed_node_s = tasks.sum_running_time(now_s) / slot_count
        self._killed_node_s += killed_node_s
        if is_for_urgent:
            self._urgent_waste_node_s += killed_node_s + tasks.sum_idle_time(now_s) / slot_count

    def record_pilot_kill(self, node_s: float) -> None:
        self._killed_pilots_node_s.append(node_s)

    def create_result(self, policy: PolicyName) -> PolicyResult:
        scenario, waits_s = self._scenario, sorted(self.batch_waits_s)
        capacity_node_s = scenario.node_count * self._interval_s
        series = {usage: [value / capacity_node_s for value in row] for usage, row in self._node_s.items()}
        fractions = {usage: statistics.fmean(row) for usage, row in series.items()}
        hours_per_s = scenario.summary.group_size / HOUR_S
        return PolicyResult(
            policy=policy,
            utilization=sum(fractions.values()),
            usage=fractions,
            usage_by_interval=series,
            mean_batch_wait_s=statistics.fmean(waits_s),
            batch_wait_percentiles_s=[
                waits_s[max(0, math.ceil(percent * len(waits_s) / 100) - 1)] for percent in range(101)
            ],
            urgent_request_count=len(scenario.urgent_times_s),
            urgent_refusal_count=len(scenario.urgent_times_s) - len(self.urgent_delays_s),
            reserved_refusal_count=self.reserved_refusal_count,
            max_urgent_start_delay_s=max(self.urgent_delays_s, default=0.0),
            urgent_waste_node_hours=self._urgent_waste_node_s * hours_per_s,
            killed_task_node_hours=self._killed_node_s * hours_per_s,
            killed_pilot_count=len(self._killed_pilots_node_s),
            killed_pilot_node_hours=sum(self._killed_pilots_node_s) * hours_per_s,
            preemption_count=len(self.preempted_node_s),
            preempted_node_hours=sum(self.preempted_node_s) * hours_per_s,
        )
