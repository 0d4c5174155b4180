"""A model of the bridge: it releases holders at random, reports dead ones, and carries out transfers."""

from functools import partial

from nodelease.protocol.message import Command
from nodelease.protocol.pool import PoolReport, PoolState, TransferReport, TransferState
from nodelease.protocol.resources import Principal, UrgentSpec
from nodelease.scheduler.batch_pool.pool import build_pool_state
from nodelease.scheduler.core import Scheduler
from tests.simulation.faults.client import POLL_INTERVAL_S, USER, Client
from tests.simulation.faults.evidence import ViolationError

RELEASE_PROBABILITY = 0.03  # For each holder and poll.
REQUEST_PROBABILITY = 0.2


class BridgeUser:
    def __init__(self, client: Client, end_time_s: float) -> None:
        self._client, self._end_time_s = client, end_time_s
        self._loop, self._checker = client.loop, client.site.checker
        self._committed_nodes: dict[str, list[str]] = {}  # By the transfer's key.

    async def run(self) -> None:
        state = PoolState(version=0, missing_node_count=None, nodes=[], transfers=[])
        while self._loop.now_s < self._end_time_s or state.transfers:
            await self._client.sleep(POLL_INTERVAL_S)
            if self._loop.now_s < self._end_time_s - 10 and self._loop.is_drawn(REQUEST_PROBABILITY):
                await self._client.call_scheduler(partial(_request_transfer, self._draw_request()))
            state = (
                await self._client.call_scheduler(partial(_sync_pool, self._create_report(state))) or state
            )
            for transfer in state.transfers:
                nodes = self._committed_nodes.get(transfer.key) or transfer.nodes
                if transfer.nodes != nodes or (nodes and transfer.job_id is None):
                    raise ViolationError("final_answer", f"{transfer} follows the committed {nodes=}")
                self._checker.counts["transfers"] += bool(nodes) and not self._committed_nodes.get(
                    transfer.key
                )
                self._committed_nodes[transfer.key] = nodes

    def _draw_request(self) -> UrgentSpec:
        return UrgentSpec(
            id=f"t{self._loop.now_s:.0f}",
            nodes=self._loop.random.randint(1, 2),
            deadline_s=10,
            walltime_s=60,
            command=Command(("script",)),
            is_batch_script=True,
        )

    def _create_report(self, state: PoolState) -> PoolReport:
        probability = RELEASE_PROBABILITY if self._loop.now_s < self._end_time_s else 0.0
        released_ids = [node.holder_id for node in state.nodes if self._loop.is_drawn(probability)]
        reports = []
        for transfer in state.transfers:
            released_ids += [node.holder_id for node in state.nodes if node.name in transfer.nodes]
            states: tuple[TransferState, ...] = ("running", "succeeded") if transfer.nodes else ("held",)
            reports.append(
                TransferReport(key=transfer.key, state=self._loop.random.choice(states), job_id="1")
            )
        dead_ids = self._checker.ledger.dead_boot_ids
        return PoolReport(
            bridge_id="bridge",
            released_holder_ids=released_ids,
            ended_holder_ids={
                node.name: node.holder_id for node in state.nodes if node.holder_id in dead_ids
            },
            transfers=reports,
        )


def _request_transfer(spec: UrgentSpec, scheduler: Scheduler, now_s: float) -> None:
    scheduler.request_urgent(spec, Principal(USER, "urgent"), now_s)


def _sync_pool(report: PoolReport, scheduler: Scheduler, now_s: float) -> PoolState:
    scheduler.apply_pool_report(report, now_s)
    return build_pool_state(scheduler.ledger)
