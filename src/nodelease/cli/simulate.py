"""`nodelease simulate`."""

import importlib.util
import math
import re
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from nodelease.cli.common import is_json_output, print_result, print_table
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError
from nodelease.simulation.replay.results import HOUR_S, POLICY_TITLES, USAGE_TITLES, PolicyResult, Report
from nodelease.simulation.replay.runner import compare_policies
from nodelease.simulation.replay.scenario import DAY_S, Parameters, TraceSummary, create_scenario
from nodelease.simulation.replay.swf import read_trace

app = typer.Typer()

_DEFAULTS = Parameters()
_MIN_DURATION_S = 1.0
_FIRST_PROGRESS_DELAY_S = 3.0
_PROGRESS_INTERVAL_S = 15.0
_LONG_REPLAY_S = 600.0


def _declare_option(metavar: str, description: str, minimum: int | None = None, **options: Any) -> Any:
    return typer.Option(metavar=metavar, help=description, min=minimum, **options)


@app.command()
def simulate_trace(
    trace: Annotated[Path, typer.Argument(help="A Standard Workload Format file, plain or gzip.")],
    nodes: Annotated[
        int | None, _declare_option("N", "The cluster's size. Default: the header's.", 1)
    ] = None,
    cores_per_node: Annotated[
        float | None,
        _declare_option("N", "The trace's processors in a node. Default: the header's, or 1.", 1),
    ] = None,
    duration: Annotated[
        str | None, _declare_option("T", "Replay only the jobs submitted in this time, such as 30d.")
    ] = None,
    group_size: Annotated[
        int | None,
        _declare_option("K", "Nodes that one simulated node stands for. Default: up to 1% of rounding.", 1),
    ] = None,
    pilots: Annotated[
        int, _declare_option("N", "Pilots that are queued or running at any time.", 0, max=1000)
    ] = _DEFAULTS.pilot_count,
    pilot_nodes: Annotated[
        str | None, _declare_option("MIN-MAX", "A pilot's size. Default: 2.5% to 15% of the cluster.")
    ] = None,
    pilot_walltime: Annotated[str, _declare_option("T", "A pilot's walltime.")] = "12h",
    pilot_growth: Annotated[
        float, _declare_option("FACTOR", "A pilot's max_nodes over its size.", 1)
    ] = _DEFAULTS.pilot_growth_factor,
    slots: Annotated[
        int, _declare_option("N", "Tasks that a node runs.", 1, max=1024)
    ] = _DEFAULTS.slot_count,
    task_duration: Annotated[str, _declare_option("T", "The duration of a task.")] = "2m",
    urgent_per_day: Annotated[
        float, _declare_option("N", "Urgent requests a day.", 0, max=1000)
    ] = _DEFAULTS.urgent_requests_per_day,
    urgent_nodes: Annotated[
        int | None, _declare_option("N", "An urgent request's size. Default: 7.5% of the cluster.", 1)
    ] = None,
    urgent_deadline: Annotated[str, _declare_option("T", "An urgent request's deadline.")] = "2m",
    urgent_walltime: Annotated[str, _declare_option("T", "How long it keeps its nodes.")] = "20m",
    headroom: Annotated[
        int | None, _declare_option("N", "policy.urgent_headroom_nodes. Default: 10% of the cluster.", 0)
    ] = None,
    headroom_limits_jobs: Annotated[
        bool, typer.Option(help="policy.headroom_limits_jobs: batch jobs leave the headroom too.")
    ] = _DEFAULTS.headroom_limits_jobs,
    reservation: Annotated[
        int, _declare_option("N", "Nodes reserved for the urgent requests during the whole replay.", 0)
    ] = _DEFAULTS.reserved_node_count,
    preemptible_percent: Annotated[
        int, _declare_option("N", "This share of the jobs is preemptible.", 0)
    ] = _DEFAULTS.preemptible_percent,
    seed: Annotated[
        int, _declare_option("N", "The seed of the pilots and urgent requests.")
    ] = _DEFAULTS.seed,
    output_directory: Annotated[
        Path | None, _declare_option("DIR", "Write report.json and the plots here. Needs nodelease\\[plot].")
    ] = None,
) -> None:
    """Replay a workload trace with pilots and urgent requests on virtual time, under three policies."""
    for name, value in (
        ("--cores-per-node", cores_per_node),
        ("--pilot-growth", pilot_growth),
        ("--urgent-per-day", urgent_per_day),
    ):
        if value is not None and not math.isfinite(value):
            raise InvalidInputError(f"{name}={value} is not a finite number")
    parameters = Parameters(
        node_count=nodes,
        cores_per_node=cores_per_node,
        group_size=group_size,
        duration_s=None if duration is None else _parse_positive_duration("--duration", duration),
        pilot_count=pilots,
        pilot_size_range=None if pilot_nodes is None else _parse_size_range("--pilot-nodes", pilot_nodes),
        pilot_walltime_s=_parse_positive_duration("--pilot-walltime", pilot_walltime),
        pilot_growth_factor=pilot_growth,
        slot_count=slots,
        task_duration_s=_parse_positive_duration("--task-duration", task_duration),
        urgent_requests_per_day=urgent_per_day,
        urgent_node_count=urgent_nodes,
        urgent_deadline_s=_parse_positive_duration("--urgent-deadline", urgent_deadline),
        urgent_walltime_s=_parse_positive_duration("--urgent-walltime", urgent_walltime),
        headroom_node_count=headroom,
        headroom_limits_jobs=headroom_limits_jobs,
        reserved_node_count=reservation,
        preemptible_percent=preemptible_percent,
        seed=seed,
    )
    scenario = create_scenario(read_trace(trace.expanduser()), parameters)
    if output_directory is not None:
        output_directory = output_directory.expanduser()
        _prepare_output(output_directory)
    if not is_json_output():
        _print_trace_summary(scenario.summary)
    report = compare_policies(scenario, _create_progress_printer(scenario.summary.job_count))
    if output_directory is not None:
        from nodelease.simulation.replay.plots import save_plots

        (output_directory / "report.json").write_bytes(msgspec.json.encode(report))
        save_plots(report, output_directory)
    print_result(report, lambda: _print_report(report))


