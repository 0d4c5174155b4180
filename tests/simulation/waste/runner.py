"""Runs one scenario, and measures it from what the simulated processes did."""

import random
from collections import Counter
from dataclasses import dataclass
from typing import cast

from nodelease.config import SiteConfig, Timeouts
from nodelease.protocol.allocation import SchedulerToPilot
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import Command, Message
from nodelease.protocol.node import SchedulerToAgent
from nodelease.protocol.resources import Principal, UrgentEstimate, UrgentSpec
from nodelease.protocol.service_host import ServiceHello, ServiceReport
from nodelease.simulation.direct_scheduler import DirectScheduler
from nodelease.simulation.replay.agents import BOOT_ID
from nodelease.simulation.replay.events import DISABLED_TIMEOUT_S, EventLoop
from nodelease.simulation.replay.pilots import USER
from nodelease.verify.waste import Handoff, Waste, compute_wastes
from nodelease.verify.workload import compute_pilot_sizes
from tests.simulation.waste.nodes import Observations, SimulatedNode
from tests.simulation.waste.pilots import SimulatedPilot
from tests.simulation.waste.scenario import Scenario

_DEADLINE_MARGIN_S = 30.0  # Beyond the grace, so that the deadline never shortens it.
_TIMEOUTS = Timeouts(
    heartbeat_interval_s=DISABLED_TIMEOUT_S / 3,
    node_timeout_s=DISABLED_TIMEOUT_S,
    node_lease_s=DISABLED_TIMEOUT_S,
    pilot_lease_s=DISABLED_TIMEOUT_S,
    outage_limit_s=DISABLED_TIMEOUT_S,
)


@dataclass
class RequestResult:
    waste: Waste
    start_delay_s: float
    estimate: UrgentEstimate  # Of a dry run just before the request.


@dataclass
class Result:
    requests: list[RequestResult]
    completed_slot_s: float
    last_completion_s: float
    max_kill_count: int  # Of one task.


def simulate_scenario(scenario: Scenario) -> Result:
    return _Simulation(scenario).run_to_end()


class _Simulation:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        config = SiteConfig(store=[], scheduler=[], tls_directory="", output_directory="", timeouts=_TIMEOUTS)
        self._scheduler = DirectScheduler(config, 1, [], 0.0)
        self._loop = loop = EventLoop(self._scheduler)
        self._observations = Observations()
        self._nodes = {
            name: SimulatedNode(name, scenario.slots, config.timeouts, loop, self._observations)
            for name in (f"node{number:04d}" for number in range(1, scenario.node_count + 1))
        }
        self._scheduler.handle_service_message("service1", ServiceHello(BOOT_ID), 0.0)
        self._scheduler.handle_service_message("service1", ServiceReport([], []), 0.0)
        sizes = compute_pilot_sizes(scenario.node_count, scenario.pilot_count)
        pilots = (
            SimulatedPilot(i, size, scenario, config, loop, self._nodes) for i, size in enumerate(sizes)
        )
        self._pilots = {pilot.name: pilot for pilot in pilots}

    def run_to_end(self) -> Result:
        scenario, observations = self._scenario, self._observations
        generator = random.Random(f"{scenario.seed}/pauses")
        self._run_for(scenario.warm_up_s)
        requests = []
        for index in range(scenario.request_count):
            self._run_for(scenario.pause_s * generator.uniform(0.5, 1.5) if index else 0.0)
            requests.append(self._request_nodes(str(index)))
        periods = observations.periods
        running_periods = [period for node in self._nodes.values() for period in node.list_running_periods()]
        handoffs = [handoff for handoff, _ in requests]
        wastes = compute_wastes([*periods, *running_periods], handoffs, self._nodes, scenario.slots)
        completed = [period for period in periods if period.is_completed]
        kill_counts = Counter(
            (period.owner, task_id)
            for period, task_id in zip(periods, observations.task_ids, strict=True)
            if not period.is_completed
        )
        return Result(
            [
                RequestResult(waste, max(handoff.start_times_s.values()) - handoff.sent_at_s, estimate)
                for waste, (handoff, estimate) in zip(wastes, requests, strict=True)
            ],
            sum(period.stopped_at_s - period.started_at_s for period in completed),
            max((period.stopped_at_s for period in completed), default=0.0),
            max(kill_counts.values(), default=0),
        )

    def _request_nodes(self, request_id: str) -> tuple[Handoff, UrgentEstimate]:
        """Send one request, and run until its command has ended."""
        scenario, sent_at_s = self._scenario, self._loop.now_s
        spec = UrgentSpec(
            id=request_id,
            nodes=scenario.request_node_count,
            deadline_s=scenario.start_after_s + scenario.grace_s + _DEADLINE_MARGIN_S,
            walltime_s=scenario.walltime_s + 1,
            command=Command(("sleep", str(scenario.walltime_s))),
            grace_s=scenario.grace_s,
            start_after_s=scenario.start_after_s,
        )
        estimate = self._scheduler.estimate_urgent(spec, USER, sent_at_s)
        run = self._scheduler.request_urgent(spec, Principal(USER, "urgent"), sent_at_s)
        while run.record.state in ("starting", "running"):
            self._run_for(min(scenario.walltime_s, 1.0))
        start_times_s = self._observations.start_times_s.get(run.owner, {})
        if len(start_times_s) != spec.nodes:
            raise NodeleaseError(f"{run.owner} started on {len(start_times_s)} nodes: {run.record.reason}")
        return Handoff(sent_at_s, spec.nodes, start_times_s), estimate

    def _run_for(self, duration_s: float) -> None:
        self._loop.run_events(self._deliver_message, self._loop.now_s + duration_s)

    def _deliver_message(self, role: str, name: str, message: Message) -> None:
        if role == "agent":
            self._nodes[name].handle_scheduler_message(cast(SchedulerToAgent, message))
        elif role == "pilot":
            self._pilots[name].handle_scheduler_message(cast(SchedulerToPilot, message))
