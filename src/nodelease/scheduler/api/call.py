"""The context of the scheduler's endpoints: the leader's state as one caller may reach it."""

from dataclasses import dataclass

from aiohttp import web

from nodelease.api.authentication import require_user
from nodelease.api.endpoints import get_principal
from nodelease.protocol.identifiers import OwnerKind
from nodelease.protocol.resources import Principal
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.entities import Pilot, Run
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.replica import Replica
from nodelease.scheduler.views import LedgerView


@dataclass(slots=True)
class Call:
    """One request to the leader."""

    request: web.Request
    replica: Replica
    leader: Leader
    store_usage_fraction: float = 0.0  # Read only for submissions.

    @property
    def scheduler(self) -> Scheduler:
        return self.leader.scheduler

    @property
    def principal(self) -> Principal:
        return get_principal(self.request)

    @property
    def now_s(self) -> float:
        return self.leader.clock.read_time_s()

    @property
    def view(self) -> LedgerView:
        return self.leader.create_view()

    @property
    def kind(self) -> OwnerKind:
        return "urgent" if self.request.path.startswith("/v1/urgent") else "job"

    @property
    def sees_all_users(self) -> bool:
        return self.principal.role in ("viewer", "admin")

    def is_visible(self, user: str) -> bool:
        return self.sees_all_users or self.principal.user == user

    def get_pilot(self, *, is_read: bool = False) -> Pilot:
        pilot = self.scheduler.get_pilot(self.request.match_info["name"])
        if not (is_read and self.is_visible(pilot.record.user)):
            require_user(self.principal, pilot.record.user)
        return pilot

    def get_run(self, *, is_read: bool = False) -> Run:
        run = self.scheduler.get_run(self.kind, self.request.match_info["id"], self.principal.user)
        if not (is_read and self.is_visible(run.record.user)):
            require_user(self.principal, run.record.user)
        return run
