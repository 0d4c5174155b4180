"""The dashboard and the metrics, which every replica serves."""

import asyncio
import math
import ssl
from importlib import resources
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from nodelease.api.endpoints import Endpoint, get_principal
from nodelease.api.server import PUBLIC_ROUTE_PREFIX
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import ForbiddenError, UnavailableError
from nodelease.protocol.resources import Overview
from nodelease.scheduler.api.metrics import METRICS_CONTENT_TYPE, render_metrics
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.replica import Replica
from nodelease.store.client import StoreClient

OVERVIEW_LIFETIME_S = 1.0  # All viewers share one overview, so their number does not load the leader.
METRICS_LIFETIME_S = 0.1  # So a flood of scrapes does not load it either.
FORWARD_TIMEOUT_S = 2.0
FORWARDED_HEADER = "X-Nodelease-Forwarded"
STATIC_FILES = {
    "": ("index.html", "text/html"),
    "dashboard.js": ("dashboard.js", "text/javascript"),
    "dashboard.css": ("dashboard.css", "text/css"),
}


class DashboardRoutes:
    def __init__(self, replica: Replica, store_client: StoreClient) -> None:
        self._replica, self._store_client = replica, store_client
        self._overview, self._overview_at_s = b"", -math.inf
        self._overview_lock = asyncio.Lock()
        self._metrics, self._metrics_at_s = b"", -math.inf
        context = ssl.create_default_context(cafile=Path(replica.config.tls_directory, "ca.pem"))
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context), timeout=aiohttp.ClientTimeout(FORWARD_TIMEOUT_S)
        )

    async def close(self) -> None:
        await self._session.close()

    def list_routes(self) -> list[web.AbstractRouteDef]:
        return [
            web.get("/metrics", self._get_metrics),
            Endpoint("GET", "/v1/overview", "viewer", self._build_overview, self._serve_overview),
            *(
                web.get(f"/{path}", _get_static_file, name=f"{PUBLIC_ROUTE_PREFIX}{index}")
                for index, path in enumerate(STATIC_FILES)
            ),
        ]

    def _find_leader(self) -> Leader | None:
        leader = self._replica.leader
        return leader if leader is not None and leader.has_authority else None

    async def _get_metrics(self, request: web.Request) -> web.Response:
        if read_clock_s() > self._metrics_at_s + METRICS_LIFETIME_S:
            status = usage_fraction = None
            if leader := self._find_leader():
                usage_fraction = await self._store_client.get_usage_fraction(METRICS_LIFETIME_S)
                status = leader.create_view().build_status(self._replica.name)
            self._metrics, self._metrics_at_s = render_metrics(status, usage_fraction), read_clock_s()
        return web.Response(body=self._metrics, headers={"Content-Type": METRICS_CONTENT_TYPE})

    async def _build_overview(self, leader: Leader) -> Overview:
        """What the dashboard shows, at most a second old. Only for the roles `viewer` and `admin`."""
        overview = await leader.create_view().build_overview(self._replica.name)
        await leader.wait_for_commit()
        return overview

    async def _serve_overview(self, _: Endpoint, request: web.Request) -> web.Response:
        if (role := get_principal(request).role) not in ("viewer", "admin"):
            raise ForbiddenError(f"the overview shows every user's work; {role=} is neither viewer nor admin")
        leader = self._find_leader()
        if leader is None:
            return await self._forward_request(request)
        async with self._overview_lock:
            if read_clock_s() > self._overview_at_s + OVERVIEW_LIFETIME_S:
                self._overview = msgspec.json.encode(await self._build_overview(leader))
                self._overview_at_s = read_clock_s()
        return web.Response(body=self._overview, content_type="application/json")

    async def _forward_request(self, request: web.Request) -> web.Response:
        """Ask the leader, because a browser does not send its token along a redirect."""
        replica = self._replica
        addresses = {other.name: other.http_address for other in replica.config.scheduler}
        address = addresses.get(replica.election.leader_name or "")
        if address is None or FORWARDED_HEADER in request.headers:
            raise UnavailableError(f"{replica.name} knows no leader; the store may have no quorum")
        headers = {"Authorization": request.headers["Authorization"], FORWARDED_HEADER: replica.name}
        try:
            async with self._session.get(f"https://{address}{request.path}", headers=headers) as response:
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise UnavailableError(f"the leader at {address} does not answer: {error!r}") from None
        return web.Response(body=body, status=response.status, content_type="application/json")


async def _get_static_file(request: web.Request) -> web.Response:
    name, content_type = STATIC_FILES[request.path.removeprefix("/")]
    return web.Response(
        text=resources.files(__package__).joinpath("static", name).read_text(encoding="utf-8"),
        content_type=content_type,
        headers={"Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'"},
    )
