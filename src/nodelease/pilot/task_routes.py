"""A pilot's task API."""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from typing import Annotated, Literal

from aiohttp import web
from msgspec import Meta

from nodelease.api.authentication import require_user
from nodelease.api.endpoints import Endpoint, Index, Wait, get_body_bytes, get_principal
from nodelease.pilot import views
from nodelease.pilot.queue.validation import EncodedSubmission
from nodelease.pilot.service import PilotService
from nodelease.pilot.task_service import TaskService
from nodelease.pilot.workers.service import REPORT_COMMIT_TIMEOUT_S
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import (
    ConflictError,
    ForbiddenError,
    NodeleaseError,
    NotFoundError,
    UnavailableError,
)
from nodelease.protocol.identifiers import QUEUE_ID_HEADER
from nodelease.protocol.tasks import (
    MAX_SUBMISSION_BYTES,
    KeySelection,
    LeaseRenewal,
    Receipt,
    Resubmission,
    ResultPage,
    StdoutDeletion,
    Submission,
    TaskDetail,
    TaskPage,
    TaskSelection,
    TaskState,
    TaskSummary,
)
from nodelease.protocol.workers import (
    PoolId,
    WorkerPoolReceipt,
    WorkerPoolReport,
    WorkerPoolSelection,
    WorkerPoolSpec,
    WorkerPoolStatus,
)

DEFAULT_PAGE_SIZE = 1_000
MAX_PAGE_SIZE = 10_000
MAX_TASK_BODY_BYTES = 32 * 2**20
MAX_OPEN_BODY_BYTES = 2 * MAX_SUBMISSION_BYTES  # Of all calls that the pilot has not answered yet.

StagingDirectory = Annotated[
    str, Meta(pattern=r"\A(/|\Z)", description="Refused unless the pilot can write to it.")
]


def _get_call_id(request: web.Request) -> str:
    """Return an id that the copies of one call share, or an empty string without `call_id`."""
    call_id = request.query.get("call_id")
    return f"{request.path.rpartition('/')[2]}/{call_id!a}" if call_id else ""


