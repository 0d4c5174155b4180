"""The race between a pilot's acceptance of a loan and an urgent request, on a running cluster.

A scripted pilot speaks the wire protocol in place of the real one, so that it controls when it accepts.
"""

import asyncio
import os
import random
import signal
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Literal, TypeVar

from nodelease import Client
from nodelease.config import SiteConfig, load_site_config
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.allocation import (
    Accept,
    Allocation,
    NodeGrant,
    Offer,
    OfferOutcome,
    PilotHello,
    Release,
    Renew,
    SchedulerToPilot,
)
from nodelease.protocol.attempts import AgentToPilot, Attach, Attached, Authority
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.resources import UrgentRequest
from nodelease.protocol.service_host import RunPilots, SchedulerToService, ServiceHello, ServiceReport
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import maintain_connection
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.tls import Identity, create_context

NODE_COUNT = 4  # One for the pilot, one for a running job, and two that wait for the next job.
POLICY = {"urgent_headroom_nodes": 0}
STEP_TIMEOUT_S = 30.0
INITIAL_LAG_S = 0.005
LAG_STEP_FACTOR = 1.1

Order = Literal["rescind_first", "accept_first", "both_in_flight", "random"]
ValueT = TypeVar("ValueT")


class PromiseViolationError(NodeleaseError):
    pass


def _check_condition(condition: bool, description: str, *evidence: object) -> None:
    if not condition:
        raise PromiseViolationError(f"{description}: {evidence}")


class ScriptedPilot:
    """A service host and the one pilot on it."""

    def __init__(self, config: SiteConfig, group: asyncio.TaskGroup) -> None:
        self.allocation: Allocation | None = None
        self.desired_node_count = 1
        self.tasks: list[asyncio.Task[None]] = []
        self._config, self._group = config, group
        self._context = create_context(config.tls_directory, Identity("service", "service1"), is_server=False)
        self._host_link = LeaderLink(ServiceHello("scripted"), SchedulerToService, self._handle_host_message)
        self._link: LeaderLink | None = None
        self._report = ServiceReport([], [])
        self._outcomes: list[OfferOutcome] = []
        self._attachments: dict[tuple[str, int], AgentToPilot] = {}
        self._agents: dict[str, Connection | None] = {}
        self._state_changed = asyncio.Event()
        self.tasks.append(group.create_task(self._host_link.run(config.scheduler, self._context)))
        self.tasks.append(group.create_task(self._renew_leases()))

    def _handle_host_message(self, message: SchedulerToService) -> None:
        if isinstance(message, RunPilots) and message.pilots and self._link is None:
            self._report.running = [process] = message.pilots
            hello = PilotHello(process.name, process.incarnation, "https://127.0.0.1:1")
            self._link = LeaderLink(hello, SchedulerToPilot, self._handle_message)
            self.tasks.append(self._group.create_task(self._link.run(self._config.scheduler, self._context)))
        self._host_link.send(self._report)

    def _handle_message(self, message: SchedulerToPilot) -> None:
        if isinstance(message, Allocation):
            self.allocation = message
        elif isinstance(message, OfferOutcome):
            self._outcomes.append(message)
        self._state_changed.set()

    async def _renew_leases(self) -> None:
        while True:
            self._host_link.send(self._report)
            self.set_demand(self.desired_node_count)
            await asyncio.sleep(self._config.timeouts.pilot_renewal_interval_s)

    def send(self, message: Accept | Release | Renew) -> None:
        if self._link is not None:
            self._link.send(message)

    def set_demand(self, node_count: int) -> None:
        self.desired_node_count = node_count
        self.send(Renew(read_clock_s(), node_count))

    def list_offers(self) -> list[Offer]:
        return self.allocation.offers if self.allocation else []

    def get_loans(self) -> dict[str, NodeGrant]:
        return {
            grant.node: grant for grant in (self.allocation.nodes if self.allocation else []) if grant.is_loan
        }

    async def wait_until(self, get_value: Callable[[], ValueT | None]) -> ValueT:
        async with asyncio.timeout(STEP_TIMEOUT_S):
            while not (value := get_value()):
                self._state_changed.clear()
                await self._state_changed.wait()
        return value

    async def accept_offer(self, offer: Offer, delay_s: float = 0.0) -> OfferOutcome:
        await asyncio.sleep(delay_s)
        self.send(Accept(offer.id, offer.nodes))
        return (await self.wait_until(lambda: self._outcomes)).pop()

    async def attach_node(self, grant: NodeGrant, queue_id: str) -> AgentToPilot:
        """Ask the node itself whether `grant` is in force."""

        def store_connection(connection: Connection) -> None:
            self._agents[connection.peer.name] = connection
            self._state_changed.set()

        def store_answer(connection: Connection, answer: AgentToPilot) -> None:
            self._attachments[connection.peer.name, getattr(answer, "epoch", 0)] = answer
            self._state_changed.set()

        if grant.node not in self._agents:
            self._agents[grant.node] = None
            handler = Handler(AgentToPilot, store_connection, store_answer, lambda _: None)
            peer = Identity("agent", grant.node)
            dialer = maintain_connection(grant.description.address, self._context, peer, handler)
            self.tasks.append(self._group.create_task(dialer))
        connection = await self.wait_until(lambda: self._agents[grant.node])
        authority = Authority(grant.epoch, grant.credential, self._report.running[0].incarnation, 1)
        connection.send(Attach(queue_id, authority))
        return await self.wait_until(lambda: self._attachments.pop((grant.node, grant.epoch), None))


