"""A workflow that always has one pilot queued or running: the real negotiator over modelled tasks."""

import math
import random
from collections.abc import Callable
from typing import cast

from nodelease.allocation.negotiator import Negotiator
from nodelease.config import SiteConfig
from nodelease.protocol.allocation import Allocation, AllocationDelta, NodeGrant, PilotHello, SchedulerToPilot
from nodelease.protocol.message import Message
from nodelease.protocol.resources import PilotSpec
from nodelease.protocol.service_host import PilotProcess
from nodelease.simulation.replay.events import EventLoop
from nodelease.simulation.replay.results import Recorder
from nodelease.simulation.replay.scenario import Scenario
from nodelease.simulation.replay.tasks import BacklogWorkload, NodeTasks

USER = "replay"


class Workflow:
    def __init__(
        self,
        name: str,
        scenario: Scenario,
        config: SiteConfig,
        loop: EventLoop,
        recorder: Recorder,
        has_pending_request: Callable[[], bool],
        *,
        is_elastic: bool,
    ) -> None:
        self.name = name
        self._scenario, self._parameters = scenario, scenario.parameters
        self._config, self._loop, self._recorder = config, loop, recorder
        self._has_pending_request = has_pending_request
        self._growth_factor = self._parameters.pilot_growth_factor if is_elastic else 1.0
        # Separate generators, so that every policy gets the same sequence of sizes.
        self._size_generator = random.Random(f"{self._parameters.seed}/sizes/{name}")
        self._phase_generator = random.Random(f"{self._parameters.seed}/phases/{name}")
        self._workload = BacklogWorkload(self._parameters.task_duration_s, lambda: loop.now_s)
        self._negotiator = Negotiator(config.timeouts, config.policy)
        self._negotiator.workload = self._workload
        self._process: PilotProcess | None = None
        self._grants_version = 0
        self._is_killed = False

    def submit_pilot(self) -> None:
        node_count = self._size_generator.randint(*self._scenario.pilot_size_range)
        spec = PilotSpec(
            name=self.name,
            nodes=node_count,
            max_nodes=round(min(self._scenario.node_count, self._growth_factor * node_count)),
            walltime_s=self._parameters.pilot_walltime_s,
        )
        self._is_killed = False
        self._loop.scheduler.submit_pilot(spec, USER, bytes(16), self._loop.now_s, is_admin=True)

    def kill_pilot(self) -> None:
        scheduler = self._loop.scheduler
        self._is_killed = True
        self._recorder.record_pilot_kill(
            sum(self._loop.now_s - tasks.granted_time_s for tasks in self._workload.nodes.values())
        )
        scheduler.stop_pilot(scheduler.get_pilot(self.name), self._loop.now_s)

    def start_process(self, process: PilotProcess) -> None:
        if process != self._process:
            self._process = process
            hello = PilotHello(self.name, process.incarnation, "replay")
            self._loop.scheduler.handle_pilot_message(process, hello, self._loop.now_s)

    def report_costs(self) -> None:
        self._negotiator.handle_tick(self._loop.now_s)
        self._send_messages()

    def handle_message(self, message: Message) -> None:
        self._negotiator.handle_message(cast(SchedulerToPilot, message), self._loop.now_s)
        self._negotiate()
        allocation = message.allocation if isinstance(message, AllocationDelta) else message
        has_ended = isinstance(allocation, Allocation) and allocation.phase != "active"
        if has_ended and self._loop.now_s < self._scenario.summary.duration_s:
            self.submit_pilot()

    def _negotiate(self) -> None:
        self._apply_grants()
        self._negotiator.negotiate(self._loop.now_s)
        self._send_messages()

    def _send_messages(self) -> None:
        self._apply_grants()
        if self._process is not None:
            for message in self._negotiator.take_messages():
                self._loop.scheduler.handle_pilot_message(self._process, message, self._loop.now_s)

    def _apply_grants(self) -> None:
        if self._grants_version == self._negotiator.grants_version:
            return
        self._grants_version = self._negotiator.grants_version
        grants, nodes = self._negotiator.grants, self._workload.nodes
        for name in [
            n for n, tasks in nodes.items() if n not in grants or grants[n].epoch != tasks.grant.epoch
        ]:
            is_reclaimed = not nodes[name].grant.is_loan and self._loop.now_s < nodes[name].grant.end_time_s
            is_for_urgent = self._is_killed or (is_reclaimed and self._has_pending_request())
            self._recorder.record_tasks(nodes.pop(name), self._loop.now_s, is_for_urgent=is_for_urgent)
        for name, grant in grants.items():
            if name not in nodes or nodes[name].grant != grant:
                self._apply_grant(grant)

    def _apply_grant(self, grant: NodeGrant) -> None:
        now_s, parameters = self._loop.now_s, self._parameters
        tasks = self._workload.nodes.get(grant.node)
        if tasks is None:
            tasks = self._workload.nodes[grant.node] = NodeTasks(
                grant, parameters.slot_count, parameters.task_duration_s, self._phase_generator, now_s
            )
        tasks.grant = grant
        if grant.reclaim_time_s is not None:
            tasks.set_end_limit(now_s, now_s)
            if tasks.get_empty_time() < grant.reclaim_time_s:
                self._loop.call_at(tasks.get_empty_time(), self._negotiate)
        elif grant.is_loan:
            tasks.set_end_limit(grant.end_time_s - self._config.timeouts.return_margin_s, now_s)
        else:
            tasks.set_end_limit(math.inf, now_s)
