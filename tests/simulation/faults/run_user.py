"""A user who submits one urgent request or batch job, and follows it until it has ended."""

import math
from functools import partial

from msgspec.structs import replace

from nodelease.client.runs import has_ended
from nodelease.protocol.clock import MAX_CLOCK_DRIFT
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.identifiers import format_owner
from nodelease.protocol.resources import JobSpec, Principal, Run, UrgentSpec
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.owners import runs
from nodelease.scheduler.views import LedgerView
from tests.simulation.faults.client import POLL_INTERVAL_S, USER, Client
from tests.simulation.faults.step_user import send_steps

CANCEL_PROBABILITY = 0.01  # For each poll, as are the next three.
EXTEND_PROBABILITY = 0.1
STEP_PROBABILITY = 0.3
RELEASE_PROBABILITY = 0.2
EXTENSION_S = 5.0


class RunUser:
    def __init__(
        self, client: Client, spec: UrgentSpec | JobSpec, end_time_s: float, *, releases_nodes: bool = False
    ) -> None:
        """The run may be cancelled or extended until `end_time_s`."""
        self.spec = spec
        self.owner = format_owner("urgent" if isinstance(spec, UrgentSpec) else "job", spec.id)
        self.min_node_count = (spec.min_nodes if isinstance(spec, UrgentSpec) else None) or spec.nodes
        self.response: Run | None = None  # The latest.
        self.sent_time_s = self.ended_time_s = math.inf
        self._clock_id, self._secret = 0, client.loop.random.randbytes(16)
        self._client, self._end_time_s, self._releases_nodes = client, end_time_s, releases_nodes
        self._loop, self._checker = client.loop, client.site.checker
        self._extension_s: float | None = None  # The walltime that it asks for until it has an answer.
        self._checker.runs.specs[self.owner] = spec

    def __repr__(self) -> str:
        return f"{self.owner} is {self.response and self.response.state}"

    async def run(self) -> None:
        self.sent_time_s = self._loop.now_s
        if isinstance(self.spec, UrgentSpec):
            budget_s = self.spec.deadline_s * (1 + MAX_CLOCK_DRIFT)
            self._checker.runs.deadlines_s[self.owner] = self.sent_time_s + budget_s
            cluster_time_s, self._clock_id = await self._client.call_scheduler(
                lambda scheduler, now_s: (now_s, scheduler.ledger.clock_id)
            ) or (0.0, 0)
            elapsed_s = (self._loop.now_s - self.sent_time_s) * (1 + MAX_CLOCK_DRIFT)
            self.spec = replace(self.spec, sent_cluster_time_s=cluster_time_s - elapsed_s)
        await self.resubmit_run()
        while self.response is None or not has_ended(self.response):
            if self._loop.now_s < self._end_time_s and self._loop.is_drawn(STEP_PROBABILITY):
                self._client.start_task(send_steps(self._client, self.owner))
            await self._client.sleep(POLL_INTERVAL_S)
            await self.resubmit_run()
        self.ended_time_s = self._loop.now_s

    async def resubmit_run(self) -> None:
        """Send the request again, which must return the same run, and check the response."""
        draw = self._loop.random.random() if self._loop.now_s < self._end_time_s else 1.0
        if self.response and self.response.state == "running" and 1 - EXTEND_PROBABILITY < draw < 1:
            self._extension_s = self._extension_s or self.response.walltime_s + EXTENSION_S
        if self._extension_s is not None:
            await self._extend_run(self._extension_s)
        if (run := await self._client.call_scheduler(partial(self._serve_request, draw))) is not None:
            self.response = run
            self._checker.runs.record_answer(self.owner, run, self.min_node_count)

    async def _extend_run(self, walltime_s: float) -> None:
        def serve_extension(scheduler: Scheduler, now_s: float) -> Run | str:
            scheduler.extend_run(run := scheduler.ledger.runs[self.owner], walltime_s, now_s)
            try:
                runs.validate_extension(run)
            except UnavailableError:
                return "unconfirmed"
            return LedgerView(scheduler.ledger, 0.0).build_run(run)

        answer = await self._client.call_scheduler(serve_extension)
        if isinstance(answer, Run):
            self._checker.runs.record_extension(self.owner, answer)
        if answer != "unconfirmed":
            self._extension_s = None

    def _serve_request(self, draw: float, scheduler: Scheduler, now_s: float) -> Run:
        if isinstance(self.spec, UrgentSpec):
            run = scheduler.request_urgent(
                self.spec, Principal(USER, "urgent"), now_s, self._clock_id, self._secret, check_program=True
            )
        else:  # An extended job has another specification.
            run = scheduler.ledger.runs.get(self.owner) or scheduler.submit_job(
                self.spec, USER, now_s, is_admin=True, secret=self._secret
            )
        if draw < CANCEL_PROBABILITY:
            self._checker.ledger.cancelled_owners.add(self.owner)
            scheduler.cancel_run(run, now_s)
        elif self._releases_nodes and draw < RELEASE_PROBABILITY and len(run.ranks) > 1:
            node = run.nodes[max(run.ranks)]
            self._checker.counts["released_ranks"] += 1
            self._checker.ledger.released_grants.add((node.name, node.state.epoch))
            self._checker.runs.released_nodes[self.owner, run.record.restart_count].add(node.name)
            scheduler.release_nodes(run, [node.name], now_s)
        return LedgerView(scheduler.ledger, 0.0).build_run(run)
