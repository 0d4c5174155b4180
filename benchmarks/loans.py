"""The share of the idle node-seconds before a big job that loans turn into finished work.

A job holds one node for the window, and a job for all nodes but the pilots' own waits behind it. The window
runs from the big job's submission to its start. All times come from the probes' own records.
"""

import argparse
import time

from command_line import create_parser, parse_count, run_main

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.workload import Workload


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--idle-nodes", type=parse_count, default=200, help="nodes that wait for the big job")
    parser.add_argument(
        "--pilots", type=parse_count, default=5, help="borrowers, with 10 nodes of their own each"
    )
    parser.add_argument("--slots", type=parse_count, default=4)
    parser.add_argument("--task-duration", type=float, default=6.0, help="mean seconds")
    parser.add_argument("--sigma", type=float, default=0.0, help="of log-normal task durations")
    parser.add_argument("--window", type=float, default=20.0, help="in task durations")
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace) -> bool:
    window_s = options.window * options.task_duration
    node_count = options.idle_nodes + 1 + 10 * options.pilots
    with (
        start_temporary_cluster(node_count, options.slots) as (cluster, evidence_directory),
        Workload(
            cluster.client_config_path,
            evidence_directory,
            task_duration_s=options.task_duration,
            duration_sigma=options.sigma,
        ) as workload,
    ):
        client, evidence = workload.client, workload.evidence
        workload.start_loan_observer()
        # This job keeps the nodes from the pilots until their backlog and the other jobs are in place.
        placeholder = client.submit_job(["sleep", "600"], nodes=options.idle_nodes + 1, walltime_s=600)
        for index in range(options.pilots):
            workload.start_pilot(f"pilot{index + 1}", 10, max_nodes=10 + options.idle_nodes)
        workload.wait_until_busy(node_count=10 * options.pilots)
        time.sleep(options.task_duration)
        client.submit_job(["sleep", str(2 * window_s)], nodes=1, walltime_s=window_s)
        command = list(evidence.create_command("job:big", 1.0))
        client.submit_job(command, id="big", nodes=options.idle_nodes + 1, walltime_s=60)
        window_start_s = read_clock_s()
        client.cancel_job(placeholder.id)
        time.sleep(window_s / 4)
        planned_start_s = client.get_job("big").planned_start_time - time.time() + read_clock_s()
        loaned_nodes = {node for loan in client.list_loans() for node in loan.nodes}
        client.wait_for_job("big", timeout_s=2 * window_s)
        verdict = workload.finish()

    print(f"gate: {verdict.format_summary()}")
    if not verdict.is_passed:
        return False
    start_s = max(rank.started_at_s for rank in evidence.executions_by_owner["job:big"])
    finished_slot_s = sum(
        attempt.ended_at_s - attempt.started_at_s
        for *_, attempt in evidence.group_attempts().values()
        if attempt.node in loaned_nodes and window_start_s <= attempt.started_at_s < start_s
    )
    idle_slot_s = options.idle_nodes * options.slots * (start_s - window_start_s)
    print(f"{len(loaned_nodes)} of {options.idle_nodes} idle nodes lent for {window_s:g} s, real processes")
    print(f"tasks killed by a return: {verdict.requeued_task_count}")
    print(f"big job: started on its last node {planned_start_s - start_s:.2f} s before its planned start")
    print(f"finished work: {100 * finished_slot_s / idle_slot_s:.1f}% of the idle node-seconds (target 90%)")
    return start_s <= planned_start_s


if __name__ == "__main__":
    run_main(lambda: run_benchmark(parse_options()))
