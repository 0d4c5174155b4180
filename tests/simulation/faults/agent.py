"""An agent: the production `Fence` and `Launcher`, with a model of its containment and its run directory."""

import math
from dataclasses import dataclass, field
from functools import partial
from typing import cast

from nodelease.agent.containment.channel import CheckExits, RankStarted
from nodelease.agent.effects import (
    CheckLeasePermit,
    CloseContainment,
    DeleteOutcome,
    Effect,
    OpenContainment,
    RunHooks,
    SendReport,
    SendToPilot,
    SetKillTimer,
    SignalProcesses,
    SpoolOutcome,
    StartProcess,
)
from nodelease.agent.fence import Fence, PilotCommand
from nodelease.agent.program_queries import HUNG_LOOKUP_S
from nodelease.protocol.node import (
    AgentHello,
    Grant,
    NodeDescription,
    NodeReport,
    Probe,
    ProgramAnswer,
    ProgramQuery,
    RenewNode,
    SchedulerToAgent,
)
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.tls import Identity
from tests.simulation.faults.containment import Containment, Spool
from tests.simulation.faults.event_loop import Machine, Process
from tests.simulation.faults.evidence import ViolationError
from tests.simulation.faults.launcher import ControlSocket, LaunchConnection, SimulatedLauncher
from tests.simulation.faults.network import SimulatedLeaderLink
from tests.simulation.faults.site import Site

SLOT_COUNT = 2
TIMER_RESOLUTION_S = 0.001


@dataclass
class NodeState:
    """What outlives an agent on its node."""

    spool: Spool = field(default_factory=dict)
    containment: Containment | None = None
    needs_hooks: bool = False


