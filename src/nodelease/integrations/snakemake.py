"""A Snakemake executor that runs each job as a task of a pilot."""

import os
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import Any, Optional

from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor
from snakemake_interface_executor_plugins.settings import CommonSettings, ExecutorSettingsBase

from nodelease.client.client import Client
from nodelease.client.specs import create_spec
from nodelease.functions.executor import retry_while_unavailable
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.tasks import TaskSpec

MAX_STATUS_INTERVAL_S = 0.5  # One call covers all jobs, so Snakemake's default of 10 s only adds delay.


@dataclass
class ExecutorSettings(ExecutorSettingsBase):
    # Snakemake builds its argument parser from `Optional`, and does not accept `str | None`.
    pilot: Optional[str] = field(  # noqa: UP045
        default=None, metadata={"help": "The pilot that runs the jobs.", "required": True}
    )
    config: Optional[str] = field(  # noqa: UP045
        default=None, metadata={"help": "The path of client.toml. Default: NODELEASE_CONFIG."}
    )


common_settings = CommonSettings(
    non_local_exec=True,
    implies_no_shared_fs=False,
    job_deploy_sources=False,
    pass_default_storage_provider_args=True,
    pass_default_resources_args=True,
    pass_envvar_declarations_to_cmd=False,
    auto_deploy_default_storage_provider=False,
)


class Executor(RemoteExecutor):
    def __post_init__(self) -> None:
        settings = self.workflow.executor_settings
        self._pilot: str = settings.pilot
        self._errors: dict[int, str | None] = {}  # Of each finished task by id. None is success.
        self._cancelled_id_ranges: list[tuple[int, int]] = []
        try:
            self._client = Client(settings.config)
            self._cursor = self._client.read_task_results(self._pilot).next_cursor
            self._max_slots = max((node.slots for node in self._client.list_nodes()), default=1)
        except NodeleaseError as error:
            raise WorkflowError(f"nodelease: {error}") from None

    def run_job(self, job: Any) -> None:
        memory_mb, runtime_minutes, gpus = map(job.resources.get, ("mem_mb", "runtime", "gpu"))
        key = os.urandom(16).hex()
        try:
            if job.threads > self._max_slots:
                raise NodeleaseError(
                    f"threads={job.threads} exceeds the largest node's slots={self._max_slots}"
                )
            spec = create_spec(
                TaskSpec,
                command=("sh", "-c", self.format_job_exec(job)),
                slots=max(job.threads, 1),
                memory_mb=memory_mb if isinstance(memory_mb, int) else None,
                gpus=gpus,
                estimate_s=60 * runtime_minutes if isinstance(runtime_minutes, int) else None,
            )
            receipt = retry_while_unavailable(
                lambda: self._client.submit_tasks(
                    self._pilot,
                    [spec],
                    key=key,
                    working_directory=self.workflow.workdir_init,
                    environment=self.envvars(),
                )
            )
        except NodeleaseError as error:
            raise WorkflowError(f"nodelease: cannot submit the job of {job.name}: {error}") from None
        self.report_job_submission(SubmittedJobInfo(job, external_jobid=str(receipt.id_ranges[0][0])))

    async def check_active_jobs(self, active_jobs: list[Any]) -> AsyncIterator[Any]:
        """Yield the unfinished jobs. A reclaimed job is one of them, so it uses no Snakemake retry."""
        self.next_seconds_between_status_checks = MAX_STATUS_INTERVAL_S
        if active_jobs:
            self._read_results()
        for job_info in active_jobs:
            task_id = int(job_info.external_jobid)
            if task_id in self._errors:
                error = self._errors.pop(task_id)
            elif any(first <= task_id <= last for first, last in self._cancelled_id_ranges):
                error = "was cancelled"
            else:
                yield job_info
                continue
            if error is None:
                self.report_job_success(job_info)
            else:
                logs_command = f"nodelease task logs {task_id} --pilot {self._pilot} --stderr"
                self.report_job_error(job_info, msg=f"Task {task_id} {error}; see `{logs_command}`. ")

    def cancel_jobs(self, active_jobs: list[Any]) -> None:
        if active_jobs:
            self._client.cancel_tasks(self._pilot, [int(job_info.external_jobid) for job_info in active_jobs])

    def _read_results(self) -> None:
        while True:
            try:
                page = self._client.read_task_results(self._pilot, self._cursor)
            except UnavailableError:
                return
            if page.next_cursor == self._cursor:
                return
            self._cursor = page.next_cursor
            self._cancelled_id_ranges += page.cancelled_id_ranges
            for task in (result.task for result in page.results):
                error = f"failed: {task.reason or f'exit code {task.exit_code}'}"
                self._errors[task.id] = None if task.state == "succeeded" else error
