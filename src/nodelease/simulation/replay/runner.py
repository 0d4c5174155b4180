"""One scenario under each policy."""

import multiprocessing
from collections.abc import Callable, MutableSequence
from concurrent.futures import ProcessPoolExecutor, wait
from functools import partial

from nodelease.config import Policy, SiteConfig, Timeouts
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.identifiers import OwnerKind, format_owner
from nodelease.protocol.message import Command, Message
from nodelease.protocol.resources import JobSpec, Principal, ReservationSpec, Run, UrgentRequest, UrgentSpec
from nodelease.protocol.service_host import RunPilots, ServiceHello, ServiceReport
from nodelease.simulation.direct_scheduler import DirectScheduler
from nodelease.simulation.replay.agents import BOOT_ID, Agents
from nodelease.simulation.replay.events import DISABLED_TIMEOUT_S, EventLoop
from nodelease.simulation.replay.pilots import USER, Workflow
from nodelease.simulation.replay.results import (
    POLICY_TITLES,
    PolicyName,
    PolicyResult,
    Recorder,
    Report,
    Usage,
)
from nodelease.simulation.replay.scenario import Scenario

_COMMAND = Command(("true",))
_SERVICE_HOST = "service1"
_BEAMLINE = Principal("beamline", "urgent")
_PROGRESS_INTERVAL_S = 1.0

_started_job_counts: MutableSequence[int]  # By policy. It is shared memory, set in each worker process.


def compare_policies(scenario: Scenario, report_progress: Callable[[int], None]) -> Report:
    """Replay `scenario` under every policy, each in its own process.

    `report_progress` is called once a second with the number of jobs that the slowest policy has started.
    """
    counts = multiprocessing.RawArray("q", len(POLICY_TITLES))
    with ProcessPoolExecutor(len(POLICY_TITLES), initializer=_set_job_counts, initargs=(counts,)) as executor:
        futures = [executor.submit(_replay_in_worker, scenario, policy) for policy in POLICY_TITLES]
        while wait(futures, _PROGRESS_INTERVAL_S).not_done:
            report_progress(min(counts))
    results = [future.result() for future in futures]
    return Report(parameters=scenario.parameters, trace=scenario.summary, policies=results)


def _set_job_counts(counts: MutableSequence[int]) -> None:
    global _started_job_counts
    _started_job_counts = counts


def _replay_in_worker(scenario: Scenario, policy: PolicyName) -> PolicyResult:
    index = list(POLICY_TITLES).index(policy)
    return replay_scenario(scenario, policy, partial(_started_job_counts.__setitem__, index))


