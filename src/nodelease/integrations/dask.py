"""A dask.distributed cluster whose workers follow the nodes of a pilot."""

import asyncio
import math
import sys
import time
from collections import deque
from collections.abc import Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

import dask
import distributed
from dask.utils import parse_bytes, parse_timedelta
from distributed.core import Status

from nodelease import Allocation, Client, InvalidInputError, Work, Worker
from nodelease.client.specs import PathLike
from nodelease.functions.dask_guards import HASH_SEED, WriteMode, record_write_error, start_write
from nodelease.functions.module_path import add_module_path
from nodelease.integrations.dask_worker import CERTIFICATE_VARIABLE, KEY_VARIABLE, format_worker_name

# Dask counts a worker that is reclaimed without notice against the tasks on it, and its default allows 3.
ALLOWED_WORKER_LOSSES = 20
SCHEDULER_TIMEOUT_S = 30.0
ALLOCATION_CHECK_INTERVAL_S = 0.5


@dataclass
class _AdaptiveScaling:
    minimum: float
    maximum: float
    interval_s: float
    target_duration_s: float | None
    recent_targets: deque[int]  # The largest applies.
    next_update_s: float = 0.0

    def update_worker_count(self, scheduler: Any, allocation: Allocation) -> None:
        if time.monotonic() >= self.next_update_s:
            self.next_update_s = time.monotonic() + self.interval_s
            self.recent_targets.append(scheduler.adaptive_target(target_duration=self.target_duration_s))
            allocation.set_worker_count(int(min(max(*self.recent_targets, self.minimum), self.maximum)))


