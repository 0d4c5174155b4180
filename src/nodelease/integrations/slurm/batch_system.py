"""What the bridge needs from a batch system. Every `*_s` is a duration from the moment of the call."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Literal, Protocol

from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.pool import AcquisitionReport, NodeType, ScriptRequirements, StartLimit, Transfer

# A shortened holder still ends before the maintenance if it waits this long, and is then submitted anew.
# With --time-min instead, Slurm's backfill gave the elements of an array the minimum.
PARENT_PID_VARIABLE = "NODELEASE_HOLDER_PARENT_PID"
RESUBMISSION_INTERVAL_S = 240.0
MAINTENANCE_MARGIN_S = RESUBMISSION_INTERVAL_S + 60.0

# guaranteed: a holder that nothing preempts. preemptor: it frees the nodes of such holders, and exits.
JobKind = Literal["holder", "loan", "guaranteed", "preemptor", "transfer"]
HolderKind = Literal["holder", "short", "loan", "guaranteed"]  # short: it ends before a maintenance.
# ending: its processes are being killed. failed: it started, and did not exit with code 0.
# not_started: it has ended without ever having had nodes.
JobState = Literal["held", "pending", "running", "ending", "succeeded", "failed", "not_started"]
# Of an urgent script itself. Its job may run before it starts, and the batch system may forget the job.
ScriptState = Literal["succeeded", "failed", "timed_out", "refused", "started", "pending"]


class JobLimitError(UnavailableError):
    """Nothing was submitted, because the account would have too many jobs."""


class ScriptPendingError(UnavailableError):
    """The call has done nothing, because the script's file system has not answered yet."""


@dataclass(frozen=True, slots=True)
class Job:
    id: str
    kind: JobKind
    state: JobState
    node: str = ""  # Of a holder that has started.
    key: str = ""  # Of a transfer, or of the shortage or acquisition for which it was submitted.
    user: str | None = None  # None if every job runs under the bridge's account.
    detail: str = ""  # The batch system's own words for the state.
    has_crashed: bool = False  # Its script failed by itself.
    is_blocked: bool = False  # It waits because of a limit or a setting, and not for its turn.
    timeout_after_s: float = 0.0  # From its start until the batch system ended it for its time limit, if so.

    @property
    def is_waiting(self) -> bool:
        return self.state in ("held", "pending")

    @property
    def has_ended(self) -> bool:
        return self.state in ("succeeded", "failed", "not_started")


@dataclass(frozen=True, slots=True)
class Window:
    """Nodes that the batch system keeps for a job, or for a reservation, that starts in `remaining_s`."""

    nodes: frozenset[str]
    remaining_s: float
    is_maintenance: bool = False  # Running holders leave for it. Any other reservation has accepted them.


@dataclass(frozen=True, slots=True)
class SitePolicy:
    reservations: list[Window]  # The earliest first. No new holder may run into one.
    holder_nodes: frozenset[str]  # Those on which an ordinary holder can run.
    guarantee_defect: str | None  # Why there can be no guaranteed holder. Otherwise the rest describes those.
    guaranteed_nodes: frozenset[str] = frozenset()
    max_time_limit_s: float = 0.0
    lead_s: float = math.inf  # A waiting one gets any node that is in service within this time.
    drained_nodes: frozenset[str] = frozenset()  # Down, or waiting for their jobs' end to leave service.

    def compute_holder_limit_s(self, min_limit_s: float, max_limit_s: float) -> float:
        return self._compute_limit_s(self.holder_nodes, min_limit_s, max_limit_s)

    def compute_guaranteed_limit_s(self, min_limit_s: float) -> float:
        return self._compute_limit_s(self.guaranteed_nodes, min_limit_s, self.max_time_limit_s)

    def _compute_limit_s(self, nodes: frozenset[str], min_limit_s: float, max_limit_s: float) -> float:
        """End before the time by which most nodes have had a reservation. Holders can avoid fewer."""
        reserved_nodes: set[str] = set()
        for window in self.reservations:
            if (limit_s := window.remaining_s - MAINTENANCE_MARGIN_S) >= min_limit_s:
                reserved_nodes |= window.nodes & nodes
                if 2 * len(reserved_nodes) > len(nodes):
                    return min(limit_s, max_limit_s)
        return max_limit_s


@dataclass(frozen=True, slots=True)
class NodeOrder:
    """The part of an `Acquisition` that has no jobs yet."""

    key: str
    job_key: str
    kind: Literal["standing", "deadline", "query"]
    node_count: int
    lifetime_s: float
    remaining_s: float
    start_after_s: float
    excluded_nodes: frozenset[str]
    acquired_nodes: frozenset[str]  # Other orders count on them.
    replaceable_nodes: tuple[str, ...]  # Of the bridge's preemptible holders, the cheapest first.
    max_added_count: int  # The other nodes should replace those, or the pool exceeds `max_nodes`.
    preemptor_id: str | None = None  # A job that already frees the nodes.
    is_successor: bool = False  # The holders wait for the nodes of an urgent script, and preempt nothing.


class BatchSystem(Protocol):
    """A failure raises `NodeleaseError`. After a failed call that changes jobs, its outcome is unknown."""

    def list_jobs(self, recorded_keys: Mapping[str, str]) -> tuple[list[Job], dict[str, ScriptState] | None]:
        """Return the bridge's jobs, with those that have recently ended, and the scripts' states by key.

        The states are None if they cannot be read. `recorded_keys` has the transfers' keys by job id.
        """

    def read_script_states(self) -> dict[str, ScriptState] | None:
        """Return them as `list_jobs` does, also while the batch system is down."""

    def list_windows(self) -> list[Window]: ...

    def list_node_types(self) -> dict[str, NodeType]:
        """Return the type of each node on which a holder can run."""

    def read_policy(self) -> SitePolicy: ...

    def has_waiting_jobs(self) -> bool:
        """Return whether a job that is not the bridge's waits for nodes."""

    def acquire_nodes(self, order: NodeOrder) -> AcquisitionReport:
        """Submit guaranteed holders, except for a query or for a deadline that would be missed."""

    def submit_holders(self, count: int, excluded_nodes: Collection[str], key: str) -> None:
        """Submit at most `count` jobs, each of which runs an agent on one whole node."""

    def submit_loans(self, count: int, time_limit_s: float, window: Window) -> None:
        """Submit holders that run only on the window's nodes, and only if they end within it."""

    def submit_transfer(self, transfer: Transfer, start_within_s: float) -> None:
        """Submit the script as a held job that never starts after `start_within_s`."""

    def read_requirements(self, job_id: str, transfer: Transfer) -> ScriptRequirements | str:
        """Return the nodes on which the held job can start, or why it cannot start on any."""

    def permit_script(self, key: str, start_limits: Mapping[str, StartLimit] | None) -> None:
        """Let the script start. A job that its user releases earlier ends without starting it."""

    def refuse_script(self, key: str) -> None:
        """Make the state of the script `refused` for good, if it is `pending`."""

    def delete_scripts(self, keys: Collection[str]) -> None: ...

    def release_job(self, job_id: str, nodes: Collection[str], other_nodes: Collection[str]) -> None:
        """Let a held job start, on exactly `nodes`. `other_nodes` are the rest of the pool."""

    def cancel_jobs(self, job_ids: Collection[str], is_waiting_only: bool) -> None: ...