def replay_scenario(
    scenario: Scenario, policy: PolicyName, report_progress: Callable[[int], None] = lambda _: None
) -> PolicyResult:
    """`report_progress` gets the number of started jobs after each start."""
    return _Replay(scenario, policy, report_progress).run_to_end()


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
    def __init__(
        self, scenario: Scenario, policy: PolicyName, report_progress: Callable[[int], None]
    ) -> None:
        self._scenario, self._policy, self._report_progress = scenario, policy, report_progress
        config = _create_config(scenario, policy)
        self._scheduler = DirectScheduler(config, 1, [], 0.0)
        self._open_request_ids: list[str] = []
        self._reserved_request_ids: set[str] = set()  # Inside the reservation, and not started.
        self._starts: dict[str, Run] = {}  # The latest of each owner whose command runs.
        self._loop = EventLoop(self._scheduler)
        self._recorder = Recorder(scenario)
        self._agents = Agents(self._loop, self._record_start)
        self._workflows = {
            name: Workflow(
                name,
                scenario,
                config,
                self._loop,
                self._recorder,
                self._has_pending_request,
                is_elastic=policy != "kill",
            )
            for name in (f"pilot{number}" for number in range(1, scenario.parameters.pilot_count + 1))
        }

    def run_to_end(self) -> PolicyResult:
        scenario, loop = self._scenario, self._loop
        self._agents.connect_nodes(scenario.node_count, scenario.parameters.slot_count)
        self._scheduler.handle_service_message(_SERVICE_HOST, ServiceHello(BOOT_ID), 0.0)
        self._scheduler.handle_service_message(_SERVICE_HOST, ServiceReport([], []), 0.0)
        if scenario.reserved_node_count:
            loop.call_at(0.0, self._create_reservation)
        for workflow in self._workflows.values():
            loop.call_at(0.0, workflow.submit_pilot)
        for index, job in enumerate(scenario.jobs):
            loop.call_at(job.submit_time_s, partial(self._submit_job, index))
        for index, time_s in enumerate(scenario.urgent_times_s):
            loop.call_at(time_s, partial(self._request_urgent, index))
        loop.run_events(self._deliver_message)
        if waiting_count := len(scenario.jobs) - len(self._recorder.batch_waits_s):
            raise NodeleaseError(f"under policy={self._policy!r}, {waiting_count} jobs never started")
        self._recorder.reserved_refusal_count = len(self._reserved_request_ids)
        return self._recorder.create_result(self._policy)

    def _deliver_message(self, role: str, name: str, message: Message) -> None:
        if role == "agent":
            self._agents.handle_message(name, message)
        elif role == "pilot":
            self._workflows[name].handle_message(message)
        elif isinstance(message, RunPilots):
            for process in message.pilots:
                self._workflows[process.name].start_process(process)

    def _submit_job(self, index: int) -> None:
        job = self._scenario.jobs[index]
        spec = JobSpec(
            id=str(index),
            nodes=job.node_count,
            walltime_s=job.walltime_s,
            command=_COMMAND,
            is_preemptible=job.is_preemptible,
        )
        # The site has run this job, so the limits for users do not apply.
        self._scheduler.submit_job(spec, USER, self._loop.now_s, is_admin=True)

    def _create_reservation(self) -> None:
        scenario, parameters = self._scenario, self._scenario.parameters
        spec = ReservationSpec(
            name="beamtime",
            user=_BEAMLINE.user,
            nodes=scenario.reserved_node_count,
            start_time=0.0,
            duration_s=scenario.summary.duration_s
            + parameters.urgent_deadline_s
            + parameters.urgent_walltime_s,
        )
        self._scheduler.create_reservation(spec, 0.0, self._loop.now_s)

    def _get_run(self, kind: OwnerKind, run_id: str) -> Run:
        return self._loop.view.build_run(self._scheduler.get_run(kind, run_id), with_ranks=False)

    def _list_open_requests(self) -> list[Run]:
        requests = (self._get_run("urgent", run_id) for run_id in self._open_request_ids)
        open_requests = [request for request in requests if request.state in ("starting", "running")]
        self._open_request_ids = [request.id for request in open_requests]
        return open_requests

    def _has_pending_request(self) -> bool:
        return any(request.state == "starting" for request in self._list_open_requests())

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
        if (len(self._list_open_requests()) + 1) * spec.nodes <= self._scenario.reserved_node_count:
            self._reserved_request_ids.add(spec.id)
        self._scheduler.request_urgent(spec, _BEAMLINE, self._loop.now_s)
        self._open_request_ids.append(spec.id)

    def _kill_pilots(self, spec: UrgentSpec) -> None:
        """Stop the youngest pilots until `spec` fits, and none if it cannot fit."""
        estimate = self._scheduler.estimate_urgent(spec, _BEAMLINE.user, self._loop.now_s)
        missing_count = sum(estimate.reclaimed_node_counts.values()) if estimate.is_feasible else 0
        pilots = [self._loop.view.build_pilot(self._scheduler.get_pilot(name)) for name in self._workflows]
        pilots = sorted(
            (p for p in pilots if p.state == "running"), key=lambda pilot: pilot.start_time or 0.0
        )
        while missing_count > 0:
            pilot = pilots.pop()
            missing_count -= pilot.node_count
            self._workflows[pilot.name].kill_pilot()

    def _record_start(self, owner: str) -> None:
        run_id, now_s = owner.partition(":")[2], self._loop.now_s
        is_urgent = owner == format_owner("urgent", run_id)
        run = self._get_run("urgent" if is_urgent else "job", run_id)
        if isinstance(run, UrgentRequest):
            for job_id in run.preempted_jobs:
                start = self._starts.pop(format_owner("job", job_id))
                self._recorder.preempted_node_s.append(len(start.nodes) * (now_s - (start.start_time or 0.0)))
            self._recorder.urgent_delays_s.append(now_s - self._scenario.urgent_times_s[int(run_id)])
            self._reserved_request_ids.discard(run_id)
            run_time_s = run.walltime_s
        else:
            job = self._scenario.jobs[int(run_id)]
            if not run.restart_count:
                self._recorder.batch_waits_s.append(now_s - job.submit_time_s)
                self._report_progress(len(self._recorder.batch_waits_s))
            run_time_s = job.run_time_s

        def finish_run() -> None:
            if self._starts.get(owner) is run:
                del self._starts[owner]
                usage: Usage = "urgent" if is_urgent else "batch"
                self._recorder.record_usage(usage, now_s, now_s + run_time_s, len(run.nodes))
                self._agents.finish_commands(owner, run.nodes)

        self._starts[owner] = run
        self._loop.call_at(now_s + run_time_s, finish_run)