class NodeleaseCluster(distributed.LocalCluster):
    """A scheduler in this process, and a worker with a thread for each slot on every node of `pilot`.

    `host` is an address of this machine that the nodes can reach. Connections use TLS with a temporary key.
    `options`, such as `slots` and `worker_count`, are those of `nodelease.Allocation`.
    """

    allocation: Allocation | None = None
    _adaptive_scaling: _AdaptiveScaling | None = None
    _allocation_watch: Future[None] | None = None
    _worker_limit = math.inf
    _last_retirement: object = None  # The limit and the workers at the latest attempt to meet that limit.

    def __init__(
        self,
        pilot: str,
        config_path: PathLike | None = None,
        *,
        host: str,
        environment: Mapping[str, str] | None = None,
        **options: Any,
    ) -> None:
        self._config_path, self._slots = config_path, options.get("slots")
        with Client(config_path) as client:
            spec = client.get_pilot(pilot).spec
        signal_number, self._labels = spec.signal_number, spec.labels
        # Even without a dashboard, the default routes serve exceptions and logs to anyone, without TLS.
        with dask.config.set({"distributed.scheduler.http.routes": []}):
            super().__init__(
                n_workers=0,
                host=host,
                scheduler_port=0,
                protocol="tls://",
                security=distributed.Security.temporary(),
                dashboard_address=f"{host}:0",
                scheduler_kwargs={"allowed_failures": ALLOWED_WORKER_LOSSES, "dashboard": False},
            )
        self.scheduler.handlers["nodelease_start_write"] = self._start_write
        self.scheduler.handlers["nodelease_record_write_error"] = self._record_write_error
        module = "nodelease.integrations.dask_worker"
        keys = {
            CERTIFICATE_VARIABLE: self.security.tls_worker_cert,
            KEY_VARIABLE: self.security.tls_worker_key,
        }
        try:
            self.allocation = Allocation(
                pilot,
                [sys.executable, "-P", "-m", module, self.scheduler_address, str(signal_number)],
                config_path,
                environment=_get_nanny_environment() | add_module_path(environment) | keys,
                on_reclaim=self._retire_worker,
                on_poll=lambda allocation: self._start_coroutine(self._publish_load(allocation)).result(
                    SCHEDULER_TIMEOUT_S
                ),
                **options,
            )
        except BaseException:
            self.close()
            raise
        self._allocation_watch = self._start_coroutine(self._watch_allocation(self.allocation))

    def scale(self, n: int = 0, memory: str | int | None = None, cores: int | None = None) -> None:
        """Keep `n` workers, as far as the pilot has nodes. Surplus workers are retired."""
        if self.allocation is not None:  # The constructor of the base class calls this with 0.
            n = max([n, *map(math.ceil, self._convert_to_worker_counts(cores, memory))])
            self._adaptive_scaling, self._worker_limit = None, n
            self.allocation.set_worker_count(n)

    def adapt(
        self,
        *,
        minimum: int = 0,
        maximum: float = math.inf,
        minimum_cores: int | None = None,
        maximum_cores: int | None = None,
        minimum_memory: str | int | None = None,
        maximum_memory: str | int | None = None,
        interval: str | float | timedelta | None = None,
        target_duration: str | float | timedelta | None = None,
        wait_count: int | None = None,
    ) -> None:
        """Ask for as many workers as the backlog fills. Nodes of idle workers go when others want them."""
        lower_bounds = map(math.ceil, self._convert_to_worker_counts(minimum_cores, minimum_memory))
        upper_bounds = map(math.floor, self._convert_to_worker_counts(maximum_cores, maximum_memory))
        self._adaptive_scaling = _AdaptiveScaling(
            max([minimum, *lower_bounds]),
            min([maximum, *upper_bounds]),
            parse_timedelta(interval or 0),
            parse_timedelta(target_duration),
            deque(maxlen=wait_count or 1),
        )
        self._worker_limit = self._adaptive_scaling.maximum

    def close(self, timeout: float | None = None) -> Any:
        allocation, self.allocation = self.allocation, None
        if self._allocation_watch is not None:
            self._allocation_watch.cancel()
        if allocation is not None:
            allocation.close()
        return super().close(timeout)

    def _convert_to_worker_counts(self, cores: int | None, memory: str | int | None) -> list[float]:
        """Return each given quantity in workers of the smallest node that the pilot can get."""
        if cores is None and memory is None:
            return []
        with Client(self._config_path) as client:
            nodes = [n for n in client.list_nodes() if n.slots and self._labels.items() <= n.labels.items()]
        thread_counts = [self._slots or node.slots for node in nodes]
        byte_counts = [node.memory_mb * 2**20 * (self._slots or node.slots) // node.slots for node in nodes]
        quantities = [] if cores is None else [(cores, min(thread_counts, default=0))]
        quantities += [] if memory is None else [(parse_bytes(memory), min(byte_counts, default=0))]
        if not all(size for _, size in quantities):
            raise InvalidInputError(
                f"the nodes report no size for {cores=} or {memory=}; pass a worker count"
            )
        return [quantity / size for quantity, size in quantities]

    def _start_write(self, key: Any, mode: WriteMode) -> str | None:
        return start_write(self.scheduler, key, mode)

    def _record_write_error(self, key: Any, error: str) -> None:
        record_write_error(self.scheduler, key, error)

    def _start_coroutine(self, coroutine: Any) -> Any:
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop.asyncio_loop)

    async def _watch_allocation(self, allocation: Allocation) -> None:
        """Fail the futures once no worker can start again, as after a pause above `lease_s`."""
        while allocation.error is None:
            await asyncio.sleep(ALLOCATION_CHECK_INTERVAL_S)
        await asyncio.shield(self.scheduler.close())

    def _retire_worker(self, worker: Worker) -> None:
        """A worker that has no time left has got the pilot's signal, and retires by itself."""
        if worker.remaining_s > 0:
            name = format_worker_name(worker.node, worker.id)
            self._start_coroutine(self.scheduler.retire_workers(names=[name], close_workers=True))

    def _retire_surplus(self) -> None:
        """It runs at each poll, because a worker that was starting at `scale` connects later."""
        states = self.scheduler.workers.values()
        if any(state.status in (Status.closing, Status.closing_gracefully) for state in states):
            return
        # Dask gives up on a worker whose results no other can take, and logs each attempt.
        retirement = (self._worker_limit, {state.name for state in states})
        if len(states) > self._worker_limit and retirement != self._last_retirement:
            surplus_count = len(states) - int(self._worker_limit)
            self._start_coroutine(self.scheduler.retire_workers(n=surplus_count, close_workers=True))
        self._last_retirement = retirement

    async def _publish_load(self, allocation: Allocation) -> None:
        scheduler = self.scheduler
        states = {state.name: state for state in scheduler.workers.values()}
        for worker in allocation.list_workers():
            if (state := states.get(format_worker_name(worker.node, worker.id))) is not None:
                work = [Work(elapsed_s=elapsed_s) for elapsed_s in state.executing.values()]
                # Its results are copied away if the notice suffices, and otherwise computed again.
                allocation.publish_cost(worker.id, work, penalty_s=state.nbytes / scheduler.bandwidth)
        if (scaling := self._adaptive_scaling) is not None:
            scaling.update_worker_count(scheduler, allocation)
        self._retire_surplus()


def _get_nanny_environment() -> dict[str, str]:
    """Return the variables that Dask's nanny would set. The workers run without one."""
    variables = {
        "PYTHONHASHSEED": HASH_SEED,
        **dask.config.get("distributed.nanny.pre-spawn-environ"),
        **dask.config.get("distributed.nanny.environ"),
    }
    return {name: str(value) for name, value in variables.items() if value is not None}
