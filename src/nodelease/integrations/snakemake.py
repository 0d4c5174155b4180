"""A Snakemake executor that runs each job as a task of a pilot."""

import asyncio
import contextlib
import os
import shlex
import sys
import threading
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Optional

import msgspec
from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor
from snakemake_interface_executor_plugins.settings import CommonSettings, ExecutorSettingsBase

from nodelease.client.client import QueueClient
from nodelease.client.specs import create_spec
from nodelease.functions.executor import retry_while_unavailable
from nodelease.integrations.snakemake_markers import TaskMarkers
from nodelease.integrations.snakemake_updates import (
    REFUSED_UPDATE_EXIT_CODE,
    UpdatedOutput,
    describe_interrupted_update,
)
from nodelease.protocol.errors import NodeleaseError, NotFoundError, UnavailableError
from nodelease.protocol.shell import create_shell_command
from nodelease.protocol.tasks import MAX_NAME_LENGTH, MAX_WORKER_REQUEST_BYTES, TaskSpec

# One long poll covers all jobs, so Snakemake's default interval of 10 s would only add delay.
STATUS_INTERVAL_S = 0.05
RESULT_WAIT_S = 0.5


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


def _list_members(job: Any) -> list[Any]:
    return list(job.jobs) if job.is_group() else [job]


def _unprotect_outputs(job: Any) -> str:
    """Return a script's prefix. A killed attempt may have write-protected outputs, which fails the next."""
    paths = shlex.join(os.path.abspath(path) for each in _list_members(job) for path in each.protected_output)
    return paths and f'test "$NODELEASE_ATTEMPT" = 1 || chmod -fR u+w -- {paths}; '


def _list_updated_outputs(job: Any) -> list[UpdatedOutput]:
    files = (file for each in _list_members(job) for file in each.output if file.flags.get("update"))
    return [
        UpdatedOutput(os.getcwd(), str(Path(file)), bool(file.is_storage), _list_logs_below(job, file))
        for file in sorted(files)
    ]


def _list_logs_below(job: Any, directory: str) -> tuple[str, ...]:
    names = (os.path.relpath(log, directory) for each in _list_members(job) for log in each.log)
    return tuple(sorted(name for name in names if not name.startswith("../")))


def _refuse_repeated_update(job: Any, script: str, python_executable: str) -> str:
    """Make `script` exit if an earlier attempt or run may have changed an output."""
    if not (outputs := _list_updated_outputs(job)):
        return script
    arguments = ("-m", UpdatedOutput.__module__, *(msgspec.json.encode([each]).decode() for each in outputs))
    index = script.index(f"{python_executable} -m snakemake --snakefile")  # After `--precommand`.
    script = f"{script[:index]}{shlex.join((python_executable, *arguments))} && {script[index:]}"
    return _use_job_module(script, python_executable)


def _use_job_module(script: str, python_executable: str) -> str:
    modules = ("snakemake", "nodelease.integrations.snakemake_job")
    old_command, new_command = (f"{python_executable} -m {module} --snakefile" for module in modules)
    return script.replace(old_command, new_command, 1)