class AgentProcess(Process):
    def __init__(self, site: Site, machine: Machine, node: NodeState) -> None:
        super().__init__(machine, machine.name)
        self._site, self._node = site, node
        self._boot_id = f"{self.loop.random.getrandbits(32):08x}"
        self._timer_at_s = math.inf
        self._is_handoff_started = False  # The processes of the latest containment were signalled or killed.
        self._launcher = SimulatedLauncher(
            self,
            lambda: self._fence.active_grant,
            lambda command: node.containment.send(command) if node.containment else None,
            lambda: self._handle_scheduler(Probe()),
        )
        self.exit_callbacks[self._handle_exit] = None
        self.start_task(self._start())

    async def wait_for_predecessor(self) -> None:
        while self._node.containment is not None and not self._node.containment.is_empty:
            await self.sleep(0.05)

    async def _start(self) -> None:
        await self.wait_for_predecessor()
        site, identity = self._site, Identity("agent", self.name)
        self._node.containment = None
        description = self._describe_node()
        self._fence = fence = Fence(
            self.name,
            self._boot_id,
            description,
            site.config.timeouts,
            self._node.spool.values(),
            has_hooks=bool(site.config.hook),
        )
        handler = Handler(PilotCommand, lambda _: None, self._handle_pilot, fence.handle_disconnect)
        site.network.listeners[identity] = (self, lambda _: handler)
        site.launch_ports[self.name] = lambda c: self.call_later(0, lambda: self._route_connection(c))
        hello = AgentHello(self._boot_id, description)
        self._link = SimulatedLeaderLink(hello, SchedulerToAgent, self._handle_scheduler)
        self._link.connect(site.network, self, identity, site.replica_names)
        self._handle_timer()

    def _describe_node(self) -> NodeDescription:
        return NodeDescription(f"{self.name}:1", SLOT_COUNT)

    def _send_report(self, report: NodeReport) -> None:
        self._launcher.complete_report(report)
        self._site.checker.record_report(self.name, report)
        self._link.send(report)

    def _handle_exit(self) -> None:
        self._site.checker.ledger.dead_boot_ids.add(self._boot_id)
        if self._node.containment is not None:
            self._node.containment.destroy()
        self._site.launch_ports.pop(self.name, None)
        self._launcher.handle_containment_end()

    def _route_connection(self, connection: LaunchConnection) -> None:
        if self._launcher.route_connection(connection) and self._is_handoff_started:
            raise ViolationError("step_epoch", f"{self.name} accepted a connection during a handoff")

    def _attach_server(self, control: ControlSocket, token: str) -> None:
        self.call_later(0, lambda: self._launcher.attach_server(control, token))

    async def _answer_query(self, query: ProgramQuery) -> None:
        site, key = self._site, (self.name, query.program)
        if site.hung_mounts[self.name] or site.absent_mounts[self.name]:
            site.checker.counts["failed_lookups"] += 1
            if key not in site.able_nodes:
                site.unable_nodes.add(key)
        if site.hung_mounts[self.name]:
            await self.sleep(HUNG_LOOKUP_S)
        if site.hung_mounts[self.name]:
            self._link.send(ProgramAnswer(query.id, "it hangs", is_pending=True))
        elif site.absent_mounts[self.name]:
            self._link.send(ProgramAnswer(query.id, "it does not exist"))
        else:
            site.able_nodes.add(key)
            site.unable_nodes.discard(key)
            self._link.send(ProgramAnswer(query.id, ""))

    def _handle_scheduler(self, message: SchedulerToAgent) -> None:
        if isinstance(message, Probe) and message.program_query:
            self.start_task(self._answer_query(message.program_query))
            return
        if isinstance(message, Grant) and (self.name, message.owner) in self._site.unable_nodes:
            raise ViolationError("able_node", f"{self.name} cannot run the command of {message}")
        self._receive_messages()
        if isinstance(message, Grant) and message.boot_id == self._boot_id:
            self._site.checker.record_grant(self.machine, message)
        elif (
            isinstance(message, RenewNode)
            and self._boot_id == self._site.checker.ledger.boot_ids[self.name, message.epoch]
        ):
            self._site.checker.record_renewal(self.machine, message)
        self._apply_effects(self._fence.handle_scheduler_message(message, self.machine.read_clock_s()))

    def _handle_pilot(self, connection: Connection, message: PilotCommand) -> None:
        self._apply_effects(
            self._fence.handle_pilot_message(connection, message, self.machine.read_clock_s())
        )

    def _handle_lease_permit(self, check: CheckLeasePermit) -> None:
        self._apply_effects(self._fence.handle_lease_permit(check, self.machine.read_clock_s()))

    def _handle_timer(self) -> None:
        self._timer_at_s = math.inf
        self._receive_messages()
        self._apply_effects(self._fence.handle_timer(self.machine.read_clock_s()))

    def _receive_messages(self) -> None:
        containment, now_s = self._node.containment, self.machine.read_clock_s()
        if containment is not None and containment.messages:
            messages, containment.messages = containment.messages, []
            for message in self._launcher.fold_messages(messages):
                if isinstance(message, RankStarted):
                    self._apply_effects(
                        self._fence.handle_rank_start(
                            message.is_started, now_s, message.time_s, is_partial=message.is_partial
                        )
                    )
                elif isinstance(message, CheckExits):
                    self._fence.record_exit_check(message.time_s)
                else:
                    self._apply_effects(self._fence.handle_outcomes([message.outcome], now_s))

    def _poll_containment(self) -> None:
        self._receive_messages()
        if self._node.containment is not None and self._node.containment.is_empty:
            self._node.containment = None
            outcomes = [ending.outcome for ending in self._launcher.conclude_ranks()]
            self._apply_effects(self._fence.handle_outcomes(outcomes, self.machine.read_clock_s()))
            self._launcher.handle_containment_end()
            self._apply_effects(self._fence.handle_containment_end(self.machine.read_clock_s()))

    async def _run_hooks(self) -> None:
        for hook in self._site.config.hook:
            await self.sleep(self.loop.random.uniform(0, hook.timeout_s))
            while self.loop.random.random() < self._site.hook_failure_probability:
                self._apply_effects(self._fence.handle_hook_result("failed", self.machine.read_clock_s()))
                await self.sleep(hook.retry_interval_s)
        self._node.needs_hooks = False
        self._apply_effects(self._fence.handle_hook_result(None, self.machine.read_clock_s()))

    def _apply_effects(self, effects: list[Effect]) -> None:
        node = self._node
        for effect in effects:
            match effect:
                case SendReport():
                    self._send_report(effect.report)
                case SendToPilot():
                    cast(Connection, effect.peer).send(effect.message)
                case CheckLeasePermit():  # No partition cuts a node off from the shared file system.
                    if (self.name, effect.epoch) not in self._site.revoked_permits:
                        self.call_later(0.01, partial(self._handle_lease_permit, effect))
                case SpoolOutcome():
                    node.spool[effect.outcome.epoch, effect.outcome.attempt_id] = (
                        effect.queue_id,
                        effect.outcome,
                    )
                case DeleteOutcome():
                    node.spool.pop((effect.outcome.epoch, effect.outcome.attempt_id), None)
                case OpenContainment():
                    if node.needs_hooks:
                        raise ViolationError("hooks", f"{self.name} applied {effect} before its hooks ran")
                    node.needs_hooks = bool(self._site.config.hook)
                    node.containment = Containment(
                        self._site,
                        self.machine,
                        effect,
                        node.spool,
                        lambda: self.call_later(0, self._poll_containment),
                        self._attach_server,
                    )
                    self._is_handoff_started = False
                case RunHooks():
                    self.start_task(self._run_hooks())
                case _ if node.containment is None:
                    pass  # It has already ended.
                case SetKillTimer():
                    node.containment.set_kill_timer(effect.kill_at_s)
                case StartProcess() if not node.containment.grant.queue_id:
                    self._launcher.start_command(effect)
                    self._site.on_step(self)
                case _:
                    self._is_handoff_started |= isinstance(effect, SignalProcesses | CloseContainment)
                    node.containment.send(effect)
                    if isinstance(effect, CloseContainment) and not node.containment.grant.queue_id:
                        node.containment.send(CheckExits(self.machine.read_clock_s()))
                    self._site.on_step(self)
        if (timer_at_s := self._fence.get_timer()) < self._timer_at_s:
            self._timer_at_s = timer_at_s
            self.call_later(
                max(self.machine.get_delay_s(timer_at_s), TIMER_RESOLUTION_S),
                lambda: self._handle_timer() if self._timer_at_s == timer_at_s else None,
            )
