"""A Parsl executor on a pilot's task queue."""

from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from parsl.executors.base import ParslExecutor
from parsl.executors.errors import InvalidResourceSpecification

from nodelease.client.specs import PathLike
from nodelease.functions.executor import TASK_OPTIONS, Executor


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
