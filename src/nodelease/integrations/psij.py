"""The PSI/J executor `nodelease`. A job is a batch script that calls the job's launcher, such as `srun`."""

import logging
import math
import re
import shlex
import shutil
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import psij
from psij import InvalidJobException, JobState, JobStatus, SubmitException

from nodelease.protocol.errors import ExpiredError, NodeleaseError, NotFoundError, UnavailableError

if TYPE_CHECKING:  # Every `import psij` loads this module, so the SDK is imported on demand.
    from nodelease.client.client import Client
    from nodelease.protocol.resources import Run

ATTRIBUTE_PREFIX = "nodelease."
POLL_INTERVAL_S = 0.5
MAX_LOOKUP_COUNT = 4  # In one poll. For more jobs, it lists the open runs first.
MAX_MESSAGE_BYTES = 2000

_OPEN_STATES = ("queued", "starting", "running")
_FINAL_STATES = {"succeeded": JobState.COMPLETED, "cancelled": JobState.CANCELED}  # Any other is FAILED.
# The names that bash can assign. `env` sets the others.
_SHELL_NAME_PATTERN = re.compile(r"(?!(E?UID|PPID|BASHOPTS|SHELLOPTS|BASH_VERSINFO)$)[A-Za-z_][A-Za-z0-9_]*")
_VARIABLE_PATTERN = re.compile(r"(\$\{[A-Za-z_][A-Za-z0-9_]*\})")

_logger = logging.getLogger(__name__)


class NodeleaseExecutor(psij.JobExecutor):
    """`url` is the path of a client's configuration. A native id is `job:ID` or `urgent:ID`."""

    def __init__(self, url: str | None = None, config: Any = None) -> None:
        super().__init__(url=url, config=config or psij.JobExecutorConfig())
        self._lock = threading.Lock()
        self._client: Client | None = None
        self._jobs: dict[str, list[Any]] = {}  # By native id. A thread polls them while there are any.

    def submit(self, job: Any) -> None:
        """With the custom attribute `nodelease.deadline_s`, it returns with an urgent request's answer."""
        spec = self._check_job(job)
        try:
            run = self._submit_script(job, _create_options(spec))
        except BaseException as error:
            job.executor = None  # It stays NEW, so it can be submitted again under the same id.
            if isinstance(error, NodeleaseError):
                raise SubmitException(str(error), error, isinstance(error, UnavailableError)) from None
            raise
        job._native_id = f"{'urgent' if hasattr(run, 'status') else 'job'}:{run.id}"
        self._set_job_status(job, JobStatus(JobState.QUEUED, run.submit_time))
        self._watch_job(job)

    def cancel(self, job: Any) -> None:
        if job.native_id is None:
            raise SubmitException("the job has not been submitted")
        kind, run_id = _split_native_id(job.native_id)
        try:
            client = self._get_client()
            run = client.cancel_job(run_id) if kind == "job" else client.release_urgent(run_id)
        except NodeleaseError as error:
            raise SubmitException(str(error), error, isinstance(error, UnavailableError)) from None
        self._set_job_status(job, self._create_status(kind, run))

    def attach(self, job: Any, native_id: str) -> None:
        if job.status.state != JobState.NEW or job.executor is not None:
            raise InvalidJobException("the job is already associated with an executor")
        _split_native_id(native_id)
        job.executor, job._native_id = self, native_id
        self._watch_job(job)

    def _get_client(self) -> "Client":
        from nodelease.client.client import Client

        with self._lock:
            self._client = self._client or Client(self.url and self.url.removeprefix("file://"))
            return self._client

    def _submit_script(self, job: Any, options: dict[str, Any]) -> "Run":
        """A bridge reads the script of a request from the file, and has done so before the answer."""
        client, spec = self._get_client(), job.spec
        launch_command = self._get_launcher(spec.launcher or "single").get_launch_command(job)
        directory = Path(self.config.work_directory, f"nodelease-{job.id}")  # A retry needs the same path.
        directory.mkdir(0o700, exist_ok=True)
        try:
            path = directory / re.sub(r"[^\w-]", "_", spec.name or "job")[:64]
            path.write_text(_format_script(spec, launch_command))
            submit: Callable[..., Run] = (
                client.request_urgent if "deadline_s" in options else client.submit_job
            )
            run = submit([str(path)], is_batch_script=True, **{"id": f"psij-{job.id}"} | options)
        finally:
            shutil.rmtree(directory)
        if run.state == "unknown":
            raise UnavailableError(run.reason or "")
        return run

    def _watch_job(self, job: Any) -> None:
        with self._lock:
            if not self._jobs:
                threading.Thread(target=self._poll_jobs, name="nodelease-psij", daemon=True).start()
            self._jobs.setdefault(job.native_id, []).append(job)

    def _poll_jobs(self) -> None:
        while True:
            with self._lock:
                native_ids = [*self._jobs]
            try:
                open_runs = self._list_open_runs() if len(native_ids) > MAX_LOOKUP_COUNT else {}
                for native_id in native_ids:
                    if (status := self._fetch_status(native_id, open_runs.get(native_id))) is None:
                        continue
                    with self._lock:
                        jobs = self._jobs.pop(native_id) if status.final else [*self._jobs[native_id]]
                        is_last = not self._jobs
                    for job in jobs:
                        self._set_job_status(job, status)
                    if is_last:
                        return
            except NodeleaseError as error:  # An outage ends no job.
                _logger.warning("cannot read the states of the jobs: %s", error)
            time.sleep(POLL_INTERVAL_S)

    def _list_open_runs(self) -> dict[str, "Run"]:
        client = self._get_client()
        runs: dict[str, Run] = {f"job:{job.id}": job for job in client.list_jobs(states=_OPEN_STATES)}
        return runs | {f"urgent:{request.id}": request for request in client.list_urgent(states=_OPEN_STATES)}

    def _fetch_status(self, native_id: str, run: "Run | None") -> Any:
        """Return None after an error that may concern only this job."""
        client, (kind, run_id) = self._get_client(), _split_native_id(native_id)
        try:
            return self._create_status(
                kind, run or (client.get_job if kind == "job" else client.get_urgent)(run_id)
            )
        except (NotFoundError, ExpiredError) as error:
            state = _FINAL_STATES.get(error.parameters.get("state", ""), JobState.FAILED)
            return JobStatus(state, message=str(error), exit_code=0 if state == JobState.COMPLETED else None)
        except UnavailableError:
            raise
        except NodeleaseError as error:
            _logger.warning("cannot read the state of %s: %s", native_id, error)
            return None

    def _create_status(self, kind: str, run: "Run") -> Any:
        from nodelease.client.runs import has_ended

        if not has_ended(run):
            is_queued = run.state in ("queued", "starting")
            return JobStatus(
                JobState.QUEUED if is_queued else JobState.ACTIVE,
                run.start_time,
                metadata={"nodes": run.nodes},
            )
        state = _FINAL_STATES.get(run.state, JobState.FAILED)
        message = run.reason
        if state == JobState.FAILED and run.ranks:  # The log has the errors of the launcher.
            client = self._get_client()
            try:
                log = (client.read_job_logs if kind == "job" else client.read_urgent_logs)(run.id)
            except NodeleaseError as error:
                log = str(error).encode()
            message = f"{message}\n{log[:MAX_MESSAGE_BYTES].decode(errors='replace')}".strip()
        return JobStatus(state, run.end_time, message, run.ranks[0].exit_code if run.ranks else None)

    def list(self) -> "list[str]":
        try:
            return [*self._list_open_runs()]
        except NodeleaseError as error:
            raise SubmitException(str(error), error, isinstance(error, UnavailableError)) from None


