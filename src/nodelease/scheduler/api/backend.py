"""What a front end may ask of its replica. It gets encoded views, and never the ledger."""

from typing import Protocol

from nodelease.protocol.message import Part
from nodelease.protocol.resources import Principal
from nodelease.scheduler.service.overload_refusals import Refusal
from nodelease.scheduler.service.urgent_intake import Arrival


class Target(Part, frozen=True):
    """The validated URL of a call."""

    path: str
    path_parameters: dict[str, str]
    arguments: dict[str, str | bool | int | float | None] = {}  # Of the operation, without its body.
    call_id: str | None = None  # Of an ordered call, as are the next two.
    copy: int = 0
    term: str | None = None


class ApiCall(Part, frozen=True):
    key: int  # Names it in `Backend.report_status`.
    route: str  # The method and the pattern of the path.
    principal: Principal
    target: Target
    body: bytes = b""  # Valid JSON for the operation, if that has a body.


class Answer(Part, frozen=True):
    """Either `content`, or a redirect to the same URL with another `origin` or `term`."""

    content: bytes = b""
    is_json: bool = True
    origin: str | None = None
    term: int | None = None


class LeaderStatus(Part, frozen=True):
    clock_offset_s: float  # Cluster time minus `read_clock_s`, and never more.
    clock_id: int
    queued_users: list[str]  # Their urgent requests wait in `UrgentIntake`.


class Screening(Part, frozen=True):
    term: int
    unix_offset_s: float
    refusals: list[Refusal | None]  # For each arrival. One is final only after `Backend.wait_for_commit`.


class Backend(Protocol):
    async def get_settings(self) -> tuple[bytes, str]:
        """Return the site's configuration as JSON, and the name of the replica."""

    async def serve_call(self, call: ApiCall) -> Answer: ...

    async def locate_pilot(self, call: ApiCall) -> Answer: ...

    async def read_clock(self) -> Answer: ...

    async def screen_arrivals(self, arrivals: list[Arrival]) -> Screening: ...

    async def wait_for_commit(self, term: int) -> bool:
        """Return whether the present state of `term` has become durable."""

    async def find_leader(self, other_than: str, wait_s: float) -> str | None:
        """Return the `host:port` of the leader that the replica knows, as soon as it is not `other_than`."""

    async def start_relay(self, address: str) -> bool:
        """A client cannot reach `address`. Return whether that is the leader's."""

    async def render_metrics(self) -> bytes: ...

    async def save_revocation(self, digest: str, record: bytes) -> None: ...

    async def report_invalid_tokens(self, keys: list[int]) -> None:
        """The tokens of the open calls with `keys` have been revoked, or have expired."""

    async def report_status(self, abandoned_keys: list[int], is_short_of_cpu: bool) -> LeaderStatus | None:
        """The clients of the calls with `abandoned_keys` have disconnected. A follower returns None."""
