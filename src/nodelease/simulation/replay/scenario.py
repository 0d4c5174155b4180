"""The input of a replay: the trace's jobs on simulated nodes, and the pilots and urgent requests."""

import math
import operator
import random
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from msgspec import Struct

from nodelease.config import Policy
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.resources import MAX_NODE_COUNT
from nodelease.simulation.replay.swf import Trace, TraceJob

DAY_S = 86400.0
# The default group size is the largest power of two within these two limits.
MIN_SIMULATED_NODE_COUNT = 200
MAX_ROUNDING_FRACTION = 0.01
# Default sizes, as fractions of the cluster: 100 to 600, and 300, of 4,000 nodes.
PILOT_SIZE_FRACTIONS = (0.025, 0.15)
URGENT_SIZE_FRACTION = 0.075


class Parameters(Struct, frozen=True, kw_only=True):
    """The user's choices, in real nodes. `create_scenario` derives each None from the trace."""

    node_count: int | None = None
    cores_per_node: float | None = None
    group_size: int | None = None  # Real nodes that one simulated node stands for.
    duration_s: float | None = None
    pilot_count: int = 4
    pilot_size_range: tuple[int, int] | None = None
    pilot_walltime_s: float = 12 * 3600.0
    pilot_growth_factor: float = 4.0  # `max_nodes` over `nodes`.
    slot_count: int = 7
    task_duration_s: float = 120.0
    urgent_requests_per_day: float = 4.0
    urgent_node_count: int | None = None
    urgent_deadline_s: float = 120.0
    urgent_walltime_s: float = 1200.0
    headroom_node_count: int | None = None
    headroom_limits_jobs: bool = True
    reserved_node_count: int = 0  # For the urgent requests, during the whole replay.
    preemptible_percent: int = 0  # Of the jobs, drawn at random. They have no checkpoint.
    seed: int = 1


class BatchJob(NamedTuple):
    submit_time_s: float
    run_time_s: float  # At most `walltime_s`.
    walltime_s: float
    node_count: int
    is_preemptible: bool = False


class TraceSummary(Struct, frozen=True, kw_only=True):
    """What was replayed, and every change made to the trace."""

    job_count: int
    duration_s: float
    node_count: int
    cores_per_node: float
    group_size: int
    # The jobs' processor-seconds over the cluster's: as the trace states them, and after each change in turn.
    trace_load: float
    load_after_time_limits: float
    load_after_node_rounding: float
    load_after_clipping: float
    batch_load: float  # After the rounding to groups. This is what is replayed.
    skipped_line_count: int
    skipped_line_counts: dict[str, int]  # By cause.
    unlimited_job_count: int  # They have no requested time, and get their run time as one.
    partial_node_job_count: int  # Their processors do not fill whole nodes.
    max_job_node_count: int  # Larger jobs are clipped to it.
    clipped_job_count: int
    timed_out_job_count: int
    rounding_fraction: float  # The node-seconds that rounding to groups adds or removes, over all.


@dataclass(frozen=True, slots=True)
class Scenario:
    """Every node count outside `parameters` and `summary` is in simulated nodes."""

    parameters: Parameters
    summary: TraceSummary
    node_count: int
    headroom_node_count: int
    reserved_node_count: int
    jobs: list[BatchJob]
    pilot_size_range: tuple[int, int]
    urgent_node_count: int
    urgent_times_s: list[float]