def _split_native_id(native_id: str) -> tuple[str, str]:
    if not re.fullmatch(r"(job|urgent):[A-Za-z0-9][A-Za-z0-9._-]{0,63}(@.+)?", native_id):
        raise InvalidJobException(f"{native_id=} is not of the form job:ID or urgent:ID")
    kind, _, run_id = native_id.partition(":")
    return kind, run_id


def _create_options(spec: Any) -> dict[str, Any]:
    """Return the arguments of `submit_job` or `request_urgent`."""
    attributes, resources = spec.attributes, spec.resources
    for owner, names in (
        (attributes, ("queue_name", "reservation_id")),
        (spec, ("stage_in", "stage_out", "cleanup")),
    ):
        if unsupported_names := [name for name in names if getattr(owner, name, None)]:
            raise InvalidJobException(f"nodelease cannot honor {', '.join(unsupported_names)}")
    if not spec.executable:
        raise InvalidJobException("the job has no executable")
    options = {
        "nodes": resources.computed_node_count,
        "walltime_s": attributes.duration.total_seconds(),
        "memory_mb": resources.memory and math.ceil(resources.memory / 2**20),
        "working_directory": spec.directory,
        "export": "ALL" if spec.inherit_environment else "NONE",
        **({"account": attributes.account} if attributes.account else {}),
    }
    return options | {
        name.removeprefix(ATTRIBUTE_PREFIX): value
        for name, value in (attributes.custom_attributes or {}).items()
        if name.startswith(ATTRIBUTE_PREFIX)
    }


def _format_script(spec: Any, launch_command: list[str]) -> str:
    resources, environment = spec.resources, spec.environment or {}
    counts = {
        "ntasks-per-node": resources.computed_processes_per_node,
        "cpus-per-task": resources.cpu_cores_per_process,
        "gpus-per-task": resources.gpu_cores_per_process,
    }
    assignments = {name: f"{_quote_word(name)}={_quote_value(str(v))}" for name, v in environment.items()}
    exports = [assignments.pop(name) for name in environment if _SHELL_NAME_PATTERN.fullmatch(name)]
    prefix = ["/usr/bin/env", "--", *assignments.values()] if assignments else []
    lines = [
        "#!/bin/bash -e",
        *(f"#SBATCH --{name}={count}" for name, count in counts.items() if count),
        'export PSIJ_NODEFILE="${NODELEASE_HOSTFILE:-$(mktemp)}"',
        # Through a bridge, it runs under Slurm.
        '[ "$NODELEASE_HOSTFILE" ] || srun printenv SLURMD_NODENAME | sort -V > "$PSIJ_NODEFILE"',
        *(f"export {assignment}" for assignment in exports),
        " ".join(["exec", *prefix, *map(_quote_word, launch_command)]),
    ]
    return "\n".join(lines) + "\n"


def _quote_value(value: str) -> str:
    """As PSI/J specifies, `${NAME}` in a variable's value is expanded, and nothing else."""
    parts = enumerate(_VARIABLE_PATTERN.split(value))
    return "".join(f'"{part}"' if index % 2 else _quote_word(part) for index, part in parts)


def _quote_word(word: str) -> str:
    """The submission of a script replaces each literal CRLF with LF."""
    return shlex.quote(word).replace("\r", r"'$'\r''")
