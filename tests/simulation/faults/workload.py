"""Draws the users of one seed, and checks the promises that depend on all of them."""

import contextlib
import functools
from collections.abc import Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from nodelease.protocol.errors import ConflictError, NotFoundError, RefusedError
from nodelease.protocol.maintenance import MaintenanceSpec
from nodelease.protocol.message import Command
from nodelease.protocol.resources import JobSpec, NodeSelection, PilotSpec, UrgentSpec
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.owners.run_ends import CANCEL_NOTICE_S
from tests.simulation.faults.bridge_user import BridgeUser
from tests.simulation.faults.client import Client
from tests.simulation.faults.cluster import Cluster
from tests.simulation.faults.commands import Program, draw_argv, parse_argv
from tests.simulation.faults.evidence import ViolationError
from tests.simulation.faults.pilot_user import PilotUser
from tests.simulation.faults.run_user import RunUser
from tests.simulation.faults.urgent_pilot_user import PilotRequest, UrgentPilotUser
from tests.simulation.faults.worker_user import WorkerUser

UserFunction = Callable[[], Coroutine[Any, None, None]]

LATE_REQUEST_TIMEOUT_S = 10.0  # After healing, every request that was sent before has arrived by then.
BURST_PROBABILITY = 0.2
MIN_FEASIBLE_DEADLINE_S = 2.0
WORLD_EXTRA_DURATION_S = 6.0  # So that a world which ignores a failure runs beyond the promised end.


