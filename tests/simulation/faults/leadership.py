"""The production `LeadershipDriver`, with a model of the store and of the replicas' test calls."""

from functools import partial

from msgspec.structs import replace

from nodelease.scheduler.leadership.reports import CallFailure, ReplicaReport
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.leadership_driver import LeadershipDriver
from nodelease.scheduler.service.leadership_monitor import CALL_INTERVAL_S, CALL_TIMEOUT_S
from nodelease.scheduler.service.peers import Peers
from nodelease.store.replica_reports import CALL_TIMEOUT_S as STORE_TIMEOUT_S
from nodelease.transport.tls import Identity
from tests.simulation.faults.event_loop import Future, Process
from tests.simulation.faults.site import Site

WATCH_DELAY_S = 0.01


class SimulatedLeadership(LeadershipDriver):
    def __init__(self, site: Site, process: Process, peers: Peers, clock: ClusterClock) -> None:
        super().__init__(process.name, peers, process.machine.read_clock_s)
        self.is_campaigning = False
        self._site, self._process, self._clock = site, process, clock
        self._is_step_due: Future[None] = Future()
        site.store.report_watches[process.name] = lambda report: process.call_later(
            WATCH_DELAY_S, partial(self._handle_watched_report, report)
        )
        process.start_task(self.run_steps())
        self._call_replicas()

    def _can_lead(self) -> bool:
        return self.is_campaigning and self._clock.is_verified

    async def _wait_for_request(self, timeout_s: float) -> None:
        end_s = self._read_clock_s() + max(timeout_s, self._site.min_leadership_step_s)
        delay_s = self._process.machine.get_delay_s(end_s)
        self._process.call_later(delay_s, partial(self._is_step_due.resolve, None))
        await self._is_step_due
        self._is_step_due = Future()

    def _request_step(self) -> None:
        self._process.call_later(0, partial(self._is_step_due.resolve, None))

    async def _read_reports(self) -> dict[str, ReplicaReport]:
        return await self._site.store.call(self._process, self._site.store.replica_reports.copy)

    async def _write_report(self, report: ReplicaReport) -> None:
        store = self._site.store
        if self._site.loop.now_s < self._site.upgrade_time_s:
            report = replace(report, format_version=1)

        def write() -> None:
            store.replica_reports[self._process.name] = report
            for name, watch in store.report_watches.items():
                if report.needs_answers and name != self._process.name:
                    watch(report)

        await store.call(self._process, write, STORE_TIMEOUT_S)

    def _call_replicas(self) -> None:
        network, caller = self._site.network, self._process.name
        for name in (name for name in self._site.replica_names if name != caller):
            server, _ = network.listeners.get(Identity("scheduler", name), (None, None))
            failure, delay_s = None, 0.0
            if network.is_blocked(caller, name) or network.is_blocked(name, caller):
                failure, delay_s = CallFailure("no connection is accepted"), CALL_TIMEOUT_S
            elif server is None or not server.is_alive:
                failure = CallFailure("Connection refused")
            elif not server.is_running or network.http_fault_counts[name]:
                failure, delay_s = CallFailure("the transfer stalls", is_stall=True), CALL_TIMEOUT_S
            self._process.call_later(delay_s, partial(self.decision.record_call, name, failure))
        self._process.call_later(CALL_INTERVAL_S, self._call_replicas)
