"""Gets nodes from Slurm for guaranteed holders. See journal/slurm-guarantee.md.

Slurm preempts for one element of a job array at a time. So one *preemptor* job asks for all of the nodes,
which Slurm frees together or not at all, and exits at once. The holders wait behind it.
"""

import math
import re
import time
from collections.abc import Callable, Collection, Sequence
from dataclasses import replace
from typing import NamedTuple

from nodelease.config import Pool
from nodelease.integrations.slurm.batch_system import NodeOrder, SitePolicy
from nodelease.integrations.slurm.command_line import (
    OUTAGE_PATTERN,
    format_node_list,
    list_visible_node_states,
    parse_records,
    run_command,
    show_records,
)
from nodelease.integrations.slurm.node_types import read_memory_request
from nodelease.integrations.slurm.policy import read_configuration, read_policy
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.host_lists import expand_host_list
from nodelease.protocol.pool import AcquisitionReport

HOLDER_NICE = 1_000_000  # Urgent scripts and preemptors share the holders' partition, and precede them.
LIFETIME_MARGIN_S = 120.0  # Of a holder's time limit, for its start and its exit.
NOTICE_DELAY_S = 3.0  # Slurm's default `batch_sched_delay`, after which it preempts for a new job.
PREEMPTOR_TIMEOUT_S = 180.0  # Beyond its expected wait. Slurm then drops it, which unblocks its holders.
_ESTIMATE_PATTERN = re.compile(r"to start at (\d+) .* on nodes (\S+)")


class Estimate(NamedTuple):
    delay_s: float  # Until the jobs that are not preempted have ended.
    nodes: list[str]
    has_preemption: bool = False
    error: str = ""


