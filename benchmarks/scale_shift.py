"""Storms and shifts on a very large cluster with busy pilots, waiting jobs and loans, checked by the gate.

Each line of --phases is one phase. The next line is read when it is needed, so lines can be appended while
the benchmark runs. By default it starts a cluster of model agents on this machine; with --config it uses one
on separate machines, as scale.py does.

    idle SECONDS
    storm COUNT NODES real|model INTERVAL_S
    shift REQUESTS_PER_SECOND SECONDS SHARE_ON_REAL_AGENTS
    end
"""

import argparse
import contextlib
import functools
import gc
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from command_line import create_parser, parse_count, run_main
from evidence_stream import check_remote_attempts, run_collector, wait_for_last_records
from node_host import ProcessGroup
from scale import Site, add_site_options, check_remote_options, open_site, summarize_times
from scale_requests import SENDER_START_S, Request, create_calls, create_shift, create_storm, send_requests
from scale_run import read_leader_metrics, wait_for_nodes
from scale_workload import ScaleWorkload

from nodelease import Client
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError, NotFoundError
from nodelease.verify.checker import check_gate
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import compute_percentile, measure_start_latency

PHASE_TIMEOUT_S = 600.0
REQUERIED_CALL_COUNT = 500  # The latest ones, which the scheduler's history still has.
TIMELINE_SAMPLE_COUNT = 21
EVIDENCE_DELAY_S = 3.0  # Until the collector has the other machines' records.
LARGE_REQUEST_NODE_COUNT = 300


class Phase(NamedTuple):
    figures: dict[str, Any]
    calls_by_agent_kind: dict[str, list[UrgentCall]]


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("--phases", type=Path, required=True, help="a file with one phase on each line")
    parser.add_argument("--nodes", type=parse_count, default=2000, help="of the whole cluster")
    parser.add_argument("--pilots", type=parse_count, default=10, help="pilots, of uneven size")
    parser.add_argument("--jobs", type=parse_count, default=1000, help="waiting jobs")
    parser.add_argument("--task-duration", type=parse_count, default=400, help="mean seconds")
    parser.add_argument("--job-duration", type=parse_count, default=150, help="seconds of a long job")
    parser.add_argument("--deadline", type=parse_count, default=60, help="seconds until an answer is due")
    parser.add_argument("--calls", type=Path, help="a file for each request's send time and latency")
    add_site_options(parser, agents_per_process=1000)
    options = parser.parse_args()
    check_remote_options(parser, options)
    options.fault_duration = 0.0
    return options


def read_phases(path: Path) -> Iterator[str]:
    with path.open() as phases_file:
        while (line := phases_file.readline().strip()) != "end":
            if line:
                yield line
            else:
                time.sleep(0.5)


