"""Urgent requests on a large cluster under full task load, with the leader's CPU time and memory.

By default it starts a store, three schedulers, real pilots and model agents on this machine. With --config it
uses a cluster on separate machines, whose nodes node_host.py runs. README.md describes both.
"""

import argparse
import contextlib
import functools
import gc
import ipaddress
import itertools
import math
import os
import signal
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from c_programs import use_static_probe
from command_line import create_parser, parse_count, run_main
from evidence_stream import check_remote_attempts, run_collector, wait_for_last_records
from node_host import ProcessGroup, create_model_targets
from scale_run import PHASE_TIMEOUT_S, ScaleRun, wait_for_nodes
from site_breakdown import write_requests

from nodelease import Client
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.host_lists import expand_host_list
from nodelease.verify.checker import check_gate
from nodelease.verify.evidence import Evidence
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import compute_percentile, measure_regrowth, measure_start_latency
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import Workload

REQUEST_PHASE = "requests with regrowth"
HOST_COUNT = 4000  # Of the local cluster's subnet, after those of its daemons.
THREAD_SWITCH_INTERVAL_S = 0.0005  # A request must not wait for the threads that feed the pilots.


class Site(NamedTuple):
    config_path: Path
    evidence_directory: Path
    inject_faults: Callable[[], None]


def add_site_options(parser: argparse.ArgumentParser, agents_per_process: int) -> None:
    local = parser.add_argument_group("on this machine")
    local.add_argument("--slots", type=parse_count, default=7, help="tasks on each node")
    local.add_argument(
        "--agents-per-process", type=parse_count, default=agents_per_process, help="each has 5 descriptors"
    )
    local.add_argument("--gateways", type=int, help="gateway processes of each scheduler, if not automatic")
    add_remote_options(parser)


def add_remote_options(parser: argparse.ArgumentParser) -> None:
    remote = parser.add_argument_group("on separate machines")
    remote.add_argument("--config", type=Path, help="client.toml, with the admin token")
    remote.add_argument("--collector", metavar="HOST:PORT", help="where this process receives the evidence")
    remote.add_argument("--evidence-directory", type=Path, help="a new directory, the same on all machines")


def check_remote_options(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    if len({value is None for value in (options.config, options.collector, options.evidence_directory)}) > 1:
        parser.error("give all or none of --config, --collector and --evidence-directory")


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=4000, help="of the whole cluster")
    parser.add_argument("--pilots", type=parse_count, default=100, help="pilots, of uneven size")
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="nodes of each request")
    parser.add_argument("--request-agents", choices=("model", "real"), default="model", help="their kind")
    parser.add_argument("--count", type=parse_count, default=300, help="requests before the faults")
    parser.add_argument("--deadline", type=float, default=60.0, help="seconds until an answer is due")
    parser.add_argument("--task-duration", type=float, default=120.0, help="seconds")
    parser.add_argument("--steady-duration", type=float, default=20.0, help="seconds without requests")
    parser.add_argument("--fault-duration", type=float, default=60.0, help="seconds of requests under faults")
    add_site_options(parser, agents_per_process=250)
    parser.add_argument("--interrupted-nodes", help="on separate machines: those that you kill or cut off")
    parser.add_argument("--static", action="store_true", help="as in storm.py; only for real agents")
    parser.add_argument(
        "--requests", type=Path, help="a file for site_breakdown.py; valid if the gate passes"
    )
    options = parser.parse_args()
    for name, value in vars(options).items():
        if type(value) in (int, float) and (
            value < 0 or (value == 0 and name not in ("fault_duration", "gateways"))
        ):
            parser.error(f"--{name.replace('_', '-')}={value} is too small")
    if options.request_nodes >= options.nodes:
        parser.error(f"--request-nodes={options.request_nodes} is not less than --nodes={options.nodes}")
    check_remote_options(parser, options)
    if options.request_agents == "real" and options.config is None:
        parser.error("--request-agents=real needs --config; storm.py runs real agents on this machine")
    return options


