"""A dask.distributed cluster whose workers are tasks of a pilot."""

import asyncio
import os
import signal
from typing import Any

import distributed

from nodelease.client.client import Client
from nodelease.client.specs import PathLike
from nodelease.functions.executor import Executor

# Dask counts a worker that is reclaimed without notice against the tasks on it, and its default allows 3.
ALLOWED_WORKER_LOSSES = 20
WORKER_RESTART_COUNT = 100  # After crashes. A reclaim uses none.
CONNECT_TIMEOUT_S = 60


class NodeleaseCluster(distributed.LocalCluster):
    """A scheduler in this process, and a worker with `slots` threads wherever `pilot` has that many slots.

    `host` is an address of this machine that the nodes can reach. Connections use TLS with a temporary key.
    `worker_count` defaults to the pilot's `max_nodes`. `options` are those of `nodelease.Executor`.
    """

    _executor: Executor | None = None

    def __init__(
        self,
        pilot: str,
        config_path: PathLike | None = None,
        *,
        host: str,
        slots: int,
        worker_count: int | None = None,
        **options: Any,
    ) -> None:
        with Client(config_path) as client:
            node_limit = client.get_pilot(pilot).spec.node_limit
        super().__init__(
            n_workers=0,
            host=host,
            scheduler_port=0,
            protocol="tls://",
            security=distributed.Security.temporary(),
            dashboard_address=f"{host}:0",
            scheduler_kwargs={"allowed_failures": ALLOWED_WORKER_LOSSES, "dashboard": False},
        )
        self._executor = Executor(
            pilot, config_path, slots=slots, **{"retries": WORKER_RESTART_COUNT, **options}
        )
        for _ in range(node_limit if worker_count is None else worker_count):
            self._executor.submit(_run_worker, self.scheduler_address, self.security, slots)

    def scale(self, *args: Any, **kwargs: Any) -> None:
        if self._executor is not None:  # The base class would start workers on this machine.
            raise NotImplementedError("the workers follow the pilot's nodes; use `nodelease pilot resize`")

    def close(self, timeout: float | None = None) -> Any:
        executor, self._executor = self._executor, None
        if executor is not None:
            executor.shutdown(cancel_futures=True)
        return super().close(timeout)


def _run_worker(address: str, security: Any, thread_count: int) -> None:
    async def serve_until_signal() -> None:
        is_signalled = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_signalled.set)
        name = "-".join(os.environ[f"NODELEASE_{key}"] for key in ("NODE", "TASK_ID", "ATTEMPT"))
        async with distributed.Worker(
            address, security=security, nthreads=thread_count, name=name, death_timeout=CONNECT_TIMEOUT_S
        ) as worker:
            waits = [asyncio.create_task(is_signalled.wait()), asyncio.create_task(worker.finished())]
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
            if is_signalled.is_set():
                await worker.close_gracefully()  # Copies its results to the other workers.

    asyncio.run(serve_until_signal())
