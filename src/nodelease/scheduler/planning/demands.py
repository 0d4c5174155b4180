"""Everything that needs nodes is a `Demand`. A reclaim exists only while the plan has its demand."""

import functools
import math
import sys
from dataclasses import dataclass
from typing import Literal

from nodelease.config import SiteConfig
from nodelease.protocol.node import NodeSize
from nodelease.protocol.resources import JobSpec, PilotSpec, ReservationSpec, RunSpec
from nodelease.scheduler.entities import Pilot, Run
from nodelease.scheduler.planning.constraints import Constraints
from nodelease.scheduler.records import ReservationRecord

MAX_COMMIT_MARGIN_S = 0.75  # The commit and the grants need this much of the deadline, or a tenth of it.
MAX_START_MARGIN_S = 0.5  # From a node's last check of the time until the command's first instruction.
START_MARGIN_FRACTION = 0.05  # As in the SDK, so that no start follows its `unavailable`.
MAX_REFUSAL_MARGIN_S = 3.0  # A refusal reaches a polling client after up to four commits.
REFUSAL_MARGIN_FRACTION = 0.3
MIN_REJOIN_WAIT_S = 5.0  # Lost nodes have this long to rejoin for a request, unless its cutoff is earlier.
MAX_KILL_MARGIN_S = 10.0  # Substitutes and a failover need this much of the deadline, or half of it.
JOB_START_ALLOWANCE_S = 60.0  # A holder must outlast a job's grace and walltime by this much.
MIN_HOLDER_START_S = 10.0  # From a free node of the batch system until its agent has joined.
RESTART_PRIORITY = sys.maxsize  # A job that has lost a node has waited once already.
ANY_NODE = Constraints()
DRY_RUN_ID = "urgent:"

# entry:  a batch job or a pilot in the queue.
# growth: a running pilot with a backlog, which other pilots' surplus can serve.
# limit:  a pilot that holds more than its `max_nodes`.
DemandKind = Literal["urgent", "reservation", "entry", "growth", "limit", "drain"]


@dataclass(slots=True, eq=False)
class ShareRank:
    """Orders the queue entries of one priority. `accounting/fair_share.py` changes `value`."""

    value: float = 0.0
    key: str = ""
    node_s: float = 0.0
    sequence: int = 0  # Of the submission.


NO_RANK = ShareRank()


@dataclass(frozen=True, slots=True, eq=False)
class Demand:
    id: str  # For an urgent request or a queue entry: its owner.
    kind: DemandKind
    user: str = ""
    priority: int = 0
    sequence: int = 0
    node_count: int = 0
    min_node_count: int = 0
    firm_node_count: int = 0  # Of an entry's nodes, those that no urgent request can take.
    constraints: Constraints = ANY_NODE
    same_label: str | None = None
    prefer_label: str | None = None
    start_time_s: float = -math.inf  # The earliest commit.
    cutoff_time_s: float = math.inf  # The latest commit.
    refusal_time_s: float = math.inf  # A request that is not admitted waits until this time,
    rejoin_time_s: float = -math.inf  # and until this one too if lost nodes could serve it.
    duration_s: float = 0.0
    grace_s: float = 0.0
    last_kill_time_s: float = math.inf  # No grace extends past it.
    last_reclaim_time_s: float = math.inf  # After it, no node could be emptied before the cutoff.
    min_leave_time_s: float = -math.inf  # Its nodes remain in the cluster until this time,
    min_lifetime_s: float = 0.0  # and for this long after its handoff has started.
    unfit_window_time_s: float = -math.inf  # No maintenance window of its nodes starts by this time.
    acquisition_time_s: float = -math.inf  # Until then, the batch system can free nodes for it.
    is_immediate: bool = False
    is_held: bool = False  # It gets no node yet: its batch script is not accepted, or its pilot has no host.
    is_restricted: bool = False  # An entry that must leave the headroom, whatever its size.
    share_rank: ShareRank = NO_RANK

    @property
    def end_time_s(self) -> float:
        """The end of a reservation, or the latest end of an urgent request's command."""
        return (self.start_time_s if self.kind == "reservation" else self.cutoff_time_s) + self.duration_s

    @property
    def queue_position(self) -> tuple[int, float, int]:
        return -self.priority, self.share_rank.value, self.sequence


DRAIN = Demand("drain", "drain")


def create_constraints(spec: RunSpec | PilotSpec | ReservationSpec) -> Constraints:
    labels = frozenset(spec.labels.items())
    if isinstance(spec, PilotSpec):
        return Constraints(labels)
    return Constraints(labels, spec.gpus, spec.memory_mb)


def compute_min_lifetime_s(config: SiteConfig, spec: PilotSpec | JobSpec) -> float:
    if isinstance(spec, PilotSpec):
        return 0.0
    return config.policy.reclaim_grace_s + JOB_START_ALLOWANCE_S + spec.walltime_s


def count_firm_nodes(spec: PilotSpec | JobSpec) -> int:
    if isinstance(spec, PilotSpec):
        return spec.min_nodes
    return 0 if spec.is_preemptible else spec.nodes


