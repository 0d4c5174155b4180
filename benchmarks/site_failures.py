"""The three failures of a whole site, on real agents on separate machines, checked by the gate.

    storm         --count requests, each when the pilots are busy again
    paused pilots the pilots of this machine's service host are stopped while a request takes their nodes
    offer race    a request arrives while the nodes of the one before are offered to pilots
    faults        requests for --fault-duration, while you cut the power of head machines or cut nodes off

README.md describes the set-up.
"""

import argparse
import contextlib
import functools
import gc
import json
import math
import os
import random
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from c_programs import use_static_probe
from command_line import create_parser, parse_count, run_main
from evidence_stream import check_remote_attempts, run_collector, wait_for_last_records
from figures import format_distribution
from node_host import ProcessGroup
from scale import THREAD_SWITCH_INTERVAL_S, add_remote_options, check_remote_options
from scale_run import HOLD_S, PHASE_TIMEOUT_S, ScaleRun, wait_for_nodes
from site_breakdown import write_requests

from nodelease import Client
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.host_lists import expand_host_list
from nodelease.verify.checker import check_gate
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import measure_regrowth, measure_start_latency
from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import Workload

WAKE_UP_S = 5.0  # The command keeps the nodes this long after their former pilots have continued.
MAX_RACE_DELAY_S = 0.3


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("--nodes", type=parse_count, default=4000, help="of the whole cluster")
    parser.add_argument("--pilots", type=parse_count, default=30, help="pilots, of uneven size")
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="nodes of each request")
    parser.add_argument("--count", type=parse_count, default=300, help="requests of the storm")
    parser.add_argument("--race-count", type=parse_count, default=50, help="requests of the offer race")
    parser.add_argument("--deadline", type=parse_count, default=120, help="seconds until an answer is due")
    parser.add_argument("--task-duration", type=parse_count, default=120, help="seconds")
    parser.add_argument("--pause-duration", type=parse_count, default=40, help="seconds")
    parser.add_argument("--fault-duration", type=parse_count, default=120, help="seconds")
    parser.add_argument("--interrupted-nodes", help="those that you will cut off")
    parser.add_argument(
        "--service-directory", type=Path, required=True, help="--run-directory of this machine's service host"
    )
    parser.add_argument("--requests", type=Path, help="a file of the storm for site_breakdown.py")
    add_remote_options(parser)
    options = parser.parse_args(namespace=argparse.Namespace(request_agents="real"))
    check_remote_options(parser, options)
    if options.config is None:
        parser.error("--config is required")
    return options