def create_scenario(trace: Trace, parameters: Parameters) -> Scenario:
    trace_jobs = [job for job in trace.jobs if job.submit_time_s <= (parameters.duration_s or math.inf)]
    node_count, cores_per_node = _get_cluster_size(trace, parameters)
    headroom = Policy(urgent_headroom_nodes=parameters.headroom_node_count).get_headroom(node_count)
    min_pilot_size, max_pilot_size = parameters.pilot_size_range or (
        math.ceil(fraction * node_count) for fraction in PILOT_SIZE_FRACTIONS
    )
    urgent_size = parameters.urgent_node_count or math.ceil(URGENT_SIZE_FRACTION * node_count)
    for name, size in (
        ("--pilot-nodes", max_pilot_size),
        ("--urgent-nodes", urgent_size),
        ("--headroom", headroom),
        ("--reservation", parameters.reserved_node_count),
        ("--group-size", parameters.group_size or 1),
    ):
        if size > node_count:
            raise InvalidInputError(f"{name}={size} exceeds the cluster's {node_count} nodes")

    if parameters.preemptible_percent > 100:
        raise InvalidInputError(f"--preemptible-percent={parameters.preemptible_percent} exceeds 100")
    sizes = [math.ceil(job.processor_count / cores_per_node) for job in trace_jobs]
    size_limit = node_count - headroom * parameters.headroom_limits_jobs - parameters.reserved_node_count
    durations_by_size: Counter[int] = Counter()
    for job, size in zip(trace_jobs, sizes, strict=True):
        durations_by_size[min(size, size_limit)] += math.ceil(_get_run_time(job))
    small_size = min(urgent_size, min_pilot_size)
    group_size = parameters.group_size or _select_group_size(durations_by_size, node_count, small_size)
    group_count, headroom_group_count = node_count // group_size, math.ceil(headroom / group_size)
    reserved_group_count = math.ceil(parameters.reserved_node_count / group_size)
    group_limit = group_count - headroom_group_count * parameters.headroom_limits_jobs - reserved_group_count
    if group_limit < 1:
        raise InvalidInputError(
            f"--headroom={headroom} and --reservation={parameters.reserved_node_count} leave none of the "
            f"{node_count} nodes to batch jobs"
        )

    def count_groups(size: int, limit: int = group_count) -> int:
        return min(_count_groups(size, group_size), limit)

    jobs = [
        BatchJob(job.submit_time_s, _get_run_time(job), job.walltime_s, count_groups(size, group_limit))
        for job, size in zip(trace_jobs, sizes, strict=True)
    ]
    generator = random.Random(f"preemptible {parameters.seed}")
    jobs = [
        job._replace(is_preemptible=100 * generator.random() < parameters.preemptible_percent) for job in jobs
    ]
    # No job arrives after `duration_s`, so a longer job must not extend the measured period.
    max_time_s = parameters.duration_s or math.inf
    duration_s = min(max_time_s, max(jobs[-1].submit_time_s, *(job.run_time_s for job in jobs)))
    run_times_s = list(map(_get_run_time, trace_jobs))
    exact_sizes = [job.processor_count / cores_per_node for job in trace_jobs]

    def compute_load(node_counts: Iterable[float], times_s: Iterable[float]) -> float:
        times_s = (min(time_s, max_time_s) for time_s in times_s)
        return math.fsum(map(operator.mul, node_counts, times_s)) / (node_count * duration_s)

    summary = TraceSummary(
        job_count=len(jobs),
        duration_s=duration_s,
        node_count=group_count * group_size,
        cores_per_node=cores_per_node,
        group_size=group_size,
        trace_load=compute_load(exact_sizes, (job.run_time_s for job in trace_jobs)),
        load_after_time_limits=compute_load(exact_sizes, run_times_s),
        load_after_node_rounding=compute_load(sizes, run_times_s),
        load_after_clipping=compute_load((min(size, size_limit) for size in sizes), run_times_s),
        batch_load=sum(job.node_count * min(job.run_time_s, max_time_s) for job in jobs)
        / (group_count * duration_s),
        skipped_line_count=trace.skipped_line_counts.total(),
        skipped_line_counts=dict(trace.skipped_line_counts),
        unlimited_job_count=sum(job.requested_time_s is None for job in trace_jobs),
        partial_node_job_count=sum(map(operator.ne, sizes, exact_sizes)),
        max_job_node_count=size_limit,
        clipped_job_count=sum(size > size_limit for size in sizes),
        timed_out_job_count=sum(job.run_time_s > job.walltime_s for job in trace_jobs),
        rounding_fraction=_compute_rounding_fraction(durations_by_size, group_size),
    )
    return Scenario(
        parameters,
        summary,
        group_count,
        headroom_group_count,
        reserved_group_count,
        jobs,
        (count_groups(min_pilot_size, group_limit), count_groups(max_pilot_size, group_limit)),
        count_groups(urgent_size),
        _draw_urgent_times(parameters, duration_s),
    )


def _get_run_time(job: TraceJob) -> float:
    return min(job.run_time_s, job.walltime_s)


def _get_cluster_size(trace: Trace, parameters: Parameters) -> tuple[int, float]:
    """Return the number of nodes, and the number of the trace's processors in one node."""
    cores_per_node, node_count = parameters.cores_per_node, parameters.node_count or trace.node_count
    largest_count = max(job.processor_count for job in trace.jobs)
    if cores_per_node is None and trace.node_count and trace.processor_count:
        if trace.processor_count < trace.node_count:
            raise InvalidInputError(
                f"the trace's header has MaxProcs={trace.processor_count}, less than "
                f"MaxNodes={trace.node_count}; correct it, or set --cores-per-node"
            )
        cores_per_node = trace.processor_count / trace.node_count
    elif cores_per_node is None and trace.processor_count:
        raise InvalidInputError(
            f"the trace's header has MaxProcs={trace.processor_count} but no MaxNodes; "
            "set --cores-per-node (1 if the trace counts nodes)"
        )
    elif cores_per_node is None and node_count and largest_count > 2 * node_count:
        raise InvalidInputError(
            f"the largest job has {largest_count} processors and the cluster has {node_count} nodes, so the "
            "trace may count cores; set --cores-per-node (1 clips the jobs to the cluster's size)"
        )
    cores_per_node = cores_per_node or 1.0
    if node_count is None and trace.processor_count:
        node_count = math.ceil(trace.processor_count / cores_per_node)
    if node_count is None:
        raise InvalidInputError(
            f"the trace has no MaxNodes header; set --nodes (its largest job has {largest_count} processors)"
        )
    if node_count > MAX_NODE_COUNT:
        raise InvalidInputError(f"--nodes={node_count} exceeds the limit of {MAX_NODE_COUNT}")
    return node_count, cores_per_node


def _count_groups(size: int, group_size: int) -> int:
    return max(1, round(size / group_size))


def _compute_rounding_fraction(durations_by_size: Counter[int], group_size: int) -> float:
    error_node_s = sum(
        abs(_count_groups(size, group_size) * group_size - size) * duration_s
        for size, duration_s in durations_by_size.items()
    )
    return error_node_s / max(1, sum(size * duration_s for size, duration_s in durations_by_size.items()))


def _select_group_size(durations_by_size: Counter[int], node_count: int, max_group_size: int) -> int:
    group_size = 1
    while (
        2 * group_size <= min(max_group_size, node_count // MIN_SIMULATED_NODE_COUNT)
        and _compute_rounding_fraction(durations_by_size, 2 * group_size) <= MAX_ROUNDING_FRACTION
    ):
        group_size *= 2
    return group_size


def _draw_urgent_times(parameters: Parameters, duration_s: float) -> list[float]:
    generator = random.Random(f"{parameters.seed}/urgent")
    request_count = round(parameters.urgent_requests_per_day * duration_s / DAY_S)
    return sorted(generator.uniform(0, duration_s) for _ in range(request_count))