def _parse_positive_duration(parameter: str, text: str) -> float:
    duration_s = parse_duration(parameter, text)
    if duration_s < _MIN_DURATION_S:
        raise InvalidInputError(f"{parameter}={text!r} is less than {_MIN_DURATION_S:g} s")
    return duration_s


def _parse_size_range(parameter: str, text: str) -> tuple[int, int]:
    if match := re.fullmatch(r"\s*(\d{1,9})\s*(?:-\s*(\d{1,9})\s*)?", text):
        minimum, maximum = int(match[1]), int(match[2] or match[1])
        if 1 <= minimum <= maximum:
            return minimum, maximum
    raise InvalidInputError(f"{parameter}={text!r} is not a size or an ascending range; write 300 or 100-600")


def _prepare_output(output_directory: Path) -> None:
    """Fail before the replay, which takes minutes, and not after it."""
    if importlib.util.find_spec("matplotlib") is None:
        raise InvalidInputError("--output-directory needs matplotlib; run `pip install 'nodelease[plot]'`")
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        (output_directory / "report.json").touch()
    except OSError as error:
        raise InvalidInputError(f"--output-directory={output_directory}: {error.strerror}") from None


def _create_progress_printer(job_count: int) -> Callable[[int], None]:
    start_s = time.monotonic()
    next_print_s = start_s + _FIRST_PROGRESS_DELAY_S

    def print_progress(started_count: int) -> None:
        nonlocal next_print_s
        if (now_s := time.monotonic()) < next_print_s:
            return
        next_print_s = now_s + _PROGRESS_INTERVAL_S
        text = f"{started_count:,} of {job_count:,} jobs have started"
        if started_count:
            remaining_s = (now_s - start_s) * (job_count - started_count) / started_count
            text += f"; about {math.ceil(remaining_s / 60)} min remain"
            if remaining_s > _LONG_REPLAY_S:
                text += " (a shorter --duration or a larger --group-size is faster)"
        print(text, file=sys.stderr, flush=True)

    return print_progress