def create_entry_demand(config: SiteConfig, entry: Pilot | Run, share_rank: ShareRank = NO_RANK) -> Demand:
    record, spec = entry.record, entry.record.spec
    return Demand(
        entry.owner,
        "entry",
        record.user,
        RESTART_PRIORITY if isinstance(entry, Run) and entry.record.restart_count else spec.priority,
        record.sequence,
        node_count=spec.nodes,
        min_node_count=spec.nodes,
        firm_node_count=count_firm_nodes(spec),
        constraints=create_constraints(spec),
        same_label=None if isinstance(spec, PilotSpec) else spec.same_label,
        prefer_label=None if isinstance(spec, PilotSpec) else spec.prefer_label,
        duration_s=spec.walltime_s,
        grace_s=config.policy.reclaim_grace_s,
        min_lifetime_s=compute_min_lifetime_s(config, spec),
        is_restricted=record.is_restricted,
        share_rank=share_rank,
    )


def compute_start_margin_s(run: Run) -> float:
    """Return how long before the deadline of `run` its nodes stop starting the command."""
    if (urgent := run.record.urgent) is None or run.transfer:
        return 0.0
    window_s = urgent.spec.deadline_s - urgent.spec.start_after_s
    return min(MAX_START_MARGIN_S, START_MARGIN_FRACTION * window_s)


def create_urgent_demand(
    config: SiteConfig, run: Run, start_by_time_s: float, *, is_dry_run: bool = False
) -> Demand:
    """`start_by_time_s` is the latest start of the command, which a failover can put before the deadline."""
    record, transfer = run.record, run.transfer
    assert record.urgent is not None
    request = record.urgent.spec
    window_s, transfer_s = request.deadline_s - request.start_after_s, 0.0
    if transfer and config.pool:
        transfer_s = min(config.pool.transfer_margin_s, window_s / 2)
        window_s -= transfer_s
    start_time_s = run.deadline_time_s - transfer_s - window_s
    commit_margin_s = min(MAX_COMMIT_MARGIN_S, window_s / 10)
    commit_time_s = run.deadline_time_s - compute_start_margin_s(run) - commit_margin_s
    cutoff_time_s = min(commit_time_s, start_by_time_s - commit_margin_s / 2) - transfer_s
    kill_margin_s = min(MAX_KILL_MARGIN_S + 2 * config.hook_timeout_s, window_s / 2)
    constraints, min_node_count = create_constraints(record.spec), request.min_nodes or request.nodes
    if transfer:
        constraints = constraints._replace(
            needs_holder=True, excluded_names=frozenset(transfer.excluded_nodes)
        )
        min_node_count = max(min_node_count, transfer.min_node_count)
    elif config.pool:
        constraints = constraints._replace(needs_firm=True)
    if (check := run.program_check) and check.excludes_nodes:
        constraints = constraints._replace(query_id=check.query.id)
    is_held = transfer is not None and transfer.job_id is None and not is_dry_run
    if run.pilot and "planned" not in record.urgent.timeline:  # It keeps the nodes that it has emptied.
        is_held = run.pilot.record.incarnation is None
    acquisition_time_s = -math.inf
    if config.pool and config.pool.urgent_partition and window_s > MIN_HOLDER_START_S and not is_dry_run:
        start_s = max(MIN_HOLDER_START_S, min(config.pool.transfer_margin_s, window_s / 2))
        acquisition_time_s = cutoff_time_s - start_s
    return Demand(
        DRY_RUN_ID if is_dry_run else run.owner,
        "urgent",
        record.user,
        request.priority,
        sys.maxsize if is_dry_run else record.sequence,
        node_count=run.missing_node_count,
        min_node_count=min(min_node_count, run.missing_node_count),
        constraints=constraints,
        same_label=request.same_label,
        prefer_label=request.prefer_label,
        start_time_s=start_time_s if request.start_after_s else -math.inf,
        cutoff_time_s=cutoff_time_s,
        refusal_time_s=run.deadline_time_s - min(MAX_REFUSAL_MARGIN_S, REFUSAL_MARGIN_FRACTION * window_s),
        rejoin_time_s=start_time_s + MIN_REJOIN_WAIT_S,
        duration_s=record.spec.walltime_s,
        grace_s=window_s / 4 if request.grace_s is None else request.grace_s,
        last_kill_time_s=start_time_s + window_s - kill_margin_s,
        last_reclaim_time_s=cutoff_time_s - commit_margin_s / 4,
        min_leave_time_s=-math.inf if transfer else cutoff_time_s + record.spec.walltime_s,
        acquisition_time_s=acquisition_time_s,
        is_immediate=request.is_immediate,
        is_held=is_held,
    )


def create_reservation_demand(config: SiteConfig, record: ReservationRecord) -> Demand:
    return Demand(
        record.demand_id,
        "reservation",
        record.spec.user,
        sequence=record.sequence,
        node_count=record.spec.nodes,
        constraints=create_constraints(record.spec)._replace(needs_firm=config.pool is not None),
        start_time_s=record.start_time_s,
        duration_s=record.spec.duration_s,
        min_leave_time_s=record.end_time_s,
    )


def create_growth_demand(pilot: Pilot) -> Demand:
    return _create_growth_demand(
        pilot.name,
        frozenset(pilot.record.spec.labels.items()),
        pilot.required_sizes,
        pilot.unfit_window_time_s,
    )


@functools.lru_cache(maxsize=4096)  # A plan needs each pilot's several times.
def _create_growth_demand(
    name: str, labels: frozenset[tuple[str, str]], sizes: frozenset[NodeSize], unfit_window_time_s: float
) -> Demand:
    constraints = Constraints(labels, task_sizes=sizes)
    return Demand(
        f"growth:{name}", "growth", constraints=constraints, unfit_window_time_s=unfit_window_time_s
    )