def run_races(cluster: LocalCluster, orders: Iterable[Order]) -> Counter[tuple[Order, str]]:
    """Run one race for each order on a new cluster of `NODE_COUNT` nodes with `POLICY`.

    Return the number of races by order and winner. Raise `PromiseViolationError` at the first violation.
    """
    for process in cluster.list_processes():
        if process.name.startswith("service") and process.pid is not None:
            os.kill(process.pid, signal.SIGKILL)
    with Client(cluster.client_config_path) as client:
        return asyncio.run(_run_races(load_site_config(cluster.site_config_path), client, orders))


async def _run_races(
    config: SiteConfig, client: Client, orders: Iterable[Order]
) -> Counter[tuple[Order, str]]:
    counts: Counter[tuple[Order, str]] = Counter()
    async with asyncio.TaskGroup() as group:
        pilot = ScriptedPilot(config, group)
        await asyncio.to_thread(client.start_pilot, "borrower", 1, min_nodes=1, max_nodes=3)
        await pilot.wait_until(lambda: pilot.allocation and pilot.allocation.nodes)
        for node_count in (1, 3):
            await asyncio.to_thread(client.submit_job, ["sleep", "36000"], nodes=node_count, walltime_s=36000)
        lag_s = INITIAL_LAG_S
        for order in orders:
            winner = await _run_race(pilot, client, order, lag_s)
            counts[order, winner] += 1
            if order in ("both_in_flight", "random"):  # Converges to the lag at which each side wins half.
                lag_s *= LAG_STEP_FACTOR if winner == "pilot" else 1 / LAG_STEP_FACTOR
        for task in pilot.tasks:
            task.cancel()
    return counts


async def _run_race(pilot: ScriptedPilot, client: Client, order: Order, lag_s: float) -> str:
    """`lag_s` is how much longer the request needs than the acceptance to reach the ledger."""
    async with asyncio.timeout(STEP_TIMEOUT_S):
        while [node.state for node in await asyncio.to_thread(client.list_nodes)].count("reserved") < 2:
            await asyncio.sleep(0.002)
    pilot.set_demand(3)
    [offer] = await pilot.wait_until(pilot.list_offers)
    pilot.set_demand(1)
    _check_condition(
        offer.kind == "loan" and len(offer.nodes) == 2, "the offer is no loan of both idle nodes", offer
    )
    node_count = random.choice((1, 2))

    async def request_urgent() -> UrgentRequest:
        return await asyncio.to_thread(
            client.request_urgent,
            ["sleep", "600"],
            nodes=node_count,
            deadline_s=30,
            is_immediate=True,
            walltime_s=600,
            grace_s=0,
        )

    if order == "rescind_first":
        request, outcome = await request_urgent(), await pilot.accept_offer(offer)
    elif order == "accept_first":
        outcome, request = await pilot.accept_offer(offer), await request_urgent()
    else:
        delay_s = lag_s if order == "both_in_flight" else random.uniform(0, 2 * lag_s)
        request, outcome = await asyncio.gather(request_urgent(), pilot.accept_offer(offer, delay_s))
    await _check_agreement(pilot, client, offer, outcome, request)

    await asyncio.to_thread(client.release_urgent, request.id)
    pilot.send(Release({name: grant.epoch for name, grant in pilot.get_loans().items()}, "idle"))
    await pilot.wait_until(lambda: not pilot.get_loans() and not pilot.list_offers())
    return "urgent" if request.status == "granted" else "pilot"


async def _check_agreement(
    pilot: ScriptedPilot, client: Client, offer: Offer, outcome: OfferOutcome, request: UrgentRequest
) -> None:
    evidence = (offer, outcome, request)
    _check_condition(
        sorted(outcome.confirmed + outcome.rescinded) == sorted(offer.nodes), "not one outcome", *evidence
    )
    _check_condition(sorted(request.nodes) == sorted(outcome.rescinded), "the two sides disagree", *evidence)
    _check_condition(
        bool(request.nodes) or request.status == "refused", "the request has no answer", *evidence
    )
    _check_condition(
        await pilot.accept_offer(offer) == outcome, "a repeated Accept has another outcome", *evidence
    )
    loans = pilot.get_loans()
    _check_condition(
        loans.keys() == set(outcome.confirmed), "the allocation differs from the outcome", loans, *evidence
    )
    owners = {node.name: node.owner for node in await asyncio.to_thread(client.list_nodes)}
    for name in offer.nodes:
        expected_owner = "pilot:borrower" if name in loans else f"urgent:{request.id}"
        _check_condition(owners[name] == expected_owner, "the ledger disagrees", owners, *evidence)
    for grant in loans.values():
        _check_condition(grant.end_time_s == offer.return_time_s, "the loan was shortened", grant, *evidence)
        answer = await pilot.attach_node(grant, pilot.allocation.queue_id if pilot.allocation else "")
        _check_condition(
            isinstance(answer, Attached) and answer.state == "active", "the node disagrees", answer, grant
        )
