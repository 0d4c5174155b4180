"""The replica's side of the API. Every answer but the clock's waits until the state it shows is durable."""

import contextlib
from collections.abc import Iterator

import msgspec

from nodelease.api.call_order import CallOrder
from nodelease.api.endpoints import describe_call
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import (
    InvalidInputError,
    NodeleaseError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.quota import MAX_STORE_USAGE_AGE_S
from nodelease.protocol.resources import ClockReading
from nodelease.scheduler.api import routes
from nodelease.scheduler.api.admission import AdmissionQueue
from nodelease.scheduler.api.backend import Answer, ApiCall, LeaderStatus, Screening
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.api.health import Health
from nodelease.scheduler.api.metrics import Metrics
from nodelease.scheduler.api.open_calls import OpenCall, OpenCalls
from nodelease.scheduler.api.run_logs import read_run_logs
from nodelease.scheduler.api.urgent_entry import screen_arrival
from nodelease.scheduler.audit import attribute_changes
from nodelease.scheduler.service.audit_import import AuditImporter
from nodelease.scheduler.service.command_quota import estimate_validation_s
from nodelease.scheduler.service.exception_history import REFUSAL_S, ExceptionHistory
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.replica import Replica
from nodelease.scheduler.service.revocations import RevocationWriter
from nodelease.scheduler.service.urgent_intake import Arrival

TERM_WAIT_S = 0.3  # A call waits this long at a replica that has won the election, for its term to start.
ENCODED_ROW_COUNT = 1000  # A longer list is encoded in parts of this many rows.
# No person's change: the bridge's report, and a client's lookup of a pilot's process.
UNAUDITED_ROUTES = frozenset(("POST /v1/pool/sync", "POST /v1/pilots/{name}/open"))


class Dispatcher:
    """The `Backend` of all front ends of `replica`."""

    def __init__(
        self, replica: Replica, health: Health, metrics: Metrics, revocations: RevocationWriter
    ) -> None:
        self._replica, self._health = replica, health
        self.render_metrics, self.save_revocation = metrics.render_metrics, revocations.save_record
        self._endpoints = {endpoint.name: endpoint for endpoint in routes.list_endpoints()}
        self._admission, self._call_order = AdmissionQueue(), CallOrder()
        self.audit_importer = AuditImporter(replica)
        self._open_calls, self._exceptions = OpenCalls(), ExceptionHistory()

    async def get_settings(self) -> tuple[bytes, str]:
        return msgspec.json.encode(self._replica.config), self._replica.name

    async def report_invalid_tokens(self, keys: list[int]) -> None:
        self._open_calls.record_invalid_tokens(keys)

    async def report_status(self, abandoned_keys: list[int], is_short_of_cpu: bool) -> LeaderStatus | None:
        self._open_calls.record_disconnections(abandoned_keys)
        if is_short_of_cpu:  # The other replicas' test calls then stall, and a successor's would too.
            self._replica.leadership.decision.record_cpu_shortage(read_clock_s())
        if (leader := self._replica.leader) is None or not leader.has_authority:
            return None
        offset_s = leader.clock.read_time_s() - read_clock_s()
        return LeaderStatus(offset_s, leader.clock.clock_id, leader.urgent_intake.list_queued_users())

    async def screen_arrivals(self, arrivals: list[Arrival]) -> Screening:
        if isinstance(leader := await self._get_leader(), Answer):
            raise UnavailableError("this replica is no longer the leader")
        await leader.overload_refusals.load_refusals(self._replica.store_client)
        refusals = [screen_arrival(leader, arrival) for arrival in arrivals]
        return Screening(leader.scheduler.ledger.term, leader.create_view().unix_offset_s, refusals)

    async def wait_for_commit(self, term: int) -> bool:
        with contextlib.suppress(UnavailableError):
            if (leader := self._replica.leader) and leader.scheduler.ledger.term == term:
                await leader.wait_for_commit()
                return True
        return False

    def _get_leader_address(self) -> str | None:
        name = self._replica.election.leader_name
        return next((r.http_address for r in self._replica.config.scheduler if r.name == name), None)

    async def find_leader(self, other_than: str, wait_s: float) -> str | None:
        if (name := self._replica.election.leader_name) and other_than == self._get_leader_address():
            self._replica.leadership.record_waiting_client(name)
        await self._replica.wait_until(lambda: self._get_leader_address() not in (None, other_than), wait_s)
        return self._get_leader_address()

    async def start_relay(self, address: str) -> bool:
        if (name := self._replica.election.leader_name) is None or address != self._get_leader_address():
            return False
        self._replica.leadership.decision.record_relay(name, read_clock_s())
        return True

    async def _get_leader(self) -> Leader | Answer:
        """Return the leader of this replica, or the redirect to another."""
        replica = self._replica
        if replica.leader is None:
            await replica.wait_until(
                lambda: bool(replica.leader) or replica.election.leader_name != replica.name, TERM_WAIT_S
            )
        if replica.leader is not None and replica.leader.has_authority:
            return replica.leader
        if replica.election.leader_name != replica.name and (address := self._get_leader_address()):
            return Answer(origin=f"https://{address}")
        raise UnavailableError(f"{replica.name} knows no leader; the store may have no quorum")

    async def read_clock(self) -> Answer:
        if isinstance(leader := await self._get_leader(), Answer):
            return leader
        return Answer(msgspec.json.encode(ClockReading(leader.clock.read_time_s(), leader.clock.clock_id)))

    def _create_call(self, call: ApiCall, leader: Leader, open_call: OpenCall) -> Call:
        components = (self._replica, leader, self._health, self._admission)
        return Call(call.principal, call.target, *components, open_call)

    async def serve_call(self, call: ApiCall) -> Answer:
        with self._open_calls.register_call(call.key, call.principal.user, len(call.body)) as open_call:
            if isinstance(leader := await self._get_leader(), Answer):
                return leader
            return await self._serve_as_leader(call, self._create_call(call, leader, open_call))

    async def _serve_as_leader(self, call: ApiCall, context: Call) -> Answer:
        leader, user, store_client = context.leader, call.principal.user, self._replica.store_client
        function = self._endpoints[call.route].function
        if call.target.call_id is not None:
            # `CallOrder` does not know the copies that other leaders answered, so a copy is for one term.
            if call.target.term != str(term := leader.scheduler.ledger.term):
                return Answer(term=term)
            await leader.call_receipts.load_records(store_client)
        if call.route == "GET /v1/events" and "wait" not in call.target.arguments:
            await self.audit_importer.import_entries(leader)
        if function in routes.SUBMISSIONS:
            context.store_usage_fraction = await store_client.get_usage_fraction(MAX_STORE_USAGE_AGE_S)
        try:
            if routes.is_unqueued(function, len(call.body)) and self._admission.can_bypass(user):
                answer = await self._run_operation(call, context, is_queued=False)
            else:
                async with contextlib.AsyncExitStack() as turn:
                    await turn.enter_async_context(self._admission.hold_turn(user, len(call.body)))
                    context.open_call.require_connection()
                    if function not in routes.LONG_LISTS:
                        await turn.aclose()
                    operation = self._run_operation(call, context, is_queued=True)
                    answer = await self._admission.run_call(user, operation)
        except (InvalidInputError, RefusedError):
            await leader.wait_for_commit()  # A deposed leader would reject the call by a stale state.
            raise
        await leader.wait_for_commit()
        return answer

    @contextlib.contextmanager
    def _guard_changes(self, call: ApiCall, leader: Leader) -> Iterator[None]:
        if self._exceptions.is_refused(sender := (call.route, call.principal.user), read_clock_s()):
            raise UnavailableError(
                f"such calls of user {call.principal.user!r} have raised exceptions in the scheduler, and "
                f"are refused for {REFUSAL_S=:g}; see the server's log"
            )
        try:
            with leader.guard_changes():
                yield
        except NodeleaseError:
            raise
        except Exception:
            self._exceptions.record_exception(sender, read_clock_s())
            raise

    async def _run_operation(self, call: ApiCall, context: Call, *, is_queued: bool) -> Answer:
        endpoint, target = self._endpoints[call.route], call.target
        body = {"body": msgspec.json.decode(call.body, type=endpoint.decoded_body_type)} if call.body else {}
        if endpoint.function in routes.URGENT_COMMANDS:
            context.command_cost_s = estimate_validation_s(call.body, getattr(body["body"], "command", None))
            self._admission.charge_user(call.principal.user, context.command_cost_s, is_queued=is_queued)
        async with self._call_order.admit_copy(call.principal.user, target.call_id, target.copy):
            context.open_call.require_token()
            with contextlib.ExitStack() as stack:
                if endpoint.method != "GET" and endpoint.function is not read_run_logs:
                    stack.enter_context(self._guard_changes(call, context.leader))
                if endpoint.method != "GET" and call.route not in UNAUDITED_ROUTES:
                    description = describe_call(endpoint.method, target.path)
                    stack.enter_context(attribute_changes(call.principal.actor, description))
                value = await endpoint.function(context, **target.arguments, **body)
        if isinstance(value, bytes):
            return Answer(value, is_json=False)
        if not isinstance(value, list) or len(value) <= ENCODED_ROW_COUNT:
            return Answer(msgspec.json.encode(value))
        parts = await self._admission.collect_paced(
            msgspec.json.encode(value[index : index + ENCODED_ROW_COUNT])[1:-1]
            for index in range(0, len(value), ENCODED_ROW_COUNT)
        )
        return Answer(b"[%b]" % b",".join(parts))

    async def locate_pilot(self, call: ApiCall) -> Answer:
        if isinstance(leader := await self._get_leader(), Answer):
            return leader
        await self._admission.wait_for_admission(call.principal.user, 0, None)
        timeout_s = leader.scheduler.ledger.timeouts.pilot_lease_s
        try:
            with (
                self._open_calls.register_call(call.key, call.principal.user, 0) as open_call,
                self._guard_changes(call, leader),
            ):
                lookup = routes.wait_for_endpoint(self._create_call(call, leader, open_call), timeout_s)
                return Answer(origin=(await self._admission.run_call(call.principal.user, lookup)).endpoint)
        except NotFoundError:
            await leader.wait_for_commit()
            raise
