"""The bridge's state machine. It does no I/O and stores nothing: the scheduler and the batch system do.

The caller repeats: `build_report`, `handle_state` with the scheduler's answer, `plan_call`, and for a call
one of the other `handle_*` methods. So there is one call at a time, and each follows a fresh state.
"""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from nodelease.config import Pool
from nodelease.integrations.slurm.batch_system import (
    MAINTENANCE_MARGIN_S,
    Job,
    NodeOrder,
    ScriptState,
    SitePolicy,
    Window,
)
from nodelease.integrations.slurm.calls import (
    AcquireNodes,
    Call,
    FindWaitingJobs,
    ListJobs,
    ListNodeTypes,
    ListWindows,
    ReadPolicy,
    ReadRequirements,
)
from nodelease.integrations.slurm.guarantees import GuaranteePlanner
from nodelease.integrations.slurm.holders import HolderPlanner
from nodelease.integrations.slurm.transfers import TransferPlanner
from nodelease.protocol.durations import MAX_DURATION_S
from nodelease.protocol.limits import truncate_text
from nodelease.protocol.pool import (
    AcquisitionReport,
    GuaranteeTerms,
    Maintenance,
    NodeType,
    PoolReport,
    PoolState,
    ScriptRequirements,
)

SYNC_INTERVAL_S = 1.0
# From the end of one call to the start of the next, so a slow batch system gets fewer calls.
CALL_INTERVAL_S = 1.0
# From the end of a listing only. Any repeated call needs a listing in between, so this bounds their rate.
URGENT_CALL_INTERVAL_S = 0.05
URGENT_POLL_INTERVAL_S = 0.25
POLICY_PAUSE_S = 3.0  # With a short `poll_interval_s`, it leaves time for the other calls.
NODE_TYPE_INTERVAL_S = 600.0
NODE_TYPE_RETRY_INTERVAL_S = 60.0


