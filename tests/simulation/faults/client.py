"""Clients' calls. A call may be lost, delayed or served by a deposed process, and is then sent again."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, UnavailableError
from nodelease.scheduler.core import Scheduler
from tests.simulation.faults.cluster import Cluster
from tests.simulation.faults.event_loop import Future, Machine, Process
from tests.simulation.faults.evidence import ViolationError
from tests.simulation.faults.pilot import PilotProcess
from tests.simulation.faults.scheduler import SimulatedLeader

USER = "user"
POLL_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.5

ValueT = TypeVar("ValueT")


class Client(Process):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(Machine(cluster.site.loop, "client", 0.0), "client")
        self._cluster, self.site = cluster, cluster.site

    def call_scheduler(self, operation: Callable[[Scheduler, float], ValueT]) -> Future[ValueT | None]:
        """`operation` gets the cluster time. The response is None if it rejects its input."""
        response: Future[ValueT | None] = Future()

        def send_request() -> None:
            fault_counts = self.site.network.http_fault_counts
            if replicas := [
                r for r in self._cluster.list_replicas() if r.leader and not fault_counts[r.name]
            ]:
                replica = self.loop.random.choice(replicas)
                replica.call_later(self._draw_latency_s(), lambda: serve_request(replica.leader))

        def serve_request(leader: SimulatedLeader | None) -> None:
            if leader is not None and leader.has_authority:
                try:
                    value = operation(leader.scheduler, leader.clock.read_time_s())
                except UnavailableError:
                    return
                except InvalidInputError:
                    value = None
                leader.call_after_commit(lambda: self._respond(response, value))

        self._repeat_until_done(response, send_request)
        return response

    def call_pilot(self, name: str, operation: Callable[[Dispatcher], Awaitable[ValueT]]) -> Future[ValueT]:
        response: Future[ValueT] = Future()

        def send_request() -> None:
            if pilots := [pilot for pilot in self._cluster.list_pilots() if pilot.pilot_id.name == name]:
                pilot = self.loop.random.choice(pilots)
                pilot.call_later(self._draw_latency_s(), lambda: pilot.start_task(serve_request(pilot)))

        async def serve_request(pilot: PilotProcess) -> None:
            with contextlib.suppress(UnavailableError):
                try:
                    value = await operation(pilot.get_dispatcher())
                except UnavailableError:
                    return
                except NodeleaseError as error:
                    await pilot.wait_for_commit()  # Only a replaced incarnation may fail; it cannot commit.
                    raise ViolationError("accepted_task", f"{pilot.name} responded with {error=}") from error
                await pilot.wait_for_commit()
                self._respond(response, value)

        self._repeat_until_done(response, send_request)
        return response

    def _draw_latency_s(self) -> float:
        return self.site.network.draw_latency_s()

    def _respond(self, response: Future[ValueT], value: ValueT) -> None:
        self.call_later(self._draw_latency_s(), lambda: response.resolve(value))

    def _repeat_until_done(self, response: Future[ValueT], send_request: Callable[[], None]) -> None:
        if not response.is_done:
            send_request()
            self.call_later(RETRY_INTERVAL_S, lambda: self._repeat_until_done(response, send_request))
