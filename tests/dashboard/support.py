"""Steps in a browser, and a mock of the scheduler that serves the real page without a socket."""

import time
from importlib import resources
from urllib.parse import parse_qs, unquote, urlsplit

import msgspec

from nodelease.protocol.resources import Overview, Pilot, PilotSpec, Principal, Status
from nodelease.scheduler.api.dashboard_routes import END_OFFSET_HEADER
from nodelease.scheduler.api.output_tail import MAX_TAIL_BYTES

MOCK_ORIGIN = "https://scheduler.test"
MOCK_TOKEN = "secret"


def sign_in(page, origin, token):
    page.goto(origin)
    submit_token(page, token)


def submit_token(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def find_row(page, table_id, key):
    return page.locator(f'#{table_id} tr[data-key="{key}"]')


def find_value(page, name):
    """Return the value of a figure or of a field."""
    return page.locator(f'#figures [data-key="{name}"] dd, dd[data-key="{name}"]').first


def create_pilot(name, node_count, **task_counts):
    return Pilot(
        name=name,
        user="alice",
        state="running",
        spec=PilotSpec(name=name, nodes=node_count),
        node_count=node_count,
        nodes=[],
        loaned_node_count=0,
        incarnation=1,
        service_host="service1",
        endpoint="https://service1.test",
        task_counts=task_counts,
        killed_slot_s=0.0,
        completed_slot_s=0.0,
        planned_start_time=None,
        start_time=time.time(),
        end_time=None,
        reason=None,
    )


class MockScheduler:
    """A test changes `overview`, or sets `is_down`. The pilots hold consecutive nodes."""

    def __init__(self, page, node_counts):
        owners = [f"pilot:{name}" for name, count in node_counts.items() for _ in range(count)]
        status = Status(
            leader="scheduler1",
            term=1,
            node_count=len(owners),
            node_counts={"owned": len(owners)},
            urgent_available_node_count=len(owners),
            urgent_headroom_nodes=0,
            loaned_node_count=0,
            service_host_count=1,
            pilot_counts={},
            urgent_counts={},
            job_counts={},
            task_counts={},
        )
        self.overview = Overview(
            status,
            nodes=[(f"node{index:06d}", "owned", owner, False) for index, owner in enumerate(owners)],
            pilots=[create_pilot(name, count, running=count) for name, count in node_counts.items()],
            requests=[],
            jobs=[],
            loans=[],
            owned_node_counts={f"pilot:{name}": count for name, count in node_counts.items()},
            principal=Principal("alice", "viewer"),
        )
        self.is_down = False
        self.resources, self.headers, self.read_offsets = {}, {}, []  # `resources` is by path below /v1.
        page.route("**/*", self._answer_request)

    def _answer_request(self, route):
        url = urlsplit(route.request.url)
        if not url.path.startswith("/dashboard/"):
            directory = resources.files("nodelease.scheduler.api") / "static"
            route.fulfill(path=directory / (url.path.removeprefix("/") or "index.html"))
        elif self.is_down:
            route.abort("connectionrefused")
        elif route.request.headers["authorization"] != f"Bearer {MOCK_TOKEN}":
            route.fulfill(status=401, json={"error": "unauthenticated", "message": "it is unknown"})
        elif url.path == "/dashboard/v1/overview":
            overview = msgspec.structs.replace(self.overview, nodes=[]) if url.query else self.overview
            route.fulfill(
                body=msgspec.json.encode(overview), content_type="application/json", headers=self.headers
            )
        elif isinstance(value := self.resources.get(unquote(url.path).removeprefix("/dashboard/v1/")), bytes):
            self.read_offsets.append(offset := int(parse_qs(url.query)["tail_after"][0]))
            route.fulfill(
                body=value[offset:][-MAX_TAIL_BYTES:],
                content_type="application/octet-stream",
                headers={END_OFFSET_HEADER: str(len(value))},
            )
        elif value is not None:
            route.fulfill(body=msgspec.json.encode(value), content_type="application/json")
        else:
            route.fulfill(status=404, json={"error": "not_found", "message": f"{url.path} is not mocked"})
