"""The context of the scheduler's endpoints: the leader's state as one caller may reach it."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from nodelease.api.authentication import require_user
from nodelease.protocol.identifiers import OwnerKind, format_owner
from nodelease.protocol.resources import Principal
from nodelease.scheduler.api.admission import AdmissionQueue, ValueT
from nodelease.scheduler.api.backend import Target
from nodelease.scheduler.api.health import Health
from nodelease.scheduler.api.open_calls import OpenCall
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.entities import Pilot, Run
from nodelease.scheduler.records import CallRecord
from nodelease.scheduler.service.call_receipts import compute_call_digest
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.replica import Replica
from nodelease.scheduler.views import LedgerView


@dataclass(slots=True)
class Call:
    """One request to the leader."""

    principal: Principal
    target: Target
    replica: Replica
    leader: Leader
    health: Health
    admission: AdmissionQueue
    open_call: OpenCall
    store_usage_fraction: float = 0.0  # Read only for submissions.
    command_cost_s: float = 0.0  # The estimated CPU time for validating its command.

    @property
    def scheduler(self) -> Scheduler:
        return self.leader.scheduler

    @property
    def now_s(self) -> float:
        return self.leader.clock.read_time_s()

    @property
    def view(self) -> LedgerView:
        return self.leader.create_view()

    @property
    def kind(self) -> OwnerKind:
        return "urgent" if self.target.path.startswith("/v1/urgent") else "job"

    @property
    def sees_all_users(self) -> bool:
        return self.principal.role in ("viewer", "admin")

    async def collect_paced(self, rows: Iterable[ValueT]) -> list[ValueT]:
        """The ledger may change between two of `rows`."""
        return await self.admission.collect_paced(rows)

    async def wait_until(self, topic: str, predicate: Callable[[], bool], timeout_s: float) -> None:
        """Like `Leader.wait_until`, but raise once the client has disconnected."""
        async with self.open_call.end_on_disconnection():
            await self.leader.wait_until(topic, predicate, timeout_s)

    def find_receipt(self) -> CallRecord | None:
        """Return the receipt of an earlier copy of this call."""
        return self.leader.call_receipts.records.get(self._compute_digest())

    def save_receipt(self, result: object = None, queue_id: str = "") -> None:
        """Call it with no `await` after the change, so that one commit has both."""
        if self.target.call_id and self.find_receipt() is None:
            ledger = self.scheduler.ledger
            self.leader.call_receipts.add_record(ledger, self._compute_digest(), result, queue_id)

    def _compute_digest(self) -> str:
        call_id = self.target.call_id or ""
        return compute_call_digest(self.principal.user, self.target.path, call_id)

    def is_visible(self, user: str) -> bool:
        return self.sees_all_users or self.principal.user == user

    def get_pilot(self, *, is_read: bool = False) -> Pilot:
        pilot = self.scheduler.get_pilot(self.target.path_parameters["name"])
        if not (is_read and self.is_visible(pilot.record.user)):
            require_user(self.principal, pilot.record.user)
        return pilot

    def get_run(self, *, is_read: bool = False) -> Run:
        reference = self.target.path_parameters["id"]
        if reference.endswith("@"):  # The run whose owner has no suffix, whoever its user is.
            run = self.scheduler.ledger.runs.get(format_owner(self.kind, reference[:-1]))
            reference += run.record.user if run else ""
        if not self.sees_all_users:  # Another user's run is no answer about this user's id.
            run_id, _, user = reference.partition("@")
            require_user(self.principal, user or self.principal.user)
            reference = f"{run_id}@{self.principal.user}"
        run = self.scheduler.get_run(self.kind, reference, self.principal.user)
        if not (is_read and self.is_visible(run.record.user)):
            require_user(self.principal, run.record.user)
        return run