def _print_trace_summary(trace: TraceSummary) -> None:
    """State the load of the trace, and each change that the replay makes to it."""
    print(
        f"{trace.job_count:,} jobs over {trace.duration_s / DAY_S:.1f} days on {trace.node_count:,} nodes "
        f"(cores per node: {trace.cores_per_node:g})."
    )
    for cause, count in trace.skipped_line_counts.items():
        print(f"Lines skipped for {cause}: {count:,}.")
    if trace.unlimited_job_count:
        print(
            f"Jobs without a requested time, which get their run time as one: {trace.unlimited_job_count:,}."
        )
    print(f"Load of the batch jobs:\n{trace.trace_load:8.1%} as the trace states it")
    for count, load, change in (
        (trace.timed_out_job_count, trace.load_after_time_limits, "ending jobs at their requested time"),
        (
            trace.partial_node_job_count,
            trace.load_after_node_rounding,
            "rounding jobs up to whole nodes, which two jobs never share",
        ),
        (
            trace.clipped_job_count,
            trace.load_after_clipping,
            f"clipping jobs to the {trace.max_job_node_count:,} nodes that a job can get",
        ),
    ):
        if count:
            print(f"{load:8.1%} after {change} ({count:,} of them)")
    if trace.group_size > 1:
        print(f"{trace.batch_load:8.1%} after rounding to groups of {trace.group_size} nodes (--group-size)")
    if trace.batch_load > 1:
        print("That is more than the cluster can run; check --nodes and --cores-per-node.")
    print(flush=True)


def _print_report(report: Report) -> None:
    columns = [_format_result(result, report.parameters) for result in report.policies]
    print_table(
        ["", *(POLICY_TITLES[result.policy] for result in report.policies)],
        ([name, *(column[name] for column in columns)] for name in columns[0]),
    )
    if report.parameters.pilot_count:
        print("\nUtilization includes pilots that always have a backlog; --pilots 0 leaves them out.")


def _format_result(result: PolicyResult, parameters: Parameters) -> dict[str, str]:
    waits_s, has_reservation = result.batch_wait_percentiles_s, parameters.reserved_node_count > 0
    preemptions = {
        "jobs preempted": f"{result.preemption_count:,}",
        "  their repeated work, node-hours": f"{result.preempted_node_hours:,.0f}",
    }
    return {
        "utilization": f"{result.utilization:.1%}",
        **{f"  {title}": f"{result.usage[usage]:.1%}" for usage, title in USAGE_TITLES.items()},
        "batch wait, mean": f"{result.mean_batch_wait_s / HOUR_S:.2f} h",
        "batch wait, median": f"{waits_s[50] / HOUR_S:.2f} h",
        "batch wait, p95": f"{waits_s[95] / HOUR_S:.2f} h",
        "batch wait, maximum": f"{waits_s[100] / HOUR_S:.2f} h",
        "urgent requests refused": f"{result.urgent_refusal_count:,} of {result.urgent_request_count:,}",
        **({"  inside the reservation": f"{result.reserved_refusal_count:,}"} if has_reservation else {}),
        "urgent start delay, maximum": f"{result.max_urgent_start_delay_s:.0f} s",
        "waste for urgent requests, node-hours": f"{result.urgent_waste_node_hours:,.1f}",
        "all killed tasks, node-hours": f"{result.killed_task_node_hours:,.1f}",
        "pilots killed": f"{result.killed_pilot_count:,}",
        "  their run until then, node-hours": f"{result.killed_pilot_node_hours:,.0f}",
        **(preemptions if parameters.preemptible_percent else {}),
    }
