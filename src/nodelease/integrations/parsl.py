"""A Parsl executor on a pilot's task queue, and a provider for Parsl's own executor."""

import contextlib
import math
import os
import shlex
import sys
import time
import traceback
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from functools import partial
from typing import Any

import parsl
from parsl.app.errors import AppException, RemoteExceptionWrapper
from parsl.errors import NoDataFlowKernelError
from parsl.executors.base import ParslExecutor
from parsl.executors.errors import InvalidResourceSpecification
from parsl.executors.high_throughput.errors import ManagerLost, WorkerLost
from parsl.jobs.states import JobState, JobStatus
from parsl.providers.base import ExecutionProvider

from nodelease import Allocation, Client, NodeleaseError, NotFoundError, UnavailableError, Work
from nodelease.client.allocation import DEFAULT_LEASE_S
from nodelease.client.specs import DurationLike, PathLike, resolve_directory
from nodelease.functions.executor import TASK_OPTIONS, get_function_name
from nodelease.functions.leased_executor import LeasedExecutor
from nodelease.functions.module_path import create_link_script, list_program_directories
from nodelease.functions.payload_files import PayloadFiles
from nodelease.functions.payloads import FailureValue
from nodelease.integrations import parsl_accelerators
from nodelease.integrations.parsl_output import StagedOutput, find_appended_path
from nodelease.protocol.shell import create_shell_command

MAX_START_FAILURES = 3  # The block then fails, unless a manager has connected or may still be starting.
RECLAIM_REPORT_DELAY_S = 1.0  # Between the allocation's and Parsl's reports of one reclaim, in either order.
MAX_LOG_EXCERPT_BYTES = 2000

RetryHandler = Callable[[Exception, Any], float]


def _run_app(
    function: Callable[..., Any],
    args: tuple[Any, ...],
    kwargs: dict[str, Any],
    output: StagedOutput | None = None,
) -> Any:
    """Parsl's wrapper of an app returns its exception as a value, which would count as a success."""
    try:
        with contextlib.nullcontext() if output is None else output.redirect_streams():
            result = function(*args, **kwargs)
    except Exception:
        raise
    except BaseException as error:  # Parsl would never finish the app's future.
        raise AppException(f"the app has raised {error!r}") from error
    if isinstance(result, RemoteExceptionWrapper):
        traceback.print_exception(result.get_exception())
        raise FailureValue(result)
    return result


def _append_output(output: StagedOutput, files: PayloadFiles, app: Future[Any], call: Future[Any]) -> None:
    """Complete `app` with the outcome of `call`, once its `stdout` is complete."""
    try:
        try:
            output.append_output()
        finally:
            files.delete_file(output.private_path)
        value = call.result()
    except BaseException as error:
        app.set_exception(error)
    else:
        app.set_result(value)


class NodeleaseExecutor(ParslExecutor):
    """Runs apps on `pilot`. `options` are the keyword arguments of `nodelease.Executor`.

    The pilot cancels the apps if this process is silent for `lease_s` (at least 5).
    """

    def __init__(
        self,
        pilot: str,
        config_path: PathLike | None = None,
        *,
        label: str = "nodelease",
        lease_s: DurationLike = DEFAULT_LEASE_S,
        **options: Any,
    ) -> None:
        super().__init__()
        self.label = label
        self.pilot = pilot
        self._config_path = config_path
        self._lease_s = lease_s
        self._options = options
        self.working_dir: str | None = None  # For Parsl's file staging.
        self._working_directory = ""
        self._executor: LeasedExecutor | None = None

    def start(self) -> None:
        # Parsl submits an app some time after its call, so the directory at `submit` would be arbitrary.
        working_directory = self._working_directory = resolve_directory(
            self._options.get("working_directory")
        )
        self.working_dir = working_directory if self._options.get("working_directory") else None
        options = self._options | {"working_directory": working_directory}
        self._executor = LeasedExecutor(self.pilot, self._config_path, self._lease_s, **options)

    def submit(
        self, func: Callable[..., Any], resource_specification: dict[str, Any], /, *args: Any, **kwargs: Any
    ) -> Future[Any]:
        if self._executor is None:
            raise RuntimeError(f"the executor with label={self.label!r} is not started")
        if unknown_names := set(resource_specification or ()) - set(TASK_OPTIONS):
            raise InvalidResourceSpecification(unknown_names, f"expected keys among {list(TASK_OPTIONS)}")
        options = {
            "name": self._options.get("name") or get_function_name(func),
            **(resource_specification or {}),
        }
        if (path := find_appended_path(kwargs.get("stdout"), self._working_directory)) is None:
            return self._executor.submit_with_options(options, _run_app, func, args, kwargs)
        files, app = self._executor.payload_files, Future[Any]()
        output = StagedOutput(path, files.reserve_path())
        try:
            call = self._executor.submit_with_options(options, _run_app, func, args, kwargs, output)
        except BaseException:
            files.delete_file(output.private_path)
            raise
        app.set_running_or_notify_cancel()
        call.add_done_callback(partial(_append_output, output, files, app))
        return app

    def shutdown(self) -> None:
        if self._executor is not None:
            self._executor.close()
        super().shutdown()

    def monitor_resources(self) -> bool:
        return False


