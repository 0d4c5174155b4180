"""The size of the pool: which holder jobs to submit, release and cancel. It does no I/O."""

import math
from collections.abc import Mapping

from nodelease.config import Pool
from nodelease.integrations.slurm.batch_system import Job, Window
from nodelease.integrations.slurm.calls import Call, CancelJobs, ListWindows, SubmitHolders, SubmitLoans
from nodelease.protocol.pool import PoolState

EXCLUSION_S = 600.0  # A node on which an agent could not start gets no holder for this long.
TIME_LIMIT_STEP_S = 60.0


class HolderPlanner:
    """It counts the batch system's jobs and never its own submissions, so a restart loses nothing."""

    def __init__(self, pool: Pool, absence_timeout_s: float) -> None:
        """A running holder whose agent is not in service for `absence_timeout_s` is cancelled."""
        self._pool = pool
        self._absence_timeout_s = absence_timeout_s
        self._missing_count: int | None = None
        self._jobs: dict[str, Job] = {}
        # By holder: a `PoolNode.state` or "absent", and the time at which it began.
        self._states: dict[str, tuple[str, float]] = {}
        self._joined_ids: set[str] = set()
        self._crashes: dict[str, tuple[str, float]] = {}  # By node: the holder, and when it was noticed.
        self._windows: list[tuple[frozenset[str], float]] = []  # With the planned start.
        self._next_submission_s = self._next_plan_s = -math.inf

    def update_state(self, state: PoolState, jobs: Mapping[str, Job], now_s: float) -> None:
        self._missing_count = state.missing_node_count
        holders = [job for job in jobs.values() if job.kind != "transfer"]
        self._jobs = {job.id: job for job in holders if not job.has_ended and job.state != "ending"}
        states = {job.id: "absent" for job in holders if job.state == "running"}
        states.update((node.holder_id, node.state) for node in state.nodes)
        self._states = {
            id: previous if (previous := self._states.get(id)) and previous[0] == name else (name, now_s)
            for id, name in states.items()
        }
        self._joined_ids &= {job.id for job in holders if not job.is_waiting} | states.keys()
        self._joined_ids.update(node.holder_id for node in state.nodes if node.state != "unreachable")
        crashed_jobs = [job for job in holders if job.has_crashed and job.id not in self._joined_ids]
        for node, id in {job.node: job.id for job in crashed_jobs}.items():
            if node not in self._crashes or self._crashes[node][0] != id:
                self._crashes[node] = (id, now_s)

    def update_windows(self, windows: list[Window], now_s: float) -> None:
        self._windows = sorted(((w.nodes, now_s + w.remaining_s) for w in windows), key=lambda pair: pair[1])

    def list_released_ids(self, now_s: float) -> list[str]:
        """Return the holders that have long been surplus, and any above `max_nodes`."""
        if self._missing_count is None:
            return []
        active_ids = self._list_ids("used", "surplus")
        idle_ids = self._list_ids("surplus", since_s=now_s - self._pool.idle_timeout_s)
        count = min(len(idle_ids), len(active_ids) - self._pool.min_nodes)
        count = max(count, len(active_ids) - self._pool.max_nodes)
        loan_ids = {job.id for job in self._jobs.values() if job.kind == "loan"}
        active_ids.sort(key=lambda id: (self._states[id][0] != "surplus", id in loan_ids))
        return list(dict.fromkeys([*idle_ids, *active_ids]))[: max(0, count)]

    def plan_call(self, now_s: float) -> Call | None:
        if self._missing_count is None:
            return None
        pool = self._pool
        lost_ids = self._list_ids("absent", "unreachable", since_s=now_s - self._absence_timeout_s)
        if lost_ids := [id for id in lost_ids if id in self._jobs]:
            return CancelJobs(lost_ids, is_waiting_only=False)
        incoming = [job for job in self._jobs.values() if job.id not in self._joined_ids]
        starting_count = sum(not job.is_waiting for job in incoming)
        waiting_ids = [job.id for job in incoming if job.is_waiting and job.kind == "holder"]
        waiting_loan_ids = [job.id for job in incoming if job.is_waiting and job.kind == "loan"]
        held_count = len(self._joined_ids.intersection(self._list_ids("used", "surplus", "unreachable")))
        shortage = min(max(self._missing_count, pool.min_nodes - held_count), pool.max_nodes - held_count)
        shortage = max(0, shortage - starting_count)
        # Either kind may be unable to start, so each covers the whole shortage.
        if surplus_ids := waiting_ids[shortage:] + waiting_loan_ids[shortage:]:
            return CancelJobs(surplus_ids, is_waiting_only=True)
        excluded_nodes = frozenset(n for n, (_, at_s) in self._crashes.items() if now_s < at_s + EXCLUSION_S)
        if shortage > len(waiting_ids) and now_s >= self._next_submission_s:
            self._next_submission_s = now_s + pool.poll_interval_s
            if not waiting_ids:  # They may start at once.
                self._next_plan_s = max(self._next_plan_s, self._next_submission_s)
            return SubmitHolders(shortage - len(waiting_ids), excluded_nodes)
        if pool.loan_partition is None or (waiting_loan_ids and not self._windows):
            return None
        return self._plan_loans(shortage - len(waiting_loan_ids), excluded_nodes, now_s)

    def _plan_loans(self, count: int, excluded_nodes: frozenset[str], now_s: float) -> Call | None:
        pool = self._pool
        while self._windows:
            nodes, start_s = self._windows.pop()  # The longest.
            time_limit_s = (start_s - now_s - pool.loan_slack_s) // TIME_LIMIT_STEP_S * TIME_LIMIT_STEP_S
            nodes -= excluded_nodes
            if count > 0 and nodes and pool.min_loan_s <= time_limit_s < pool.holder_time_limit_s:
                return SubmitLoans(min(count, len(nodes)), time_limit_s, Window(nodes, start_s - now_s))
        if count <= 0 or now_s < self._next_plan_s:
            return None
        self._next_plan_s = now_s + pool.plan_interval_s
        return ListWindows()

    def _list_ids(self, *states: str, since_s: float = math.inf) -> list[str]:
        return [id for id, (state, time_s) in self._states.items() if state in states and time_s <= since_s]