class NodeAcquirer:
    """For one `order`. `submit_holders` gets the count, the time limit, the excluded nodes and options."""

    def __init__(
        self,
        pool: Pool,
        order: NodeOrder,
        preemptor_argv: Sequence[str],
        submit_holders: Callable[[int, float, Collection[str], Sequence[str]], None],
    ) -> None:
        self._pool, self._submit_array = pool, submit_holders
        self._configuration = read_configuration()
        self._policy: SitePolicy = read_policy(pool, self._configuration)
        other_nodes = self._policy.guaranteed_nodes - self._policy.holder_nodes  # They may not be enrolled.
        self._order = replace(order, excluded_nodes=order.excluded_nodes | other_nodes)
        self._qos_options = [f"--qos={pool.urgent_qos}"] if pool.urgent_qos else []
        partition = self._configuration.get_partition(str(pool.urgent_partition))
        memory_option = read_memory_request(self._configuration.settings, partition).option
        self._argv = [*preemptor_argv, *self._qos_options, memory_option, "--output=/dev/null", "--chdir=/"]
        self._min_limit_s = math.ceil((order.lifetime_s + LIFETIME_MARGIN_S) / 60) * 60.0
        self._limit_s = self._policy.compute_guaranteed_limit_s(self._min_limit_s)

    def acquire_nodes(self) -> AcquisitionReport:
        order, max_limit_s = self._order, self._policy.max_time_limit_s
        if self._policy.guarantee_defect:
            return self._refuse(self._policy.guarantee_defect)
        if self._min_limit_s - order.start_after_s > max_limit_s:
            return self._refuse(f"urgent_partition limits a holder to {max_limit_s:.0f} s")
        if order.kind == "query":
            begin_options = (
                [f"--begin=now+{order.start_after_s:.0f}seconds"] if order.start_after_s >= 1 else []
            )
            estimate = self._estimate_start(self._min_limit_s - order.start_after_s, *begin_options)
            return self._find_refusal(estimate, estimate.delay_s) or self._confirm([])
        if order.preemptor_id:
            [job] = parse_records(show_records("job", order.preemptor_id), "JobId")
            self._submit_holders(order.preemptor_id, nodes := expand_host_list("nodes", job["ReqNodeList"]))
            return self._confirm(list(nodes))
        if order.is_successor:
            self._submit_holders(None, ())
            return self._confirm([])
        return self._free_nodes()

    def _free_nodes(self) -> AcquisitionReport:
        order, estimate = self._order, self._estimate_start(self._limit_s)
        idle_nodes, own_nodes = self._list_cheap_nodes()
        nodes = [*idle_nodes[: order.max_added_count], *own_nodes][: order.node_count]
        must_replace = order.node_count > order.max_added_count
        # Slurm would preempt jobs beside idle nodes, and knows nothing of the holders' tasks.
        if nodes and (estimate.has_preemption or must_replace):
            if (count := order.node_count - len(nodes)) > 0:  # --test-only rejects a partial --nodelist.
                nodes += self._estimate_start(self._limit_s, count=count, excluded_nodes=nodes).nodes
            other = self._estimate_start(self._limit_s, f"--nodelist={format_node_list(nodes)}")
            if must_replace or other.delay_s <= estimate.delay_s + NOTICE_DELAY_S:
                estimate = other
        delay_s = estimate.delay_s
        if estimate.has_preemption:
            delay_s += NOTICE_DELAY_S
            if not {*idle_nodes, *own_nodes}.issuperset(estimate.nodes):
                delay_s += self._configuration.compute_preemption_delay_s(self._pool)
        refusal = self._find_refusal(estimate, delay_s if order.kind == "deadline" else estimate.delay_s)
        if refusal and order.kind == "deadline":
            return refusal
        nodes = own_nodes[: order.node_count] if refusal else estimate.nodes
        has_preemption = bool(nodes) and (refusal is not None or estimate.has_preemption)
        preemptor_id = self._submit_preemptor(nodes, 0.0 if refusal else delay_s) if has_preemption else None
        try:
            self._submit_holders(preemptor_id, nodes)
        except NodeleaseError as error:
            if preemptor_id and not OUTAGE_PATTERN.search(str(error)):
                run_command(["scancel", "--quiet", preemptor_id])
            raise
        return refusal or self._confirm(nodes)

    def _list_cheap_nodes(self) -> tuple[list[str], list[str]]:
        """Return the idle nodes and those of replaceable holders on which a guaranteed one could start."""
        order, states = self._order, list_visible_node_states(str(self._pool.urgent_partition))
        reserved_nodes = (
            window.nodes for window in self._policy.reservations if window.remaining_s < self._limit_s
        )
        for name in order.excluded_nodes.union(order.acquired_nodes, *reserved_nodes):
            states.pop(name, None)
        return (
            [name for name, state in states.items() if state in ("idle", "planned")],
            [name for name in order.replaceable_nodes if states.get(name) in ("allocated", "mixed")],
        )

    def _estimate_start(
        self, time_limit_s: float, *options: str, count: int = 0, excluded_nodes: Collection[str] = ()
    ) -> Estimate:
        order = self._order
        argv = [*self._argv, "--test-only", f"--nodes={count or order.node_count}", *options]
        argv.append(f"--time={int(time_limit_s // 60)}")
        argv += format_exclusion(self._pool, order.excluded_nodes.union(order.acquired_nodes, excluded_nodes))
        try:
            output = run_command([*argv, "--wrap=true"], returns_stderr=True)
        except UnavailableError as error:
            if OUTAGE_PATTERN.search(str(error)):
                raise
            return Estimate(math.inf, [], error=str(error))
        if (match := _ESTIMATE_PATTERN.search(output)) is None:
            raise UnavailableError(f"sbatch --test-only printed no start time: {output!r}")
        delay_s = max(0.0, int(match[1]) - time.time())
        return Estimate(delay_s, list(expand_host_list("nodes", match[2])), "Preempts:" in output)

    def _find_refusal(self, estimate: Estimate, delay_s: float) -> AcquisitionReport | None:
        count = self._order.node_count
        if estimate.error:
            return self._refuse(f"Slurm cannot add {count} nodes: {estimate.error}")
        if delay_s <= (NOTICE_DELAY_S if self._order.kind == "standing" else self._order.remaining_s):
            return None
        return self._refuse(f"Slurm is certain of {count} further nodes only in {delay_s:.0f} s")

    def _submit_preemptor(self, nodes: Collection[str], delay_s: float) -> str:
        """With all of its nodes named, it blocks no other job of the partition while it waits."""
        options = [f"--nodes={len(nodes)}", f"--nodelist={format_node_list(nodes)}", "--time=1"]
        options.append(f"--deadline=now+{delay_s + PREEMPTOR_TIMEOUT_S:.0f}seconds")
        return run_command([*self._argv, *options, "--wrap=true"]).strip().partition(";")[0]

    def _submit_holders(self, preemptor_id: str | None, nodes: Collection[str]) -> None:
        """While the preemptor runs, its holders would preempt further jobs if they could use any node."""
        order, options = self._order, [*self._qos_options, f"--nice={HOLDER_NICE}"]
        if count := min(order.node_count, len(nodes)) if preemptor_id else 0:
            other_nodes = self._policy.guaranteed_nodes.difference(nodes)
            self._submit_array(
                count, self._limit_s, other_nodes, [*options, f"--dependency=after:{preemptor_id}"]
            )
        self._submit_array(order.node_count - count, self._limit_s, order.excluded_nodes, options)

    def _confirm(self, nodes: list[str]) -> AcquisitionReport:
        return AcquisitionReport(key=self._order.key, node_count=self._order.node_count, nodes=nodes)

    def _refuse(self, reason: str) -> AcquisitionReport:
        return AcquisitionReport(key=self._order.key, node_count=self._order.node_count, refusal=reason)


def format_exclusion(pool: Pool, nodes: Collection[str]) -> list[str]:
    """The last --exclude replaces the others, so it repeats those of `submit_options`."""
    node_lists = [
        option.partition("=")[2] for option in pool.submit_options if option.startswith("--exclude=")
    ]
    return [f"--exclude={','.join([format_node_list(nodes), *node_lists])}"] if nodes else []
