"""Checks of urgent and batch commands: their starts, their supervision, and what their users are told."""

import math
from collections import Counter, defaultdict

from nodelease.protocol.node import Grant
from nodelease.protocol.resources import Run, RunSpec, UrgentRequest
from tests.simulation.faults.commands import parse_argv
from tests.simulation.faults.event_loop import EventLoop
from tests.simulation.faults.evidence import Execution, ViolationError
from tests.simulation.faults.ledger_checker import GrantKey, LedgerChecker

MAX_WALLTIME_LOSS_S = 2.5  # A start delay that counts, the orderly end, and a failover's clock jump.
MAX_STOP_DELAY_S = 2.0  # From a rank's end until its coupled ranks are dead, or until its node is fenced.
RECONNECTION_S = 5.0  # After its fault, a node may be unheard for this long.

StartKey = tuple[str, int]  # (owner, restart count)


class RunChecker:
    def __init__(
        self, loop: EventLoop, counts: Counter[str], ledger: LedgerChecker, *, has_node_faults: bool
    ) -> None:
        self.specs: dict[str, RunSpec] = {}  # By owner, as is the next.
        self.deadlines_s: dict[str, float] = {}  # Of the first start of urgent requests, in true time.
        self._loop, self._counts, self._ledger, self._has_node_faults = loop, counts, ledger, has_node_faults
        self._restart_counts: dict[GrantKey, int] = {}
        self._executions: dict[StartKey, list[Execution]] = defaultdict(list)
        self._steps: dict[GrantKey, list[Execution]] = defaultdict(list)
        self._answers: dict[StartKey, list[str]] = {}  # The granted nodes; none for a refusal.
        self.released_nodes: dict[StartKey, set[str]] = defaultdict(set)
        self._granted_owners: set[str] = set()
        self._walltimes_s: dict[StartKey, float] = {}  # Of the latest acknowledged extension.
        self._fault_end_times_s: dict[str, float] = defaultdict(lambda: -math.inf)  # By machine.
        self._sent_walltimes_s: dict[GrantKey, float] = defaultdict(float)  # That agents have received.
        ledger.may_stop_command = self._may_stop_command

    def record_fault(self, machine: str, end_time_s: float) -> None:
        self._fault_end_times_s[machine] = max(self._fault_end_times_s[machine], end_time_s)

    def record_grant(self, node: str, grant: Grant, start_by_s: float) -> None:
        """`start_by_s` is that of `grant.rank_command`, in true time."""
        if grant.rank_command is None:
            return
        self._restart_counts[node, grant.epoch] = restart_count = grant.rank_command.restart_count
        grant_key, walltime_s = (node, grant.epoch), grant.rank_command.walltime_s
        self._sent_walltimes_s[grant_key] = max(self._sent_walltimes_s[grant_key], walltime_s)
        if start_by_s > (deadline_s := self._get_deadline((grant.owner, restart_count))):
            raise ViolationError("start_deadline", f"{grant.owner} has {start_by_s=} after {deadline_s=}")

    def _get_deadline(self, key: StartKey) -> float:
        return math.inf if key[1] else self.deadlines_s.get(key[0], math.inf)

    def _get_start_key(self, execution: Execution) -> StartKey:
        return execution.owner, self._restart_counts[execution.node, execution.epoch]

    def record_start(self, execution: Execution) -> None:
        self._counts["ranks"] += 1
        owner, restart_count = key = self._get_start_key(execution)
        if execution.start_time_s > (deadline_s := self._get_deadline(key)):
            raise ViolationError("start_deadline", f"{execution} started after {deadline_s=}")
        if execution.node not in self._answers.get(key, [execution.node]):
            raise ViolationError("final_answer", f"{execution} is not on {self._answers[key]}")
        for earlier in self._executions[key]:
            if earlier.node == execution.node or earlier.epoch != execution.epoch:
                raise ViolationError("one_start", f"{execution} started after {earlier}")
        if restart_count:
            self._check_restart(execution, owner, restart_count)
        self._executions[key].append(execution)

    def _check_restart(self, execution: Execution, owner: str, restart_count: int) -> None:
        self._counts["restarted_ranks"] += 1
        lost_nodes = self._ledger.lost_nodes[owner]
        loss_count = restart_count - self._ledger.preemption_counts[owner]
        if loss_count > self.specs[owner].restarts or (
            loss_count > 0 and not (lost_nodes and self._has_node_faults)
        ):
            raise ViolationError("restart", f"{execution} has {restart_count=} after {lost_nodes=}")
        for earlier in self._executions[owner, restart_count - 1]:
            if earlier.is_running and earlier.node not in lost_nodes:
                raise ViolationError("restart", f"{execution} started beside {earlier}, which is not lost")

    def record_step(self, step: Execution, expected_key: StartKey, *, is_foreign: bool) -> None:
        """`step` was sent with the access to the start `expected_key`."""
        self._counts["steps"] += 1
        if is_foreign:
            raise ViolationError("step_user", f"another user has started {step}")
        if self._get_start_key(step) != expected_key:
            raise ViolationError("step_epoch", f"{step} was sent to {expected_key}")
        self._steps[step.node, step.epoch].append(step)

    def record_world(self, execution: Execution, ranks: list[int]) -> None:
        """The MPI_Init of `execution` has returned with the numbers `ranks`."""
        self._counts["world_ranks"] += 1
        started_count = len(self._executions[self._get_start_key(execution)])
        size = sum(
            (owner, epoch) == (execution.owner, execution.epoch)
            for (_, epoch), owner in self._ledger.owners.items()
        )
        if sorted(ranks) != list(range(size)) or started_count != size:
            raise ViolationError("world_size", f"{execution} has {ranks=} with {size=} and {started_count=}")

    def _is_world(self, owner: str) -> bool:
        return parse_argv(self.specs[owner].command.argv).is_world

    def _is_killed_with_world(self, execution: Execution) -> bool:
        return execution.signal_kind == "cancelled" and self._is_world(execution.owner)

    def _may_stop_command(self, execution: Execution) -> bool:
        """Return whether supervision has a cause, on the run's own nodes, to end the running `execution`."""
        if (spec := self.specs.get(execution.owner)) is None:
            return False
        ledger = self._ledger
        grants = [
            key
            for key, owner in ledger.owners.items()
            if (owner, key[1]) == (execution.owner, execution.epoch)
        ]
        is_node_lost = any(
            self._fault_end_times_s[node] + RECONNECTION_S > ledger.grant_times_s[node, epoch]
            or ledger.boot_ids[node, epoch] in ledger.dead_boot_ids
            or (node, epoch) in ledger.abandoned_grants
            for node, epoch in grants
        )
        has_failed_rank = any(other.exit_code for other in self._executions[self._get_start_key(execution)])
        is_coupled = spec.kill_on_failure or self._is_world(execution.owner)
        return (is_node_lost and (is_coupled or spec.restarts > 0)) or (has_failed_rank and is_coupled)

    def record_extension(self, owner: str, run: Run) -> None:
        """An extension was acknowledged with `run`."""
        self._counts["extensions"] += 1
        key = (owner, run.restart_count)
        self._walltimes_s[key] = max(run.walltime_s, self._walltimes_s.get(key, 0.0))
        running_nodes = [rank.node for rank in run.ranks if rank.state == "running"]
        for execution in self._executions[key]:
            walltime_s = self._sent_walltimes_s[execution.node, execution.epoch]
            if execution.node in running_nodes and walltime_s < run.walltime_s:
                raise ViolationError("true_extension", f"{execution} has only {walltime_s=} after {run}")

    def record_answer(self, owner: str, run: Run, min_node_count: int) -> None:
        """A client has read `run`."""
        key = (owner, run.restart_count)
        executions = self._executions[key]
        if run.state in ("queued", "starting") and key not in self._answers:
            return
        if run.restart_count and not run.ranks:  # The restart has got no nodes.
            if executions:
                raise ViolationError("final_answer", f"{run} follows {list(map(str, executions))}")
            return
        if key not in self._answers:
            self._counts["granted_runs" if run.nodes else f"{run.state}_runs"] += 1
        if (
            self._answers.setdefault(key, run.nodes) != run.nodes
            or any(execution.node not in run.nodes for execution in executions)
            or 0
            < len(set(run.nodes))
            < min_node_count - sum(len(self.released_nodes[owner, n]) for n in range(run.restart_count))
        ):
            raise ViolationError(
                "final_answer", f"{run} follows nodes={self._answers[key]} and {list(map(str, executions))}"
            )
        self._check_ranks(key, run)
        if isinstance(run, UrgentRequest) and not run.restart_count:
            self._check_status(owner, run)

    def _check_status(self, owner: str, request: UrgentRequest) -> None:
        """A rank of a granted request has started, unless nodes can fail."""
        if request.status != "granted":
            if owner in self._granted_owners:
                raise ViolationError("final_answer", f"{request} was granted before")
            return
        self._granted_owners.add(owner)
        released_nodes = self.released_nodes[owner, 0]  # The answer does not wait for their start reports.
        names = [r.node for r in request.ranks if r.state == "starting" and r.node not in released_nodes]
        if names and not self._has_node_faults:
            raise ViolationError("granted_start", f"{owner} is granted, but has not started on {names}")

    def _check_ranks(self, key: StartKey, run: Run) -> None:
        executions = {execution.node: execution for execution in self._executions[key]}
        for rank in run.ranks:
            execution = executions.get(rank.node)
            # The agent itself kills the rank of a failed world, and reports that signal as its exit.
            has_exit = execution and (execution.is_completed or self._is_killed_with_world(execution))
            exit_code = execution.exit_code if has_exit else None
            if rank.state == "exited" and exit_code != rank.exit_code:
                raise ViolationError("true_result", f"{key} has {rank}, and its process {exit_code=}")
            if rank.state == "not_started" and execution:
                raise ViolationError("observed_state", f"{key} has {rank}, and {execution} has started")
            if rank.state == "timed_out" and (not execution or execution.is_completed):
                raise ViolationError("observed_state", f"{key} has {rank}, and its process is {execution!r}")
            if rank.state == "killed" and execution and execution.is_running:
                raise ViolationError("proven_kill", f"{key} has {rank}, and {execution} is running")
            if (run.state, rank.state) == ("failed", "killed"):
                self._counts["supervised_kills"] += 1
            if rank.state == "timed_out" and execution and key in self._walltimes_s:
                duration_s = min(execution.stop_time_s, self._loop.now_s) - execution.start_time_s
                if duration_s < self._walltimes_s[key] - MAX_WALLTIME_LOSS_S and execution.kill_kind:
                    raise ViolationError("true_extension", f"{execution} has timed out after {duration_s=}")
        released_nodes = self.released_nodes[key]
        if run.state == "succeeded" and any(
            r.exit_code != 0 for r in run.ranks if r.node not in released_nodes
        ):
            raise ViolationError("true_result", f"{key} has succeeded with {run.ranks}")

    def check_supervision_delays(self) -> None:
        """Call it at the end, if schedulers and nodes were healthy."""
        for (owner, _), executions in self._executions.items():
            for ended in (execution for execution in executions if execution.is_completed):
                due_time_s = ended.stop_time_s + MAX_STOP_DELAY_S
                grant_key = ended.node, ended.epoch
                idle_time_s = max(execution.stop_time_s for execution in (ended, *self._steps[grant_key]))
                if self._ledger.signal_times_s[grant_key] > idle_time_s + MAX_STOP_DELAY_S:
                    raise ViolationError("finished_node", f"{ended} was not fenced after {idle_time_s=}")
                late = [str(other) for other in executions if other.stop_time_s > due_time_s]
                if late and ended.exit_code and self.specs[owner].kill_on_failure:
                    raise ViolationError("coupled_ranks", f"{late} ran after {ended} had failed")

    def check_world_ends(self, node_timeout_s: float) -> None:
        """Call it at the end, if the schedulers and most nodes were healthy."""
        for (owner, _), executions in self._executions.items():
            for ended in executions if self._is_world(owner) else ():
                is_lost = ended.kill_kind == "lost"
                if len(executions) > 1 and (is_lost or (ended.is_completed and ended.exit_code)):
                    self._counts["lost_worlds" if is_lost else "failed_worlds"] += 1
                    due_time_s = ended.stop_time_s + MAX_STOP_DELAY_S + node_timeout_s * is_lost
                    if late := [str(other) for other in executions if other.stop_time_s > due_time_s]:
                        raise ViolationError("world_end", f"{late} ran after {due_time_s=} of {ended}")