def assign_addresses(cluster: LocalCluster, names: list[str]) -> dict[str, str]:
    """With port 0, 10,000 listeners can exhaust the ephemeral ports."""
    last_daemon = cluster.read_topology().list_daemons()[-1]
    first_host = ipaddress.IPv4Address(last_daemon.host) + 1
    return {
        name: f"{first_host + index % HOST_COUNT}:{last_daemon.port + index // HOST_COUNT}"
        for index, name in enumerate(names)
    }


def inject_local_faults(cluster: LocalCluster, duration_s: float) -> None:
    """Kill the leader, then all replicas, then the largest pilot. Killed replicas restart at once."""
    for is_victim in (
        lambda process: process.role == "scheduler" and process.is_leader,
        lambda process: process.role == "scheduler",
        lambda process: process.name == "pilot001",
    ):
        victims = list(filter(is_victim, cluster.list_processes()))
        print(f"  killing {', '.join(process.name for process in victims)}", flush=True)
        for process in victims:
            os.kill(process.pid, signal.SIGKILL)
        time.sleep(1.0)
        cluster.start_processes(process.name for process in victims if process.role == "scheduler")
        time.sleep(duration_s / 3)


@contextlib.contextmanager
def start_local_site(options: argparse.Namespace) -> Iterator[Site]:
    names = [f"model{index:05}" for index in range(options.nodes - 1)]  # A local cluster has one real agent.
    gateway = None if options.gateways is None else {"process_count": options.gateways}
    settings: dict[str, Any] = {"external_agent_names": names, "gateway": gateway}
    with start_temporary_cluster(1, options.slots, **settings) as (cluster, directory):
        addresses = assign_addresses(cluster, names)
        targets = create_model_targets(
            cluster.site_config_path, addresses, options.slots, directory, options.agents_per_process
        )
        with contextlib.closing(ProcessGroup(targets, "spawn")):
            inject_faults = functools.partial(inject_local_faults, cluster, options.fault_duration)
            yield Site(cluster.client_config_path, directory, inject_faults)


def open_site(options: argparse.Namespace) -> contextlib.AbstractContextManager[Site]:
    """Use the cluster of `--config`, or start one on this machine."""
    if options.config is None:
        return start_local_site(options)
    return contextlib.nullcontext(Site(options.config, options.evidence_directory, lambda: None))


def summarize_times(values_s: list[float]) -> dict[str, float]:
    fractions = {"p50": 0.5, "p99": 0.99, "max": 1.0}
    return {name: round(compute_percentile(values_s, fraction), 3) for name, fraction in fractions.items()}


def list_lost_ownerships(evidence: Evidence, excluded_nodes: list[str]) -> list[str]:
    """Return a node for each ownership whose tasks were killed, as by an expired lease, for no command."""
    lost_nodes = []
    for node in evidence.executions_by_node.keys() - excluded_nodes:
        executions = evidence.executions_by_node[node]
        ownerships = [list(group) for _, group in itertools.groupby(executions, lambda e: e.epoch)]
        for attempts, successors in itertools.zip_longest(ownerships, ownerships[1:], fillvalue=[]):
            is_killed = any(attempt.is_task and attempt.ended_at_s is None for attempt in attempts)
            if is_killed and all(successor.is_task for successor in successors):
                lost_nodes.append(node)
    return lost_nodes