def _report_exceptions(function: Callable[..., Awaitable[object]]) -> Callable[..., Awaitable[object]]:
    """The daemon's exception handler ends the process before it commits a half-changed queue."""

    @functools.wraps(function)
    async def call_function(request: web.Request, **arguments: object) -> object:
        try:
            return await function(request, **arguments)
        except (NodeleaseError, web.HTTPException):
            raise
        except Exception as error:
            context = {"message": f"{request.method} {request.path} has failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)
            raise

    return call_function


class TaskRoutes:
    def __init__(self, service: PilotService, tasks: TaskService) -> None:
        self._service = service
        self._tasks = tasks
        self._open_body_bytes = 0

    def list_routes(self) -> list[Endpoint]:
        submit = self._create_route("POST", "", self._submit_tasks)
        submit.decoded_body_type = EncodedSubmission
        submit.max_body_bytes = MAX_SUBMISSION_BYTES
        return [
            submit,
            self._create_route("GET", "", self._list_tasks),
            self._create_route("GET", "/summary", self._summarize_tasks),
            self._create_route("POST", "/summary", self._summarize_selection),
            self._create_route("GET", "/results", self._list_results),
            self._create_route("POST", "/keys", self._find_keys),
            self._create_route("POST", "/resubmit", self._resubmit_tasks),
            self._create_route("POST", "/cancel", self._cancel_tasks),
            self._create_route("POST", "/purge", self._purge_tasks),
            self._create_route("POST", "/delete-stdout", self._delete_stdout_files),
            self._create_route("GET", "/leases", self._list_leases),
            self._create_route("POST", "/leases/renew", self._renew_lease),
            self._create_route("POST", "/workers", self._start_workers),
            self._create_route("GET", "/workers", self._get_workers),
            self._create_route("POST", "/workers/report", self._report_workers),
            self._create_route("POST", "/workers/stop", self._stop_workers),
            self._create_route("GET", "/{id}", self._explain_task),
            self._create_route("GET", "/{id}/logs", self._read_logs),
        ]

    def _create_route(self, method: str, suffix: str, function: Callable[..., Awaitable[object]]) -> Endpoint:
        path = "/v1/pilots/{name}/tasks" + suffix
        function = function if method == "GET" else _report_exceptions(function)
        return Endpoint(method, path, "user", function, self._serve_request, MAX_TASK_BODY_BYTES)

    async def _serve_request(self, endpoint: Endpoint, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        if name != self._service.name:  # The client remembers a port that another pilot now has.
            raise UnavailableError(f"this endpoint serves pilot {self._service.name}, not {name=}")
        require_user(get_principal(request), await self._tasks.wait_for_user())
        queue_id = self._service.get_allocation().queue_id
        if (request.query.get("queue_id") or queue_id) != queue_id:
            await self._service.wait_for_commit()  # This process may be that of the deleted pilot.
            raise NotFoundError(
                f"pilot {name} was deleted with its tasks, and another pilot has its name now"
            )
        body_bytes = get_body_bytes(endpoint, request)
        if self._open_body_bytes + body_bytes > MAX_OPEN_BODY_BYTES:
            raise UnavailableError(
                f"the open calls of pilot {name} exceed {MAX_OPEN_BODY_BYTES=}; retry later"
            )
        self._open_body_bytes += body_bytes
        try:
            with self._service.track_call():
                response = await endpoint.call_function(request)
            response.headers[QUEUE_ID_HEADER] = queue_id
            return response
        except ConflictError:
            await self._service.wait_for_commit()  # A replaced incarnation may have a stale worker pool.
            raise
        finally:
            self._open_body_bytes -= body_bytes

    def _require_pilot_user(self, request: web.Request) -> None:
        """Refuse an administrator too: the pilot's user could read the command's environment."""
        if (user := self._service.get_allocation().user) != get_principal(request).user:
            raise ForbiddenError(
                f"only {user=} can start commands in pilot {self._service.name}: they run under that account"
            )

    async def _submit_tasks(
        self, request: web.Request, body: Submission, staging_directory: StagingDirectory = ""
    ) -> Receipt:
        self._require_pilot_user(request)
        async with self._service.admit_submission():
            return await self._tasks.submit_tasks(
                body, staging_directory, _get_call_id(request), get_principal(request).actor
            )

    async def _list_tasks(
        self,
        _: web.Request,
        after: Index = 0,
        limit: Annotated[int, Meta(ge=1)] = DEFAULT_PAGE_SIZE,
        state: TaskState | None = None,
    ) -> TaskPage:
        await self._tasks.check_restored_output()
        async with self._tasks.read_queue() as dispatcher:
            return await views.list_tasks(dispatcher.queue, after, min(limit, MAX_PAGE_SIZE), state)

    async def _summarize_tasks(self, _: web.Request, wait: Wait = 0.0) -> TaskSummary:
        return await self._tasks.wait_for_tasks(wait)

    async def _summarize_selection(
        self, _: web.Request, body: TaskSelection, wait: Wait = 0.0
    ) -> TaskSummary:
        return await self._tasks.wait_for_selection(body, wait)

    async def _list_results(
        self, _: web.Request, cursor: Index | None = None, wait: Wait = 0.0
    ) -> ResultPage:
        return await self._tasks.wait_for_results(cursor, wait)

    async def _find_keys(self, _: web.Request, body: KeySelection) -> dict[str, tuple[int, int]]:
        """Return the first and last id that each known key names in `after`."""
        return await self._tasks.find_keys(body.keys)

    async def _resubmit_tasks(self, request: web.Request, body: Resubmission) -> Receipt:
        async with self._service.admit_submission():
            return await self._tasks.resubmit_tasks(body, _get_call_id(request), get_principal(request).actor)

    async def _cancel_tasks(self, request: web.Request, body: TaskSelection) -> TaskSummary:
        return await self._tasks.cancel_tasks(body, _get_call_id(request), get_principal(request).actor)

    async def _purge_tasks(self, request: web.Request, body: TaskSelection) -> TaskSummary:
        return await self._tasks.purge_tasks(body, _get_call_id(request), get_principal(request).actor)

    async def _delete_stdout_files(self, request: web.Request, body: StdoutDeletion) -> TaskSummary:
        return await self._tasks.delete_stdout_files(body.task_ids, get_principal(request).actor)

    async def _list_leases(self, _: web.Request) -> dict[str, float | None]:
        """Return the seconds since the last renewal, if known, of each lease that has unfinished tasks."""
        async with self._tasks.read_queue():
            return self._service.core.submission_leases.get_renewal_ages(read_clock_s())

    async def _renew_lease(self, _: web.Request, body: LeaseRenewal) -> LeaseRenewal:
        self._service.core.submission_leases.renew_lease(body.id, read_clock_s())
        await self._service.wait_for_commit(REPORT_COMMIT_TIMEOUT_S)  # No successor has the queue.
        return body

    async def _start_workers(self, request: web.Request, body: WorkerPoolSpec) -> WorkerPoolReceipt:
        self._require_pilot_user(request)
        return await self._tasks.change_workers(
            _get_call_id(request), lambda: self._tasks.start_workers(body, get_principal(request).actor)
        )

    async def _get_workers(
        self, _: web.Request, id: PoolId, incarnation: Index = 0, counter: Index = 0, wait: Wait = 0.0
    ) -> WorkerPoolStatus:
        return await self._service.workers.wait_for_status(id, (incarnation, counter), wait)

    async def _report_workers(self, _: web.Request, body: WorkerPoolReport) -> WorkerPoolReceipt:
        return await self._service.workers.apply_report(body)

    async def _stop_workers(
        self, request: web.Request, body: WorkerPoolSelection, wait: Wait = 0.0
    ) -> WorkerPoolReceipt:
        return await self._tasks.change_workers(
            _get_call_id(request),
            lambda: self._tasks.stop_workers(body.id, wait, get_principal(request).actor),
        )

    async def _explain_task(self, _: web.Request, id: Index) -> TaskDetail:
        return await self._tasks.explain_task(id)

    async def _read_logs(
        self,
        _: web.Request,
        id: Index,
        stream: Literal["stdout", "stderr"] = "stdout",
        attempt: Index | None = None,
        offset: Index = 0,
    ) -> bytes:
        return await self._tasks.read_logs(id, stream, attempt, offset)