class Executor(RemoteExecutor):
    def __post_init__(self) -> None:
        if self.workflow.remote_execution_settings.immediate_submit:
            raise WorkflowError(
                "nodelease: --immediate-submit is not supported, because a job would start before "
                "its inputs are complete; remove the option"
            )
        settings = self.workflow.executor_settings
        self._pilot: str = settings.pilot
        # The random argument keeps workers with modules of an earlier run from serving this one.
        self._worker_command = (
            sys.executable,
            "-m",
            "nodelease.integrations.snakemake_worker",
            os.urandom(8).hex(),
        )
        self._lock = threading.Lock()  # Keeps a task's result from being read before its id is known.
        self._unfinished_ids: set[int] = set()
        self._errors: dict[int, str | None] = {}  # Of each finished task by id. None is success.
        self._markers = TaskMarkers(Path(".snakemake/nodelease").absolute(), settings.config)
        self._preexisting_outputs: set[Path] = set()  # The `update()` outputs that existed at submission.
        self._outputs_with_stale_backup: set[UpdatedOutput] = set()  # An earlier run has left it.
        if hasattr(persistence := self.workflow.persistence, "restore_output"):  # It is no public interface.
            self._restore_backup = persistence.restore_output
            persistence.restore_output = self._restore_output
        try:
            self._client = QueueClient(settings.config)
            self._cursor = self._client.read_task_results(self._pilot).next_cursor
        except NodeleaseError as error:
            raise WorkflowError(f"nodelease: {error}") from None
        # No public interface reports that a checkpoint has added jobs, and local jobs bypass the executor.
        self._original_postprocess = self.workflow.dag.postprocess
        asyncio.run(self._rerun_interrupted_jobs())
        self.workflow.dag.postprocess = self._postprocess_dag

    def run_job(self, job: Any) -> None:
        self._submit_jobs([job])

    def run_jobs(self, jobs: list[Any]) -> None:
        for job in jobs:
            self.run_job_pre(job)
        self._submit_jobs(jobs)

    async def check_active_jobs(self, active_jobs: list[Any]) -> AsyncIterator[Any]:
        """Yield the unfinished jobs. A reclaimed job is one of them, so it uses no Snakemake retry."""
        self.next_seconds_between_status_checks = STATUS_INTERVAL_S
        if active_jobs:
            self._read_results()
        for job_info in active_jobs:
            if (task_id := int(job_info.external_jobid)) not in self._errors:
                yield job_info
                continue
            self._markers.delete_markers(job_info.job)
            if (error := self._errors.pop(task_id)) is None:
                self.report_job_success(job_info)
            else:
                logs_command = f"nodelease task logs {task_id} --pilot {self._pilot} --stderr"
                message = f"Task {task_id} {error}; see `{logs_command}`. "
                is_refused = error.endswith(f"exit code {REFUSED_UPDATE_EXIT_CODE}")
                self._require_repeatable_job(job_info.job, message, is_refused=is_refused)
                self.report_job_error(job_info, msg=message)

    def handle_job_success(self, job: Any) -> None:
        super().handle_job_success(job)
        for output in _list_updated_outputs(job):
            output.delete_checksum()

    def handle_job_error(self, job: Any) -> None:
        super().handle_job_error(job)
        for output in _list_updated_outputs(job):
            if not output.may_have_changed():
                output.delete_checksum()
        if job.is_group():  # Snakemake has recorded the outputs as complete, even if their job never started.
            for member in filter(_list_updated_outputs, job.jobs):
                member.register()

    def cancel_jobs(self, active_jobs: list[Any]) -> None:
        """`active_jobs` is not used, because Snakemake empties that list during each status check."""
        if task_ids := list(self._unfinished_ids):
            with contextlib.suppress(NotFoundError):  # The pilot was deleted with its tasks.
                self._client.cancel_tasks(self._pilot, task_ids)

    def _require_repeatable_job(self, job: Any, message: str, *, is_refused: bool) -> None:
        """End the workflow if an output has changed, because a job's error would record it as complete."""
        outputs = _list_updated_outputs(job)
        if outputs and (is_refused or not all(map(self._is_recoverable, outputs))):
            raise WorkflowError(message + describe_interrupted_update(outputs))

    def _is_recoverable(self, output: UpdatedOutput) -> bool:
        """Return whether `output` will be as at submission once Snakemake has handled the job's error."""
        if output.backup_path.exists():  # A kill for lack of memory also ends the task's Snakemake.
            return output not in self._outputs_with_stale_backup and output.has_complete_backup()
        return Path(output.name) not in self._preexisting_outputs or not output.may_have_changed()

    def _restore_output(self, path: Path) -> bool:
        """Snakemake deletes an output without a backup, but a failed task has already restored from that."""
        if (
            path in self._preexisting_outputs
            and not UpdatedOutput(os.getcwd(), str(path)).backup_path.exists()
        ):
            return True
        return bool(self._restore_backup(path))

    async def _postprocess_dag(self, *arguments: Any, **options: Any) -> None:
        await self._original_postprocess(*arguments, **options)
        await self._rerun_interrupted_jobs()

    async def _rerun_interrupted_jobs(self) -> None:
        """Apply `--rerun-incomplete` to jobs that Snakemake misses, as after a checkpoint, or raise."""
        dag = self.workflow.dag
        self._cancel_input_writers()
        if self.workflow.execution_settings.ignore_incomplete:
            return
        self.workflow.persistence.deactivate_cache()  # A task may have started since Snakemake's own check.
        await self._require_complete_checkpoints()
        reused_jobs = [job for job in dag.jobs if not dag.needrun(job) and not dag.finished(job)]
        jobs = [job for job in reused_jobs if await self._is_interrupted(job)]
        if not (files := sorted({file for job in jobs for file in job.output})):
            return
        message = f"nodelease: a task of an earlier run has left {shlex.join(files)} incomplete; run again"
        if not self.workflow.dag_settings.force_incomplete:
            raise WorkflowError(f"{message} with --rerun-incomplete")
        evaluated_checkpoints = [job for job in dag.jobs if job.is_checkpoint and not dag.needrun(job)]
        dag.forcefiles.update(files)
        await self._original_postprocess()
        if any(map(dag.needrun, evaluated_checkpoints)):  # The DAG was built from their old outputs.
            raise WorkflowError(f"{message} with --rerun-incomplete --forcerun {shlex.join(files)}")

    async def _require_complete_checkpoints(self) -> None:
        """Snakemake may evaluate an incomplete checkpoint, and then drop its job from the DAG."""
        checkpoints = SimpleNamespace(output=list(self.workflow.checkpoints.created_output))
        if names := shlex.join(sorted(await self.workflow.persistence.incomplete(checkpoints))):
            raise WorkflowError(
                f"nodelease: the checkpoint outputs {names} are incomplete; delete them and run again"
            )

    async def _is_interrupted(self, job: Any) -> bool:
        """A task's Snakemake records a job as complete even if it has restored the `update()` outputs."""
        outputs = [output for output in _list_updated_outputs(job) if output.checksum_path.exists()]
        if any(output.may_have_changed() for output in outputs):
            raise WorkflowError(describe_interrupted_update(outputs))
        has_checksum = any(output.read_checksum() for output in outputs)
        return has_checksum or bool(await self.workflow.persistence.incomplete(job))

    def _cancel_input_writers(self) -> None:
        """A killed run's task can be queued though its output is complete, as after the loss of a node."""
        inputs = (file for job in self.workflow.dag.jobs for file in job.input)
        try:
            self._markers.cancel_earlier_tasks(set(self._markers.list_marked_files(inputs)))
        except NodeleaseError as error:
            raise WorkflowError(f"nodelease: {error}") from None

    def _submit_jobs(self, jobs: list[Any]) -> None:
        submit_tasks = partial(
            self._client.submit_tasks,
            self._pilot,
            list(map(self._create_task, jobs)),
            key=(key := os.urandom(16).hex()),
            working_directory=self.workflow.workdir_init,
            environment=self.envvars(),
        )
        with self._lock:
            try:
                self._markers.cancel_earlier_tasks(file for job in jobs for file in job.output)
                for output in (output for job in jobs for output in _list_updated_outputs(job)):
                    if output.is_storage or output.path.exists():
                        self._preexisting_outputs.add(Path(output.name))
                    if output.backup_path.exists():
                        self._outputs_with_stale_backup.add(output)
                queue_id = self._client.queue_ids.get(self._pilot, "")
                for index, job in enumerate(jobs):  # A kill can precede the receipt.
                    self._markers.write_markers(job, self._pilot, queue_id, 0, (key, index))
                task_ids = [first for first, _ in retry_while_unavailable(submit_tasks).id_ranges]
            except NodeleaseError as error:
                raise WorkflowError(f"nodelease: cannot submit {len(jobs)} jobs: {error}") from None
            self._unfinished_ids.update(task_ids)
        for job, task_id in zip(jobs, task_ids, strict=True):
            self._markers.write_markers(job, self._pilot, queue_id, task_id)
            self.report_job_submission(SubmittedJobInfo(job, external_jobid=str(task_id)))

    def _create_task(self, job: Any) -> TaskSpec:
        memory_mb, runtime_minutes, gpus = map(job.resources.get, ("mem_mb", "runtime", "gpu"))
        script = _refuse_repeated_update(job, self.format_job_exec(job), self.get_python_executable())
        if self.get_python_executable() != sys.executable and self._may_store_in_cache(job):
            script = _use_job_module(script, self.get_python_executable())
        script = _unprotect_outputs(job) + script
        try:
            return create_spec(
                TaskSpec,
                **self._create_command_fields(script),
                slots=max(job.threads, 1),
                memory_mb=memory_mb if isinstance(memory_mb, int) else None,
                gpus=gpus,
                name=str(job.name)[:MAX_NAME_LENGTH],
                estimate_s=(60 * runtime_minutes or None) if isinstance(runtime_minutes, int) else None,
            )
        except NodeleaseError as error:
            raise WorkflowError(f"nodelease: cannot submit the job of {job.name}: {error}") from None

    def _may_store_in_cache(self, job: Any) -> bool:
        has_cache = self.workflow.workflow_settings.cache is not None
        return has_cache and any(getattr(each.rule, "cache", True) for each in _list_members(job))

    def _create_command_fields(self, script: str) -> dict[str, Any]:
        """Use a warm worker unless `script` does more than start this interpreter's Snakemake."""
        words = shlex.split(script)
        request = os.fsencode("\0".join(words[3:]))
        if (
            words[:3] != [sys.executable, "-m", "snakemake"]
            or "&&" in words
            or len(request) > MAX_WORKER_REQUEST_BYTES
        ):
            return {"command": create_shell_command(_use_job_module(script, sys.executable))}
        return {"command": self._worker_command, "worker_request": request}

    def _read_results(self) -> None:
        try:
            page = self._client.read_task_results(self._pilot, self._cursor, wait_s=RESULT_WAIT_S)
        except UnavailableError:
            return
        except NodeleaseError as failure:
            raise WorkflowError(f"nodelease: {failure}") from None
        self._cursor = page.next_cursor
        errors = {
            task.id: None
            if task.state == "succeeded"
            else f"failed: {task.reason or f'exit code {task.exit_code}'}"
            for task in (result.task for result in page.results)
        }
        with self._lock:
            for id_ranges, error in (
                (page.purged_id_ranges, "was purged before its result was read"),
                (page.cancelled_id_ranges, "was cancelled"),
            ):
                for first, last in id_ranges:
                    errors = {id: error for id in self._unfinished_ids if first <= id <= last} | errors
            for task_id in errors.keys() & self._unfinished_ids:
                self._unfinished_ids.remove(task_id)
                self._errors[task_id] = errors[task_id]