class Workload:
    def __init__(self, cluster: Cluster, end_time_s: float, *, has_long_worlds: bool) -> None:
        """New work is submitted until `end_time_s`."""
        self.active_users: list[object] = []
        self._cluster, self._client = cluster, Client(cluster)
        self._loop, self._random = cluster.site.loop, cluster.site.loop.random
        self._end_time_s, self._has_long_worlds = end_time_s, has_long_worlds
        self._node_count = len(cluster.nodes)
        self._run_users: list[RunUser] = []
        self._pilot_requests: list[PilotRequest] = []
        self._has_urgent_work = False
        self._protected_node_count = 0  # Pilots' minimums, and the node that is drained.

    def start(self, *, has_workers: bool, has_maintenance: bool, has_urgent_work: bool = False) -> None:
        self._has_urgent_work = has_urgent_work
        random, span_s = self._random, self._end_time_s - self._loop.now_s
        needs_loans = self._loop.is_drawn(0.5)
        for index in range(random.randint(1, 3)):
            self._add_pilot(f"p{index}", random.uniform(0, 0.5 if needs_loans else 3))
        for index in range(random.randint(1, 3 if needs_loans else 10)):
            self._add_urgent_request(f"u{index}", random.uniform(0, span_s))
        if self._loop.is_drawn(BURST_PROBABILITY):
            delay_s = random.uniform(0, span_s)
            for index in range(random.randint(3, 8)):
                self._add_urgent_request(f"b{index}", delay_s)
        for index in range(random.choice((0, 0, 1, 2, 4))):
            node_count = random.randint(1, self._node_count)
            self._add_job(f"j{index}", random.uniform(0, span_s), node_count, random.uniform(3, 25))
        if needs_loans:  # The nodes that wait for the large job are lent until the small one has ended.
            self._add_job("small", 0.0, 1, random.uniform(10, 35))
            self._add_job("large", 0.6, self._node_count - random.randint(0, 2), 3.0)
        if self._loop.is_drawn(0.3):
            self._protected_node_count += 1
            self._start_user("drain", random.uniform(0, span_s), self._drain_node)
        if self._cluster.site.config.pool:
            self._start_user("bridge", 0.0, BridgeUser(self._client, self._end_time_s).run)
        for name in ("m0", "m1") if has_maintenance else ():
            self._start_user(
                name, random.uniform(0, span_s / 2), functools.partial(self._maintain_nodes, name)
            )
        if has_urgent_work:
            node_count, notice_s = random.randint(1, self._node_count // 2), random.choice((0.0, 2.0))
            walltime_s = random.choice((random.uniform(14, 40), 3600.0))
            spec = PilotSpec(
                name="s",
                nodes=node_count,
                max_nodes=self._node_count - 1,
                walltime_s=walltime_s,
                notice_s=notice_s,
            )
            pilot_user = UrgentPilotUser(self._client, spec, self._end_time_s)
            self._pilot_requests = pilot_user.requests
            self._start_user(pilot_user, random.uniform(0, span_s / 2), pilot_user.run)
        if has_workers:
            spec = PilotSpec(
                name="w", nodes=1, max_nodes=self._node_count, notice_s=random.choice((0.0, 2.0))
            )
            user = WorkerUser(self._cluster, self._client, spec, self._end_time_s)
            self._start_user(user, random.uniform(0, 1), user.run)

    def start_final_check(self) -> None:
        self._start_user("final check", 0.0, self._check_idle_cluster)

    def check_feasible_requests(self) -> None:
        """With healthy schedulers and nodes, a request is granted if all competing work leaves it room."""
        checker = self._cluster.site.checker
        for user in self._run_users:
            spec, response = user.spec, user.response
            if not isinstance(spec, UrgentSpec) or spec.deadline_s < MIN_FEASIBLE_DEADLINE_S:
                continue
            held_count = self._protected_node_count + sum(
                other.spec.nodes
                for other in (*self._run_users, *self._pilot_requests)
                if other is not user
                and not getattr(other.spec, "is_preemptible", False)
                and other.sent_time_s < user.sent_time_s + spec.deadline_s
                and other.ended_time_s + CANCEL_NOTICE_S > user.sent_time_s
            )
            loans = checker.ledger.return_times_s.items()
            held_count += len(
                {node for (node, _), return_time_s in loans if return_time_s > user.sent_time_s}
            )
            if spec.nodes + held_count <= self._node_count and response and response.state != "cancelled":
                checker.counts["feasible_requests"] += 1
                ranks = [rank for rank in response.ranks if rank.state != "not_started"]
                if len(ranks) < spec.nodes:
                    raise ViolationError("feasible_request", f"{spec} with {held_count=} ended as {response}")

    def _start_user(self, user: object, delay_s: float, run_user: UserFunction) -> None:
        async def run_and_finish() -> None:
            await self._client.sleep(delay_s)
            await run_user()
            self.active_users.remove(user)

        self.active_users.append(user)
        self._client.start_task(run_and_finish())

    def _add_pilot(self, name: str, delay_s: float) -> None:
        random = self._random
        node_count = random.choice((1, random.randint(1, self._node_count // 2)))
        spec = PilotSpec(
            name=name,
            nodes=node_count,
            min_nodes=random.choice((0, 0, 1)),
            max_nodes=random.choice((node_count, self._node_count, self._node_count)),
            walltime_s=random.choice((random.uniform(12, 40), 3600.0)),
            notice_s=random.choice((0.0, 0.3, 2.0, 12.0)),  # The last outlasts the node lease.
        )
        # The drawn time precedes the notice period. Otherwise a task of 10 s could be signalled in every
        # attempt, and no scheduler could finish it.
        spec = replace(spec, walltime_s=spec.walltime_s + spec.notice_s)
        self._protected_node_count += spec.min_nodes
        user = PilotUser(self._client, spec, self._end_time_s)
        self._start_user(user, delay_s, user.run)

    def _add_urgent_request(self, name: str, delay_s: float) -> None:
        random = self._random
        deadline_s = random.choice((0.5, 2.0, 5.0, 10.0))
        spec = UrgentSpec(
            id=name,
            nodes=random.randint(1, random.choice((self._node_count, self._node_count // 2))),
            min_nodes=random.choice((None, None, 1)),
            deadline_s=deadline_s,
            grace_s=random.choice((None, 0.0, deadline_s)),
            start_after_s=random.choice((0.0, 0.0, deadline_s / 2)),
            walltime_s=random.uniform(2, 12),
            command=Command(draw_argv(random, f"urgent:{name}", random.uniform(0, 6))),
        )
        self._add_run(spec, delay_s)

    def _add_job(self, name: str, delay_s: float, node_count: int, walltime_s: float) -> None:
        argv = draw_argv(self._random, f"job:{name}", walltime_s * self._random.uniform(0.5, 1.2))
        spec = JobSpec(id=name, nodes=node_count, walltime_s=walltime_s, command=Command(argv))
        self._add_run(
            replace(spec, is_preemptible=self._has_urgent_work and self._loop.is_drawn(0.6)), delay_s
        )

    def _add_run(self, spec: UrgentSpec | JobSpec, delay_s: float) -> None:
        spec = replace(
            spec, kill_on_failure=self._loop.is_drawn(0.3), restarts=self._random.choice((0, 0, 2))
        )
        program = parse_argv(spec.command.argv)._replace(is_world=self._loop.is_drawn(0.3))
        if (spec.kill_on_failure or program.is_world) and self._loop.is_drawn(0.4):
            program = program._replace(exit_code=1)
        if program.is_world and (program.exit_code or self._has_long_worlds):
            program = program._replace(duration_s=program.duration_s + WORLD_EXTRA_DURATION_S)
            spec = replace(spec, walltime_s=spec.walltime_s + WORLD_EXTRA_DURATION_S)
        spec = replace(spec, command=Command(program.format_argv()))
        releases_nodes = self._has_urgent_work and isinstance(spec, UrgentSpec) and not program.is_world
        user = RunUser(self._client, spec, self._end_time_s, releases_nodes=releases_nodes)
        self._run_users.append(user)
        self._start_user(user, delay_s, user.run)

    async def _drain_node(self) -> None:
        selection = NodeSelection(nodes=[self._random.choice(list(self._cluster.nodes))], grace_s=1.0)
        await self._client.call_scheduler(lambda scheduler, now_s: scheduler.drain_nodes(selection, now_s))
        await self._client.sleep(self._random.uniform(0, 10))
        await self._resume_nodes()
        # A delayed retry of the drain may arrive after that, and a job may need the node.
        await self._client.sleep(max(0.0, self._end_time_s - self._loop.now_s) + LATE_REQUEST_TIMEOUT_S)
        await self._resume_nodes()

    async def _maintain_nodes(self, name: str) -> None:
        random = self._random
        names = random.sample(list(self._cluster.nodes), random.choice((1, 2, self._node_count)))
        self._protected_node_count += len(names)
        delay_s, duration_s = random.choice((0.0, 10.0, 20.0)), random.uniform(5, 15)
        now_s = await self._client.call_scheduler(lambda _, now_s: now_s) or 0.0
        spec = MaintenanceSpec(name=name, nodes=names, start_time=now_s + delay_s, duration_s=duration_s)

        def create_window(scheduler: Scheduler, now_s: float) -> None:
            with contextlib.suppress(ConflictError, NotFoundError, RefusedError):
                scheduler.create_maintenance(spec, 0.0, now_s)

        def delete_window(scheduler: Scheduler, now_s: float) -> None:
            with contextlib.suppress(NotFoundError):
                scheduler.delete_maintenance(name, now_s)

        await self._client.call_scheduler(create_window)
        await self._client.sleep(random.choice((random.uniform(0, delay_s), delay_s + duration_s)))
        await self._client.call_scheduler(delete_window)

    async def _resume_nodes(self) -> None:
        await self._client.call_scheduler(
            lambda scheduler, now_s: scheduler.resume_nodes(
                NodeSelection(nodes=[*scheduler.ledger.nodes]), now_s
            )
        )

    async def _check_idle_cluster(self) -> None:
        """Read every answer once more, and run a command on every node."""
        for user in self._run_users:
            await user.resubmit_run()
        command = Command(Program("urgent:final", 0.1).format_argv())
        spec = UrgentSpec(id="final", nodes=self._node_count, deadline_s=10, walltime_s=10, command=command)
        user = RunUser(self._client, spec, 0.0)
        await user.run()
        if user.response is None or user.response.state != "succeeded":
            raise ViolationError("liveness", f"a request for every idle node ended as {user.response}")
        for pilot in self._cluster.list_pilots():
            if offer_ids := sorted(pilot.accepted_offer_ids - pilot.answered_offer_ids):
                raise ViolationError("liveness", f"{pilot.name} has no outcome for {offer_ids=}")
