"""One scenario under each policy."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

from nodelease.config import Policy, SiteConfig, Timeouts
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import Command, Message
from nodelease.protocol.resources import JobSpec, Principal, UrgentSpec
from nodelease.protocol.service_host import RunPilots, ServiceHello, ServiceReport
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.ledger import PeerRole
from nodelease.simulation.replay.agents import BOOT_ID, Agents
from nodelease.simulation.replay.events import DISABLED_TIMEOUT_S, EventLoop
from nodelease.simulation.replay.pilots import USER, Workflow
from nodelease.simulation.replay.results import POLICY_TITLES, PolicyName, PolicyResult, Recorder, Report
from nodelease.simulation.replay.scenario import Scenario

_COMMAND = Command(("true",))
_SERVICE_HOST = "service1"


def compare_policies(scenario: Scenario) -> Report:
    """Replay `scenario` under every policy, each in its own process."""
    with ProcessPoolExecutor(len(POLICY_TITLES)) as executor:
        results = list(executor.map(partial(replay_scenario, scenario), POLICY_TITLES))
    return Report(parameters=scenario.parameters, trace=scenario.summary, policies=results)


def replay_scenario(scenario: Scenario, policy: PolicyName) -> PolicyResult:
    return _Replay(scenario, policy).run_to_end()


def _create_config(scenario: Scenario, policy: PolicyName) -> SiteConfig:
    return SiteConfig(
        store=[],
        scheduler=[],
        tls_directory="",
        output_directory="",
        timeouts=Timeouts(
            node_timeout_s=DISABLED_TIMEOUT_S,
            pilot_lease_s=DISABLED_TIMEOUT_S,
            outage_limit_s=DISABLED_TIMEOUT_S,
        ),
        policy=Policy(
            urgent_headroom_nodes=scenario.headroom_node_count,
            headroom_limits_jobs=scenario.parameters.headroom_limits_jobs,
            lends_nodes=policy == "loans",
        ),
    )


class _Replay:
    def __init__(self, scenario: Scenario, policy: PolicyName) -> None:
        self._scenario, self._policy = scenario, policy
        self._scheduler = Scheduler(_create_config(scenario, policy), 1, [], 0.0)
        self._loop = EventLoop(self._scheduler)
        self._recorder = Recorder(scenario)
        self._agents = Agents(self._loop, self._record_start)
        self._workflows = {
            name: Workflow(name, scenario, self._loop, self._recorder, is_elastic=policy != "kill")
            for name in (f"pilot{number}" for number in range(1, scenario.parameters.pilot_count + 1))
        }

    def run_to_end(self) -> PolicyResult:
        scenario, loop = self._scenario, self._loop
        self._agents.connect_nodes(scenario.node_count, scenario.parameters.slot_count)
        self._scheduler.handle_service_message(_SERVICE_HOST, ServiceHello(BOOT_ID), 0.0)
        self._scheduler.handle_service_message(_SERVICE_HOST, ServiceReport([], []), 0.0)
        for workflow in self._workflows.values():
            loop.call_at(0.0, workflow.submit_pilot)
        for index, job in enumerate(scenario.jobs):
            loop.call_at(job.submit_time_s, partial(self._submit_job, index))
        for index, time_s in enumerate(scenario.urgent_times_s):
            loop.call_at(time_s, partial(self._request_urgent, index))
        loop.run_events(self._deliver_message)
        if unfinished_owners := list(self._scheduler.ledger.open_runs):
            raise NodeleaseError(f"under policy={self._policy!r}, {unfinished_owners[:5]} never ended")
        return self._recorder.create_result(self._policy)

    def _deliver_message(self, role: PeerRole, name: str, message: Message) -> None:
        if role == "agent":
            self._agents.handle_message(name, message)
        elif role == "pilot":
            self._workflows[name].handle_message(message)
        elif isinstance(message, RunPilots):
            for process in message.pilots:
                self._workflows[process.name].start_process(process)

    def _submit_job(self, index: int) -> None:
        job = self._scenario.jobs[index]
        spec = JobSpec(id=str(index), nodes=job.node_count, walltime_s=job.walltime_s, command=_COMMAND)
        self._scheduler.submit_job(spec, USER, self._loop.now_s)

    def _request_urgent(self, index: int) -> None:
        parameters = self._scenario.parameters
        spec = UrgentSpec(
            id=str(index),
            nodes=self._scenario.urgent_node_count,
            deadline_s=parameters.urgent_deadline_s,
            walltime_s=parameters.urgent_walltime_s,
            command=_COMMAND,
        )
        if self._policy == "kill":
            self._kill_pilots(spec)
        else:
            for workflow in self._workflows.values():
                workflow.report_costs()
        self._scheduler.request_urgent(spec, Principal(USER, "urgent"), self._loop.now_s)

    def _kill_pilots(self, spec: UrgentSpec) -> None:
        """Stop the youngest pilots until `spec` fits, and none if it cannot fit."""
        estimate = self._scheduler.estimate_urgent(spec, USER, self._loop.now_s)
        missing_count = sum(estimate.reclaimed_node_counts.values()) if estimate.is_feasible else 0
        pilots = list(self._scheduler.ledger.running_pilots.values())  # In the order of their starts.
        while missing_count > 0:
            pilot = pilots.pop()
            missing_count -= len(pilot.nodes)
            self._workflows[pilot.name].kill_pilot()

    def _record_start(self, owner: str) -> None:
        record, now_s = self._scheduler.ledger.runs[owner].record, self._loop.now_s
        delay_s, node_count = now_s - record.submit_time_s, len(record.nodes)
        if record.urgent:
            self._recorder.urgent_delays_s.append(delay_s)
            run_time_s = record.spec.walltime_s
        else:
            self._recorder.batch_waits_s.append(delay_s)
            run_time_s = self._scenario.jobs[int(record.spec.id)].run_time_s
        self._recorder.record_usage(
            "urgent" if record.urgent else "batch", now_s, now_s + run_time_s, node_count
        )
        end_time_s = now_s + min(run_time_s, record.spec.walltime_s)
        self._loop.call_at(end_time_s, partial(self._agents.finish_commands, record.nodes))