def create_requests(line: str, node_count: int) -> tuple[list[Request], float]:
    """Return the requests of a phase, and its least duration."""
    with contextlib.suppress(ValueError):
        match line.split():
            case ["idle", duration]:
                return [], float(duration)
            case ["storm", count, nodes, "real" | "model" as agent_kind, interval]:
                requests = create_storm(int(count), int(nodes), agent_kind, float(interval))
                return requests, int(count) * float(interval)
            case ["shift", rate, duration, real_share]:
                large_count = min(LARGE_REQUEST_NODE_COUNT, node_count // 10)
                requests = list(create_shift(float(rate), float(duration), large_count, float(real_share)))
                return requests, float(duration)
    raise InvalidInputError(f"{line=} is not a phase; --help lists the forms")


def run_phase(line: str, workload: ScaleWorkload, site: Site, options: argparse.Namespace) -> Phase:
    """Print the figures that need no evidence."""
    requests, duration_s = create_requests(line, options.nodes)
    history, client = workload.history, workload.client
    arguments = create_calls(workload, requests, options.deadline)
    term, before = client.get_status().term, read_leader_metrics(site.config_path)
    started_at_s, start_time = read_clock_s(), time.time()
    calls, _ = send_requests(site.config_path, arguments, started_at_s + SENDER_START_S)
    time.sleep(max((calls[0].sent_at_s if calls else started_at_s) + duration_s - read_clock_s(), 0.0))
    history.urgent_calls += calls
    status, after = client.get_status(), read_leader_metrics(site.config_path)
    loan_counts = [count for time_s, count in workload.loan_counts if time_s > started_at_s] or [0]
    figures: dict[str, Any] = {
        "phase": line,
        "start_time": round(start_time, 1),
        "end_time": round(time.time(), 1),
        "has_failover": status.term != term,
        "leader_cpu_s": round(after["process_cpu_seconds_total"] - before["process_cpu_seconds_total"], 2),
        "leader_mib": round(after["process_resident_memory_bytes"] / 2**20),
        "store_usage_ratio": round(after["nodelease_store_usage_ratio"], 4),
        "running_task_count": status.task_counts.get("running", 0),
        "waiting_job_count": status.job_counts.get("queued", 0),
        "median_loaned_node_count": compute_percentile(loan_counts, 0.5),
        "request_count": len(calls),
        "requested_node_count": sum(call.node_count for call in calls),
        "reclaimed_node_count": sum(sum(call.reclaimed_node_counts.values()) for call in calls),
        "ungranted_count": sum(call.status != "granted" for call in calls),
    }
    if calls:
        figures["answer_s"] = summarize_times([call.answered_at_s - call.sent_at_s for call in calls])
    if granted_calls := [call for call in calls if call.status == "granted"]:
        timelines = []
        for call in granted_calls[-TIMELINE_SAMPLE_COUNT:]:
            with contextlib.suppress(NotFoundError):  # Later requests have replaced it in the history.
                timelines.append(client.get_urgent(call.id).timeline)
        figures["median_steps_s"] = {
            step: round(compute_percentile([t[step] for t in timelines if step in t], 0.5), 3)
            for step in next(iter(timelines), {})
        }
    print(json.dumps(figures), flush=True)
    calls_by_agent_kind: dict[str, list[UrgentCall]] = {}
    for request, call in zip(requests, calls, strict=True):
        calls_by_agent_kind.setdefault(request.agent_kind, []).append(call)
    return Phase(figures, calls_by_agent_kind)


def print_latencies(phases: list[Phase], workload: ScaleWorkload, calls_path: Path | None) -> None:
    rows, offset_s = [], time.time() - read_clock_s()
    for phase in phases:
        for agent_kind, calls in phase.calls_by_agent_kind.items():
            latencies_s = [measure_start_latency(workload.evidence, call) for call in calls]
            title = f"{phase.figures['phase']}: {len(calls)} on {agent_kind} agents"
            print(f"{title}: {summarize_times(latencies_s)}", flush=True)
            rows += (
                f"{call.id},{agent_kind},{call.node_count},{call.sent_at_s + offset_s:.3f},{latency_s:.4f}\n"
                for call, latency_s in zip(calls, latencies_s, strict=True)
            )
    if calls_path is not None:
        calls_path.write_text("".join(["id,agents,node_count,send_time,start_latency_s\n", *rows]))


def run_benchmark(site: Site, options: argparse.Namespace, stack: contextlib.ExitStack) -> bool:
    """Return whether the gate passed and every request was granted."""
    with Client(site.config_path, timeout_s=PHASE_TIMEOUT_S) as client:
        connect_s = wait_for_nodes(client, options.nodes)
        real_nodes = [node.name for node in client.list_nodes() if node.labels.get("agent") == "real"]
    print(f"{options.nodes} nodes, {len(real_nodes)} real, connected in {connect_s:.0f} s", flush=True)
    workload = stack.enter_context(ScaleWorkload(options, site.config_path, site.evidence_directory))
    if options.collector:
        collector = functools.partial(run_collector, options.collector, site.evidence_directory)
        stack.callback(ProcessGroup({"collector": collector}, "spawn").close)
    started_at_s = read_clock_s()
    workload.start_load(real_nodes, PHASE_TIMEOUT_S)
    print(f"all pilots are busy after {read_clock_s() - started_at_s:.0f} s", flush=True)
    phases = []
    for line in read_phases(options.phases):
        phases.append(run_phase(line, workload, site, options))
        workload.evidence.read_new_records()
    time.sleep(EVIDENCE_DELAY_S)
    workload.evidence.read_new_records()
    print_latencies(phases, workload, options.calls)  # They count only if the gate passes, minutes later.
    calls, term = workload.history.urgent_calls, workload.client.get_status().term
    workload.collect_results(calls[-REQUERIED_CALL_COUNT:], PHASE_TIMEOUT_S)
    wait_for_last_records(site.evidence_directory)
    print(f"all tasks have ended; has_failover={workload.client.get_status().term != term}", flush=True)
    workload.evidence.read_new_records()
    workload.add_loans_to_history()
    verdict = check_gate(workload.evidence, workload.history)
    if options.collector:
        verdict.violations.extend(check_remote_attempts(workload.evidence))
    print(f"gate: {verdict.format_summary()}")
    return verdict.is_passed and all(call.status == "granted" for call in calls)


def main() -> bool:
    options = parse_options()
    gc.disable()  # The history only grows.
    with contextlib.ExitStack() as stack:
        return run_benchmark(stack.enter_context(open_site(options)), options, stack)


if __name__ == "__main__":
    run_main(main)
