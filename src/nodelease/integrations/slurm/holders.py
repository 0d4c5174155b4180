"""The size of the pool: which holder jobs to submit, release and cancel. It does no I/O."""

import hashlib
import math
import sys
from collections import Counter
from collections.abc import Collection, Mapping

import msgspec

from nodelease.config import Pool
from nodelease.integrations.slurm.batch_system import RESUBMISSION_INTERVAL_S, Job, SitePolicy, Window
from nodelease.integrations.slurm.calls import (
    Call,
    CancelJobs,
    FindWaitingJobs,
    ListWindows,
    SubmitHolders,
    SubmitLoans,
)
from nodelease.protocol.host_lists import format_host_list
from nodelease.protocol.pool import NodeGroup, NodeShortage, NodeType, PoolState

EXCLUSION_S = 600.0  # A node on which an agent could not start gets no holder for this long.
# A holder whose agent has left ends within this time, unless a controller that crashed has revived its job.
EXIT_TIMEOUT_S = 30.0
TIME_LIMIT_STEP_S = 60.0
SEARCH_PAUSE_S = 3.0  # With a short `poll_interval_s`, it leaves time for the other calls.
ANY_NODE_KEY = ""


class HolderPlanner:
    """It counts the batch system's jobs and never its own submissions, so a restart loses nothing."""

    def __init__(self, pool: Pool, absence_timeout_s: float, max_loan_s: float) -> None:
        """A running holder whose agent is not in service for `absence_timeout_s` is cancelled."""
        self._pool = pool
        self._absence_timeout_s = absence_timeout_s
        self._max_loan_s = max_loan_s
        self._missing_count: int | None = None
        self._jobs: dict[str, Job] = {}
        # By holder: a `PoolNode.state` or "absent", and the time at which it began.
        self._states: dict[str, tuple[str, float]] = {}
        self._joined_ids: set[str] = set()
        self._ended_ids: set[str] = set()  # Of those, the ones that any listing has shown as ended.
        self._crashes: dict[str, tuple[str, float]] = {}  # By node: the holder, and when it was noticed.
        self._windows: list[tuple[frozenset[str], float]] = []  # With the planned start.
        self._next_plan_s = -math.inf
        self._next_submissions_s: dict[str, float] = {}  # By key, while that time is in the future.
        self._max_submission_count = sys.maxsize
        self._submission_error: str | None = None
        self._group_keys: dict[str, str] = {}  # By node.
        self._shortages: dict[str, NodeShortage] = {}  # By the key of their holders.
        self.node_groups: list[NodeGroup] | None = None
        self._drained_nodes: frozenset[str] = frozenset()
        self.min_node_count = pool.min_nodes  # 0 if guaranteed holders serve it.
        self._spare_times_s: dict[str, float] = {}  # By guaranteed holder: since when only pilots need it.
        self._are_jobs_waiting, self._next_search_s = False, -math.inf  # Other jobs of the batch system.
        self.time_limit_s = pool.holder_time_limit_s
        self._resubmission_s = math.inf  # Of the waiting holders, while a maintenance shortens new ones.

    def update_state(self, state: PoolState, jobs: Mapping[str, Job], now_s: float) -> None:
        self._missing_count = state.missing_node_count
        self._shortages = {format_key(shortage.group_keys): shortage for shortage in state.shortages}
        self._next_submissions_s = {
            key: at_s for key, at_s in self._next_submissions_s.items() if at_s > now_s
        }
        self._drained_nodes = frozenset(state.drained_nodes)
        self._spare_times_s = {
            n.holder_id: self._spare_times_s.get(n.holder_id, now_s) for n in state.nodes if n.is_spare
        }
        self._are_jobs_waiting &= bool(self._spare_times_s)
        holders = [job for job in jobs.values() if job.kind not in ("transfer", "preemptor")]
        self._jobs = {job.id: job for job in holders if not job.has_ended and job.state != "ending"}
        states = {job.id: "absent" for job in holders if job.state == "running"}
        states.update((node.holder_id, node.state) for node in state.nodes)
        self._states = {
            id: previous if (previous := self._states.get(id)) and previous[0] == name else (name, now_s)
            for id, name in states.items()
        }
        self._joined_ids &= {job.id for job in holders if not job.is_waiting} | states.keys()
        self._joined_ids.update(node.holder_id for node in state.nodes if node.state != "unreachable")
        self._ended_ids.update(job.id for job in holders if job.id not in self._jobs)
        self._ended_ids &= self._joined_ids
        crashed_jobs = [job for job in holders if job.has_crashed and job.id not in self._joined_ids]
        for node, id in {job.node: job.id for job in crashed_jobs}.items():
            if node not in self._crashes or self._crashes[node][0] != id:
                self._crashes[node] = (id, now_s)

    def update_windows(self, windows: list[Window], now_s: float) -> None:
        self._windows = sorted(((w.nodes, now_s + w.remaining_s) for w in windows), key=lambda pair: pair[1])

    def update_policy(self, policy: SitePolicy, now_s: float) -> None:
        pool = self._pool
        self.time_limit_s = policy.compute_holder_limit_s(pool.min_loan_s, pool.holder_time_limit_s)
        if self.time_limit_s == pool.holder_time_limit_s:
            self._resubmission_s = math.inf
        elif self._resubmission_s == math.inf:
            self._resubmission_s = now_s

    def update_waiting_jobs(self, are_jobs_waiting: bool) -> None:
        self._are_jobs_waiting = are_jobs_waiting

    def update_node_types(self, node_types: dict[str, NodeType]) -> None:
        self._group_keys = {name: format_key(node_type) for name, node_type in node_types.items()}
        types_by_key = {key: node_types[name] for name, key in self._group_keys.items()}
        self.node_groups = [
            NodeGroup(key=key, node_type=types_by_key[key], node_count=count)
            for key, count in Counter(self._group_keys.values()).items()
        ]

    def list_released_ids(self, now_s: float) -> list[str]:
        """Return the holders that have long been surplus or spare, and any above `max_nodes`."""
        if self._missing_count is None:
            return []
        active_ids = self._list_ids("used", "surplus")
        idle_ids = self._list_ids("surplus", since_s=now_s - self._pool.idle_timeout_s)
        # A spare holder cannot be preempted, so the bridge itself returns its node to a waiting job.
        timeout_s = self._pool.idle_timeout_s if self._are_jobs_waiting else self._pool.holder_time_limit_s
        due_ids = list(dict.fromkeys([*idle_ids, *self._list_spare_ids(now_s - timeout_s)]))
        count = min(len(due_ids), len(active_ids) - self.min_node_count)
        count = max(count, len(active_ids) - self._pool.max_nodes)
        kinds, spare_ids = {job.id: job.kind for job in self._jobs.values()}, self._spare_times_s
        active_ids = [id for id in active_ids if kinds.get(id) != "guaranteed" or id in spare_ids]
        active_ids.sort(
            key=lambda id: (self._states[id][0] != "surplus", id not in spare_ids, kinds.get(id) == "loan")
        )
        return list(dict.fromkeys([*due_ids, *active_ids]))[: max(0, count)]

    def _list_spare_ids(self, since_s: float) -> list[str]:
        return [id for id, time_s in self._spare_times_s.items() if time_s <= since_s]

    def count_pool_nodes(self, *, is_guaranteed_only: bool) -> int:
        """Count the holders that are in service or are starting."""
        job_ids = {*self._list_ids("used", "surplus"), *set(self._list_ids("absent")) - self._joined_ids}
        if is_guaranteed_only:
            job_ids &= {job.id for job in self._jobs.values() if job.kind == "guaranteed"}
        return len(job_ids)

    def count_leaving_nodes(self) -> int:
        """Count the holders that are about to end, which the batch system's estimates do not know."""
        return len(self._joined_ids.intersection(self._list_ids("absent")).union(self._list_ids("leaving")))

    def plan_call(self, now_s: float) -> Call | None:
        if self._missing_count is None:
            return None
        pool = self._pool
        lost_ids = self._list_ids("absent", "unreachable", since_s=now_s - self._absence_timeout_s)
        left_ids = self._joined_ids.intersection(self._list_ids("absent", since_s=now_s - EXIT_TIMEOUT_S))
        left_ids |= self._ended_ids.intersection(self._list_ids("absent"))
        if lost_ids := [id for id in sorted(left_ids.union(lost_ids)) if id in self._jobs]:
            return CancelJobs(lost_ids, is_waiting_only=False)
        if self._list_spare_ids(now_s - pool.idle_timeout_s) and now_s >= self._next_search_s:
            self._next_search_s = now_s + pool.poll_interval_s + SEARCH_PAUSE_S
            return FindWaitingJobs()
        shortages, incoming = self._compute_shortages(), self.list_incoming_jobs()
        waiting_ids: dict[str, list[str]] = {key: [] for key in shortages}
        for job in incoming:
            if job.is_waiting and job.kind == "holder":
                waiting_ids.setdefault(job.key, []).append(job.id)
        waiting_loan_ids = [job.id for job in incoming if job.is_waiting and job.kind == "loan"]
        if now_s >= self._resubmission_s:
            self._resubmission_s = now_s + RESUBMISSION_INTERVAL_S
            if job_ids := [id for ids in waiting_ids.values() for id in ids]:
                return CancelJobs(job_ids, is_waiting_only=True)
        # Either kind may be unable to start, so each covers the whole shortage.
        surplus_ids = [id for key, ids in waiting_ids.items() for id in ids[shortages.get(key, 0) :]]
        if surplus_ids := surplus_ids + waiting_loan_ids[shortages[ANY_NODE_KEY] :]:
            return CancelJobs(surplus_ids, is_waiting_only=True)
        excluded_nodes = self.list_excluded_nodes(now_s)
        for key, shortage in shortages.items():
            is_due = key not in self._next_submissions_s and (key == ANY_NODE_KEY or self._group_keys)
            if shortage > len(waiting_ids[key]) and is_due:
                self._next_submissions_s[key] = now_s + pool.poll_interval_s
                if not waiting_ids[key]:  # They may start at once.
                    self._next_plan_s = max(self._next_plan_s, now_s + pool.poll_interval_s)
                count = min(shortage - len(waiting_ids[key]), self._max_submission_count)
                return SubmitHolders(count, excluded_nodes | self._list_unsuitable_nodes(key), key)
        if pool.loan_partition is None or (waiting_loan_ids and not self._windows):
            return None
        count = min(shortages[ANY_NODE_KEY] - len(waiting_loan_ids), self._max_submission_count)
        return self._plan_loans(count, excluded_nodes, now_s)

    def handle_result(self, call: Call, error: str | None, is_job_limit: bool) -> None:
        """Find by bisection how many jobs a limit admits, because an array is rejected as a whole."""
        if not isinstance(call, SubmitHolders | SubmitLoans):
            return
        self._submission_error, previous_count = error, self._max_submission_count
        if is_job_limit:
            self._max_submission_count = max(1, call.count // 2)
        elif error is None and call.count == previous_count:
            self._max_submission_count *= 2
        if isinstance(call, SubmitHolders) and self._max_submission_count not in (previous_count, call.count):
            self._next_submissions_s.pop(call.key, None)

    def list_warnings(self, now_s: float) -> list[str]:
        """Return why the pool has fewer nodes than are needed."""
        warnings = []
        waiting_jobs = [job for job in self.list_incoming_jobs() if job.is_waiting]
        waiting_count = sum(job.kind == "holder" for job in waiting_jobs)
        if self._submission_error and sum(self._compute_shortages().values()) > waiting_count:
            job_count, error = len(self._jobs), self._submission_error
            warnings.append(f"the bridge has {job_count} holder jobs, and cannot submit more: {error}")
        # `GuaranteePlanner` explains the others, of which the successors of a script are meant to wait.
        if details := sorted({j.detail for j in waiting_jobs if j.is_blocked and j.kind != "guaranteed"}):
            warnings.append(f"holder jobs cannot start: {', '.join(details)}")
        if nodes := self._list_crashed_nodes(now_s):
            node_list = format_host_list(nodes)
            warnings.append(f"an agent could not start on {node_list}; see output_directory/holders/NODE.log")
        return warnings

    def _compute_shortages(self) -> dict[str, int]:
        """Return how many holders should wait in the batch system, by their key."""
        pool = self._pool
        held_count = len(self._joined_ids.intersection(self._list_ids("used", "surplus", "unreachable")))
        missing_counts = {key: shortage.node_count for key, shortage in self._shortages.items()}
        missing_counts[ANY_NODE_KEY] = max(
            self._missing_count or 0, self.min_node_count - held_count - sum(missing_counts.values())
        )
        starting_counts = Counter(
            job.key if job.key in missing_counts else ANY_NODE_KEY
            for job in self.list_incoming_jobs()
            if not job.is_waiting
        )
        guaranteed_count = sum(job.is_waiting and job.kind == "guaranteed" for job in self._jobs.values())
        shortages, remaining_count = {}, pool.max_nodes - held_count - guaranteed_count
        for key, missing_count in missing_counts.items():
            shortages[key] = max(0, min(missing_count, remaining_count) - starting_counts[key])
            remaining_count -= shortages[key] + starting_counts[key]
        return shortages

    def list_incoming_jobs(self) -> list[Job]:
        return [job for job in self._jobs.values() if job.id not in self._joined_ids]

    def list_excluded_nodes(self, now_s: float) -> frozenset[str]:
        return self._list_crashed_nodes(now_s) | self._drained_nodes

    def _list_crashed_nodes(self, now_s: float) -> frozenset[str]:
        return frozenset(node for node, (_, at_s) in self._crashes.items() if now_s < at_s + EXCLUSION_S)

    def _list_unsuitable_nodes(self, key: str) -> set[str]:
        return set() if key == ANY_NODE_KEY else self.list_other_nodes(self._shortages[key].group_keys)

    def list_other_nodes(self, group_keys: Collection[str]) -> set[str]:
        return {name for name, group_key in self._group_keys.items() if group_key not in group_keys}

    def _plan_loans(self, count: int, excluded_nodes: frozenset[str], now_s: float) -> Call | None:
        pool = self._pool
        while self._windows:
            nodes, start_s = self._windows.pop()  # The longest.
            time_limit_s = (start_s - now_s - pool.loan_slack_s) // TIME_LIMIT_STEP_S * TIME_LIMIT_STEP_S
            nodes -= excluded_nodes
            if count > 0 and nodes and pool.min_loan_s <= time_limit_s < pool.holder_time_limit_s:
                if time_limit_s > self._max_loan_s:  # The jobs ahead of the waiting one may end early.
                    time_limit_s = math.ceil(self._max_loan_s / TIME_LIMIT_STEP_S) * TIME_LIMIT_STEP_S
                return SubmitLoans(min(count, len(nodes)), time_limit_s, Window(nodes, start_s - now_s))
        if count <= 0 or now_s < self._next_plan_s:
            return None
        self._next_plan_s = now_s + pool.plan_interval_s
        return ListWindows()

    def _list_ids(self, *states: str, since_s: float = math.inf) -> list[str]:
        return [id for id, (state, time_s) in self._states.items() if state in states and time_s <= since_s]


def format_key(value: object) -> str:
    return hashlib.sha256(msgspec.json.encode(value, order="sorted")).hexdigest()[:16]
