"""A pilot: the production `PilotCore` with a user who keeps it supplied, and a log that commits at once."""

import random
from collections.abc import Mapping
from functools import partial

from nodelease.config import SiteConfig
from nodelease.pilot.core import PilotCore
from nodelease.pilot.dispatch.dispatcher import Dispatcher, Send
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.allocation import PilotHello, SchedulerToPilot
from nodelease.protocol.attempts import AgentToPilot, ReadOutput
from nodelease.protocol.resources import PilotSpec
from nodelease.protocol.service_host import PilotProcess
from nodelease.protocol.tasks import Submission
from nodelease.simulation.replay.events import DISABLED_TIMEOUT_S, EventLoop
from nodelease.simulation.replay.pilots import USER
from tests.simulation.waste.nodes import SimulatedNode
from tests.simulation.waste.scenario import Scenario

BACKLOG_PER_SLOT = 3


class SimulatedPilot:
    def __init__(
        self,
        index: int,
        node_count: int,
        scenario: Scenario,
        config: SiteConfig,
        loop: EventLoop,
        nodes: Mapping[str, SimulatedNode],
    ) -> None:
        self.name = f"pilot{index + 1}"
        self._index, self._scenario, self._loop, self._nodes = index, scenario, loop, nodes
        self._slot_count = node_count * scenario.slots
        self._generator = random.Random(f"{scenario.seed}/{self.name}")
        self._timeouts = config.timeouts
        self._process = PilotProcess(self.name, 1)
        self._core = PilotCore(self._process.incarnation, self._timeouts, config.policy)
        self._submitted_count = 0
        self._is_advance_scheduled = False
        spec = PilotSpec(
            name=self.name, nodes=node_count, walltime_s=DISABLED_TIMEOUT_S, notice_s=scenario.notice_s
        )
        loop.scheduler.submit_pilot(spec, USER, bytes(16), loop.now_s, is_admin=True)
        hello = PilotHello(self.name, self._process.incarnation, "simulation")
        loop.scheduler.handle_pilot_message(self._process, hello, loop.now_s)
        loop.call_at(self._generator.random(), self._handle_tick)

    def handle_scheduler_message(self, message: SchedulerToPilot) -> None:
        core = self._core
        core.negotiator.handle_message(message, self._loop.now_s)
        if core.dispatcher is None and core.negotiator.allocation is not None:
            core.adopt_queue(TaskQueue(), core.negotiator.allocation, self._loop.now_s)
        self._schedule_advance()

    def _handle_agent_message(self, node: str, message: AgentToPilot) -> None:
        if self._core.dispatcher is not None:
            self._core.dispatcher.handle_message(node, message, self._loop.now_s)
            self._schedule_advance()

    def _handle_tick(self) -> None:
        self._schedule_advance()
        self._loop.call_at(self._loop.now_s + self._timeouts.pilot_renewal_interval_s, self._handle_tick)

    def _schedule_advance(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self._loop.call_at(self._loop.now_s, self._advance)

    def _advance(self) -> None:
        self._is_advance_scheduled = False
        loop, dispatcher = self._loop, self._core.dispatcher
        if dispatcher is None:
            return
        self._submit_tasks(dispatcher)
        messages, effects = self._core.advance(loop.now_s)
        for message in messages:
            loop.scheduler.handle_pilot_message(self._process, message, loop.now_s)
        for effect in effects:
            if not isinstance(effect, Send):
                is_open = effect.address is not None
                loop.call_at(loop.now_s, partial(self._set_connection, dispatcher, effect.node, is_open))
            elif not isinstance(effect.message, ReadOutput):
                self._nodes[effect.node].handle_pilot_message(self._handle_agent_message, effect.message)
        if dispatcher.queue.position > dispatcher.queue.committed_position:
            dispatcher.queue.take_records()
            dispatcher.handle_commit(dispatcher.queue.position)
            self._schedule_advance()

    def _set_connection(self, dispatcher: Dispatcher, node: str, is_open: bool) -> None:
        dispatcher.handle_connection(node, is_open=is_open)
        self._schedule_advance()

    def _submit_tasks(self, dispatcher: Dispatcher) -> None:
        scenario, slot_count, first = self._scenario, self._slot_count, self._submitted_count
        if scenario.tasks_per_slot is not None:
            self._submitted_count = scenario.tasks_per_slot * slot_count
        elif dispatcher.queue.counts["queued"] < BACKLOG_PER_SLOT * slot_count:
            self._submitted_count += slot_count
        tasks = [
            scenario.create_task(self._generator, self._index, is_first_of_slot=index < slot_count)
            for index in range(first, self._submitted_count)
        ]
        if tasks:
            append_tasks(dispatcher.queue, Submission(key=str(first), tasks=tasks))
