"""Urgent requests inside a reservation, beside a queue that keeps a real Slurm full. Needs root.

Slurm has the lines of docs/slurm.md. The busy share is from the tasks' own records, over the
guaranteed nodes' slots, from the first request until the end of the last pause.
"""

import argparse
import sys
import threading
import time
from pathlib import Path

from command_line import create_parser, parse_count, run_main
from figures import format_distribution

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.metrics import measure_start_latency
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import Workload

sys.path.append(str(Path(__file__).parent.parent))

from tests.slurm.private_slurm import enter_namespaces, run_slurm_command
from tests.slurm.slurm_site import SlurmSite, start_slurm_site

TIMEOUT_S = 200.0
JOB_DURATION_S = 20
SAMPLE_INTERVAL_S = 1.0


def list_values(field: str, *options: str) -> list[str]:
    return run_slurm_command("squeue", "--noheader", "--array", f"--format={field}", *options).split()


def keep_queue_full(node_count: int, is_stopped: threading.Event) -> list[int]:
    """Keep jobs of 1 to 3 nodes waiting. Return the number of idle nodes at each sample."""
    idle_counts = []
    while True:
        for index in range(node_count - len(list_values("%i", "--partition=batch", "--states=PENDING"))):
            options = (f"--nodes={1 + index % 3}", "--exclusive", "--time=5", "--output=/dev/null")
            run_slurm_command("sbatch", *options, f"--wrap=sleep {JOB_DURATION_S}")
        states = run_slurm_command(
            "sinfo", "--noheader", "--Node", "--partition=batch", "--format=%T"
        ).split()
        idle_counts.append(sum(state.startswith(("idle", "planned")) for state in states))
        if is_stopped.wait(SAMPLE_INTERVAL_S):
            return idle_counts


def measure_busy_share(site: SlurmSite, nodes: list[str], start_s: float, end_s: float) -> float:
    """Of the pilots' tasks alone. A killed one counts until the request that took its node was sent."""
    evidence, busy_s = site.workload.evidence, 0.0
    sent_times_s = {call.owner: call.sent_at_s for call in site.workload.history.urgent_calls}
    for node in nodes:
        next_request_s = end_s
        for execution in reversed(evidence.executions_by_node[node]):
            if execution.is_task:
                ended_at_s = min(execution.ended_at_s or end_s, next_request_s)
                busy_s += max(0.0, ended_at_s - max(execution.started_at_s, start_s))
            else:
                next_request_s = sent_times_s[execution.owner]
    return busy_s / (len(nodes) * site.workload.slots * (end_s - start_s))


def measure_guarantee(site: SlurmSite, options: argparse.Namespace) -> bool:
    workload, is_stopped = site.workload, threading.Event()
    site.start_bridge()
    started_at_s = read_clock_s()
    site.client.create_reservation(
        "shift", user="root", nodes=options.reserved_nodes, start_time="now", duration_s="8h"
    )
    creation_s = read_clock_s() - started_at_s
    holder_ids, nodes = (
        list_values(field, "--partition=urgent", "--states=RUNNING") for field in ("%i", "%N")
    )
    queue = start_thread(lambda: keep_queue_full(options.nodes, is_stopped))
    wait_until(lambda: list_values("%i", "--partition=batch", "--states=RUNNING"), TIMEOUT_S, "a batch job")
    for index in range(options.pilots):
        workload.start_pilot(f"pilot{index + 1}", 1, max_nodes=options.reserved_nodes)
    workload.wait_until_busy(TIMEOUT_S, options.reserved_nodes)
    start_s, calls, states = read_clock_s(), [], []
    for index in range(options.count):  # Every tenth takes the whole reservation.
        node_count = options.reserved_nodes if index % 10 == 0 else options.request_nodes
        calls.append(workload.request_urgent(node_count, deadline_s=5))
        states.append(site.client.wait_for_urgent(calls[-1].id, timeout_s=TIMEOUT_S).state)
        time.sleep(options.pause)
    end_s = read_clock_s()
    is_stopped.set()
    idle_counts = queue.result()
    ended_count = len(set(holder_ids).difference(list_values("%i", "--partition=urgent", "--states=RUNNING")))
    job_count = len(list_values("%i", "--partition=batch", "--states=COMPLETED"))
    verdict = workload.finish()
    print(f"gate: {verdict.format_summary()}")
    granted_calls = [call for call in calls if call.status == "granted"]
    if verdict.is_passed:
        print(f"the reservation of {options.reserved_nodes} nodes was accepted in {creation_s:.1f} s")
        idle_share = sum(idle_counts) / len(idle_counts) / options.nodes
        print(f"Slurm finished {job_count} batch jobs, with {idle_share:.0%} of its nodes idle")
        print(f"granted: {len(granted_calls)} of {len(calls)}, succeeded: {states.count('succeeded')}")
        print(f"guaranteed holders that ended: {ended_count}")
        latencies_s = [measure_start_latency(workload.evidence, call) for call in calls]
        print(f"start latency: {format_distribution(latencies_s)}")
        ranks = (rank for call in calls for rank in workload.evidence.executions_by_owner.get(call.owner, ()))
        urgent_s = sum((rank.ended_at_s or end_s) - rank.started_at_s for rank in ranks)
        print(f"urgent commands had {urgent_s / len(nodes) / (end_s - start_s):.1%} of the guaranteed nodes")
        print(f"pilots kept the guaranteed nodes {measure_busy_share(site, nodes, start_s, end_s):.1%} busy")
    return verdict.is_passed and states.count("succeeded") == len(calls) and not ended_count


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=28, help="slurmd processes")
    parser.add_argument("--slots", type=parse_count, default=2, help="tasks on each node")
    parser.add_argument("--reserved-nodes", type=parse_count, default=12, help="nodes of the reservation")
    parser.add_argument("--request-nodes", type=parse_count, default=4, help="nodes of most requests")
    parser.add_argument("--pilots", type=parse_count, default=3, help="pilots")
    parser.add_argument("--count", type=parse_count, default=100, help="requests")
    parser.add_argument("--pause", type=float, default=3.0, help="seconds after each request")
    options = parser.parse_args()
    enter_namespaces()
    lines = ["SchedulerParameters=sched_min_interval=200000", "MinJobAge=3600"]
    cluster_options = {"policy": {"urgent_headroom_nodes": 0}}
    with start_slurm_site(
        options.nodes,
        options.slots,
        {},
        lines,
        cluster_options=cluster_options,
        workload_type=Workload,
        task_duration_s=60,
    ) as site:
        return measure_guarantee(site, options)


if __name__ == "__main__":
    run_main(main)