@contextlib.contextmanager
def pause_processes(pids: list[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):  # Its service host has ended it.
                os.kill(pid, signal.SIGCONT)


def request_nodes_of_paused_pilots(workload: Workload, options: argparse.Namespace) -> UrgentCall:
    """The other pilots' minimums leave the request no other nodes."""
    client = workload.client
    records = json.loads((options.service_directory / "pilots.json").read_bytes())
    pids = {record["name"]: record["pid"] for record in records}
    others = [pilot for pilot in client.list_pilots() if pilot.name not in pids]
    for pilot in others:
        client.resize_pilot(pilot.name, min_nodes=pilot.spec.nodes)
    with pause_processes(list(pids.values())):
        resume_at_s = read_clock_s() + options.pause_duration
        call = workload.request_urgent(
            options.request_nodes, deadline_s=options.deadline, duration_s=options.pause_duration + WAKE_UP_S
        )
        time.sleep(max(resume_at_s - read_clock_s(), 0.0))
    print(f"paused pilots: {len(pids)}; the request took {call.reclaimed_node_counts}", flush=True)
    if not call.reclaimed_node_counts:
        raise NodeleaseError(f"{call.id} is {call.status}, and took no node of {list(pids)}: {call.reason}")
    client.wait_for_urgent(call.id, timeout_s=PHASE_TIMEOUT_S)
    for pilot in others:
        client.resize_pilot(pilot.name, min_nodes=0)
    return call


def race_offers(workload: Workload, options: argparse.Namespace) -> list[UrgentCall]:
    calls, releases = [], []
    for _ in range(options.race_count):
        call = workload.request_urgent(options.request_nodes, deadline_s=options.deadline, duration_s=60.0)
        calls.append(call)
        time.sleep(HOLD_S)
        releases.append(start_thread(functools.partial(workload.client.release_urgent, call.id)))
        time.sleep(random.uniform(0.0, MAX_RACE_DELAY_S))
    for release in releases:
        release.result()
    counts = sorted(call.node_count - sum(call.reclaimed_node_counts.values()) for call in calls[1:])
    print(f"offer race: the requests got {counts} nodes before a pilot had accepted them", flush=True)
    return calls


def run_phases(workload: Workload, options: argparse.Namespace) -> dict[str, list[UrgentCall]]:
    run, calls = ScaleRun(options.config, workload, options), {}
    with run.measure_phase("filling all slots"):
        run.fill_cluster()
    with run.measure_phase("storm"):
        calls["storm"] = run.send_requests()
    if options.requests:
        write_requests(workload, calls["storm"], options.requests)
    with run.measure_phase("paused pilots"):
        calls["paused pilots"] = [request_nodes_of_paused_pilots(workload, options)]
        workload.wait_until_busy(PHASE_TIMEOUT_S)
    with run.measure_phase("offer race"):
        calls["offer race"] = race_offers(workload, options)
    host_list = options.interrupted_nodes
    with workload.record_interruption(expand_host_list("interrupted_nodes", host_list) if host_list else []):
        calls["faults"] = run.send_requests_under_faults(options.fault_duration)
    return calls


def print_figures(workload: Workload, calls_by_phase: dict[str, list[UrgentCall]]) -> None:
    evidence = workload.evidence
    for phase, calls in calls_by_phase.items():
        granted_count = sum(call.status == "granted" for call in calls)
        latencies_s = [measure_start_latency(evidence, call) for call in calls]
        print(f"{phase}: granted {granted_count} of {len(calls)}")
        print(f"{phase}: answer {format_distribution([c.answered_at_s - c.sent_at_s for c in calls])}")
        print(f"{phase}: start {format_distribution(latencies_s)}; {latencies_s.count(math.inf)} incomplete")
    print(
        f"regrowth: {format_distribution([measure_regrowth(evidence, c) for c in calls_by_phase['storm']])}"
    )
    timelines = [workload.client.get_urgent(call.id).timeline for call in calls_by_phase["storm"]]
    for step in timelines[0]:
        print(f"storm: until {step} {format_distribution([t.get(step, math.inf) for t in timelines])}")


def main() -> bool:
    """Return whether the gate passed and every request was granted."""
    options = parse_options()
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    gc.disable()  # The history only grows, and a collection would count as a request's latency.
    with Client(options.config, timeout_s=PHASE_TIMEOUT_S) as client:
        wait_for_nodes(client, options.nodes)
    duration_s, directory = options.task_duration, options.evidence_directory
    collector = functools.partial(run_collector, options.collector, directory)
    with (
        Workload(options.config, directory, task_duration_s=duration_s, estimate_s=duration_s) as workload,
        contextlib.closing(ProcessGroup({"collector": collector}, "spawn")),
    ):
        use_static_probe(workload.evidence)
        calls_by_phase = run_phases(workload, options)
        workload.collect_results(workload.history.urgent_calls, PHASE_TIMEOUT_S)
        wait_for_last_records(directory)
        verdict = check_gate(workload.evidence, workload.history)
        verdict.violations.extend(check_remote_attempts(workload.evidence))
        print(f"gate: {verdict.format_summary()}", flush=True)
        if verdict.is_passed:
            print_figures(workload, calls_by_phase)
        return verdict.is_passed and all(call.status == "granted" for call in workload.history.urgent_calls)


if __name__ == "__main__":
    run_main(main)