class Bridge:
    def __init__(
        self, bridge_id: str, pool: Pool, absence_timeout_s: float, max_loan_s: float = math.inf
    ) -> None:
        self._bridge_id = bridge_id
        self._pool = pool
        self._holders = HolderPlanner(pool, absence_timeout_s, max_loan_s)
        self._guarantees = GuaranteePlanner(pool, self._holders)
        self._policy: SitePolicy | None = None
        self._reservation_times_s: list[
            tuple[frozenset[str], float]
        ] = []  # The batch system's, as last reviewed.
        self._drained_at_s: dict[str, float] = {}  # By node: when the batch system's drain was first read.
        self._policy_read_at_s = self._policy_due_s = -math.inf
        self._transfers = TransferPlanner(pool.poll_interval_s)
        self._state: PoolState | None = None
        self._jobs: dict[str, Job] = {}
        self._is_listing_valid = False  # No call has changed a job since it began.
        self._ended_holder_ids: dict[str, str] = {}
        self._listed_at_s = self._called_at_s = self._failed_at_s = self._node_types_due_s = -math.inf
        self._was_reading_requirements = False  # In the latest call.
        self._listing_errors: dict[type[Call], str] = {}

    @property
    def _has_policy_reader(self) -> bool:
        return self._state is not None and self._state.acquisitions is not None

    @property
    def _is_awaiting_node_types(self) -> bool:
        """Until guaranteed holders can be submitted, ordinary ones would start only to be preempted."""
        return self._has_policy_reader and self._node_types_due_s == -math.inf

    def build_report(self, now_s: float) -> PoolReport:
        report = PoolReport(
            bridge_id=self._bridge_id,
            version=self._state.version if self._state else None,
            released_holder_ids=[
                *self._transfers.list_released_ids(self._jobs),
                *self._holders.list_released_ids(now_s),
            ],
            ended_holder_ids=self._ended_holder_ids,
            transfers=self._transfers.list_reports(self._jobs) if self._is_listing_valid else [],
            node_groups=self._holders.node_groups,
            warnings=[
                truncate_text(warning)
                for warning in (*self._listing_errors.values(), *self._list_pool_warnings(now_s))
            ],
            acquisitions=self._guarantees.list_answers(),
        )
        return report if self._policy is None else self._add_policy(report, self._policy, now_s)

    def _list_pool_warnings(self, now_s: float) -> list[str]:
        warnings = [*self._guarantees.list_warnings(), *self._holders.list_warnings(now_s)]
        if self._pool.min_nodes and self._policy and (defect := self._policy.guarantee_defect):
            warnings.append(f"the pool's min_nodes are not guaranteed: {defect}")
        return warnings

    def _add_policy(self, report: PoolReport, policy: SitePolicy, now_s: float) -> PoolReport:
        age_s, names = (
            now_s - self._policy_read_at_s,
            {n.name for n in self._state.nodes} if self._state else set(),
        )
        terms = GuaranteeTerms(
            max_lifetime_s=policy.compute_guaranteed_limit_s(self._pool.min_loan_s),
            lead_s=policy.lead_s if policy.lead_s < MAX_DURATION_S else None,
        )
        maintenances = [
            Maintenance(nodes=sorted(nodes), remaining_s=max(0.0, window.remaining_s - age_s))
            for window in policy.reservations
            if window.is_maintenance
            and window.remaining_s < MAX_DURATION_S
            and (nodes := window.nodes & names)
        ]
        # A guaranteed holder would keep a node draining for a year, so it gets an ordinary one's limit.
        maintenances += (
            Maintenance(nodes=[name], remaining_s=max(0.0, at_s + self._pool.holder_time_limit_s - now_s))
            for name, at_s in self._drained_at_s.items()
            if name in names
        )
        return replace(
            report,
            max_lifetime_s=self._holders.time_limit_s,
            guarantee=None if policy.guarantee_defect else terms,
            maintenances=maintenances,
            guarantee_defect=policy.guarantee_defect and truncate_text(policy.guarantee_defect),
        )

    def get_wait_s(self, now_s: float) -> float:
        """Return how long the scheduler may wait with its answer."""
        times_s = (self._get_next_call_time(), self._get_next_listing_time())
        return min(SYNC_INTERVAL_S, min((t - now_s for t in times_s if t > now_s), default=0.0))

    def handle_state(self, state: PoolState, now_s: float) -> None:
        previous_ids = {transfer.job_id for transfer in self._state.transfers} if self._state else set()
        if any(t.job_id not in (None, *previous_ids, *self._jobs) for t in state.transfers):
            self._is_listing_valid = False  # A replaced bridge has submitted that job.
        self._state, self._ended_holder_ids = state, {}
        self._transfers.update_state(state, now_s)
        is_ordinary = state.acquisitions is None or (self._policy and self._policy.guarantee_defect)
        self._holders.min_node_count = self._pool.min_nodes if is_ordinary else 0
        self._holders.update_state(state, self._jobs, now_s)
        self._guarantees.update_state(state, self._jobs, now_s)

    def plan_call(self, now_s: float) -> Call | None:
        if now_s < self._get_next_call_time():
            return None
        # Each waiting script's requirements are read again and again, so that takes turns with other calls.
        call = self._select_call(now_s, may_refresh=not self._was_reading_requirements)
        if call is None and self._was_reading_requirements:
            call = self._select_call(now_s, may_refresh=True)
        if call is not None:
            self._was_reading_requirements = isinstance(call, ReadRequirements)
        return call

    def _select_call(self, now_s: float, *, may_refresh: bool) -> Call | None:
        # First, because the successors of a script must wait in the batch system before it can end.
        is_informed = self._is_listing_valid and self._node_types_due_s > -math.inf and self._policy
        if is_informed and (call := self._guarantees.plan_call(now_s)):
            return call
        if self._is_listing_valid and (call := self._transfers.plan_call(self._jobs, now_s, may_refresh)):
            return call
        listing_time_s = self._get_next_listing_time()
        is_recent = now_s < listing_time_s + 2 * CALL_INTERVAL_S
        # Without its script's state, a request stays active for as long as the file system hangs.
        is_urgent = self._transfers.is_active and self._transfers.are_scripts_readable
        if now_s >= self._policy_due_s and self._has_policy_reader and not is_urgent:
            return ReadPolicy()
        is_recent &= not self._is_awaiting_node_types
        if is_recent and not is_urgent and (call := self._holders.plan_call(now_s)):
            return call
        if now_s >= self._node_types_due_s and self._is_listing_valid and not is_urgent:
            return ListNodeTypes()
        if now_s >= listing_time_s + (CALL_INTERVAL_S if not is_urgent and self._is_listing_valid else 0.0):
            return ListJobs(self._transfers.recorded_keys)
        call = None if is_urgent or not is_informed else self._guarantees.plan_review(now_s)
        return call or (ListJobs(self._transfers.recorded_keys) if now_s >= listing_time_s else None)

    def handle_jobs(
        self, jobs: list[Job], now_s: float, script_states: Mapping[str, ScriptState] | None = {}
    ) -> None:
        self._transfers.update_scripts(script_states)
        self._transfers.record_successes(script_states, now_s)
        self._jobs, self._is_listing_valid = {job.id: job for job in jobs}, True
        self._listed_at_s = self._called_at_s = now_s
        self._listing_errors.pop(ListJobs, None)
        if script_states is None:
            self._listing_errors[ListJobs] = "the bridge cannot read output_directory/scripts; see its log"
        # The state is older than the listing, so each of its holders had started before the listing began.
        live = {(job.node, job.id) for job in jobs if not job.has_ended}
        nodes = self._state.nodes if self._state else []
        self._ended_holder_ids = {n.name: n.holder_id for n in nodes if (n.name, n.holder_id) not in live}

    def handle_script_states(self, script_states: Mapping[str, ScriptState] | None, now_s: float) -> None:
        """The listing of the jobs has failed."""
        self._transfers.record_successes(script_states, now_s)

    def handle_requirements(self, requirements: ScriptRequirements | str, now_s: float) -> None:
        self._called_at_s = now_s
        self._transfers.update_requirements(requirements)

    def handle_pending_script(self, now_s: float) -> None:
        self._called_at_s = now_s
        self._transfers.defer_call(now_s + URGENT_POLL_INTERVAL_S)

    def handle_windows(self, windows: list[Window], now_s: float) -> None:
        self._called_at_s = now_s
        self._holders.update_windows(windows, now_s)

    def handle_policy(self, policy: SitePolicy, now_s: float) -> None:
        times_s = [
            (window.nodes, now_s + window.remaining_s) for window in policy.reservations if window.remaining_s
        ]
        if len(times_s) != len(self._reservation_times_s) or any(
            nodes != old_nodes or abs(time_s - old_time_s) > MAINTENANCE_MARGIN_S
            for (nodes, time_s), (old_nodes, old_time_s) in zip(
                times_s, self._reservation_times_s, strict=True
            )
        ):
            self._reservation_times_s = times_s
            self._guarantees.expire_reviews()
        if policy.drained_nodes != self._drained_at_s.keys():
            self._drained_at_s = {name: self._drained_at_s.get(name, now_s) for name in policy.drained_nodes}
            self._guarantees.expire_reviews()
        self._policy, self._policy_read_at_s = policy, now_s
        self._policy_due_s = now_s + self._pool.poll_interval_s + POLICY_PAUSE_S
        self._listing_errors.pop(ReadPolicy, None)
        self._holders.update_policy(policy, now_s)

    def handle_waiting_jobs(self, are_jobs_waiting: bool, now_s: float) -> None:
        self._called_at_s = now_s
        self._holders.update_waiting_jobs(are_jobs_waiting)

    def handle_answer(self, order: NodeOrder, answer: AcquisitionReport, now_s: float) -> None:
        self._called_at_s = now_s
        self._is_listing_valid &= order.kind == "query"
        self._guarantees.handle_answer(order, answer, now_s)
        self._policy_due_s = now_s if order.kind == "standing" else self._policy_due_s  # It may have changed.

    def handle_node_types(self, node_types: dict[str, NodeType], now_s: float) -> None:
        if not self._is_awaiting_node_types:  # Otherwise a restart would cost a second `CALL_INTERVAL_S`.
            self._called_at_s = now_s
        self._node_types_due_s = now_s + NODE_TYPE_INTERVAL_S
        self._listing_errors.pop(ListNodeTypes, None)
        self._holders.update_node_types(node_types)

    def handle_result(
        self, call: Call, error: str | None, now_s: float, *, is_job_limit: bool = False
    ) -> None:
        """`call` has failed with `error`, or it has changed jobs."""
        self._called_at_s = now_s
        if error is not None and not is_job_limit:
            self._failed_at_s = now_s
        if isinstance(call, ReadPolicy):
            self._policy_due_s = now_s + self._pool.poll_interval_s + POLICY_PAUSE_S
        if isinstance(call, ListNodeTypes):
            self._node_types_due_s = now_s + NODE_TYPE_RETRY_INTERVAL_S
        if isinstance(call, ListJobs | ListNodeTypes | ReadPolicy):
            self._listing_errors[type(call)] = f"the bridge cannot read the batch system's state: {error}"
        if isinstance(call, AcquireNodes):
            self._is_listing_valid = False
            self._guarantees.handle_error(call.order, str(error), is_job_limit, now_s)
        is_read = isinstance(call, ListWindows | ListNodeTypes | ReadPolicy | FindWaitingJobs)
        self._is_listing_valid &= is_job_limit or is_read
        self._holders.handle_result(call, error, is_job_limit)
        self._transfers.handle_result(call, error, now_s)

    def _get_next_call_time(self) -> float:
        if self._transfers.is_active or self._guarantees.has_deadline:
            return max(self._listed_at_s + URGENT_CALL_INTERVAL_S, self._failed_at_s + CALL_INTERVAL_S)
        # The batch system may still apply a call that has timed out. The listing should show its effect.
        return max(self._called_at_s + CALL_INTERVAL_S, self._failed_at_s + self._pool.poll_interval_s)

    def _get_next_listing_time(self) -> float:
        if not self._is_listing_valid:
            return -math.inf
        if self._transfers.is_active:
            return self._listed_at_s + URGENT_POLL_INTERVAL_S
        return self._listed_at_s + (
            CALL_INTERVAL_S if self._guarantees.has_deadline else self._pool.poll_interval_s
        )
