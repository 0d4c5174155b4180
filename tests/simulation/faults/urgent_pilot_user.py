"""A user whose pilot starts and grows by deadlines, and gives nodes back."""

import math
from dataclasses import dataclass
from functools import partial

from msgspec.structs import asdict, replace

from nodelease.protocol.clock import MAX_CLOCK_DRIFT
from nodelease.protocol.errors import ConflictError, NotFoundError
from nodelease.protocol.resources import (
    PilotResize,
    PilotSpec,
    PilotState,
    Principal,
    UrgentPilotSpec,
    UrgentRequest,
    UrgentResize,
)
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.views import LedgerView
from tests.simulation.faults.client import USER, Client
from tests.simulation.faults.evidence import ViolationError
from tests.simulation.faults.pilot_user import PilotUser

ANSWER_POLL_INTERVAL_S = 0.3
FINAL_DEADLINE_S = 30.0  # After the faults, a start must succeed for the remaining tasks.


@dataclass(eq=False)
class PilotRequest:
    spec: UrgentPilotSpec | UrgentResize
    sent_time_s: float
    clock_id: int = 0
    response: UrgentRequest | None = None  # The latest.
    ended_time_s: float = math.inf


class UrgentPilotUser(PilotUser):
    def __init__(self, client: Client, spec: PilotSpec, end_time_s: float) -> None:
        super().__init__(client, spec, end_time_s)
        self.requests: list[PilotRequest] = []

    async def _start_pilot(self) -> PilotState | None:
        fields = asdict(self._spec) | self._draw_deadline()
        await self._request_nodes(UrgentPilotSpec(**fields))
        return await self._client.call_scheduler(self._get_state)

    def _draw_deadline(self) -> dict:
        deadline_s = self._random.choice((0.5, 2.0, 5.0, 10.0))
        if self._loop.now_s > self._end_time_s:
            deadline_s = FINAL_DEADLINE_S
        grace_s = self._random.choice((None, 0.0, deadline_s))
        return {"id": f"{self._name}-{len(self.requests)}", "deadline_s": deadline_s, "grace_s": grace_s}

    async def _send_random_request(self) -> None:
        draw, node_count = self._random.random(), self._random.randint(1, self._spec.node_limit)
        for request in [request for request in self.requests if request.ended_time_s == math.inf]:
            await self.read_answer(request)
        if draw < 0.15:
            await self._request_nodes(
                UrgentResize(
                    name=self._name,
                    nodes=node_count,
                    max_nodes=self._spec.node_limit,
                    **self._draw_deadline(),
                )
            )
        elif draw < 0.22:
            await self._client.call_scheduler(partial(self._shrink_pilot, node_count))
        elif draw < 0.27:
            await self._client.call_scheduler(self._release_node)
        else:
            await super()._send_random_request()

    def _shrink_pilot(self, node_count: int, scheduler: Scheduler, now_s: float) -> None:
        pilot = scheduler.get_pilot(self._name)
        if node_count < pilot.record.spec.nodes:
            self._resize_pilot(PilotResize(nodes=node_count), scheduler, now_s)

    def _release_node(self, scheduler: Scheduler, now_s: float) -> None:
        pilot = scheduler.get_pilot(self._name)
        for run in [run for run in pilot.requests.values() if run.record.nodes and len(run.nodes) > 1]:
            node = next(iter(run.nodes.values()))
            self._checker.ledger.abandoned_grants.add((node.name, node.state.epoch))
            scheduler.release_nodes(run, [node.name], now_s)

    async def _request_nodes(self, spec: UrgentPilotSpec | UrgentResize) -> None:
        self.requests.append(request := PilotRequest(spec, self._loop.now_s))
        cluster_time_s, request.clock_id = await self._client.call_scheduler(
            lambda scheduler, now_s: (now_s, scheduler.ledger.clock_id)
        ) or (0.0, 0)
        elapsed_s = (self._loop.now_s - request.sent_time_s) * (1 + MAX_CLOCK_DRIFT)
        request.spec = replace(spec, sent_cluster_time_s=cluster_time_s - elapsed_s)
        await self.read_answer(request)
        while request.response and request.response.status == "pending":
            await self._client.sleep(ANSWER_POLL_INTERVAL_S)
            await self.read_answer(request)

    async def read_answer(self, request: PilotRequest) -> None:
        """Send the request again, and check the response."""
        previous = request.response
        response = await self._client.call_scheduler(partial(self._serve_request, request))
        if response is None or response.state not in ("starting", "running"):
            request.ended_time_s = min(request.ended_time_s, self._loop.now_s)
        if response is None or response.id != request.spec.id:
            return
        request.response = response
        if previous and previous.status in ("granted", "refused"):
            if (response.status, response.nodes) != (previous.status, previous.nodes):
                raise ViolationError("final_answer", f"{response} follows {previous}")
        elif response.status != "pending":
            self._checker.counts[f"{response.status}_pilot_requests"] += 1
            if response.status == "granted":
                deadline_s = request.sent_time_s + request.spec.deadline_s * (1 + MAX_CLOCK_DRIFT)
                self._checker.check_pilot_grant(response, deadline_s)

    def _serve_request(
        self, request: PilotRequest, scheduler: Scheduler, now_s: float
    ) -> UrgentRequest | None:
        principal = Principal(USER, "urgent")
        try:
            run = scheduler.request_pilot_nodes(
                request.spec, principal, self._secret, now_s, request.clock_id
            )
        except (ConflictError, NotFoundError):
            if request.response is not None:
                raise
            return None
        response = LedgerView(scheduler.ledger, 0.0).build_run(run)
        assert isinstance(response, UrgentRequest)
        return response
