"""Open-loop urgent requests: each is sent at its time, whether or not the earlier ones are answered."""

import asyncio
import functools
import gc
import itertools
import math
import multiprocessing
import random
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from shift import LARGE_REQUEST_PROBABILITY, MAX_REQUEST_NODES, MIN_REQUEST_NODES

from nodelease import AsyncClient
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.verify.history import UrgentCall
from nodelease.verify.workload import Workload

BEAMLINE_COUNT = 36
WALLTIME_S = 60.0
SENDER_COUNT = 4
SENDER_START_S = 3.0


class Request(NamedTuple):
    delay_s: float  # From the start of its phase.
    node_count: int
    agent_kind: str  # The value of the label "agent".
    duration_s: float


Arguments = tuple[Request, UrgentCall, tuple[str, ...]]  # With the command.


def create_storm(count: int, node_count: int, agent_kind: str, interval_s: float) -> list[Request]:
    """The command takes a fifth of the interval, which leaves the rest for the regrowth."""
    return [Request(index * interval_s, node_count, agent_kind, interval_s / 5) for index in range(count)]


def create_shift(
    rate: float, duration_s: float, large_node_count: int, real_share: float
) -> Iterator[Request]:
    """The Nth busiest beamline asks 1/N as often as the busiest. Large requests go to model agents."""
    generator = random.Random()
    weights = [1 / rank for rank in range(1, BEAMLINE_COUNT + 1)]
    log_limits = (math.log(MIN_REQUEST_NODES), math.log(min(MAX_REQUEST_NODES, large_node_count)))
    for delay_s in itertools.accumulate(generator.expovariate(rate) for _ in itertools.count()):
        if delay_s > duration_s:
            return
        [beamline] = generator.choices(range(BEAMLINE_COUNT), weights)
        node_count = round(math.exp(random.Random(beamline).uniform(*log_limits)))
        agent_kind = "real" if generator.random() < real_share else "model"
        if generator.random() < LARGE_REQUEST_PROBABILITY:
            node_count, agent_kind = large_node_count, "model"
        yield Request(delay_s, node_count, agent_kind, generator.uniform(0.5, 1.5))


def create_calls(workload: Workload, requests: Sequence[Request], deadline_s: float) -> list[Arguments]:
    arguments = []
    for number, request in enumerate(requests, len(workload.history.urgent_calls) + 1):
        call = UrgentCall(f"scan{number}", request.node_count, deadline_s, 0.0)
        arguments.append((request, call, workload.evidence.create_command(call.owner, request.duration_s)))
    return arguments


def send_requests(
    config_path: Path, requests: Sequence[Arguments], started_at_s: float
) -> tuple[list[UrgentCall], list[float]]:
    """Return the calls with their answers, and how late each was sent.

    The senders need `SENDER_START_S` before `started_at_s`. One would be the bottleneck after a failover.
    """
    send_share = functools.partial(_send_share, config_path, started_at_s)
    with ProcessPoolExecutor(SENDER_COUNT, multiprocessing.get_context("spawn")) as executor:
        shares = list(executor.map(send_share, [requests[i::SENDER_COUNT] for i in range(SENDER_COUNT)]))
    calls = [shares[index % SENDER_COUNT][0][index // SENDER_COUNT] for index in range(len(requests))]
    return calls, [lag_s for _, lags_s in shares for lag_s in lags_s]


def _send_share(
    config_path: Path, started_at_s: float, requests: Sequence[Arguments]
) -> tuple[list[UrgentCall], list[float]]:
    lags_s = []

    async def send_request(
        client: AsyncClient, request: Request, call: UrgentCall, command: tuple[str, ...]
    ) -> None:
        lags_s.append(read_clock_s() - call.sent_at_s)
        try:
            answer = await client.request_urgent(
                command,
                id=call.id,
                nodes=call.node_count,
                deadline_s=call.deadline_s,
                walltime_s=WALLTIME_S,
                grace_s=0.0,
                labels={"agent": request.agent_kind},
                working_directory="/",
            )
        except UnavailableError as error:
            call.answered_at_s, call.reason = read_clock_s(), str(error)
            return  # The call stays pending, which fails the gate.
        call.answered_at_s = read_clock_s()
        call.status, call.nodes, call.reason = answer.status, answer.nodes, answer.reason
        call.secured_node_count = answer.secured_node_count
        call.reclaimed_node_counts = answer.reclaimed_node_counts

    async def send_all_requests() -> None:
        async with AsyncClient(config_path) as client, asyncio.TaskGroup() as group:
            await client.get_status()
            for request, call, command in requests:
                call.sent_at_s = started_at_s + request.delay_s  # A late sender counts as latency.
                while (delay_s := call.sent_at_s - read_clock_s()) > 0:
                    await asyncio.sleep(delay_s)
                group.create_task(send_request(client, request, call, command))

    gc.freeze()
    asyncio.run(send_all_requests())
    return [call for _, call, _ in requests], lags_s
