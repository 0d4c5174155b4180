"""A Parsl executor on a pilot's task queue, and a provider for Parsl's own executor."""

import os
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from functools import partial
from typing import Any

from parsl.executors.base import ParslExecutor
from parsl.executors.errors import InvalidResourceSpecification
from parsl.executors.high_throughput.errors import ManagerLost
from parsl.jobs.states import JobState, JobStatus
from parsl.providers.base import ExecutionProvider

from nodelease.client.client import Client
from nodelease.client.specs import PathLike, create_spec
from nodelease.functions.executor import TASK_OPTIONS, Executor, add_module_path, retry_while_unavailable
from nodelease.protocol.tasks import TaskSpec

_JOB_STATES = {
    "queued": JobState.PENDING,
    "running": JobState.RUNNING,
    "succeeded": JobState.COMPLETED,
    "failed": JobState.FAILED,
    "cancelled": JobState.CANCELLED,
}


class NodeleaseExecutor(ParslExecutor):
    """Runs apps on `pilot`. `options` are the keyword arguments of `nodelease.Executor`."""

    def __init__(
        self, pilot: str, config_path: PathLike | None = None, *, label: str = "nodelease", **options: Any
    ) -> None:
        super().__init__()
        self.label = label
        self.pilot = pilot
        self._config_path = config_path
        self._options = options
        self._executor: Executor | None = None

    def start(self) -> None:
        self._executor = Executor(self.pilot, self._config_path, **self._options)

    def submit(
        self, func: Callable[..., Any], resource_specification: dict[str, Any], /, *args: Any, **kwargs: Any
    ) -> Future[Any]:
        if self._executor is None:
            raise RuntimeError(f"the executor with label={self.label!r} is not started")
        if unknown_names := set(resource_specification or ()) - set(TASK_OPTIONS):
            raise InvalidResourceSpecification(unknown_names, f"expected keys among {list(TASK_OPTIONS)}")
        return self._executor.submit_with_options(resource_specification, func, *args, **kwargs)

    def shutdown(self) -> None:
        if self._executor is not None:
            self._executor.shutdown(cancel_futures=True)
        super().shutdown()

    def monitor_resources(self) -> bool:
        return False


class NodeleaseProvider(ExecutionProvider):
    """Runs each block of a `HighThroughputExecutor` as one task of `pilot` that reserves `slots` of a node.

    A reclaimed block is pending again, and it restarts on the next node that the pilot gets.
    """

    label = "nodelease"
    status_polling_interval = 5
    nodes_per_block = 1
    mem_per_node = None
    cores_per_node: int | None = None

    def __init__(
        self,
        pilot: str,
        config_path: PathLike | None = None,
        *,
        slots: int,
        max_blocks: int,
        init_blocks: int | None = None,
        min_blocks: int = 0,
        parallelism: float = 1.0,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        super().__init__()
        self.pilot = pilot
        self.cores_per_node = slots
        self.max_blocks = max_blocks
        self.init_blocks = max_blocks if init_blocks is None else init_blocks
        self.min_blocks = min_blocks
        self.parallelism = parallelism
        self._environment = add_module_path(environment)
        self._client = Client(config_path)

    def submit(self, command: str, tasks_per_node: int, job_name: str = "parsl") -> str:
        spec = create_spec(TaskSpec, command=("sh", "-c", command), slots=self.cores_per_node)
        submit_tasks = partial(
            self._client.submit_tasks,
            self.pilot,
            [spec],
            key=os.urandom(16).hex(),
            environment=self._environment,
        )
        return str(retry_while_unavailable(submit_tasks).id_ranges[0][0])

    def status(self, job_ids: list[str]) -> list[Any]:
        tasks = [
            retry_while_unavailable(partial(self._client.get_task, self.pilot, int(id))) for id in job_ids
        ]
        return [JobStatus(_JOB_STATES[task.state], task.explanation, task.exit_code) for task in tasks]

    def cancel(self, job_ids: list[str]) -> list[bool]:
        if job_ids:
            retry_while_unavailable(partial(self._client.cancel_tasks, self.pilot, list(map(int, job_ids))))
        return [True] * len(job_ids)


def compute_retry_cost(error: Exception, task_record: object) -> float:
    """A `retry_handler` under which the loss of a block uses no retry."""
    return 0.0 if isinstance(error, ManagerLost) else 1.0