class NodeleaseProvider(ExecutionProvider):
    """Runs the managers of a `HighThroughputExecutor` as the workers of an `Allocation` on `pilot`.

    Parsl sees the whole allocation as one block. The `*_blocks` parameters count managers, each with `slots`,
    `memory_mb` and `gpus` of a node. Without `slots` a manager has a whole node, and without `max_blocks`
    every node may get one.
    """

    label = "nodelease"
    status_polling_interval = 1
    nodes_per_block = 1
    mem_per_node: float | None = None
    cores_per_node: int | None = None

    def __init__(
        self,
        pilot: str,
        config_path: PathLike | None = None,
        *,
        slots: int | None = None,
        memory_mb: int = 0,
        gpus: int = 0,
        max_blocks: int | None = None,
        init_blocks: int | None = None,
        min_blocks: int = 0,
        parallelism: float = 1.0,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        super().__init__()
        self.pilot = pilot
        self.cores_per_node, self.mem_per_node = slots, memory_mb / 1024 or None
        self._memory_mb, self._gpus = memory_mb, gpus
        self.max_blocks, self.min_blocks = 1, min(1, min_blocks)
        self.init_blocks = int(init_blocks != 0)
        self.parallelism = parallelism
        self._min_manager_count, self._max_manager_count = min_blocks, max_blocks
        self._initial_manager_count = max_blocks if init_blocks is None else init_blocks
        self._config_path = config_path
        directories = list_program_directories()
        self._environment = {"PYTHONPATH": os.pathsep.join(directories), **(environment or {})}
        self._link_script = "" if "PYTHONPATH" in (environment or {}) else create_link_script(directories)
        self._client = Client(config_path)
        self._allocations: dict[str, Allocation] = {}  # By Parsl's job id.
        self._executor: Any = None
        self._is_elastic = False
        self._has_had_manager = self._has_had_apps = False
        self._reclaim_seen_at_s = -math.inf
        self._cursor = 0  # Of the results that `_failed_nodes` includes.
        self._failed_nodes: set[str | None] = set()
        self._start_times_s: dict[int, list[float]] = {}  # Of each worker's apps, oldest first.

    def submit(self, command: str, tasks_per_node: int, job_name: str = "parsl") -> str:
        if self._executor is None:
            self._attach_to_kernel()
        self._cursor, self._failed_nodes = self._client.read_task_results(self.pilot).next_cursor, set()
        self._allocations[job_name] = Allocation(
            self.pilot,
            create_shell_command(self._create_script(command)),
            self._config_path,
            environment=self._environment,
            slots=self.cores_per_node,
            memory_mb=self._memory_mb,
            gpus=self._gpus,
            worker_count=self._initial_manager_count,
            on_poll=self._synchronize_managers,
        )
        return job_name

    def status(self, job_ids: list[str]) -> list[Any]:
        return [self._get_block_status(self._allocations.get(job_id)) for job_id in job_ids]

    def cancel(self, job_ids: list[str]) -> list[bool]:
        for job_id in job_ids:
            if (allocation := self._allocations.pop(job_id, None)) is not None:
                allocation.close()
        return [True] * len(job_ids)

    def _create_script(self, command: str) -> str:
        """Keep the manager from using the cores, the memory and the GPUs of the whole machine."""
        script = f"{self._link_script}export PARSL_CORES=$NODELEASE_SLOTS; "
        options = f"--uid={self.pilot}.$NODELEASE_TASK_ID"
        if self.mem_per_node:
            script += f"export PARSL_MEMORY_GB={self.mem_per_node}; "
        if names := self._executor.available_accelerators:
            selection = shlex.join(
                [sys.executable, "-P", "-m", parsl_accelerators.__name__, *map(str, names)]
            )
            script += f'selection=$({selection}) || exit; eval "$selection"; '
            options += ' --available-accelerators "$@"'
        return f"{script}{command.rstrip()} {options}"

    def _attach_to_kernel(self) -> None:
        """Find the executor, which Parsl does not pass to a provider, and exempt reclaims from retries."""
        try:
            config = parsl.dfk().config
        except NoDataFlowKernelError:
            config = None
        executors = [e for e in config.executors if getattr(e, "provider", None) is self] if config else []
        if config is None or not executors:
            raise NodeleaseError("NodeleaseProvider needs a configuration that was loaded with parsl.load()")
        self._executor, self._is_elastic = executors[0], config.strategy not in (None, "none")
        config.retry_handler = partial(self._compute_retry_cost, config.retry_handler)

    def _compute_retry_cost(self, handler: RetryHandler | None, error: Exception, task_record: Any) -> float:
        if isinstance(error, ManagerLost) and (worker_id := self._parse_worker_id(error.manager_id.decode())):
            try:
                if self._client.get_task(self.pilot, worker_id).state not in ("succeeded", "failed"):
                    return 0.0  # The manager did not exit by itself.
            except (UnavailableError, NotFoundError):  # The latter after a purge.
                return 0.0
        if isinstance(error, WorkerLost):
            # A manager outlives SIGINT, and reports its signalled processes without naming itself.
            earliest_s = time.monotonic() - RECLAIM_REPORT_DELAY_S
            if self._reclaim_seen_at_s < earliest_s:
                time.sleep(RECLAIM_REPORT_DELAY_S)
            if self._reclaim_seen_at_s >= earliest_s:
                return 0.0
        return 1.0 if handler is None else handler(error, task_record)

    def _get_block_status(self, allocation: Allocation | None) -> Any:
        if allocation is None:
            return JobStatus(JobState.CANCELLED)
        if allocation.error is not None:
            return JobStatus(JobState.CANCELLED, str(allocation.error))
        status = allocation.status
        if (
            status.failure_count >= MAX_START_FAILURES
            and not self._has_had_manager
            and {worker.node for worker in status.workers} <= self._read_failed_nodes()
        ):
            worker_id = status.last_failed_worker_id or 0
            log = self._client.read_task_logs(self.pilot, worker_id, stream="stderr")[-MAX_LOG_EXCERPT_BYTES:]
            allocation.close()
            return JobStatus(
                JobState.FAILED, f"worker {worker_id} has failed: {log.decode(errors='replace')}"
            )
        return JobStatus(JobState.RUNNING if status.workers else JobState.PENDING)

    def _read_failed_nodes(self) -> set[str | None]:
        try:
            page = self._client.read_task_results(self.pilot, self._cursor)
        except UnavailableError:
            return self._failed_nodes
        self._cursor = page.next_cursor
        self._failed_nodes.update(item.task.node for item in page.results if item.task.state == "failed")
        return self._failed_nodes

    def _synchronize_managers(self, allocation: Allocation) -> None:
        """Publish the costs and the demand, and drain the managers of reclaimed workers."""
        workers = {worker.id: worker for worker in allocation.list_workers()}
        if any(worker.is_reclaimed for worker in workers.values()):
            self._reclaim_seen_at_s = time.monotonic()
        managers, now_s, start_times_s = self._executor.connected_managers(), time.monotonic(), {}
        self._has_had_manager |= bool(managers)
        for manager in managers:
            worker = workers.get(self._parse_worker_id(manager["manager"]))
            if manager["active"] and (worker is None or worker.is_reclaimed):
                # Parsl notices a dead manager only after `heartbeat_threshold`, and sends it apps until then.
                self._executor._hold_manager(manager["manager"])
            elif worker is not None and not manager["active"] and not manager["tasks"]:
                allocation.stop_worker(worker.id)
            if worker is not None:
                # Parsl reports only the number of apps, so this assumes that the oldest end first.
                known_times_s = self._start_times_s.get(worker.id, [])
                times_s = known_times_s[max(0, len(known_times_s) - manager["tasks"]) :]
                start_times_s[worker.id] = times_s + [now_s] * (manager["tasks"] - len(times_s))
                allocation.publish_cost(
                    worker.id, [Work(elapsed_s=now_s - t) for t in start_times_s[worker.id]]
                )
        self._start_times_s = start_times_s
        app_count = self._executor.outstanding()
        self._has_had_apps |= app_count > 0
        if self._is_elastic and self._has_had_apps:
            apps_per_manager = max(
                (m["worker_count"] for m in managers), default=self._executor.workers_per_node
            )
            count = max(math.ceil(app_count * self.parallelism / apps_per_manager), self._min_manager_count)
            count = max(count, min(app_count, 1))
            allocation.set_worker_count(min(count, self._max_manager_count or count))

    def _parse_worker_id(self, manager_id: str) -> int:
        """Return 0, which no worker has, for a manager that another provider started."""
        pilot, _, suffix = manager_id.rpartition(".")
        return int(suffix) if pilot == self.pilot and suffix.isdecimal() else 0


def compute_retry_cost(error: Exception, task_record: object) -> float:
    """A `retry_handler` under which no loss of a manager uses a retry, even if the manager crashed."""
    return 0.0 if isinstance(error, ManagerLost) else 1.0