def summarize_run(
    run: ScaleRun, calls: list[UrgentCall], fault_calls: list[UrgentCall], interrupted_nodes: list[str]
) -> dict[str, Any]:
    evidence = run.workload.evidence
    timelines = [run.workload.client.get_urgent(call.id).timeline for call in calls]
    figures = {
        "steady_core_fraction": round(run.usages["steady state"].core_fraction, 3),
        "leader_cpu_s_per_request": round(run.usages[REQUEST_PHASE].cpu_s / len(calls), 3),
        "resident_mib": round(max(usage.resident_mib for usage in run.usages.values())),
        "request_count": len(calls),
        "start_latency_s": summarize_times([measure_start_latency(evidence, call) for call in calls]),
        "regrowth_s": summarize_times([measure_regrowth(evidence, call) for call in calls]),
        "median_steps_s": {
            step: round(compute_percentile([t.get(step, math.inf) for t in timelines], 0.5), 3)
            for step in timelines[0]
        },
        "fault_request_count": len(fault_calls),
        "ungranted_count": sum(call.status != "granted" for call in calls + fault_calls),
        "lost_ownership_count": len(list_lost_ownerships(evidence, interrupted_nodes)),
    }
    if fault_calls:  # A rank that is cut off after the commit never starts, so these are the answers' times.
        figures["fault_answer_s"] = summarize_times([c.answered_at_s - c.sent_at_s for c in fault_calls])
    return figures


def run_benchmark(site: Site, options: argparse.Namespace, stack: contextlib.ExitStack) -> bool:
    """Return whether the gate passed, every request was granted and no ownership was lost."""
    with Client(site.config_path, timeout_s=PHASE_TIMEOUT_S) as client:
        connect_s = wait_for_nodes(client, options.nodes)
        real_count = sum(node.labels.get("agent") != "model" for node in client.list_nodes())
    print(
        f"{options.nodes} nodes, {real_count} of them real agents, connected in {connect_s:.1f} s", flush=True
    )
    duration_s = options.task_duration
    workload = stack.enter_context(
        Workload(site.config_path, site.evidence_directory, task_duration_s=duration_s, estimate_s=duration_s)
    )
    if options.static:
        use_static_probe(workload.evidence)
    if options.collector:
        collector = functools.partial(run_collector, options.collector, site.evidence_directory)
        stack.callback(ProcessGroup({"collector": collector}, "spawn").close)
    run, fault_calls = ScaleRun(site.config_path, workload, options), []
    with run.measure_phase("filling all slots"):
        run.fill_cluster()
    with run.measure_phase("steady state"):
        time.sleep(options.steady_duration)
    with run.measure_phase(REQUEST_PHASE):
        calls = run.send_requests()
    if options.requests:
        write_requests(workload, calls, options.requests)
    interrupted_nodes = []
    if options.interrupted_nodes:
        interrupted_nodes = expand_host_list("interrupted_nodes", options.interrupted_nodes)
    if options.fault_duration:
        with workload.record_interruption(interrupted_nodes):
            faults = start_thread(site.inject_faults)
            fault_calls = run.send_requests_under_faults(options.fault_duration)
            faults.result()
    verdict = workload.finish(PHASE_TIMEOUT_S)
    if options.collector:
        record_count = len(workload.evidence.records)
        wait_for_last_records(site.evidence_directory)
        workload.evidence.read_new_records()
        if len(workload.evidence.records) > record_count:
            verdict = check_gate(workload.evidence, workload.history)
        verdict.violations.extend(check_remote_attempts(workload.evidence))
    print(f"gate: {verdict.format_summary()}")
    if not verdict.is_passed:
        return False
    figures = {
        "node_count": options.nodes,
        "real_node_count": real_count,
        "pilot_count": options.pilots,
        "request_agents": options.request_agents,
        "connect_s": round(connect_s, 1),
        **summarize_run(run, calls, fault_calls, interrupted_nodes),
    }
    print(*(f"{name}: {value}" for name, value in figures.items()), sep="\n")
    # A request that meets interrupted nodes also reclaims spare ones, which it may not use.
    return not figures["ungranted_count"] and bool(interrupted_nodes or not figures["lost_ownership_count"])


def main() -> bool:
    options = parse_options()
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    gc.disable()  # The history only grows, and a collection would count as a request's latency.
    with contextlib.ExitStack() as stack:
        return run_benchmark(stack.enter_context(open_site(options)), options, stack)


if __name__ == "__main__":
    run_main(main)
