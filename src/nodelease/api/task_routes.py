"""A pilot's task API."""

from collections.abc import Awaitable, Callable
from typing import Annotated, Literal

from aiohttp import web
from msgspec import Meta

from nodelease.api.authentication import require_role, require_user
from nodelease.api.server import create_response, get_principal, get_query, read_body
from nodelease.pilot import views
from nodelease.pilot.service import PilotService
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.tasks import Resubmission, Submission, TaskSelection, TaskState

DEFAULT_PAGE_SIZE = 1_000
MAX_PAGE_SIZE = 10_000
MAX_WAIT_S = 3600.0


class TaskRoutes:
    def __init__(self, service: PilotService) -> None:
        self._service = service

    def list_routes(self) -> list[web.RouteDef]:
        return [
            self._create_route("POST", "", self._submit_tasks),
            self._create_route("GET", "", self._list_tasks),
            self._create_route("GET", "/summary", self._summarize_tasks),
            self._create_route("GET", "/results", self._list_results),
            self._create_route("POST", "/resubmit", self._resubmit_tasks),
            self._create_route("POST", "/cancel", self._cancel_tasks),
            self._create_route("GET", "/{id:[0-9]{1,18}}", self._explain_task),
            self._create_route("GET", "/{id:[0-9]{1,18}}/logs", self._read_logs),
        ]

    def _create_route(
        self, method: str, suffix: str, handler: Callable[[web.Request], Awaitable[object]]
    ) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.Response:
            name = request.match_info["name"]
            if name != self._service.name:  # The client remembers a port that another pilot now has.
                raise UnavailableError(f"this endpoint serves pilot {self._service.name}, not {name=}")
            require_user(get_principal(request), await self._service.wait_for_user())
            if method == "POST":
                require_role(get_principal(request), "user")
            with self._service.track_call():
                return create_response(await handler(request))

        return web.route(method, "/v1/pilots/{name}/tasks" + suffix, handle_request)

    async def _submit_tasks(self, request: web.Request) -> object:
        return await self._service.submit_tasks(await read_body(request, Submission))

    async def _list_tasks(self, request: web.Request) -> object:
        after: int = get_query(request, "after", int, 0)
        limit: int = get_query(request, "limit", Annotated[int, Meta(ge=1)], DEFAULT_PAGE_SIZE)
        state: TaskState | None = get_query(request, "state", TaskState, None)
        return await self._service.run_query(
            lambda dispatcher: views.list_tasks(dispatcher.queue, after, min(limit, MAX_PAGE_SIZE), state)
        )

    async def _summarize_tasks(self, request: web.Request) -> object:
        return await self._service.wait_for_tasks(min(get_query(request, "wait", float, 0.0), MAX_WAIT_S))

    async def _list_results(self, request: web.Request) -> object:
        cursor: int | None = get_query(request, "cursor", Annotated[int, Meta(ge=0)], None)
        wait_s = min(get_query(request, "wait", float, 0.0), MAX_WAIT_S)
        return await self._service.wait_for_results(cursor, wait_s)

    async def _resubmit_tasks(self, request: web.Request) -> object:
        return await self._service.resubmit_tasks(await read_body(request, Resubmission))

    async def _cancel_tasks(self, request: web.Request) -> object:
        return await self._service.cancel_tasks(await read_body(request, TaskSelection))

    async def _explain_task(self, request: web.Request) -> object:
        task_id = int(request.match_info["id"])
        return await self._service.run_query(lambda dispatcher: views.explain_task(dispatcher, task_id))

    async def _read_logs(self, request: web.Request) -> object:
        return await self._service.read_logs(
            int(request.match_info["id"]),
            get_query(request, "stream", Literal["stdout", "stderr"], "stdout"),
            get_query(request, "attempt", int, None),
            get_query(request, "offset", int, 0),
        )
